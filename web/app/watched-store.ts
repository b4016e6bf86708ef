import type { Changes, Get, RecordStore } from "../core/index.ts";

/** Tells every tab, this one too, when the purse has changed. */
export class WatchedStore implements RecordStore {
  readonly #writes = new BroadcastChannel(CHANNEL);

  constructor(private readonly store: RecordStore) {}

  look<T>(work: (get: Get) => T): Promise<T> {
    return this.store.look(work);
  }

  async transact(work: (get: Get) => Changes): Promise<void> {
    await this.store.transact(work);
    this.#writes.postMessage(null);
  }

  /** Returns the way to stop watching. */
  watch(onChange: () => void): () => void {
    const channel = new BroadcastChannel(CHANNEL);
    channel.onmessage = onChange;
    return () => channel.close();
  }
}

const CHANNEL = "harbormint-purse";

import type { Purse, Store } from "../core/index.ts";

/** Tells every tab, this one too, when the purse has changed. */
export class WatchedStore implements Store {
  readonly #writes = new BroadcastChannel(CHANNEL);

  constructor(private readonly store: Store) {}

  read() {
    return this.store.read();
  }

  async write(change: (purse: Purse | undefined) => Purse) {
    await this.store.write(change);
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

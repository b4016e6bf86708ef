// Where a purse is kept.

import { Code, Problem } from "../errors.ts";
import type { Purse } from "./purse.ts";

export interface Store {
  /** No backup or copy of it can exist, so an online `send` need not first reissue its notes. */
  readonly isNeverCopied?: boolean;

  read(): Promise<Purse | undefined>;

  /**
   * Replaces the purse with what `change` makes of a copy. It must resolve only once that would
   * survive a power cut, change nothing if it rejects, and let no other write come between. If it cannot
   * tell, it rejects with `maybeWritten()`, and answers no read until the outcome is on disk.
   */
  write(change: (purse: Purse | undefined) => Purse): Promise<void>;
}

/** Changes the purse in place, all at once or not at all. */
export async function update<T>(store: Store, change: (purse: Purse) => T): Promise<T> {
  let result!: T;
  await store.write((purse) => {
    result = change(existing(purse));
    return purse!;
  });
  return result;
}

export function unwritable(): Problem {
  return new Problem(Code.storage, "The browser cannot save the wallet. Its storage may be full.");
}

export function maybeWritten(): Problem {
  return new Problem(
    Code.unfinished,
    "The wallet's storage has failed, or is full. This may have been written down all the same, and " +
      "would then be carried out. Do not repeat it unless the history lacks it after a reload.",
  );
}

export function existing(purse: Purse | undefined): Purse {
  if (!purse) throw new Problem(Code.noWallet, "There is no wallet here.");
  return purse;
}

/** The store, for one purse alone. A tab may outlive its own, and must not use the next with its keys. */
export function onlyFor({ id }: Purse, store: Store): Store {
  const own = (purse: Purse | undefined) => {
    if (purse && purse.id !== id)
      throw new Problem(Code.otherWords, "Another wallet has taken the place of this one.");
    return purse;
  };
  return {
    isNeverCopied: store.isNeverCopied,
    read: async () => own(await store.read()),
    write: (change) => store.write((purse) => change(own(purse))),
  };
}

/** It forgets everything when the program ends, so it is for tests. */
export class MemoryStore implements Store {
  readonly isNeverCopied = true;
  #purse: Purse | undefined;

  async read() {
    return structuredClone(this.#purse);
  }

  async write(change: (purse: Purse | undefined) => Purse) {
    this.#purse = structuredClone(change(structuredClone(this.#purse)));
  }
}

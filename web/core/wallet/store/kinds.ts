// Where a purse is kept: the two kinds of store that a program may give the wallet.

import { Code, Problem } from "../../errors.ts";
import type { WholePurse } from "./past.ts";

/**
 * Values under keys, in transactions. The wallet touches a few for each call, however long its history is.
 * A value is plain data with `bigint`s, and `get` returns a copy, or `undefined`.
 *
 * A store that cannot answer `get` at once may throw from it, fetch those keys, and call `work` again.
 */
export interface RecordStore extends Copies {
  /** No write may come between its `get`s. */
  look<T>(work: (get: Get) => T): Promise<T>;

  /**
   * Makes the changes that `work` returns. It must resolve only once that would survive a power cut, change
   * nothing if it rejects, and let no other write come between. If it cannot tell, it rejects with
   * error 722, and answers no look until the outcome is on disk.
   */
  transact(work: (get: Get) => Changes): Promise<void>;
}

export type Get = (keys: string[]) => unknown[];
export type Records = Map<string, unknown>;

export interface Changes {
  /** All earlier records are deleted first. */
  replacesAll: boolean;
  records: Records;
}

/** One value, which is rewritten at each step, history and all. It is simple, and slows down as that grows. */
export interface Store extends Copies {
  read(): Promise<WholePurse | undefined>;

  /** Replaces the purse with what `change` makes of a copy, under the rules of `RecordStore.transact`. */
  write(change: (purse: WholePurse | undefined) => WholePurse): Promise<void>;
}

interface Copies {
  /** No backup or copy of it can exist, so an online `send` need not first reissue its notes. */
  readonly isNeverCopied?: boolean;
}

export function unwritable(): Problem {
  const who = "process" in globalThis ? "This program" : "The browser";
  return new Problem(Code.storage, `${who} cannot save the wallet. Its storage may be full.`);
}

export function busy(): Problem {
  const [who, mend] = "process" in globalThis ? ["process", "Stop"] : ["tab", "Close"];
  return new Problem(
    Code.busy,
    `Another ${who} is using the wallet, and does not go on. ${mend} it.`,
  );
}

export function damaged(): Problem {
  return new Problem(
    Code.storage,
    "The wallet's stored data is damaged. Keep it, and restore the 12 words from your paper into a new wallet.",
  );
}

export function maybeWritten(): Problem {
  return new Problem(
    Code.unfinished,
    "The wallet's storage has failed, or is full. This may have been written down all the same, and " +
      "would then be carried out. Do not repeat it unless the history lacks it after a reload.",
  );
}

/** It forgets everything when the program ends, so it is for tests. */
export class MemoryStore implements Store {
  readonly isNeverCopied = true;
  #purse: WholePurse | undefined;

  async read(): Promise<WholePurse | undefined> {
    return structuredClone(this.#purse);
  }

  async write(change: (purse: WholePurse | undefined) => WholePurse): Promise<void> {
    this.#purse = structuredClone(change(structuredClone(this.#purse)));
  }
}

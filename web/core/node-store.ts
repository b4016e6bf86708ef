// A wallet's records in a folder, for Node.

import { chmodSync, closeSync, fsyncSync, mkdirSync, openSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { deserialize, serialize } from "node:v8";
import { open, type RootDatabase } from "lmdb";
import { Code, Problem } from "./errors.ts";
import { maybeWritten, type Changes, type Get, type RecordStore } from "./wallet/store.ts";

/** It is an LMDB database, so any number of processes may share it. Keep it on a local disk. */
export class NodeStore implements RecordStore {
  readonly #database: RootDatabase<Buffer, string>;
  readonly #get: Get = (keys) =>
    keys.map((key) => this.#database.get(key)).map((bytes) => bytes && deserialize(bytes));

  /** Makes the folder if it must. Only its owner can then read it. */
  constructor(folder: string) {
    try {
      mkdirSync(folder, { recursive: true });
      chmodSync(folder, 0o700);
      // With overlapping syncs, a commit would return before it is on disk.
      const options = { noSubdir: false, encoding: "binary", overlappingSync: false } as const;
      this.#database = open({ path: folder, ...options });
      // LMDB syncs its files, and not their names.
      if (process.platform !== "win32") [folder, dirname(resolve(folder))].forEach(syncFolder);
    } catch (error) {
      const cause = (error as Error).message;
      throw new Problem(Code.storage, `The wallet's folder cannot be opened: ${cause}`);
    }
  }

  async look<T>(work: (get: Get) => T): Promise<T> {
    // Another process may have written since the last look.
    this.#database.resetReadTxn();
    return work(this.#get);
  }

  async transact(work: (get: Get) => Changes): Promise<void> {
    const database = this.#database;
    let isCommitting = false;
    try {
      database.transactionSync(() => {
        const { replacesAll, records } = work(this.#get);
        if (replacesAll) for (const key of Array.from(database.getKeys())) database.removeSync(key);
        for (const [key, value] of records) database.putSync(key, serialize(value));
        isCommitting = true;
      });
    } catch (error) {
      throw isCommitting ? maybeWritten() : error;
    }
  }

  close(): Promise<void> {
    return this.#database.close();
  }
}

function syncFolder(path: string): void {
  const folder = openSync(path, "r");
  try {
    fsyncSync(folder);
  } finally {
    closeSync(folder);
  }
}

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
  readonly #queue: Write[] = [];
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

  /** Transactions that are asked for in one turn of the event loop share one flush to disk. */
  transact(work: (get: Get) => Changes): Promise<void> {
    return new Promise((resolve, reject) => {
      if (this.#queue.push({ work, resolve, reject }) === 1) setImmediate(() => this.#commit());
    });
  }

  close(): Promise<void> {
    this.#commit();
    return this.#database.close();
  }

  #commit(): void {
    const [database, writes] = [this.#database, this.#queue.splice(0)];
    if (writes.length === 0) return;
    const errors = new Map<Write, unknown>();
    let isCommitting = false;
    try {
      database.transactionSync(() => {
        for (const write of writes) {
          let changes;
          try {
            changes = write.work(this.#get);
          } catch (error) {
            errors.set(write, error);
            continue;
          }
          this.#put(changes);
        }
        isCommitting = true;
      });
    } catch (error) {
      // A transaction's own error may follow from an earlier one that is now lost, so it is not given.
      for (const { reject } of writes) reject(isCommitting ? maybeWritten() : error);
      return;
    }
    for (const write of writes) {
      if (errors.has(write)) write.reject(errors.get(write));
      else write.resolve();
    }
  }

  #put({ replacesAll, records }: Changes): void {
    const database = this.#database;
    if (replacesAll) for (const key of Array.from(database.getKeys())) database.removeSync(key);
    for (const [key, value] of records) database.putSync(key, serialize(value));
  }
}

interface Write {
  work: (get: Get) => Changes;
  resolve: () => void;
  reject: (error: unknown) => void;
}

function syncFolder(path: string): void {
  const folder = openSync(path, "r");
  try {
    fsyncSync(folder);
  } finally {
    closeSync(folder);
  }
}

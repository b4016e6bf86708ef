// A wallet's records in a folder, for Node. See "The web wallet's records" in `docs/formats.md`.

import { resolve } from "node:path";
import { deserialize, serialize } from "node:v8";
import { crc32 } from "node:zlib";
import { orStorageError, prepareFolder, reading, whileOpen, withPages } from "./node-folder.ts";
import type { Entry, Pages } from "./node-pages.ts";
import { HEAD } from "./wallet/past.ts";
import { damaged, maybeWritten, type Changes, type Get, type RecordStore } from "./wallet/store.ts";

/** It is an LMDB database, so any number of processes may share it. Keep it on a local disk. */
export class NodeStore implements RecordStore {
<<<<<<< HEAD
  readonly #folder: string;
||||||| c2d3a44c
  readonly #database: RootDatabase<Buffer, string>;
  readonly #get: Get = (keys) =>
    keys.map((key) => this.#database.get(key)).map((bytes) => bytes && deserialize(bytes));
=======
  readonly #database: RootDatabase<Buffer, string>;
  readonly #queue: Write[] = [];
  readonly #get: Get = (keys) =>
    keys.map((key) => this.#database.get(key)).map((bytes) => bytes && deserialize(bytes));
>>>>>>> refused

  /** Makes the folder if it must. Only its owner can then read it. */
  constructor(folder: string) {
    this.#folder = resolve(folder);
    orStorageError("opened", () => prepareFolder(this.#folder));
  }

  async look<T>(work: (get: Get) => T): Promise<T> {
    return withPages(this.#folder, (pages) => work(getIn(pages)));
  }

<<<<<<< HEAD
  async transact(work: (get: Get) => Changes): Promise<void> {
    await withPages(this.#folder, (pages) => commit(this.#folder, pages, work));
||||||| c2d3a44c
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
=======
  /** Transactions that are asked for in one turn of the event loop share one flush to disk. */
  transact(work: (get: Get) => Changes): Promise<void> {
    return new Promise((resolve, reject) => {
      if (this.#queue.push({ work, resolve, reject }) === 1) setImmediate(() => this.#commit());
    });
>>>>>>> refused
  }

<<<<<<< HEAD
  /** It need not be called, since no file is open between two calls. */
  async close(): Promise<void> {}
||||||| c2d3a44c
  close(): Promise<void> {
    return this.#database.close();
  }
=======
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
>>>>>>> refused
}

function commit(folder: string, pages: Pages, work: (get: Get) => Changes): void {
  const planned = plan(pages, work);
  let isCommitting = false;
  try {
    whileOpen(folder, (database) =>
      database.transactionSync(() => {
        // A process of release c2d3a44 waits for no turn, but only for this transaction.
        const { removed, put } = reading(folder, (now) =>
          now.commit === pages.commit ? planned : plan(now, work),
        );
        for (const [key] of removed) database.removeSync(key);
        for (const [key, value] of put) database.putSync(key, sealed(key, value));
        isCommitting = true;
      }),
    );
  } catch (error) {
    throw isCommitting ? maybeWritten() : error;
  }
}

/** It reads every page that the write will touch, since LMDB would trust a damaged one. */
function plan(pages: Pages, work: (get: Get) => Changes): { removed: Entry[]; put: Entry[] } {
  const { replacesAll, records } = work(getIn(pages));
  const values = [...records].map(([key, value]): Entry => [key, serialize(value)]);
  const earlier = orStorageError("read", () => {
    for (const key of records.keys()) read(pages, key);
    const isUnsealed = pages.around(HEAD).some(([key, it]) => key === HEAD && it[0] === UNSEALED);
    const all = replacesAll || isUnsealed ? [...pages.all()] : [];
    return all.map(([key, bytes]): Entry => [key, unsealed(key, bytes)]);
  });
  return replacesAll
    ? { removed: earlier, put: values }
    : { removed: [], put: [...earlier, ...values] };
}

function getIn(pages: Pages): Get {
  return (keys) =>
    orStorageError("read", () =>
      keys.map((key) => read(pages, key)).map((bytes) => bytes && deserialize(bytes)),
    );
}

function read(pages: Pages, key: string): Buffer | undefined {
  return new Map(pages.around(key).map(([it, bytes]) => [it, unsealed(it, bytes)])).get(key);
}

const [SEALED, UNSEALED] = [0x01, 0xff];
const SEAL_BYTES = 5;

function sealed(key: string, value: Buffer): Buffer {
  const seal = Buffer.alloc(SEAL_BYTES, SEALED);
  seal.writeUInt32LE(crc32(value, crc32(key)), 1);
  return Buffer.concat([seal, value]);
}

/** Release c2d3a44 stored values as they are. */
function unsealed(key: string, bytes: Buffer): Buffer {
  if (bytes[0] === UNSEALED) return bytes;
  const value = bytes.subarray(SEAL_BYTES);
  if (!sealed(key, value).equals(bytes)) throw damaged();
  return value;
}

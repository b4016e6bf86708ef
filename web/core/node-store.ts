// A wallet's records in a folder, for Node. See "The web wallet's records" in `docs/formats.md`.

import { resolve } from "node:path";
import { deserialize, serialize } from "node:v8";
import { crc32 } from "node:zlib";
import { orStorageError, prepareFolder, withDatabase, type Database } from "./node-folder.ts";
import { HEAD } from "./wallet/past.ts";
import { damaged, maybeWritten, type Changes, type Get, type RecordStore } from "./wallet/store.ts";

/** It is an LMDB database, so any number of processes may share it. Keep it on a local disk. */
export class NodeStore implements RecordStore {
  readonly #folder: string;

  /** Makes the folder if it must. Only its owner can then read it. */
  constructor(folder: string) {
    this.#folder = resolve(folder);
    orStorageError("opened", () => prepareFolder(this.#folder));
  }

  async look<T>(work: (get: Get) => T): Promise<T> {
    return withDatabase(this.#folder, (database) => work(getIn(database)));
  }

  async transact(work: (get: Get) => Changes): Promise<void> {
    await withDatabase(this.#folder, (database) => commit(database, work));
  }

  /** It need not be called, since no file is open between two calls. */
  async close(): Promise<void> {}
}

function commit(database: Database, work: (get: Get) => Changes): void {
  let isCommitting = false;
  try {
    database.transactionSync(() => {
      const { replacesAll, records } = work(getIn(database));
      if (replacesAll) for (const key of Array.from(database.getKeys())) database.removeSync(key);
      if (database.get(HEAD)?.[0] === UNSEALED) sealAll(database);
      for (const [key, value] of records) database.putSync(key, sealed(key, serialize(value)));
      isCommitting = true;
    });
  } catch (error) {
    throw isCommitting ? maybeWritten() : error;
  }
}

function getIn(database: Database): Get {
  return (keys) => orStorageError("read", () => keys.map((key) => read(database, key)));
}

function read(database: Database, key: string): unknown {
  const bytes = database.get(key);
  if (bytes) return deserialize(unsealed(key, bytes));
  // A search that a damaged key leads astray ends beside that key, or in the wrong page.
  for (const reverse of [false, true])
    for (const it of database.getRange({ start: key, limit: 1, reverse })) {
      unsealed(String(it.key), it.value);
      if (reverse ? it.key >= key : it.key <= key) throw damaged();
    }
  return undefined;
}

const [SEALED, UNSEALED] = [0x01, 0xff];
const SEAL_BYTES = 5;

function sealed(key: string, value: Buffer): Buffer {
  const seal = Buffer.alloc(SEAL_BYTES, SEALED);
  seal.writeUInt32LE(crc32(value, crc32(key)), 1);
  return Buffer.concat([seal, value]);
}

function sealAll(database: Database): void {
  for (const key of Array.from(database.getKeys()))
    database.putSync(key, sealed(key, unsealed(key, database.get(key)!)));
}

/** Release c2d3a44 stored values as they are. */
function unsealed(key: string, bytes: Buffer): Buffer {
  if (bytes[0] === UNSEALED) return bytes;
  const value = bytes.subarray(SEAL_BYTES);
  if (!sealed(key, value).equals(bytes)) throw damaged();
  return value;
}

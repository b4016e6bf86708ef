// A wallet's records in a folder, for Node. See "The web wallet's records" in `docs/formats.md`.

import { resolve } from "node:path";
import { setImmediate } from "node:timers/promises";
import { deserialize, serialize } from "node:v8";
import { crc32 } from "node:zlib";
import {
  eventually,
  orStorageError,
  prepareFolder,
  reading,
  whileOpen,
  withPages,
} from "./node-folder.ts";
import type { Entry, Pages } from "./node-pages.ts";
import { HEAD } from "./wallet/store/past.ts";
import {
  damaged,
  maybeWritten,
  type Changes,
  type Get,
  type RecordStore,
} from "./wallet/store/kinds.ts";

/** It is an LMDB database, so any number of processes may share it. Keep it on a local disk. */
export class NodeStore implements RecordStore {
  readonly #folder: string;
  #isPrepared = false;
  #batch: Batch | undefined;

  /** Makes the folder if it must. Only its owner can then read it. */
  constructor(folder: string) {
    this.#folder = resolve(folder);
    this.#prepare();
  }

  async look<T>(work: (get: Get) => T): Promise<T> {
    return this.#withPages((pages) => work(getIn(pages)));
  }

  /** Transactions that are asked for in one turn of the event loop share one flush to disk. */
  async transact(work: Work): Promise<void> {
    const batch = (this.#batch ??= this.#nextBatch());
    const place = batch.works.push(work) - 1;
    // A transaction's own error may follow from an earlier one that is then lost, so the commit's comes first.
    const errors = await batch.committed;
    if (errors.has(place)) throw errors.get(place);
  }

  /** It need not be called, since no file is open between two calls. */
  async close(): Promise<void> {
    await this.#batch?.committed.catch(() => {});
  }

  #prepare(): boolean {
    return (this.#isPrepared ||= orStorageError("opened", () => prepareFolder(this.#folder)));
  }

  async #withPages<T>(work: (pages: Pages) => T): Promise<T> {
    if (!this.#isPrepared) await eventually(() => this.#prepare());
    return withPages(this.#folder, work);
  }

  #nextBatch(): Batch {
    const [works, errors]: [Work[], Errors] = [[], new Map()];
    const committed = setImmediate().then(async () => {
      this.#batch = undefined;
      const work = (get: Get) => inSequence(works, get, errors);
      await this.#withPages((pages) => commit(this.#folder, pages, work));
      return errors;
    });
    return { works, committed };
  }
}

type Work = (get: Get) => Changes;
/** What transactions have thrown, by their places in the batch. */
type Errors = Map<number, unknown>;

interface Batch {
  works: Work[];
  committed: Promise<Errors>;
}

/** The changes of several transactions, each of which sees those before it. One that throws is left out. */
function inSequence(works: Work[], stored: Get, errors: Errors): Changes {
  let all: Changes = { replacesAll: false, records: new Map() };
  const getOne = (key: string) => {
    if (all.records.has(key)) return structuredClone(all.records.get(key));
    return all.replacesAll ? undefined : stored([key])[0];
  };
  errors.clear();
  for (const [place, work] of works.entries()) {
    try {
      const changes = work((keys) => keys.map(getOne));
      if (changes.replacesAll) all = changes;
      else for (const [key, value] of changes.records) all.records.set(key, value);
    } catch (error) {
      errors.set(place, error);
    }
  }
  return all;
}

function commit(folder: string, pages: Pages, work: Work): void {
  const planned = plan(pages, work);
  if (planned.removed.length + planned.put.length === 0) return;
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
function plan(pages: Pages, work: Work): { removed: Entry[]; put: Entry[] } {
  const { replacesAll, records } = work(getIn(pages));
  const values = [...records].map(([key, value]): Entry => [key, serialize(value)]);
  const earlier = orStorageError("read", () => {
    for (const [key, bytes] of pages.around([...records.keys()])) unsealed(key, bytes);
    const isUnsealed = pages.around([HEAD]).some(([key, it]) => key === HEAD && it[0] === UNSEALED);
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
  return new Map(pages.around([key]).map(([it, bytes]) => [it, unsealed(it, bytes)])).get(key);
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

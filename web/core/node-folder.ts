// Making and opening LMDB's files, one process at a time.

import * as fs from "node:fs";
import { dirname, join } from "node:path";
import { setImmediate, setTimeout } from "node:timers/promises";
import { tryLock } from "fs-native-extensions";
import { open, type RootDatabase } from "lmdb";
import { Code, Problem } from "./errors.ts";
import { STORAGE_TURN_MS_MAX } from "./limits.ts";
import { Pages } from "./node-pages.ts";
import { busy, unwritable } from "./wallet/store/kinds.ts";

export type Database = RootDatabase<Buffer, string>;

/** Makes the folder if it must, and throws unless its database can be opened. It is false if another process has the turn. */
export function prepareFolder(folder: string): boolean {
  fs.mkdirSync(folder, { recursive: true });
  fs.chmodSync(folder, 0o700);
  const file = join(folder, DATA);
  const { bavail, bsize } = fs.statfsSync(folder);
  const isNew = [file, join(folder, LOCK)].some((it) => !fs.existsSync(it));
  if (isNew && bavail * bsize < NEW_FILES_BYTES) throw unwritable();
  const isReady = ifFree(folder, () => {
    if (!fs.existsSync(file)) create(folder);
    reading(folder, (pages) => pages.expectWhole());
  });
  // LMDB syncs its files, and not their names.
  if (process.platform !== "win32") [folder, dirname(folder)].forEach(sync);
  return !!isReady;
}

/**
 * No two processes have the database open at once, since LMDB's own locks do not suffice: opening it can undo
 * another's commit, closing it can destroy a mutex that another is about to use, and containers share process ids.
 */
export async function withPages<T>(folder: string, work: (pages: Pages) => T): Promise<T> {
  try {
    return (await eventually(() => ifFree(folder, () => reading(folder, work)))).result;
  } finally {
    // Node frees a closed database only in its event loop, which a run of awaited calls would never reach.
    await setImmediate();
  }
}

export function orStorageError<T>(verb: string, work: () => T): T {
  try {
    return work();
  } catch (error) {
    if (error instanceof Problem) throw error;
    const cause = (error as Error).message;
    throw new Problem(Code.storage, `The wallet's folder cannot be ${verb}: ${cause}`);
  }
}

/** Tries again until there is a result. The process that has the turn may be stopped, so this one does not block. */
export async function eventually<T>(attempt: () => T | false | undefined): Promise<T> {
  for (let waitedMs = 0; waitedMs < STORAGE_TURN_MS_MAX; waitedMs += RETRY_MS) {
    const result = attempt();
    if (result) return result;
    await setTimeout(RETRY_MS);
  }
  throw busy();
}

function ifFree<T>(folder: string, work: () => T): { result: T } | undefined {
  const turn = orStorageError("opened", () => fs.openSync(join(folder, "turn"), "a"));
  try {
    return orStorageError("locked", () => tryLock(turn)) ? { result: work() } : undefined;
  } finally {
    fs.closeSync(turn);
  }
}

export function reading<T>(folder: string, work: (pages: Pages) => T): T {
  const file = orStorageError("opened", () => fs.openSync(join(folder, DATA), "r"));
  try {
    return work(orStorageError("read", () => new Pages(file, fs.fstatSync(file).size)));
  } finally {
    fs.closeSync(file);
  }
}

/** For a write inside `withPages`, which must first have read all that it touches. */
export function whileOpen<T>(folder: string, work: (database: Database) => T): T {
  const database: Database = orStorageError("opened", () => open(optionsFor(folder)));
  try {
    return work(database);
  } finally {
    // With nothing under way, it closes before it returns.
    void database.close();
  }
}

const [DATA, LOCK] = ["data.mdb", "lock.mdb"];
const RETRY_MS = 4;
const NEW_FILES_BYTES = 2 ** 18;

function optionsFor(path: string) {
  // With overlapping syncs, a commit would return before it is on disk.
  return { path, noSubdir: false, encoding: "binary", overlappingSync: false } as const;
}

/** The file gets its name only when it is whole, so no kill leaves it empty. */
function create(folder: string): void {
  const draft = fs.mkdtempSync(join(folder, "new-"));
  try {
    whileOpen(draft, () => {});
    sync(join(draft, DATA));
    fs.linkSync(join(draft, DATA), join(folder, DATA));
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== "EEXIST") throw error;
  } finally {
    fs.rmSync(draft, { recursive: true });
  }
}

function sync(path: string): void {
  const file = fs.openSync(path, path.endsWith(DATA) ? "r+" : "r");
  try {
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}

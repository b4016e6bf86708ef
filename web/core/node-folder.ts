// Opening LMDB's files. It maps them, so a page that the disk lacks would end the process with SIGBUS.

import { spawnSync } from "node:child_process";
import * as fs from "node:fs";
import { createRequire } from "node:module";
import { dirname, join } from "node:path";
import { setImmediate } from "node:timers/promises";
import { waitForLockSync } from "fs-native-extensions";
import { open, type RootDatabase } from "lmdb";
import { Code, Problem } from "./errors.ts";
import { damaged, unwritable } from "./wallet/store.ts";

export type Database = RootDatabase<Buffer, string>;
type Pages = { lastPageNumber: number; pageSize: number };

/** Makes the folder if it must, and throws unless its database can be opened. */
export function prepareFolder(folder: string): void {
  fs.mkdirSync(folder, { recursive: true });
  fs.chmodSync(folder, 0o700);
  const file = join(folder, DATA);
  const { bavail, bsize } = fs.statfsSync(folder);
  const isNew = [file, join(folder, LOCK)].some((it) => !fs.existsSync(it));
  if (isNew && bavail * bsize < NEW_FILES_BYTES) throw unwritable();
  inTurn(folder, () => {
    if (!fs.existsSync(file)) create(folder);
    // LMDB would take an empty file for a new one.
    const { size } = fs.statSync(file);
    if (size < FIRST_PAGES_BYTES) throw damaged();
    const { lastPageNumber, pageSize } = whileOpen(folder, (it) => it.getStats() as Pages);
    const isShort = size < (lastPageNumber + 1) * pageSize;
    if (isShort && (size % pageSize > 0 || !survivesReading(folder, size))) throw damaged();
  });
  // LMDB syncs its files, and not their names.
  if (process.platform !== "win32") [folder, dirname(folder)].forEach(sync);
}

/**
 * No two processes have the database open at once, since LMDB's own locks do not suffice: opening it can undo
 * another's commit, closing it can destroy a mutex that another is about to use, and containers share process ids.
 */
export async function withDatabase<T>(folder: string, work: (database: Database) => T): Promise<T> {
  try {
    return inTurn(folder, () => whileOpen(folder, work));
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

function inTurn<T>(folder: string, work: () => T): T {
  const turn = orStorageError("opened", () => fs.openSync(join(folder, "turn"), "a"));
  try {
    orStorageError("locked", () => waitForLockSync(turn));
    return work();
  } finally {
    fs.closeSync(turn);
  }
}

function whileOpen<T>(folder: string, work: (database: Database) => T): T {
  const database: Database = orStorageError("opened", () => open(optionsFor(folder)));
  try {
    return work(database);
  } finally {
    // With nothing under way, it closes before it returns.
    void database.close();
  }
}

const [DATA, LOCK] = ["data.mdb", "lock.mdb"];
const FIRST_PAGES_BYTES = 2 * 4096;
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

/**
 * A sound file is short too, if its last pages were freed before they were written. Only reading all
 * that is in use tells, so another process risks that. Its write makes LMDB read the list of free pages.
 */
function survivesReading(folder: string, bytes: number): boolean {
  const script = `
    const [lmdb, options, bytes] = JSON.parse(process.argv[1]);
    const { open, ABORT } = require(lmdb);
    const database = open(options);
    database.transactionSync(() => {
      for (const key of database.getKeys()) database.get(key);
      database.putSync("trial", Buffer.alloc(bytes));
      return ABORT;
    });`;
  const given = [createRequire(import.meta.url).resolve("lmdb"), optionsFor(folder), bytes];
  const { status, error } = spawnSync(process.execPath, ["-e", script, JSON.stringify(given)]);
  if (error) throw error;
  return status === 0;
}

function sync(path: string): void {
  const file = fs.openSync(path, path.endsWith(DATA) ? "r+" : "r");
  try {
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}

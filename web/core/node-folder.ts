// Opening LMDB's files. It maps them, so a page that the disk lacks would end the process with SIGBUS.

import { spawnSync } from "node:child_process";
import * as fs from "node:fs";
import { createRequire } from "node:module";
import { dirname, join, resolve } from "node:path";
import { open, type RootDatabase } from "lmdb";
import { damaged, unwritable } from "./wallet/store.ts";

export type Database = RootDatabase<Buffer, string>;
type Pages = { lastPageNumber: number; pageSize: number };

export function openDatabase(folder: string): Database {
  fs.mkdirSync(folder, { recursive: true });
  fs.chmodSync(folder, 0o700);
  const file = join(folder, DATA);
  const { bavail, bsize } = fs.statfsSync(folder);
  const isNew = [file, join(folder, LOCK)].some((it) => !fs.existsSync(it));
  if (isNew && bavail * bsize < NEW_FILES_BYTES) throw unwritable();
  if (!fs.existsSync(file)) create(folder);
  // LMDB would take an empty file for a new one.
  if (fs.statSync(file).size < FIRST_PAGES_BYTES) throw damaged();
  const database: Database = open(optionsFor(folder));
  try {
    becomeReader(database);
    const { lastPageNumber, pageSize } = database.getStats() as Pages;
    const { size } = fs.statSync(file);
    const isShort = size < (lastPageNumber + 1) * pageSize;
    if (isShort && (size % pageSize > 0 || !survivesReading(folder, size))) throw damaged();
    // LMDB syncs its files, and not their names.
    if (process.platform !== "win32") [folder, dirname(resolve(folder))].forEach(sync);
  } catch (error) {
    void database.close();
    throw error;
  }
  return database;
}

const [DATA, LOCK] = ["data.mdb", "lock.mdb"];
const FIRST_PAGES_BYTES = 2 * 4096;
const NEW_FILES_BYTES = 2 ** 18;

function optionsFor(path: string) {
  // With overlapping syncs, a commit would return before it is on disk.
  return { path, noSubdir: false, encoding: "binary", overlappingSync: false } as const;
}

/** The file gets its name only when it is whole, so neither a kill nor a second process sees it empty. */
function create(folder: string): void {
  const draft = fs.mkdtempSync(join(folder, "new-"));
  try {
    void open(optionsFor(draft)).close();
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

/** LMDB tells its readers apart by their process ids, which two containers may share. */
function becomeReader(database: Database): void {
  try {
    database.useReadTransaction().done();
  } catch {
    throw new Error(
      "it has no room for this reader. Processes that share it must be in one PID namespace.",
    );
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

import { Code, Problem } from "../../errors.ts";
import { STORAGE_OPEN_MS_MAX, STORAGE_TURN_MS_MAX } from "../../limits.ts";
import { random32, type Hex } from "../../protocol/borsh.ts";
import { FILE, HEAD } from "./past.ts";
import {
  busy,
  maybeWritten,
  unwritable,
  type Changes,
  type Get,
  type RecordStore,
} from "./kinds.ts";

/**
 * A purse in IndexedDB, whose writing transactions take turns across all tabs.
 *
 * When its disk fails, Chromium closes connections, and calls a commit aborted that it later finds in its
 * log. So after a failure this connects anew, and believes nothing that it has not written again.
 */
export class BrowserStore implements RecordStore {
  #connection: Promise<Connection> | undefined;
  #hasConnected = false;

  /** It connects when it is first used. */
  constructor(private readonly name = "harbormint") {}

  /** Throws error 704 unless it can connect now. */
  static async open(name?: string): Promise<BrowserStore> {
    const store = new BrowserStore(name);
    await store.look(() => {});
    return store;
  }

  async look<T>(work: (get: Get) => T): Promise<T> {
    const outcome = await this.#use(
      (database) =>
        new Promise<Outcome<T>>((resolve, reject) => {
          const transaction = database.transaction(TABLE);
          rejectUnlessServed(transaction, reject);
          fetching(transaction.objectStore(TABLE), work, resolve);
        }),
    );
    if ("error" in outcome) throw outcome.error;
    return outcome.result;
  }

  async transact(work: (get: Get) => Changes): Promise<void> {
    const own = random32();
    /** The writes that it follows, once it is handed to the browser. */
    let earlier: Hex[] | undefined;
    let isGivenUp = false;
    const edit = (get: Get) => {
      // The transaction may get its turn after the caller was told that it failed.
      if (isGivenUp) throw unwritable();
      const [writes, changes] = [writesIn(get), work(get)];
      earlier = writes;
      changes.records.set(WRITES, [own, ...writes].slice(0, WRITES_KEPT));
      return changes;
    };
    const unput = await this.#use((database) => commit(database, edit)).catch(async (error) => {
      isGivenUp = true;
      if (!earlier) throw error;
      const writes = await this.#use(rewrite).catch(() => Promise.reject(maybeWritten()));
      if (writes.includes(own)) return;
      const reachBack = writes.length < WRITES_KEPT || writes.includes(earlier[0]!);
      throw reachBack ? error : maybeWritten();
    });
    if (unput) throw earlier ? unwritable() : unput.error;
  }

  /** Any failure is error 704 or 703, and ends the connection. */
  async #use<T>(work: (database: IDBDatabase) => Promise<T>): Promise<T> {
    const connecting = (this.#connection ??= this.#connect());
    const forget = () => void (this.#connection === connecting && (this.#connection = undefined));
    try {
      const connection = await connecting;
      connection.onclose = forget;
      return await connection.run(work);
    } catch (error) {
      forget();
      throw error instanceof Problem && error.code === Code.busy ? error : unwritable();
    }
  }

  async #connect(): Promise<Connection> {
    const connection = new Connection(await openDatabase(this.name));
    // The first time that is left to `Runner.sync`, so that on a full disk the wallet opens, for its backup.
    if (this.#hasConnected) await connection.run(rewrite);
    this.#hasConnected = true;
    return connection;
  }
}

/** An open database, until its first failure. Chromium may send no event for what is under way by then. */
class Connection {
  onclose = () => {};
  readonly #waiting = new Set<(error: Error) => void>();

  constructor(private readonly database: IDBDatabase) {
    database.onclose = database.onversionchange = () => this.#close();
  }

  /** Rejects at once if the connection ends, though the work may still go on. */
  async run<T>(work: (database: IDBDatabase) => Promise<T>): Promise<T> {
    let giveUp!: (error: Error) => void;
    try {
      return await new Promise((resolve, reject) => {
        this.#waiting.add((giveUp = reject));
        work(this.database).then(resolve, reject);
      });
    } catch (error) {
      this.#close();
      throw error;
    } finally {
      this.#waiting.delete(giveUp);
    }
  }

  #close(): void {
    this.database.close();
    this.onclose();
    for (const giveUp of this.#waiting) giveUp(unwritable());
  }
}

const TABLE = "wallet";
const WRITES = "writes";
/** Others may come between an aborted write and the look for it. */
const WRITES_KEPT = 16;

/** After a full disk, Chromium may never answer. */
function openDatabase(name: string): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    // Release 977a911 asks for version 1, so it cannot open a purse that it would misread.
    const opening = indexedDB.open(name, 2);
    opening.onupgradeneeded = ({ oldVersion }) => {
      try {
        if (oldVersion === 0) opening.result.createObjectStore(TABLE);
      } catch (error) {
        reject(error);
        abort(opening.transaction!);
      }
    };
    const cancel = afterRunning(STORAGE_OPEN_MS_MAX, () => {
      opening.onsuccess = () => opening.result.close();
      reject(unwritable());
    });
    resultOf(opening).then(resolve, reject).finally(cancel);
  });
}

/** Makes what can be read final, so that no aborted commit can replace it. Returns the last writes. */
async function rewrite(database: IDBDatabase): Promise<Hex[]> {
  let writes!: Hex[];
  const unput = await commit(database, (get) => {
    const records = new Map([[HEAD, get([HEAD])[0]]]).set(WRITES, (writes = writesIn(get)));
    return { replacesAll: false, records };
  });
  if (unput) throw unput.error;
  return writes;
}

/** The random names of the last transactions, newest first. */
function writesIn(get: Get): Hex[] {
  return (get([WRITES])[0] as Hex[] | undefined) ?? [];
}

/** Rejects if the browser aborts it. What `edit` or `put` throws is returned: no commit was tried then. */
function commit(database: IDBDatabase, edit: (get: Get) => Changes) {
  return new Promise<{ error: unknown } | void>((resolve, reject) => {
    // Without "strict" a browser reports success before the bytes are on disk.
    const transaction = database.transaction(TABLE, "readwrite", { durability: "strict" });
    transaction.oncomplete = () => resolve();
    rejectUnlessServed(transaction, reject);
    const table = transaction.objectStore(TABLE);
    const write = (get: Get) => {
      const { replacesAll, records } = edit(get);
      if (replacesAll) table.clear();
      for (const [key, value] of records) table.put(value, key);
    };
    fetching(table, write, (outcome) => {
      if (!("error" in outcome)) return;
      resolve(outcome);
      abort(transaction);
    });
  });
}

/** A tab that is paused in a write keeps its turn, and the browser lets the others wait for a minute. */
function rejectUnlessServed(transaction: IDBTransaction, reject: (error: unknown) => void): void {
  const served = transaction.objectStore(TABLE).getKey(HEAD);
  const giveUp = () => reject(abort(transaction) ? busy() : unwritable());
  const cancel = afterRunning(STORAGE_TURN_MS_MAX, giveUp);
  served.onsuccess = cancel;
  transaction.onabort = () => (cancel(), reject(transaction.error));
}

/** False if it has ended already. The browser may end one at any moment, and send no event for that. */
function abort(transaction: IDBTransaction): boolean {
  try {
    transaction.abort();
    return true;
  } catch {
    return false;
  }
}

/**
 * Like `setTimeout`, but it counts only the time for which this tab runs. A plain timer fires as soon as
 * a sleeping phone wakes, before the browser has had a moment to answer. Returns what cancels it.
 */
function afterRunning(ms: number, expire: () => void): () => void {
  const cancel = () => clearInterval(timer);
  const timer = setInterval(() => (ms -= TICK_MS) > 0 || (cancel(), expire()), TICK_MS);
  return cancel;
}

const TICK_MS = 100;

type Outcome<T> = { result: T } | { error: unknown };

/** IndexedDB answers only later. So `work` is stopped at a key that is not fetched yet, and then run again. */
function fetching<T>(
  table: IDBObjectStore,
  work: (get: Get) => T,
  end: (outcome: Outcome<T>) => void,
): void {
  const requests = new Map<string, IDBRequest>();
  const fetch = (keys: string[]) => {
    try {
      for (const key of keys) requests.set(key, table.get(key));
    } catch {
      // The browser has ended the transaction, and its error must not pass for one of `work`.
      throw unwritable();
    }
    // A transaction answers in order.
    requests.get(keys.at(-1)!)!.onsuccess = run;
  };
  const get: Get = (keys) => {
    const missing = [...new Set(keys)].filter((key) => !requests.has(key));
    if (missing.length === 0) return keys.map((key) => structuredClone(requests.get(key)!.result));
    fetch(missing);
    throw UNFETCHED;
  };
  const run = () => {
    try {
      end({ result: work(get) });
    } catch (error) {
      if (error !== UNFETCHED) end({ error });
    }
  };
  fetch([HEAD, FILE, WRITES]);
}

const UNFETCHED = new Error("a record is not fetched yet");

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

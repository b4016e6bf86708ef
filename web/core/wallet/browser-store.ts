import { STORAGE_OPEN_MS_MAX } from "../limits.ts";
import { random32, type Hex } from "../protocol/borsh.ts";
import type { Purse } from "./purse.ts";
import { maybeWritten, unwritable, type Store } from "./store.ts";

/**
 * A purse in IndexedDB, whose writing transactions take turns across all tabs.
 *
 * When its disk fails, Chromium closes connections, and calls a commit aborted that it later finds in its
 * log. So after a failure this connects anew, and believes nothing that it has not written again.
 */
export class BrowserStore implements Store {
  #connection: Promise<Connection> | undefined;
  #hasConnected = false;

  /** It connects when it is first used. */
  constructor(private readonly name = "harbormint") {}

  /** Throws error 704 unless it can connect now. */
  static async open(name?: string): Promise<BrowserStore> {
    const store = new BrowserStore(name);
    await store.read();
    return store;
  }

  read(): Promise<Purse | undefined> {
    return this.#use((database) =>
      resultOf(database.transaction(TABLE).objectStore(TABLE).get(PURSE)),
    );
  }

  async write(change: (purse: Purse | undefined) => Purse): Promise<void> {
    const own = random32();
    let replaced: Contents | undefined;
    let isGivenUp = false;
    const edit = (contents: Contents) => {
      // The transaction may get its turn after the caller was told that it failed.
      if (isGivenUp) throw unwritable();
      const purse = change(contents.purse);
      replaced = contents;
      return { purse, writes: [own, ...contents.writes].slice(0, WRITES_KEPT) };
    };
    const unput = await this.#use((database) => commit(database, edit)).catch(async (error) => {
      isGivenUp = true;
      if (!replaced) throw error;
      const writes = await this.#use(rewrite).catch(() => Promise.reject(maybeWritten()));
      if (writes.includes(own)) return;
      const reachBack = writes.length < WRITES_KEPT || writes.includes(replaced.writes[0]!);
      throw reachBack ? error : maybeWritten();
    });
    if (unput) throw replaced ? unwritable() : unput.error;
  }

  /** Any failure is error 704, and ends the connection. */
  async #use<T>(work: (database: IDBDatabase) => Promise<T>): Promise<T> {
    const connecting = (this.#connection ??= this.#connect());
    const forget = () => void (this.#connection === connecting && (this.#connection = undefined));
    try {
      const connection = await connecting;
      connection.onclose = forget;
      return await connection.run(work);
    } catch {
      forget();
      throw unwritable();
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
const PURSE = "purse";
const WRITES = "writes";
/** Others may come between an aborted write and the look for it. */
const WRITES_KEPT = 16;

interface Contents {
  purse: Purse | undefined;
  /** The random names of the last writes that made the purse, newest first. */
  writes: Hex[];
}

/** After a full disk, Chromium may never answer. */
function openDatabase(name: string): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    // Release 977a911 asks for version 1, so it cannot open a purse that it would misread.
    const opening = indexedDB.open(name, 2);
    opening.onupgradeneeded = ({ oldVersion }) => {
      if (oldVersion === 0) opening.result.createObjectStore(TABLE);
    };
    const timer = setTimeout(() => {
      opening.onsuccess = () => opening.result.close();
      reject(unwritable());
    }, STORAGE_OPEN_MS_MAX);
    resultOf(opening)
      .then(resolve, reject)
      .finally(() => clearTimeout(timer));
  });
}

/** Makes what can be read final, so that no aborted commit can replace it. Returns its `writes`. */
async function rewrite(database: IDBDatabase): Promise<Hex[]> {
  let writes!: Hex[];
  const unput = await commit(database, (contents) => (({ writes } = contents), contents));
  if (unput) throw unput.error;
  return writes;
}

/** Rejects if the browser aborts it. What `edit` or `put` throws is returned: no commit was tried then. */
function commit(database: IDBDatabase, edit: (contents: Contents) => Contents) {
  return new Promise<{ error: unknown } | void>((resolve, reject) => {
    // Without "strict" a browser reports success before the bytes are on disk.
    const transaction = database.transaction(TABLE, "readwrite", { durability: "strict" });
    transaction.oncomplete = () => resolve();
    transaction.onabort = () => reject(transaction.error);
    const table = transaction.objectStore(TABLE);
    const [purse, writes] = [table.get(PURSE), table.get(WRITES)];
    writes.onsuccess = () => {
      try {
        const edited = edit({ purse: purse.result, writes: writes.result ?? [] });
        table.put(edited.purse, PURSE);
        table.put(edited.writes, WRITES);
      } catch (error) {
        resolve({ error });
        transaction.abort();
      }
    };
  });
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

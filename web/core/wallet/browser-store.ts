import { Code, Problem } from "../errors.ts";
import type { Purse } from "./purse.ts";
import type { Store } from "./store.ts";

const TABLE = "wallet";
const KEY = "purse";

/** A purse in IndexedDB, whose writing transactions take turns across all tabs. */
export class BrowserStore implements Store {
  private constructor(private readonly database: IDBDatabase) {}

  static async open(name = "harbormint"): Promise<BrowserStore> {
    const opening = indexedDB.open(name, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(TABLE);
    return new BrowserStore(await resultOf(opening));
  }

  read(): Promise<Purse | undefined> {
    return resultOf(this.database.transaction(TABLE).objectStore(TABLE).get(KEY));
  }

  write(change: (purse: Purse | undefined) => Purse): Promise<void> {
    return new Promise((resolve, reject) => {
      // Without "strict" a browser reports success before the bytes are on disk.
      const transaction = this.database.transaction(TABLE, "readwrite", { durability: "strict" });
      transaction.oncomplete = () => resolve();
      transaction.onabort = () => reject(unwritable());
      const table = transaction.objectStore(TABLE);
      const reading = table.get(KEY);
      reading.onsuccess = () => {
        let purse;
        try {
          table.put((purse = change(reading.result)), KEY);
        } catch (error) {
          reject(purse ? unwritable() : error);
          transaction.abort();
        }
      };
    });
  }
}

function unwritable(): Problem {
  return new Problem(Code.storage, "The browser cannot save the wallet. Its storage may be full.");
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

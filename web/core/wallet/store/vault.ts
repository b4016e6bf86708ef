// Reading and changing the purse, in either kind of store and of any earlier version.

import { Code, Problem } from "../../errors.ts";
import { SCAN_OPERATIONS_MAX } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { Federation } from "../../protocol/federation.ts";
import { migrate, refuseNewer, upgrade } from "./migrate.ts";
import { reviseOffer } from "../operations/offers.ts";
import type { Operation } from "../operation.ts";
import { getFrom, HEAD, load, operationsBetween } from "./past.ts";
import { save, shareLinks, split, unite } from "./past.ts";
import { gather } from "./pile.ts";
import type { Purse } from "./purse.ts";
import type { Get, Records, RecordStore, Store } from "./kinds.ts";

export class Vault {
  readonly isNeverCopied: boolean;
  readonly #store: RecordStore;

  /** With an `owner` it is for that purse alone. A tab may outlive its own, and must not use the next with its keys. */
  constructor(
    store: Store | RecordStore,
    private readonly owner?: { id: Hex; mint: Federation },
  ) {
    this.isNeverCopied = store.isNeverCopied ?? false;
    this.#store = "transact" in store ? store : asRecords(store);
  }

  /** The purse and its mint, if there is one. Its `past` is not to be used. */
  peek(): Promise<{ purse: Purse; mint: Federation } | undefined> {
    return this.#store.look((get) => {
      const { purse } = this.#open(get);
      if (!purse) return undefined;
      const mint = new Federation(purse.file);
      shareLinks(purse, mint);
      return { purse, mint };
    });
  }

  read(): Promise<Purse> {
    return this.look((purse) => purse);
  }

  /** The same, with every note. */
  readAll(): Promise<Purse> {
    return this.look(gather);
  }

  /** What `work` finds in the purse and its past. It may be called more than once. */
  look<T>(work: (purse: Purse) => T): Promise<T> {
    return this.#store.look((get) => work(existing(this.#open(get).purse)));
  }

  /** Changes the purse in place, all at once or not at all. `change` may be called more than once. */
  async update<T>(change: (purse: Purse) => T): Promise<T> {
    let result!: T;
    await this.replace((purse) => ((result = change(existing(purse))), purse!));
    return result;
  }

  replace(change: (purse: Purse | undefined) => Purse): Promise<void> {
    return this.#store.transact((get) => {
      const { purse, migrated } = this.#open(get);
      const changed = change(purse);
      reviseOffer(changed);
      const replacesAll = changed.id !== purse?.id;
      return {
        replacesAll,
        records: new Map([...(replacesAll ? [] : migrated), ...save(changed)]),
      };
    });
  }

  /** All operations before the number `end`, oldest first. */
  async *scan(end = Infinity): AsyncGenerator<Operation> {
    for (let start = 0; start < end; start += SCAN_OPERATIONS_MAX) {
      const stop = Math.min(start + SCAN_OPERATIONS_MAX, end);
      const page = await this.look((purse) => operationsBetween(purse, start, stop));
      yield* page;
      if (page.length < stop - start) return;
    }
  }

  /** Earlier releases kept the whole purse where the head is now. The next write stores its records. */
  #open(get: Get): { purse: Purse | undefined; migrated: Records } {
    const [stored] = get([HEAD]) as [{ version?: number } | undefined];
    refuseNewer(stored ?? {});
    const isWhole = stored && "seen" in stored;
    const migrated = isWhole ? split(migrate(stored)) : new Map();
    const purse = load(isWhole ? getFrom(migrated) : get);
    if (purse) upgrade(purse, stored!.version);
    if (purse && this.owner && purse.id !== this.owner.id)
      throw new Problem(Code.otherWords, "Another wallet has taken the place of this one.");
    if (purse && this.owner) shareLinks(purse, this.owner.mint);
    return { purse, migrated };
  }
}

function existing(purse: Purse | undefined): Purse {
  if (!purse) throw new Problem(Code.noWallet, "There is no wallet here.");
  return purse;
}

function asRecords(store: Store): RecordStore {
  const recordsOf = (whole: object | undefined) => (whole ? split(migrate(whole)) : new Map());
  return {
    look: async (work) => work(getFrom(recordsOf(await store.read()))),
    transact: (work) =>
      store.write((whole) => {
        const before = recordsOf(whole);
        const { replacesAll, records } = work(getFrom(before));
        return unite(replacesAll ? records : new Map([...before, ...records]));
      }),
  };
}

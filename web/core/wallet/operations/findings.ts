// What a search has read, so that one which is cut short goes on where it was. See "Restoring" in `docs/wallet.md`.
//
// Only what can never change is kept: a record, its memo and its signatures, and that a note is spent. An accepted
// loss can undo those too, so it voids all of them.

import { atOnce } from "../../crew.ts";
import { READS_AT_ONCE_MAX, SEARCH_PAGE_ITEMS, SEARCH_UNSAVED_CALLS_MAX } from "../../limits.ts";
import { Gateways, pagesOf, type Accepted, type Open } from "../../net/gateways.ts";
import { Pace } from "../../net/pace.ts";
import { Reserve } from "../../net/reserve.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { requestId, type Issued, type Summary } from "../../protocol/request.ts";
import type { Record } from "../../protocol/statements.ts";
import type { Context } from "../context.ts";
import { FINDINGS } from "../store/past.ts";
import type { Purse } from "../store/purse.ts";
import type { Vault } from "../store/vault.ts";

/** A context for many questions, which wait out a rate limit together. */
export function paced(context: Context): Context {
  const { gateways, reserve, mint, crew } = context;
  const connection = () => ({ ...gateways.connection, pace: new Pace() });
  return {
    ...context,
    gateways: new Gateways(connection(), mint, gateways.urls, crew),
    reserve: new Reserve(connection(), reserve.reserve),
  };
}

/** Runs a search in a `paced` context that asks nothing which an unfinished search has had answered. */
export async function searching<T>(
  context: Context,
  search: (context: Context) => Promise<T>,
): Promise<T> {
  const findings = await Findings.of(context.store);
  const gateways = new Remembering(paced(context).gateways, findings);
  try {
    return await search({ ...context, gateways });
  } catch (error) {
    await findings.save();
    throw error;
  }
}

/** For a search that has ended. */
export function dropFindings(purse: Purse): void {
  for (const key of pageKeys(purse)) purse.past.added.set(key, []);
  delete purse.findings;
}

type Page = [name: string, answer: unknown][];

function pageKeys({ findings }: Purse): string[] {
  return Array.from({ length: findings?.pages ?? 0 }, (_, page) => FINDINGS + page);
}

class Findings {
  /** One for each call. */
  readonly #unsaved: Page[] = [];

  private constructor(
    private readonly store: Vault,
    private readonly losses: number,
    private readonly answers: Map<string, unknown>,
  ) {}

  static of(store: Vault): Promise<Findings> {
    return store.look((purse) => {
      const { losses = 0, findings, past } = purse;
      const pages = (findings?.losses === losses ? past.get(pageKeys(purse)) : []) as Page[];
      return new Findings(store, losses, new Map(pages.flat()));
    });
  }

  get(name: string): unknown {
    return this.answers.get(name);
  }

  async add(page: Page): Promise<void> {
    for (const [name, answer] of page) this.answers.set(name, answer);
    if (this.#unsaved.push(page) >= SEARCH_UNSAVED_CALLS_MAX) await this.save();
  }

  /** If the store fails, the answers are only asked for again. */
  async save(): Promise<void> {
    const [page, losses] = [this.#unsaved.splice(0).flat(), this.losses];
    if (page.length === 0) return;
    const write = (purse: Purse) => {
      const isSearching = purse.operations.some(({ search }) => search);
      if (!isSearching || (purse.losses ?? 0) !== losses) return;
      if (purse.findings?.losses !== losses) dropFindings(purse);
      purse.findings = { losses, pages: (purse.findings?.pages ?? 0) + 1 };
      purse.past.added.set(pageKeys(purse).at(-1)!, page);
    };
    await this.store.update(write).catch(() => {});
  }
}

class Remembering extends Gateways {
  constructor(
    { connection, mint, urls, crew }: Gateways,
    private readonly findings: Findings,
  ) {
    super(connection, mint, urls, crew);
  }

  override async records(tags: Hex[], since = 0n): Promise<(Record | null)[]> {
    const ask = async (page: Hex[]) =>
      (await super.records(page, since)).map((it) => it ?? undefined);
    return (await this.#read("record", tags, ask)).map((it) => it ?? null);
  }

  /** A search asks only about tags that had a record at the position `since`, so "none" is final too. */
  override async memos(tags: Hex[], since: bigint): Promise<(Hex | null)[]> {
    const memos = await this.#read("memo", tags, (page) => super.memos(page, since));
    return memos.map((it) => it ?? null);
  }

  override async spent(serials: Hex[]): Promise<Set<Hex>> {
    const sorted = serials.toSorted();
    const answers = await this.#read("spent", sorted, async (page) => {
      const spent = await super.spent(page);
      return page.map((serial) => spent.has(serial) || undefined);
    });
    return new Set(sorted.filter((_, i) => answers[i]));
  }

  override async spentBy(spent: Set<Hex>): Promise<bigint> {
    const positions = await this.#read("spentBy", [...spent].sort(), async (page) => {
      const position = await super.spentBy(new Set(page));
      return page.map(() => position);
    });
    return positions.reduce<bigint>((last, it) => (it! > last ? it! : last), 0n);
  }

  override async collect<Notes>(summary: Summary, open: Open<Notes>): Promise<Accepted<Notes>> {
    const name = `issued/${requestId(this.mint.id, summary)}`;
    const kept = this.findings.get(name) as Issued | undefined;
    // Only the signatures that were wanted then have been verified.
    const reopened = kept && (await open(kept.signatures).catch(() => undefined));
    if (reopened) return { receipt: kept.receipt, notes: reopened };
    const keep = async (signatures: Hex[]) => ({ signatures, opened: await open(signatures) });
    const { receipt, notes } = await super.collect(summary, keep);
    await this.findings.add([[name, { receipt, signatures: notes.signatures }]]);
    return { receipt, notes: notes.opened };
  }

  /** `ask` gives `undefined` for an answer that may yet change. */
  async #read<T>(
    kind: string,
    keys: Hex[],
    ask: (page: Hex[]) => Promise<(T | undefined)[]>,
  ): Promise<(T | undefined)[]> {
    const known = (key: Hex) => this.findings.get(`${kind}/${key}`) as T | undefined;
    const open = keys.filter((key) => known(key) === undefined);
    await atOnce(READS_AT_ONCE_MAX, pagesOf(open, SEARCH_PAGE_ITEMS), async (page) => {
      const answers: Page = (await ask(page)).map((it, i) => [`${kind}/${page[i]}`, it]);
      await this.findings.add(answers.filter(([, answer]) => answer !== undefined));
    });
    return keys.map(known);
  }
}

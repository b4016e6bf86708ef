// The payee's side of a payment request. See `docs/payments.md`.

import { Code, ignoreSilence, Problem } from "../errors.ts";
import { DELIVERED_NOTES_MAX, ID_BYTES_MAX, MEMO_BYTES_MAX, TIME_S_MAX } from "../limits.ts";
import { EXPIRY_MARGIN_MS, OPERATIONS_AT_ONCE_MAX, WAITING_REQUESTS_MAX } from "../limits.ts";
import { checkUrl } from "../net/routes.ts";
import { isObject, type Hex } from "../protocol/borsh.ts";
import { worth } from "../protocol/notes.ts";
import { acknowledgement, digestOf, isDeliveryUrl, isExpired } from "../protocol/payments.ts";
import { isLine, RequestText, signRequest, tokenId } from "../protocol/payments.ts";
import type { Answer, PaymentRequest, Terms } from "../protocol/payments.ts";
import { sign } from "../protocol/signing.ts";
import type { Context } from "./context.ts";
import { learnSalesOfCopy } from "./copies.ts";
import { isUnmarked, knowsAllOf, markedSalt } from "./marks.ts";
import type { Operation } from "./operation.ts";
import { isMarked, NAME, operationsNamed } from "./past.ts";
import { newSalt, type Held, type Purse } from "./purse.ts";
import { checkAmount } from "./quotes.ts";
import { beginReceiving } from "./receiving.ts";
import { Repeated } from "./repeats.ts";
import type { Runner } from "./runner.ts";
import { openToken } from "./tokens.ts";
import { Turns } from "./turns.ts";

export interface Wish {
  amount: bigint;
  /** The payee's name for the order. */
  id?: string;
  memo?: string;
  expires?: Date;
  /** The URL to which the payer posts its token. Without one, the payer shows it. */
  deliverTo?: string;
  /** The request whose rest it asks for, in person. The two have one `saleIn` their salts. */
  restOf?: Terms;
}

/** A locked token has only its request's salt, so that must tell which sale it is for. */
export function saleIn(salt: Hex): Hex {
  return salt.slice(0, 12);
}

export interface Delivery {
  /** To be sent to the payer as JSON, with HTTP status 200. */
  answer: Answer;
  /** Of the request, if it is this wallet's. */
  terms?: Terms;
  /** The one that has paid it, if the answer is `paid`. There is none if a store that is now lost took the token. */
  operation?: Operation;
}

/**
 * The requests that a wallet waits for, by their salts. It is never stored with the purse, so no copy of that can
 * take the same locked token. Its values can be written as JSON.
 */
export type Waiting = Map<Hex, Awaited>;

interface Awaited {
  request: string;
  /** The purse's `timesOvertaken` when it was made. */
  overtaken: number | undefined;
  /** The serials that it has been paid with, which a purse that is put back has forgotten. */
  taken: Hex[];
}

/** The purse, as it was last read and as it is now. */
interface Reader {
  last(): Purse;
  read(): Promise<Purse>;
}

export class Till {
  /** The reads that began with the requests. */
  #reading: Promise<unknown> | undefined;
  /** It looks only once, since that shows the guardians the next tag, and any payer can cause a refusal. */
  #hasLookedForCopy = false;
  /** Every step rewrites all pending operations, so a rush that began at once would end only after minutes. */
  readonly #turns = new Turns(OPERATIONS_AT_ONCE_MAX);

  constructor(
    private readonly context: Context,
    private readonly runner: Runner,
    private readonly purse: Reader,
    private readonly waiting: Waiting = new Map(),
  ) {}

  request(wish: Wish): string {
    const { mint, secrets } = this.context;
    checkAmount("send", wish.amount, mint);
    const fields = checked(wish);
    const sale = wish.restOf ? saleIn(wish.restOf.payee.salt) : "";
    const salt = fields.deliverTo
      ? markedSalt(secrets, this.purse.last())
      : sale + newSalt().slice(sale.length);
    const terms = { payee: secrets.address(salt), ...fields };
    const request = RequestText.format(signRequest(terms, secrets.payee(salt)));
    const awaited = {
      request,
      overtaken: this.purse.last().notices.timesOvertaken,
      taken: [],
    };
    if (!terms.deliverTo) this.#await(salt, awaited);
    const known = this.purse.last().salt;
    // Another tab may have made or noticed a restore since the last read. If this fails, the older state is the safe one.
    const reading = this.purse.read().then(async (purse) => {
      awaited.overtaken = purse.notices.timesOvertaken;
      if (terms.deliverTo && purse.salt !== known)
        await this.runner.update((it) => (it.lateSalts ??= []).push(salt));
    });
    this.#reading = Promise.allSettled([this.#reading, reading]).then(() => {});
    return request;
  }

  /** A token is held against the request that is `shown`, even if it is locked to an earlier and cheaper one. */
  async accept(token: string, shown?: string): Promise<Operation> {
    const { mint } = this.context;
    const { notes, salt } = await openToken(this.context, token);
    const meant = shown === undefined ? undefined : this.#own(RequestText.parse(shown));
    if (meant?.deliverTo) {
      const message = "That request is paid by a delivery, so give its token to `takeDelivery`.";
      throw new Problem(Code.badRequest, message);
    }
    const awaited = salt === undefined ? undefined : this.waiting.get(salt);
    const asked = meant ?? (awaited && RequestText.parse(awaited.request).terms);
    const serials = notes.map(({ serial }) => serial);
    const take = (purse: Purse) => {
      // The device that has restored these words may have recovered the token.
      const isFinal =
        !!awaited &&
        awaited.overtaken === purse.notices.timesOvertaken &&
        !serials.some((it) => awaited.taken.includes(it));
      return beginReceiving(purse, { notes, salt, asked, isFinal }, mint);
    };
    await this.#reading;
    const operation = await this.runner.update(take).catch(async (error: unknown) => {
      // A till may act on what became of the token the first time, so that must be on disk.
      if (error instanceof Repeated) await this.runner.sync();
      throw error;
    });
    awaited?.taken.push(...serials);
    return operation;
  }

  async takeDelivery(body: unknown, isOpen: (terms: Terms) => boolean): Promise<Delivery> {
    let [terms, notes]: [Terms?, Held[]?] = [];
    try {
      const { request, token } = isObject(body) ? body : {};
      terms = this.#own(RequestText.parse(request as string));
      const opened = await openToken(this.context, token as string, DELIVERED_NOTES_MAX);
      if (opened.salt || !terms.deliverTo) return { answer: { status: "invalid" }, terms };
      notes = opened.notes;
    } catch (error) {
      if (!(error instanceof Problem) || OF_THE_STORE.includes(error.code)) throw error;
      const status = error.code === Code.otherMint ? "other_mint" : "invalid";
      return { answer: { status }, terms };
    }

    await this.#reading;
    const decide = (hasTurn: boolean) => this.#decide(terms, notes, isOpen, hasTurn);
    const mustWait = this.#turns.areTaken && msToWait(terms) > 0;
    return mustWait ? decide(false) : this.#turns.take(() => decide(true), 0);
  }

  /** Only a token that is to be written down waits for a turn. */
  async #decide(
    terms: Terms,
    notes: Held[],
    isOpen: (terms: Terms) => boolean,
    hasTurn: boolean,
  ): Promise<Delivery> {
    const taken = await this.#take(terms, notes, isOpen(terms), hasTurn);
    if (!taken)
      return this.#turns.take(() => this.#decide(terms, notes, isOpen, true), msToWait(terms));
    if (taken === "paid") return { answer: this.#paid(terms, notes), terms };
    if (taken === "late" || taken === "spent") return this.#refuse(terms, notes, taken);
    if (typeof taken === "string") return { answer: { status: taken }, terms };
    const operation = await this.runner.finish(taken);
    if (taken.search)
      return operation.search
        ? { answer: { status: "pending" }, terms }
        : this.#decide(terms, notes, isOpen, hasTurn);
    const isThisToken = operation.tokenId === tokenId(notes);
    if (operation.status !== "done") {
      const isOver = isThisToken && operation.status === "failed";
      return isOver
        ? this.#refuse(terms, notes, "spent")
        : { answer: { status: "pending" }, terms };
    }
    if (!isThisToken) return { answer: { status: "late" }, terms };
    return { answer: this.#paid(terms, notes), terms, operation };
  }

  /** Unless this purse is a backup, and its original has taken the token. */
  async #refuse(terms: Terms, notes: Held[], status: "late" | "spent"): Promise<Delivery> {
    const { context } = this;
    const look = async () => {
      await learnSalesOfCopy(context);
      this.#hasLookedForCopy = true;
    };
    if (!this.#hasLookedForCopy) await this.runner.once("copy", look).catch(ignoreSilence);
    const mark = context.secrets.deliveryMark(digestOf(terms), tokenId(notes));
    if (await context.store.look((purse) => isMarked(purse, mark)))
      return { answer: this.#paid(terms, notes), terms };
    const isSure = this.#hasLookedForCopy && !(await this.#mayHavePaidUnmarked(terms, notes));
    return { answer: { status: isSure ? status : "pending" }, terms };
  }

  /** Whether an earlier release may have signed for this token, in a store that is lost. It took all or none. */
  async #mayHavePaidUnmarked(terms: Terms, notes: Held[]): Promise<boolean> {
    const [{ secrets, gateways }, purse] = [this.context, await this.purse.read()];
    if (!isUnmarked(secrets, purse, terms) || knowsAllOf(secrets, purse, terms)) return false;
    const spent = await gateways.spent(notes.map(({ serial }) => serial)).catch(ignoreSilence);
    return !spent || spent.size === notes.length;
  }

  #paid(terms: Terms, notes: Held[]): Answer {
    const secret = this.context.secrets.payee(terms.payee.salt);
    return { status: "paid", signature: sign(secret, acknowledgement(terms, tokenId(notes))) };
  }

  /**
   * The one operation that pays the request, whether or not it is for these notes, or the search that must
   * end before that is known, or else the answer. There is none if that needs a turn.
   */
  #take(asked: Terms, notes: Held[], isOpen: boolean, hasTurn: boolean) {
    const { mint, secrets } = this.context;
    const take = (purse: Purse) => {
      const [first] = operationsNamed(purse, [NAME.answered(digestOf(asked))]);
      if (first) return first;
      if (isMarked(purse, secrets.deliveryMark(digestOf(asked), tokenId(notes)))) return "paid";
      const searching = purse.operations.find(({ search }) => search);
      if (searching && !knowsAllOf(secrets, purse, asked)) return searching;
      // A copy of this purse may have signed for it, so it is never refused.
      const [same] = operationsNamed(purse, [NAME.received(tokenId(notes))]);
      if (same?.status === "unknown" && same.asked?.payee.salt === asked.payee.salt) return same;
      if (!isOpen || isExpired(asked) || !knowsAllOf(secrets, purse, asked)) return "late";
      if (worth(notes) < asked.amount) return "too_little";
      if (worth(notes) > asked.amount) return "too_much";
      return hasTurn ? beginReceiving(purse, { notes, asked }, mint) : undefined;
    };
    return this.runner.update(take).catch((error: unknown) => {
      if (error instanceof Problem && error.code === Code.seenBefore) return "spent" as const;
      // The fee has risen past the price since the request was made.
      if (error instanceof Problem && error.code === Code.badAmount) return "too_little" as const;
      throw error;
    });
  }

  /** One that has been paid makes way first. It waits only for a second payer. */
  #await(salt: Hex, awaited: Awaited): void {
    if (this.waiting.size >= WAITING_REQUESTS_MAX) {
      const all = [...this.waiting];
      this.waiting.delete((all.find(([, { taken }]) => taken.length > 0) ?? all[0]!)[0]);
    }
    this.waiting.set(salt, awaited);
  }

  #own({ terms }: PaymentRequest): Terms {
    const { federation, key } = this.context.secrets.address(terms.payee.salt);
    if (terms.payee.federation === federation && terms.payee.key === key) return terms;
    throw new Problem(Code.badRequest, "That request is someone else's.");
  }
}

const OF_THE_STORE: number[] = [Code.noWallet, Code.storage, Code.otherWords, Code.unfinished];

function checked({ amount, id = "", memo = "", expires, deliverTo }: Wish): Omit<Terms, "payee"> {
  const refuse = (message: string) => new Problem(Code.badRequest, message);
  for (const [name, text, bytesMax] of [
    ["id", id, ID_BYTES_MAX],
    ["memo", memo, MEMO_BYTES_MAX],
  ] as const) {
    if (typeof text !== "string" || !isLine(text, bytesMax))
      throw refuse(`The ${name} must be one line of plain text, of at most ${bytesMax} bytes.`);
  }
  const expiresS = expires instanceof Date ? Math.ceil(expires.getTime() / 1000) : NaN;
  if (expires !== undefined && !(expiresS >= 0 && expiresS <= TIME_S_MAX))
    throw refuse("The expiry must be a Date, before the year 10000.");
  if (deliverTo !== undefined) {
    if (typeof deliverTo !== "string" || !isDeliveryUrl(deliverTo))
      throw refuse("The URL to deliver to must be short and in ASCII, with no user name and no #.");
    checkUrl(deliverTo, "shop");
  }
  const ends = expires ? BigInt(expiresS) : null;
  return { amount, id, memo, expiresS: ends, deliverTo: deliverTo ?? null };
}

/** How long a delivery may wait for a turn. It must be written down before its request expires. */
function msToWait({ expiresS }: Terms): number {
  return expiresS === null ? Infinity : Number(expiresS) * 1000 - EXPIRY_MARGIN_MS - Date.now();
}

// The payee's side of a payment request. See `docs/payments.md`.

import { Code, Problem } from "../../errors.ts";
import { ID_BYTES_MAX, MEMO_BYTES_MAX, TIME_S_MAX } from "../../limits.ts";
import { WAITING_REQUESTS_MAX } from "../../limits.ts";
import { checkUrl } from "../../net/routes.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { markedSalt } from "../../protocol/fixed-tags.ts";
import { isDeliveryUrl, isLine } from "../../protocol/payments.ts";
import { RequestText, signRequest, type Terms } from "../../protocol/payments.ts";
import type { Context } from "../context.ts";
import type { Operation } from "../operation.ts";
import { keptRequests } from "../store/past.ts";
import { newSalt, type Purse } from "../store/purse.ts";
import { filePart, list, openSales, paymentsOf, saleIn, type OpenRequest } from "./open-sales.ts";
import { checkAmount } from "./quotes.ts";
import { beginReceiving } from "./receive.ts";
import { Repeated } from "./repeats.ts";
import type { Runner } from "./resume.ts";
import { passSlot, slotsOf, takeSlot, type Slots } from "./slots.ts";
import { openToken } from "./tokens.ts";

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

export class Till {
  /** The writes that began with the requests. */
  #keeping: Promise<unknown> | undefined;
  /** A request does not wait for its write. */
  #slots: Slots | undefined;

  constructor(
    private readonly context: Context,
    private readonly runner: Runner,
    private readonly lastRead: () => Purse,
    private readonly waiting: Waiting = new Map(),
  ) {}

  request(wish: Wish): string {
    const { mint, secrets } = this.context;
    checkAmount("send", wish.amount, mint);
    const fields = checked(wish);
    const salt = fields.deliverTo ? markedSalt(newSalt()) : this.#saltInPerson(wish);
    const terms = { payee: secrets.address(salt), ...fields };
    const request = RequestText.format(signRequest(terms, secrets.payee(salt)));
    if (terms.deliverTo) return request;

    const awaited = { request, overtaken: this.lastRead().notices.timesOvertaken, taken: [] };
    this.#await(salt, awaited);
    // If this fails, the request is still awaited, and the older state is the safe one.
    const keeping = this.runner.update((purse) => {
      // Another tab may have noticed a restore since the last read.
      awaited.overtaken = purse.notices.timesOvertaken;
      purse.slots = slotsOf(purse, this.#slots);
      list(purse, { request, terms, timeMs: Date.now(), owner: ownerOf(purse) });
    });
    this.#keeping = Promise.allSettled([this.#keeping, keeping]).then(() => {});
    return request;
  }

  /** A token counts for the request that it names, and else for the one that is shown. */
  async accept(token: string, request?: string): Promise<Operation> {
    const opened = await openToken(this.context, token);
    const meant = request === undefined ? undefined : ownTerms(this.context, request);
    if (meant?.deliverTo) {
      const message = "That request is paid by a delivery, so give its token to `takeDelivery`.";
      throw new Problem(Code.badRequest, message);
    }
    const salt = opened.salt ?? opened.requestTag?.lock?.payee.salt;
    const awaited = salt === undefined ? undefined : this.waiting.get(salt);
    const serials = opened.notes.map(({ serial }) => serial);
    const take = (purse: Purse) => {
      const [kept] = salt === undefined ? [] : keptRequests(purse, [salt]);
      const isForShown = salt === undefined || salt === purse.salt || salt === meant?.payee.salt;
      const named = kept?.terms ?? (awaited && RequestText.parse(awaited.request).terms);
      const [asked, shown] = isForShown ? [meant ?? named] : [named, meant];
      // The device that has restored these words may have recovered the token, and a purse that is put back has forgotten it.
      const isNew = !serials.some((it) => awaited?.taken.includes(it));
      const isAwaited = !!awaited && awaited.overtaken === purse.notices.timesOvertaken;
      const isFinal = !!opened.salt && isAwaited && isNew;
      const isExpected = (isAwaited || kept?.owner === ownerOf(purse)) && isNew;
      const incoming = { ...opened, asked, shown, isFinal, isExpected };
      const receiving = beginReceiving(purse, incoming, this.context.mint);
      filePart(purse, receiving);
      if (opened.salt)
        purse.slots = passSlot(this.context.secrets, slotsOf(purse, this.#slots), opened.salt);
      return receiving;
    };
    await this.#keeping;
    const operation = await this.runner.update(take).catch(async (error: unknown) => {
      // A till may act on what became of the token the first time, so that must be on disk.
      if (error instanceof Repeated) await this.runner.sync();
      throw error;
    });
    awaited?.taken.push(...serials);
    return operation;
  }

  async openRequests(): Promise<OpenRequest[]> {
    await this.#keeping;
    return this.context.store.look((purse) => openSales(purse, this.context.mint.noteFee));
  }

  async paymentOf(request: string): Promise<Operation | undefined> {
    const terms = ownTerms(this.context, request);
    return this.context.store.look((purse) => paymentsOf(purse, [{ terms }])[0]);
  }

  async dismiss(request: string): Promise<void> {
    const { salt } = ownTerms(this.context, request).payee;
    await this.#keeping;
    await this.runner.update(
      (it) => (it.requests = it.requests?.filter((other) => saleIn(other) !== saleIn(salt))),
    );
  }

  /** Its random part sets apart the requests of copies. */
  #saltInPerson({ restOf }: Wish): Hex {
    this.#slots = slotsOf(this.lastRead(), this.#slots);
    const sale = restOf ? saleIn(restOf.payee.salt) : "";
    const slot = takeSlot(this.context.secrets, this.#slots);
    return sale + newSalt().slice(sale.length + slot.length) + slot;
  }

  /** One that has been paid makes way first. It waits only for a second payer. */
  #await(salt: Hex, awaited: Awaited): void {
    if (this.waiting.size >= WAITING_REQUESTS_MAX) {
      const all = [...this.waiting];
      this.waiting.delete((all.find(([, { taken }]) => taken.length > 0) ?? all[0]!)[0]);
    }
    this.waiting.set(salt, awaited);
  }
}

/** It throws unless these words have made the request. */
export function ownTerms({ secrets }: Context, request: string): Terms {
  const { terms } = RequestText.parse(request);
  const { federation, key } = secrets.address(terms.payee.salt);
  if (terms.payee.federation === federation && terms.payee.key === key) return terms;
  throw new Problem(Code.badRequest, "That request is someone else's.");
}

function ownerOf({ salt, notices }: Purse): string {
  return `${salt} ${notices.timesOvertaken ?? 0}`;
}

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

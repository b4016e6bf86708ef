// The payee's side of a payment request. See `docs/payments.md`.

import { Code, Problem } from "../errors.ts";
import { DELIVERED_NOTES_MAX, ID_BYTES_MAX, MEMO_BYTES_MAX, TIME_S_MAX } from "../limits.ts";
import { WAITING_REQUESTS_MAX } from "../limits.ts";
import { checkUrl } from "../net/routes.ts";
import { isObject, type Hex } from "../protocol/borsh.ts";
import { worth } from "../protocol/notes.ts";
import { acknowledgement, digestOf, isDeliveryUrl, isExpired } from "../protocol/payments.ts";
import { isLine, RequestText, signRequest, tokenId } from "../protocol/payments.ts";
import type { Answer, PaymentRequest, Terms } from "../protocol/payments.ts";
import { sign } from "../protocol/signing.ts";
import type { Context } from "./context.ts";
import type { Operation } from "./operation.ts";
import { NAME, operationsNamed } from "./past.ts";
import { newSalt, type Held, type Purse } from "./purse.ts";
import { checkAmount } from "./quotes.ts";
import { beginReceiving } from "./receiving.ts";
import { Repeated } from "./repeats.ts";
import type { Runner } from "./runner.ts";
import { openToken } from "./tokens.ts";

export interface Wish {
  amount: bigint;
  /** The payee's name for the order. */
  id?: string;
  memo?: string;
  expires?: Date;
  /** The URL to which the payer posts its token. Without one, the payer shows it. */
  deliverTo?: string;
}

export interface Delivery {
  /** To be sent to the payer as JSON, with HTTP status 200. */
  answer: Answer;
  /** Of the request, if it is this wallet's. */
  terms?: Terms;
  /** The one that has paid it, if the answer is `paid`. */
  operation?: Operation;
}

export class Till {
  /** By their salts. It is never stored, so no copy of the purse can take the same locked token. */
  readonly #waiting = new Map<Hex, Terms>();

  constructor(
    private readonly context: Context,
    private readonly runner: Runner,
  ) {}

  request(wish: Wish): string {
    const { mint, secrets } = this.context;
    checkAmount("send", wish.amount, mint);
    const salt = newSalt();
    const terms = { payee: secrets.address(salt), ...checked(wish) };
    if (!terms.deliverTo) this.#waiting.set(salt, terms);
    const [oldest] = this.#waiting.keys();
    if (this.#waiting.size > WAITING_REQUESTS_MAX) this.#waiting.delete(oldest!);
    return RequestText.format(signRequest(terms, secrets.payee(salt)));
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
    const awaited = salt && this.#waiting.get(salt);
    if (salt) this.#waiting.delete(salt);
    const take = (purse: Purse) =>
      beginReceiving(
        purse,
        { notes, salt, asked: meant ?? (awaited || undefined), isFinal: !!awaited },
        mint.noteFee,
      );
    return this.runner.update(take).catch(async (error) => {
      // A till may act on what became of the token the first time, so that must be on disk.
      if (error instanceof Repeated) await this.runner.sync();
      else if (awaited) this.#waiting.set(salt, awaited);
      throw error;
    });
  }

  async takeDelivery(body: unknown, isOpen: (terms: Terms) => boolean): Promise<Delivery> {
    const { secrets } = this.context;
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

    const taken = await this.#take(terms, notes, isOpen(terms));
    if (typeof taken === "string") return { answer: { status: taken }, terms };
    const operation = await this.runner.finish(taken);
    const isThisToken = operation.tokenId === tokenId(notes);
    if (operation.status !== "done") {
      const isOver = isThisToken && operation.status !== "pending";
      return { answer: { status: isOver ? "spent" : "pending" }, terms };
    }
    if (!isThisToken) return { answer: { status: "late" }, terms };
    const signed = acknowledgement(terms, operation.tokenId!);
    const signature = sign(secrets.payee(terms.payee.salt), signed);
    return { answer: { status: "paid", signature }, terms, operation };
  }

  /** The one operation that pays the request, whether or not it is for these notes, or else a refusal. */
  #take(asked: Terms, notes: Held[], isOpen: boolean) {
    const take = (purse: Purse) => {
      const [first] = operationsNamed(purse, [NAME.answered(digestOf(asked))]);
      if (first) return first;
      if (!isOpen || isExpired(asked)) return "late";
      if (worth(notes) < asked.amount) return "too_little";
      if (worth(notes) > asked.amount) return "too_much";
      return beginReceiving(purse, { notes, asked }, this.context.mint.noteFee);
    };
    return this.runner.update(take).catch((error: unknown) => {
      if (error instanceof Problem && error.code === Code.seenBefore) return "spent" as const;
      // The fee has risen past the price since the request was made.
      if (error instanceof Problem && error.code === Code.badAmount) return "too_little" as const;
      throw error;
    });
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

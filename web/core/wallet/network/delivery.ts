// What a shop answers to a token or a cheque. See "Delivery" in `docs/payments.md`.

import { Code, ignoreSilence, Problem } from "../../errors.ts";
import { DELIVERED_NOTES_MAX, EXPIRY_MARGIN_MS, OPERATIONS_AT_ONCE_MAX } from "../../limits.ts";
import { isObject, type Hex } from "../../protocol/borsh.ts";
import { ChequeText, takesCheques } from "../../protocol/fixed-tags.ts";
import { worth } from "../../protocol/notes.ts";
import { findAll } from "../../protocol/pasted.ts";
import { acknowledgement, digestOf, isExpired, tokenId } from "../../protocol/payments.ts";
import type { Answer, Refusal, Terms } from "../../protocol/payments.ts";
import { sign } from "../../protocol/signing.ts";
import { ownTerms } from "../operations/requests.ts";
import { openCheque, type SignedDraft } from "../operations/cheques.ts";
import type { Context } from "../context.ts";
import { knowsAllOf } from "../operations/earlier-requests.ts";
import { bodyUnder } from "../operations/fixed-records.ts";
import type { Operation } from "../operation.ts";
import { isMarked, NAME, operationsNamed } from "../store/past.ts";
import { at, begin, type Held, type Purse } from "../store/purse.ts";
import { beginReceiving } from "../operations/receive.ts";
import type { Runner } from "../operations/resume.ts";
import { openToken } from "../operations/tokens.ts";
import { Turns } from "../turns.ts";

export interface Delivery {
  /** To be sent to the payer as JSON, with HTTP status 200. */
  answer: Answer;
  /** Of the request, if it is this wallet's. */
  terms?: Terms;
  /** The one that has paid it, if the answer is `paid`. There is none if another store has taken the payment. */
  operation?: Operation;
}

/** A verified token or cheque, for a request of this wallet's. */
interface Offer {
  terms: Terms;
  amount: bigint;
  tokenId: Hex;
  notes?: Held[];
  cheque?: SignedDraft;
  isOpen(terms: Terms): boolean;
  /** The ledger has accepted this cheque, so nothing can make it late. */
  isCashed?: boolean;
}

export class Shop {
  /** Every step rewrites all pending operations, so a rush that began at once would end only after minutes. */
  readonly #turns = new Turns(OPERATIONS_AT_ONCE_MAX);

  constructor(
    private readonly context: Context,
    private readonly runner: Runner,
  ) {}

  async takeDelivery(body: unknown, isOpen: (terms: Terms) => boolean): Promise<Delivery> {
    let terms: Terms | undefined;
    let opened;
    try {
      const { request, token } = isObject(body) ? body : {};
      terms = ownTerms(this.context, request as string);
      opened = terms.deliverTo ? await this.#open(token as string, terms) : "invalid";
    } catch (error) {
      if (!(error instanceof Problem) || OF_THE_STORE.includes(error.code)) throw error;
      opened = error.code === Code.otherMint ? "other_mint" : "invalid";
    }
    if (typeof opened === "string") return { answer: { status: opened as Refusal }, terms };
    const offer = { ...opened, terms: terms!, isOpen };
    const mustWait = this.#turns.areTaken && msToWait(offer.terms) > 0;
    return mustWait
      ? this.#decide(offer, false)
      : this.#turns.take(() => this.#decide(offer, true), 0);
  }

  async #open(text: string, terms: Terms): Promise<Omit<Offer, "terms" | "isOpen"> | Refusal> {
    if (findAll(text, "hmcheque").length > 0) {
      const cheque = await openCheque(this.context, text, terms);
      const { amount, notes } = ChequeText.parse(text);
      return cheque ? { cheque, amount, tokenId: tokenId(notes) } : "stale";
    }
    const { notes, salt } = await openToken(this.context, text, DELIVERED_NOTES_MAX);
    return salt ? "invalid" : { notes, amount: worth(notes), tokenId: tokenId(notes) };
  }

  /** Only a payment that is to be written down waits for a turn. */
  async #decide(offer: Offer, hasTurn: boolean): Promise<Delivery> {
    const { terms } = offer;
    const taken = await this.runner
      .update((purse) => this.#take(purse, offer, hasTurn))
      .catch(refusalFor);
    if (!taken) return this.#turns.take(() => this.#decide(offer, true), msToWait(terms));
    if (taken === "paid") return this.#paid(offer);
    if (typeof taken === "string") return this.#refuse(offer, taken, hasTurn);

    const operation = await this.runner.finish(taken);
    const isThis = operation.tokenId === offer.tokenId;
    if (taken.search ? operation.search : operation.status === "pending")
      return { answer: { status: "pending" }, terms };
    if (taken.search || (!isThis && operation.problem)) return this.#decide(offer, hasTurn);
    if (isThis && !operation.problem) return { ...this.#paid(offer), operation };
    const code = operation.problem?.code;
    const refusal = offer.cheque && STALE.includes(code!) ? "stale" : isThis ? "spent" : "late";
    return this.#refuse(offer, refusal, hasTurn, isThis);
  }

  /**
   * The one operation that pays the request, whether or not it is this offer's, or the search that must
   * end before that is known, or else the answer. There is none if that needs a turn.
   */
  #take(purse: Purse, offer: Offer, hasTurn: boolean): Operation | Refusal | "paid" | undefined {
    const [{ mint, secrets }, { terms: asked, amount, tokenId, notes, cheque }] = [
      this.context,
      offer,
    ];
    const [{ key: tag, salt }, digest] = [asked.payee, digestOf(asked)];
    const [first, same] = operationsNamed(purse, [NAME.answered(digest), NAME.received(tokenId)]);
    if (first?.tokenId === tokenId) return first;
    if (isMarked(purse, secrets.deliveryMark(digest, tokenId))) return "paid";
    if (same?.asked?.payee.salt === salt) return same;
    const searching = purse.operations.find(({ search }) => search);
    if (searching) return searching;
    if (!offer.isCashed) {
      if (first) return first;
      const isKnown = takesCheques(asked.payee) || knowsAllOf(secrets, purse, asked);
      if (!offer.isOpen(asked) || isExpired(asked) || !isKnown) return "late";
    }
    if (amount !== asked.amount) return amount < asked.amount ? "too_little" : "too_much";
    if (!hasTurn) return undefined;
    const requestTag = { tag, secret: secrets.payee(salt) };
    if (notes) return beginReceiving(purse, { notes, asked, requestTag }, mint);
    if (same) return "spent";
    const cashing = { ...at("cashing"), draft: cheque! };
    return begin(purse, { kind: "receiveLocked", ...cashing, amount, asked, tokenId });
  }

  /** This store may be a backup, or one of several, so the request's tag has the last word. */
  async #refuse(
    offer: Offer,
    status: Refusal,
    hasTurn: boolean,
    wasTried = false,
  ): Promise<Delivery> {
    const [{ context }, { terms, cheque, tokenId }] = [this, offer];
    const tag = terms.payee.key;
    const answer = (status: Refusal | "pending") => ({ answer: { status }, terms });
    if (status === "too_much" || offer.amount < terms.amount) return answer(status);
    try {
      const [record] = await context.gateways.records([tag]);
      if (!record) return answer((await this.#mayHavePaidEarlier(offer)) ? "unknown" : status);
      if (record.acceptance.id === cheque?.id)
        return wasTried
          ? this.#paid(offer)
          : await this.#decide({ ...offer, isCashed: true }, hasTurn);
      const body = await bodyUnder(context, tag, record);
      return body?.salt === context.secrets.stamp(tag, tokenId)
        ? this.#paid(offer)
        : answer("late");
    } catch (error) {
      ignoreSilence(error);
      return answer("pending");
    }
  }

  /** Whether an earlier release may have taken this token, in another store. It took all or none. */
  async #mayHavePaidEarlier({ terms, notes }: Offer): Promise<boolean> {
    if (!notes || takesCheques(terms.payee)) return false;
    const spent = await this.context.gateways.spent(notes.map(({ serial }) => serial));
    return spent.size === notes.length;
  }

  #paid({ terms, tokenId }: Offer): Delivery {
    const secret = this.context.secrets.payee(terms.payee.salt);
    const signature = sign(secret, acknowledgement(terms, tokenId));
    return { answer: { status: "paid", signature }, terms };
  }
}

const OF_THE_STORE: number[] = [
  Code.noWallet,
  Code.busy,
  Code.storage,
  Code.otherWords,
  Code.unfinished,
];
const STALE: number[] = [Code.keysetClosed, Code.overdraft, Code.keysetRetired];

function refusalFor(error: unknown): Refusal {
  if (error instanceof Problem && error.code === Code.seenBefore) return "spent";
  // The fee has risen past the price since the request was made.
  if (error instanceof Problem && error.code === Code.badAmount) return "too_little";
  throw error;
}

/** How long a delivery may wait for a turn. It must be written down before its request expires. */
function msToWait({ expiresS }: Terms): number {
  return expiresS === null ? Infinity : Number(expiresS) * 1000 - EXPIRY_MARGIN_MS - Date.now();
}

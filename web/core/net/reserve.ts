// The ledger that holds the backing asset, as in `docs/reserve.md`. Its answers are signed too.

import { bytesToHex } from "@noble/hashes/utils.js";
import { atOnce } from "../crew.ts";
import { believe, Code } from "../errors.ts";
import { SHORT_TIMEOUT_PARTS, READS_AT_ONCE_MAX } from "../limits.ts";
import {
  bytes32,
  decodeJson,
  isObject,
  list,
  named,
  option,
  random32,
  string,
  struct,
  u64,
  where,
} from "../protocol/borsh.ts";
import type { Codec, Hex, Value } from "../protocol/borsh.ts";
import { hash, isSigned, publicKey, sign, Signature } from "../protocol/signing.ts";
import { Receipt, type Deposit } from "../protocol/statements.ts";
import { ask, utf8, type Connection } from "./http.ts";

export const Transfer = struct({
  from: option(bytes32),
  to: bytes32,
  amount: u64,
  claim: option(bytes32),
  nonce: bytes32,
});
export type Transfer = Value<typeof Transfer>;

/** In the order of their codes, which start at 601. */
export const REFUSALS = {
  no_amount: "The amount is zero.",
  insufficient_funds: "Your account at the reserve does not hold that much.",
  no_claim_key: "A transfer to a mint must name a claim key.",
  mint_account: "That account is a mint's.",
  faucet_limit:
    "This reserve gives no play money, or not that much. Ask its keeper to credit your account.",
  expired: "The transfer reached the reserve too late. No money has moved.",
  supply_limit: "The reserve cannot hold that much.",
  winding_down: "This mint is closing, and takes no more deposits. No money has moved.",
};
const REFUSAL_NAMES = Object.keys(REFUSALS) as (keyof typeof REFUSALS)[];
const PAGE_TRANSFERS_MAX = 256;

export const Verdict = struct({ transfer: bytes32, refusal: option(named(...REFUSAL_NAMES)) });
export const Balance = struct({ account: bytes32, amount: u64, length: u64 });
export const Transfers = struct({
  account: bytes32,
  after: u64,
  transfers: list(Transfer),
  length: u64,
});

export const Paid = struct({ mint: bytes32, requests: list(bytes32) });

/** These words become lines of a payment code. */
const line = where(string, (text) => !/\p{Cc}/u.test(text));
const BankAccount = struct({ iban: line, name: line });
export type BankAccount = Value<typeof BankAccount>;
export const Enrolment = struct({
  reserve: bytes32,
  member: bytes32,
  nonce: bytes32,
  payee: option(struct({ iban: string, name: string })),
});
export const Enrolled = struct({
  enrolment: bytes32,
  reference: line,
  counter: bytes32,
  bank: option(BankAccount),
  step: u64,
  cash_out: option(struct({ account: bytes32, payee: BankAccount })),
  objection: option(line),
});

const Recall = struct({ reserve: bytes32, member: bytes32, nonce: bytes32 });

const Hint = struct({ account: bytes32, inputs_digest: bytes32 });
const Hints = struct({ hints: list(Hint), next: option(u64) });

/** Why a transfer is refused for ever. */
export interface Refusal {
  code: number;
  message: string;
}

/** They are not signed. */
export interface Terms {
  hasFaucet: boolean;
  /** What the sender pays on top of each transfer. */
  transferFee: bigint;
}

export class Reserve {
  constructor(
    readonly connection: Connection,
    readonly reserve: { identity: Hex; url: string },
  ) {}

  /** The same, for a call that the member need not wait for, since it is made again later. */
  get impatient(): Reserve {
    const patienceMs = this.connection.patienceMs / SHORT_TIMEOUT_PARTS;
    return new Reserve({ ...this.connection, patienceMs }, this.reserve);
  }

  depositOf(transfer: Transfer): Deposit {
    return { transfer: this.transferId(transfer), amount: transfer.amount, claim: transfer.claim! };
  }

  transferId(transfer: Transfer): Hex {
    return hash("reserve/transfer", bytes32.write(this.reserve.identity), Transfer.write(transfer));
  }

  /** Returns why the transfer is refused for ever, or nothing if it is made. */
  async transfer(transfer: Transfer, secret: Hex): Promise<Refusal | null> {
    const id = this.transferId(transfer);
    const signed = {
      transfer: { ...transfer, amount: String(transfer.amount) },
      signature: sign(secret, id),
    };
    const body = JSON.stringify(signed).replace(/"amount":"(\d+)"/, '"amount":$1');
    const { refusal } = await this.#ask(
      "/transfers",
      "verdict",
      Verdict,
      (it) => it.transfer === id,
      body,
    );
    return refusal && { code: 601 + REFUSAL_NAMES.indexOf(refusal), message: REFUSALS[refusal] };
  }

  /** Returns once the reserve has signed that it has made the receipt's payout, now or earlier, or not one that `mayBeVoid`. */
  payOut(mint: Hex, receipt: Receipt, mayBeVoid = false): Promise<boolean> {
    const body = JSON.stringify(bytesToHex(Receipt.write(receipt)));
    const Answer = struct({ requests: list(bytes32), signature: Signature });
    return this.#call(`/mints/${mint}/payouts`, body, (answer) => {
      const { signature } = decodeJson(Answer, utf8(answer));
      const says = (requests: Hex[]) =>
        isSigned(this.reserve.identity, hash("paid", Paid.write({ mint, requests })), signature);
      const isPaid = says([receipt.fact.id]);
      believe(isPaid || (mayBeVoid && says([])), "it is not paid");
      return isPaid;
    });
  }

  /** The reference and the cash-out addresses of the account with this `secret`. */
  enrol(secret: Hex, payee: BankAccount | null): Promise<Value<typeof Enrolled>> {
    const [reserve, member] = [this.reserve.identity, publicKey(secret)];
    const statement = { reserve, member, nonce: random32(), payee };
    const digest = hash("reserve/enrolment", Enrolment.write(statement));
    const body = JSON.stringify({ statement, signature: sign(secret, digest) });
    return this.#ask("/members", "enrolled", Enrolled, (it) => it.enrolment === digest, body);
  }

  /** Asks for the cash that waits at the counter to go back to the account with this `secret`. Only a balance proves it. */
  recallCash(secret: Hex): Promise<void> {
    const statement = {
      reserve: this.reserve.identity,
      member: publicKey(secret),
      nonce: random32(),
    };
    const signature = sign(secret, hash("reserve/cash-recall", Recall.write(statement)));
    return this.#call("/members/cash-recalls", JSON.stringify({ statement, signature }), () => {});
  }

  /** Has the reserve keep what gives the `secret` of a payout account. One of release 0.5 keeps none. */
  leaveHint(secret: Hex, inputsDigest: Hex): Promise<void> {
    const statement = { account: publicKey(secret), inputs_digest: inputsDigest };
    const signature = sign(secret, hash("reserve/hint", Hint.write(statement)));
    return this.#call("/hints", JSON.stringify({ statement, signature }), () => {}, true);
  }

  /** The hints of all accounts that hold money, by pages. There are none while the mint is at work. */
  async *hints(mint: Hex): AsyncGenerator<Value<typeof Hint>[]> {
    const read = (answer: Uint8Array) =>
      answer.length > 0 ? decodeJson(Hints, utf8(answer)) : { hints: [], next: null };
    for (let after = 0n; ;) {
      const page = await this.#call(`/mints/${mint}/hints?after=${after}`, undefined, read, true);
      yield page.hints;
      if (page.next === null || page.next <= after) return;
      after = page.next;
    }
  }

  terms(): Promise<Terms> {
    const fromJson = (json: unknown): Terms => {
      believe(isObject(json), "these are no terms");
      return {
        hasFaucet: json["faucet"] === true,
        transferFee: u64.fromJson(json["transfer_fee"]),
      };
    };
    return this.#call("/terms", undefined, (answer) => decodeJson({ fromJson }, utf8(answer)));
  }

  async balances(accounts: Hex[]): Promise<bigint[]> {
    const length = await this.#length();
    const balances = await atOnce(READS_AT_ONCE_MAX, accounts, (it) => this.#balance(it, length));
    return balances.map(({ amount }) => amount);
  }

  /** Every transfer that was made from the accounts before this call. */
  async transfersFrom(accounts: Hex[]): Promise<Transfer[]> {
    const length = await this.#length();
    return (await atOnce(READS_AT_ONCE_MAX, accounts, (it) => this.#transfers(it, length))).flat();
  }

  async #transfers(account: Hex, length: bigint): Promise<Transfer[]> {
    for (const all: Transfer[] = []; ;) {
      const after = BigInt(all.length);
      const path = `/accounts/${account}/transfers?after=${after}`;
      const page = await this.#ask(
        path,
        "transfers",
        Transfers,
        (it) => it.account === account && it.after === after && it.length >= length,
      );
      all.push(...page.transfers);
      if (page.transfers.length < PAGE_TRANSFERS_MAX) return all;
    }
  }

  /** The journal's length as of now, since nobody can have recorded an answer about a random account. */
  async #length(): Promise<bigint> {
    return (await this.#balance(random32(), 0n)).length;
  }

  #balance(account: Hex, lengthMin: bigint) {
    const isAnswer = (it: Value<typeof Balance>) =>
      it.account === account && it.length >= lengthMin;
    return this.#ask(`/accounts/${account}`, "balance", Balance, isAnswer);
  }

  #ask<T>(
    path: string,
    name: string,
    codec: Codec<T>,
    isAnswer: (it: T) => boolean,
    body?: string,
  ) {
    const verify = (answer: Uint8Array) => {
      const { statement, signature } = decodeJson(
        struct({ statement: codec, signature: Signature }),
        utf8(answer),
      );
      const digest = hash(`reserve/${name}`, codec.write(statement));
      believe(
        isSigned(this.reserve.identity, digest, signature),
        "the reserve's signature is forged",
      );
      believe(isAnswer(statement), "it is about something else");
      return statement;
    };
    return this.#call(path, body, verify);
  }

  #call<T>(
    path: string,
    body: string | undefined,
    verify: (answer: Uint8Array) => T,
    mayBeAbsent = false,
  ): Promise<T> {
    const call = { path, body, verify, mayBeAbsent, delays: [Code.noFunds] };
    return ask(this.connection, [this.reserve.url], { party: "reserve", ...call });
  }
}

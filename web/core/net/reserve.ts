// The ledger that holds the backing asset, as in `docs/reserve.md`. Its answers are signed too.

import { believe } from "../errors.ts";
import {
  bytes32,
  decodeJson,
  list,
  named,
  option,
  random32,
  struct,
  u64,
} from "../protocol/borsh.ts";
import type { Codec, Hex, Value } from "../protocol/borsh.ts";
import { hash, isSigned, sign, Signature } from "../protocol/signing.ts";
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
const REFUSALS = {
  no_amount: "The amount is zero.",
  insufficient_funds: "Your account at the reserve does not hold that much.",
  no_claim_key: "A transfer to a mint must name a claim key.",
  mint_account: "That account is a mint's.",
  faucet_limit: "The faucet does not give that much.",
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

export class Reserve {
  constructor(
    readonly connection: Connection,
    readonly reserve: { identity: Hex; url: string },
  ) {}

  transferId(transfer: Transfer): Hex {
    return hash("reserve/transfer", bytes32.write(this.reserve.identity), Transfer.write(transfer));
  }

  /** Returns why the transfer is refused for ever, or nothing if it is made. */
  async transfer(
    transfer: Transfer,
    secret: Hex,
  ): Promise<{ code: number; message: string } | null> {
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

  async balance(account: Hex): Promise<bigint> {
    return (await this.#balance(account, await this.#length())).amount;
  }

  /** Every transfer that was made from the account before this call. */
  async transfersFrom(account: Hex): Promise<Transfer[]> {
    const length = await this.#length();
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
    return ask(this.connection, [this.reserve.url], { party: "reserve", path, body, verify });
  }
}

// Every secret of a wallet, derived from its 12 words. See "Secrets" in `docs/wallet.md`.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { mnemonicToSeedSync } from "@scure/bip39";
import { string, u32, u64, type Hex } from "../protocol/borsh.ts";
import { agreedRoot, markedSalt } from "../protocol/fixed-tags.ts";
import { Payee } from "../protocol/locks.ts";
import { digestOf, type Terms } from "../protocol/payments.ts";
import { noticeIdOf } from "../protocol/request.ts";
import { publicKey } from "../protocol/signing.ts";

/** A slot is the end of a request's salt. */
export const SLOT_DIGITS = 2 * 6;

export class Secrets {
  readonly #root: Uint8Array;

  constructor(
    wordsOrSlot: string | Uint8Array,
    readonly federationId: Hex,
  ) {
    this.#root =
      typeof wordsOrSlot === "string"
        ? blake3(mnemonicToSeedSync(wordsOrSlot), { context: utf8ToBytes("harbormint/1/wallet") })
        : blake3(wordsOrSlot, { context: utf8ToBytes("harbormint/1/slot") });
  }

  /** Those of whoever knows the slot in this salt: its tags, and the pads of the memos under them. */
  static ofSlot({ federation, salt }: Pick<Payee, "federation" | "salt">): Secrets {
    return new Secrets(hexToBytes(salt.slice(-SLOT_DIGITS)), federation);
  }

  slot(block: number, index: number): Hex {
    const place = [block, index].map((it) => u64.write(BigInt(it)));
    return this.#derive("slot", ...place).slice(0, SLOT_DIGITS);
  }

  account(): Hex {
    return this.#derive("account");
  }

  /** Of the account that the request with this digest pays out to. */
  payout(inputsDigest: Hex): Hex {
    return this.#derive("payout", hexToBytes(inputsDigest));
  }

  /** Of the restore notice that a request with this counter files. */
  noticeId(counter: number): Hex {
    return noticeIdOf(publicKey(this.tag(counter)));
  }

  noticeMac(id: Hex): Hex {
    return this.#derive("restore-notice", hexToBytes(id)).slice(0, 2 * 8);
  }

  /** Of the reissue by which release 1de76c81 took this token for the shop's request with this digest. */
  deliveryMark(digest: Hex, tokenId: Hex): Hex {
    return this.#derive("delivery", hexToBytes(digest + tokenId)).slice(0, 2 * 8);
  }

  /** Every device with these words pays a request from the same root, and so under the same tag. */
  root(payee: Payee, nonce: Hex = "00".repeat(8)): Hex {
    return agreedRoot(this.#oneTimeSecret(payee, nonce), payee.key);
  }

  /** Gives the request's payee the root. */
  oneTimeKey(terms: Terms): Hex {
    return publicKey(this.#oneTimeSecret(terms.payee, this.paymentNonce(terms)));
  }

  /** Of the memo that points to a request's payment. It sets apart the roots of requests with one address. */
  paymentNonce(terms: Terms): Hex {
    return this.#derive("payment-nonce", hexToBytes(digestOf(terms))).slice(0, 2 * 8);
  }

  rootOf(terms: Terms): Hex {
    return this.root(terms.payee, this.paymentNonce(terms));
  }

  /** Shows the payee's other devices that this token has paid the request with this tag. */
  stamp(tag: Hex, tokenId: Hex): Hex {
    return markedSalt(this.#derive("stamp", hexToBytes(tag + tokenId)));
  }

  /** Of a request that files a restore notice. An overtaken device can try every `chance`. */
  restoreSalt(counter: number, chance: Uint8Array): Hex {
    return this.#derive("restore-salt", u64.write(BigInt(counter)), chance).slice(0, 2 * 16);
  }

  /** The 48 bytes that hide a memo's body. */
  memoPad(nonce: Hex): Uint8Array {
    const block = (index: number) => this.#derive("memo", hexToBytes(nonce), Uint8Array.of(index));
    return hexToBytes(block(0) + block(1)).subarray(0, 48);
  }

  /** For one round of making a shop's salt from its place in a page. */
  saltPad(round: number, half: Uint8Array): Uint8Array {
    return hexToBytes(this.#derive("order-salt", Uint8Array.of(round), half));
  }

  claim(nonce: Hex): Hex {
    return this.#derive("claim", hexToBytes(nonce));
  }

  /** Of the tag that is taken when the token which the request with this id has made is taken back. */
  returnTag(id: Hex): Hex {
    return this.#derive("return-tag", hexToBytes(id));
  }

  tag(counter: number): Hex {
    return this.#derive("tag", u64.write(BigInt(counter)));
  }

  payee(salt: Hex): Hex {
    return this.#derive("payee", hexToBytes(salt));
  }

  address(salt: Hex): Payee {
    return { federation: this.federationId, salt, key: publicKey(this.payee(salt)) };
  }

  outputSeed(counter: number, inputsDigest: Hex, index: number, lockedTo?: Payee): Hex {
    const place = [u64.write(BigInt(counter)), hexToBytes(inputsDigest), u32.write(index)];
    return lockedTo
      ? this.#derive("locked", ...place, Payee.write(lockedTo))
      : this.#derive("output", ...place);
  }

  /** Of the payee's own notes, under the tag of a payment request. */
  claimedSeed(tag: Hex, inputsDigest: Hex, index: number): Hex {
    return this.#derive("claimed", hexToBytes(tag + inputsDigest), u32.write(index));
  }

  #oneTimeSecret(payee: Payee, nonce: Hex): Hex {
    return this.#derive("payment", Payee.write(payee), hexToBytes(nonce));
  }

  #derive(purpose: string, ...parts: Uint8Array[]): Hex {
    const input = concatBytes(string.write(purpose), hexToBytes(this.federationId), ...parts);
    return bytesToHex(blake3(input, { key: this.#root }));
  }
}

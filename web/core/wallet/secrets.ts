// Every secret of a wallet, derived from its 12 words. See "Secrets" in `docs/wallet.md`.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { generateMnemonic, mnemonicToSeedSync, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { Code, Problem } from "../errors.ts";
import { string, u32, u64, type Hex } from "../protocol/borsh.ts";
import { Payee } from "../protocol/locks.ts";
import { publicKey } from "../protocol/signing.ts";

export const newWords = () => generateMnemonic(wordlist, 128);

/** Returns the words as they are stored, or throws. */
export function parseWords(typed: string): string {
  const words = typed.trim().toLowerCase().split(/\s+/);
  if (words.length === 12 && validateMnemonic(words.join(" "), wordlist)) return words.join(" ");
  throw new Problem(
    Code.badWords,
    "These are not the 12 words of a wallet. Check their spelling and order.",
  );
}

export class Secrets {
  readonly #root: Uint8Array;

  constructor(
    words: string,
    readonly federationId: Hex,
  ) {
    this.#root = blake3(mnemonicToSeedSync(words), { context: utf8ToBytes("harbormint/1/wallet") });
  }

  account(): Hex {
    return this.#derive("account");
  }

  claim(nonce: Hex): Hex {
    return this.#derive("claim", hexToBytes(nonce));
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

  #derive(purpose: string, ...parts: Uint8Array[]): Hex {
    const input = concatBytes(string.write(purpose), hexToBytes(this.federationId), ...parts);
    return bytesToHex(blake3(input, { key: this.#root }));
  }
}

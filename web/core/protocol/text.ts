// What people copy: invite codes, tokens and addresses.

import { concatBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { Code, Problem } from "../errors.ts";
import { TOKEN_NOTES_MAX } from "../limits.ts";
import { bytes32, decode, list, string, struct, u8, where, type Codec } from "./borsh.ts";
import { KeysetId } from "./federation.ts";
import { Payee } from "./locks.ts";
import { Denomination, ShortG1 } from "./notes.ts";

const VERSION = 1;

export const InviteText = textForm(
  "hminvite",
  "an invite code",
  struct({ fingerprint: bytes32, gateways: list(string), guardians: list(string) }),
);
export const AccountText = textForm("hmaddr", "an account at the reserve", bytes32);
export const PayeeText = textForm("hmpayee", "a payee's address", Payee);
export const TokenText = textForm(
  "hmtoken",
  "a token",
  struct({
    federation: bytes32,
    notes: notes(
      struct({ keyset: KeysetId, denomination: Denomination, secret: bytes32, signature: ShortG1 }),
    ),
  }),
);
export const LockedTokenText = textForm(
  "hmlocked",
  "a locked token",
  struct({
    payee: Payee,
    notes: notes(
      struct({ keyset: KeysetId, denomination: Denomination, nonce: bytes32, signature: ShortG1 }),
    ),
  }),
);

function textForm<T>(prefix: string, name: string, codec: Codec<T>) {
  const tidy = (text: string) => text.replace(/\s/g, "").toLowerCase();
  const matches = (text: string) => tidy(text).startsWith(`${prefix}1`);
  return {
    /** Whether the text starts as this form does. */
    matches,

    format(value: T): string {
      return bech32m.encode(
        prefix,
        bech32m.toWords(concatBytes(u8.write(VERSION), codec.write(value))),
        false,
      );
    },

    parse(text: string): T {
      if (!matches(text)) throw new Problem(Code.wrongText, `That is not ${name}.`);
      const checked = bech32m.decodeUnsafe(tidy(text), false);
      if (!checked || checked.prefix !== prefix) {
        throw new Problem(Code.mistyped, "That text is mistyped or cut short.");
      }
      const data = bech32m.fromWordsUnsafe(checked.words) || new Uint8Array();
      if ((data[0] ?? 0) > VERSION)
        throw new Problem(Code.newerVersion, "That was made by a newer wallet.");
      try {
        if (data[0] === VERSION) return decode(codec, data.subarray(1));
      } catch {}
      throw new Problem(Code.senselessText, `That looks like ${name}, but makes no sense.`);
    },
  };
}

function notes<T>(note: Codec<T>) {
  return where(list(note), ({ length }) => length >= 1 && length <= TOKEN_NOTES_MAX);
}

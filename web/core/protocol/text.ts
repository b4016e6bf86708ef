// What people copy: invite codes, tokens and addresses.

import { concatBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { Code, Problem } from "../errors.ts";
import { TOKEN_NOTES_MAX } from "../limits.ts";
import { Link } from "./amendments.ts";
import { Eras } from "./eras.ts";
import { bytes32, decode, list, string, struct, u8, where, type Codec } from "./borsh.ts";
import { KeysetId } from "./keysets.ts";
import { Payee } from "./locks.ts";
import { Denomination, ShortG1 } from "./notes.ts";
import { CODE_NAMES, findCode, type Prefix } from "./pasted.ts";

const VERSION = 1;

export const InviteText = textForm(
  "hminvite",
  struct({ fingerprint: bytes32, gateways: list(string), guardians: list(string) }),
);
export const AccountText = textForm("hmaddr", bytes32);
export const PayeeText = textForm("hmpayee", Payee);
export const TokenText = textForm(
  "hmtoken",
  struct({
    federation: bytes32,
    notes: notes(
      struct({ keyset: KeysetId, denomination: Denomination, secret: bytes32, signature: ShortG1 }),
    ),
  }),
);
export const LockedNotes = notes(
  struct({ keyset: KeysetId, denomination: Denomination, nonce: bytes32, signature: ShortG1 }),
);
export const LockedTokenText = textForm("hmlocked", struct({ payee: Payee, notes: LockedNotes }));
export const UpdateText = textForm("hmupdate", list(Link));
/** An update with a seating goes on with the steps that have led to its handover. */
export const UpdateWithErasText = textForm("hmupdate", struct({ links: list(Link), eras: Eras }));

export function textForm<T>(prefix: Prefix, codec: Codec<T>) {
  const name = CODE_NAMES[prefix];
  return {
    /** Whether the text starts as this form does. */
    matches: (text: string) => text.trimStart().toLowerCase().startsWith(`${prefix}1`),

    format(value: T): string {
      return bech32m.encode(
        prefix,
        bech32m.toWords(concatBytes(u8.write(VERSION), codec.write(value))),
        false,
      );
    },

    /** Reads the one code of this form in a text, as a member may have pasted it. */
    parse(text: string): T {
      const checked = bech32m.decode(findCode(text, prefix), false);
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

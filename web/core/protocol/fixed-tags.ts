// The ledger accepts one request under each tag, so a payment request fixes its payment's tag.
// See "A request is paid once" in `docs/payments.md`.

import { hexToBytes } from "@noble/hashes/utils.js";
import { DELIVERED_NOTES_MAX } from "../limits.ts";
import { bytes, bytes32, list, struct, u32, u64, where, type Hex, type Value } from "./borsh.ts";
import { KeysetId } from "./keysets.ts";
import { Payee, sharedSecret } from "./locks.ts";
import { Denomination, ShortG1 } from "./notes.ts";
import { hash, Signature } from "./signing.ts";
import { Memo } from "./statements.ts";
import { textForm } from "./text.ts";

/** What follows a token that answers a request in person. The salt and the key are of the request's address. */
export const RootText = textForm(
  "hmroot",
  struct({ salt: bytes(16), key: bytes32, root: bytes32 }),
);

/** A lock that lacks only the witness of its tag, which is the shop's key. It holds no note's secret. */
const Cheque = struct({
  payee: Payee,
  root: bytes32,
  amount: u64,
  keyset: KeysetId,
  salt: bytes(16),
  memo: Memo,
  notes: where(
    list(
      struct({
        keyset: KeysetId,
        denomination: Denomination,
        serial: bytes32,
        signature: ShortG1,
        witness: Signature,
      }),
    ),
    ({ length }) => length >= 1 && length <= DELIVERED_NOTES_MAX,
  ),
});
export type Cheque = Value<typeof Cheque>;
export const ChequeText = textForm("hmcheque", Cheque);

/** The letter between them is not in a code's alphabet, so a wallet that knows no roots stops there. */
export function withRoot(token: string, { salt, key }: Payee, root: Hex): string {
  return `${token}o${RootText.format({ salt, key, root })}`;
}

/** What the payer's one-time key and the payee's key agree on, from the secret of either. */
export function agreedRoot(secret: Hex, key: Hex): Hex {
  return hash("payment-root", sharedSecret(secret, key));
}

/** Of the tag under which a request is paid in person. */
export function tagSecretOf(root: Hex): Hex {
  return hash("payment-tag", hexToBytes(root));
}

/** Whoever has the root can rebuild the locked notes from the ledger's record. */
export function lockedSeed(root: Hex, inputsDigest: Hex, index: number): Hex {
  return hash("payment-output", hexToBytes(root + inputsDigest), u32.write(index));
}

/** The first 12 bytes and their mark. In an address it says that a shop takes cheques, and in a memo that the key is a tag. */
export function markedSalt(salt: Hex): Hex {
  const start = salt.slice(0, 2 * 12);
  return start + hash("takes-cheques", hexToBytes(start)).slice(0, 2 * 4);
}

export function takesCheques({ salt }: Pick<Payee, "salt">): boolean {
  return salt === markedSalt(salt);
}

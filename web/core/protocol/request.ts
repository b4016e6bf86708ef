// The one shape that reissues, deposits and redeems, and the mint's answer to it.

import { hexToBytes } from "@noble/hashes/utils.js";
import { bytes, bytes32, list, oneOf, option, struct, type Hex, type Value } from "./borsh.ts";
import { KeysetId } from "./federation.ts";
import { signLocked } from "./locks.ts";
import { Denomination, G1, Note } from "./notes.ts";
import { hash, sign, Signature } from "./signing.ts";
import { AttestedDeposit, Deposit, FinalRefusal, Payout, Receipt } from "./statements.ts";

const Salt = bytes(16);
const Inputs = oneOf({
  notes: list(Note),
  deposit: AttestedDeposit,
  salted: struct({ notes: list(Note), salt: Salt }),
});
const Output = struct({ denomination: Denomination, blinded: G1 });
const Terms = struct({
  tag: bytes32,
  keyset: KeysetId,
  outputs: list(Output),
  payout: option(Payout),
});
export const Request = struct({ inputs: Inputs, terms: Terms, witnesses: list(Signature) });
export const Summary = struct({ inputsDigest: bytes32, terms: Terms });
export const Issued = struct({ receipt: Receipt, signatures: list(G1) });
export const Answer = oneOf({ issued: Issued, refused: FinalRefusal });

export type Inputs = Value<typeof Inputs>;
export type Request = Value<typeof Request>;
export type Summary = Value<typeof Summary>;
export type Issued = Value<typeof Issued>;

const Spend = struct({ keyset: KeysetId, denomination: Denomination, serial: bytes32 });

export function inputsDigest(inputs: Inputs): Hex {
  if (inputs.kind === "salted") {
    const { notes, salt } = inputs.value;
    return hash("inputs/salted", list(Spend).write(notes), Salt.write(salt));
  }
  return inputs.kind === "notes"
    ? hash("inputs/notes", list(Spend).write(inputs.value))
    : hash("inputs/deposit", Deposit.write(inputs.value.fact));
}

export function requestId(federationId: Hex, summary: Summary): Hex {
  return hash("request", hexToBytes(federationId), Summary.write(summary));
}

/** The witnesses of a request. A secret with a tweak is the payee's, of a locked note. */
export function signAll(signers: { secret: Hex; tweak?: Hex }[], id: Hex): Hex[] {
  return signers.map(({ secret, tweak }) =>
    tweak ? signLocked(secret, tweak, id) : sign(secret, id),
  );
}

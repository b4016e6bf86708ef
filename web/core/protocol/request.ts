// The one shape that reissues, deposits and redeems, and the mint's answer to it.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { bytes, bytes32, list, oneOf, option, struct, type Hex, type Value } from "./borsh.ts";
import { KeysetId } from "./keysets.ts";
import { signLocked } from "./locks.ts";
import { Denomination, G1, Note, worth } from "./notes.ts";
import { hash, hasher, isSigned, sign, Signature } from "./signing.ts";
import {
  AttestedDeposit,
  Deposit,
  FinalRefusal,
  Memo,
  NoticeMac,
  Payout,
  Receipt,
} from "./statements.ts";

const Salt = bytes(16);
const Inputs = oneOf({
  notes: list(Note),
  deposit: AttestedDeposit,
  salted: struct({ notes: list(Note), salt: Salt }),
  restoring: struct({ notes: list(Note), salt: Salt, mac: NoticeMac }),
  withMemo: struct({ notes: list(Note), salt: Salt, memo: Memo }),
  withSecondTag: struct({ notes: list(Note), salt: Salt, memo: Memo, tag: bytes32 }),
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

export function notesIn({ kind, value }: Inputs): Note[] {
  return kind === "deposit" ? [] : kind === "notes" ? value : value.notes;
}

export function worthOf(inputs: Inputs): bigint {
  return inputs.kind === "deposit" ? inputs.value.fact.amount : worth(notesIn(inputs));
}

export function inputsDigest(inputs: Inputs): Hex {
  const { kind, value } = inputs;
  const spends = list(Spend).write(notesIn(inputs));
  switch (kind) {
    case "notes":
      return hash("inputs/notes", spends);
    case "deposit":
      return hash("inputs/deposit", Deposit.write(value.fact));
    case "salted":
      return hash("inputs/salted", spends, Salt.write(value.salt));
    case "restoring":
      return hash("inputs/restoring", spends, Salt.write(value.salt), NoticeMac.write(value.mac));
    case "withMemo":
      return hash("inputs/memo", spends, Salt.write(value.salt), Memo.write(value.memo));
    case "withSecondTag":
      return hash("inputs/second-tag", spends, hexToBytes(value.salt + value.memo + value.tag));
  }
}

/** `inputsDigest` of these notes with a restore notice, for one salt after another. */
export function restoringDigests(notes: Note[], mac: Hex): (salt: Hex) => Hex {
  const start = hasher("inputs/restoring").update(list(Spend).write(notes));
  return (salt) =>
    bytesToHex(
      start
        .clone()
        .update(hexToBytes(salt + mac))
        .digest(),
    );
}

/** Of the restore notice that a request with this tag files. */
export function noticeIdOf(tag: Hex): Hex {
  return hash("restore-notice", hexToBytes(tag)).slice(0, 2 * 16);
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

export function areWitnessed(notes: { serial: Hex; witness: Hex }[], id: Hex): boolean {
  return notes.every(({ serial, witness }) => isSigned(serial, id, witness));
}

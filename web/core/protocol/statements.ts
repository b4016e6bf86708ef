// What guardians say, and how many of them it takes before it is true.

import { hexToBytes } from "@noble/hashes/utils.js";
import { believe } from "../errors.ts";
import { ACCEPTED_LOSS_POSITIONS, PATH_DIGESTS_MAX, READ_ITEMS_MAX } from "../limits.ts";
import {
  bool,
  bytes,
  bytes32,
  decode,
  equal,
  list,
  oneOf,
  option,
  struct,
  u32,
  u64,
  u8,
  where,
} from "./borsh.ts";
import type { Codec, Hex, Value } from "./borsh.ts";
import type { Federation, Roster } from "./federation.ts";
import { KeysetId } from "./keysets.ts";
import { Denomination, G1 } from "./notes.ts";
import { hash, isSigned, Signature } from "./signing.ts";

export const Payout = struct({ account: bytes32, amount: u64 });
export const Deposit = struct({ transfer: bytes32, amount: u64, claim: bytes32 });
export const Acceptance = struct({ id: bytes32, position: u64, payout: option(Payout) });
export const Refusal = struct({
  id: bytes32,
  conflict: where(u8, (code) => code >= 201 && code <= 205),
});
export const Record = struct({
  acceptance: Acceptance,
  inputsDigest: bytes32,
  keyset: KeysetId,
  denominations: few(Denomination),
});
export const Memo = bytes(56);
export const NoticeMac = bytes(8);
export const RestoreNotice = struct({ id: bytes(16), mac: NoticeMac });
export const Statement = oneOf({
  accepted: Acceptance,
  refused: Refusal,
  shares: struct({ id: bytes32, shares: few(G1) }),
  deposited: Deposit,
  checked: reading(bool),
  found: reading(option(Record)),
  listed: struct({
    page: u32,
    count: u64,
    nonce: bytes32,
    position: u64,
    items: few(RestoreNotice),
  }),
  recalled: reading(option(Memo)),
});

const Header = struct({ guardian: u8, position: u64, head: bytes32 });
const Attestation = struct({
  header: Header,
  path: where(list(bytes32), (path) => path.length <= PATH_DIGESTS_MAX),
  signature: Signature,
});
export const Attested = struct({ statement: Statement, attestation: Attestation });
export const Receipt = certificate(Acceptance);
export const FinalRefusal = certificate(Refusal);
export const AttestedDeposit = certificate(Deposit);

export type Payout = Value<typeof Payout>;
export type Deposit = Value<typeof Deposit>;
export type Record = Value<typeof Record>;
export type RestoreNotice = Value<typeof RestoreNotice>;
export type Statement = Value<typeof Statement>;
export type Attested = Value<typeof Attested>;
export type Receipt = Value<typeof Receipt>;
export type FinalRefusal = Value<typeof FinalRefusal>;
export type AttestedDeposit = Value<typeof AttestedDeposit>;
type Attestation = Value<typeof Attestation>;

/** Throws unless t guardians attest that the request `id` is saved, with this payout. */
export function verifyReceipt(mint: Roster, receipt: Receipt, id: Hex, payout: Payout | null) {
  const { fact, attestations } = receipt;
  believe(
    fact.id === id && equal(option(Payout), fact.payout, payout),
    "another request's receipt",
  );
  verifyCertificate(mint, { kind: "accepted", value: fact }, attestations);
}

/** Throws unless t guardians attest that the request `id` can never be accepted. */
export function verifyRefusal(mint: Roster, { fact, attestations }: FinalRefusal, id: Hex) {
  believe(fact.id === id, "another request's refusal");
  verifyCertificate(mint, { kind: "refused", value: fact }, attestations);
}

/** Throws unless t guardians attest this very deposit. */
export function verifyDeposit(mint: Roster, attested: AttestedDeposit, deposit: Deposit) {
  believe(equal(Deposit, attested.fact, deposit), "another deposit");
  verifyCertificate(mint, { kind: "deposited", value: deposit }, attested.attestations);
}

/** The names of a receipt's signers, who may have left since. */
export function signersOf(mint: Federation, { fact, attestations }: Receipt): string[] {
  const [statement, rosters] = [{ kind: "accepted", value: fact } as const, mint.rosters()];
  return attestations.flatMap((attestation) => {
    const hasSigned = (roster: Roster) =>
      rosters.length === 1 || isAttested(roster, { statement, attestation });
    return rosters.findLast(hasSigned)?.guardians[attestation.header.guardian]?.name ?? [];
  });
}

export function isAttested(mint: Roster, { statement, attestation }: Attested): boolean {
  const { header, path, signature } = attestation;
  const root = path.reduce(parent, hash("leaf", Statement.write(statement)));
  const digest = hash("bulletin", hexToBytes(mint.domain), Header.write(header), hexToBytes(root));
  const guardian = mint.guardians[header.guardian];
  return !!guardian && isCurrent(mint, header) && isSigned(guardian.identity, digest, signature);
}

/** How every head after a restart or a handover begins: "hmnt-era". The era's number follows. */
export const STAMP = "686d6e742d657261";

/** Disk images of the guardians who stayed in a replacement sign as validly as those do, but in an earlier era. */
function isCurrent({ floor }: Roster, { position, head }: Attestation["header"]): boolean {
  const { era: eraMin = 0, handover } = floor ?? {};
  const era = head.startsWith(STAMP) ? decode(u32, hexToBytes(head.slice(16, 24))) : 0;
  if (era < eraMin) return false;
  // A head is of the era of its last change. A restart that accepts a loss may begin an era with a lower number.
  return (
    !handover ||
    era >= handover.eras.length ||
    (position === handover.position && head === handover.head) ||
    position / ACCEPTED_LOSS_POSITIONS > handover.position / ACCEPTED_LOSS_POSITIONS
  );
}

function verifyCertificate(mint: Roster, statement: Statement, by: Attestation[]) {
  believe(by.length >= mint.t, "too few guardians signed");
  let last = -1;
  for (const attestation of by) {
    believe(attestation.header.guardian > last, "a guardian is counted twice");
    believe(isAttested(mint, { statement, attestation }), "a guardian's signature is forged");
    last = attestation.header.guardian;
  }
}

function parent(a: Hex, b: Hex): Hex {
  return hash("node", hexToBytes(a < b ? a + b : b + a));
}

function certificate<Fact>(fact: Codec<Fact>) {
  return struct({ fact, attestations: list(Attestation) });
}

function reading<Answer>(answer: Codec<Answer>) {
  return struct({ nonce: bytes32, position: u64, items: few(struct({ key: bytes32, answer })) });
}

function few<T>(item: Codec<T>) {
  return where(list(item), (items) => items.length <= READ_ITEMS_MAX);
}

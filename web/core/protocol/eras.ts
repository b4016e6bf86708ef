// A mint's seals, restarts, handovers and reversions. See "Lost links" in `docs/amendments.md`.

import { bytesToHex } from "@noble/hashes/utils.js";
import { Seating } from "./amendments.ts";
import { bytes32, equal, list, oneOf, string, struct, u32, u64, u8, where } from "./borsh.ts";
import type { Hex, Value } from "./borsh.ts";
import { reseated, type Federation, type Handover } from "./federation.ts";
import { hash, isSigned, Signature } from "./signing.ts";

const Nothing = struct({});
const Restart = struct({
  previous: bytes32,
  height: u64,
  block: bytes32,
  position: u64,
  head: bytes32,
  // A byte says whether it writes off receipts, and whether the head of the kept amendments follows.
  flags: oneOf({ neither: Nothing, writesOff: Nothing, keeps: bytes32, both: bytes32 }),
});
const Motion = oneOf({
  seal: bytes32,
  restart: Restart,
  // An adoption is no step of the eras.
  adopt: where(Nothing, () => false),
  replaceReserve: struct({ era: bytes32, previous: bytes32, identity: bytes32, url: string }),
  handover: struct({ end: Restart, seating: Seating }),
  revert: struct({ ended: bytes32, resumed: u32 }),
});
export const Eras = list(
  struct({
    motion: Motion,
    approvals: list(struct({ guardian: u8, number: u64, signature: Signature })),
    countersignature: Signature,
  }),
);

export type Motion = Value<typeof Motion>;
export type Eras = Value<typeof Eras>;

export const FIRST_ERA: Hex = "00".repeat(32);

/** What an operator signs. */
export function approved(mint: Federation, number: bigint, motion: Motion): Hex {
  return hash(
    "approval",
    bytes32.write(mint.id),
    u64.write(number),
    u8.write(1),
    Motion.write(motion),
  );
}

/** What the reserve countersigns. */
export function resolved(mint: Federation, motion: Motion): Hex {
  return hash("resolution", bytes32.write(mint.id), Motion.write(motion));
}

/** A restart or a handover. */
export interface Beginning {
  era: Hex;
  isHandover: boolean;
  /** The number of the roster that has signed it. */
  roster: number;
  /** The keys of all reserves so far. The last has countersigned it. */
  reserves: Hex[];
  writesOff: boolean;
  position: bigint;
  head: Hex;
  /** Its place among the steps. */
  place: number;
  /** Operators have since gone back to an earlier era. */
  isGivenUp: boolean;
}

/** Those among the steps of `eras`, as far as these are valid and hand over as the mint's links do. */
export function beginningsOf(mint: Federation, eras: Eras): Beginning[] {
  const all: (Beginning & { seating?: Value<typeof Seating> })[] = [];
  const handovers = () => all.filter((it) => it.isHandover && !it.isGivenUp);
  const founders: { identity: Hex }[] = mint.charter.guardians;
  let [era, reserves] = [FIRST_ERA, [mint.charter.reserve.identity]];
  for (const [place, { motion, approvals, countersignature }] of eras.entries()) {
    // The links lack a seating that was given up, so the roster comes from the steps themselves.
    const guardians = handovers().reduce((before, it) => reseated(before, it.seating!), founders);
    const signers = guardians.filter(({ identity }, seat) => {
      const approval = approvals.find((it) => it.guardian === seat);
      return (
        approval && isSigned(identity, approved(mint, approval.number, motion), approval.signature)
      );
    });
    const { kind, value } = motion;
    if (kind === "replaceReserve") {
      if (value.previous !== reserves.at(-1)) break;
      reserves = [...reserves, value.identity];
    }
    const [reserve, t] = [
      reserves.at(-1)!,
      guardians.length - Math.floor((guardians.length - 1) / 3),
    ];
    if (signers.length < t || !isSigned(reserve, resolved(mint, motion), countersignature)) break;
    if (kind === "revert") {
      if (value.ended !== era) break;
      for (const later of all.slice(value.resumed)) later.isGivenUp = true;
      era = hash("reversion", bytes32.write(value.ended), u32.write(value.resumed));
    }
    if (kind !== "restart" && kind !== "handover") continue;
    const end = kind === "restart" ? value : value.end;
    if (end.previous !== era) break;
    era = hash("era", Restart.write(end));
    all.push({
      era,
      isHandover: kind === "handover",
      ...(kind === "handover" && { seating: value.seating }),
      roster: handovers().length,
      reserves,
      writesOff: end.flags.kind === "writesOff" || end.flags.kind === "both",
      position: end.position,
      head: end.head,
      place,
      isGivenUp: false,
    });
  }
  const seatings = changesOf(mint).flatMap((it) => (it.kind === "seatGuardian" ? [it.value] : []));
  const other = handovers().find(
    ({ seating }, nth) => !(seatings[nth] && equal(Seating, seatings[nth], seating!)),
  );
  return other ? all.slice(0, all.indexOf(other)) : all;
}

/** The last valid one. Former guardians can make up steps with a reserve of their own, so the links must know each. */
export function handoverIn(mint: Federation, eras: Eras): Handover | undefined {
  const [all, known] = [beginningsOf(mint, eras), reservesOf(mint)];
  const last = all.findLast(
    (it) => it.isHandover && !it.isGivenUp && it.reserves.every((key) => known.includes(key)),
  );
  if (!last) return undefined;
  const begun = all
    .slice(0, all.indexOf(last) + 1)
    .map(({ era, isHandover, isGivenUp }) => ({ era, isHandover: isHandover && !isGivenUp }));
  const steps = bytesToHex(Eras.write(eras.slice(0, last.place + 1)));
  return { roster: last.roster + 1, eras: begun, position: last.position, head: last.head, steps };
}

/**
 * Who has signed a restart among `theirs` that can have lost our seating which ends the roster `kept`. If nobody
 * has, the guardians run from disk images. Former guardians can sign as operators, but not as our reserve.
 */
export function signerOfLoss(
  ours: Federation,
  kept: number,
  theirs: Beginning[],
): "operators" | "reserve" | undefined {
  const { roster: handedOver = 0, eras = [] } = ours.handover ?? {};
  const standing = theirs.filter((it) => !it.isGivenUp);
  const restarts = standing.filter((it) => !it.isHandover);
  const lost = eras.filter((it) => it.isHandover)[kept];
  if (!lost) return restarts.some((it) => it.roster >= kept) ? "operators" : undefined;
  // The eras that have led to our handover are older than the seating.
  const later = restarts.filter(({ era }) => eras.every((it) => it.era !== era));
  if (later.length === 0 || standing.some(({ era }) => era === lost.era)) return undefined;
  const isOurs = (it: Beginning) => it.reserves.at(-1) === reservesOf(ours).at(-1);
  return handedOver === ours.rosters().length - 1 && later.some(isOurs) ? "reserve" : "operators";
}

function reservesOf(mint: Federation): Hex[] {
  const later = changesOf(mint).flatMap((it) =>
    it.kind === "replaceReserve" ? [it.value.identity] : [],
  );
  return [mint.charter.reserve.identity, ...later];
}

const changesOf = ({ chain }: Federation) => chain.flatMap(({ link }) => link.amendment.changes);

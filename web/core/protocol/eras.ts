// A mint's seals, restarts and handovers. See "Lost links" in `docs/amendments.md`.

import { Seating } from "./amendments.ts";
import { bytes32, equal, list, oneOf, string, struct, u64, u8, where } from "./borsh.ts";
import type { Hex, Value } from "./borsh.ts";
import type { Federation, Handover } from "./federation.ts";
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
}

/** Those among the steps of `eras`, as far as these are valid and hand over as the mint's links do. */
export function beginningsOf(mint: Federation, eras: Eras): Beginning[] {
  const beginnings = [];
  const seatings = changesOf(mint).flatMap((it) => (it.kind === "seatGuardian" ? [it.value] : []));
  const rosters = mint.rosters();
  let [era, handovers, reserves] = [FIRST_ERA, 0, [mint.charter.reserve.identity]];
  for (const { motion, approvals, countersignature } of eras) {
    const { guardians, t } = rosters[handovers]!;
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
    const reserve = reserves.at(-1)!;
    if (signers.length < t || !isSigned(reserve, resolved(mint, motion), countersignature)) break;
    if (kind !== "restart" && kind !== "handover") continue;
    const end = kind === "restart" ? value : value.end;
    if (end.previous !== era) break;
    const [isHandover, seating] = [kind === "handover", seatings[handovers]];
    if (kind === "handover" && !(seating && equal(Seating, seating, value.seating))) break;
    const writesOff = end.flags.kind === "writesOff" || end.flags.kind === "both";
    const { position, head } = end;
    era = hash("era", Restart.write(end));
    beginnings.push({ era, isHandover, roster: handovers, reserves, writesOff, position, head });
    if (isHandover) handovers++;
  }
  return beginnings;
}

/** The last valid one. Former guardians can make up steps with a reserve of their own, so the links must know each. */
export function handoverIn(mint: Federation, eras: Eras): Handover | undefined {
  const [all, known] = [beginningsOf(mint, eras), reservesOf(mint)];
  const last = all.findLast(
    (it) => it.isHandover && it.reserves.every((key) => known.includes(key)),
  );
  if (!last) return undefined;
  const begun = all
    .slice(0, all.indexOf(last) + 1)
    .map(({ era, isHandover }) => ({ era, isHandover }));
  return { roster: last.roster + 1, eras: begun, position: last.position, head: last.head };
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
  const restarts = theirs.filter((it) => !it.isHandover);
  const lost = eras.filter((it) => it.isHandover)[kept];
  if (!lost) return restarts.some((it) => it.roster >= kept) ? "operators" : undefined;
  // The eras that have led to our handover are older than the seating.
  const later = restarts.filter(({ era }) => eras.every((it) => it.era !== era));
  if (later.length === 0 || theirs.some(({ era }) => era === lost.era)) return undefined;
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

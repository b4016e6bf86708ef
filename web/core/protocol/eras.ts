// A mint's seals, restarts and handovers. See "Lost links" in `docs/amendments.md`.

import { Seating } from "./amendments.ts";
import { bytes32, list, oneOf, string, struct, u64, u8, where } from "./borsh.ts";
import type { Hex, Value } from "./borsh.ts";
import type { Federation } from "./federation.ts";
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

/** The signed restarts among the valid steps of `eras`, each with the number of the roster that signed it. */
export function restartsOf(mint: Federation, eras: Eras): { roster: number; writesOff: boolean }[] {
  const restarts = [];
  const rosters = mint.rosters();
  let [era, handovers, reserve] = [FIRST_ERA, 0, mint.charter.reserve.identity];
  for (const { motion, approvals, countersignature } of eras) {
    const { guardians, t } = rosters[handovers] ?? { guardians: [], t: 1 };
    const signers = guardians.filter(({ identity }, seat) => {
      const approval = approvals.find((it) => it.guardian === seat);
      return (
        approval && isSigned(identity, approved(mint, approval.number, motion), approval.signature)
      );
    });
    const { kind, value } = motion;
    if (kind === "replaceReserve") {
      if (value.previous !== reserve) break;
      reserve = value.identity;
    }
    if (signers.length < t || !isSigned(reserve, resolved(mint, motion), countersignature)) break;
    if (kind !== "restart" && kind !== "handover") continue;
    const end = kind === "restart" ? value : value.end;
    if (end.previous !== era) break;
    const writesOff = end.flags.kind === "writesOff" || end.flags.kind === "both";
    if (kind === "restart") restarts.push({ roster: handovers, writesOff });
    era = hash("era", Restart.write(end));
    if (kind === "handover") handovers++;
  }
  return restarts;
}

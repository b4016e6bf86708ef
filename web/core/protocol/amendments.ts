// The chain of changes that a mint's operators have signed. See `docs/amendments.md`.

import { believe } from "../errors.ts";
import {
  CHANGES_MAX,
  GUARDIANS_MAX,
  GUARDIANS_MIN,
  LINE_BYTES_MAX,
  NOTICE_S_MIN,
} from "../limits.ts";
import { bytes32, list, oneOf, option, string, struct, u32, u8, where } from "./borsh.ts";
import type { Hex, Value } from "./borsh.ts";
import { reseated, type Federation, type Holder } from "./federation.ts";
import { Keyset, KeysetId, NoteFee } from "./keysets.ts";
import { hash, isSigned, Signature } from "./signing.ts";
import { Payout } from "./statements.ts";

const Line = where(
  string,
  (text) => /^\P{Cc}+$/u.test(text) && new TextEncoder().encode(text).length <= LINE_BYTES_MAX,
);
const WindDown = struct({ notice: Line, successor: option(Line) });
const Site = { peerAddress: Line, clientAddress: Line, url: Line };
const RotationTerms = struct({
  noteFee: NoteFee,
  noticeS: where(u32, (it) => it >= NOTICE_S_MIN),
  overlapS: u32,
});
/** It replaces, adds or removes one guardian. */
export const Seating = where(
  struct({ seats: list(u8), newcomers: list(struct({ name: Line, identity: bytes32, ...Site })) }),
  ({ seats, newcomers }) => Math.max(seats.length, newcomers.length) === 1,
);
const Change = oneOf({
  moveGuardian: struct({ guardian: u8, ...Site }),
  moveReserve: Line,
  addGateway: Line,
  removeGateway: Line,
  windDown: WindDown,
  rotateKeys: RotationTerms,
  announceKeyset: struct({ keyset: Keyset, noteFee: NoteFee }),
  activateKeyset: KeysetId,
  retireBefore: KeysetId,
  payFees: where(Payout, ({ amount }) => amount > 0n),
  replaceReserve: struct({ identity: bytes32, url: Line }),
  changeRoster: struct({ seating: Seating, terms: RotationTerms }),
  seatGuardian: Seating,
  reshareKeyset: struct({ id: KeysetId, keys: Keyset }),
});
const Amendment = struct({
  previous: bytes32,
  changes: where(list(Change), ({ length }) => length >= 1 && length <= CHANGES_MAX),
});
export const Link = struct({
  amendment: Amendment,
  endorsements: list(struct({ guardian: u8, signature: Signature })),
});

export const HeadReports = list(struct({ head: bytes32, guardian: u8, signature: Signature }));

export type WindDown = Value<typeof WindDown>;
export type Amendment = Value<typeof Amendment>;
export type Link = Value<typeof Link>;

/** What a wallet needs of the mint as it is after its amendments. */
export interface Amended {
  gateways: string[];
  guardians: string[];
  reserve: string;
  reserveIdentity: Hex;
  windDown?: WindDown;
}

export function amendmentId(amendment: Amendment): Hex {
  return hash("amendment", Amendment.write(amendment));
}

/** What each endorsement signs. */
export function endorsed(mint: Federation, amendment: Amendment): Hex {
  return hash("endorsement", bytes32.write(mint.id), bytes32.write(amendmentId(amendment)));
}

/** Throws unless the link comes next after the first `count` of the chain. */
export function verifyLink(mint: Federation, count: number, link: Link): void {
  const [{ amendment, endorsements }, { guardians, t }] = [link, mint.rosters(count).at(-1)!];
  believe(amendment.previous === idAfter(mint, count), "it is of another chain");
  believe(endorsements.length >= t, "too few have endorsed it");
  const digest = endorsed(mint, amendment);
  for (const [i, { guardian, signature }] of endorsements.entries()) {
    const key = guardians[guardian]?.identity;
    believe(
      key && guardian > (endorsements[i - 1]?.guardian ?? -1),
      "its signers are not distinct",
    );
    believe(isSigned(key, digest, signature), "an endorsement is forged");
  }
  // Another call may have taken this very link meanwhile, with its keys.
  if (hasFollowed(mint, link)) return;
  const isAlone = amendment.changes.length === 1;
  for (const { kind, value } of amendment.changes) {
    if (kind === "moveGuardian") believe(value.guardian < mint.n, "it moves a stranger");
    if (kind === "announceKeyset")
      believe(isAlone && mint.keysets.areNew(value.keyset), "it repeats a key");
    if (kind === "activateKeyset" || kind === "retireBefore")
      believe(isAlone && mint.keysets.has(value), "its keyset is unknown");
    if (kind === "reshareKeyset")
      believe(isAlone && mint.keysets.has(value.id), "its keyset is unknown");
    if (kind === "seatGuardian") believe(isAlone && fits(mint, value), "its newcomer has no seat");
  }
}

/** A newcomer's key must be new, and sort into the leaver's seat if there is one. */
function fits(mint: Federation, seating: Value<typeof Seating>): boolean {
  const [{ seats, newcomers }, next] = [seating, reseated<Holder>(mint.guardians, seating)];
  const former = mint.rosters().flatMap(({ guardians }) => guardians.map((it) => it.identity));
  return (
    next.length >= GUARDIANS_MIN &&
    next.length <= GUARDIANS_MAX &&
    seats.every((seat) => seat < mint.n && newcomers.every((it) => next[seat] === it)) &&
    newcomers.every(({ identity }) => !former.includes(identity))
  );
}

/** Adds a verified link, and returns true, unless the chain has moved past its place. */
export function extend(mint: Federation, link: Link): boolean {
  const { amendment } = link;
  if (amendment.previous !== idAfter(mint, mint.chain.length)) return false;
  mint.chain.push({ id: amendmentId(amendment), link });
  for (const { kind, value } of amendment.changes) {
    if (kind === "announceKeyset") mint.keysets.announce(value.keyset, value.noteFee);
    if (kind === "activateKeyset") mint.keysets.activate(value);
  }
  return true;
}

/** What a guardian signs to say, in answer to `nonce`, that its last amendment has this id. */
export function reportedHead(mint: Federation, nonce: Hex, head: Hex): Hex {
  const subject = hash("amendments-head", bytes32.write(nonce), bytes32.write(head));
  return hash("endorsement", bytes32.write(mint.id), bytes32.write(subject));
}

/** The guardians' answers to one question about their last amendment. */
export interface HeadAnswers {
  nonce: Hex;
  reports: Value<typeof HeadReports>;
}

/**
 * Whether the guardians stand at the last link of `theirs`. It takes the word of t of the roster that those
 * links make. Former guardians can still sign as that roster, so enough of the signers must also have seats
 * in `ours`. See "Lost links" in `docs/amendments.md`.
 */
export function isAgreed(ours: Federation, theirs: Federation, answers: HeadAnswers): boolean {
  const [head, { guardians, t }] = [idAfter(theirs, theirs.chain.length), theirs.roster];
  const digest = reportedHead(ours, answers.nonce, head);
  const signers = guardians.filter(({ identity }, seat) => {
    const report = answers.reports.find((it) => it.guardian === seat && it.head === head);
    return report && isSigned(identity, digest, report.signature);
  });
  const { guardians: seated, f } = ours.roster;
  const countOurs = (some: Holder[]) =>
    some.filter(({ identity }) => seated.some((it) => it.identity === identity)).length;
  const needed = Math.min(Math.max(countOurs(guardians), f + 1), 2 * f + 1);
  return signers.length >= t && countOurs(signers) >= needed;
}

export function hasFollowed(mint: Federation, { amendment }: Link): boolean {
  const id = amendmentId(amendment);
  return mint.chain.some((it) => it.id === id);
}

export function amended({ charter }: Federation, invited: string[], chain: Amendment[]): Amended {
  let seated: Holder[] = [...charter.guardians];
  const { url: reserve, identity: reserveIdentity } = charter.reserve;
  const now: Amended = { gateways: [...invited], guardians: [], reserve, reserveIdentity };
  for (const { kind, value } of chain.flatMap(({ changes }) => changes)) {
    if (kind === "moveGuardian")
      seated[value.guardian] = { ...seated[value.guardian]!, url: value.url };
    else if (kind === "seatGuardian") seated = reseated<Holder>(seated, value);
    else if (kind === "moveReserve") now.reserve = value;
    else if (kind === "replaceReserve")
      [now.reserveIdentity, now.reserve] = [value.identity, value.url];
    else if (kind === "windDown") now.windDown = value;
    else if (kind === "addGateway" || kind === "removeGateway") {
      const others = now.gateways.filter((url) => bare(url) !== bare(value));
      if (kind === "removeGateway") now.gateways = others;
      else if (others.length === now.gateways.length) now.gateways.push(value);
    }
  }
  return { ...now, guardians: seated.map(({ url }) => url) };
}

export const idAfter = (mint: Federation, count: number) => mint.chain[count - 1]?.id ?? mint.id;
const bare = (url: string) => url.replace(/\/+$/, "");

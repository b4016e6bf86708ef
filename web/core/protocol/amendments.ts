// The chain of changes that a mint's operators have signed. See `docs/amendments.md`.

import { believe } from "../errors.ts";
import { CHANGES_MAX, LINE_BYTES_MAX } from "../limits.ts";
import { bytes32, list, oneOf, option, string, struct, u8, where } from "./borsh.ts";
import type { Hex, Value } from "./borsh.ts";
import type { Federation } from "./federation.ts";
import { hash, isSigned, Signature } from "./signing.ts";

const Line = where(
  string,
  (text) => /^\P{Cc}+$/u.test(text) && new TextEncoder().encode(text).length <= LINE_BYTES_MAX,
);
const WindDown = struct({ notice: Line, successor: option(Line) });
const Change = oneOf({
  moveGuardian: struct({ guardian: u8, peerAddress: Line, clientAddress: Line, url: Line }),
  moveReserve: Line,
  addGateway: Line,
  removeGateway: Line,
  windDown: WindDown,
});
const Amendment = struct({
  previous: bytes32,
  changes: where(list(Change), ({ length }) => length >= 1 && length <= CHANGES_MAX),
});
export const Link = struct({
  amendment: Amendment,
  endorsements: list(struct({ guardian: u8, signature: Signature })),
});

export type WindDown = Value<typeof WindDown>;
export type Amendment = Value<typeof Amendment>;
export type Link = Value<typeof Link>;

/** What a wallet needs of the mint as it is after its amendments. */
export interface Amended {
  gateways: string[];
  guardians: string[];
  reserve: string;
  windDown?: WindDown;
}

export function amendmentId(amendment: Amendment): Hex {
  return hash("amendment", Amendment.write(amendment));
}

/** What each endorsement signs. */
export function endorsed(mint: Federation, amendment: Amendment): Hex {
  return hash("endorsement", bytes32.write(mint.id), bytes32.write(amendmentId(amendment)));
}

/** Throws unless the link comes next after the chain. */
export function verifyLink(mint: Federation, chain: Amendment[], link: Link): void {
  const [{ amendment, endorsements }, { guardians }] = [link, mint.charter];
  const last = chain.at(-1);
  believe(amendment.previous === (last ? amendmentId(last) : mint.id), "it is of another chain");
  believe(endorsements.length >= mint.t, "too few have endorsed it");
  const digest = endorsed(mint, amendment);
  for (const [i, { guardian, signature }] of endorsements.entries()) {
    const key = guardians[guardian]?.identity;
    believe(
      key && guardian > (endorsements[i - 1]?.guardian ?? -1),
      "its signers are not distinct",
    );
    believe(isSigned(key, digest, signature), "an endorsement is forged");
  }
  for (const { kind, value } of amendment.changes)
    believe(kind !== "moveGuardian" || value.guardian < mint.n, "it moves a stranger");
}

export function amended({ charter }: Federation, invited: string[], chain: Amendment[]): Amended {
  const guardians = charter.guardians.map(({ url }) => url);
  const now: Amended = { gateways: [...invited], guardians, reserve: charter.reserve.url };
  for (const { kind, value } of chain.flatMap(({ changes }) => changes)) {
    if (kind === "moveGuardian") guardians[value.guardian] = value.url;
    else if (kind === "moveReserve") now.reserve = value;
    else if (kind === "windDown") now.windDown = value;
    else {
      const others = now.gateways.filter((url) => bare(url) !== bare(value));
      if (kind === "removeGateway") now.gateways = others;
      else if (others.length === now.gateways.length) now.gateways.push(value);
    }
  }
  return now;
}

const bare = (url: string) => url.replace(/\/+$/, "");

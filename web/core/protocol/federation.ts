// The federation file: the one thing that a wallet trusts, because its invite code pins it.

import { CHARTER_BYTES_MAX, GUARDIANS_MAX, GUARDIANS_MIN, MOVES_MAX } from "../limits.ts";
import type { Link } from "./amendments.ts";
import {
  bytes32,
  decodeJson,
  equal,
  isObject,
  list,
  omittable,
  string,
  struct,
  u32,
  u64,
  where,
} from "./borsh.ts";
import type { Codec, Hex, Value } from "./borsh.ts";
import { Keyset, Keysets, NoteFee, repeatNoKey } from "./keysets.ts";
import { hash } from "./signing.ts";
import { Unit } from "./unit.ts";

const Epochs = struct({ blocks_max: u64, batch_bytes_max: u64, segment_entries_min: u64 });
const Guardian = struct({
  name: string,
  identity: bytes32,
  peer_address: string,
  client_address: string,
  url: string,
});
export const Charter = struct({
  name: string,
  guardians: list(Guardian),
  reserve: struct({ identity: bytes32, url: string }),
  epochs: Epochs,
  note_fee: NoteFee,
  unit: omittable(Unit),
});
export const FederationFile = where(
  struct({
    version: where(u32, (version) => version === 1),
    charter: Charter,
    keysets: list(Keyset),
  }),
  ({ charter: { guardians }, keysets }) =>
    guardians.length >= GUARDIANS_MIN &&
    guardians.length <= GUARDIANS_MAX &&
    guardians.every(({ identity }, i) => identity > (guardians[i - 1]?.identity ?? "")) &&
    keysets.length > 0 &&
    repeatNoKey(keysets),
);
export type FederationFile = Value<typeof FederationFile>;

/** Who has a seat. */
export type Holder = Pick<Value<typeof Guardian>, "name" | "identity" | "url">;

/** What it takes to check the guardians' statements. It is plain data. */
export type Roster = Pick<Federation, "domain" | "guardians" | "n" | "f" | "t"> & {
  /** What today's answers have reached, and those of disk images from before a seating have not. */
  floor?: { era: number; handover?: Handover };
};

/** The step by which a roster took over. A link names no era, so the wallet keeps this beside its links. */
export interface Handover {
  /** The number of that roster. */
  roster: number;
  /** The era that each restart or handover has begun, up to this one. */
  eras: { era: Hex; isHandover: boolean }[];
  /** Where the ledger stood. */
  position: bigint;
  head: Hex;
  /** The signed steps up to this one, for a mint update. */
  steps?: Hex;
}

/** The list of guardians after a seating. They are in the order of their keys. */
export function reseated<T extends { identity: Hex }>(
  guardians: T[],
  { seats, newcomers }: { seats: number[]; newcomers: T[] },
): T[] {
  const stayers = guardians.filter((_, seat) => !seats.includes(seat));
  return [...stayers, ...newcomers].sort((a, b) => (a.identity < b.identity ? -1 : 1));
}

function rosterOf(guardians: Holder[], domain: Hex): Roster {
  const [n, f] = [guardians.length, Math.floor((guardians.length - 1) / 3)];
  return { domain, guardians, n, f, t: n - f };
}

/** The JSON that is served. After a move it also has the guardians as they were. */
const Served: Pick<
  Codec<{ file: FederationFile; former: Value<typeof Guardian>[] }>,
  "fromJson"
> = {
  fromJson(json) {
    const { former = [], ...file } = isObject(json) ? json : {};
    return { file: FederationFile.fromJson(file), former: list(Guardian).fromJson(former) };
  },
};

/**
 * The served file if it has this fingerprint, or else the one that did before some moves. Anyone can
 * make up the moves, so each costs one hash, of a bounded length.
 */
export function pinnedBy(fingerprint: Hex, json: string): Federation | undefined {
  const { file, former } = decodeJson(Served, json);
  const [{ guardians }, moves] = [file.charter, former.slice(0, MOVES_MAX)];
  const [version, keysets] = [u32.write(file.version), list(Keyset).write(file.keysets)];
  for (;;) {
    const charter = Charter.write(file.charter);
    if (charter.length > CHARTER_BYTES_MAX) return undefined;
    if (hash("federation-file", version, charter, keysets) === fingerprint)
      return new Federation(file);
    const was = moves.shift();
    const at = guardians.findIndex((it) => it.identity === was?.identity && it.name === was.name);
    if (!was || at < 0) return undefined;
    guardians[at] = was;
  }
}

/** The file, and the amendments that have been followed from it. Those grow while a wallet is open. */
export class Federation {
  readonly charter: FederationFile["charter"];
  readonly id: Hex;
  readonly fingerprint: Hex;
  readonly keysets = new Keysets();
  /** Oldest first, each with its amendment's id. */
  readonly chain: { id: Hex; link: Link }[] = [];
  /** The purse's `chainCuts` when `chain` was last taken from it. */
  chainCuts = 0;
  /** That of the last seating for which a gateway has shown one. */
  handover?: Handover;

  constructor(readonly file: FederationFile) {
    const { charter, keysets } = file;
    this.charter = charter;
    this.fingerprint = hash("federation-file", FederationFile.write(file));
    this.id = hash(
      "federation",
      string.write(charter.name),
      list(struct({ name: string, identity: bytes32 })).write(charter.guardians),
      bytes32.write(charter.reserve.identity),
      Epochs.write(charter.epochs),
      u64.write(charter.note_fee),
      list(Keyset).write(keysets.slice(0, 1)),
      omittable(Unit).write(charter.unit),
    );
    this.forgetLinks();
  }

  /** Goes back to the file alone. */
  forgetLinks(): void {
    const { keysets, file, charter } = this;
    this.chain.length = 0;
    delete this.handover;
    keysets.clear();
    for (const it of file.keysets) keysets.activate(keysets.announce(it, charter.note_fee));
  }

  /** The founders, and then the guardians after each seating among the first `count` links. */
  rosters(count = this.chain.length): Roster[] {
    const all = [rosterOf(this.charter.guardians, this.id)];
    const changes = this.chain.slice(0, count).flatMap(({ link }) => link.amendment.changes);
    for (const { kind, value } of changes) {
      if (kind !== "seatGuardian") continue;
      const [{ guardians, domain }, isSameSize] = [
        all.at(-1)!,
        value.seats.length === value.newcomers.length,
      ];
      const next = isSameSize
        ? domain
        : hash("resized", bytes32.write(this.id), u32.write(all.length));
      all.push(rosterOf(reseated<Holder>(guardians, value), next));
    }
    return all;
  }

  /** Those whose word counts now, with the addresses at which they took their seats. */
  get guardians(): Holder[] {
    return this.roster.guardians;
  }

  /** What they sign their statements under: the id, until a guardian is added or removed. */
  get domain(): Hex {
    return this.roster.domain;
  }

  get n(): number {
    return this.roster.n;
  }

  get f(): number {
    return this.roster.f;
  }

  get t(): number {
    return this.roster.t;
  }

  get roster(): Roster {
    // Each seating begins an era, so that much is known without a handover once a link has followed it.
    const era = this.rosters(this.chain.length - 1).length - 1;
    const { handover } = this;
    return { ...this.rosters().at(-1)!, floor: { era, ...(handover && { handover }) } };
  }

  /** What each new note costs now. */
  get noteFee(): bigint {
    return this.keysets.feeOf(this.keysets.active);
  }

  /** Whether it has announced keys that its file lacks. */
  get hasRotated(): boolean {
    return this.keysets.count > this.file.keysets.length;
  }

  /** A mint with none counts in plain whole numbers. */
  get unit(): Unit | undefined {
    return this.charter.unit;
  }

  /** Whether the other file is this one, addresses aside. */
  hasKeysOf(other: Federation): boolean {
    return this.id === other.id && equal(list(Keyset), this.file.keysets, other.file.keysets);
  }
}

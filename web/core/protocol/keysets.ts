// A mint's keysets: those of its file, and those that amendments have announced since.

import { Code, Problem } from "../errors.ts";
import { DENOMINATIONS } from "../limits.ts";
import { bytes, list, named, struct, u64, where, type Hex, type Value } from "./borsh.ts";
import { hash } from "./signing.ts";

export const SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
export const KeysetId = bytes(8);
export const NoteFee = where(u64, (fee) => fee <= 2n ** 32n);

const G2 = bytes(96);
export const Keyset = where(
  struct({ suite: named(SUITE), denominations: list(struct({ mint: G2, shares: list(G2) })) }),
  ({ denominations }) => denominations.length === DENOMINATIONS,
);
export type Keyset = Value<typeof Keyset>;

export function keysetId(keyset: Keyset): Hex {
  return hash("keyset", Keyset.write(keyset)).slice(0, 16);
}

/** A key that served twice would make a note good in two denominations or keysets. */
export function repeatNoKey(keysets: Keyset[]): boolean {
  const keys = keysets.flatMap(({ denominations }) => denominations.map(({ mint }) => mint));
  return new Set(keys).size === keys.length;
}

export class Keysets {
  readonly #known = new Map<Hex, { keyset: Keyset; noteFee: bigint }>();
  /** In the order of their activation. */
  readonly #activated: Hex[] = [];

  announce(keyset: Keyset, noteFee: bigint): Hex {
    const id = keysetId(keyset);
    this.#known.set(id, { keyset, noteFee });
    return id;
  }

  activate(id: Hex): void {
    if (!this.#activated.includes(id)) this.#activated.push(id);
  }

  clear(): void {
    this.#known.clear();
    this.#activated.length = 0;
  }

  has(id: Hex): boolean {
    return this.#known.has(id);
  }

  wasActive(id: Hex): boolean {
    return this.#activated.includes(id);
  }

  areNew(keys: Keyset): boolean {
    return repeatNoKey([...Array.from(this.#known.values(), ({ keyset }) => keyset), keys]);
  }

  get count(): number {
    return this.#known.size;
  }

  /** The one in which new notes are asked for. */
  get active(): Hex {
    return this.#activated.at(-1)!;
  }

  /** Of those that are or were active. */
  get cheapest(): Hex {
    return this.#activated.reduce((best, id) => (this.feeOf(id) <= this.feeOf(best) ? id : best));
  }

  /** The one that was activated next after this one. */
  after(id: Hex): Hex | undefined {
    return this.#activated.find((_, i) => this.#activated[i - 1] === id);
  }

  feeOf(id: Hex): bigint {
    return this.#get(id).noteFee;
  }

  mintKey(id: Hex, denomination: number): Hex {
    return this.#get(id).keyset.denominations[denomination]!.mint;
  }

  #get(id: Hex) {
    const known = this.#known.get(id);
    if (known) return known;
    throw new Problem(
      Code.unknownKeyset,
      "This is signed with keys that the wallet has not heard of. The mint may have new ones. Go online and try again, or take the payer's mint update first.",
    );
  }
}

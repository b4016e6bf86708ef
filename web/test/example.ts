// The example federation of `docs/protocol.md`.

import { readFileSync } from "node:fs";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { decode } from "../core/protocol/borsh.ts";
import { Charter, Federation } from "../core/protocol/federation.ts";
import { SUITE, type Keyset } from "../core/protocol/keysets.ts";

export const repeated = (byte: string) => byte.repeat(32);

export function vector(name: string): string {
  const line = LINES.find((line) => line.startsWith(`${name} = `));
  if (!line) throw new Error(`there is no vector ${name}`);
  return line.slice(`${name} = `.length);
}

export function exampleMint(): Federation {
  const charter = decode(Charter, hexToBytes(vector("federation.charter")));
  return new Federation({ version: 1, charter, keysets: [exampleKeyset(0)] });
}

/** The first is that of the example. The others are for its rotations. */
export function exampleKeyset(number: number): Keyset {
  const key = (secret: number) => bls12_381.G2.Point.BASE.multiplyUnsafe(BigInt(secret)).toHex();
  const keysOf = (_: unknown, denomination: number) => {
    const secret = 1000 * (number + 1) + denomination;
    MINT_SECRETS.set(key(secret), BigInt(secret));
    return { mint: key(secret), shares: [1, 2, 3, 4].map((x) => key(secret + 7 * x + 11 * x * x)) };
  };
  return (KEYSETS[number] ??= { suite: SUITE, denominations: Array.from({ length: 40 }, keysOf) });
}

/** By their keys. */
export const MINT_SECRETS = new Map<string, bigint>();

const KEYSETS: Keyset[] = [];
const LINES = readFileSync("../docs/protocol-vectors.txt", "utf8").split("\n");

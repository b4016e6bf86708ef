// The example federation of `docs/protocol.md`.

import { readFileSync } from "node:fs";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { decode } from "../core/protocol/borsh.ts";
import { Charter, Federation, SUITE } from "../core/protocol/federation.ts";

export const repeated = (byte: string) => byte.repeat(32);

export function vector(name: string): string {
  const line = LINES.find((line) => line.startsWith(`${name} = `));
  if (!line) throw new Error(`there is no vector ${name}`);
  return line.slice(`${name} = `.length);
}

export function exampleMint(): Federation {
  const key = (d: number, x: number) =>
    bls12_381.G2.Point.BASE.multiplyUnsafe(BigInt(1000 + d + 7 * x + 11 * x * x)).toHex();
  const denominations = Array.from({ length: 40 }, (_, d) => ({
    mint: key(d, 0),
    shares: [1, 2, 3, 4].map((x) => key(d, x)),
  }));
  const charter = decode(Charter, hexToBytes(vector("federation.charter")));
  return new Federation({ version: 1, charter, keysets: [{ suite: SUITE, denominations }] });
}

const LINES = readFileSync("../docs/protocol-vectors.txt", "utf8").split("\n");

// From an output's seed to its note, for many at a time. See "Notes" in `docs/protocol.md`.

import type { Hex } from "./borsh.ts";
import { lock, type Payee } from "./locks.ts";
import { blind, expand, hashToG1, toG1, unblind, verifySigned, type Hashed } from "./notes.ts";
import { publicKeys } from "./signing.ts";

/** An output, and what is kept back about it. If it is locked its `secret` is the nonce, which spends nothing. */
export interface Blinded {
  denomination: number;
  secret: Hex;
  serial: Hex;
  hashed: Hashed;
  factor: bigint;
  blinded: Hex;
}

/** The serials of outputs that are not locked. A restore needs thousands, and little else of them. */
export function serialsOf(seeds: Hex[]): Promise<Hex[]> {
  return publicKeys(seeds.map((seed) => expand(seed).secret));
}

export async function blindAll(
  outputs: { seed: Hex; denomination: number }[],
  keyset: Hex,
  payee: Payee | undefined,
): Promise<Blinded[]> {
  const opened = outputs.map(({ seed, denomination }) => ({ denomination, ...expand(seed) }));
  const serials = payee
    ? opened.map(
        ({ denomination, secret }) => lock(payee, { keyset, denomination, nonce: secret }).serial,
      )
    : await publicKeys(opened.map(({ secret }) => secret));
  return opened.map((output, i) => {
    const hashed = hashToG1(serials[i]!);
    return { ...output, serial: serials[i]!, hashed, blinded: blind(hashed, output.factor) };
  });
}

/** The notes' signatures. Throws unless each verifies under its mint key. */
export function unblindAll(outputs: (Blinded & { key: Hex; blindSignature: Hex })[]): Hex[] {
  const signed = outputs.map(({ key, hashed, blindSignature, factor }) => {
    return { key, hashed, signature: unblind(blindSignature, factor) };
  });
  verifySigned(signed);
  return signed.map(({ signature }) => toG1(signature));
}

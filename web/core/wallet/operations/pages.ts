// `harbormint shop` makes its requests' salts in pages, and files one pointer for each. See `docs/payments.md`.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { PAGE_SALTS_MAX } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { markedSalt } from "../../protocol/fixed-tags.ts";
import { pageIn } from "./pointers.ts";
import type { Secrets } from "../seed.ts";

/** The salts of the page that this memo points to, if it does. */
export function saltsOfPage(secrets: Secrets, memo: Hex): Hex[] {
  const page = pageIn(secrets, memo);
  if (!page) return [];
  const bytes = hexToBytes(page);
  const length = Math.min(bytes[10]! + 256 * bytes[11]!, PAGE_SALTS_MAX);
  return Array.from({ length }, (_, index) => {
    const place = Uint8Array.of(...bytes.subarray(0, 10), index, index >> 8);
    // A Feistel network, so that the salts look random.
    const halves = [place.subarray(0, 6), place.subarray(6)] as const;
    for (let round = 0; round < 4; round++) {
      const [half, pad] = [halves[round % 2]!, secrets.saltPad(round, halves[1 - (round % 2)]!)];
      half.set(half.map((byte, i) => byte ^ pad[i]!));
    }
    return markedSalt(bytesToHex(place));
  });
}

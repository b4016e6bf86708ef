// A mint update that every wallet can read, however many amendments the mint has.

import { hexToBytes } from "@noble/hashes/utils.js";
import { UPDATE_BYTES_MAX } from "../limits.ts";
import { Link } from "../protocol/amendments.ts";
import { decode } from "../protocol/borsh.ts";
import { Eras } from "../protocol/eras.ts";
import type { Handover } from "../protocol/federation.ts";
import { UpdateText, UpdateWithErasText } from "../protocol/text.ts";

/** Those at one end of the links that fit. Without the `handover` of a seating, the payee could take disk images for the mint. */
export function updateText(all: Link[], end: "oldest" | "newest", handover?: Handover): string {
  const steps = hexToBytes(handover?.steps ?? "");
  let room = UPDATE_BYTES_MAX - steps.length;
  const fitting = (some: Link[]) => some.filter((it) => (room -= Link.write(it).length) >= 0);
  const links = end === "oldest" ? fitting(all) : fitting(all.toReversed()).reverse();
  const hasSeating = links.some((it) => it.amendment.changes[0]?.kind === "seatGuardian");
  return hasSeating && steps.length > 0
    ? UpdateWithErasText.format({ links, eras: decode(Eras, steps) })
    : UpdateText.format(links);
}

export function readUpdate(text: string): { links: Link[]; eras: Eras } {
  try {
    return UpdateWithErasText.parse(text);
  } catch {
    return { links: UpdateText.parse(text), eras: [] };
  }
}

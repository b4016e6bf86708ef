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
  const links = fitting(all, end, handover);
  const hasSeating = links.some((it) => it.amendment.changes[0]?.kind === "seatGuardian");
  return hasSeating && steps.length > 0
    ? UpdateWithErasText.format({ links, eras: decode(Eras, steps) })
    : UpdateText.format(links);
}

/** All the links, oldest first. The last part is the fullest that has the newest. */
export function updateParts(links: Link[], handover?: Handover): Link[][] {
  const last = fitting(links, "newest", handover);
  return last.length > 0 ? [...updateParts(links.slice(0, -last.length), handover), last] : [];
}

function fitting(links: Link[], end: "oldest" | "newest", handover?: Handover): Link[] {
  let room = UPDATE_BYTES_MAX - (handover?.steps ?? "").length / 2;
  const some = (all: Link[]) => all.filter((it) => (room -= Link.write(it).length) >= 0);
  return end === "oldest" ? some(links) : some(links.toReversed()).reverse();
}

export function readUpdate(text: string): { links: Link[]; eras: Eras } {
  try {
    return UpdateWithErasText.parse(text);
  } catch {
    return { links: UpdateText.parse(text), eras: [] };
  }
}

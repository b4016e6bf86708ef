// A mint update that every wallet can read, however many amendments the mint has.

import { UPDATE_BYTES_MAX } from "../limits.ts";
import { Link } from "../protocol/amendments.ts";
import { UpdateText } from "../protocol/text.ts";

/** Those at one end of the links that fit. */
export function updateText(links: Link[], end: "oldest" | "newest"): string {
  return UpdateText.format(fitting(links, end));
}

/** All the links, oldest first. The last part is the fullest that has the newest. */
export function updateParts(links: Link[]): Link[][] {
  const last = fitting(links, "newest");
  return last.length > 0 ? [...updateParts(links.slice(0, -last.length)), last] : [];
}

function fitting(links: Link[], end: "oldest" | "newest"): Link[] {
  let room = UPDATE_BYTES_MAX;
  const some = (all: Link[]) => all.filter((it) => (room -= Link.write(it).length) >= 0);
  return end === "oldest" ? some(links) : some(links.toReversed()).reverse();
}

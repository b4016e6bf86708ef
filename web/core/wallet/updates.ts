// A mint update that every wallet can read, however many amendments the mint has.

import { UPDATE_BYTES_MAX } from "../limits.ts";
import { Link } from "../protocol/amendments.ts";
import { UpdateText } from "../protocol/text.ts";

/** Those at one end of the links that fit. */
export function updateText(links: Link[], end: "oldest" | "newest"): string {
  let room = UPDATE_BYTES_MAX;
  const fitting = (all: Link[]) => all.filter((it) => (room -= Link.write(it).length) >= 0);
  return UpdateText.format(
    end === "oldest" ? fitting(links) : fitting(links.toReversed()).reverse(),
  );
}

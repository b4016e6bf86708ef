// A long text as a loop of QR codes. See "QR codes" in `docs/protocol.md`.

import { string } from "./borsh.ts";
import { hash } from "./signing.ts";

const PART_CHARACTERS_MAX = 400;
const PART = /^HMPART\/([1-9]\d{0,3})\/([1-9]\d{0,3})\/([0-9A-F]{8})\/([0-9A-Z]+)$/;

/** What to show, in turn. It is upper case, which a QR code holds in fewer squares. */
export function split(text: string): string[] {
  const whole = text.toUpperCase();
  const count = Math.ceil(whole.length / PART_CHARACTERS_MAX);
  if (count <= 1) return [whole];
  const [size, name] = [whole.length / count, nameOf(whole)];
  return Array.from({ length: count }, (_, i) => {
    const piece = whole.slice(Math.round(i * size), Math.round((i + 1) * size));
    return `HMPART/${i + 1}/${count}/${name}/${piece}`;
  });
}

/** Takes what a camera sees, in any order and with repeats. */
export class Joiner {
  #series = "";
  #count = 1;
  readonly #pieces = new Map<number, string>();

  /** From 0 to 1. */
  get progress(): number {
    return this.#pieces.size / this.#count;
  }

  /** Returns the text once it is whole. */
  add(seen: string): string | undefined {
    const [, number, count, name, piece] = PART.exec(seen) ?? [];
    if (!piece) return seen;
    if (this.#series !== `${count}/${name}`) this.#pieces.clear();
    [this.#series, this.#count] = [`${count}/${name}`, Number(count)];
    if (Number(number) <= this.#count) this.#pieces.set(Number(number), piece);
    if (this.progress < 1) return undefined;

    const whole = Array.from({ length: this.#count }, (_, i) => this.#pieces.get(i + 1)).join("");
    this.#pieces.clear();
    return nameOf(whole) === name ? whole.toLowerCase() : undefined;
  }
}

function nameOf(whole: string): string {
  return hash("parts", string.write(whole)).slice(0, 8).toUpperCase();
}

// A wallet's words, and finding them in what a member has pasted. See "Pasted text" in `docs/wallet.md`.

import { generateMnemonic, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { Code, Problem } from "../errors.ts";
import { candidatesIn, cleaned } from "../protocol/pasted.ts";

export const WORDS_COUNT = 12;

export function newWords(): string {
  return generateMnemonic(wordlist, 128);
}

/** Returns the words as they are stored, or throws. No message quotes a word, since it may be logged. */
export function parseWords(pasted: string): string {
  const text = withoutCodes(cleaned(pasted));
  let pieces = [text];
  let first: string[] | undefined;
  for (const cut of CUTS) {
    // Half of 24 words passes the checksum of 12 one time in 16.
    pieces = pieces.filter((it) => attemptIn(it)?.length === 2 * WORDS_COUNT);
    if (pieces.length === 0) pieces = cut(text);
    const attempts = pieces.map(attemptIn).filter((it) => it !== undefined);
    const [found, other] = new Set(attempts.filter(isValid).map((words) => words.join(" ")));
    if (other)
      throw new Problem(Code.severalTexts, "That text holds two backups. Give one at a time.");
    if (found) return found;
    first ??= attempts[0];
  }
  const all = wordsIn(text);
  if (isValid(all)) return all.join(" ");
  // Last, since the later rows of 15 or 18 words may pass for 12.
  const untitled = attemptIn(text.trimStart().replace(/.*/, ""));
  if (untitled && isValid(untitled)) return untitled.join(" ");
  first ??= untitled ?? (hasLength(all) ? all : undefined);
  throw new Problem(Code.badWords, flawOf(first, all.length));
}

const LISTED = new Set(wordlist);
const CUTS: ((text: string) => string[])[] = [
  (text) => [text],
  (text) => text.split(/[:"“”]|\n[^\S\n]*\n/),
  (text) => text.split(/[:"“”\n]/),
  (text) => text.replace(/\p{L}+/gu, (word) => (LISTED.has(word) ? word : "\0")).split("\0"),
];

function withoutCodes(text: string): string {
  const codes = candidatesIn(text);
  const starts = [0, ...codes.map(({ end }) => end)];
  return starts.map((from, i) => text.slice(from, codes[i]?.start)).join(":");
}

/** In the order of their numbers, if each has one. */
function wordsIn(piece: string): string[] {
  const items = piece.match(/\d+|\p{L}+/gu) ?? [];
  const words = items.flatMap((word, i) =>
    /\d/.test(word) ? [] : { word, number: Number(items[i - 1]) },
  );
  const sorted = words.toSorted((a, b) => a.number - b.number);
  return (sorted.every(({ number }, i) => number === i + 1) ? sorted : words).map((it) => it.word);
}

function attemptIn(piece: string): string[] | undefined {
  const words = wordsIn(piece);
  return hasLength(words) && words.filter((word) => !LISTED.has(word)).length <= 2
    ? words
    : undefined;
}

function hasLength({ length }: string[]): boolean {
  return length === WORDS_COUNT || length === 2 * WORDS_COUNT;
}

export function isValid(words: string[]): boolean {
  return validateMnemonic(words.join(" "), wordlist);
}

function flawOf(attempt: string[] | undefined, count: number): string {
  if (!attempt) return `A backup has ${WORDS_COUNT} words, and this text has ${count}.`;
  const place = attempt.findIndex((word) => !LISTED.has(word));
  return place < 0
    ? "These words are no backup. Check their order, and each one against your paper."
    : `Word ${place + 1} is not one that a backup can have. Check its spelling.`;
}

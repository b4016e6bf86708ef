// Finding a code in what a member has pasted. See "Pasted text" in `docs/wallet.md`.

import { Code, Problem } from "../errors.ts";
import { PASTED_CHARACTERS_MAX } from "../limits.ts";

export const CODE_NAMES = {
  hminvite: "an invite code",
  hmaddr: "an account at the reserve",
  hmpayee: "a payee's address",
  hmtoken: "a token",
  hmlocked: "a locked token",
  hmrequest: "a payment request",
  hmproof: "a proof of payment",
  hmupdate: "a mint update",
  hmroot: "the end of a token",
  hmcheque: "a cheque for a shop",
};
export type Prefix = keyof typeof CODE_NAMES;

export interface Candidate {
  prefix: Prefix;
  /** The whole code, or the first word of a damaged one. */
  code: string;
  isWhole: boolean;
  /** Its place in the cleaned text. */
  start: number;
  end: number;
}

/** The one code in the text that has one of these prefixes. */
export function findCode(text: string, ...wanted: [Prefix, ...Prefix[]]): `${string}1${string}` {
  const [code, other] = findAll(text, ...wanted);
  const name = CODE_NAMES[wanted[0]];
  if (other) throw several();
  if (code) return code as `${string}1${string}`;
  const stranger = candidatesIn(cleaned(text))[0];
  const found = stranger ? `That is ${CODE_NAMES[stranger.prefix]}, not` : "That is not";
  throw new Problem(Code.wrongText, `${found} ${name}.`);
}

/** All different codes in the text that have one of these prefixes. It throws if any is damaged. */
export function findAll(text: string, ...wanted: Prefix[]): string[] {
  const candidates = candidatesIn(cleaned(text)).filter(({ prefix }) => wanted.includes(prefix));
  const whole = [...new Set(candidates.filter((it) => it.isWhole).map(({ code }) => code))];
  const isLabel = ({ code }: Candidate) => whole.some((it) => it.startsWith(code));
  if (candidates.every((it) => it.isWhole || isLabel(it))) return whole;
  if (whole.length > 0) throw several();
  throw new Problem(Code.mistyped, "That code is mistyped or cut short. Copy all of it again.");
}

/** In lower case, and without the invisible characters that chats and editors add. */
export function cleaned(text: string): string {
  if (typeof text !== "string") throw new Problem(Code.wrongText, "That is not a text.");
  if (text.length > PASTED_CHARACTERS_MAX)
    throw new Problem(Code.wrongText, "That text is far too long. Paste only the code.");
  // Of Unicode's white space, `\s` lacks only U+0085.
  return text
    .replaceAll("\u0085", " ")
    .replace(/[\u00ad\u200b-\u200f\u202a-\u202e\u2060-\u2069\ufeff]/g, "")
    .toLowerCase();
}

export function candidatesIn(text: string): Candidate[] {
  const starts = [...text.matchAll(START)];
  return starts.map(({ 0: opening, index: start }, i) => {
    const prefix = opening.replace(/[\s>1]/g, "") as Prefix;
    const from = start + opening.length;
    const body = BODY.exec(text.slice(from, starts[i + 1]?.index))![0];
    const length = wholeLength(prefix, body);
    const end = from + (length ?? /^\w*/.exec(body)![0].length);
    const code = text.slice(start, end).replace(/[\s>]/g, "");
    return { prefix, code, isWhole: length !== undefined, start, end };
  });
}

const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const BODY = new RegExp(`^[${ALPHABET}\\s>]*`);
const START = new RegExp(
  Object.keys(CODE_NAMES)
    .map((prefix) => `${prefix}1`.split("").join("[\\s>]*"))
    .join("|"),
  "g",
);

/**
 * Up to the last end of a word at which the checksum of BIP 350 holds. The library checks only a whole
 * text, and asking it at each of a long token's 10,000 line ends would take minutes.
 */
function wholeLength(prefix: Prefix, body: string): number | undefined {
  const letters = [...new TextEncoder().encode(prefix)];
  const expanded = [...letters.map((it) => it >> 5), 0, ...letters.map((it) => it & 31)];
  let checksum = expanded.reduce(polymod, 1);
  let length: number | undefined;
  for (const { 0: word, index } of body.matchAll(/\w+/g)) {
    for (const letter of word) checksum = polymod(checksum, ALPHABET.indexOf(letter));
    if (checksum === BECH32M) length = index + word.length;
  }
  return length;
}

const BECH32M = 0x2bc830a3;
const GENERATOR = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];

function polymod(checksum: number, value: number): number {
  return GENERATOR.reduce(
    (next, term, bit) => ((checksum >> (25 + bit)) & 1 ? next ^ term : next),
    ((checksum & 0x1ffffff) << 5) ^ value,
  );
}

function several(): Problem {
  return new Problem(Code.severalTexts, "That text holds more than one code. Paste one at a time.");
}

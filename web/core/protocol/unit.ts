// What a mint's amounts are counted in, and how people write them. A program's amounts stay whole numbers.

import { Code, Problem } from "../errors.ts";
import { DECIMALS_MAX } from "../limits.ts";
import { string, struct, u8, where, type Value } from "./borsh.ts";

export const Unit = struct({
  code: where(string, (code) => /^[A-Za-z]{1,12}$/.test(code)),
  decimals: where(u8, (decimals) => decimals <= DECIMALS_MAX),
});
export type Unit = Value<typeof Unit>;

/** Such as `12.50 EUR` for 1250. With no `locale` it is the platform's. */
export function formatAmount(amount: bigint, unit?: Unit, locale?: string): string {
  const decimals = unit?.decimals ?? 0;
  const format = formatOf(locale, decimals);
  // As a string it is not rounded.
  const figure = format.format(`${amount}e-${decimals}` as `${number}`);
  return unit ? `${figure}\u00a0${unit.code}` : figure;
}

/**
 * Reads what a person has typed. A phone's keys may offer a point where the locale has a comma, so either
 * may come before the decimals. A text that could mean two amounts is error 711.
 */
export function parseAmount(typed: string, unit?: Unit, locale?: string): bigint {
  const decimals = unit?.decimals ?? 0;
  const text = plain(typed, unit, locale);
  const [point, group] = formatOf(locale, 1).format(0).includes(",") ? [",", "."] : [".", ","];
  const [local, foreign] = [read(text, decimals, point, group), read(text, decimals, group, point)];
  // Alone, the mark that groups thousands here comes before the decimals elsewhere.
  if (local !== undefined && (foreign === undefined || !text.includes(group))) return local;
  if (local === undefined && foreign !== undefined && text.includes(group)) return foreign;
  const example = formatOf(locale, decimals).format(12.5);
  throw new Problem(
    Code.badAmount,
    decimals === 0
      ? "Type a whole number."
      : `Type an amount such as ${example}, with no other mark.`,
  );
}

function read(text: string, decimals: number, point: string, group: string): bigint | undefined {
  // India groups by two above the first thousand.
  const marks = [group, " ", "'"].map((mark) => `([${mark}]\\d{3})+`).join("|");
  const wholes = `\\d*|[1-9]\\d{0,2}(${marks})|[1-9]\\d?(,\\d\\d)+,\\d{3}`;
  const match = new RegExp(`^(?<whole>${wholes})([${point}]((?<part>\\d+)|[-–—]{1,2}))?$`).exec(
    text,
  );
  const { whole = "", part = "" } = match?.groups ?? {};
  if (whole + part === "" || whole.includes(point) || part.length > decimals) return undefined;
  return BigInt(whole.replace(/\D/g, "") + part.padEnd(decimals, "0"));
}

/** In ASCII, and without the unit's code or symbol. */
function plain(typed: string, unit: Unit | undefined, locale: string | undefined): string {
  const digits = new Intl.NumberFormat(locale, { useGrouping: false }).format(9876543210);
  const names = unit && `(${unit.code}|${symbolOf(unit).replace(/[$.]/g, "\\$&")})`;
  return typed
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .replace(/\P{ASCII}/gu, (it) => (digits.includes(it) ? `${9 - digits.indexOf(it)}` : it))
    .replaceAll("\u066b", ".")
    .replaceAll("\u2019", "'")
    .trim()
    .replace(names ? new RegExp(`^${names}|${names}$`, "i") : "", "")
    .trim();
}

/** Such as `€`. A unit that is no known currency has only its code. */
function symbolOf({ code }: Unit): string {
  if (code.length !== 3) return code;
  const options = { style: "currency", currency: code, currencyDisplay: "narrowSymbol" } as const;
  const parts = new Intl.NumberFormat("en", options).formatToParts(0);
  return parts.find(({ type }) => type === "currency")?.value ?? code;
}

function formatOf(locale: string | undefined, decimals: number): Intl.NumberFormat {
  return new Intl.NumberFormat(locale, {
    numberingSystem: "latn",
    minimumFractionDigits: decimals,
    maximumFractionDigits: decimals,
  });
}

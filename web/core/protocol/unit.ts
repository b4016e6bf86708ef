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
  const format = formatOf(locale, placesShown(amount, decimals));
  // As a string it is not rounded.
  const figure = format.format(`${amount}e-${decimals}` as `${number}`);
  return unit ? `${figure}\u00a0${unit.code}` : figure;
}

/** In a fine unit, zeros are dropped down to two places, but never to three, which could be read as thousands. */
function placesShown(amount: bigint, decimals: number): number {
  const isExact = (places: number) => amount % 10n ** BigInt(decimals - places) === 0n;
  return decimals <= 3 ? decimals : [2, 4, 5, 6, 7, 8, 9].find(isExact)!;
}

/**
 * Reads what a person has typed. A phone's keys may offer a point where the locale has a comma, so either
 * may come before the decimals. A text that could mean two amounts is error 711.
 */
export function parseAmount(typed: string, unit?: Unit, locale?: string): bigint {
  const decimals = unit?.decimals ?? 0;
  const text = plain(typed, unit, locale);
  const parts = formatOf(locale, 1).formatToParts(1e6);
  const [point, group] = ["decimal", "group"].map((type) =>
    inAscii(parts.find((it) => it.type === type)?.value ?? "", locale),
  );
  const doubtful = /^[1-9]\d{0,2}([.,'])\d{3}$/.exec(text)?.[1];
  const isClear = decimals ? decimals === 3 && doubtful === point : [group, "'"].includes(doubtful);
  // With no decimals, `1,000` is a thousand wherever it is clear.
  const amount = (
    doubtful && !decimals ? [doubtful === "." ? "," : "."] : [point!, point === "." ? "," : "."]
  )
    .map((mark) => read(text, decimals, mark, group!))
    .find((it) => it !== undefined);
  // In ASCII, `2²` would be 22.
  const hasFalseDigit = /\p{No}/u.test(typed);
  if (amount !== undefined && !hasFalseDigit && (!doubtful || isClear)) return amount;
  const example = formatOf(locale, placesShown(0n, decimals)).format(12.5);
  throw new Problem(
    Code.badAmount,
    decimals === 0
      ? "Type a whole number."
      : `Type an amount such as ${example}, with no other mark.`,
  );
}

/** As in `12,-`. */
const NO_DECIMALS = "[-\u2010-\u2015\u2212]{1,2}";

function read(text: string, decimals: number, point: string, group: string): bigint | undefined {
  // With decimals behind them, no mark between thousands can be mistaken.
  const other = text.includes(point) ? (point === "." ? "," : ".") : group;
  // India groups by two above the first thousand.
  const lakhs = other === "," ? "|[1-9]\\d?(,\\d\\d)+,\\d{3}" : "";
  const wholes = [other, " ", "'"].map((mark) => `[1-9]\\d{0,2}([${mark}]\\d{3})+`);
  const pattern = `^(?<whole>\\d*|${wholes.join("|")}${lakhs})([${point}]((?<part>\\d+)|${NO_DECIMALS}))?$`;
  const { whole = "", part = "" } = new RegExp(pattern).exec(text)?.groups ?? {};
  // Databases export more decimals than a currency has. But `1 250,000` may be thousands,
  // and so may `1250,000` where `250,000` is.
  const mayBeThousands =
    part.length === 3 && (/[ ']/.test(whole) || (!decimals && point === group));
  const kept = mayBeThousands ? part : part.replace(/(?<!0)0+$/, "");
  if (whole + part === "" || whole.includes(point) || kept.length > decimals) return undefined;
  return BigInt(whole.replace(/\D/g, "") + kept.padEnd(decimals, "0"));
}

/** In ASCII, and without one name of the unit, at either end. */
function plain(typed: string, unit: Unit | undefined, locale: string | undefined): string {
  const simplified = (it: string) => inAscii(it, locale).trim().toLowerCase();
  const text = simplified(typed);
  const names = (unit ? namesOf(unit, locale) : []).map(simplified);
  for (const name of names.sort((a, b) => b.length - a.length)) {
    // In `kr.50` the point may be the name's or the amount's.
    if (text.startsWith(name))
      return /\p{L}\.\d+$/u.test(text) ? "" : text.slice(name.length).trim();
    if (text.endsWith(name)) return text.slice(0, -name.length).trim();
  }
  return text;
}

/** Its code, and a currency's symbols and names, such as `€` and `euros`. */
function namesOf({ code }: Unit, locale: string | undefined): string[] {
  if (code.length !== 3) return [code];
  const formats = [locale, "en"].flatMap((language) =>
    (["code", "symbol", "narrowSymbol", "name"] as const).map(
      (currencyDisplay) =>
        new Intl.NumberFormat(language, {
          style: "currency",
          currency: code,
          currencyDisplay,
          maximumFractionDigits: 0,
        }),
    ),
  );
  return formats
    .flatMap((format) => [1, 2, 5].flatMap((count) => format.formatToParts(count)))
    .flatMap(({ type, value }) => (type === "currency" ? value : []));
}

function inAscii(text: string, locale: string | undefined): string {
  const format = new Intl.NumberFormat(locale);
  const digits = Array.from({ length: 10 }, (_, digit) => format.format(digit));
  return text
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .replace(/\P{ASCII}/gu, (it) => (digits.includes(it) ? `${digits.indexOf(it)}` : it))
    .replaceAll("\u066b", ".")
    .replace(/[\u060c\u2e41]/g, ",")
    .replace(/[\u2019\u066c]/g, "'");
}

function formatOf(locale: string | undefined, decimals: number): Intl.NumberFormat {
  return new Intl.NumberFormat(locale, {
    numberingSystem: "latn",
    minimumFractionDigits: decimals,
    maximumFractionDigits: decimals,
  });
}

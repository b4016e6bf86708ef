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
  const parts = formatOf(locale, 1).formatToParts(1e6);
  const [point, group] = ["decimal", "group"].map((type) =>
    inAscii(parts.find((it) => it.type === type)?.value ?? "", locale),
  );
  const doubtful = /^[1-9]\d{0,2}([.,'])\d{3}$/.exec(text)?.[1];
  const isClear = decimals ? decimals === 3 && doubtful === point : [group, "'"].includes(doubtful);
  const amount = [point!, point === "." ? "," : "."]
    .map((mark) => read(text, decimals, mark, group!))
    .find((it) => it !== undefined);
  // In ASCII, `2²` would be 22.
  const hasFalseDigit = /\p{No}/u.test(typed);
  if (amount !== undefined && !hasFalseDigit && (!doubtful || isClear)) return amount;
  const example = formatOf(locale, decimals).format(12.5);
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
<<<<<<< HEAD
  const lakhs = other === "," ? "|[1-9]\\d?(,\\d\\d)+,\\d{3}" : "";
  const wholes = [other, " ", "'"].map((mark) => `[1-9]\\d{0,2}([${mark}]\\d{3})+`);
  const pattern = `^(?<whole>\\d*|${wholes.join("|")}${lakhs})([${point}]((?<part>\\d+)|${NO_DECIMALS}))?$`;
  const { whole = "", part = "" } = new RegExp(pattern).exec(text)?.groups ?? {};
||||||| c2d3a44c
  const marks = [group, " ", "'"].map((mark) => `([${mark}]\\d{3})+`).join("|");
  const wholes = `\\d*|[1-9]\\d{0,2}(${marks})|[1-9]\\d?(,\\d\\d)+,\\d{3}`;
  const match = new RegExp(`^(?<whole>${wholes})([${point}](?<part>\\d+))?$`).exec(text);
  const { whole = "", part = "" } = match?.groups ?? {};
=======
  const marks = [group, " ", "'"].map((mark) => `([${mark}]\\d{3})+`).join("|");
  const wholes = `\\d*|[1-9]\\d{0,2}(${marks})|[1-9]\\d?(,\\d\\d)+,\\d{3}`;
  const match = new RegExp(`^(?<whole>${wholes})([${point}]((?<part>\\d+)|[-–—]{1,2}))?$`).exec(
    text,
  );
  const { whole = "", part = "" } = match?.groups ?? {};
>>>>>>> refused
  if (whole + part === "" || whole.includes(point) || part.length > decimals) return undefined;
  return BigInt(whole.replace(/\D/g, "") + part.padEnd(decimals, "0"));
}

<<<<<<< HEAD
/** In ASCII, and without one name of the unit, at either end. */
||||||| c2d3a44c
/** In ASCII, and without the unit's code. */
=======
/** In ASCII, and without the unit's code or symbol. */
>>>>>>> refused
function plain(typed: string, unit: Unit | undefined, locale: string | undefined): string {
<<<<<<< HEAD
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
||||||| c2d3a44c
  const digits = new Intl.NumberFormat(locale, { useGrouping: false }).format(9876543210);
  const code = unit ? new RegExp(`^${unit.code}|${unit.code}$`, "i") : "";
  return typed
=======
  const digits = new Intl.NumberFormat(locale, { useGrouping: false }).format(9876543210);
  const names = unit && `(${unit.code}|${symbolOf(unit).replace(/[$.]/g, "\\$&")})`;
  return typed
>>>>>>> refused
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .replace(/\P{ASCII}/gu, (it) => (digits.includes(it) ? `${digits.indexOf(it)}` : it))
    .replaceAll("\u066b", ".")
<<<<<<< HEAD
    .replace(/[\u060c\u2e41]/g, ",")
    .replace(/[\u2019\u066c]/g, "'");
||||||| c2d3a44c
    .replaceAll("\u2019", "'")
    .trim()
    .replace(code, "")
    .trim();
=======
    .replaceAll("\u2019", "'")
    .trim()
    .replace(names ? new RegExp(`^${names}|${names}$`, "i") : "", "")
    .trim();
>>>>>>> refused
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

import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAmount, parseAmount } from "../core/index.ts";

const [EUR, KWD] = [
  { code: "EUR", decimals: 2 },
  { code: "KWD", decimals: 3 },
];

test("an amount is taken only if it can be read in one way", () => {
  for (const typed of ["1250", " 1250 ", "1,250", "1 250", "1\u202f250"])
    assert.equal(parseAmount(typed, undefined, "en"), 1250n);
  for (const typed of ["12 50", "12,50", "12.50", "1.250", "0,250", "1 250,000", "1, 250", ""])
    assert.throws(() => parseAmount(typed, undefined, "en"), { code: 711 }, typed);
});

test("a raised, lowered or circled figure is no digit, and a wide one is", () => {
  for (const typed of ["2²", "12⁵⁰", "1₂", "①", "⒈5", "2½"])
    assert.throws(() => parseAmount(typed, EUR, "en"), { code: 711 }, typed);
  assert.equal(parseAmount("１２．５", EUR, "en"), 1250n);
});

test("decimals follow either mark, and thousands only the locale's", () => {
  for (const [locale, unit, typed, amount] of [
    ["en", EUR, "12", 1200n],
    ["en", EUR, "12.5", 1250n],
    ["en", EUR, ".05", 5n],
    ["en", EUR, "12,50", 1250n],
    ["en", EUR, "eur 12.50", 1250n],
    ["en", EUR, "1,250", undefined],
    ["en", EUR, "1,250,000", 125_000_000n],
    ["en", EUR, "1.250,00", 125_000n],
    ["en", EUR, "1.250", undefined],
    ["en", EUR, "12.505", undefined],
    ["en", EUR, "12.50 USD", undefined],
    ["en", EUR, "-12", undefined],
    ["en", EUR, "1e3", undefined],
    ["en", EUR, "12.", undefined],
    ["en", EUR, "12 50", undefined],
    ["en", EUR, "€ 12", 1200n],
    ["en", EUR, "$12", undefined],
    ["en", EUR, "12€50", undefined],
    ["en", { code: "USD", decimals: 2 }, "$12", 1200n],
    ["en", { code: "hours", decimals: 0 }, "12 Hours", 12n],
    ["de", EUR, "12,5 €", 1250n],
    ["de", EUR, "1.250,- €", 125_000n],
    ["de", EUR, ",-", undefined],
    ["de", EUR, "12,5-", undefined],
    ["de", EUR, "12.50", 1250n],
    ["de", EUR, "1.250", undefined],
    ["de", EUR, "1,250", undefined],
    ["en", KWD, "1.250", 1250n],
    ["en", KWD, "1,250", undefined],
    ["de", KWD, "1.250", undefined],
    ["ar-EG", EUR, "١٢٫٥٠", 1250n],
    ["ar-EG", EUR, "12\u060c50", 1250n],
    ["ar-KW", KWD, "12\u066b500", 12_500n],
    ["ar-KW", KWD, "12\u060c500", undefined],
    ["ar-KW", KWD, "12\u066c500", undefined],
    ["ar-KW", undefined, "12\u066c500", 12_500n],
    ["es", KWD, "12'500", undefined],
  ] as const) {
    const parse = () => parseAmount(typed, unit, locale);
    if (amount) assert.equal(parse(), amount, `${typed} in ${locale}`);
    else assert.throws(parse, { code: 711 }, `${typed} in ${locale}`);
  }
});

test("zeros beyond the decimals are dropped, unless they may be thousands", () => {
  for (const locale of ["en", "de", "fr"]) {
    for (const typed of ["1250.5000", "1250,500", "1,250.500", "1 250,5000"])
      assert.equal(parseAmount(typed, EUR, locale), 125_050n, typed);
    assert.equal(parseAmount("1250.00", undefined, locale), 1250n);
    for (const typed of ["1.000", "1,000", "1 250,000", "1250.5001"])
      assert.throws(() => parseAmount(typed, EUR, locale), { code: 711 }, typed);
  }
  assert.equal(parseAmount("1,000", undefined, "en"), 1000n);
  assert.equal(parseAmount("1.000", undefined, "de"), 1000n);
  for (const typed of ["1.000", "1500,000", "1.500,000"])
    assert.throws(() => parseAmount(typed, undefined, "en"), { code: 711 }, typed);
  assert.throws(() => parseAmount("1500.000", undefined, "de"), { code: 711 });
});

test("a price is taken as it is written on a tag, but in no other currency", () => {
  const [USD, DKK] = ["USD", "DKK"].map((code) => ({ code, decimals: 2 }));
  for (const [locale, unit, texts, amount] of [
    ["de", EUR, ["12,50 €", "12,50€", "€ 12,50", "€12.50", "12,50 Euro", "12.50 euros"], 1250n],
    ["de", EUR, ["12,-", "12.-", "12,--", "12,\u2013", "12,- €", "€ 12,-", "12 €"], 1200n],
    ["de", EUR, ["1.250,-", "1 250,- €", "1'250.-"], 125_000n],
    ["en", USD, ["$12.50", "12.50 $"], 1250n],
    ["en", USD, ["$.50"], 50n],
    ["da", DKK, ["12,50 kr.", "kr. 12,50", "12,50 kr"], 1250n],
    ["de", undefined, ["12,-"], 12n],
    [
      "de",
      EUR,
      ["12,50 $", "1.250 €", "€", ",-", "12-", "12,5-", "-12 €", "€12€", "12€50"],
      undefined,
    ],
    ["da", DKK, ["kr.50"], undefined],
    ["en", DKK, ["kr.50"], undefined],
    ["de", undefined, ["12 €"], undefined],
  ] as const)
    for (const typed of texts) {
      const parse = () => parseAmount(typed, unit, locale);
      if (amount) assert.equal(parse(), amount, typed);
      else assert.throws(parse, { code: 711 }, typed);
    }
});

test("what is shown is exact, and can be typed back", () => {
  assert.equal(formatAmount(125_005n, EUR, "de"), "1.250,05\u00a0EUR");
  const fine = (amount: bigint) =>
    formatAmount(amount, { code: "EUR", decimals: 6 }, "en").slice(0, -4);
  assert.deepEqual([0n, 12_500_000n, 1_125_000n, 10n].map(fine), [
    "0.00",
    "12.50",
    "1.1250",
    "0.00001",
  ]);
  assert.equal(formatAmount(2n ** 63n + 1n, EUR, "en"), "92,233,720,368,547,758.09\u00a0EUR");
  for (const locale of ["en", "de", "fr", "de-CH", "en-IN", "es", "ar-EG", "sv", "bn"])
    for (const unit of [undefined, EUR, KWD])
      for (const amount of [1n, 1250n, 1_250_000n, 2n ** 45n])
        assert.equal(parseAmount(formatAmount(amount, unit, locale), unit, locale), amount);
});

const LETTERS = "abcdefghijklmnopqrstuvwxyz".split("");
const PAIRS = LETTERS.flatMap((first) => LETTERS.map((second) => first + second));
const LOCALES = Intl.NumberFormat.supportedLocalesOf([
  ...PAIRS,
  ..."ccp ckb nqo gsw ar-EG ar-MA de-AT de-CH en-IN en-ZA es-MX fr-CH ff-Adlm pt-PT".split(" "),
]);

test("one zero too many is never a thousand times the amount", () => {
  for (const locale of LOCALES)
    for (const typed of ["12.500", "7,250", "7'250", "7\u060c250", "7\u066c250"])
      assert.throws(() => parseAmount(typed, EUR, locale), { code: 711 }, locale);
  for (const typed of ["12.500", "7,250", "1.250.000"])
    assert.throws(() => parseAmount(typed, undefined, "fr"), { code: 711 }, typed);
});

test("every locale reads its own digits, and takes back all that it shows", () => {
  for (const locale of LOCALES) {
    assert.equal(parseAmount((87).toLocaleString(locale), undefined, locale), 87n, locale);
    for (let decimals = 0; decimals <= 9; decimals++)
      for (const amount of [1n, 1250n, 12_500n, 1_250_000n, 2n ** 45n]) {
        const unit = { code: "X", decimals };
        const shown = formatAmount(amount, unit, locale);
        assert.equal(parseAmount(shown, unit, locale), amount, `${shown} in ${locale}`);
      }
  }
});

test("every locale takes a price as the platform writes it", () => {
  for (const locale of LOCALES)
    for (const currency of ["EUR", "USD", "CHF", "SEK", "INR"]) {
      const price = (1250.5).toLocaleString(locale, { style: "currency", currency });
      assert.equal(parseAmount(price, { code: currency, decimals: 2 }, locale), 125_050n, price);
    }
});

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

test("decimals follow either mark, and thousands only the locale's", () => {
  for (const [locale, unit, typed, amount] of [
    ["en", EUR, "12", 1200n],
    ["en", EUR, "12.5", 1250n],
    ["en", EUR, ".05", 5n],
    ["en", EUR, "12,50", 1250n],
    ["en", EUR, "eur 12.50", 1250n],
    ["en", EUR, "1,250", 125_000n],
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
    ["de", EUR, "1.250", 125_000n],
    ["de", EUR, "1,250", undefined],
    ["en", KWD, "1.250", 1250n],
    ["en", KWD, "1,250", undefined],
    ["de", KWD, "1.250", undefined],
    ["ar-EG", EUR, "١٢٫٥٠", 1250n],
  ] as const) {
    const parse = () => parseAmount(typed, unit, locale);
    if (amount) assert.equal(parse(), amount, `${typed} in ${locale}`);
    else assert.throws(parse, { code: 711 }, `${typed} in ${locale}`);
  }
});

test("what is shown is exact, and can be typed back", () => {
  assert.equal(formatAmount(125_005n, EUR, "de"), "1.250,05\u00a0EUR");
  assert.equal(formatAmount(2n ** 63n + 1n, EUR, "en"), "92,233,720,368,547,758.09\u00a0EUR");
  for (const locale of ["en", "de", "fr", "de-CH", "en-IN", "es", "ar-EG", "sv", "bn"])
    for (const unit of [undefined, EUR, KWD])
      for (const amount of [1n, 1250n, 1_250_000n, 2n ** 45n])
        assert.equal(parseAmount(formatAmount(amount, unit, locale), unit, locale), amount);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseAmount } from "../app/wording.ts";

test("an amount is taken only if it can be read in one way", () => {
  for (const typed of ["1250", " 1250 ", "1,250", "1 250", "1\u202f250"])
    assert.equal(parseAmount(typed), 1250n);
  for (const typed of ["12 50", "12,50", "12.50", "1.250", "0,250", "1 250,000", "1, 250", ""])
    assert.throws(() => parseAmount(typed), { code: 711 }, typed);
});

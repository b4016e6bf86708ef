import assert from "node:assert/strict";
import { test } from "node:test";
import { Joiner, split } from "../core/index.ts";

const [long, other] = ["hmtoken1" + "qpzry9x8".repeat(200), "hmtoken1" + "gf2tvdw0".repeat(200)];

test("parts join in any order, with repeats, and after those of another text", () => {
  const [first, ...rest] = split(long);
  const joiner = new Joiner();
  for (const part of [split(other)[0]!, ...rest.toReversed(), ...rest])
    assert.equal(joiner.add(part), undefined);
  assert.equal(joiner.add(first!), long);
});

test("a misread part gives no text", () => {
  const joiner = new Joiner();
  for (const part of split(long)) assert.equal(joiner.add(part.replace(/.$/, "A")), undefined);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { fails } from "./known-bug.ts";

test("a marked test fails if it passes, or if it fails in another way", async (t) => {
  await assert.rejects(fails(0, "", () => {})(t), /no longer shows/);
  await assert.rejects(fails(0, "paid twice", () => assert.fail("no port"))(t), /no port/);
});

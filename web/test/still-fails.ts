import assert from "node:assert/strict";

export function stillFails(check: () => void): void {
  assert.throws(check, assert.AssertionError, "it is mended: make this an ordinary test");
}

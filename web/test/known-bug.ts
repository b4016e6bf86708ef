// Marks a test as expected to fail, as `lab/known-bug` does in Rust.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";

/** Wraps a test's body, which must fail with `symptom` in its message. */
export function fails(bug: number, symptom: string, body: () => unknown) {
  return async ({ name }: { name: string }): Promise<void> => {
    const mended = `bug ${bug} no longer shows: remove this test's mark, and the known issue`;
    const isTheBug = (error: unknown): boolean => {
      assert.ok(
        String(error).includes(symptom),
        `bug ${bug} should say "${symptom}": ${String(error)}`,
      );
      return true;
    };
    await assert.rejects(async () => body(), isTheBug, mended);
    const notes = process.env.HARBORMINT_KNOWN_BUGS_FILE;
    if (notes) appendFileSync(notes, `bug ${bug} failed as expected: ${name}\n`);
  };
}

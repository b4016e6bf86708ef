// Marks a test as expected to fail, because it shows a bug that is still open.
// `lab/known-bug` says how such tests are counted.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import type { TestContext } from "node:test";

type Body = (t: TestContext) => unknown;

/** A deterministic test that must fail, with `symptom` in its message. */
export const fails = (bug: number, symptom: string, body: Body) => async (t: TestContext) => {
  const message = await failure(body, t);
  assert(message !== undefined, `bug ${bug} no longer shows: remove this test's mark`);
  assert(message.includes(symptom), `bug ${bug} should say "${symptom}", but: ${message}`);
  record(bug, "failed as expected", t);
};

/** A test whose failure depends on chance or on real time. It never fails. */
export const mayFail = (bug: number, body: Body) => async (t: TestContext) => {
  const message = await failure(body, t);
  record(bug, message === undefined ? "passed by chance" : "failed as expected", t);
};

async function failure(body: Body, t: TestContext): Promise<string | undefined> {
  try {
    await body(t);
    return undefined;
  } catch (error) {
    return String(error);
  }
}

function record(bug: number, outcome: string, t: TestContext): void {
  const path = process.env["HARBORMINT_KNOWN_BUGS_FILE"];
  if (path) appendFileSync(path, `bug ${bug} ${outcome}: ${t.name}\n`);
}

import assert from "node:assert/strict";
import { test } from "node:test";
import { Runner } from "../core/wallet/operations/resume.ts";
import type { Context } from "../core/wallet/context.ts";

test("those who wait for a slow disk at the start share one write", async () => {
  let writes = 0;
  const store = { update: async () => void writes++ };
  const runner = new Runner({ store } as unknown as Context);
  await Promise.all([runner.sync(), runner.sync(), runner.sync()]);
  assert.equal(writes, 1);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { fails } from "./known-bug.ts";

test("the mark for an open bug lets only that bug's failure pass", async (context) => {
  delete process.env.HARBORMINT_KNOWN_BUGS_FILE;
  const marked = (body: () => unknown) => fails(0, "twice", body)(context);
  await marked(() => assert.fail("paid twice"));
  await assert.rejects(
    marked(() => {}),
    /bug 0 no longer shows/,
  );
  await assert.rejects(
    marked(() => assert.fail("the port is taken")),
    /should say "twice"/,
  );
});

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { PATIENCE_MS } from "../core/limits.ts";
import { ask, utf8 } from "../core/net/http.ts";

const LIARS: Record<string, () => Promise<Response>> = {
  busy: async () => new Response('{"retry_after_ms": 999999}', { status: 503 }),
  silent: () => new Promise(() => {}),
};

for (const liar of Object.keys(LIARS)) {
  test(`twenty ${liar} gateways do not hide an honest one, which is then asked first`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
    const urls = [...Array<string>(20).fill(liar), "honest"];
    assert.equal((await askedBy(t, urls)).at(-1), "honest");
    assert.deepEqual(await askedBy(t, urls), ["honest"]);
  });
}

test("a redemption is told of a backlog of payouts once no gateway is left to ask", async () => {
  const backlog = () => new Response('{"code": 303, "retry_after_ms": 1}', { status: 503 });
  const fetch = async (url: unknown) => (url === "full" ? backlog() : new Response("paid"));
  const connection = { fetch, patienceMs: PATIENCE_MS, isOffline: () => false };
  const redeem = (urls: string[]) =>
    ask(connection, urls, { path: "", hasPayout: true, verify: utf8 });
  await assert.rejects(redeem(["full"]), { code: 303 });
  assert.equal(await redeem(["full", "honest"]), "paid");
});

/** The gateways that one call is sent to, in simulated time. */
async function askedBy(t: TestContext, urls: string[]): Promise<string[]> {
  const asked: string[] = [];
  const fetch = async (url: unknown) => (
    asked.push(String(url)),
    LIARS[String(url)]?.() ?? new Response()
  );
  const connection = { fetch, patienceMs: PATIENCE_MS, isOffline: () => false };
  void ask(connection, urls, { path: "", verify: utf8 }).catch(() => {});
  for (let ms = 0; ms <= PATIENCE_MS; ms += 50) t.mock.timers.tick((await turn(), 50));
  return asked;
}

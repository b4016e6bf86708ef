import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { NOTICES_INTERVAL_MS, TIMEOUT_MS, RETRY_MS_MIN } from "../core/limits.ts";
import { ask, utf8 } from "../core/net/http.ts";
import { Simulation, SOUND } from "./simulation.ts";

const LIARS: Record<string, () => Promise<Response>> = {
  busy: async () => new Response('{"retry_after_ms": 999999}', { status: 503 }),
  silent: () => new Promise(() => {}),
};

for (const liar of Object.keys(LIARS)) {
  test(`twenty ${liar} gateways do not hide an honest one, which is then asked first`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
    const urls = [...Array<string>(20).fill(liar), "honest"];
    const first = await call(t, urls);
    assert.equal(first.answer, "honest");
    assert.equal(first.asked.filter((url) => url === "honest").length, 1);
    assert.deepEqual(first.askedAfterAnswer, []);
    assert(first.isPrompt);
    const second = await call(t, urls);
    assert.deepEqual(second, {
      answer: "honest",
      asked: ["honest"],
      askedAfterAnswer: [],
      isPrompt: true,
    });
  });
}

test("lies that are slow to see through do not use up the honest gateway's time", async (t) => {
  const world = new Simulation(t);
  const urls = [...Array.from({ length: 20 }, (_, i) => `liar ${i}`), "honest"];
  const verify = (answer: Uint8Array) => {
    if (utf8(answer) === "honest") return true;
    t.mock.timers.setTime(Date.now() + TIMEOUT_MS / 10);
    throw new Error("a lie");
  };
  const fetch = async (url: unknown) => {
    await new Promise((resolve) => setTimeout(resolve, 100));
    return new Response(String(url));
  };
  const connection = { fetch, patienceMs: TIMEOUT_MS, isOffline: () => false };
  assert(await world.run(ask(connection, urls, { path: "", verify })));
  await assert.rejects(world.run(ask(connection, urls.slice(1), { path: "", verify })), {
    code: 721,
  });
});

/** How long a call takes that the mint works on for `workMs`, and how many gateways get it. */
async function farCall(world: Simulation, roundTripMs: number, workMs: number, livesMs: number) {
  const began = Date.now();
  let tries = 0;
  const fetch = async (url: unknown) => {
    const isProbe = String(url).endsWith("/ready");
    if (!isProbe) tries++;
    await new Promise((resolve) => setTimeout(resolve, roundTripMs + (isProbe ? 0 : workMs)));
    if (String(url).startsWith("first") && Date.now() - began >= livesMs) await LIARS["silent"]!();
    return new Response();
  };
  const connection = { fetch, patienceMs: TIMEOUT_MS, isOffline: () => false };
  const verify = () => Date.now() - began;
  const tookMs = await world.run(ask(connection, ["first", "second"], { path: "/submit", verify }));
  return { tookMs, tries };
}

test("a gateway that vanishes at any moment costs under a second", async (t) => {
  const world = new Simulation(t);
  for (let livesMs = 0; livesMs < 1100; livesMs += 100) {
    const { tookMs, tries } = await farCall(world, 80, 1100, livesMs);
    assert(tries === 2 && tookMs - livesMs - 1180 < 1000, `${livesMs}: ${tookMs}`);
  }
});

test("neither a slow mint nor a slow link has a call sent twice", async (t) => {
  const world = new Simulation(t);
  for (const roundTripMs of [10, 600, 1500])
    assert.equal((await farCall(world, roundTripMs, 1800 - roundTripMs, Infinity)).tries, 1);
});

/** The calls that one request makes, to gateways that treat each as `answer` says. */
async function callsTo(world: Simulation, answer: (url: string) => Promise<Response>) {
  const [began, calls] = [Date.now(), [] as { url: string; atMs: number }[]];
  const fetch = (url: unknown) => {
    calls.push({ url: String(url), atMs: Date.now() - began });
    return answer(String(url));
  };
  const connection = { fetch, patienceMs: TIMEOUT_MS, isOffline: () => false };
  const asked = ask(connection, ["0", "1", "2", "3"], { path: "/submit", verify: () => true });
  const isAnswered = await world.run(asked.catch(() => false));
  const submits = calls.filter(({ url }) => url.endsWith("/submit"));
  return { isAnswered, calls, submits, tookMs: Date.now() - began };
}

const after = (ms: number) =>
  new Promise<Response>((resolve) => setTimeout(() => resolve(new Response()), ms));

test("a wallet does not multiply its calls to gateways that are behind", async (t) => {
  const world = new Simulation(t);
  const { isAnswered, calls } = await callsTo(world, (url) =>
    after(url.endsWith("/ready") ? 1000 : 10_000),
  );
  assert(isAnswered && calls.length <= 3, JSON.stringify(calls));
});

test("gateways that are unevenly behind get a request once", async (t) => {
  const world = new Simulation(t);
  for (let delayMs = 1000; delayMs < 8000; delayMs += 500) {
    const { submits } = await callsTo(world, (url) =>
      after(delayMs * [1, 0.8, 0.9, 0.7][Number(url[0])]! + (url.endsWith("/ready") ? 0 : 1000)),
    );
    assert.equal(submits.length, 1, `${delayMs} ms`);
  }
});

test("a live gateway that swallows a request is passed over", async (t) => {
  const { isAnswered, submits, tookMs } = await callsTo(new Simulation(t), (url) =>
    url === "0/submit" ? LIARS["silent"]!() : after(100),
  );
  assert(isAnswered && submits.length === 2 && tookMs < 13_000);
});

test("repeats thin out after every kind of refusal, and are never far apart", async (t) => {
  const world = new Simulation(t);
  const busy = async () => new Response('{"retry_after_ms": 100}', { status: 503 });
  const closed = () => Promise.reject(new TypeError("the connection was reset"));
  for (const [refuse, callsMax] of [
    [busy, 12],
    [closed, 4 * 12],
  ] as const) {
    const { calls } = await callsTo(world, refuse);
    assert(calls.length <= callsMax, `${calls.length} calls`);
    const times = [...calls.map(({ atMs }) => atMs), TIMEOUT_MS];
    assert(
      times.slice(1).every((it, i) => it - times[i]! <= 8200),
      String(times),
    );
  }
});

test("a hidden page asks for no notices until it is shown again", async (t) => {
  const world = new Simulation(t);
  const [ada, page] = [await world.member(100n), { hidden: true }];
  await world.run(ada.wallet.resume());
  Object.assign(globalThis, { document: page });
  t.after(() => Reflect.deleteProperty(globalThis, "document"));
  const asked: string[] = [];
  ada.network = (it) => (asked.push(it.url), SOUND(it));
  await world.pass(NOTICES_INTERVAL_MS);
  await world.run(ada.wallet.resume());
  assert.equal(asked.length, 0);
  page.hidden = false;
  await world.run(ada.wallet.resume());
  assert(asked.some((url) => url.endsWith("/notices")));
});

test("a redemption is told of a backlog of payouts once no gateway is left to ask", async () => {
  const backlog = () => new Response('{"code": 303, "retry_after_ms": 1}', { status: 503 });
  const fetch = async (url: unknown) => (url === "full" ? backlog() : new Response("paid"));
  const connection = { fetch, patienceMs: TIMEOUT_MS, isOffline: () => false };
  const redeem = (urls: string[]) =>
    ask(connection, urls, { path: "", delays: [303], verify: utf8 });
  await assert.rejects(redeem(["full"]), { code: 303 });
  assert.equal(await redeem(["full", "honest"]), "paid");
});

/** One call in simulated time: its answer, whether that came at once, and whom it asked before and after. */
async function call(t: TestContext, urls: string[]) {
  const asked: string[] = [];
  const askedAfterAnswer: string[] = [];
  let answer: string | undefined;
  let [honestAskedMs, isPrompt] = [0, false];
  const fetch = async (url: unknown) => {
    (answer === undefined ? asked : askedAfterAnswer).push(String(url));
    if (url === "honest") honestAskedMs = Date.now();
    return LIARS[String(url)]?.() ?? new Response(String(url));
  };
  const connection = { fetch, patienceMs: TIMEOUT_MS, isOffline: () => false };
  ask(connection, urls, { path: "", verify: utf8 }).then(
    (text) => ([answer, isPrompt] = [text, Date.now() - honestAskedMs <= RETRY_MS_MIN]),
    () => {},
  );
  for (let ms = 0; ms <= TIMEOUT_MS; ms += 50) t.mock.timers.tick((await turn(), 50));
  return { answer, asked, askedAfterAnswer, isPrompt };
}

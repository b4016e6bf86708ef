import assert from "node:assert/strict";
import { test } from "node:test";
import { csvOf, matches, takingsOf, wholeDays } from "../app/books.ts";
import type { Wallet } from "../core/index.ts";
import { Simulation } from "./simulation.ts";

test("a stall's books have its takings, find its memos, and keep a formula as text", async (t) => {
  const world = new Simulation(t);
  const [ada, { wallet }] = [await world.member(5000n), await world.member(100n)];
  for (const [amount, memo] of [
    [1250n, "Café, large"],
    [40n, '=1+"1";=2'],
  ] as const) {
    const { token } = await world.run(ada.wallet.pay(wallet.request({ amount, memo })));
    await world.run(wallet.receive(token!));
  }
  await world.run(wallet.receive((await world.run(wallet.send(7n))).token!));
  await wallet.accept((await world.run(ada.wallet.send(9n))).token!);
  const history = await wallet.history();

  assert.deepEqual([...takingsOf(history).values()], [1290n]);
  const found = history.filter((it) => matches(it, "LARGE cafe"));
  assert.deepEqual(
    found.map(({ amount }) => amount),
    [1250n],
  );
  const file = csvOf(history, { code: "EUR", decimals: 2 });
  assert.match(file, /,"Received",done,12\.50,0\.00,12\.50,"Café, large",""\r\n/);
  assert.match(file, /,0\.40,"'=1\+""1"";'=2",""\r\n/);
  assert.match(file, /,"Sent",returned,0\.07,0\.00,-0\.07,/);
});

test("a day is loaded whole, however many operations it has", async () => {
  const noon = new Date(2027, 0, 8, 12).getTime();
  const timeOf = (number: number) => (number < 150 ? noon - 24 * 3600_000 : noon);
  const all = Array.from({ length: 400 }, (_, number) => ({ number, timeMs: timeOf(number) }));
  const history = async ({ before = all.length, count = 100 }) =>
    all.slice(Math.max(before - count, 0), before);
  const loaded = await wholeDays({ history } as unknown as Wallet, 100);
  assert.deepEqual(loaded, all.slice(100));
});

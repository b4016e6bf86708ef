// What people paste, and what programs pass.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { InviteText, MemoryStore, Wallet } from "../core/index.ts";
import { PASTED_CHARACTERS_MAX } from "../core/limits.ts";
import { connectionTo } from "../core/net/routes.ts";
import { findCode } from "../core/protocol/pasted.ts";
import { parseWords } from "../core/wallet/pasted.ts";
import { Simulation, without } from "./simulation.ts";

const FINDERS: Record<string, (text: string) => string> = {
  token: (text) => findCode(text, "hmtoken", "hmlocked"),
  invite: (text) => findCode(text, "hminvite"),
  payee: (text) => findCode(text, "hmpayee"),
  address: (text) => findCode(text, "hmaddr"),
  words: parseWords,
};
const CASES = JSON.parse(readFileSync("../docs/pasted-text.json", "utf8"));

for (const { name, want, text, found, error, names = "" } of CASES) {
  test(`pasted: ${name}`, () => {
    const find = () => FINDERS[want]!(text);
    if (found) assert.equal(find(), found);
    else assert.throws(find, { code: error, message: new RegExp(names, "i") });
  });
}

test("a list is found under a title of listed words, and words cut short are named", () => {
  const clean = "legal winner thank year wave sausage worth useful legal winner thank yellow";
  const words = clean.split(" ");
  for (const list of [words.map((it, i) => `${i + 1}. ${it}`), words.map((it) => `- ${it}`)])
    assert.equal(parseWords(`\nSeed phrase\n${list.join("\n")}`), clean);
  const stems = words.map((it) => it.slice(0, 4)).join(" ");
  assert.throws(() => parseWords(stems), { code: 719, message: /^Word 1 / });
});

test("a huge text is refused, whatever it is made of", () => {
  for (const piece of ["hmtoken1", "h ", "zoo ", "\n ", "hmtoken1q q q q q q q q ", "1"]) {
    for (const length of [PASTED_CHARACTERS_MAX / 8, 10 * PASTED_CHARACTERS_MAX]) {
      const text = piece.repeat(length / piece.length);
      assert.throws(() => FINDERS["token"]!(text), { name: "Problem" });
      assert.throws(() => parseWords(text), { name: "Problem" });
    }
  }
});

test("a value of the wrong type is refused before anything is written", async (t) => {
  const world = new Simulation(t);
  const ada = await world.member(1000n);
  const [{ wallet }, before] = [ada, await ada.purse()];
  const { address } = await wallet.overview();
  for (const wrong of [250, 2.5, NaN, "250", null, true, [250n], { number: "length" }] as never[]) {
    for (const call of [
      () => wallet.faucet(wrong),
      () => wallet.deposit(wrong),
      () => wallet.send(wrong),
      () => wallet.lock(wrong, address),
      () => wallet.lock(5n, wrong),
      () => wallet.redeem(wrong),
      () => wallet.redeem(5n, wrong),
      () => wallet.quote("send", wrong),
      () => wallet.accept(wrong),
      () => wallet.recover(wrong),
      () => wallet.restore([wrong]),
      () => wallet.restore([], wrong),
      () => wallet.takeBack(wrong ?? {}),
      () => Wallet.join(ada.disk, world.mint.invite, { ...ada.options(), words: wrong }),
    ])
      await assert.rejects(world.run<unknown>(call()), { name: "Problem", mayRepeat: true });
  }
  assert.deepEqual(await ada.purse(), before);
});

test("24 words restore a wallet that has a past, and make no new one", async (t) => {
  const world = new Simulation(t);
  const words = `${"abandon ".repeat(23)}art`;
  await assert.rejects(world.device(words), { code: 719, message: /never been used/ });
  const old = await world.member();
  await old.disk.write((purse) => ({ ...purse!, words }));
  const { wallet } = await old.start();
  await world.run(wallet.faucet(9n).then(() => wallet.deposit(9n)));
  const heir = await world.device(words);
  await world.run(heir.wallet.resume());
  assert.equal(await heir.spendable(), 9n);
});

test("other words replace an empty wallet if asked to, and never one with money", async (t) => {
  const world = new Simulation(t);
  const [words, hasty] = [await (await world.member(9n)).wallet.words(), await world.member()];
  const [rich, payer] = [await world.member(1n), await world.member(1n)];
  await world.run(payer.wallet.send(1n));
  const enter = (device: typeof hasty, replacesEmpty: boolean) =>
    Wallet.join(device.disk, world.mint.invite, { ...device.options(), words, replacesEmpty });
  await assert.rejects(enter(hasty, false), { code: 705 });
  for (const device of [rich, payer]) await assert.rejects(enter(device, true), { code: 705 });

  const saver = await world.member(9n);
  await world.run(saver.wallet.redeem(9n));
  await assert.rejects(enter(saver, true), { code: 705, message: /money at the reserve/ });
  saver.network = without(/reserve/);
  await assert.rejects(world.run(enter(saver, true)), { code: 721 });

  const wallet = await enter(hasty, true);
  await world.run(wallet.resume());
  const { balance, isBackedUp } = await wallet.overview();
  assert.deepEqual([balance.spendable, isBackedUp], [9n, true]);
  assert.deepEqual((await wallet.backup()).formerWords, []);
});

test("an invite whose gateway is no address, or a public one without TLS, is refused unasked", async () => {
  const fetch = () => assert.fail("it calls the gateway");
  for (const url of [
    "mint.example",
    "htps://mint.example",
    "http://mint.example",
    "http://10.0.0.1.example",
    "",
  ]) {
    const gateways = ["https://mint.example", url];
    const invite = InviteText.format({ fingerprint: "00".repeat(32), gateways, guardians: [] });
    await assert.rejects(Wallet.join(new MemoryStore(), invite, { fetch }), { code: 728 });
  }
});

test("a proxy in the environment is not passed over", (t) => {
  const usual = process.env;
  t.after(() => void (process.env = usual));
  process.env = { ALL_PROXY: "socks5h://proxy.example" };
  assert.throws(() => connectionTo(["https://mint.example"], {}), { message: /ALL_PROXY/ });
  assert.equal(connectionTo(["https://mint.example"], { fetch }).fetch, fetch);
});

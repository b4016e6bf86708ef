// A wallet follows what t operators have signed, and nothing else.

import assert from "node:assert/strict";
import { test } from "node:test";
import { InviteText, Wallet } from "../core/index.ts";
import { amendmentId, type Amendment } from "../core/protocol/amendments.ts";
import { repeated } from "./example.ts";
import { Device, SILENCE, Simulation, SOUND, without, type Network } from "./simulation.ts";

test("it turns to new addresses, in every tab and in its backup", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const tab = await phone.newTab();
  const first: Amendment = {
    previous: world.mint.federation.id,
    changes: [
      { kind: "addGateway", value: "http://public.example" },
      { kind: "addGateway", value: "https://third" },
      { kind: "removeGateway", value: "https://first/" },
    ],
  };
  const second: Amendment = {
    previous: amendmentId(first),
    changes: [{ kind: "moveReserve", value: "https://vault" }],
  };
  world.mint.links.push(world.mint.link(first), world.mint.link(second));
  await world.run(phone.wallet.checkOvertaken());
  const { invite } = await phone.wallet.backup();
  assert.deepEqual(InviteText.parse(invite).gateways, ["https://second", "https://third"]);

  phone.network = async ({ url, body }) =>
    /^(third|vault)/.test(url) ? world.mint.answer(url.replace("vault", "reserve"), body) : SILENCE;
  await world.run(tab.checkOvertaken().catch(() => {}));
  for (const wallet of [phone.wallet, tab, await phone.newTab()])
    assert.equal((await world.run(wallet.redeem(10n))).status, "done");
});

test("it takes no link that is short of signers, forged or of another chain", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const changes = [{ kind: "windDown", value: { notice: "Goodbye", successor: null } } as const];
  const amendment = { previous: world.mint.federation.id, changes };
  const forged = world.mint.link(amendment);
  forged[forged.length - 10]! ^= 1;
  for (const bad of [
    world.mint.link(amendment, [0, 1]),
    world.mint.link(amendment, [0, 1, 1]),
    world.mint.link({ previous: repeated("09"), changes }),
    forged,
  ]) {
    world.mint.links[0] = bad;
    await world.run(phone.wallet.checkOvertaken());
    assert.equal((await phone.wallet.overview()).windDown, undefined);
  }

  // The second gateway has the true one.
  world.mint.links[0] = world.mint.link(amendment);
  phone.network = async (call) => (call.url === "first/amendments/1" ? forged : SOUND(call));
  await assert.rejects(world.run(phone.wallet.deposit(5n)), { code: 608 });
  assert.equal((await phone.wallet.overview()).windDown?.notice, "Goodbye");
});

test("each call to a reserve that has moved finds it", async (t) => {
  const world = new Simulation(t);
  const member = await world.member(100n);
  const words = await member.wallet.words();
  const calls: ((wallet: Wallet) => Promise<unknown>)[] = [
    (it) => it.faucet(5n),
    (it) => it.reserveBalance(),
    (it) => it.quote("deposit", 5n),
    (it) => it.restore(),
  ];
  const devices = await Promise.all(calls.map(() => world.copyOf(member)));
  const changes = [{ kind: "moveReserve", value: "https://vault" } as const];
  world.mint.links.push(world.mint.link({ previous: world.mint.federation.id, changes }));
  const moved: Network = async ({ url, body }) =>
    url.startsWith("reserve") ? SILENCE : world.mint.answer(url.replace("vault", "reserve"), body);
  for (const [i, device] of devices.entries()) {
    device.network = moved;
    await world.run(calls[i]!(device.wallet));
  }
  assert.equal((await (await world.device(words)).purse()).links?.length, 1);
});

test("it believes only the reserve that has taken over", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const value = { identity: repeated("09"), url: "reserve" };
  const changes = [{ kind: "replaceReserve", value } as const];
  await world.run(phone.wallet.reserveBalance());
  world.mint.links.push(world.mint.link({ previous: world.mint.federation.id, changes }));
  await world.run(phone.wallet.checkOvertaken());
  await assert.rejects(world.run(phone.wallet.reserveBalance()), { code: 721 });

  const { identity } = world.mint.federation.charter.reserve;
  const previous = amendmentId({ previous: world.mint.federation.id, changes });
  const next = [{ kind: "replaceReserve", value: { ...value, identity } } as const];
  world.mint.links.push(world.mint.link({ previous, changes: next }));
  await world.run(phone.wallet.reserveBalance());
});

test("it reaches a fifth gateway when four are dead", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  const added = ["third", "fourth", "fifth"].map((name) => `https://${name}`);
  const changes = added.map((value) => ({ kind: "addGateway", value }) as const);
  world.mint.links.push(world.mint.link({ previous: world.mint.federation.id, changes }));
  await world.run(phone.wallet.checkOvertaken());
  phone.network = without(/^(first|second|third|fourth)/);
  assert.equal((await world.run(phone.wallet.redeem(10n))).status, "done");
});

for (const look of ["checkOvertaken", "resume"] as const)
  test(`${look} finds an amendment that the first gateway withholds`, async (t) => {
    const world = new Simulation(t);
    const phone = await world.member();
    const changes = [{ kind: "windDown", value: { notice: "Goodbye", successor: null } } as const];
    world.mint.links.push(world.mint.link({ previous: world.mint.federation.id, changes }));
    phone.network = without(/./);
    await world.run(phone.wallet.resume());
    phone.network = async (call) =>
      call.url === "first/amendments/1" ? new Uint8Array() : SOUND(call);
    await world.run(phone.wallet[look]());
    assert.equal((await phone.wallet.overview()).windDown?.notice, "Goodbye");
  });

test("the other gateways are asked once an hour, and by no payment", async (t) => {
  const world = new Simulation(t);
  const phone = await world.member(100n);
  let calls = 0;
  phone.network = (call) => ((calls += +call.url.startsWith("second")), SOUND(call));
  await world.run(phone.wallet.redeem(10n));
  assert.equal(calls, 0);
  for (const expected of [1, 1, 2]) {
    await world.run(phone.wallet.resume());
    assert.equal(calls, expected);
    t.mock.timers.tick(40 * 60_000);
  }
});

test("an invite and a file with the override of an earlier release are taken", async (t) => {
  const world = new Simulation(t);
  const { charter } = world.mint.federation;
  const amended = { ...charter.guardians[0]!, url: "https://amended" };
  const phone = new Device(world);
  phone.network = async (call) => {
    if (!call.url.endsWith("/federation")) return SOUND(call);
    const file = JSON.parse(new TextDecoder().decode(call.deliver())) as object;
    return new TextEncoder().encode(JSON.stringify({ ...file, former: [amended, amended] }));
  };
  const guardians = [...charter.guardians, amended].map(({ url }) => url);
  const invite = InviteText.format({ ...InviteText.parse(world.mint.invite), guardians });
  const wallet = await world.run(Wallet.join(phone.disk, invite, phone.options()));
  const printed = InviteText.parse((await wallet.backup()).invite).guardians;
  assert.deepEqual(printed, guardians.slice(0, -1));
  assert.ok(await wallet.uses(invite));
});

test("a page on HTTPS says that its browser blocks a reserve without it", async (t) => {
  const world = new Simulation(t);
  Object.assign(globalThis, { location: new URL("https://wallet.example") });
  t.after(() => Reflect.deleteProperty(globalThis, "location"));
  const phone = await world.member();
  assert.equal((await phone.wallet.overview()).blocked, undefined);
  const changes = [{ kind: "moveReserve", value: "http://vault.example" } as const];
  world.mint.links.push(world.mint.link({ previous: world.mint.federation.id, changes }));
  await world.run(phone.wallet.checkOvertaken());
  const message = /vault.example is not encrypted/;
  assert.match((await phone.wallet.overview()).blocked!, message);
  phone.network = () => SILENCE;
  await assert.rejects(world.run(phone.wallet.reserveBalance()), { code: 721, message });
});

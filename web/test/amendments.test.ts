// A wallet follows what t operators have signed, and nothing else.

import assert from "node:assert/strict";
import { test } from "node:test";
import { InviteText } from "../core/index.ts";
import { amendmentId, type Amendment } from "../core/protocol/amendments.ts";
import { repeated } from "./example.ts";
import { SILENCE, Simulation, SOUND } from "./simulation.ts";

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

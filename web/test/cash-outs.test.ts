// A reserve that is restored may have lost an enrolment, and then does not know whom to pay.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Enrolled, Enrolment } from "../core/net/reserve.ts";
import { hash, sign } from "../core/protocol/signing.ts";
import { repeated } from "./example.ts";
import { json } from "./memory-mint.ts";
import { SILENCE, Simulation, SOUND, type Network } from "./simulation.ts";

const PAYEE = { iban: "DE89370400440532013000", name: "Ada" };

/** A network whose reserve has members, and adds each payee that is enrolled to `names`. */
function enrolling(names: string[]): Network {
  return async (call) => {
    if (call.url !== "reserve/members") return SOUND(call);
    const asked = JSON.parse(call.body as string).statement;
    names.push(asked.payee.name);
    const statement = {
      enrolment: hash("reserve/enrolment", Enrolment.write(asked)),
      reference: "RF00",
      counter: repeated("0c"),
      bank: null,
      step: 1n,
      cash_out: { account: repeated("0b"), payee: PAYEE },
      objection: null,
    };
    const digest = hash("reserve/enrolled", Enrolled.write(statement));
    return json({ statement, signature: sign(repeated("05"), digest) });
  };
}

test("a wallet that finishes or checks a cash-out enrols its payee again", async (t) => {
  const [world, names] = [new Simulation(t), [] as string[]];
  const [ada, network] = [await world.member(100n), enrolling(names)];
  ada.network = (call) => (call.url.endsWith("/submit") ? SILENCE : network(call));
  const { cashOut } = await world.run(ada.wallet.enrol(PAYEE));
  const begun = await world.run(ada.wallet.redeem(30n, cashOut));
  assert.deepEqual([begun.progress, names.splice(0)], ["pending", ["Ada"]]);

  (await ada.start()).network = network;
  assert.equal((await world.run(ada.wallet.finish(begun))).progress, "done");
  assert.deepEqual(names.splice(0), ["Ada"]);
  await world.run(ada.wallet.checkOvertaken());
  assert.deepEqual(names, ["Ada"]);
});

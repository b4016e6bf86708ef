// Phones whose money another device has taken.

import assert from "node:assert/strict";
import { UNANSWERED, type Device, type Simulation } from "./simulation.ts";

/** A phone that shows 100, which a restore on a laptop has taken. */
export async function overtaken(world: Simulation): Promise<Device> {
  const phone = await world.member(100n);
  await world.run((await world.device(await phone.wallet.words())).wallet.resume());
  return phone;
}

/** A phone that shows 100, which an exact copy has redeemed. That files no notice. */
export async function spentByCopy(world: Simulation): Promise<Device> {
  const phone = await world.member(100n);
  await world.run((await world.copyOf(phone)).wallet.redeem(100n));
  return phone;
}

/**
 * A phone has had no answer for a token of 100, and a restore on a laptop has taken the new notes.
 * Returns the phone, its payer, and the request whose answer was lost.
 */
export async function overtakenInFlight(world: Simulation): Promise<[Device, Device, string]> {
  const [phone, payer] = [await world.member(), await world.member(1000n)];
  const { token } = await world.run(payer.wallet.send(100n));
  let lost = "";
  phone.network = (call) => {
    if (call.body) lost = (call.body as Uint8Array).join();
    return UNANSWERED(call);
  };
  assert.equal((await world.run(phone.wallet.receive(token!))).status, "pending");
  const laptop = await world.device(await phone.wallet.words());
  await world.run(laptop.wallet.resume());
  assert.equal(await laptop.spendable(), 100n);
  return [phone, payer, lost];
}

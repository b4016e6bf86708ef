// The last step of a redemption. Guardians deliver the receipts too, but the wallet wants the reserve's word.

import { believe, Code, ignoreSilence } from "../errors.ts";
import { LEAP_POSITIONS } from "../limits.ts";
import type { Hex } from "../protocol/borsh.ts";
import { notesIn } from "../protocol/request.ts";
import type { Context } from "./context.ts";
import { fail } from "./endings.ts";
import { moveTo, paidOut, type Operation } from "./operation.ts";
import { markSeen, operationAt, operationsBetween } from "./past.ts";
import { gather } from "./pile.ts";
import type { Consequence } from "./steps.ts";

/** The reserve pays no request that the mint has given up in a loss. That very request is then made again. */
export async function deliver(
  { reserve, gateways, mint, store }: Context,
  { receipts, unpaid }: Operation,
): Promise<Consequence> {
  const { losses = 0 } = await store.read();
  for (const [part, receipt] of receipts.entries()) {
    const { id, position } = receipt.fact;
    const request = position / LEAP_POSITIONS < losses ? unpaid?.[id] : undefined;
    if (await reserve.impatient.payOut(mint.id, receipt, !!request)) continue;
    // The wallet has the change already.
    const outcome = await gateways.submit(request!, async () => []);
    if ("receipt" in outcome) {
      believe(outcome.receipt.fact.position > position, "it is not paid");
      return (_, it) => (it.receipts[part] = outcome.receipt);
    }
    return (purse, it) => {
      // A restore collects only notes that the wallet does not know.
      const inputs = it.receipts
        .splice(part)
        .flatMap(({ fact }) => notesIn(unpaid![fact.id]!.inputs));
      markSeen(
        purse,
        inputs.map(({ serial }) => serial),
        false,
      );
      delete it.unpaid;
      it.lost = it.amount - paidOut(it);
      fail(purse, it, outcome.conflict, GIVEN_UP);
    };
  }
  return (_, it) => {
    delete it.unpaid;
    moveTo(it, { status: "done" });
  };
}

/**
 * Ends the redemptions that are not `filed` or paid, and whose requests an earlier release did not keep. Their
 * notes are among the `unspent` ones that the wallet no longer has. It forgets those, so that a search collects them.
 */
export async function endGivenUp(
  { reserve, mint, store }: Context,
  filed: Set<Hex>,
  unspent: Hex[],
): Promise<void> {
  const { losses = 0, operations } = await store.read();
  for (const { number, receipts, unpaid } of operations.filter((it) => it.step === "delivering")) {
    const lost = new Set<Hex>();
    for (const receipt of receipts) {
      const { id, position } = receipt.fact;
      if (position / LEAP_POSITIONS >= losses || unpaid?.[id] || filed.has(id)) continue;
      const isPaid = await reserve.impatient.payOut(mint.id, receipt, true).catch(ignoreSilence);
      if (isPaid === false) lost.add(id);
    }
    if (lost.size === 0) continue;
    await store.update((purse) => {
      const redemption = operationAt(purse, number);
      if (redemption.status !== "pending") return;
      const dropped = new Set(unspent);
      for (const { serial } of gather(purse).notes) dropped.delete(serial);
      for (const { notes, padding = [] } of operationsBetween(purse, 0))
        for (const { serial } of [...notes, ...padding]) dropped.delete(serial);
      markSeen(purse, dropped, false);
      redemption.revision++;
      redemption.receipts = redemption.receipts.filter(({ fact }) => !lost.has(fact.id));
      redemption.lost = redemption.amount - paidOut(redemption);
      fail(purse, redemption, Code.givenUp, TAKEN_BACK);
    });
  }
}

const TAKEN_BACK =
  "The mint lost its record of this redemption. The restore takes back what is not spent.";

const GIVEN_UP =
  "The mint lost its record of this redemption, and refuses it now. Restore the wallet to get back what is not spent.";

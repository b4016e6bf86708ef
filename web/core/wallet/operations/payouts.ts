// The last step of a redemption. Guardians deliver the receipts too, but the wallet wants the reserve's word.

import { believe, Code } from "../../errors.ts";
import { ACCEPTED_LOSS_POSITIONS } from "../../limits.ts";
import { notesIn } from "../../protocol/request.ts";
import type { Context } from "../context.ts";
import { enrolAgain } from "./bank.ts";
import { fail } from "./endings.ts";
import { moveTo, paidOut, type Operation } from "../operation.ts";
import { markSeen } from "../store/past.ts";
import type { Consequence } from "./finish.ts";
import { leaveHints } from "./hints.ts";
import { namesLostKeyset } from "./void-notes.ts";

/** The reserve pays no request that the mint has given up in a loss. That very request is then made again. */
export async function deliver(
  context: Context,
  { receipts, unpaid, payout }: Operation,
): Promise<Consequence> {
  const { reserve, gateways, mint, store } = context;
  const { losses = 0 } = await store.read();
  for (const [part, receipt] of receipts.entries()) {
    const { id, position } = receipt.fact;
    const request = position / ACCEPTED_LOSS_POSITIONS < losses ? unpaid?.[id] : undefined;
    if (await reserve.impatient.payOut(mint.id, receipt, !!request)) continue;
    // The wallet has the change already.
    const outcome = namesLostKeyset(mint, request!)
      ? { conflict: Code.unknownKeyset }
      : await gateways.submit(request!, async () => []);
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
  await leaveHints(context, receipts);
  const markWaiting = await enrolAgain(context, payout!.account);
  return (purse, it) => {
    markWaiting(purse);
    delete it.unpaid;
    moveTo(it, { status: "done" });
  };
}

const GIVEN_UP =
  "The mint lost its record of this redemption, and refuses it now. Restore the wallet to get back what is not spent.";

// Taking back a redemption that a loss gave up, and whose request an earlier release did not keep.
//
// Its notes are unspent again, but the wallet has had its change too, and has since reissued or spent
// that. So the balance may grow by only the amount that was not paid, and the other notes are dropped.

import { Code, ignoreSilence } from "../../errors.ts";
import { ACCEPTED_LOSS_POSITIONS } from "../../limits.ts";
import type { Hex } from "../../protocol/borsh.ts";
import { worth } from "../../protocol/notes.ts";
import { notesIn } from "../../protocol/request.ts";
import { ascending, upTo } from "../plan/change.ts";
import type { Context } from "../context.ts";
import { fail } from "./endings.ts";
import { paidOut, type Operation } from "../operation.ts";
import { operationAt, operationsBetween, unseen } from "../store/past.ts";
import { gather } from "../store/pile.ts";
import { without } from "../plan/choose.ts";
import { at, begin, type Held } from "../store/purse.ts";
import { collectAll, type Filed } from "./search.ts";
import type { Consequence } from "./finish.ts";

/** Adds what was not paid to the restore's own notes. If no notes make just that sum, a sequel cuts one. */
export async function findGivenUp(context: Context, filed: Filed[]): Promise<Consequence> {
  const redemptions = await withoutVoidReceipts(context, new Set(filed.map(({ id }) => id)));
  const revived = redemptions.length > 0 ? await revivedNotes(context, filed) : [];
  return (purse, restore) => {
    let spare = revived;
    for (const { number, revision, receipts, amount } of redemptions) {
      const [redemption, unpaid] = [operationAt(purse, number), amount - paidOut({ receipts })];
      if (redemption.revision !== revision) continue;
      const back = unpaid < worth(spare) ? unpaid : worth(spare);
      const [all, due] = [[...spare, ...restore.notes], worth(restore.notes) + back];
      const kept = upTo(all, due);
      const rest = due - worth(kept);
      [restore.notes, spare] = [kept, ascending(without(all, kept))];
      restore.known = (restore.known ?? 0n) + back - rest;
      if (rest > 0n) {
        const cut = { amount: rest, known: rest, notes: spare.splice(0, 1), isCut: true };
        begin(purse, { kind: "restore", ...at("reissuing"), ...cut, sequelOf: restore.number });
      }
      const ids = new Set(receipts.map(({ fact }) => fact.id));
      const voidReceipts = redemption.receipts.filter(({ fact }) => !ids.has(fact.id));
      const lost = unpaid - back;
      Object.assign(
        redemption,
        { revision: revision + 1, receipts, lost },
        lost > 0n && { voidReceipts },
      );
      fail(purse, redemption, Code.givenUp, lost > 0n ? `${TAKEN_BACK} ${NOT_FOUND}` : TAKEN_BACK);
    }
  };
}

/** The redemptions that have a request which is not `filed`, and which the reserve says it has not paid. */
async function withoutVoidReceipts(context: Context, filed: Set<Hex>): Promise<Operation[]> {
  const { reserve, mint, store } = context;
  const [{ losses = 0, operations }, found] = [await store.read(), [] as Operation[]];
  for (const redemption of operations.filter(({ step }) => step === "delivering")) {
    const lost = [];
    for (const receipt of redemption.receipts) {
      const { id, position } = receipt.fact;
      if (position / ACCEPTED_LOSS_POSITIONS >= losses || redemption.unpaid?.[id] || filed.has(id))
        continue;
      const isPaid = await reserve.impatient.payOut(mint.id, receipt, true).catch(ignoreSilence);
      if (isPaid === false) lost.push(receipt);
    }
    if (lost.length > 0)
      found.push({ ...redemption, receipts: without(redemption.receipts, lost) });
  }
  return found;
}

/** The unspent notes that the wallet has had, and has dropped. It no longer knows which a redemption handed in. */
async function revivedNotes(context: Context, filed: Filed[]): Promise<Held[]> {
  const all = filed.flatMap(({ serials }) => serials);
  const dropped = await context.store.look((purse) => {
    const aside = operationsBetween(purse, 0).flatMap(({ notes, padding = [], unpaid = {} }) => [
      ...notes,
      ...padding,
      // Those requests will be made again.
      ...Object.values(unpaid).flatMap(({ inputs }) => notesIn(inputs)),
    ]);
    const held = new Set([...gather(purse).notes, ...aside].map(({ serial }) => serial));
    const strange = unseen(purse, all);
    return new Set(all.filter((serial) => !held.has(serial) && !strange.has(serial)));
  });
  for (const serial of await context.gateways.spent([...dropped])) dropped.delete(serial);
  const isRevived = (serial: Hex) => dropped.has(serial);
  const records = filed.filter(({ serials }) => serials.some(isRevived));
  const found = await collectAll(context, records, new Map(), [undefined], isRevived);
  return found.flatMap((it) => (it.kind === "own" ? it.notes : []));
}

const TAKEN_BACK =
  "The mint lost its record of this redemption. A restore took back what it could find.";
const NOT_FOUND =
  "The rest may have come in a token whose record is lost too. If you or its payer still have that, a wallet with new words can take it. Otherwise show the mint's operators the receipt that they signed.";

// What a wallet does when the mint has given up a part of its ledger. See "After an accepted loss" in `docs/wallet.md`.

import { ACCEPTED_LOSS_POSITIONS } from "../../limits.ts";
import { worth } from "../../protocol/notes.ts";
import { drawSeries, seriesOf } from "../operations/counters.ts";
import { bySerial } from "../operations/offers.ts";
import { gather } from "../store/pile.ts";
import { at, begin, holdsNothing, type Purse } from "../store/purse.ts";

export function showsNewLoss({ losses = 0 }: Purse, position: bigint): boolean {
  return position / ACCEPTED_LOSS_POSITIONS > losses;
}

/**
 * The lost part may have held the records that lead a restore to this wallet's later ones, and notices that
 * it has counted. So it moves its money to a new series, and reads the notices again.
 */
export function noticeLoss(purse: Purse, position: bigint): void {
  if (!showsNewLoss(purse, position)) return;
  purse.losses = Number(position / ACCEPTED_LOSS_POSITIONS);
  purse.notices.read = 0;
  const series = seriesOf(purse.nextCounter);
  // A wallet that has had no receipt counts on no record.
  if (seriesOf(purse.filedCounter) < series) return;
  Object.assign(purse, drawSeries(new Set([series])));
  if (holdsNothing(purse) || purse.isKeysetClosed) return;
  delete purse.restoreFeeLeft;
  for (const operation of purse.operations)
    if (operation.draft || operation.step === "spending") operation.isShared = true;
  const notes = bySerial(gather(purse).notes.splice(0));
  const reissue = { amount: worth(notes), known: worth(notes), notes, followsLoss: true };
  if (notes.length > 0) begin(purse, { kind: "restore", ...at("reissuing"), ...reissue });
}

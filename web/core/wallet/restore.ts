// Finding a wallet's money from its 12 words. The steps are those of "Restoring" in `docs/wallet.md`.

import { RESTORE_GAP_TAGS, SERIES_COUNT, SERIES_LENGTH } from "../limits.ts";
import type { Transfer } from "../net/reserve.ts";
import type { Hex } from "../protocol/borsh.ts";
import type { Payee } from "../protocol/locks.ts";
import { worth } from "../protocol/notes.ts";
import { inputsDigest, requestId } from "../protocol/request.ts";
import { publicKey, publicKeys } from "../protocol/signing.ts";
import { drawSeries, seriesOf } from "./counters.ts";
import { Outputs, serialsOf, type Outline } from "./outputs.ts";
import { admit, begin, newSalt, type Held, type Purse } from "./purse.ts";
import { depositOf, type Context } from "./steps.ts";
import { existing, update } from "./store.ts";
import { handOver } from "./tokens.ts";

/** This purse may be a backup, which has forgotten tokens that its address accepted. */
export function beginRestore(purse: Purse): void {
  Object.assign(purse, { salt: newSalt(), isRestoring: true });
}

/**
 * Leaves what it finds as pending operations, which reissue the notes and claim the deposits.
 * Tokens that were locked to one of the `payees` come back as unclaimed payments.
 */
export async function search(context: Context, payees: Payee[]): Promise<void> {
  const { store, secrets, gateways, mint } = context;
  const filed = await findRecords(context);
  const serials = await Promise.all(filed.map((outline) => serialsOf(secrets, outline)));
  const spent = await gateways.spent(serials.flat());
  const { seen } = existing(await store.read());
  const isMissing = (serial: Hex) => !spent.has(serial) && !seen.has(serial);

  const found: Held[] = [];
  const locked: { payee: Payee; notes: Held[] }[] = [];
  for (const outline of filed.filter((_, i) => serials[i]!.some(isMissing))) {
    const notes = await collect(context, outline.id, new Outputs(secrets, outline), isMissing);
    found.push(...(notes ?? []));
    for (const payee of notes ? [] : payees) {
      const notes = await collect(context, outline.id, new Outputs(secrets, outline, payee));
      if (notes && (await gateways.spent(notes.map(({ serial }) => serial))).size === 0)
        locked.push({ payee, notes });
    }
  }
  const deposits = await unclaimedDeposits(context, filed);

  await update(store, (purse) => {
    // Even a wallet that is in use moves on: this purse may be a copy.
    Object.assign(purse, drawSeries(new Set(filed.map(({ counter }) => seriesOf(counter)))));
    purse.notes = purse.notes.filter(({ serial }) => !spent.has(serial));
    const notes = admit(purse, found);
    if (notes.length > 0) begin(purse, { kind: "restore", amount: worth(notes), notes });
    for (const transfer of deposits) {
      if (!isBeingClaimed(purse, transfer))
        begin(purse, { kind: "deposit", amount: transfer.amount, transfer });
    }
    for (const { payee, notes } of locked) {
      const payment = handOver(mint, notes, payee);
      if (purse.operations.some(({ token }) => token === payment.token)) continue;
      begin(purse, { kind: "lock", amount: worth(notes), payee, ...payment });
    }
    purse.isRestoring = false;
  });
}

async function findRecords({ secrets, gateways }: Context) {
  const filed: (Outline & { id: Hex })[] = [];
  const span = (from: number, to: number) => Array.from({ length: to - from }, (_, i) => from + i);
  // No tag is shown before it must be: the guardians will know it when it is used.
  let counters = [
    ...span(0, RESTORE_GAP_TAGS),
    ...span(1, SERIES_COUNT).map((it) => it * SERIES_LENGTH),
  ];
  while (counters.length > 0) {
    const records = await gateways.records(await publicKeys(counters.map((it) => secrets.tag(it))));
    const [asked, hits] = [new Map<number, number>(), new Map<number, number>()];
    for (const [i, counter] of counters.entries()) {
      asked.set(seriesOf(counter), counter);
      const record = records[i];
      if (!record) continue;
      hits.set(seriesOf(counter), counter);
      filed.push({ counter, ...record, ...record.acceptance });
    }
    counters = [...hits].flatMap(([series, last]) =>
      span(asked.get(series)! + 1, last + 1 + RESTORE_GAP_TAGS),
    );
  }
  return filed;
}

/** Returns nothing if these were not the outputs of the request `id`. */
async function collect(
  { gateways, mint }: Context,
  id: Hex,
  outputs: Outputs,
  isWanted?: (serial: Hex) => boolean,
) {
  const summary = outputs.summary();
  if (requestId(mint.id, summary) !== id) return undefined;
  return (await gateways.collect(summary, (signatures) => outputs.open(mint, signatures, isWanted)))
    .notes;
}

async function unclaimedDeposits(
  { reserve, secrets, mint }: Context,
  filed: Outline[],
): Promise<Transfer[]> {
  const claimed = new Set(filed.map((outline) => outline.inputsDigest));
  return (await reserve.transfersFrom(publicKey(secrets.account()))).filter((transfer) => {
    if (transfer.to !== mint.id || !transfer.claim || transfer.amount <= 2n * mint.noteFee)
      return false;
    const digest = inputsDigest({
      kind: "deposit",
      value: { fact: depositOf(reserve, transfer), attestations: [] },
    });
    return !claimed.has(digest) && transfer.claim === publicKey(secrets.claim(transfer.nonce));
  });
}

function isBeingClaimed(purse: Purse, { nonce }: Transfer): boolean {
  return purse.operations.some(({ transfer }) => transfer?.nonce === nonce);
}

// Notes of a keyset that a signed restart has lost. See "Lost links" in `docs/amendments.md`.
//
// No note is stored without its keyset, so one whose keyset the mint lacks is void.

import { Code } from "../../errors.ts";
import type { Hex } from "../../protocol/borsh.ts";
import type { Federation } from "../../protocol/federation.ts";
import { worth } from "../../protocol/notes.ts";
import { notesIn, type Request } from "../../protocol/request.ts";
import type { Context } from "../context.ts";
import { conclude, fail } from "./endings.ts";
import { release } from "./offers.ts";
import type { Operation } from "../operation.ts";
import { markSeen } from "../store/past.ts";
import { gather } from "../store/pile.ts";
import { without } from "../plan/choose.ts";
import { begin, withdraw, type Held, type Purse } from "../store/purse.ts";
import type { Consequence } from "./finish.ts";

const KEYS_LOST = "The mint has lost the keys of some of this money, which is therefore void.";

/** Takes the void notes out of the balance. */
export function dropVoidNotes(mint: Federation, purse: Purse): void {
  writeOffVoid(purse, withdraw(purse, voidAmong(mint, gather(purse).notes)));
}

/** The step of an operation that has void notes, if it has. No request with one can have been accepted. */
export function meetVoidNotes(mint: Federation, before: Operation): Consequence | undefined {
  if (voidAmong(mint, heldBy(before)).length === 0) return undefined;
  return (purse, operation) => {
    const [gone, padding] = [voidAmong(mint, heldBy(operation)), operation.padding ?? []];
    const own = voidAmong(mint, operation.notes);
    operation.notes = without(operation.notes, gone);
    delete operation.padding;
    delete operation.draft;
    release(mint, purse, operation, without(padding, gone));
    writeOffVoid(purse, gone);
    if (operation.step === "spending" || operation.step === "signing") {
      release(mint, purse, operation, operation.notes.splice(0));
      fail(purse, operation, Code.unknownKeyset, KEYS_LOST);
    } else if (operation.step === "searching") operation.known = operation.known! - worth(own);
    else if (operation.followsLoss) {
      operation.known = operation.amount -= worth(own);
      conclude(purse, operation);
    } else if (own.length > 0 && operation.notes.length + operation.receipts.length === 0)
      fail(purse, operation, Code.unknownKeyset, KEYS_LOST);
    else conclude(purse, operation);
  };
}

/**
 * The requests that made void notes are lost, so the notes that they spent are unspent again. This lets a
 * restore find those among `unspent`.
 */
export async function forgetLostSpends({ store }: Context, unspent: Hex[]): Promise<void> {
  let hasHadVoidNotes = false;
  for await (const { kind } of store.scan()) hasHadVoidNotes ||= kind === "void";
  if (!hasHadVoidNotes) return;
  await store.update((purse) => {
    const redeemed = purse.operations.flatMap(({ unpaid = {} }) => Object.values(unpaid));
    const notes = [
      ...gather(purse).notes,
      ...purse.operations.flatMap(heldBy),
      ...redeemed.flatMap(({ inputs }) => notesIn(inputs)),
    ];
    const held = new Set(notes.map(({ serial }) => serial));
    const spentHere = unspent.filter((serial) => !held.has(serial));
    markSeen(purse, spentHere, false);
  });
}

export function namesLostKeyset({ keysets }: Federation, { inputs, terms }: Request): boolean {
  return [terms, ...notesIn(inputs)].some(({ keyset }) => !keysets.has(keyset));
}

function heldBy({ notes, padding = [] }: Operation): Held[] {
  return [...notes, ...padding];
}

function voidAmong({ keysets }: Federation, notes: Held[]): Held[] {
  return notes.filter(({ keyset }) => !keysets.has(keyset));
}

function writeOffVoid(purse: Purse, notes: Held[]): void {
  if (notes.length > 0) begin(purse, { kind: "void", status: "done", amount: worth(notes) });
}

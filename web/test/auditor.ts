// Holds what the devices of one member show against the ledger of a `MemoryMint`.

import assert from "node:assert/strict";
import { isWorthShowing, wordingOf } from "../app/outcomes.ts";
import { paidOut, worth, type Operation, type Purse } from "../core/index.ts";
import type { Hex } from "../core/protocol/borsh.ts";
import { isPayment } from "../core/wallet/operation.ts";
import { balanceOf } from "../core/wallet/store/purse.ts";
import type { MemoryMint } from "./memory-mint.ts";
import type { Device } from "./simulation.ts";

const PAYMENTS: Operation["kind"][] = ["deposit", "send", "lock", "redeem"];

export class Auditor {
  /** For each serial, the one device that has counted it as spendable. */
  readonly #owners = new Map<Hex, Device>();
  /** Those that a token has ever held. */
  readonly #handedOver = new Set<Hex>();
  /** For each receipt's request, the operation that shows it. */
  readonly #claims = new Map<Hex, string>();
  /** The serials that each operation began with. */
  readonly #inputs = new Map<string, Hex[]>();
  /** The serials that each payment's token had. */
  readonly #tokens = new Map<string, Hex[]>();
  readonly #searches = new Set<string>();
  /** For each device, names for its operations that no other has, unless it is a copy. */
  readonly #names = new Map<Device, (string | undefined)[]>();
  readonly #endings = new Map<Device, string[]>();
  /** Whether each redemption and lock was made, as the first copy said in which it ended. */
  readonly #outcomes = new Map<string, boolean>();
  /** For each device, the calls to pay that have not thrown, and the payments that it had to begin with. */
  readonly #calls = new Map<Device, number>();

  constructor(private readonly mint: MemoryMint) {}

  noteCopy(original: Device, copy: Device, { operations }: Purse): void {
    const names = this.#names.get(original)!.slice(0, operations.length);
    // Each copy makes a search of its own.
    const own = operations.map(({ step }, i) => (step === "searching" ? undefined : names[i]));
    this.#names.set(copy, own);
  }

  /** A call that throws must leave no payment, then or later. */
  notePayment(device: Device) {
    const count = (by: number) => void this.#calls.set(device, this.#calls.get(device)! + by);
    count(1);
    return { threw: () => count(-1) };
  }

  /** What must hold at every moment. */
  audit(device: Device, purse: Purse, isNew = false): void {
    const { notes, operations } = purse;
    const aside = operations.flatMap(({ notes, padding = [] }) => [...notes, ...padding]);
    const all = [...notes, ...aside].map(({ serial }) => serial);
    assert.equal(new Set(all).size, all.length, "a note is counted twice");

    for (const { status, serials = [] } of operations)
      if (status === "unclaimed") serials.forEach((it) => this.#handedOver.add(it));
    for (const { serial, denomination } of notes) {
      assert.equal(this.mint.issued.get(serial)?.denomination, denomination);
      // What the mint can neither reissue nor pay joins a balance, though others know it.
      if (this.mint.unpaid.has(serial)) continue;
      assert((this.#owners.get(serial) ?? device) === device, "two balances have held one note");
      this.#owners.set(serial, device);
      assert(!this.#handedOver.has(serial), "a token holds a note of the balance");
    }

    const asked = operations.filter((it) => PAYMENTS.includes(it.kind) && !isFound(it));
    if (isNew) this.#calls.set(device, asked.length);
    assert(asked.length <= this.#calls.get(device)!, "a call has thrown, and yet it pays");

    const [endings, names] = [this.#endings.get(device) ?? [], this.#names.get(device) ?? []];
    this.#endings.set(device, endings);
    this.#names.set(device, names);
    for (const operation of operations) {
      const { number, status } = operation;
      assert.equal(endings[number] ?? status, status, "an operation has ended twice");
      if (status !== "pending" && status !== "unclaimed") endings[number] = status;
      this.#auditOperation(operation, (names[number] ??= `${number} (${this.#inputs.size})`));
    }
  }

  /** A copy that was not restored shares its balance, but must be right about its payments. */
  auditTwin(original: Device, payments: Operation[]): void {
    for (const it of payments) this.#auditOperation(it, this.#names.get(original)![it.number]!);
  }

  /** What must hold once a device has carried on with everything, and has read the restore notices. */
  auditAtRest(purse: Purse): void {
    const { spendable, ...others } = balanceOf(purse);
    assert.deepEqual(others, { pending: 0n, locked: 0n, unconfirmed: 0n });
    assert(!purse.operations.some(({ status }) => status === "pending"), "something is stuck");
    const { spent, unpaid } = this.mint;
    const own = purse.notes.filter(({ serial }) => !unpaid.has(serial));
    assert(!own.some(({ serial }) => spent.has(serial)), "a note is spent");
    const shown = purse.operations.filter(isWorthShowing);
    const lines = shown.map((it) => wordingOf(it).change);
    const sum = lines.reduce((sum, change) => sum + change, 0n);
    assert.equal(sum, spendable, "the history does not add up to the balance");
  }

  #auditOperation(operation: Operation, name: string): void {
    const { kind, status, amount, lost, receipts, payout, transfer, serials = [] } = operation;
    const { spent } = this.mint;
    const ids = receipts.map(({ fact }) => fact.id);
    for (const id of transfer ? [] : ids) {
      assert.equal(this.#claims.get(id) ?? name, name, "one request has paid two operations");
      this.#claims.set(id, name);
    }
    // A restore has all of its notes only once it has searched.
    if (!this.#inputs.has(name) || this.#searches.delete(name))
      this.#inputs.set(
        name,
        operation.notes.map(({ serial }) => serial),
      );
    if (operation.step === "searching") this.#searches.add(name);
    const worthIf = (isCounted: (serial: Hex) => boolean) =>
      worth(
        this.#inputs
          .get(name)!
          .filter(isCounted)
          .map((it) => this.mint.issued.get(it)!),
      );
    const ours = worthIf((it) => ids.includes(spent.get(it)!));
    const others = worthIf((it) => spent.has(it)) - ours;
    const isTrue = (condition: unknown) => assert(condition, `${kind} ${name} is not ${status}`);

    if (isPayment(operation) && status !== "pending") {
      const isMade = status !== "failed";
      isTrue((this.#outcomes.get(name) ?? isMade) === isMade);
      isTrue(isMade || wordingOf(operation).badge === "Failed");
      this.#outcomes.set(name, isMade);
    }
    if (payout) {
      const paid = this.mint.balance(payout.account!);
      isTrue(paidOut(operation) <= paid && paid <= amount);
      if (status === "done") isTrue(paid === amount);
      if (wordingOf(operation).badge === "Failed") isTrue(paid === paidOut(operation));
    } else if (transfer) {
      const made = [...this.mint.transfers].find(([, it]) => it.nonce === transfer.nonce);
      if (status === "done") isTrue(made && (kind === "faucet" || ids[0] === spent.get(made[0])));
      if (operation.problem) isTrue(operation.problem.code > 600 ? !made : spent.has(made![0]));
    } else if (kind === "send" || kind === "lock") {
      if (status === "unclaimed") this.#tokens.set(name, serials);
      if (status === "done" || status === "overtaken")
        isTrue((this.#tokens.get(name) ?? []).every((it) => spent.has(it)));
      if (status === "unclaimed") isTrue(serials.every((it) => this.mint.issued.has(it)));
      isTrue((operation.seenSpent ?? 0n) <= ours + others && lost <= others);
      if (status === "takenBack") isTrue(ours === amount - lost);
    } else if (kind !== "overtaken" && status !== "pending" && this.#inputs.get(name)!.length > 0) {
      const code = operation.problem?.code ?? 0;
      const isRefused = this.mint.isClosed
        ? [203, 204].includes(code)
        : this.mint.federation.hasRotated && kind === "change" && code === 205;
      // What another device has taken from under a change is in a line of its own.
      const isSpent = kind === "change" ? lost === 0n && others > 0n : lost > 0n;
      isTrue(status === "done" ? ours === amount - lost : ours === 0n && (isSpent || isRefused));
      isTrue(lost <= others);
    }
  }
}

/** A restore has come upon it. */
function isFound({ kind, isShared, known }: Operation): boolean {
  return known !== undefined || (kind === "deposit" && !!isShared);
}

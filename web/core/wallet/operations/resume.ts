// Carrying on with what is pending. Nothing that is stuck holds up what does not depend on it.

import { atOnce } from "../../crew.ts";
import { Code, Delay, Problem } from "../../errors.ts";
import { OPERATIONS_AT_ONCE_MAX } from "../../limits.ts";
import type { Context } from "../context.ts";
import type { Need } from "./gather.ts";
import type { Operation } from "../operation.ts";
import { nextNumber, operationAt } from "../store/past.ts";
import type { Purse } from "../store/purse.ts";
import { step } from "./finish.ts";
import { unwritable } from "../store/kinds.ts";

export class Runner {
  /** Of the payments that are looking for their notes. */
  readonly needs = new Set<Need>();
  /** By the name of a job, or the number of an operation. */
  readonly #running = new Map<string | number, Promise<unknown>>();
  /** The operations that wait for a counter. */
  readonly #queued = new Set<number>();
  #isSynced = false;

  constructor(private readonly context: Context) {}

  read(): Promise<Purse> {
    return this.context.store.read();
  }

  async update<T>(change: (purse: Purse) => T): Promise<T> {
    const result = await this.context.store.update(change);
    this.#isSynced = true;
    return result;
  }

  /**
   * Makes sure that what is read is on disk. If an earlier run was killed in a write, that write can
   * be read, and yet a power cut would undo it.
   */
  async sync(): Promise<void> {
    if (this.#isSynced) return;
    await this.once("sync", () => this.update(() => {})).catch((error) => {
      // This write changes nothing, so it leaves nothing in doubt.
      throw error instanceof Problem && error.code === Code.unfinished ? unwritable() : error;
    });
  }

  isRunning({ number }: Operation): boolean {
    return this.#running.has(number);
  }

  /** Takes an operation as far as it will go. It throws if the store fails, and is then still pending. */
  finish({ number }: Pick<Operation, "number">): Promise<Operation> {
    return this.once(number, async () => {
      await this.sync();
      // The caller's copy may be old, or may have been changed.
      let current = await this.context.store.look((purse) => operationAt(purse, number));
      const { receivedIn } = current;
      if (receivedIn !== undefined) {
        await this.finish({ number: receivedIn });
        return this.context.store.look((purse) => operationAt(purse, number));
      }
      try {
        while (current.status === "pending")
          current = await this.record(await step(this.context, current), number);
      } catch (error) {
        if (error instanceof Delay) return this.update((purse) => delay(purse, number, error));
        if (!(error instanceof Problem && error.code === Code.noAnswer)) throw error;
      }
      return current;
    });
  }

  /** Gives every pending operation that is wanted its turn. Returns whether all of them ended. */
  async finishAll(isWanted: (operation: Operation) => boolean = () => true): Promise<boolean> {
    const purse = await this.read();
    const count = nextNumber(purse);
    const pending = purse.operations.filter(
      (operation) => operation.status === "pending" && isWanted(operation),
    );
    const queues = [...new Set(pending.map(awaited))].map((party) =>
      pending.filter((operation) => awaited(operation) === party),
    );
    const errors: unknown[] = [];
    const finish = async (operation: Operation) => {
      const { status, isShared, number } = await this.finish(operation);
      // A search leaves further operations, and a shared one leaves the reissue of its notes.
      const isSearch = operation.step === "searching";
      const isSequel = (it: Operation) =>
        it.sequelOf === number || ((isSearch || !!it.followsLoss) && it.number >= count);
      const haveEnded = !(isShared || isSearch) || (await this.finishAll(isSequel));
      return haveEnded && status !== "pending";
    };
    const haveEnded = await Promise.all(
      queues.map((queue) =>
        atOnce(OPERATIONS_AT_ONCE_MAX, queue, (it) =>
          finish(it).catch((error) => (errors.push(error), false)),
        ),
      ),
    );
    if (errors.length > 0) throw errors[0];
    return haveEnded.flat().every(Boolean);
  }

  /** Does the work, or joins it if it is under way. */
  once<T>(name: string | number, work: () => Promise<T>): Promise<T> {
    if (!this.#running.has(name))
      this.#running.set(
        name,
        work().finally(() => this.#running.delete(name)),
      );
    return this.#running.get(name) as Promise<T>;
  }

  /**
   * Writes down a new operation, or a step of the one with this `number`. If that would give it the
   * counter of a request that is under way, one of the two would be refused, so it first waits until
   * that one has its answer or has timed out.
   */
  async record<T extends Operation | undefined>(
    record: (purse: Purse) => T,
    number = -1,
  ): Promise<T> {
    const waitedFor = new Set<number>();
    for (let rival: Operation | undefined; ; rival = undefined) {
      try {
        return await this.update((purse) => {
          const current = record(purse);
          rival = purse.operations.find(
            (it) =>
              it !== current &&
              it.draft?.counter !== undefined &&
              it.draft.counter === current?.draft?.counter &&
              this.isRunning(it) &&
              !this.#queued.has(it.number) &&
              !waitedFor.has(it.number),
          );
          if (!rival) return current;
          this.#queued.add(number);
          throw new Error("the counter is taken");
        });
      } catch (error) {
        if (!rival) throw error;
        waitedFor.add(rival.number);
        await this.#running.get(rival.number)?.catch(() => {});
        this.#queued.delete(number);
      }
    }
  }
}

/** Whose silence would keep an operation waiting. A redemption needs room for its payout. */
export function awaited(operation: Operation): "search" | "reserve" | "payouts" | "mint" {
  const { step, transfer, payout } = operation;
  if (step === "searching") return "search";
  return transfer || step === "transferring" || step === "delivering"
    ? "reserve"
    : payout
      ? "payouts"
      : "mint";
}

function delay(purse: Purse, number: number, { code }: Delay): Operation {
  const operation = operationAt(purse, number);
  if (operation.status === "pending") operation.delay = code;
  return operation;
}

/** Unlike `Promise.all`, it throws only once all have ended. */
export async function allOf(jobs: Promise<unknown>[]): Promise<void> {
  for (const outcome of await Promise.allSettled(jobs))
    if (outcome.status === "rejected") throw outcome.reason;
}

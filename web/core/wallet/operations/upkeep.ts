// What a wallet does by itself: it carries on with what is pending, and keeps up with the mint.

import { ignoreSilence } from "../../errors.ts";
import { NOTICES_INTERVAL_MS, HOPE_MS, SURVEY_INTERVAL_MS } from "../../limits.ts";
import type { Context } from "../context.ts";
import { follow, survey } from "./amendments.ts";
import { moveTo, type Operation } from "../operation.ts";
import { catchUp } from "../ownership/notices.ts";
import { operationAt } from "../store/past.ts";
import { tidy } from "./make-change.ts";
import { at } from "../store/purse.ts";
import { allOf, awaited, type Runner } from "./resume.ts";
import { carry } from "./send.ts";

export class Upkeep {
  /** `resume` got no answer when it last read the restore notices. */
  isMintSilent = false;
  #caughtUpMs = -Infinity;
  #surveyedMs = -Infinity;
  #surveyTriedMs = -Infinity;

  constructor(
    private readonly context: Context,
    private readonly runner: Runner,
  ) {}

  /** Before money moves. It throws unless a quorum answers. */
  async catchUp(): Promise<void> {
    await this.runner.sync();
    await allOf([catchUp(this.context), this.follow()]);
    await this.runner.finishAll(({ followsLoss }) => !!followsLoss);
    this.#caughtUpMs = Date.now();
    this.isMintSilent = false;
  }

  /** Before the reserve is called, which may have moved. A gateway that gives no answer holds up nothing else. */
  follow(): Promise<void> {
    return this.runner.once("amendments", () => follow(this.context));
  }

  /** The same of every gateway. No payment waits for it. */
  survey(): Promise<void> {
    const work = async () => {
      this.#surveyTriedMs = Date.now();
      await survey(this.context);
      this.#surveyedMs = Date.now();
    };
    return this.runner.once("survey", work).catch(ignoreSilence);
  }

  async resume(): Promise<void> {
    const reviving = this.runner.once("refused", () => this.#revive());
    const jobs = [this.runner.finishAll(), this.#restock(), this.#deliver(), reviving];
    // A survey calls every gateway, so one that fails is not repeated at once.
    const isRested = hasPassed(NOTICES_INTERVAL_MS, this.#surveyTriedMs);
    if (isRested && hasPassed(SURVEY_INTERVAL_MS, this.#surveyedMs)) jobs.push(this.survey());
    await allOf(jobs);
    if (!this.isMintSilent) await this.#restock();
  }

  async #restock(): Promise<void> {
    const { context, runner } = this;
    // A hidden page shows no balance, and each payment reads the notices for itself.
    const isShown = !globalThis.document?.hidden;
    const isDue = hasPassed(NOTICES_INTERVAL_MS, this.#caughtUpMs) || this.isMintSilent;
    if ((isDue && isShown) || (await runner.read()).ownership.state !== "sole")
      await runner.once("notices", () => this.#listen());
    if (this.isMintSilent) return;
    const needsMintAlone = (operation: Operation) => awaited(operation) === "mint";
    if (await runner.finishAll(needsMintAlone))
      await runner.once("tidy", () => tidy(context, runner));
  }

  async #listen(): Promise<void> {
    await this.catchUp().catch((error: unknown) => {
      ignoreSilence(error);
      this.isMintSilent = true;
    });
  }

  async #deliver(): Promise<void> {
    const { context, runner } = this;
    await runner.sync();
    await runner.finishAll(({ step }) => step === "signing");
    const undelivered = (await runner.read()).operations.filter(
      (it) => it.isUndelivered || (it.unanswered && it.status === "done"),
    );
    await allOf(undelivered.map((payment) => carry(context, runner, payment)));
  }

  /** Takes a refused deposit up again if the reserve has its transfer after all: its true records are back. */
  async #revive(): Promise<void> {
    const { context, runner } = this;
    const refused = (await runner.read()).operations.filter((it) => it.refused);
    if (refused.length === 0) return;
    const accounts = [...new Set(refused.map(({ transfer }) => transfer!.from!))];
    const made = await context.reserve.impatient.transfersFrom(accounts).catch(ignoreSilence);
    for (const { number, transfer, timeMs } of made ? refused : []) {
      const isMade = made!.some(({ nonce }) => nonce === transfer!.nonce);
      if (!isMade && Date.now() - timeMs < HOPE_MS) continue;
      await runner.update((purse) => {
        const deposit = operationAt(purse, number);
        if (!deposit.refused) return;
        const { draft } = deposit.refused;
        if (isMade) moveTo(deposit, draft ? { ...at("claiming"), draft } : at("transferring"));
        else delete deposit.refused;
      });
      await runner.finish({ number });
    }
  }
}

/** The clock may have been set back. */
function hasPassed(ms: number, sinceMs: number): boolean {
  return Math.abs(Date.now() - sinceMs) >= ms;
}

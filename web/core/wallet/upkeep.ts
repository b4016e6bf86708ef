// What a wallet does by itself: it carries on with what is pending, and keeps up with the mint.

<<<<<<< HEAD
import { ignoreSilence } from "../errors.ts";
import { NOTICES_INTERVAL_MS, HOPE_MS, SURVEY_INTERVAL_MS } from "../limits.ts";
import { reroute, type Context } from "./context.ts";
import { isSearch, moveTo, type Operation } from "./operation.ts";
||||||| c2d3a44c
import { Code, Problem } from "../errors.ts";
import { NOTICES_INTERVAL_MS } from "../limits.ts";
import { reroute, type Context } from "./context.ts";
import type { Operation } from "./operation.ts";
=======
import { isSilence } from "../errors.ts";
import { NOTICES_INTERVAL_MS } from "../limits.ts";
import type { Context } from "./context.ts";
import { follow } from "./following.ts";
import type { Operation } from "./operation.ts";
>>>>>>> refused
import { catchUp } from "./overtaken.ts";
import { operationAt } from "./past.ts";
import { tidy } from "./paying.ts";
import { at } from "./purse.ts";
import { allOf, awaited, type Runner } from "./runner.ts";
import { carry } from "./sending.ts";
import { finishTakeover } from "./takeover.ts";

export class Upkeep {
  /** `resume` got no answer when it last read the restore notices. */
  isMintSilent = false;
  #caughtUpMs = -Infinity;
  #surveyedMs = -Infinity;

  constructor(
    private readonly context: Context,
    private readonly runner: Runner,
  ) {}

  /** Before money moves. It throws unless a quorum answers. */
  async catchUp(): Promise<void> {
    await this.runner.sync();
<<<<<<< HEAD
    await allOf([catchUp(this.context), this.follow()]);
    await this.runner.finishAll(({ followsLoss }) => !!followsLoss);
||||||| c2d3a44c
    await allOf([catchUp(this.context), this.runner.once("amendments", () => this.#follow())]);
=======
    await allOf([
      catchUp(this.context),
      this.runner.once("amendments", () => follow(this.context)),
    ]);
>>>>>>> refused
    this.#caughtUpMs = Date.now();
    this.isMintSilent = false;
  }

  /** Before the reserve is called, which may have moved. A gateway that gives no answer holds up nothing else. */
  follow(): Promise<void> {
    return this.runner.once("amendments", () =>
      this.#follow("amendmentAfter").catch(ignoreSilence),
    );
  }

  /** The same of every gateway, since nobody signs that there is no further amendment. No payment waits for it. */
  survey(): Promise<void> {
    const survey = async () => {
      await this.#follow("anyAmendmentAfter");
      this.#surveyedMs = Date.now();
    };
    return this.runner.once("survey", survey).catch(ignoreSilence);
  }

  async resume(): Promise<void> {
    const reviving = this.runner.once("refused", () => this.#revive());
    const jobs = [this.#finishAll(), this.#restock(), this.#deliver(), reviving];
    if (hasPassed(SURVEY_INTERVAL_MS, this.#surveyedMs)) jobs.push(this.survey());
    await allOf(jobs);
    if (!this.isMintSilent) await this.#restock();
  }

  async #finishAll(): Promise<void> {
    const { context, runner } = this;
    const { operations } = await runner.read();
    await runner.finishAll();
    if (operations.some((it) => isSearch(it) && it.status === "pending"))
      await finishTakeover(context, runner).catch(ignoreSilence);
  }

  async #restock(): Promise<void> {
    const { context, runner } = this;
    const isDue = hasPassed(NOTICES_INTERVAL_MS, this.#caughtUpMs);
    if (isDue || this.isMintSilent || (await runner.read()).doubt)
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
    const undelivered = (await runner.read()).operations.filter(
      (it) => it.isUndelivered || (it.unanswered && it.status === "done"),
    );
    await allOf(undelivered.map((payment) => carry(context, runner, payment)));
  }
<<<<<<< HEAD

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

  /** Fetches and keeps the amendments that are new. */
  async #follow(question: "amendmentAfter" | "anyAmendmentAfter"): Promise<void> {
    for (;;) {
      const purse = await this.runner.read();
      // Another tab may have followed them.
      reroute(this.context, purse);
      const { amendments: chain = [] } = purse;
      const next = await this.context.gateways[question](chain);
      if (!next) return;
      await this.runner.update((it) => {
        if ((it.amendments ?? []).length === chain.length) it.amendments = [...chain, next];
      });
    }
  }
}

/** The clock may have been set back. */
function hasPassed(ms: number, sinceMs: number): boolean {
  return Math.abs(Date.now() - sinceMs) >= ms;
||||||| c2d3a44c

  /** Fetches and keeps the amendments that are new. A gateway that gives no answer holds up nothing else. */
  async #follow(): Promise<void> {
    for (;;) {
      const purse = await this.runner.read();
      // Another tab may have followed them.
      reroute(this.context, purse);
      const { amendments: chain = [] } = purse;
      const next = await this.context.gateways.amendmentAfter(chain).catch((error: unknown) => {
        if (!isSilence(error)) throw error;
      });
      if (!next) return;
      await this.runner.update((it) => {
        if ((it.amendments ?? []).length === chain.length) it.amendments = [...chain, next];
      });
    }
  }
}

function isSilence(error: unknown): boolean {
  return error instanceof Problem && error.code === Code.noAnswer;
=======
>>>>>>> refused
}

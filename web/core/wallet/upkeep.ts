// What a wallet does by itself: it carries on with what is pending, and keeps up with the mint.

import { isSilence } from "../errors.ts";
import { NOTICES_INTERVAL_MS } from "../limits.ts";
import type { Context } from "./context.ts";
import { follow } from "./following.ts";
import type { Operation } from "./operation.ts";
import { catchUp } from "./overtaken.ts";
import { tidy } from "./paying.ts";
import { allOf, awaited, type Runner } from "./runner.ts";
import { carry } from "./sending.ts";

export class Upkeep {
  /** `resume` got no answer when it last read the restore notices. */
  isMintSilent = false;
  #caughtUpMs = -Infinity;

  constructor(
    private readonly context: Context,
    private readonly runner: Runner,
  ) {}

  /** Before money moves. It throws unless a quorum answers. */
  async catchUp(): Promise<void> {
    await this.runner.sync();
    await allOf([
      catchUp(this.context),
      this.runner.once("amendments", () => follow(this.context)),
    ]);
    this.#caughtUpMs = Date.now();
    this.isMintSilent = false;
  }

  async resume(): Promise<void> {
    await allOf([this.runner.finishAll(), this.#restock(), this.#deliver()]);
    if (!this.isMintSilent) await this.#restock();
  }

  async #restock(): Promise<void> {
    const { context, runner } = this;
    // The clock may have been set back.
    const isDue = Math.abs(Date.now() - this.#caughtUpMs) >= NOTICES_INTERVAL_MS;
    if (isDue || this.isMintSilent || (await runner.read()).doubt)
      await runner.once("notices", () => this.#listen());
    if (this.isMintSilent) return;
    const needsMintAlone = (operation: Operation) => awaited(operation) === "mint";
    if (await runner.finishAll(needsMintAlone))
      await runner.once("tidy", () => tidy(context, runner));
  }

  async #listen(): Promise<void> {
    await this.catchUp().catch((error: unknown) => {
      if (!isSilence(error)) throw error;
      this.isMintSilent = true;
    });
  }

  async #deliver(): Promise<void> {
    const { context, runner } = this;
    await runner.sync();
    const undelivered = (await runner.read()).operations.filter((it) => it.isUndelivered);
    await allOf(undelivered.map((payment) => carry(context, runner, payment)));
  }
}

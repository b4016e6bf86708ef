// How many of a long task's questions are under way, and when the task gives up.

import { Code, Problem } from "../errors.ts";
import { COLLECTIONS_AT_ONCE_MAX } from "../limits.ts";

/**
 * Questions that are asked together share a party's rate limit. If each fended for itself, one of thousands would be
 * turned away for all of its patience. So fewer are asked at a time while the party says "try later", and none is
 * given up while others get their answers.
 */
export class Pace {
  #width = COLLECTIONS_AT_ONCE_MAX;
  #underWay = 0;
  #answers = 0;
  #silence: Problem | undefined;
  readonly #waiting: (() => void)[] = [];

  /** Once one question has been given up, so are all that follow. */
  async ask<T>(question: (onBusy: () => void) => Promise<T>): Promise<T> {
    await new Promise<void>((begin) => (this.#waiting.push(begin), this.#admit()));
    try {
      return await this.#pursue(question);
    } finally {
      this.#underWay--;
      this.#admit();
    }
  }

  async #pursue<T>(question: (onBusy: () => void) => Promise<T>): Promise<T> {
    let wasBusy = false;
    while (!this.#silence) {
      const answersBefore = this.#answers;
      try {
        const answer = await question(() => (wasBusy = true));
        const width = this.#width + (wasBusy ? -1 : 1);
        this.#width = Math.max(1, Math.min(width, COLLECTIONS_AT_ONCE_MAX));
        this.#answers++;
        return answer;
      } catch (error) {
        if (!(error instanceof Problem && error.code === Code.noAnswer)) throw error;
        if (!wasBusy || this.#answers === answersBefore) this.#silence = error;
      }
    }
    throw this.#silence;
  }

  #admit(): void {
    for (; this.#underWay < this.#width && this.#waiting.length > 0; this.#underWay++)
      this.#waiting.shift()!();
  }
}

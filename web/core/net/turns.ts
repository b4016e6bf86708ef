// Which URL a question takes next, and when. One call is under way at a time, so that a crowd is not multiplied.

import { BACKOFF_MS_MAX, LIVE_GATEWAY_MS, NEXT_GATEWAY_AFTER_MS, RETRY_MS_MIN } from "../limits.ts";
import { sleep, vanishes, type Probe } from "./vanishing.ts";

/**
 * One try, which ends the question's signal if it succeeds. It calls `onAnswer` when bytes have come, and `onMiss`
 * with any hint of a "try later". It returns for how long its URL must be left alone, at least.
 */
export type Attempt = (
  url: string,
  onAnswer: () => void,
  onMiss: (retryAfterMs?: number) => void,
) => Promise<number>;

interface Route {
  url: string;
  misses: number;
}

export class Turns {
  /** Those that may be asked. The first few are untried. */
  readonly #idle: Route[];
  readonly #count: number;
  readonly #longMs: number;
  readonly #shortMs: number;
  readonly #verifying = new Set<Promise<unknown>>();
  readonly #ended: Promise<0>;
  #untried: number;
  #refusals = 0;
  #onRested = () => {};

  /** However many gateways stall or claim to be busy, the last is asked `withinMs`. */
  constructor(
    urls: string[],
    withinMs: number,
    private readonly probe: Probe,
    private readonly signal: AbortSignal,
  ) {
    this.#idle = urls.map((url) => ({ url, misses: 0 }));
    this.#untried = this.#count = urls.length;
    // A gateway that shows life is far more likely slow than a cheat, so the others make do with what it leaves.
    this.#longMs = Math.min(LIVE_GATEWAY_MS, (2 * withinMs) / 3);
    // One that stalls, and then claims to be busy, takes two turns.
    const shareMs = (withinMs - this.#longMs) / (2 * (urls.length - 1));
    this.#shortMs = Math.min(NEXT_GATEWAY_AFTER_MS, shareMs);
    this.#ended = new Promise((end) => signal.addEventListener("abort", () => end(0)));
  }

  /** Returns once the signal has ended, and with it the verifying of what had come by then. */
  async take(attempt: Attempt): Promise<void> {
    const longTurn = sleep(this.#longMs, this.signal);
    while (!this.signal.aborted) {
      const route = this.#idle.shift();
      if (!route)
        await Promise.race([new Promise<void>((wake) => (this.#onRested = wake)), this.#ended]);
      else await sleep(await this.#turn(route, attempt, longTurn), this.signal);
    }
    await Promise.all(this.#verifying);
  }

  /** Ends when the call has failed or is passed over, with the pause before the next. */
  async #turn(route: Route, attempt: Attempt, longTurn: Promise<void>): Promise<number> {
    this.#untried = Math.max(0, this.#untried - 1);
    const [began, silence] = [performance.now(), new AbortController()];
    const over = silence.signal;
    const pauseMs = await new Promise<number>((pass) => {
      void this.#ended.then(pass);
      this.#ask(route, attempt, silence, (hintMs) => pass(this.#pauseMs(route, hintMs, began)));
      if (this.#count === 1) return;
      const rivals = this.#idle.slice(0, this.#untried);
      const passTo = (place?: number) => {
        // A gateway is not silent just because we are slow to verify its answer.
        if (over.aborted) return;
        if (place !== undefined) this.#idle.unshift(...this.#idle.splice(place, 1));
        pass(0);
      };
      const turnMs = rivals.length > 0 ? this.#shortMs : this.#longMs;
      void Promise.all([sleep(turnMs, over), longTurn]).then(() => passTo());
      const others = rivals.map(({ url }) => url);
      void vanishes(this.probe, route.url, others, over).then(passTo);
    });
    silence.abort();
    return this.#untried > 0 ? Math.min(pauseMs, this.#shortMs) : pauseMs;
  }

  /** A call that is passed over goes on, since the mint itself may be what is slow. */
  #ask(route: Route, attempt: Attempt, silence: AbortController, onMiss: (ms?: number) => void) {
    let verified = () => {};
    const verifying = new Promise<void>((end) => (verified = end));
    const onAnswer = () => (silence.abort(), this.#verifying.add(verifying));
    void attempt(route.url, onAnswer, (ms) => (verified(), onMiss(ms))).then(async (restMs) => {
      verified();
      await sleep(Math.max(restMs, jitter(backoffMs(route.misses++))), this.signal);
      this.#idle.push(route);
      this.#onRested();
    });
  }

  #pauseMs({ misses }: Route, hintMs: number | undefined, began: number): number {
    // All gateways lead to the same mint, so one's overload holds for the others.
    if (hintMs !== undefined) return jitter(Math.max(hintMs, backoffMs(this.#refusals++)));
    // A call that fails at once has cost no gateway anything, so it costs the member no time.
    return jitter(Math.min(performance.now() - began, backoffMs(misses))) / 2;
  }
}

const backoffMs = (count: number) => Math.min(RETRY_MS_MIN * 2 ** count, BACKOFF_MS_MAX);

/** Those who were turned away together must not come back together. */
const jitter = (ms: number) => ms * (1 + Math.random());

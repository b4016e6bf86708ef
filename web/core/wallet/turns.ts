/** A timer that is set for longer fires at once. */
const TIMER_MS_MAX = 2 ** 31 - 1;

/** Lets only so many jobs run at once. The others wait, in the order in which they came. */
export class Turns {
  readonly #waiting = new Set<() => void>();

  constructor(private free: number) {}

  get areTaken(): boolean {
    return this.free <= 0;
  }

  /** After `waitMs` the job runs even if that makes too many. */
  async take<T>(job: () => Promise<T>, waitMs = Infinity): Promise<T> {
    if (this.areTaken && waitMs > 0) await this.#wait(waitMs);
    else this.free--;
    try {
      return await job();
    } finally {
      this.free++;
      const [next] = this.#waiting;
      if (!this.areTaken) next?.();
    }
  }

  #wait(ms: number): Promise<void> {
    return new Promise((resolve) => {
      const begin = () => {
        clearTimeout(timer);
        this.#waiting.delete(begin);
        this.free--;
        resolve();
      };
      const timer = setTimeout(begin, Math.min(ms, TIMER_MS_MAX));
      this.#waiting.add(begin);
    });
  }
}

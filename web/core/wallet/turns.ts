/** Lets only so many jobs run at once. The others wait, in the order in which they came. */
export class Turns {
  readonly #waiting: (() => void)[] = [];

  constructor(private free: number) {}

  get areTaken(): boolean {
    return this.free === 0;
  }

  async take<T>(job: () => Promise<T>): Promise<T> {
    if (this.areTaken) await new Promise<void>((resolve) => this.#waiting.push(resolve));
    else this.free--;
    try {
      return await job();
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else this.free++;
    }
  }
}

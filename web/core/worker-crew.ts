// A crew of threads, whichever platform starts them.

import { ALONE, type Crew, type Job } from "./crew.ts";
import { Problem } from "./errors.ts";

export type Order = { job: Job; values: unknown[] };
export type Reply = { result: unknown } | { code: number; message: string };

export interface Thread {
  /** It is given one order at a time. There is no reply from one that is late to start. */
  send(order: Order): Promise<Reply | undefined>;
  stop(): void;
}

export class WorkerCrew implements Crew {
  /** `undefined` is a thread that nobody has needed yet. The one that was used last is used next. */
  readonly #idle: (Thread | undefined)[];
  readonly #waiting: ((thread: Thread | undefined) => void)[] = [];

  constructor(
    readonly size: number,
    private readonly start: () => Thread,
  ) {
    this.#idle = Array<undefined>(size).fill(undefined);
  }

  run = (async (job, ...values) => {
    let thread =
      this.#idle.length > 0
        ? this.#idle.pop()
        : await new Promise<Thread | undefined>((resolve) => this.#waiting.push(resolve));
    let reply: Reply | undefined;
    try {
      reply = await (thread ??= this.start()).send({ job, values });
    } catch {
      thread?.stop();
      thread = undefined;
    }
    const next = this.#waiting.shift();
    if (next) next(thread);
    else this.#idle.push(thread);
    // The money must not depend on threads, which the platform may refuse to start.
    if (!reply) return ALONE.run(job, ...values);
    if ("result" in reply) return reply.result;
    throw reply.code ? new Problem(reply.code, reply.message) : new Error(reply.message);
  }) as Crew["run"];
}

/** What a thread does with an order. */
export function carryOut({ job, values }: Order): Promise<Reply> {
  return ALONE.run(job, ...(values as never)).then(
    (result) => ({ result }),
    (error) => ({ code: error instanceof Problem ? error.code : 0, message: error.message }),
  );
}

// A crew of web workers. Each runs a script that calls `serveJobs`.

<<<<<<< HEAD
import { ALONE, type Crew, type Job } from "./crew.ts";
import { Problem } from "./errors.ts";
import { CREW_START_MS, CREW_WORKERS_MAX } from "./limits.ts";
||||||| c2d3a44c
import { ALONE, type Crew, type Job } from "./crew.ts";
import { Problem } from "./errors.ts";
import { CREW_WORKERS_MAX } from "./limits.ts";
=======
import { CREW_WORKERS_MAX } from "./limits.ts";
import { carryOut, WorkerCrew, type Order, type Thread } from "./worker-crew.ts";
>>>>>>> refused

<<<<<<< HEAD
export class BrowserCrew implements Crew {
  readonly size = Math.min(navigator.hardwareConcurrency || 1, CREW_WORKERS_MAX);
  /** `undefined` is a worker that nobody has needed yet. The one that was used last is used next. */
  readonly #idle = Array<Hand | undefined>(this.size).fill(undefined);
  readonly #waiting: ((worker: Hand | undefined) => void)[] = [];

  constructor(private readonly script: string) {}

  run = (async (job, ...values) => {
    let worker =
      this.#idle.length > 0
        ? this.#idle.pop()
        : await new Promise<Hand | undefined>((resolve) => this.#waiting.push(resolve));
    let reply: Reply | undefined;
    try {
      reply = await (worker ??= new Hand(this.script)).send({ job, values });
    } catch {
      worker?.terminate();
      worker = undefined;
    }
    const next = this.#waiting.shift();
    if (next) next(worker);
    else this.#idle.push(worker);
    // The money must not depend on workers, which a browser may refuse to start.
    if (!reply) return ALONE.run(job, ...values);
    if ("result" in reply) return reply.result;
    throw reply.code ? new Problem(reply.code, reply.message) : new Error(reply.message);
  }) as Crew["run"];
||||||| c2d3a44c
export class BrowserCrew implements Crew {
  readonly size = Math.min(navigator.hardwareConcurrency || 1, CREW_WORKERS_MAX);
  /** `undefined` is a worker that nobody has needed yet. The one that was used last is used next. */
  readonly #idle = Array<Worker | undefined>(this.size).fill(undefined);
  readonly #waiting: ((worker: Worker | undefined) => void)[] = [];

  constructor(private readonly script: string) {}

  run = (async (job, ...values) => {
    let worker =
      this.#idle.length > 0
        ? this.#idle.pop()
        : await new Promise<Worker | undefined>((resolve) => this.#waiting.push(resolve));
    let reply: Reply | undefined;
    try {
      reply = await send((worker ??= new Worker(this.script)), { job, values });
    } catch {
      worker?.terminate();
      worker = undefined;
    }
    const next = this.#waiting.shift();
    if (next) next(worker);
    else this.#idle.push(worker);
    // The money must not depend on workers, which a browser may refuse to start.
    if (!reply) return ALONE.run(job, ...values);
    if ("result" in reply) return reply.result;
    throw reply.code ? new Problem(reply.code, reply.message) : new Error(reply.message);
  }) as Crew["run"];
=======
export class BrowserCrew extends WorkerCrew {
  constructor(script: string) {
    super(Math.min(navigator.hardwareConcurrency || 1, CREW_WORKERS_MAX), () => start(script));
  }
>>>>>>> refused
}

/** No job begins before the worker is `ready`. */
export function serveJobs(ready?: Promise<void>): void {
  onmessage = async ({ data }: MessageEvent<Order>) => {
    await ready;
    postMessage(await carryOut(data));
  };
  postMessage("started");
}

<<<<<<< HEAD
type Order = { job: Job; values: unknown[] };
type Reply = { result: unknown } | { code: number; message: string };

class Hand {
  readonly #worker: Worker;
  readonly #starting: Promise<unknown>;
  #hasStarted = false;

  constructor(script: string) {
    const worker = (this.#worker = new Worker(script));
    this.#starting = new Promise((resolve, reject) => {
      worker.onmessage = () => resolve((this.#hasStarted = true));
      worker.onerror = reject;
      setTimeout(resolve, CREW_START_MS);
    });
  }

  /** There is no reply from a worker that is late to start. */
  async send(order: Order): Promise<Reply | undefined> {
    await this.#starting;
    if (!this.#hasStarted) return undefined;
    return new Promise((resolve, reject) => {
      this.#worker.onmessage = ({ data }) => resolve(data);
      this.#worker.onerror = reject;
      this.#worker.postMessage(order);
    });
  }

  terminate(): void {
    this.#worker.terminate();
  }
||||||| c2d3a44c
type Order = { job: Job; values: unknown[] };
type Reply = { result: unknown } | { code: number; message: string };

function send(worker: Worker, order: Order): Promise<Reply> {
  return new Promise((resolve, reject) => {
    worker.onmessage = ({ data }) => resolve(data);
    worker.onerror = reject;
    worker.postMessage(order);
  });
=======
function start(script: string): Thread {
  const worker = new Worker(script);
  return {
    send: (order) =>
      new Promise((resolve, reject) => {
        worker.onmessage = ({ data }) => resolve(data);
        worker.onerror = reject;
        worker.postMessage(order);
      }),
    stop: () => worker.terminate(),
  };
>>>>>>> refused
}

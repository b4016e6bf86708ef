// A crew of web workers. Each runs a script that calls `serveJobs`.

import { CREW_WORKERS_MAX } from "./limits.ts";
import { carryOut, WorkerCrew, type Order, type Thread } from "./worker-crew.ts";

export class BrowserCrew extends WorkerCrew {
  constructor(script: string) {
    super(Math.min(navigator.hardwareConcurrency || 1, CREW_WORKERS_MAX), () => start(script));
  }
}

/** No job begins before the worker is `ready`. */
export function serveJobs(ready?: Promise<void>): void {
  onmessage = async ({ data }: MessageEvent<Order>) => {
    await ready;
    postMessage(await carryOut(data));
  };
}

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
}

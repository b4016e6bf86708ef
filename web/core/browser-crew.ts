// A crew of web workers. Each runs a script that calls `serveJobs`.

import { CREW_START_MS, CREW_WORKERS_MAX } from "./limits.ts";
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
  postMessage("started");
}

function start(script: string): Thread {
  const worker = new Worker(script);
  let hasStarted = false;
  const starting = new Promise((resolve, reject) => {
    worker.onmessage = () => resolve((hasStarted = true));
    worker.onerror = reject;
    setTimeout(resolve, CREW_START_MS);
  });
  return {
    async send(order) {
      await starting;
      if (!hasStarted) return undefined;
      return new Promise((resolve, reject) => {
        worker.onmessage = ({ data }) => resolve(data);
        worker.onerror = reject;
        worker.postMessage(order);
      });
    },
    stop: () => worker.terminate(),
  };
}

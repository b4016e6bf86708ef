// A crew of Node's worker threads.

import { once } from "node:events";
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";
import { NODE_WORKERS_MAX } from "./limits.ts";
import { WorkerCrew, type Reply, type Thread } from "./worker-crew.ts";

/** It starts threads as the work needs them. Idle ones do not keep the program running. */
export class NodeCrew extends WorkerCrew {
  constructor() {
    super(Math.min(availableParallelism(), NODE_WORKERS_MAX), start);
  }
}

function start(): Thread {
  const worker = new Worker(new URL("./node-thread.js", import.meta.url));
  return {
    async send(order) {
      worker.ref();
      worker.postMessage(order);
      const [reply] = await once(worker, "message");
      worker.unref();
      return reply as Reply;
    },
    stop: () => void worker.terminate(),
  };
}

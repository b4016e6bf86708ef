// The script of each thread of a `NodeCrew`.

import { parentPort } from "node:worker_threads";
import { useNodeArithmetic } from "./node-arithmetic.ts";
import { carryOut, type Order } from "./worker-crew.ts";

await useNodeArithmetic();
parentPort!.on("message", async (order: Order) => parentPort!.postMessage(await carryOut(order)));

// What the library has only for Node. Importing this also makes the arithmetic quicker.

import { useNodeArithmetic } from "./node-arithmetic.ts";

export { NodeCrew } from "./node-crew.ts";
export { NodeStore } from "./node-store.ts";

await useNodeArithmetic();

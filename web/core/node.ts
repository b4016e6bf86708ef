// What the library has only for Node.

export { NodeStore } from "./node-store.ts";

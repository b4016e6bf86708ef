// What the library has only for Node. Importing this also moves the curve arithmetic to WebAssembly.

import { useCurve } from "./protocol/curve.ts";
import { loadWasmCurve } from "./protocol/wasm-curve.ts";

export { NodeStore } from "./node-store.ts";

useCurve(await loadWasmCurve());

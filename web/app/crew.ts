// The script of each worker that does the wallet's arithmetic.

import { serveJobs } from "../core/browser-crew.ts";
import { useCurve } from "../core/protocol/curve.ts";
import { loadWasmCurve } from "../core/protocol/wasm-curve.ts";

// A browser may forbid WebAssembly, and the jobs then run in plain JavaScript.
serveJobs(loadWasmCurve().then(useCurve, () => {}));

// The script of each worker that does the wallet's arithmetic.

import { serveJobs } from "../core/browser-crew.ts";

serveJobs();

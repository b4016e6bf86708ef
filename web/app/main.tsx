// The wallet's screens. All that has to do with money is in `../core`.

import { render } from "preact";
import { BrowserStore } from "../core/index.ts";
import { App } from "./app.tsx";
import { WatchedStore } from "./watched-store.ts";

render(<App store={new WatchedStore(new BrowserStore())} />, document.body);

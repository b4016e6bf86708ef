// The requests that this page waits for. They outlive a reload, and nothing else: a page that is opened anew
// may be in a copy of the browser's data, whose original has taken the same token.

import type { Waiting } from "../core/index.ts";

const KEY = "harbormint-waiting";

export const waiting: Waiting = new Map();

try {
  const [opening] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  const handedOver = opening?.type === "reload" ? sessionStorage.getItem(KEY) : null;
  for (const [salt, awaited] of JSON.parse(handedOver ?? "[]")) waiting.set(salt, awaited);
  addEventListener("pagehide", () => sessionStorage.setItem(KEY, JSON.stringify([...waiting])));
  addEventListener("pageshow", () => sessionStorage.removeItem(KEY));
  sessionStorage.removeItem(KEY);
} catch (error) {
  // The browser allows the site no storage, and the screens will say so.
  console.warn(error);
}

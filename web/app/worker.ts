// The service worker, which keeps the wallet's files so that it opens with no network.

declare const VERSION: string;
declare const FILES: string[];

interface WorkerEvent extends Event {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const CACHE = `harbormint-${VERSION}`;
const on = (name: string, handle: (event: WorkerEvent) => void) =>
  addEventListener(name, handle as EventListener);

on("install", (event) => {
  const requests = FILES.map((file) => new Request(file, { cache: "reload" }));
  event.waitUntil(caches.open(CACHE).then((cache) => cache.addAll(requests)));
});

// A new version takes over once no tab runs the old one, so the two never share a purse.
on("activate", (event) => {
  const isOld = (name: string) => name.startsWith("harbormint-") && name !== CACHE;
  event.waitUntil(
    caches
      .keys()
      .then((names) => Promise.all(names.filter(isOld).map((name) => caches.delete(name)))),
  );
});

on("fetch", (event) => {
  const url = new URL(event.request.url);
  if (url.origin !== location.origin) return;
  // Some programs write a link's `#` as `%23`.
  if (url.href.includes("%23") && event.request.mode === "navigate")
    return event.respondWith(Promise.resolve(Response.redirect(url.href.replace("%23", "#"))));
  url.pathname = url.pathname.replace(/\/index\.html$/, "/");
  const kept = caches.match(url, { cacheName: CACHE, ignoreSearch: true });
  event.respondWith(kept.then((response) => response ?? fetch(event.request)));
});

export {};

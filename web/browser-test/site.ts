// The built wallet as plain files, as any web server would serve it.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, extname } from "node:path";

export interface Site {
  url: string;
  close(): void;
}

type Mishap = (name: string) => "lost" | "stalled" | false;

export async function serveWallet(mishapOf: Mishap = () => false): Promise<Site> {
  const server = createServer((request, response) => {
    const name = basename(request.url!) || "index.html";
    const mishap = mishapOf(name);
    if (mishap === "lost") response.writeHead(503).end();
    if (mishap) return;
    const headers = { "Content-Type": TYPES[extname(name)] ?? "text/plain" };
    readFile(`dist/${name}`).then(
      (bytes) => response.writeHead(200, headers).end(bytes),
      () => response.writeHead(404).end(),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/`,
    close: () => server.close().closeAllConnections(),
  };
}

const TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".svg": "image/svg+xml",
};

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { ask, utf8 } from "../core/net/http.ts";

for (const status of [301, 302, 303, 307, 308]) {
  test(`a redirect with status ${status} is not followed`, async (t) => {
    const asked: string[] = [];
    const server = createServer(({ url }, response) => {
      asked.push(url!);
      response.writeHead(url === "/check" ? status : 200, { Location: "/elsewhere" }).end();
    });
    t.after(() => server.close().closeAllConnections());
    await once(server.listen(0, "127.0.0.1"), "listening");
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const connection = { fetch, patienceMs: 300_000, isOffline: () => asked.length > 0 };
    const call = { path: "/check", body: Uint8Array.of(1), verify: utf8 };
    await assert.rejects(ask(connection, [url], call), { code: 721 });
    assert.deepEqual(asked, ["/check"]);
  });
}

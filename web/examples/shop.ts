// A shop that sells one thing: `node shop.js FOLDER INVITE PORT`.
// `GET /` gives a payment request. The payer's wallet posts its token to `/pay`.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { Wallet, type Operation } from "harbormint-web";
import { NodeStore } from "harbormint-web/node";

const BODY_BYTES_MAX = 64 * 1024;
const PAGE = 100;

const [folder, invite, port] = process.argv.slice(2);
const store = new NodeStore(folder);
const wallet = (await Wallet.open(store)) ?? (await Wallet.join(store, invite));
const orders = join(folder, "orders");
mkdirSync(orders, { recursive: true });
/** The operations before this one have ended, and their goods are handed over. */
let settled = 0;
setInterval(() => {
  wallet.resume().catch(console.error);
  handOverAll().catch(console.error);
}, 3000);

const server = createServer((request, response) => {
  response.setHeader("Access-Control-Allow-Origin", "*");
  response.setHeader("Access-Control-Allow-Headers", "Content-Type");
  answer(request).then(
    (body) => response.end(body),
    (error) => (console.error(error), response.writeHead(500).end()),
  );
});
await once(server.listen(Number(port), "127.0.0.1"), "listening");
// Behind a proxy, this is the public https:// address.
const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
console.log(url);

async function answer(request: IncomingMessage): Promise<string> {
  if (request.method === "OPTIONS") return "";
  if (request.method === "GET") {
    const [id, expires] = [randomUUID(), new Date(Date.now() + 15 * 60_000)];
    return wallet.request({ amount: 1999n, id, memo: "Beans", expires, deliverTo: `${url}/pay` });
  }
  const isShort = Number(request.headers["content-length"]) <= BODY_BYTES_MAX;
  const body = isShort ? await json(request).catch(() => undefined) : undefined;
  const { answer, operation } = await wallet.takeDelivery(body);
  if (operation) handOver(operation);
  return JSON.stringify(answer);
}

/** `resume` may finish a payment whose payer never asks again. */
async function handOverAll(): Promise<void> {
  for (let start = settled; ; start += PAGE) {
    const page = await wallet.history({ before: start + PAGE, count: PAGE });
    for (const operation of page) {
      handOver(operation);
      if (operation.number === settled && operation.status !== "pending") settled++;
    }
    if (page.at(-1)?.number !== start + PAGE - 1) return;
  }
}

/** A payment is seen many times, and its goods are handed over once. */
function handOver({ status, asked }: Operation): void {
  if (status !== "done" || !asked || existsSync(join(orders, asked.id))) return;
  console.log(`order ${asked.id} is paid`);
  writeFileSync(join(orders, asked.id), "");
}

// A shop that sells one thing: `node shop.js FOLDER INVITE PORT`.
// `GET /` gives a payment request. The payer's wallet posts its token to `/pay`.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { Wallet } from "harbormint-web";
import { NodeCrew, NodeStore } from "harbormint-web/node";

const BODY_BYTES_MAX = 64 * 1024;

const [folder, invite, port] = process.argv.slice(2);
const [store, options] = [new NodeStore(folder), { crew: new NodeCrew() }];
const wallet = (await Wallet.open(store, options)) ?? (await Wallet.join(store, invite, options));
setInterval(() => wallet.resume().catch(console.error), 3000);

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
  const { answer, terms } = await wallet.takeDelivery(body);
  // A delivery may be repeated, so hand over the goods only once for each id.
  if (answer.status === "paid") console.log(`order ${terms?.id} is paid`);
  return JSON.stringify(answer);
}

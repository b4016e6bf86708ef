// A shop that sells one thing: `node shop.js FOLDER INVITE PORT`.
// `GET /` gives a payment request. The payer's wallet posts its token to `/pay`.
// Each paid order becomes one file in `FOLDER/orders`, for whoever packs the goods. The files must stay there.
// A backup that is put back cannot know which later orders were packed. Those go to `FOLDER/to-check`, for a person.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { Wallet, type Operation } from "harbormint-web";
import { NodeCrew, NodeStore } from "harbormint-web/node";

const BODY_BYTES_MAX = 64 * 1024;
const PAGE = 100;

const [folder, invite, port] = process.argv.slice(2);
const [store, options] = [new NodeStore(folder), { crew: new NodeCrew() }];
const wallet = (await Wallet.open(store, options)) ?? (await Wallet.join(store, invite, options));
const [orders, toCheck] = [join(folder, "orders"), join(folder, "to-check")];
for (const it of [orders, toCheck]) mkdirSync(it, { recursive: true });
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
  const { answer, operation, terms } = await wallet.takeDelivery(await bodyOf(request));
  if (operation) handOver(operation);
  else if (terms && answer.status === "paid" && !existsSync(join(orders, terms.id))) {
    writeFileSync(join(toCheck, terms.id), "");
    console.log(`order ${terms.id} was paid to a store that is lost: check whether it was packed`);
  }
  return JSON.stringify(answer);
}

/** There is none if it is too long, or no JSON. */
async function bodyOf(request: IncomingMessage): Promise<unknown> {
  const chunks: Buffer[] = [];
  let size = 0;
  for await (const chunk of request as AsyncIterable<Buffer>)
    if ((size += chunk.length) <= BODY_BYTES_MAX) chunks.push(chunk);
  try {
    return size <= BODY_BYTES_MAX ? JSON.parse(Buffer.concat(chunks).toString()) : undefined;
  } catch {
    return undefined;
  }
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

/**
 * A payment is seen many times, also by other processes and after a kill. So the hand-over and its record
 * are one step that only one can take: here a new file, and in a database a row with the id as its unique key.
 */
function handOver({ status, asked }: Operation): void {
  if (status !== "done" || !asked) return;
  try {
    writeFileSync(join(orders, asked.id), "", { flag: "wx" });
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EEXIST") return;
    throw error;
  }
  // A kill can lose this line, so the goods follow the file.
  console.log(`order ${asked.id} is paid`);
}

// Times one Node process that pays and takes many payments at once, with 80 ms added to each call.
// `npm run time:till -- 200 64` gives the number of payments, and how many are under way.
// With `ALONE=1` it has no crew.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { atOnce } from "../core/crew.ts";
import { Wallet } from "../core/index.ts";
import { NodeCrew, NodeStore } from "../core/node.ts";
import { LocalFederation } from "./federation.ts";

const ROUND_TRIP_MS = 80;
const SHOP = "https://shop.example/";
const [count = 200, underWay = 64] = process.argv.slice(2).map(Number);
const mint = new LocalFederation();
await mint.start();
let calls = 0;
const [payer, till] = [await member("payer"), await member("till")];
await payer.faucet(1_000_000n);
await payer.deposit(1_000_000n);
const prices = Array.from({ length: count }, () => BigInt(1 + Math.floor(Math.random() * 2000)));
const { address } = await till.overview();

const table: Record<string, object> = {};
const tokens = await timed("send", prices, async (price) => (await payer.send(price)).token);
const deliveries = prices.map((amount, i) => ({
  request: till.request({ amount, deliverTo: SHOP }),
  token: tokens[i],
}));
await timed("takeDelivery", deliveries, async (it) => (await till.takeDelivery(it)).operation);
const orders = prices.map((amount) => till.request({ amount, deliverTo: SHOP }));
await timed("pay and take a cheque", orders, async (it) => (await payer.pay(it)).proof);
await timed("lock", prices, async (price) => (await payer.lock(price, address)).token);
console.table(table);
await mint.stop();

function member(name: string): Promise<Wallet> {
  return Wallet.join(new NodeStore(join(mint.folder, name)), mint.invite, {
    crew: process.env["ALONE"] ? undefined : new NodeCrew(),
    async fetch(url, options) {
      calls++;
      await sleep(ROUND_TRIP_MS);
      if (url !== SHOP) return fetch(url, options);
      return Response.json((await till.takeDelivery(JSON.parse(options!.body as string))).answer);
    },
  });
}

async function timed<Item, Done>(name: string, items: Item[], work: (item: Item) => Promise<Done>) {
  const [start, cpu, callsBefore] = [performance.now(), process.cpuUsage(), calls];
  const results = await atOnce(underWay, items, (it) => work(it).catch(console.error));
  const { user, system } = process.cpuUsage(cpu);
  table[name] = {
    "a second": Math.round((10_000 * count) / (performance.now() - start)) / 10,
    "ms of CPU each": Math.round((user + system) / 1000 / count),
    "calls each": (calls - callsBefore) / count,
    "not made": results.filter((it) => !it).length,
  };
  return results;
}

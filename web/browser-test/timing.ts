// Times the library's calls against a running mint that has rotated once, in wallets with a short and a long past.
// `npm run time:calls -- 100 100000` names the lengths.

import { join } from "node:path";
import { MemoryStore, verifyProof, Wallet, type Purse } from "../core/index.ts";
import { NodeStore } from "../core/node.ts";
import { lengthened, storeWhole } from "../test/long-life.ts";
import { LocalFederation } from "./federation.ts";

const ROUNDS = 7;
const mint = new LocalFederation();
await mint.start();
await mint.rotate();
const other = await funded(new MemoryStore());
const table: Record<string, Record<string, number>> = {};
for (const count of process.argv.slice(2).map(Number)) {
  const store = new NodeStore(join(mint.folder, `wallet-${count}`));
  await storeWhole(store, lengthened(await shortLife(), count));
  const times = new Map<string, number[]>();
  const timed = async <T>(name: string, call: () => Promise<T>): Promise<T> => {
    const start = process.cpuUsage();
    const result = await call();
    const { user, system } = process.cpuUsage(start);
    times.set(name, [...(times.get(name) ?? []), (user + system) / 1000]);
    return result;
  };
  await timed("migrate", async () => (await Wallet.open(store))!.overview());
  for (let round = 0; round < ROUNDS; round++) {
    const wallet = (await timed("open", () => Wallet.open(store)))!;
    const { token } = await other.send(740n);
    const { address } = await other.overview();
    const accepted = await timed("accept", () => wallet.accept(token!));
    await timed("finish", () => wallet.finish(accepted));
    await timed("quote", () => wallet.quote("send", 740n));
    const payment = await timed("send", () => wallet.send(740n));
    await timed("checkClaimed", () => wallet.checkClaimed(payment));
    await timed("takeBack", () => wallet.takeBack(payment));
    await timed("lock", () => wallet.lock(740n, address));
    await timed("redeem", () => wallet.redeem(740n));
    await timed("deposit", () => wallet.deposit(740n));
    await timed("resume", () => wallet.resume());
    await timed("overview", () => wallet.overview());
    await timed("history", () => wallet.history({ before: 100 }));
    await timed("backup", () => wallet.backup());
    await timed("confirmBackup", () => wallet.confirmBackup());
    await timed("uses", () => wallet.uses(mint.invite));
    await timed("join", () => Wallet.join(store, mint.invite));
    await timed("faucet", () => wallet.faucet(740n));
    await timed("reserveTerms", () => wallet.reserveTerms());
    await timed("reserveBalance", () => wallet.reserveBalance());
    await timed("checkOvertaken", () => wallet.checkOvertaken());
    await timed("quoteReissue", () => wallet.quoteReissue());

    const asked = other.request({ amount: 740n });
    await timed("quoteRequest", () => wallet.quoteRequest(asked));
    const { proof } = await timed("pay", () => wallet.pay(asked));
    await timed("verifyProof", async () => verifyProof(wallet.mint, proof!));
    const wish = { amount: 740n, deliverTo: "https://shop.example" };
    const request = await timed("request", async () => wallet.request(wish));
    const delivery = { request, token: (await other.send(740n)).token! };
    await timed("quoteToken", () => wallet.quoteToken(delivery.token));
    await timed("takeDelivery", () => wallet.takeDelivery(delivery));
    const locked = await other.pay(wallet.request({ amount: 740n }));
    await timed("recover", () => wallet.recover(locked.token!));
    const update = await timed("mintUpdate", async () => wallet.mintUpdate());
    await timed("takeUpdate", () => wallet.takeUpdate(update!));
  }
  await timed("restore", async () => (await Wallet.open(store))!.restore());
  for (const [name, all] of times)
    (table[name] ??= {})[count] = Math.round(all.sort((a, b) => a - b)[all.length >> 1]!);
  await store.close();
}
console.log("The median CPU time in ms, by the number of past operations:");
console.table(table);
await mint.stop();

async function funded(store: MemoryStore): Promise<Wallet> {
  const wallet = await Wallet.join(store, mint.invite);
  await wallet.faucet(100_000n);
  await wallet.deposit(100_000n);
  return wallet;
}

async function shortLife(): Promise<Purse> {
  const store = new MemoryStore();
  const wallet = await funded(store);
  for (const amount of [740n, 1250n, 99n]) {
    await wallet.receive((await other.send(amount)).token!);
    await wallet.send(amount);
  }
  return (await store.read())!;
}

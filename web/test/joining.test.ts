import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { Code, InviteText, MemoryStore, Wallet, type Store } from "../core/index.ts";
import { ANSWER_BYTES_MAX, FEDERATION_BYTES_MAX, MOVES_MAX } from "../core/limits.ts";
import { exampleMint } from "./example.ts";

/** Processor time, as in `fuzz.test.ts`. A phone is several times slower, and has 30 s in all. */
const ANSWER_MS_MAX = 5000;

const mint = exampleMint();
const { charter, keysets } = mint.file;
const json = (file: object) =>
  JSON.stringify(file, (_, it) => (typeof it === "bigint" ? Number(it) : it));
/** The whole file is hashed again for each of these. */
const former = Array(MOVES_MAX).fill(charter.guardians[0]);

const FALSE_FILES: Record<string, (length: number) => BodyInit> = {
  "a long name"(length) {
    const file = json({ ...mint.file, charter: { ...charter, name: "@" }, former });
    const [head, tail] = file.split("@").map(utf8ToBytes);
    // Each of these bytes is decoded to three.
    const name = new Uint8Array(length - head!.length - tail!.length).fill(0xff);
    return concatBytes(head!, name, tail!);
  },
  "many shares"(length) {
    const { suite, denominations } = keysets[0]!;
    const shares = Array(Math.floor(length / denominations.length / 200)).fill("00".repeat(96));
    const swollen = denominations.map(({ mint }) => ({ mint, shares }));
    return json({ ...mint.file, keysets: [{ suite, denominations: swollen }], former });
  },
};

for (const words of ["other", "the same"]) {
  test(`a wallet leaves alone one with ${words} words that has taken its place`, async () => {
    const fetch = async () => new Response(json(mint.file));
    const invite = InviteText.format({ ...mint, gateways: ["https://honest"], guardians: [] });
    let disk = new MemoryStore();
    const store: Store = { read: () => disk.read(), write: (change) => disk.write(change) };
    const old = await Wallet.join(store, invite, { fetch });
    await old.overview();
    const given = words === "other" ? undefined : await old.words();

    disk = new MemoryStore();
    await Wallet.join(store, invite, { fetch, words: given });
    const before = await disk.read();
    for (const call of [() => old.overview(), () => old.faucet(5n), () => old.resume()])
      await assert.rejects(call, { code: Code.otherWords });
    assert.deepEqual(await disk.read(), before);
  });
}

for (const [name, make] of Object.entries(FALSE_FILES)) {
  test(`a false federation file with ${name} does not hide an honest gateway`, async () => {
    // The second is the longest that is read at all.
    for (const lie of [ANSWER_BYTES_MAX, FEDERATION_BYTES_MAX - 20_000].map(make)) {
      const fetch = async (url: unknown) =>
        new Response(String(url).startsWith("https://liar") ? lie : json(mint.file));
      const { fingerprint } = mint;
      const invite = InviteText.format({
        fingerprint,
        gateways: ["https://liar", "https://honest"],
        guardians: [],
      });

      const start = process.cpuUsage();
      await Wallet.join(new MemoryStore(), invite, { fetch });
      const ms = process.cpuUsage(start).user / 1000;
      assert(ms < ANSWER_MS_MAX, `the liar's answer held the page for ${ms} ms`);
    }
  });
}

// Times a restore in Chromium, from the button to a balance that can be spent.
//
//     npm run time:restore -- INVITE "TWELVE WORDS"

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, extname } from "node:path";
import { launch, Phone } from "./phone.ts";

const [invite, words] = process.argv.slice(2) as [string, string];
const TYPES: Record<string, string> = { ".html": "html", ".js": "javascript", ".css": "css" };

const server = createServer(async (request, response) => {
  const name = basename(request.url!) || "index.html";
  response.setHeader("Content-Type", `text/${TYPES[extname(name)] ?? "plain"}`);
  response.end(await readFile(`dist/${name}`).catch(() => ""));
});
await once(server.listen(0, "127.0.0.1"), "listening");
const { port } = server.address() as AddressInfo;

const browser = await launch();
const phone = await Phone.open(browser, `http://127.0.0.1:${port}/#${invite}`);
await phone.press("I already have 12 words");
await phone.type("Your 12 words", words);
const began = performance.now();
const seconds = () => ((performance.now() - began) / 1000).toFixed(1);
await phone.press("Restore my wallet");
await phone.sees("Restored");
const found = seconds();
await phone.page.getByText("Waiting").waitFor({ state: "detached" });
console.log(`found in ${found} s, spendable in ${seconds()} s`);
console.log(await phone.page.getByLabel("Balance").textContent());
await browser.close();
server.close();

// Times a restore in Chromium, from the button to a balance that can be spent.
//
//     npm run time:restore -- INVITE "TWELVE WORDS"

import { launch, Phone } from "./phone.ts";
import { serveWallet } from "./site.ts";

const [invite, words] = process.argv.slice(2) as [string, string];
const site = await serveWallet();
const browser = await launch();
const phone = await Phone.open(browser, `${site.url}#${invite}`);
await phone.press("I already have 12 words");
await phone.type("Your 12 words", words);
const began = performance.now();
const seconds = () => ((performance.now() - began) / 1000).toFixed(1);
await phone.press("Restore my wallet");
await phone.sees("Restore");
await phone.page.getByText("Looking for your money").waitFor({ state: "detached" });
const found = seconds();
await phone.page.getByText("Waiting").waitFor({ state: "detached" });
console.log(`found in ${found} s, spendable in ${seconds()} s`);
console.log(await phone.page.getByLabel("Balance").textContent());
await browser.close();
site.close();

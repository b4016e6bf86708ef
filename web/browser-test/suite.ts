// A mint and a browser for the tests of one suite, each of which has phones of its own.

import assert from "node:assert/strict";
import { after, afterEach, before } from "node:test";
import type { Browser } from "playwright-core";
import { LocalFederation } from "./federation.ts";
import { launch, Phone } from "./phone.ts";

/** Call it inside `describe`, with the options of `harbormint dev`. */
export function townWith(...options: string[]) {
  const mint = new LocalFederation();
  let browser: Browser;
  before(async () => ([browser] = await Promise.all([launch(), mint.start(...options)])));
  after(() => Promise.all([browser.close(), mint.stop()]));
  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(Phone.errors.splice(0), []);
  });
  return {
    mint,
    /** Runs a command of the reserve's keeper, and returns what it printed. */
    async keeper(...command: string[]) {
      const place = ["--data", "mint/data/reserve", "--url", mint.node("reserve").url];
      return mint.run("reserve", ...command, ...place);
    },
    newPage: () => browser.newPage(),
    newPhone: () => Phone.open(browser, mint.walletUrl),
    member: (deposit?: string) =>
      deposit && options.includes("--note-fee")
        ? Phone.feePayer(browser, mint.walletUrl, deposit)
        : Phone.member(browser, mint.walletUrl, deposit),
  };
}

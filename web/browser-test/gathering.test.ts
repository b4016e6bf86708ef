// At a mint that closes, the wallet offers to move earlier redemptions to the standing account.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { until } from "./federation.ts";
import { townWith } from "./suite.ts";

describe("at a reserve with a fee for each transfer", () => {
  const { mint, member } = townWith();

  test("an account that holds no more than the fee is not offered for gathering", async () => {
    const ada = await member("2,000");
    for (const amount of ["500", "5"]) await ada.redeem(amount).then(() => ada.sees("Done"));
    await mint.amend("--wind-down", "We close.");
    await until(async () => (await fetch(`${mint.node("gateway-0").url}/amendments/1`)).ok);
    await ada.page.context().route("**/terms", async (route) => {
      const response = await route.fetch();
      await route.fulfill({ response, json: { ...(await response.json()), transfer_fee: 5 } });
    });
    await ada.redeem("1,495").then(() => ada.sees("Done"));
    await ada.go();
    await ada.sees(/may not find the 500 that you redeemed/);
    await ada.press("Put it in reach of my words");
    await ada.sees("Move 495 to your own address?");
    assert.equal(await ada.fact("The reserve's fee, on top"), "5");
  });
});

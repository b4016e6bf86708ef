// A member's money comes from a bank, buys at a stall, and goes back, by the screens and the keeper's commands.

import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test } from "node:test";
import { decodeQR } from "qr/decode.js";
import { Bank, OURS, THEIRS } from "./bank.ts";
import { TIMEOUT_MS } from "./federation.ts";
import { Phone, photograph } from "./phone.ts";
import { townWith } from "./suite.ts";

describe("with a bank", () => {
  const { mint, newPage, newPhone, keeper } = townWith("--unit", "EUR", "--decimals", "2");
  const bank = new Bank(join(mint.folder, "statement.xml"));

  async function reconcile(closing: string): Promise<void> {
    bank.writeStatement(closing);
    assert.match(await keeper("reconcile", "statement.xml"), /with 0.00 EUR to spare/);
  }

  async function member(): Promise<Phone> {
    const phone = await newPhone();
    await phone.press("Join the mint");
    await phone.holds("0.00 EUR");
    return phone;
  }

  test("money is transferred in, spent at a stall and cashed out, and the books agree", async () => {
    await keeper("bank", OURS, "--name", "Hafen & Söhne e.V.");
    const [ada, stall] = await Promise.all([member(), member()]);
    await ada.go("Deposit");
    await ada.type("Amount", "50");
    await ada.sees("Transfer 50.00 EUR from your bank");
    assert.equal(await ada.read("IBAN"), "DE02 1203 0000 0000 2020 51");
    const reference = (await ada.read("Reference")).replaceAll(" ", "");
    const code = `BCD\n002\n1\nSCT\n\nHafen & Söhne e.V.\n${OURS}\nEUR50.00\n\n${reference}`;
    assert.equal(await codeOn(ada), code);
    await photograph(ada.page, "bank-deposit");

    bank.credit("50.00", reference);
    await reconcile("50.00");
    await ada.go();
    await photograph(ada.page, "bank-arrival");
    await ada.go(/^50.00 EUR has come/);
    await ada.press("All of it");
    await ada.press("Deposit");
    await ada.sees("Done");
    await stall.take(await ada.pay(await stall.ask("12.50")));
    await stall.sees("Paid");
    await stall.holds("12.50 EUR");

    await stall.go("Redeem");
    await stall.press("All of it");
    await stall.page.getByLabel("To my bank").check();
    await stall.type("Your IBAN", THEIRS.replace("3000", "3001"));
    await stall.type("The account holder's name", " Zoë  <b>& Co ");
    await stall.press("Redeem");
    await stall.sees(/no valid IBAN/);
    await stall.type("Your IBAN", "iban de89 3704\u00a00044-0532 0130 00");
    await photograph(stall.page, "bank-redeem");
    await stall.press("Redeem");
    assert.equal(await stall.fact("IBAN"), "DE89 3704 0044 0532 0130 00");
    await photograph(stall.page, "bank-redeem-question");
    await stall.press("Redeem it");
    await stall.sees(/transfers it to your bank account/);
    await stall.go("Redeem");
    assert.equal(await stall.read("The account holder's name"), "Zoë <b>& Co");

    const file = await keeper("export", "monday");
    assert.match(file, />12.50<.*\n.*<Nm>Zoe b \+ Co.*DE89370400440532013000/);
    bank.debit("12.50", file);
    await reconcile("37.50");
  });

  test("a teller takes cash in and hands it out, once, also if an answer is lost", async () => {
    const [ada, teller] = [await member(), new Phone(await newPage())];
    const key = await keeper("teller", "add", "<Kiosk>", "--limit", "100.00");
    teller.page.setDefaultTimeout(TIMEOUT_MS);
    await teller.page.goto(`${mint.node("reserve").url}/teller`);
    await teller.page.getByLabel("Key").fill(` ${key}`);
    await teller.press("Open the counter");
    await ada.go("Deposit");
    const reference = await ada.read("Reference");
    const propose = async (amount: string, way: string) => {
      await teller.type("The member's reference", reference.toLowerCase());
      await teller.type("Amount", amount);
      await photograph(teller.page, "teller");
      await teller.press(way);
    };
    await propose("20", "Take cash in");
    await teller.sees("Have you got 20.00 EUR in cash?");
    await teller.page.route("**/teller", async (route) => {
      await route.fetch().catch(() => {});
      await route.abort().catch(() => {});
    });
    await teller.press("Enter it");
    await teller.sees(/is not answering/);
    await teller.page.unrouteAll({ behavior: "ignoreErrors" });
    await teller.page.reload();
    await teller.sees("✓ 20.00 EUR is credited");
    await teller.press("Next member");
    await ada.press("All of it");
    await ada.press("Deposit");
    await ada.sees("Done");
    await ada.holds("20.00 EUR");

    await propose("7,50", "Hand cash out");
    await teller.sees(/cashed out only 0.00 EUR/);
    await ada.go("Redeem");
    await ada.type("Amount", "7.5");
    await ada.page.getByLabel("In cash").check();
    await ada.press("Redeem");
    await ada.press("Redeem it");
    assert.equal(await ada.read("Reference"), reference);
    await teller.press("Hand cash out");
    await teller.press("Enter it");
    await teller.sees("✓ Hand out 7.50 EUR now");
    await photograph(teller.page, "teller-done");
    assert.match(await keeper("teller", "list"), /^<Kiosk> .* holds 12.50 EUR more/);
  });
});

/** What a camera reads from the screen's one QR code. */
async function codeOn({ page }: Phone): Promise<string> {
  const { width, pixels } = await page.getByLabel("QR code").evaluate((svg: SVGSVGElement) => {
    const width = 4 * svg.viewBox.baseVal.width;
    const context = new OffscreenCanvas(width, width).getContext("2d")!;
    context.fillStyle = "#fff";
    context.fillRect(0, 0, width, width);
    context.fillStyle = "#000";
    context.scale(4, 4);
    context.fill(new Path2D(svg.firstElementChild!.getAttribute("d")!));
    return { width, pixels: [...context.getImageData(0, 0, width, width).data] };
  });
  return decodeQR({ width, height: width, data: Uint8Array.from(pixels) });
}

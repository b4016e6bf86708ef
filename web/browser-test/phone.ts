// Chromium with a phone's screen, and what a member does on it.

import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser, type Locator, type Page } from "playwright-core";
import type { Purse } from "../core/index.ts";
import { NOTICES_WAIT_MS } from "../core/limits.ts";
import { TIMEOUT_MS, until } from "./federation.ts";

export function launch(host = "127.0.0.1", ...flags: string[]): Promise<Browser> {
  const folders = (process.env["PATH"] ?? "").split(delimiter);
  const paths = ["chromium", "chromium-browser", "google-chrome"].flatMap((name) =>
    folders.map((folder) => join(folder, name)),
  );
  const executablePath = process.env["CHROMIUM"] ?? paths.find(existsSync);
  if (!executablePath) throw new Error("install Chromium, or set CHROMIUM to its path");
  // It may look up no name, so it reaches nothing but this machine.
  const args = [
    "--disable-gpu",
    "--disable-quic",
    `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE ${host}`,
    ...flags,
  ];
  return chromium.launch({ executablePath, args, timeout: TIMEOUT_MS });
}

/** Saves a picture into the folder `$SCREENSHOTS`, if that is set. */
export async function photograph(page: Page, name: string): Promise<void> {
  const folder = process.env["SCREENSHOTS"];
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}

export class Phone {
  /** Every error that a page has thrown. */
  static readonly errors: Error[] = [];

  constructor(readonly page: Page) {
    page.on("pageerror", (error) => Phone.errors.push(error));
  }

  /** A phone with nothing stored, at the link that `harbormint dev` prints. */
  static async open(browser: Browser, url: string, locale = "en-US"): Promise<Phone> {
    const screen = { viewport: { width: 390, height: 760 }, isMobile: true, hasTouch: true };
    const context = await browser.newContext({ ...screen, locale });
    context.setDefaultTimeout(TIMEOUT_MS);
    const phone = new Phone(await context.newPage());
    await phone.page.goto(url);
    await phone.page.evaluate(async () => void (await navigator.serviceWorker.ready));
    return phone;
  }

  /** A new wallet at a mint with no fee, with a deposit of play money. */
  static async member(browser: Browser, url: string, deposit?: string): Promise<Phone> {
    const phone = await Phone.open(browser, url);
    await phone.press("Join the mint");
    await phone.holds("0");
    if (!deposit) return phone;
    await phone.askToDeposit(deposit);
    await phone.sees("Done");
    await phone.holds(deposit);
    return phone;
  }

  /** The same at a mint with a fee. She gets what the wallet has said she would. */
  static async feePayer(browser: Browser, url: string, deposit = "5000"): Promise<Phone> {
    const phone = await Phone.member(browser, url);
    await phone.askToDeposit(deposit);
    const net = await phone.fact("You get");
    await photograph(phone.page, "confirm-deposit");
    await phone.press("Deposit it");
    await phone.sees(`+${net}`);
    return phone;
  }

  /** Stores these records, and opens the wallet again. */
  async keep(records: Map<string, unknown>): Promise<void> {
    await this.page.getByLabel("Invite code").waitFor();
    // A set cannot be handed to a page.
    const { seen } = records.get("purse") as Partial<Purse>;
    const given = { entries: [...records], seen: seen && [...seen] };
    await this.page.evaluate(async ({ entries, seen }) => {
      const opening = indexedDB.open("harbormint");
      await new Promise((resolve) => (opening.onsuccess = resolve));
      const transaction = opening.result.transaction("wallet", "readwrite");
      for (const [key, value] of entries)
        transaction
          .objectStore("wallet")
          .put(seen ? { ...(value as Purse), seen: new Set(seen) } : value, key);
      await new Promise((resolve) => (transaction.oncomplete = resolve));
    }, given);
    await this.page.reload();
  }

  async newTab(): Promise<Phone> {
    const tab = new Phone(await this.page.context().newPage());
    await tab.page.goto(this.page.url());
    return tab;
  }

  /** The wallet gives some questions only a moment, which a busy machine may not fit into. */
  async beUnhurried(moment = NOTICES_WAIT_MS): Promise<void> {
    await this.page.evaluate(
      ([moment, patience]) => {
        const usual = setTimeout;
        const patient = (work: () => void, ms: number, ...values: []) =>
          usual(work, ms === moment ? patience : ms, ...values);
        Object.assign(window, { setTimeout: patient });
      },
      [moment, TIMEOUT_MS],
    );
  }

  setOffline(isOffline: boolean): Promise<void> {
    return this.page.context().setOffline(isOffline);
  }

  press(name: string | RegExp): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  type(label: string, text: string): Promise<void> {
    return this.page.getByRole("textbox", { name: label, exact: true }).fill(text);
  }

  read(label: string): Promise<string> {
    return this.page.getByRole("textbox", { name: label, exact: true }).inputValue();
  }

  sees(text: string | RegExp): Promise<void> {
    return this.page.getByText(text, { exact: true }).first().waitFor();
  }

  /** Goes to the first screen, and follows these links from there. */
  async go(...links: (string | RegExp)[]): Promise<void> {
    await this.page.evaluate(() => void (location.hash = ""));
    await this.page.getByLabel("Balance").waitFor();
    for (const name of links) await this.page.getByRole("link", { name }).first().click();
    if (links.length > 0) await this.page.getByLabel("Balance").waitFor({ state: "detached" });
  }

  /** Waits until the first screen shows that this much can be spent. */
  async holds(amount: string): Promise<void> {
    await this.go();
    await this.page.getByLabel("Balance").getByText(amount, { exact: true }).waitFor();
  }

  /** Returns the token. */
  async send(amount: string, lockedTo?: string): Promise<string> {
    await this.go("Send");
    await this.type("Amount", amount);
    if (lockedTo) {
      await this.page.getByRole("checkbox").check();
      await this.type("The payee's address", lockedTo);
    }
    await photograph(this.page, lockedTo ? "send-locked" : "send");
    await this.press(/how the payment/);
    const confirmation = this.page.getByLabel("Confirmation");
    await confirmation.or(this.page.getByLabel("Token")).waitFor();
    if (await confirmation.isVisible()) {
      await photograph(this.page, lockedTo ? "confirm-lock" : "confirm-send");
      await this.press("Send it");
    }
    return this.read("Token");
  }

  async receive(token: string, outcome: string | RegExp): Promise<void> {
    await this.go("Receive");
    await this.take(token);
    await this.sees(outcome);
  }

  /** Returns the request's link, and goes on showing it. */
  async ask(amount: string, memo = ""): Promise<string> {
    await this.go("Receive", "Ask for an amount");
    await this.type("Amount", amount);
    await this.type("What it is for", memo);
    await this.press("Show the request");
    return this.read("Request");
  }

  /** Returns the token. */
  async pay(link: string): Promise<string> {
    await this.page.goto(link);
    await this.beUnhurried();
    await this.press(/^Pay \d/);
    return this.read("Token");
  }

  /** Enters a token on the screen that is shown. */
  async take(token: string): Promise<void> {
    await this.type("The payer's token", token);
    await this.press("Receive");
  }

  /** The badge of the operation that is shown, or else the error. */
  outcome(): Promise<string> {
    return this.page.locator(".outcome .badge, [role=alert]").first().innerText();
  }

  async askToDeposit(amount: string): Promise<void> {
    await this.go("Deposit");
    await this.press(/play money/);
    await this.sees("10,000");
    await this.type("Amount", amount);
    await photograph(this.page, "deposit");
    await this.press("Deposit");
  }

  /** Goes as far as the confirmation. */
  async askToRedeem(amount: string, to?: string): Promise<void> {
    await this.go("Redeem");
    await this.type("Amount", amount);
    if (to) {
      await this.page.getByRole("checkbox").check();
      await this.type("Account at the reserve", to);
    }
    await photograph(this.page, to ? "redeem-to" : "redeem");
    await this.press("Redeem");
    await this.page.getByLabel("Confirmation").waitFor();
  }

  async redeem(amount: string, to?: string): Promise<void> {
    await this.askToRedeem(amount, to);
    await this.press("Redeem it");
  }

  /** The figure or text beside this name. */
  fact(name: string): Promise<string> {
    return this.page.getByRole("status", { name, exact: true }).innerText();
  }

  async words(): Promise<string> {
    await this.go("Backup and settings");
    await this.press("Show the backup");
    await this.page.getByLabel("Words").waitFor();
    return (await this.page.getByRole("listitem").allTextContents()).join(" ");
  }

  /** Does what the request for a backup asks, while it shows the words. */
  async confirmBackup(): Promise<void> {
    await this.page.getByLabel("Words").waitFor();
    const words = await this.page.getByLabel("Words").getByRole("listitem").allTextContents();
    await this.press("I have written it down");
    const labels = this.page.getByText(/^Word \d+$/);
    await labels.first().waitFor();
    for (const label of await labels.allTextContents())
      await this.type(label, words[Number(label.split(" ")[1]) - 1]!);
    await this.press("Confirm the backup");
    await this.page.getByText("Write down your backup").waitFor({ state: "detached" });
  }

  /** On the first screen of a browser that has no wallet. */
  async restore(words: string): Promise<void> {
    await this.press("I already have 12 words");
    await this.type("Your 12 words", words);
    await photograph(this.page, "restore");
    await this.press("Restore my wallet");
  }

  async address(): Promise<string> {
    await this.go("Receive", "Show my address");
    return this.read("Address");
  }

  /** Points the camera at another phone's QR code. It is given pictures of that screen, and no text. */
  async scan(other: Phone, code?: Locator): Promise<void> {
    const camera = await this.page.evaluateHandle(() => {
      const canvas = Object.assign(document.createElement("canvas"), { width: 800, height: 800 });
      navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
      return canvas.getContext("2d")!;
    });
    await this.press("Scan a QR code");
    const viewfinder = this.page.locator("video");
    await viewfinder.waitFor();
    await until(async () => {
      const picture = await other.page.screenshot({
        clip: (await code?.boundingBox()) ?? { x: 0, y: 120, width: 390, height: 440 },
      });
      await camera.evaluate(async (context, base64) => {
        const bytes = Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));
        const image = await createImageBitmap(new Blob([bytes]));
        // If it were stretched, one dense code in fifty would never be read.
        context.drawImage(image, 45, 0, 709, (709 * image.height) / image.width);
      }, picture.toString("base64"));
      return !(await viewfinder.isVisible());
    });
  }
}

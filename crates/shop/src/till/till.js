// @ts-check
// The till's page. It uses only the shop's public API, and shows every answer as text.

/**
 * @typedef {keyof typeof STATUSES} Status
 * @typedef {{ id: string, status: Status, price: string, memo: string, request: string, link: string | null }} Order
 * @typedef {{ paid_at: number, price: string, memo: string, refunded: number }} Sale
 * @typedef {{ id: string, memo: string, price: string | null, link: string }} Code
 */

const SCREENS = ["sign-in", "new-sale", "sale", "sales", "codes", "poster"];
const SALES_PAUSE_MS = 2000;
/** Longer than any system allows between the taps of a double tap, by default. */
const SETTLING_MS = 700;

const STATUSES = {
  open: "Waiting for the payment…",
  pending: "Not paid yet. The mint is confirming it…",
  paid: "✓ Paid",
  expired: "Not paid. The code has expired.",
  cancelled: "Not paid. The sale is cancelled.",
};

/** @type {Record<string, string>} */
const REFUSALS = {
  invalid: "That is not a whole token, or it is locked or forged.",
  other_mint: "That token is from another mint.",
  late: "This sale is over.",
  too_little: "That token is worth too little.",
  too_much: "That token is worth too much.",
  spent: "That token is spent already.",
  stale: "That cheque is out of date. The customer can pay again.",
};

const NOT_TAKEN =
  "The mint has refused that payment, so nothing was taken. Its money may be spent already.";
const SILENCE = "The shop is not answering.";

/** The shop has said no, so asking again will not help. */
class Refused extends Error {}

const element = (/** @type {string} */ id) =>
  /** @type {HTMLElement} */ (document.getElementById(id));
const input = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (element(id));
const pathOf = (/** @type {string} */ id) => `v1/orders/${encodeURIComponent(id)}`;

/** The id of the order on the screen, which a reload keeps. */
const current = () => sessionStorage.getItem("order");

/** @param {string} text */
function complain(text) {
  const isNew = text !== element("problem").textContent;
  element("problem").textContent = text;
  // Anywhere but at the page's end it lies over something, such as a sale's buttons.
  if (text && isNew && !element("sale").hidden) scrollTo(0, document.body.scrollHeight);
}

/** What is shown, and the timer that lets its buttons be pressed. */
const view = { name: "", timer: 0 };

/**
 * A button may appear under a finger that is still tapping the one before, so it takes no tap at first.
 * @param {string} screen
 * @param {string} [state] Names the buttons that it has.
 */
function show(screen, state = "") {
  if (view.name !== screen + state) {
    const { classList } = document.body;
    classList.add("settling");
    clearTimeout(view.timer);
    view.timer = window.setTimeout(() => classList.remove("settling"), SETTLING_MS);
    view.name = screen + state;
    scrollTo(0, 0);
  }
  for (const id of SCREENS) element(id).hidden = id !== screen;
  element("menu").hidden = screen === "sign-in" || screen === "sale";
}

/**
 * @param {string} tag
 * @param {...(string | Node)} children
 */
function make(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/**
 * @param {string} path
 * @param {object} [body] Makes it a POST.
 */
async function call(path, body) {
  const headers = { authorization: `Bearer ${localStorage.getItem("key")}` };
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(30_000), ...post });
  if (response.ok) return response;
  if (response.status >= 500) throw new Error(SILENCE);
  if (response.status !== 401) throw new Refused((await response.json()).error.message);
  show("sign-in");
  throw new Refused("The shop does not know this key.");
}

/** @param {Order} order */
function render({ status, price, memo, request, link }) {
  element("amount").textContent = price;
  element("for").textContent = memo;
  element("status").textContent = STATUSES[status];
  element("status").dataset["status"] = status;
  element("link").setAttribute("href", link ?? "");
  input("request").value = request;
  element("link").hidden = link === null;
  element("unpaid").hidden = element("cancel").hidden = status !== "open";
  element("next").hidden = status === "open";
  show("sale", status);
  if (status === "paid") element("next").focus();
}

/**
 * Shows an order until it has ended, through any outage.
 * @param {string} id
 */
async function follow(id) {
  sessionStorage.setItem("order", id);
  element("code").removeAttribute("src");
  for (let last = ""; current() === id;) {
    try {
      const hasCode = element("code").hasAttribute("src");
      const svg = hasCode ? "" : await (await call(`${pathOf(id)}/qr.svg`)).text();
      /** @type {Order} */
      const order = await (await call(`${pathOf(id)}?wait=${hasCode ? 5 : 0}`)).json();
      if (current() !== id) return;
      if (svg) element("code").setAttribute("src", `data:image/svg+xml,${encodeURIComponent(svg)}`);
      if (order.status === "paid" || element("problem").textContent === SILENCE) complain("");
      if (last === "pending" && order.status === "open") complain(NOT_TAKEN);
      last = order.status;
      render(order);
      if (order.status !== "open" && order.status !== "pending") return;
    } catch (error) {
      if (error instanceof Refused) {
        if (element("sign-in").hidden) newSale();
        throw error;
      }
      complain(SILENCE);
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
}

function newSale() {
  sessionStorage.removeItem("order");
  for (const id of ["price", "memo", "token"]) input(id).value = "";
  show("new-sale");
  element("price").focus();
}

/** The day on the screen was today when it was chosen, so it moves on at midnight. */
let followsToday = true;

/** The day that is on the screen, by this device's clock. */
function salesQuery(search = "") {
  const day = input("day").value || today();
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  return new URLSearchParams({ from: day, to: day, zone, search }).toString();
}

function today() {
  return new Date(Date.now() - new Date().getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
}

async function countSales() {
  const search = input("search").value;
  const query = salesQuery(search);
  const ask = async (/** @type {string} */ it) => (await call(`v1/sales?${it}`)).json();
  // A sum that may be of another day, or out of date, must not stay on the screen.
  const [sales, found = sales] = await Promise.all(
    (search ? [salesQuery(), query] : [query]).map(ask),
  ).catch((error) => {
    for (const id of ["takings", "count", "sold"]) element(id).replaceChildren();
    throw error;
  });
  if (query !== salesQuery(input("search").value)) return;
  const refunded = sales.refunded ? `, of which ${sales.refunded_price} is refunded` : "";
  const cut = found.count > found.newest.length ? " The file has those that are not listed." : "";
  const matches = search ? ` The search finds ${found.count}, for ${found.price}.` : "";
  element("takings").textContent = sales.price;
  element("count").textContent =
    `${sales.count} ${sales.count === 1 ? "sale" : "sales"}${refunded}.${matches}${cut}`;
  const rows = found.newest.map((/** @type {Sale} */ sale) => {
    const time = new Date(sale.paid_at * 1000).toLocaleTimeString([], { timeStyle: "short" });
    const price = sale.refunded ? `${sale.price} ↩` : sale.price;
    return make("li", make("time", time), make("bdi", sale.memo), make("b", price));
  });
  element("sold").replaceChildren(...rows);
}

/** A customer who pays a printed code is seen here. */
async function watchSales() {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, SALES_PAUSE_MS));
    const isShown = !element("sales").hidden && !document.hidden;
    if (!isShown || !followsToday) continue;
    if (input("day").value && input("day").value !== today()) input("day").value = today();
    await attempt(countSales);
  }
}

async function saveSales() {
  const href = URL.createObjectURL(await (await call(`v1/sales.csv?${salesQuery()}`)).blob());
  Object.assign(make("a"), { href, download: `sales-${input("day").value}.csv` }).click();
}

async function showCodes() {
  /** @type {{ data: Code[] }} */
  const { data } = await (await call("v1/codes")).json();
  const rows = data.map((code) => {
    const button = make("button", [code.memo, code.price].filter(Boolean).join(", "));
    Object.assign(button, { className: "plain", onclick: () => attempt(() => showPoster(code)) });
    return make("li", button);
  });
  element("made").replaceChildren(...rows);
  show("codes");
}

/** @param {Code} code */
async function showPoster({ id, memo, price, link }) {
  const svg = await (await call(`v1/codes/${id}/qr.svg`)).text();
  element("poster").dataset["code"] = id;
  element("poster-memo").textContent = memo;
  element("poster-price").textContent = price ?? "";
  element("poster-code").setAttribute("src", `data:image/svg+xml,${encodeURIComponent(svg)}`);
  element("poster-link").setAttribute("href", link);
  show("poster");
}

/** @param {string} text The key, perhaps with what was pasted around it. */
async function signIn(text) {
  if (text) localStorage.setItem("key", text.match(/hmkey_[0-9a-f]+/)?.[0] ?? "none");
  show("sign-in");
  if (localStorage.getItem("key") === null) return;
  const { unit } = await (await call("v1/mint")).json();
  element("price-label").textContent = unit ? `Price in ${unit.code}` : "Price";
  element("sign-in").hidden = true;
  const id = current();
  return id === null ? newSale() : follow(id);
}

/** @param {() => unknown} work */
async function attempt(work) {
  complain("");
  try {
    await work();
  } catch (error) {
    complain(error instanceof Refused ? error.message : SILENCE);
  }
}

/**
 * @param {string} id
 * @param {"submit" | "click" | "input"} type
 * @param {() => unknown} work
 */
function on(id, type, work) {
  element(id).addEventListener(type, (event) => {
    event.preventDefault();
    void attempt(work);
  });
}

function start() {
  const key = /hmkey_/.test(location.hash) ? location.hash : "";
  history.replaceState(null, "", location.pathname);
  void attempt(() => signIn(key));
}

on("sign-in", "submit", () => signIn(input("key").value));
on("next", "click", newSale);
on("cancel", "click", () => call(`${pathOf(current() ?? "")}/cancel`, {}));
on("new-sale", "submit", async () => {
  input("charge").disabled = true;
  const asked = call("v1/orders", {
    price: input("price").value,
    memo: input("memo").value.trim(),
  });
  const made = await asked.finally(() => (input("charge").disabled = false));
  element("new-sale").hidden = true;
  await follow((await made.json()).id);
});
on("by-token", "submit", async () => {
  const answer = await call("pay", {
    request: input("request").value,
    token: input("token").value,
  });
  const refusal = REFUSALS[(await answer.json()).status];
  if (refusal) throw new Refused(`${refusal} Nothing was taken.`);
});
on("to-sale", "click", newSale);
on("to-sales", "click", () => {
  [input("day").value, input("search").value] = [today(), ""];
  followsToday = true;
  show("sales");
  return countSales();
});
on("day", "input", () => {
  followsToday = ["", today()].includes(input("day").value);
  return countSales();
});
on("search", "input", countSales);
on("save", "click", saveSales);
void watchSales();
on("to-codes", "click", showCodes);
on("new-code", "submit", async () => {
  const [memo, price] = [input("code-memo").value, input("code-price").value.trim()];
  await showPoster(await (await call("v1/codes", price ? { memo, price } : { memo })).json());
  for (const id of ["code-memo", "code-price"]) input(id).value = "";
});
on("print", "click", () => print());
on("remove", "click", async () => {
  if (!confirm("Take no more payments by this code? Its copies work only if you make it again."))
    return;
  await call(`v1/codes/${element("poster").dataset["code"]}/remove`, {});
  await showCodes();
});
addEventListener("hashchange", start);
start();

// @ts-check
// The teller's page. An entry is stored here before it is sent, and repeated until the reserve has
// answered, so neither a lost answer nor a reload makes it twice or leaves it in doubt.

/**
 * @typedef {"credit" | "debit"} Direction
 * @typedef {object} Entry It is always sent with the key under which it was begun.
 * @property {string} [key]
 * @property {string} reference
 * @property {string} amount
 * @property {{ direction: Direction, receipt: string }} entry
 */

export {};

const RETRY_MS = 1000;
/** A button that has just appeared takes no press for so long, since that may be a double tap's second. */
const UNREADY_MS = 700;
/** Begins the name under which an entry is stored until the teller has seen its answer. Each tab has its own. */
const PENDING = "teller-pending";
/** Entries that are kept for the keeper, who needs those since the last backup. */
const RECORDS_MAX = 5000;

const element = (/** @type {string} */ id) =>
  /** @type {HTMLInputElement} */ (document.getElementById(id));
const stored = (/** @type {string} */ name) => JSON.parse(localStorage.getItem(name) ?? "null");

/** @type {Entry | undefined} */
let proposed;
/** @type {string[]} The names of the stored entries that this tab has to show, the present one first. */
let unseen = [];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let unready;
/** Ends the question about the member and the amount that were in the form at the last press. */
let asking = new AbortController();

/**
 * @param {string} screen
 * @param {string[]} buttons Those of an entry that are shown.
 */
function show(screen, ...buttons) {
  asking.abort();
  for (const id of ["sign-in", "counter", "entry"]) element(id).hidden = id !== screen;
  const all = ["confirm", "back", "next"].map(element);
  for (const it of all) Object.assign(it, { hidden: !buttons.includes(it.id), disabled: true });
  clearTimeout(unready);
  unready = setTimeout(() => all.forEach((it) => (it.disabled = false)), UNREADY_MS);
}

/** @param {string} text */
function complain(text) {
  element("problem").textContent = text && `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}

/**
 * Asks until the reserve has answered, or the answer is `unwanted`.
 * @param {object} task
 * @param {AbortSignal} [unwanted]
 */
async function call(task, unwanted) {
  const headers = { "content-type": "application/json" };
  const body = JSON.stringify({ key: localStorage.getItem("teller-key") ?? "", ...task });
  for (;;) {
    const signal = AbortSignal.timeout(30_000);
    const answer = await fetch("teller", { method: "POST", headers, body, signal })
      .then((it) => it.json())
      .catch(() => ({ message: "the reserve is not answering" }));
    if (unwanted?.aborted) return {};
    if (answer.teller !== undefined || answer.objection) {
      complain(answer.objection ?? "");
      if (answer.is_signed_out) show("sign-in");
      if (answer.teller === undefined) return { isSignedOut: !!answer.is_signed_out };
      element("teller").textContent = answer.teller;
      element("drawer").textContent =
        `You have taken in ${answer.taken}, and handed out ${answer.handed}.`;
      return answer;
    }
    complain(`${answer.message}. This page keeps trying`);
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

/** @param {Direction} direction */
async function propose(direction) {
  const typed = {
    reference: element("reference").value.trim(),
    amount: element("amount").value.trim(),
  };
  asking.abort();
  asking = new AbortController();
  const { customer, amount } = await call(typed, asking.signal);
  if (!customer) return;
  if (direction === "debit" && !customer.is_covered)
    return complain(
      `the member has cashed out only ${customer.waiting}. Have them redeem "In cash"`,
    );
  const receipt = crypto.getRandomValues(new BigUint64Array(1))[0]?.toString(36) ?? "";
  proposed = {
    key: localStorage.getItem("teller-key") ?? "",
    ...typed,
    entry: { direction, receipt },
  };
  element("step").textContent =
    direction === "credit" ? `Have you got ${amount} in cash?` : `Hand out ${amount}?`;
  element("customer").textContent = customer.reference;
  show("entry", "confirm", "back");
}

/**
 * @param {Entry} entry
 * @param {boolean} [isRepeat] The page was closed before the teller went on to the next member.
 */
async function enter(entry, isRepeat) {
  const { direction, receipt } = entry.entry;
  element("step").textContent = direction === "credit" ? "Entering it…" : "Hand nothing out yet…";
  show("entry");
  const { customer, amount, maker, isSignedOut } = await call(entry);
  if (customer) {
    const row = [
      new Date().toISOString(),
      direction,
      customer[direction],
      amount,
      `teller ${maker} ${receipt}`,
    ];
    /** @type {string[][]} */
    const others = (stored("teller-records") ?? []).filter(
      (/** @type {string[]} */ it) => it[4] !== row[4],
    );
    localStorage.setItem("teller-records", JSON.stringify([...others, row].slice(-RECORDS_MAX)));
    element("step").textContent =
      direction === "credit" ? `✓ ${amount} is credited` : `✓ Hand out ${amount} now`;
    element("customer").textContent = customer.reference;
    const way = direction === "credit" ? "in from" : "out to";
    element("last").textContent = `Last entry: ${amount} ${way} ${customer.reference}.`;
    if (isRepeat && direction === "debit")
      complain("this is the last entry again, and was made only once. Do not hand it out twice");
    // It stays pending until the teller has seen this.
    return show("entry", "next");
  }
  localStorage.removeItem(unseen.shift() ?? "");
  // An earlier try may have come before the key was removed.
  if (isSignedOut)
    return complain(
      `this key no longer works. Ask the keeper whether their statement has the receipt ${receipt}`,
    );
  show("counter");
}

/** @param {string} text The key, perhaps with what was pasted around it. */
async function signIn(text) {
  if (text) localStorage.setItem("teller-key", /hmteller_[0-9a-f]+/.exec(text)?.[0] ?? "none");
  if (localStorage.getItem("teller-key") === null) return show("sign-in");
  unseen = Object.keys(localStorage).filter((name) => name.startsWith(PENDING));
  return carryOn();
}

/** Shows the next entry whose answer the teller may not have seen, or else the counter. */
async function carryOn() {
  unseen = unseen.filter(stored);
  if (unseen[0]) return enter(stored(unseen[0]), true);
  if ((await call({})).teller !== undefined) show("counter");
}

function save() {
  const rows = [
    ["time", "entry", "address", "amount", "reference"],
    ...(stored("teller-records") ?? []),
  ];
  const quoted = (/** @type {string} */ cell) => `"${cell.replaceAll('"', '""')}"`;
  const file = new Blob(["\ufeff", ...rows.map((row) => `${row.map(quoted).join()}\r\n`)], {
    type: "text/csv",
  });
  const link = { href: URL.createObjectURL(file), download: "teller.csv" };
  Object.assign(document.createElement("a"), link).click();
}

function start() {
  const key = location.hash;
  history.replaceState(null, "", location.pathname);
  void signIn(key);
}

element("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  void signIn(element("key").value);
});
element("counter").addEventListener("submit", (event) => {
  event.preventDefault();
  void propose(event.submitter?.getAttribute("value") === "debit" ? "debit" : "credit");
});
element("counter").addEventListener("input", () => {
  asking.abort();
  complain("");
});
element("confirm").addEventListener("click", () => {
  if (!proposed) return;
  const name = `${PENDING}-${proposed.entry.receipt}`;
  localStorage.setItem(name, JSON.stringify(proposed));
  unseen.unshift(name);
  void enter(proposed);
});
element("back").addEventListener("click", () => show("counter"));
element("next").addEventListener("click", () => {
  localStorage.removeItem(unseen.shift() ?? "");
  element("reference").value = element("amount").value = "";
  show("entry");
  void carryOn();
});
element("save").addEventListener("click", save);
addEventListener("hashchange", start);
start();

// @ts-check
// The page that a printed code opens. It gets the customer a request of their own, and opens their wallet.

export {};

const element = (/** @type {string} */ id) =>
  /** @type {HTMLInputElement} */ (document.getElementById(id));

/**
 * Returns the shop's answer, or shows why there is none.
 * @param {object} [body] Makes it a POST.
 */
async function call(body) {
  const path = `pay/${encodeURIComponent(/code_\w+/.exec(location.hash)?.[0] ?? "none")}`;
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const answer = await fetch(path, { signal: AbortSignal.timeout(30_000), ...post })
    .then((it) => it.json())
    .catch(() => ({ error: { message: "The shop is not answering." } }));
  const { code, message = "" } = answer.error ?? {};
  element("problem").textContent = code === 752 ? "This code is no longer in use." : message;
  return answer.error ? undefined : answer;
}

async function show() {
  const code = await call();
  element("purchase").hidden = !code;
  element("by-hand").hidden = true;
  if (!code) return;
  element("memo").textContent = code.memo;
  element("amount").textContent = code.price ?? "";
  element("typed").hidden = code.price !== null;
  element("price").required = code.price === null;
}

async function purchase() {
  const made = await call(element("typed").hidden ? {} : { price: element("price").value });
  if (!made) return;
  if (made.link) return location.assign(made.link);
  element("request").value = made.request;
  element("by-hand").hidden = false;
  element("request").select();
}

element("purchase").addEventListener("submit", (event) => {
  event.preventDefault();
  void purchase();
});
addEventListener("hashchange", () => void show());
void show();

// Draws the overview.

import { byId, digits, drawChart, html, named, row, write } from "./dashboard-parts.js";

const REFRESH_MS = 1000;
const DAY_REFRESH_MS = 60_000;
const TIMEOUT_MS = 4000;
const RECENT_SAMPLES = 10;
const CHART_SPANS_S = [120, 240, 600];
const DAY_SPANS_S = [3600, 6 * 3600, 24 * 3600];

/** The last day, by the minute. */
let day = { points: [], span_s: DAY_SPANS_S[0], step_s: 60 };

const gigabytes = (bytes) => (bytes === null ? "–" : `${digits(Math.round(bytes / 1e8) / 10)} GB`);

function inUnit(unit, amount) {
  if (!unit || amount === undefined) return digits(amount);
  const one = 10n ** BigInt(unit.decimals);
  const part = unit.decimals ? `.${String(BigInt(amount) % one).padStart(unit.decimals, "0")}` : "";
  // As wallets show a fine unit.
  const shown = unit.decimals > 3 ? part.replace(/^(\.\d\d|\.\d{4,}?)0*$/, "$1") : part;
  return `${digits(BigInt(amount) / one)}${shown} ${unit.code}`;
}

function ago(ms) {
  if (ms === null) return "not yet";
  if (ms < 2000) return "just now";
  const [size, unit] = ms < 120e3 ? [1e3, "s"] : ms < 7200e3 ? [60e3, "min"] : [3600e3, "h"];
  return `${Math.floor(ms / size)} ${unit} ago`;
}

function showHealth(health, headline, catchingUp) {
  byId("health").dataset.health = health;
  write("headline", headline);
  const bar = byId("catch-up");
  bar.hidden = !catchingUp?.total_bytes;
  if (!bar.hidden) bar.value = catchingUp.done_bytes / catchingUp.total_bytes;
}

function showGuardians({ guardians, me, status }) {
  const line = ({ name, state, lag_blocks, silent_ms, muted }, number) => {
    const convicted = status.convicted.includes(number);
    const tags = [html("span", { class: "tag" }, state)];
    if (convicted) tags.push(html("span", { class: "tag convicted" }, "convicted"));
    if (muted) tags.push(html("span", { class: "tag muted-peer" }, "muted"));
    if (number === status.leader && state !== "down") tags.push(html("span", { class: "tag role" }, "leads"));
    const cells = [number, named(name), tags, digits(lag_blocks), number === me ? "this one" : ago(silent_ms)];
    const marks = { "data-guardian": number, "data-state": state, "data-convicted": convicted };
    return row(marks, cells);
  };
  byId("guardians").replaceChildren(...guardians.map(line));
  const down = guardians.filter(({ state }) => state === "down");
  byId("down").replaceChildren(...down.flatMap(({ name }, i) => [i ? ", " : "Down: ", named(name)]));
}

function showLinks({ guardians, client_links, me, version: ours }) {
  const link = (it) =>
    it ? `${it.transport.toUpperCase()}, ${it.round_trip_ms} ms, ${(it.lost_per_million / 1e4).toFixed(2)}% lost` : "none";
  const peer = ({ name, address, version, staged, votes_link, bulk_link }, number) => {
    const program = (version ?? "not known") + (staged ? `, and has staged ${staged}` : "");
    const runs = html("span", { class: version && version !== ours ? "tag other-version" : "" }, program);
    const links = number === me ? ["", ""] : [votes_link, bulk_link].map(link);
    return row({ "data-link": number }, [named(name), named(address), runs, ...links]);
  };
  const client = ([address, report]) => row({}, ["gateway or worker", address, "", "", link(report)]);
  byId("links").replaceChildren(...guardians.map(peer), ...client_links.map(client));
}

function showMachine({ headroom, disk_days_left, warnings }) {
  const forecast = disk_days_left === null ? "" : `, and full in ${digits(disk_days_left)} days at this rate`;
  write("disk", gigabytes(headroom.disk_free_bytes));
  write("disk-of", `free of ${gigabytes(headroom.disk_bytes)}${forecast}`);
  write("memory", `${digits(headroom.memory_used_percent)}%`);
  write("memory-of", `in use of ${gigabytes(headroom.memory_bytes)}`);
  write("warnings", warnings.map((it) => `Warning: ${it}.`).join(" "));
  drawChart("disk-chart", day, (it) => it.disk_free_bytes && Number(it.disk_free_bytes) / 1e9);
  drawChart("memory-chart", day, (it) => it.memory_used_percent);
  drawChart("ready-chart", day, (it) => it.ready);
}

function showAmendments({ amendments }) {
  const lines = amendments.length ? amendments : ["None is pending."];
  // Drawing them again would undo the selection of an operator who is copying a command.
  if (byId("amendments").textContent === lines.join("")) return;
  byId("amendments").replaceChildren(...lines.map((line) => html("li", {}, line)));
}

function showWorkers({ workers, workers_advice }) {
  const line = ({ name, cores, busy_percent, late }) => {
    const state = html("span", { class: "tag" }, late ? "late" : "up");
    const cells = [name === null ? "this guardian" : named(name), state, digits(cores), `${busy_percent}%`];
    return row({ "data-worker": name ?? "", "data-state": late ? "lagging" : "up" }, cells);
  };
  write("workers-advice", workers_advice ?? "");
  byId("workers").replaceChildren(...workers.map(line));
}

function showCharges({ charges, guardians }) {
  const item = ({ guardian, offence, deed }) =>
    html("li", { "data-guardian": guardian, "data-offence": offence },
      named(guardians[guardian].name), ` (no. ${guardian}) ${deed}.`);
  byId("cheats").hidden = charges.length === 0;
  byId("charges").replaceChildren(...charges.map(item));
}

function showVerdict(backed, verdict, basis = "") {
  byId("backing").dataset.backed = backed;
  write("verdict", verdict);
  write("basis", basis);
}

function showBacking({ backing, lacks_account, status, unit }) {
  const money = (amount) => inUnit(unit, amount);
  // The books below are newer than the reading, so the verdict comes with its own figures.
  const { verdict, balance, age_ms } = backing ?? {};
  const held = `${Math.round(age_ms / 1000)} s ago the reserve held ${money(balance)}`;
  if (!backing) showVerdict("unknown", lacks_account ? "The reserve has no account for this mint" : "The reserve does not answer");
  else if (verdict === "unknown") showVerdict("unknown", "Cannot tell yet", `${held}.`);
  else if (verdict === "doubtful") showVerdict("unknown", "In doubt", `${held}, too little for the payouts that wait.`);
  else if ("short" in verdict) showVerdict("no", `Short by ${money(verdict.short)}`, `${held}.`);
  else if ("within" in verdict) showVerdict("unknown", `Backed to within ${money(verdict.within)}`, `${held}. That much was on its way or not checked yet, and could hide a loss. An audit can tell.`);
  else showVerdict("yes", "Fully backed", `${held}, and the mint owed ${money(verdict.backed)}.`);
  write("outstanding", money(Object.values(status.outstanding).reduce((sum, it) => sum + BigInt(it), 0n)));
  for (const id of ["deposited", "redeemed", "fees", "unpaid_amount"]) write(id, money(status[id]));
}

function showTraffic({ history }) {
  const series = (name) => history.map((sample) => sample[name]);
  const lately = (name) => {
    const values = series(name).slice(-RECENT_SAMPLES).filter((value) => value !== null);
    return digits(values.length ? Math.round(values.reduce((a, b) => a + b) / values.length) : null);
  };
  write("rate", lately("decided_per_s"));
  write("latency", lately("order_mean_ms"));
  const points = history.map((sample, i) => ({ ...sample, age_s: history.length - 1 - i }));
  const span_s = CHART_SPANS_S.find((span) => span >= points.length) ?? points.length;
  const shown = byId("span").value === "day" ? day : { points, span_s, step_s: 1 };
  drawChart("rate-chart", shown, (it) => it.decided_per_s, (it) => it.turned_away_per_s);
  drawChart("latency-chart", shown, (it) => it.order_mean_ms, (it) => it.order_longest_ms);
}

function show(overview) {
  const { mint, guardians, me, status, version } = overview;
  document.title = `${guardians[me].name} · ${mint}`;
  write("mint", mint);
  write("invite-mint", mint);
  write("me", guardians[me].name);
  write("fingerprint", overview.fingerprint);
  write("ledger", `Position ${digits(status.mark.position)} · block ${digits(status.height)} · ` +
    `epoch ${digits(status.epoch)}, certified up to ${digits(status.certified_epoch)} · Harbormint ${version}`);
  showHealth(overview.health, overview.headline, status.phase.catching_up);
  [showGuardians, showCharges, showBacking, showTraffic, showMachine, showLinks, showAmendments, showWorkers].forEach((part) => part(overview));
}

/** Amounts can be too large for a JavaScript number. */
const exactly = (_, value, context) =>
  typeof value === "number" && !Number.isSafeInteger(value) ? BigInt(context?.source ?? value) : value;

async function fetchJson(page) {
  // Not a relative address: fetch refuses one if the page's own holds the password.
  const url = new URL(page, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  return JSON.parse(await response.text(), exactly);
}

async function refresh() {
  const overview = await fetchJson("dashboard.json").catch(() => null);
  setTimeout(refresh, REFRESH_MS);
  if (overview) return show(overview);
  showHealth("unreachable", "This guardian does not answer. What is below is out of date.");
  showVerdict("unknown", "Cannot tell");
}

async function refreshDay() {
  setTimeout(refreshDay, DAY_REFRESH_MS);
  const [now_s, minutes] = await fetchJson("dashboard-day.json");
  const points = minutes.map((minute) => ({ ...minute, age_s: now_s - minute.at_s }));
  day = { ...day, points, span_s: DAY_SPANS_S.find((span) => span >= (points[0]?.age_s ?? 0)) ?? DAY_SPANS_S.at(-1) };

  const { text, picture, advice, is_closing } = await fetchJson("dashboard-invite.json");
  byId("invite").style.display = is_closing ? "none" : "";
  write("invite-text", text);
  write("invite-advice", advice ?? "");
  if (picture) byId("invite-code").src = `data:image/svg+xml,${encodeURIComponent(picture)}`;
}

byId("print").addEventListener("click", () => print());
refresh();
refreshDay();

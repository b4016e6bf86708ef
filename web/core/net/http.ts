// Asking parties that may be slow, down or lying, until one gives an answer that verifies.

import { concatBytes } from "@noble/hashes/utils.js";
import { believe, Code, Delay, Problem, type DelayCode } from "../errors.ts";
import { ANSWER_BYTES_MAX, NOTICES_WAIT_MS, RETRY_MS_MAX } from "../limits.ts";
import type { Pace } from "./pace.ts";
import { whyBlocked } from "./routes.ts";
import { Turns, type Attempt } from "./turns.ts";
import { sleep } from "./vanishing.ts";

export interface Connection {
  fetch: typeof fetch;
  /** The program has given it, and so answers for its use of a proxy. */
  hasOwnFetch?: boolean;
  /** How long one question is pursued. */
  patienceMs: number;
  /** Every URL is asked within this long, for a caller that will not wait out its patience. */
  allAskedWithinMs?: number;
  /** Its questions belong to one long task, and wait for each other. */
  pace?: Pace;
  /** True if there is certainly no network, so that nobody waits to learn it. */
  isOffline(): boolean;
}

export interface Call<T> {
  /** Who is asked, if not the mint. */
  party?: "reserve" | "shop";
  /** The errors that tell this call to wait for longer than anyone's patience. */
  delays?: DelayCode[];
  path: string;
  body?: Uint8Array | string;
  /** Status 404 is an answer of no bytes. */
  mayBeAbsent?: boolean;
  /** What is asked just before, at the same URL. */
  before?: { path: string; body: Uint8Array };
  /** Throws unless the answer is true, and answers this very call. */
  verify(answer: Uint8Array, toBefore?: Uint8Array): T | Promise<T>;
  /** Runs before a URL is tried again, if its answer did not verify or it rejected the call with `code`. */
  mend?(fetch: Fetch, code?: number): Promise<void>;
}

/** One try at one URL. */
export type Fetch = (page: Page) => Promise<Uint8Array>;

type Page = Pick<Call<unknown>, "party" | "path" | "body" | "mayBeAbsent">;

/**
 * Makes a call that is safe to repeat. The URLs take `Turns`, and the one that answers moves to the front
 * of `urls`. Error 721 says that the outcome is unknown, and a `Delay` that the call must wait.
 *
 * A lie can be slow to see through, and holds the processor meanwhile. That time is not taken from the
 * others' patience, and the liar pauses for so long that all lies together leave them half of it.
 */
export function ask<T>(connection: Connection, urls: string[], call: Call<T>): Promise<T> {
  const question = (onBusy?: () => void) => askOnce(connection, urls, call, onBusy);
  return connection.pace?.ask(question) ?? question();
}

async function askOnce<T>(
  connection: Connection,
  urls: string[],
  call: Call<T>,
  onBusy?: () => void,
): Promise<T> {
  const end = new AbortController();
  const { signal } = end;
  let owedMs = 0;
  const expire = () => {
    if (owedMs < 1) return end.abort();
    [timer, owedMs] = [setTimeout(expire, owedMs), 0];
  };
  let timer = setTimeout(expire, connection.patienceMs);
  const probe = (url: string) => isThere(connection, url, signal);
  const withinMs = Math.min(connection.allAskedWithinMs ?? Infinity, 0.8 * connection.patienceMs);
  const turns = new Turns(urls, withinMs, probe, signal);
  const delayed = new Map<string, DelayCode>();
  /** A rate limit may never let two calls in a row through, so the first one's answer outlasts that. */
  const firsts = new Map<string, Uint8Array | undefined>();
  let tries = 0;
  let found: { answer: T } | undefined;

  const attempt: Attempt = async (url, onAnswer, onMiss) => {
    if (connection.isOffline()) return (end.abort(), 0);
    let [heldMs, isDoubted] = [0, false];
    try {
      const isRetry = tries++ > 0;
      const first =
        firsts.get(url) ??
        (call.before && (await fetchOnce(connection, url, call.before, isRetry, signal)));
      firsts.set(url, first);
      const bytes = await fetchOnce(connection, url, call, isRetry, signal);
      onAnswer();
      const start = performance.now();
      const answer = await (async () => call.verify(bytes, first))().catch((error) => {
        owedMs += heldMs = performance.now() - start;
        isDoubted = true;
        throw error;
      });
      urls.unshift(...urls.splice(urls.indexOf(url), 1));
      found ??= { answer };
      end.abort();
    } catch (error) {
      const { code, retryAfterMs } = error instanceof Rejected ? error : new Rejected();
      if (retryAfterMs === undefined) firsts.delete(url);
      else onBusy?.();
      const delay = call.delays?.find((it) => it === code);
      if (delay) delayed.set(url, delay);
      // One gateway's word for that may be a lie, so it takes all to end the wait.
      if (urls.every((url) => delayed.has(url))) end.abort();
      onMiss(retryAfterMs);
      // A failure here is one more of this URL, which is tried again in any case.
      if (code !== undefined || isDoubted)
        await call
          .mend?.((it) => fetchOnce(connection, url, it, false, signal), code)
          .catch(() => {});
    }
    return 2 * urls.length * heldMs;
  };

  await turns.take(attempt);
  clearTimeout(timer);
  if (found) return found.answer;
  const [delay] = delayed.values();
  if (delay) throw new Delay(delay);
  const blocked = whyBlocked(call.party ?? "mint", urls);
  if (blocked) throw new Problem(Code.noAnswer, `${blocked} No money has moved.`);
  const cause = connection.isOffline()
    ? "You are offline"
    : `The ${call.party ?? "mint"} is not answering`;
  throw new Problem(Code.noAnswer, `${cause}. No money has moved. Try again later.`);
}

/** Ends once none of the gateways can be reached, or with `over`. One that is only slow does not count. */
export async function untilCutOff(
  connection: Connection,
  urls: string[],
  over: AbortSignal,
): Promise<void> {
  while (!over.aborted) {
    const answers = await Promise.all(urls.map((url) => isThere(connection, url, over)));
    if (!answers.includes(true)) return;
    await sleep(NOTICES_WAIT_MS, over);
  }
}

function isThere(connection: Connection, url: string, signal: AbortSignal): Promise<boolean> {
  return fetchOnce(connection, url, { path: "/ready" }, false, signal).then(
    () => true,
    (error) => error instanceof Rejected,
  );
}

export const utf8 = (bytes: Uint8Array) => new TextDecoder().decode(bytes);

class Rejected {
  constructor(
    readonly code?: number,
    readonly retryAfterMs?: number,
  ) {}
}

async function fetchOnce(
  connection: Connection,
  url: string,
  { party, path, body, mayBeAbsent }: Page,
  isRetry: boolean,
  signal: AbortSignal,
): Promise<Uint8Array> {
  const headers: Record<string, string> = {};
  if (typeof body === "string") headers["Content-Type"] = "application/json";
  else if (body && isRetry) headers["Harbormint-Retry"] = "1";
  const response = await connection.fetch(path ? url.replace(/\/$/, "") + path : url, {
    method: body ? "POST" : "GET",
    body: body as BodyInit | undefined,
    headers,
    signal,
    cache: "no-store",
    credentials: "omit",
    redirect: "error",
    referrerPolicy: "no-referrer",
  });
  const answer = await readBounded(response);
  // A shop's refusal is not signed, so only the status shows that it is meant.
  if (response.ok && !(party === "shop" && response.status > 200)) return answer;
  if (mayBeAbsent && response.status === 404) return new Uint8Array();
  const field = (name: string) => new RegExp(`"${name}":\\s*(\\d+)`).exec(utf8(answer))?.[1];
  const hint = field("retry_after_ms");
  // The hint may be a lie, so it is capped.
  throw new Rejected(
    Number(field("code")),
    hint ? Math.min(Number(hint), RETRY_MS_MAX) : undefined,
  );
}

async function readBounded(response: Response): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const chunks = [];
  let size = 0;
  for (let chunk; (chunk = (await reader?.read())?.value); chunks.push(chunk)) {
    believe((size += chunk.length) <= ANSWER_BYTES_MAX, "it is too long");
  }
  return concatBytes(...chunks);
}

// Which addresses the wallet may call, and how.

import { Code, Problem } from "../errors.ts";
import { TIMEOUT_MS } from "../limits.ts";
import type { Connection } from "./http.ts";

/** Whether the address has TLS, or stays off the public internet. */
export function isFit(url: string): boolean {
  const { protocol, hostname = "" } = parse(url) ?? {};
  const isPrivate = LOOPBACK.test(hostname) || PRIVATE.some((it) => it.test(hostname));
  return protocol === "https:" || (protocol === "http:" && isPrivate);
}

export function checkUrl(url: string, party: "gateway" | "shop" = "gateway"): void {
  if (isFit(url)) return;
  const flaw = parse(url)?.protocol === "http:" ? "is not encrypted" : "is no web address";
  const message = {
    gateway: `The invite's gateway ${url.slice(0, 100)} ${flaw}. Ask the mint for an invite with an https:// address.`,
    shop: `The shop's address ${url.slice(0, 100)} ${flaw}. It needs an https:// address.`,
  };
  throw new Problem(Code.badRoute, message[party]);
}

/** What to tell the member if this is a page on HTTPS, whose browser will call none of a party's addresses. */
export function whyBlocked(party: string, urls: string[]): string | undefined {
  const isPlain = (url?: URL) =>
    url?.protocol === "http:" &&
    !LOOPBACK.test(url.hostname) &&
    !/\.(onion|localhost)$/.test(url.hostname);
  if (globalThis.location?.protocol !== "https:" || !urls.map(parse).every(isPlain))
    return undefined;
  return `The ${party}'s address ${urls[0]!.slice(0, 100)} is not encrypted, so the browser blocks it. Ask its operators for an https:// address.`;
}

/** Node's `fetch` passes over a proxy that the environment names, and would show the member's address. */
export function checkProxy({ hasOwnFetch }: Pick<Connection, "hasOwnFetch">, url: string): void {
  const proxy = PROXY_VARIABLES.find((name) => globalThis.process?.env[name]);
  if (!proxy || hasOwnFetch || LOOPBACK.test(parse(url)?.hostname ?? "")) return;
  throw new Problem(
    Code.badRoute,
    `${proxy} is set, and Node's own fetch may ignore it. Give the wallet a \`fetch\` that uses the proxy.`,
  );
}

/** What the caller has given, or else the platform's own. */
export function connectionTo(urls: string[], given: Partial<Connection>): Connection {
  const hasOwnFetch = !!given.fetch;
  for (const url of urls) checkProxy({ hasOwnFetch }, url);
  return {
    hasOwnFetch,
    fetch: given.fetch ?? ((url, options) => fetch(url, options)),
    patienceMs: given.patienceMs ?? TIMEOUT_MS,
    isOffline: given.isOffline ?? (() => globalThis.navigator?.onLine === false),
  };
}

const LOOPBACK = /^(localhost|127(\.\d+){3}|\[::1\])$/;
const PRIVATE = [
  /^(10\.\d+|192\.168|172\.(1[6-9]|2\d|3[01]))\.\d+\.\d+$/,
  /^\[f[cd]\w\w:/,
  /^[^.:]+$/,
  /\.(onion|localhost|local|internal|test)$/,
];
const PROXY_VARIABLES = ["ALL_PROXY", "HTTPS_PROXY", "HTTP_PROXY"].flatMap((name) => [
  name,
  name.toLowerCase(),
]);

function parse(url: string): URL | undefined {
  try {
    return new URL(url);
  } catch {
    return undefined;
  }
}

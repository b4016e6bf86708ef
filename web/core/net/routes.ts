// Which addresses the wallet may call, and how.

import { Code, Problem } from "../errors.ts";
import { PATIENCE_MS } from "../limits.ts";
import type { Connection } from "./http.ts";

/** Throws unless the address has TLS, or stays off the public internet. */
export function checkUrl(url: string): void {
  const { protocol, hostname = "" } = parse(url) ?? {};
  if (protocol === "https:") return;
  if (protocol === "http:" && (LOOPBACK.test(hostname) || PRIVATE.some((it) => it.test(hostname))))
    return;
  const flaw = protocol === "http:" ? "is not encrypted" : "is no web address";
  throw new Problem(
    Code.badRoute,
    `The invite's gateway ${url.slice(0, 100)} ${flaw}. Ask the mint for an invite with an https:// address.`,
  );
}

/**
 * What the caller has given, or else the platform's own. Node's `fetch` passes over a proxy that the
 * environment names, and would show the member's address. So that is refused.
 */
export function connectionTo(urls: string[], given: Partial<Connection>): Connection {
  const proxy = PROXY_VARIABLES.find((name) => globalThis.process?.env[name]);
  if (proxy && !given.fetch && urls.some((url) => !LOOPBACK.test(parse(url)?.hostname ?? ""))) {
    throw new Problem(
      Code.badRoute,
      `${proxy} is set, and Node's own fetch may ignore it. Give the wallet a \`fetch\` that uses the proxy.`,
    );
  }
  return {
    fetch: given.fetch ?? ((url, options) => fetch(url, options)),
    patienceMs: given.patienceMs ?? PATIENCE_MS,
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

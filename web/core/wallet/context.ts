import { ALONE, type Crew } from "../crew.ts";
import { Gateways } from "../net/gateways.ts";
import type { Connection } from "../net/http.ts";
import { Reserve } from "../net/reserve.ts";
import { checkProxy, connectionTo, isFit } from "../net/routes.ts";
import { amended, type Amended } from "../protocol/amendments.ts";
import type { Federation } from "../protocol/federation.ts";
import type { Waiting } from "./operations/requests.ts";
import type { Purse } from "./store/purse.ts";
import { Secrets } from "./seed.ts";
import { damaged, type RecordStore, type Store } from "./store/kinds.ts";
import { Vault } from "./store/vault.ts";
import { isValid } from "./pasted.ts";

export interface Options extends Partial<Pick<Connection, "fetch" | "patienceMs" | "isOffline">> {
  /** Without one, the arithmetic is done on the caller's thread. */
  crew?: Crew;
  /** Where it keeps the requests that it waits for, for a program that hands them on to its next wallet object. */
  waiting?: Waiting;
}

/** What an open wallet works with. */
export interface Context {
  store: Vault;
  secrets: Secrets;
  mint: Federation;
  gateways: Gateways;
  reserve: Reserve;
  crew: Crew;
}

export function contextOf(
  stored: Store | RecordStore,
  purse: Purse,
  mint: Federation,
  options: Options,
): Context {
  const { crew = ALONE } = options;
  // Other words would give keys that the backup on paper does not.
  if (!isValid(purse.words.split(" "))) throw damaged();
  const connection = connectionTo([], options);
  const store = new Vault(stored, { id: purse.id, mint });
  const secrets = new Secrets(purse.words, mint.id);
  return { store, crew, mint, secrets, ...routes(connection, mint, purse, crew) };
}

/** Turns to the addresses that the purse's amendments name, if they are others. */
export function reroute(context: Context, purse: Purse): void {
  const { gateways, reserve, mint, crew } = context;
  const now = routes(gateways.connection, mint, purse, crew);
  // The order of the gateways in use says which answered last.
  if (!areSame(now.gateways.urls, gateways.urls)) context.gateways = now.gateways;
  const { identity, url } = now.reserve.reserve;
  if (url !== reserve.reserve.url || identity !== reserve.reserve.identity)
    context.reserve = now.reserve;
}

/** The mint as its amendments have left it. A browser needs a gateway, so it never drops all of its own. */
export function amendedFor(
  mint: Federation,
  { gateways: invited, amendments = [] }: Purse,
): Amended {
  const chain = mint.chain.map(({ link }) => link.amendment);
  const now = amended(mint, invited, [...chain, ...amendments.slice(chain.length)]);
  const gateways = now.gateways.filter((url) => invited.includes(url) || isFit(url));
  return { ...now, gateways: gateways.length > 0 ? gateways : [...invited] };
}

export function areSame(some: string[], others: string[]): boolean {
  return some.toSorted().join() === others.toSorted().join();
}

function routes(connection: Connection, mint: Federation, purse: Purse, crew: Crew) {
  const { gateways, reserve: url, reserveIdentity: identity } = amendedFor(mint, purse);
  for (const it of [...gateways, url]) checkProxy(connection, it);
  return {
    gateways: new Gateways(connection, mint, gateways, crew),
    reserve: new Reserve(connection, { identity, url }),
  };
}

import { ALONE, type Crew } from "../crew.ts";
import { Gateways } from "../net/gateways.ts";
import type { Connection } from "../net/http.ts";
import { Reserve } from "../net/reserve.ts";
import { connectionTo } from "../net/routes.ts";
import { Federation } from "../protocol/federation.ts";
import type { Purse } from "./purse.ts";
import { Secrets } from "./secrets.ts";
import type { RecordStore, Store } from "./store.ts";
import { Vault } from "./vault.ts";

export interface Options extends Partial<Pick<Connection, "fetch" | "patienceMs" | "isOffline">> {
  /** Without one, the arithmetic is done on the caller's thread. */
  crew?: Crew;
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

export function contextOf(store: Store | RecordStore, purse: Purse, options: Options): Context {
  const { crew = ALONE } = options;
  const mint = new Federation(purse.file);
  const connection = connectionTo([...purse.gateways, mint.charter.reserve.url], options);
  return {
    store: new Vault(store, purse.id),
    crew,
    mint,
    secrets: new Secrets(purse.words, mint.id),
    gateways: new Gateways(connection, mint, purse.gateways, crew),
    reserve: new Reserve(connection, mint.charter.reserve),
  };
}

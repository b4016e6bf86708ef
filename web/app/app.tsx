import { useEffect, useState } from "preact/hooks";
import {
  BrowserCrew,
  Code,
  InviteText,
  Problem,
  RequestText,
  Wallet,
  type Overview,
} from "../core/index.ts";
import { useInterval, usePersistence, useRegularly, useRepeatedly, useRoute } from "./hooks.ts";
import { nextNumber } from "./lines.ts";
import { Ask, AskForRest, Asking } from "./screens/ask.tsx";
import { Line } from "./screens/details.tsx";
import { Home } from "./screens/home.tsx";
import { Invited } from "./screens/invited.tsx";
import { Address, isToken, Receive } from "./screens/receive.tsx";
import { CashOut, Redeem } from "./screens/redeem.tsx";
import { Deposit } from "./screens/reserve.tsx";
import { OtherWords } from "./screens/other-words.tsx";
import { FindRequest, Pay } from "./screens/pay.tsx";
import { Send } from "./screens/send.tsx";
import { Settings } from "./screens/settings.tsx";
import { Unsaved } from "./screens/unsaved.tsx";
import { Welcome } from "./screens/welcome.tsx";
import { waiting } from "./waiting.ts";
import type { WatchedStore } from "./watched-store.ts";
import { countIn } from "./wording.ts";

/** What every screen of an open wallet is given. */
export interface Props extends Overview {
  wallet: Wallet;
  join: Join;
  /** The browser has not promised to keep the site's data. */
  mayBeDeleted: boolean;
}

export type Join = (invite: string, words?: string) => Promise<void>;

const RESUME_INTERVAL_MS = 3000;
const crew = new BrowserCrew("crew.js");

export function App({ store }: { store: WatchedStore }) {
  const [wallet, setWallet] = useState<Wallet | null>();
  const [unopened, setUnopened] = useState<Error | null>(null);
  const route = useRoute();
  const open = () =>
    Wallet.open(store, { crew, waiting }).then((opened) => setWallet(opened ?? null), setUnopened);
  useEffect(() => {
    if (wallet) return;
    void open();
    return store.watch(open);
  }, [wallet]);
  useInterval(open, RESUME_INTERVAL_MS, wallet === undefined && !!unopened);
  // One lost download undoes a registration. A page that came over plain HTTP from another machine can have none.
  useRepeatedly(async () => navigator.serviceWorker?.register("worker.js"), RESUME_INTERVAL_MS, []);

  const [hasJustJoined, setHasJustJoined] = useState(false);
  const join: Join = async (invite, words) => {
    const options = { words, crew, waiting, feeMax: 0n, replacesEmpty: !!wallet };
    const joined = await Wallet.join(store, invite, options);
    // Other words could not take what is paid for the requests of the last.
    if (!wallet || words !== undefined) waiting.clear();
    setHasJustJoined(!wallet && words === undefined);
    setWallet(joined);
  };
  if (wallet === undefined) return unopened && <Unsaved error={unopened} retry={open} />;
  if (wallet === null) return <Welcome route={route} join={join} />;
  return (
    <Screens
      {...{ store, wallet, route, join, hasJustJoined }}
      reopen={() => (waiting.clear(), setWallet(undefined))}
    />
  );
}

function Screens(given: {
  store: WatchedStore;
  wallet: Wallet;
  route: string;
  join: Join;
  hasJustJoined: boolean;
  reopen(): void;
}) {
  const { store, wallet, route, join, hasJustJoined, reopen } = given;
  countIn(wallet.mint.unit);
  const mayBeDeleted = !usePersistence();
  const [overview, setOverview] = useState<Overview>();
  const [unsaved, setUnsaved] = useState<Error | null>(null);
  const fail = (error: Error) => {
    const code = error instanceof Problem && error.code;
    if (code === Code.otherWords) return reopen();
    // No screen may go on showing the address of a wallet that is gone.
    if (code === Code.noWallet) setOverview(undefined);
    setUnsaved(error);
  };
  const refresh = () => wallet.overview().then((it) => (setOverview(it), setUnsaved(null)), fail);
  useEffect(() => {
    void refresh();
    return store.watch(refresh);
  }, [wallet]);
  useEffect(() => void wallet.checkOvertaken().catch(() => {}), [wallet]);
  // No write tells of a store that has failed, or of what it holds when it is back.
  useInterval(refresh, RESUME_INTERVAL_MS, true);
  const { error: trouble, isSlow } = useRegularly(() => wallet.resume(), RESUME_INTERVAL_MS, [
    wallet,
  ]);

  if (!overview) return unsaved && <Unsaved wallet={wallet} error={unsaved} retry={refresh} />;
  const props = { wallet, join, mayBeDeleted, ...overview };
  const [name, subject = ""] = route.split("/");
  const number = Number(subject);
  const isLine = /^\d+$/.test(subject) && number < nextNumber(overview.operations);
  if (name === "history" && isLine) return <Line key={route} {...props} number={number} />;
  if (name === "send") return <Send {...props} />;
  if (name === "receive") return <Receive {...props} />;
  if (isToken(route)) return <Receive key={route} {...props} token={route} />;
  if (name === "ask" && isLine) return <AskForRest key={route} {...props} number={number} />;
  if (name === "ask" && subject) return <Asking key={route} {...props} request={subject} />;
  if (name === "ask") return <Ask {...props} />;
  if (name === "pay") return <FindRequest />;
  if (RequestText.matches(route)) return <Pay key={route} {...props} request={route} />;
  if (name === "address") return <Address {...props} />;
  if (name === "deposit") return <Deposit {...props} />;
  if (name === "redeem") return <Redeem {...props} />;
  if (name === "cash-out") return <CashOut {...props} />;
  if (name === "settings") return <Settings {...props} />;
  if (name === "words") return <OtherWords {...props} />;
  // A history that may lack a payment would have the member make it again.
  if (unsaved) return <Unsaved wallet={wallet} error={unsaved} retry={refresh} />;
  const home = <Home {...props} {...{ trouble, isSlow, hasJustJoined }} />;
  if (!InviteText.matches(route)) return home;
  return <Invited key={route} {...{ wallet, join }} invite={route} otherwise={home} />;
}

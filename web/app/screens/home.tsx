import { cashedOut, isSilence, type WindDown } from "../../core/index.ts";
import type { Props } from "../app.tsx";
import { useIsOnline, useLoaded } from "../hooks.ts";
import { useWorthAtReserve } from "../parts/accounts.tsx";
import { CashOuts } from "../parts/cash-outs.tsx";
import { Gathering } from "../parts/gathering.tsx";
import { History } from "../parts/history.tsx";
import { Copy, Headline, Icon, Offline } from "../parts/layout.tsx";
import { Arrival } from "../parts/pay-in.tsx";
import { Unspendable } from "../parts/unspendable.tsx";
import { isRecovery, isWorthShowing, wordingOf } from "../outcomes.ts";
import { figure } from "../wording.ts";
import { BackupCard } from "./backup.tsx";
import { Offer } from "./details.tsx";

const ACTIONS = { send: "Send", receive: "Receive", deposit: "Deposit", redeem: "Redeem" } as const;

export function Home(props: Props & { trouble: unknown; isSlow: boolean; hasJustJoined: boolean }) {
  const { wallet, balance, operations, isRestoring, isSeekingDeposits, trouble } = props;
  const { isBackedUp, isEmpty, isMintSilent, isSlow, mayBeDeleted, hasJustJoined, windDown } =
    props;
  const isOnline = useIsOnline();
  const offer = operations.find(({ status }) => status === "offered");
  return (
    <main>
      <section class="hero">
        <header>
          <h1>{wallet.mint.charter.name}</h1>
          <Offline />
          <a class="round" href="#settings" aria-label="Backup and settings">
            <Icon name="menu" />
          </a>
        </header>
        <small>Balance, as this device knows it</small>
        <Headline
          label="Balance"
          text={isRestoring && balance.spendable === 0n ? "…" : figure(balance.spendable)}
        />
        {isRestoring && <p>Looking for your money…</p>}
        {!isRestoring && isSeekingDeposits && <p>Asking the reserve about your deposits…</p>}
        <Unspendable {...props} />
        <nav>
          {Object.entries(ACTIONS).map(([name, label]) => (
            <a href={`#${name}`}>
              <span class="round">
                <Icon name={name as keyof typeof ACTIONS} />
              </span>
              {name === "deposit" && windDown ? "Reserve" : label}
            </a>
          ))}
        </nav>
      </section>
      {trouble instanceof Error && !isSilence(trouble) && (
        <p class="notice bad">{trouble.message} What is waiting goes on once it can.</p>
      )}
      {props.blocked && <p class="notice bad">{props.blocked}</p>}
      {isOnline && isMintSilent && (
        <p class="notice wait">
          The mint is not answering. Nothing is lost, and the wallet keeps trying.
        </p>
      )}
      {isSlow && !isMintSilent && (
        <p class="notice wait">The wallet is waiting for an answer. It keeps trying.</p>
      )}
      {windDown && <Closing {...{ wallet, operations, windDown }} />}
      <Arrival wallet={wallet} isClosing={!!windDown} />
      <CashOuts wallet={wallet} />
      <News {...props} />
      {offer && <Offer wallet={wallet} restore={offer} />}
      {isEmpty && (
        <a class="centred" href="#words">
          Use other 12 words
        </a>
      )}
      {!isBackedUp && !isRestoring && (
        <BackupCard
          {...{ wallet, mayBeDeleted }}
          isAsking
          isOpen={hasJustJoined && !operations.some(isWorthShowing)}
        />
      )}
      <h2>History</h2>
      <History {...props} />
    </main>
  );
}

export function Closing(props: Pick<Props, "wallet" | "operations"> & { windDown: WindDown }) {
  const { wallet, operations, windDown } = props;
  const { notice, successor } = windDown;
  const isShared = useLoaded(
    async () => successor && wallet.sharesReserveWith(successor),
    [successor],
  );
  return (
    <section class="card urgent">
      <h3>This mint is closing</h3>
      <p>It takes no more deposits. Spend or redeem your money while it runs. Its operators say:</p>
      <p class="memo">{notice}</p>
      <Gathering {...{ wallet, operations }} />
      {successor && (
        <small>
          They name another mint. Join it in another browser, with this code.{" "}
          {isShared === true ? SAME_RESERVE : isShared === false ? OTHER_RESERVE : UNKNOWN_RESERVE}
        </small>
      )}
      {successor && <Copy label="The other mint's invite code" text={successor} />}
    </section>
  );
}

const SAME_RESERVE =
  "It has the same reserve. Copy your account from its Deposit screen, and redeem to that account here. Money that you have redeemed already can be paid there under Reserve.";
const OTHER_RESERVE =
  "It has another reserve, so no money can be paid from here to your account there. Redeem it to your bank or in cash, and pay it in there.";
const UNKNOWN_RESERVE =
  "It has not answered yet, so the wallet cannot tell how your money gets there.";

/** Says why money is missing, until the member does something else. */
export function News({ wallet, operations, isSeekingDeposits }: Props) {
  // The locked payments that a restore finds come after it.
  const lines = operations.filter((it) => isWorthShowing(it) && !(it.kind === "lock" && it.known));
  // So does a payment that finds notes spent by a copy, and is then made from the rest.
  const isPaidFromRest = lines.at(-1)?.kind === "send" && lines.at(-2)?.isByRestore === false;
  const last = lines.at(isPaidFromRest ? -2 : -1);
  if (!last) return null;
  const { explanation, warning } = wordingOf(last);
  if (last.kind === "overtaken" || last.kind === "gone" || last.kind === "void")
    return <p class="notice bad">{explanation}</p>;
  if (last.kind !== "restore" || isRecovery(last) || last.followsLoss) return null;
  if (last.status === "pending" || last.status === "offered") return null;
  if (!warning && last.amount === 0n) return isSeekingDeposits ? null : <NoCash wallet={wallet} />;
  const news = warning ?? (cashedOut(last) > 0n ? explanation : undefined);
  return news ? <p class="notice wait">{news}</p> : null;
}

/** Only the reserve can tell whether words that have no cash own nothing. */
function NoCash({ wallet }: Pick<Props, "wallet">) {
  const sum = useWorthAtReserve(wallet, false);
  if (sum === undefined) return null;
  return (
    <p class="notice wait">
      {sum > 0n
        ? `Your money is at the reserve, where these 12 words have ${figure(sum)}.`
        : "These 12 words have no money at this mint or its reserve. If you expected some, check each word against your paper."}
    </p>
  );
}

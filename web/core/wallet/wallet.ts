import { ALONE, type Crew } from "../crew.ts";
import { Code, Problem } from "../errors.ts";
import {
  AMOUNT_MAX,
  CHANGE_ROUNDS_MAX,
  INPUT_NOTES_MAX,
  PATIENCE_MS,
  TOKEN_NOTES_MAX,
} from "../limits.ts";
import { Gateways } from "../net/gateways.ts";
import type { Connection } from "../net/http.ts";
import { Reserve } from "../net/reserve.ts";
import { random32 } from "../protocol/borsh.ts";
import { Federation } from "../protocol/federation.ts";
import { worth } from "../protocol/notes.ts";
import { publicKey } from "../protocol/signing.ts";
import type { Payout } from "../protocol/statements.ts";
import { AccountText, InviteText, PayeeText } from "../protocol/text.ts";
import { backupOf, type Backup } from "./backup.ts";
import { ascending, price, upTo } from "./change.ts";
import {
  checkOvertaken,
  checkOvertakenBriefly,
  checkPayment,
  closePayment,
  dropSpent,
} from "./checks.ts";
import { hasMetClosedKeyset } from "./closed.ts";
import {
  beginChange,
  changeFor,
  choose,
  mayBring,
  noneLeftForFee,
  notEnough,
  type Need,
} from "./needs.ts";
import { toTidy } from "./plan.ts";
import { admit, balanceOf, begin, issuedAt, newPurse, withdraw } from "./purse.ts";
import type { Balance, Held, Operation, Purse } from "./purse.ts";
import { refuseRepeat, Repeated, tokenId } from "./repeats.ts";
import { beginRestore } from "./restore.ts";
import { allOf, awaited, Runner } from "./runner.ts";
import { newWords, parseWords, Secrets } from "./secrets.ts";
import { beginPayment, type Context } from "./steps.ts";
import { onlyFor, type Store } from "./store.ts";
import { handOver, openToken, parsePayee } from "./tokens.ts";

export interface Options extends Partial<Connection> {
  /** Without one, the arithmetic is done on the caller's thread. */
  crew?: Crew;
}

export interface Overview {
  balance: Balance;
  /** Oldest first. */
  operations: Operation[];
  /** This device's address for locked notes. A restore changes it. */
  address: string;
  isRestoring: boolean;
  /** A restore has found the notes, and waits for the reserve to look for deposits. */
  isSeekingDeposits: boolean;
}

/**
 * One member's money at one mint. Any number of these may share a store. If that is cleared, they throw
 * error 701, and 705 once it holds a new wallet, which must be opened anew.
 *
 * A call that throws has paid nobody, and never will, unless the error is 722: the store then cannot tell
 * whether it is written down, and the next `overview` will. One that returns an operation has written it down,
 * and its `status` says how far it got. Never repeat one that is `pending`: `resume` carries it on.
 *
 * A payment may wait for the network before it is written down, and no history shows it until then. Abort
 * its `signal` when the member stops waiting: it then throws the signal's reason, unless it is written.
 */
export class Wallet {
  readonly mint: Federation;
  readonly #context: Context;
  readonly #runner: Runner;
  /** For the backup alone, which is needed most when the store fails. */
  #lastRead: Purse;

  private constructor(store: Store, purse: Purse, { crew = ALONE, ...given }: Options) {
    const connection = { ...USUAL_CONNECTION, ...given };
    const mint = (this.mint = new Federation(purse.file));
    this.#context = {
      store: onlyFor(purse, store),
      crew,
      mint,
      secrets: new Secrets(purse.words, mint.id),
      gateways: new Gateways(connection, mint, purse.gateways, crew),
      otherGateways: new Gateways(connection, mint, purse.gateways.toReversed(), crew),
      reserve: new Reserve(connection, mint.charter.reserve),
    };
    this.#runner = new Runner(this.#context);
    this.#lastRead = purse;
  }

  /** The wallet in the store, if there is one. It needs no network. */
  static async open(store: Store, options: Options = {}): Promise<Wallet | undefined> {
    const purse = await store.read();
    return purse && new Wallet(store, purse, options);
  }

  /**
   * Makes a wallet. One that exists keeps its money, and takes the invite's addresses.
   * With `words`, the next `resume` restores what they own.
   */
  static async join(store: Store, invite: string, options: { words?: string } & Options = {}) {
    const words = options.words === undefined ? undefined : parseWords(options.words);
    const { mint, urls } = await Gateways.invitedBy({ ...USUAL_CONNECTION, ...options }, invite);
    await store.write((purse) => {
      if (!purse) return newPurse(words ?? newWords(), mint.file, urls, words !== undefined);
      // The id leaves out later keysets, and an invite must not bring in keys of its own.
      if (!new Federation(purse.file).hasKeysOf(mint)) {
        throw new Problem(Code.otherMintsWallet, "The wallet here belongs to another mint.");
      }
      if (words && words !== purse.words)
        throw new Problem(Code.otherWords, "The wallet here has other words.");
      if (words) beginRestore(purse);
      return { ...purse, file: mint.file, gateways: urls };
    });
    return (await Wallet.open(store, options))!;
  }

  /** It throws while the store has taken no write, since a power cut might undo what it would show. */
  async overview(): Promise<Overview> {
    await this.#runner.sync();
    const purse = await this.#read();
    const address = PayeeText.format(this.#context.secrets.address(purse.salt));
    return {
      balance: balanceOf(purse),
      operations: purse.operations,
      address,
      isRestoring: !!purse.restoring,
      isSeekingDeposits: !!purse.isSeekingDeposits,
    };
  }

  async words(): Promise<string> {
    return (await this.backup()).words;
  }

  /** All that a restore needs. While the store cannot be read, it is as of the last read. */
  async backup(): Promise<Backup> {
    return backupOf(this.mint, await this.#read().catch(() => this.#lastRead));
  }

  /** Whether `join` with this invite would change nothing. */
  async uses(invite: string): Promise<boolean> {
    const [{ fingerprint, gateways }, purse] = [InviteText.parse(invite), await this.#read()];
    const named = (urls: string[]) => urls.toSorted().join();
    return fingerprint === this.mint.fingerprint && named(gateways) === named(purse.gateways);
  }

  /** The member's account at the reserve. */
  get account(): string {
    return AccountText.format(this.#account);
  }

  reserveBalance(): Promise<bigint> {
    return this.#context.reserve.balance(this.#account);
  }

  /** Fills the account with play money. */
  async faucet(amount: bigint): Promise<Operation> {
    checkAmount(amount);
    const transfer = { from: null, to: this.#account, amount, claim: null, nonce: random32() };
    return this.#run((purse) => begin(purse, { kind: "faucet", amount, transfer }));
  }

  /** Turns money in the account into notes. */
  async deposit(amount: bigint, signal?: AbortSignal): Promise<Operation> {
    checkAmount(amount, 2n * this.mint.noteFee + 1n);
    await this.#context.gateways.ping();
    const nonce = random32();
    const claim = publicKey(this.#context.secrets.claim(nonce));
    const transfer = { from: this.#account, to: this.mint.id, amount, claim, nonce };
    return this.#run((purse) => begin(purse, { kind: "deposit", amount, transfer }), signal);
  }

  /** Makes a token that anyone can claim. It needs a network only if it must make change. */
  async send(amount: bigint, signal?: AbortSignal): Promise<Operation> {
    checkAmount(amount, this.mint.noteFee + 1n);
    let unspent: Held | undefined;
    const check = async () => void (unspent = await checkOvertakenBriefly(this.#context));
    await check();
    const pay = (purse: Purse, notes: Held[]) => {
      // A note of unknown age vouches for no other.
      const since = unspent?.position ?? Infinity;
      const isUnchecked = notes.some((it) => it.serial !== unspent?.serial && issuedAt(it) < since);
      return begin(purse, { kind: "send", amount, isUnchecked, ...handOver(this.mint, notes) });
    };
    const need = { amount, isExact: true, countMax: TOKEN_NOTES_MAX, signal };
    return this.#withNotes(need, pay, check);
  }

  /** Makes a token that only the payee can claim, and that cannot be taken back. */
  async lock(amount: bigint, address: string, signal?: AbortSignal): Promise<Operation> {
    checkAmount(amount, this.mint.noteFee + 1n);
    const payee = parsePayee(this.mint, address);
    await this.#context.gateways.ping();
    const need = {
      amount: price(amount, this.mint.noteFee),
      isExact: true,
      countMax: INPUT_NOTES_MAX,
      signal,
    };
    const { spendable } = balanceOf(await this.#read());
    if (amount <= spendable && spendable < need.amount) throw noneLeftForFee();
    return this.finish(
      await this.#withNotes(need, (purse, notes) =>
        beginPayment(this.mint, purse, { kind: "lock", amount, payee, notes }),
      ),
    );
  }

  /**
   * Has the reserve pay all of the amount, or nothing. Where merging would cost a fee or is refused, notes
   * that fill several requests are paid out in parts, and another device could spend some in between (723).
   */
  async redeem(amount: bigint, to = this.account, signal?: AbortSignal): Promise<Operation> {
    checkAmount(amount);
    const payout = { account: AccountText.parse(to), amount };
    if (payout.account === this.mint.id)
      throw new Problem(Code.badPayout, "That is the mint's own account.");
    await this.#context.gateways.ping();
    const isFree = this.mint.noteFee === 0n;
    const isDiscreet = isFree && !hasMetClosedKeyset(await this.#read());
    const exact = { amount, isExact: true, countMax: Infinity, signal };
    const countMax = isFree ? INPUT_NOTES_MAX : Infinity;
    const need = { ...exact, isExact: false, isDiscreet, countMax };
    // This is a refused merge. No second try follows a refused payout: a copy would not know of it.
    return this.#payOut(payout, need).catch((error) => {
      if (!(error instanceof Problem && error.code === Code.keysetClosed)) throw error;
      return this.#payOut(payout, exact);
    });
  }

  async #payOut(payout: Payout, need: Need): Promise<Operation> {
    const { amount } = payout;
    // No part is paid if a later one is bound to fail. The payouts link these notes anyway.
    const chosen = choose((await this.#read()).notes, need) ?? [];
    if (chosen.length > INPUT_NOTES_MAX) await dropSpent(this.#context, chosen);
    return this.finish(
      await this.#withNotes(need, (purse, notes) =>
        // With the largest note last, only the last part has change.
        beginPayment(this.mint, purse, { kind: "redeem", amount, payout, notes: ascending(notes) }),
      ),
    );
  }

  /**
   * Verifies a token and keeps it, with no network. The payment is final at once if its kind is
   * `receiveLocked`. Otherwise **the payer can still spend it** until `finish` has reissued it.
   * An unclaimed token of this wallet's own is no different: its holder may have spent it.
   * A token that it has taken before throws `Repeated`, which has the first operation.
   */
  async accept(token: string): Promise<Operation> {
    const { notes, salt } = openToken(this.mint, this.#context.secrets, token);
    const accepting = this.#update((purse) => {
      refuseRepeat(purse, notes);
      if (salt && salt !== purse.salt) {
        const message = "This token is for another address of your 12 words. It is no new payment.";
        throw new Problem(Code.lockedToEarlierAddress, message);
      }
      const serials = notes.map(({ serial }) => serial).join();
      const own = purse.operations.find((it) => canTakeBack(it) && it.serials?.join() === serials);
      if (!own) return this.#keep(purse, salt ? "receiveLocked" : "receive", notes);
      const returned = beginTaking(purse, "receive", own.notes);
      closePayment(own, "returned");
      return returned;
    });
    return accepting.catch(async (error) => {
      // A till may act on what became of the token the first time, so that must be on disk.
      if (error instanceof Repeated) await this.#runner.sync();
      throw error;
    });
  }

  /** Accepts a token and reissues it. */
  async receive(token: string): Promise<Operation> {
    return this.finish(await this.accept(token));
  }

  /** Reissues a token that `accept` refuses with error 718. Another device may have counted on it. */
  async recover(token: string): Promise<Operation> {
    const { notes } = openToken(this.mint, this.#context.secrets, token);
    await this.#context.gateways.ping();
    return this.#run((purse) => (refuseRepeat(purse, notes), this.#keep(purse, "restore", notes)));
  }

  /** Ends as `takenBack`, or as `done` if the token was spent first. */
  async takeBack({ number }: Operation, signal?: AbortSignal): Promise<Operation> {
    await this.#context.gateways.ping();
    return this.#run((purse) => startTakingBack(purse.operations[number]), signal);
  }

  /** Asks whether a payment's token is spent. That shows the mint that its notes belong together. */
  checkClaimed(payment: Operation): Promise<Operation> {
    return checkPayment(this.#context, payment);
  }

  /**
   * Drops the notes that a restore has moved to another device. A gateway knows the wallet again by this
   * question, so leave it to the member. `send` asks too, and `resume` once it has a reason.
   */
  checkOvertaken(): Promise<void> {
    return checkOvertaken(this.#context);
  }

  /**
   * Finds all that the 12 words own, and the unclaimed tokens that were locked to these addresses, and
   * reissues it together with the balance. Error 722 says that it has begun, and `resume` carries it on.
   */
  async restore(addresses: string[] = []): Promise<void> {
    const payees = addresses.map((address) => parsePayee(this.mint, address));
    await this.#context.gateways.ping();
    await this.#update((purse) => beginRestore(purse, payees));
    await allOf([this.#runner.restore(), this.#runner.finishAll()]).catch(({ message }: Error) => {
      const rest = "The restore is not finished, and the wallet carries on with it.";
      throw new Problem(Code.unfinished, `${message} ${rest}`);
    });
  }

  /**
   * Carries on with all that is pending, makes the small notes that paying offline needs, and merges
   * spare ones. It ends when the slowest has, so call it again without waiting for that.
   */
  async resume(): Promise<void> {
    const runner = this.#runner;
    const needsMintAlone = (operation: Operation) => awaited(operation) === "mint";
    const { operations } = await this.#read();
    const check = () => runner.once("sentinel", () => this.checkOvertaken());
    const left = operations.filter((it) => it.draft && !runner.isRunning(it));
    // While their answers were lost, a restore elsewhere may have taken the new notes.
    const finishLeft = async (operation: Operation) => {
      if ((await runner.finish(operation)).status === "done") await check();
    };
    const restock = async () => {
      if ((await this.#read()).mayBeOvertaken) await check();
      if (await runner.finishAll(needsMintAlone)) await runner.once("tidy", () => this.#tidy());
    };
    await allOf([runner.restore(), runner.finishAll(), ...left.map(finishLeft), restock()]);
    await restock();
  }

  /** Takes an operation as far as it will go. It is still `pending` if no answer came, or none could be stored. */
  finish(operation: Operation): Promise<Operation> {
    return this.#runner.finish(operation).catch(() =>
      this.#read().then(
        ({ operations }) => operations[operation.number]!,
        () => operation,
      ),
    );
  }

  async #tidy(): Promise<void> {
    // Where notes cost a fee, the wallet does not spend it unasked.
    if (this.mint.noteFee > 0n || hasMetClosedKeyset(await this.#read())) return;
    while (toTidy((await this.#read()).notes)) {
      await this.#context.gateways.ping();
      const change = await this.#update((purse) => {
        const plan = toTidy(purse.notes);
        return plan && beginChange(purse, plan);
      });
      if (!change || (await this.#runner.finish(change)).status !== "done") return;
    }
  }

  /** Hands `use` the notes that it needs, after making change or merging notes if it must. */
  async #withNotes(
    need: Need,
    use: (purse: Purse, notes: Held[]) => Operation,
    afterWaiting = async () => {},
  ): Promise<Operation> {
    let mayWait = true;
    for (let round = 0; round < CHANGE_ROUNDS_MAX; round++) {
      const operation = await this.#runner.record((purse) => {
        need.signal?.throwIfAborted();
        const { spendable, pending, locked, unconfirmed } = balanceOf(purse);
        if (spendable + pending + locked + unconfirmed < need.amount) throw notEnough(purse);
        const notes = choose(purse.notes, need);
        return notes && use(purse, withdraw(purse, notes));
      });
      if (operation) return operation;

      await this.#context.gateways.ping().catch(async () => {
        const purse = await this.#read();
        if (worth(purse.notes) < need.amount) throw notEnough(purse);
        const nearest = worth(upTo(purse.notes, need.amount));
        const message = `You lack the exact notes, and making change needs a network. You can pay ${nearest} now.`;
        throw new Problem(Code.noExactNotes, message);
      });
      const isAwaited = mayBring(await this.#read(), need);
      const change = await this.#update((purse) => {
        const shouldWait = mayWait && purse.operations.some(isAwaited);
        return shouldWait || choose(purse.notes, need)
          ? undefined
          : changeFor(purse, need, this.mint.noteFee);
      }, need.signal);
      if (!change) {
        mayWait &&= await this.#runner.finishAll(isAwaited);
        await afterWaiting();
        continue;
      }
      const { status, problem } = await this.finish(change);
      if (problem) throw new Problem(problem.code, problem.message);
      if (status === "pending") break;
    }
    throw new Problem(
      Code.changeUnfinished,
      "The mint has not made change yet, so nothing was paid. Try again later.",
    );
  }

  #keep(purse: Purse, kind: Operation["kind"], notes: Held[]): Operation {
    if (worth(notes) <= this.mint.noteFee)
      throw new Problem(Code.badAmount, "The mint's fee would take all of this token.");
    if (admit(purse, notes).length < notes.length) {
      throw new Problem(
        Code.seenBefore,
        "This wallet has had this token before. It is no new payment.",
      );
    }
    return beginTaking(purse, kind, notes);
  }

  async #run(start: (purse: Purse) => Operation, signal?: AbortSignal): Promise<Operation> {
    return this.finish(await this.#update(start, signal));
  }

  /** The signal is tested inside the write, so what the member has left is either written by then or never. */
  #update<T>(change: (purse: Purse) => T, signal?: AbortSignal): Promise<T> {
    return this.#runner.update((purse) => (signal?.throwIfAborted(), change(purse)));
  }

  async #read(): Promise<Purse> {
    return (this.#lastRead = await this.#runner.read());
  }

  get #account() {
    return publicKey(this.#context.secrets.account());
  }
}

export function canTakeBack(operation: Operation): boolean {
  return operation.kind === "send" && operation.status === "unclaimed";
}

const USUAL_CONNECTION: Connection = {
  fetch: (url, options) => fetch(url, options),
  patienceMs: PATIENCE_MS,
  isOffline: () => globalThis.navigator?.onLine === false,
};

function startTakingBack(operation: Operation | undefined): Operation {
  if (!operation || !canTakeBack(operation))
    throw new Problem(Code.notUnclaimed, "That payment cannot be taken back.");
  operation.status = "pending";
  return operation;
}

function beginTaking(purse: Purse, kind: Operation["kind"], notes: Held[]): Operation {
  return begin(purse, { kind, amount: worth(notes), notes, tokenId: tokenId(notes) });
}

function checkAmount(amount: bigint, least = 1n): void {
  if (amount < least) throw new Problem(Code.badAmount, `The amount must be at least ${least}.`);
  if (amount > AMOUNT_MAX)
    throw new Problem(Code.badAmount, `The amount must be at most ${AMOUNT_MAX}.`);
}

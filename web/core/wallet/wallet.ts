import { Code, Problem } from "../errors.ts";
import { RECENT_OPERATIONS } from "../limits.ts";
import type { Terms as ReserveTerms } from "../net/reserve.ts";
import { whyBlocked } from "../net/routes.ts";
import type { WindDown } from "../protocol/amendments.ts";
import { random32 } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import type { Terms } from "../protocol/payments.ts";
import { publicKey } from "../protocol/signing.ts";
import { AccountText, InviteText, PayeeText, UpdateText } from "../protocol/text.ts";
import { accountsOf, fundingFor, prepareDeposit, tooLittleAtReserve } from "./accounts.ts";
import { openRequest } from "./answering.ts";
import { Till, type Delivery, type Wish } from "./asking.ts";
import { backupOf, type Backup } from "./backup.ts";
import { ascending, reach } from "./change.ts";
import { checkPayment, dropSpent } from "./checks.ts";
import { amendedFor, areSame, contextOf, type Context, type Options } from "./context.ts";
import { beginPayment } from "./drafts.ts";
import { follow, takeUpdate } from "./following.ts";
import { isEmpty, join, type JoinOptions } from "./joining.ts";
import type { PaymentKind } from "./needs.ts";
import { started, type Operation, type Started } from "./operation.ts";
import { catchUpBriefly } from "./overtaken.ts";
import { nextNumber, operationAt, operationsBetween } from "./past.ts";
import { pay, type Payment } from "./paying.ts";
import { gather } from "./pile.ts";
import { at, balanceOf, begin, type Balance, type Purse } from "./purse.ts";
import { checkAmount, checkFeeMax, quoteDeposit, quotePayment, quoteReissue } from "./quotes.ts";
import { quoteToken, type Quote } from "./quotes.ts";
import { beginRecovering, beginReturning } from "./receiving.ts";
import { beginRestore, takeUpOffer } from "./restore.ts";
import { Runner } from "./runner.ts";
import { beginAnswer, beginLock, beginSend, kindFor } from "./sending.ts";
import type { RecordStore, Store } from "./store.ts";
import { openToken, parsePayee } from "./tokens.ts";
import { Upkeep } from "./upkeep.ts";
import { Vault } from "./vault.ts";

export interface Overview {
  balance: Balance;
  /** Any one amount up to this can be paid with no network. */
  offlineReach: bigint;
  /** The latest 100, and any older ones that are not over. Oldest first. `history` has the rest. */
  operations: Operation[];
  /** This device's address for locked notes. A restore changes it. */
  address: string;
  /** `confirmBackup` was called, or the words came from a backup. */
  isBackedUp: boolean;
  /** It holds no money and waits for none, so other words may replace it. */
  isEmpty: boolean;
  /** `resume` got no answer when it last asked whether a restore has moved the money. */
  isMintSilent: boolean;
  isRestoring: boolean;
  /** A restore has found the notes, and waits for the reserve to look for deposits. */
  isSeekingDeposits: boolean;
  /** The mint is closing, and takes no more deposits. */
  windDown: WindDown | undefined;
  /** Why this page cannot call the mint or the reserve, in words for the member. */
  blocked: string | undefined;
}

/**
 * One member's money at one mint. Any number of these may share a store. If that is cleared, they throw
 * error 701, and 705 once it holds a new wallet, which must be opened anew.
 *
 * A call that throws has paid nobody, and never will, unless the error's `mayRepeat` is false: the store then
 * cannot tell whether it is written down, and the next `overview` will. One that returns has `Started`.
 *
 * A payment may wait for the network before it is written down, and no history shows it until then. Abort
 * its `signal` when the member stops waiting: it then throws the signal's reason, unless it is written.
 */
export class Wallet {
  readonly mint: Federation;
  readonly #context: Context;
  readonly #runner: Runner;
  readonly #till: Till;
  readonly #upkeep: Upkeep;
  /** For the backup alone, which is needed most when the store fails. */
  #lastRead: Purse;

  private constructor(context: Context, purse: Purse) {
    this.#context = context;
    this.mint = this.#context.mint;
    this.#runner = new Runner(this.#context);
    this.#till = new Till(this.#context, this.#runner);
    this.#upkeep = new Upkeep(this.#context, this.#runner);
    this.#lastRead = purse;
  }

  /** The wallet in the store, if there is one. It needs no network. */
  static async open(
    store: Store | RecordStore,
    options: Options = {},
  ): Promise<Wallet | undefined> {
    const found = await new Vault(store).peek();
    return found && new Wallet(contextOf(store, found.purse, found.mint, options), found.purse);
  }

  /** Makes a wallet. One that exists keeps its money, and takes the invite's addresses. */
  static async join(
    store: Store | RecordStore,
    invite: string,
    options: JoinOptions = {},
  ): Promise<Wallet> {
    await join(store, invite, options);
    const wallet = (await Wallet.open(store, options))!;
    // It has joined, so nothing may throw. `resume` follows them too.
    await follow(wallet.#context).catch(() => {});
    return wallet;
  }

  /** It throws while the store has taken no write, since a power cut might undo what it would show. */
  async overview(): Promise<Overview> {
    await this.#runner.sync();
    const purse = await this.#look((it) => {
      operationsBetween(it, nextNumber(it) - RECENT_OPERATIONS);
      return it;
    });
    const { operations, isBackedUp } = purse;
    const { windDown, gateways, reserve } = amendedFor(this.mint, purse);
    return {
      balance: balanceOf(purse),
      offlineReach: reach(purse.notes, purse.pile?.counts),
      operations,
      address: PayeeText.format(this.#context.secrets.address(purse.salt)),
      isBackedUp,
      isEmpty: isEmpty(purse),
      isMintSilent: this.#upkeep.isMintSilent,
      isRestoring: operations.some(({ search }) => search),
      isSeekingDeposits: operations.some(({ claimed }) => claimed),
      windDown,
      blocked: whyBlocked("mint", gateways) ?? whyBlocked("reserve", [reserve]),
    };
  }

  /** Up to `count` operations whose numbers are below `before`, oldest first. Numbers begin at 0. */
  async history({ before = Infinity, count = RECENT_OPERATIONS } = {}): Promise<Operation[]> {
    if (![before, count].every((it) => Number.isInteger(it) || it === Infinity))
      throw new Problem(Code.notUnclaimed, "Operations are counted in whole numbers.");
    await this.#runner.sync();
    return this.#look((purse) => {
      const end = Math.min(before, nextNumber(purse));
      return operationsBetween(purse, end - count, end);
    });
  }

  async words(): Promise<string> {
    return (await this.backup()).words;
  }

  /** All that a restore needs. While the store cannot be read, it is as of the last read. */
  async backup(): Promise<Backup> {
    return backupOf(this.mint, await this.#read().catch(() => this.#lastRead));
  }

  /** Remembers that the member has written the backup down. */
  async confirmBackup(): Promise<void> {
    await this.#runner.update((purse) => (purse.isBackedUp = true));
  }

  /** Whether `join` with this invite would change nothing. */
  async uses(invite: string): Promise<boolean> {
    const [{ fingerprint, gateways }, purse] = [InviteText.parse(invite), await this.#read()];
    const known = [purse.gateways, amendedFor(this.mint, purse).gateways];
    return fingerprint === this.mint.fingerprint && known.some((urls) => areSame(urls, gateways));
  }

  /** The member's standing account at the reserve, which others can pay into. */
  get account(): string {
    return AccountText.format(publicKey(this.#context.secrets.account()));
  }

  /** The sum of all the member's accounts. */
  async reserveBalance(): Promise<bigint> {
    const { secrets, reserve } = this.#context;
    const amounts = await reserve.balances(accountsOf(secrets, await this.#read()));
    return amounts.reduce((sum, amount) => sum + amount);
  }

  reserveTerms(): Promise<ReserveTerms> {
    return this.#context.reserve.terms();
  }

  /** What that call would cost now, or what it would throw. Only a deposit's needs a network. */
  async quote(kind: PaymentKind | "deposit", amount: bigint): Promise<Quote> {
    checkAmount(kind, amount, this.mint);
    const purse = await (kind === "deposit" ? this.#read() : this.#look(gather));
    const isOffline = this.#context.gateways.connection.isOffline();
    if (kind !== "deposit") return quotePayment(kind, amount, purse, this.#context, isOffline);
    const funding = await fundingFor(this.#context, purse, amount);
    if (!funding) throw tooLittleAtReserve();
    return { ...quoteDeposit(amount, purse, this.mint.noteFee), reserveFee: funding.fees };
  }

  /** The same for `pay`, with what the request says. */
  async quoteRequest(text: string): Promise<Quote & { terms: Terms; isLocked: boolean }> {
    const request = await openRequest(this.#context, text);
    const isOnline = !this.#context.gateways.connection.isOffline();
    const [kind, { terms }] = [kindFor(request, await this.#read(), isOnline), request];
    return { ...(await this.quote(kind, terms.amount)), terms, isLocked: kind === "lock" };
  }

  /** The same for receiving or recovering a token, whether or not it is a new payment. */
  async quoteToken(token: string): Promise<Quote> {
    const { notes, salt } = await openToken(this.#context, token);
    return quoteToken(notes, !!salt, await this.#read(), this.mint);
  }

  /** The same for `takeBack` or `approve`. With no operation it is for a restore that finds nothing new. */
  async quoteReissue(operation?: Operation): Promise<Quote> {
    return this.#look((purse) =>
      operation
        ? quoteReissue(lookUp(purse, operation).notes, purse.notes, this.mint.noteFee)
        : quoteReissue(gather(purse).notes, [], this.mint.noteFee),
    );
  }

  /** Fills the account with play money, if the reserve has any. */
  async faucet(amount: bigint): Promise<Started> {
    checkAmount("faucet", amount, this.mint);
    await this.#read();
    await this.reserveTerms();
    const to = AccountText.parse(this.account);
    const transfer = { from: null, to, amount, claim: null, nonce: random32() };
    return this.#run((it) =>
      begin(it, { kind: "faucet", ...at("transferring"), amount, transfer }),
    );
  }

  /** Turns money at the reserve into notes. */
  async deposit(amount: bigint, signal?: AbortSignal): Promise<Started> {
    checkAmount("deposit", amount, this.mint);
    await this.#upkeep.catchUp();
    // The wallet may only just have learned of a higher fee.
    checkAmount("deposit", amount, this.mint);
    return this.#run(await prepareDeposit(this.#context, amount, signal), signal);
  }

  /**
   * Makes a token that anyone can claim. Online it first reissues the notes, since the store may be a copy
   * whose original has spent them. Offline it needs the exact notes, and the token `isUnchecked`.
   */
  async send(amount: bigint, signal?: AbortSignal): Promise<Started> {
    checkAmount("send", amount, this.mint);
    const isOnline = await catchUpBriefly(this.#context);
    return started(await beginSend(this.#context, this.#runner, { amount, isOnline, signal }));
  }

  /** Makes a token that only the payee can claim, and that cannot be taken back. */
  async lock(amount: bigint, address: string, signal?: AbortSignal): Promise<Started> {
    checkAmount("lock", amount, this.mint);
    const order = { amount, payee: parsePayee(this.mint, address), isOnline: true, signal };
    await this.#upkeep.catchUp();
    return this.finish(await beginLock(this.#context, this.#runner, order));
  }

  /**
   * Answers a payment request. One that names a shop is `pending` until that has signed for the token, and
   * has `failed` if it refuses and all comes back. For any other, show the payee the `token`. A request that this wallet has
   * paid before throws `AlreadyPaid`, so this may be repeated after a crash.
   */
  async pay(request: string, signal?: AbortSignal): Promise<Started> {
    await this.#runner.sync();
    const opened = await openRequest(this.#context, request);
    checkAmount("send", opened.terms.amount, this.mint);
    return this.finish(await beginAnswer(this.#context, this.#runner, opened, signal));
  }

  /** Makes a payment request, with no network and no write. Without `deliverTo`, this object waits for it. */
  request(wish: Wish): string {
    return this.#till.request(wish);
  }

  /**
   * Decides on what a payer has posted to a request's `deliverTo`, as parsed JSON. It may be called any number
   * of times at once. A request that is cancelled is not `isOpen`. If it throws, answer with an HTTP error.
   */
  takeDelivery(body: unknown, isOpen: (terms: Terms) => boolean = () => true): Promise<Delivery> {
    return this.#till.takeDelivery(body, isOpen);
  }

  /**
   * Has the reserve pay all of the amount, or nothing: to the account `to`, or else to a fresh one of the
   * member's own. Where merging would cost a fee or is refused, notes that fill several requests are paid
   * out in parts, and another device could spend some in between (723).
   */
  async redeem(amount: bigint, to?: string, signal?: AbortSignal): Promise<Started> {
    checkAmount("redeem", amount, this.mint);
    const kind = "redeem";
    const payout = { account: to === undefined ? null : AccountText.parse(to), amount };
    if (payout.account === this.mint.id)
      throw new Problem(Code.badPayout, "That is the mint's own account.");
    await this.#upkeep.catchUp();
    const begin: Payment["begin"] = (purse, chosen) => {
      // With the largest note last, only the last part has change.
      const notes = ascending(chosen);
      return beginPayment(this.#context, purse, { kind, ...at("spending"), amount, payout, notes });
    };
    const payment = { kind, amount, isOnline: true, signal, begin } as const;
    return this.finish(await pay(this.#context, this.#runner, payment));
  }

  /**
   * Verifies a token and keeps it, with no network. **It is not final** until `finish` has reissued it.
   * If its kind is `receive`, the payer can still spend it. If it is `receiveLocked`, only this wallet can,
   * but an exact copy of this wallet may have taken it as a payment already.
   * Only one that is locked to a request for which this object waits `isFinal` at once.
   * Give the `request` that the payer was shown, and `missing` tells what the token leaves unpaid.
   * A token that it has taken before throws `Repeated`, which has the first operation.
   */
  async accept(token: string, request?: string): Promise<Started> {
    return started(await this.#till.accept(token, request));
  }

  /** Accepts a token and reissues it. */
  async receive(token: string, request?: string): Promise<Started> {
    return this.finish(await this.accept(token, request));
  }

  /**
   * What an offline payee needs to verify notes of keys that it has not heard of, once the mint has such keys.
   * One that is known to have a `mint.chain` of some length needs only the links `after` that.
   */
  mintUpdate({ after = 0 } = {}): string | undefined {
    const { chain, hasRotated } = this.mint;
    return hasRotated ? UpdateText.format(chain.slice(after).map(({ link }) => link)) : undefined;
  }

  /** Follows a payer's `mintUpdate`, with no network. `accept` does so with one in the token's text. */
  takeUpdate(text: string): Promise<void> {
    return takeUpdate(this.#context, text);
  }

  /** Reissues a token that `accept` refuses with error 718. Another device may have counted on it. */
  async recover(token: string): Promise<Started> {
    const { notes } = await openToken(this.#context, token);
    await this.#upkeep.catchUp();
    return this.#run((purse) => beginRecovering(purse, notes, this.mint.noteFee));
  }

  /** Ends as `takenBack`, or as `done` if the token was spent first. Its `progress` is then `failed`. */
  async takeBack(payment: Operation, signal?: AbortSignal): Promise<Started> {
    await this.#upkeep.catchUp();
    const ended = await this.#run((purse) => beginReturning(lookUp(purse, payment)), signal);
    return ended.status === "done" ? { ...ended, progress: "failed" } : ended;
  }

  /** Asks whether a payment's token is spent. That shows the mint that its notes belong together. */
  async checkClaimed(payment: Operation): Promise<Operation> {
    await this.#upkeep.catchUp();
    return checkPayment(this.#context, await this.#look((it) => lookUp(it, payment)));
  }

  /**
   * Drops what a restore has moved to another device. `resume` does so too, but not at every call. Only this
   * also asks about the notes of a token that an overdrawn mint did not reissue.
   */
  async checkOvertaken(): Promise<void> {
    await this.#upkeep.catchUp();
    const exposed = (await this.#look(gather)).notes.filter(({ isExposed }) => isExposed);
    if (exposed.length > 0) await dropSpent(this.#context, exposed);
  }

  /**
   * Finds all that the words own, and reissues it together with the balance. Error 722 says that it has
   * begun, and `resume` carries it on. Only locked tokens that release 977a911 made need their `addresses`.
   * If its fee is more than `feeMax`, it stops as `offered`.
   */
  async restore(addresses: string[] = [], feeMax?: bigint): Promise<Started> {
    checkFeeMax(feeMax);
    const payees = addresses.map((address) => parsePayee(this.mint, address));
    await this.#context.gateways.ping();
    const restore = await this.#runner.update((purse) => beginRestore(purse, { payees, feeMax }));
    try {
      await this.#runner.finishAll();
      const { isRestoring, isSeekingDeposits } = await this.overview();
      if (!isRestoring && !isSeekingDeposits)
        return started(await this.#look((it) => lookUp(it, restore)));
      throw new Error(`The ${isRestoring ? "mint" : "reserve"} is not answering.`);
    } catch (error) {
      const rest = "The restore is not finished, and the wallet carries on with it.";
      throw new Problem(Code.unfinished, `${(error as Error).message} ${rest}`);
    }
  }

  /** Agrees to the fee of a restore that is `offered`. If the fee has grown since, it is offered again. */
  approve(restore: Operation): Promise<Started> {
    return this.#run((purse) => {
      const offer = lookUp(purse, restore);
      if (offer.status === "offered") takeUpOffer(purse, offer, this.mint.noteFee);
      return offer;
    });
  }

  /**
   * Carries on with all that is pending, follows amendments, notices a restore on another device, makes the small notes that
   * paying offline needs, and merges spare ones. It ends when the slowest has, so call it again without
   * waiting for that.
   */
  resume(): Promise<void> {
    return this.#upkeep.resume();
  }

  /** Takes an operation as far as it will go. It is still `pending` if no answer came, or none could be stored. */
  async finish(operation: Operation): Promise<Started> {
    const stored = () => this.#look((purse) => lookUp(purse, operation)).catch(() => operation);
    return started(await this.#runner.finish(operation).catch(stored));
  }

  /** The signal is tested inside the write, so what the member has left is either written by then or never. */
  async #run(start: (purse: Purse) => Operation, signal?: AbortSignal): Promise<Started> {
    const write = (purse: Purse) => (signal?.throwIfAborted(), start(purse));
    return this.finish(await this.#runner.update(write));
  }

  #read(): Promise<Purse> {
    return this.#look((purse) => purse);
  }

  #look<T>(work: (purse: Purse) => T): Promise<T> {
    return this.#context.store.look((purse) => work((this.#lastRead = purse)));
  }
}

/** The caller's copy may be old, or may have been changed. */
function lookUp(purse: Purse, { number }: Operation): Operation {
  if (Number.isInteger(number) && number >= 0 && number < nextNumber(purse))
    return operationAt(purse, number);
  throw new Problem(Code.notUnclaimed, "This wallet has no such operation.");
}

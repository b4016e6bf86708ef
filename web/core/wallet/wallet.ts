import { Code, ignoreSilence, Problem } from "../errors.ts";
import { RECENT_OPERATIONS } from "../limits.ts";
import type { BankAccount, Terms as ReserveTerms } from "../net/reserve.ts";
import { whyBlocked } from "../net/routes.ts";
import type { WindDown } from "../protocol/amendments.ts";
import { random32 } from "../protocol/borsh.ts";
import type { Federation } from "../protocol/federation.ts";
import type { Terms } from "../protocol/payments.ts";
import { publicKey } from "../protocol/signing.ts";
import { AccountText, InviteText, PayeeText } from "../protocol/text.ts";
import {
  fundingFor,
  holdingsOf,
  prepareDeposit,
  tooLittleAtReserve,
} from "./operations/accounts.ts";
import type { Holding } from "./operations/accounts.ts";
import {
  checkCashOuts,
  enrol,
  hasBank,
  waitingCashOuts,
  type CashOut,
  type Enrolment,
} from "./operations/bank.ts";
import { AlreadyPaid, openRequest, paymentFor } from "./operations/pay.ts";
import type { OpenRequest } from "./operations/open-sales.ts";
import type { Pointer } from "./operations/pointers.ts";
import { preparedFrom } from "./operations/prepared.ts";
import { Till, type Wish } from "./operations/requests.ts";
import { pointerTo } from "./operations/send.ts";
import { refuseStranding, sharesReserve } from "./operations/successor.ts";
import { backupOf, type Backup } from "./backup.ts";
import { ascending, reach } from "./plan/change.ts";
import { checkPayment, dropSpent, unspentOf } from "./operations/check.ts";
import { ownCheque } from "./operations/cheques.ts";
import { amendedFor, areSame, contextOf, type Context, type Options } from "./context.ts";
import { catchUpWithCopy, counterOfCopy } from "./ownership/copies.ts";
import { Shop, type Delivery } from "./network/delivery.ts";
import { beginPayment } from "./operations/draft.ts";
import { takeUpdate } from "./operations/amendments.ts";
import { updateParts, updateText } from "./updates.ts";
import { isEmpty, join, type JoinOptions } from "./open.ts";
import type { PaymentKind, Purpose } from "./operations/gather.ts";
import { takeUpOffer, toRestore } from "./operations/offers.ts";
import { started, takenBack, type Operation, type Started } from "./operation.ts";
import { catchUpToPay } from "./ownership/notices.ts";
import { nextNumber, operationAt, operationsBetween } from "./store/past.ts";
import { pay, type Payment } from "./operations/make-change.ts";
import { gather } from "./store/pile.ts";
import { at, balanceOf, begin, type Balance, type Purse } from "./store/purse.ts";
import {
  checkAmount,
  checkFeeMax,
  quoteDeposit,
  quotePayment,
  quoteReissue,
} from "./operations/quotes.ts";
import { quoteToken, type Quote } from "./operations/quotes.ts";
import { beginRecovering, beginReturning, refuseKnown } from "./operations/receive.ts";
import { findHintedAccounts, renewHints } from "./operations/hints.ts";
import { beginRestore, findAccounts } from "./operations/restore.ts";
import { Runner } from "./operations/resume.ts";
import { beginAnswer, beginLock, beginSend, carry, kindFor, purposeOf } from "./operations/send.ts";
import type { RecordStore, Store } from "./store/kinds.ts";
import { openToken, parsePayee } from "./operations/tokens.ts";
import { planTransfer, type TransferPlan } from "./operations/transfers.ts";
import { Upkeep } from "./operations/upkeep.ts";
import { Vault } from "./store/vault.ts";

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
  /** It holds no notes and waits for none. Other words may replace it, unless it has money at the reserve. */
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
 * The notes may change meanwhile, and so may the fee. Give it its quote's as `feeMax`, and it takes no more.
 */
export class Wallet {
  readonly mint: Federation;
  readonly #context: Context;
  readonly #runner: Runner;
  readonly #till: Till;
  readonly #shop: Shop;
  readonly #upkeep: Upkeep;
  /** For the backup, which is needed most when the store fails, and for `request`, which cannot wait. */
  #lastRead: Purse;

  private constructor(context: Context, purse: Purse, options: Options) {
    this.#context = context;
    this.mint = this.#context.mint;
    this.#runner = new Runner(this.#context);
    this.#till = new Till(this.#context, this.#runner, () => this.#lastRead, options.waiting);
    this.#shop = new Shop(this.#context, this.#runner);
    this.#upkeep = new Upkeep(this.#context, this.#runner);
    this.#lastRead = purse;
  }

  /** The wallet in the store, if there is one. It needs no network. */
  static async open(
    store: Store | RecordStore,
    options: Options = {},
  ): Promise<Wallet | undefined> {
    const found = await new Vault(store).peek();
    return (
      found && new Wallet(contextOf(store, found.purse, found.mint, options), found.purse, options)
    );
  }

  /** Makes a wallet. One that exists keeps its money, and takes the invite's addresses. */
  static async join(
    store: Store | RecordStore,
    invite: string,
    options: JoinOptions = {},
  ): Promise<Wallet> {
    await join(store, invite, options);
    return (await Wallet.open(store, options))!;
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

  /** Deletes the words of the wallets that an earlier release has replaced here. */
  async forgetFormerWords(): Promise<void> {
    await this.#runner.update((purse) => (purse.formerWords = []));
  }

  /** Whether `join` with this invite would change nothing. */
  async uses(invite: string): Promise<boolean> {
    const { fingerprint, gateways } = InviteText.parse(invite);
    const purse = await this.#read();
    const known = [purse.gateways, amendedFor(this.mint, purse).gateways];
    return fingerprint === this.mint.fingerprint && known.some((urls) => areSame(urls, gateways));
  }

  /** The member's standing account at the reserve, which others can pay into. */
  get account(): string {
    return AccountText.format(publicKey(this.#context.secrets.account()));
  }

  /** The sum of `reserveAccounts`. */
  async reserveBalance(): Promise<bigint> {
    await this.#upkeep.follow();
    return (await this.reserveAccounts()).reduce((sum, { amount }) => sum + amount, 0n);
  }

  /** What the standing account holds, and then each payout account that this device knows. */
  async reserveAccounts(): Promise<Holding[]> {
    const { reserve } = this.#context;
    const read = async () => {
      await findHintedAccounts(this.#context);
      const purse = await this.#read();
      const holdings = await holdingsOf(this.#context, purse);
      void renewHints(this.#context, purse, holdings);
      return holdings;
    };
    // The accounts matter most while the mint is down, so it is asked for a new address only if this one fails.
    return read().catch(async (error: unknown) => {
      await this.#upkeep.follow();
      if (this.#context.reserve === reserve) throw error;
      return read();
    });
  }

  /** Learns the payout accounts of other devices, and counts the new ones. It shows the mint what a restore does. */
  async findAccounts(): Promise<number> {
    await this.#upkeep.follow();
    return findAccounts(this.#context);
  }

  /** How to pay the standing account from a bank, and where to `redeem` to for a transfer to `payee` or else for cash. */
  async enrol(payee?: BankAccount): Promise<Enrolment> {
    await this.#read();
    await this.#upkeep.follow();
    return enrol(this.#context, payee);
  }

  /** What the standing account holds. Unlike `reserveAccounts`, this links no accounts. */
  async paidIn(): Promise<bigint> {
    const [held] = await this.#context.reserve.balances([AccountText.parse(this.account)]);
    return held!;
  }

  /** What waits at the counter or for the keeper's bank transfer. `isThorough` also finds another device's cash, after `enrol`. */
  cashOuts({ isThorough = false } = {}): Promise<CashOut[]> {
    return waitingCashOuts(this.#context, isThorough);
  }

  /** Whether the reserve can pay to a bank. It is not told who asks. */
  reserveHasBank(): Promise<boolean> {
    return hasBank(this.#context);
  }

  /** Moves all that waits at the counter to the standing account. It is safe to repeat. */
  async recallCash(): Promise<void> {
    await this.#upkeep.follow();
    await this.#context.reserve.recallCash(this.#context.secrets.account());
  }

  /** Whether the mint with this invite code has this one's reserve, so that money can be paid to an account for it. */
  sharesReserveWith(invite: string): Promise<boolean> {
    return sharesReserve(this.#context, invite);
  }

  async reserveTerms(): Promise<ReserveTerms> {
    await this.#upkeep.follow();
    return this.#context.reserve.terms();
  }

  /** What that call would cost now, or what it would throw. Only a deposit's needs a network. */
  async quote(kind: PaymentKind | "deposit", amount: bigint): Promise<Quote> {
    checkAmount(kind, amount, this.mint);
    if (kind !== "deposit") return this.#quotePayment(kind, amount);
    await this.#upkeep.follow();
    const purse = await this.#read();
    const funding = await fundingFor(this.#context, purse, amount);
    if (!funding) throw tooLittleAtReserve();
    return { ...quoteDeposit(amount, purse, this.mint.noteFee), reserveFee: funding.fees };
  }

  /** The same for `pay`, with what the request says. */
  async quoteRequest(
    text: string,
    mayLock = true,
  ): Promise<Quote & { terms: Terms; isLocked: boolean }> {
    const request = await openRequest(this.#context, text);
    const isOnline = !this.#context.gateways.connection.isOffline();
    const [kind, { terms }] = [kindFor(request, await this.#read(), isOnline && mayLock), request];
    checkAmount(kind, terms.amount, this.mint);
    const quote = await this.#quotePayment(
      purposeOf(request, kind),
      terms.amount,
      pointerTo(this.#context, request),
    );
    return { ...quote, terms, isLocked: kind === "lock" };
  }

  /** The same for receiving or recovering a token, whether or not it is a new payment. */
  async quoteToken(token: string): Promise<Quote> {
    return quoteToken(await openToken(this.#context, token), await this.#read(), this.mint);
  }

  /** The same, but it throws if the wallet has had the token, or if the mint says in time that it is spent. */
  async checkToken(token: string): Promise<Quote> {
    const opened = await openToken(this.#context, token);
    const { notes, salt } = opened;
    await this.#runner.sync();
    await this.#look((purse) => refuseKnown(purse, notes, this.mint));
    // A question about locked notes would tell them from their padding.
    const left = salt ? notes : await unspentOf(this.#context, notes);
    return quoteToken({ ...opened, notes: left }, await this.#read(), this.mint);
  }

  /** The same for `takeBack` or `approve`. With no operation it is for a restore that finds nothing new. */
  async quoteReissue(operation?: Operation): Promise<Quote> {
    return this.#look((purse) => {
      const stored = operation && lookUp(purse, operation);
      return stored && stored.status !== "offered"
        ? quoteReissue(stored.notes, purse, this.mint.noteFee)
        : quoteReissue(toRestore(purse), { notes: [] }, this.mint.noteFee);
    });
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

  /** What `transfer` would pay now, and what the reserve would take on top. */
  async quoteTransfer(to: string, amount?: bigint): Promise<Omit<TransferPlan, "start">> {
    const { start: _, ...quote } = await this.#planTransfer(to, amount);
    return quote;
  }

  /** Pays from the member's accounts at the reserve to the account `to`: the amount, or else all that they hold. */
  async transfer(to: string, amount?: bigint, signal?: AbortSignal): Promise<Started> {
    const { start } = await this.#planTransfer(to, amount);
    const begun = await this.#runner.update((purse) => (signal?.throwIfAborted(), start(purse)));
    return begun ? this.finish(begun) : this.transfer(to, amount, signal);
  }

  /** Turns money at the reserve into notes. */
  async deposit(amount: bigint, signal?: AbortSignal): Promise<Started> {
    checkAmount("deposit", amount, this.mint);
    const first = await this.#deposit(amount, signal);
    // Another device has taken what a move needed, and the other accounts may still cover it.
    const isMoveRefused =
      first.moves && first.problem?.code === Code.insufficientFunds && !first.refused;
    return isMoveRefused ? this.#deposit(amount, signal) : first;
  }

  /**
   * Makes a token that anyone can claim. Online it first reissues the notes, since the store may be a copy
   * whose original has spent them. Offline it needs the exact notes, and the token `isUnchecked`.
   */
  async send(amount: bigint, signal?: AbortSignal, feeMax?: bigint): Promise<Started> {
    checkAmount("send", amount, this.mint);
    const isOnline = await catchUpToPay(this.#context);
    return started(
      await beginSend(this.#context, this.#runner, { amount, isOnline, signal, feeMax }),
    );
  }

  /** Makes a token that only the payee can claim, and that cannot be taken back. */
  async lock(
    amount: bigint,
    address: string,
    signal?: AbortSignal,
    feeMax?: bigint,
  ): Promise<Started> {
    checkAmount("lock", amount, this.mint);
    const order = { amount, payee: parsePayee(this.mint, address), isOnline: true, signal, feeMax };
    await this.#upkeep.catchUp();
    return this.finish(await beginLock(this.#context, this.#runner, order));
  }

  /**
   * Answers a payment request. One that names a shop is `pending` until that has signed for the token, and
   * has `failed` if all of that comes back. For any other, show the payee the `token`. A request that any device with
   * these words has paid throws `AlreadyPaid`, so this may be repeated after a crash.
   * With the `isLocked` of its quote it makes that kind of token, and throws 721 if the mint cannot lock it.
   */
  async pay(
    request: string,
    signal?: AbortSignal,
    isLocked?: boolean,
    feeMax?: bigint,
  ): Promise<Started> {
    await this.#runner.sync();
    const opened = await openRequest(this.#context, request);
    checkAmount("send", opened.terms.amount, this.mint);
    const payment = await this.finish(
      await beginAnswer(this.#context, this.#runner, opened, { signal, feeMax }, isLocked),
    );
    if (payment.progress !== "failed") return payment;
    const first = await this.#look((it) => paymentFor(it, opened.terms)).catch(() => {});
    if (first) throw new AlreadyPaid(first);
    return payment;
  }

  /** Makes a payment request, with no network. Without `deliverTo`, this object waits for it, and stores it. */
  request(wish: Wish): string {
    return this.#till.request(wish);
  }

  /** One for each sale without `deliverTo` that is not paid in full and has not expired. Oldest first. */
  openRequests(): Promise<OpenRequest[]> {
    return this.#till.openRequests();
  }

  /** Takes a request's sale off that list. A token for it is still taken. */
  dismissRequest(request: string): Promise<void> {
    return this.#till.dismiss(request);
  }

  /** What this wallet has taken for its own request, unless that has failed. It may be too little, or not final. */
  paymentOf(request: string): Promise<Operation | undefined> {
    return this.#till.paymentOf(request);
  }

  /**
   * Decides on what a payer has posted to a request's `deliverTo`, as parsed JSON. It may be called any number
   * of times at once. A request that is cancelled is not `isOpen`. If it throws, answer with an HTTP error.
   */
  takeDelivery(body: unknown, isOpen: (terms: Terms) => boolean = () => true): Promise<Delivery> {
    return this.#shop.takeDelivery(body, isOpen);
  }

  /**
   * Has the reserve pay all of the amount, or nothing: to the account `to`, or else to a fresh one of the
   * member's own, or to the standing one if the mint is closing.
   * Where merging would cost a fee or is refused, notes that fill several requests are paid
   * out in parts, and another device could spend some in between (723).
   */
  async redeem(
    amount: bigint,
    to?: string,
    signal?: AbortSignal,
    feeMax?: bigint,
  ): Promise<Started> {
    checkAmount("redeem", amount, this.mint);
    const kind = "redeem";
    const payout = { account: to === undefined ? null : AccountText.parse(to), amount };
    if (payout.account === this.mint.id)
      throw new Problem(Code.badPayout, "That is the mint's own account.");
    await this.#upkeep.catchUp();
    if (payout.account) await refuseStranding(this.#context, payout.account);
    // Only the mint can tell the words a fresh account's key, and a closing one will not for long.
    else if (amendedFor(this.mint, await this.#read()).windDown)
      payout.account = AccountText.parse(this.account);
    const begin: Payment["begin"] = (purse, chosen) => {
      // With the largest note last, only the last part has change.
      const notes = ascending(chosen);
      return beginPayment(this.#context, purse, { kind, ...at("spending"), amount, payout, notes });
    };
    const payment = { kind, amount, isOnline: true, signal, feeMax, begin } as const;
    return this.finish(await pay(this.#context, this.#runner, payment));
  }

  /**
   * Verifies a token and keeps it, with no network. **It is not final** until `finish` has reissued it.
   * If its kind is `receive`, the payer can still spend it. If it is `receiveLocked`, only this wallet can,
   * but an exact copy of this wallet may have taken it as a payment already.
   * Only one that is locked to a request for which this object waits `isFinal` at once.
   * Give the `request` that the payer was shown, and `missing` tells what the token leaves unpaid.
   * A token that was made for another request counts for that one, and leaves all of this one missing.
   * A token that it has taken before throws `Repeated`, which has the first operation.
   */
  async accept(token: string, request?: string): Promise<Started> {
    return started(await this.#till.accept(token, request));
  }

  /** Accepts a token and reissues it. The wallet's own cheque is taken back. */
  async receive(token: string, request?: string): Promise<Started> {
    const own = await ownCheque(this.#context, token);
    if (own) return this.takeBack(own);
    return this.finish(await this.accept(token, request));
  }

  /**
   * What an offline payee needs to verify notes of keys that it has not heard of, once the mint has such keys.
   * One that is known to have a `mint.chain` of some length needs only the links `after` that.
   * If they do not fit one text, it has the first of those, or with no `after` the newest.
   */
  mintUpdate({ after }: { after?: number } = {}): string | undefined {
    const { chain, hasRotated, handover } = this.mint;
    const links = chain.slice(after).map(({ link }) => link);
    const end = after === undefined ? "newest" : "oldest";
    return hasRotated ? updateText(links, end, handover) : undefined;
  }

  /** Every link, in as many updates as that takes. A payee takes them in order, or only the last if it lacks little. */
  mintUpdates(): string[] {
    const { chain, hasRotated, handover } = this.mint;
    const parts = updateParts(
      chain.map(({ link }) => link),
      handover,
    );
    return hasRotated ? parts.map((it) => updateText(it, "oldest", handover)) : [];
  }

  /** Follows a payer's `mintUpdate`, with no network. `accept` does so with one in the token's text. */
  takeUpdate(text: string): Promise<void> {
    return takeUpdate(this.#context, text);
  }

  /** Reissues a token that `accept` refuses with error 718. Another device may have counted on it. */
  async recover(token: string): Promise<Started> {
    const opened = await openToken(this.#context, token);
    await this.#upkeep.catchUp();
    return this.#run((purse) => beginRecovering(purse, opened, this.mint));
  }

  /** Ends as `takenBack`, or as `done` if the token was spent first. Its `progress` is then `failed`. */
  async takeBack(payment: Operation, signal?: AbortSignal): Promise<Started> {
    await this.#upkeep.catchUp();
    const ended = await this.#run(
      (purse) => beginReturning(purse, lookUp(purse, payment), this.mint),
      signal,
    );
    if (ended.status !== "done" || !ended.unanswered) return takenBack(ended);
    await carry(this.#context, this.#runner, ended).catch(() => {});
    return takenBack(await this.finish(ended));
  }

  /** Asks whether a payment's token is spent. That shows the mint that its notes belong together. */
  async checkClaimed(payment: Operation): Promise<Operation> {
    await this.#upkeep.catchUp();
    return checkPayment(this.#context, await this.#look((it) => lookUp(it, payment)));
  }

  /**
   * Drops what a restore has moved to another device. `resume` does so too, but not at every call. Only this
   * also looks for an exact copy, and asks about the notes of a token that an overdrawn mint did not reissue.
   * It enrols the payee of a cash-out again, while the money waits at the reserve.
   */
  async checkOvertaken(): Promise<void> {
    await this.#upkeep.catchUp();
    await catchUpWithCopy(this.#context, await counterOfCopy(this.#context));
    const exposed = (await this.#look(gather)).notes.filter(({ isExposed }) => isExposed);
    if (exposed.length > 0) await dropSpent(this.#context, exposed);
    await this.#upkeep.survey();
    await checkCashOuts(this.#context).catch(ignoreSilence);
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
      await this.#upkeep.follow();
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

  /** Agrees to the fee of a restore that is `offered`. If that has grown, or the sum has shrunk, it is offered again. */
  async approve(restore: Operation): Promise<Started> {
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
    const ended = await this.#runner.finish(operation).catch(stored);
    // After a loss, the words may not find what this has brought until it is reissued.
    const isSequel = (it: Operation) => !!it.followsLoss || it.sequelOf === ended.number;
    if (ended.isShared && ended.status !== "pending")
      await this.#runner.finishAll(isSequel).catch(() => {});
    return started(ended);
  }

  async #planTransfer(to: string, amount: bigint | undefined): Promise<TransferPlan> {
    if (amount !== undefined) checkAmount("redeem", amount, this.mint);
    const account = AccountText.parse(to);
    await this.#upkeep.follow();
    await refuseStranding(this.#context, account);
    return planTransfer(this.#context, await this.#read(), account, amount);
  }

  async #deposit(amount: bigint, signal?: AbortSignal): Promise<Started> {
    await this.#upkeep.catchUp();
    // The wallet may only just have learned of a higher fee.
    checkAmount("deposit", amount, this.mint);
    const start = await prepareDeposit(this.#context, amount);
    const begun = await this.#runner.update((purse) => (signal?.throwIfAborted(), start(purse)));
    return begun ? this.finish(begun) : this.#deposit(amount, signal);
  }

  async #quotePayment(purpose: Purpose, amount: bigint, pointer?: Pointer): Promise<Quote> {
    const isOffline = this.#context.gateways.connection.isOffline();
    const from = await this.#look((it) => preparedFrom(it, this.mint.noteFee, pointer));
    return quotePayment(purpose, amount, await this.#look(gather), this.#context, isOffline, from);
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

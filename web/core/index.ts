// A Harbormint wallet as a library, for browsers and Node. Start at `Wallet`.
//
// It is written from `docs/`, shares no code with the Rust client, and knows nothing of screens.
// `protocol/` is bytes and proofs, `net/` asks and verifies, and `wallet/` keeps the money.

export { BrowserCrew, serveJobs } from "./browser-crew.ts";
export type { Crew } from "./crew.ts";
export { Code, DELAYS, isSilence, Problem } from "./errors.ts";
export type { Connection } from "./net/http.ts";
export type { WindDown } from "./protocol/amendments.ts";
export type { Federation } from "./protocol/federation.ts";
export { worth } from "./protocol/notes.ts";
export { Joiner, split } from "./protocol/parts.ts";
export { findAll } from "./protocol/pasted.ts";
export { ProofText, RequestText, verifyProof } from "./protocol/payments.ts";
export type { Answer, Refusal, Terms } from "./protocol/payments.ts";
export { Receipt, signersOf } from "./protocol/statements.ts";
export { AccountText, InviteText, PayeeText } from "./protocol/text.ts";
export { formatAmount, parseAmount, type Unit } from "./protocol/unit.ts";
export type { Holding } from "./wallet/operations/accounts.ts";
export { paymentCode, wayOut, type CashOut, type Enrolment } from "./wallet/operations/bank.ts";
export type { BankAccount } from "./net/reserve.ts";
export { AlreadyPaid } from "./wallet/operations/pay.ts";
export type { Delivery } from "./wallet/network/delivery.ts";
export { saleIn, type OpenRequest } from "./wallet/operations/open-sales.ts";
export type { Waiting, Wish } from "./wallet/operations/requests.ts";
export { FeeGrown } from "./wallet/operations/make-change.ts";
export type { Backup } from "./wallet/backup.ts";
export { BrowserStore } from "./wallet/store/browser-store.ts";
export type { Options } from "./wallet/context.ts";
export type { JoinOptions } from "./wallet/open.ts";
export { cashedOut, mayBeDoneElsewhere, missing, paidOut } from "./wallet/operation.ts";
export type { Operation, OperationOf, Started } from "./wallet/operation.ts";
export type { WholePurse as Purse } from "./wallet/store/past.ts";
export type { Balance } from "./wallet/store/purse.ts";
export type { Quote } from "./wallet/operations/quotes.ts";
export { canTakeBack } from "./wallet/operations/receive.ts";
export { Repeated } from "./wallet/operations/repeats.ts";
export { MemoryStore } from "./wallet/store/kinds.ts";
export type { Changes, Get, RecordStore, Store } from "./wallet/store/kinds.ts";
export { Wallet, type Overview } from "./wallet/wallet.ts";

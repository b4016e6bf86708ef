//! The reserve: the ledger that holds the asset which backs the notes.
//!
//! Guardians need only [`Reserve`] and `TipKeeper`, and members only [`Accounts`]. A bank's ledger
//! could implement them. [`HttpReserve`] does so by calling the crate `reserve-server`.
//! `docs/reserve-api.md` describes the API.
//!
//! The reserve knows nothing of notes. It takes a mint's word only from t of its guardians.

mod board;
mod client;
mod cursor;
mod error;
mod excerpts;
mod hex_borsh;
mod hints;
mod holdings;
mod journal;
mod keeper;
mod keeper_client;
pub mod limits;
mod members;
mod pass;
#[cfg(feature = "rows")]
mod recorded_tips;
mod transfer;
pub mod wire;

use harbormint_protocol::{
    Account, Amount, Bulletin, Excerpt, Paid, Receipt, ReserveCursor, TransferId,
};

pub use board::{Board, FreshMinutes, LinkReport, Minutes};
pub use client::HttpReserve;
pub use cursor::{Awaited, Cursor, CursorReport, KeepersWord, SingleCopy, Standing, Status};
pub use error::{Error, Refusal, Rejection};
pub use excerpts::{Question, Subject};
pub use hints::{Hint, Hints};
pub use holdings::{Holdings, Inquiry, Turnover};
pub use journal::{Movement, MovementId, Page, payout_id, redemption, refusal_id};
pub use keeper::{Adjustment, Direction, Terms};
pub use keeper_client::Keeper;
pub use members::{BankAccount, CashOut, CashRecall, Enrolled, Enrolment, Holding};
pub use pass::{Holder, PASS_HEADER, Pass};
#[cfg(feature = "rows")]
pub use recorded_tips::{FreshTips, RecordedTip, RecordedTips, StoredTip, TipKeeper};
pub use transfer::{SignedTransfer, Transfer};

/// What one federation's guardians need from the reserve. Every call is safe to repeat or to drop.
pub trait Reserve: Clone + Send + Sync + 'static {
    /// The reserve's own word on `subject`, and on whether its journal extends `pin`. It is no older
    /// than this call.
    fn excerpt(
        &self,
        pin: ReserveCursor,
        subject: Subject,
    ) -> impl Future<Output = Result<Excerpt, Error>> + Send;

    /// Delivers one guardian's acceptances of redemptions, oldest first. Returns the reserve's word
    /// for those that are paid, up to the first that is not.
    ///
    /// The reserve pays once t guardians agree. It may forget the others, so deliver them until they
    /// are paid. [`limits`] bounds a delivery.
    fn endorse(&self, bulletins: Vec<Bulletin>)
    -> impl Future<Output = Result<Paid, Error>> + Send;

    /// Delivers a redemption's whole receipt. Returns whether it is paid, now or earlier.
    fn present(&self, receipt: Receipt) -> impl Future<Output = Result<bool, Error>> + Send;

    /// The receipts on which it last paid out of this federation's account, newest first, and a few
    /// older ones. If a ledger lacks any payout, one that it lacks comes to be among them and stays.
    ///
    /// They are not verified. Each speaks for itself, and that one is missing proves nothing.
    fn latest_payouts(&self) -> impl Future<Output = Result<Vec<Receipt>, Error>> + Send;

    /// What the reserve needs from this mint, once that differs from `known` or after a short wait.
    ///
    /// A reserve that never waits for its guardians never returns.
    fn awaited(
        &self,
        known: Option<Awaited>,
    ) -> impl Future<Output = Result<Awaited, Error>> + Send {
        _ = known;
        std::future::pending()
    }
}

/// What members and auditors need from the reserve. Every call is safe to repeat or to drop.
pub trait Accounts: Send + Sync {
    /// What transfers cost, and whether there is a faucet. This answer is not signed.
    fn terms(&self) -> impl Future<Output = Result<Terms, Error>> + Send;

    /// Makes a transfer, unless it has been made or refused before.
    ///
    /// `Ok` and [`Error::Refused`] are final. After any other error, send the same transfer again.
    fn transfer(
        &self,
        transfer: SignedTransfer,
    ) -> impl Future<Output = Result<TransferId, Error>> + Send;

    /// What an account holds.
    fn balance(&self, account: Account) -> impl Future<Output = Result<Amount, Error>> + Send;

    /// Some of the transfers that were made from an account: those after its first `after`, oldest
    /// first. There are none only at the end, and the answer is no older than this call.
    fn transfers(
        &self,
        account: Account,
        after: u64,
    ) -> impl Future<Output = Result<Vec<Transfer>, Error>> + Send;

    /// The page of the journal that follows its first `after` movements.
    fn journal(&self, after: u64) -> impl Future<Output = Result<Page, Error>> + Send;

    /// Has the reserve keep a hint, if it keeps any and that account holds money.
    fn leave_hint(&self, _: wire::Signed<Hint>) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }

    /// A page of the hints. A reserve shows them only while it is alone, or once the mint winds down.
    fn hints(&self, _after: u64) -> impl Future<Output = Result<Hints, Error>> + Send {
        async { Ok(Hints::default()) }
    }
}

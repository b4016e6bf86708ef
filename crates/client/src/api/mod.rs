//! What a member can ask of the mint.

mod answer;
mod error;
pub mod readings;

use std::{sync::Arc, time::SystemTime};

use harbormint_protocol::{
    Certificate, Deposit, Federation, GuardianId, Nonce, NoticePage, Proof, Request, Serial,
    Summary, Tag, TransferId,
};

pub use self::{
    answer::{Answer, Issued},
    error::Error,
    readings::{Notices, Readings},
};

/// The mint, reached directly or through a gateway. Every call is safe to repeat or to drop.
///
/// A gateway can answer anything, so whoever does not know which it has must verify each answer.
pub trait Mint: Send + Sync {
    /// Has `request` ordered, unless it has been already, and waits for its outcome.
    fn submit(&self, request: Arc<Request>) -> impl Future<Output = Result<Answer, Error>> + Send;

    /// [`Self::submit`], saying which try this is.
    fn submit_as(
        &self,
        request: Arc<Request>,
        _attempt: Attempt,
    ) -> impl Future<Output = Result<Answer, Error>> + Send {
        self.submit(request)
    }

    /// Fetches the receipt and signatures of an accepted request. Any other ends as unknown.
    fn collect(&self, summary: Summary) -> impl Future<Output = Result<Issued, Error>> + Send;

    /// Asks whether notes are spent. `nonce` must be fresh. Read with [`Readings::spent`].
    fn check(
        &self,
        nonce: Nonce,
        serials: Vec<Serial>,
    ) -> impl Future<Output = Result<Readings, Error>> + Send;

    /// Asks for the records under tags. `nonce` must be fresh. Read with [`Readings::records`].
    fn find(
        &self,
        nonce: Nonce,
        tags: Vec<Tag>,
    ) -> impl Future<Output = Result<Readings, Error>> + Send;

    /// Asks for the memos under tags. `nonce` must be fresh. Read with [`Readings::memos`].
    fn recall(
        &self,
        nonce: Nonce,
        tags: Vec<Tag>,
    ) -> impl Future<Output = Result<Readings, Error>> + Send;

    /// Asks for a page of restore notices. `nonce` must be fresh. Read with [`Readings::notices`].
    fn list(
        &self,
        nonce: Nonce,
        page: NoticePage,
    ) -> impl Future<Output = Result<Readings, Error>> + Send;

    /// Has t guardians state that `transfer` is a deposit.
    fn attest_deposit(
        &self,
        transfer: TransferId,
    ) -> impl Future<Output = Result<Certificate<Deposit>, Error>> + Send;

    /// Has `federation` follow the amendments that are to be had this way.
    ///
    /// Sessions carry none, so by default it learns nothing.
    fn follow_amendments(
        &self,
        _federation: &Federation,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }

    /// Whether this is a gateway, and it answers anything at all. It need not hear from the guardians for that.
    fn is_there(&self) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Whether a call that is under way can have left, and does not still wait for a connection.
    fn is_connected(&self) -> bool {
        true
    }

    /// Passes `proof` on to the guardians, who do not answer.
    fn accuse(&self, proof: Proof) -> impl Future<Output = Result<(), Error>> + Send;
}

/// Which try a call is. An overloaded gateway serves first tries first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Attempt {
    /// No other try is under way, and none was turned away.
    #[default]
    First,
    /// Any other.
    Later,
}

/// A proof that a client holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction {
    /// Who lied.
    pub guardian: GuardianId,
    /// What shows it.
    pub proof: Proof,
    /// When the false statement arrived.
    pub lied_at: SystemTime,
    /// When the proof was complete.
    pub proved_at: SystemTime,
}

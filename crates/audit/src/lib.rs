//! Holds what the guardians have signed against the reserve's journal. Anyone can run it.
//!
//! It has no secret, and believes no gateway. It must not know any note: the notes outstanding are
//! a total that it takes from the guardians. The arithmetic is all in `reckoning.rs`.

mod chain;
mod credits;
mod divergence;
mod entry;
mod fees;
mod guardians;
mod hearing;
mod journal;
mod limits;
#[cfg(test)]
mod model;
mod pages;
mod payouts;
mod precision;
mod reader;
mod reckoning;
mod saved;

use std::{io, ops::Range, path::Path, time::Duration};

use futures::Stream;
use harbormint_checkpoint::Totals;
use harbormint_ledger::Credit;
use harbormint_protocol::{Federation, GuardianId, Position, RequestId};
use harbormint_reserve::HttpReserve;
use reqwest::Client;
use tokio::time::{Instant, sleep};

use crate::{
    credits::Credits,
    guardians::Answer,
    journal::Journal,
    limits::{ROUND_INTERVAL, ROUNDS_MAX, SIZING_TIMEOUT},
    precision::Moment,
    reader::{Reader, insist},
};
pub use divergence::{Divergence, Objection};
pub use fees::Fees;
pub use guardians::{eras, has_left_generation, inventories, inventory};
pub use hearing::hear_enough;
pub use precision::Precision;
pub use reader::deposits;
pub use reckoning::Reckoning;

/// What an audit found.
#[derive(Clone, Debug)]
pub struct Findings {
    /// The newest certified checkpoint. A mint has none before its first epoch ends.
    pub checkpoint: Option<CheckpointFindings>,
    /// How many guardians reported: at least t.
    pub reports: usize,
    /// Whose report `current` is based on.
    pub reporter: GuardianId,
    /// The books as they are now. An honest guardian's show at least this shortfall, and an honest
    /// guardian's at most this.
    pub current: Reckoning,
    /// What is left of the fees.
    pub fees: Fees,
    /// Whether an overdraft has closed a keyset, by the checkpoint or by more than f reports. The
    /// books then understate what members hold, by an amount that nobody knows.
    pub is_overdrawn: bool,
    /// Whether more than f guardians have halted for a receipt that their ledger lacks. The books
    /// then lack spends or a theft, and sums that agree mean nothing.
    pub is_halted: bool,
    /// Whether more than f reports show that the reserve's payouts are not the ledger's. Then it has
    /// paid on a forged receipt, or one of the two has lost history, and sums mean as little.
    pub is_unmatched: bool,
    /// Whether money has left the account with no movement. Fees may
    /// cover the sum, but the reserve's books then do not add up.
    pub is_drained: bool,
    /// Set if the reserve has gone back behind the ledger's pin. Deposits and redemptions then wait.
    pub divergence: Option<Divergence>,
    /// Whether the reserve runs from a copy of its folder that nobody has vouched for. It may then
    /// lack movements that no pin covers, and deposits and redemptions wait too.
    pub is_copy: bool,
    /// Whether too few guardians agreed on single deposits or payouts, so that sums had to do. The
    /// shortfall may then be greater than it shows.
    pub is_lower_bound: bool,
    /// How far [`Self::shortfall`] can be relied on.
    pub precision: Precision,
    /// How many of the reserve's movements were read.
    pub movements: u64,
    /// How many of them paid into the mint's account without being deposits.
    pub top_ups: usize,
}

/// A checkpoint whose signatures verify.
#[derive(Clone, Debug)]
pub struct CheckpointFindings {
    /// How many epochs had ended.
    pub epoch: u64,
    /// How many guardians signed it.
    pub signers: usize,
    /// Its totals, against the journal as it is now.
    pub reckoning: Reckoning,
    /// The fees that more than f reports show to have been taken since.
    pub fees_since: u128,
}

/// Why there is no verdict.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("too few guardians gave an answer that can be believed: {}", .0.join("; "))]
    TooFewGuardians(Vec<String>),
    #[error("too few guardians have reached position {0}, for which the reserve has paid")]
    Behind(Position),
    #[error("payouts are still under way, and could hide a loss of their size")]
    PayoutsWait,
    #[error(
        "the reserve runs from a copy of its folder, which may lack movements that no guardian has \
         seen. Its keeper must start the newest folder, or run `harbormint reserve confirm` if this is it"
    )]
    Copy,
    #[error("too few guardians agree on the first {0} deposits that they have credited")]
    CreditsUnknown(u64),
    #[error("cannot read the reserve's journal: {0}")]
    Reserve(#[from] harbormint_reserve::Error),
    #[error("the reserve's journal is unsound at movement {number}: {flaw}")]
    Unsound { number: u64, flaw: &'static str },
    #[error("cannot use the file for the audit's state: {0}")]
    State(io::Error),
    #[error("cannot set up TLS: {0}")]
    Tls(#[from] reqwest::Error),
}

/// Audits a mint, on a Tokio runtime. `timeout` is for each call to a guardian, and for payouts that
/// are under way.
///
/// With a `state` file, it carries on from the movements that earlier audits have verified.
pub async fn audit(
    federation: &Federation,
    reserve: &HttpReserve,
    timeout: Duration,
    state: Option<&Path>,
) -> Result<Findings, Error> {
    let (http, reader) =
        (guardians::client(federation, timeout)?, Reader::new(federation, reserve, state));
    let findings = match decide(&mut Network { federation, reader, http }, federation, timeout)
        .await
    {
        // A copy has nothing pinned, so its payouts settle only once its keeper has confirmed it.
        Err(Error::PayoutsWait) if insist(|| reserve.is_copy()).await? => return Err(Error::Copy),
        findings => findings?,
    };
    Ok(Findings { is_copy: insist(|| reserve.is_copy()).await?, ..findings })
}

/// Those whom an audit hears. Each answer is verified, and no older than the call.
trait Sources {
    async fn read_on(&mut self, journal: &mut Journal) -> Result<(), Error>;
    /// At least t answers.
    async fn ask(&mut self) -> Result<Vec<Answer>, Error>;
    /// At most one page from each guardian, of just that length. It may be old.
    fn credits(&mut self, range: Range<u64>) -> impl Stream<Item = Vec<Credit>>;
    /// At most one page from each guardian: where its ledger has each of `ids`, up to `end`.
    fn redemptions(
        &mut self,
        end: Position,
        ids: &[RequestId],
    ) -> impl Stream<Item = Vec<Option<Position>>>;
}

struct Network<'a> {
    federation: &'a Federation,
    reader: Reader<'a>,
    http: Client,
}

impl Sources for Network<'_> {
    async fn read_on(&mut self, journal: &mut Journal) -> Result<(), Error> {
        self.reader.read_on(journal).await
    }

    async fn ask(&mut self) -> Result<Vec<Answer>, Error> {
        guardians::ask(&self.http, self.federation).await
    }

    fn credits(&mut self, range: Range<u64>) -> impl Stream<Item = Vec<Credit>> {
        guardians::credits(&self.http, self.federation, range)
    }

    fn redemptions(
        &mut self,
        end: Position,
        ids: &[RequestId],
    ) -> impl Stream<Item = Vec<Option<Position>>> {
        guardians::redemptions(&self.http, self.federation, end, ids)
    }
}

/// No payout that was forged before this call goes unnoticed, whatever is forged during it.
///
/// The mint is cleared only by t reports that are settled past all of those payouts. More than f of
/// them are honest, and a chain that lacks one of the payouts cannot match the journal.
async fn decide(
    sources: &mut impl Sources,
    federation: &Federation,
    timeout: Duration,
) -> Result<Findings, Error> {
    let mut inexact = None;
    let outcome = examine(sources, federation, timeout, &mut inexact).await;
    // A shortfall stays a verdict, whatever fails in the rounds that were to size it.
    outcome.or_else(|error| inexact.ok_or(error))
}

async fn examine(
    sources: &mut impl Sources,
    federation: &Federation,
    timeout: Duration,
    inexact: &mut Option<Findings>,
) -> Result<Findings, Error> {
    // The order matters. What was paid before we asked must be in the guardians' ledger, and what
    // they had credited or settled when they answered must be in the journal afterwards.
    let (mut journal, mut credits) = (Journal::default(), Credits::default());
    sources.read_on(&mut journal).await?;
    let mut answers = ask_until_level(sources, federation, &mut journal).await?;
    let (paid_to, mut deadline) = (journal.paid_to(), None);
    let (mut moment, mut short_since) = (Moment::new(&journal), None);
    loop {
        sources.read_on(&mut journal).await?;
        let listed = credits.read_on(sources, &answers, federation.f(), &journal).await;
        let mut findings = Findings::new(federation, &answers, &journal, &credits);
        // Among the payouts that wait, one that the ledger lacks shows as no mismatch.
        let may_hide_more =
            findings.shortfall() > 0 && answers.iter().any(|it| it.totals.unpaid > 0);
        if findings.is_unmatched || findings.divergence.is_some() || may_hide_more {
            let traced = payouts::trace(sources, &answers, federation.f(), &mut journal).await;
            findings = Findings::new(federation, &answers, &journal, &credits);
            findings.is_lower_bound = traced.is_none();
        }
        findings.is_lower_bound |= listed.is_err();
        findings.precision = moment.judge(federation, &findings, (&answers, &journal, &credits));
        let settled = answers.iter().filter(|answer| answer.totals.settled_to() >= paid_to);
        // A mismatch alone waits too, since the size of a theft shows only in settled books.
        let is_grave = findings.shortfall() > 0
            || findings.is_overdrawn
            || findings.is_halted
            || findings.divergence.is_some();
        let is_settled = settled.count() >= federation.t();
        let may_improve = match findings.precision {
            Precision::Exact => false,
            Precision::AtLeast => {
                answers.iter().any(|it| it.totals.unpaid > 0) || !credits.is_whole(federation.t())
            }
            Precision::Estimate => !findings.is_lower_bound,
        };
        if findings.shortfall() > 0
            && may_improve
            && short_since.get_or_insert_with(Instant::now).elapsed() < SIZING_TIMEOUT
        {
            *inexact = Some(findings);
        } else if is_grave
            // Only clearing the mint takes the whole list.
            || is_settled && (!findings.is_backed() || listed.map(|()| credits.is_whole(federation.t()))?)
        {
            return Ok(findings);
        } else if Instant::now() > *deadline.get_or_insert_with(|| Instant::now() + timeout) {
            let why = if is_settled {
                Error::CreditsUnknown(credits.count() + 1)
            } else {
                Error::PayoutsWait
            };
            return findings.is_unmatched.then_some(findings).ok_or(why);
        }
        sleep(ROUND_INTERVAL).await;
        answers = ask_until_level(sources, federation, &mut journal).await?;
    }
}

impl Findings {
    fn new(
        federation: &Federation,
        answers: &[Answer],
        journal: &Journal,
        credits: &Credits,
    ) -> Self {
        let lost = credits.lost(journal);
        let fees = pages::reached(answers, federation.f(), |totals| totals.fees);
        let certified = answers.iter().filter_map(|answer| answer.certified.as_ref());
        let checkpoint =
            certified.max_by_key(|it| it.checkpoint.epoch).map(|it| CheckpointFindings {
                epoch: it.checkpoint.epoch,
                signers: it.endorsement.signatures.len(),
                reckoning: Reckoning::new(Totals::from(&it.checkpoint.books), journal, lost),
                fees_since: fees.saturating_sub(Totals::from(&it.checkpoint.books).fees),
            });
        let reckon =
            |answer: &Answer| (answer.guardian, Reckoning::new(answer.totals, journal, lost));
        let reports: Vec<_> = answers.iter().map(reckon).collect();
        let is_unmatched = reports.iter().filter(|(_, it)| !it.is_matched).count() > federation.f();
        let fees = Fees::believed(reports.iter().map(|(_, it)| it.into()), federation.f());
        let (reporter, current) = believed(reports, federation.f());
        let alarms = answers.iter().filter(|answer| answer.totals.closed_keysets > 0).count();
        let is_overdrawn = federation.committee().includes_honest(alarms)
            || checkpoint.as_ref().is_some_and(|it| it.reckoning.totals.closed_keysets > 0);
        Self {
            checkpoint,
            reports: answers.len(),
            reporter,
            current,
            fees,
            is_overdrawn,
            is_halted: answers.iter().filter(|answer| answer.is_halted).count() > federation.f(),
            is_unmatched,
            is_drained: journal.vanished > 0,
            divergence: Divergence::find(answers, federation.f(), journal, credits),
            is_copy: false,
            is_lower_bound: false,
            precision: Precision::Estimate,
            movements: journal.length,
            top_ups: journal.top_ups.len(),
        }
    }

    /// Whether the mint is known to be fully backed.
    pub fn is_backed(&self) -> bool {
        self.shows_no_loss() && !self.is_copy
    }

    /// A copy that shows no loss has no verdict: it may be whole, or lack what no guardian has seen.
    pub fn has_verdict(&self) -> bool {
        !(self.is_copy && self.shows_no_loss())
    }

    fn shows_no_loss(&self) -> bool {
        self.shortfall() == 0
            && !self.is_overdrawn
            && !self.is_halted
            && !self.is_unmatched
            && !self.is_drained
            && self.divergence.is_none()
    }

    /// What the reserve lacks, by the checkpoint or by the current books.
    pub fn shortfall(&self) -> u128 {
        let then = self
            .checkpoint
            .as_ref()
            .map_or(0, |it| it.reckoning.shortfall().saturating_sub(it.fees_since));
        then.max(self.current.shortfall())
    }
}

/// At least t answers from guardians that are past every payout that stands in `journal`.
///
/// Books from before a payout take it on trust, so they cannot show that it was a theft.
async fn ask_until_level(
    sources: &mut impl Sources,
    federation: &Federation,
    journal: &mut Journal,
) -> Result<Vec<Answer>, Error> {
    for _ in 0..ROUNDS_MAX {
        let mut answers = sources.ask().await?;
        let positions = answers.iter().map(|answer| answer.totals.position).collect();
        journal.disown_payouts_after(ledger_end(positions, federation.f()));
        let paid_to = journal.paid_to();
        answers.retain(|answer| answer.totals.position >= paid_to);
        if answers.len() >= federation.t() {
            return Ok(answers);
        }
        sleep(ROUND_INTERVAL).await;
    }
    Err(Error::Behind(journal.paid_to()))
}

/// No true receipt from before these reports lies further, whatever f of them claim.
///
/// Only f guardians have not signed a receipt, and only f of its signers may deny it.
fn ledger_end(mut positions: Vec<Position>, f: usize) -> Position {
    positions.sort_unstable();
    positions[2 * f]
}

/// Picks one of more than 2f reports, so that f liars can neither hide a shortfall nor invent one.
fn believed(mut reports: Vec<(GuardianId, Reckoning)>, f: usize) -> (GuardianId, Reckoning) {
    assert!(reports.len() > 2 * f, "t guardians answered");
    // It has an honest guardian on either side. No milder one will do: books that lag may lack
    // the very deposit that was lost.
    reports.sort_by_key(|(_, it)| (it.shortfall(), it.totals.outstanding));
    reports.swap_remove(reports.len() - 1 - f)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_liars_move_the_end_of_the_ledger_neither_past_a_theft_nor_before_a_receipt() {
        let end = |claims: &[u64]| ledger_end(claims.iter().copied().map(Position).collect(), 2).0;
        assert_eq!(end(&[u64::MAX, 9, 9, u64::MAX, 9, 9, 9]), 9);
        assert_eq!(end(&[0, 0, 4, 4, 9, 9, 9]), 9, "two deny it, and two have not signed it");
        assert_eq!(end(&[0, 0, 4, 4, 9]), 9);
    }

    #[test]
    fn f_liars_can_neither_hide_a_shortfall_nor_invent_one() {
        let journal = Journal { deposits: 100, ..Journal::default() };
        let shortfall = |claims: &[u128]| {
            let report = |deposited| {
                let (position, outstanding) = (Position(1), deposited);
                let (redeemed, fees, closed_keysets) = (0, 0, 0);
                let totals = Totals {
                    position,
                    deposited,
                    redeemed,
                    fees,
                    outstanding,
                    closed_keysets,
                    credits: 1,
                    settled: Default::default(),
                    unpaid: 0,
                    oldest_unpaid: None,
                };
                (GuardianId(0), Reckoning::new(totals, &journal, 0))
            };
            believed(claims.iter().copied().map(report).collect(), 2).1.shortfall()
        };
        assert_eq!(shortfall(&[u128::MAX, 100, 90, 100, 500]), 0);
        assert_eq!(shortfall(&[0, 130, 130, 100, 130]), 30);
        assert_eq!(shortfall(&[0, 130, 130, 999, 130]), 30);
        assert_eq!(shortfall(&[0, 0, 100, 100, 130, 130, 130]), 30, "two lie, and two lag");
        assert_eq!(shortfall(&[999, 999, 100, 100, 100, 100, 100]), 0);
    }
}

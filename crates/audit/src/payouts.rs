//! Finds which of the journal's payouts are the ledger's, when the two do not match.
//!
//! Sums cannot: a payout that the ledger lacks, forged or of a lost history, would stand in for one
//! that the reserve has lost and must make again. Nor can positions, since a restart reuses some.

use harbormint_checkpoint::PAGE_REDEMPTIONS_MAX;

use crate::{Sources, guardians::Answer, journal::Journal, pages};

/// Asks the guardians about each payout, as far as more than f `answers` go, and corrects `journal`.
/// `None` if too few of them agree.
pub async fn trace(
    sources: &mut impl Sources,
    answers: &[Answer],
    f: usize,
    journal: &mut Journal,
) -> Option<()> {
    let end = pages::reached(answers, f, |totals| totals.position);
    let mut found = Vec::new();
    for ids in journal.untraced_to(end).chunks(PAGE_REDEMPTIONS_MAX) {
        let ask = async || pages::agreed(sources.redemptions(end, ids), f).await;
        let positions = pages::retry(ask).await?;
        found.extend(ids.iter().copied().zip(positions));
    }
    journal.place(&found);
    Some(())
}

//! Finds the answer to a question about a reserve cursor.

use harbormint_protocol::{
    Account, Excerpt, FederationId, Finding, JournalHead, RequestId, TransferId,
};
use harbormint_reserve::{
    Question, Rejection, Subject,
    limits::{DELIVERY_PAYOUTS_MAX, EXCERPT_HASHES_MAX, INQUIRY_TRANSFERS_MAX},
    payout_id,
};
use rusqlite::Result;

use crate::book::{Answer, Book};

impl Book {
    /// It lets a ledger pin no more than the first `pinnable` movements.
    pub fn excerpt(
        &self,
        mint: FederationId,
        question: &Question,
        pinnable: u64,
    ) -> Answer<Excerpt> {
        if !self.is_mint(Account(mint.0)) {
            return Ok(Err(Rejection::UnknownMint));
        }
        let (pinned, mut end) = (question.pin.head, self.tables.length());
        let finding = match &question.subject {
            _ if self.tables.is_copy()? || !self.tables.extends(pinned)? => Finding::Diverged,
            Subject::Extension { hashes } if *hashes <= EXCERPT_HASHES_MAX => {
                end = pinnable.clamp(pinned.length, end);
                let count = (end - pinned.length).min((*hashes).into()) as u32;
                Finding::Extends(self.tables.hashes_after(pinned.length, count)?)
            }
            Subject::Deposit(id) => match self.deposit(mint, *id)?.and(self.tables.number(id.0)?) {
                Some(number) if number <= pinned.length => Finding::Deposited(*id),
                Some(number) => Finding::Unpinned(number),
                None => Finding::NoDeposit,
            },
            Subject::Deposits(ids) if ids.len() <= INQUIRY_TRANSFERS_MAX => {
                let find =
                    |id: &TransferId| Ok(self.deposit(mint, *id)?.zip(self.tables.number(id.0)?));
                Finding::Deposits(ids.iter().map(find).collect::<Result<_>>()?)
            }
            Subject::Paid(paid) if paid.requests.len() <= DELIVERY_PAYOUTS_MAX => {
                if !paid.is_signed(mint, &self.identity.public()) {
                    return Ok(Err(Rejection::BadSignature));
                }
                self.find_payouts(mint, pinned, &paid.requests)?
            }
            Subject::Redemptions(ids) if ids.len() <= DELIVERY_PAYOUTS_MAX => {
                let numbered = ids.iter().zip(self.payout_numbers(mint, ids)?);
                let unpaid =
                    numbered.filter(|(_, number)| number.is_none_or(|it| it > pinned.length));
                Finding::Unpaid(unpaid.map(|(id, _)| *id).collect())
            }
            _ => return Ok(Err(Rejection::Malformed)),
        };
        let asked = (question.nonce(), question.pin);
        Ok(Ok(Excerpt::sign(&self.identity, mint, asked, self.tables.head_at(end)?, finding)))
    }

    /// It is about the first of `ids`, as far as this journal has them.
    fn find_payouts(
        &self,
        mint: FederationId,
        pinned: JournalHead,
        ids: &[RequestId],
    ) -> Result<Finding> {
        let numbers: Vec<_> =
            self.payout_numbers(mint, ids)?.into_iter().map_while(|it| it).collect();
        Ok(match numbers.iter().max() {
            Some(&last) if last > pinned.length => Finding::Unpinned(last),
            _ => Finding::Paid(ids[..numbers.len()].to_vec()),
        })
    }

    fn payout_numbers(&self, mint: FederationId, ids: &[RequestId]) -> Result<Vec<Option<u64>>> {
        ids.iter().map(|id| self.tables.number(payout_id(mint, *id))).collect()
    }
}

/// Whether a guardian could attest a deposit on the strength of `excerpt`.
pub(crate) fn shows_deposit(excerpt: &Excerpt) -> bool {
    matches!(&excerpt.finding, Finding::Deposits(found) if found.iter().any(Option::is_some))
}

//! Learning that a restore on another device has taken this one's notes.
//!
//! Every wallet reads the same pages of the ledger's restore notices, and tests them at home. Only a
//! notice with the MAC of these words that this device did not file makes it ask about a note.

use std::collections::BTreeSet;

use harbormint_client::Mint;
use harbormint_protocol::{Note, NoticeId, Serial};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Network, Operation, Status, Wallet,
    store::{State, Suspicion},
    tally::Tally,
};

impl Wallet {
    /// Reads the new restore notices, and drops whatever another device has taken.
    ///
    /// Call it after [`Self::resume`], and before a balance is shown or spent. It returns the
    /// operations that it has added or changed.
    pub async fn read_notices(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let network = &network.for_questions();
        let (read, suspicion) = self.store.notices_read()?;
        let in_flight: BTreeSet<NoticeId> = (self.pending()?.iter().flat_map(|op| &op.in_flight))
            .map(|sent| sent.request.terms.tag.notice_id())
            .collect();
        // A restore that is over cannot take notes that this wallet is yet to get.
        let at_risk = [self.store.tally(State::Held)?, self.store.tally(State::Sent)?];
        let may_skip = in_flight.is_empty() && at_risk == [Tally::EMPTY; 2];
        let is_ours = |id, mac| self.keys.notice(id) == mac;
        let (ours, end) = network.notices(read, may_skip, is_ours).await?;
        let mut unexplained = Vec::new();
        for (place, id) in ours {
            if !self.store.is_own_notice(id)? {
                unexplained.push((place, id));
            }
        }
        let is_overtaken = unexplained.iter().any(|(_, id)| !in_flight.contains(id))
            || match suspicion {
                Suspicion::None => false,
                Suspicion::IfSpent(oldest) => network.check(&[oldest]).await? == [true],
                Suspicion::AnyNote => true,
            };
        let spent = if is_overtaken {
            network.spent_after_notices(&self.notes_at_risk()?, end).await?
        } else {
            BTreeSet::new()
        };
        // A late answer may bring notes that the restore has taken, so the notice is then read again.
        let now = match unexplained.first() {
            _ if in_flight.is_empty() => (end, Suspicion::None),
            Some((place, _)) => (*place, suspicion),
            None => (end, if is_overtaken { suspicion } else { Suspicion::None }),
        };
        if spent.is_empty() && now == (read, suspicion) {
            return Ok(Vec::new());
        }
        self.store.transact(|| {
            self.store.set_notices_read(now.0, now.1)?;
            let changed = self.drop_all(&spent, Status::Overtaken)?;
            // A copy that has lost all it had is up to date. To restore it would empty the other device.
            if is_overtaken && in_flight.is_empty() && self.store.notes(State::Held)?.is_empty() {
                self.part_from_original()?;
                self.store.mark_copy(false)?;
            }
            Ok(changed)
        })
    }

    /// The notes that a restore takes unnoticed: the balance, and unclaimed tokens that are not locked.
    pub(crate) fn notes_at_risk(&self) -> Result<Vec<Serial>, Error> {
        let notes = [self.store.notes(State::Held)?, self.store.unclaimed_notes()?].concat();
        // In any other order they would show which belong to one token.
        let serials: BTreeSet<_> = notes.iter().map(|note: &Note| note.serial).collect();
        Ok(serials.into_iter().collect())
    }
}

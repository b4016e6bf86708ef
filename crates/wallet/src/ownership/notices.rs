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
    ownership::{Event, OwnershipState, Suspicion},
    plan::tally::Tally,
    store::State,
};

impl Wallet {
    /// Reads the new restore notices, and drops whatever another device has taken.
    ///
    /// Call it after [`Self::resume`], and before a balance is shown or spent. It returns the
    /// operations that it has added or changed. If the mint has lost receipts, it reissues the balance.
    pub async fn read_notices(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let accepted_losses = self.store.accepted_losses()?;
        let mut changed = self.follow_notices(network).await?;
        changed.extend(self.check_ownership(network).await?);
        if self.store.accepted_losses()? > accepted_losses {
            changed.extend(self.resume(network).await?);
        }
        Ok(changed)
    }

    /// [`Self::read_notices`], which leaves any reissue pending.
    pub(crate) async fn follow_notices(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        let network = &network.for_questions();
        self.read_notices_again(network).await?;
        let (read, before) = (self.store.notices_read()?, self.store.ownership()?.state);
        let in_flight = self.notices_in_flight()?;
        // A restore that is over cannot take notes that a new wallet is yet to get. Later it skips
        // none, since even an empty wallet must learn that another device may have had payouts.
        let at_risk = [self.store.tally(State::Held)?, self.store.tally(State::Sent)?];
        let may_skip = read == 0 && in_flight.is_empty() && at_risk == [Tally::EMPTY; 2];
        let is_ours = |id, mac| self.keys.notice(id) == mac;
        let (mut ours, mut end, reached) = network.notices(read, may_skip, is_ours).await?;
        let is_past_loss = reached.accepted_losses() > self.store.accepted_losses()?;
        if is_past_loss {
            (ours, end, _) = network.notices(0, may_skip, is_ours).await?;
        }
        let mut unexplained = Vec::new();
        for (place, id) in ours {
            if !self.store.is_own_notice(id)? {
                unexplained.push((place, id));
            }
        }
        let others = unexplained.iter().map(|(_, id)| *id).filter(|id| !in_flight.contains(id));
        let others = Vec::from_iter(others);
        if let Some(&id) = others.last() {
            self.observe(Event::NoticeRead(id))?;
        }
        let is_overtaken = match before {
            _ if !others.is_empty() => true,
            OwnershipState::Unverified(Suspicion::IfSpent(it)) => {
                network.check(&[it]).await? == [true]
            }
            OwnershipState::Unverified(_) | OwnershipState::Overtaken => true,
            _ => false,
        };
        let (mut spent, mut claimed, mut changed) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        if is_overtaken {
            spent = network.spent_after_notices(&self.notes_at_risk()?, end).await?;
            changed = self.recall_returns_of(network, &spent).await?;
            claimed = self.claimed_by_payees(network, &others, &spent).await?;
        }
        // A late answer may bring notes that the restore has taken, so the notice is then read again.
        let now = unexplained.first().filter(|_| !in_flight.is_empty()).map_or(end, |it| it.0);
        let is_unverified = matches!(before, OwnershipState::Unverified(_));
        if !is_overtaken && !is_unverified && now == read && !is_past_loss {
            return Ok(Vec::new());
        }
        self.store.transact(|| {
            changed.extend(self.update_payments(&claimed, Status::Spent)?);
            if is_overtaken || is_unverified {
                changed.splice(..0, self.drop_all(&(&spent - &claimed), Status::Overtaken)?);
            }
            if is_overtaken
                && !in_flight.is_empty()
                && let OwnershipState::Unverified(suspicion) = before
            {
                self.observe(Event::Doubted(suspicion))?;
            }
            // A copy that has lost all it had is up to date. To restore it would empty the other device.
            if is_overtaken && in_flight.is_empty() && self.store.tally(State::Held)?.count() == 0 {
                self.part_from_original()?;
                self.observe(Event::Restored)?;
            }
            self.meet_loss(reached)?;
            self.store.set_notices_read(now)?;
            Ok(changed)
        })
    }

    /// Whether another device has filed a notice since the last reading. It changes nothing, and names no note.
    pub(crate) async fn has_unread_notice(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        // An earlier release may not have written down which notices are this device's.
        if matches!(self.store.ownership()?.state, OwnershipState::Unverified(_)) {
            return Ok(false);
        }
        let (read, in_flight) = (self.store.notices_read()?, self.notices_in_flight()?);
        let (ours, ..) =
            network.notices(read, false, |id, mac| self.keys.notice(id) == mac).await?;
        for (_, id) in ours {
            if !in_flight.contains(&id) && !self.store.is_own_notice(id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn notices_in_flight(&self) -> Result<BTreeSet<NoticeId>, Error> {
        Ok((self.pending()?.iter().flat_map(|op| &op.in_flight))
            .map(|sent| sent.request.terms.tag.notice_id())
            .collect())
    }

    /// Settles [`Suspicion::ReadNotice`]. The notes that those restores took are written off already.
    async fn read_notices_again(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        if self.store.ownership()?.state != OwnershipState::Unverified(Suspicion::ReadNotice) {
            return Ok(());
        }
        let read = self.store.notices_read()?;
        let (ours, ..) = network.notices(0, false, |id, mac| self.keys.notice(id) == mac).await?;
        self.store.transact(|| {
            let mut is_before_restore = false;
            for &(place, id) in ours.iter().rev() {
                is_before_restore |= self.store.is_own_notice(id)?;
                match is_before_restore {
                    // Whose an unread one is, the usual reading decides.
                    _ if place >= read => {}
                    true => self.store.add_own_notice(id)?,
                    false => self.observe(Event::EarlierNoticeRead(id))?,
                }
            }
            self.observe(Event::Checked)
        })
    }

    /// The payments whose tokens a restore elsewhere may have taken back, oldest first.
    pub fn overtaken_tokens(&self) -> Result<Vec<Operation>, Error> {
        Ok(self.store.operations(Status::Overtaken)?)
    }

    /// The notes that a restore takes unnoticed: the balance, and unclaimed tokens that are not locked.
    pub(crate) fn notes_at_risk(&self) -> Result<Vec<Serial>, Error> {
        let notes = [self.store.notes(State::Held)?, self.store.unclaimed_notes()?].concat();
        // In any other order they would show which belong to one token.
        let serials: BTreeSet<_> = notes.iter().map(|note: &Note| note.serial).collect();
        Ok(serials.into_iter().collect())
    }
}

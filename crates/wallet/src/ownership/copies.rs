//! Noticing that the wallet's files are a copy, or a backup that was put back.

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Kind, Network, Wallet, limits::TAGS_AHEAD, operations::counters::Counters,
    ownership::Event, store::State,
};

impl Wallet {
    /// Finds out whether an exact copy, such as a disk image, has gone on without these files.
    ///
    /// That one has then used the tag that this wallet would use next. The question names no note.
    pub async fn look_for_copy(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let next = self.store.count(|counters| Counters::take_own(&mut { *counters }))?;
        let is_ours = self.in_flight_under(next)? > 0;
        if is_ours || self.is_copy()? || self.store.tally(State::Held)?.count() == 0 {
            return Ok(());
        }
        match network.for_questions().has_record(Tag::of(&self.keys.tag(next))).await? {
            true => self.become_copy(),
            false => Ok(()),
        }
    }

    /// Whether these files are an image that another device has gone on from: it has used one of the tags
    /// that come next. Unlike [`Self::look_for_copy`] it changes nothing, and asks even if the wallet is empty.
    pub async fn is_behind(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        let next = self.store.count(|counters| counters.next)?;
        let tags = Vec::from_iter((next..next + TAGS_AHEAD).map(|it| Tag::of(&self.keys.tag(it))));
        Ok(network.find(&tags, None).await?.iter().any(Option::is_some))
    }

    /// Writes a [restore](Self::restore) down, for [`Self::resume`] to carry out. No other call may be under way.
    pub fn begin_restore(&self) -> Result<(), Error> {
        let search = || self.add(Kind::SEARCHING, Amount::ZERO, |it| self.distrust_files(it));
        self.begin_several(search).map(drop)
    }

    /// Notes that a request in flight has found the tag of its `counter` taken.
    pub(crate) fn meet_used_tag(&self, counter: u64) -> Result<(), Error> {
        // A wallet's own requests may share a counter too.
        if self.store.count_with(counter, |counters, counter| counters.is_unrecorded(counter))?
            && self.in_flight_under(counter)? == 1
        {
            self.observe(Event::TagUsed)?;
        }
        Ok(self.store.count_with(counter, Counters::mark_recorded)?)
    }

    fn in_flight_under(&self, counter: u64) -> Result<usize, Error> {
        let (pending, tag) = (self.pending()?, Tag::of(&self.keys.tag(counter)));
        Ok(pending
            .iter()
            .flat_map(|op| &op.in_flight)
            .filter(|it| it.request.terms.tag == tag || it.request.inputs.second_tag() == Some(tag))
            .count())
    }

    /// Sees to it that no backup from before this transaction passes for these files.
    pub(crate) fn outdate_backups(&self) -> Result<(), Error> {
        self.part_from_original()?;
        self.store.anchor_anew()
    }

    /// If the files lack their anchor, remembers that they are a copy.
    pub(crate) fn part_from_original(&self) -> Result<(), Error> {
        if self.store.is_anchored()? { Ok(()) } else { self.become_copy() }
    }

    /// Leaves the address and the series to the original, which would take a used tag to mean that it is the copy.
    fn become_copy(&self) -> Result<(), Error> {
        self.store.transact(|| {
            self.observe(Event::FoundCopy)?;
            self.store.leave_series()?;
            self.draw_address()
        })
    }
}

//! Noticing that the wallet's files are a copy, or a backup that was put back.

use futures::future::OptionFuture;
use harbormint_client::Mint;
use harbormint_protocol::{Amount, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Kind, Network, Operation, Wallet, limits::TAGS_AHEAD, operations::counters::Counters,
    ownership::Event, store::State,
};

impl Wallet {
    /// [`Self::read_notices`] and [`Self::look_for_copy`], in the time of one question.
    ///
    /// The operations that it has added or changed go to `changed`, also if it then fails.
    pub async fn catch_up(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        changed: &mut Vec<Operation>,
    ) -> Result<(), Error> {
        let (tag, questions) = (self.telltale_tag()?, network.for_questions());
        let is_used = OptionFuture::from(tag.map(|tag| questions.has_record(tag)));
        let (read, is_used) = tokio::join!(self.read_notices(network), is_used);
        changed.extend(read?);
        // The notices may have taken all the notes, or had them reissued under that very tag.
        if self.telltale_tag()? != tag {
            return self.look_for_copy(network).await;
        }
        if is_used.transpose()? == Some(true) {
            self.become_copy()?;
        }
        network.note_answer();
        Ok(())
    }

    /// Finds out whether an exact copy, such as a disk image, has gone on without these files.
    ///
    /// That one has then used the tag that this wallet would use next. The question names no note.
    pub async fn look_for_copy(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        match self.telltale_tag()? {
            Some(tag) if network.for_questions().has_record(tag).await? => self.become_copy(),
            _ => Ok(()),
        }
    }

    /// That tag, unless its record would show nothing, or nothing is at stake.
    fn telltale_tag(&self) -> Result<Option<Tag>, Error> {
        let next = self.store.count(|counters| Counters::take_own(&mut { *counters }))?;
        let is_ours = self.in_flight_under(next)? > 0;
        let is_moot = is_ours || self.is_copy()? || self.store.tally(State::Held)?.count() == 0;
        Ok((!is_moot).then(|| Tag::of(&self.keys.tag(next))))
    }

    /// Whether these files are an image that another device has gone on from: it has used one of the tags
    /// that come next, or a restore has taken it to another series. Unlike [`Self::look_for_copy`] it
    /// changes nothing, and asks even if the wallet is empty.
    pub async fn is_behind(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        let next = self.store.count(|counters| counters.next)?;
        let tags = Vec::from_iter((next..next + TAGS_AHEAD).map(|it| Tag::of(&self.keys.tag(it))));
        let (records, is_overtaken) =
            tokio::try_join!(network.find(&tags, None), self.has_unread_notice(network))?;
        Ok(is_overtaken || records.iter().any(Option::is_some))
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

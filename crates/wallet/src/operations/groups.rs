//! Running many of the wallet's own operations at once, in groups that share their writes to the disk.
//!
//! A restore gives up after 100 unused counters, so one series allows fewer requests than that to be
//! under way. More take *side series*, which a restore finds as it finds those of other devices.

use std::{collections::BTreeSet, iter};

use futures::{StreamExt, stream::FuturesUnordered};
use harbormint_client::Mint;
use harbormint_protocol::{KeysetId, Note, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Kind, Network, Operation, Wallet,
    limits::{GROUP_EXCHANGES, GROUP_PAYMENTS, GROUPS_AT_ONCE_MAX, SIDE_SERIES_MAX},
    operations::{
        breakdown::Exchange,
        counters::{Counters, Series, series_of},
        draft::Wanted,
    },
    plan::tally::Tally,
    store::State,
};

impl Wallet {
    /// The series for so many requests. It draws side series as far as they save time.
    pub(crate) async fn series_for(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        requests: usize,
    ) -> Result<Vec<Series>, Error> {
        let wanted = (requests / (2 * GROUPS_AT_ONCE_MAX * GROUP_PAYMENTS)).min(SIDE_SERIES_MAX);
        let (known, main) = (self.store.side_series()?, self.store.count(|it| series_of(it.next))?);
        let mut taken = BTreeSet::from_iter(known.iter().copied().chain([main]));
        let mut drawn = Vec::new();
        for _ in known.len()..wanted {
            let counters = Counters::draw(&self.store.host, &taken);
            taken.insert(series_of(counters.next));
            drawn.push(counters);
        }
        // In a series that another device has used, a payment would have to try each of its tags.
        let tags: Vec<_> = drawn.iter().map(|it| Tag::of(&self.keys.tag(it.next))).collect();
        for (counters, record) in drawn.into_iter().zip(network.find(&tags, None).await?) {
            if record.is_none() {
                self.store.transact(|| Ok(self.store.save_side_series(counters)?))?;
            }
        }
        let side = self.store.side_series()?.into_iter().take(wanted).map(Series::Side);
        Ok(iter::once(Series::Main).chain(side).collect())
    }

    /// Runs the operation that `add` makes of each item. After a failure it begins no more.
    ///
    /// The groups form a sliding window: one keeps its place until all before it have ended. So an
    /// operation that is slow, or must try one tag after another, is overtaken by only a few groups.
    pub(crate) async fn in_groups<T>(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        series: &[Series],
        (mut items, group_size): (&[T], usize),
        add: impl Fn(&T, Series) -> Result<Operation, Error>,
    ) -> Result<(), Error> {
        let network = &network.for_bulk();
        let finish = async |number: usize, group| {
            let ended = self.finish_together(network, group).await;
            let failure = |ended: Vec<_>| ended.iter().find_map(Operation::failure);
            (number, ended.map_or_else(Some, |ended| failure(ended).map(Error::Preparing)))
        };
        let (mut window, mut running, mut error) =
            (Window::default(), FuturesUnordered::new(), None);
        loop {
            while error.is_none() && !items.is_empty() {
                match self.begin_group(&window, series, &items[..group_size.min(items.len())], &add)
                {
                    Ok(Some((series, group))) => {
                        items = &items[group.len()..];
                        running.push(finish(window.add(series), group));
                    }
                    Ok(None) => break,
                    Err(why) => error = Some(why),
                }
            }
            let Some((number, failure)) = running.next().await else {
                return error.map_or(Ok(()), Err);
            };
            window.under_way.remove(&number);
            error = error.or(failure);
        }
    }

    /// Begins the first of `items` in a series that has room, as long as each request gets a counter
    /// of its own. A new series has only one, until a request under that is in the ledger.
    fn begin_group<T>(
        &self,
        window: &Window,
        series: &[Series],
        items: &[T],
        add: impl Fn(&T, Series) -> Result<Operation, Error>,
    ) -> Result<Option<(Series, Vec<Operation>)>, Error> {
        for &series in series.iter().filter(|it| window.has_room(**it)) {
            let has_counter = || self.store.count_in(series, |it| it.has_unused_own());
            if window.is_idle(series) || has_counter()? {
                return self.begin_several(|| {
                    let mut group = Vec::new();
                    for item in items {
                        group.push(add(item, series)?);
                        if group.iter().any(|it| !it.in_flight.is_empty()) && !has_counter()? {
                            break;
                        }
                    }
                    Ok(Some((series, group)))
                });
            }
        }
        Ok(None)
    }

    /// Makes all of one round of change, from the notes of these keysets.
    pub(crate) async fn exchange_all(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        keysets: &[KeysetId],
        round: &[Exchange],
    ) -> Result<(), Error> {
        let add = |Exchange { inputs, outputs }: &Exchange, _| {
            let (notes, wanted) =
                (self.exact(keysets, *inputs)?, outputs.denominations().collect());
            self.add(Kind::Change, inputs.worth()?, |op| {
                self.spend(op, &notes, Wanted::notes(wanted))
            })
        };
        self.in_groups(network, &[Series::Main], (round, GROUP_EXCHANGES), add).await
    }

    pub(crate) fn exact(&self, keysets: &[KeysetId], counts: Tally) -> Result<Vec<Note>, Error> {
        match self.store.held(keysets, counts)? {
            notes if Tally::of(&notes) == counts => Ok(notes),
            _ => Err(Error::InsufficientFunds(self.store.tally(State::Held)?.worth()?)),
        }
    }
}

/// The groups from the oldest that is under way to the newest. They are numbered as they begin.
#[derive(Default)]
struct Window {
    series: Vec<Series>,
    under_way: BTreeSet<usize>,
}

impl Window {
    fn add(&mut self, series: Series) -> usize {
        let number = self.series.len();
        self.series.push(series);
        self.under_way.insert(number);
        number
    }

    fn has_room(&self, series: Series) -> bool {
        let oldest = self.under_way.first().copied().unwrap_or(self.series.len());
        self.series[oldest..].iter().filter(|it| **it == series).count() < GROUPS_AT_ONCE_MAX
    }

    fn is_idle(&self, series: Series) -> bool {
        self.under_way.iter().all(|number| self.series[*number] != series)
    }
}

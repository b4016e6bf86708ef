//! What a restore reads from the ledger: the records of a seed, and the notes that they give.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::Range,
};

use harbormint_client::{Issued, Mint};
use harbormint_protocol::{
    Amount, Federation, LockedSecret, LockedToken, Memo, Output, OutputSecret, OwnedNote, Payee,
    Position, Receipt, Record, Serial, Summary, Tag, Terms, TrySum,
};
use harbormint_reserve::{Accounts, Reserve};
use rayon::prelude::*;

use crate::{
    Error, Keys, Network,
    accounts::account_of,
    counters::{first_of, series_of},
    finish::foreign,
    limits::{ABSENT_TAGS_MIN, SERIES_COUNT},
    locked,
    network::{aside, at_once},
};

impl Keys {
    /// Whether the mint or the reserve has ever seen these words used.
    pub async fn have_a_past(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        let account = account_of(&self.account());
        Ok(!look_up(&network.for_questions(), self, &[], None).await?.is_empty()
            || network.balance(account).await? > Amount::ZERO
            || !network.transfers(account).await?.is_empty())
    }
}

/// Every request that the ledger has accepted from these words, but for those that are `known`.
pub(crate) async fn look_up(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    keys: &Keys,
    known: &[Past],
    since: Option<Position>,
) -> Result<Vec<Past>, Error> {
    let mut ranges = beginnings();
    let known: BTreeSet<_> = known.iter().map(|past| past.counter).collect();
    for &counter in &known {
        ranges[series_of(counter) as usize].end = counter + 1 + ABSENT_TAGS_MIN;
    }
    follow(network, keys, ranges, &known, since).await
}

/// Every request that the ledger has accepted from these words in another `series`.
pub(crate) async fn look_up_outside(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    keys: &Keys,
    series: u64,
) -> Result<Vec<Past>, Error> {
    let mut ranges = beginnings();
    ranges.remove(series as usize);
    follow(network, keys, ranges, &BTreeSet::new(), None).await
}

/// The counters to ask for first, by series. The guardians will know a tag that was shown when it is used.
fn beginnings() -> Vec<Range<u64>> {
    let others = (1..SERIES_COUNT).map(first_of).map(|first| first..first + 1);
    iter::once(0..ABSENT_TAGS_MIN).chain(others).collect()
}

/// The requests in `ranges`, and all that come after them in their series.
async fn follow(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    keys: &Keys,
    mut ranges: Vec<Range<u64>>,
    known: &BTreeSet<u64>,
    since: Option<Position>,
) -> Result<Vec<Past>, Error> {
    let mut past = Vec::new();
    while !ranges.is_empty() {
        let mut counters: Vec<_> = ranges.iter().cloned().flatten().collect();
        counters.retain(|counter| !known.contains(counter));
        let tags: Vec<_> = counters.iter().map(|c| Tag::of(&keys.tag(*c))).collect();
        let (records, mut ends) = (network.find(&tags, since).await?, BTreeMap::new());
        for ((counter, tag), record) in counters.into_iter().zip(tags).zip(records) {
            let Some(record) = record else { continue };
            let denominations = record.denominations.iter().copied();
            let secrets = keys.outputs(counter, record.inputs_digest, denominations);
            let serials = secrets.iter().map(OutputSecret::serial).collect();
            past.push(Past { counter, tag, record, serials });
            ends.insert(series_of(counter), counter + 1 + ABSENT_TAGS_MIN);
        }
        let further = |range: &Range<_>| Some(range.end..*ends.get(&series_of(range.start))?);
        ranges = ranges.iter().filter_map(further).collect();
    }
    Ok(past)
}

/// An accepted request, as far as the ledger and the words tell.
pub(crate) struct Past {
    pub counter: u64,
    pub tag: Tag,
    pub record: Record,
    /// Those of its new notes, unless it locked them to a payee. Then no note has these.
    pub serials: Vec<Serial>,
}

/// What is left of one request.
pub(crate) enum Found {
    Notes(Vec<OwnedNote>),
    Locked(FoundLock),
    /// So much was locked to a payee whose address is not known.
    Untraced(Amount),
}

/// A locked payment, as far as the ledger and the words tell.
pub(crate) struct FoundLock {
    pub token: LockedToken,
    pub receipt: Receipt,
    pub is_claimed: bool,
}

/// What many calls share while they run at once.
pub(crate) struct Collecting<'a> {
    pub federation: &'a Federation,
    pub keys: &'a Keys,
    /// The payees to try for a lock whose record has no memo.
    pub paid: &'a [Payee],
}

impl Collecting<'_> {
    /// What is left of `requests`: the `wanted` notes, and the locked tokens.
    pub async fn collect_all(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        requests: &[&Past],
        wanted: &BTreeSet<Serial>,
    ) -> Result<Vec<Found>, Error> {
        let accepted: Vec<_> =
            requests.iter().map(|it| (it.tag, it.record.acceptance.position)).collect();
        let memos = network.memos(&accepted).await?;
        let lock_of = |(past, memo): (&&Past, Option<Memo>)| {
            let payee = self.keys.read_memo(memo?)?.payee(self.federation.id())?;
            Some((payee, self.telltale(past, &payee)?))
        };
        let locks: Vec<_> = requests.par_iter().zip(memos).map(lock_of).collect();
        let telltales: Vec<_> = locks.iter().flatten().map(|(_, telltale)| *telltale).collect();
        let claimed = network.spent_of(telltales).await?;
        let each = requests.iter().zip(locks).map(|(past, lock)| {
            let lock = lock.map(|(payee, telltale)| (payee, claimed.contains(&telltale)));
            self.collect(network, past, lock, wanted)
        });
        at_once(each).await
    }

    /// `in_memo` is the payee of a lock, and whether it has claimed the token.
    async fn collect(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &Past,
        in_memo: Option<(Payee, bool)>,
        wanted: &BTreeSet<Serial>,
    ) -> Result<Found, Error> {
        if let Some((payee, is_claimed)) = in_memo
            && let Some(lock) = self.rebuild_lock(past, &[payee]).await
        {
            return lock.collect(network, is_claimed).await;
        }
        if let Some(notes) = self.collect_notes(network, past, wanted).await? {
            return Ok(Found::Notes(notes));
        }
        let Some(lock) = self.rebuild_lock(past, self.paid).await else {
            let amounts = past.record.denominations.iter().map(|it| it.amount());
            return Ok(Found::Untraced(amounts.try_sum()?));
        };
        let is_claimed = !network.spent_of(self.telltale(past, &lock.payee)).await?.is_empty();
        lock.collect(network, is_claimed).await
    }

    /// The `wanted` notes of a request, unless it has locked its notes to a payee.
    async fn collect_notes(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &Past,
        wanted: &BTreeSet<Serial>,
    ) -> Result<Option<Vec<OwnedNote>>, Error> {
        let Record { inputs_digest, keyset, ref denominations, .. } = past.record;
        let secrets = self.keys.outputs(past.counter, inputs_digest, denominations.clone());
        let blind = || (secrets.iter().map(OutputSecret::output).collect::<Vec<_>>(), secrets);
        let (outputs, secrets) = aside(blind).await;
        let Some(summary) = self.summary(past, outputs) else { return Ok(None) };
        let mut signed: Vec<_> =
            secrets.into_iter().zip(network.collect(&summary).await?.signatures).collect();
        signed.retain(|(secret, _)| wanted.contains(&secret.serial()));
        let unblind =
            move || signed.iter().map(|(secret, it)| secret.unblind(keyset, it)).collect();
        let notes: Option<_> = aside(unblind).await;
        notes.map(Some).ok_or_else(foreign)
    }

    /// The request, if it has locked its notes to one of `payees`.
    async fn rebuild_lock(&self, past: &Past, payees: &[Payee]) -> Option<RebuiltLock> {
        for &payee in payees {
            let secrets = self.locked_secrets(past, &payee);
            let blind = || (secrets.iter().map(LockedSecret::output).collect::<Vec<_>>(), secrets);
            let (outputs, secrets) = aside(blind).await;
            if let Some(summary) = self.summary(past, outputs) {
                return Some(RebuiltLock { payee, summary, secrets });
            }
        }
        None
    }

    /// A lock's largest note. To name the others would tell them from the payee's padding.
    fn telltale(&self, past: &Past, payee: &Payee) -> Option<Serial> {
        self.locked_secrets(past, payee).last().map(LockedSecret::serial)
    }

    fn locked_secrets(&self, past: &Past, payee: &Payee) -> Vec<LockedSecret> {
        let Record { inputs_digest, keyset, ref denominations, .. } = past.record;
        self.keys.locked(past.counter, inputs_digest, payee, keyset, denominations.clone())
    }

    /// What the request asked for, if that was `outputs`.
    fn summary(&self, past: &Past, outputs: Vec<Output>) -> Option<Summary> {
        let Record { acceptance, inputs_digest, keyset, .. } = past.record;
        let terms = Terms { tag: past.tag, keyset, outputs, payout: acceptance.payout };
        Some(Summary { inputs_digest, terms })
            .filter(|s| s.id(self.federation.id()) == acceptance.id)
    }
}

/// An accepted request that has locked notes, and the secrets that unblind them.
struct RebuiltLock {
    payee: Payee,
    summary: Summary,
    secrets: Vec<LockedSecret>,
}

impl RebuiltLock {
    async fn collect(
        self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        is_claimed: bool,
    ) -> Result<Found, Error> {
        let Self { payee, summary, secrets } = self;
        let Issued { receipt, signatures, .. } = network.collect(&summary).await?;
        let unblind = move || locked::unblind(payee, &secrets, &summary.terms, &signatures);
        Ok(Found::Locked(FoundLock { token: aside(unblind).await?, receipt, is_claimed }))
    }
}

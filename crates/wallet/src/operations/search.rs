//! What a restore reads from the ledger: the records of a seed, and the notes that they give.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::Range,
};

use harbormint_client::{Issued, Mint};
use harbormint_protocol::{
    Amount, Federation, LockedSecret, LockedToken, Output, OutputSecret, Overflow, OwnedNote,
    Payee, Position, Receipt, Record, RequestId, Root, Serial, Summary, Tag, Terms, TrySum,
};
use harbormint_reserve::{Accounts, Reserve};
use rayon::prelude::*;

use crate::{
    Error, Keys, Network, Pointer,
    limits::{ABSENT_TAGS_MIN, SERIES_COUNT},
    network::{aside, at_once},
    operation::Place,
    operations::{
        accounts::account_of,
        counters::{first_of, series_of},
        finish::foreign,
        locked,
        pointers::{follow_pointers, pointers_of},
        slots::roots_in,
    },
};

impl Keys {
    /// Whether the mint or the reserve has ever seen these words used.
    pub async fn have_a_past(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<bool, Error> {
        let account = account_of(&self.account());
        Ok(!look_up(&network.paced(), self, &[], None).await?.is_empty()
            || !roots_in(&network.for_questions(), self, 0).await?.is_empty()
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
    let counters: BTreeSet<_> = known.iter().filter_map(Past::counter).collect();
    for &counter in &counters {
        ranges[series_of(counter) as usize].end = counter + 1 + ABSENT_TAGS_MIN;
    }
    let mut past = follow(network, keys, ranges, &counters, since).await?;
    let all = Vec::from_iter(known.iter().chain(&past));
    let outside = follow_pointers(network, keys, &all, since).await?;
    past.extend(outside);
    Ok(past)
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
            past.push(Past {
                source: Source::Series(counter),
                tag,
                record,
                pointer: None,
                serials,
            });
            ends.insert(series_of(counter), counter + 1 + ABSENT_TAGS_MIN);
        }
        let further = |range: &Range<_>| Some(range.end..*ends.get(&series_of(range.start))?);
        ranges = ranges.iter().filter_map(further).collect();
    }
    let accepted = Vec::from_iter(past.iter().map(|it| (it.tag, it.record.acceptance.position)));
    let pointers = pointers_of(network, keys, accepted).await?;
    past.iter_mut().zip(pointers).for_each(|(past, pointer)| past.pointer = pointer);
    Ok(past)
}

/// An accepted request, as far as the ledger and the words tell.
pub(crate) struct Past {
    pub source: Source,
    pub tag: Tag,
    pub record: Record,
    /// What its memo points to, if it is in a series. For a request's payment, the pointer to that.
    pub pointer: Option<Pointer>,
    /// Those of its new notes, unless it locked them to a payee. Then no note has these.
    pub serials: Vec<Serial>,
}

/// How the words lead to a request.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// By this counter.
    Series(u64),
    /// It is under the tag of a payment to the member, and its memo says that these words made it.
    Claim,
    /// It is under a key's tag, and is a token for the bearer or a redemption, of this amount.
    Keyed(Amount),
    /// It is under the tag of a request or a key, and may be the member's lock to this address.
    Payment(Payee),
}

impl Past {
    pub fn payment(payee: Payee, tag: Tag, record: Record) -> Self {
        Self { source: Source::Payment(payee), tag, record, pointer: None, serials: Vec::new() }
    }

    /// The request under a fixed tag, if its `memo` says what these words have made there.
    pub fn outside(
        federation: &Federation,
        keys: &Keys,
        (tag, record): (Tag, Record),
        memo: Option<Pointer>,
    ) -> Option<Self> {
        let memo = memo?;
        if memo.key != tag {
            return Some(Self::payment(memo.payee(federation.id())?, tag, record));
        }
        let secrets = keys.claimed(tag, record.inputs_digest, record.denominations.clone());
        let serials = secrets.iter().map(OutputSecret::serial).collect();
        let source = memo.payment_amount().map_or(Source::Claim, Source::Keyed);
        Some(Self { source, tag, record, pointer: None, serials })
    }

    pub fn counter(&self) -> Option<u64> {
        if let Source::Series(counter) = self.source { Some(counter) } else { None }
    }

    /// What its new notes are worth.
    pub fn amount(&self) -> Result<Amount, Overflow> {
        self.record.denominations.iter().map(|it| it.amount()).try_sum()
    }

    /// Whether all that it has asked for under a fixed tag goes to these words.
    ///
    /// In person the payer can sign for that tag too, and a memo has no MAC, so only this shows a claim.
    pub fn is_claim_by(&self, federation: &Federation, keys: &Keys) -> bool {
        let Record { acceptance, inputs_digest, ref denominations, .. } = self.record;
        let own = account_of(&keys.payout(inputs_digest));
        let secrets = keys.claimed(self.tag, inputs_digest, denominations.clone());
        acceptance.payout.map_or(!secrets.is_empty(), |payout| payout.account == own)
            && self
                .summary(federation, secrets.iter().map(OutputSecret::output).collect())
                .is_some()
    }

    fn place(&self) -> Place {
        self.counter().map_or(Place::Fixed, Place::Series)
    }

    /// What it asked for, if that was `outputs`.
    fn summary(&self, federation: &Federation, outputs: Vec<Output>) -> Option<Summary> {
        let Record { acceptance, inputs_digest, keyset, .. } = self.record;
        let terms = Terms { tag: self.tag, keyset, outputs, payout: acceptance.payout };
        Some(Summary { inputs_digest, terms }).filter(|s| s.id(federation.id()) == acceptance.id)
    }
}

/// What is left of one request.
pub(crate) enum Found {
    Notes(Vec<OwnedNote>),
    Locked(FoundLock),
    Claimed(ClaimedLock),
    Keyed(FoundKeyed),
    /// So much was locked to a payee whose address is not known.
    Untraced(Amount),
}

/// A locked payment, as far as the ledger and the words tell.
pub(crate) struct FoundLock {
    pub token: LockedToken,
    pub receipt: Receipt,
    pub is_claimed: bool,
}

/// A locked payment whose payee has taken it. Its token is of no more use, so it is not collected.
pub(crate) struct ClaimedLock {
    pub id: RequestId,
    pub payee: Payee,
    pub amount: Amount,
    pub fee: Amount,
}

/// A request under a key's tag that is no lock.
pub(crate) struct FoundKeyed {
    /// Of the whole payment.
    pub amount: Amount,
    pub fee: Amount,
    /// What is left of a token.
    pub notes: Vec<OwnedNote>,
    pub receipt: Receipt,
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
        self.collect_each(network, requests, wanted, true).await
    }

    /// The same, but a lock that is claimed takes no call of its own, unless the caller `wants_claimed`.
    pub async fn collect_each(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        requests: &[&Past],
        wanted: &BTreeSet<Serial>,
        wants_claimed: bool,
    ) -> Result<Vec<Found>, Error> {
        let lock_of = |past: &&Past| {
            let payee = match past.source {
                Source::Payment(payee) => payee,
                _ => past.pointer?.payee(self.federation.id())?,
            };
            Some((payee, self.telltale(past, &payee)?))
        };
        let locks: Vec<_> = requests.par_iter().map(lock_of).collect();
        let telltales: Vec<_> = locks.iter().flatten().map(|(_, telltale)| *telltale).collect();
        let claimed = network.spent_of(telltales).await?;
        let each = requests.iter().zip(locks).map(|(past, lock)| {
            let lock = lock.map(|(payee, telltale)| (payee, claimed.contains(&telltale)));
            self.collect(network, past, lock, wanted, wants_claimed)
        });
        Ok(at_once(each).await?.into_iter().flatten().collect())
    }

    /// `in_memo` is the payee of a lock, and whether it has claimed the token.
    async fn collect(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &Past,
        in_memo: Option<(Payee, bool)>,
        wanted: &BTreeSet<Serial>,
        wants_claimed: bool,
    ) -> Result<Option<Found>, Error> {
        let found = async |lock: RebuiltLock, is_claimed| {
            if is_claimed && !wants_claimed {
                let (id, amount) = (past.record.acceptance.id, past.amount()?);
                let (payee, fee) = (lock.payee, self.fee_of(past)?);
                return Ok(Some(Found::Claimed(ClaimedLock { id, payee, amount, fee })));
            }
            let (token, receipt) = lock.collect(network).await?;
            Ok(Some(Found::Locked(FoundLock { token, receipt, is_claimed })))
        };
        if let Some((payee, is_claimed)) = in_memo
            && let Some(lock) = self.rebuild_lock(past, &[payee]).await
        {
            return found(lock, is_claimed).await;
        }
        if let Some((notes, receipt)) = self.collect_notes(network, past, wanted).await? {
            let Source::Keyed(amount) = past.source else { return Ok(Some(Found::Notes(notes))) };
            let fee = self.fee_of(past)?;
            return Ok(Some(Found::Keyed(FoundKeyed { amount, fee, notes, receipt })));
        }
        // Others can file under a fixed tag too.
        if past.counter().is_none() {
            return Ok(None);
        }
        let Some(lock) = self.rebuild_lock(past, self.paid).await else {
            return Ok(Some(Found::Untraced(past.amount()?)));
        };
        let is_claimed = !network.spent_of(self.telltale(past, &lock.payee)).await?.is_empty();
        found(lock, is_claimed).await
    }

    fn fee_of(&self, Past { record, .. }: &Past) -> Result<Amount, Error> {
        let keyset = self.federation.keyset(record.keyset).ok_or_else(foreign)?;
        Ok(keyset.note_fee().times(record.denominations.len())?)
    }

    /// The `wanted` notes of a request, unless it has locked its notes to a payee.
    async fn collect_notes(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &Past,
        wanted: &BTreeSet<Serial>,
    ) -> Result<Option<(Vec<OwnedNote>, Receipt)>, Error> {
        let Record { inputs_digest, keyset, ref denominations, .. } = past.record;
        let secrets =
            self.keys.outputs_at((past.place(), past.tag), inputs_digest, denominations.clone());
        let blind = || (secrets.iter().map(OutputSecret::output).collect::<Vec<_>>(), secrets);
        let (outputs, secrets) = aside(blind).await;
        let Some(summary) = past.summary(self.federation, outputs) else { return Ok(None) };
        let Issued { receipt, signatures, .. } = network.collect(&summary).await?;
        let mut signed: Vec<_> = secrets.into_iter().zip(signatures).collect();
        signed.retain(|(secret, _)| wanted.contains(&secret.serial()));
        let unblind =
            move || signed.iter().map(|(secret, it)| secret.unblind(keyset, it)).collect();
        let notes: Option<_> = aside(unblind).await;
        Ok(Some((notes.ok_or_else(foreign)?, receipt)))
    }

    /// The request, if it has locked its notes to one of `payees`.
    async fn rebuild_lock(&self, past: &Past, payees: &[Payee]) -> Option<RebuiltLock> {
        for &payee in payees {
            let secrets = self.locked_secrets(past, &payee);
            if let Some(lock) = RebuiltLock::new(self.federation, past, payee, secrets).await {
                return Some(lock);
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
        let place = (past.place(), past.pointer.map(|it| it.nonce).unwrap_or_default());
        self.keys.locked_at(place, inputs_digest, payee, keyset, denominations.clone())
    }
}

/// An accepted request that has locked notes, and the secrets that unblind them.
pub(crate) struct RebuiltLock {
    pub payee: Payee,
    pub summary: Summary,
    pub secrets: Vec<LockedSecret>,
}

impl RebuiltLock {
    /// The request, if it has locked its notes to `payee` with these `secrets`.
    async fn new(
        federation: &Federation,
        past: &Past,
        payee: Payee,
        secrets: Vec<LockedSecret>,
    ) -> Option<Self> {
        let blind = || (secrets.iter().map(LockedSecret::output).collect::<Vec<_>>(), secrets);
        let (outputs, secrets) = aside(blind).await;
        Some(Self { payee, summary: past.summary(federation, outputs)?, secrets })
    }

    /// The same with the secrets of a payer's `root`.
    pub async fn from_root(
        federation: &Federation,
        past: &Past,
        payee: Payee,
        root: &Root,
    ) -> Option<Self> {
        let Record { inputs_digest, keyset, ref denominations, .. } = past.record;
        let secrets = root.locked(&payee, inputs_digest, keyset, denominations.clone());
        Self::new(federation, past, payee, secrets).await
    }

    pub async fn collect(
        self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(LockedToken, Receipt), Error> {
        let Self { payee, summary, secrets } = self;
        let Issued { receipt, signatures, .. } = network.collect(&summary).await?;
        let unblind = move || locked::unblind(payee, &secrets, &summary.terms, &signatures);
        Ok((aside(unblind).await?, receipt))
    }
}

//! Marks: facts that these words file in the ledger, so that they outlast every store.
//!
//! A mark is the memo of a change whose second tag is one of [a key's](crate::operations::key_tags).
//! The ledger takes one request under each tag, so all devices find the same marks in the same order.
//! Under the tag that a payment would take, a mark *closes* that key. `docs/payments.md` has the rules.

use std::{array, ops::Range};

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Inputs, Record, Salt, Tag};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Doubt, Error, Failure, Keys, Kind, Label, Network, Pointer, Progress, Wallet,
    limits::MARKS_PER_READ,
    operations::{draft::Wanted, finish::foreign, pointers::pointers_of, search::Past},
    plan::{change::fewest, tally::Tally},
};

/// What a mark says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Any amount.
    pub amount: Amount,
    /// From 1 to 32 bytes, none of them zero.
    pub text: String,
}

/// What the ledger has under the first tag of a payment's key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyUse {
    /// Nothing.
    Free,
    /// A payment of this amount, or its first part.
    Paid(Amount),
    /// The mark of [`Wallet::close_key`].
    Closed(Mark),
}

impl Keys {
    /// The mark that the `memo` under `tag` holds. A lock's memo holds an address that its payee has
    /// chosen, so a mark has a seal that only these words can make.
    pub(crate) fn mark_in(&self, tag: Tag, memo: Pointer) -> Option<Mark> {
        let (amount, seal) = memo.salt.0.split_first_chunk()?;
        let text = str::from_utf8(&memo.key.0).ok().filter(|_| seal == self.mark_seal(tag))?;
        let amount = Amount(u64::from_le_bytes(*amount));
        Some(Mark { amount, text: text.trim_end_matches('\0').into() })
    }

    fn memo_for(&self, tag: Tag, Mark { amount, text }: &Mark) -> Result<Pointer, Error> {
        if !(1..=32).contains(&text.len()) || text.contains('\0') {
            return Err(Error::BadLabel);
        }
        let salt = [amount.0.to_le_bytes(), self.mark_seal(tag)].concat();
        let key = Tag(array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0)));
        Ok(Pointer { salt: Salt(array::from_fn(|at| salt[at])), ..Pointer::to_tag(key) })
    }
}

impl Wallet {
    /// The marks under `key`, oldest first.
    pub async fn marks(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        key: &str,
    ) -> Result<Vec<Mark>, Error> {
        let mut marks = Vec::new();
        loop {
            let first = marks.len() as u32;
            let places = Range { start: first, end: first + MARKS_PER_READ };
            let tags = Vec::from_iter(places.map(|at| Tag::of(&self.keys.key_tag(key, at))));
            for found in self.read_tags(network, &tags).await? {
                match found {
                    KeyUse::Free => return Ok(marks),
                    KeyUse::Closed(mark) => marks.push(mark),
                    KeyUse::Paid(_) => return Err(Error::KeyReused(key.into())),
                }
            }
        }
    }

    /// Files `mark` after the `count` that [`Self::marks`] has found. `false` means that another came first.
    ///
    /// It hands in the wallet's smallest note, so it costs the fee for that change, and fails with no note.
    pub async fn add_mark(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (key, count): (&str, u32),
        mark: &Mark,
    ) -> Result<bool, Error> {
        let _turn = self.spending.lock().await;
        self.file_mark(network, (key, count), mark).await
    }

    /// Sees to it that no device ever pays under `key`: [`Self::pay_once`] then gives [`Error::KeyClosed`].
    ///
    /// `false` means that a payment or another mark came first. It costs what [`Self::add_mark`] does.
    pub async fn close_key(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        key: &str,
        mark: &Mark,
    ) -> Result<bool, Error> {
        let _turn = self.spending.lock().await;
        if self.standing(&label(key))?.is_some() {
            return Ok(false);
        }
        self.file_mark(network, (key, self.free_key(key)?.index), mark).await
    }

    /// How each of these keys was first used. Unlike [`Self::recall_payments`] it writes nothing, so it may run
    /// while one of them is being paid.
    pub async fn uses_of(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        keys: &[String],
    ) -> Result<Vec<KeyUse>, Error> {
        let tags = Vec::from_iter(keys.iter().map(|key| Tag::of(&self.keys.key_tag(key, 0))));
        self.read_tags(network, &tags).await
    }

    /// Whether both keys are used, and the `first` before the `second`.
    pub async fn is_used_before(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        first: &str,
        second: &str,
    ) -> Result<bool, Error> {
        let tags = [first, second].map(|key| Tag::of(&self.keys.key_tag(key, 0)));
        Ok(match &network.find(&tags, None).await?[..] {
            [Some(first), Some(second)] => first.acceptance.position < second.acceptance.position,
            _ => false,
        })
    }

    /// Sees to it that `key` has a mark, which says `text` unless it had one.
    pub async fn mark_once(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        key: &str,
        text: &str,
    ) -> Result<(), Error> {
        if !network.has_record(Tag::of(&self.keys.key_tag(key, 0))).await? {
            let mark = Mark { amount: Amount::ZERO, text: text.into() };
            self.add_mark(network, (key, 0), &mark).await?;
        }
        Ok(())
    }

    async fn read_tags(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tags: &[Tag],
    ) -> Result<Vec<KeyUse>, Error> {
        let records = network.find(tags, None).await?;
        let used = tags.iter().zip(&records);
        let used = used.filter_map(|(tag, it)| Some((*tag, it.as_ref()?.acceptance.position)));
        let mut memos = pointers_of(network, &self.keys, used.collect()).await?.into_iter();
        let read = |(&tag, record): (&Tag, Option<Record>)| {
            let Some(record) = record else { return Ok(KeyUse::Free) };
            let memo = memos.next().flatten().ok_or_else(foreign)?;
            if let Some(mark) = self.keys.mark_in(tag, memo) {
                return Ok(KeyUse::Closed(mark));
            }
            Ok(KeyUse::Paid(match memo.payee(self.federation.id()).filter(|_| memo.key != tag) {
                Some(payee) => Past::payment(payee, tag, record).amount()?,
                None => memo.payment_amount().ok_or_else(foreign)?,
            }))
        };
        tags.iter().zip(records).map(read).collect()
    }

    async fn file_mark(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (key, index): (&str, u32),
        mark: &Mark,
    ) -> Result<bool, Error> {
        let tag = Tag::of(&self.keys.key_tag(key, index));
        let pointer = self.keys.memo_for(tag, mark)?;
        self.finish_change(network).await?;
        loop {
            self.check_ownership(network).await?;
            self.may_pay()?;
            let (keysets, is_closed) =
                (self.keysets_for(Amount(1))?, self.has_met_closed_keyset()?);
            let smallest = self.store.tally_held(&keysets)?.denominations().next();
            let smallest = smallest.ok_or(Error::InsufficientFunds(Amount::ZERO))?;
            let (notes, worth) =
                (self.exact(&keysets, Tally::from_iter([smallest]))?, smallest.amount());
            // A mint that issues no notes still pays one out, to an account of the member's.
            let wanted = if is_closed {
                Wanted::cash(worth)
            } else {
                Wanted::notes(fewest(worth, self.fee()))
            };
            let written = self.begin(Kind::Change, worth, |change| {
                self.store.add_label(change.number, &label(key), index, false)?;
                match self.set_aside(change, &notes, Some(pointer))? {
                    Inputs::WithMemo(notes, salt, memo) => {
                        self.draft(change, Inputs::WithSecondTag(notes, salt, memo, tag), wanted)
                    }
                    _ => Err(foreign()),
                }
            })?;
            match self.run(network, written).await {
                Progress::Failed(_, Failure::PaidBefore) => return Ok(false),
                Progress::Failed(_, Failure::Spent { .. } | Failure::FeeChanged) => {}
                Progress::Failed(..) if !is_closed && self.has_met_closed_keyset()? => {}
                Progress::Failed(_, failure) => return Err(Error::Preparing(failure)),
                Progress::Pending { number, why }
                | Progress::InDoubt { number, why: Doubt::MaybeWritten(why) } => {
                    return Err(Error::ChangeUnfinished { number, cause: why.into() });
                }
                Progress::Done(_) | Progress::InDoubt { .. } => return Ok(true),
            }
        }
    }
}

fn label(key: &str) -> Label {
    Label { key: key.into(), memo: String::new() }
}

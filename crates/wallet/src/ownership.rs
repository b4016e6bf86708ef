//! Whether this device's notes are its own, and so whether it may pay with them.
//!
//! Other devices may have the same words, or a copy of these files. No money depends on knowing that,
//! since the mint takes each note once. But a payee who is offline would be handed notes that are spent.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_client::Mint;
use harbormint_protocol::{Amount, NoticeId, Serial};
use harbormint_reserve::{Accounts, Reserve};

use crate::{Error, Failure, Network, Operation, Status, Wallet, store::State};

/// What the wallet knows of other devices. Each state is graver than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Ownership {
    /// No other device is known to have its notes.
    Sole,
    /// An earlier release has left a question open, which the next reading of the notices settles.
    Unverified(Suspicion),
    /// Another device has spent one of its notes.
    Contested,
    /// Another device has been restored, which may have taken unclaimed tokens too.
    Overtaken,
    /// These files are a copy or a backup.
    Copy,
}

/// What an earlier release has left open. The first filed no notices, so notes may be spent without one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Suspicion {
    /// If a restore has taken any note, it has taken this one.
    IfSpent(Serial),
    AnyNote,
    /// The last notice of these words that was read may be another device's.
    ReadNotice,
}

/// What changes the [`Ownership`].
#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// A note of the wallet's own has proved spent.
    Refused,
    /// Another device's restore notice was read.
    NoticeRead(NoticeId),
    /// The files lack their anchor, or an image of them has gone on.
    FoundCopy,
    /// The mint was asked about every note, and the spent ones are dropped.
    Checked,
    /// A restore has begun, so every note is reissued before it is used.
    Restored,
}

/// Stands for another device that has filed no notice.
pub(crate) const NO_NOTICE: NoticeId = NoticeId([0; 16]);

impl Ownership {
    pub fn after(self, event: Event) -> Self {
        match event {
            Event::Refused => self.max(Self::Contested),
            Event::NoticeRead(_) => self.max(Self::Overtaken),
            Event::FoundCopy => Self::Copy,
            Event::Checked if self != Self::Copy => Self::Sole,
            Event::Restored if self == Self::Copy => Self::Sole,
            Event::Checked | Event::Restored => self,
        }
    }
}

impl Wallet {
    /// Whether these files are known to be a copy. Their notes may have been paid away since, so the
    /// wallet pays nobody until [`Self::restore`] has reissued them.
    pub fn is_copy(&self) -> Result<bool, Error> {
        Ok(self.ownership()? == Ownership::Copy)
    }

    /// Fails if they are.
    pub fn refuse_copy(&self) -> Result<(), Error> {
        if self.is_copy()? { self.may_pay() } else { Ok(()) }
    }

    /// Fails unless the wallet may hand its notes over without asking the mint first.
    pub fn may_pay(&self) -> Result<(), Error> {
        match self.ownership()? {
            Ownership::Sole | Ownership::Unverified(_) => Ok(()),
            Ownership::Contested | Ownership::Overtaken => Err(Error::Unchecked),
            Ownership::Copy => Err(self.store.original()?.map_or(Error::StaleCopy, Error::CopyOf)),
        }
    }

    /// Asks about every note if another device has been at work. Returns the operations that this changes.
    pub(crate) async fn check_ownership(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        match self.ownership()? {
            Ownership::Overtaken => self.follow_notices(network).await,
            Ownership::Contested => {
                let held = self.store.notes(State::Held)?;
                let spent =
                    network.for_questions().spent_of(held.iter().map(|it| it.serial)).await?;
                self.store.transact(|| self.drop_all(&spent, Status::Spent))
            }
            _ => Ok(Vec::new()),
        }
    }

    /// [`Self::check_ownership`] before a payment. It fails if that leaves less than the member was shown.
    pub(crate) async fn get_ready_to_pay(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        if !matches!(self.may_pay(), Err(Error::Unchecked)) {
            return Ok(());
        }
        let shown = || self.balance().and_then(|it| Ok(it.spendable.try_add(it.unclaimed)?));
        let before = shown()?;
        self.check_ownership(network).await?;
        match before.try_sub(shown()?).unwrap_or_default() {
            Amount::ZERO => Ok(()),
            lost => Err(Error::Preparing(Failure::Spent { lost, kept: Amount::ZERO })),
        }
    }

    pub(crate) fn ownership(&self) -> Result<Ownership, Error> {
        Ok(if self.store.is_anchored()? { self.store.ownership()? } else { Ownership::Copy })
    }

    pub(crate) fn observe(&self, event: Event) -> Result<(), Error> {
        self.store.transact(|| {
            match event {
                Event::NoticeRead(id) => self.store.set_other_device(Some(id))?,
                Event::Refused => self.meet_other_device()?,
                _ => {}
            }
            Ok(self.store.set_ownership(self.store.ownership()?.after(event))?)
        })
    }

    /// Remembers until the next restore that another device may have had payouts.
    pub(crate) fn meet_other_device(&self) -> Result<(), Error> {
        Ok(self.store.set_other_device(self.store.other_device()?.or(Some(NO_NOTICE)))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_event_has_the_effect_that_both_wallets_share() {
        let spec = include_str!("../../../spec/payment-scenarios.json");
        let mut spec: serde_json::Value = serde_json::from_str(spec).unwrap();
        let rows: Vec<[String; 3]> = serde_json::from_value(spec["ownership"].take()).unwrap();
        let state = |name: &str| match name {
            "sole" => Ownership::Sole,
            "unverified" => Ownership::Unverified(Suspicion::AnyNote),
            "contested" => Ownership::Contested,
            "overtaken" => Ownership::Overtaken,
            "copy" => Ownership::Copy,
            _ => panic!("no such state: {name}"),
        };
        assert_eq!(rows.len(), 5 * 5);
        for [before, name, after] in rows {
            let event = match name.as_str() {
                "refused" => Event::Refused,
                "notice_read" => Event::NoticeRead(NO_NOTICE),
                "found_copy" => Event::FoundCopy,
                "checked" => Event::Checked,
                "restored" => Event::Restored,
                _ => panic!("no such event: {name}"),
            };
            assert_eq!(state(&before).after(event), state(&after), "{before} {name}");
        }
    }
}

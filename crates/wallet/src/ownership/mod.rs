//! Whether this device's notes are its own, and so whether it may pay with them.
//!
//! Other devices may have the same words, or a copy of these files. No money depends on knowing that,
//! since the mint takes each note once. But a payee who is offline would be handed notes that are spent.

pub(crate) mod copies;
pub(crate) mod images;
pub(crate) mod losses;
pub(crate) mod notices;
pub(crate) mod taken_back;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_client::Mint;
use harbormint_protocol::{Amount, NoticeId, Serial};
use harbormint_reserve::{Accounts, Reserve};

use crate::{Error, Failure, Network, Operation, Status, Wallet, store::State};

/// All that the wallet knows of other devices. Only [`Self::after`] changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ownership {
    pub earlier_locks: EarlierLocks,
    /// Another device has been at work since this one's last search: its last notice, or [`NO_NOTICE`].
    pub other_device: Option<NoticeId>,
    pub state: OwnershipState,
}

/// Earlier releases paid a request in person with a lock in their series, which no request's tag shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum EarlierLocks {
    /// This release has made or restored the wallet, so it knows of no device that runs another.
    #[default]
    None,
    /// It was upgraded. The history has all such locks, unless another device has been at work.
    Listed,
    /// The same, but that release restored it and had yet to list those of the devices before it.
    Unlisted,
}

/// Whether the wallet may pay with its notes. Each state is graver than the one before.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) enum OwnershipState {
    /// No other device is known to have its notes.
    #[default]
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
    /// A restore has read all that these words have done.
    Searched,
    /// Another device has taken one of this one's tags.
    TagUsed,
    /// What an earlier release has left open is still open.
    Doubted(Suspicion),
    /// An earlier release has read this notice of another device.
    EarlierNoticeRead(NoticeId),
    /// The locks of the devices before this one are in the history.
    LocksListed,
}

/// Stands for another device that has filed no notice.
pub(crate) const NO_NOTICE: NoticeId = NoticeId([0; 16]);

impl Ownership {
    pub fn after(self, event: Event) -> Self {
        use OwnershipState::*;
        let state = match event {
            Event::Doubted(suspicion) => self.state.max(Unverified(suspicion)),
            Event::Refused => self.state.max(Contested),
            Event::NoticeRead(_) => self.state.max(Overtaken),
            Event::FoundCopy => Copy,
            Event::Checked | Event::Searched if self.state != Copy => Sole,
            Event::Restored if self.state == Copy => Sole,
            _ => self.state,
        };
        let other_device = match event {
            Event::NoticeRead(id) | Event::EarlierNoticeRead(id) => Some(id),
            Event::Refused | Event::TagUsed => self.other_device.or(Some(NO_NOTICE)),
            Event::Searched => None,
            _ => self.other_device,
        };
        let earlier_locks = match event {
            Event::Searched => EarlierLocks::None,
            Event::LocksListed => EarlierLocks::Listed,
            _ => self.earlier_locks,
        };
        Self { earlier_locks, other_device, state }
    }
}

impl Wallet {
    /// Whether these files are known to be a copy. Their notes may have been paid away since, so the
    /// wallet pays nobody until [`Self::restore`] has reissued them.
    pub fn is_copy(&self) -> Result<bool, Error> {
        Ok(self.ownership()?.state == OwnershipState::Copy)
    }

    /// Fails if they are.
    pub fn refuse_copy(&self) -> Result<(), Error> {
        if self.is_copy()? { self.may_pay() } else { Ok(()) }
    }

    /// Fails unless the wallet may hand its notes over without asking the mint first.
    pub fn may_pay(&self) -> Result<(), Error> {
        match self.ownership()?.state {
            OwnershipState::Sole | OwnershipState::Unverified(_) => Ok(()),
            OwnershipState::Contested | OwnershipState::Overtaken => Err(Error::Unchecked),
            OwnershipState::Copy => {
                Err(self.store.original()?.map_or(Error::StaleCopy, Error::CopyOf))
            }
        }
    }

    /// Asks about every note if another device has been at work. Returns the operations that this changes.
    pub(crate) async fn check_ownership(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Vec<Operation>, Error> {
        match self.ownership()?.state {
            OwnershipState::Overtaken => self.follow_notices(network).await,
            OwnershipState::Contested => {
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
        let stored = self.store.ownership()?;
        Ok(if self.store.is_anchored()? { stored } else { stored.after(Event::FoundCopy) })
    }

    pub(crate) fn observe(&self, event: Event) -> Result<(), Error> {
        self.store
            .transact(|| Ok(self.store.set_ownership(self.store.ownership()?.after(event))?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_event_has_the_effect_that_both_wallets_share() {
        let spec = include_str!("../../../../spec/payment-scenarios.json");
        let mut spec: serde_json::Value = serde_json::from_str(spec).unwrap();
        let rows: Vec<[String; 3]> = serde_json::from_value(spec["ownership"].take()).unwrap();
        let state = |name: &str| match name {
            "sole" => OwnershipState::Sole,
            "unverified" => OwnershipState::Unverified(Suspicion::AnyNote),
            "contested" => OwnershipState::Contested,
            "overtaken" => OwnershipState::Overtaken,
            "copy" => OwnershipState::Copy,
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
            let ownership = Ownership { state: state(&before), ..Ownership::default() };
            assert_eq!(ownership.after(event).state, state(&after), "{before} {name}");
        }
    }
}

//! The wallet, and all that it can do without a network.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use harbormint_crypto::bls;
use harbormint_protocol::{
    Account, Address, Amount, Federation, FederationId, Note, NoteFee, Overflow, OwnedNote,
    Rejection, Token, TrySum, limits::TOKEN_NOTES_MAX,
};

use crate::{
    Error, Keys, Kind, Operation, Seed, Status,
    change::{Selection, reach, select},
    counters::Counters,
    limits::AMOUNT_MAX,
    store::{Membership, State, Store},
};

/// A member's money at one mint. Only one process can have a wallet open.
pub struct Wallet {
    pub(crate) store: Store,
    pub(crate) federation: Arc<Federation>,
    pub(crate) keys: Keys,
    seed: Seed,
    gateways: Vec<String>,
}

/// What a wallet holds. No money is counted twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    /// Can be sent or redeemed now.
    pub spendable: Amount,
    /// In unfinished deposits, and handed in by requests whose outcome is unknown.
    pub pending: Amount,
    /// Received or restored but not yet reissued, so someone else can still spend it.
    pub unconfirmed: Amount,
    /// Locked to this device. It is final, and becomes spendable when it is reissued.
    pub locked: Amount,
    /// In tokens that the wallet has not seen claimed.
    pub unclaimed: Amount,
}

impl Wallet {
    /// Makes a wallet in `folder`, from a `seed` that is new. Old words go to [`Self::recall`].
    ///
    /// If this mint's wallet is there already, it keeps its own seed and takes the new addresses.
    pub fn join(
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
    ) -> Result<Self, Error> {
        Self::join_at(folder, federation, gateways, seed, Counters::default())
    }

    /// [`Self::join`], where a new wallet begins with these counters.
    pub(crate) fn join_at(
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
        start: Counters,
    ) -> Result<Self, Error> {
        let store = Store::open(folder)?;
        store.transact(|| {
            // The id leaves out later keysets, and an invite must not bring in keys of its own.
            let is_same = |old: &Federation| {
                old.id() == federation.id() && old.keyset_specs() == federation.keyset_specs()
            };
            match store.membership()? {
                None => {
                    store.found(seed)?;
                    store.count(|counters| *counters = start)?;
                }
                Some(old) if is_same(&old.federation) => {}
                Some(_) => return Err(Error::OtherWallet(folder.into())),
            }
            Ok(store.set_mint(federation, gateways)?)
        })?;
        Self::load(store, folder)
    }

    /// Opens the wallet in `folder`.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        if !Store::exists(folder) {
            return Err(Error::NoWallet(folder.into()));
        }
        Self::load(Store::open(folder)?, folder)
    }

    /// The mint that it belongs to.
    pub fn federation(&self) -> &Arc<Federation> {
        &self.federation
    }

    /// What each new note costs at its mint.
    pub fn fee(&self) -> NoteFee {
        self.federation.charter().note_fee
    }

    /// The URLs of the gateways that its invite named.
    pub fn gateways(&self) -> &[String] {
        &self.gateways
    }

    /// Whoever has this has the money.
    pub fn seed(&self) -> &Seed {
        &self.seed
    }

    /// The member's account at the reserve.
    pub fn address(&self) -> Address {
        Address(Account(self.keys.account().public().0))
    }

    /// What it holds, as far as it knows.
    pub fn balance(&self) -> Result<Balance, Error> {
        let total = |state| Ok::<_, Error>(worth(&self.store.notes(state)?)?);
        let is_awaited =
            |op: &Operation| matches!(op.kind, Kind::Deposit(_)) && op.receipts.is_empty();
        let deposits = self.pending()?.into_iter().filter(is_awaited);
        let locks = self.unclaimed_locks()?.into_iter().map(|(op, _)| op.amount);
        Ok(Balance {
            spendable: total(State::Held)?,
            pending: deposits.map(|op| op.amount).try_sum()?.try_add(total(State::Pending)?)?,
            unconfirmed: total(State::Received)?,
            locked: total(State::Locked)?,
            unclaimed: locks.try_sum()?.try_add(worth(&self.store.unclaimed_notes()?)?)?,
        })
    }

    /// The wallet can pay any one price up to this without a network.
    pub fn reach(&self) -> Result<Amount, Error> {
        Ok(reach(self.store.notes(State::Held)?)?)
    }

    /// The last `count` operations, newest first.
    pub fn history(&self, count: u32) -> Result<Vec<Operation>, Error> {
        Ok(self.store.history(count)?)
    }

    /// The operations that [`Self::resume`] would carry on, oldest first.
    pub fn pending(&self) -> Result<Vec<Operation>, Error> {
        Ok(self.store.operations(Status::Pending)?)
    }

    /// Puts exactly `amount` in a token. After [`Error::NoChange`], call [`Self::make_change`].
    pub fn send(&mut self, amount: Amount) -> Result<(Operation, Token), Error> {
        self.check_outlasts_fees(amount, 1)?;
        let Selection { taken, missing, .. } = select(self.spendable(amount)?, amount);
        if missing > Amount::ZERO || taken.len() > TOKEN_NOTES_MAX {
            return Err(Error::NoChange);
        }
        let mut token = Token { federation: self.federation.id(), notes: Vec::new() };
        let operation = self.begin(Kind::Send, amount, |operation| {
            for note in &taken {
                self.store.move_note(note.serial, State::Sent, operation.number)?;
                self.store.set_payment(note.serial, Some(operation.number))?;
            }
            token = self.token(operation.number)?;
            Ok(())
        })?;
        Ok((operation, token))
    }

    /// The token of an unclaimed payment, again. Receiving it takes the payment back.
    pub fn token(&self, number: u64) -> Result<Token, Error> {
        let notes = match i64::try_from(number) {
            Ok(_) => self.store.notes_of(number, State::Sent)?,
            Err(_) => Vec::new(),
        };
        if notes.is_empty() {
            return Err(Error::NoToken(number));
        }
        let own = |note: Note| Ok(OwnedNote { note, key: self.store.key(note.serial)? });
        let notes = notes.into_iter().map(own).collect::<Result<_, Error>>()?;
        Ok(Token { federation: self.federation.id(), notes })
    }

    /// What a token is worth, if its notes are genuine. They may be spent all the same.
    pub fn verify(&self, token: &Token) -> Result<Amount, Error> {
        if token.notes.iter().any(|OwnedNote { note, key }| note.serial.0 != key.public().0) {
            return Err(Rejection::BadWitness.into());
        }
        self.verify_notes(token.federation, &token.plain_notes())
    }

    /// Verifies a token and keeps it, to be reissued by [`Self::resume`].
    ///
    /// Until then the payer can still spend its notes, and may have done so already. A token that the
    /// wallet has taken before gives [`Error::Repeated`], which has the first operation.
    pub fn receive_offline(&mut self, token: &Token) -> Result<Operation, Error> {
        let amount = self.verify(token)?;
        self.check_outlasts_fees(amount, 1)?;
        self.refuse_repeat(&token.plain_notes())?;
        self.begin(Kind::Receive, amount, |operation| {
            for owned in &token.notes {
                // A payee has the key of a note that we sent, and can have its serial signed again.
                if self.store.is_known_unless(&owned.note, State::Sent)? {
                    return Err(Error::SeenBefore);
                }
                self.store.add_note(owned, State::Received, operation.number, None)?;
                self.store.move_note(owned.note.serial, State::Received, operation.number)?;
            }
            self.close_payments(Status::Returning(operation.number))
        })
    }

    /// Refuses `notes` if they are all of a token that one earlier operation took in.
    pub(crate) fn refuse_repeat(&self, notes: &[Note]) -> Result<(), Error> {
        let mut first: Option<Operation> = None;
        for note in notes {
            match self.store.holder(note.serial)? {
                Some(holder) if first.as_ref().is_none_or(|op| op.number == holder.number) => {
                    first = Some(holder);
                }
                _ => return Ok(()),
            }
        }
        let amount = worth(notes)?;
        let first = first
            .filter(|op| matches!(op.kind, Kind::Receive | Kind::Accept) && op.amount == amount);
        first.map_or(Ok(()), |first| Err(Error::Repeated(first.into())))
    }

    /// What `notes` are worth, if they are all different and this mint has signed them.
    pub(crate) fn verify_notes(&self, from: FederationId, notes: &[Note]) -> Result<Amount, Error> {
        if from != self.federation.id() {
            return Err(Error::OtherMint);
        }
        let (mut serials, mut signed) = (BTreeSet::new(), Vec::new());
        for note in notes {
            let keyset = self.federation.keyset(note.keyset).ok_or(Rejection::UnknownKeyset)?;
            if !serials.insert(note.serial.ledger_key()) {
                return Err(Rejection::RepeatedInput.into());
            }
            signed.push((keyset.mint_key(note.denomination), &note.serial.0, &note.signature));
        }
        if signed.is_empty() {
            return Err(Rejection::NoInputs.into());
        }
        if !bls::all_valid(&signed, &mut rand::rng()) {
            return Err(Rejection::ForgedNote.into());
        }
        Ok(worth(notes)?)
    }

    /// Refuses an amount of which nothing would be left after so many fees.
    pub(crate) fn check_outlasts_fees(&self, amount: Amount, count: usize) -> Result<(), Error> {
        let fees = self.fee().times(count)?;
        (fees == Amount::ZERO || amount > fees).then_some(()).ok_or(Error::BelowFee(fees))
    }

    /// All the notes that are free to spend, if they are worth at least `amount`.
    pub(crate) fn spendable(&self, amount: Amount) -> Result<Vec<Note>, Error> {
        check_amount(amount)?;
        let mut notes = self.store.notes(State::Held)?;
        // The mint may have been shown the sentinel, so of its denomination it is the last to be paid.
        let sentinel = self.sentinel()?;
        notes.sort_by_key(|note| Some(note.serial) == sentinel);
        match worth(&notes)? {
            total if total < amount => Err(Error::InsufficientFunds(total)),
            _ => Ok(notes),
        }
    }

    /// Writes down a new operation, with all that `prepare` does for it.
    ///
    /// Unless the error is [`Error::unfinished`], nothing has changed.
    pub(crate) fn begin(
        &self,
        kind: Kind,
        amount: Amount,
        prepare: impl FnOnce(&mut Operation) -> Result<(), Error>,
    ) -> Result<Operation, Error> {
        let mut prepared = None;
        let begun = self.store.transact(|| {
            let mut operation = self.store.add_operation(kind, amount)?;
            self.commit(&mut operation, prepare)?;
            prepared = Some(operation.number);
            Ok(operation)
        });
        // A commit can fail in its last sync, and count all the same.
        begun.map_err(|error| match prepared {
            Some(number) if !matches!(self.store.operation(number), Ok(None)) => {
                Error::MaybeBegun { number, cause: error.to_string() }
            }
            _ => error,
        })
    }

    fn load(store: Store, folder: &Path) -> Result<Self, Error> {
        let Membership { seed, federation, gateways } =
            store.membership()?.ok_or_else(|| Error::NoWallet(folder.into()))?;
        let keys = seed.keys(federation.id());
        Ok(Self { store, federation: Arc::new(federation), keys, seed, gateways })
    }
}

pub(crate) fn worth(notes: &[Note]) -> Result<Amount, Overflow> {
    notes.iter().map(|note| note.denomination.amount()).try_sum()
}

pub(crate) fn check_amount(amount: Amount) -> Result<(), Error> {
    (Amount(1)..=AMOUNT_MAX).contains(&amount).then_some(()).ok_or(Error::BadAmount)
}

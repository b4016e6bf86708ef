//! The wallet, and all that it can do without a network.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use harbormint_protocol::{
    Amount, Federation, Note, NoteFee, Overflow, OwnedNote, Token, TokenRoot, TrySum,
};
use tokio::sync::Mutex;

use crate::{
    Error, GenuineToken, Keys, Kind, Operation, Recipient, Seed, Status, WordsError, Written,
    limits::AMOUNT_MAX,
    operations::{gather::Fit, keyed::Purpose, pages::Pages},
    plan::{
        change::{Selection, nearest, select},
        tally::Tally,
    },
    store::{State, Store},
};

/// A member's money at one mint. Only one process can have a wallet open.
pub struct Wallet {
    pub(crate) store: Store,
    pub(crate) federation: Arc<Federation>,
    pub(crate) keys: Keys,
    pub(crate) seed: Seed,
    pub(crate) invite_gateways: Vec<String>,
    /// Held by a call that spends while others may use the wallet.
    pub(crate) spending: Mutex<()>,
    /// The same for each operation that several calls may be finishing.
    pub(crate) finishing: parking_lot::Mutex<BTreeMap<u64, Arc<Mutex<()>>>>,
    pub(crate) pages: parking_lot::Mutex<Pages>,
    /// The payment that the caller is about to make, and then to show.
    pub(crate) to_show: Option<(Recipient, Amount)>,
}

/// What a wallet holds. No money is counted twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    /// Can be sent or redeemed now.
    pub spendable: Amount,
    /// In unfinished deposits, and handed in by requests whose outcome is unknown.
    pub pending: Amount,
    /// Received, restored or in a [copy](Wallet::is_copy) but not yet reissued, so someone else can still spend it.
    pub unconfirmed: Amount,
    /// Locked to this device. It becomes final and spendable when it is reissued.
    pub locked: Amount,
    /// In tokens that the wallet has not seen claimed.
    pub unclaimed: Amount,
}

impl Wallet {
    /// The mint that it belongs to.
    pub fn federation(&self) -> &Arc<Federation> {
        &self.federation
    }

    /// What each new note costs at its mint.
    pub fn fee(&self) -> NoteFee {
        self.federation.active_keyset().note_fee()
    }

    /// Whoever has this has the money.
    pub fn seed(&self) -> &Seed {
        &self.seed
    }

    /// Whether the member has shown that the words are written down.
    pub fn is_backed_up(&self) -> Result<bool, Error> {
        Ok(self.store.is_backed_up()?)
    }

    /// Records that the member has a backup, if `written` are this wallet's words.
    pub fn confirm_backup(&self, written: &Seed) -> Result<(), Error> {
        if written.words() != self.seed.words() {
            return Err(WordsError::NotOurs.into());
        }
        Ok(self.store.set_backed_up()?)
    }

    /// What it holds, as far as it knows.
    pub fn balance(&self) -> Result<Balance, Error> {
        let total = |state| Ok::<_, Error>(self.store.tally(state)?.worth()?);
        let is_awaited =
            |op: &Operation| matches!(op.kind, Kind::Deposit(..)) && op.receipts.is_empty();
        let deposits = self.pending()?.into_iter().filter(is_awaited);
        let held = total(State::Held)?;
        let stale = if self.is_copy()? { held } else { Amount::ZERO };
        Ok(Balance {
            spendable: held.try_sub(stale)?,
            pending: deposits.map(|op| op.amount).try_sum()?.try_add(total(State::Pending)?)?,
            unconfirmed: total(State::Received)?.try_add(stale)?,
            locked: total(State::Locked)?,
            unclaimed: total(State::Sent)?.try_add(total(State::SentLocked)?)?,
        })
    }

    /// The wallet can pay any one price up to this without a network.
    pub fn reach(&self) -> Result<Amount, Error> {
        Ok(self.may_pay().map_or(Ok(Tally::EMPTY), |()| self.store.tally(State::Held))?.reach()?)
    }

    /// The last `count` operations, newest first.
    pub fn history(&self, count: u32) -> Result<Vec<Operation>, Error> {
        Ok(self.store.history(count)?)
    }

    /// The number of the newest operation, or 0.
    pub fn last_number(&self) -> Result<u64, Error> {
        Ok(self.history(1)?.first().map_or(0, |operation| operation.number))
    }

    /// The operations after the one with this number, newest first.
    pub fn since(&self, number: u64) -> Result<Vec<Operation>, Error> {
        self.history(u32::try_from(self.last_number()?.saturating_sub(number)).unwrap_or(u32::MAX))
    }

    /// The same, of those that began in this range of Unix time.
    pub fn history_during(&self, time_s: Range<i64>, count: u32) -> Result<Vec<Operation>, Error> {
        Ok(self.store.history_during(time_s, count)?)
    }

    /// Lets the many look-ups of `read` share one lock on the files, which costs more than a look-up.
    ///
    /// `read` must not pay or receive: nothing that it writes is on disk before this returns.
    pub fn reading<T>(&self, read: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        self.store.transact(read)
    }

    /// The operation with this number.
    pub fn operation(&self, number: u64) -> Result<Option<Operation>, Error> {
        Ok(self.store.operation(number)?)
    }

    /// The operations that [`Self::resume`] would carry on, oldest first.
    pub fn pending(&self) -> Result<Vec<Operation>, Error> {
        Ok(self.store.operations(Status::Pending)?)
    }

    /// Whether [`Self::send`] has the notes for `amount`.
    pub fn can_send(&self, amount: Amount) -> bool {
        self.notes_for_token(amount, Fit::Token).is_ok()
    }

    /// Puts exactly `amount` in a token, from the notes at hand. See also [`Self::send_fresh`].
    pub fn send(&mut self, amount: Amount) -> Result<Written<(Operation, Token)>, Error> {
        self.check_outlasts_fees(amount, 1)?;
        self.put_in_token(&self.notes_for_token(amount, Fit::Token)?, Purpose::None)
    }

    pub(crate) fn put_in_token(
        &self,
        taken: &[Note],
        purpose: Purpose,
    ) -> Result<Written<(Operation, Token)>, Error> {
        let amount = worth(taken)?;
        let mut token = Token { root: None, federation: self.federation.id(), notes: Vec::new() };
        let written = self.begin(Kind::Send, amount, |operation| {
            self.hand_out(operation.number, taken)?;
            self.record(operation.number, purpose)?;
            token = self.token(operation.number)?;
            Ok(())
        })?;
        Ok(written.map(|operation| (operation, token)))
    }

    /// Makes `notes` the token of the payment with this number.
    pub(crate) fn hand_out(&self, number: u64, notes: &[Note]) -> Result<(), Error> {
        for note in notes {
            self.store.move_note(note.serial, State::Sent, number)?;
            self.store.set_payment(note.serial, Some(number))?;
        }
        Ok(())
    }

    /// The token of an unclaimed payment, again. Receiving it takes the payment back.
    pub fn token(&self, number: u64) -> Result<Token, Error> {
        let token = self.kept_token(number)?;
        self.kept_for_shop(number)?.map_or(Ok(token), |_| Err(Error::NoToken(number)))
    }

    /// [`Self::token`], also if it is spent and its shop is yet to answer.
    pub(crate) fn kept_token(&self, number: u64) -> Result<Token, Error> {
        let notes = match i64::try_from(number) {
            Ok(_) => self.store.notes_of(number, State::Sent)?,
            Err(_) => Vec::new(),
        };
        if notes.is_empty() {
            return Err(Error::NoToken(number));
        }
        let own = |note: Note| Ok(OwnedNote { note, key: self.store.key(note.serial)? });
        let notes = notes.into_iter().map(own).collect::<Result<_, Error>>()?;
        let in_person = self.request_of(number)?.filter(|it| it.terms().deliver_to.is_none());
        let root = in_person.map(|request| {
            let payee = request.terms().payee;
            TokenRoot {
                salt: payee.salt,
                key: payee.key.encode(),
                root: self.keys.root_of(&request),
            }
        });
        Ok(Token { federation: self.federation.id(), notes, root })
    }

    /// What a token is worth, if its notes are genuine. They may be spent all the same.
    pub fn verify(&self, token: &Token) -> Result<Amount, Error> {
        Ok(GenuineToken::verify(&self.federation, token.clone())?.amount())
    }

    /// Refuses an amount of which nothing would be left after so many fees.
    pub(crate) fn check_outlasts_fees(&self, amount: Amount, count: usize) -> Result<(), Error> {
        let fees = self.fee().times(count)?;
        (fees == Amount::ZERO || amount > fees).then_some(()).ok_or(Error::BelowFee(fees))
    }

    /// Writes down a new operation, with all that `prepare` does for it.
    pub(crate) fn begin(
        &self,
        kind: Kind,
        amount: Amount,
        prepare: impl FnOnce(&mut Operation) -> Result<(), Error>,
    ) -> Result<Written, Error> {
        let mut prepared = None;
        let begun = self.begin_several(|| {
            let operation = self.add(kind, amount, prepare)?;
            if self.is_to_show(&operation) {
                self.store.add_unshown(operation.number)?;
            }
            prepared = Some(operation.number);
            Ok(operation)
        });
        match (begun, prepared) {
            (Ok(operation), _) => Ok(Written::Saved(operation)),
            // A commit can fail in its last sync, and count all the same.
            (Err(why), Some(number)) if !matches!(self.store.operation(number), Ok(None)) => {
                Ok(Written::InDoubt { number, why })
            }
            (Err(error), _) => Err(error),
        }
    }

    /// The write in which new operations are [added](Self::add).
    pub(crate) fn begin_several<T>(
        &self,
        add: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.store.transact(|| {
            self.outdate_backups()?;
            add()
        })
    }

    pub(crate) fn add(
        &self,
        kind: Kind,
        amount: Amount,
        prepare: impl FnOnce(&mut Operation) -> Result<(), Error>,
    ) -> Result<Operation, Error> {
        let mut operation = self.store.add_operation(kind, amount)?;
        self.commit(&mut operation, prepare).map(|()| operation)
    }

    pub(crate) fn notes_for_token(&self, amount: Amount, fit: Fit) -> Result<Vec<Note>, Error> {
        let held = self.spendable(amount)?;
        let Selection { taken, missing, .. } = select(held.clone(), amount);
        if missing > Amount::ZERO || taken.len() > fit.notes_max() {
            let [below, above] = nearest(&held, amount, fit.notes_max());
            return Err(Error::NoChange { below, above });
        }
        Ok(taken)
    }
}

pub(crate) fn worth(notes: &[Note]) -> Result<Amount, Overflow> {
    notes.iter().map(|note| note.denomination.amount()).try_sum()
}

pub(crate) fn check_amount(amount: Amount) -> Result<(), Error> {
    (Amount(1)..=AMOUNT_MAX).contains(&amount).then_some(()).ok_or(Error::BadAmount)
}

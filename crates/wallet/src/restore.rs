//! Finding a member's money with nothing but the 12 words.
//!
//! The search only reads, and writes down what it has found in one transaction. From there on the
//! notes are reissued as a token's are, since a payee or another device may have them too. That goes
//! for the notes that the wallet held as well, and for those that its unfinished operations end with.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::Range,
    path::Path,
};

use harbormint_client::Mint;
use harbormint_protocol::{
    Amount, Deposit, Digest, Federation, LockedSecret, LockedToken, Output, OutputSecret,
    OwnedNote, Payee, Position, Receipt, Record, Serial, Summary, Tag, Terms,
};
use harbormint_reserve::{Accounts, Reserve, Transfer};

use crate::{
    Error, Keys, Kind, Network, Operation, Seed, Status, Wallet,
    counters::{Counters, first_of, series_of},
    finish::foreign,
    limits::{ABSENT_TAGS_MIN, SERIES_COUNT},
    locked,
    network::{aside, at_once},
    resume::Round,
    store::State,
    wallet::worth,
};

impl Wallet {
    /// [`Self::join`] for words that may have been used before. Call [`Self::restore`] next.
    pub fn recall(
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
    ) -> Result<Self, Error> {
        let wallet = Self::join_at(folder, federation, gateways, seed, Counters::draw(&[].into()))?;
        let is_same = wallet.seed().words() == seed.words();
        is_same.then_some(wallet).ok_or_else(|| Error::OtherWords(folder.into()))
    }

    /// Finds all that these words own, and reissues it, so that only this device can spend it.
    ///
    /// It also brings back any unclaimed token that was locked to `paid`. It is safe to repeat.
    /// It shows the guardians the member's whole past: see `docs/wallet.md`.
    pub async fn restore(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        paid: Option<Payee>,
    ) -> Result<Operation, Error> {
        if self.sentinel()?.is_some() {
            network.ping().await?;
        }
        self.settle(network).await?;
        let kind = Kind::Restore(paid);
        let begun = self.pending()?.into_iter().find(|op| op.kind == kind && op.is_searching());
        let operation = match begun {
            None => self.begin(kind, Amount::ZERO, |op| self.distrust_files(op))?,
            Some(mut op) => self.commit(&mut op, |op| self.distrust_files(op)).map(|()| op)?,
        };
        let operation = self.finish(network, operation).await?;

        let Round { mut delays, ended } = self.carry_on(network).await?;
        let is_part = |op: &Operation| {
            op.is_shared || matches!(op.kind, Kind::Restore(_) | Kind::FindDeposits)
        };
        // Another request may have taken a part's inputs after the search, which then lacks its notes.
        let missed = ended.iter().find(|op| is_part(op) && op.status == Status::Spent);
        let missed = missed.and_then(|op| match op.kind {
            Kind::Deposit(_) => Some(Error::DepositMissed(op.amount)),
            _ => op.failure(),
        });
        let parts: Vec<_> = self.pending()?.into_iter().filter(is_part).collect();
        // A part that had no turn is waiting for what has failed another operation.
        delays.sort_by_key(|delay| parts.iter().any(|op| delay.unfinished() == Some(op.number)));
        let delay = delays.pop().filter(|_| !parts.is_empty());
        delay.or(operation.failure()).or(missed).map_or(Ok(operation), Err)
    }

    /// These files may be a backup or a copy. Then their notes may be in tokens that they have forgotten
    /// or on another device, which may also have their requests, and has used their address.
    fn distrust_files(&self, restore: &Operation) -> Result<(), Error> {
        self.draw_address()?;
        for note in self.store.notes(State::Held)? {
            self.store.move_note(note.serial, State::Received, restore.number)?;
        }
        for mut operation in self.pending()? {
            // A request that is yet to be drafted gets a salt of its own, unless it claims a deposit.
            operation.is_shared |= !operation.in_flight.is_empty()
                || matches!(operation.kind, Kind::Deposit(_))
                || !self.store.notes_of(operation.number, State::Pending)?.is_empty();
            self.store.save(&operation)?;
        }
        Ok(())
    }

    /// Takes what a shared `operation` has just put in the balance, and gives it to a new restore.
    pub(crate) fn reissue_notes_of(&self, operation: &Operation) -> Result<(), Error> {
        let notes = self.store.notes_of(operation.number, State::Held)?;
        if !notes.is_empty() {
            let restore = self.store.add_operation(Kind::Restore(None), worth(&notes)?)?;
            for note in notes {
                self.store.move_note(note.serial, State::Received, restore.number)?;
            }
        }
        Ok(())
    }

    /// The first step of a restore. If it has no note then, it is the last.
    pub(crate) async fn search(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
        paid: Option<Payee>,
    ) -> Result<(), Error> {
        // Before the records, so that a deposit which is claimed meanwhile is seen to be.
        let transfers = network.transfers(self.address()).await.ok();
        let mut past = self.look_up(network, &[], None).await?;
        let serials: BTreeSet<_> = past.iter().flat_map(|past| past.serials.clone()).collect();
        let mut unspent = unspent_of(network, &serials).await?;
        // A lost device's request may be ordered between the two reads. Its inputs then show as spent,
        // and only a second look finds its record, by guardians that have come as far.
        let spent: Vec<_> = serials.difference(&unspent).copied().collect();
        let more = self.look_up(network, &past, network.spent_by(&spent).await?).await?;
        unspent.extend(unspent_of(network, more.iter().flat_map(|past| &past.serials)).await?);
        past.extend(more);
        let unknown = self.unknown(&unspent)?;
        // An operation of this wallet will collect these by itself.
        let pending = self.pending()?;
        let in_flight: Vec<_> = (pending.iter().flat_map(|op| &op.in_flight))
            .map(|sent| sent.request.id(self.federation.id()))
            .collect();
        // So will a payment that a copy has made under a later tag.
        let paying: Vec<_> = (pending.iter().filter(|op| op.kind.is_payment()))
            .flat_map(|op| op.in_flight.iter().map(|sent| sent.request.inputs.digest()))
            .collect();
        let wanted = past.iter().filter(|past| {
            past.serials.iter().any(|serial| unknown.contains(serial))
                && !in_flight.contains(&past.record.acceptance.id)
                && !paying.contains(&past.record.inputs_digest)
        });
        let collecting = Collecting { federation: &self.federation, keys: &self.keys, paid };
        let found = at_once(wanted.map(|past| collecting.collect(network, past, &unknown))).await?;

        self.commit(operation, |operation| {
            // Even a wallet that is in use moves on: the search has shown its next tags.
            let taken = past.iter().map(|past| series_of(past.counter)).collect();
            self.store.count(|counters| *counters = Counters::draw(&taken))?;
            let asked: BTreeSet<_> = past.iter().flat_map(|past| &past.serials).collect();
            let mut gone = self.store.notes_of(operation.number, State::Received)?;
            gone.extend(self.store.notes(State::Held)?);
            gone.retain(|note| asked.contains(&note.serial) && !unspent.contains(&note.serial));
            self.write_off(&gone)?;
            let others = past.iter().filter(|it| !in_flight.contains(&it.record.acceptance.id));
            self.end_deposits(&others.map(|it| it.record.inputs_digest).collect())?;
            match transfers {
                Some(transfers) => self.add_deposits(transfers, &past)?,
                None if self.pending()?.iter().any(|op| op.kind == Kind::FindDeposits) => {}
                None => _ = self.store.add_operation(Kind::FindDeposits, Amount::ZERO)?,
            }
            found.into_iter().try_for_each(|found| self.add_found(operation.number, found))?;
            operation.amount = worth(&self.store.notes_of(operation.number, State::Received)?)?;
            if operation.amount == Amount::ZERO {
                operation.status = Status::Done;
            }
            Ok(())
        })
    }

    /// The part of a search that needs the reserve.
    pub(crate) async fn find_deposits(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
    ) -> Result<(), Error> {
        let transfers = network.transfers(self.address()).await?;
        let digests: BTreeSet<_> = transfers.iter().map(|it| self.claim_digest(it)).collect();
        let mut past = self.look_up(network, &[], None).await?;
        past.retain(|past| digests.contains(&past.record.inputs_digest));
        // A claim that came after the search is taken up all the same, so that the member hears of it.
        let serials = past.iter().flat_map(|past| past.serials.iter().copied()).collect();
        let missed = unspent_of(network, &self.unknown(&serials)?).await?;
        past.retain(|past| !past.serials.iter().any(|serial| missed.contains(serial)));
        self.commit(operation, |operation| {
            operation.status = Status::Done;
            self.add_deposits(transfers, &past)
        })
    }

    /// Every request that the ledger has accepted from these words, but for those that are `known`.
    async fn look_up(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        known: &[Past],
        since: Option<Position>,
    ) -> Result<Vec<Past>, Error> {
        // No tag is shown before it must be: the guardians will know it when it is used.
        let others = (1..SERIES_COUNT).map(first_of).map(|first| first..first + 1);
        let mut ranges: Vec<_> = iter::once(0..ABSENT_TAGS_MIN).chain(others).collect();
        let known: BTreeSet<_> = known.iter().map(|past| past.counter).collect();
        for &counter in &known {
            ranges[series_of(counter) as usize].end = counter + 1 + ABSENT_TAGS_MIN;
        }
        let mut past = Vec::new();
        while !ranges.is_empty() {
            let mut counters: Vec<_> = ranges.iter().cloned().flatten().collect();
            counters.retain(|counter| !known.contains(counter));
            let tags: Vec<_> = counters.iter().map(|c| Tag::of(&self.keys.tag(*c))).collect();
            let (records, mut ends) = (network.find(&tags, since).await?, BTreeMap::new());
            for ((counter, tag), record) in counters.into_iter().zip(tags).zip(records) {
                let Some(record) = record else { continue };
                let denominations = record.denominations.iter().copied();
                let secrets = self.keys.outputs(counter, record.inputs_digest, denominations);
                let serials = secrets.iter().map(OutputSecret::serial).collect();
                past.push(Past { counter, tag, record, serials });
                ends.insert(series_of(counter), counter + 1 + ABSENT_TAGS_MIN);
            }
            let further = |range: &Range<_>| Some(range.end..*ends.get(&series_of(range.start))?);
            ranges = ranges.iter().filter_map(further).collect();
        }
        Ok(past)
    }

    /// Takes up the deposits among `transfers` that no request has claimed, and no operation is claiming.
    fn add_deposits(&self, mut transfers: Vec<Transfer>, past: &[Past]) -> Result<(), Error> {
        let claimed: BTreeSet<_> = past.iter().map(|past| past.record.inputs_digest).collect();
        let pending = self.pending()?;
        transfers.retain(|&transfer| {
            let claim = self.keys.claim(transfer.nonce).public();
            (transfer.to, transfer.claim) == (self.federation.account(), Some(claim))
                && !claimed.contains(&self.claim_digest(&transfer))
                && !pending.iter().any(|op| op.kind == Kind::Deposit(self.sign(transfer)))
        });
        for transfer in transfers {
            let kind = Kind::Deposit(self.sign(transfer));
            let deposit = self.store.add_operation(kind, transfer.amount)?;
            // A claim has no salt, so another device may make the very same one.
            self.store.save(&Operation { is_shared: true, ..deposit })?;
        }
        Ok(())
    }

    /// Ends the pending deposits that another device has `claimed`, so that none is said to be missed.
    fn end_deposits(&self, claimed: &BTreeSet<Digest>) -> Result<(), Error> {
        for mut operation in self.pending()? {
            if let Kind::Deposit(signed) = operation.kind
                && operation.receipts.is_empty()
                && claimed.contains(&self.claim_digest(&signed.transfer))
            {
                operation.in_flight.clear();
                operation.lost = operation.amount;
                self.end(&mut operation, Status::Spent)?;
            }
        }
        Ok(())
    }

    /// The inputs digest of a request that claims `transfer` with these words.
    fn claim_digest(&self, transfer: &Transfer) -> Digest {
        let id = transfer.id(&self.federation.charter().reserve.identity);
        let claim = self.keys.claim(transfer.nonce).public();
        Deposit { transfer: id, amount: transfer.amount, claim }.digest()
    }

    fn unknown(&self, serials: &BTreeSet<Serial>) -> Result<BTreeSet<Serial>, Error> {
        let mut unknown = BTreeSet::new();
        for &serial in serials {
            if !self.store.is_known(serial)? {
                unknown.insert(serial);
            }
        }
        Ok(unknown)
    }

    fn add_found(&self, restore: u64, found: Found) -> Result<(), Error> {
        match found {
            Found::Notes(notes) => {
                for owned in &notes {
                    self.store.add_note(owned, State::Received, restore, None)?;
                }
            }
            Found::Locked(token, receipt) => {
                if self.unclaimed_locks()?.iter().all(|(_, known)| *known != token) {
                    let kind = Kind::Lock(token.payee);
                    let mut payment = self.store.add_operation(kind, token.amount()?)?;
                    payment.receipts.push(receipt);
                    self.store.add_locked_token(payment.number, &token)?;
                    self.end(&mut payment, Status::Unclaimed)?;
                }
            }
            Found::Nothing => {}
        }
        Ok(())
    }
}

/// An accepted request, as far as the ledger and the words tell.
struct Past {
    counter: u64,
    tag: Tag,
    record: Record,
    /// Those of its new notes, unless it locked them to a payee. Then no note has these.
    serials: Vec<Serial>,
}

/// What is left of one request.
enum Found {
    Notes(Vec<OwnedNote>),
    Locked(LockedToken, Receipt),
    Nothing,
}

/// What many calls share while they run at once.
struct Collecting<'a> {
    federation: &'a Federation,
    keys: &'a Keys,
    paid: Option<Payee>,
}

impl Collecting<'_> {
    async fn collect(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &Past,
        wanted: &BTreeSet<Serial>,
    ) -> Result<Found, Error> {
        let Record { inputs_digest, keyset, ref denominations, .. } = past.record;
        let secrets = self.keys.outputs(past.counter, inputs_digest, denominations.clone());
        let blind = || (secrets.iter().map(OutputSecret::output).collect::<Vec<_>>(), secrets);
        let (outputs, secrets) = aside(blind).await;
        let Some(summary) = self.summary(past, outputs.into_iter()) else {
            return self.collect_locked(network, past).await;
        };
        let mut signed: Vec<_> =
            secrets.into_iter().zip(network.collect(&summary).await?.signatures).collect();
        signed.retain(|(secret, _)| wanted.contains(&secret.serial()));
        let unblind =
            move || signed.iter().map(|(secret, it)| secret.unblind(keyset, it)).collect();
        let notes: Option<_> = aside(unblind).await;
        notes.map(Found::Notes).ok_or_else(foreign)
    }

    async fn collect_locked(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &Past,
    ) -> Result<Found, Error> {
        let Some(payee) = self.paid else { return Ok(Found::Nothing) };
        let Record { inputs_digest, keyset, ref denominations, .. } = past.record;
        let secrets =
            self.keys.locked(past.counter, inputs_digest, &payee, keyset, denominations.clone());
        let Some(summary) = self.summary(past, secrets.iter().map(LockedSecret::output)) else {
            return Ok(Found::Nothing);
        };
        let serials: Vec<_> = secrets.iter().map(LockedSecret::serial).collect();
        if unspent_of(network, &serials).await?.is_empty() {
            return Ok(Found::Nothing);
        }
        let issued = network.collect(&summary).await?;
        let token = locked::unblind(payee, &secrets, &summary.terms, &issued.signatures)?;
        Ok(Found::Locked(token, issued.receipt))
    }

    /// What the request asked for, if that was `outputs`.
    fn summary(&self, past: &Past, outputs: impl Iterator<Item = Output>) -> Option<Summary> {
        let Record { acceptance, inputs_digest, keyset, .. } = past.record;
        let (outputs, payout) = (outputs.collect(), acceptance.payout);
        let terms = Terms { tag: past.tag, keyset, outputs, payout };
        Some(Summary { inputs_digest, terms })
            .filter(|s| s.id(self.federation.id()) == acceptance.id)
    }
}

async fn unspent_of(
    network: &Network<impl Mint, impl Accounts + Reserve>,
    serials: impl IntoIterator<Item = &Serial>,
) -> Result<BTreeSet<Serial>, Error> {
    // In the order of their requests, they would show which request made which.
    let mut serials: Vec<_> = serials.into_iter().copied().collect();
    serials.sort_unstable();
    let spent = network.check(&serials).await?;
    Ok(serials.into_iter().zip(spent).filter(|(_, spent)| !spent).map(|(s, _)| s).collect())
}

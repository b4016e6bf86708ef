//! Finding a member's money with nothing but the 12 words.
//!
//! The search only reads, and writes down what it has found in one transaction. From there on the
//! notes are reissued as a token's are, since a payee or another device may have them too. That goes
//! for the notes that the wallet held as well, and for those that its unfinished operations end with.

use std::collections::BTreeSet;

use harbormint_client::Mint;
use harbormint_protocol::{Amount, Deposit, Digest, Note, Payee, Serial, TrySum};
use harbormint_reserve::{Accounts, Reserve, SignedTransfer, Transfer};

use crate::{
    Cause, DepositStep, Error, Failure, Kind, Network, Operation, Progress, RestoreStep, Status,
    Wallet, Written,
    network::at_once,
    operations::{
        accounts::account_of,
        counters::{Counters, series_of},
        findings::Keeper,
        resume::Round,
        search::{
            ClaimedLock, Collecting, Found, FoundLock, Past, Source, look_up, look_up_outside,
        },
    },
    ownership::{Event, OwnershipState},
    store::State,
    wallet::worth,
};

impl Wallet {
    /// Finds all that these words own, and reissues it, so that only this device can spend it.
    ///
    /// It also brings back the locked payments. For those of releases that wrote no memo, it
    /// needs the addresses that were `paid`. Unlike a payment it may be repeated, however it ends.
    /// It shows the guardians the member's whole past: see `docs/wallet.md`.
    pub async fn restore(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        paid: &[Payee],
    ) -> Result<Progress, Error> {
        if !self.store.notes(State::Held)?.is_empty() {
            network.for_questions().ping().await?;
        }
        self.settle(network).await?;
        let prepare = |restore: &mut Operation| {
            paid.iter().try_for_each(|payee| self.store.add_named_payee(payee))?;
            self.distrust_files(restore)
        };
        let written = match self.pending()?.into_iter().find(|op| op.kind == Kind::SEARCHING) {
            None => self.begin(Kind::SEARCHING, Amount::ZERO, prepare)?,
            Some(mut begun) => self.commit(&mut begun, prepare).map(|()| Written::Saved(begun))?,
        };
        Ok(match self.run(network, written).await {
            Progress::Done(restore) | Progress::Failed(restore, _) => {
                let number = restore.number;
                let whole = self.finish_parts(network, restore).await;
                whole.unwrap_or_else(|why| Progress::Pending { number, why })
            }
            unfinished => unfinished,
        })
    }

    /// Carries on the other operations that belong to a `restore`, and says how the whole stands.
    async fn finish_parts(
        &mut self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        restore: Operation,
    ) -> Result<Progress, Error> {
        let Round { mut delays, ended } = self.carry_on(network).await?;
        let is_part = |op: &Operation| {
            op.is_shared || matches!(op.kind, Kind::Restore(_) | Kind::FindDeposits)
        };
        let parts: Vec<_> = self.pending()?.into_iter().filter(is_part).collect();
        // A part that had no turn is waiting for what has failed another operation.
        delays.sort_by_key(|(number, _)| parts.iter().any(|op| op.number == *number));
        if let Some((number, why)) = delays.pop().filter(|_| !parts.is_empty()) {
            return Ok(Progress::Pending { number, why });
        }
        // Another request may have taken a part's inputs after the search, which then lacks its notes.
        let missed = ended.iter().filter(|op| is_part(op)).find_map(|op| match op.status {
            Status::Elsewhere => Some(Failure::DepositMissed(op.amount)),
            Status::Failed(Cause::Spent) => op.failure(),
            _ => None,
        });
        Ok(match restore.failure().or(missed) {
            Some(failure) => Progress::Failed(restore, failure),
            None => Progress::Done(restore),
        })
    }

    /// These files may be a backup or a copy. Then their notes may be in tokens that they have forgotten
    /// or on another device, which may also have their requests, and has used their address.
    pub(crate) fn distrust_files(&self, restore: &Operation) -> Result<(), Error> {
        self.outdate_backups()?;
        // A known copy has drawn an address of its own, and may have been paid to it.
        match self.store.ownership()?.state == OwnershipState::Copy {
            true => self.retire_address()?,
            false => self.draw_address()?,
        }
        self.observe(Event::Restored)?;
        for note in self.store.notes(State::Held)? {
            self.store.move_note(note.serial, State::Received, restore.number)?;
        }
        self.share_pending()
    }

    /// Has the notes that the pending operations end with reissued once more.
    pub(crate) fn share_pending(&self) -> Result<(), Error> {
        for mut operation in self.pending()? {
            // A request that is yet to be drafted gets a salt of its own, unless it claims a deposit.
            operation.is_shared |= !operation.in_flight.is_empty()
                || matches!(operation.kind, Kind::Deposit(..))
                || !self.store.notes_of(operation.number, State::Pending)?.is_empty();
            self.store.save(&operation)?;
        }
        Ok(())
    }

    /// Takes `notes` out of the balance, and gives them to a new restore.
    pub(crate) fn reissue_later(&self, notes: &[Note]) -> Result<(), Error> {
        if !notes.is_empty() {
            let kind = Kind::Restore(RestoreStep::Reissuing { untraced: Amount::ZERO });
            let restore = self.store.add_operation(kind, worth(notes)?)?;
            for note in notes {
                self.store.move_note(note.serial, State::Received, restore.number)?;
            }
        }
        Ok(())
    }

    /// The first step of a restore. If it has no note then, it is the last.
    pub(crate) async fn search(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
    ) -> Result<(), Error> {
        // Otherwise earlier restores would later be taken for news.
        self.follow_notices(network).await?;
        let keeper = Keeper::new(self, operation.number)?;
        let network = &network.remembering(keeper.findings.clone());
        tokio::select! {
            biased;
            error = keeper.keep() => Err(error),
            searched = self.read_past(network, operation) => searched,
        }
    }

    async fn read_past(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
    ) -> Result<(), Error> {
        let mut past = look_up(network, &self.keys, &[], None).await?;
        // Before the second look, so that a deposit which is claimed meanwhile is seen to be.
        let transfers = match self.transfers(network, &past).await {
            Err(Error::NoAnswer { .. } | Error::Paused) => None,
            answered => Some(answered?),
        };
        let mut spent = network.spent_of(serials_of(&past)).await?;
        // A lost device's request may be ordered between the two reads. Its inputs then show as spent,
        // and only a second look finds its record, by guardians that have come as far.
        let since = network.spent_by(&Vec::from_iter(spent.clone())).await?;
        let more = look_up(network, &self.keys, &past, since).await?;
        spent.extend(network.spent_of(serials_of(&more)).await?);
        past.extend(more);
        // A restore that came meanwhile may have taken tokens back, and its notice will be no news.
        if !self.store.unclaimed_notes()?.is_empty() {
            self.follow_notices(network).await?;
        }
        let unspent = &serials_of(&past) - &spent;
        self.forget_lost_spends(&unspent)?;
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
        // To ask about a locked payment that the wallet knows would tie it to its payee's request.
        let locks = self.store.locks()?.into_iter().flat_map(|lock| lock.receipts);
        let locks = locks.map(|receipt| receipt.fact.id).chain(self.store.cheque_ids()?);
        let locks = BTreeSet::from_iter(locks.chain(self.store.uncollected_locks()?));
        let wanted = past.iter().filter(|past| {
            (matches!(past.source, Source::Payment(_))
                || past.serials.iter().any(|serial| unknown.contains(serial)))
                && !in_flight.contains(&past.record.acceptance.id)
                && !locks.contains(&past.record.acceptance.id)
                && !paying.contains(&past.record.inputs_digest)
        });
        let paid = &self.store.named_payees()?;
        let collecting = Collecting { federation: &self.federation, keys: &self.keys, paid };
        let wanted = Vec::from_iter(wanted);
        let mut found = collecting.collect_each(network, &wanted, &unknown, false).await?;
        // What is still to be handed over gets the highest numbers, which a short history shows.
        found.sort_by_key(|it| matches!(it, Found::Locked(lock) if !lock.is_claimed));
        let tokens = self.find_in_slots(network, &past).await?;
        let given_up = self.find_given_up(network, &past).await?;

        self.commit(operation, |operation| {
            // Even a wallet that is in use moves on: the search has shown its next tags.
            let taken = past.iter().filter_map(Past::counter).map(series_of).collect();
            self.store.count_anew(Counters::draw(&self.store.host, &taken))?;
            let mut gone = self.store.notes_of(operation.number, State::Received)?;
            gone.extend(self.store.notes(State::Held)?);
            gone.retain(|note| spent.contains(&note.serial));
            self.write_off(&gone)?;
            self.observe(Event::Searched)?;
            // After a loss the notices are read again, and those of these requests are then no news.
            past.iter().try_for_each(|it| self.store.add_own_notice(it.tag.notice_id()))?;
            let others = past.iter().filter(|it| !in_flight.contains(&it.record.acceptance.id));
            self.end_deposits(&others.map(|it| it.record.inputs_digest).collect())?;
            match transfers {
                Some(transfers) => self.add_deposits(transfers, &past)?,
                None if self.pending()?.iter().any(|op| op.kind == Kind::FindDeposits) => {}
                None => _ = self.store.add_operation(Kind::FindDeposits, Amount::ZERO)?,
            }
            self.note_payouts(&past)?;
            self.store.drop_findings()?;
            let holds =
                |number| Ok::<_, Error>(worth(&self.store.notes_of(number, State::Received)?)?);
            let (own, mut untraced) = (holds(operation.number)?, Amount::ZERO);
            for found in found {
                untraced = untraced.try_add(self.add_found(operation.number, found)?)?;
            }
            tokens.iter().try_for_each(|token| self.add_locked_notes(operation, token))?;
            operation.found = Some(holds(operation.number)?.try_sub(own)?);
            given_up
                .into_iter()
                .try_for_each(|it| self.take_back_given_up(operation.number, it))?;
            operation.kind = Kind::Restore(RestoreStep::Reissuing { untraced });
            operation.amount = holds(operation.number)?;
            if operation.amount == Amount::ZERO {
                operation.status = Status::Done;
            }
            Ok(())
        })
    }

    /// The part of a search that needs the reserve.
    pub(crate) async fn find_deposits(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &mut Operation,
    ) -> Result<(), Error> {
        let transfers = self.transfers(network, &[]).await?;
        let digests: BTreeSet<_> =
            transfers.iter().map(|it| self.claim_digest(&it.transfer)).collect();
        let mut past = look_up(network, &self.keys, &[], None).await?;
        past.retain(|past| digests.contains(&past.record.inputs_digest));
        // A claim that came after the search is taken up all the same, so that the member hears of it.
        let unknown = self.unknown(&serials_of(&past))?;
        let missed = &unknown - &network.spent_of(unknown.clone()).await?;
        past.retain(|past| !past.serials.iter().any(|serial| missed.contains(serial)));
        self.commit(operation, |operation| {
            operation.status = Status::Done;
            self.add_deposits(transfers, &past)
        })
    }

    /// Every transfer from the member's accounts, with those that `past` has paid into.
    async fn transfers(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        past: &[Past],
    ) -> Result<Vec<SignedTransfer>, Error> {
        self.store.transact(|| self.note_payouts(past))?;
        let keys = self.account_keys()?;
        let lists = at_once(keys.iter().map(|key| network.transfers(account_of(key)))).await?;
        let each = keys
            .iter()
            .zip(lists)
            .flat_map(|(key, list)| list.into_iter().map(move |it| (it, key)));
        Ok(each.map(|(transfer, key)| self.sign(transfer, key)).collect())
    }

    /// Takes up the deposits among `transfers` that no request has claimed, and no operation is claiming.
    fn add_deposits(&self, mut transfers: Vec<SignedTransfer>, past: &[Past]) -> Result<(), Error> {
        let claimed: BTreeSet<_> = past.iter().map(|past| past.record.inputs_digest).collect();
        let pending = self.pending()?;
        transfers.retain(|&SignedTransfer { transfer, .. }| {
            let claim = self.keys.claim(transfer.nonce).public();
            (transfer.to, transfer.claim) == (self.federation.account(), Some(claim))
                && !claimed.contains(&self.claim_digest(&transfer))
                && !pending
                    .iter()
                    .any(|op| matches!(op.kind, Kind::Deposit(it, _) if it.transfer == transfer))
        });
        for signed in transfers {
            let kind = Kind::Deposit(signed, DepositStep::Claiming);
            let deposit = self.store.add_operation(kind, signed.transfer.amount)?;
            // A claim has no salt, so another device may make the very same one.
            self.store.save(&Operation { is_shared: true, ..deposit })?;
        }
        Ok(())
    }

    /// Ends the pending deposits that another device has `claimed`, so that none is said to be missed.
    fn end_deposits(&self, claimed: &BTreeSet<Digest>) -> Result<(), Error> {
        for mut operation in self.pending()? {
            if let Kind::Deposit(signed, _) = operation.kind
                && claimed.contains(&self.claim_digest(&signed.transfer))
            {
                operation.in_flight.clear();
                operation.lost = operation.amount;
                self.end(&mut operation, Status::Elsewhere)?;
            }
        }
        Ok(())
    }

    /// The inputs digest of a request that claims `transfer` with these words.
    fn claim_digest(&self, transfer: &Transfer) -> Digest {
        let id = transfer.id(&self.federation.reserve_identity());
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

    /// Returns what stays untraced.
    fn add_found(&self, restore: u64, found: Found) -> Result<Amount, Error> {
        match found {
            Found::Notes(notes) => {
                for owned in &notes {
                    self.store.add_note(owned, State::Received, restore)?;
                }
            }
            Found::Locked(lock) => _ = self.add_lock(lock)?,
            Found::Claimed(ClaimedLock { id, payee, amount, fee }) => {
                let payment = self.add_found_payment(Kind::Lock(payee), amount)?;
                self.store.add_uncollected_lock(id, payment.number)?;
                self.end(&mut Operation { fee, ..payment }, Status::Done)?;
            }
            // Its payee may have been given it, and a repeat of its key must still find it good.
            Found::Keyed(token) => _ = self.add_keyed_token(token)?,
            Found::Untraced(amount) => return Ok(amount),
        }
        Ok(Amount::ZERO)
    }

    /// Lists the locks that an earlier release's restore may have left out. No request's tag shows them.
    ///
    /// It shows the member's past, so only the payment of a request may call it.
    pub(crate) async fn list_earlier_locks(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<(), Error> {
        let series = self.store.count(|counters| series_of(counters.next))?;
        let (network, mut unlisted) = (&network.paced(), Vec::new());
        let outside = look_up_outside(network, &self.keys, series).await?;
        for past in &outside {
            if let Some(payee) = past.pointer.and_then(|it| it.payee(self.federation.id()))
                && self.locks_to(&payee, past.amount()?)?.is_empty()
            {
                unlisted.push(past);
            }
        }
        let collecting = Collecting { federation: &self.federation, keys: &self.keys, paid: &[] };
        let found = collecting.collect_all(network, &unlisted, &BTreeSet::new()).await?;
        self.store.transact(|| {
            for found in found {
                if let Found::Locked(lock) = found {
                    self.add_lock(lock)?;
                }
            }
            self.observe(Event::LocksListed)
        })
    }

    /// One that is claimed counts too, or the request that it has paid could be paid again.
    pub(crate) fn add_lock(
        &self,
        FoundLock { token, receipt, is_claimed }: FoundLock,
    ) -> Result<Operation, Error> {
        let mut payment = match self.store.take_uncollected_lock(receipt.fact.id)? {
            Some(number) => self.store.operation(number)?.ok_or(Error::NoToken(number))?,
            None => self.add_found_payment(Kind::Lock(token.payee), token.amount()?)?,
        };
        payment.receipts.push(receipt);
        let fees = token.notes.iter().map(|it| self.fee_of(it.lock.keyset).0);
        payment.fee = fees.try_sum()?;
        self.store.add_locked_token(payment.number, &token)?;
        self.end(&mut payment, if is_claimed { Status::Done } else { Status::Unclaimed })?;
        Ok(payment)
    }

    /// A line for a payment that only the ledger has told of. The caller saves it.
    pub(crate) fn add_found_payment(&self, kind: Kind, amount: Amount) -> Result<Operation, Error> {
        Ok(Operation { found: Some(Amount::ZERO), ..self.store.add_operation(kind, amount)? })
    }
}

fn serials_of(past: &[Past]) -> BTreeSet<Serial> {
    past.iter().flat_map(|past| past.serials.iter().copied()).collect()
}

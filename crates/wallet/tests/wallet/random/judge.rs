//! What the ledger says of each status and balance that a wallet shows.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use harbormint_protocol::{
    Account, Amount, Conflict, LockedToken, Note, Request, RequestId, decode,
};
use harbormint_reserve::Accounts;
use harbormint_wallet::{Balance, Cause, Destination, Failure, Kind, Operation, Status};

use super::{Day, Device, FUNDS};
use crate::{Member, calls::Said, fake::World};

/// The member's requests that the mint has accepted.
type Accepted = BTreeMap<RequestId, Arc<Request>>;

/// An operation was done, or never will be, or is on disk. `begun` is what the command added to the history,
/// and `asked_back` what was unclaimed of the payment that it was to take back.
pub fn what_was_said(
    world: &World,
    said: &Said<()>,
    begun: &[Operation],
    before: Balance,
    after: Balance,
    asked_back: Amount,
) {
    let own =
        begun.iter().find(|op| !matches!(op.kind, Kind::Change | Kind::Overtaken | Kind::Gone));
    let failure = said.as_ref().err().and_then(|error| error.failure());
    match said {
        Ok(()) => assert!(own.unwrap().failure().is_none()),
        Err(error) if error.unfinished().is_some() => {
            let Operation { number, status, .. } = *own.unwrap();
            assert_eq!((Some(number), status), (error.unfinished(), Status::Pending));
        }
        Err(error) if own.is_some_and(|own| own.status == Status::Elsewhere) => {
            assert_eq!(error.code(), 201)
        }
        Err(error) if error.code() == 726 => assert_eq!(own.unwrap().status, Status::Unknown),
        // The notes of a token have joined the balance, or wait as locked ones.
        Err(_)
            if failure == Some(Failure::Closed(Conflict::Overdraft))
                && matches!(own.unwrap().kind, Kind::Receive | Kind::Accept) =>
        {
            assert!(!world.state().overdrafts.is_empty());
            assert_eq!(own.unwrap().status, OVERDRAWN);
        }
        // A token was partly spent, and the rest has gone to the member's account.
        Err(error) if error.code() == 723 && own.unwrap().kind == Kind::Receive => {
            let Some(Failure::PartlyPaid { paid, .. }) = failure else { panic!("{error}") };
            let own = own.unwrap();
            assert_eq!((own.status, paid.0), (SPENT, own.amount.0 - own.lost.0));
            let unclaimed = before.unclaimed.try_sub(asked_back).unwrap();
            assert_eq!(Balance { unclaimed, ..before }, after);
        }
        Err(error) => {
            assert!(own.is_none_or(|own| own.failure().is_some()), "{error}");
            // Otherwise notes were spent elsewhere, or change was made that the next try will use.
            assert!(before == after || matches!(error.code(), 201 | 704 | 724), "{error}");
        }
    }
}

impl Day {
    pub async fn judge(&mut self) {
        let accepted = self.accepted();
        for &(account, amount) in &self.told {
            assert_eq!(self.paid_to(account), amount.unwrap_or_default().0);
            assert_eq!(self.world.reserve.balance(account).await, Ok(amount.unwrap_or_default()));
        }
        for (index, device) in self.devices.iter().enumerate() {
            let history = device.member.history(u32::MAX).unwrap();
            for operation in &history {
                self.judge_status(device, operation, &history, &accepted);
                let is_payment = matches!(operation.kind, Kind::Redeem(..) | Kind::Lock(_));
                if is_payment && operation.status != Status::Pending {
                    let is_made = operation.failure().is_none();
                    let first = self.endings.entry(device.names[&operation.number]);
                    assert_eq!(*first.or_insert(is_made), is_made, "copies disagree");
                }
                // Two devices can make the same claim of a deposit, and then neither counts its notes.
                let is_salted = !matches!(operation.kind, Kind::Deposit(..));
                // A restore shows an old locked payment again, with its receipt.
                if is_salted && !matches!(operation.kind, Kind::Lock(_)) {
                    for receipt in &operation.receipts {
                        let name = device.names[&operation.number];
                        let owner = self.owners.entry(receipt.fact.id).or_insert(name);
                        assert_eq!(*owner, name, "one request has paid twice");
                    }
                }
            }
            if !device.may_be_stale {
                self.judge_balance(index);
            }
            if history.iter().all(|operation| !matches!(operation.kind, Kind::Restore(_))) {
                let Balance { spendable, pending, unconfirmed, locked, unclaimed } =
                    device.member.holds();
                let total = spendable.0 + pending.0 + unconfirmed.0 + locked.0 + unclaimed.0;
                assert_eq!(history.iter().map(gain).sum::<i64>(), total as i64);
            }
        }
    }

    /// After a check that was answered, nothing is pending, and the wallet knows all that is spent.
    pub(super) fn judge_check(&self, device: &Device) {
        assert!(device.member.pending().unwrap().is_empty());
        crate::histories::assert_adds_up(&device.member);
        assert!(device.has_twin || self.spent(&self.own_notes(device)) == 0);
        for payment in device.member.history(u32::MAX).unwrap() {
            if (payment.kind, payment.status) == (Kind::Send, Status::Unclaimed) {
                let notes = self.outgoing[&device.names[&payment.number]].plain_notes();
                assert!(payment.lost.0 == self.spent(&notes) && payment.lost < payment.amount);
            }
        }
    }

    /// The words bring back every unit that has come in and not gone out.
    pub async fn lose_every_device(self) {
        let seen = self.world.state().seen.clone();
        seen.into_iter().for_each(|request| _ = self.world.order(request).unwrap());
        let mut heir = Member::with_seed(&self.world, self.devices[0].member.seed());
        if let Err(error) = heir.restore(&self.world.honest(), None).await {
            assert!(error.code() == 204 && !self.unpaid().is_empty(), "{error}");
        }

        let from_payers = self.notes_from_payers();
        let mut left = (FUNDS - heir.at_reserve(&self.world).await) as i64 - self.claimed as i64;
        for request in self.accepted().values() {
            let came = worth(request.inputs.notes().iter().filter(|it| from_payers.contains(it)));
            let paid_out = request.terms.payout.map_or(0, |payout| payout.amount.0);
            left += came as i64 - (paid_out + request.fee().unwrap().0) as i64;
        }
        assert_eq!((heir.holds().spendable.0 + heir.holds().unclaimed.0) as i64, left);
    }

    pub(super) fn notes_from_payers(&self) -> Vec<Note> {
        let open = self.incoming.iter().flat_map(|token| token.plain_notes());
        open.chain(self.incoming_locked.iter().flat_map(|token| token.plain_notes())).collect()
    }

    /// The notes that the mint could neither reissue nor pay to the member's account.
    ///
    /// They join a balance, though others know them.
    pub(super) fn unpaid(&self) -> Vec<Note> {
        let state = self.world.state();
        let is_cash_out = |it: &&Arc<Request>| {
            it.terms
                .payout
                .is_some_and(|to| to.account.0 == self.keys.payout(it.inputs.digest()).public().0)
        };
        state
            .overdrafts
            .iter()
            .filter(is_cash_out)
            .flat_map(|it| it.inputs.notes().to_vec())
            .collect()
    }

    /// A device's balance, but for the notes that are [`Self::unpaid`].
    fn own_notes(&self, device: &Device) -> Vec<Note> {
        let unpaid = self.unpaid();
        device.notes(SPENDABLE).into_iter().filter(|note| !unpaid.contains(note)).collect()
    }

    fn judge_status(
        &self,
        on: &Device,
        op: &Operation,
        history: &[Operation],
        accepted: &Accepted,
    ) {
        let name = on.names[&op.number];
        let handed_in = |op: &Operation| -> u64 {
            op.receipts.iter().map(|it| accepted[&it.fact.id].inputs.amount().unwrap().0).sum()
        };
        match (op.kind, op.status) {
            (kind, Status::Unknown) => assert_eq!((kind, op.lost), (Kind::Accept, op.amount)),
            (Kind::Accept, OVERDRAWN) => {
                assert!(op.receipts.is_empty() && !self.world.state().overdrafts.is_empty())
            }
            (Kind::Accept, status) => assert!(matches!(status, Status::Pending | Status::Done)),
            (Kind::Redeem(Destination::Account(to), _), Status::Done) => {
                assert_eq!(self.paid_to(to), op.amount.0)
            }
            (Kind::Redeem(Destination::Account(to), _), Status::Failed(_)) => {
                assert_eq!(self.paid_to(to), 0)
            }
            (Kind::Redeem(Destination::Account(to), _), _) => {
                assert!([0, op.amount.0].contains(&self.paid_to(to)))
            }
            (
                Kind::Receive | Kind::Restore(_) | Kind::Deposit(..),
                Status::Done | SPENT | Status::Elsewhere,
            ) => {
                assert_eq!(handed_in(op), op.amount.0 - op.lost.0);
                assert_eq!(op.status == Status::Done, op.lost == Amount::ZERO);
            }
            // A restore lists a claimed lock without its token.
            (Kind::Lock(payee), Status::Done) if op.receipts.is_empty() => {
                let is_it = |it: &LockedToken| it.payee == payee && it.amount() == Ok(op.amount);
                let claimed = self.claimed_locks.iter().filter(|it| is_it(it));
                let claimed = BTreeSet::from_iter(claimed.map(|it| it.to_string()));
                let history = on.member.history(u32::MAX).unwrap();
                let is_alike = |it: &&Operation| {
                    (it.kind, it.status, it.amount) == (op.kind, op.status, op.amount)
                };
                assert!(history.iter().filter(is_alike).count() <= claimed.len());
            }
            (Kind::Lock(_), Status::Done) => {
                let token = on.member.locked_token(op.number).unwrap();
                assert_eq!(self.spent(&token.plain_notes()), op.amount.0);
            }
            (Kind::Send, status) => {
                assert!(op.lost.0 <= self.spent(&self.outgoing[&name].plain_notes()));
                let numbered = |number| history.iter().find(|op| op.number == number).unwrap();
                match status {
                    Status::Spent | Status::Overtaken => assert_eq!(op.lost, op.amount),
                    Status::Returning(number) => {
                        assert_eq!(numbered(number).status, Status::Pending)
                    }
                    Status::Returned(number) if numbered(number).status == OVERDRAWN => {
                        let mut notes = self.outgoing[&name].plain_notes();
                        let unpaid = self.unpaid();
                        notes.retain(|note| !unpaid.contains(note));
                        assert!(worth(&notes) <= op.lost.0 && op.lost < op.amount);
                    }
                    Status::Returned(number) => {
                        assert_eq!(handed_in(numbered(number)), op.amount.0 - op.lost.0);
                        assert!(op.lost < op.amount);
                    }
                    _ => assert_eq!(status, Status::Unclaimed),
                }
            }
            _ => {}
        }
    }

    /// The balance is money that only this wallet can spend.
    fn judge_balance(&self, index: usize) {
        let device = &self.devices[index];
        assert_eq!(worth(&device.notes(SPENDABLE)), device.member.holds().spendable.0);
        let held = self.own_notes(device);
        assert_eq!(self.spent(&held), 0, "device {index} shows spent notes");
        let others = self.devices.iter().enumerate().filter(|(other, _)| *other != index);
        let elsewhere = others.flat_map(|(_, other)| other.notes("true"));
        let in_tokens = self.outgoing.values().flat_map(|token| token.plain_notes());
        let mut known = elsewhere.chain(in_tokens);
        assert!(known.all(|note| !held.contains(&note)), "device {index} shares notes");
    }

    fn accepted(&self) -> Accepted {
        let (state, federation) = (self.world.state(), self.world.dealt.federation.id());
        let is_filed = |(id, request): &(RequestId, Arc<Request>)| {
            state.records.get(&request.terms.tag).is_some_and(|it| it.acceptance.id == *id)
        };
        state.seen.iter().map(|it| (it.id(federation), it.clone())).filter(is_filed).collect()
    }

    fn paid_to(&self, account: Account) -> u64 {
        let state = self.world.state();
        let payouts = state.records.values().filter_map(|record| record.acceptance.payout);
        payouts.filter(|payout| payout.account == account).map(|payout| payout.amount.0).sum()
    }

    fn spent(&self, notes: &[Note]) -> u64 {
        let state = self.world.state();
        worth(notes.iter().filter(|note| state.spent.contains(&note.serial.ledger_key())))
    }
}

const SPENDABLE: &str = "state = 0";
const OVERDRAWN: Status = Status::Failed(Cause::Closed(Conflict::Overdraft));
const SPENT: Status = Status::Failed(Cause::Spent);

impl Device {
    fn notes(&self, condition: &str) -> Vec<Note> {
        let file = self.member.file();
        let mut query = file.prepare(&format!("SELECT note FROM notes WHERE {condition}")).unwrap();
        let rows = query.query_map((), |row| row.get::<_, Vec<u8>>(0)).unwrap();
        rows.map(|bytes| decode(&bytes.unwrap()).unwrap()).collect()
    }
}

/// What a line of the history has added to all that the balance shows.
fn gain(op: &Operation) -> i64 {
    let amount = op.amount.0 as i64;
    let moved = match (op.kind, op.status) {
        (Kind::Deposit(..) | Kind::Receive | Kind::Accept, _) => amount,
        (Kind::Send, Status::Unclaimed) => 0,
        (Kind::Send | Kind::Overtaken | Kind::Gone, _) => return -amount,
        (Kind::Lock(_), Status::Done) => -amount,
        (Kind::Redeem(..), _) if !op.receipts.is_empty() => -amount,
        _ => 0,
    };
    moved - (op.lost.0 + op.fee.0 + op.cashed_out().0) as i64
}

pub fn worth<'a>(notes: impl IntoIterator<Item = &'a Note>) -> u64 {
    notes.into_iter().map(|note| note.denomination.amount().0).sum()
}

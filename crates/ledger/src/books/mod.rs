//! The small part of the state: totals, unpaid payouts and the head of the history.

pub(crate) mod apply;
pub(crate) mod block_keys;
mod read_ahead;
pub mod version_0;

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_protocol::{
    self as protocol, Acceptance, AmendmentStep, Amount, Digest, Federation, FederationId,
    GuardianId, Inputs, KeysetId, LedgerHead, LedgerKey, Payout, Position, Record, Request,
    RequestId, encode, hash,
};

use crate::{
    Amendments, BlockKeys, Credited, CursorState, RestoreNotices, Section, Supply, Trailer, Unpaid,
    read_set::redemption_value,
};

/// What the mint owes, and how it came to. A checkpoint holds a copy.
///
/// Its own encoding never changes. The fields that it skips are in the checkpoint's [`Trailer`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Books {
    mark: LedgerHead,
    /// These three add up without end, so they are wider than an [`Amount`].
    deposited: u128,
    redeemed: u128,
    fees: u128,
    supply: Supply,
    unpaid: Unpaid,
    credited: Credited,
    #[borsh(skip)]
    restore_notices: RestoreNotices,
    #[borsh(skip)]
    pub(crate) pinned: CursorState,
    #[borsh(skip)]
    amendments: Arc<Amendments>,
    #[borsh(skip)]
    pub(crate) block_keys: BlockKeys,
}

/// Promise 4 is broken. No entry can do that, only a bug, and the guardian must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the books do not balance at position {0}")]
pub struct Imbalance(pub Position);

/// One link in the hash chain of the history.
#[derive(BorshSerialize)]
enum Change {
    Accepted(RequestId),
    Paid(RequestId),
    Closed(KeysetId),
    Amended(Digest),
}

impl Books {
    /// The books of a new federation.
    pub fn new(federation: FederationId) -> Self {
        let head = hash("harbormint/1/genesis", &federation);
        Self {
            mark: LedgerHead { position: Position(0), head },
            deposited: 0,
            redeemed: 0,
            fees: 0,
            supply: Supply::default(),
            unpaid: Unpaid::default(),
            credited: Credited::default(),
            restore_notices: RestoreNotices::default(),
            pinned: CursorState::default(),
            amendments: Arc::default(),
            block_keys: BlockKeys::default(),
        }
    }

    /// Books with a made-up past, for a benchmark that does not start from nothing.
    pub fn opening(
        federation: FederationId,
        position: Position,
        keyset: KeysetId,
        outstanding: Amount,
    ) -> Self {
        let head = hash("harbormint/1/opening", &(federation, position, keyset, outstanding));
        Self {
            mark: LedgerHead { position, head },
            deposited: outstanding.0.into(),
            supply: Supply::opening([(keyset, outstanding)]),
            ..Self::new(federation)
        }
    }

    /// Adds a retired keyset to that past.
    pub fn with_retired(mut self, keyset: KeysetId, outstanding: Amount) -> Self {
        self.deposited += u128::from(outstanding.0);
        self.supply.open_retired(keyset, outstanding);
        self
    }

    /// Adds what the books' own encoding leaves out.
    pub fn write_trailer(&self, trailer: &mut Trailer) {
        trailer.put(Section::RestoreNotices, &self.restore_notices);
        trailer.put(Section::ReserveCursor, &self.pinned);
        trailer.put(Section::Keysets, &self.supply.inactive);
        self.amendments.write_trailer(trailer);
        trailer.put(Section::BlockKeys, &self.block_keys);
    }

    /// Completes books that have just been decoded.
    pub fn read_trailer(&mut self, trailer: &mut Trailer) -> io::Result<()> {
        self.restore_notices = trailer.take(Section::RestoreNotices)?;
        self.pinned = trailer.take(Section::ReserveCursor)?;
        self.supply.inactive = trailer.take(Section::Keysets)?;
        self.amendments = Arc::new(Amendments::read_trailer(trailer)?);
        self.block_keys = trailer.take(Section::BlockKeys)?;
        Ok(())
    }

    /// How far the history goes.
    pub fn mark(&self) -> LedgerHead {
        self.mark
    }

    /// All deposits ever credited.
    pub fn deposited(&self) -> u128 {
        self.deposited
    }

    /// Which deposits those are.
    pub fn credited(&self) -> &Credited {
        &self.credited
    }

    /// It is another `Arc` after each change.
    pub fn amendments(&self) -> &Arc<Amendments> {
        &self.amendments
    }

    /// The notices that accepted requests have filed.
    pub fn restore_notices(&self) -> &RestoreNotices {
        &self.restore_notices
    }

    /// All payouts ever accepted, paid or not, also those of fees.
    pub fn redeemed(&self) -> u128 {
        self.redeemed
    }

    /// The fees that no amendment has paid out. They are at the reserve, and no note is a claim on them.
    pub fn fees(&self) -> u128 {
        self.fees
    }

    /// What the unspent notes of each keyset are worth, and which keysets are closed.
    pub fn supply(&self) -> &Supply {
        &self.supply
    }

    /// The redemptions whose payout the reserve has not yet acknowledged.
    pub fn unpaid(&self) -> &Unpaid {
        &self.unpaid
    }

    /// The part of the reserve's journal that they rely on.
    pub fn pinned(&self) -> &CursorState {
        &self.pinned
    }

    /// Promise 4: the notes outstanding are the deposits minus the redemptions and the fees.
    pub fn check(&self) -> Result<(), Imbalance> {
        let outstanding: u128 = self.supply.outstanding().values().sum();
        let backing = self.deposited.checked_sub(self.redeemed);
        let balanced =
            backing.and_then(|backing| backing.checked_sub(self.fees)) == Some(outstanding);
        balanced.then_some(()).ok_or(Imbalance(self.mark.position))
    }

    pub(crate) fn accept(
        &mut self,
        id: RequestId,
        request: &Request,
        lane: GuardianId,
        era: u32,
        inserts: &mut Vec<(LedgerKey, Bytes)>,
    ) -> Result<Acceptance, Imbalance> {
        let position = self.advance(Change::Accepted(id), era);
        self.post(request).ok_or(Imbalance(position))?;
        if let Inputs::Deposit(deposit) = &request.inputs {
            inserts.extend(self.credited.push((deposit.fact.transfer, deposit.fact.amount)));
        }
        inserts.extend(request.restore_notice().and_then(|it| self.restore_notices.push(it)));
        let acceptance = Acceptance { id, position, payout: request.terms.payout };
        if acceptance.payout.is_some() {
            self.unpaid.push(acceptance, lane);
        }
        Ok(acceptance)
    }

    /// Several guardians pass on the same acknowledgement. Only the first changes anything.
    ///
    /// Payouts are settled strictly oldest first, so the receipts alone give the whole history.
    pub(crate) fn settle(&mut self, id: RequestId, era: u32) {
        if self.unpaid.pop(id) {
            self.advance(Change::Paid(id), era);
        }
    }

    /// An amendment binds the ledger once it is carried, which is before anyone can be shown its link.
    pub(crate) fn amend(
        &mut self,
        federation: &Federation,
        (lane, step): (GuardianId, &AmendmentStep),
        era: u32,
        inserts: &mut Vec<(LedgerKey, Bytes)>,
    ) {
        let Some(carried) = Amendments::apply(&mut self.amendments, federation, (lane, step), era)
        else {
            return;
        };
        self.advance(Change::Amended(carried.id()), era);
        // The reserve may have paid its fees already.
        if matches!(step, AmendmentStep::Lost(_)) {
            return;
        }
        for change in carried.changes {
            let inactive = &mut self.supply.inactive;
            match change {
                protocol::Change::AnnounceKeyset(spec, _) => {
                    _ = inactive.announced.insert(spec.id())
                }
                protocol::Change::ActivateKeyset(id) => _ = inactive.announced.remove(&id),
                protocol::Change::RetireBefore(id) => {
                    let all =
                        federation.keyset_specs().iter().chain(self.amendments.chain.announced());
                    inactive.retired.extend(all.map(|it| it.id()).take_while(|it| *it != id));
                }
                protocol::Change::PayFees(payout) => inserts
                    .extend(self.pay_fees(federation, payout, lane, era).into_iter().flatten()),
                _ => {}
            }
        }
    }

    /// Files the payout as a redemption, so that it is delivered, audited and repaid like any other.
    fn pay_fees(
        &mut self,
        federation: &Federation,
        Payout { account, amount }: Payout,
        lane: GuardianId,
        era: u32,
    ) -> Option<[(LedgerKey, Bytes); 2]> {
        let amount = amount.min(Amount(self.fees.try_into().unwrap_or(u64::MAX)));
        (amount > Amount::ZERO && account != federation.account()).then_some(())?;
        let keyset = federation.keysets().next()?.id();
        self.fees -= u128::from(amount.0);
        self.redeemed += u128::from(amount.0);
        let (id, key) =
            RequestId::of_fee_payout(federation.id(), Position(self.mark.position.0 + 1));
        let position = self.advance(Change::Accepted(id), era);
        let acceptance = Acceptance { id, position, payout: Some(Payout { account, amount }) };
        self.unpaid.push(acceptance, lane);
        let record =
            Record { acceptance, inputs_digest: Digest(id.0), keyset, denominations: Vec::new() };
        Some([(key, encode(&record).into()), (id.redemption_key(), redemption_value(acceptance))])
    }

    /// Closes each keyset that `request` would overdraw. Returns whether there was one.
    pub(crate) fn close_overdrawn(&mut self, request: &Request, era: u32) -> bool {
        let overdrawn: Vec<_> = self.supply.overdrawn_by(request).collect();
        for &keyset in &overdrawn {
            self.supply.close(keyset);
            self.advance(Change::Closed(keyset), era);
        }
        !overdrawn.is_empty()
    }

    fn post(&mut self, request: &Request) -> Option<()> {
        let Request { inputs, terms, .. } = request;
        if let Inputs::Deposit(deposit) = inputs {
            self.deposited = self.deposited.checked_add(deposit.fact.amount.0.into())?;
        }
        self.supply.post(request)?;
        if let Some(payout) = terms.payout {
            self.redeemed = self.redeemed.checked_add(payout.amount.0.into())?;
        }
        self.fees = self.fees.checked_add(request.fee().ok()?.0.into())?;
        Some(())
    }

    /// Leaves out the positions up to `start`, which the restart that began `era` has written off.
    pub fn skip_to(&mut self, start: Position, era: u32) {
        if self.mark.position < start {
            self.mark = LedgerHead { position: start, ..self.mark }.stamped(era);
        }
    }

    fn advance(&mut self, change: Change, era: u32) -> Position {
        let LedgerHead { position, head } = self.mark;
        let head = hash("harbormint/1/head", &(head, change));
        self.mark = LedgerHead { position: Position(position.0 + 1), head }.stamped(era);
        self.mark.position
    }
}

//! Finding what has paid a shop's requests, with nothing but its words and their addresses.
//!
//! Between its cashing and its sweep, a payment's money lies outside the wallet's series. Its record and its
//! memo are enough to collect it, so a shop that has lost its store needs nothing from the payer.

use harbormint_client::Mint;
use harbormint_protocol::{
    Amount, Denomination, Digest, Memo, OutputSecret, Payee, Record, Root, Serial, Tag,
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    AnyToken, Error, KeyUse, Keys, Network, Takings, Wallet,
    limits::AMOUNT_MAX,
    network::at_once,
    operations::search::{Past, RebuiltLock},
    plan::change::fewest,
};

/// The payment that the ledger has under the tag of a shop's request.
pub struct Sale {
    /// What the payer has paid. The record of a token that release 0.5 has cashed does not say.
    pub amount: Option<Amount>,
    /// Its notes, if nobody has swept them.
    pub takings: Option<Takings>,
    /// It is a cheque that hides its root, and no [mark](Wallet::mark_swept) says that it was swept.
    pub may_be_unswept: bool,
}

/// What a record's new notes follow from.
enum Origin {
    /// A token, which the shop has reissued.
    Claim,
    /// A cheque. One from release 0.5 does not tell its root, but a mark may.
    Cheque(Option<Root>),
}

struct Filed {
    payee: Payee,
    past: Past,
    origin: Origin,
    amount: Option<Amount>,
}

impl Wallet {
    /// What any copy of the shop has cashed for each of these addresses. [Sweep](Self::sweep) any takings.
    pub async fn find_sales(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payees: &[Payee],
    ) -> Result<Vec<Option<Sale>>, Error> {
        let network = &network.for_bulk();
        let records = network.find(&Vec::from_iter(payees.iter().map(Payee::tag)), None).await?;
        let paid =
            payees.iter().zip(&records).filter_map(|(it, record)| Some((*it, record.clone()?)));
        let paid = Vec::from_iter(paid);
        let places = Vec::from_iter(paid.iter().map(|(it, by)| (it.tag(), by.acceptance.position)));
        let memos = network.memos(&places).await?;
        let each = paid.into_iter().zip(memos);
        let filed = at_once(each.map(|(it, memo)| self.read_sale(network, it, memo))).await?;
        let telltales = Vec::from_iter(filed.iter().map(|it| self.largest_note(it)));
        let spent = network.spent_of(Vec::from_iter(telltales.iter().flatten().copied())).await?;
        let each = filed.into_iter().zip(telltales).map(|(filed, telltale)| {
            self.collect_sale(network, filed, telltale.is_some_and(|it| !spent.contains(&it)))
        });
        let mut sales = at_once(each).await?;
        let mut hidden = Vec::from_iter(sales.iter_mut().zip(&places));
        hidden.retain(|(sale, _)| sale.may_be_unswept);
        let keys = Vec::from_iter(hidden.iter().map(|(_, (tag, _))| swept_key(*tag)));
        for ((sale, _), used) in hidden.into_iter().zip(self.uses_of(network, &keys).await?) {
            sale.may_be_unswept = used == KeyUse::Free;
        }
        let mut sales = sales.into_iter();
        Ok(records.iter().map(|record| record.as_ref().and_then(|_| sales.next())).collect())
    }

    /// The operation in this wallet's history that sweeps the payment for `payee`.
    pub fn sweep_of(&self, payee: &Payee) -> Result<Option<u64>, Error> {
        Ok(self.store.taker(key_of(payee))?)
    }

    /// Files that the cheque for `payee` is swept. The ledger does not show that of one that [hides its root](crate::Tender::hides_root).
    pub async fn mark_swept(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        payee: &Payee,
    ) -> Result<(), Error> {
        self.mark_once(network, &swept_key(payee.tag()), "swept").await
    }

    /// The root that the `memo` of a cheque for `payee` gives.
    pub(crate) fn root_in(&self, payee: &Payee, memo: Memo) -> Option<Root> {
        let payer = Keys::of_address(payee).read_memo(memo)?.payee(payee.federation)?;
        (payer.salt == payee.salt)
            .then(|| Root::agreed(&self.keys.payee_key(payee.salt), &payer.key))
    }

    async fn read_sale(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (payee, record): (Payee, Record),
        memo: Option<Memo>,
    ) -> Result<Filed, Error> {
        if let Some((first, amount)) = memo.and_then(|it| self.keys.claim_in(it))
            && let Some(past) = self.claim_behind(network, (payee, &record), first).await?
        {
            let amount = amount.min(AMOUNT_MAX);
            let mut notes = fewest(amount, self.fee_of(record.keyset));
            notes.sort_unstable();
            let amount = match record.acceptance.payout {
                Some(payout) => Some(payout.amount),
                None => Some(amount).filter(|_| notes == past.record.denominations),
            };
            return Ok(Filed { payee, past, origin: Origin::Claim, amount });
        }
        let past = Past::payment(payee, payee.tag(), record);
        let root = match memo.and_then(|it| self.root_in(&payee, it)) {
            None => self.marked_root(network, payee, &past).await?,
            root => root,
        };
        Ok(Filed { payee, amount: Some(past.amount()?), past, origin: Origin::Cheque(root) })
    }

    /// A sweep takes all notes of a payment or none, so one tells.
    fn largest_note(&self, Filed { payee, past, origin, .. }: &Filed) -> Option<Serial> {
        let Record { inputs_digest: digest, keyset, ref denominations, .. } = past.record;
        let notes: Vec<Denomination> = denominations.clone();
        match origin {
            Origin::Claim => {
                self.keys.claimed(past.tag, digest, notes).last().map(OutputSecret::serial)
            }
            Origin::Cheque(root) => {
                Some((*root)?.locked(payee, digest, keyset, notes).last()?.serial())
            }
        }
    }

    async fn collect_sale(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        Filed { payee, past, origin, amount }: Filed,
        is_unspent: bool,
    ) -> Result<Sale, Error> {
        let is_cheque = matches!(origin, Origin::Cheque(_));
        let is_swept = matches!(origin, Origin::Cheque(Some(_))) && !is_unspent;
        let takings = match origin {
            Origin::Claim if is_unspent => {
                let paid = amount.unwrap_or(past.amount()?);
                Some(self.collect_claim(network, (&payee, paid), past).await?)
            }
            Origin::Cheque(Some(root)) if is_unspent => {
                match RebuiltLock::from_root(&self.federation, &past, payee, &root).await {
                    Some(lock) => {
                        let token = AnyToken::Locked(lock.collect(network).await?.0);
                        Some(Takings { key: key_of(&payee), token, fee: Amount::ZERO })
                    }
                    None => None,
                }
            }
            _ => None,
        };
        Ok(Sale { amount, may_be_unswept: is_cheque && !is_swept && takings.is_none(), takings })
    }
}

/// A tag has one payment, so it names what is swept.
pub(crate) fn key_of(payee: &Payee) -> Digest {
    let Tag(bytes) = payee.tag();
    Digest(bytes)
}

fn swept_key(Tag(bytes): Tag) -> String {
    format!("swept {:032x}", u128::from_le_bytes(std::array::from_fn(|at| bytes[at])))
}

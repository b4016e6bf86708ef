//! A receipt that is held against a guardian's ledger, in case that has lost some of its history.

use std::{
    io::{self, Read},
    iter,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Attestation, Federation, FederationId, LedgerKey, Link, Position, Receipt, RequestId, Summary,
    encode, hash,
};

/// With the longest receipt and summary, so many bytes of seatings fit a message between guardians.
const SEATINGS_BYTES_MAX: usize = 20 << 10;

/// A receipt, with what a ledger needs to look for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShownReceipt {
    /// The word of t guardians that the ledger holds a request.
    pub receipt: Receipt,
    /// That request. Records are filed by tag, and only this ties a tag to the receipt's id.
    pub summary: Option<Summary>,
    /// The links that have seated its signers, oldest first, for a ledger that has lost those too.
    pub seatings: Vec<Link>,
}

impl ShownReceipt {
    /// Where the request was accepted.
    pub fn position(&self) -> Position {
        self.receipt.fact.position
    }

    /// The same with the seatings among `links`, unless those are too long to be shown.
    pub fn with_seatings<'a>(self, links: impl Iterator<Item = &'a Link>) -> Option<Self> {
        let seatings = Vec::from_iter(links.filter(|it| it.amendment.seating().is_some()).cloned());
        (encode(&seatings).len() <= SEATINGS_BYTES_MAX).then_some(Self { seatings, ..self })
    }

    /// Whether t guardians signed the receipt, and any summary is of its request.
    ///
    /// Former guardians could sign as an earlier roster. So f+1 of the signers must still have their seats.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.signers(federation).is_some_and(|then| {
            let seats = self.receipt.attestations.iter().map(Attestation::guardian);
            let seated = seats.filter_map(|it| federation.find(&then.guardian(it)?.identity));
            federation.committee().includes_honest(seated.count())
        })
    }

    /// The same whoever has left since. It is only for a receipt that was verified in its time.
    pub fn was_signed(&self, federation: &Federation) -> bool {
        self.signers(federation).is_some()
    }

    fn signers(&self, federation: &Federation) -> Option<Federation> {
        let is_its_own = |summary: &Summary| summary.id(federation.id()) == self.receipt.fact.id;
        self.summary.as_ref().is_none_or(is_its_own).then_some(())?;
        federation.under_each_roster().find_map(|known| {
            let mut links = self.seatings.iter();
            let next = |then: &Federation| {
                let link = links.next().filter(|it| it.verify(then))?;
                // Former guardians can make up any number of seatings, so only a copy keeps the roster.
                then.clone().after_seating(link.amendment.seating()?)
            };
            iter::successors(Some(known), next).find(|then| self.receipt.verify(then))
        })
    }
}

/// The lowest bit of a byte says whether `summary` follows, and the next whether `seatings` do.
impl BorshSerialize for ShownReceipt {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let seatings = Some(&self.seatings).filter(|it| !it.is_empty());
        let flags = u8::from(self.summary.is_some()) | u8::from(seatings.is_some()) << 1;
        (&self.receipt, flags).serialize(writer)?;
        self.summary.iter().try_for_each(|it| it.serialize(writer))?;
        seatings.map_or(Ok(()), |it| it.serialize(writer))
    }
}

impl BorshDeserialize for ShownReceipt {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (receipt, flags) = <(Receipt, u8)>::deserialize_reader(reader)?;
        let summary = (flags & 1 == 1).then(|| Summary::deserialize_reader(reader)).transpose()?;
        let seatings = match flags >> 1 {
            0 => Some(Vec::new()),
            1 => {
                let links = Vec::deserialize_reader(&mut reader.take(SEATINGS_BYTES_MAX as u64))?;
                Some(links).filter(|it| !it.is_empty())
            }
            _ => None,
        };
        Ok(Self { receipt, summary, seatings: seatings.ok_or(io::ErrorKind::InvalidData)? })
    }
}

impl From<Receipt> for ShownReceipt {
    fn from(receipt: Receipt) -> Self {
        Self { receipt, summary: None, seatings: Vec::new() }
    }
}

impl RequestId {
    /// The id of the payout of fees at `position`, and where its record is filed. No request has either.
    pub fn of_fee_payout(mint: FederationId, position: Position) -> (Self, LedgerKey) {
        let id = hash("harbormint/1/fee-payout", &(mint, position));
        (Self(id.0), id.prefix())
    }

    /// The ledger also files a redemption by its id, which is all that the reserve knows of it.
    pub fn redemption_key(&self) -> LedgerKey {
        hash("harbormint/1/redeemed", self).prefix()
    }
}

//! How a request ended, with all that is needed to believe it.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::bls::{self, BlindedMessage, EncodedPoint};
use harbormint_protocol::{Certificate, Fact, Federation, FinalRefusal, Receipt, Summary};
use rand_core::CryptoRng;

/// The final answer to a request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// It is in the ledger.
    Issued(Issued),
    /// It never will be, and its notes that are not spent otherwise are free again.
    Refused(FinalRefusal),
}

/// What an accepted request is owed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Issued {
    /// Shows that the request is saved.
    pub receipt: Receipt,
    /// The mint's blind signature on each output, in order.
    pub signatures: Vec<EncodedPoint>,
}

impl Answer {
    /// Whether this is the true answer to the request that `summary` sums up.
    pub fn verify(
        &self,
        federation: &Federation,
        summary: &Summary,
        rng: &mut impl CryptoRng,
    ) -> bool {
        match self {
            Self::Issued(issued) => issued.verify(federation, summary, rng),
            Self::Refused(refusal) => {
                refusal.fact.id == summary.id(federation.id()) && is_current(refusal, federation)
            }
        }
    }
}

impl Issued {
    /// Whether the receipt is for the request that `summary` sums up, and every signature is good.
    pub fn verify(
        &self,
        federation: &Federation,
        summary: &Summary,
        rng: &mut impl CryptoRng,
    ) -> bool {
        self.receipt.fact.id == summary.id(federation.id())
            && self.receipt.fact.payout == summary.terms.payout
            && is_current(&self.receipt, federation)
            && self.signs(federation, summary, rng).unwrap_or(false)
    }

    fn signs(
        &self,
        federation: &Federation,
        summary: &Summary,
        rng: &mut impl CryptoRng,
    ) -> Option<bool> {
        let (keyset, outputs) = (federation.keyset(summary.terms.keyset)?, &summary.terms.outputs);
        let blinded = outputs.iter().map(|output| BlindedMessage::decode(&output.blinded));
        let blinded: Vec<_> = blinded.collect::<Option<_>>()?;
        let items: Vec<_> = (outputs.iter().zip(&blinded).zip(&self.signatures))
            .map(|((output, blinded), signature)| {
                (keyset.mint_key(output.denomination), blinded, signature)
            })
            .collect();
        Some(self.signatures.len() == outputs.len() && bls::all_valid_blind(&items, rng))
    }
}

/// Whether today's guardians have signed it, and not their disk images.
fn is_current(certificate: &Certificate<impl Fact>, federation: &Federation) -> bool {
    certificate.attestations.iter().all(|it| federation.is_current(&it.header.mark))
        && certificate.verify(federation)
}

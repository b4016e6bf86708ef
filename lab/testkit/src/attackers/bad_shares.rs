//! Returns shares that are valid points, and wrong.

use harbormint_crypto::bls::{BlindedMessage, Blinding, EncodedPoint};
use harbormint_protocol::{Header, Shares, Statement};

use super::rig::{Attacker, Cheat};

/// Lies about each request in one of these styles.
pub struct BadShares(pub &'static [Style]);

#[derive(Clone, Copy)]
pub enum Style {
    /// One share has the wrong sign.
    Negated,
    /// Two shares change places. Their sum is right, so a batch check without weights passes.
    Cancelling,
    /// One share is moved onto a second polynomial, which has the same secret and the same shares
    /// for the first t-2 guardians. Any two others that do this interpolate with those to the right
    /// signature, so only a check of the shares themselves sees it.
    Colluding,
}

impl Attacker for BadShares {
    fn answering(&mut self, cheat: &mut Cheat, _: &mut Header, said: &mut Vec<Statement>) {
        for statement in said {
            let (Statement::Shares(Shares { id, shares })
            | Statement::Divided(Shares { id, shares })) = statement
            else {
                continue;
            };
            let Some(last) = shares.len().checked_sub(1).filter(|_| cheat.strikes(*id)) else {
                continue;
            };
            match cheat.pick(*id, self.0) {
                Style::Cancelling if shares[0] != shares[last] => {
                    shares.swap(0, last);
                    cheat.lied("cancelling_pair");
                }
                Style::Colluding if let Some(moved) = collude(cheat, &id.0, &shares[last]) => {
                    shares[last] = moved;
                    cheat.lied("colluding_share");
                }
                _ => {
                    negate(&mut shares[last]);
                    cheat.lied("wrong_share");
                }
            }
        }
    }
}

/// Turns a point into another that is just as well formed.
pub(super) fn negate(point: &mut EncodedPoint) {
    const SIGN_BIT: u8 = 0x20;
    let mut compressed = point.compress();
    compressed.0[0] ^= SIGN_BIT;
    *point = compressed.decompress().unwrap_or(*point);
}

/// Adds `x·(x−1)·…·(x−(t−2))·H(id)` to the share at `x`, unless that is nothing.
fn collude(cheat: &Cheat, id: &[u8; 32], share: &EncodedPoint) -> Option<EncodedPoint> {
    let x = u128::from(cheat.me.0) + 1;
    let roots = 0..=cheat.federation.t() as u128 - 2;
    let factor: u128 = roots.map(|root| x.saturating_sub(root)).product();
    let mut scalar = [0; 64];
    scalar[48..].copy_from_slice(&factor.to_be_bytes());
    let error = (factor > 0).then(|| Blinding::from_seed(&scalar).blind(id))?;
    Some(BlindedMessage::sum([&BlindedMessage::decode(share)?, &error])?.encode())
}

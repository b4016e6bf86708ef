//! A guardian's secrets.

use std::collections::BTreeMap;

use harbormint_crypto::{
    bls::{self, SecretKey},
    ed25519::SigningKey,
};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::{
    Charter, Denomination, DenominationKeys, EpochRules, Federation, FederationError, Guardian,
    GuardianId, KeysetId, KeysetSpec, Newcomer, Note, NoteFee, OwnedNote, ReserveInfo, Seating,
    Serial, Site, Suite, decode, encode,
};

/// All that one guardian must keep secret, and all that its operator must back up.
pub struct GuardianKeys {
    /// Signs votes and statements.
    pub identity: SigningKey,
    /// For each keyset, a share of the key of 2^0, 2^1 and so on.
    pub shares: BTreeMap<KeysetId, Vec<SecretKey>>,
}

/// A federation whose keys were all made in one place, and so can be trusted with nothing.
///
/// Tests and benchmarks use it to make notes without asking. Real keys come from the ceremony.
pub struct Dealt {
    /// The public file.
    pub federation: Federation,
    /// Each guardian's secrets, in roster order.
    pub guardians: Vec<GuardianKeys>,
    /// The reserve's identity.
    pub reserve: SigningKey,
    /// The whole key of each denomination.
    pub mint_keys: Vec<SecretKey>,
}

type KeyFile = ([u8; 32], Vec<(KeysetId, Vec<[u8; 32]>)>);

impl GuardianKeys {
    /// The share that signs notes of this keyset and denomination.
    pub fn share(&self, keyset: KeysetId, denomination: Denomination) -> Option<&SecretKey> {
        self.shares.get(&keyset)?.get(usize::from(denomination.exponent()))
    }

    /// Whose keys these are, if every one of them matches the federation file.
    ///
    /// A guardian that signed with a damaged share would convict itself, so it asks this first.
    pub fn owner(&self, federation: &Federation) -> Option<GuardianId> {
        let Some(me) = federation.charter().find(&self.identity.public()) else {
            // A newcomer's shares are in the ledger.
            return federation.listing(&self.identity.public()).map(|(seat, _)| seat);
        };
        let matches = |spec: &KeysetSpec| {
            let public = spec.denominations.iter().map(|keys| keys.shares[me.index()]);
            let shares = self.shares.get(&spec.id());
            shares.is_some_and(|shares| shares.iter().map(|s| s.public().encode()).eq(public))
        };
        federation.keyset_specs().iter().all(matches).then_some(me)
    }

    /// The contents of a key file.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let bytes = |shares: &[SecretKey]| shares.iter().map(SecretKey::to_bytes).collect();
        let shares = self.shares.iter().map(|(id, shares)| (*id, bytes(shares))).collect();
        let mut file: KeyFile = (*self.identity.seed(), shares);
        let encoded = Zeroizing::new(encode(&file));
        wipe(&mut file);
        encoded
    }

    /// Reads the contents of a key file.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut file: KeyFile = decode(bytes).ok()?;
        let keyset = |(id, shares): &(KeysetId, Vec<[u8; 32]>)| {
            Some((*id, shares.iter().map(SecretKey::from_bytes).collect::<Option<_>>()?))
        };
        let shares: Option<_> = file.1.iter().map(keyset).collect();
        let identity = SigningKey::from_seed(file.0);
        wipe(&mut file);
        Some(Self { identity, shares: shares? })
    }
}

impl Dealt {
    /// Draws a newcomer that fits `seat`, at the addresses of its holder.
    pub fn newcomer(
        federation: &Federation,
        seat: GuardianId,
        rng: &mut impl CryptoRng,
    ) -> (SigningKey, Seating) {
        let leaver = &federation.guardians()[seat.index()];
        let line = |text: &str| text.parse().or("none".parse()).expect("that is a line");
        let site = Site {
            peer_address: line(&leaver.peer_address),
            client_address: line(&leaver.client_address),
            url: line(&leaver.url),
        };
        loop {
            let key = SigningKey::random(rng);
            let (name, identity) = (line("newcomer"), key.public());
            let seating = Seating::Replace(seat, Newcomer { name, identity, site: site.clone() });
            if federation.could_seat(&seating) {
                return (key, seating);
            }
        }
    }

    /// Deals the keys of `n` guardians. `describe` fills in addresses and adjusts the rules.
    pub fn new(
        n: usize,
        rng: &mut impl CryptoRng,
        describe: impl FnOnce(&mut Charter),
    ) -> Result<Self, FederationError> {
        let reserve = SigningKey::random(rng);
        let mut identities: Vec<_> = (0..n).map(|_| SigningKey::random(rng)).collect();
        identities.sort_by_key(SigningKey::public);
        let guardian = |(number, key): (usize, &SigningKey)| Guardian {
            name: format!("guardian-{number}"),
            identity: key.public(),
            peer_address: String::new(),
            client_address: String::new(),
            url: String::new(),
        };
        let mut charter = Charter {
            name: "dealt".into(),
            guardians: identities.iter().enumerate().map(guardian).collect(),
            reserve: ReserveInfo { identity: reserve.public(), url: String::new() },
            epochs: EpochRules::default(),
            note_fee: NoteFee::default(),
            unit: None,
        };
        describe(&mut charter);
        charter.check()?;

        let keys = |identity| GuardianKeys { identity, shares: BTreeMap::new() };
        let mut guardians = Vec::from_iter(identities.into_iter().map(keys));
        let (spec, mint_keys) = deal_keyset(&mut guardians, charter.t(), rng);
        Ok(Self {
            federation: Federation::new(charter, vec![spec])?,
            guardians,
            reserve,
            mint_keys,
        })
    }

    /// Deals a further keyset into the file. Returns the one that was active, with its whole keys.
    pub fn add_keyset(
        &mut self,
        rng: &mut impl CryptoRng,
    ) -> Result<(KeysetId, Vec<SecretKey>), FederationError> {
        let before = self.federation.active_keyset().id();
        let (spec, mint_keys) = deal_keyset(&mut self.guardians, self.federation.t(), rng);
        let specs = [self.federation.keyset_specs(), &[spec]].concat();
        self.federation = Federation::new(self.federation.charter().clone(), specs)?;
        Ok((before, std::mem::replace(&mut self.mint_keys, mint_keys)))
    }

    /// Makes a valid note for `key` out of nothing.
    pub fn mint(&self, denomination: Denomination, key: SigningKey) -> OwnedNote {
        let serial = Serial::of(&key);
        let signature =
            self.mint_keys[usize::from(denomination.exponent())].sign_message(&serial.0);
        let keyset = self.federation.active_keyset().id();
        OwnedNote { note: Note { keyset, denomination, serial, signature }, key }
    }
}

fn deal_keyset(
    guardians: &mut [GuardianKeys],
    t: usize,
    rng: &mut impl CryptoRng,
) -> (KeysetSpec, Vec<SecretKey>) {
    let mut spec = KeysetSpec { suite: Suite::Bls12381G1, denominations: Vec::new() };
    let mut mint_keys = Vec::new();
    let mut held: Vec<Vec<SecretKey>> = guardians.iter().map(|_| Vec::new()).collect();
    for _ in Denomination::all() {
        let (whole, shares) = bls::deal(guardians.len(), t, rng);
        spec.denominations.push(DenominationKeys {
            mint: whole.public().encode(),
            shares: shares.iter().map(|share| share.public().encode()).collect(),
        });
        mint_keys.push(whole);
        held.iter_mut().zip(shares).for_each(|(held, share)| held.push(share));
    }
    let id = spec.id();
    guardians.iter_mut().zip(held).for_each(|(keys, held)| _ = keys.shares.insert(id, held));
    (spec, mint_keys)
}

fn wipe((identity, keysets): &mut KeyFile) {
    use zeroize::Zeroize;
    identity.zeroize();
    keysets.iter_mut().for_each(|(_, shares)| shares.zeroize());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_secret_is_left_in_a_wiped_key_file() {
        let mut file = ([1; 32], vec![(KeysetId([2; 8]), vec![[3; 32]])]);
        wipe(&mut file);
        assert_eq!(file, ([0; 32], vec![(KeysetId([2; 8]), Vec::new())]));
    }
}

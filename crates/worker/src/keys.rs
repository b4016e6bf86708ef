//! All that a worker needs to know.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_crypto::bls::SecretKey;
use harbormint_protocol::{Denomination, Federation, KeysetId, ShareForm};

/// For each keyset, a share of the key of 2^0, 2^1 and so on.
type KeyShares = BTreeMap<KeysetId, Vec<SecretKey>>;

/// The mint's public keys and one guardian's shares. It lacks the identity key, so it cannot vote.
pub struct Keys {
    /// What entries are verified against.
    pub(crate) federation: Arc<Federation>,
    pub(crate) shares: KeyShares,
    divided: KeyShares,
}

impl Keys {
    /// It takes a few milliseconds for each keyset.
    pub fn new(federation: Arc<Federation>, shares: KeyShares) -> Self {
        let divisor = ShareForm::Divided.divisor(federation.n());
        let divide = |keys: &[SecretKey]| keys.iter().map(|key| key.divided(divisor)).collect();
        let divided = shares.iter().map(|(keyset, keys)| (*keyset, divide(keys))).collect();
        Self { federation, shares, divided }
    }

    pub(crate) fn share(
        &self,
        form: ShareForm,
        keyset: KeysetId,
        denomination: Denomination,
    ) -> Option<&SecretKey> {
        let shares = match form {
            ShareForm::Plain => &self.shares,
            ShareForm::Divided => &self.divided,
        };
        shares.get(&keyset)?.get(usize::from(denomination.exponent()))
    }
}

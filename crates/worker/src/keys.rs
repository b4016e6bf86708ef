//! All that a worker needs to know.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_crypto::bls::SecretKey;
use harbormint_protocol::{Denomination, Federation, KeysetId};

/// The mint's public keys and one guardian's shares. It lacks the identity key, so it cannot vote.
pub struct Keys {
    /// What entries are verified against.
    pub federation: Arc<Federation>,
    /// For each keyset, a share of the key of 2^0, 2^1 and so on.
    pub shares: BTreeMap<KeysetId, Vec<SecretKey>>,
}

impl Keys {
    pub(crate) fn share(&self, keyset: KeysetId, denomination: Denomination) -> Option<&SecretKey> {
        self.shares.get(&keyset)?.get(usize::from(denomination.exponent()))
    }
}

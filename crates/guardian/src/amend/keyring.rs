//! The key shares that a guardian holds: those of its key file, and those that the ledger has for it.

use std::{collections::BTreeMap, sync::Arc};

use commonware_utils::sync::Mutex;
use harbormint_ceremony::rotation::{self, Repair};
use harbormint_crypto::{bls::SecretKey, ed25519::SigningKey};
use harbormint_ledger::{Amendments, Sharing};
use harbormint_protocol::{Denomination, Federation, GuardianId, GuardianKeys, KeysetId};
use harbormint_worker::Keys;

/// It keeps the later shares in memory only, so the first key file stays the whole backup.
pub(crate) struct Keyring {
    pub federation: Arc<Federation>,
    me: GuardianId,
    keys: Arc<GuardianKeys>,
    shares: Mutex<BTreeMap<KeysetId, Vec<SecretKey>>>,
}

impl Keyring {
    pub fn new(federation: Arc<Federation>, me: GuardianId, keys: Arc<GuardianKeys>) -> Self {
        Self { shares: Mutex::new(keys.shares.clone()), federation, me, keys }
    }

    pub fn owner(&self) -> (GuardianId, &SigningKey) {
        (self.me, &self.keys.identity)
    }

    pub fn holds(&self, keyset: KeysetId) -> bool {
        self.shares.lock().contains_key(&keyset)
    }

    pub fn shares(&self, keyset: KeysetId) -> Option<Vec<SecretKey>> {
        self.shares.lock().get(&keyset).cloned()
    }

    /// Follows the ledger's chain. Returns the workers' new keys, if it has gained any shares.
    ///
    /// It must run before the next block is applied, which may have requests in a new keyset.
    pub fn follow(&self, amendments: &Amendments) -> Option<Keys> {
        self.federation.follow(&amendments.chain.0);
        let mut shares = self.shares.lock();
        let lacking = amendments.rotations.sharings.iter().filter(|it| !shares.contains_key(it.0));
        let gained =
            Vec::from_iter(lacking.filter_map(|(id, it)| Some((*id, self.open(*id, it)?))));
        (!gained.is_empty()).then(|| {
            gained
                .iter()
                .for_each(|(keyset, _)| tracing::info!(%keyset, "signing in a later keyset"));
            shares.extend(gained);
            Keys::new(self.federation.clone(), shares.clone())
        })
    }

    /// A guardian that signed with a false share would convict itself, so each is checked.
    fn open(&self, id: KeysetId, sharing: &Sharing) -> Option<Vec<SecretKey>> {
        let (federation, asker) = (&*self.federation, self.me);
        let keyset = federation.keyset(id)?;
        let are_true = |shares: &Vec<SecretKey>| {
            Denomination::all()
                .zip(shares)
                .all(|(d, it)| it.public() == *keyset.share_key(d, asker))
        };
        rotation::open(&sharing.dealings, self.owner()).filter(are_true).or_else(|| {
            let asked = sharing.repairs.get(&asker)?;
            let repair = Repair { federation, keyset: id, asker, helpers: &asked.helpers };
            let piece_of = |helper| asked.pieces.get(&helper).map(Arc::as_ref);
            repair.join(&self.keys.identity, piece_of).filter(are_true)
        })
    }
}

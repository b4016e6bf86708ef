//! The key shares that a guardian holds: those of its key file, and those that the ledger has for it.

use std::{collections::BTreeMap, sync::Arc};

use commonware_utils::sync::Mutex;
use harbormint_ceremony::rotation::{self, Repair};
use harbormint_crypto::{bls::SecretKey, ed25519::SigningKey};
use harbormint_ledger::{Amendments, Sharing};
use harbormint_protocol::{Federation, GuardianId, GuardianKeys, KeysetId};
use harbormint_worker::Keys;

use super::inherit;

/// It keeps the later shares in memory only, so the first key file stays the whole backup.
pub(crate) struct Keyring {
    pub federation: Arc<Federation>,
    me: GuardianId,
    keys: Arc<GuardianKeys>,
    shares: Mutex<BTreeMap<KeysetId, Vec<SecretKey>>>,
}

impl Keyring {
    pub fn new(federation: Arc<Federation>, me: GuardianId, keys: Arc<GuardianKeys>) -> Self {
        // A founder's key file has its shares among as many guardians as there were then.
        let shares = if federation.has_resized() { [].into() } else { keys.shares.clone() };
        Self { shares: Mutex::new(shares), federation, me, keys }
    }

    /// What the workers sign with.
    pub fn keys(&self) -> Keys {
        Keys::new(self.federation.clone(), self.shares.lock().clone())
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
        let before = shares.len();
        if let Some(replacement) =
            amendments.replacements.done.get(&self.me).filter(|_| before == 0)
        {
            let inherited = inherit(&self.federation, replacement, &self.keys.identity);
            let inherited = inherited.into_iter().flatten();
            // A ledger that is behind may have those of a roster of another size.
            shares
                .extend(inherited.filter(|(id, it)| self.federation.are_shares(*id, self.me, it)));
        }
        for (keyset, sharing) in &amendments.rotations.sharings {
            if !shares.contains_key(keyset)
                && let Some(opened) = self.open(*keyset, sharing)
            {
                tracing::info!(%keyset, "signing in a later keyset");
                shares.insert(*keyset, opened);
            }
        }
        (shares.len() > before).then(|| Keys::new(self.federation.clone(), shares.clone()))
    }

    fn open(&self, id: KeysetId, sharing: &Sharing) -> Option<Vec<SecretKey>> {
        let (federation, asker) = (&*self.federation, self.me);
        let are_true = |shares: &[SecretKey]| federation.are_shares(id, asker, shares);
        rotation::open(&sharing.dealings, self.owner(), are_true).or_else(|| {
            let asked = sharing.repairs.get(&asker)?;
            let (federation, recipient) =
                (&federation.under_roster(asked.roster)?, self.keys.identity.public());
            let repair =
                Repair { federation, keyset: id, asker, recipient, helpers: &asked.helpers };
            let piece_of = |helper| asked.pieces.get(&helper).map(Arc::as_ref);
            repair.join(&self.keys.identity, piece_of).filter(|it| are_true(it))
        })
    }
}

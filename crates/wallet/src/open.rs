//! Making a wallet in a folder, and opening it.

use std::{path::Path, sync::Arc};

use harbormint_protocol::Federation;

use crate::{
    Error, Host, Seed, Wallet,
    operations::counters::Counters,
    store::{Membership, Store},
};

impl Wallet {
    /// Makes a wallet in `folder`, from a `seed` that is new. Old words go to [`Self::recall`].
    ///
    /// If this mint's wallet is there already, it keeps its own seed and takes the new addresses.
    pub fn join(
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
    ) -> Result<Self, Error> {
        Host::default().join(folder, federation, gateways, seed)
    }

    /// [`Self::join`] for words that may have been used before. Call [`Self::restore`] next.
    pub fn recall(
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
    ) -> Result<Self, Error> {
        Host::default().recall(folder, federation, gateways, seed)
    }

    /// Opens the wallet in `folder`.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        Host::default().open(folder)
    }

    /// Whether `folder` has a wallet. A command that was killed as it made one may have left none.
    pub fn exists(folder: &Path) -> bool {
        !matches!(Self::open(folder), Err(Error::NoWallet(_)))
    }
}

impl Host {
    /// [`Wallet::join`] on this host.
    pub fn join(
        &self,
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
    ) -> Result<Wallet, Error> {
        self.join_at(folder, federation, gateways, seed, Counters::default())
    }

    /// [`Wallet::recall`] on this host.
    pub fn recall(
        &self,
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
    ) -> Result<Wallet, Error> {
        let start = Counters::draw(self, &[].into());
        let wallet = self.join_at(folder, federation, gateways, seed, start)?;
        match wallet.confirm_backup(seed) {
            Err(Error::Words(_)) => Err(Error::OtherWords(folder.into())),
            confirmed => confirmed.map(|()| wallet),
        }
    }

    /// [`Wallet::open`] on this host.
    pub fn open(&self, folder: &Path) -> Result<Wallet, Error> {
        if !Store::exists(folder) {
            return Err(Error::NoWallet(folder.into()));
        }
        load(Store::open(self, folder)?, folder)
    }

    /// A new wallet begins with the counters `start`.
    fn join_at(
        &self,
        folder: &Path,
        federation: &Federation,
        gateways: &[String],
        seed: &Seed,
        start: Counters,
    ) -> Result<Wallet, Error> {
        let store = Store::open(self, folder)?;
        store.transact(|| {
            // The id leaves out later keysets, and an invite must not bring in keys of its own.
            let is_same = |old: &Federation| {
                old.id() == federation.id() && old.keyset_specs() == federation.keyset_specs()
            };
            match store.membership()? {
                None => {
                    store.found(seed)?;
                    store.count_anew(start)?;
                }
                Some(old) if is_same(&old.federation) => {}
                Some(_) => return Err(Error::OtherWallet(folder.into())),
            }
            Ok(store.set_mint(federation, gateways)?)
        })?;
        load(store, folder)
    }
}

fn load(store: Store, folder: &Path) -> Result<Wallet, Error> {
    let Membership { seed, federation, gateways } =
        store.membership()?.ok_or_else(|| Error::NoWallet(folder.into()))?;
    let keys = seed.keys(federation.id());
    federation.resume(&store.amendments()?);
    let wallet = Wallet {
        store,
        federation: Arc::new(federation),
        keys,
        seed,
        invite_gateways: gateways,
        spending: Default::default(),
        finishing: Default::default(),
        pages: Default::default(),
        to_show: None,
    };
    wallet.hold_furthest_receipt();
    Ok(wallet)
}

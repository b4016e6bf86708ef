//! Keeps a guardian with an old or empty disk from signing two units for one round (promise 8).
//!
//! At boot it asks its peers for the newest units that they hold from it. If its disk has them all,
//! it signs at once. If not, it follows without signing until a session that it cannot have begun.
//!
//! # Why the wait is long enough
//!
//! The lane's name has a nonce drawn at this boot. No earlier boot saw the order reach a block with
//! that name in it. A guardian starts a session only when the order has reached a fixed round of
//! the one before. So no earlier boot ran a session beyond the newest that may run at that block.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::sequence::U64;
use tracing::{info, warn};

use super::{library::Unit, tally::Tally, wire::Start};
use crate::{Error, Role, Runtime, limits::quorum, network::Federation, simplex, wire::encode};

const PARTITION: &str = "ordering-sessions";
const KEY: U64 = U64::new(0);

pub(super) struct Standing<E: Runtime> {
    store: Option<Store<E>>,
    mark: Mark,
    probe: Option<Probe>,
    fresh: Option<Fresh>,
}

type Store<E> = Metadata<E, U64, Vec<u8>>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Mark {
    /// The oldest session that we run. We never sign in an earlier one again.
    base: Option<Start>,
    /// The disk has every unit that we signed in this session and later. `None` while recovering.
    intact_from: Option<u64>,
}

struct Probe {
    nonce: u64,
    /// For each session on the disk, the last round that we signed.
    remembered: BTreeMap<u64, u16>,
    answered: Vec<u8>,
    forgot: bool,
    /// When we stop waiting for the peers beyond a quorum.
    deadline: Option<SystemTime>,
}

/// A block that was made after this boot began, and the first session that is safe by it.
#[derive(Clone, Copy)]
struct Fresh {
    height: u64,
    session: u64,
}

impl<E: Runtime> Standing<E> {
    pub async fn open(mut context: E, remembered: BTreeMap<u64, u16>) -> Result<Self, Error> {
        let store = match open_store(context.child("mark")).await {
            Err(Error::Damaged(what)) => {
                warn!("{what} is damaged");
                context.remove(PARTITION, None).await.map_err(Error::disk)?;
                open_store(context.child("new_mark")).await?
            }
            store => store?,
        };
        let found = store.get(&KEY).and_then(|bytes| borsh::from_slice(bytes).ok());
        let is_new = simplex::is_marked_new(context.child("new")).await?;
        let mark = found.unwrap_or(Mark { base: None, intact_from: is_new.then_some(0) });
        let probe = mark.intact_from.map(|_| Probe {
            nonce: context.next_u64(),
            remembered,
            answered: Vec::new(),
            forgot: false,
            deadline: None,
        });
        let mut standing = Self { store: Some(store), mark, probe, fresh: None };
        match standing.probe {
            Some(_) => standing.write().await?,
            None => standing.distrust().await?,
        }
        // A folder is new only once.
        simplex::unmark(&context).await?;
        Ok(standing)
    }

    /// Persisted, because the peer that showed us the loss may be gone at the next boot.
    pub async fn distrust(&mut self) -> Result<(), Error> {
        warn!("this disk is empty or old: following without signing until it has caught up");
        (self.probe, self.mark.intact_from) = (None, None);
        self.write().await
    }

    pub fn base(&self) -> Option<&Start> {
        self.mark.base.as_ref()
    }

    /// Only after this may the units of earlier sessions be deleted.
    pub async fn set_base(&mut self, base: Start) -> Result<(), Error> {
        self.mark.base = Some(base);
        self.write().await
    }

    /// Whether this folder is as the ceremony left it.
    pub fn is_new(&self) -> bool {
        self.mark.base.is_none() && self.mark.intact_from.is_some()
    }

    /// Our role in `session`.
    pub fn role(&self, session: u64) -> Role {
        match self.mark.intact_from {
            _ if self.probe.is_some() => Role::Probing,
            Some(first) if first <= session => Role::Voting,
            _ => Role::Recovering,
        }
    }

    /// Whether we wait to see our lane's name in a block.
    pub fn seeks_fresh(&self) -> bool {
        self.mark.intact_from.is_none() && self.fresh.is_none()
    }

    /// The nonce to probe `peer` with, if we still wait for its answer.
    pub fn probe_for(&self, peer: u8) -> Option<u64> {
        self.probe.as_ref().filter(|it| !it.answered.contains(&peer)).map(|it| it.nonce)
    }

    /// Takes a peer's answer to our probe, believing only what bears our own signature.
    pub fn answered(&mut self, all: &Federation, (peer, nonce): (u8, u64), units: Vec<Vec<u8>>) {
        let is_awaited = self.probe_for(peer) == Some(nonce);
        let Some(probe) = self.probe.as_mut().filter(|_| is_awaited) else { return };
        probe.answered.push(peer);
        let first = self.mark.intact_from.max(self.mark.base.as_ref().map(|base| base.session));
        probe.forgot |= units.into_iter().filter_map(|it| Unit::parse(it.into())).any(|unit| {
            unit.creator == all.me
                && Some(unit.session) >= first
                && Some(&unit.round) > probe.remembered.get(&unit.session)
                && unit.is_authentic(all)
        });
    }

    /// Ends the probe if it can be ended. Once a quorum has answered, the rest get `grace`.
    pub async fn conclude_probe(
        &mut self,
        guardians: usize,
        grace: Duration,
        now: SystemTime,
    ) -> Result<(), Error> {
        let Some(probe) = &mut self.probe else { return Ok(()) };
        if probe.forgot {
            return self.distrust().await;
        }
        let heard = probe.answered.len() + 1;
        if heard == guardians
            || (heard >= quorum(guardians) && now >= *probe.deadline.get_or_insert(now + grace))
        {
            self.probe = None;
        }
        Ok(())
    }

    /// Notes that the last block of `tally` has our lane's name in it.
    pub fn found_fresh(&mut self, tally: &Tally) {
        let (height, session) = (tally.anchor().height, tally.newest_session() + 1);
        self.fresh = Some(Fresh { height, session });
    }

    /// Ends the recovery once the guardian has every block that it can have known before.
    pub async fn conclude_recovery(&mut self, delivered_height: u64) -> Result<(), Error> {
        let Some(fresh) = self.fresh.take_if(|it| it.height <= delivered_height) else {
            return Ok(());
        };
        info!(from_session = fresh.session, "recovered: signing again");
        self.mark.intact_from = Some(fresh.session);
        self.write().await
    }

    async fn write(&mut self) -> Result<(), Error> {
        let store = self.store.take().ok_or(Error::Stopped)?;
        self.store = Some(store.put_sync(KEY, encode(&self.mark)).await.map_err(Error::disk)?);
        Ok(())
    }
}

async fn open_store<E: Runtime>(context: E) -> Result<Store<E>, Error> {
    let partition = PARTITION.into();
    let config = metadata::Config { partition, codec_config: ((0..=1 << 16).into(), ()) };
    let what = "the record of the sessions that this disk may sign in";
    Metadata::init(context, config).await.map_err(|cause| match cause {
        metadata::Error::Runtime(cause) => Error::reading(what, cause),
        metadata::Error::Corruption(cause) => Error::damaged(what, cause),
    })
}

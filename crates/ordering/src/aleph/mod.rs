//! Agreement by AlephBFT, which has no leader and no timeouts. It is Simplex's rival.
//!
//! In each *round* every guardian signs a *unit* that builds on a quorum of the round before, and
//! the library puts the units in one order. A unit says which batches its creator has stored, and
//! `tally` makes blocks of that. The library forgets nothing, so it runs in short *sessions*.
//!
//! The library has its own timers and randomness, so this engine cannot run in the simulator.

mod backup;
mod driver;
mod library;
mod limits;
mod session;
mod sessions;
mod standing;
mod tally;
mod wire;

use std::{collections::BTreeMap, sync::Arc, time::SystemTime};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Sender};
use tokio::sync::{mpsc, watch};
use tracing::warn;

use crate::{
    Channels, Config, Error, Events, Handle, Role, Runtime, Status, Validator,
    handle::Wishes,
    limits::{EVENTS_MAX, MAILBOX_MESSAGES_MAX},
    log::Log,
    metrics::Metrics,
    network::{Federation, Inbox, Outbox},
    replica::{Replica, recall},
};
use driver::{Driver, Inputs};
use library::Unit;
use sessions::Sessions;
use standing::Standing;
use wire::{Message, Outlet};

/// Like [`start`](crate::start), with AlephBFT. A federation keeps to one engine for its whole life.
///
/// The leader timeout is then only how long a peer may take to answer, and the block gap is unused.
pub async fn start_aleph<E, V, S, R>(
    mut context: E,
    config: Config,
    validator: V,
    channels: Channels<S, R>,
) -> Result<(Handle<V::Checked>, Events<V::Checked>), Error>
where
    E: Runtime,
    V: Validator,
    S: Sender<PublicKey = PublicKey>,
    R: Receiver<PublicKey = PublicKey>,
{
    let me = config.check()?;
    let Config { namespace, timing, .. } = config;
    let federation = Arc::new(Federation { namespace, roster: config.roster.clone(), me });
    let metrics = Arc::new(Metrics::new(&context, federation.size()));
    let [votes, certificates, units, bulk, control] = channels;

    let (remembered, newest) = read_units(&context, &federation).await?;
    let mut standing = Standing::open(context.child("standing"), remembered).await?;
    let base = standing.base().cloned();
    for session in backup::sessions(&context).await? {
        if base.as_ref().is_none_or(|base| session < base.session) {
            backup::remove(&context, session).await?;
        }
    }
    let recalled = match recall(context.child("log")).await {
        Err(Error::Damaged(what)) => {
            warn!("{what} is damaged");
            standing.distrust().await?;
            Log::discard(&context).await?;
            recall(context.child("new_log")).await?
        }
        recalled => recalled?,
    };
    let outbox = Outbox { federation: federation.clone(), bulk: bulk.0, control: control.0 };
    let (events, queue) = mpsc::channel(EVENTS_MAX);
    let (mut replica, tasks) =
        Replica::open(&mut context, recalled, &config, validator, outbox, metrics.clone(), events)
            .await?;
    replica.keep_recalled();
    let inbox = Inbox::start(&context, &federation, &metrics, bulk.1, control.1);
    let (decoded, messages) = mpsc::channel(MAILBOX_MESSAGES_MAX);
    let known = federation.clone();
    context.child("units").spawn(move |_| decode(units.1, known, decoded));

    let (call, calls) = mpsc::unbounded_channel();
    let outlet = Outlet { federation: federation.clone(), sender: units.0 };
    let sessions =
        Sessions::new(context.child("aleph"), (config.signer, timing), outlet, call, newest);
    let height = config.anchor.height;
    let (status, shown) = watch::channel(Status {
        role: Role::Probing,
        leader: None,
        delivered_height: height,
        finalized_height: height,
        needs_jump: false,
        kept: replica.kept(),
    });
    let (hearing, heard) = watch::channel(Vec::new());
    let mut driver = Driver {
        federation,
        timing,
        status,
        heard: hearing,
        replica,
        sessions,
        standing,
        origin: config.anchor,
        announced: None,
        last_tick: SystemTime::UNIX_EPOCH,
        last_beat: SystemTime::UNIX_EPOCH,
        last_report: SystemTime::UNIX_EPOCH,
        last_stow: SystemTime::UNIX_EPOCH,
        may_stow: false,
    };
    if let Some(base) = base {
        driver.rebase(&base);
    }
    driver.publish();

    let (appends, appended) = mpsc::channel(1);
    let (wishes, wished) = watch::channel(Wishes::default());
    let (fail, failure) = watch::channel(Error::Stopped);
    let tasks = tasks.into_iter().collect();
    let mut inputs = Inputs { tasks, calls, messages, inbox, appends: appended, wishes: wished };
    // Every other task descends from `context`, and so ends with this one.
    context.spawn(move |context| async move {
        let _unused = (votes, certificates);
        fail.send_replace(driver.run(context, &mut inputs).await);
    });
    Ok((Handle { appends, wishes, status: shown, heard }, Events { queue, failure }))
}

/// The last round that we signed in each session on the disk, and each guardian's newest unit.
async fn read_units(
    context: &impl Runtime,
    federation: &Federation,
) -> Result<(BTreeMap<u64, u16>, Vec<Option<Unit>>), Error> {
    let (mut ours, mut newest) = (BTreeMap::new(), vec![None; federation.size()]);
    for session in backup::sessions(context).await? {
        for unit in backup::File::open(context, session).await?.units {
            if unit.creator == federation.me {
                ours.insert(session, unit.round);
            }
            if let Some(newest) = newest.get_mut(usize::from(unit.creator)) {
                *newest = Some(unit);
            }
        }
    }
    Ok((ours, newest))
}

async fn decode(
    mut channel: impl Receiver<PublicKey = PublicKey>,
    federation: Arc<Federation>,
    out: mpsc::Sender<(u8, Message)>,
) {
    while let Ok((key, bytes)) = channel.recv().await {
        if let Some(message) = federation.peer(&key).zip(borsh::from_slice(bytes.as_ref()).ok()) {
            drop(out.send(message).await);
        }
    }
}

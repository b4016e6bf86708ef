//! Strangers: clients with no keys and no notes, who ask guardians dear questions on thousands of
//! sessions, as fast as they are let.
//!
//! They cost their own machine little. The frames are encoded beforehand, replies are never
//! verified, and a few threads serve all sessions.

mod frames;
mod session;
mod socket;

use std::{
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use commonware_runtime::Supervisor;
use commonware_utils::sync::Mutex;
use harbormint_protocol::{Federation, GuardianId};
use harbormint_runtime::{self as runtime, without_disk};
use harbormint_transport::descriptors_max;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
    task::JoinSet,
};

use self::session::Stranger;
use super::{
    Machine, Packets, Part, Setup,
    limits::{DESCRIPTORS_SPARED, FLOOD_RAMP, FLOOD_SESSIONS, STRANGER_THREADS_SHARED, STRANGERS},
    links::Site,
    prepare::Known,
    progress::say,
    results::Traffic,
    workload::{Fault, FaultKind},
};

/// The strangers of one machine. Their threads end when this is dropped.
pub struct Strangers {
    numbers: Vec<u8>,
    packets: Option<Packets>,
    federation: Arc<Federation>,
    reads: Arc<[Bytes]>,
    collects: Arc<[Bytes]>,
    /// A permit for each socket that the process can spare.
    sockets: Arc<Semaphore>,
    context: runtime::Context,
    threads: Handle,
    _running: oneshot::Sender<()>,
}

/// One flood that is under way.
pub struct Flood {
    sessions: JoinSet<()>,
    traffic: Arc<Mutex<Traffic>>,
}

impl Strangers {
    /// Prepares the frames, and opens no session yet.
    pub fn start(setup: &Setup, machine: &Machine, federation: &Federation) -> Result<Self> {
        let Machine { parts, packets, real_network, .. } = machine;
        let numbers: Vec<_> = parts.iter().filter_map(Part::strangers).collect();
        let cores = thread::available_parallelism()?.get();
        let is_alone = numbers.len() == parts.len();
        let threads = if is_alone { cores } else { STRANGER_THREADS_SHARED.min(cores) };
        let ((sender, started), (_running, stopped)) = (mpsc::sync_channel(1), oneshot::channel());
        let serve = move || {
            without_disk(threads, async |context| {
                _ = sender.send((context, Handle::current()));
                _ = stopped.await;
            })
        };
        let thread = thread::Builder::new().name("strangers".into());
        Site::DirectClients.run(packets.as_ref(), || Ok(thread.spawn(serve)?))?;
        let (context, threads) = started.recv().context("the strangers did not start")?;

        // A proxy in front of a guardian takes two more descriptors for each session.
        let is_proxied = packets.is_none() && setup.workload.slows_clients(*real_network);
        let each = if is_proxied && !is_alone { 3 } else { 1 };
        let sockets = descriptors_max().saturating_sub(DESCRIPTORS_SPARED) / each;
        let known = Known::new(setup, federation);
        Ok(Self {
            numbers,
            packets: packets.clone(),
            federation: Arc::new(federation.clone()),
            reads: frames::reads(setup.seed, &known, federation).into(),
            collects: frames::collects(&known).into(),
            sockets: Arc::new(Semaphore::new(sockets)),
            context,
            threads,
            _running,
        })
    }

    /// Opens this machine's part of the sessions to each of `guardians`.
    pub fn flood(&self, fault: &Fault, guardians: &[GuardianId]) -> Flood {
        let frames = if fault.kind == FaultKind::FloodReads { &self.reads } else { &self.collects };
        let mut flood = Flood { sessions: JoinSet::new(), traffic: Arc::default() };
        let (count, room) =
            ((FLOOD_SESSIONS as f64 * fault.share).ceil() as u32, self.sockets.available_permits());
        for session in 0..count {
            let number = (session % u32::from(STRANGERS)) as u8;
            for &guardian in guardians.iter().filter(|_| self.numbers.contains(&number)) {
                let stranger = Stranger {
                    number,
                    source: self
                        .packets
                        .as_ref()
                        .map(|it| it.address(Site::DirectClients, 1 + number)),
                    guardian,
                    pipelines: (session / u32::from(STRANGERS)).is_multiple_of(2),
                    federation: self.federation.clone(),
                    frames: frames.clone(),
                    sockets: self.sockets.clone(),
                    traffic: flood.traffic.clone(),
                };
                let run =
                    stranger.run(self.context.child("stranger"), FLOOD_RAMP * session / count);
                flood.sessions.spawn_on(run, &self.threads);
            }
        }
        if flood.sessions.len() > room {
            say(format_args!("the limit on open files leaves room for only {room} more strangers"));
        }
        flood
    }
}

impl Flood {
    /// Closes its sessions.
    pub fn end(self) -> Traffic {
        *self.traffic.lock()
    }
}

//! One stranger, who keeps one session to one guardian as busy as it can.

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use commonware_runtime::Supervisor;
use commonware_utils::sync::Mutex;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Federation, GuardianId, Reply, Statement, decode, limits::FRAME_BYTES_MAX,
};
use harbormint_runtime::Context;
use harbormint_transport::{
    keys,
    session::{self, Receiver, Sender},
};
use tokio::{
    sync::{Notify, Semaphore},
    task::yield_now,
    time::{sleep, timeout},
};

use super::socket::{self, Reader, Writer};
use crate::bench::{
    descriptors,
    limits::{DESCRIPTORS_SPARED, FLOOD_PATIENCE, FLOOD_REDIAL},
    results::Traffic,
};

pub struct Stranger {
    /// The number of its part, which picks its address.
    pub number: u8,
    /// Its address on a network of real packets.
    pub source: Option<Ipv4Addr>,
    pub guardian: GuardianId,
    /// Whether it sends without waiting for replies. Those that wait look like any wallet, and so
    /// get past a guardian that only throws out the greedy.
    pub pipelines: bool,
    pub federation: Arc<Federation>,
    pub frames: Arc<[Bytes]>,
    pub sockets: Arc<Semaphore>,
    pub traffic: Arc<Mutex<Traffic>>,
}

impl Stranger {
    /// Begins after `delay`, and comes back whenever it is thrown out. It never ends by itself.
    pub async fn run(self, context: Context, delay: Duration) {
        sleep(delay).await;
        let _socket = self.sockets.acquire().await;
        loop {
            if descriptors::leaves(DESCRIPTORS_SPARED) {
                _ = self.converse(context.child("session")).await;
            }
            sleep(FLOOD_REDIAL).await;
        }
    }

    async fn converse(&self, context: Context) -> Result<()> {
        let guardian = &self.federation.guardians()[self.guardian.index()];
        let connection =
            socket::connect(self.number, self.source, &guardian.client_address).await?;
        let (me, peer) =
            (SigningKey::from_seed(rand::random()), keys::to_peer(&guardian.identity)?);
        let (namespace, limit) = (self.federation.id().0, FRAME_BYTES_MAX as u32);
        let (sender, receiver) =
            session::open(context, &namespace, &me, peer, connection, limit).await?;
        self.traffic.lock().sessions += 1;
        let replied = &Notify::new();
        tokio::try_join!(self.ask(sender, replied), self.listen(receiver, replied)).map(drop)
    }

    async fn ask(&self, mut sender: Sender<Writer>, replied: &Notify) -> Result<()> {
        let mut next = rand::random_range(..self.frames.len());
        loop {
            let frame = &self.frames[next];
            sender.send(frame.clone()).await?;
            self.traffic.lock().add(Traffic {
                sent: 1,
                sent_bytes: frame.len() as u64,
                ..Traffic::default()
            });
            next = (next + 1) % self.frames.len();
            if self.pipelines {
                yield_now().await;
            } else {
                _ = timeout(FLOOD_PATIENCE, replied.notified()).await;
            }
        }
    }

    /// Reads all replies, or the guardian would stop working for this session.
    async fn listen(&self, mut receiver: Receiver<Reader>, replied: &Notify) -> Result<()> {
        let mut was_served = false;
        loop {
            let reply = receiver.recv().await?;
            replied.notify_one();
            let is_first_service = !was_served && is_service(&reply);
            was_served |= is_first_service;
            self.traffic.lock().add(Traffic {
                replies: 1,
                reply_bytes: reply.len() as u64,
                sessions_served: is_first_service.into(),
                ..Traffic::default()
            });
        }
    }
}

/// Whether the guardian says that a note is spent, or gives shares.
fn is_service(reply: &[u8]) -> bool {
    let Ok(Reply::Bulletin(bulletin)) = decode(reply) else { return false };
    bulletin.statements.iter().any(|statement| match statement {
        Statement::Checked(reading) => reading.items.iter().any(|(_, spent)| *spent),
        Statement::Shares(_) => true,
        _ => false,
    })
}

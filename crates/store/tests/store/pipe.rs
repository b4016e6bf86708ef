//! A channel between two guardians in one process. The simulated network needs the simulated
//! runtime, and tests of a real disk need the real one.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::{CheckedSender, LimitedSender, Receiver, Recipients};
use commonware_runtime::{IoBuf, IoBufs, Supervisor};
use commonware_utils::sync::Mutex;
use harbormint_runtime::Context;
use harbormint_store::Files;
use harbormint_store::transfer::{self, Fetcher, Message, Part};
use tokio::sync::mpsc;

use crate::federation::config;

/// One guardian that fetches into `files`, and an honest donor that holds `donated`.
pub struct Pair {
    pub files: Files<Context>,
    pub donated: Files<Context>,
    pub fetcher: Fetcher<Context, Inlet>,
    pub chunks_given: Arc<Mutex<usize>>,
}

#[derive(Clone)]
pub struct Inlet(mpsc::UnboundedSender<IoBuf>, Arc<Mutex<usize>>);

#[derive(Debug)]
pub struct Outlet(mpsc::UnboundedReceiver<IoBuf>);

impl Pair {
    pub async fn start(context: &Context) -> Self {
        Self::start_with(context, Files::open(context.child("files")).await.unwrap()).await
    }

    pub async fn start_with(context: &Context, files: Files<Context>) -> Self {
        let donated = Files::open_in(context.child("donated"), "donated").await.unwrap();
        let chunks_given = Arc::new(Mutex::new(0));
        let start = |files: &Files<_>, inlet, outlet| {
            let channel = (Inlet(inlet, chunks_given.clone()), Outlet(outlet));
            transfer::start(context.child("transfer"), files.clone(), config(&[other()]), channel)
        };
        let (asks, answers) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        start(&donated, answers.0, asks.1);
        let fetcher = start(&files, asks.0, answers.1);
        Self { files, donated, fetcher, chunks_given }
    }
}

/// A channel that leads to nobody.
pub fn dead_end() -> (Inlet, Outlet) {
    let (inlet, outlet) = mpsc::unbounded_channel();
    (Inlet(inlet, Arc::default()), Outlet(outlet))
}

/// What each end calls the other.
fn other() -> PublicKey {
    PrivateKey::from_seed(0).public_key()
}

impl LimitedSender for Inlet {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, _: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        Ok(self.clone())
    }
}

impl CheckedSender for Inlet {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        vec![other()]
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let bytes = message.into().coalesce();
        if let Ok(Message::Give(Part { chunk: Some(_), .. }, _)) = borsh::from_slice(bytes.as_ref())
        {
            *self.1.lock() += 1;
        }
        Unreliable::new(if self.0.send(bytes).is_ok() { Feedback::Ok } else { Feedback::Closed })
    }
}

impl Receiver for Outlet {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<(PublicKey, IoBuf)> {
        Ok((other(), self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?))
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::MAX
    }
}

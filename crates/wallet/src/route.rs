//! The real ways to the mint: each gateway, and then the guardians themselves.

use std::{
    io,
    sync::{Arc, OnceLock, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use harbormint_client::{Answer, Attempt, Config, Error, Issued, Mint, Quorum, Readings};
use harbormint_gateway::Gateway;
use harbormint_protocol::{
    Certificate, Deposit, Federation, Nonce, NoticePage, Proof, Request, Serial, Summary, Tag,
    TransferId,
};
use harbormint_reserve::HttpReserve;
use harbormint_runtime as runtime;
use tokio::sync::oneshot;

use crate::{
    Network,
    limits::{FAREWELL_MS, GATEWAYS_MAX},
};

/// One way to the mint.
pub struct Route(Way);

impl Network<Route, HttpReserve> {
    /// Goes through `gateways`, and to the guardians if none serves. It connects to nothing yet.
    pub fn over(federation: &Arc<Federation>, gateways: &[String], timeout: Duration) -> Self {
        let gateways = gateways.iter().filter_map(|url| Gateway::new(url).ok());
        let direct = Way::Direct(Config::new(federation.clone()), OnceLock::new());
        let ways = gateways.take(GATEWAYS_MAX).map(Way::Gateway).chain([direct]);
        let reserve = HttpReserve::new(federation, None);
        Self::new(federation.clone(), ways.map(Route).collect(), reserve, timeout)
    }

    /// Takes a moment to hand the guardians any proof that one of them lied to this wallet.
    pub async fn close(self) {
        for Route(way) in self.routes() {
            if let Way::Direct(_, sessions) = way
                && let Some(Ok(sessions)) = sessions.get()
            {
                let farewell = Duration::from_millis(FAREWELL_MS);
                // The member's money does not depend on how this ends.
                let _ = tokio::time::timeout(farewell, sessions.quorum.finish()).await;
            }
        }
    }
}

enum Way {
    Gateway(Gateway),
    /// Dialled when first used, so that guardians do not see members whom a gateway serves.
    Direct(Config, OnceLock<io::Result<Sessions>>),
}

/// A [`Quorum`], with a thread for the runtime that it needs.
struct Sessions {
    quorum: Quorum,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Sessions {
    fn start(config: Config) -> io::Result<Self> {
        let ((stop, stopped), (ready, started)) = (oneshot::channel(), mpsc::sync_channel(1));
        let thread = thread::Builder::new().name("quorum".into()).spawn(move || {
            let failed = ready.clone();
            let ran = runtime::without_disk(1, |context| async move {
                if ready.send(Ok(Quorum::start(context, config))).is_ok() {
                    let _ = stopped.await;
                }
            });
            // Only a caller that has gone would miss this.
            let _ = ran.map_err(|error| failed.send(Err(error)));
        })?;
        Ok(Self {
            quorum: started.recv().map_err(io::Error::other)??,
            running: Some((stop, thread)),
        })
    }
}

impl Drop for Sessions {
    /// Waits for the thread, so that its sessions are closed before the process ends.
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// Makes the same call by either kind of way.
macro_rules! by_way {
    ($route:expr, $($call:tt)*) => {
        match &$route.0 {
            Way::Gateway(gateway) => gateway.$($call)*.await,
            Way::Direct(config, cell) => match cell.get_or_init(|| Sessions::start(config.clone())) {
                Ok(sessions) => sessions.quorum.$($call)*.await,
                Err(error) => Err(Error::Unknown(format!("cannot dial the guardians: {error}"))),
            },
        }
    };
}

impl Mint for Route {
    async fn submit(&self, request: Arc<Request>) -> Result<Answer, Error> {
        by_way!(self, submit(request))
    }

    async fn submit_as(&self, request: Arc<Request>, attempt: Attempt) -> Result<Answer, Error> {
        by_way!(self, submit_as(request, attempt))
    }

    async fn collect(&self, summary: Summary) -> Result<Issued, Error> {
        by_way!(self, collect(summary))
    }

    async fn check(&self, nonce: Nonce, serials: Vec<Serial>) -> Result<Readings, Error> {
        by_way!(self, check(nonce, serials))
    }

    async fn find(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        by_way!(self, find(nonce, tags))
    }

    async fn recall(&self, nonce: Nonce, tags: Vec<Tag>) -> Result<Readings, Error> {
        by_way!(self, recall(nonce, tags))
    }

    async fn list(&self, nonce: Nonce, page: NoticePage) -> Result<Readings, Error> {
        by_way!(self, list(nonce, page))
    }

    async fn attest_deposit(&self, transfer: TransferId) -> Result<Certificate<Deposit>, Error> {
        by_way!(self, attest_deposit(transfer))
    }

    async fn accuse(&self, proof: Proof) -> Result<(), Error> {
        by_way!(self, accuse(proof))
    }
}

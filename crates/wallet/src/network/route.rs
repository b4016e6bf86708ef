//! The real ways to the mint: each gateway, and then the guardians themselves.

use std::{
    io,
    sync::{Arc, OnceLock, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use harbormint_client::{
    Answer, Attempt, Config, Error, Issued, Mint, Quorum, Readings,
    amendments::{follow_guardians, follow_resizing},
    gateway::Gateway,
};
use harbormint_protocol::{
    Certificate, Deposit, Federation, Nonce, NoticePage, Proof, Request, Serial, Summary, Tag,
    TransferId,
};
use harbormint_reserve::HttpReserve;
use harbormint_runtime as runtime;
use harbormint_transport::{address::check_gateway_via, http::proxy::Proxy};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    Network,
    limits::{AMENDMENTS_TIMEOUT_MS, FAREWELL_MS, ROUTE_TIMEOUT_MS},
};

/// One way to the mint.
pub struct Route(Way);

impl Network<Route, HttpReserve> {
    /// Goes through `gateways`, or to the guardians if there are none. It connects to nothing yet.
    ///
    /// Promise 7: a payment that no gateway serves goes to the guardians too, unless that would
    /// take it round the `proxy`. Tell the member if it [has](Self::went_direct).
    pub fn over(
        federation: &Arc<Federation>,
        gateways: &[String],
        proxy: &Proxy,
        timeout: Duration,
    ) -> Self {
        let gateway = |url: &String| {
            check_gateway_via(url, proxy).map_err(|bad| bad.to_string())?;
            let gateway = Gateway::via(url, proxy).map_err(|error| error.to_string())?;
            Ok(Way::Gateway(gateway))
        };
        let mut ways: Vec<_> =
            gateways.iter().map(|url| gateway(url).unwrap_or_else(Way::Barred)).collect();
        let question_routes = ways.len().max(1);
        let mut guardians = federation.all_sites().into_iter();
        if !guardians.any(|it| proxy.covers(&format!("http://{}", it.client_address))) {
            ways.push(Way::Direct(Config::new(federation.clone()), OnceLock::new()));
        } else if ways.is_empty() {
            let why = "the guardians cannot be reached through a proxy: name a gateway";
            ways.push(Way::Barred(why.into()));
        }
        let reserve = HttpReserve::via(federation, None, proxy).following(federation);
        Self::new(federation.clone(), ways.into_iter().map(Route).collect(), reserve, timeout)
            .with_fallbacks_after(question_routes)
            .with_members()
    }

    /// Fails if every route would expose the member. A payment that began then could only stay pending.
    pub fn check_routes(&self) -> Result<(), crate::Error> {
        let reasons = self.routes().iter().map(|Route(way)| match way {
            Way::Barred(why) => Some(why.as_str()),
            _ => None,
        });
        reasons
            .collect::<Option<Vec<_>>>()
            .map_or(Ok(()), |all| Err(crate::Error::NoRoute(all.join("; "))))
    }

    /// Asks for the mint's new amendments, for at most `patience`. [`Wallet::keep_amendments`](crate::Wallet::keep_amendments) saves them.
    ///
    /// It asks the first gateway that answers. It asks the guardians only if there is no gateway, or
    /// they have seen the member's address already. Without an answer the wallet goes on as it was.
    pub async fn follow_amendments(&self, patience: Duration) {
        let federation = self.federation();
        if self.calls_guardians() {
            follow_guardians(federation, &Proxy::default(), patience).await;
            return;
        }
        self.follow_first_gateway(patience).await;
    }

    /// [`Self::follow_amendments`] at all gateways at once, since nobody signs that there is no further link.
    ///
    /// Each sees the member's address and the time, so this is no step of a payment.
    pub async fn follow_all_gateways(&self, patience: Duration) {
        if self.calls_guardians() {
            return self.follow_amendments(patience).await;
        }
        let calls = self.routes().iter().map(|it| it.follow_gateway(self.federation(), patience));
        let mut answers = FuturesUnordered::from_iter(calls);
        if answers.by_ref().any(ready).await {
            let _ = timeout(Duration::from_millis(ROUTE_TIMEOUT_MS), answers.count()).await;
        }
    }

    fn calls_guardians(&self) -> bool {
        self.went_direct() || matches!(self.routes(), [Route(Way::Direct(..))])
    }

    /// Whether it has gone past its gateways, so that the guardians have seen the member's address.
    pub fn went_direct(&self) -> bool {
        matches!(self.routes(), [_, .., Route(Way::Direct(_, sessions))] if sessions.get().is_some())
    }

    /// Takes a moment to hand the guardians any proof that one of them lied to this wallet.
    pub async fn close(self) {
        for Route(way) in self.routes() {
            if let Way::Direct(_, sessions) = way
                && let Some(Ok(sessions)) = sessions.get()
            {
                let farewell = Duration::from_millis(FAREWELL_MS);
                // The member's money does not depend on how this ends.
                let _ = timeout(farewell, sessions.quorum.finish()).await;
            }
        }
    }
}

impl Route {
    /// Whether this is a gateway, and it has answered about amendments in time.
    async fn follow_gateway(&self, federation: &Federation, patience: Duration) -> bool {
        let Way::Gateway(gateway) = &self.0 else { return false };
        matches!(timeout(patience, gateway.follow_amendments(federation)).await, Ok(Ok(())))
    }
}

enum Way {
    Gateway(Gateway),
    /// Dialled when first used, so that guardians do not see members whom a gateway serves.
    Direct(Config, OnceLock<io::Result<Sessions>>),
    /// It would expose the member, so every call fails with this.
    Barred(String),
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
                tokio::spawn(follow_resizing(config.clone()));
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
            Way::Barred(why) => Err(Error::Unknown(why.clone())),
            Way::Direct(config, cell) => match cell.get_or_init(|| Sessions::start(config.clone())) {
                Ok(sessions) => sessions.quorum.$($call)*.await,
                Err(error) => Err(Error::Unknown(format!("cannot dial the guardians: {error}"))),
            },
        }
    };
}

impl Mint for Route {
    async fn follow_amendments(&self, federation: &Federation) -> Result<(), Error> {
        match &self.0 {
            Way::Gateway(gateway) => gateway.follow_amendments(federation).await,
            Way::Direct(..) => {
                let patience = Duration::from_millis(AMENDMENTS_TIMEOUT_MS);
                follow_guardians(federation, &Proxy::default(), patience).await;
                Ok(())
            }
            Way::Barred(why) => Err(Error::Unknown(why.clone())),
        }
    }

    async fn is_there(&self) -> bool {
        matches!(&self.0, Way::Gateway(gateway) if gateway.is_there().await)
    }

    fn is_connected(&self) -> bool {
        !matches!(&self.0, Way::Gateway(gateway) if !gateway.is_connected())
    }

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

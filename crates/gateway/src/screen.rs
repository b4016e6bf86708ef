//! Keeps a flood of forgeries from the guardians.
//!
//! A guardian sees a gateway as one client, and slows down a client that sends mostly forgeries. So
//! a forger could have all our members slowed down. Requests from an address that has been sending
//! forgeries are therefore verified here first, each connection in its turn.

use std::{
    net::{IpAddr, SocketAddr},
    num::NonZeroUsize,
    sync::Arc,
    time::SystemTime,
};

use commonware_utils::sync::Mutex;
use futures::future::BoxFuture;
use harbormint_client::{Answer, Error, Quorum, Route};
use harbormint_protocol::{Federation, Request, verify_all};
use harbormint_transport::Suspects;
use tokio::{runtime::Handle, sync::Semaphore, task::spawn_blocking, time::timeout};

use crate::limits::{RETRY_AFTER, SCREENED_MAX, VERDICT_PATIENCE};

pub struct Screen {
    federation: Arc<Federation>,
    suspects: Arc<Mutex<Suspects>>,
    waiting: Semaphore,
    cores: Arc<Semaphore>,
}

/// One member's connection.
#[derive(Clone)]
pub struct Visitor {
    pub address: IpAddr,
    turn: Arc<Semaphore>,
}

/// A forger would hang up before the verdict. But so does an honest member who has been answered
/// elsewhere, so hanging up is no offence: the call goes on for a moment without them.
struct Followed(Option<BoxFuture<'static, Result<Answer, Error>>>);

impl Screen {
    pub fn new(federation: Arc<Federation>, cores: NonZeroUsize) -> Self {
        Self {
            federation,
            suspects: Arc::default(),
            waiting: Semaphore::new(SCREENED_MAX),
            cores: Arc::new(Semaphore::new(cores.get().div_ceil(4))),
        }
    }

    pub async fn submit(
        &self,
        quorum: &Quorum,
        visitor: &Visitor,
        request: Arc<Request>,
        route: Route,
    ) -> Result<Answer, Error> {
        request.check_shape(&self.federation)?;
        let (suspects, address) = (self.suspects.clone(), visitor.address);
        if suspects.lock().contains(address, SystemTime::now()) {
            self.verify(visitor, request.clone()).await?;
        }

        let quorum = quorum.clone();
        let call = async move {
            let answer = quorum.submit_via(request, route).await;
            match answer {
                Ok(Answer::Issued(_)) => suspects.lock().credit(address, SystemTime::now()),
                Err(Error::Rejected(_)) => suspects.lock().blame(address, SystemTime::now()),
                Ok(Answer::Refused(_)) | Err(Error::Busy { .. } | Error::Unknown(_)) => {}
            }
            answer
        };
        let mut followed = Followed(None);
        let answer = followed.0.insert(Box::pin(call)).await;
        followed.0 = None;
        answer
    }

    async fn verify(&self, visitor: &Visitor, request: Arc<Request>) -> Result<(), Error> {
        let busy = || Error::Busy { retry_after: RETRY_AFTER };
        let _turn = visitor.turn.try_acquire().map_err(|_| busy())?;
        let _waiting = self.waiting.try_acquire().map_err(|_| busy())?;
        let core = self.cores.clone().acquire_owned().await.map_err(|_| busy())?;
        let (federation, suspects) = (self.federation.clone(), self.suspects.clone());
        let address = visitor.address;
        let verdict = spawn_blocking(move || {
            let _core = core;
            let verdict = verify_all(&federation, [request], &mut rand::rng()).remove(0).map(drop);
            verdict.inspect_err(|_| suspects.lock().blame(address, SystemTime::now()))
        });
        Ok(verdict.await.map_err(|_| busy())??)
    }
}

impl Drop for Followed {
    fn drop(&mut self) {
        if let (Some(call), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn(async { timeout(VERDICT_PATIENCE, call).await });
        }
    }
}

impl Visitor {
    pub fn new(address: SocketAddr) -> Self {
        Self { address: address.ip(), turn: Arc::new(Semaphore::new(1)) }
    }
}

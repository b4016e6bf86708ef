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
use futures::FutureExt;
use harbormint_client::{Answer, Error, Quorum, Route};
use harbormint_protocol::{Federation, Request, verify_all};
use harbormint_transport::Suspects;
use tokio::{
    sync::{Semaphore, oneshot},
    task::spawn_blocking,
    time::sleep,
};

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
    address: IpAddr,
    turn: Arc<Semaphore>,
}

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

        // A forger would hang up before the verdict. But so does an honest member who has been
        // answered elsewhere, so hanging up is no offence: the call goes on for a moment without them.
        let (quorum, (mut member, answered)) = (quorum.clone(), oneshot::channel());
        tokio::spawn(async move {
            let answer = tokio::select! {
                answer = quorum.submit_via(request, route) => answer,
                () = member.closed().then(|()| sleep(VERDICT_PATIENCE)) => return,
            };
            match answer {
                Ok(Answer::Issued(_)) => suspects.lock().credit(address, SystemTime::now()),
                Err(Error::Rejected(_)) => suspects.lock().blame(address, SystemTime::now()),
                Ok(Answer::Refused(_)) | Err(Error::Busy { .. } | Error::Unknown(_)) => {}
            }
            let _ = member.send(answer);
        });
        answered.await.map_err(|_| Error::Unknown("the gateway is stopping".into()))?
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

impl Visitor {
    pub fn new(address: SocketAddr) -> Self {
        Self { address: address.ip(), turn: Arc::new(Semaphore::new(1)) }
    }
}

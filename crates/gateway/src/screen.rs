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
use harbormint_client::{Answer, Error, Quorum, Route};
use harbormint_protocol::{Federation, Request, verify_all};
use harbormint_transport::Suspects;
use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::limits::{RETRY_AFTER, SCREENED_MAX};

pub struct Screen {
    federation: Arc<Federation>,
    suspects: Mutex<Suspects>,
    waiting: Semaphore,
    cores: Arc<Semaphore>,
}

/// One member's connection.
#[derive(Clone)]
pub struct Visitor {
    address: IpAddr,
    turn: Arc<Semaphore>,
}

/// Judges an address when a call ends. Hanging up counts against it, or no forger would stay.
struct Verdict<'a> {
    screen: &'a Screen,
    address: IpAddr,
    is_sound: Option<bool>,
}

impl Screen {
    pub fn new(federation: Arc<Federation>, cores: NonZeroUsize) -> Self {
        Self {
            federation,
            suspects: Mutex::default(),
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
        let mut verdict = Verdict { screen: self, address: visitor.address, is_sound: Some(false) };
        let answer = async {
            if self.suspects.lock().contains(visitor.address, SystemTime::now()) {
                self.verify(visitor, request.clone()).await?;
            }
            quorum.submit_via(request, route).await
        };
        let answer = answer.await;
        verdict.is_sound = match answer {
            Ok(Answer::Issued(_)) => Some(true),
            Err(Error::Rejected(_)) => Some(false),
            Ok(Answer::Refused(_)) | Err(Error::Busy { .. } | Error::Unknown(_)) => None,
        };
        answer
    }

    async fn verify(&self, visitor: &Visitor, request: Arc<Request>) -> Result<(), Error> {
        let busy = || Error::Busy { retry_after: RETRY_AFTER };
        let _turn = visitor.turn.try_acquire().map_err(|_| busy())?;
        let _waiting = self.waiting.try_acquire().map_err(|_| busy())?;
        let core = self.cores.clone().acquire_owned().await.map_err(|_| busy())?;
        let federation = self.federation.clone();
        let verdict = spawn_blocking(move || {
            let _core = core;
            verify_all(&federation, [request], &mut rand::rng()).remove(0).map(drop)
        });
        Ok(verdict.await.map_err(|_| busy())??)
    }
}

impl Visitor {
    pub fn new(address: SocketAddr) -> Self {
        Self { address: address.ip(), turn: Arc::new(Semaphore::new(1)) }
    }
}

impl Drop for Verdict<'_> {
    fn drop(&mut self) {
        let (mut suspects, now) = (self.screen.suspects.lock(), SystemTime::now());
        match self.is_sound {
            Some(true) => suspects.credit(self.address, now),
            Some(false) => suspects.blame(self.address, now),
            None => {}
        }
    }
}

//! One connection's calls that are under way, and what they are told if they have to make way.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use tokio::{sync::watch, time::sleep};

use super::metrics::Encode;
use crate::limits::{FAREWELL, IDLE_TIMEOUT};

/// What a server serves. A router converts into one that gives a status and no more.
#[derive(Clone)]
pub struct Site {
    /// Answers the calls,
    pub router: Router,
    /// except those that have had to make way in a full server.
    pub turned_out: fn(CallProgress) -> Response,
    pub(super) metrics: Option<Encode>,
    pub(super) patience: Option<Duration>,
}

/// What a call that is turned out may have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallProgress {
    /// It only reads, or its body had not all come.
    None,
    /// Its handler may have begun.
    Unknown,
}

impl Site {
    /// A site with no metrics of its own.
    pub fn new(router: Router, turned_out: fn(CallProgress) -> Response) -> Self {
        Self { router, turned_out, metrics: None, patience: None }
    }

    /// Turns connections and calls away once work has waited this long to be let in. Otherwise only
    /// connections wait at the door, until there are too many.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience: Some(patience), ..self }
    }

    /// Has `/metrics` show the OpenMetrics text that `encode` gives.
    pub fn with_metrics(self, encode: impl Fn() -> String + Send + Sync + 'static) -> Self {
        Self { metrics: Some(Arc::new(encode)), ..self }
    }
}

impl From<Router> for Site {
    fn from(router: Router) -> Self {
        Self::new(router, |_| StatusCode::SERVICE_UNAVAILABLE.into_response())
    }
}

/// Counts one connection's calls.
#[derive(Default)]
pub(super) struct Calls {
    begun: AtomicU64,
    ended: AtomicU64,
    /// Whether the connection is turned out. Each call has a receiver.
    is_over: watch::Sender<bool>,
}

/// Ends a call when dropped, which is also how a client cancels one.
pub(super) struct UnderWay {
    calls: Arc<Calls>,
    /// `None` if it came too late, so that such calls cannot draw out the end.
    is_over: Option<watch::Receiver<bool>>,
}

impl Calls {
    pub fn begin(self: &Arc<Self>) -> UnderWay {
        self.begun.fetch_add(1, Relaxed);
        let is_over = Some(self.is_over.subscribe()).filter(|it| !*it.borrow());
        UnderWay { calls: self.clone(), is_over }
    }

    /// Returns once no call has been under way for [`IDLE_TIMEOUT`].
    ///
    /// This one rule ends a connection that sends nothing, drips its headers or does not read.
    pub async fn idle(&self) {
        loop {
            let ended = self.ended.load(Relaxed);
            sleep(IDLE_TIMEOUT).await;
            if self.begun.load(Relaxed) == ended {
                return;
            }
        }
    }

    /// Turns out all calls, and says whether there are any.
    pub fn turn_out(&self) -> bool {
        self.is_over.send_replace(true);
        !self.is_over.is_closed()
    }

    /// Returns once they have had the time to say so. No client can make that longer.
    pub async fn told(&self, have_own_tasks: bool) {
        // Others run only while their client reads.
        if have_own_tasks {
            self.is_over.closed().await;
        }
        sleep(FAREWELL).await;
    }
}

impl UnderWay {
    /// Returns once its connection is turned out.
    pub async fn turned_out(&mut self) {
        if let Some(is_over) = &mut self.is_over {
            _ = is_over.changed().await;
        }
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.calls.ended.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_idle_only_while_no_call_is_under_way() {
        let calls = Arc::new(Calls::default());
        let call = calls.begin();
        assert!(timeout(10 * IDLE_TIMEOUT, calls.idle()).await.is_err());
        drop(call);
        assert!(timeout(2 * IDLE_TIMEOUT, calls.idle()).await.is_ok());
    }
}

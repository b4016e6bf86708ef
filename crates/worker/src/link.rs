//! The guardian's end of the link to a worker on another machine.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    num::NonZeroUsize,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use commonware_macros::select;
use commonware_runtime::{Clock, Sink, Stream};
use commonware_utils::sync::Mutex;
use harbormint_transport::session::{Receiver, Sender};
use tokio::sync::mpsc;

use crate::{
    Error, Pool,
    dispatch::Event,
    fleet::{Worker, WorkerId},
    job::Job,
    limits::{LINK_PING_INTERVAL, LINK_SILENCE_MAX},
    wire::{self, Hello, ToGuardian, ToWorker},
};

/// Tells the dispatcher when the link ends, however that comes about.
struct Membership<'a>(&'a Pool, WorkerId);

impl Pool {
    /// Has the worker at the other end of a session take jobs, until the link fails or this is dropped.
    ///
    /// **It is sent the key shares.** The caller must know from the handshake that it is the operator's own.
    pub async fn serve(
        &self,
        clock: &impl Clock,
        name: Arc<str>,
        (mut sender, mut receiver): (Sender<impl Sink>, Receiver<impl Stream>),
    ) -> Result<Infallible, Error> {
        wire::send(&mut sender, &Hello::new(0)).await?;
        let cores = before_silence(clock, wire::recv::<Hello>(&mut receiver)).await?.check()?;
        let cores = NonZeroUsize::new(cores.into()).ok_or(Error::Malformed)?;
        tracing::info!(%name, cores, "a worker has joined");

        let (worker, mut jobs) = mpsc::unbounded_channel::<Job>();
        let member = Membership(self, WorkerId(self.links.fetch_add(1, Relaxed) + 1));
        let _ = self.events.send(Event::Joined(member.1, Worker::new(Some(name), cores, worker)));
        let sent = Mutex::new(BTreeMap::new());
        let write = async {
            let mut keys = None;
            loop {
                let job = select! {
                    job = jobs.recv() => Some(job.ok_or(Error::Silent)?),
                    () = clock.sleep(LINK_PING_INTERVAL) => None,
                };
                let Some(job) = job else {
                    wire::send(&mut sender, &ToWorker::Ping).await?;
                    continue;
                };
                // A job may name a keyset that has only been announced, of which we hold no shares.
                let keysets = job.keys.federation.keysets().count();
                let sent_keys = keys.replace((job.keys.clone(), keysets));
                if !sent_keys
                    .is_some_and(|(it, count)| Arc::ptr_eq(&it, &job.keys) && count == keysets)
                {
                    wire::send_keys(&mut sender, &job.keys).await?;
                }
                let message = ToWorker::Job(job.number, job.tasks.clone());
                sent.lock().insert(job.number, job);
                wire::send(&mut sender, &message).await?;
            }
        };
        let read = async {
            loop {
                let message = before_silence(clock, wire::recv::<ToGuardian>(&mut receiver));
                let Some(report) = message.await? else { continue };
                let job = sent.lock().remove(&report.number).ok_or(Error::Malformed)?;
                let _ = self.events.send(Event::Done(member.1, report.about(&job)?));
            }
        };
        select! {
            failure = write => failure,
            failure = read => failure,
        }
    }
}

impl Drop for Membership<'_> {
    fn drop(&mut self) {
        let _ = self.0.events.send(Event::Left(self.1));
    }
}

/// The next `message`, unless the other end is silent for too long.
pub(crate) async fn before_silence<T>(
    clock: &impl Clock,
    message: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    select! {
        message = message => message,
        () = clock.sleep(LINK_SILENCE_MAX) => Err(Error::Silent),
    }
}

//! Lets in the operator's workers. They call on the clients' port, and are known by their keys.

use std::{collections::BTreeMap, sync::Arc};

use commonware_macros::select;
use commonware_runtime::{Sink, Stream};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_transport::session::{Receiver, Sender};
use harbormint_worker::Pool;
use tokio::sync::watch;

use crate::Runtime;

/// The keys of the machines that may have this guardian's key shares, each with its name.
pub type WorkerList = BTreeMap<PublicKey, Arc<str>>;

pub(crate) struct WorkerDoor<E> {
    pub context: E,
    pub list: watch::Receiver<WorkerList>,
    pub workers: Pool,
}

impl<E: Runtime> WorkerDoor<E> {
    pub fn lists(&self, key: &PublicKey) -> bool {
        self.list.borrow().contains_key(key)
    }

    /// Takes over a session for as long as its client's key is listed.
    pub fn admit(&self, session: (Sender<impl Sink>, Receiver<impl Stream>)) {
        let (key, mut list, workers) = (session.1.peer(), self.list.clone(), self.workers.clone());
        let Some(name) = list.borrow().get(&key).cloned() else { return };
        self.context.child("link").spawn(move |clock| async move {
            let struck_off = async {
                if list.wait_for(|list| !list.contains_key(&key)).await.is_err() {
                    std::future::pending().await
                }
            };
            select! {
                () = struck_off => tracing::info!(%name, "a worker is no longer listed"),
                ended = workers.serve(&clock, name.clone(), session) => {
                    let Err(failure) = ended;
                    tracing::warn!(%name, "a worker is gone: {failure}");
                },
            }
        });
    }
}

//! The cheat as a client of the other guardians.

use std::sync::Arc;

use commonware_macros::select;
use harbormint_guardian::Runtime;
use harbormint_protocol::{
    Federation, Guardian, Query, Reply, decode, encode, limits::FRAME_BYTES_MAX,
};
use harbormint_transport::session;
use tokio::sync::mpsc;

use super::{
    Gang,
    limits::{QUERIES_MAX, TICK},
};

/// A queue for each guardian.
pub(super) fn queues(
    federation: &Federation,
) -> (Vec<mpsc::Sender<Query>>, Vec<mpsc::Receiver<Query>>) {
    federation.guardian_ids().map(|_| mpsc::channel(QUERIES_MAX)).unzip()
}

pub(super) async fn run(
    context: impl Runtime,
    gang: Gang,
    federation: Arc<Federation>,
    queues: Vec<mpsc::Receiver<Query>>,
) {
    let (context, gang, federation) = (&context, &gang, &*federation);
    let each = async |(guardian, mut queries): (_, mpsc::Receiver<Query>)| {
        // No session is opened until there is something to ask.
        while let Some(first) = queries.recv().await {
            converse(context.child("dial"), gang, federation, guardian, first, &mut queries).await;
            context.sleep(TICK).await;
        }
    };
    let mut sessions = Vec::new();
    for session in federation.guardians().iter().zip(queues) {
        sessions.push(each(session));
    }
    futures::future::join_all(sessions).await;
}

/// Ends when the session does.
async fn converse(
    context: impl Runtime,
    gang: &Gang,
    federation: &Federation,
    guardian: &Guardian,
    mut query: Query,
    queries: &mut mpsc::Receiver<Query>,
) -> Option<()> {
    let (address, limit) = (&guardian.client_address, FRAME_BYTES_MAX as u32);
    let namespace = federation.id().0;
    let dial = session::dial(context, &namespace, address, guardian.identity, limit);
    let (mut sender, mut receiver) = dial.await.ok()?;
    let ask = async {
        loop {
            sender.send(encode(&vec![query])).await.ok()?;
            query = queries.recv().await?;
        }
    };
    let listen = async {
        loop {
            if let Ok(Reply::Bulletin(bulletin)) = decode(&receiver.recv().await.ok()?)
                && let Some(bulletin) = bulletin.open(federation)
            {
                for said in (0..bulletin.statements().len()).map(|at| bulletin.attested(at)) {
                    gang.each(|attacker, cheat| attacker.told(cheat, &said));
                }
            }
        }
    };
    select! {
        end = listen => end,
        end = ask => end,
    }
}

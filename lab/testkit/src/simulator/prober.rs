//! Reads from one guardian all the time, and so catches the first thing it says after a restart.

use std::{sync::Arc, time::Duration};

use commonware_macros::select;
use commonware_runtime::{Clock, Spawner, Supervisor};
use harbormint_protocol::{
    Attested, Federation, GuardianId, Nonce, Query, Reply, decode, encode, limits::FRAME_BYTES_MAX,
};
use harbormint_transport::session;
use rand::RngExt;
use tokio::sync::watch;

use super::{Log, runtime::Context};
use crate::history::Event;

const READ_INTERVAL: Duration = Duration::from_millis(300);
const REDIAL_INTERVAL: Duration = Duration::from_millis(40);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(12);

struct Prober {
    federation: Arc<Federation>,
    guardian: GuardianId,
    log: Log,
    last_word: watch::Sender<Option<Attested>>,
}

/// Returns the guardian's latest answer.
pub fn start(
    machine: &Context,
    federation: &Arc<Federation>,
    guardian: GuardianId,
    log: Log,
) -> watch::Receiver<Option<Attested>> {
    let (last_word, latest) = watch::channel(None);
    let prober = Prober { federation: federation.clone(), guardian, log, last_word };
    machine.child("prober").spawn(|mut context| async move {
        loop {
            prober.converse(&mut context).await;
            context.sleep(REDIAL_INTERVAL).await;
        }
    });
    latest
}

impl Prober {
    async fn converse(&self, context: &mut Context) -> Option<()> {
        let roster = self.federation.under_each_roster().next()?;
        let seat = roster.join_numbers().iter().position(|it| *it == self.guardian.index())?;
        let (namespace, public) = (roster.id().0, &roster.guardians()[seat]);
        let (dialer, bytes_max) = (context.child("dial"), FRAME_BYTES_MAX as u32);
        let dial =
            session::dial(dialer, &namespace, &public.client_address, public.identity, bytes_max);
        let (mut sender, mut receiver) = dial.await.ok()?;
        loop {
            let frame =
                encode(&vec![Query::Check { nonce: Nonce(context.random()), serials: Vec::new() }]);
            self.log.record(Event::FrameSent(self.guardian, frame.clone()));
            sender.send(frame).await.ok()?;
            let frame = select! {
                frame = receiver.recv() => frame.ok()?,
                () = context.sleep(ANSWER_TIMEOUT) => return None,
            };
            self.log.record(Event::FrameReceived(self.guardian, frame.to_vec()));
            if let Ok(Reply::Bulletin(bulletin)) = decode(&frame) {
                self.last_word.send_replace(Some(bulletin.open(&self.federation)?.attested(0)));
            }
            context.sleep(READ_INTERVAL).await;
        }
    }
}

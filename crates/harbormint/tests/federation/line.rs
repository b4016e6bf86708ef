//! A bare session with one guardian. No client code checks, retries or remembers anything here.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use commonware_runtime::{SinkOf, StreamOf, Supervisor};
use harbormint_crypto::bls::{Combiner, EncodedPoint};
use harbormint_protocol::{limits::FRAME_BYTES_MAX, *};
use harbormint_runtime::Context;
use harbormint_seeds as seeds;
use harbormint_transport::session::{self, Receiver, Sender};
use tokio::time::{sleep, timeout};

use crate::harness::PATIENCE;

pub struct Line {
    federation: Arc<Federation>,
    guardian: GuardianId,
    sender: Sender<SinkOf<Context>>,
    receiver: Receiver<StreamOf<Context>>,
    unread: VecDeque<Heard>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Heard {
    Statement(Statement),
    Notice(Notice),
    HangUp,
}

impl Line {
    /// Waits until the guardian answers. The line will send larger frames than it should.
    pub async fn dial(context: Context, federation: Arc<Federation>, guardian: GuardianId) -> Self {
        let address = federation.guardian(guardian).unwrap().client_address.clone();
        Self::dial_at(context, federation, guardian, &address).await
    }

    pub async fn dial_at(
        context: Context,
        federation: Arc<Federation>,
        guardian: GuardianId,
        address: &str,
    ) -> Self {
        let identity = federation.guardian(guardian).unwrap().identity;
        let (namespace, bytes_max) = (federation.id().0, 2 * FRAME_BYTES_MAX as u32);
        let dial = async {
            loop {
                let dialer = context.child("dial");
                match session::dial(dialer, &namespace, address, identity, bytes_max).await {
                    Ok(session) => break session,
                    Err(_) => sleep(Duration::from_millis(20)).await,
                }
            }
        };
        let (sender, receiver) = timeout(PATIENCE, dial).await.expect("the guardian is away");
        Self { federation, guardian, sender, receiver, unread: VecDeque::new() }
    }

    /// Sends a frame. If that fails, the next thing heard is the hang-up.
    pub async fn send(&mut self, frame: Vec<u8>) {
        let _ = self.sender.send(frame).await;
    }

    pub async fn tell(&mut self, query: Query) {
        self.send(encode(&vec![query])).await;
    }

    pub async fn hear(&mut self) -> Heard {
        while self.unread.is_empty() {
            let frame = timeout(PATIENCE, self.receiver.recv()).await.expect("no reply");
            let Ok(frame) = frame else { return Heard::HangUp };
            match decode(&frame).unwrap() {
                Reply::Notices(notices) => {
                    self.unread.extend(notices.into_iter().map(Heard::Notice))
                }
                Reply::Bulletin(bulletin) => {
                    let open = bulletin.open(&self.federation).expect("a bad signature");
                    assert_eq!(open.header().guardian, self.guardian);
                    self.unread.extend(open.statements().iter().cloned().map(Heard::Statement));
                }
            }
        }
        self.unread.pop_front().unwrap()
    }

    /// The first thing said in answer to `query`, other than "busy".
    pub async fn ask(&mut self, query: Query) -> Heard {
        loop {
            self.tell(query.clone()).await;
            match self.hear().await {
                Heard::Notice(Notice::Busy { retry_after_ms, .. }) => {
                    sleep(Duration::from_millis(retry_after_ms.into())).await;
                }
                heard => return heard,
            }
        }
    }

    /// The signed answer to a line's only `query`.
    pub async fn attested(&mut self, query: Query) -> Attested {
        self.tell(query).await;
        let frame = timeout(PATIENCE, self.receiver.recv()).await.expect("no reply").unwrap();
        let Reply::Bulletin(bulletin) = decode(&frame).unwrap() else { panic!("a mere notice") };
        bulletin.open(&self.federation).expect("a bad signature").attested(0)
    }

    /// Everything that the guardian has said until now.
    pub async fn drain(&mut self) -> Vec<Heard> {
        let (nonce, mut heard) = (Nonce(seeds::random()), Vec::new());
        self.tell(Query::Check { nonce, serials: Vec::new() }).await;
        loop {
            match self.hear().await {
                Heard::Statement(Statement::Checked(ping)) if ping.nonce == nonce => return heard,
                Heard::HangUp => panic!("the guardian hung up"),
                other => heard.push(other),
            }
        }
    }

    /// This guardian's shares of an accepted request.
    pub async fn shares(&mut self, request: &Request) -> Vec<EncodedPoint> {
        let id = request.id(self.federation.id());
        let mut first = Heard::Notice(Notice::Known(id));
        // A guardian that comes to the request after the question says so, and is asked again.
        while first == Heard::Notice(Notice::Known(id)) {
            first = self.ask(Query::Collect(request.summary())).await;
        }
        match [first, self.hear().await] {
            [Heard::Statement(Statement::Accepted(a)), Heard::Statement(Statement::Shares(s))]
            | [Heard::Statement(Statement::Shares(s)), Heard::Statement(Statement::Accepted(a))]
                if a.id == id && s.id == id =>
            {
                s.shares
            }
            other => panic!("guardian {} gave no shares: {other:?}", self.guardian),
        }
    }
}

/// Interpolates each output's shares, however few there are.
pub fn combine(n: usize, shares: &[(GuardianId, Vec<EncodedPoint>)]) -> Vec<EncodedPoint> {
    let signers: Vec<_> = shares.iter().map(|(guardian, _)| guardian.0).collect();
    let combiner = Combiner::new(&signers, n).unwrap();
    let signature = |output: usize| {
        let column: Vec<_> = shares.iter().map(|(_, shares)| shares[output]).collect();
        combiner.combine_all(&[&column])[0].unwrap()
    };
    (0..shares[0].1.len()).map(signature).collect()
}

//! The policer, between a network that is only a queue and a reader that counts.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_macros::select;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender};
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, IoBufs, Quota, Supervisor};
use commonware_utils::{NZU32, sync::Mutex};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_transport::keys::{self, PeerKey};
use harbormint_transport::policer::{Inbox, MUTE_DURATION, Outbox, Policer, Tariff};
use tokio::sync::mpsc;

use crate::simulate;

/// A hundred of the largest messages fill a queue. The first byte is the price, in milliseconds.
const TARIFF: Tariff = Tariff {
    quota: Quota::per_second(NZU32!(1)),
    message_bytes_max: 1000,
    queue_bytes_max: 100_000,
    price: |bytes| Duration::from_millis(bytes[0].into()),
};

fn key(peer: u8) -> PeerKey {
    keys::to_peer(&SigningKey::from_seed([peer; 32]).public()).unwrap()
}

#[derive(Debug)]
struct Wire(mpsc::UnboundedReceiver<Message<PeerKey>>);

impl Receiver for Wire {
    type Error = io::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> io::Result<Message<PeerKey>> {
        self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::MAX
    }
}

/// An inbox for peers 0 and 1, and a way to have one of them send some copies of a message.
fn open(context: &Context) -> (Inbox, impl Fn(u8, usize, &[u8]) + use<>) {
    let (sender, wire) = mpsc::unbounded_channel();
    let policer = Policer::new(context.child("policer"), vec![key(0), key(1)]);
    let send = move |peer, copies, bytes: &[u8]| {
        (0..copies).for_each(|_| sender.send((key(peer), bytes.to_vec().into())).unwrap());
    };
    (policer.guard(context.child("channel"), TARIFF, Wire(wire)), send)
}

/// Whose messages come out in `span`, after all that were sent have been sorted.
async fn read(context: &Context, inbox: &mut Inbox, span: Duration) -> Vec<u8> {
    context.sleep(Duration::from_millis(50)).await;
    let (end, mut peers) = (context.current() + span, Vec::new());
    loop {
        select! {
            () = context.sleep_until(end) => return peers,
            message = inbox.recv() => peers.push(u8::from(message.unwrap().0 == key(1))),
        }
    }
}

const MOMENT: Duration = Duration::from_millis(50);

#[test]
fn a_flood_overflows_only_its_own_queue_and_takes_only_its_turn() {
    simulate(async |context| {
        let (mut inbox, send) = open(&context);
        send(0, 5, &[0; 1001]);
        assert!(read(&context, &mut inbox, MOMENT).await.is_empty());
        send(0, 500, &[0; 1000]);
        send(1, 3, &[0; 1000]);
        let peers = read(&context, &mut inbox, MOMENT).await;
        assert_eq!(peers.len(), 100 + 3);
        assert!(!peers[6..].contains(&1), "{peers:?}");
    });
}

#[test]
fn dear_messages_pass_at_their_price_with_one_second_saved() {
    simulate(async |context| {
        let (mut inbox, send) = open(&context);
        context.sleep(Duration::from_secs(60)).await;
        send(0, 50, &[100]);
        send(1, 50, &[1]);
        let peers = read(&context, &mut inbox, Duration::from_millis(1050)).await;
        assert_eq!(peers.iter().filter(|peer| **peer == 0).count(), 21);
        assert_eq!(peers.iter().filter(|peer| **peer == 1).count(), 50);
    });
}

#[test]
fn a_muted_peer_loses_what_it_had_waiting_and_is_heard_again() {
    simulate(async |context| {
        let (mut inbox, send) = open(&context);
        send(0, 10, &[0]);
        context.sleep(MOMENT).await;
        inbox.muter().mute(&key(0), "a test");
        send(0, 10, &[0]);
        send(1, 1, &[0]);
        assert_eq!(read(&context, &mut inbox, MUTE_DURATION).await, [1]);
        send(0, 1, &[0]);
        assert_eq!(read(&context, &mut inbox, MOMENT).await, [0]);
    });
}

/// A network that holds on to all that it is given.
#[derive(Clone, Default)]
struct Stalled {
    held: Arc<Mutex<Vec<(PeerKey, IoBufs)>>>,
    to: Option<PeerKey>,
}

impl LimitedSender for Stalled {
    type PublicKey = PeerKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self, SystemTime> {
        let Recipients::One(peer) = recipients else { panic!("each peer has its own message") };
        Ok(Self { to: Some(peer), ..self.clone() })
    }
}

impl CheckedSender for Stalled {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.to.iter().cloned().collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        self.held.lock().push((self.to.unwrap(), message.into()));
        Unreliable::new(Feedback::Ok)
    }
}

#[test]
fn a_peer_that_does_not_read_holds_only_its_own_room() {
    let network = Stalled::default();
    let mut outbox = Outbox::new(network.clone(), &[key(0), key(1)], TARIFF);
    let mut read_by_1 = 0;
    for _ in 0..300 {
        outbox.send(Recipients::All, vec![0; 1000], false);
        read_by_1 += network.held.lock().extract_if(.., |(to, _)| *to == key(1)).count();
    }
    assert_eq!((network.held.lock().len(), read_by_1), (100, 300));
    assert_eq!(outbox.send(Recipients::One(key(0)), vec![0], false), []);
    network.held.lock().clear();
    assert_eq!(outbox.send(Recipients::One(key(0)), vec![0], false), [key(0)]);
}

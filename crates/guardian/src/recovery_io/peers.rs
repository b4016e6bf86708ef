//! All that guardians ask each other about recovery, on one channel: receipts that are ahead and
//! proofs of lost history, the roll calls of the freshness check and of the dashboard, and eras.
//!
//! All is sent at one steady pace, so nobody can cause more traffic by showing more receipts.

use std::{convert::Infallible, pin::pin, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::Quota;
use commonware_utils::{NZU32, sync::Mutex};
use harbormint_protocol::{Nonce, Position, ShownReceipt, decode, encode};
use harbormint_recovery::inquiry::Inquiry;
use harbormint_transport::{keys::PeerKey, policer::Tariff};
use rand_core::Rng;

use super::lost_history::{LostHistory, roll_call::RollCall};
use crate::{
    Error, Monitor, Runtime,
    limits::{NEWS_INTERVAL, SHOWN_BYTES_MAX},
    recovery_io::{
        era::gossip::{EraNews, Gossip, Part},
        freshness::roll_call as freshness,
    },
    seat::Seat,
};

/// What a peer may send on the channel. An honest one sends at most six messages in each interval.
pub(crate) const TARIFF: Tariff = Tariff {
    quota: Quota::per_second(NZU32!(24)).allow_burst(NZU32!(8)),
    message_bytes_max: SHOWN_BYTES_MAX,
    queue_bytes_max: 8 * SHOWN_BYTES_MAX,
    price: Tariff::FREE,
};

/// Any message may be lost, so each is sent again for as long as it matters.
#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    /// How far does your ledger go?
    Ask(Nonce),
    /// This far, and I have signed nothing beyond it.
    Answer(Nonce, Position),
    /// I have halted for this. The receiver judges it as it would a stranger's.
    Proof(Arc<ShownReceipt>),
    Era(EraNews),
    EarlierEras(EraNews),
    /// I wait at the freshness check: which is your highest final block?
    Call(Nonce),
    Present(freshness::Answer),
}

pub(crate) struct Inquirer<E: Runtime, S> {
    pub seat: Arc<Seat>,
    pub monitor: Monitor,
    pub lost_history: Arc<LostHistory<E>>,
    pub gossip: Gossip<E>,
    pub roll_call: Arc<freshness::RollCall<E>>,
    /// The dashboard's, for as long as it is here.
    pub position_call: Arc<Mutex<Option<RollCall>>>,
    pub roster: Vec<PeerKey>,
    pub sender: S,
    /// It runs to its end. If each later receipt began it anew, a stream of them would stall it.
    pub inquiry: Option<(Arc<ShownReceipt>, Inquiry)>,
}

pub(crate) async fn run<E: Runtime>(
    mut inquirer: Inquirer<E, impl Sender<PublicKey = PeerKey>>,
    context: E,
    mut receiver: impl Receiver<PublicKey = PeerKey>,
) -> Result<Infallible, Error> {
    let (lost_history, mut rng) = (inquirer.lost_history.clone(), context.child("nonces"));
    let mut is_saved = lost_history.proof().is_some();
    let mut tick = pin!(context.sleep(NEWS_INTERVAL));
    loop {
        select! {
            () = &mut tick => {
                match lost_history.proof() {
                    Some(proof) => inquirer.send(Recipients::All, &Message::Proof(proof)),
                    None => inquirer.inquire(&mut rng).await,
                }
                inquirer.call_the_roll();
                inquirer.tell_era();
                tick.set(context.sleep(NEWS_INTERVAL));
            },
            received = receiver.recv() => {
                let (peer, bytes) = received.map_err(|_| Error::Stopped)?;
                if let Ok(message) = decode(bytes.as_ref()) {
                    inquirer.receive(peer, message).await;
                }
            },
        }
        if let Some(proof) = lost_history.proof().filter(|_| !is_saved) {
            lost_history.save_halt(&proof).await?;
            is_saved = true;
        }
    }
}

impl<E: Runtime, S: Sender<PublicKey = PeerKey>> Inquirer<E, S> {
    async fn inquire(&mut self, rng: &mut impl Rng) {
        let position = self.lost_history.position();
        if let Some((reached, _)) = self.inquiry.take_if(|(shown, _)| shown.position() <= position)
        {
            self.lost_history.consider(reached).await;
        }
        if self.inquiry.is_none() {
            let Some(shown) = self.lost_history.take_ahead() else { return };
            let mut nonce = Nonce([0; 32]);
            rng.fill_bytes(&mut nonce.0);
            self.inquiry = Some((shown.clone(), Inquiry::new(shown.position(), nonce)));
        }
        if let Some((_, inquiry)) = &self.inquiry {
            self.ask(inquiry.nonce);
        }
    }

    fn call_the_roll(&mut self) {
        let nonce = self.position_call.lock().as_mut().and_then(RollCall::tick);
        if let Some(nonce) = nonce {
            self.ask(nonce);
        }
        if let Some(nonce) = self.roll_call.question() {
            // Questions would pile up in a link that is cut, and hold up its votes afterwards.
            let peers =
                self.gossip.connected(|_| true).into_iter().map(|it| self.roster[it].clone());
            self.send(Recipients::Some(peers.collect()), &Message::Call(nonce));
        }
    }

    fn tell_era(&mut self) {
        if let Some((news, part, peers)) = self.gossip.tell() {
            let peers = peers.into_iter().map(|peer| self.roster[peer].clone()).collect();
            let message = if part == Part::Last { Message::Era } else { Message::EarlierEras };
            self.send(Recipients::Some(peers), &message(news));
        }
    }

    fn ask(&mut self, nonce: Nonce) {
        self.send(Recipients::All, &Message::Ask(nonce));
        if let Some(position) = self.testimony() {
            self.count(self.seat.me.index(), nonce, position);
        }
    }

    async fn receive(&mut self, peer: PeerKey, message: Message) {
        match message {
            Message::Ask(nonce) => {
                if let Some(position) = self.testimony() {
                    self.send(Recipients::One(peer), &Message::Answer(nonce, position));
                }
            }
            Message::Answer(nonce, position) => {
                if let Ok(peer) = self.roster.binary_search(&peer) {
                    self.count(peer, nonce, position);
                }
            }
            Message::Call(nonce) => {
                if let Some(answer) = self.roll_call.answer(nonce) {
                    self.send(Recipients::One(peer), &Message::Present(answer));
                }
            }
            Message::Present(answer) => {
                if let Ok(peer) = self.roster.binary_search(&peer) {
                    self.roll_call.hear(peer, answer).await;
                }
            }
            Message::Era(news) => self.gossip.hear(news, Part::Last).await,
            Message::EarlierEras(news) => self.gossip.hear(news, Part::Earlier).await,
            Message::Proof(_) if self.lost_history.proof().is_some() => {}
            Message::Proof(shown) => _ = self.lost_history.consider(shown).await,
        }
    }

    fn count(&mut self, guardian: usize, nonce: Nonce, position: Position) {
        if let Some(call) = &mut *self.position_call.lock() {
            call.hear(guardian, nonce, position);
        }
        let t = self.seat.federation.t();
        let proven = self.inquiry.take_if(|(_, inquiry)| {
            inquiry.hear(guardian, nonce, position);
            inquiry.proves_loss(t)
        });
        if let Some((proof, _)) = proven {
            self.lost_history.halt_for(proof);
        }
    }

    fn testimony(&self) -> Option<Position> {
        self.monitor.lifecycle().may_testify().then(|| self.lost_history.position())
    }

    fn send(&mut self, to: Recipients<PeerKey>, message: &Message) {
        self.sender.send(to, encode(message), false);
    }
}

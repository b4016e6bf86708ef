//! A fetcher and its donors on a simulated network, at round trips of 80 ms.

use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_p2p::simulated::{self, Link, Network, Oracle};
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Spawner, Supervisor};
use commonware_utils::sync::Mutex;
use commonware_utils::{NZU64, NZUsize, Probability, probability};
use harbormint_store::Files;
use harbormint_store::transfer::{self, Config, Fetcher, MESSAGE_BYTES_MAX, Message, Part, QUOTA};

pub const DONOR_BYTES_PER_S: u64 = 2_000_000;

/// What a donor does to the answers of its honest service.
#[derive(Clone, Copy, Debug)]
pub enum Conduct {
    Honest,
    Silent,
    Slow,
    FlipsBits,
    Truncates,
    /// Sends garbage, and chunks that nobody asked for.
    Floods,
    /// Earns a wide window, then says that it lacks each chunk just before another is asked.
    Stalls,
}

/// One guardian that fetches into `files`, and donors that all hold `donated`.
pub struct Federation {
    pub files: Files<Context>,
    pub donated: Files<Context>,
    pub fetcher: Fetcher<Context, simulated::Sender<PublicKey, Context>>,
    given: Arc<Mutex<Vec<Part>>>,
    oracle: Oracle<PublicKey, Context>,
}

impl Federation {
    /// Each donor is an honest service behind a relay, which may misbehave.
    pub async fn start(context: &Context, conducts: &[Conduct], success_rate: Probability) -> Self {
        let keys: Vec<_> = (0..=2 * conducts.len() as u64)
            .map(|i| PrivateKey::from_seed(i).public_key())
            .collect();
        let (relays, services) = keys[1..].split_at(conducts.len());
        let oracle = network(context, &keys).await;
        let files = Files::open(context.child("files")).await.unwrap();
        let donated = Files::open_in(context.child("donated"), "donated").await.unwrap();
        let fetcher = transfer::start(
            context.child("fetcher"),
            files.clone(),
            config(relays),
            channel(&oracle, &keys[0]).await,
        );
        let given = Arc::default();
        for ((key, service), &conduct) in relays.iter().zip(services).zip(conducts) {
            let peers = std::slice::from_ref(key);
            transfer::start(
                context.child("donor"),
                donated.clone(),
                config(peers),
                channel(&oracle, service).await,
            );
            let (ends, channel, given) = (
                [keys[0].clone(), service.clone()],
                channel(&oracle, key).await,
                Arc::clone(&given),
            );
            context
                .child("relay")
                .spawn(move |context| relay(context, conduct, ends, channel, given));
            link(&oracle, &keys[0], key, 39, success_rate).await;
            link(&oracle, key, service, 1, probability!(1.0)).await;
        }
        Self { files, donated, fetcher, given, oracle }
    }

    /// Limits what the fetcher receives. Its donors share that fairly.
    pub async fn narrow_link(&self, bytes_per_s: usize) {
        let fetcher = PrivateKey::from_seed(0).public_key();
        self.oracle.limit_bandwidth(fetcher, None, Some(bytes_per_s)).await.unwrap();
    }

    /// The chunks that the donors' services have sent.
    pub fn chunks_given(&self) -> Vec<Part> {
        self.given.lock().clone()
    }
}

pub async fn network(context: &Context, keys: &[PublicKey]) -> Oracle<PublicKey, Context> {
    let config = simulated::Config {
        max_size: MESSAGE_BYTES_MAX,
        max_peers_per_set: NZUsize!(keys.len()),
        disconnect_on_block: true,
        tracked_peer_sets: NZUsize!(1),
    };
    let (network, oracle) =
        Network::new_with_peers(context.child("network"), config, keys.to_vec()).await;
    network.start();
    oracle
}

pub async fn channel(
    oracle: &Oracle<PublicKey, Context>,
    key: &PublicKey,
) -> (simulated::Sender<PublicKey, Context>, simulated::Receiver<PublicKey>) {
    oracle.control(key.clone()).register(0, QUOTA).await.unwrap()
}

pub async fn link(
    oracle: &Oracle<PublicKey, Context>,
    a: &PublicKey,
    b: &PublicKey,
    ms: u64,
    success_rate: Probability,
) {
    let link = Link { latency: Duration::from_millis(ms), jitter: Duration::ZERO, success_rate };
    oracle.add_link(a.clone(), b.clone(), link.clone()).await.unwrap();
    oracle.add_link(b.clone(), a.clone(), link).await.unwrap();
}

pub fn config(peers: &[PublicKey]) -> Config<PublicKey> {
    Config { peers: peers.to_vec(), donate_bytes_per_s: NZU64!(DONOR_BYTES_PER_S) }
}

async fn relay(
    context: Context,
    conduct: Conduct,
    [fetcher, service]: [PublicKey; 2],
    (mut sender, mut receiver): (impl Sender<PublicKey = PublicKey>, impl Receiver),
    given: Arc<Mutex<Vec<Part>>>,
) {
    let mut answers = 0;
    while let Ok((_, bytes)) = receiver.recv().await {
        let (part, mut bytes) = match borsh::from_slice(bytes.as_ref()).unwrap() {
            Message::Give(part, bytes) => (part, bytes),
            other => {
                let to = if matches!(other, Message::Ask(_)) { &service } else { &fetcher };
                sender.send(Recipients::One(to.clone()), bytes, false);
                continue;
            }
        };
        given.lock().extend(part.chunk.map(|_| part));
        answers += 1;
        let send = |delay_ms, message: Message| {
            let (mut sender, to) = (sender.clone(), Recipients::One(fetcher.clone()));
            context.child("send").spawn(move |context| async move {
                context.sleep(Duration::from_millis(delay_ms)).await;
                sender.send(to, borsh::to_vec(&message).unwrap(), false);
            });
        };
        match conduct {
            Conduct::Silent => {}
            Conduct::Slow => send(1800, Message::Give(part, bytes)),
            Conduct::FlipsBits => {
                *bytes.last_mut().unwrap() ^= 1;
                send(0, Message::Give(part, bytes));
            }
            Conduct::Truncates => send(0, Message::Give(part, bytes[..bytes.len() / 2].to_vec())),
            Conduct::Floods => {
                for chunk in (0..40).chain([u32::MAX]) {
                    let part = Part { chunk: Some(chunk), ..part };
                    send(0, Message::Give(part, bytes.clone()));
                    send(0, Message::Ask(part));
                }
                sender.send(Recipients::One(fetcher.clone()), bytes, false);
            }
            Conduct::Stalls if answers > 30 => send(1500, Message::Lack(part)),
            Conduct::Honest | Conduct::Stalls => send(0, Message::Give(part, bytes)),
        }
    }
}

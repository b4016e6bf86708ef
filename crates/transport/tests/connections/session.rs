use std::time::Duration;

use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Listener, Network, Runner, Spawner, Supervisor};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_runtime as runtime;
use harbormint_transport::{Error, session};
use rand_core::CryptoRng;

use crate::black_hole::BlackHole;
use crate::link::Link;
use crate::{local, simulate};

const NAMESPACE: &[u8] = b"federation";
const MESSAGE_BYTES_MAX: u32 = 1000;

fn guardian() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

/// Starts a guardian that sends every message back, and returns its port.
async fn echo<E: Spawner + Clock + CryptoRng + Network>(context: &E, port: u16) -> u16 {
    let mut listener = context.bind(local(port)).await.unwrap();
    let port = listener.local_addr().unwrap().port();
    context.child("guardian").spawn(|context| async move {
        while let Ok((_, sink, stream)) = listener.accept().await {
            context.child("session").spawn(|context| async move {
                let key = guardian();
                let (mut sender, mut receiver) =
                    session::accept(context, NAMESPACE, &key, sink, stream, MESSAGE_BYTES_MAX)
                        .await?;
                while let Ok(message) = receiver.recv().await {
                    sender.send(message).await?;
                }
                Ok::<_, Error>(())
            });
        }
    });
    port
}

/// Sends one message in a new session and returns the answer.
async fn ask<E>(context: &E, address: &str, message: Vec<u8>) -> Result<Vec<u8>, Error>
where
    E: Spawner + Clock + CryptoRng + Network + commonware_runtime::Resolver,
{
    let (context, key) = (context.child("client"), guardian().public());
    let (mut sender, mut receiver) =
        session::dial(context, NAMESPACE, address, key, 1 << 20).await?;
    sender.send(message).await?;
    Ok(receiver.recv().await?.to_vec())
}

#[test]
fn works_over_real_sockets_and_by_name() {
    runtime::Runner::new(runtime::Config::new()).start(|context| async move {
        let address = format!("localhost:{}", echo(&context, 0).await);
        let client = context
            .child("spawned")
            .spawn(|context| async move { ask(&context, &address, vec![1, 2]).await });
        assert_eq!(client.await.unwrap().unwrap(), [1, 2]);
    });
}

#[test]
fn messages_keep_their_order_and_their_bounds() {
    simulate(|context| async move {
        echo(&context, 1).await;
        let (mut sender, mut receiver) =
            session::dial(context, NAMESPACE, "127.0.0.1:1", guardian().public(), 1000)
                .await
                .unwrap();
        let messages = [vec![1; 1000], vec![], vec![2]];
        sender.send_many(messages.clone()).await.unwrap();
        for message in messages {
            assert_eq!(receiver.recv().await.unwrap(), message);
        }
    });
}

#[test]
fn an_impostor_or_another_federation_is_refused() {
    simulate(|context| async move {
        echo(&context, 1).await;
        let other = SigningKey::from_seed([2; 32]).public();
        for (namespace, key) in [(NAMESPACE, other), (b"another", guardian().public())] {
            let result =
                session::dial(context.child("client"), namespace, "127.0.0.1:1", key, 10).await;
            assert!(matches!(result, Err(Error::Handshake(_))));
        }
    });
}

#[test]
fn an_oversized_message_ends_the_session() {
    simulate(|context| async move {
        echo(&context, 1).await;
        assert!(ask(&context, "127.0.0.1:1", vec![0; 1000]).await.is_ok());
        assert!(matches!(ask(&context, "127.0.0.1:1", vec![0; 1001]).await, Err(Error::Stream(_))));
    });
}

#[test]
fn a_handshake_survives_five_seconds_of_delay_each_way() {
    simulate(|context| async move {
        echo(&context, 1).await;
        Link::open(&context, local(2), local(1), Duration::from_secs(5)).await;
        assert_eq!(ask(&context, "127.0.0.1:2", vec![7]).await.unwrap(), [7]);
    });
}

#[test]
fn neither_side_waits_for_ever_on_a_silent_one() {
    simulate(|context: Context| async move {
        let mut listener = context.bind(local(1)).await.unwrap();
        let _silent_client = context.dial(local(1)).await.unwrap();
        let (_, sink, stream) = listener.accept().await.unwrap();
        let result =
            session::accept(context.child("guardian"), NAMESPACE, &guardian(), sink, stream, 10)
                .await;
        assert!(matches!(result, Err(Error::Timeout)));
        assert!(matches!(ask(&context, "127.0.0.1:1", vec![]).await, Err(Error::Timeout)));
    });
}

#[test]
fn a_name_whose_first_address_is_dead_costs_under_a_second() {
    simulate(|context: Context| async move {
        echo(&context, 1).await;
        let (dead, refusing) = ([10, 0, 0, 1].into(), [10, 0, 0, 2].into());
        context.resolver_register("alpha", Some(vec![dead, refusing, local(1).ip()]));
        let network = BlackHole(context.child("network"), dead);
        let (client, start) = (runtime::Overlay::new(context.child("client")), context.current());
        let client = client.with_network(network);
        session::dial(client, NAMESPACE, "alpha:1", guardian().public(), 1000).await.unwrap();
        assert!(context.current() < start + Duration::from_secs(1));
    });
}

//! Crowds at a guardian's client port that come from a gateway's own address, as all do behind a proxy.
//!
//! Guardian 3 is stopped, so every answer needs guardian 0.

use std::time::Duration;

use commonware_runtime::{Clock, Network, Sink, Supervisor};
use futures::future::{join, join_all};
use harbormint_client::{Config, Mint, Quorum};
use harbormint_protocol::{GuardianId, Nonce, Serial};
use harbormint_testkit::simulator::runtime::Context;
use harbormint_transport::version::VERSION;

use crate::world::{World, behind_proxy, simulate};

/// Five times the guardian's seats, and more than all of them between two of a gateway's frames.
const CROWD: u32 = 5_000;
const GAP: Duration = Duration::from_micros(100);

#[test]
fn connections_that_finish_no_handshake_throw_out_no_session() {
    for opening in [Vec::new(), [*b"hmnt", VERSION.to_le_bytes()].concat()] {
        simulate(4, async |world| {
            let home = world.stranger().await;
            world.stop(3);
            let gateway = start_gateway(world, &home);
            gateway.wait_connected(3).await.unwrap();
            join(crowd(world, &home, &opening), async {
                for _ in 0..1_000 {
                    world.sleep(Duration::from_millis(1)).await;
                    assert_eq!(gateway.connected(), 3);
                }
                read(&gateway).await;
            })
            .await;
        });
    }
}

#[test]
fn silent_connections_neither_throw_out_a_handshake_nor_hold_it_up() {
    simulate(4, async |world| {
        let home = world.stranger().await;
        world.stop(3);
        join(crowd(world, &home, &[]), async {
            world.sleep(GAP * CROWD / 2).await;
            let gateway = start_gateway(world, &home);
            let began = home.current();
            read(&gateway).await;
            let took = home.current().duration_since(began).unwrap();
            assert!(took < Duration::from_millis(400), "{took:?}");
        })
        .await;
    });
}

fn start_gateway(world: &World, home: &Context) -> Quorum {
    let mut config = Config { asks_ready: true, ..Config::new(world.federation.clone()) };
    config.addresses.insert(GuardianId(0), behind_proxy(0));
    Quorum::start(home.child("gateway"), config)
}

/// Connections to guardian 0 that send `opening` and then nothing.
async fn crowd(world: &World, home: &Context, opening: &[u8]) -> impl Sized {
    let connect = async |number| {
        world.sleep(GAP * number).await;
        let (mut sink, stream) = home.dial(behind_proxy(0).parse().unwrap()).await.unwrap();
        if !opening.is_empty() {
            let _ = sink.send(opening.to_vec()).await;
        }
        (sink, stream)
    };
    join_all((0..CROWD).map(connect)).await
}

async fn read(gateway: &Quorum) {
    gateway.check(Nonce([0; 32]), vec![Serial([0; 32])]).await.unwrap();
}

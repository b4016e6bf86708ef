//! What it costs the guardians that every wallet reads the restore notices before it pays.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use commonware_runtime::Supervisor;
use futures::future::join_all;
use harbormint_client::{Config, Direction, Mint, Quorum};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::*;
use rand::RngExt;

use crate::{
    strangers::submit,
    world::{World, simulate},
};

const PAGE: NoticePage = NoticePage(0);
const WALLETS: usize = 200;

#[test]
fn wallets_share_one_reading_of_a_page_and_each_sees_the_notice_that_was_just_filed() {
    simulate(4, async |world| {
        // Enough for a group, which is then sealed into a segment.
        let mut filed = Vec::new();
        for _ in 0..70 {
            filed.push(restore(world).await);
        }
        let sealed = world.status(0).epoch + 2;
        while world.status(0).certified_epoch < sealed {
            world.pay(1).await;
        }

        let received = Arc::new(AtomicUsize::new(0));
        let (mut config, counted) = (Config::new(world.federation.clone()), received.clone());
        config.hold = Duration::from_secs(1);
        config.tap = Some(Arc::new(move |_, direction, frame| {
            counted
                .fetch_add(if direction == Direction::Received { frame.len() } else { 0 }, Relaxed);
        }));
        let gateway = Quorum::start(world.stranger().await, config);
        gateway.wait_connected(4).await.unwrap();
        world.wait_until_level().await;
        assert_eq!(read(world, &gateway).await, filed);
        for _ in 0..2 {
            filed.push(restore(world).await);
            world.sleep(Duration::from_secs(2)).await;

            let page_reads = || world.metric_max("page_reads_total");
            let before = (page_reads(), received.load(Relaxed));
            let pages = join_all((0..WALLETS).map(|_| read(world, &gateway))).await;
            assert!(pages.iter().all(|page| *page == filed));
            world.sleep(Duration::from_secs(2)).await;
            assert!(before.0 > 0 && page_reads() == before.0, "{before:?}, {}", page_reads());
            let bytes_each = (received.load(Relaxed) - before.1) / WALLETS / 4;
            assert!(bytes_each < encode(&filed).len() / 8, "{bytes_each} bytes for each wallet");
        }
    });
}

/// The notices on the first page, as a wallet verifies them.
async fn read(world: &World, gateway: &Quorum) -> Vec<RestoreNotice> {
    let nonce = Nonce(world.runtime.child("nonce").random());
    let readings = gateway.list(nonce, PAGE).await.unwrap();
    readings.notices(&world.federation, nonce, PAGE).unwrap().on_page
}

/// Has a request accepted that files a notice.
async fn restore(world: &World) -> RestoreNotice {
    let [key, tag] = [(); 2].map(|()| SigningKey::random(&mut world.runtime.child("key")));
    let (keyset, serial) = (world.federation.active_keyset().id(), Serial::of(&key));
    let denomination = Denomination::new(0).unwrap();
    let signature = world.mint_keys[0].sign_message(&serial.0);
    let notes = vec![Note { keyset, denomination, serial, signature }];
    let outputs = vec![OutputSecret::from_seed(denomination, &serial.0).output()];
    let terms = Terms { tag: Tag::of(&tag), keyset, outputs, payout: None };
    let inputs = Inputs::Restoring(notes, Salt([0; _]), NoticeMac([0; 8]));
    let request = Arc::new(Request::signed(world.federation.id(), inputs, terms, [&tag, &key]));
    submit(&world.client, &request).await.unwrap();
    request.restore_notice().unwrap()
}

//! What an operator sees of a guardian that sends false signatures.

use std::{fs, thread, time::Duration};

use commonware_p2p::{Recipients, Sender as _};
use commonware_runtime::{Clock as _, Quota, Supervisor as _};
use commonware_utils::NZU32;
use harbormint_guardian::{
    Checkpoint,
    checkpoint::{
        Endorsement, Heading,
        wire::{Message, News},
    },
};
use harbormint_guardian_server::secrets::read_keys;
use harbormint_protocol::{GuardianId, encode};
use harbormint_runtime::{Context, without_disk};
use harbormint_testkit::local::Local;
use harbormint_transport::peers;
use tokio::sync::oneshot;

use crate::{
    dashboard::until_shown,
    harness::{guardian, random_key, with_federation},
};

const CHANNELS: u64 = 8;
const CHECKPOINT_CHANNEL: usize = 5;

#[test]
fn false_signatures_on_checkpoints_mute_their_senders_until_they_are_repaired() {
    with_federation(7, async |local, member| {
        let heading = Heading { epoch: 9, ..Checkpoint::genesis(local.federation()).heading() };
        let signature = random_key().sign(&heading.message(local.federation()));
        let signatures = local.federation().guardian_ids().map(|id| (id, signature)).collect();
        let vote =
            News { height: 0, newest: None, computed: vec![], votes: vec![(heading, signature)] };
        let endorsement = News {
            height: 0,
            newest: Some(Endorsement { heading, signatures }),
            computed: vec![],
            votes: vec![],
        };
        let cheats = [impersonate(local, 5, vote), impersonate(local, 6, endorsement)];

        for cheat in &local.federation().charter().guardians[5..] {
            until_shown(local, &[], &format!("MUTED      {}", cheat.name));
        }
        member.deposit(&[0]).await;
        let metrics = local.get(guardian(0), "/metrics").unwrap();
        for metric in ["peer_ignored_total{", "peer_mutes_total{"] {
            let is_counted = |line: &&str| line.contains(metric) && !line.ends_with(" 0");
            assert_eq!(metrics.lines().filter(is_counted).count(), 2, "{metrics}");
        }
        let log = fs::read_to_string(local.layout().log(guardian(0))).unwrap();
        for said in ["on a checkpoint guardian=5", "that no quorum signed guardian=6"] {
            assert!(log.contains(said), "{log}");
        }

        for (number, (stop, cheat)) in (5..).zip(cheats) {
            drop(stop);
            cheat.join().unwrap();
            local.start(guardian(number)).unwrap();
        }
        until_shown(local, &[], "all 7 guardians are up");
    });
}

/// Takes a guardian's place, and sends `news` again and again until the sender is dropped.
fn impersonate(
    local: &mut Local,
    number: u8,
    news: News,
) -> (oneshot::Sender<()>, thread::JoinHandle<()>) {
    local.kill(guardian(number)).unwrap();
    let (federation, keys) = read_keys(&local.layout().keys(guardian(number)), None).unwrap();
    let address = |id| local.ports().guardian(id)[0];
    let roster = federation.guardian_ids().zip(&federation.charter().guardians);
    let config = peers::Config {
        namespace: federation.id().0.to_vec(),
        identity: keys.identity.clone(),
        listen: address(GuardianId(number)),
        roster: roster.map(|(id, it)| (it.identity, address(id).to_string())).collect(),
        message_bytes_max: 2 << 20,
    };
    let (stop, mut stopped) = oneshot::channel();
    let cheat = async move |context: Context| {
        let networks = peers::networks(context.child("peers"), config, &Default::default());
        let quota = Quota::per_second(NZU32!(4096));
        // Checkpoints travel with the bulk, on the second connection.
        let [_votes, (mut channels, _oracle)] = networks.unwrap().map(|(mut network, oracle)| {
            let channels = Vec::from_iter((0..CHANNELS).map(|it| network.register(it, quota)));
            network.start();
            (channels, oracle)
        });
        let message = encode(&Message::News(news));
        while stopped.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
            channels[CHECKPOINT_CHANNEL].0.send(Recipients::All, message.clone(), false);
            context.sleep(Duration::from_millis(20)).await;
        }
    };
    (stop, thread::spawn(|| without_disk(1, cheat).unwrap()))
}

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use commonware_macros::select;
use commonware_p2p::{Blocker, Receiver, Recipients, Sender};
use commonware_runtime::deterministic::Context;
use commonware_runtime::{
    Clock, Handle, Listener, Network, Quota, Sink, Spawner, Stream, Supervisor,
};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_runtime::Overlay;
use harbormint_transport::{Error, keys, peers};

use crate::black_hole::BlackHole;
use crate::link::Link;
use crate::{local, simulate};

const MIB: usize = 1 << 20;

struct Guardian {
    key: keys::PeerKey,
    sender: peers::Sender<Context>,
    receiver: peers::Receiver,
    oracle: peers::Oracle,
    network: Handle<()>,
}

/// Guardian `index` of `n`, in key order. It is reached at port 100 + `index`, through a link.
fn config(index: usize, n: u8, port: u16) -> peers::Config {
    let mut identities: Vec<_> = (0..n).map(|byte| SigningKey::from_seed([byte; 32])).collect();
    identities.sort_by_key(SigningKey::public);
    let entry = |(key, port): (&SigningKey, u16)| (key.public(), format!("proxy.example:{port}"));
    peers::Config {
        namespace: b"federation".to_vec(),
        identity: identities[index].clone(),
        listen: local(port),
        roster: identities.iter().zip(100..).map(entry).collect(),
        message_bytes_max: MIB as u32,
    }
}

fn start(context: &Context, config: peers::Config) -> Guardian {
    let key = keys::to_peer(&config.identity.public()).unwrap();
    let context = context.child("guardian").with_attribute("port", config.listen.port());
    let (mut network, oracle) = peers::network(context, config).unwrap();
    let (sender, receiver) = network.register(0, Quota::per_second(NonZeroU32::new(1000).unwrap()));
    Guardian { key, sender, receiver, oracle, network: network.start() }
}

async fn federation(context: &Context, n: u8, delay: Duration) -> (Vec<Guardian>, Vec<Link>) {
    context.resolver_register("proxy.example", Some(vec![local(0).ip()]));
    let (mut guardians, mut links) = (Vec::new(), Vec::new());
    for index in 0..u16::from(n) {
        links.push(Link::open(context, local(100 + index), local(200 + index), delay).await);
        guardians.push(start(context, config(index.into(), n, 200 + index)));
    }
    (guardians, links)
}

/// Whether something that `from` starts sending now reaches `to` within `seconds`.
async fn reaches(context: &Context, from: &Guardian, to: &mut Guardian, seconds: u64) -> bool {
    let (mut sender, recipient) = (from.sender.clone(), Recipients::One(to.key.clone()));
    let message = format!("{:?}", context.current()).into_bytes();
    let keep_sending = async {
        for _ in 0..seconds * 10 {
            sender.send(recipient.clone(), message.clone(), false);
            context.sleep(Duration::from_millis(100)).await;
        }
    };
    let arrival = async {
        loop {
            let (peer, received) = to.receiver.recv().await.unwrap();
            if peer == from.key && received.as_ref() == message {
                return;
            }
        }
    };
    select! {
        () = arrival => true,
        () = keep_sending => false,
    }
}

/// Whether the first two guardians reach each other, each within `seconds`.
async fn connected(context: &Context, guardians: &mut [Guardian], seconds: u64) -> bool {
    let [a, b] = guardians.get_disjoint_mut([0, 1]).unwrap();
    reaches(context, a, b, seconds).await && reaches(context, b, a, seconds).await
}

#[test]
fn thirty_one_guardians_behind_one_proxy_hear_each_other_within_two_seconds() {
    simulate(|context| async move {
        let (mut guardians, _) = federation(&context, 31, Duration::from_millis(40)).await;
        context.sleep(Duration::from_secs(2)).await;
        for guardian in &mut guardians {
            assert_eq!(guardian.sender.send(Recipients::All, vec![1], false).len(), 30);
        }
        for guardian in &mut guardians {
            for _ in 0..30 {
                guardian.receiver.recv().await.unwrap();
            }
        }
    });
}

#[test]
fn connections_form_and_last_under_five_seconds_of_delay_each_way() {
    simulate(|context| async move {
        let (mut guardians, _) = federation(&context, 2, Duration::from_secs(5)).await;
        assert!(connected(&context, &mut guardians, 17).await);
        for _ in 0..5 {
            assert!(connected(&context, &mut guardians, 6).await);
            context.sleep(Duration::from_secs(15)).await;
        }
    });
}

#[test]
fn a_restarted_guardian_is_back_within_a_second() {
    simulate(|context| async move {
        let (mut guardians, links) = federation(&context, 2, Duration::from_millis(40)).await;
        assert!(connected(&context, &mut guardians, 1).await);
        for (index, port) in [(0, 300), (1, 301)] {
            guardians[index].network.abort();
            context.sleep(Duration::from_secs(5)).await;
            guardians[index] = start(&context, config(index, 2, port));
            links[index].redirect(local(port));
            assert!(connected(&context, &mut guardians, 1).await);
        }
    });
}

#[test]
fn a_guardian_that_starts_a_moment_after_its_caller_is_reached_at_once() {
    simulate(|context| async move {
        context.resolver_register("proxy.example", Some(vec![local(0).ip()]));
        let _link = Link::open(&context, local(101), local(201), Duration::from_millis(1)).await;
        let mut caller = start(&context, config(0, 2, 200));
        context.sleep(Duration::from_millis(50)).await;
        let mut late = start(&context, config(1, 2, 201));
        context.sleep(Duration::from_millis(140)).await;
        caller.sender.send(Recipients::All, vec![1], false);
        select! {
            message = late.receiver.recv() => assert_eq!(message.unwrap().0, caller.key),
            () = context.sleep(Duration::from_secs(1)) => panic!("they were not connected yet"),
        }
    });
}

#[test]
fn a_connection_that_died_in_silence_is_replaced() {
    simulate(|context| async move {
        let (mut guardians, links) = federation(&context, 2, Duration::from_millis(40)).await;
        assert!(connected(&context, &mut guardians, 1).await);
        links[1].freeze(&context);
        assert!(!connected(&context, &mut guardians, 5).await);
        assert!(connected(&context, &mut guardians, 7).await);
    });
}

/// Bug 404. Six donors share 0.5 Mbit/s, so each takes 25 s over a chunk.
#[test]
fn a_connection_lasts_while_a_long_message_trickles_in_and_no_longer() {
    simulate(|context| async move {
        let (mut guardians, links) = federation(&context, 2, Duration::from_millis(40)).await;
        context.sleep(Duration::from_secs(1)).await;
        links[1].narrow(62_500 / 6);
        for (from, to) in [(0, 1), (1, 0)] {
            let chunk: Vec<_> = (0..MIB / 4).map(|at| (at % 251) as u8).collect();
            guardians[from].sender.send(Recipients::All, chunk.clone(), false);
            select! {
                message = guardians[to].receiver.recv() => assert!(message.unwrap().1.as_ref() == chunk),
                () = context.sleep(Duration::from_secs(27)) => panic!("no whole chunk came"),
            }
        }

        guardians[0].sender.send(Recipients::All, vec![0; MIB / 4], false);
        context.sleep(Duration::from_secs(15)).await;
        links[1].freeze(&context);
        assert!(!connected(&context, &mut guardians, 5).await);
        assert!(connected(&context, &mut guardians, 7).await);
    });
}

#[test]
fn what_piled_up_during_a_short_partition_arrives_at_once() {
    simulate(|context| async move {
        let (mut guardians, links) = federation(&context, 2, Duration::from_millis(40)).await;
        context.sleep(Duration::from_secs(1)).await;
        let healed_at = context.current() + Duration::from_secs(5);
        links[1].hold(healed_at);
        for _ in 0..100 {
            guardians[0].sender.send(Recipients::All, vec![0], false);
            context.sleep(Duration::from_millis(50)).await;
        }
        for _ in 0..100 {
            guardians[1].receiver.recv().await.unwrap();
        }
        let late = context.current().duration_since(healed_at).unwrap();
        assert!(late < Duration::from_millis(250), "{late:?}");
    });
}

#[test]
fn a_paused_peer_does_not_hold_up_thirty_megabytes_a_second_to_another() {
    simulate(|context| async move {
        let (mut guardians, links) = federation(&context, 3, Duration::from_millis(40)).await;
        context.sleep(Duration::from_secs(1)).await;
        links[2].freeze(&context);

        // The small messages overflow the paused peer's queue.
        let sizes = || (0..30).flat_map(|_| [MIB].into_iter().chain([1; 30]));
        let started = context.current();
        for size in sizes() {
            guardians[0].sender.send(Recipients::All, vec![0; size], false);
            context.sleep(Duration::from_millis(1)).await;
        }
        for size in sizes() {
            assert_eq!(guardians[1].receiver.recv().await.unwrap().1.len(), size);
        }
        let seconds = context.current().duration_since(started).unwrap().as_secs_f64();
        assert!(sizes().sum::<usize>() as f64 / seconds >= 30e6, "it took {seconds} s");
    });
}

#[test]
fn a_ban_expires() {
    simulate(|context| async move {
        let (mut guardians, _) = federation(&context, 2, Duration::ZERO).await;
        assert!(connected(&context, &mut guardians, 1).await);
        let banned = guardians[0].key.clone();
        guardians[1].oracle.block(banned);
        context.sleep(Duration::from_secs(1)).await;
        assert!(!connected(&context, &mut guardians, 5).await);
        assert!(connected(&context, &mut guardians, 6).await);
    });
}

#[test]
fn a_stranger_or_another_federation_gets_no_connection() {
    simulate(|context| async move {
        let (mut guardians, _) = federation(&context, 2, Duration::ZERO).await;
        guardians[0].network.abort();

        let mut foreign = config(0, 2, 300);
        foreign.namespace = b"another".to_vec();
        let mut stranger = config(0, 2, 301);
        let dials = |key: &SigningKey| key.public() < stranger.roster[1].0;
        let identity = (2..).map(|byte| SigningKey::from_seed([byte; 32])).find(dials).unwrap();
        (stranger.roster[0].0, stranger.identity) = (identity.public(), identity);

        for (config, welcome) in [(foreign, false), (stranger, false), (config(0, 2, 302), true)] {
            let caller = start(&context, config);
            assert_eq!(reaches(&context, &caller, &mut guardians[1], 3).await, welcome);
        }
    });
}

/// Calls `port` every `gap` from the peers' own address, sends `opening` or a part of it, and stays.
fn pester(context: &Context, port: u16, gap: Duration, opening: Vec<u8>) {
    context.child("stranger").spawn(move |context| async move {
        let mut open = VecDeque::new();
        for length in [0, 9, opening.len()].into_iter().cycle() {
            if let Ok((mut sink, stream)) = context.dial(local(port)).await {
                let _ = sink.send(opening[..length].to_vec()).await;
                open.truncate(2_000);
                open.push_front((sink, stream));
            }
            context.sleep(gap).await;
        }
    });
}

/// The greeting and the knock with which guardian 0 of `n` calls guardian `index`.
async fn overhear(context: &Context, n: u8, index: usize, port: u16) -> Vec<u8> {
    let (mut listener, mut config) =
        (context.bind(local(port)).await.unwrap(), config(0, n, port + 1));
    config.roster[index].1 = local(port).to_string();
    let caller = start(context, config);
    let (_, _sink, mut stream) = listener.accept().await.unwrap();
    let opening = stream.recv(120).await.unwrap().coalesce().as_ref().to_vec();
    caller.network.abort();
    opening
}

#[test]
fn strangers_who_have_overheard_a_knock_delay_neither_side_of_a_restart() {
    simulate(|context| async move {
        let opening = overhear(&context, 2, 1, 400).await;
        let (mut guardians, links) = federation(&context, 2, Duration::from_millis(40)).await;
        for port in [200, 201, 300, 301] {
            pester(&context, port, Duration::from_millis(1), opening.clone());
        }
        for (index, port) in [(0, 300), (1, 301)] {
            guardians[index].network.abort();
            context.sleep(Duration::from_secs(2)).await;
            guardians[index] = start(&context, config(index, 2, port));
            context.sleep(Duration::from_millis(100)).await;
            links[index].redirect(local(port));
            assert!(connected(&context, &mut guardians, 1).await);
        }
    });
}

#[test]
fn strangers_do_not_push_out_a_handshake_whose_packets_take_five_seconds() {
    simulate(|context| async move {
        let opening = overhear(&context, 2, 1, 400).await;
        Link::open(&context, local(150), local(201), Duration::ZERO).await.call_with_first_bytes();
        Link::open(&context, local(101), local(150), Duration::from_secs(5)).await;
        context.resolver_register("proxy.example", Some(vec![local(0).ip()]));
        let mut guardians =
            [0, 1].map(|index| start(&context, config(index, 2, 200 + index as u16)));
        pester(&context, 201, Duration::from_millis(1), opening);
        assert!(connected(&context, &mut guardians, 17).await);
    });
}

#[test]
fn a_cheat_that_knocks_and_stalls_uses_up_only_its_own_handshakes() {
    simulate(|context| async move {
        // The cheat is guardian 0. What it would say to guardian 2 is gathered beforehand.
        let mut openings = Vec::new();
        for number in 0..400 {
            openings.push(overhear(&context, 3, 2, 400 + 2 * number).await);
        }
        context.resolver_register("proxy.example", Some(vec![local(0).ip()]));
        let mut listener = start(&context, config(2, 3, 102));
        context.child("cheat").spawn(|context| async move {
            let mut open = Vec::new();
            for opening in openings {
                context.sleep(Duration::from_millis(5)).await;
                let (mut sink, stream) = context.dial(local(102)).await.unwrap();
                sink.send(opening).await.unwrap();
                open.push((sink, stream));
            }
            std::future::pending::<()>().await
        });
        context.sleep(Duration::from_secs(1)).await;
        let caller = start(&context, config(1, 3, 101));
        context.sleep(Duration::from_millis(50)).await;
        let recipient = Recipients::One(listener.key.clone());
        assert_eq!(caller.sender.clone().send(recipient, vec![1], false).len(), 1);
        listener.receiver.recv().await.unwrap();
    });
}

#[test]
fn a_roster_must_name_each_guardian_once() {
    simulate(|context| async move {
        let (mut without_me, mut repeated) = (config(0, 4, 1), config(0, 4, 1));
        without_me.roster.remove(0);
        repeated.roster[2].0 = repeated.roster[1].0;
        for config in [without_me, repeated] {
            assert!(matches!(
                peers::network(context.child("guardian"), config),
                Err(Error::Roster)
            ));
        }
    });
}

#[test]
fn a_peer_is_read_no_faster_than_160_mib_a_second() {
    simulate(|context| async move {
        let (mut guardians, _links) = federation(&context, 2, Duration::ZERO).await;
        assert!(connected(&context, &mut guardians, 1).await);
        let (junk, start) = (bytes::Bytes::from(vec![0; MIB]), context.current());
        for _ in 0..80 {
            guardians[0].sender.send(Recipients::All, junk.clone(), false);
        }
        let mut read = 0;
        while read < 80 * MIB {
            read += guardians[1].receiver.recv().await.unwrap().1.len();
        }
        let took = context.current().duration_since(start).unwrap();
        assert!((470..600).contains(&took.as_millis()), "{took:?}");
    });
}

#[test]
fn a_dead_address_of_a_name_delays_no_peer_for_a_second() {
    simulate(|context| async move {
        let (n, dead) = (13, [10, 0, 0, 1].into());
        context.resolver_register("proxy.example", Some(vec![dead, local(0).ip()]));
        let others = (1..n).map(|it| start(&context, config(it.into(), n, 100 + u16::from(it))));
        let mut others: Vec<_> = others.collect();
        let caller = Overlay::new(context.child("caller"));
        let caller = caller.with_network(BlackHole(context.child("network"), dead));
        let (mut network, _oracle) = peers::network(caller, config(0, n, 100)).unwrap();
        let (mut sender, _receiver) = network.register(0, Quota::per_second(NonZeroU32::MIN));
        network.start();
        context.sleep(Duration::from_secs(1)).await;
        sender.send(Recipients::All, vec![1], false);
        for other in &mut others {
            select! {
                received = other.receiver.recv() => assert_eq!(received.unwrap().1.as_ref(), [1]),
                () = context.sleep(Duration::from_secs(1)) => panic!("a peer is not connected"),
            }
        }
    });
}

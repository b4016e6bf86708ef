//! The runtime's connections on a path that loses packets. The simulator never runs this code.

use std::{
    io::ErrorKind,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
    time::Instant,
};

use commonware_runtime::{
    Error, Listener as _, Network as _, Sink as _, Spawner as _, Stream as _, Supervisor as _,
};
use harbormint_runtime::{Context, Link, Sink, Stream, Transport, Trust, without_disk};
use harbormint_seeds as seeds;
use harbormint_wan::{Conditions, Exposure, Wan, address};
use rand::RngExt;

use super::{MS, PATIENCE, PORT, ran_in_a_user_namespace, udp};

const CALLER: usize = 0;
const SERVER: usize = 1;
const STRANGER: usize = 2;
const OPENING_BYTES: usize = 100;
/// No multiple of a packet, so that the move falls anywhere.
const BLOCK_BYTES: usize = 50_021;

struct Call {
    sink: Sink,
    stream: Stream,
    link: Link,
    opening: Vec<u8>,
}

#[test]
fn a_link_that_loses_packets_in_either_direction_moves_to_quic_and_loses_no_byte() {
    if ran_in_a_user_namespace() {
        return;
    }
    for (from, to) in [(CALLER, SERVER), (SERVER, CALLER)] {
        let wan = far_apart(0.0);
        wan.set(from, to, Conditions { delay: 5 * MS, loss: 0.05, ..Conditions::default() });
        with_echo(&wan, Some(Trust::Earned), async |context| {
            let call = &mut Call::on_quic(&context).await;
            for _ in 0..10 {
                call.exchange().await.unwrap();
            }
            assert!(call.link.report().unwrap().round_trip_ms >= 10);
        });
    }
}

#[test]
fn a_link_goes_back_to_tcp_when_its_loss_ends_and_can_move_again() {
    if ran_in_a_user_namespace() {
        return;
    }
    let wan = far_apart(0.05);
    with_echo(&wan, Some(Trust::Earned), async |context| {
        let (mut call, start) = (Call::on_quic(&context).await, Instant::now());
        set_both_ways(&wan, far(0.0));
        // Many packets without a loss, and then a rate that TCP can take over.
        for pause in [[0; 250].as_slice(), &[150; 30]].concat().into_iter().cycle() {
            call.exchange_blocks(if pause == 0 { 3 } else { 1 }).await.unwrap();
            tokio::time::sleep(pause * MS).await;
            if call.transport() == Transport::Tcp {
                break;
            }
            assert!(start.elapsed() < PATIENCE);
        }
        set_both_ways(&wan, far(0.05));
        call.until_on_quic().await;
    });
}

#[test]
fn where_udp_goes_dead_the_link_ends_and_the_next_one_serves_over_tcp() {
    if ran_in_a_user_namespace() {
        return;
    }
    let wan = far_apart(0.03);
    with_echo(&wan, Some(Trust::Known), async |context| {
        let mut call = Call::on_quic(&context).await;
        wan.block_udp(true);
        call.exchange().await.unwrap_err();
        Call::open(&context).await.stays_on_tcp().await;
        wan.block_udp(false);
        Call::on_quic(&context).await;
    });
}

#[test]
fn where_udp_is_throttled_the_link_ends_and_the_next_one_serves_over_tcp() {
    if ran_in_a_user_namespace() {
        return;
    }
    let wan = far_apart(0.0);
    let lose =
        |loss| wan.set(CALLER, SERVER, Conditions { delay: 5 * MS, loss, ..Default::default() });
    with_echo(&wan, Some(Trust::Known), async |context| {
        lose(0.01);
        let (mut call, start) = (Call::on_quic(&context).await, Instant::now());
        lose(0.0);
        wan.lose_udp(0.3);
        while call.exchange().await.is_ok() {
            assert!(start.elapsed() < PATIENCE, "it stays on QUIC");
        }
        let mut call = Call::open(&context).await;
        call.exchange().await.unwrap();
        assert_eq!(call.transport(), Transport::Tcp);
    });
}

#[test]
fn a_link_serves_on_when_its_path_gets_a_lower_mtu() {
    if ran_in_a_user_namespace() {
        return;
    }
    let wan = far_apart(0.02);
    with_echo(&wan, Some(Trust::Known), async |context| {
        let mut call = Call::on_quic(&context).await;
        for mtu in [1_500, 1_280] {
            wan.narrow_udp(mtu);
            for _ in 0..10 {
                call.exchange().await.unwrap();
            }
        }
        assert_eq!(call.transport(), Transport::Quic);
    });
}

#[test]
fn a_caller_that_has_not_earned_quic_stays_on_tcp() {
    if ran_in_a_user_namespace() {
        return;
    }
    with_echo(&far_apart(0.03), None, async |context| {
        Call::open(&context).await.stays_on_tcp().await;
    });
}

#[test]
fn no_datagram_of_a_stranger_is_answered_and_none_disturbs_a_link() {
    if ran_in_a_user_namespace() {
        return;
    }
    let (wan, answers) = (far_apart(0.03), Arc::<Exposure>::default());
    wan.set(SERVER, STRANGER, Conditions { exposure: Some(answers.clone()), ..Default::default() });
    let (stranger, neighbour) = (udp(&wan, STRANGER), udp(&wan, CALLER));
    with_echo(&wan, Some(Trust::Earned), async |context| {
        let (mut call, start) = (Call::open(&context).await, Instant::now());
        let ticket = blake3::derive_key("harbormint QUIC ticket", &call.opening[..96]);
        let mut rounds_on_quic = 0;
        while rounds_on_quic < 5 {
            for len in [0, 1, 25, 26, 100, 1_200, 1_472, 9_000] {
                // QUIC would answer an unknown version, and a short header with an unknown id.
                let unknown_version = [&[0xc0, 9, 9, 9, 9, 20][..], &ticket[..20], &[0]].concat();
                for start in [&[][..], &[0x40], &[0xc0, 0, 0, 0, 1, 20], &unknown_version] {
                    let datagram = &[start, &random(len)].concat()[..len];
                    stranger.send_to(datagram, server()).unwrap();
                    // From the right address, only the ticket is missing.
                    if start != unknown_version {
                        neighbour.send_to(datagram, server()).unwrap();
                    }
                }
            }
            call.exchange().await.unwrap();
            rounds_on_quic += usize::from(call.transport() == Transport::Quic);
            assert!(start.elapsed() < PATIENCE);
        }
    });
    neighbour.set_nonblocking(true).unwrap();
    assert_eq!(neighbour.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(answers.passed.load(Relaxed), 0);
}

impl Call {
    async fn open(context: &Context) -> Self {
        let (mut sink, mut stream) = context.dial(server()).await.unwrap();
        let (link, opening) = (Link::of(&sink).unwrap(), random(OPENING_BYTES));
        sink.send(opening.clone()).await.unwrap();
        stream.recv(1).await.unwrap();
        assert!(link.allow_quic(Trust::Known));
        Self { sink, stream, link, opening }
    }

    async fn on_quic(context: &Context) -> Self {
        let mut call = Self::open(context).await;
        call.until_on_quic().await;
        call
    }

    async fn until_on_quic(&mut self) {
        let start = Instant::now();
        while self.transport() == Transport::Tcp {
            self.exchange().await.unwrap();
            assert!(start.elapsed() < PATIENCE);
        }
        self.exchange().await.unwrap();
    }

    /// Long after the loss that would have moved it.
    async fn stays_on_tcp(mut self) {
        for _ in 0..15 {
            self.exchange().await.unwrap();
        }
        let report = self.link.report().unwrap();
        assert!(report.transport == Transport::Tcp && report.lost_per_million > 0, "{report:?}");
    }

    fn transport(&self) -> Transport {
        self.link.report().unwrap().transport
    }

    async fn exchange(&mut self) -> Result<(), Error> {
        self.exchange_blocks(1).await
    }

    async fn exchange_blocks(&mut self, count: usize) -> Result<(), Error> {
        let block = random(count * BLOCK_BYTES);
        self.sink.send(block.clone()).await?;
        assert!(self.stream.recv(block.len()).await?.coalesce().as_ref() == block);
        Ok(())
    }
}

/// Runs `test` on the caller's host, while the server sends back each block.
fn with_echo(wan: &Wan, trust: Option<Trust>, test: impl AsyncFnOnce(Context) + Send) {
    let ((end, ended), (listening, listens)) =
        (tokio::sync::oneshot::channel::<()>(), mpsc::channel());
    let serve = async move |context: Context| {
        let mut listener = context.bind((std::net::Ipv4Addr::UNSPECIFIED, PORT).into()).await;
        listening.send(()).unwrap();
        let accept = async {
            while let Ok((_, sink, stream)) = listener.as_mut().unwrap().accept().await {
                context.child("echo").spawn(move |_| echo(sink, stream, trust));
            }
        };
        tokio::select! {
            () = accept => {}
            _ = ended => {}
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| wan.host(SERVER).run(|| Ok(without_disk(1, serve)?)).unwrap());
        let _end = end;
        listens.recv().unwrap();
        wan.host(CALLER).run(|| Ok(without_disk(1, |context| test(context))?)).unwrap();
    });
}

async fn echo(mut sink: Sink, mut stream: Stream, trust: Option<Trust>) -> Result<(), Error> {
    stream.recv(OPENING_BYTES).await?;
    trust.inspect(|trust| assert!(Link::of(&sink).unwrap().allow_quic(*trust)));
    sink.send(vec![0]).await?;
    loop {
        sink.send(stream.recv(BLOCK_BYTES).await?).await?;
    }
}

fn far_apart(loss: f64) -> Wan {
    let wan = Wan::new([None; 3]).unwrap();
    set_both_ways(&wan, far(loss));
    wan
}

fn far(loss: f64) -> Conditions {
    Conditions { delay: 5 * MS, loss, ..Conditions::default() }
}

fn set_both_ways(wan: &Wan, conditions: Conditions) {
    wan.set(CALLER, SERVER, conditions.clone());
    wan.set(SERVER, CALLER, conditions);
}

/// Not the host's first address, from which a reply would come unless a socket chose.
fn server() -> SocketAddr {
    (address(SERVER, 1), PORT).into()
}

fn random(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    seeds::rng().fill(&mut bytes[..]);
    bytes
}

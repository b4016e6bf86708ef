//! Strangers on the peers' ports cannot keep a restarted guardian from its peers.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use futures::FutureExt;
use harbormint_protocol::GuardianId;
use harbormint_testkit::local::Local;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    crowds::{alone, peak_memory_mb},
    harness::{guardian, with_federation},
};

/// Guardian 1 is restarted. Guardian 0 dials it, and it dials guardian 2. Guardian 3 is dead, so
/// the mint needs both connections.
const TARGETS: [GuardianId; 2] = [GuardianId(1), GuardianId(2)];

/// At each port. It is more than a guardian keeps open.
const STRANGERS: u32 = 1_500;

/// A rejoin takes under a second, and one that must outwait the strangers' timeouts nearly twenty.
const KEPT_OUT: Duration = Duration::from_secs(15);

/// Between one stranger's calls. It makes for up to 5,000 a second at each port.
const PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
enum Manner {
    /// Says nothing.
    Idle,
    /// Begins as a peer does, and goes on at a byte a second.
    Slow,
    /// Sends a well-formed knock in a guardian's name, which takes a signature check to refuse.
    Hasty,
}

#[derive(Clone, Copy, Debug)]
enum Origin {
    ThePeersAddress,
    FewAddresses,
    ManySubnets,
}

#[test]
fn strangers_of_every_manner_and_origin_cannot_keep_a_guardian_out() {
    let _alone = alone();
    with_federation(4, async |local, member| {
        local.kill(guardian(3)).unwrap();
        let name = local.federation().charter().guardians[0].identity.0;
        let opening: Arc<[u8]> =
            [b"hmnt\x02\0\0\0", &name[..], &[1; 16], &name, &[1; 32]].concat().into();
        let before_mb = peak_memory_mb(local, guardian(2));
        eprintln!("with no strangers: back after {:.2?}", rejoin(local).await);

        for (manner, origin) in [
            (Manner::Idle, Origin::ManySubnets),
            (Manner::Idle, Origin::ThePeersAddress),
            (Manner::Slow, Origin::FewAddresses),
            (Manner::Hasty, Origin::ThePeersAddress),
            (Manner::Hasty, Origin::ManySubnets),
        ] {
            let (mut strangers, calls) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
            for port in TARGETS.map(|target| local.ports().guardian(target)[0]) {
                for number in 0..STRANGERS {
                    let (from, opening) = (origin.address(number), opening.clone());
                    let pester = pester(from, port, manner, opening, calls.clone());
                    // Evenly, so that no moment is free of them.
                    strangers.spawn(sleep(PAUSE * number / STRANGERS).then(|()| pester));
                }
            }
            let began = Instant::now();
            let took = rejoin(local).await;
            member.reissue(&member.deposit(&[0]).await).await;

            let rate = calls.load(Ordering::Relaxed) as f64 / began.elapsed().as_secs_f64();
            let pid = local.pid(guardian(2)).unwrap();
            let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
            let grown_mb = peak_memory_mb(local, guardian(2)) - before_mb;
            eprintln!(
                "{manner:?}, {origin:?}, {rate:.0} calls a second: back after {took:.2?}, \
                 with {descriptors} descriptors and {grown_mb} MB more"
            );
            assert!(rate > 0.0 && descriptors < STRANGERS as usize && grown_mb < 256);
        }
    });
}

/// Kills guardian 1, lets strangers gather, and returns how long it takes from its start to be live.
async fn rejoin(local: &mut Local) -> Duration {
    local.kill(guardian(1)).unwrap();
    sleep(5 * PAUSE).await;
    local.start(guardian(1)).unwrap();
    let started = Instant::now();
    while local.get(guardian(1), "/ready").is_err() {
        assert!(started.elapsed() < KEPT_OUT, "the guardian is kept out");
        sleep(Duration::from_millis(10)).await;
    }
    started.elapsed()
}

/// Calls again whenever the call has ended.
async fn pester(
    from: Ipv4Addr,
    port: SocketAddr,
    manner: Manner,
    opening: Arc<[u8]>,
    calls: Arc<AtomicUsize>,
) {
    let call = async || {
        let socket = TcpSocket::new_v4()?;
        // A reset frees the port at once, for the tests that run beside this one.
        socket.set_zero_linger()?;
        socket.bind((from, 0).into())?;
        // Only the greeting shows that the call has been accepted, and holds a place.
        let mut stream = timeout(PAUSE, socket.connect(port)).await??;
        timeout(PAUSE, stream.read_u64()).await??;
        calls.fetch_add(1, Ordering::Relaxed);
        match manner {
            Manner::Idle => io::copy(&mut stream, &mut io::sink()).await.map(drop),
            Manner::Slow => {
                for byte in opening.iter() {
                    stream.write_u8(*byte).await?;
                    sleep(Duration::from_secs(1)).await;
                }
                Ok(())
            }
            Manner::Hasty => {
                stream.write_all(&opening).await?;
                timeout(PAUSE, io::copy(&mut stream, &mut io::sink())).await?.map(drop)
            }
        }
    };
    loop {
        let _: io::Result<()> = call().await;
        sleep(PAUSE).await;
    }
}

impl Origin {
    fn address(self, stranger: u32) -> Ipv4Addr {
        let above_localhost = match self {
            Self::ThePeersAddress => 0,
            Self::FewAddresses => 1 + stranger % 4,
            Self::ManySubnets => (1 + stranger) << 8,
        };
        (u32::from(Ipv4Addr::LOCALHOST) + above_localhost).into()
    }
}

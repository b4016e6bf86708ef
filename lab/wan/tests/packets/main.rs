//! Real sockets on real namespaces.

#![allow(clippy::unwrap_used, reason = "all of this is a test")]

mod quic;

use std::{
    env, fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream, UdpSocket},
    process::Command,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use harbormint_wan::{Conditions, Exposure, Wan, address, claim_rights};
use socket2::SockRef;

const PORT: u16 = 7000;
const MS: Duration = Duration::from_millis(1);
/// It is there to end a hang, not to judge speed.
const PATIENCE: Duration = Duration::from_secs(120);

#[test]
fn datagrams_are_delayed_and_counted_and_jitter_reorders_none() {
    if ran_in_a_user_namespace() {
        return;
    }
    let wan = Wan::new([None, None]).unwrap();
    wan.set(0, 1, Conditions { delay: 40 * MS, jitter: 30 * MS, ..Conditions::default() });
    let ([sender, receiver], start) = ([0, 1].map(|host| udp(&wan, host)), Instant::now());
    for number in 0..100 {
        sender.send_to(&[number], (address(1, 0), PORT)).unwrap();
    }
    for number in 0..100 {
        let mut got = [0];
        assert_eq!(receiver.recv_from(&mut got).unwrap(), (1, (address(0, 0), PORT).into()));
        assert!(got == [number] && start.elapsed() >= 40 * MS);
    }
    assert_eq!([wan.bytes(0), wan.bytes(1)], [[2900, 0], [0, 2900]]);
}

#[test]
fn loss_takes_its_share_of_one_direction() {
    if ran_in_a_user_namespace() {
        return;
    }
    let (wan, exposure) = (Wan::new([None, None]).unwrap(), Arc::<Exposure>::default());
    wan.set(0, 1, Conditions { loss: 0.1, exposure: Some(exposure.clone()), ..Default::default() });
    let sockets = [0, 1].map(|host| udp(&wan, host));
    for (from, to) in [(0, 1), (1, 0)] {
        let sender = &sockets[from];
        let before = wan.counts().unwrap().sent;
        (0..10_000).for_each(|_| _ = sender.send_to(&[], (address(to, 0), PORT)).unwrap());
        until(|| wan.counts().unwrap().sent >= before + 10_000);
        let lost = exposure.lost.load(Relaxed);
        // Ten standard deviations.
        assert!((700..1300).contains(&lost) && lost == wan.counts().unwrap().lost, "{lost}");
        let arrived = if from == 0 { 10_000 - lost } else { 10_000 };
        until(|| wan.bytes(to)[1] == 28 * arrived);
    }
}

#[test]
fn tcp_is_cubic_in_small_packets_and_is_held_to_either_link() {
    if ran_in_a_user_namespace() {
        return;
    }
    for links in [[Some(8.0), None], [None, Some(8.0)]] {
        let wan = Wan::new(links).unwrap();
        let listener = wan.host(1).run(|| Ok(TcpListener::bind((address(1, 0), PORT))?)).unwrap();
        let mut caller =
            wan.host(0).run(|| Ok(TcpStream::connect((address(1, 0), PORT))?)).unwrap();
        let (mut called, _) = listener.accept().unwrap();
        for socket in [&caller, &called].map(SockRef::from) {
            assert!(socket.tcp_congestion().unwrap().starts_with(b"cubic"));
            assert!(socket.tcp_mss().unwrap() <= 1460);
        }
        let (sent, start) = (Vec::from_iter((0..500_000).map(|it| it as u8)), Instant::now());
        let mut got = vec![0; sent.len()];
        thread::scope(|scope| {
            scope.spawn(|| caller.write_all(&sent).unwrap());
            called.read_exact(&mut got).unwrap();
        });
        assert!(got == sent && start.elapsed() >= 500 * MS);
        assert!(SockRef::from(&caller).set_tcp_congestion(b"reno").is_err());
        wan.allow_bbr().unwrap();
        let free = wan.host(0).run(|| Ok(TcpStream::connect((address(1, 0), PORT))?)).unwrap();
        SockRef::from(&free).set_tcp_congestion(b"reno").unwrap();
    }
}

#[test]
fn a_full_link_drops_packets_but_none_that_go_out_of_band() {
    if ran_in_a_user_namespace() {
        return;
    }
    let wan = Wan::new([Some(0.01), None, None]).unwrap();
    wan.set(0, 2, Conditions { is_out_of_band: true, ..Conditions::default() });
    let [sender, _flooded, observer] = [0, 1, 2].map(|host| udp(&wan, host));
    (0..1000).for_each(|_| _ = sender.send_to(&[0; 1400], (address(1, 0), PORT)).unwrap());
    sender.send_to(&[7], (address(2, 0), PORT)).unwrap();
    assert_eq!(observer.recv(&mut [0]).unwrap(), 1);
    assert!(wan.counts().unwrap().overflowed > 800);
}

#[test]
fn a_host_has_no_route_beyond_the_network() {
    if ran_in_a_user_namespace() {
        return;
    }
    let wan = Wan::new([None]).unwrap();
    let routes =
        wan.host(0).run(|| Ok(fs::read_to_string("/proc/thread-self/net/route")?)).unwrap();
    let devices: Vec<_> = routes.lines().filter_map(|row| row.split_whitespace().next()).collect();
    assert_eq!(devices, ["Iface", "wan"]);
}

/// Without root, runs this test again as root of a user namespace. A test has too many threads to
/// become that by itself.
fn ran_in_a_user_namespace() -> bool {
    if claim_rights().is_ok() {
        return false;
    }
    let mut again = Command::new("unshare");
    again.arg("--map-root-user").arg(env::current_exe().unwrap());
    assert!(again.args(["--exact", thread::current().name().unwrap()]).status().unwrap().success());
    true
}

fn udp(wan: &Wan, host: usize) -> UdpSocket {
    let socket = wan.host(host).run(|| Ok(UdpSocket::bind(("0.0.0.0", PORT))?)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

fn until(is_done: impl Fn() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < PATIENCE);
        thread::sleep(10 * MS);
    }
}

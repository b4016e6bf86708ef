//! A measurement, not a test: what members get through a gateway while strangers flood.
//!
//! ```sh
//! SIEGE=crowd,forgeries cargo test -p harbormint --test federation siege -- --ignored --nocapture
//! ```
//!
//! `SIEGE` lists the floods of `Siege::flood`. With `cold`, the gateway starts when they have begun.
//! With `restart`, a guardian does, and then another is killed, so that the gateway needs the first.
//! `RATE` is the members' requests a second, and `SECONDS_MEASURED` how long they come. `CROWD` is
//! the number of addresses in a crowd, `CALLERS` that of those who call the gateway, `CALLS` how many
//! calls they keep under way, `PROGRAM` the build to attack,
//! and `CORES` the first of six cores to pin the servers to.

use std::{
    env, fs,
    net::{IpAddr, SocketAddr},
    path::Path,
    process::Command,
    str::FromStr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use commonware_runtime::{Listener, Network, Supervisor};
use futures::{StreamExt, future::join_all, stream};
use harbormint_client::{Answer, Mint};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_gateway::Gateway;
use harbormint_guardian::secrets;
use harbormint_protocol::{limits::FRAME_BYTES_MAX, *};
use harbormint_runtime::Context;
use harbormint_testkit::local::{Local, Node, Ports};
use harbormint_transport::session;
use tokio::{
    io::{self, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::oneshot,
    time::{interval, sleep, timeout},
};

use crate::{
    crowds::peak_memory_mb,
    harness::{Member, PROGRAM, persist, random_key, with_program},
    relay::relay,
};

const CHEAT: GuardianId = GuardianId(3);
const WARM_UP_S: u32 = 5;
/// A member that has waited this long counts as not served.
const GIVE_UP: Duration = Duration::from_secs(5);

#[test]
#[ignore = "a measurement"]
fn siege() {
    let (program, floods) =
        (setting("PROGRAM", PROGRAM.to_owned()), setting("SIEGE", String::new()));
    with_program(Path::new(&program), 4, EpochRules::default(), async |local, member| {
        shrink(local);
        let rate = setting("RATE", 500);
        let mut notes = mint(&member, rate * (WARM_UP_S + seconds()) + 1).await;
        let old = largest(&member.federation, &member.deposit(&[8]).await[0]);
        member.accepted(&old).await;
        let cheat = Node::Guardian(CHEAT);
        if floods.contains("cheat") {
            local.kill(cheat).unwrap();
        }
        let siege = Siege {
            stolen: secrets::read_keys(&local.layout().keys(cheat), None)
                .unwrap()
                .1
                .identity
                .clone(),
            federation: member.federation.clone(),
            ports: local.ports().clone(),
            old,
            genuine: notes.pop().unwrap(),
            own: if floods.contains("earn") { mint(&member, 1_000).await } else { Vec::new() },
        };
        let requests: Vec<_> = notes.iter().map(|note| split(&member, note)).collect();
        let (warm_up, measured) = requests.split_at((rate * WARM_UP_S) as usize);
        let (stop, stopped) = oneshot::channel::<()>();
        let url = local.url(Node::Gateway(0));
        let is_cold = floods.contains("cold");
        if !is_cold {
            offer(&url, warm_up, rate).await;
        }
        let names = floods.clone();
        let besiege = async move |context: Context| {
            let all = names.split(',').map(|name| siege.flood(&context, name));
            join_all(all).await;
            _ = stopped.await;
        };
        let strangers = thread::spawn(|| harbormint_runtime::without_disk(2, besiege));
        if is_cold {
            sleep(Duration::from_secs(3)).await;
            local.restart(Node::Gateway(0)).unwrap();
            pin(local);
        }
        if floods.contains("restart") {
            sleep(Duration::from_secs(3)).await;
            local.restart(Node::Guardian(GuardianId(0))).unwrap();
            pin(local);
            sleep(Duration::from_secs(3)).await;
            local.kill(cheat).unwrap();
        }

        let nodes = [Node::Guardian(GuardianId(0)), Node::Gateway(0), Node::Reserve];
        let (before, began) = (nodes.map(|node| cpu_s(local, node)), Instant::now());
        let read = async || {
            let gateway = Gateway::new(&url).unwrap();
            _ = persist(|| gateway.check(Nonce(rand::random()), vec![Serial([0; 32])])).await;
        };
        let deposit = async || drop(member.deposit(&[0]).await);
        let (payments, reads, deposits) =
            tokio::join!(offer(&url, measured, rate), probe(read), probe(deposit));
        let used = |(node, before): (Node, f64)| {
            let cores = (cpu_s(local, node) - before) / began.elapsed().as_secs_f64();
            format!("{node} {cores:.2} cores {} MB", peak_memory_mb(local, node))
        };
        let used: Vec<_> = nodes.into_iter().zip(before).map(used).collect();
        let last = payments.iter().rposition(Option::is_none);
        let last =
            last.map_or(String::new(), |it| format!(", the last lost at {} s", it as u32 / rate));
        let [payments, reads, deposits] = [payments, reads, deposits].map(summary);
        eprintln!(
            "{floods}: payments {payments}{last}; newcomers' reads {reads}; deposits {deposits}"
        );
        eprintln!("    {}", used.join(", "));
        drop(stop);
        strangers.join().unwrap().unwrap();
    });
}

/// What the strangers have.
struct Siege {
    federation: Arc<Federation>,
    ports: Ports,
    /// An accepted request with as many outputs as there can be.
    old: Arc<Request>,
    /// A pattern for forgeries.
    genuine: OwnedNote,
    own: Vec<OwnedNote>,
    /// The identity of [`CHEAT`].
    stolen: SigningKey,
}

impl Siege {
    /// Starts a flood, which lasts as long as the runtime.
    async fn flood(&self, context: &Context, name: &str) {
        let (crowd, old) = (setting("CROWD", 200), self.old.clone());
        let (gateway, guardians) = (self.ports.gateway(0), || self.federation.guardian_ids());
        let ports = |index: usize| guardians().map(move |id| self.ports.guardian(id)[index]);
        let unknown = || Serial(rand::random());
        let check = Query::Check { nonce: Nonce([0; 32]), serials: vec![unknown(); 256] };
        let find = Query::Find { nonce: Nonce([0; 32]), tags: vec![old.terms.tag; 256] };
        let watch = || Query::Watch { id: RequestId(rand::random()), tag: Tag(rand::random()) };
        match name {
            "" | "cold" | "restart" => {}
            // At every guardian.
            "crowd" => self.sessions(context, crowd, true, move || vec![check.clone(); 4]).await,
            "deaf" => self.sessions(context, crowd, false, move || vec![find.clone(); 30]).await,
            "watches" => self.sessions(context, 4, true, move || many(1_024, watch)).await,
            "inquiries" => {
                let inquire = Query::Inquire(self.forgery(256));
                self.sessions(context, 4, true, move || vec![inquire.clone(); 16]).await;
            }
            "earners" => {
                for (number, notes) in self.own.chunks(500).enumerate() {
                    let (federation, mut notes) = (self.federation.clone(), notes.to_vec());
                    let (check, mut turns) = (check.clone(), (0..1_000).cycle());
                    // 70 of the largest requests in 4 s establish a session.
                    let earn_then_spend = move || match turns.next().unwrap() {
                        700.. => vec![check.clone(); 150],
                        turn => Vec::from_iter(
                            notes
                                .pop_if(|_| turn % 10 == 0)
                                .map(|note| Query::Submit(largest(&federation, &note))),
                        ),
                    };
                    self.session(context, address(number), GuardianId(0), true, earn_then_spend)
                        .await;
                }
            }
            "dials" => ports(1).for_each(|port| (0..8).for_each(|it| dial(address(it), port))),
            "pings" => {
                ports(2).for_each(|port| http2(50, port, frame(6, 0, 0, &[0; 8]).repeat(999)))
            }
            "metrics" => ports(2).for_each(|port| http2(4, port, gets("/metrics"))),
            // At the reserve.
            "journal" => http2(crowd, self.ports.reserve(), gets("/journal")),
            // At the gateway.
            "file" => http2(40, gateway, gets("/federation")),
            "gateway_metrics" => http2(40, gateway, gets("/metrics")),
            "forgeries" => {
                let (federation, genuine) = (self.federation.clone(), self.genuine.clone());
                let forge = move || forgery(&federation, &genuine, 1);
                calls(gateway, move |it| call(it, Query::Submit(forge()))).await;
            }
            "one_forgery" => {
                let gateway = Gateway::new(&format!("http://{gateway}")).unwrap();
                gateway.submit(self.forgery(1)).await.unwrap_err();
            }
            "replays" => calls(gateway, move |it| call(it, Query::Submit(old.clone()))).await,
            "collects" => calls(gateway, move |it| call(it, Query::Collect(old.summary()))).await,
            "finds" => calls(gateway, move |it| call(it, find.clone())).await,
            "checks" => {
                let check =
                    move || Query::Check { nonce: Nonce([0; 32]), serials: vec![unknown()] };
                calls(gateway, move |it| call(it, check())).await;
            }
            "deposits" => {
                calls(gateway, |it| call(it, Query::AttestDeposit(TransferId(rand::random()))))
                    .await;
            }
            // From a guardian to the gateway.
            "cheat_silence" => self.babble(context, None).await,
            "cheat_notices" => {
                self.babble(context, Some(Reply::Notices(vec![Notice::Ready(true); 600_000])))
                    .await;
            }
            "cheat_statements" => {
                let (position, nonce) = (Position(0), Nonce([0; 32]));
                let read = Statement::Checked(Reading { nonce, position, items: Vec::new() });
                let header =
                    Header { guardian: CHEAT, mark: Mark { position, head: Digest([0; 32]) } };
                let signed =
                    Bulletin::sign(&self.stolen, self.federation.id(), header, vec![read; 4_096]);
                self.babble(context, Some(Reply::Bulletin(signed.into_bulletin()))).await;
            }
            _ => panic!("there is no flood called {name}"),
        }
    }

    /// A session with each guardian from each of so many addresses.
    async fn sessions(
        &self,
        context: &Context,
        addresses: usize,
        reads: bool,
        queries: impl FnMut() -> Vec<Query> + Clone + Send + 'static,
    ) {
        for from in (0..addresses).map(address) {
            for guardian in self.federation.guardian_ids() {
                self.session(context, from, guardian, reads, queries.clone()).await;
            }
        }
    }

    async fn session(
        &self,
        context: &Context,
        from: IpAddr,
        guardian: GuardianId,
        reads: bool,
        mut queries: impl FnMut() -> Vec<Query> + Send + 'static,
    ) {
        let port = relay(from, self.ports.guardian(guardian)[1], u64::MAX).await.to_string();
        let identity = self.federation.guardian(guardian).unwrap().identity;
        let (context, namespace) = (context.child("stranger"), self.federation.id().0);
        tokio::spawn(async move {
            loop {
                let dialer = context.child("dial");
                let dial =
                    session::dial(dialer, &namespace, &port, identity, FRAME_BYTES_MAX as u32);
                let Ok((mut sender, mut receiver)) = dial.await else { continue };
                let send = async {
                    while let queries = queries()
                        && (queries.is_empty() || sender.send(encode(&queries)).await.is_ok())
                    {
                        sleep(Duration::from_millis(if reads { 5 } else { 500 })).await;
                    }
                };
                tokio::join!(send, async { while reads && receiver.recv().await.is_ok() {} });
            }
        });
    }

    /// Takes the place of [`CHEAT`], and sends `reply` to each client again and again.
    async fn babble(&self, context: &Context, reply: Option<Reply>) {
        let mut listener = context.bind(self.ports.guardian(CHEAT)[1]).await.unwrap();
        let (context, identity) = (context.child("cheat"), self.stolen.clone());
        let (namespace, frame) = (self.federation.id().0, reply.as_ref().map(encode));
        tokio::spawn(async move {
            while let Ok((_, sink, stream)) = listener.accept().await {
                let (context, limit) = (context.child("session"), FRAME_BYTES_MAX as u32);
                let accept = session::accept(context, &namespace, &identity, sink, stream, limit);
                let Ok((mut sender, mut receiver)) = accept.await else { continue };
                let frame = frame.clone();
                tokio::spawn(async move {
                    // Only a gateway asks this, and the members' own client is to be spared.
                    let ready = encode(&vec![Query::Ready]);
                    while receiver.recv().await.is_ok_and(|frame| frame != ready) {}
                    let send = async {
                        while let Some(frame) = frame.clone()
                            && sender.send(frame).await.is_ok()
                        {}
                    };
                    tokio::join!(send, async { while receiver.recv().await.is_ok() {} });
                });
            }
        });
    }

    fn forgery(&self, notes: usize) -> Arc<Request> {
        forgery(&self.federation, &self.genuine, notes)
    }
}

/// Keeps `CALLS` calls under way at a gateway, from `CALLERS` addresses.
async fn calls<F: Future<Output = ()> + Send>(
    gateway: SocketAddr,
    call: impl Fn(Gateway) -> F + Clone + Send + 'static,
) {
    let callers = setting("CALLERS", 4);
    for from in (0..callers).map(address) {
        let url = format!("http://{}", relay(from, gateway, u64::MAX).await);
        for gateway in vec![Gateway::multiplexed(&url).unwrap(); setting("CALLS", 512) / callers] {
            let call = call.clone();
            tokio::spawn(async move {
                loop {
                    call(gateway.clone()).await;
                    sleep(Duration::from_millis(20)).await;
                }
            });
        }
    }
}

async fn call(gateway: Gateway, query: Query) {
    match query {
        Query::Submit(request) => _ = gateway.submit(request).await,
        Query::Collect(summary) => _ = gateway.collect(summary).await,
        Query::Check { nonce, serials } => _ = gateway.check(nonce, serials).await,
        Query::Find { tags, .. } => _ = gateway.find(Nonce(rand::random()), tags).await,
        Query::AttestDeposit(transfer) => _ = gateway.attest_deposit(transfer).await,
        _ => unreachable!("a gateway has no such call"),
    }
}

/// Each address sends `frames` in a new connection every three seconds, and reads what comes.
fn http2(addresses: usize, port: SocketAddr, frames: Vec<u8>) {
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    let opening: Arc<[u8]> = [&preface[..], &frame(4, 0, 0, &[]), &frames].concat().into();
    for from in (0..addresses).map(address) {
        let opening = opening.clone();
        tokio::spawn(async move {
            loop {
                let converse = async {
                    let mut stream = connect(from, port).await?;
                    stream.write_all(&opening).await?;
                    io::copy(&mut stream, &mut io::sink()).await
                };
                let pause = Duration::from_secs(3);
                _ = tokio::join!(timeout(pause, converse), sleep(pause));
            }
        });
    }
}

/// A thousand calls for `path`.
fn gets(path: &str) -> Vec<u8> {
    let head = [&[0x82, 0x86, 0x04, path.len() as u8], path.as_bytes(), &[0x01, 1, b'x']].concat();
    (0..1_000).flat_map(|stream| frame(1, 5, 2 * stream + 1, &head)).collect()
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Connects and hangs up, again and again.
fn dial(from: IpAddr, port: SocketAddr) {
    tokio::spawn(async move {
        loop {
            _ = connect(from, port).await;
            tokio::task::yield_now().await;
        }
    });
}

async fn connect(from: IpAddr, port: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((from, 0).into())?;
    let stream = socket.connect(port).await?;
    stream.set_zero_linger()?;
    Ok(stream)
}

fn address(number: usize) -> IpAddr {
    [127, 1, (number / 250) as u8, (number % 250) as u8 + 1].into()
}

/// How long each of `requests` took, if it was served.
async fn offer(url: &str, requests: &[Arc<Request>], rate: u32) -> Vec<Option<Duration>> {
    let gateways = [(); 8].map(|()| Gateway::multiplexed(url).unwrap());
    let (mut clock, mut members) = (interval(Duration::from_secs(1) / rate), Vec::new());
    for (request, gateway) in requests.iter().cloned().zip(gateways.into_iter().cycle()) {
        clock.tick().await;
        members.push(tokio::spawn(timed(async move {
            let answer = persist(|| gateway.submit(request.clone())).await;
            assert!(matches!(answer, Ok(Answer::Issued(_))), "{answer:?}");
        })));
    }
    join_all(members).await.into_iter().map(Result::unwrap).collect()
}

/// Has `call` made twice a second.
async fn probe(call: impl AsyncFn()) -> Vec<Option<Duration>> {
    let once = async |number| {
        sleep(Duration::from_millis(500) * number).await;
        timed(call()).await
    };
    join_all((0..2 * seconds()).map(once)).await
}

async fn timed(work: impl Future<Output = ()>) -> Option<Duration> {
    let began = Instant::now();
    timeout(GIVE_UP, work).await.ok().map(|()| began.elapsed())
}

fn summary(times: Vec<Option<Duration>>) -> String {
    let served = 100 * times.iter().flatten().count() / times.len();
    let mut times: Vec<_> = times.into_iter().map(|it| it.unwrap_or(GIVE_UP).as_millis()).collect();
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    format!("{served}% p50 {p50} p99 {p99} ms")
}

/// Notes of 256, unblinded but not verified.
async fn mint(member: &Member, count: u32) -> Vec<OwnedNote> {
    let deposit = async |_| {
        let secret = || OutputSecret::from_seed(Denomination::new(8).unwrap(), &rand::random());
        let (secrets, mut draft) = (many(256, secret), member.draft(&[]));
        draft.terms.outputs = secrets.iter().map(OutputSecret::output).collect();
        let (transfer, claim) = member.transfer(draft.terms.amount().unwrap()).await;
        let issued = member.accepted(&draft.claim(member.attest(transfer).await, &claim)).await;
        let unblind = |(secret, it): (&OutputSecret, _)| secret.unblind(draft.terms.keyset, it);
        secrets.iter().zip(&issued.signatures).filter_map(unblind).collect::<Vec<_>>()
    };
    let mut notes = stream::iter(0..count.div_ceil(256)).map(deposit).buffered(4).concat().await;
    notes.truncate(count as usize);
    notes
}

/// One note in and twelve out, which is as many as in retail.
fn split(member: &Member, note: &OwnedNote) -> Arc<Request> {
    reissue(&member.federation, std::slice::from_ref(note), &[(4, 8), (5, 4)])
}

fn largest(federation: &Federation, note: &OwnedNote) -> Arc<Request> {
    reissue(federation, std::slice::from_ref(note), &[(0, 256)])
}

fn forgery(federation: &Federation, genuine: &OwnedNote, count: usize) -> Arc<Request> {
    let copy = || {
        let key = random_key();
        OwnedNote { note: Note { serial: Serial::of(&key), ..genuine.note }, key }
    };
    reissue(federation, &many(count, copy), &[(8, count)])
}

/// Asks for so many notes of each exponent. Nobody can unblind them, which saves the blinding.
fn reissue(federation: &Federation, notes: &[OwnedNote], wanted: &[(u8, usize)]) -> Arc<Request> {
    let blinded = notes[0].note.signature;
    let output = |exponent| Output { denomination: Denomination::new(exponent).unwrap(), blinded };
    let mut draft = harbormint_testkit::draft::Draft::new(federation, []);
    draft.terms.outputs = wanted.iter().flat_map(|&(it, count)| vec![output(it); count]).collect();
    draft.spend(notes)
}

/// Gives each guardian the free time of two cores.
fn shrink(local: &mut Local) {
    for node in local.guardians().chain([Node::Gateway(0)]) {
        local.command_line(node).extend(["--threads".into(), "2".into()]);
        local.kill(node).unwrap();
    }
    local.start_all().unwrap();
    pin(local);
}

/// Gives each server one core.
fn pin(local: &Local) {
    let Ok(Ok(first)) = env::var("CORES").map(|it| it.parse::<usize>()) else { return };
    for (core, node) in (first..).zip(local.nodes()) {
        let (core, pid) = (core.to_string(), local.pid(node).unwrap().to_string());
        Command::new("taskset").args(["-acp", &core, &pid]).output().unwrap();
    }
}

fn cpu_s(local: &Local, node: Node) -> f64 {
    let stat = fs::read_to_string(format!("/proc/{}/stat", local.pid(node).unwrap())).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn many<T>(count: usize, make: impl FnMut() -> T) -> Vec<T> {
    std::iter::repeat_with(make).take(count).collect()
}

fn seconds() -> u32 {
    setting("SECONDS_MEASURED", 10)
}

fn setting<T: FromStr>(name: &str, default: T) -> T {
    env::var(name).ok().and_then(|value| value.parse().ok()).unwrap_or(default)
}

//! Floods of forged notes leave honest members served. Each flood lasts until they have been.

use std::{
    net::{IpAddr, Ipv4Addr},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use harbormint_client::{Error, Mint};
use harbormint_http2::multiplexed;
use harbormint_protocol::*;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    crowds::alone,
    harness::{Member, PATIENCE, random_key, with_federation},
    line::Heard,
    relay::{ELSEWHERE, relay},
};

const TARGET: GuardianId = GuardianId(0);
const NEXT_DOOR: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

#[test]
fn a_flood_at_a_guardian_from_elsewhere() {
    flood_a_guardian(ELSEWHERE, 200);
}

#[test]
fn a_flood_at_a_guardian_from_the_members_own_address() {
    flood_a_guardian(NEXT_DOOR, 32);
}

#[test]
fn a_flood_at_a_gateway_from_elsewhere() {
    flood_a_gateway(ELSEWHERE);
}

#[test]
fn a_flood_at_a_gateway_from_the_members_own_address() {
    flood_a_gateway(NEXT_DOOR);
}

/// Half of the forgers keep their session. The others take a new one each time.
fn flood_a_guardian(from: IpAddr, forgers: usize) {
    let _alone = alone();
    with_federation(4, async |local, member| {
        let mut notes = member.deposit(&[0]).await;
        let port = relay(from, local.ports().guardian(TARGET)[1], u64::MAX).await;
        let (mut flood, forged) = (Flood::default(), forge(&member, &notes[0], 64));
        for number in 0..forgers {
            let (member, forged, rejected) =
                (member.clone(), forged.clone(), flood.rejected.clone());
            flood.forgers.spawn(async move {
                let mut line = member.line_at(TARGET, port).await;
                loop {
                    line.tell(Query::Submit(forged.clone())).await;
                    let heard = line.hear().await;
                    if matches!(heard, Heard::Notice(Notice::Rejected { .. })) {
                        rejected.fetch_add(1, Relaxed);
                    }
                    if number % 2 == 0 || heard == Heard::HangUp {
                        line = member.line_at(TARGET, port).await;
                    }
                }
            });
        }

        // Each time as a newcomer, who has only this guardian to turn to.
        let reissue = async || {
            let (draft, mut line) = (member.replacing(&notes), member.line(TARGET).await);
            let request = draft.spend(&notes);
            let heard = line.ask(Query::Submit(request.clone())).await;
            assert!(matches!(heard, Heard::Statement(Statement::Accepted(_))), "{heard:?}");
            notes = draft.notes(&member.accepted(&request).await.signatures).unwrap();
        };
        flood
            .outlast(&format!("{forgers} forgers at a guardian from {from}"), forgers, reissue)
            .await;
    });
}

fn flood_a_gateway(from: IpAddr) {
    let _alone = alone();
    with_federation(4, async |local, member| {
        let mut notes = member.deposit(&[0]).await;
        let url = format!("http://{}", relay(from, local.ports().gateway(0), u64::MAX).await);
        let gateways = [(); 8].map(|()| multiplexed(&url).unwrap());
        let mut flood = Flood::default();
        for gateway in gateways.iter().cycle().take(1_000) {
            let (gateway, rejected) = (gateway.clone(), flood.rejected.clone());
            let forged = forge(&member, &notes[0], 8);
            flood.forgers.spawn(async move {
                loop {
                    match gateway.submit(forged.clone()).await {
                        Ok(answer) => panic!("a forgery was answered: {answer:?}"),
                        Err(Error::Rejected(_)) => _ = rejected.fetch_add(1, Relaxed),
                        Err(_) => sleep(Duration::from_millis(200)).await,
                    }
                }
            });
        }
        let reissue = async || notes = member.reissue(&notes).await;
        flood.outlast(&format!("1,000 forgers at a gateway from {from}"), 1_000, reissue).await;
    });
}

#[derive(Default)]
struct Flood {
    forgers: JoinSet<()>,
    rejected: Arc<AtomicUsize>,
}

impl Flood {
    /// Once `under_way` forgeries have been rejected, has 10 honest reissues made.
    async fn outlast(mut self, name: &str, under_way: usize, mut reissue: impl AsyncFnMut()) {
        let served = async {
            while self.rejected.load(Relaxed) < under_way {
                sleep(Duration::from_millis(50)).await;
            }
            let (began, before) = (Instant::now(), self.rejected.load(Relaxed));
            for _ in 0..10 {
                reissue().await;
            }
            let rejected = self.rejected.load(Relaxed) - before;
            eprintln!(
                "{name}: 10 reissues took {:.1?}, beside {rejected} forgeries",
                began.elapsed()
            );
        };
        timeout(PATIENCE, served).await.expect(name);
        assert!(self.forgers.try_join_next().is_none(), "a forger has given up");
    }
}

/// A request that is sound in all but its notes' signatures, which are valid points.
fn forge(member: &Member, genuine: &OwnedNote, count: usize) -> Arc<Request> {
    let copy = |_| {
        let key = random_key();
        OwnedNote { note: Note { serial: Serial::of(&key), ..genuine.note }, key }
    };
    let notes: Vec<_> = (0..count).map(copy).collect();
    member.draft(&[count.ilog2() as u8]).spend(&notes)
}

//! Whole ceremonies over the peer network.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use commonware_macros::select;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::deterministic::{Context, Runner};
use commonware_runtime::{Clock, Runner as _, Spawner, Supervisor};
use futures::future::join_all;
use harbormint_protocol::{Denomination, Federation, GuardianKeys, decode, encode};
use harbormint_runtime as runtime;
use harbormint_transport::keys::{self, PeerKey};
use harbormint_transport::peers;
use rand_core::Rng;
use socket2::{Domain, Socket, Type};
use tracing::Level;

use super::{can_issue, configs};
use crate::exchange::Frame;
use crate::{Config, Error, connect, hold, run};

type Ending = Result<(Federation, GuardianKeys), Error>;
type Rule = Box<dyn FnMut(usize, &mut Frame) -> bool + Send>;

/// The rounds, counted as frames count them.
const HASHES: usize = 0;
const DEALINGS: usize = 1;
const LOGS: usize = 3;
const SIGNATURES: usize = 4;

/// A guardian's inbox, behind a rule that sees each frame's sender and may change or drop it.
struct Filtered {
    inbox: peers::Receiver,
    roster: Vec<PeerKey>,
    keep: Rule,
}

impl std::fmt::Debug for Filtered {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.inbox.fmt(f)
    }
}

impl Receiver for Filtered {
    type Error = <peers::Receiver as Receiver>::Error;
    type PublicKey = PeerKey;

    fn capacity(&self) -> std::num::NonZeroUsize {
        self.inbox.capacity()
    }

    async fn recv(&mut self) -> Result<Message<PeerKey>, Self::Error> {
        loop {
            let (key, bytes) = self.inbox.recv().await?;
            let mut frame = decode(bytes.as_ref()).unwrap();
            if (self.keep)(self.roster.binary_search(&key).unwrap(), &mut frame) {
                return Ok((key, encode(&frame).into()));
            }
        }
    }
}

/// Runs the guardians in simulated time. `rule` makes the filter for the inbox of each.
fn simulate<F>(configs: Vec<Config>, rule: impl Fn(Context, usize) -> F) -> Vec<Ending>
where
    F: FnMut(usize, &mut Frame) -> bool + Send + 'static,
{
    Runner::timed(Duration::from_secs(600)).start(|context| async move {
        let guardian = |(number, config): (usize, Config)| {
            let keep = Box::new(rule(context.child("rule"), number));
            context.child("guardian").with_attribute("number", number).spawn(|context| async move {
                let (sender, inbox, _network) = connect(context.child("network"), &config)?;
                let roster = config.charter.guardians.iter();
                let roster = roster.map(|g| keys::to_peer(&g.identity).unwrap()).collect();
                run(context, &config, sender, Filtered { inbox, roster, keep }, forget).await
            })
        };
        let endings = join_all(configs.into_iter().enumerate().map(guardian)).await;
        endings.into_iter().map(Result::unwrap).collect()
    })
}

/// All have one federation, in which each denomination has its own key that takes t to sign.
fn assert_succeeded(endings: Vec<Ending>) {
    let (federations, keys): (Vec<_>, Vec<_>) = endings.into_iter().map(Result::unwrap).unzip();
    let federation = &federations[0];
    assert!(federations.iter().all(|other| other.fingerprint() == federation.fingerprint()));
    assert!(keys.iter().map(|keys| keys.owner(federation).unwrap()).eq(federation.guardian_ids()));

    let keyset = federation.active_keyset();
    let mint_keys: BTreeSet<_> = Denomination::all().map(|d| keyset.mint_key(d).encode()).collect();
    assert_eq!(mint_keys.len(), 40);
    for denomination in Denomination::all() {
        let shares: Vec<_> =
            keys.iter().map(|keys| keys.share(keyset.id(), denomination).unwrap()).collect();
        assert!(can_issue(keyset.mint_key(denomination), &shares, federation.t()));
        assert!(!can_issue(keyset.mint_key(denomination), &shares, federation.t() - 1));
    }
}

fn forget(_: &Federation, _: &GuardianKeys) -> std::io::Result<()> {
    Ok(())
}

fn errors(endings: Vec<Ending>) -> Vec<String> {
    endings.into_iter().map(|ending| ending.map(drop).unwrap_err().to_string()).collect()
}

#[test]
fn seven_guardians_make_their_keys_over_real_sockets() {
    // Bound but not listening, these keep their ports for the guardians and from everybody else.
    let held = [(); 7].map(|()| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        socket
    });
    let port = |socket: &Socket| socket.local_addr().unwrap().as_socket().unwrap().port();
    let configs = configs(held.iter().map(port));
    let guardian = |config: Config| {
        let take_part = |context| async move {
            let listen = config.listen;
            let ending = hold(context, config, forget).await;
            TcpListener::bind(listen).expect("the port is free for the guardian");
            ending
        };
        std::thread::spawn(|| runtime::Runner::new(runtime::Config::new()).start(take_part))
    };
    let threads: Vec<_> = configs.into_iter().map(guardian).collect();
    assert_succeeded(threads.into_iter().map(|thread| thread.join().unwrap()).collect());
}

#[test]
fn two_who_cannot_meet_name_the_same_address() {
    let guardians = configs(1..=4).remove(0).charter.guardians;
    let (first, last) = (&guardians[0], &guardians[3]);
    let (said, address) = (crate::exchange::connection, &last.peer_address);
    assert_eq!(said(first, last), format!("check that we can call it at {address}"));
    assert_eq!(said(last, first), format!("check that it can call us at {address}"));
}

#[test]
fn half_of_all_frames_may_be_lost() {
    assert_succeeded(simulate(configs(1..=4), |mut context, _| {
        move |_, _| context.next_u32() % 2 == 0
    }));
}

#[test]
fn those_who_finish_wait_for_one_who_is_cut_off_at_the_last_moment() {
    assert_succeeded(simulate(configs(1..=4), |context, me| {
        let healed = context.current() + Duration::from_secs(60);
        move |_, frame| {
            let is_last = matches!(frame.message, Some((SIGNATURES, _)));
            me != 2 || !is_last || context.current() > healed
        }
    }));
}

#[test]
fn a_guardian_whose_last_acknowledgements_are_lost_still_finishes() {
    assert_succeeded(simulate(configs(1..=4), |_, me| {
        move |_, frame| {
            if me == 2 {
                frame.acknowledged = frame.acknowledged.min(SIGNATURES);
            }
            true
        }
    }));
}

#[test]
fn a_guardian_may_restart_in_the_middle() {
    Runner::timed(Duration::from_secs(600)).start(|context| async move {
        let mut configs = configs(1..=4);
        let config = configs.remove(0);
        let others: Vec<_> = (configs.into_iter().enumerate())
            .map(|(n, config)| context.child("other").with_attribute("n", n).spawn(|context| hold(context, config, forget)))
            .collect();

        // Its first life deals, acknowledges, and is then kept from finishing until it is killed.
        let (sender, inbox, network) = connect(context.child("first"), &config).unwrap();
        let roster = config.charter.guardians.iter().map(|g| keys::to_peer(&g.identity).unwrap()).collect();
        let keep = Box::new(|_, frame: &mut Frame| !matches!(frame.message, Some((LOGS, _))));
        select! {
            _ = run(context.child("run"), &config, sender, Filtered { inbox, roster, keep }, forget) => unreachable!(),
            () = context.sleep(Duration::from_secs(10)) => network.abort(),
        }

        // Guardian 0 only dials, so it can take a new port, as a simulated restart must.
        let config = Config { listen: ([127, 0, 0, 1], 5).into(), ..config };
        let mut endings = vec![hold(context.child("second"), config, forget).await];
        endings.extend(join_all(others).await.into_iter().map(Result::unwrap));
        assert_succeeded(endings);
    });
}

#[test]
fn a_cheat_that_takes_back_a_restart_frames_nobody_and_is_named() {
    let log = tempfile::NamedTempFile::new().unwrap();
    // For all threads, since `tracing` would let another test's silence hold for this one too.
    tracing_subscriber::fmt().with_max_level(Level::WARN).with_writer(log.reopen().unwrap()).init();
    let endings = errors(simulate(configs(1..=4), |context, me| {
        // Guardian 3 shows guardian 0 alone another nonce, once the others hold its dealing.
        let (mut has_flipped, end) = (false, context.current() + Duration::from_secs(30));
        move |from, frame| {
            let is_due = matches!(frame.message, Some((LOGS, _)));
            if (from, me) == (3, 0) && is_due && !std::mem::replace(&mut has_flipped, true) {
                frame.nonce[0] ^= 1;
            }
            // In the end it gives itself away, or the others would wait for ever.
            if from == 3 && context.current() > end {
                frame.charter.0[0] ^= 1;
            }
            true
        }
    }));
    let is_fair = |error: &String| error.ends_with("3 (org-3) has a different charter");
    assert!(endings.iter().all(is_fair), "{endings:#?}");
    let dispute = "guardian 0 (org-0) says that guardian 3 (org-3) greeted it otherwise";
    assert!(std::fs::read_to_string(log).unwrap().contains(dispute));
}

#[test]
fn one_who_keeps_restarting_is_named() {
    let errors = errors(simulate(configs(1..=4), |mut context, me| {
        move |from, frame| {
            if (from, me) == (1, 0) {
                context.fill_bytes(&mut frame.nonce);
            }
            // Guardian 0 is left waiting for a greeting, which spares it a hundred dealings.
            (from, me) != (2, 0)
        }
    }));
    assert!(errors.iter().all(|error| error.ends_with("1 (org-1) restarts again and again")));
}

#[test]
fn a_guardian_deals_to_nobody_until_it_holds_every_hash() {
    assert_succeeded(simulate(configs(1..=4), |context, me| {
        // Guardian 3 keeps its hashes from guardian 0 for a minute.
        let released = context.current() + Duration::from_secs(60);
        move |from, frame| {
            let Some((round, _)) = frame.message.as_ref().filter(|_| context.current() < released)
            else {
                return true;
            };
            assert!(from != 0 || *round == HASHES, "guardian 0 has dealt too soon");
            (from, me) != (3, 0)
        }
    }));
}

#[test]
fn a_bad_dealing_to_one_guardian_is_reported_to_all() {
    let errors = errors(simulate(configs(1..=4), |_, me| {
        move |from, frame| {
            if let (3, 0, Some((DEALINGS, message))) = (from, me, &mut frame.message) {
                *message.last_mut().unwrap() ^= 1;
            }
            true
        }
    }));
    let complaint = "guardian 3 (org-3) dealt a share that does not match its commitment";
    assert_eq!(errors[0], complaint);
    assert_eq!(errors[1], format!("guardian 0 (org-0) gave up, saying that {complaint}"));
    assert_eq!(errors[1], errors[2]);
}

#[test]
fn a_signature_on_something_else_is_named() {
    let errors = errors(
        simulate(configs(1..=4), |_, _| {
            |from, frame| {
                if let (3, Some((SIGNATURES, message))) = (from, &mut frame.message) {
                    message[0] ^= 1;
                }
                true
            }
        })
        .into_iter()
        .take(3)
        .collect(),
    );
    assert!(errors.iter().all(|error| error.ends_with("3 (org-3) signed a different federation")));
}

#[test]
fn a_different_charter_is_named() {
    let mut configs = configs(1..=4);
    configs[1].charter.epochs.blocks_max += 1;
    let mut errors = errors(simulate(configs, |_, _| |_, _| true));
    errors.remove(1);
    assert!(
        errors.iter().all(|error| error.ends_with("1 (org-1) has a different charter")),
        "{errors:?}"
    );
}

#[test]
fn nobody_finishes_while_one_guardian_cannot_save_its_keys() {
    Runner::default().start(|context| async move {
        let guardian = |(number, config): (usize, Config)| {
            let save = move |_: &_, _: &_| match number {
                0 => Err(std::io::ErrorKind::StorageFull.into()),
                _ => Ok(()),
            };
            let context = context.child("guardian").with_attribute("number", number);
            context.spawn(move |context| hold(context, config, save))
        };
        let mut guardians: Vec<_> =
            configs(7000..7004).into_iter().enumerate().map(guardian).collect();
        assert!(matches!(guardians.remove(0).await.unwrap(), Err(Error::Unsaved(_))));
        select! {
            _ = futures::future::select_all(guardians) => panic!("one has finished"),
            () = context.sleep(2 * crate::limits::LEAVE_TIMEOUT) => {},
        }
    });
}

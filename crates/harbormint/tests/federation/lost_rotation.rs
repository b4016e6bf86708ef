//! A signed restart loses a rotation of keys, which the reserve still shows to all who ask.

use std::{cell::OnceCell, fs, time::Duration};

use harbormint_client::{Mint, amendments::follow};
use harbormint_guardian_server::secrets::read_keys;
use harbormint_protocol::*;
use harbormint_reserve::{Board, LinkReport};
use harbormint_testkit::local::{Local, Node};
use tokio::time::sleep;

use crate::{
    amended::{carry, get, lose, set},
    audit::{SHORT_EPOCHS, invite},
    backups::{empty, log},
    gate::{start, stop},
    harness::{Member, guardian, issued, persist, with_rules},
    line::Heard,
    shell::{Shell, wait_until},
};

/// Rotates until the new keyset is active. Returns a member who has learnt only of this history.
async fn rotate(local: &Local, member: &Member) -> Member {
    carry(local, "--rotate-keys --notice 0s --overlap 1d");
    // The order, the announcement and the activation.
    wait_until(|| local.guardians().all(|it| get(&(local.url(it) + "/amendments/3")).is_some()));
    let member = member.apart();
    member.federation.rely_on(&Chain::default());
    follow(&member.federation, &local.url(guardian(3)), &Default::default()).await.unwrap();
    member
}

/// Into the newest keyset that `member` knows, with no gateway between.
async fn renew(member: &Member, notes: &[OwnedNote]) -> Vec<OwnedNote> {
    let (draft, quorum) = (member.replacing(notes), member.new_quorum());
    let request = draft.spend(notes);
    let answer = persist(|| quorum.submit(request.clone())).await.unwrap();
    let notes = draft.notes(&issued(answer).unwrap().signatures).unwrap();
    assert_eq!(notes[0].note.keyset, member.federation.active_keyset().id());
    notes
}

/// Posts `link` with a guardian's word that its ledger has it in `era`. Returns how many the reserve has.
async fn report(local: &Local, member: &Member, (number, era): (u8, Era), link: &Link) -> u64 {
    let (federation, keys) = read_keys(&local.layout().keys(guardian(number)), None).unwrap();
    let report = LinkReport::sign(&keys.identity, (federation.id(), GuardianId(number)), era, link);
    member.reserve.amend(link.clone(), Some(report)).await.unwrap()
}

/// [`lose_a_rotation_everywhere`], and more than f cheats then give the reserve the lost links again.
async fn lose_a_rotation(
    local: &mut Local,
    member: &Member,
) -> (Vec<OwnedNote>, Vec<OwnedNote>, Member) {
    let (old, void, misled) = lose_a_rotation_everywhere(local, member).await;
    let era = member.reserve.minutes().await.unwrap().eras.current();
    for (count, link) in (1..).zip(&misled.federation.amendments().0) {
        report(local, member, (0, era), link).await;
        assert_eq!(report(local, member, (1, era), link).await, count);
    }
    (old, void, misled)
}

/// Returns notes that are still unspent, the lost notes that they became, and the member who got those.
async fn lose_a_rotation_everywhere(
    local: &mut Local,
    member: &Member,
) -> (Vec<OwnedNote>, Vec<OwnedNote>, Member) {
    let (old, lost) = (member.deposit(&[0]).await, OnceCell::new());
    let amend = async |local: &mut Local| {
        let misled = rotate(local, member).await;
        _ = lost.set((renew(&misled, &old).await, misled));
    };
    let tell_the_reserve = async || {
        for (count, link) in (1..).zip(&lost.get().unwrap().1.federation.amendments().0) {
            while member.reserve.amend(link.clone(), None).await != Ok(count) {
                sleep(Duration::from_millis(20)).await;
            }
        }
    };
    lose(local, member, amend, tell_the_reserve).await;
    assert_eq!(member.reserve.link(1).await, Ok(None));
    assert_eq!(get(&(local.url(guardian(3)) + "/amendments/1")), None);
    let (void, misled) = lost.into_inner().unwrap();
    (old, void, misled)
}

#[test]
fn a_lost_link_that_is_posted_again_stops_no_deposit_after_the_next_amendment() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let (_, _, misled) = lose_a_rotation_everywhere(local, &member).await;
        let lost = &misled.federation.amendments().0[0];
        let era = member.reserve.minutes().await.unwrap().eras.current();
        assert_eq!(member.reserve.amend(lost.clone(), None).await, Ok(0));
        // A cheat, twice, and then all guardians as if they had not heard of the restart.
        let cheat = [(0, era); 2].into_iter();
        for reporter in cheat.chain((0..4).map(|it| (it, Era::FIRST))) {
            assert_eq!(report(local, &member, reporter, lost).await, 0);
        }

        let member = rotate(local, &member).await;
        let activation = Some(member.federation.amendments().0[2].amendment.clone());
        while member.reserve.link(3).await.unwrap().map(|it| it.amendment) != activation {
            sleep(Duration::from_millis(20)).await;
        }
        local.start(Node::Gateway(0)).unwrap();
        member.deposit(&[3]).await;
    });
}

#[test]
fn no_guardian_takes_a_keyset_that_a_restart_has_lost_and_a_later_rotation_works() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let (old, void, misled) = lose_a_rotation(local, &member).await;
        let first = member.apart();
        first.federation.rely_on(&Chain::default());
        let requests = [first.replacing(&void).spend(&void), misled.replacing(&old).spend(&old)];
        let assert_rejected = async || {
            for (number, request) in (0..4).flat_map(|it| requests.iter().map(move |r| (it, r))) {
                let mut line = member.line(GuardianId(number)).await;
                let (id, rejection) = (member.id(request), Rejection::UnknownKeyset);
                let heard = line.ask(Query::Submit(request.clone())).await;
                assert_eq!(heard, Heard::Notice(Notice::Rejected { id, rejection }));
            }
        };
        assert_rejected().await;

        let member = rotate(local, &member).await;
        assert_ne!(member.federation.active_keyset().id(), void[0].note.keyset);
        let notes = renew(&member, &old).await;
        let notes = renew(&member, &notes).await;

        // Alone, an empty guardian takes the reserve's links, which nothing shows. It asks every 2 s.
        stop(local, 0..4);
        empty(local, 2..3);
        start(local, 2..3);
        sleep(Duration::from_secs(5)).await;
        start(local, 0..2);
        start(local, 3..4);
        local.guardians().for_each(|it| local.wait_until_ready(it).unwrap());
        assert_rejected().await;
        // No note is signed without its shares.
        stop(local, 0..1);
        renew(&member, &notes).await;
        assert!(local.guardians().all(|it| !log(local, it).contains("malformed batch")));
    });
}

#[test]
fn a_gateway_that_has_followed_a_lost_rotation_serves_the_next_one() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let (old, _, misled) = lose_a_rotation(local, &member).await;
        let member = rotate(local, &member).await;
        let (shell, gateway) = (Shell::new(), Node::Gateway(0));
        let (file, lost) = (shell.path("receipt.amendments"), misled.federation.amendments());
        fs::write(&file, encode(&*lost)).unwrap();
        set(local, gateway, "--receipt-file", shell.path("receipt").to_str().unwrap());
        // No guardian can put it right before it has read the file.
        stop(local, 0..4);
        local.start(gateway).unwrap();
        wait_until(|| get(&(local.url(gateway) + "/amendments/3")).is_some());
        start(local, 0..4);
        local.guardians().for_each(|it| local.wait_until_ready(it).unwrap());

        let request = member.replacing(&old).spend(&old);
        persist(|| member.gateway.submit(request.clone())).await.unwrap();
        let head = |chain: &Chain| chain.head(member.federation.id());
        let saved = || decode::<Chain>(&fs::read(&file).unwrap()).unwrap();
        wait_until(|| head(&saved()) == head(&member.federation.amendments()));
    });
}

/// One wallet is idle at the loss, and the other in the middle of a redemption.
#[test]
fn void_notes_leave_a_wallets_balance_and_a_restore_brings_back_what_they_were_made_from() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let shell = Shell::new();
        let wallet = |name, line: &str| shell.wallet(name, line).unwrap();
        for name in ["idle", "busy"] {
            wallet(name, &format!("join {}", invite(local)));
            wallet(name, "faucet 100");
            wallet(name, "deposit 100");
        }
        let amend = async |local: &mut Local| {
            let (misled, gateway) = (rotate(local, &member).await, local.url(Node::Gateway(0)));
            wait_until(|| get(&format!("{gateway}/amendments/3")).is_some());
            let lost = misled.federation.active_keyset().id();
            for name in ["idle", "busy"] {
                wallet(name, "check");
                let token = wallet(name, "send 100")["token"].as_str().unwrap().to_owned();
                let notes = token.parse::<Token>().unwrap().notes;
                let taken = wallet(name, &format!("receive {token}"));
                assert!(notes.iter().all(|it| it.note.keyset == lost), "{taken}");
            }
        };
        let begin_redeeming = async || {
            let mut redeem = shell.command("wallet --timeout 1 --folder busy redeem 7");
            assert_eq!(redeem.output().unwrap().status.code(), Some(3), "it is to stay pending");
        };
        lose(local, &member, amend, begin_redeeming).await;
        local.start(Node::Gateway(0)).unwrap();
        wait_until(|| get(&(local.url(Node::Gateway(0)) + "/ready")).is_some());

        for name in ["idle", "busy"] {
            assert_eq!(wallet(name, "balance")["balance"]["spendable"], 0, "{name}");
            let balance = wallet(name, "balance");
            for part in ["spendable", "pending", "unconfirmed"] {
                assert_eq!(balance["balance"][part], 0, "{name}: {balance}");
            }
            wallet(name, "restore");
            assert_eq!(wallet(name, "balance")["balance"]["spendable"], 100, "{name}");
            wallet(name, "redeem 100");
        }
    });
}

#[test]
fn a_wallet_that_has_followed_a_lost_rotation_pays_before_and_after_the_next_one() {
    with_rules(4, SHORT_EPOCHS, async |local, member| {
        let shell = Shell::new();
        let wallet = |name, line: &str| shell.wallet(name, line).unwrap();
        for name in ["early", "late"] {
            wallet(name, &format!("join {}", invite(local)));
            wallet(name, "faucet 100");
            wallet(name, "deposit 100");
        }
        let (_, _, misled) = lose_a_rotation(local, &member).await;
        let update = MintUpdate(misled.federation.amendments().0.clone(), <_>::default());
        for name in ["early", "late"] {
            wallet(name, &format!("receive --offline {update}"));
        }
        let gateway = local.url(Node::Gateway(0));
        local.start(Node::Gateway(0)).unwrap();
        wait_until(|| get(&format!("{gateway}/ready")).is_some());

        // It has no new link to go by yet.
        wallet("early", "send 3");
        let member = rotate(local, &member).await;
        let activation = encode(&member.federation.amendments().0[2]);
        wait_until(|| get(&format!("{gateway}/amendments/3")).is_some_and(|it| it == activation));
        for name in ["early", "late"] {
            wallet(name, "send 5");
            let MintUpdate(kept, _) =
                wallet(name, "mint-update --after 0")["update"].as_str().unwrap().parse().unwrap();
            assert_eq!(kept[..3], member.federation.amendments().0[..3], "{name}");
        }
    });
}

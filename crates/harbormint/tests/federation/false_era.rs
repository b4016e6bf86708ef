//! Guardians say which era is open, and that convicts whoever has named a later one.

use std::fs;

use harbormint_client::Mint;
use harbormint_guardian::Wait;
use harbormint_guardian_server::secrets::read_keys;
use harbormint_protocol::*;
use harbormint_testkit::local::{Local, Node};

use crate::{
    backups::{image, log},
    copies::power_off,
    gate::{TEMPTATION, assert_closed, load, save, start, stop, wait_at_gate},
    harness::{Member, guardian, persist, with_federation},
    line::Heard,
    restart::restart,
    shell::{Shell, wait_until},
};

#[test]
fn an_era_is_false_until_a_restart_begins_it_although_no_head_has_its_stamp_yet() {
    with_federation(4, async |local, member| {
        member.deposit(&[3]).await;
        let premature = challenge(local, &member, 3, 1).await;
        restart(local, 0, 0..3, "");
        for (era, culprit) in [(0, None), (1, None), (2, Some(GuardianId(2)))] {
            assert_eq!(
                challenge(local, &member, 2, era).await.culprit(&member.federation),
                culprit
            );
        }

        let quorum = member.new_quorum();
        persist(|| quorum.accuse(premature.clone())).await.unwrap();
        let (url, file) = (local.url(guardian(0)), local.layout().federation());
        let fetch = format!("proof fetch {url} --federation {}", file.display());
        wait_until(|| Shell::new().succeed(&fetch).contains("guardian-3-false_era.proof"));
        // In any other test, a conviction at a running guardian is a failure.
        for judge in local.guardians() {
            wait_until(|| local.status(judge).is_ok_and(|it| it.convicted == [GuardianId(3)]));
            local.kill(judge).unwrap();
        }
    });
}

/// The reserve and all but guardian 3 go back to images from before a restart.
#[test]
fn nobody_says_that_an_old_era_is_open_while_one_disk_is_of_the_next() {
    with_federation(4, async |local, member| {
        let (notes, reserve) = (member.deposit(&[3]).await, local.layout().data(Node::Reserve));
        local.kill(Node::Reserve).unwrap();
        local.settled_status().unwrap();
        stop(local, 0..4);
        save(local, 0..3, "old");
        image(reserve.clone(), reserve.with_extension("old"));
        local.start_all().unwrap();
        restart(local, 0, 0..3, "");
        member.reissue(&notes).await;
        local.settled_status().unwrap();
        let said = member.line(GuardianId(3)).await.attested(Query::Era(Nonce([0; 32]))).await;
        assert_eq!(said.attestation.header.mark.era_number(), 1);

        power_off(local);
        local.kill(Node::Reserve).unwrap();
        load(local, 0..3, "old");
        fs::remove_dir_all(&reserve).unwrap();
        fs::rename(reserve.with_extension("old"), reserve).unwrap();
        local.start(Node::Reserve).unwrap();
        start(local, 0..3);
        wait_at_gate(local, 0..3, |wait| wait == Wait::RollCall);
        assert_closed(local, &member, 0..3, &notes).await;
        for witness in 0..3 {
            let asked = async {
                member.line(GuardianId(witness)).await.ask(Query::Era(said.challenge())).await
            };
            let heard = tokio::time::timeout(TEMPTATION, asked).await;
            assert!(!matches!(heard, Ok(Heard::Statement(_))), "{heard:?}");
        }

        // Its answer to the roll call does not count, and it tells them of its era.
        start(local, 3..4);
        wait_until(|| {
            (0..3).all(|it| log(local, guardian(it)).matches("is in a new era").count() == 2)
        });
    });
}

/// `suspect` signs in the name of `era`, and three guardians are asked about that.
async fn challenge(local: &Local, member: &Member, suspect: u8, era: u32) -> Proof {
    let (_, keys) = read_keys(&local.layout().keys(guardian(suspect)), None).unwrap();
    let mark = LedgerHead { position: Position(9), head: Digest([0; 32]) }.stamped(era);
    let header = Header { guardian: GuardianId(suspect), mark };
    let said = Refusal { id: RequestId([1; 32]), conflict: Conflict::InputSpent }.statement();
    let lie =
        Bulletin::sign(&keys.identity, member.federation.id(), header, vec![said]).attested(0);
    ask_about(member, lie).await
}

async fn ask_about(member: &Member, lie: Attested) -> Proof {
    let mut answers = Vec::new();
    for witness in 0..3 {
        let mut line = member.line(GuardianId(witness)).await;
        answers.push(line.attested(Query::Era(lie.challenge())).await);
    }
    let Statement::Open(open) = answers[0].statement else { panic!("{answers:?}") };
    let truth = Certificate::new(open, answers.into_iter().map(|it| it.attestation).collect());
    assert!(truth.verify(&member.federation));
    Proof::FalseEra { lie, truth }
}

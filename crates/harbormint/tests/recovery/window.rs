//! Two cheats vote and sign no true checkpoint, while an honest guardian is down.

use std::{thread, time::Duration};

use harbormint_guardian::Outage;
use harbormint_protocol::GuardianId;
use harbormint_testkit::{
    attackers::Attack::{BadCheckpoints, Replay},
    local::Cheats,
};

use crate::{
    folder,
    stage::{SHORT_EPOCHS, node, play},
};

const CHEATS: [u8; 2] = [4, 5];
const ABSENT: u8 = 6;

#[test]
fn the_mint_pauses_before_a_disk_fills_and_goes_on_when_the_absent_guardian_is_back() {
    play(7, SHORT_EPOCHS, |stage| {
        stage.kill(&CHEATS);
        stage.liars = CHEATS.map(GuardianId).into();
        for cheat in CHEATS.map(GuardianId) {
            stage.local.corrupt(cheat);
            stage.local.cheat(cheat, &[(BadCheckpoints, 1.0), (Replay, 0.002)].into()).unwrap();
        }
        stage.start(&CHEATS);
        stage.under_load(|stage| {
            stage.pass_epochs(0, 1);
            stage.kill(&[ABSENT]);
            let paused = stage.wait_for("the pause", |stage| {
                stage.status(0).filter(|it| it.readiness.outage == Some(Outage::NotCertifying))
            });
            let (code, reason) = stage.ready(0).unwrap();
            assert!(code == 503 && reason.contains("sign checkpoints"), "{reason}");
            let metrics = stage.local.get(node(0), "/metrics").unwrap();
            assert!(metrics.contains(r#"harbormint_outage{reason="not_certifying"} 1"#));
            assert_eq!(paused.convicted, stage.liars);

            let bytes = folder::bytes(&stage.data(0).join("ordering-log"));
            thread::sleep(Duration::from_secs(3));
            assert_eq!(stage.status(0).unwrap().height, paused.height);
            assert_eq!(folder::bytes(&stage.data(0).join("ordering-log")), bytes);

            stage.start(&[ABSENT]);
            stage.pass_epochs(0, 2);
        });
    });
}

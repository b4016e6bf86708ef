//! Clients keep a seating that disk images lack, and drop one that a signed restart has lost.

use harbormint_client::amendments::{follow_gateway, follow_guardian};
use harbormint_transport::http::proxy::Proxy;

use super::*;

impl Changing<'_> {
    /// How many links a client that has all of them is left with, once it has asked the gateway or guardian at `url`.
    fn links_after_asking(&self, url: &str) -> usize {
        let (client, proxy) = (self.known.clone(), Proxy::default());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let followed = if url == self.local.url(GATEWAY) {
            runtime.block_on(follow_gateway(&client, url, &proxy))
        } else {
            runtime.block_on(follow_guardian(&client, url, &proxy))
        };
        followed.unwrap();
        client.amendments().0.len()
    }

    /// Makes these changes after images have been taken. The images then open, and no receipt is shown to them.
    fn lose(&mut self, change: impl FnOnce(&mut Self)) {
        self.take_images();
        let roster = self.roster.clone();
        change(self);
        self.local.kill(GATEWAY).unwrap();
        self.stop(&Vec::from_iter(self.sites().into_iter().filter(|it| *it >= 4)));
        self.roster = roster;
        self.start_images(&FOUNDERS);
        self.wait_until_ready(&FOUNDERS);
        for file in fs::read_dir(self.local.layout().root()).unwrap().map(|it| it.unwrap().path()) {
            if file.extension().is_some_and(|it| it == "receipt" || it == "amendments") {
                fs::remove_file(file).unwrap();
            }
        }
        self.local.start(GATEWAY).unwrap();
        until(|| self.gateway_lacks(1));
    }

    fn servers(&self) -> [String; 2] {
        [self.local.url(GATEWAY), pages(&self.local, 0)]
    }
}

#[test]
fn a_client_drops_a_seating_only_after_a_signed_restart() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.lose(|mint| mint.change(None, true));
    for url in mint.servers() {
        assert_eq!(mint.links_after_asking(&url), mint.known.amendments().0.len());
    }
    mint.restart(0, "--accept-loss");
    for url in mint.servers() {
        until(|| mint.links_after_asking(&url) == 0);
    }
}

#[test]
fn a_client_takes_no_restart_from_before_a_seating_for_its_loss() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.restart(0, "--accept-risk");
    let alice = Member::funded(&mint.local, folder.path());
    let update = || alice.succeeds("mint-update --after 0");
    let mut followed = None;
    mint.lose(|mint| {
        mint.change(None, true);
        alice.succeeds("redeem 10");
        followed = Some(update());
    });
    for way in ["", " --direct"] {
        let paid = alice.start(&format!("redeem 10 --timeout 6{way}")).wait_with_output().unwrap();
        assert!(!paid.status.success());
        assert_eq!(Some(update()), followed);
    }

    // This client has no receipt of the lost roster.
    let links = mint.links_after_asking(&pages(&mint.local, 0));
    harbormint_known_bug::fails(1017, "has dropped the seating", || {
        assert!(links > 0, "it has dropped the seating");
    });
}

#[test]
fn a_client_waits_for_a_slow_guardian_whose_word_it_needs() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.lose(|mint| mint.change(Some(3), true));
    mint.restart(0, "--accept-loss");
    let slow = Pid::from_raw(mint.local.pid(node(1)).unwrap() as i32).unwrap();
    for url in mint.servers() {
        until(|| {
            kill_process(slow, Signal::STOP).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| {
                    thread::sleep(Duration::from_secs(3));
                    kill_process(slow, Signal::CONT).unwrap();
                });
                mint.links_after_asking(&url) == 0
            })
        });
    }

    // The three that are left are an open mint.
    mint.stop(&[1]);
    let links = mint.links_after_asking(&pages(&mint.local, 0));
    harbormint_known_bug::fails(1018, "keeps the lost links", || {
        assert!(links == 0, "it keeps the lost links");
    });
}

/// The early restart leaves the receipt as the only reason to keep them.
#[test]
fn a_gateway_keeps_the_links_of_a_receipt_that_halts_nobody() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.restart(0, "--accept-risk");
    let alice = Member::funded(&mint.local, folder.path());
    let token = alice.token("send 100");
    mint.take_images();
    for leaver in [3, 2] {
        mint.change(mint.sites().iter().position(|it| *it == leaver), true);
    }
    // Only one founder signs the receipt.
    mint.stop(&[0]);
    mint.receive(&Member::join(&mint.local, folder.path().join("bob")), &token);
    mint.stop(&[4, 5]);
    mint.start_images(&FOUNDERS);

    let log = mint.local.layout().log(GATEWAY);
    until(|| {
        assert!(!mint.gateway_lacks(1));
        fs::read_to_string(&log).unwrap().matches("have lost a change of their roster").count() > 4
    });
}

//! Clients keep a seating that disk images lack, and drop one that a signed restart has lost.

use harbormint_client::{
    Config, Quorum,
    amendments::{follow_gateway, follow_guardian},
};
use harbormint_protocol::Federation;
use harbormint_transport::http::proxy::Proxy;

use super::*;

impl Changing<'_> {
    /// How many links a copy of `known` is left with, once it has asked the gateway or guardian at `url`.
    fn links_left(&self, known: &Federation, url: &str) -> usize {
        let (client, proxy) = (known.clone(), Proxy::default());
        known.held_receipt().into_iter().for_each(|it| client.hold_receipt(it));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let followed = if url == self.local.url(GATEWAY) {
            runtime.block_on(follow_gateway(&client, url, &proxy))
        } else {
            runtime.block_on(follow_guardian(&client, url, &proxy))
        };
        followed.unwrap();
        client.amendments().0.len()
    }

    /// The same for a client that has all links, but no handover and no receipt.
    fn links_after_asking(&self, url: &str) -> usize {
        self.links_left(&self.known, url)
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

    /// A client that has all links, and has asked the gateway for their handovers, as any does that is online.
    fn client_with_handovers(&self) -> Federation {
        let (client, url, proxy) = (self.known.clone(), self.local.url(GATEWAY), Proxy::default());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        until(|| {
            _ = runtime.block_on(follow_gateway(&client, &url, &proxy));
            client.handovers().roster_number() == client.roster_number()
        });
        client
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
    let (mut followed, mut online) = (None, None);
    mint.lose(|mint| {
        mint.change(None, true);
        // Neither has a receipt of the new roster.
        alice.succeeds("balance");
        online = Some(mint.client_with_handovers());
        followed = Some(update());
    });
    for way in ["", " --direct"] {
        let paid = alice.start(&format!("redeem 10 --timeout 6{way}")).wait_with_output().unwrap();
        assert!(!paid.status.success());
        assert_eq!(Some(update()), followed);
    }

    let online = online.unwrap();
    for url in mint.servers() {
        assert_eq!(mint.links_left(&online, &url), online.amendments().0.len());
    }

    // This client has only the links. It also keeps them whenever a guardian is late.
    let keeps_links = (0..10).all(|_| mint.links_after_asking(&pages(&mint.local, 0)) > 0);
    harbormint_known_bug::fails(1017, "has dropped the seating", || {
        assert!(keeps_links, "it has dropped the seating");
    });

    mint.restart(1, "--accept-loss");
    for url in mint.servers() {
        until(|| mint.links_left(&online, &url) == 0);
    }
}

#[test]
fn a_mint_update_carries_the_handovers_so_that_its_reader_keeps_the_seating() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.restart(0, "--accept-risk");
    let alice = Member::funded(&mint.local, folder.path());
    let carol = Member::join(&mint.local, folder.path().join("carol"));
    let update = |member: &Member| {
        member.succeeds("mint-update")["update"].as_str().unwrap().parse::<MintUpdate>().unwrap()
    };
    mint.lose(|mint| {
        mint.change(None, true);
        alice.succeeds("balance");
    });
    let mut offline = carol.start("receive --offline -");
    writeln!(offline.stdin.take().unwrap(), "{}", update(&alice)).unwrap();
    assert!(offline.wait_with_output().unwrap().status.success());
    for way in ["", " --direct"] {
        carol.start(&format!("balance --timeout 6{way}")).wait_with_output().unwrap();
        assert_eq!(update(&carol).0, mint.known.amendments().0);
    }
    assert_eq!(update(&carol).1.roster_number(), 1);
}

/// The three who stayed are a quorum of both rosters, so their images sign valid receipts.
#[test]
fn a_wallet_that_has_followed_a_replacement_takes_no_token_from_the_images_of_those_who_stayed() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let [bob, carol, unaware] =
        ["bob", "carol", "unaware"].map(|it| Member::join(&mint.local, folder.path().join(it)));
    let tokens = [(); 3].map(|()| alice.token("send 100"));
    mint.lose(|mint| {
        mint.change(Some(3), true);
        bob.succeeds("balance");
        // She learns the links offline, and so no handover.
        let mut offline = carol.start("receive --offline -");
        let update = MintUpdate(mint.known.amendments().0.clone(), <_>::default());
        writeln!(offline.stdin.take().unwrap(), "{update}").unwrap();
        assert!(offline.wait_with_output().unwrap().status.success());
    });
    mint.stop(&[3]);
    unaware.succeeds(&format!("receive {}", tokens[0]));
    let payees = [
        bob.start(&format!("receive {} --timeout 6", tokens[1])),
        carol.start(&format!("receive {} --timeout 6 --direct", tokens[2])),
    ];
    for payee in payees {
        let said = payee.wait_with_output().unwrap();
        assert_eq!(said.status.code(), Some(3), "{said:?}");
    }
}

/// Members who wait at a gateway may be served within moments, so it has no time to find out what the guardians lack.
#[test]
fn images_from_before_a_replacement_halt_for_the_first_receipt_that_a_session_shows() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    let token = alice.token("send 100");
    let mut saved = None;
    mint.lose(|mint| {
        mint.change(Some(3), true);
        // The receipt now needs the newcomer.
        mint.stop(&[0]);
        mint.receive(&Member::join(&mint.local, folder.path().join("bob")), &token);
        saved = Some(decode::<ShownReceipt>(&fs::read(mint.receipt_file()).unwrap()).unwrap());
    });
    let config = Config { shown: saved.map(Box::new), ..Config::new(mint.known.clone().into()) };
    let show = |context| async {
        let _sessions = Quorum::start(context, config);
        thread::scope(|scope| {
            scope.spawn(|| FOUNDERS.iter().for_each(|it| until(|| mint.has_halted(*it))));
        });
    };
    harbormint_runtime::without_disk(2, show).unwrap();
}

#[test]
fn a_gateway_and_a_wallet_drop_three_lost_replacements_while_the_one_who_stayed_is_dead() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let alice = Member::funded(&mint.local, folder.path());
    mint.take_images();
    let roster = mint.roster.clone();
    for _ in 0..3 {
        mint.change(Some(1), true);
    }
    alice.succeeds("balance");
    let file = mint.receipt_file().with_added_extension("amendments");
    until(|| decode::<Followed>(&fs::read(&file).unwrap()).unwrap().handovers.roster_number() == 3);

    mint.local.kill(GATEWAY).unwrap();
    mint.stop(&[4, 5, 6]);
    mint.roster = roster;
    mint.start_images(&FOUNDERS);
    mint.wait_until_ready(&FOUNDERS);
    mint.restart(0, "--accept-loss");
    mint.stop(&[0]);
    mint.local.start(GATEWAY).unwrap();
    until(|| mint.gateway_lacks(1));
    assert_eq!(alice.succeeds("redeem 10")["balance"]["spendable"], 990);
}

#[test]
fn a_client_waits_for_a_slow_guardian_whose_word_it_needs() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    let mut online = None;
    mint.lose(|mint| {
        mint.change(Some(3), true);
        online = Some(mint.client_with_handovers());
    });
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
    let (online, url) = (online.unwrap(), pages(&mint.local, 0));
    until(|| mint.links_left(&online, &url) == 0);
    let links = mint.links_after_asking(&url);
    harbormint_known_bug::fails(1018, "keeps the lost links", || {
        assert!(links == 0, "without the handover, it keeps the lost links");
    });
}

/// The images' restart leaves the receipt as the only reason to keep them.
#[test]
fn a_gateway_keeps_the_links_of_a_receipt_that_halts_nobody() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.restart(0, "--accept-risk");
    let alice = Member::funded(&mint.local, folder.path());
    let token = alice.token("send 100");
    mint.take_images();
    let roster = mint.roster.clone();
    for leaver in [3, 2] {
        mint.change(mint.sites().iter().position(|it| *it == leaver), true);
    }
    let [holder, other] = [(); 2].map(|()| mint.client_with_handovers());
    // Only one founder signs the receipt.
    mint.stop(&[0]);
    let bob = Member::join(&mint.local, folder.path().join("bob"));
    mint.receive(&bob, &token);
    holder.hold_receipt(decode(&fs::read(mint.receipt_file()).unwrap()).unwrap());
    let update = || bob.succeeds("mint-update --after 0");
    let followed = update();
    mint.stop(&[4, 5]);
    mint.roster = roster;
    // Its handovers would stop the images, whose restart would then have to write the receipt off.
    let gateway = Pid::from_raw(mint.local.pid(GATEWAY).unwrap() as i32).unwrap();
    kill_process(gateway, Signal::STOP).unwrap();
    mint.start_images(&FOUNDERS);
    mint.wait_until_ready(&FOUNDERS);
    mint.restart(1, "--accept-risk");
    kill_process(gateway, Signal::CONT).unwrap();

    let url = pages(&mint.local, 0);
    until(|| mint.links_left(&other, &url) == 0);
    let log = mint.local.layout().log(GATEWAY);
    let complaints =
        || fs::read_to_string(&log).unwrap().matches("have lost a change of their roster").count();
    let before = complaints();
    assert_eq!(mint.links_left(&holder, &url), holder.amendments().0.len());
    let paid = bob.start("redeem 10 --timeout 6 --direct").wait_with_output().unwrap();
    assert!(!paid.status.success());
    assert_eq!(update(), followed);
    until(|| {
        assert!(!mint.gateway_lacks(1));
        complaints() > before + 4
    });

    mint.restart(2, "--accept-loss");
    until(|| mint.links_left(&holder, &url) == 0);
    until(|| mint.gateway_lacks(1));
}

//! The wallet's folder, and the federation file that it starts from.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use axum::{Json, Router, routing::get};
use harbormint_protocol::{Federation, Invite};
use harbormint_wallet::{Wallet, fetch_federation};
use serde_json::json;
use tokio::net::TcpListener;

use crate::{Member, fake::World};

#[test]
fn a_wallet_is_private_has_one_user_and_is_never_replaced() {
    let (world, parent) = (World::new(1), tempfile::tempdir().unwrap());
    let folder = parent.path().join("wallet");
    let join = |world: &World| Wallet::join(&folder, &world.dealt.federation, &[], &crate::words());
    let code = |result: Result<Wallet, harbormint_wallet::Error>| result.err().unwrap().code();
    assert_eq!(code(Wallet::open(&folder)), 701);

    let wallet = join(&world).unwrap();
    let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    for path in files.chain([folder.clone()]) {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
    assert_eq!(code(Wallet::open(&folder)), 703);

    let words = wallet.seed().words();
    drop(wallet);
    assert_eq!(code(join(&World::new(2))), 702);
    let (ours, thiefs) = (&world.dealt.federation, &World::new(2).dealt.federation);
    let keysets = [ours.keyset_specs(), thiefs.keyset_specs()].concat();
    let widened = Federation::new(ours.charter().clone(), keysets).unwrap();
    assert_eq!(code(Wallet::join(&folder, &widened, &[], &crate::words())), 702);
    assert_eq!(join(&world).unwrap().seed().words(), words);
}

async fn serve(file: serde_json::Value) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let routes = Router::new().route("/federation", get(async move || Json(file)));
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

#[tokio::test]
async fn only_the_file_that_the_invite_pins_is_taken() {
    let federation = World::new(1).dealt.federation.clone();
    let mut charter = federation.charter().clone();
    charter.reserve.url = "http://elsewhere".into();
    let altered = Federation::new(charter, federation.keyset_specs().to_vec()).unwrap();
    let (liar, fingerprint) = (serve(json!(altered)).await, federation.fingerprint());

    let mut invite = Invite { fingerprint, gateways: vec![liar, "junk".into()], guardians: vec![] };
    assert_eq!(
        fetch_federation(&invite, &Default::default(), Duration::from_secs(1))
            .await
            .unwrap_err()
            .code(),
        721
    );
    invite.guardians.push(serve(json!(federation)).await);
    let fetched =
        fetch_federation(&invite, &Default::default(), Duration::from_secs(60)).await.unwrap();
    assert_eq!(fetched.fingerprint(), fingerprint);
}

/// A false file can have 20,000 keys, and checking them takes seconds from the honest gateways' time.
#[tokio::test]
async fn no_key_of_a_false_file_is_looked_at() {
    let federation = World::new(1).dealt.federation.clone();
    let mut file = serde_json::to_value(&federation).unwrap();
    file["keysets"][0]["denominations"][0]["mint"] = "00".repeat(96).into();
    let (gateways, fingerprint) = (vec![serve(file).await], federation.fingerprint());
    let invite = Invite { fingerprint, gateways, guardians: vec![] };
    // A busy machine may need more than one try to hear the answer at all.
    for seconds in 1.. {
        let said = fetch_federation(&invite, &Default::default(), Duration::from_secs(seconds))
            .await
            .unwrap_err();
        if !said.to_string().contains("time ran out") {
            return assert!(said.to_string().contains("not the one that the invite"), "{said}");
        }
    }
}

#[test]
fn a_wallet_that_all_could_read_is_closed_but_no_folder_with_other_things_in_it() {
    let mode = |path: &std::path::Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    for (has_more, folder_mode) in [(false, 0o700), (true, 0o755)] {
        let alice = Member::new(&World::new(1));
        let (folder, file) =
            (alice.folder.path().to_owned(), alice.folder.path().join("wallet.sqlite"));
        if has_more {
            fs::write(folder.join("letter"), "").unwrap();
        }
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o755)).unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o664)).unwrap();
        let _open = alice.restart();
        assert_eq!((mode(&folder), mode(&file)), (folder_mode, 0o600));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wallet_of_a_later_version_is_refused_untouched() {
    let Member { wallet, folder } = Member::funded(&World::new(1), 9).await;
    drop(wallet);
    let path = folder.path().join("wallet.sqlite");
    rusqlite::Connection::open(&path).unwrap().pragma_update(None, "user_version", 99).unwrap();
    let before = std::fs::read(&path).unwrap();
    let refusal = Wallet::open(folder.path()).err().unwrap().to_string();
    assert!(refusal.contains("newer version") && std::fs::read(&path).unwrap() == before);
}

#[tokio::test(start_paused = true)]
async fn words_or_counters_that_have_rotted_are_noticed() {
    let other_words = format!("words = '{}about'", "abandon ".repeat(11));
    for damage in [&other_words, "recorded_counter = recorded_counter + 4096"] {
        let alice = Member::funded(&World::new(1), 100).await;
        alice.file().execute(&format!("UPDATE wallet SET {damage}"), ()).unwrap();
        drop(alice.wallet);
        let error = Wallet::open(alice.folder.path()).err().unwrap();
        assert!(error.code() == 704 && error.to_string().contains("restore"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_cut_short_is_refused() {
    let Member { wallet, folder } = Member::funded(&World::new(1), 100).await;
    drop(wallet);
    let path = folder.path().join("wallet.sqlite");
    let whole = std::fs::read(&path).unwrap();
    for length in [100, 4096, whole.len() / 2, whole.len() - 4096] {
        std::fs::write(&path, &whole[..length]).unwrap();
        assert_eq!(Wallet::open(folder.path()).err().map(|it| it.code()), Some(704), "{length}");
    }
}

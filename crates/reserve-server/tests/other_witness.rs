//! A restore asks a mint that may have become the witness since the backup. The test plays its guardians.

mod common;

use std::{fs, path::Path};

use axum::{Router, body::Bytes, routing::post};
use common::{Cast, listen, run};
use harbormint_mirror::{Log, wire::Fetch};
use harbormint_protocol::{Dealt, Federation, decode, encode};
use harbormint_reserve::{Accounts, wire::Signed};
use harbormint_reserve_server::{Restoration, back_up, confirm};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

/// A mint whose guardians all show the log in `backup`.
async fn mint_with(cast: &Cast, backup: &Path) -> Federation {
    let ((listener, url), file) = (listen().await, backup.to_owned());
    let reserve = cast.dealt.reserve.public();
    let page = async move |body: Bytes| {
        let database = rusqlite::Connection::open(&file).expect("it is there");
        let records = match decode::<Signed<Fetch>>(&body).ok().and_then(|it| it.open(&reserve)) {
            Some(Fetch::After(number)) => Log(&database).page(number),
            _ => Log(&database).last().map(Vec::from_iter),
        };
        encode(&records.expect("it is sound"))
    };
    tokio::spawn(axum::serve(listener, Router::new().route("/mirror", post(page))).into_future());
    let dealt = Dealt::new(7, &mut ChaCha20Rng::seed_from_u64(2), |charter| {
        charter
            .guardians
            .iter_mut()
            .zip(0..)
            .for_each(|(it, at)| it.url = format!("{url}{}", "/".repeat(at)));
    });
    dealt.expect("7 fit").federation
}

#[test]
fn another_mints_guardians_can_add_to_a_restore_and_take_nothing_away() {
    let (cast, root) = (Cast::new(1), tempfile::tempdir().unwrap());
    let path = |name| root.path().join(name);
    let grow = |folder, amounts: &[u64], file| {
        run(&cast, &path(folder), async |reserve, _| {
            for amount in amounts {
                reserve.transfer(cast.faucet(*amount, 0)).await.unwrap();
            }
        });
        back_up(&path(folder), &path(file)).unwrap();
        // These reserves are alone, and only the guardians are to add anything.
        _ = fs::remove_file(harbormint_reserve_server::SpareLog::of(&path(folder)).unwrap().0);
    };
    grow("true", &[1], "first");
    grow("true", &[2], "second");
    grow("true", &[3], "third");
    Restoration::begin(&path("first"), &path("rival")).and_then(Restoration::finish).unwrap();
    confirm(&path("rival")).unwrap();
    grow("rival", &[4, 5, 6], "abandoned");

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for (shown, length) in [("third", 3), ("abandoned", 2), ("first", 2)] {
            let mut restoration = Restoration::begin(&path("second"), &path("new")).unwrap();
            let heard = restoration.add_later(&mint_with(&cast, &path(shown)).await).await.unwrap();
            assert_eq!((heard.has_added, restoration.finish().unwrap()), (length > 2, length));
            fs::remove_dir_all(path("new")).unwrap();
        }
    });
}

//! Backups of a running reserve.

mod common;

use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

use common::{Cast, run};
use harbormint_protocol::Amount;
use harbormint_reserve::{Accounts, Rejection};
use harbormint_reserve_server::{Restoration, back_up, confirm, identity};

fn restore(file: &Path, folder: &Path) -> io::Result<u64> {
    Restoration::begin(file, folder)?.finish()
}

#[test]
fn a_backup_under_load_has_the_key_and_every_earlier_answer_and_is_restored_as_a_copy() {
    let (cast, root) = (Cast::new(1), tempfile::tempdir().unwrap());
    let [folder, file, restored] = ["first", "backup", "second"].map(|it| root.path().join(it));
    let (mut length, mut answered) = (0, 20);
    run(&cast, &folder, async |reserve, _| {
        for number in 0..20 {
            reserve.transfer(cast.faucet(1, number)).await.unwrap();
        }
        let (folder, file) = (folder.clone(), file.clone());
        let backup = tokio::task::spawn_blocking(move || {
            back_up(&folder, &file).and(back_up(&folder, &file))
        });
        for number in (20..).take_while(|_| !backup.is_finished()) {
            reserve.transfer(cast.faucet(1, number)).await.unwrap();
            answered += 1;
        }
        length = backup.await.unwrap().unwrap();
    });
    assert!(length >= 20);
    // This reserve is alone, so it has copied its later answers to the spare log.
    let elsewhere = tempfile::tempdir().unwrap();
    let whole = elsewhere.path().join("whole");
    assert_eq!(restore(&file, &whole).unwrap(), answered);
    confirm(&whole).unwrap();
    run(&cast, &whole, async |reserve, _| {
        assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(answered)));
    });
    _ = fs::remove_file(harbormint_reserve_server::SpareLog::of(&folder).unwrap().0);
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 2, "it has left a draft");
    restore(&file, &folder).expect_err("that has a newer database");

    assert_eq!(restore(&file, &restored).unwrap(), length);
    assert_eq!(identity(&restored).unwrap().public(), cast.dealt.reserve.public());
    run(&cast, &restored, async |reserve, _| {
        assert_eq!(reserve.transfer(cast.faucet(2, 0)).await, Err(Rejection::Copy.into()));
    });
    confirm(&restored).unwrap();
    run(&cast, &restored, async |reserve, _| {
        reserve.transfer(cast.faucet(2, 0)).await.unwrap();
        assert_eq!(reserve.balance(cast.account()).await, Ok(Amount(length + 2)));
    });
}

#[test]
fn a_reserve_that_has_only_its_key_can_be_backed_up() {
    let root = tempfile::tempdir().unwrap();
    let [folder, file, restored] = ["first", "backup", "second"].map(|it| root.path().join(it));
    let key = identity(&folder).unwrap().public();
    back_up(&folder, &file).and(restore(&file, &restored)).unwrap();
    assert_eq!((identity(&restored).unwrap().public(), confirm(&restored).unwrap()), (key, 0));
}

#[test]
fn nothing_sound_is_replaced_and_nothing_damaged_is_restored() {
    let (cast, root) = (Cast::new(1), tempfile::tempdir().unwrap());
    let [folder, file, other, new] =
        ["first", "backup", "other", "new"].map(|it| root.path().join(it));
    run(&cast, &folder, async |reserve, _| _ = reserve.transfer(cast.faucet(1, 0)).await.unwrap());
    back_up(&folder, &file).unwrap();
    let sound = fs::read(&file).unwrap();
    let change = |path: &_, sql| {
        rusqlite::Connection::open::<&std::path::Path>(path).unwrap().execute(sql, ()).unwrap()
    };

    identity(&other).unwrap();
    back_up(&other, &file).expect_err("it is another reserve's");
    restore(&file, &other).expect_err("it has another key");
    back_up(&folder, &folder.join("reserve.sqlite")).expect_err("it is no backup");
    change(&folder.join("reserve.sqlite"), "UPDATE balances SET amount = 2");
    assert!(back_up(&folder, &file).unwrap_err().to_string().contains("is damaged"));
    assert!(fs::read(&file).unwrap() == sound);

    for rot in ["UPDATE balances SET amount = 2", "UPDATE backup_key SET seed = zeroblob(32)"] {
        fs::write(&file, &sound).unwrap();
        change(&file, rot);
        assert!(restore(&file, &new).unwrap_err().to_string().contains("is damaged"), "{rot}");
    }
    fs::write(&file, &sound[..sound.len() / 2]).unwrap();
    restore(&file, &new).expect_err("it is cut short");
    assert!(!new.exists());
}

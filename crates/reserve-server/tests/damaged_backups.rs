//! A backup with some wrong bytes is refused, or restores what the sound one does.

mod common;

use std::{collections::BTreeMap, fs, io, path::Path};

use common::{Cast, run};
use harbormint_bank::{
    Party,
    orders::{Call, Order, Outcome, teller_digest},
};
use harbormint_protocol::{Amount, Nonce};
use harbormint_reserve::Accounts;
use harbormint_reserve_server::{Restoration, back_up};
use rand::{RngExt, seq::IndexedRandom};
use rusqlite::{Connection, Row, types::Value};

/// The rows of each table, after `backup` has been restored.
fn restored(backup: &[u8]) -> io::Result<BTreeMap<String, Vec<Vec<Value>>>> {
    let root = tempfile::tempdir()?;
    let [file, folder] = ["backup", "folder"].map(|it| root.path().join(it));
    fs::write(&file, backup)?;
    Restoration::begin(&file, &folder)?.finish()?;
    Ok(tables(&folder.join("reserve.sqlite")).expect("what is restored can be read"))
}

/// SQLite ignores the case of a name. Checksums, counts of commits and the mirror's sizes decide no answer.
fn tables(file: &Path) -> rusqlite::Result<BTreeMap<String, Vec<Vec<Value>>>> {
    let database = Connection::open(file)?;
    let query =
        "SELECT lower(name) FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'row_sums'";
    let mut names = database.prepare(query)?;
    let rows = |name: rusqlite::Result<String>| {
        let name = name?;
        let columns = match &*name {
            "mirror" => "number, journal_length, hash, record",
            "reserve" => "identity, supply",
            _ => "*",
        };
        let mut query = database.prepare(&format!("SELECT {columns} FROM \"{name}\""))?;
        let width = query.column_count();
        let values = |row: &Row| (0..width).map(|at| row.get(at)).collect();
        let rows = query.query_map((), values)?.collect::<rusqlite::Result<_>>()?;
        Ok((name, rows))
    };
    names.query_map((), |row| row.get(0))?.map(rows).collect()
}

#[test]
fn a_backup_with_a_wrong_byte_is_refused_or_restores_the_same() {
    let (cast, root) = (Cast::new(1), tempfile::tempdir().expect("there is a folder"));
    let [folder, file] = ["reserve", "backup"].map(|it| root.path().join(it));
    run(&cast, &folder, async |reserve, url| {
        for transfer in [cast.faucet(50, 0), cast.faucet(7, 1), cast.deposit(900, 0)] {
            _ = reserve.transfer(transfer).await;
        }
        let [ours, hers] = ["DE02120300000000202051", "DE89370400440532013000"]
            .map(|it| Party::new(it, "Ada").unwrap());
        let orders = [
            Order::Connect(ours),
            Order::Enrol { member: cast.account(), payee: Some(hers) },
            Order::AddTeller { name: "Bo".into(), key: teller_digest("a"), cash_max: Amount(9) },
        ];
        for (number, order) in (0..).zip(orders) {
            let status = cast.keeper(&url).status().await.unwrap().unwrap();
            let call = Call::new(&status, Nonce([number; 32]), false, order);
            let outcome = call.send(cast.keeper(&url)).await.unwrap();
            assert!(!matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
        }
    });
    back_up(&folder, &file).unwrap();
    let sound = fs::read(&file).unwrap();
    let expected = restored(&sound).unwrap();
    // Most of the file is empty space.
    let used = Vec::from_iter((0..sound.len()).filter(|it| sound[*it] != 0));
    let mut rng = harbormint_seeds::rng();
    for _ in 0..300 {
        let (mut damaged, at) = (sound.clone(), *used.choose(&mut rng).unwrap());
        damaged[at] ^= 1 << rng.random_range(0..8);
        let Ok(found) = restored(&damaged) else { continue };
        for (name, rows) in &expected {
            assert!(found.get(name) == Some(rows), "byte {at} has changed {name}");
        }
    }
}

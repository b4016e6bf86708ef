//! Damaged statements and exports.

use harbormint_bank::pain;
use harbormint_fuzz::Target;

use super::*;

fn euros() -> Unit {
    Unit { code: "EUR".into(), decimals: 2 }
}

/// Gives each tag and text a line, so that the fuzzer drops and swaps them whole.
fn in_lines(file: &str) -> String {
    file.replace('<', "\n<").replace('>', ">\n").replace("\n\n", "\n")
}

#[test]
fn statements() {
    let seeds = history::files(1).1.into_iter().map(|it| in_lines(&it));
    let read = |file: &[u8]| Some((camt::read(file, OURS, &euros()).ok()?, file.to_vec()));
    Target::new("statement", seeds).text().fewer(8).check_every(8).run(read, |(history, file)| {
        let total = |entry: &Entry| entry.transfers.iter().map(|it| u128::from(it.amount.0)).sum();
        assert!(history.entries.iter().all(|it| u128::from(it.amount.0) == total(it)));

        let (mut book, _) = history::files(1);
        let mut supply = || {
            // Sums beyond the reserve's range are refused.
            _ = try_import(&mut book, &file);
            u128::from(book.books(&ours()).unwrap().supply.0)
        };
        let first = supply();
        let may_credit = history.entries.iter().filter(|it| it.is_credit || it.reversal.is_some());
        assert!(first <= may_credit.map(total).sum(), "more is credited than has come");
        assert_eq!(supply(), first, "the second import has entered something");
    });
}

#[test]
fn exports() {
    let (mut book, _) = history::files(1);
    let Ok(Outcome::ExportedBefore(batch)) = book.export("a", String::new(), Amount(1), ours())
    else {
        panic!("not exported")
    };
    let seed = in_lines(&pain::write(&batch, &euros(), 2));
    let read = |file: &[u8]| pain::read(file, &euros()).ok();
    Target::new("export", [seed]).text().fewer(8).run(read, |transfers| {
        assert!((1..=pain::PAYOUTS_MAX).contains(&transfers.len()));
    });
}

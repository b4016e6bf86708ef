//! Equal credits that notifications and statements show under different bank references.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::{
    two_readings::{dismiss, enrolled, entry, held, listed, notify, state},
    *,
};

fn closing(day: u32) -> String {
    history::balance("CLBD", "1000", &format!("2027-01-{day:02}"))
}

#[test]
fn a_reversal_leaves_an_equal_credit_alone_that_a_notification_has_named_otherwise() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        for (noted_day, is_reversal_first, does_dismiss) in
            [(4, false, false), (4, true, false), (6, false, false), (4, false, true)]
        {
            let (mut book, _, paid) = enrolled();
            let mut wednesday = [entry(6, "B", 50, &paid), entry(6, "R", -50, &paid)];
            wednesday.rotate_left(is_reversal_first.into());
            for file in order {
                match file {
                    0 => notify(&mut book, &entry(noted_day, "N", 50, &paid)),
                    1 => state(&mut book, &(closing(4) + &entry(4, "A", 50, &paid))),
                    _ => state(&mut book, &(closing(6) + &wednesday.concat())),
                }
                if does_dismiss {
                    dismiss(&mut book, true);
                }
            }
            assert_eq!(held(&book), 50, "{order:?} {noted_day} {is_reversal_first} {does_dismiss}");
        }
    }
}

#[test]
fn a_listed_repeat_says_that_it_was_overtaken_and_one_that_was_assigned_counts_as_paid() {
    for is_assigned in [false, true] {
        let (mut book, _, paid) = enrolled();
        state(&mut book, &(closing(4) + &entry(4, "A", 50, &paid)));
        notify(&mut book, &entry(6, "N", 50, &paid));
        if is_assigned {
            let id = book.undecided().unwrap().remove(0).id;
            book.settle(&id, Decision::Assign(MEMBER)).unwrap();
        }
        state(&mut book, &(closing(6) + &entry(6, "B", 50, &paid)));
        assert_eq!((held(&book), listed(&book)), (100, vec![50]));
        let reason = book.undecided().unwrap().remove(0).reason;
        assert_eq!(reason.contains("or undone since"), !is_assigned);
    }
}

/// Each transfer is in a statement, which may be given again under new references, and perhaps in a
/// notification of an earlier day. Files come in any order, and the keeper decides some items rightly.
#[test]
fn equal_credits_under_two_references_never_pay_more_than_was_shown() {
    for seed in (0..1000).map(harbormint_seeds::shifted) {
        let (mut rng, (mut book, _, paid)) = (StdRng::seed_from_u64(seed), enrolled());
        let days = Vec::from_iter((0..rng.random_range(2..7)).map(|_| rng.random_range(6..20)));
        let mut files = Vec::new();
        for (number, day) in days.iter().enumerate() {
            let noted = entry(day - rng.random_range(0..6), &format!("N{number}"), 50, &paid);
            files.extend(rng.random_bool(0.7).then_some((true, noted, vec![number])));
        }
        for (day, issue) in (6..20).flat_map(|day| [(day, 0), (day, 1)]) {
            let shown = Vec::from_iter((0..days.len()).filter(|it| days[*it] == day));
            let entries = shown.iter().map(|it| entry(day, &format!("S{issue}-{it}"), 50, &paid));
            let file = closing(day) + &String::from_iter(entries);
            if !shown.is_empty() && (issue == 0 || rng.random_bool(0.2)) {
                files.push((false, file, shown));
            }
        }
        files.shuffle(&mut rng);
        let mut shown = std::collections::BTreeSet::new();
        for (is_notification, file, numbers) in files {
            [state, notify][usize::from(is_notification)](&mut book, &file);
            shown.extend(numbers);
            let due = 50 * shown.len() as u64;
            assert!(held(&book) <= due, "seed {seed}");
            for item in book.undecided().unwrap().iter().filter(|_| rng.random_bool(0.3)) {
                let is_owed = held(&book) < due;
                let decision = if is_owed { Decision::Assign(MEMBER) } else { Decision::Dismiss };
                book.settle(&item.id, decision).unwrap();
            }
            assert!(held(&book) + listed(&book).iter().sum::<u64>() >= due, "seed {seed}");
        }
    }
}

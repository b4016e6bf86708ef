//! Files that can be read in two ways, or that show one entry twice.

use super::{history::statement, *};

/// A debit has a minus, and a reference that begins with `R` is a reversal's.
pub fn entry(day: u32, reference: &str, euros: i32, details: &str) -> String {
    let way = if euros < 0 { "DBIT" } else { "CRDT" };
    format!(
        "<Ntry><Amt Ccy='EUR'>{}</Amt><CdtDbtInd>{way}</CdtDbtInd><RvslInd>{}</RvslInd><Sts>BOOK</Sts>\
         <BookgDt><Dt>2027-01-{day:02}</Dt></BookgDt><AcctSvcrRef>{reference}</AcctSvcrRef>\
         <NtryDtls>{details}</NtryDtls></Ntry>",
        euros.abs(),
        reference.starts_with('R')
    )
}

pub fn transfer(euros: u32, id: &str, text: &str) -> String {
    format!(
        "<TxDtls><Refs><EndToEndId>{id}</EndToEndId></Refs><Amt Ccy='EUR'>{euros}</Amt>\
         <RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>"
    )
}

pub fn state(book: &mut Book, entries: &str) {
    import(book, &statement(entries));
}

pub fn notify(book: &mut Book, entries: &str) {
    let file = statement(entries).replace("BkToCstmrStmt", "BkToCstmrDbtCdtNtfctn");
    import(book, &file.replace("Stmt>", "Ntfctn>"));
}

pub fn held(book: &Book) -> u64 {
    book.tables.balance(MEMBER).unwrap().0 / 100
}

/// The euros of each credit that is listed.
pub fn listed(book: &Book) -> Vec<u64> {
    let credits = book.undecided().unwrap().into_iter().filter(|it| it.is_credit);
    credits.map(|it| it.transfer.amount.0 / 100).collect()
}

pub fn dismiss(book: &mut Book, are_credits: bool) {
    for item in book.undecided().unwrap().iter().filter(|it| it.is_credit == are_credits) {
        book.settle(&item.id, Decision::Dismiss).unwrap();
    }
}

/// A book, its member's reference, and that member's transfer of 50.
pub fn enrolled() -> (Book, String, String) {
    let mut book = new_book();
    book.enrol(MEMBER, None).unwrap();
    let reference = book.reference_of(MEMBER);
    let paid = transfer(50, "", &reference);
    (book, reference, paid)
}

/// Exports one payout for each amount, and returns their ids in the file's order.
fn export(book: &mut Book, name: &str, euros: &[u64]) -> Vec<String> {
    for (number, euros) in euros.iter().enumerate() {
        let payee = Party::new(PAYER, &number.to_string()).unwrap();
        let Ok(Outcome::Enrolled { cash_out: Some(to), .. }) = book.enrol(MEMBER, Some(payee))
        else {
            panic!("not enrolled")
        };
        book.post(Direction::Credit, to, Amount(euros * 100), (name, &number.to_string())).unwrap();
    }
    book.export(name, String::new(), Amount(1), ours()).unwrap();
    book.payouts_of(name).unwrap().into_iter().map(|it| it.0.id).collect()
}

#[test]
fn a_fee_that_quotes_a_payout_does_not_book_it() {
    for euros in [2, 31] {
        let (mut book, id) = exported();
        let fee = entry(5, "F", -euros, &transfer(euros.unsigned_abs(), "", &id));
        (0..2).for_each(|_| state(&mut book, &fee));
        let fee = book.undecided().unwrap().remove(0);
        book.book_by_hand(&fee.id, &[]).unwrap();
        book.cancel(&id).unwrap();
        assert_eq!(held(&book), 30);
    }
}

#[test]
fn the_sum_of_two_payouts_does_not_book_a_third() {
    for euros in [[10, 20, 30], [20, 30, 10], [30, 10, 20]] {
        for (place, count) in [("MsgId", ""), ("MsgId", "2"), ("PmtInfId", "2")] {
            let mut book = new_book();
            let ids = export(&mut book, "a", &euros);
            let count = count.replace('2', "<NbOfTxs>2</NbOfTxs>");
            let batch = format!("<Btch><{place}>{}</{place}>{count}</Btch>", ids[0]);
            state(&mut book, &entry(5, "S", -30, &batch));
            ids.iter().for_each(|it| drop(book.cancel(it).unwrap()));
            let under_way = book.books(&ours()).unwrap().under_way;
            assert_eq!((under_way, held(&book)), (Amount(6000), 0), "{euros:?} {batch}");
        }
    }
}

#[test]
fn the_details_of_a_bare_reversal_take_no_second_credit() {
    for is_dismissed in [false, true] {
        let (mut book, _, paid) = enrolled();
        state(&mut book, &(entry(1, "A", 50, &paid) + &entry(20, "B", 50, &paid)));
        state(&mut book, &entry(21, "R", -50, ""));
        if is_dismissed {
            dismiss(&mut book, true);
        }
        notify(&mut book, &entry(21, "R", -50, &paid));
        assert_eq!((held(&book), listed(&book)), (50, vec![]));
    }
}

#[test]
fn the_details_of_a_dismissed_reversal_take_nothing() {
    let (mut book, _, paid) = enrolled();
    state(&mut book, &entry(5, "R", -50, ""));
    dismiss(&mut book, false);
    state(&mut book, &entry(4, "A", 50, &paid));
    notify(&mut book, &entry(5, "R", -50, &paid));
    assert_eq!((held(&book), book.undecided().unwrap().len()), (50, 1));
}

#[test]
fn a_reversal_takes_the_credit_and_not_its_listed_repeat() {
    let (mut book, reference, paid) = enrolled();
    let with_id = transfer(50, "E1", &reference);
    notify(&mut book, &entry(4, "N", 50, &paid));
    state(&mut book, &entry(4, "S", 50, &with_id));
    state(&mut book, &entry(5, "R", -50, &with_id));
    assert_eq!(held(&book), 0);
}

#[test]
fn a_reversal_that_a_listed_credit_may_answer_swallows_no_later_one() {
    for is_one_file in [true, false] {
        let (mut book, _, paid) = enrolled();
        state(&mut book, &entry(4, "A", 50, &paid));
        book.post(Direction::Debit, MEMBER, Amount(5000), ("test", "spent")).unwrap();
        let (credit, reversal) = (entry(6, "B", 50, &paid), entry(6, "R", -50, &paid));
        if !is_one_file {
            state(&mut book, &credit);
        }
        state(&mut book, &(credit + &reversal));
        dismiss(&mut book, true);
        state(&mut book, &entry(28, "C", 50, &paid));
        assert_eq!(listed(&book), [50]);
    }
}

#[test]
fn a_reversal_leaves_an_equal_credit_of_an_earlier_statement_alone() {
    let balances = |opening, closing, day| {
        history::balance("OPBD", opening, day) + &history::balance("CLBD", closing, day)
    };
    for order in [[0, 1], [1, 0], [0, 2], [2, 0]] {
        let (mut book, _, paid) = enrolled();
        let (credit, reversal) = (entry(6, "B", 50, &paid), entry(6, "R", -50, &paid));
        let files = [
            balances("0", "50", "2027-01-04") + &entry(4, "A", 50, &paid),
            balances("50", "50", "2027-01-06") + &credit + &reversal,
            balances("50", "50", "2027-01-06") + &reversal + &credit,
        ];
        order.iter().for_each(|at| state(&mut book, &files[*at]));
        assert_eq!(held(&book), 50, "{order:?}");
    }
}

#[test]
fn only_two_balances_on_two_days_tell_equal_credits_apart() {
    let closing = |amount, day| history::balance("CLBD", amount, day);
    let (monday, wednesday) = (closing("50", "2027-01-04"), closing("100", "2027-01-06"));
    for (first, second, day, credited) in [
        (&*monday, &*wednesday, 6, 100),
        (&monday, &wednesday, 4, 50),
        ("", &wednesday, 6, 50),
        (&monday, "", 6, 50),
    ] {
        let (mut book, _, paid) = enrolled();
        state(&mut book, &(first.to_owned() + &entry(4, "A", 50, &paid)));
        state(&mut book, &(second.to_owned() + &entry(day, "B", 50, &paid)));
        assert_eq!(held(&book), credited, "{first} {second} {day}");
    }
}

#[test]
fn a_second_sight_of_a_payouts_debit_leaves_its_refund() {
    for files in [[notify, state], [state, notify]] {
        let (mut book, id) = exported();
        let debit = transfer(30, &id, "");
        let back = debit.replace("</TxDtls>", "<RtrInf/></TxDtls>");
        for (file, [a, b]) in files.into_iter().zip([["A", "B"], ["C", "D"]]) {
            file(&mut book, &(entry(5, a, -30, &debit) + &entry(5, b, 30, &back)));
        }
        assert_eq!((held(&book), listed(&book)), (30, vec![30]));
    }
}

#[test]
fn a_reversal_with_a_charge_or_its_own_id_withholds_its_credit() {
    for (euros, id) in [(-52, "E1"), (-50, "OWN")] {
        let (mut book, reference, _) = enrolled();
        state(&mut book, &entry(4, "A", 50, &transfer(50, "E1", &reference)));
        state(&mut book, &entry(5, "R", euros, &transfer(50, id, &reference)));
        assert_eq!((held(&book), listed(&book)), (0, vec![50]));
    }
}

#[test]
fn the_bare_reversal_of_a_batch_withholds_its_transfers_until_the_details_come() {
    let (mut book, reference, paid) = enrolled();
    let both = paid + &transfer(20, "", &reference);
    state(&mut book, &entry(4, "A", 70, &both));
    state(&mut book, &entry(5, "R", -70, ""));
    assert_eq!((held(&book), listed(&book).iter().sum::<u64>()), (0, 70));
    notify(&mut book, &entry(5, "R", -70, &both));
    assert_eq!(book.tables.supply().unwrap(), Amount::ZERO);
}

#[test]
fn a_debit_that_is_booked_by_hand_counts_although_it_looks_like_another() {
    let mut book = new_book();
    state(&mut book, &history::balance("CLBD", "100", "2027-01-05"));
    for (day, name) in [(6, "a"), (7, "b")] {
        let ids = export(&mut book, name, &[30]);
        notify(&mut book, &entry(day, name, -30, ""));
        let debit = book.undecided().unwrap().remove(0);
        book.book_by_hand(&debit.id, &ids).unwrap();
    }
    assert_eq!(book.books(&ours()).unwrap().at_bank, Some(4000));
}

#[test]
fn a_batch_that_fits_is_credited_however_its_transfers_are_grouped() {
    let (mut book, _, paid) = enrolled();
    let batch = format!("<Btch><NbOfTxs>2</NbOfTxs></Btch>{paid}</NtryDtls><NtryDtls>{paid}");
    state(&mut book, &entry(4, "A", 100, &batch));
    assert_eq!(held(&book), 100);
}

#[test]
fn pages_that_repeat_the_whole_statements_balances_are_entered() {
    let balances =
        history::balance("OPBD", "0", "2027-01-04") + &history::balance("CLBD", "30", "2027-01-04");
    for [before, after] in [
        ["<GrpHdr><MsgPgntn>", "</MsgPgntn></GrpHdr><Stmt>"],
        ["<Stmt><StmtPgntn>", "</StmtPgntn>"],
    ] {
        let (mut book, reference, _) = enrolled();
        for (number, euros) in [(1, 10), (2, 20)] {
            let paid = entry(
                4,
                &number.to_string(),
                euros,
                &transfer(euros.unsigned_abs(), "", &reference),
            );
            let page = format!("<PgNb>{number}</PgNb><LastPgInd>{}</LastPgInd>", number == 2);
            let file = statement(&(balances.clone() + &paid));
            import(&mut book, &file.replace("<Stmt>", &format!("{before}{page}{after}")));
        }
        assert_eq!((held(&book), book.books(&ours()).unwrap().at_bank), (30, Some(3000)));
    }
}

/// Enters a payout of 30 as a successor does.
fn inherit(book: &mut Book) -> harbormint_bank::Payout {
    let id = format!("HM{}", "7".repeat(33));
    let source = book.holding_account(lost_exports::source_name(&id));
    let (payee, batch) = (Party { iban: PAYER.into(), name: String::new() }, String::new());
    let payout = harbormint_bank::Payout { id, batch, source, payee, amount: Amount(3000) };
    book.tables.write("INSERT INTO bank_inherited VALUES (?, NULL, 0)", [&payout.id]).unwrap();
    book.add_payout(&payout).unwrap();
    payout
}

#[test]
fn a_dismissed_payout_of_a_lost_key_takes_no_later_send_back() {
    let mut book = new_book();
    let payout = inherit(&mut book);
    book.settle_inherited(&payout.id, Decision::Dismiss, false).unwrap();
    let payer = format!(
        "<TxDtls><RltdPties><Dbtr><Nm>Ada</Nm></Dbtr><DbtrAcct><Id><IBAN>{PAYER}</IBAN></Id></DbtrAcct>\
         </RltdPties></TxDtls>"
    );
    state(&mut book, &entry(4, "A", 30, &payer));
    let item = book.undecided().unwrap().remove(0);
    book.settle(&item.id, Decision::SendBack).unwrap();
    assert_eq!(export(&mut book, "a", &[]).len(), 1);
}

//! Holds what the wallets have said against the reserve, the mint, and what the words alone bring back.

use harbormint_reserve::HttpReserve;

use super::*;

/// A line of some history of the member with this index.
type Line = (usize, Value);

impl Day {
    pub fn judge(&self) {
        let devices =
            || (0..2).flat_map(|who| self.people[who].devices.iter().map(move |it| (who, it)));
        // The first round finishes restores, which the other devices hear of in the second.
        devices().for_each(|(_, device)| _ = device.reads("check --all", ""));
        devices().for_each(|(_, device)| _ = device.succeeds("check --all"));
        let mut lines: Vec<_> = devices().flat_map(|(who, device)| history(who, device)).collect();
        self.judge_tokens(&lines);

        let heirs = [0, 1].map(|who| self.heir(who));
        let mut locks = [history(0, &heirs[0]), history(1, &heirs[1])].concat();
        locks.retain(|(_, line)| line["kind"] == "lock");
        for (payer, lock) in locks.iter().filter(|(_, lock)| lock["status"] == "unclaimed") {
            let token = heirs[*payer].token(&format!("token {}", lock["number"]));
            heirs[1 - payer].succeeds(&format!("recover {token}"));
        }
        lines.extend((0..2).flat_map(|who| history(who, &heirs[who])));

        // Copies share lines, and a receipt tells which are the same.
        let receipt = |line: &Value| line["receipts"][0]["request"].as_str().map(String::from);
        let deeds: BTreeMap<_, _> =
            lines.iter().filter_map(|it| Some((receipt(&it.1)?, it))).collect();
        let (mut notes, mut accounts) = ([FIRST_DEPOSIT; 2], [FUNDS - FIRST_DEPOSIT; 2]);
        for (&amount, Payment { payer, verb, statuses, .. }) in &self.payments {
            let is_it = |line: &Value, kind| line["amount"] == amount && line["kind"] == kind;
            let lock_count = locks.iter().filter(|(_, line)| is_it(line, "lock")).count() as u64;
            let taken = deeds.values().filter(|(who, line)| who != payer && is_it(line, "receive"));
            let received: u64 = taken.map(|(_, it)| number(&it["net"]) + number(&it["fee"])).sum();
            let is_in_history = |kind| lines.iter().any(|(_, line)| is_it(line, kind));
            let (kind, paid) = match *verb {
                "deposit" => ("deposit", amount * u64::from(is_in_history("deposit"))),
                "redeem" => ("redeem", self.holds(account_for(amount))),
                "send" => ("send", amount * u64::from(is_in_history("send"))),
                _ => ("lock", amount * lock_count),
            };
            assert!(paid.max(received) <= amount, "{amount} is paid twice");
            assert!(lock_count == 0 || received == amount, "the lock of {amount} has not arrived");
            let is_made = paid == amount || is_in_history("send");
            assert!(is_made || !statuses.contains(&Some(0)), "{amount} has status 0");
            assert!(!is_made || statuses.iter().any(|it| *it != Some(1)), "{amount} has status 1");
            for (_, line) in lines.iter().filter(|(_, line)| is_it(line, kind)) {
                let is_failed = line["status"] == "failed";
                assert!(is_failed != (paid == amount) || is_failed && *verb == "pay", "{line}");
            }
            match *verb {
                "deposit" => {
                    (notes[*payer], accounts[*payer]) =
                        (notes[*payer] + paid, accounts[*payer] - paid)
                }
                "redeem" => notes[*payer] -= paid,
                _ => {
                    (notes[*payer], notes[1 - payer]) =
                        (notes[*payer] - received, notes[1 - payer] + received)
                }
            }
        }
        for (who, line) in deeds.values() {
            notes[*who] -= number(&line["fee"]) + number(&line["cashed_out"]);
            accounts[*who] += number(&line["cashed_out"]);
        }
        assert_eq!(heirs.each_ref().map(Member::spendable), notes);
        assert_eq!(heirs.map(|heir| number(&heir.succeeds("account")["amount"])), accounts);
    }

    /// What the `lines` say of each token that `send` has printed.
    fn judge_tokens(&self, lines: &[Line]) {
        let stranger = Member::join(&self.local, self.local.layout().root().with_file_name("eve"));
        for (_, line) in lines.iter().filter(|(_, line)| line["kind"] == "send") {
            let amount = number(&line["amount"]);
            let Payment { payer, verb, tokens, was_recalled, .. } = &self.payments[&amount];
            let has_arrived = lines.iter().any(|(who, it)| {
                who != payer
                    && it["kind"] == "receive"
                    && it["amount"] == amount
                    && it["status"] == "done"
            });
            // An image may have put the same notes in another token.
            if line["status"] == "spent" && !was_recalled && !self.has_images {
                assert!(has_arrived, "{line}");
            }
            let ("send", [token]) = (*verb, &tokens[..]) else { continue };
            let spent = number(&stranger.reads("check -", token)["spent"]);
            assert!(number(&line["spent"]) <= spent, "{line}");
            assert!(line["status"] == "unclaimed" || spent == amount, "{line}");
            assert!(
                !has_arrived || line["status"] == "spent" || line["status"] == "overtaken",
                "{line}"
            );
        }
    }

    /// A new device, as if all others were lost.
    fn heir(&self, who: usize) -> Member {
        let heir = Member(self.local.layout().root().with_file_name(format!("heir{who}")));
        let said = heir.reads(&self.restore_command(), &self.people[who].words);
        assert!(said["error"].is_null(), "{said}");
        heir
    }

    fn holds(&self, Address(account): Address) -> u64 {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let reserve = HttpReserve::new(self.local.federation(), None);
        runtime.block_on(reserve.current_balance(account)).unwrap().0.0
    }
}

fn history(who: usize, device: &Member) -> Vec<Line> {
    let history = device.succeeds("history --offline --last 100000");
    history["operations"].as_array().unwrap().iter().map(|line| (who, line.clone())).collect()
}

fn number(json: &Value) -> u64 {
    json.as_u64().unwrap()
}

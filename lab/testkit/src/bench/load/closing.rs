//! After the load: spends a sample of the new notes, and completes the record with the guardians'
//! last words, the reserve's journal and every proof.

use std::{collections::BTreeSet, sync::Arc, time::SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use harbormint_client::{Issued, Mint};
use harbormint_guardian::{Misconduct, Status};
use harbormint_protocol::{
    Amount, Attested, GuardianId, Nonce, OwnedNote, Request, Serial, Tag, Terms,
};
use harbormint_reserve::Accounts;
use rayon::prelude::*;
use tokio::time::{sleep, timeout};

use super::{
    cheats::FloodRedemptions,
    members::{Members, Visit},
    patience::Miss,
    scores::Ticket,
};
use crate::{
    bench::{
        clock::Clock,
        limits::{CLOSING_S, POLL_INTERVAL, POLL_TIMEOUT},
        prepare::{self, Outputs, OutputsName, Prepared},
        results::{Blame, Struck},
        watch::Watch,
        workload::FaultKind,
    },
    history::{Books, Event},
};

impl Members {
    /// Unblinds the real outputs, verifies them as notes and spends them.
    pub async fn spend_sample(&self, outputs: &Outputs) {
        let sample = self.memory.take_sample();
        let requests =
            sample.par_iter().map(|(earlier, issued)| self.respend(outputs, earlier, issued));
        let requests: Vec<_> = requests.collect();

        let ticket = &Ticket::uncounted(&self.setup);
        let entries = self.federation.guardian_ids().cycle();
        let spend = async |((request, member), entry): ((Option<Prepared>, _), _)| {
            let request = request.ok_or(Miss::Wrong("it does not unblind to a note".into()))?;
            self.spend(Visit { ticket, member, entry, wallet: None }, &request).await?;
            Ok(request.request.inputs.notes().len() as u64)
        };
        for spent in join_all(requests.into_iter().zip(0..).zip(entries).map(spend)).await {
            match spent {
                Ok(notes) => self.scores.update(|results| results.notes_respent += notes),
                Err(miss) => self.scores.miss("spending new notes", &miss),
            }
        }
    }

    /// Waits until every guardian is live, has applied all that we have seen, owes nothing, and
    /// has as much outstanding as the reserve holds. Then records what each one says.
    pub async fn close_books(
        &self,
        watch: &Watch,
        clock: Clock,
        flood: &FloodRedemptions,
    ) -> Result<()> {
        let began = SystemTime::now();
        let deadline_s = self.setup.healed_s().max(clock.at(began) + CLOSING_S);
        let words = loop {
            let serials = vec![Serial(rand::random())];
            _ = timeout(POLL_TIMEOUT, self.direct.quorum.check(Nonce(rand::random()), serials))
                .await;
            sleep(POLL_INTERVAL).await;
            let backing = self.reserve.balance(self.federation.account()).await.ok();
            let word = |guardian| {
                let word = self.last_word(watch, guardian, began, backing);
                word.with_context(|| format!("guardian {guardian}, after healing"))
            };
            let words: Vec<_> = self.federation.guardian_ids().map(word).collect();
            if words.iter().all(Result::is_ok) || clock.now_s() > deadline_s {
                break words;
            }
        };
        for (attested, books) in words.iter().flatten().cloned() {
            self.diary.note(Event::Closing { attested: Box::new(attested), books });
        }
        self.copy_journal(flood).await.context("cannot read the reserve's journal")?;
        words.into_iter().try_for_each(|word| word.map(drop))
    }

    /// Records who was made to misbehave, and who was caught.
    pub async fn collect_proofs(&self, watch: &Watch, clock: Clock) {
        let (faults, start_us) = (watch.faults(), self.diary.now_us() as f64 - clock.now_s() * 1e6);
        let time_us = |at_s: f64| (start_us + at_s * 1e6) as u64;
        for fault in &faults {
            for &guardian in &fault.guardians {
                self.diary.note(match fault.kind {
                    FaultKind::WipeDisk | FaultKind::StaleDisk => Event::LostDisk(guardian),
                    FaultKind::Cheat(_) => Event::CheatsBetween {
                        guardian,
                        from_us: time_us(fault.start_s),
                        until_us: time_us(awake_s(&faults, guardian, fault.end_s)),
                    },
                    _ => continue,
                });
            }
        }

        let mut blames = Vec::new();
        let check_newcomer = |seat: GuardianId| {
            let own = faults.iter().filter(|it| {
                it.guardians.contains(&seat)
                    && (it.kind.is_dishonest() || it.kind == FaultKind::Replace)
            });
            if own
                .max_by(|a, b| a.end_s.total_cmp(&b.end_s))
                .is_some_and(|it| it.kind == FaultKind::Replace)
            {
                self.scores.update(|it| {
                    it.failures.push(format!("a proof names the newcomer in seat {seat}"))
                });
            }
        };
        // Guardians list only the convictions of those who have their seats.
        let statuses = self.federation.guardian_ids().filter_map(|it| watch.live(it));
        BTreeSet::from_iter(statuses.flat_map(|(it, _)| it.convicted))
            .into_iter()
            .for_each(check_newcomer);
        for (guardian, charge) in watch.charges() {
            blames.push(Blame { guardian, lied_at_s: None, proved_at_s: clock.at(charge.seen_at) });
            self.diary.note(match charge.misconduct {
                Misconduct::Statement(proof) => Event::Proof(proof),
                Misconduct::Ordering(_) | Misconduct::Checkpoint(_) | Misconduct::Dealing(_) => {
                    Event::Convicted(guardian)
                }
            });
        }
        for held in
            self.gateways.convictions().await.into_iter().chain(self.direct.quorum.convictions())
        {
            if let Some(guardian) =
                self.federation.under_each_roster().find_map(|it| held.proof.culprit(&it))
            {
                let (lied_at_s, proved_at_s) = (clock.at(held.lied_at), clock.at(held.proved_at));
                blames.push(Blame { guardian, lied_at_s: Some(lied_at_s), proved_at_s });
                held.proof.culprit(&self.federation).into_iter().for_each(check_newcomer);
                self.diary.note(Event::Proof(Box::new(held.proof)));
            }
        }
        self.scores.update(|results| results.blames = blames);
    }

    fn respend(&self, outputs: &Outputs, earlier: &Prepared, issued: &Issued) -> Option<Prepared> {
        let Terms { keyset, outputs: asked, .. } = &earlier.request.terms;
        let denominations: Vec<_> = asked.iter().map(|output| output.denomination).collect();
        let note = |(index, signature)| -> Option<OwnedNote> {
            let secret = outputs.secret(earlier.outputs, index, denominations[index])?;
            secret
                .unblind(*keyset, signature)
                .filter(|new| new.note.verify(&self.federation).is_ok())
        };
        let notes: Vec<_> =
            issued.signatures.iter().enumerate().map(note).collect::<Option<_>>()?;

        // No race has a contender with this number.
        let name = OutputsName { contender: u8::MAX, is_real: false, ..earlier.outputs };
        let tag = prepare::tag_key(self.setup.seed, name);
        let outputs = outputs.make(name, &denominations);
        self.keysets.move_on(name);
        let keyset = self.federation.active_keyset().id();
        let terms = Terms { tag: Tag::of(&tag), keyset, outputs, payout: None };
        let request = Request::spend(self.federation.id(), &notes, terms, &tag);
        Some(Prepared { request: Arc::new(request), outputs: name })
    }

    fn last_word(
        &self,
        watch: &Watch,
        guardian: GuardianId,
        since: SystemTime,
        backing: Option<Amount>,
    ) -> Result<(Attested, Books)> {
        let number = GuardianId(self.federation.join_numbers()[guardian.index()] as u8);
        let status = watch.live(number).filter(|(_, asked)| *asked > since);
        let (Status { mark, outstanding, unpaid, .. }, _) = status.context("it is not live")?;
        let attested = self.direct.last_word(guardian).context("it does not answer reads")?;
        let reached = attested.attestation.header.mark.position.min(mark.position);
        ensure!(reached >= self.memory.position(), "it is behind, at position {reached}");
        ensure!(unpaid == 0, "it has {unpaid} payouts left to make");

        let outstanding = Amount(outstanding.values().sum::<u128>().try_into()?);
        let backing = backing.context("the reserve does not answer")?;
        ensure!(outstanding == backing, "it has {outstanding} outstanding, backed by {backing}");
        Ok((attested, Books { position: mark.position, outstanding, unpaid: Amount::ZERO }))
    }

    async fn copy_journal(&self, flood: &FloodRedemptions) -> Result<()> {
        let (federation, mut after) = (&self.federation, 0);
        loop {
            let page = self.reserve.journal(after).await?;
            after += page.movements.len() as u64;
            let lines = page.movements.iter().filter_map(|it| Event::of_movement(federation, it));
            lines.for_each(|line| self.diary.note(line));
            for cheat in page.movements.iter().filter_map(|it| flood.record(it, &self.diary)) {
                self.scores.update(|results| *results.flood_payouts.entry(cheat).or_default() += 1);
            }
            if after >= page.length {
                return Ok(());
            }
        }
    }
}

/// When `guardian` can first obey orders given at `at_s`. `faults` are not in the order of time.
fn awake_s(faults: &[Struck], guardian: GuardianId, at_s: f64) -> f64 {
    let pause = faults.iter().find(|fault| {
        fault.kind == FaultKind::Pause
            && fault.guardians.contains(&guardian)
            && (fault.start_s..fault.end_s).contains(&at_s)
    });
    pause.map_or(at_s, |pause| awake_s(faults, guardian, pause.end_s))
}

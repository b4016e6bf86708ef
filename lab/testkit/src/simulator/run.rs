//! One run from start to end: found, storm, heal, require progress, close the record.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Clock, Handle, Spawner, Supervisor, deterministic};
use futures::FutureExt;
use harbormint_guardian::{Phase, Status};
use harbormint_protocol::{Amount, Attested, Dealt, GuardianId};
use harbormint_reserve::Accounts;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::watch;

use super::{
    Log,
    cluster::{BACKUP_INTERVAL, Cluster},
    faults::{Fault, Storm},
    keeper::Keeper,
    members::{Action, Member, Members},
    prober,
    rotations::Rotations,
    runtime::Context,
    scenario::{Scenario, pick},
};
use crate::history::{Books, Event};

/// How often faults are caused and undone, and guardians looked at.
const TICK: Duration = Duration::from_millis(7);

/// How long each thing that must happen after healing may take. Timeouts may have grown to 32 s.
const HEALING_TIME_MAX: Duration = Duration::from_secs(120);

pub(super) struct Run {
    runtime: deterministic::Context,
    pub cluster: Cluster,
    clients: Vec<Context>,
    members: Arc<Members>,
    /// Only in a run whose reserve goes back.
    keeper: Option<Keeper>,
    rotations: Rotations,
    actions: Vec<(Action, Handle<()>)>,
    last_words: Vec<watch::Receiver<Option<Attested>>>,
    log: Log,
}

impl Run {
    pub async fn found(
        runtime: deterministic::Context,
        scenario: &Scenario,
        dealt: &Dealt,
        log: Log,
    ) -> Self {
        let (cluster, clients) = Cluster::found(&runtime, scenario, dealt, log.clone()).await;
        let (federation, reserve) = (cluster.federation.clone(), cluster.reserve.local.clone());
        let members = Members::new(
            &clients,
            federation,
            reserve,
            !scenario.reserve_mishaps.is_empty(),
            log.clone(),
        );
        let probe =
            |guardian| prober::start(&clients[0], &cluster.federation, guardian, log.clone());
        let last_words = (0..scenario.guardians_ever() as u8).map(GuardianId).map(probe).collect();
        let keeper = (!scenario.reserve_mishaps.is_empty()).then(|| {
            let rng = ChaCha8Rng::from_rng(&mut runtime.child("keeper"));
            Keeper::new(scenario, cluster.reserve.local.clone(), rng)
        });
        let rotations = Rotations::new(scenario.rotations.clone());
        Self {
            runtime,
            cluster,
            clients,
            members,
            keeper,
            rotations,
            actions: Vec::new(),
            last_words,
            log,
        }
    }

    /// An error is a failure that the record cannot show: a guardian stopped, or progress did.
    pub async fn play(&mut self, scenario: &Scenario) -> Result<(), String> {
        self.begin(Action::Endow);
        if scenario.starts_calm {
            self.finish_actions().await?;
        }
        self.weather(scenario).await?;
        if let Some(gap) = scenario.traffic_gap {
            self.finish_actions_in_traffic(gap).await?;
        }
        self.finish_actions().await?;
        // All steps share one limit. Only a cheat that had to be replaced first makes it begin anew.
        while !self.rotations.are_over(&self.cluster) {
            let ousted = self.rotations.ousted;
            self.wait("the keys to be rotated", |run| {
                run.rotations.are_over(&run.cluster) || run.rotations.ousted > ousted
            })
            .await?;
        }

        // The mint must take new work, and every note's past must still be there.
        for action in [Action::Reissue, Action::Replay, Action::Collect, Action::Retry] {
            self.begin(action);
        }
        self.finish_actions().await?;
        // Until then nothing is pruned, so cheats that could prevent it could fill the disks.
        let epoch = self.latest_epoch();
        self.wait("the present epoch to be certified without the cheats", |run| {
            run.statuses().all(|status| status.is_some_and(|it| it.certified_epoch >= epoch))
        })
        .await?;
        self.wait("every honest guardian to be live and without debts while cheats go on", |run| {
            run.statuses().all(|it| it.is_some_and(|it| it.phase == Phase::Live && it.unpaid == 0))
        })
        .await?;
        self.cluster.end_attacks();
        let epoch = self.end_an_epoch(scenario).await?;
        self.wait("every honest guardian to be live, level and without debts", |run| {
            run.is_settled(epoch)
        })
        .await?;
        self.wait("every honest guardian to answer a read", Self::close).await
    }

    /// Records what is known even of a run that failed, so that the checker can say more.
    pub async fn record_the_rest(&self) {
        self.members.record_proofs();
        self.cluster.record_convictions();
        let mut after = 0;
        while let Ok(page) = self.cluster.reserve.local.journal(after).await
            && !page.movements.is_empty()
        {
            after += page.movements.len() as u64;
            let lines = page
                .movements
                .iter()
                .filter_map(|m| Event::of_movement(&self.cluster.federation, m));
            lines.for_each(|line| self.log.record(line));
        }
    }

    async fn weather(&mut self, scenario: &Scenario) -> Result<(), String> {
        let mut storm = Storm::new(scenario, ChaCha8Rng::from_rng(&mut self.runtime));
        let (start, mut next_backup) = (self.log.now(), Duration::ZERO);
        self.rotations.begin(start);
        let actions_per_tick = f64::from(scenario.actions) * TICK.div_duration_f64(scenario.storm);
        while let now = self.log.now() - start
            && now < scenario.storm
        {
            if now >= next_backup && scenario.faults.iter().any(Fault::needs_backups) {
                self.cluster.back_up();
                next_backup = now + BACKUP_INTERVAL;
            }
            if self.runtime.random_bool(actions_per_tick) {
                let action = pick(&mut self.runtime, &Action::MIX);
                self.begin(action);
            }
            self.cluster.supervise()?;
            self.rotations.advance(&mut self.cluster, self.log.now())?;
            storm.advance(&mut self.cluster, now);
            self.keeper.iter_mut().for_each(|keeper| keeper.blunder(now));
            self.mend_reserve().await;
            self.runtime.sleep(TICK).await;
        }
        storm.heal(&mut self.cluster);
        Ok(())
    }

    async fn mend_reserve(&mut self) {
        if self.keeper.as_mut().is_some_and(|keeper| keeper.is_due(self.log.now()))
            && let Some(furthest) = { self.statuses().flatten().max_by_key(|status| status.height) }
            && let Some(keeper) = &mut self.keeper
        {
            keeper.mend(&furthest, self.members.credited()).await;
        }
    }

    fn begin(&mut self, action: Action) {
        let members = self.members.clone();
        let machine = &self.clients[self.runtime.random_range(0..self.clients.len())];
        let run = move |context| Member { context, members }.run(action);
        self.actions.push((action, machine.child("member").spawn(run)));
    }

    async fn finish_actions(&mut self) -> Result<(), String> {
        let have_ended = |run: &mut Self| {
            run.actions.retain_mut(|(_, task)| task.now_or_never().is_none());
            run.actions.is_empty()
        };
        self.wait("every action to end", have_ended).await
    }

    /// Begins a deposit every `gap` until the actions that were under way have ended.
    async fn finish_actions_in_traffic(&mut self, gap: Duration) -> Result<(), String> {
        let (mut earlier, mut next) = (std::mem::take(&mut self.actions), self.log.now());
        let have_ended = |run: &mut Self| {
            if run.log.now() >= next {
                run.begin(Action::Deposit);
                next += gap;
            }
            earlier.retain_mut(|(_, task)| task.now_or_never().is_none());
            earlier.is_empty()
        };
        self.wait("the storm's actions to end", have_ended).await
    }

    /// Makes blocks until one more epoch must have ended, and returns its number. Without this,
    /// guardians whose epochs had stopped ending would seem to have certified them all.
    async fn end_an_epoch(&mut self, scenario: &Scenario) -> Result<u64, String> {
        let next = self.latest_epoch() + 1;
        for _ in 0..scenario.epochs.blocks_max {
            if self.latest_epoch() >= next {
                break;
            }
            self.begin(Action::Deposit);
            self.finish_actions().await?;
        }
        Ok(next)
    }

    fn latest_epoch(&self) -> u64 {
        self.statuses().flatten().map(|status| status.epoch).max().unwrap_or_default()
    }

    /// That of each honest guardian, unless it is off.
    fn statuses(&self) -> impl Iterator<Item = Option<Status>> {
        self.cluster.honest().map(|id| self.cluster.status(id))
    }

    fn is_settled(&self, epoch_min: u64) -> bool {
        let statuses: Vec<_> = self.statuses().collect();
        let mark = statuses[0].as_ref().map(|status| status.mark);
        let is_settled = |status: &Status| {
            let has_checkpoint =
                status.certified_epoch == status.epoch && status.epoch >= epoch_min;
            status.phase == Phase::Live
                && Some(status.mark) == mark
                && status.unpaid == 0
                && !status.is_repaying
                && has_checkpoint
        };
        statuses.iter().all(|status| status.as_ref().is_some_and(is_settled))
    }

    /// Records where each honest guardian says that it stands, once its signature says so too.
    fn close(&mut self) -> bool {
        let closing = |guardian: GuardianId| {
            let status = self.cluster.status(guardian).filter(|status| status.unpaid == 0)?;
            let attested = self.last_words[guardian.index()].borrow().clone()?;
            let outstanding = Amount(status.outstanding.values().sum::<u128>().try_into().ok()?);
            let books = Books { position: status.mark.position, outstanding, unpaid: Amount::ZERO };
            let is_current = attested.attestation.header.mark == status.mark;
            is_current.then(|| Event::Closing { attested: Box::new(attested), books })
        };
        let closings: Option<Vec<_>> = self.cluster.honest().map(closing).collect();
        closings.map(|all| all.into_iter().for_each(|event| self.log.record(event))).is_some()
    }

    async fn wait(
        &mut self,
        what: &str,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), String> {
        let deadline = self.log.now() + HEALING_TIME_MAX;
        while !is_done(self) {
            if self.log.now() > deadline {
                return Err(format!("waited in vain for {what}\n{}", self.describe()));
            }
            self.cluster.supervise()?;
            self.rotations.advance(&mut self.cluster, self.log.now())?;
            self.mend_reserve().await;
            self.runtime.sleep(TICK).await;
        }
        Ok(())
    }

    fn describe(&self) -> String {
        let line = |guardian| match self.cluster.status(guardian) {
            Some(Status {
                phase, mark, height, epoch, certified_epoch, unpaid, leader, ..
            }) => format!(
                "  guardian {guardian}: {phase:?}, position {}, height {height}, epoch {epoch} \
                 ({certified_epoch} certified), {unpaid} unpaid, leader {leader:?}\n",
                mark.position
            ),
            None => format!("  guardian {guardian}: off\n"),
        };
        let lines: String = self.cluster.guardians().map(line).collect();
        let actions: Vec<_> = self.actions.iter().map(|(action, _)| action).collect();
        format!("{lines}  unfinished: {actions:?}")
    }
}

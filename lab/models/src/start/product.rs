//! Puts the model's questions to the product's code. X is block 2, and was voted on in view 2.

use std::{sync::LazyLock, time::SystemTime};

use harbormint_checkpoint::{Inventory, Provenance};
use harbormint_protocol::{
    Approval, Carried, Dealt, Digest, Era, Eras, Federation, GuardianId, LedgerHead, Motion,
    Position,
};
use harbormint_recovery::{
    folder::Folder,
    freshness::{
        Fit, FreshnessSource, LooseVote, Observations, Peer, RecordedTip, RecordedTips, RunFile,
        Sighting,
    },
    recording::{Put, Recorder, Tip, is_successor},
    restart::{Choices, Survey},
};
use harbormint_refs::{block::BlockRef, vote::FinalizeVote};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use super::{
    rules::{RollCall, Rules},
    state::{
        Guardian, State,
        Step::{self, *},
    },
};

const VOTE: FinalizeVote = FinalizeVote { view: 2, block: BlockRef { height: 2, digest: [2; 32] } };

/// Whether a guardian may answer from X, by how far its stored row has come.
static IS_COVERED: LazyLock<[bool; 4]> = LazyLock::new(|| {
    [Nothing, Notarized, Voted, Applied].map(|step| {
        let (mut recorder, now) =
            (Recorder::new(tip(step).certified_height), SystemTime::UNIX_EPOCH);
        tip(step).vote.into_iter().for_each(|vote| recorder.voted(vote));
        let Some(Put::New { tip, .. }) = recorder.poll(now, false) else { panic!("a row is due") };
        recorder.signed([0; 16], tip, now);
        let call = recorder.call(now);
        recorder.stored(call, now);
        recorder.finalized(VOTE.view, VOTE.block.height);
        recorder.covered_height() >= Some(VOTE.block.height)
    })
});

/// A federation of four, whose first era is sealed.
static SEALED: LazyLock<(Federation, Eras)> = LazyLock::new(|| {
    let dealt = Dealt::new(4, &mut ChaCha8Rng::seed_from_u64(0), |_| ()).expect("four are enough");
    let (mint, seal) = (dealt.federation.id(), Some(Motion::Seal(Era::FIRST)));
    let operators = dealt.federation.guardian_ids().zip(&dealt.guardians);
    let approvals =
        operators.map(|(id, keys)| Approval::sign(&keys.identity, mint, id, 0, seal.clone()));
    let carried = Carried::of(&dealt.federation, &Vec::from_iter(approvals)).expect("all approve");
    (dealt.federation, Eras::default().resolve(&dealt.reserve, mint, carried).expect("it follows"))
});

fn height(step: Step) -> u64 {
    if step == Applied { 2 } else { 1 }
}

fn tip(row: Step) -> Tip {
    Tip { certified_height: height(row), vote: matches!(row, Notarized | Voted).then_some(VOTE) }
}

/// How the last block of `other` fits `folder`.
fn sight(other: Step, folder: Step) -> Sighting {
    let (height, last) = (height(other), height(folder));
    Sighting { height, fit: Fit::by_key(height, last, Some(1), height <= last) }
}

impl Rules {
    /// Whether the reserve would take this process's next row.
    pub(super) fn is_heeded(&self, it: &Guardian) -> bool {
        let id = |row: Step| [row as u8; 16];
        let named = if self.design.names_last_row { it.known_row } else { it.row };
        is_successor(Some(id(it.row)), [u8::MAX; 16], &[id(named)])
    }

    pub(super) fn may_sign(&self, it: &Guardian) -> bool {
        let is_covered = IS_COVERED[it.known_row as usize] || self.design.row_at == Nothing;
        let has_row = is_covered && it.known_row == it.row;
        it.is_open && it.folder == Applied && (has_row || self.faults.reserve_misses_x)
    }

    pub(super) fn holds_own_row(&self, state: &State, index: usize) -> bool {
        self.rows(state, index).own_is_held(self.n, false).is_ok()
    }

    pub(super) fn opens_on_fresh_block(&self, state: &State, index: usize) -> bool {
        Observations { has_outlived_votes: true, ..self.alone(state, index, true) }.judge().is_ok()
    }

    /// The word is written only to an empty run file.
    pub(super) fn opens_on_word(&self, state: &State, index: usize, hears_rows: bool) -> bool {
        let seen = self.alone(state, index, hears_rows);
        seen.run_file == RunFile::Empty
            && Observations { run_file: RunFile::Confirmed, ..seen }.judge().is_ok()
    }

    /// Who opens the gate with no fresh block and no word. Cheats that vote say that they are open.
    pub(super) fn opener(
        &self,
        state: &State,
        index: usize,
        (cheats_answer, cheats_vote): (bool, bool),
        hears_rows: bool,
    ) -> Option<FreshnessSource> {
        let (mut seen, folder) = (self.alone(state, index, hears_rows), state.all[index].folder);
        let honest = (0..self.honest()).filter(|it| *it != index).map(|it| state.all[it]);
        let honest =
            honest.map(|it| Peer { is_open: it.is_open, fit: sight(it.folder, folder).fit });
        let extra =
            |is_open, count| std::iter::repeat_n(Peer { is_open, fit: Fit::Contained }, count);
        seen.peers
            .extend(honest.chain(extra(cheats_vote, if cheats_answer { self.cheats } else { 0 })));
        if !self.design.cold_start_reads_row {
            seen.rows.iter_mut().for_each(|it| it.rows.clear());
        }
        match self.design.roll_call {
            RollCall::Rule => {}
            RollCall::NeverCold => seen.peers.retain(|it| it.is_open),
            RollCall::Never => seen.peers.clear(),
            RollCall::AnyQuorum => seen.peers.extend(extra(false, self.f())),
            RollCall::AllButOne => seen.peers.extend(extra(false, 1)),
            RollCall::FPlus1Any => seen.peers.iter_mut().for_each(|it| it.is_open = true),
            RollCall::FOpen if seen.judge().is_ok() => {}
            RollCall::FOpen => {
                seen.peers.retain(|it| it.is_open);
                seen.peers.extend(extra(true, 1));
            }
        }
        seen.judge().ok()
    }

    /// Whether an operator would sign a restart without X, were the era sealed now. Up to f
    /// guardians may be left out, and cheats say that they lack X.
    pub(super) fn restart_may_lack_x(&self, state: &State) -> bool {
        let (federation, eras) = &*SEALED;
        let inventory = |(id, me): (GuardianId, &Guardian)| {
            let (height, block) = (height(me.folder), Digest([me.folder as u8 / 3; 32]));
            let holds_rows = self.rows(state, id.index()).are_contained(self.n);
            (
                id,
                Inventory {
                    era: Era::FIRST,
                    is_sealed: true,
                    height,
                    block,
                    ledger: LedgerHead { position: Position(height), head: block },
                    answered_height: 0,
                    holds_rows,
                    halted_for: None,
                    set_aside: None,
                    provenance: if me.is_copy { Provenance::Copy } else { Provenance::Original },
                },
            )
        };
        let inventories = federation.guardian_ids().zip(&state.all).map(inventory).collect();
        let mut tips = state.all.map(|it| tip(it.row));
        tips.iter_mut()
            .for_each(|tip| tip.vote = tip.vote.filter(|_| self.design.restart_reads_votes));
        let survey = Survey::new(federation, eras.clone(), &tips[..self.honest()], inventories);
        federation.guardian_ids().any(|left_out| {
            let choices = Choices { without: [left_out].into(), ..Choices::default() };
            federation.guardian_ids().take(self.honest()).any(|me| {
                matches!(survey.restart(me, &choices), Ok(Motion::Restart(it)) if it.height < 2)
            })
        })
    }

    /// What a guardian sees before any peer has answered.
    fn alone(&self, state: &State, index: usize, hears_rows: bool) -> Observations {
        let me = state.all[index];
        let named =
            |step| RunFile::Open { block: sight(step, me.folder), has_votes: step <= me.folder };
        Observations {
            n: self.n,
            is_sealed: false,
            is_halted: false,
            folder: if me.is_copy { Folder::Copy } else { Folder::Original },
            is_empty: false,
            has_lost_votes: false,
            has_outlived_votes: false,
            is_stalled: true,
            has_awaited_reminders: true,
            era_start: None,
            run_file: me.run_file.map_or(RunFile::Empty, named),
            rows: hears_rows.then(|| self.rows(state, index)),
            peers: Vec::new(),
        }
    }

    fn rows(&self, state: &State, index: usize) -> RecordedTips {
        let folder = state.all[index].folder;
        let row = |(owner, it): (usize, &Guardian)| {
            let is_own = owner == index;
            let loose =
                if is_own && it.row <= folder { LooseVote::Journaled } else { LooseVote::Unknown };
            let vote = tip(it.row).vote.filter(|_| folder < Applied).map(|_| loose);
            RecordedTip { is_own, block: sight(it.row, folder), vote }
        };
        RecordedTips {
            are_of_open_era: true,
            has_opened: true,
            is_copy: false,
            rows: state.all[..self.honest()].iter().enumerate().map(row).collect(),
            first_keyed_height: Some(1),
        }
    }
}

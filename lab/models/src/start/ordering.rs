//! What quorums do: finalize a block, and sign its receipt.

use super::{
    Out,
    rules::{Check, Rules},
    state::{Label, NONE, State, X, Y, members},
};

impl Rules {
    /// The first block to be final is called X.
    pub fn finalize(&self, state: &State, out: Out) {
        let block = if state.finals == NONE { X } else { Y };
        let ends_story = block == Y && !self.past_forks;
        if state.finals & Y != NONE || ends_story && !self.forbids_fork(state) {
            return;
        }
        let free = self.those(state, |it| it.open && it.ledger == NONE && it.vote == NONE);
        let is_quorum = |set: &u8| set.count_ones() as usize + self.cheats == self.t();
        for voters in (1..=free).filter(|set| set & !free == 0).filter(is_quorum) {
            let mut next = State { finals: state.finals | block, broken: ends_story, ..*state };
            for index in members(voters).filter(|_| !ends_story) {
                next.guardians[index].vote = block;
                next.guardians[index].voted |= block;
            }
            out(Label(voters, "and any cheats finalize", block), next);
        }
    }

    pub fn sign_receipts(&self, state: &State, out: Out) {
        for block in [X, Y] {
            let signers = self.those(state, |it| it.open && it.ledger == block);
            let awaits_row = self.row_before_answer && state.rows & block == NONE;
            if signers.count_ones() as usize + self.cheats < self.t() || awaits_row {
                continue;
            }
            let broken = state.secured & !block != NONE;
            let mut next = State { receipts: state.receipts | block, broken, ..*state };
            members(signers).for_each(|index| next.guardians[index].holds = block);
            out(Label(signers, "and any cheats sign the receipt of", block), next);
        }
    }

    fn forbids_fork(&self, state: &State) -> bool {
        let witnesses = self.count(state, |it| it.ledger == X || it.run == Some(X));
        match self.check {
            Check::Secured => state.secured != NONE,
            Check::AnyWitness => state.receipts != NONE && (state.rows != NONE || witnesses > 0),
            Check::Never => state.receipts != NONE,
            check => check == Check::WithinF,
        }
    }
}

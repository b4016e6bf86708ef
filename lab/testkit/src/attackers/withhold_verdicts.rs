//! Votes, but tells nobody that another guardian's batches are valid.
//!
//! Of each other lane it reports only what has been ordered, which helps nobody. If it reported
//! nothing, the others would take it for a guardian that is behind, and would not wait for it.

use std::collections::BTreeMap;

use harbormint_ordering::{Tip, wire::Control};

use super::rig::{Attacker, Channel, Cheat, Letter};

#[derive(Default)]
pub struct WithholdVerdicts {
    /// The tips of the last proposal at each height that is not yet committed,
    proposed: BTreeMap<u64, Vec<Tip>>,
    /// and of the highest one that is.
    ordered: Vec<Tip>,
}

impl Attacker for WithholdVerdicts {
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        self.note_proposal(letter);
        let Some(Control::Report(mut report)) = letter.read(Channel::Control) else { return };
        let committed = self.proposed.extract_if(..=report.committed_height, |_, _| true);
        if let Some((_, tips)) = committed.last() {
            self.ordered = tips;
        }
        for author in cheat.others() {
            let ordered = self.ordered.get(author.index()).copied().unwrap_or_default();
            let tip = &mut report.tips[author.index()];
            if *tip > ordered && cheat.strikes(*tip) {
                *tip = ordered;
                cheat.did("withheld_verdict");
            }
        }
        let withheld = report.attested.extract_if(.., |(_, tip)| cheat.strikes(*tip)).count();
        (0..withheld).for_each(|_| cheat.did("withheld_verdict"));
        letter.rewrite(&Control::Report(report));
    }

    fn receiving(&mut self, _: &mut Cheat, letter: &Letter) -> bool {
        self.note_proposal(letter);
        true
    }
}

impl WithholdVerdicts {
    fn note_proposal(&mut self, letter: &Letter) {
        if let Some(Control::Proposal(cut)) = letter.read(Channel::Control) {
            self.proposed.insert(cut.height, cut.tips);
        }
    }
}

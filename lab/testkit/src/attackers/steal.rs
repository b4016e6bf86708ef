//! Makes its own copy of each request that it sees, and tries every way to get that in first.
//!
//! A copy with other outputs or another payout would be theft. One with a damaged witness has the
//! member's own id, so a guardian that held it against the id would block the member for good.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_crypto::bls::Blinding;
use harbormint_protocol::{Account, Entry, Payout, Query, Request, Statement, Tag, encode};

use super::rig::{Attacker, Cheat, Letter, Smuggler};

/// Copies in one batch. The largest requests just fit.
const LOOT_MAX: usize = 16;

/// Copies of one request. Two thieves would copy each other's copies for ever, and faster than
/// simulated time can pass. A member who asks again does so far less often.
const COPIES_MAX: usize = 256;

/// Requests whose copies are counted, before the count begins anew.
const COUNTED_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Steal {
    copies: BTreeMap<Tag, usize>,
    /// Copies of what has passed in other lanes since the last tick.
    loot: Vec<Arc<Request>>,
    smuggler: Smuggler,
}

#[derive(Clone, Copy)]
enum Theft {
    Outputs,
    Payout,
    Witness,
}

impl Attacker for Steal {
    /// The copies leave before the honest code has even seen the requests.
    fn asked(&mut self, cheat: &mut Cheat, queries: &mut Vec<Query>, _: &mut Vec<Statement>) {
        let submitted = queries.iter().filter_map(|query| match query {
            Query::Submit(request) => copy(cheat, request),
            _ => None,
        });
        let loot = submitted.take(LOOT_MAX).collect();
        self.fence(cheat, loot);
    }

    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        for entry in letter.entries() {
            if let (Some(request), true) = (entry.request(), self.loot.len() < LOOT_MAX) {
                self.loot.extend(copy(cheat, request));
            }
        }
        true
    }

    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        self.smuggler.sending(cheat, letter);
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        let loot = std::mem::take(&mut self.loot);
        self.fence(cheat, loot);
    }
}

impl Steal {
    /// Hands the copies to every guardian as a client would, and puts them in its own lane too.
    fn fence(&mut self, cheat: &mut Cheat, mut loot: Vec<Arc<Request>>) {
        if self.copies.len() > COUNTED_MAX {
            self.copies.clear();
        }
        loot.retain(|copy| {
            let copies = self.copies.entry(copy.terms.tag).or_default();
            *copies += 1;
            *copies <= COPIES_MAX
        });
        if !loot.is_empty() {
            loot.iter().for_each(|copy| cheat.ask(&Query::Submit(copy.clone())));
            let entries: Vec<_> = loot.into_iter().map(Entry::Request).collect();
            self.smuggler.contraband = Some(cheat.push_first(0, encode(&entries).into()));
        }
    }
}

fn copy(cheat: &Cheat, request: &Request) -> Option<Arc<Request>> {
    let tag = request.terms.tag;
    let mut copy = cheat.strikes(tag).then(|| request.clone())?;
    match cheat.pick(tag, &[Theft::Outputs, Theft::Payout, Theft::Witness]) {
        Theft::Outputs if let Some(output) = copy.terms.outputs.first_mut() => {
            output.blinded = Blinding::from_seed(&[1; 64]).blind(&tag.0).encode();
            cheat.did("swapped_outputs");
        }
        Theft::Outputs | Theft::Payout => {
            let account = Account(cheat.keys.identity.public().0);
            copy.terms.payout = Some(Payout { account, amount: copy.inputs.amount().ok()? });
            copy.terms.outputs.clear();
            cheat.did("swapped_payout");
        }
        Theft::Witness => {
            copy.witnesses.last_mut()?.0[32] ^= 1;
            cheat.did("damaged_witness");
        }
    }
    Some(Arc::new(copy))
}

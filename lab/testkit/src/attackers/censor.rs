//! Drops the requests that it is handed, and as leader leaves other guardians' lanes out.

use harbormint_ordering::wire::Bulk;
use harbormint_protocol::{Query, Statement};

use super::rig::{Attacker, Channel, Cheat, Letter};

pub struct Censor;

impl Attacker for Censor {
    /// It goes on watching, so that to the client it looks merely slow.
    fn asked(&mut self, cheat: &mut Cheat, queries: &mut Vec<Query>, _: &mut Vec<Statement>) {
        for query in queries {
            if let Query::Submit(request) = query
                && cheat.strikes(request.terms.tag)
            {
                *query = Query::Inquire(request.clone());
                cheat.did("dropped_request");
            }
        }
    }

    /// The honest code cannot propose what it has never seen.
    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        let author = match cheat.is_leading.then(|| letter.read(Channel::Bulk)).flatten() {
            Some(Bulk::Push(batch, _)) => batch.signed.header.author,
            Some(Bulk::Batches(all)) if !all.is_empty() => all[0].signed.header.author,
            _ => return true,
        };
        let others = cheat.others();
        let victims = &others[..(others.len() as f64 * cheat.share).ceil() as usize];
        let is_censored = victims.iter().any(|victim| victim.0 == author);
        if is_censored {
            cheat.did("left_out_batch");
        }
        !is_censored
    }
}

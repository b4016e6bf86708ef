//! Orders and attests requests, but keeps its shares.

use harbormint_protocol::{Header, Statement};

use super::rig::{Attacker, Cheat};

pub struct WithholdShares;

impl Attacker for WithholdShares {
    fn answering(&mut self, cheat: &mut Cheat, _: &mut Header, said: &mut Vec<Statement>) {
        let is_struck =
            |it: &mut Statement| it.shares().is_some_and(|(it, _)| cheat.strikes(it.id));
        said.extract_if(.., is_struck).for_each(|_| cheat.did("withheld_shares"));
    }
}

//! Signs outcomes and heads that are not the ledger's. Two of these tell the same lies.

use harbormint_protocol::{
    Acceptance, Conflict, Header, Position, Query, Refusal, RequestId, Statement,
};

use super::rig::{Attacker, Cheat};

pub struct FalseOutcomes;

impl Attacker for FalseOutcomes {
    /// Says no before any honest guardian can say yes, and has the request ordered all the same.
    fn asked(&mut self, cheat: &mut Cheat, queries: &mut Vec<Query>, early: &mut Vec<Statement>) {
        for query in queries {
            let id = match query {
                Query::Submit(request) => request.id(cheat.federation.id()),
                Query::Watch { id, .. } | Query::WatchIfVerifier { id, .. } => *id,
                _ => continue,
            };
            if cheat.strikes(id) && refuses(cheat, id) {
                early.push(refusal(id));
                cheat.did("false_refusal");
            }
        }
    }

    fn answering(&mut self, cheat: &mut Cheat, header: &mut Header, said: &mut Vec<Statement>) {
        for statement in said {
            match *statement {
                Statement::Accepted(Acceptance { id, .. }) if !cheat.strikes(id) => {}
                Statement::Accepted(Acceptance { id, .. }) if refuses(cheat, id) => {
                    *statement = refusal(id);
                    cheat.lied("false_refusal");
                }
                Statement::Accepted(ref mut acceptance) => {
                    acceptance.position.0 += 1;
                    cheat.lied("false_position");
                }
                Statement::Refused(Refusal { id, .. }) if cheat.strikes(id) => {
                    let position = Position(1);
                    *statement = Statement::Accepted(Acceptance { id, position, payout: None });
                    cheat.lied("false_acceptance");
                }
                _ => {}
            }
        }
        if cheat.strikes(header.mark) && cheat.pick(header.mark, &[false, true]) {
            header.mark.head.0[0] ^= 1;
            cheat.lied("false_head");
        }
    }
}

fn refuses(cheat: &Cheat, id: RequestId) -> bool {
    cheat.pick(id, &[false, true])
}

fn refusal(id: RequestId) -> Statement {
    Statement::Refused(Refusal { id, conflict: Conflict::InputSpent })
}

//! Finishing operations that are under way at the same time.
//!
//! A write takes five syncs, during which no other call can use the wallet. So the operations go in
//! rounds: all ask their next question, and one write acts on all the replies.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use harbormint_client::Mint;
use harbormint_protocol::Inputs;
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Kind, Network, Operation, RedeemStep, Status, Wallet,
    network::at_once,
    operations::finish::{Outcome, outcomes},
    store::State,
};

/// What one round has brought for an operation.
enum Reply {
    Outcomes(Vec<Outcome>),
    /// Whether each note of its tokens is spent.
    Checked(Inputs, Vec<bool>),
    PaidOut,
}

impl Wallet {
    /// Returns `operations` once all have ended.
    pub(crate) async fn finish_together(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        mut operations: Vec<Operation>,
    ) -> Result<Vec<Operation>, Error> {
        loop {
            let replies = join_all(operations.iter().map(|it| self.ask_about(network, it))).await;
            if replies.iter().all(|reply| matches!(reply, Ok(None))) {
                break;
            }
            let mut silence = Ok(());
            self.store.transact(|| {
                for (operation, reply) in operations.iter_mut().zip(replies) {
                    match reply {
                        Ok(Some(reply)) => self.act_on(operation, reply)?,
                        Ok(None) => {}
                        Err(error) => silence = Err(error),
                    }
                }
                Ok(())
            })?;
            silence?;
        }
        // Steps of any other kind are rare here, and are taken one by one.
        let ended = join_all(operations.into_iter().map(|it| self.finish(network, it))).await;
        ended.into_iter().collect()
    }

    /// [`Self::finish_together`], for operations that another call may be finishing too.
    pub(crate) async fn finish_in_turn(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        numbers: BTreeSet<u64>,
    ) -> Result<Vec<Operation>, Error> {
        let (mut held, mut operations) = (Vec::new(), Vec::new());
        // Every call takes its turns in ascending order, so no two wait for each other.
        for number in numbers {
            let turn = {
                let mut turns = self.finishing.lock();
                turns.retain(|_, turn| Arc::strong_count(turn) > 1);
                turns.entry(number).or_default().clone()
            };
            held.push(turn.lock_owned().await);
            operations.push(self.operation(number)?.ok_or(Error::NoToken(number))?);
        }
        self.finish_together(network, operations).await
    }

    async fn ask_about(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        operation: &Operation,
    ) -> Result<Option<Reply>, Error> {
        Ok(Some(match operation.kind {
            _ if operation.status != Status::Pending => return Ok(None),
            _ if !operation.in_flight.is_empty() => {
                Reply::Outcomes(outcomes(network, operation).await?)
            }
            Kind::Receive => {
                let notes = self.store.notes_of(operation.number, State::Received)?;
                let serials: Vec<_> = notes.iter().map(|note| note.serial).collect();
                Reply::Checked(Inputs::Notes(notes), network.check(&serials).await?)
            }
            Kind::Redeem(_, RedeemStep::Delivering) => {
                for receipt in &operation.receipts {
                    // Its own next step asks for it again if the ledger has lost it.
                    if self.is_before_loss(receipt)? {
                        return Ok(None);
                    }
                }
                at_once(operation.receipts.iter().map(|it| network.deliver(it))).await?;
                self.leave_hints(network, operation).await?;
                Reply::PaidOut
            }
            _ => return Ok(None),
        }))
    }

    fn act_on(&self, operation: &mut Operation, reply: Reply) -> Result<(), Error> {
        let is_checked = match &reply {
            Reply::Outcomes(outcomes) => matches!(outcomes[..], [Outcome::Spent(_)]),
            _ => true,
        };
        match reply {
            Reply::Outcomes(outcomes) => self.apply(operation, outcomes)?,
            Reply::Checked(inputs, spent) => {
                self.commit(operation, |op| self.release(op, &inputs, &spent))?;
            }
            Reply::PaidOut => self.end_paid_out(operation)?,
        }
        if operation.kind == Kind::Receive
            && operation.status == Status::Pending
            && operation.in_flight.is_empty()
            && let notes = self.store.notes_of(operation.number, State::Received)?
            && (notes.is_empty() || is_checked || !self.store.count(|it| it.are_scarce())?)
        {
            self.draft_or_end(operation, &notes)?;
        }
        Ok(())
    }
}

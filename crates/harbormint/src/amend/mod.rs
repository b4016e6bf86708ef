//! `harbormint amend`: what t operators change together in a running mint.

mod ballots;
mod proposal;
mod wording;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use harbormint_protocol::{Amendment, Digest, Unit};

use crate::operator::{Files, Operator, say};
use ballots::Guardians;
use proposal::Proposal;

/// Read, propose and approve changes to the mint, such as new keys or a new address.
///
/// A change is in force once enough operators approve it: five of seven. Wallets, gateways and
/// auditors then follow it by themselves. You approve one amendment at a time.
#[derive(Args)]
pub struct Command {
    #[command(subcommand)]
    step: Option<Step>,

    #[command(flatten)]
    files: Files,
}

#[derive(Subcommand)]
enum Step {
    /// Show in plain words what is in force, and what waits for approval. This is the default.
    List,
    /// Propose an amendment, and approve it yourself.
    Propose(Box<Proposal>),
    /// Approve an amendment that waits.
    Approve {
        /// As `harbormint amend list` shows it.
        id: Digest,
    },
    /// Take back your approval, if it has not taken effect.
    Withdraw,
}

impl Command {
    pub fn run(self) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let operator = Operator::new(&self.files).await?;
            let (federation, guardians) = (&operator.federation, Guardians::of(&operator)?);
            Unit::show_on_this_thread(federation.charter().unit.clone());
            let seen = guardians.read().await?;
            let choice = match self.step.unwrap_or(Step::List) {
                Step::List => {
                    return wording::list(federation, &seen).iter().try_for_each(|it| say(it));
                }
                Step::Withdraw => None,
                Step::Propose(proposal) => {
                    let previous = seen.chain.head(federation.id());
                    let amendment = Amendment { previous, changes: proposal.changes(federation)? };
                    ensure!(
                        amendment.is_well_formed(federation.n()),
                        "that is too many changes for one amendment"
                    );
                    ensure!(
                        amendment.rotation().is_none() || seen.may_rotate(federation),
                        "the mint has made {} keysets, and has no room for more",
                        federation.rotations_max()
                    );
                    Some(amendment)
                }
                Step::Approve { id } => {
                    if seen.chain.0.iter().any(|link| link.amendment.id() == id) {
                        return say("It is in force already.");
                    }
                    let mut pending = seen.pending(federation).into_iter();
                    let (amendment, _) = pending.find(|(it, _)| it.id() == id).context(
                        "no amendment with that id waits. If another has come into force since it \
                         was proposed, propose it again",
                    )?;
                    Some(amendment.clone())
                }
            };
            let seen = guardians.cast(choice.clone()).await?;
            wording::outcome(federation, &seen, choice.as_ref()).iter().try_for_each(|it| say(it))
        })
    }
}

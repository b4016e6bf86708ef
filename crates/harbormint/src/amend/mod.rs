//! `harbormint amend`: what t operators change together in a running mint.

mod ballots;
pub mod fees;
mod proposal;
mod releases;
mod wording;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use harbormint_protocol::{Amendment, Chain, Change, Digest, Federation};
use harbormint_reserve::{Board, HttpReserve, limits::DEPOSIT_LEASE};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::shares_reserve;
use tokio::time::{sleep, timeout};

use crate::operator::{Files, Operator, PATIENCE, say};
use ballots::{Guardians, Seen};
use proposal::Proposal;

/// Read, propose and approve changes to the mint, such as new keys or a new address.
///
/// A change is in force once enough operators approve it: five of seven. Wallets, gateways and
/// auditors then follow it by themselves. You approve one amendment at a time.
#[derive(Args)]
pub struct Command {
    #[command(subcommand)]
    step: Option<Step>,

    /// Approve a change of keys or guardians although this guardian runs release 0.5. May be repeated.
    #[arg(long, global = true, value_name = "NAME")]
    without: Vec<String>,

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
            let operator = Operator::new(&self.files, None).await?;
            let (federation, guardians) =
                (&operator.federation, Guardians::of(&operator.federation)?);
            let Seen { ledger: seen, carried, announced_s } = guardians.read().await?;
            let choice = match self.step.unwrap_or(Step::List) {
                Step::List => {
                    return wording::list(federation, &seen, carried, announced_s)
                        .iter()
                        .try_for_each(|it| say(it));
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
                        seen.has_room_for(federation, &amendment),
                        "the mint has made {} keysets, and has no room for more",
                        seen.chain.announced().count()
                    );
                    Some(amendment)
                }
                Step::Approve { id } => {
                    if seen.chain.0.iter().any(|link| link.amendment.id() == id) {
                        end_deposits(federation, &seen.chain).await?;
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
            if let Some(amendment) = &choice {
                releases::check_approval(federation, amendment, &self.without).await?;
                fees::check_approval(federation, amendment).await?;
                warn_of_successor(federation, amendment).await;
            }
            let earlier = ballots::approved_by(operator.guardian, federation, &seen).cloned();
            let seen = guardians.cast(&operator, choice.clone()).await?.ledger;
            let lines = wording::outcome(federation, &seen, choice.as_ref(), earlier.as_ref());
            end_deposits(federation, &seen.chain).await?;
            lines.iter().try_for_each(|it| say(it))
        })
    }
}

/// Wallets [redeem to a successor](harbormint_wallet::Wallet::refuse_stranding) only if it has this mint's reserve.
async fn warn_of_successor(federation: &Federation, amendment: &Amendment) {
    for change in &amendment.changes {
        let Change::WindDown(wind_down) = change else { continue };
        let Some(successor) = &wind_down.successor else { continue };
        match shares_reserve(federation, successor, &Proxy::default(), PATIENCE).await {
            Some(true) => {}
            Some(false) => eprintln!(
                "The successor has another reserve, so members cannot redeem to it. They must \
                 cash out here, and pay in there."
            ),
            None => eprintln!(
                "The successor does not answer. While it does not, members cannot redeem to it."
            ),
        }
    }
}

/// It is the reserve that refuses deposits, so it must know of a wind-down before the operator does.
async fn end_deposits(federation: &Federation, chain: &Chain) -> anyhow::Result<()> {
    // After a signed restart, the reserve takes a link only from the guardians.
    let is_known = async {
        while !tell_reserve(federation, chain).await {
            sleep(DEPOSIT_LEASE / 20).await;
        }
    };
    if chain.wind_down().is_none() || timeout(DEPOSIT_LEASE, is_known).await.is_ok() {
        return Ok(());
    }
    say("The reserve has not answered. It takes no deposit while it lacks an amendment.")
}

async fn tell_reserve(federation: &Federation, chain: &Chain) -> bool {
    let reserve = HttpReserve::new(federation, None);
    for (number, link) in (1..).zip(&chain.0) {
        // A reserve with a rival of this link has as many, so their number shows nothing.
        _ = reserve.amend(link.clone(), None).await;
        let kept = reserve.link(number).await.ok().flatten();
        if kept.is_none_or(|it| it.amendment != link.amendment) {
            return false;
        }
    }
    true
}

//! The adoption of a reserve that has gone back.

use std::{cmp::Reverse, time::Duration};

use anyhow::{Result, bail};
use harbormint_audit::{Objection, audit, has_left_generation};
use harbormint_protocol::{Address, Motion};
use harbormint_reserve::Minutes;

use super::board::Signatory;
use crate::{amend::fees, audit::in_unit, operator::say};

/// How long a guardian may take to answer.
const TIMEOUT: Duration = Duration::from_secs(30);

pub async fn adopt(operator: &Signatory) -> Result<()> {
    let Signatory { federation, reserve, .. } = operator;
    // The board comes first, so that the audit reads as far as each proposal on it.
    let approvals = operator.minutes().await?.approvals;
    let motions = || approvals.iter().filter_map(|approval| approval.motion.as_ref());
    let mut proposed: Vec<_> = motions()
        .filter_map(|it| if let Motion::Adopt(adoption) = it { Some(*adoption) } else { None })
        .collect();
    proposed.sort_by_key(|it| {
        Reverse(motions().filter(|motion| **motion == Motion::Adopt(*it)).count())
    });

    let findings = audit(federation, reserve, TIMEOUT, None).await?;
    let adoption = match findings.adoption(&proposed) {
        Ok(adoption) => adoption,
        Err(Objection::NotNeeded) if findings.is_copy => bail!(
            "the reserve's journal extends the ledger's pin, but its folder is a copy. If there is \
             no newer one, the keeper stops it and runs `harbormint reserve confirm --data FOLDER`"
        ),
        Err(Objection::NotNeeded) => {
            return say(
                "The reserve's journal extends the ledger's pin. There is nothing to adopt.",
            );
        }
        // Every operator is given the same reference, so the keeper cannot pay it in twice.
        // References belong to the whole reserve, so it names the mint.
        Err(Objection::Shortfall(amount)) => bail!(
            "the mint's account at the reserve lacks {}, so nothing is signed. Once that is paid \
             in, the keeper runs `harbormint reserve credit {} {amount} --smallest-unit --reference top-up-{}-{} \
             --data FOLDER`",
            in_unit(federation, amount),
            Address(federation.account()),
            findings.top_ups + 1,
            &federation.id().to_string()[..8]
        ),
        Err(why) => bail!(why),
    };
    fees::check_adoption(federation, operator.guardian()?, &findings).await?;
    let (length, hash) = (adoption.head.length, adoption.head.hash);
    say(&format!("You approve the reserve's journal up to movement {length}, with hash {hash}."))?;
    let motion = Motion::Adopt(adoption);
    let is_carried = |it: &Minutes| it.carried(federation).is_some_and(|it| it.motion == motion);
    // Guardians read the adoption from the board, so it must stay there until they have ordered it.
    let is_done = async |it: &Minutes| match operator.waits {
        true => has_left_generation(federation, adoption.generation).await,
        false => is_carried(it),
    };
    let minutes = operator.uphold(motion.clone(), is_done).await?;
    if operator.waits || is_carried(&minutes) {
        say("The guardians now adopt it, and have the payouts that it lacks made again.")?;
    }
    Ok(())
}

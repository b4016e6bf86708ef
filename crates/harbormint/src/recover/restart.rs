//! The steps of a signed restart, and the survey that each of them begins with.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use harbormint_audit::{hear_enough, inventories, inventory};
use harbormint_guardian::era::{Choices, Inventory, Provenance, Survey};
use harbormint_protocol::{
    Chain, Digest, Eras, Federation, Guardian, GuardianId, Link, Motion, ReserveInfo, Restart,
    Succession, decode, encode, limits::AMENDMENT_BYTES_MAX,
};
use harbormint_reserve::{Board, Minutes, TipKeeper};
use harbormint_transport::{http::tls, read_body};
use tokio::time::{Instant, sleep};

use super::board::{NO_RESERVE, Signatory};
use crate::operator::say;

/// How long a guardian may take to answer.
const TIMEOUT: Duration = Duration::from_secs(10);
/// How long the guardians may take to save a seal, and start again.
const SEALING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long their ledgers may trail the rows, since a row is stored before its block is applied.
const LAG_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_GAP: Duration = Duration::from_millis(200);

/// Fails if the next step would be refused.
pub async fn show(operator: &Signatory) -> Result<()> {
    let minutes = operator.minutes().await?;
    let (survey, era) =
        (survey(operator, &minutes, &BTreeSet::new(), |_| false).await?, number(&minutes.eras));
    if minutes.eras.is_sealed() {
        let motion = survey.restart(operator.guardian()?, &Choices::default())?;
        say(&format!("`harbormint recover restart {era}` approves {}.", describe(&motion)))
    } else {
        say("If only the reserve has gone back, `harbormint recover adopt` is the way on.")?;
        seal_after(&survey, operator).await?;
        say(&format!("If the mint stays closed, `harbormint recover seal {era}` begins a restart."))
    }
}

pub async fn seal(operator: &Signatory, era: usize) -> Result<()> {
    let is_done = |eras: &Eras| number(eras) > era || eras.is_sealed();
    let mut minutes = minutes_since(operator, era).await?;
    if !is_done(&minutes.eras) {
        // No further answer could speak against a seal.
        let survey =
            survey(operator, &minutes, &BTreeSet::new(), Survey::is_enough_to_seal).await?;
        let motion = seal_after(&survey, operator).await?;
        minutes = operator.uphold(motion, async |it| is_done(&it.eras)).await?;
    }
    if !is_done(&minutes.eras) {
        return Ok(());
    }
    if number(&minutes.eras) == era {
        close(&operator.federation, &minutes.eras).await?;
    }
    say(&format!("Era {era} is sealed."))
}

pub async fn revert(
    operator: &Signatory,
    (era, resumed): (usize, u32),
    without: &BTreeSet<GuardianId>,
) -> Result<()> {
    let mut minutes = minutes_since(operator, era).await?;
    ensure!(number(&minutes.eras) == era, "the mint is in era {}", number(&minutes.eras));
    let is_done =
        |eras: &Eras| eras.is_reverted() && eras.number_at(u64::MAX) == u64::from(resumed);
    if !is_done(&minutes.eras) {
        let is_enough = |it: &Survey| it.revert(resumed, without).is_ok();
        let motion =
            survey(operator, &minutes, without, is_enough).await?.revert(resumed, without)?;
        reserve_amendments(operator).await?;
        say(&format!("You approve {}.", describe(&motion)))?;
        minutes =
            operator.uphold(motion, async |it| is_done(&it.eras) || number(&it.eras) > era).await?;
    }
    if !is_done(&minutes.eras) {
        return Ok(());
    }
    let names = Vec::from_iter(operator.federation.guardians().iter().map(|it| it.name.as_str()));
    say(&format!(
        "The mint has gone back to era {resumed}, whose guardians are {}. Start those on fresh \
         copies of their backups, and go on with `harbormint recover restart {era} --accept-loss`.",
        names.join(", ")
    ))
}

pub async fn replace_reserve(operator: &Signatory, new: ReserveInfo) -> Result<()> {
    let (federation, eras) = (&operator.federation, operator.follow_eras().await?);
    let (era, previous, identity) = (eras.current(), eras.reserve(federation), new.identity);
    let url = new.url.parse()?;
    if previous != identity {
        federation.follow_successors([eras.successors(), vec![new]].concat());
    }
    let unfit = "the new reserve must be running, with `--take-over` and this mint's `--mint`";
    operator.reserve.remind(eras).await.context(unfit)?;
    let mut minutes = operator.minutes().await.context(unfit)?;
    let is_done = |it: &Minutes| it.eras.reserve(federation) == identity;
    if !is_done(&minutes) {
        let survey =
            survey(operator, &minutes, &BTreeSet::new(), Survey::is_enough_to_seal).await?;
        seal_after(&survey, operator).await?;
        let motion = Motion::ReplaceReserve(Succession { era, previous, identity, url });
        say(&format!(
            "You approve {}. All that the lost reserve held must be paid in anew.",
            describe(&motion)
        ))?;
        minutes = operator.uphold(motion, async |it| is_done(it)).await?;
    }
    match (is_done(&minutes), minutes.eras.is_sealed()) {
        (false, _) => Ok(()),
        (true, false) => say("That is the mint's reserve already."),
        (true, true) => {
            close(federation, &minutes.eras).await?;
            let era = number(&minutes.eras);
            say(&format!(
                "The reserve is replaced, and era {era} is sealed. Go on with `harbormint recover restart {era}`."
            ))
        }
    }
}

/// The motion to seal. A seal cannot be undone, so this first tries all that the restart needs of the
/// guardians and of the reserve.
async fn seal_after(survey: &Survey, operator: &Signatory) -> Result<Motion> {
    let motion = survey.seal()?;
    reserve_amendments(operator).await?;
    Ok(motion)
}

/// The links that the reserve has. They may be others than the guardians', and so have other rosters.
async fn reserve_amendments(operator: &Signatory) -> Result<Arc<Chain>> {
    let theirs = operator.federation.with_amendments(&Chain::default());
    for number in 1.. {
        let Some(link) = operator.reserve.link(number).await.context(NO_RESERVE)? else { break };
        theirs.follow(&[link]);
        let is_taken = theirs.amendments().link(number).is_some();
        ensure!(is_taken, "the reserve shows an amendment that nobody signed");
    }
    Ok(theirs.amendments())
}

/// The head of the reserve's amendments, as far as this operator's ledger has them or can take them in.
async fn amendments_head(operator: &Signatory) -> Result<Digest> {
    let (federation, guardian) = (&operator.federation, operator.guardian()?);
    let sites = federation.sites(guardian);
    let http = tls::client_for(sites.iter().map(|it| it.url.as_str())).timeout(TIMEOUT).build()?;
    let mut head = Digest(federation.id().0);
    for (number, link) in (1..).zip(&reserve_amendments(operator).await?.0) {
        let get = |site: Guardian| {
            http.get(format!("{}/amendments/{number}", site.url.trim_end_matches('/'))).send()
        };
        let mut page = federation.reach(guardian, get).await?;
        let own = read_body(&mut page, AMENDMENT_BYTES_MAX)
            .await?
            .and_then(|it| decode::<Link>(&it).ok());
        if !own.map_or(link.amendment.can_be_taken_in(), |it| it.amendment == link.amendment) {
            break;
        }
        head = link.amendment.id();
    }
    Ok(head)
}

/// Hands the seal to the guardians, who may be out of the reserve's reach, and waits until t have
/// saved it. The others are then too few for a receipt, even with the cheats among those t.
async fn close(federation: &Federation, eras: &Eras) -> Result<()> {
    let sites = federation.all_sites();
    let http = tls::client_for(sites.iter().map(|it| it.url.as_str())).timeout(TIMEOUT).build()?;
    let has_left =
        |it: Inventory| it.is_sealed && it.era == eras.current() || !eras.has_ended(it.era);
    let deadline = Instant::now() + SEALING_TIMEOUT;
    let seal = encode(&eras.parts().last().unwrap_or_default());
    let hand_over = async |guardian: GuardianId| loop {
        for Guardian { url, .. } in federation.sites(guardian) {
            let page = format!("{}/eras", url.trim_end_matches('/'));
            _ = http.post(page).body(seal.clone()).send().await;
        }
        sleep(POLL_GAP).await;
        let has_it = inventory(&http, federation, guardian).await.is_ok_and(has_left);
        if has_it || Instant::now() >= deadline {
            break has_it;
        }
    };
    let count = |all: &[Option<bool>]| all.iter().filter(|it| **it == Some(true)).count();
    let (calls, quorum) = (federation.guardian_ids().map(hand_over), federation.t());
    let count = count(&hear_enough(calls, POLL_GAP, |all| count(all) >= quorum).await);
    ensure!(
        count >= quorum,
        "the seal is signed and cannot be undone, but only {count} guardians say that they have \
         it. Until {quorum} do, the era may still give receipts. Start them, and run this again"
    );
    Ok(())
}

pub async fn restart(operator: &Signatory, era: usize, choices: &Choices) -> Result<()> {
    let mut minutes = minutes_since(operator, era).await?;
    for guardian in &choices.without {
        ensure!(
            operator.federation.guardian(*guardian).is_some(),
            "there is no guardian {guardian}"
        );
    }
    if number(&minutes.eras) == era {
        let me = operator.guardian()?;
        let is_enough = |it: &Survey| it.restart(me, choices).is_ok();
        let survey = survey(operator, &minutes, &choices.without, is_enough).await?;
        let mut motion = survey.restart(me, choices)?;
        if let Motion::Restart(restart) = &mut motion {
            restart.amendments = Some(amendments_head(operator).await?);
        }
        ensure!(
            choices.accept_loss || !operator.reserve.is_copy().await.context(NO_RESERVE)?,
            "the reserve runs from a copy, so spent notes may be spent again. Have its keeper start \
             the newest folder, or confirm that this is it. If that is lost, add `--accept-loss`"
        );
        say(&format!("You approve {}.", describe(&motion)))?;
        minutes = operator.uphold(motion, async |it| number(&it.eras) > era).await?;
    }
    let Some(restart) = minutes.eras.restarts().nth(era) else { return Ok(()) };
    say(&format!("Era {} has begun, by {}.", era + 1, describe(&Motion::Restart(*restart))))
}

/// A step names its era, so that an operator who is late does not take it in the next one.
async fn minutes_since(operator: &Signatory, era: usize) -> Result<Minutes> {
    let minutes = operator.minutes().await?;
    ensure!(era <= number(&minutes.eras), "the mint is in era {}", number(&minutes.eras));
    Ok(minutes)
}

/// Asks the reserve and the guardians, and prints what they say.
async fn survey(
    operator: &Signatory,
    minutes: &Minutes,
    without: &BTreeSet<GuardianId>,
    is_enough: impl Fn(&Survey) -> bool,
) -> Result<Survey> {
    let (federation, eras) = (&operator.federation, &minutes.eras);
    let rows = operator.reserve.rows().await.context(NO_RESERVE)?;
    let deadline = Instant::now() + LAG_TIMEOUT;
    let sum_up =
        |inventories| Survey::new(federation, eras.clone(), &rows.tips(federation), inventories);
    let (answers, survey) = loop {
        let is_last = Instant::now() >= deadline;
        let answers = inventories(federation, TIMEOUT, |all| is_enough(&sum_up(all))).await?;
        let answers = Vec::from_iter(federation.guardian_ids().zip(answers));
        let inventories = answers.iter().filter_map(|(id, it)| Some((*id, it.clone().ok()?)));
        let survey = sum_up(inventories.collect());
        if is_last || !survey.is_below_the_rows(without) {
            break (answers, survey);
        }
        sleep(POLL_GAP).await;
    };

    let state = if eras.is_sealed() { "sealed" } else { "not sealed" };
    say(&format!("The mint is in era {}, which is {state}.", number(eras)))?;
    if eras.is_reverted() {
        say(&format!("Its operators have gone back to era {}.", eras.number_at(u64::MAX)))?;
    }
    for ((id, answer), guardian) in answers.iter().zip(federation.guardians()) {
        let holds =
            answer.as_ref().map_or_else(|why| format!("no answer: {why}"), |it| holds(it, eras));
        say(&format!("  {id:>2}  {holds:<56}  {}", guardian.name))?;
    }
    let secured = survey.secured_height();
    if survey.is_below_the_rows(without) {
        let but = if without.is_empty() { "" } else { ", not counting those that you leave out" };
        say(&format!(
            "The reserve's rows reach block {secured}, and every ledger above is short of that{but}. \
             Look for the folders that last served. A restart without them takes `--accept-loss`, \
             and lets spent notes be spent again."
        ))?;
    } else {
        say(&format!(
            "The reserve's rows reach block {secured}. A restart keeps every receipt up to there."
        ))?;
        say("It keeps a later receipt only if the longest ledger above holds it.")?;
    }
    if operator.reserve.is_copy().await.context(NO_RESERVE)? {
        say("The reserve runs from a copy of its folder. The original may have later rows.")?;
    }

    let mut shown = Vec::new();
    for motion in minutes.approvals.iter().filter_map(|approval| approval.motion.as_ref()) {
        if eras.allows(motion) && !shown.contains(&motion) {
            say(&format!("Proposed: {}. {}", describe(motion), operator.tally(minutes, motion)))?;
            shown.push(motion);
        }
    }
    Ok(survey)
}

fn holds(inventory: &Inventory, eras: &Eras) -> String {
    let Inventory { height, block, ledger, .. } = inventory;
    let notes = [
        (inventory.era != eras.current(), ", in another era"),
        (inventory.is_sealed, ", sealed"),
        (inventory.is_sealed && !inventory.holds_rows, ", lacks rows"),
        (inventory.halted_for.is_some(), ", halted"),
        (inventory.provenance == Provenance::Copy, ", a copy"),
    ];
    let notes: String =
        notes.into_iter().filter_map(|(is_so, note)| is_so.then_some(note)).collect();
    let set_aside = inventory.set_aside.map_or_else(String::new, |it| {
        format!(", has set aside a ledger of era {} with {} blocks", it.era, it.height)
    });
    format!("block {height} ({block:.8}), position {}{notes}{set_aside}", ledger.position)
}

fn describe(motion: &Motion) -> String {
    if let Motion::ReplaceReserve(Succession { identity, url, .. }) = motion {
        return format!("the reserve with the key {identity} at {url}, and to seal the era");
    }
    if let Motion::Revert(reversion) = motion {
        return format!(
            "to go back to era {}, and to give up all that came after",
            reversion.resumed
        );
    }
    let Motion::Restart(Restart { height, block, ledger, writes_off, .. }) = motion else {
        return "to seal the era".into();
    };
    let loss = if *writes_off { ", that accepts a loss" } else { "" };
    format!("a restart at block {height} ({block:.8}), position {}{loss}", ledger.position)
}

fn number(eras: &Eras) -> usize {
    eras.restarts().count()
}

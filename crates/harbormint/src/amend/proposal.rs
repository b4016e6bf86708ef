//! From an operator's options to the changes of an amendment.

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_protocol::{
    Address, Amount, Change, Federation, Guardian, GuardianCode, GuardianId, Invite, Line,
    Newcomer, NoteFee, Payout, RotationTerms, Seating, WindDown,
    limits::{GUARDIANS_MAX, GUARDIANS_MIN, NOTICE_S_MIN},
    parse_amount,
};

use crate::{
    setup::roster::{Site, parse_name, parse_url, seat_of},
    unit::parse_fee,
    wallet::gateway_url,
};

#[derive(Args)]
#[command(group(clap::ArgGroup::new("keys_change").multiple(true)))]
pub struct Proposal {
    /// Have the guardians make new keys. Notes of the old ones stay good.
    #[arg(long, group = "keys_change")]
    rotate_keys: bool,

    /// What each new note is to cost, such as 0.01. Digits alone count the smallest amounts. A fee belongs to its keys, so this rotates them.
    #[arg(long, value_name = "AMOUNT", group = "keys_change")]
    note_fee: Option<String>,

    /// The name of a guardian that is to leave. The keys are then rotated too.
    #[arg(long, value_name = "NAME", group = "keys_change", requires = "with")]
    replace_guardian: Option<String>,

    /// Add a guardian, by the code that `harbormint setup join` has printed there. The keys are then rotated too.
    #[arg(long, value_name = "CODE", group = "keys_change", conflicts_with = "replace_guardian")]
    add_guardian: Option<GuardianCode>,

    /// The name of a guardian that is to leave, with nobody in its place. The keys are then rotated too.
    #[arg(long, value_name = "NAME", group = "keys_change", conflicts_with_all = ["replace_guardian", "add_guardian"])]
    remove_guardian: Option<String>,

    /// The code that `harbormint setup join` has printed at the newcomer.
    #[arg(long, value_name = "CODE", requires = "replace_guardian")]
    with: Option<GuardianCode>,

    /// How long the new keys are announced before they are used, so that payees who are seldom online learn them.
    #[arg(long, value_name = "TIME", requires = "keys_change", default_value = "14days", value_parser = seconds)]
    notice: u32,

    /// How long after that the old keys still sign, for wallets that have not heard yet.
    #[arg(long, value_name = "TIME", requires = "keys_change", default_value = "1hour", value_parser = seconds)]
    overlap: u32,

    /// Pay out this much of the fees that the mint has collected, or all if there are fewer.
    #[arg(long, value_name = "AMOUNT", requires = "to")]
    pay_fees: Option<String>,

    /// The account at the reserve that gets those fees.
    #[arg(long, value_name = "ADDRESS", requires = "pay_fees")]
    to: Option<Address>,

    /// The name of a guardian that moves.
    #[arg(long, value_name = "NAME", requires = "address")]
    move_guardian: Option<String>,

    /// Where that guardian is from then on.
    #[arg(long, value_name = "HOST[:PORT]", requires = "move_guardian")]
    address: Option<Site>,

    /// Where the reserve is from then on. Its key stays.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    reserve_url: Option<String>,

    /// A gateway that all wallets are to use too. May be repeated.
    #[arg(long, value_name = "URL", value_parser = gateway_url)]
    add_gateway: Vec<String>,

    /// A gateway that all wallets are to stop using. May be repeated.
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    remove_gateway: Vec<String>,

    /// End deposits for good, and show members this notice. They can pay and redeem while the mint runs.
    #[arg(long, value_name = "NOTICE")]
    wind_down: Option<String>,

    /// The invite code of a mint to recommend with that notice.
    #[arg(long, value_name = "INVITE", requires = "wind_down")]
    successor: Option<Invite>,
}

impl Proposal {
    pub fn changes(self, federation: &Federation) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        if let Some((name, address)) = self.move_guardian.zip(self.address) {
            let seat = seat_of(federation, &name)?;
            address.check_free_in_dns(&roster_without(federation, Some(seat)))?;
            changes.push(Change::MoveGuardian(seat, address.lines()?));
        }
        for (urls, change) in [
            (Vec::from_iter(self.reserve_url), Change::MoveReserve as fn(Line) -> Change),
            (self.remove_gateway, Change::RemoveGateway),
            (self.add_gateway, Change::AddGateway),
        ] {
            for url in urls {
                changes.push(change(url.parse()?));
            }
        }
        let leaver = self.replace_guardian.or(self.remove_guardian);
        let seating = seating(federation, leaver.as_deref(), self.with.or(self.add_guardian))?;
        if self.rotate_keys || self.note_fee.is_some() || seating.is_some() {
            let note_fee = match &self.note_fee {
                Some(text) => parse_fee(text, federation.charter().unit.as_ref())?,
                None => last_approved_fee(federation),
            };
            let (notice_s, overlap_s) = (self.notice.max(NOTICE_S_MIN), self.overlap);
            let terms = RotationTerms { note_fee, notice_s, overlap_s };
            changes.push(match seating {
                Some(seating) => Change::ChangeRoster(seating.into(), terms),
                None => Change::RotateKeys(terms),
            });
        }
        if let Some((amount, Address(account))) = self.pay_fees.zip(self.to) {
            let amount = parse_amount(&amount, federation.charter().unit.as_ref())?;
            ensure!(amount > Amount::ZERO, "the fees to pay out must be more than nothing");
            ensure!(account != federation.account(), "that is the mint's own account");
            changes.push(Change::PayFees(Payout { account, amount }));
        }
        if let Some(notice) = self.wind_down {
            // A notice that was pasted has line breaks.
            let notice = Vec::from_iter(notice.split_whitespace()).join(" ");
            let notice = notice.parse().context("cannot use the notice")?;
            let successor = self.successor.map(|invite| invite.to_string().parse()).transpose();
            let successor = successor.context("the successor's invite code is too long")?;
            changes.push(Change::WindDown(WindDown { notice, successor }));
        }
        ensure!(
            !changes.is_empty(),
            "say what is to change: see `harbormint amend propose --help`"
        );
        Ok(changes)
    }
}

/// A new rotation replaces one that is under way, whose fee the active keyset does not have yet.
fn last_approved_fee(federation: &Federation) -> NoteFee {
    let terms = federation.amendments().0.iter().rev().find_map(|link| link.amendment.rotation());
    terms.map_or(federation.active_keyset().note_fee(), |it| it.note_fee)
}

fn seating(
    federation: &Federation,
    leaver: Option<&str>,
    code: Option<GuardianCode>,
) -> Result<Option<Seating>> {
    let seat = leaver.map(|name| seat_of(federation, name)).transpose()?;
    let newcomer = |code: GuardianCode| {
        let name = parse_name(&code.name)?;
        let namesake = seat_of(federation, &name).ok();
        ensure!(namesake.is_none() || namesake == seat, "another guardian is called {name}");
        let site = code.address.parse::<Site>()?;
        site.check_free_in_dns(&roster_without(federation, seat))?;
        Ok(Newcomer { name: name.parse()?, identity: code.identity, site: site.lines()? })
    };
    let (seating, misfit) = match (seat, code.map(newcomer).transpose()?) {
        (None, None) => return Ok(None),
        (Some(seat), Some(newcomer)) => (
            Seating::Replace(seat, newcomer),
            format!(
                "that code was not made for the seat of {}: see `harbormint setup join --help`",
                leaver.unwrap_or_default()
            ),
        ),
        (None, Some(newcomer)) => (
            Seating::Add(newcomer),
            format!(
                "that code's key has had a seat before, or the mint has {GUARDIANS_MAX} guardians"
            ),
        ),
        (Some(seat), None) => (
            Seating::Remove(seat),
            format!(
                "a mint needs {GUARDIANS_MIN} guardians: replace this one, or add another first"
            ),
        ),
    };
    ensure!(federation.could_seat(&seating), misfit);
    Ok(Some(seating))
}

fn roster_without(federation: &Federation, seat: Option<GuardianId>) -> Vec<Guardian> {
    let all = federation.guardian_ids().zip(federation.roster());
    all.filter(|(id, _)| Some(*id) != seat).map(|(_, it)| it).collect()
}

fn seconds(text: &str) -> Result<u32> {
    humantime::parse_duration(text)?.as_secs().try_into().context("that is too long")
}

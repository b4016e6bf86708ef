//! No honest operator stands behind a payout of fees that have covered a loss.
//!
//! An operator checks that before approving a payout, and before adopting a journal while such an
//! approval stands. Each takes t operators, so an honest one sees both, in whichever order they come.

use anyhow::{Context, Result, ensure};
use harbormint_audit::{Findings, audit};
use harbormint_protocol::{Amendment, Amount, Change, Federation, GuardianId};
use harbormint_reserve::HttpReserve;

use super::ballots::{Guardians, approved_by};
use crate::{audit::in_unit, operator::PATIENCE};

/// Audits the mint if `amendment` pays out fees, and fails unless they are there.
pub async fn check_approval(federation: &Federation, amendment: &Amendment) -> Result<()> {
    let Some(amount) = payout(amendment) else { return Ok(()) };
    let findings = audit(federation, &HttpReserve::new(federation, None), PATIENCE, None).await;
    let findings = findings.context("an audit must show that the fees are there")?;
    ensure!(
        findings.is_backed(),
        "fees are paid out only while the mint is fully backed: see `harbormint audit`"
    );
    check(federation, &findings, amount)
}

/// Fails if this operator has approved a payout of fees that the loss in `findings` takes.
pub async fn check_adoption(
    federation: &Federation,
    operator: GuardianId,
    findings: &Findings,
) -> Result<()> {
    let seen = Guardians::of(federation)?.read().await?.ledger;
    match approved_by(operator, federation, &seen).and_then(payout) {
        Some(amount) => check(federation, findings, amount)
            .context("you have approved a payout of fees: run `harbormint amend withdraw` first"),
        None => Ok(()),
    }
}

fn check(federation: &Federation, findings: &Findings, amount: Amount) -> Result<()> {
    ensure!(
        findings.fees.cover(amount),
        "{} of the fees cover a loss at the reserve, so at most {} can be paid out",
        in_unit(federation, findings.fees.spent),
        in_unit(federation, findings.fees.free)
    );
    Ok(())
}

fn payout(amendment: &Amendment) -> Option<Amount> {
    let amount = |it: &Change| if let Change::PayFees(it) = it { Some(it.amount.0) } else { None };
    amendment.changes.iter().filter_map(amount).reduce(u64::saturating_add).map(Amount)
}

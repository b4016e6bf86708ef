//! Keeps keys from being dealt while a guardian runs release 0.5.
//!
//! A cheating dealer can make the others *tilt* a sum of dealings, and 0.5 cannot open its shares of
//! that. The guardians cannot guard against this themselves: to them, cheats that pose as 0.5 look
//! just like honest guardians that run it. So the operators decide.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use harbormint_protocol::{Amendment, Federation, Guardian, GuardianId, Seating};
use harbormint_transport::http::tls;
use reqwest::StatusCode;

use crate::setup::roster::seat_of;

/// Each approval waits so long for a guardian whose machine is off, so it is shorter than other waits.
const PATIENCE: Duration = Duration::from_secs(3);

/// Fails if `amendment` has keys dealt, and a guardian that stays shows itself to run 0.5.
///
/// Those named in `without` are not asked. They, and any that do not answer, count among the faulty.
pub async fn check_approval(
    federation: &Federation,
    amendment: &Amendment,
    without: &[String],
) -> Result<()> {
    let mut unasked: Vec<_> = Result::from_iter(without.iter().map(|it| seat_of(federation, it)))?;
    if amendment.rotation().is_none() {
        return Ok(());
    }
    if let Some(Seating::Replace(leaver, _) | Seating::Remove(leaver)) = amendment.replacement() {
        unasked.push(*leaver);
    }
    let asked = federation.guardian_ids().zip(federation.guardians());
    let asked = asked.filter(|(id, _)| !unasked.contains(id));
    let old = asked.map(async |(id, it)| runs_0_5(federation, id).await.then_some(&*it.name));
    let old = Vec::from_iter(join_all(old).await.into_iter().flatten());
    ensure!(
        old.is_empty(),
        "these guardians still run release 0.5: {}. Keys and guardians can change once they have \
         upgraded, since a cheat could otherwise stop all new notes. If one will not upgrade, add \
         `--without NAME`, which counts it among the faulty",
        old.join(", ")
    );
    Ok(())
}

/// Builds between releases have the last one's number, so this goes by a page that 0.5 lacks.
async fn runs_0_5(federation: &Federation, guardian: GuardianId) -> bool {
    let ask = async |Guardian { url, .. }| {
        let http = tls::client_for([&*url]).timeout(PATIENCE).build().map_err(drop)?;
        http.get(format!("{}/handovers", url.trim_end_matches('/'))).send().await.map_err(drop)
    };
    federation.reach(guardian, ask).await.is_ok_and(|it| it.status() == StatusCode::NOT_FOUND)
}

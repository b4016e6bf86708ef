//! `harbormint proof show`: holds a member's receipt against every guardian's ledger.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use harbormint_audit::hear_enough;
use harbormint_client::{Config, Mint, Quorum};
use harbormint_guardian::{Phase, Status};
use harbormint_protocol::{
    Federation, Guardian, Link, Nonce, Receipt, Serial, ShownReceipt, Statement, decode,
};
use harbormint_runtime as runtime;
use tokio::time::{sleep, timeout};

use crate::{operator::follow_amendments, pages};

/// For the guardians to be reached and to ask each other. They send no verdict, and only halt.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_GAP: Duration = Duration::from_millis(200);
const VERDICT_DELAY: Duration = Duration::from_secs(1);

/// Fails unless t guardians have been shown the receipt, and serve from ledgers that reach its position.
///
/// `links` may have seatings that the guardians have lost, and that lead to the receipt's signers.
pub fn run(hex: &[u8], links: &[Link], federation: Federation) -> Result<()> {
    let receipt = hex::decode(hex.trim_ascii()).ok().and_then(|bytes| decode(&bytes).ok());
    let receipt: Receipt = receipt.context("the file holds no receipt in hex")?;
    let (fact, mut shown) = (receipt.fact, ShownReceipt::from(receipt));
    let followed = follow_amendments(&federation, None);
    if !shown.was_signed(&federation) {
        let known = federation.amendments();
        let lost = links.iter().filter(|it| !known.passes(federation.id(), it.amendment.id()));
        shown = shown.with_seatings(lost).context("too many changes of guardians are lost")?;
    }
    ensure!(
        shown.was_signed(&federation),
        "no roster that this mint knows of has signed the receipt. If the mint may have lost a change \
         of guardians too, save the member's `harbormint wallet mint-update --after 0` as the file \
         `amendments` beside the receipt"
    );
    followed?;
    ensure!(
        shown.verify(&federation),
        "most of the receipt's signers have been replaced, so the mint no longer takes it as proof"
    );
    let federation = Arc::new(federation);

    let config = Config { shown: Some(Box::new(shown)), ..Config::new(federation.clone()) };
    let was_shown = runtime::without_disk(1, async |context| {
        let quorum = Quorum::start(context, config);
        // A guardian answers a session's read only after it has looked at that session's receipt.
        let read = async || {
            let readings = quorum.check(Nonce(rand::random()), vec![Serial(rand::random())]).await;
            let past = readings.into_iter().flat_map(|readings| readings.0).filter(|it| {
                matches!(&it.statement, Statement::Checked(it) if it.position >= fact.position)
            });
            past.count()
        };
        let shown = async {
            while read().await < federation.t() {
                sleep(RETRY_GAP).await;
            }
        };
        let was_shown = timeout(PATIENCE, shown).await.is_ok();
        sleep(VERDICT_DELAY).await;
        was_shown
    })?;

    let roster = federation.roster();
    let is_past = |it: &&Status| it.phase == Phase::Live && it.mark.position >= fact.position;
    let past = |all: &[Option<Result<_>>]| all.iter().flatten().flatten().filter(is_past).count();
    // A slow guardian is waited for as long as the verdict hangs on it.
    let is_decided = |all: &[Option<Result<Status>>]| {
        let open = all.iter().filter(|it| it.is_none()).count();
        past(all) >= federation.t() || past(all) + open < federation.t()
    };
    let ask =
        |it: Guardian| async move { pages::ask(&it.url, "/status", None, pages::TIMEOUT).await };
    let calls = federation.guardian_ids().map(|id| federation.reach(id, ask));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let statuses = runtime.block_on(hear_enough(calls, PATIENCE, is_decided));
    let past = past(&statuses);
    for ((id, guardian), status) in federation.guardian_ids().zip(&roster).zip(statuses) {
        let state = match status {
            Some(Ok(Status { phase, mark, .. })) => {
                format!("at position {}, {phase}", mark.position)
            }
            _ => "does not answer".into(),
        };
        println!("Guardian {id} ({}): {state}", guardian.name.escape_debug());
    }
    ensure!(past >= federation.t(), "no quorum serves at position {} or later", fact.position);
    ensure!(
        was_shown,
        "no quorum has found the receipt's request yet. A long ledger takes a while to search, so \
         try again, and check the guardians' client ports"
    );
    println!("A quorum has seen the receipt, and serves.");
    Ok(())
}

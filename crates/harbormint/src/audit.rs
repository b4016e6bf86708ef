//! `harbormint audit`.

use std::{collections::BTreeMap, fs, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use clap::Args;
use harbormint_audit::{Fees, Findings, Precision, Reckoning, audit};
use harbormint_client::amendments::{follow_invite, follow_mint};
use harbormint_protocol::{Federation, Invite};
use harbormint_reserve::HttpReserve;
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::fetch_federation;
use quick_xml::escape::escape;
use serde::Serialize;
use serde_json::json;

use crate::operator::PATIENCE;

/// Check that the reserve covers all that a mint owes. Anyone can.
///
/// The exit status is 0 if it is fully backed, 1 if it is not, and 3 if there is no verdict.
#[derive(Args)]
pub struct Command {
    /// The mint's invite code.
    invite: String,

    /// How long to wait for the federation file, for each guardian, and for payouts under way.
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    timeout: u32,

    /// Keep the verified part of the reserve's journal in this file, and carry on from there.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,

    /// Print JSON.
    #[arg(long)]
    json: bool,

    /// Also write a page that a members' meeting can read, or print.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

const NO_VERDICT: u8 = 3;

const TAKEN_ON_TRUST: &str = "\
Taken on the guardians' word: the totals. Nobody can count blind notes, so a quorum that signs notes
  off the books is not seen here.
Taken on the reserve's word: that this is its whole journal, and that the money is there.";

impl Command {
    pub fn run(self) -> ExitCode {
        let outcome = self.investigate();
        // Also without a verdict, or an older page would pass for this one.
        if let Some(file) = &self.html
            && let Err(error) = fs::write(file, page(&outcome))
        {
            eprintln!("No verdict: cannot write {}: {error}", file.display());
            return ExitCode::from(NO_VERDICT);
        }
        match outcome {
            Ok((federation, findings)) => {
                match self.json {
                    true => println!("{}", as_json(&federation, &findings)),
                    false => describe(&federation, &findings),
                }
                if findings.is_backed() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
            }
            Err(error) => {
                match self.json {
                    true => println!("{}", json!({ "backed": null, "error": error.to_string() })),
                    false => eprintln!("No verdict: {error}"),
                }
                ExitCode::from(NO_VERDICT)
            }
        }
    }

    fn investigate(&self) -> Result<(Federation, Findings)> {
        let invite: Invite = self.invite.parse()?;
        let timeout = Duration::from_secs(self.timeout.into());
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let federation = fetch_federation(&invite, &Proxy::default(), timeout).await?;
            follow_invite(&federation, &invite, timeout).await;
            let signers = || (federation.guardians().to_vec(), federation.reserve_identity());
            let findings = loop {
                let (reserve, known) = (HttpReserve::new(&federation, None), signers());
                let findings = audit(&federation, &reserve, timeout, self.state.as_deref()).await;
                // What a later roster or reserve has signed meanwhile has looked forged.
                if !findings.as_ref().is_ok_and(Findings::is_backed) {
                    follow_mint(&federation, None, timeout.min(PATIENCE)).await;
                }
                if signers() == known {
                    break findings?;
                }
            };
            ensure!(findings.has_verdict(), harbormint_audit::Error::Copy);
            Ok((federation, findings))
        })
    }
}

/// One file, with no script and nothing that it loads.
fn page(outcome: &Result<(Federation, Findings)>) -> String {
    let (name, tone, verdict, figures) = match outcome {
        Err(error) => {
            ("The mint", "unknown", vec![format!("There is no verdict: {error}.")], String::new())
        }
        Ok((federation, findings)) => {
            let tone = if findings.is_backed() { "good" } else { "bad" };
            let (name, verdict) = (&federation.charter().name, conclusions(federation, findings));
            (&name[..], tone, verdict, figures(federation, findings))
        }
    };
    let verdict: String = verdict.iter().map(|it| format!("<p>{}</p>", escape(it))).collect();
    let (name, time) = (escape(name), jiff::Zoned::now().strftime("%F at %H:%M %Z").to_string());
    format!(
        include_str!("audit.html"),
        name = name,
        time = time,
        tone = tone,
        verdict = verdict,
        figures = figures
    )
}

fn figures(federation: &Federation, findings: &Findings) -> String {
    let it = &findings.current;
    let row = |(label, sum): (&str, u128)| {
        format!("<tr><th>{label}</th><td>{}</td></tr>", escape(in_unit(federation, sum)))
    };
    let owed = [
        ("Cash in members' wallets", it.totals.outstanding),
        ("plus money that is paid in, and not yet cash", it.uncredited),
        ("plus money that is on its way out", it.unpaid),
        ("less money that has gone out during this audit", it.paid_since),
        ("<b>What the mint owes its members</b>", it.owed()),
        ("<b>What its account at the reserve holds</b>", it.held),
    ];
    let history = [
        ("Turned into cash", it.totals.deposited),
        ("Paid out again", it.totals.redeemed),
        ("Fees that the mint has kept, and not paid out", findings.fees.free),
        ("Fees that have covered a loss", findings.fees.spent),
    ];
    format!(
        "<h2>What is owed, and what is there</h2><table>{}</table><h2>Since the mint began</h2>\
         <table>{}</table><h2>How this was checked</h2><p>{} of the {} guardians signed their totals. \
         Those were held against all {} lines of the reserve's journal.</p><p>The mint's id is {}.</p>",
        owed.map(row).concat(),
        history.map(row).concat(),
        findings.reports,
        federation.n(),
        findings.movements,
        federation.id(),
    )
}

/// `docs/audit.md` describes it. A `serde_json::Value` could not hold the largest amounts.
fn as_json(federation: &Federation, findings: &Findings) -> String {
    #[derive(Serialize)]
    struct Report {
        #[serde(flatten)]
        facts: serde_json::Value,
        shortfall: u128,
        current: BTreeMap<&'static str, u128>,
        checkpoint: Option<BTreeMap<&'static str, u128>>,
    }
    let figures = |it: &Reckoning| {
        BTreeMap::from([
            ("position", it.totals.position.0.into()),
            ("outstanding", it.totals.outstanding),
            ("uncredited", it.uncredited),
            ("unpaid", it.unpaid),
            ("paid_since", it.paid_since),
            ("owed", it.owed()),
            ("held", it.held),
            ("fees", Fees::from(it).free),
            ("fees_spent", Fees::from(it).spent),
            ("never_deposited", it.never_deposited),
            ("never_redeemed", it.never_redeemed),
            ("vanished", it.vanished),
        ])
    };
    let report = Report {
        facts: json!({
            "mint": federation.charter().name,
            "backed": findings.is_backed(),
            "movements": findings.movements,
            "reports": findings.reports,
            "overdrawn": findings.is_overdrawn,
            "halted": findings.is_halted,
            "payouts_unmatched": findings.is_unmatched,
            "reserve_went_back": findings.divergence.is_some(),
            "more_may_be_missing": findings.is_lower_bound,
        }),
        shortfall: findings.shortfall(),
        current: figures(&findings.current),
        checkpoint: findings.checkpoint.as_ref().map(|it| figures(&it.reckoning)),
    };
    serde_json::to_string(&report).expect("it is JSON")
}

fn describe(federation: &Federation, findings: &Findings) {
    let (name, n) = (federation.charter().name.escape_debug(), federation.n());
    println!("{name}, against {} movements in the reserve's journal.\n", findings.movements);
    if let Some(checkpoint) = &findings.checkpoint {
        let (epoch, signers) = (checkpoint.epoch, checkpoint.signers);
        println!("By checkpoint {epoch}, which {signers} of {n} guardians signed:");
        tabulate(federation, &checkpoint.reckoning);
    } else {
        println!("There is no checkpoint yet.\n");
    }
    let Findings { reports, reporter, .. } = findings;
    println!(
        "By the reports that {reports} of {n} guardians signed just now (here no. {reporter}):"
    );
    tabulate(federation, &findings.current);
    println!("{TAKEN_ON_TRUST}\n");
    conclusions(federation, findings).iter().for_each(|line| println!("{line}"));
}

/// What is amiss, and then the verdict.
fn conclusions(federation: &Federation, findings: &Findings) -> Vec<String> {
    let mut lines = Vec::new();
    if findings.is_overdrawn {
        lines.push("A keyset is closed, because more was spent of it than was issued.".into());
    }
    if findings.is_halted {
        lines.push(
            "Guardians have halted, because there is a receipt that their ledger lacks.".into(),
        );
    }
    if findings.is_unmatched {
        lines.push(
            "The reserve's payouts are not the ledger's: one is forged, or either has lost some."
                .into(),
        );
    }
    if findings.divergence.is_some() {
        lines.push(
            "The reserve has gone back behind the ledger's pin. Deposits and redemptions wait."
                .into(),
        );
    }
    if findings.is_copy {
        lines.push(
            "The reserve runs from a copy of its folder, which its keeper has not confirmed."
                .into(),
        );
    }
    if findings.is_lower_bound {
        lines.push(
            "Too few guardians agree on single deposits or payouts, so more may be missing.".into(),
        );
    }
    match findings.shortfall() {
        0 if findings.is_halted => {
            lines.push("The mint is NOT backed: its books are not whole.".into())
        }
        0 if findings.is_overdrawn => {
            lines.push("The mint is NOT backed: more notes exist than its books show.".into());
        }
        0 if findings.is_unmatched => {
            lines.push(
                "The mint is NOT backed: its books do not account for the reserve's payouts."
                    .into(),
            );
        }
        0 if findings.divergence.is_some() => {
            lines.push(
                "The mint is NOT backed: it relies on movements that the reserve has lost.".into(),
            );
        }
        0 if findings.is_drained => {
            lines.push(
                "The mint is NOT backed: money has left its account with no movement.".into(),
            );
        }
        0 => lines.push("The mint is fully backed.".into()),
        shortfall => {
            let shortfall = in_unit(federation, shortfall);
            lines.push(format!("The mint is NOT backed: it has a shortfall of {shortfall}."));
            match findings.precision {
                Precision::Exact => {}
                Precision::AtLeast => {
                    lines.push("That sum is a lower bound: more may be missing.".into())
                }
                Precision::Estimate => {
                    lines.push("That sum is an estimate: more or less may be missing.".into())
                }
            }
        }
    }
    lines
}

/// A sum as the mint's members write it.
pub fn in_unit(federation: &Federation, sum: u128) -> String {
    harbormint_guardian_server::dashboard::in_unit(federation.charter().unit.as_ref(), sum)
}

fn tabulate(federation: &Federation, it: &Reckoning) {
    let notes = format!("  notes outstanding at position {}", it.totals.position.0);
    let usual = [
        (notes.as_str(), it.totals.outstanding),
        ("+ deposits not credited by then", it.uncredited),
        ("+ redemptions not yet paid", it.unpaid),
        ("- paid for later redemptions", it.paid_since),
        ("= owed to members", it.owed()),
        ("  held at the reserve", it.held),
    ];
    let unusual = [
        ("  fees taken, and owed to nobody", Fees::from(it).free),
        ("! fees that have covered a loss", Fees::from(it).spent),
        ("! credited, but never deposited", it.never_deposited),
        ("! paid out, but never redeemed", it.never_redeemed),
        ("! gone from the account, with no movement", it.vanished),
    ];
    for (label, amount) in usual.into_iter().chain(unusual.into_iter().filter(|row| row.1 > 0)) {
        println!("  {label:<44} {:>20}", in_unit(federation, amount));
    }
    println!();
}

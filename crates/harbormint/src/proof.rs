//! `harbormint proof`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use harbormint_client::amendments::follow;
use harbormint_guardian::Misconduct;
use harbormint_protocol::{
    Chain, Federation, Guardian, GuardianId, Link, MintUpdate, decode, encode,
};
use harbormint_transport::http::proxy::Proxy;
use reqwest::Url;
use serde::Deserialize;
use tokio::time::timeout;

use crate::{files, operator::PATIENCE, pages, show_receipt};

const AMENDMENTS_FILE: &str = "amendments";

/// Fetch and check proofs that a guardian has cheated, or show one that the ledger has lost history.
#[derive(Subcommand)]
pub enum Command {
    /// Check a proof file, and name the guardian that it convicts. This needs no network.
    Verify {
        /// The proof file.
        file: PathBuf,

        /// The federation file.
        #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
        federation: PathBuf,

        /// The mint's amendments, for a proof about later guardians or keys [default: the file `amendments` beside the proof]
        #[arg(long, value_name = "FILE")]
        amendments: Option<PathBuf>,
    },
    /// Save each proof that a guardian or gateway holds as a file, after checking it.
    Fetch {
        /// The guardian's or gateway's HTTP address.
        #[arg(value_parser = pages::UrlParser)]
        url: Url,

        /// The federation file.
        #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
        federation: PathBuf,

        /// Where to put the files.
        #[arg(long, value_name = "FOLDER", default_value = ".")]
        to: PathBuf,
    },
    /// Show a member's receipt to all guardians, who halt if their ledger has lost it.
    Show {
        /// A file with the receipt's `bytes`, as `harbormint wallet history --json` prints them.
        file: PathBuf,

        /// The federation file.
        #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
        federation: PathBuf,
    },
}

/// An item at `/proofs`. The rest of it is only the server's word.
#[derive(Deserialize)]
struct Listed {
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Verify { file, federation, amendments } => {
                let federation = read_federation(&federation)?;
                federation.follow(&read_amendments(amendments, &file)?);
                verify(&file, &federation)
            }
            Self::Fetch { url, federation, to } => fetch(&url, &read_federation(&federation)?, &to),
            Self::Show { file, federation } => {
                let links = read_amendments(None, &file)?;
                show_receipt::run(&files::read(&file)?, &links, read_federation(&federation)?)
            }
        }
    }
}

fn verify(file: &Path, federation: &Federation) -> Result<()> {
    let misconduct: Misconduct = decode(&files::read(file)?)
        .with_context(|| format!("{} is no proof file", file.display()))?;
    let culprit = misconduct.convicted_key(federation, &mut rand::rng());
    let culprit = culprit.with_context(|| {
        let known = match federation.amendments().0.len() {
            0 => "as it was founded".into(),
            count => format!("up to its amendment {count}"),
        };
        format!(
            "this proves nothing against any guardian of this federation {known}. A proof about \
             later guardians or keys cannot be judged without the later amendments. `harbormint \
             proof fetch` saves them as the file `{AMENDMENTS_FILE}`: put that beside the proof, \
             or name it with --amendments"
        )
    })?;
    println!("{}", verdict(federation, &culprit, &misconduct));
    Ok(())
}

fn fetch(link: &Url, federation: &Federation, folder: &Path) -> Result<()> {
    let url = pages::without_login(link);
    let url = url.as_str().trim_end_matches('/');
    let listed: Vec<Listed> = pages::get(link.as_str(), "/proofs", None)
        .with_context(|| format!("cannot get the proofs from {url}"))?;
    if !listed.is_empty() {
        save_amendments(url, federation, folder)?;
    }
    let mut false_ones = 0;
    for Listed { proof } in &listed {
        // A guardian lists whole proof files. A gateway knows only of lies to clients.
        let readings = [decode(proof), decode(proof).map(Misconduct::Statement)];
        let holds = |it: Misconduct| Some((it.convicted_key(federation, &mut rand::rng())?, it));
        let Some((culprit, misconduct)) = readings.into_iter().flatten().find_map(holds) else {
            false_ones += 1;
            continue;
        };
        let file = folder.join(format!("guardian-{}-{}.proof", culprit.0, misconduct.offence()));
        fs::create_dir_all(folder)
            .and_then(|()| fs::write(&file, encode(&misconduct)))
            .with_context(|| format!("cannot write {}", file.display()))?;
        println!("{}: {}", file.display(), verdict(federation, &culprit, &misconduct));
    }
    if listed.is_empty() {
        println!("{url} holds no proof against any guardian.");
    }
    ensure!(false_ones == 0, "{false_ones} of the {} proofs at {url} do not hold", listed.len());
    Ok(())
}

/// A proof about a later keyset holds only for those who know that keyset.
fn save_amendments(url: &str, federation: &Federation, folder: &Path) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // If this fails, so do the proofs that needed it.
    let _ = runtime
        .block_on(async { timeout(PATIENCE, follow(federation, url, &Proxy::default())).await });
    let (chain, file) = (federation.amendments(), folder.join(AMENDMENTS_FILE));
    if chain.0.is_empty() {
        return Ok(());
    }
    fs::create_dir_all(folder)
        .and_then(|()| fs::write(&file, encode(&*chain)))
        .with_context(|| format!("cannot write {}", file.display()))
}

fn verdict(
    federation: &Federation,
    (seat, culprit): &(GuardianId, Guardian),
    misconduct: &Misconduct,
) -> String {
    let title =
        if federation.find(&culprit.identity).is_some() { "Guardian" } else { "Former guardian" };
    format!("{title} {seat} ({}) {} [{}].", culprit.name, misconduct.deed(), misconduct.offence())
}

/// The links in the file that is `named`, or else in the one beside `proof`, if there is one.
/// It may also hold a wallet's mint update.
fn read_amendments(named: Option<PathBuf>, proof: &Path) -> Result<Vec<Link>> {
    let beside = Some(proof.with_file_name(AMENDMENTS_FILE)).filter(|it| it.is_file());
    let Some(path) = named.or(beside) else { return Ok(Vec::new()) };
    let bytes = files::read(&path)?;
    let as_text = || Some(str::from_utf8(&bytes).ok()?.trim().parse::<MintUpdate>().ok()?.0);
    let links = decode::<Chain>(&bytes).ok().map(|it| it.0).or_else(as_text);
    links.with_context(|| format!("{} holds no amendments", path.display()))
}

fn read_federation(path: &Path) -> Result<Federation> {
    serde_json::from_slice(&files::read(path)?)
        .with_context(|| format!("{} is no federation file", path.display()))
}

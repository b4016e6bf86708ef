//! `harbormint setup run`: the ceremony, and the files that let it go on after a restart.

use std::{
    fs, io,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use harbormint_guardian_server::secrets::{self, Passphrase};
use harbormint_protocol::{
    Charter, Digest, EpochRules, Federation, GuardianCode, GuardianKeys, ReserveInfo,
};
use harbormint_runtime as runtime;
use harbormint_transport::address::{check_gateway, every_interface};

use super::{FederationFile, Identity, checks, protect, roster};
use crate::{
    files,
    unit::{UnitOptions, parse_fee},
};

/// No fee suits every mint. `journal/fees-and-audit.md` and `journal/bugs/bug-30-linking.md` have the figures.
const CHOOSE_A_FEE: &str = "agree on a fee with the other operators, and give it as --note-fee. \
    With 1, each new note costs its holder one unit. With 0, payments are free, but anybody who \
    holds one unit can fill your disks. A higher fee makes payers easier to recognize by amount";

#[derive(Args)]
pub struct Founder {
    /// Every guardian's code, this one's too, in any order. Leave them out to go on as before.
    #[arg(value_name = "CODE", requires_all = ["mint", "reserve"])]
    codes: Vec<GuardianCode>,

    /// What members will call the mint. All must give the same.
    #[arg(long, value_name = "NAME", requires = "codes")]
    mint: Option<String>,

    /// `harbormint reserve --data FOLDER --print-identity` prints the key. All must give the same.
    #[arg(long, value_name = "KEY,URL", value_parser = parse_reserve, requires = "codes")]
    reserve: Option<ReserveInfo>,

    /// What a member pays for each new note, such as 0.01, or 0. Digits alone count the smallest amounts. All must give the same, and `harbormint amend` can change it.
    #[arg(long, value_name = "AMOUNT", requires = "codes")]
    note_fee: Option<String>,

    #[command(flatten)]
    unit: UnitOptions,

    /// The others have finished with this fingerprint: keep the keys that were saved for it.
    // Gain: a founder that was cut short at the last step keeps its keys, and the others need not
    // start over (not measured). Off, since it cannot know by itself whether they finished. Give it
    // when they have, with the fingerprint that they read out. See journal/ceremony.md.
    #[arg(long, value_name = "FINGERPRINT")]
    finished: Option<Digest>,

    /// Where to listen for the others [default: all interfaces, on the port in our code]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,

    #[command(flatten)]
    identity: Identity,

    /// Where the codes and terms are kept.
    #[arg(long, value_name = "FILE", default_value = "charter.json")]
    charter: PathBuf,

    #[command(flatten)]
    file: FederationFile,

    /// Where the key file goes. Back it up: it is the one thing that cannot be fetched again.
    #[arg(long, env = "HARBORMINT_KEYS", value_name = "FILE", default_value = "guardian.keys")]
    keys: PathBuf,

    /// Where the first data folder goes.
    #[arg(long, env = "HARBORMINT_DATA", value_name = "FOLDER", default_value = "data")]
    data: PathBuf,
}

impl Founder {
    /// The key file gets its name last. Until then no guardian can have voted with these keys, so
    /// it is safe to make a first data folder. After that it never is, and this refuses to.
    pub fn run(self) -> Result<()> {
        let passphrase = self.identity.passphrase()?;
        let saved_in = |path: &Path| {
            let (federation, _) = secrets::read_keys(path, passphrase.as_ref()).ok()?;
            Some(federation.fingerprint())
        };
        if self.keys.exists() {
            files::sync_name(&self.keys)?;
            // The run that finished may have died before it could tell the others.
            let told = saved_in(&self.keys).map(|it| format!(", with the fingerprint {it}"));
            bail!(
                "{} exists: its ceremony is over{}",
                self.keys.display(),
                told.unwrap_or_default()
            );
        }
        // The federation file is written only once all have signed.
        let written = files::read_json::<Federation>(&self.file.federation).ok();
        let is_signed =
            written.is_some_and(|it| saved_in(&self.unfinished()) == Some(it.fingerprint()));
        if self.finished.is_none() && !is_signed {
            self.hold(passphrase.as_ref())?;
        }

        // Reading the keys back also shows that the file can be opened.
        let (federation, keys) = secrets::read_keys(&self.unfinished(), passphrase.as_ref())?;
        let fingerprint = federation.fingerprint();
        ensure!(
            self.finished.is_none_or(|theirs| theirs == fingerprint),
            "the keys that were saved here are not for that fingerprint"
        );
        files::write_json(&self.file.federation, &federation)?;
        harbormint_guardian_server::initialize(&self.data, &federation)?;
        files::rename(&self.unfinished(), &self.keys)?;
        if let Err(error) = fs::remove_file(&self.identity.path) {
            tracing::warn!(%error, "cannot delete {}", self.identity.path.display());
        }

        let me = keys.owner(&federation).expect("the file has been checked");
        println!(
            "This is guardian {me} of the federation with the fingerprint\n\n  {fingerprint}\n"
        );
        println!("Hear it from each of the other {} operators in person.", federation.n() - 1);
        println!("Then back up {}, and start `harbormint guardian`.", self.keys.display());
        Ok(())
    }

    fn hold(&self, passphrase: Option<&Passphrase>) -> Result<()> {
        if self.unfinished().exists() {
            println!("An earlier run got as far as saving keys. If any other guardian has printed");
            println!("a fingerprint, stop this, and run it again with --finished FINGERPRINT.\n");
        }
        // A path that cannot be written should fail now, not when all others have their keys.
        for path in [&self.keys, &self.file.federation, &self.data] {
            files::check_writable(path)?;
        }
        ensure!(files::is_empty(&self.data), "{} is not empty", self.data.display());

        let (charter, identity) = (self.charter()?, self.identity.read(passphrase)?);
        let me = charter.find(&identity.public()).context("this guardian's own code is missing")?;
        let listen = self.listen.or(every_interface(&charter.guardians[me.index()].peer_address));
        let listen = listen.context("this guardian's address has no port")?;
        // The network would only panic.
        TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        println!("Founding {}. All of these must take part:\n", charter.name);
        for (number, guardian) in charter.guardians.iter().enumerate() {
            println!("  {number:>2}  {:<32}  {}", guardian.name, guardian.peer_address);
        }
        println!();

        let save = |federation: &Federation, keys: &GuardianKeys| {
            let contents = protect(&secrets::key_file(federation, keys), passphrase);
            let saved = files::replace_secret(&self.unfinished(), &contents);
            saved.map_err(|error| io::Error::other(format!("{error:#}")))
        };
        let config = harbormint_ceremony::Config { charter, identity, listen };
        runtime::without_disk(2, |context| harbormint_ceremony::hold(context, config, save))??;
        Ok(())
    }

    /// The one that the options describe, or else the one from the run before.
    fn charter(&self) -> Result<Charter> {
        let (Some(name), Some(reserve)) = (self.mint.clone(), self.reserve.clone()) else {
            return files::read_json(&self.charter).context("give the guardians' codes");
        };
        let (guardians, epochs) = (roster::from_codes(&self.codes)?, EpochRules::default());
        let unit = self.unit.unit();
        let note_fee = parse_fee(self.note_fee.as_deref().context(CHOOSE_A_FEE)?, unit.as_ref())?;
        let charter = Charter { name, guardians, reserve, epochs, note_fee, unit };
        charter.check()?;
        checks::before_founding(&charter.reserve)?;
        files::write_json(&self.charter, &charter)?;
        Ok(charter)
    }

    /// Where the keys wait until it is known that all n have signed.
    fn unfinished(&self) -> PathBuf {
        self.keys.with_added_extension("unfinished")
    }
}

pub fn parse_reserve(text: &str) -> Result<ReserveInfo> {
    let (key, url) = text.split_once(',').context("expected KEY,URL")?;
    let identity = key.trim().parse().context("a key is 64 hexadecimal digits")?;
    let url = roster::parse_url(url.trim())?;
    ensure!(
        check_gateway(&url).is_ok(),
        "a public reserve needs https://, or no phone can deposit"
    );
    Ok(ReserveInfo { identity, url })
}

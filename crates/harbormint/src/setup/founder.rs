//! `harbormint setup run`: the ceremony, and the files that let it go on after a restart.

use std::{
    fs, io,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, builder::RangedU64ValueParser};
use harbormint_guardian_server::secrets::{self, Passphrase};
use harbormint_protocol::{
    Charter, Digest, EpochRules, Federation, GuardianCode, GuardianKeys, ReserveInfo,
    limits::{GUARDIANS_MAX, GUARDIANS_MIN},
};
use harbormint_runtime as runtime;
use harbormint_transport::address::{check_gateway, every_interface};

use super::{
    FederationFile, Identity, checks,
    machine::Machine,
    prompts, protect,
    roster::{self, Site},
};
use crate::{
    files,
    unit::{UnitOptions, parse_fee},
};

/// No fee suits every mint. `journal/fees-and-audit.md` and `journal/bugs/bug-30-linking.md` have the figures.
const CHOOSE_A_FEE: &str = "agree on a fee with the other operators, and give it as --note-fee. \
    With 1, each new note costs its holder one unit. With 0, payments are free, but anybody who \
    holds one unit can fill your disks. A higher fee makes payers easier to recognize by amount";

const OTHER_FINGERPRINT: &str = "the keys that were saved here are not for that fingerprint";

#[derive(Args)]
pub struct Founder {
    /// Every guardian's code, this one's too, in any order. Leave them out to go on as before.
    #[arg(value_name = "CODE", group = "roster", requires_all = ["mint", "reserve"])]
    codes: Vec<GuardianCode>,

    /// In place of the codes: how many guardians there are. This prints your code, and asks for the others'.
    #[arg(long, value_name = "N", group = "roster", requires_all = ["mint", "reserve", "name", "address"])]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(GUARDIANS_MIN as u64..=GUARDIANS_MAX as u64))]
    guardians: Option<usize>,

    /// The organization that runs this guardian.
    #[arg(long, value_parser = roster::parse_name, requires = "guardians", conflicts_with = "codes")]
    name: Option<String>,

    /// Where the other guardians reach it, on port 7400 if none is given. It takes the next two ports too.
    #[arg(long, value_name = "HOST[:PORT]", requires = "guardians", conflicts_with = "codes")]
    address: Option<Site>,

    /// What members will call the mint. All must give the same.
    #[arg(long, value_name = "NAME", requires = "roster")]
    mint: Option<String>,

    /// `harbormint reserve --data FOLDER --print-identity` prints the key. All must give the same.
    #[arg(long, value_name = "KEY,URL", value_parser = parse_reserve, requires = "roster")]
    reserve: Option<ReserveInfo>,

    /// What a member pays for each new note, such as 0.01, or 0. Digits alone count the smallest amounts. All must give the same, and `harbormint amend` can change it.
    #[arg(long, value_name = "AMOUNT", requires = "roster")]
    note_fee: Option<String>,

    #[command(flatten)]
    unit: UnitOptions,

    /// The others have finished with this fingerprint: keep the keys that were saved for it.
    // Gain: a founder that was cut short at the last step keeps its keys, and the others need not
    // start over (not measured). Off, since it cannot know by itself whether they finished. Give it
    // when they have, with the fingerprint that they read out. See journal/ceremony.md.
    #[arg(long, value_name = "FINGERPRINT", value_parser = parse_fingerprint)]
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

    /// Put the files where guardian.toml names them, and start the guardian's unit once you have confirmed the fingerprint.
    #[arg(long)]
    service: bool,

    #[command(flatten)]
    machine: Machine,
}

impl Founder {
    pub fn run(mut self) -> Result<()> {
        let passphrase = self.identity.passphrase()?;
        if !self.service {
            self.found(passphrase.as_ref())?;
            println!("Then back up {}, and start `harbormint guardian`.", self.keys.display());
            return Ok(());
        }
        let unit = self.machine.guardian()?;
        (self.keys, self.data) = (unit.keys.clone(), unit.data.clone());
        self.file.federation = unit.federation.clone();

        // New terms beside an old key file are refused, as they are without the option.
        if self.mint.is_none() && self.keys.exists() {
            files::sync_name(&self.keys)?;
            let (federation, keys) = secrets::read_keys(&self.keys, passphrase.as_ref())?;
            let is_meant = self.finished.is_none_or(|it| it == federation.fingerprint());
            ensure!(is_meant, "{OTHER_FINGERPRINT}");
            announce(&federation, &keys);
        } else {
            self.found(passphrase.as_ref())?;
        }
        println!("Then back up {}. Nobody can make it again.\n", self.keys.display());
        if !unit.take_files(passphrase.is_some())? {
            return Ok(());
        }
        ensure!(
            prompts::is_confirmed(io::stdin(), io::stdin().lock())?,
            "the guardian is not started. To be asked again, run `harbormint setup run --service`"
        );
        self.machine.start("guardian")?;
        println!(
            "The guardian runs. Give the fingerprint to the reserve's keeper, who opens the mint."
        );
        Ok(())
    }

    /// The key file gets its name last. Until then no guardian can have voted with these keys, so
    /// it is safe to make a first data folder. After that it never is, and this refuses to.
    fn found(&self, passphrase: Option<&Passphrase>) -> Result<()> {
        let saved_in = |path: &Path| {
            let (federation, _) = secrets::read_keys(path, passphrase).ok()?;
            Some(federation.fingerprint())
        };
        if self.keys.exists() {
            files::sync_name(&self.keys)?;
            // The run that finished may have died before it could tell the others.
            let told = saved_in(&self.keys).map(|it| format!(", with the fingerprint {it}"));
            bail!(
                "{} exists: its ceremony is over{}{}",
                self.keys.display(),
                told.unwrap_or_default(),
                if self.service {
                    ". To start it, run `harbormint setup run --service`"
                } else {
                    ""
                }
            );
        }
        // The federation file is written only once all have signed.
        let written = files::read_json::<Federation>(&self.file.federation).ok();
        let is_signed =
            written.is_some_and(|it| saved_in(&self.unfinished()) == Some(it.fingerprint()));
        if self.finished.is_none() && !is_signed {
            self.hold(passphrase)?;
        }

        // Reading the keys back also shows that the file can be opened.
        let (federation, keys) = secrets::read_keys(&self.unfinished(), passphrase)?;
        let fingerprint = federation.fingerprint();
        ensure!(self.finished.is_none_or(|theirs| theirs == fingerprint), "{OTHER_FINGERPRINT}");
        files::write_json(&self.file.federation, &federation)?;
        harbormint_guardian_server::initialize(&self.data, &federation)?;
        files::rename(&self.unfinished(), &self.keys)?;
        // A run with `--finished` may be in another folder, and other keys have the same name.
        if self.identity.read(passphrase).is_ok_and(|it| it.public() == keys.identity.public())
            && let Err(error) = fs::remove_file(&self.identity.path)
        {
            tracing::warn!(%error, "cannot delete {}", self.identity.path.display());
        }
        announce(&federation, &keys);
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

        let (charter, identity) = (self.charter(passphrase)?, self.identity.read(passphrase)?);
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
    fn charter(&self, passphrase: Option<&Passphrase>) -> Result<Charter> {
        let name = self.mint.as_deref().map(|it| it.trim().to_owned());
        let (Some(name), Some(reserve)) = (name, self.reserve.clone()) else {
            return files::read_json(&self.charter).context("give the guardians' codes");
        };
        let mut guardians = roster::from_codes(&self.codes)?;
        let unit = self.unit.unit();
        let note_fee = parse_fee(self.note_fee.as_deref().context(CHOOSE_A_FEE)?, unit.as_ref())?;
        if let (Some(count), Some(name), Some(site)) = (self.guardians, &self.name, &self.address) {
            let own = self.identity.code(name.clone(), site, passphrase)?;
            guardians = roster::from_codes(&prompts::gather(own, count, io::stdin().lock())?)?;
        }
        let epochs = EpochRules::default();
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

fn announce(federation: &Federation, keys: &GuardianKeys) {
    let me = keys.owner(federation).expect("the file has been checked");
    let fingerprint = federation.fingerprint();
    println!("This is guardian {me} of the federation with the fingerprint\n\n  {fingerprint}\n");
    println!("Hear it from each of the other {} operators in person.", federation.n() - 1);
}

/// One that was read out is often typed in groups.
pub fn parse_fingerprint(text: &str) -> Result<Digest> {
    let digits = text.replace(|c: char| c.is_whitespace() || c == '-', "");
    let count = digits.chars().count();
    let expected =
        || format!("a fingerprint is 64 of the characters 0-9 and a-f. This has {count}");
    digits.parse().ok().with_context(expected)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_may_be_typed_in_groups_and_a_short_one_is_told_its_length() {
        assert_eq!(parse_fingerprint(&" ABab".repeat(16)).unwrap(), Digest([0xab; 32]));
        assert!(parse_fingerprint(&"a".repeat(63)).unwrap_err().to_string().ends_with("has 63"));
    }
}

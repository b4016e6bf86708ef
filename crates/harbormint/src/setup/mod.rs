//! `harbormint setup`: founding a federation, and keeping its file up to date.

mod checks;
mod founder;
mod keeper;
mod machine;
mod newcomer;
mod passphrase;
mod prompts;
pub mod roster;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian_server::secrets::{self, Passphrase};
use harbormint_protocol::{Federation, GuardianCode, Invite};
use zeroize::Zeroizing;

pub use founder::parse_reserve;

use crate::{files, operator::follow_amendments};
use roster::Site;

/// Found a federation, together with the other guardians.
#[derive(Subcommand)]
pub enum Command {
    /// Step 1, at the reserve: get a certificate, start the reserve, and print what the guardians need.
    Reserve(keeper::Reserve),
    /// Step 2, at each guardian: make the mint's keys with the others. If it is cut short, run it again.
    Run(Box<founder::Founder>),
    /// Step 3, at the reserve: open the mint's account, serve the members, and print their link.
    Open(keeper::Open),
    /// Make this guardian's identity and print its code, for a `setup run` that is given all codes.
    Code {
        /// The organization that runs this guardian.
        #[arg(long, value_parser = roster::parse_name)]
        name: String,

        /// Where the other guardians reach it, on port 7400 if none is given. It takes the next two
        /// ports too, for clients and for HTTP.
        #[arg(long, value_name = "HOST[:PORT]")]
        address: Site,

        #[command(flatten)]
        identity: Identity,
    },
    /// Later: print the invite code with which members join.
    Invite {
        /// A gateway for members to use. May be repeated.
        #[arg(long = "gateway", value_name = "URL", value_parser = crate::wallet::gateway_url)]
        gateways: Vec<String>,

        /// Print a link to the web wallet at this URL, after checking that a phone can use the mint.
        #[arg(long, value_name = "URL", value_parser = roster::parse_url)]
        web_wallet: Option<String>,

        #[command(flatten)]
        file: FederationFile,
    },
    /// Later: put the key file under another passphrase, or none.
    Passphrase(passphrase::Change),
    /// Later: take a guardian's seat in a running mint, or a further one, and serve in it. If it is cut short, run it again.
    Join(Box<newcomer::Newcomer>),
    /// Later: give a guardian a new address. The federation's id stays the same.
    Move {
        /// The guardian that moves.
        #[arg(long)]
        name: String,

        /// Where it is now.
        #[arg(long, value_name = "HOST[:PORT]")]
        address: Site,

        #[command(flatten)]
        file: FederationFile,
    },
}

#[derive(Args)]
pub struct Identity {
    /// This guardian's identity, until the key file takes it over.
    #[arg(long = "identity", id = "identity", value_name = "FILE", default_value = "identity.key")]
    path: PathBuf,

    /// A file with a passphrase to keep the secrets under. `/dev/stdin` will do.
    // Gain: a stolen key file or backup is of no use alone. Neither that nor its cost was measured.
    // Off, since every start then needs the passphrase, and losing it loses the keys. Turn it on if
    // others can read the disk or the backup. See "The key file" in journal/ceremony.md.
    #[arg(long, env = "HARBORMINT_PASSPHRASE_FILE", value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct FederationFile {
    /// The federation file.
    #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
    #[arg(default_value = "federation.json")]
    federation: PathBuf,

    /// Where to ask the reserve for amendments, if it has moved and no guardian answers.
    #[arg(long, env = "HARBORMINT_RESERVE_URL", value_name = "URL")]
    #[arg(value_parser = harbormint_transport::address::server_url)]
    reserve_url: Option<String>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Code { name, address, identity } => {
                println!("{}", identity.code(name, &address, identity.passphrase()?.as_ref())?);
                eprintln!(
                    "\nSend this code to the other guardians. It holds no secret.\n\
                     When you have all of theirs, go on with `harbormint setup run`."
                );
            }
            Self::Reserve(step) => step.run()?,
            Self::Open(step) => step.run()?,
            Self::Join(newcomer) => newcomer.run()?,
            Self::Run(founder) => founder.run()?,
            Self::Invite { gateways, web_wallet, file } => {
                let reserve_url = file.reserve_url.as_deref();
                println!("{}", invite(&file.read()?, reserve_url, gateways, web_wallet)?)
            }
            Self::Passphrase(change) => change.run()?,
            Self::Move { name, address, file } => file.move_guardian(&name, &address)?,
        }
        Ok(())
    }
}

impl Identity {
    fn code(
        &self,
        name: String,
        site: &Site,
        passphrase: Option<&Passphrase>,
    ) -> Result<GuardianCode> {
        let identity = self.make_or_read(passphrase)?.public();
        Ok(GuardianCode { identity, name, address: site.to_string() })
    }

    fn make_or_read(&self, passphrase: Option<&Passphrase>) -> Result<SigningKey> {
        if self.path.exists() {
            files::sync_name(&self.path)?;
            return self.read(passphrase);
        }
        let key = SigningKey::random(&mut rand::rng());
        files::create_secret(&self.path, &protect(&secrets::identity_file(&key), passphrase))?;
        Ok(key)
    }

    fn read(&self, passphrase: Option<&Passphrase>) -> Result<SigningKey> {
        Ok(secrets::read_identity(&self.path, passphrase)?)
    }

    fn passphrase(&self) -> Result<Option<Passphrase>> {
        Ok(self.passphrase_file.as_deref().map(Passphrase::read).transpose()?)
    }
}

impl FederationFile {
    fn read(&self) -> Result<Federation> {
        files::read_json(&self.federation)
    }

    fn move_guardian(&self, name: &str, site: &Site) -> Result<()> {
        let old = self.read()?;
        let guardian = old.charter().guardians.iter().find(|guardian| guardian.name == name);
        let guardian = guardian.with_context(|| {
            format!(
                "no guardian is called {name} in this file, which lists the founders. To move one \
                 that joined later, give the guardians `--peers`, and the gateways `--guardian`"
            )
        })?;
        let moved = site.guardian(name, guardian.identity);
        let new = old.after_move(moved).expect("it is on the roster");
        files::write_json(&self.federation, &new)?;

        println!("{name} is now at {site}. The federation is still\n\n  {}\n", new.id());
        println!("Its file has a new fingerprint:\n\n  {}\n", new.fingerprint());
        println!("Restart guardians and gateways with it, and publish a new invite code.");
        Ok(())
    }
}

/// The invite code, or a link to the web wallet that has been checked.
fn invite(
    federation: &Federation,
    reserve_url: Option<&str>,
    gateways: Vec<String>,
    web_wallet: Option<String>,
) -> Result<String> {
    if !follow_amendments(federation, reserve_url)? {
        eprintln!(
            "The mint does not answer, so this invite may name guardians that have since moved or \
             left. If the reserve has moved too, give its address as --reserve-url."
        );
    }
    if federation.amendments().gateways(&gateways).is_empty() && web_wallet.is_none() {
        eprintln!(
            "This invite names no gateway, so its wallets show their network addresses to all \
             guardians. Add --gateway for each of the mint's."
        );
    }
    let invite = Invite::new(federation, gateways);
    let Some(url) = web_wallet else { return Ok(invite.to_string()) };
    checks::for_phones(federation, &invite.gateways, &url)?;
    Ok(format!("{}/#{invite}", url.trim_end_matches('/')))
}

/// What to write in a secret file.
fn protect(secret: &[u8], passphrase: Option<&Passphrase>) -> Zeroizing<Vec<u8>> {
    Zeroizing::new(match passphrase {
        Some(passphrase) => passphrase.seal(secret, &mut rand::rng()),
        None => secret.to_vec(),
    })
}

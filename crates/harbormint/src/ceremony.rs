//! `harbormint ceremony`: the three steps that found a federation.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_protocol::{
    Amount, Charter, EpochRules, Federation, Guardian, GuardianKeys, NoteFee, ReserveInfo,
};
use harbormint_transport::runtime;
use zeroize::Zeroizing;

use crate::files;

/// Found a federation, together with the other guardians.
#[derive(Subcommand)]
pub enum Command {
    /// Step 1, by each guardian: make an identity, and print its public key.
    Identity {
        /// Where the secret goes. If the file exists, its public key is printed again.
        file: PathBuf,
    },
    /// Step 2, by anyone: print the charter. Each guardian checks every key in it with its owner.
    Charter(Draft),
    /// Step 3, by all guardians at once: make the mint's keys. If it is cut short, run it again.
    Run(Founder),
}

#[derive(Args)]
pub struct Draft {
    /// What members will call the mint.
    #[arg(long)]
    name: String,

    /// Once for each guardian. It listens for peers on PORT (7400 if left out), for clients on the
    /// next port, and for HTTP on the one after.
    #[arg(long = "guardian", value_name = "NAME,KEY,HOST[,PORT]", value_parser = parse_guardian)]
    guardians: Vec<Guardian>,

    /// `harbormint reserve --print-identity` prints the key.
    #[arg(long, value_name = "KEY,URL", value_parser = parse_reserve)]
    reserve: ReserveInfo,

    /// What each new note costs, in the asset's smallest units. It can never be changed.
    #[arg(long, value_name = "AMOUNT", default_value_t = 0)]
    note_fee: u64,
}

#[derive(Args)]
pub struct Founder {
    /// The charter from step 2.
    #[arg(long)]
    charter: PathBuf,

    /// This guardian's identity from step 1. The key file will hold it too.
    #[arg(long)]
    identity: PathBuf,

    /// Where to listen for the others [default: all interfaces, on the charter's port]
    #[arg(long)]
    listen: Option<SocketAddr>,

    /// Where the federation file goes.
    #[arg(long)]
    federation: PathBuf,

    /// Where the key file goes. Back it up: it is the one thing that cannot be fetched again.
    #[arg(long)]
    keys: PathBuf,

    /// Where the first data folder goes.
    #[arg(long)]
    data: PathBuf,
}

const PEER_PORT_DEFAULT: u16 = 7400;

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Identity { file } => {
                if !file.exists() {
                    files::create_secret(&file, SigningKey::random(&mut rand::rng()).seed())?;
                }
                println!("{}", files::read_identity(&file)?.public());
            }
            Self::Charter(Draft { name, mut guardians, reserve, note_fee }) => {
                guardians.sort_by_key(|guardian| guardian.identity);
                let (epochs, note_fee) = (EpochRules::default(), NoteFee(Amount(note_fee)));
                let charter = Charter { name, guardians, reserve, epochs, note_fee };
                charter.check()?;
                println!("{}", serde_json::to_string_pretty(&charter)?);
            }
            Self::Run(founder) => founder.run()?,
        }
        Ok(())
    }
}

impl Founder {
    /// The key file gets its name last. Until then no guardian can have voted with these keys, so
    /// it is safe to make a first data folder. After that it never is, and this refuses to.
    fn run(self) -> Result<()> {
        ensure!(!self.keys.exists(), "{} exists: its ceremony is over", self.keys.display());
        let unfinished = self.keys.with_added_extension("unfinished");
        if !unfinished.exists() {
            // A path that cannot be written should fail now, not when all others have their keys.
            for path in [&self.keys, &self.federation, &self.data] {
                files::check_writable(path)?;
            }
            let is_empty = fs::read_dir(&self.data).map_or(true, |mut all| all.next().is_none());
            ensure!(is_empty, "{} is not empty", self.data.display());

            let (federation, keys) = self.hold()?;
            files::write_public(&self.federation, &serde_json::to_vec_pretty(&federation)?)?;
            files::create_secret(&unfinished, &keys.to_bytes())?;
        }

        let federation: Federation = files::read_json(&self.federation)?;
        let keys = GuardianKeys::from_bytes(&Zeroizing::new(files::read(&unfinished)?));
        let me = keys.and_then(|keys| keys.owner(&federation));
        let me = me.with_context(|| format!("{} is another federation's", unfinished.display()))?;
        harbormint_guardian::initialize(&self.data, &federation)?;
        files::rename(&unfinished, &self.keys)?;

        println!("This is guardian {me} of the federation with the fingerprint");
        println!("{}", federation.fingerprint());
        println!("Open the mint only once all {} guardians have printed it.", federation.n());
        Ok(())
    }

    fn hold(&self) -> Result<(Federation, GuardianKeys)> {
        let charter: Charter = files::read_json(&self.charter)?;
        let identity = files::read_identity(&self.identity)?;
        let me = charter.find(&identity.public()).context("the charter lacks this identity")?;
        let port = charter.guardians[me.index()].peer_address.rsplit(':').next();
        let port = port.and_then(|port| port.parse().ok()).context("the charter lacks our port")?;
        let listen = self.listen.unwrap_or((Ipv4Addr::UNSPECIFIED, port).into());

        let config = harbormint_ceremony::Config { charter, identity, listen };
        Ok(runtime::without_disk(2, |context| harbormint_ceremony::hold(context, config))??)
    }
}

fn parse_guardian(text: &str) -> Result<Guardian> {
    let (name, key, host, port) = match text.split(',').collect::<Vec<_>>()[..] {
        [name, key, host] => (name, key, host, PEER_PORT_DEFAULT),
        [name, key, host, port] => (name, key, host, port.parse()?),
        _ => bail!("expected NAME,KEY,HOST or NAME,KEY,HOST,PORT"),
    };
    let http_port = port.checked_add(2).context("the port is too high")?;
    Ok(Guardian {
        name: name.into(),
        identity: parse_key(key)?,
        peer_address: format!("{host}:{port}"),
        client_address: format!("{host}:{}", port + 1),
        url: format!("http://{host}:{http_port}"),
    })
}

fn parse_reserve(text: &str) -> Result<ReserveInfo> {
    let (key, url) = text.split_once(',').context("expected KEY,URL")?;
    Ok(ReserveInfo { identity: parse_key(key)?, url: url.into() })
}

fn parse_key(text: &str) -> Result<PublicKey> {
    text.parse().context("a key is 64 hexadecimal digits")
}

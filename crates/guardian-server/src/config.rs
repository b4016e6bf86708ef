//! What an operator tells a guardian.

use std::{
    fs,
    net::SocketAddr,
    num::{NonZeroU64, NonZeroUsize},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use harbormint_crypto::{bls, ed25519::PublicKey, tweak::BaseKey};
use harbormint_ordering::Timing;
use harbormint_protocol::{Federation, FederationId, GuardianId, GuardianKeys};
use harbormint_reserve::HttpReserve;
use harbormint_store::transfer::DONATE_BYTES_PER_S;
use harbormint_transport::{address::every_interface, descriptors_max, http};
use zeroize::Zeroizing;

use super::{
    dashboard::{Door, Settings, user_folder},
    secrets::{self, Passphrase},
    worker_list,
};
use crate::limits::{
    DESCRIPTORS_MIN, FREE_TIME_PER_CORE, OWN_DESCRIPTORS, SESSION_UNCOUNTED_BYTES, SESSIONS_MAX,
};
use harbormint_guardian::{Controls, Error, Folder, Memory, RunFile, Setup};

/// Run one guardian.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Config {
    /// The federation file [default: the one from the ceremony, which the key file holds].
    #[arg(long, env = "HARBORMINT_FEDERATION", value_name = "FILE")]
    pub federation: Option<PathBuf>,

    /// This guardian's key file: the one thing to back up.
    #[arg(long, env = "HARBORMINT_KEYS", value_name = "FILE")]
    pub keys: PathBuf,

    /// A file with the key file's passphrase, if it has one. `/dev/stdin` will do.
    // Off, like the option of `harbormint setup`, which says what it gains. Give it if the key file
    // was made with one. See journal/ceremony.md.
    #[arg(long, env = "HARBORMINT_PASSPHRASE_FILE", value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,

    /// The data folder. If it is empty or old, the guardian catches up from the others.
    #[arg(long, env = "HARBORMINT_DATA", value_name = "FOLDER")]
    pub data: PathBuf,

    /// A folder on a tmpfs for the run file, with which a guardian that was only stopped or killed
    /// starts without the reserve [default: /dev/shm/harbormint-UID].
    #[arg(long, env = "HARBORMINT_RUN", value_name = "FOLDER")]
    pub run: Option<PathBuf>,

    /// Where to listen for guardians [default: every interface, on the federation file's port].
    #[arg(long, env = "HARBORMINT_LISTEN_PEERS", value_name = "IP:PORT")]
    pub listen_peers: Option<SocketAddr>,

    /// Where to listen for gateways and wallets [default: likewise].
    #[arg(long, env = "HARBORMINT_LISTEN_CLIENTS", value_name = "IP:PORT")]
    pub listen_clients: Option<SocketAddr>,

    /// Where to serve the dashboard, /ready, /status, /metrics, /proofs and /federation [default: likewise].
    #[arg(long, env = "HARBORMINT_LISTEN_HTTP", value_name = "IP:PORT")]
    pub listen_http: Option<SocketAddr>,

    /// A file with the dashboard's password [default: one that works only on this machine, and
    /// that `harbormint status` finds].
    // Gain: the dashboard can be seen from other machines. There is nothing to measure. Off, since
    // the port is public and plain HTTP. Turn it on together with TLS. See
    // journal/dashboard.md.
    #[arg(long, env = "HARBORMINT_DASHBOARD_PASSWORD_FILE", value_name = "FILE")]
    pub dashboard_password_file: Option<PathBuf>,

    /// The link or code from `harbormint setup invite`, for the dashboard to print.
    #[arg(long, value_name = "LINK")]
    pub invite: Option<String>,

    /// Where a new program is put, to be started once enough guardians have the same [default: this
    /// program's name with `.staged` added].
    #[arg(long, env = "HARBORMINT_STAGED_PROGRAM", value_name = "FILE")]
    pub staged_program: Option<PathBuf>,

    /// The program's, which it tells anyone who asks.
    #[arg(skip = env!("CARGO_PKG_VERSION"))]
    pub version: &'static str,

    /// TLS, proxies and metrics. The roster has an `http://` URL, so the port serves that too.
    #[command(flatten)]
    pub http: http::Options,

    /// Where to dial each guardian: the founders' seats in the file's order, and then any that were added, in turn [default: as in the federation file].
    #[arg(long, env = "HARBORMINT_PEERS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub peers: Option<Vec<String>>,

    /// The reserve's API [default: as in the federation file].
    #[arg(long, env = "HARBORMINT_RESERVE_URL", value_name = "URL")]
    #[arg(value_parser = harbormint_transport::address::server_url)]
    pub reserve_url: Option<String>,

    /// The public keys of gateways that get their full rate at once, also in a flood [default: none].
    #[arg(long, env = "HARBORMINT_GATEWAY_KEYS", value_name = "KEY,...", value_delimiter = ',')]
    #[arg(value_parser = |key: &str| (!key.is_empty()).then(|| key.parse::<PublicKey>()).transpose())]
    pub gateway_keys: Vec<Option<PublicKey>>,

    /// How many cores to use, as far as `memory-mb` has room for them [default: all].
    #[arg(long, env = "HARBORMINT_THREADS")]
    pub threads: Option<NonZeroUsize>,

    /// The file that lists the public keys of this guardian's workers, one a line. They get its key
    /// shares. It is read again each second [default: the key file's name with `.workers` added].
    #[arg(long, env = "HARBORMINT_WORKERS", value_name = "FILE")]
    pub workers: Option<PathBuf>,

    /// How much memory to use. With less, a long ledger costs more reads of the disk [default:
    /// three quarters of what the machine or the container has].
    #[arg(long, env = "HARBORMINT_MEMORY_MB", value_name = "MB")]
    pub memory_mb: Option<u64>,

    /// The most to send each second to guardians that are catching up [default: 40000000].
    #[arg(long, env = "HARBORMINT_DONATE_BYTES_PER_S", value_name = "BYTES")]
    pub donate_bytes_per_s: Option<NonZeroU64>,

    /// With less free disk, turn requests away [default: 1000, or a tenth of a smaller disk].
    #[arg(long, env = "HARBORMINT_DISK_MARGIN_MB", value_name = "MB")]
    pub disk_margin_mb: Option<u64>,
}

impl Config {
    /// Reads the keys and the federation file, and changes nothing.
    pub fn check(&self) -> Result<(), Error> {
        self.identify().map(drop)
    }

    /// Reads the files. Also returns where to serve HTTP.
    pub(super) fn load(&self) -> Result<(Setup<HttpReserve>, SocketAddr), Error> {
        let descriptors = descriptors_max();
        if descriptors < DESCRIPTORS_MIN {
            return Err(Error::Config(format!(
                "a guardian needs {DESCRIPTORS_MIN} open files, and may have {descriptors}: raise \
                 `ulimit -Hn` or LimitNOFILE"
            )));
        }
        let (federation, keys, me) = self.identify()?;
        let (_, public) = federation.listing(&keys.identity.public()).ok_or(Error::ForeignKeys)?;

        // In a flag or a variable, an empty list is one empty item.
        let gateways = Vec::from_iter(self.gateway_keys.iter().flatten().copied());
        let peers = self.peers.clone().filter(|peers| *peers != [""]);
        let founders = federation.charter().guardians.len();
        if peers.as_ref().is_some_and(|peers| peers.len() < founders) {
            return Err(Error::Config(format!("`peers` must have {founders} addresses")));
        }
        // Anyone can prove a key of small order, such as a placeholder of zeros.
        if let Some(key) = gateways.iter().find(|key| BaseKey::decode(**key).is_none()) {
            return Err(Error::Config(format!(
                "`gateway-keys` has {key}, which is no gateway's key"
            )));
        }
        let all_cores = || thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        let memory = Memory::of(self.memory_mb)?;
        let wanted_cores = self.threads.unwrap_or_else(all_cores);
        let cores = wanted_cores.min(memory.cores_max());
        if cores < wanted_cores {
            tracing::info!("`memory-mb` has room for only {cores} of {wanted_cores} cores");
        }
        let sessions_max = memory.part(3, usize::MAX) / SESSION_UNCOUNTED_BYTES;
        let listen_http = listen(self.listen_http, &public.url, "listen-http")?;
        tracing::info!(guardian = %me, name = public.name, curve = bls::backend_name(), federation = %federation.id(), "starting");
        let setup = Setup {
            listen_peers: listen(self.listen_peers, &public.peer_address, "listen-peers")?,
            listen_clients: listen(self.listen_clients, &public.client_address, "listen-clients")?,
            peers,
            folder: Folder::at(&self.data),
            run_file: self.run_file(&federation, &keys)?.unwrap_or_default(),
            reserve: HttpReserve::new(&federation, self.reserve_url.as_deref())
                .following(&federation)
                .of_guardian(me, &keys.identity),
            cores,
            gateways,
            workers: worker_list::follow(
                self.workers.clone().unwrap_or_else(|| self.keys.with_added_extension("workers")),
            ),
            memory,
            free_time_per_second: FREE_TIME_PER_CORE * cores.get() as u32,
            // The rest is for the status pages and the peers' port.
            sessions_max: ((descriptors - OWN_DESCRIPTORS) / 4 * 3)
                .clamp(16, sessions_max.min(SESSIONS_MAX)),
            timing: Timing::default(),
            donate_bytes_per_s: self.donate_bytes_per_s.unwrap_or(DONATE_BYTES_PER_S),
            controls: Controls::new(&federation),
            keys: Arc::new(keys),
            federation: federation.clone(),
        };
        Ok((setup, listen_http))
    }

    pub(super) fn identify(&self) -> Result<(Arc<Federation>, GuardianKeys, GuardianId), Error> {
        let passphrase = self.passphrase_file.as_deref().map(Passphrase::read).transpose()?;
        let (founded, keys) = secrets::read_keys(&self.keys, passphrase.as_ref())?;
        let federation = match &self.federation {
            Some(path) => {
                let moved = read_federation(path, founded.id())?;
                moved.follow(&founded.amendments().0);
                moved
            }
            None => founded,
        };
        let me = keys.owner(&federation).ok_or(Error::ForeignKeys)?;
        Ok((Arc::new(federation), keys, me))
    }

    /// `None` if no folder for it was named, and the usual one will not do.
    pub(super) fn run_file(
        &self,
        federation: &Federation,
        keys: &GuardianKeys,
    ) -> Result<Option<RunFile>, Error> {
        // A newcomer's number may be another guardian's too, earlier or later.
        let identity = keys.identity.public();
        let name =
            federation.charter().find(&identity).map_or(identity.to_string(), |it| it.to_string());
        let owner = (federation.id(), name);
        let folder = self.run.clone().unwrap_or_else(user_folder);
        RunFile::open(&folder, &self.data, owner).map(Some).or_else(|error| {
            let why = format!("cannot keep the run file in {}: {error}", folder.display());
            if self.run.is_some() {
                return Err(Error::Config(why));
            }
            tracing::warn!(
                "{why}. Every start counts as a reboot until `run` names another folder"
            );
            Ok(None)
        })
    }

    pub(super) fn dashboard(&self, port: u16) -> Result<Settings, Error> {
        let door = match &self.dashboard_password_file {
            Some(path) => Door::locked(Zeroizing::new(read(path)?).trim_ascii_end())?,
            None => Door::Local(port),
        };
        let run_folder = self.run.clone().unwrap_or_else(user_folder);
        Ok(Settings {
            door,
            version: self.version,
            invite: self.invite.clone().filter(|it| !it.trim().is_empty()),
            run_folder,
        })
    }
}

/// Only addresses may differ from the ceremony's file. Other rules would mean another ledger.
fn read_federation(path: &Path, id: FederationId) -> Result<Federation, Error> {
    let federation: Federation = serde_json::from_slice(&read(path)?)
        .map_err(|error| Error::File(path.to_owned(), error.into()))?;
    (federation.id() == id).then_some(federation).ok_or(Error::ForeignKeys)
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    fs::read(path).map_err(|error| Error::File(path.to_owned(), error))
}

/// The address given, or else every interface at the port in `public`.
fn listen(given: Option<SocketAddr>, public: &str, option: &str) -> Result<SocketAddr, Error> {
    given
        .or_else(|| every_interface(public))
        .ok_or_else(|| Error::Config(format!("`{public}` has no port, so `{option}` is needed")))
}

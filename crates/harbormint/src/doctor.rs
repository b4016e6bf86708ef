//! `harbormint doctor`: calls every address that a mint has published, and names those that fail.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    path::Path,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use clap::Args;
use commonware_runtime::Supervisor;
use futures::future::{join_all, select_ok};
use harbormint_client::amendments::follow_invite;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Federation, Invite, UncheckedFederation, limits::FRAME_BYTES_MAX};
use harbormint_runtime::{Context, without_disk};
use harbormint_transport::{
    http::proxy::Proxy,
    session,
    version::{self, Mismatch, PEER_VERSION, VERSION},
};
use harbormint_wallet::fetch_federation;
use tokio::{
    io::AsyncReadExt,
    net::{TcpStream, lookup_host},
    task::spawn_blocking,
    time::timeout,
};

use crate::{files, operator::say, pages};

/// Call every address of a mint from this machine, and name those that do not work.
///
/// It needs no key. It exits with 1 if an address fails.
#[derive(Args)]
pub struct Command {
    /// The mint's invite code, or its federation file. Only the invite names the first gateways.
    #[arg(value_name = "INVITE|FILE")]
    mint: String,

    /// Leave out the peers' ports, which a firewall may open to guardians alone.
    #[arg(long)]
    skip_peer_ports: bool,

    /// How long each address may take.
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

/// One published address.
struct Target {
    owner: String,
    service: Service,
    address: String,
}

/// What should answer there.
#[derive(Clone, Copy, PartialEq)]
enum Service {
    Peers,
    /// A guardian that proves this key.
    Clients(PublicKey),
    /// A guardian or a gateway that serves the federation file.
    Pages,
    Reserve,
}

struct Doctor {
    context: Context,
    federation: Federation,
    invite: Invite,
    timeout: Duration,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let findings = without_disk(1, async |context| {
            let doctor = self.open(context).await?;
            let mut targets = doctor.targets();
            targets.retain(|it| !(self.skip_peer_ports && it.service == Service::Peers));
            let outcomes = join_all(targets.iter().map(|target| doctor.examine(target))).await;
            anyhow::Ok(Vec::from_iter(targets.into_iter().zip(outcomes)))
        })??;

        for (Target { owner, service, address }, outcome) in &findings {
            let verdict = if outcome.is_ok() { "ok" } else { "FAILED" };
            // Others chose the owner's name. It comes last, so that it cannot pass for a column.
            say(&format!("{verdict:<8}{:<9}{address:<32} {owner}", service.name()))?;
            outcome.as_ref().err().map_or(Ok(()), |why| say(&format!("{:8}{why:#}", "")))?;
        }
        say("")?;
        let failed = || findings.iter().filter(|(_, outcome)| outcome.is_err());
        match failed().count() {
            0 => say(&format!("All {} addresses work from this machine.", findings.len()))?,
            count => say(&format!("{count} of {} addresses fail from here.", findings.len()))?,
        }
        if failed().any(|(target, _)| target.service == Service::Peers) {
            say("A peers' port may be open to guardians alone. Run this on another guardian's \
                 machine, or add --skip-peer-ports.")?;
        }
        Ok(if failed().next().is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }

    async fn open(&self, context: Context) -> Result<Doctor> {
        let (path, timeout) = (Path::new(&self.mint), Duration::from_secs(self.timeout.into()));
        let (federation, invite) = if path.exists() {
            let federation: Federation = files::read_json(path)?;
            let fingerprint = federation.fingerprint();
            (federation, Invite { fingerprint, gateways: Vec::new(), guardians: Vec::new() })
        } else {
            let invite = self.mint.parse().context("that is neither a file nor an invite code")?;
            let fetched = fetch_federation(&invite, &Proxy::default(), timeout).await;
            let advice = "no address in the invite gives the federation file: name that file";
            (fetched.context(advice)?, invite)
        };
        follow_invite(&federation, &invite, timeout).await;
        Ok(Doctor { context, federation, invite, timeout })
    }
}

impl Service {
    fn name(self) -> &'static str {
        match self {
            Self::Peers => "peers",
            Self::Clients(_) => "clients",
            Self::Pages | Self::Reserve => "HTTP",
        }
    }
}

impl Doctor {
    /// Where the newest amendments say that each server is.
    fn targets(&self) -> Vec<Target> {
        let target =
            |owner: &str, service, address| Target { owner: owner.into(), service, address };
        let mut targets = Vec::new();
        for id in self.federation.guardian_ids() {
            let Some(site) = self.federation.sites(id).into_iter().next() else { continue };
            let owner = &format!("guardian {id}, {}", site.name);
            targets.extend([
                target(owner, Service::Peers, site.peer_address),
                target(owner, Service::Clients(site.identity), site.client_address),
                target(owner, Service::Pages, site.url),
            ]);
        }
        let gateways = self.federation.amendments().gateways(&self.invite.gateways);
        // To look up the name of an onion service would only tell it to the resolver.
        let is_onion = |url: &String| host_and_port(url).is_ok_and(|it| it.contains(".onion:"));
        let gateways = gateways.into_iter().filter(|url| !is_onion(url));
        targets.extend(gateways.map(|url| target("a gateway", Service::Pages, url)));
        targets.push(target("the reserve", Service::Reserve, self.federation.reserve_url()));
        targets
    }

    /// First the bare connection, whose failure says most about a firewall.
    async fn examine(&self, target: &Target) -> Result<()> {
        let place = match target.service {
            Service::Peers | Service::Clients(_) => target.address.clone(),
            Service::Pages | Service::Reserve => host_and_port(&target.address)?,
        };
        let stream = timeout(self.timeout, connect(&place)).await.map_err(|_| {
            anyhow!("no reply: a firewall or a NAT drops the call, or the machine is off")
        })??;
        let identified = timeout(self.timeout, self.identify(target, stream)).await;
        identified.map_err(|_| anyhow!("the port is open, but silent: the server may be stuck"))?
    }

    /// Fails unless the right server answers.
    async fn identify(&self, target: &Target, mut stream: TcpStream) -> Result<()> {
        let (address, patience) = (&target.address, 2 * self.timeout);
        match target.service {
            // Only a guardian gets further than the greeting.
            Service::Peers => {
                let mut greeting = [0; version::GREETING_BYTES];
                let read = stream.read_exact(&mut greeting).await;
                match read.ok().and_then(|_| version::in_greeting(&greeting)) {
                    Some(PEER_VERSION) => {}
                    Some(VERSION) => bail!("the port is open, but leads to a clients' port"),
                    Some(other) => bail!(Mismatch(other, PEER_VERSION)),
                    None => bail!("the port is open, but no guardian answers there"),
                }
            }
            Service::Clients(key) => {
                let (context, mint) = (self.context.child("dial"), self.federation.id());
                let session = session::dial(context, &mint.0, address, key, FRAME_BYTES_MAX as u32);
                let other =
                    |why| anyhow!("the port is open, but this guardian does not answer: {why}");
                session.await.map_err(other)?;
            }
            Service::Pages => {
                let file = pages::ask(address, "/federation", None, patience).await;
                let file: UncheckedFederation =
                    file.context("the port is open, but gives no federation file")?;
                let invite = self.invite.clone();
                let is_ours = spawn_blocking(move || file.pinned_by(&invite).is_some()).await?;
                ensure!(is_ours, "the port is open, but serves another mint");
            }
            Service::Reserve => {
                let key = pages::ask(address, "/identity", None, patience).await;
                let key: PublicKey = key.context("the port is open, but no reserve answers")?;
                let is_ours = key == self.federation.reserve_identity();
                ensure!(is_ours, "the port is open, but that reserve has another key");
            }
        }
        Ok(())
    }
}

fn host_and_port(url: &str) -> Result<String> {
    let url = pages::parse_url(url)?;
    let (host, port) = url.host_str().zip(url.port_or_known_default()).context("it has no host")?;
    Ok(format!("{host}:{port}"))
}

/// Any one of a name's addresses will do, as it does for the mint's own calls.
async fn connect(place: &str) -> Result<TcpStream> {
    let sockets: Vec<SocketAddr> =
        lookup_host(place).await.context("cannot look up the name")?.collect();
    ensure!(!sockets.is_empty(), "the name has no address");
    let calls = sockets.into_iter().map(|socket| Box::pin(TcpStream::connect(socket)));
    let explain = |error: io::Error| match error.kind() {
        ErrorKind::ConnectionRefused => {
            anyhow!("the port is closed: the server is not running, or the port is not forwarded")
        }
        _ => anyhow!(error).context("cannot connect"),
    };
    Ok(select_ok(calls).await.map_err(explain)?.0)
}

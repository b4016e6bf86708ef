//! Seven guardians and a gateway, a round trip from each other and from the member.

use std::{
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Result, ensure};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Amount, Dealt, GuardianId, Invite, Token};
use harbormint_reserve::HttpReserve;
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{GenuineToken, Network, Offer, Route, Wallet};
use serde_json::Value;
use tokio::{net::TcpListener, task::block_in_place};

use super::Payments;
use crate::{
    bench::{
        Seed,
        links::{End, Links},
        workload,
    },
    local::{Layout, Local, Node, Ports, dealt},
};

pub struct Mint {
    pub local: Local,
    /// The gateway's URL, by the member's slow link.
    pub gateway: String,
    keys: Dealt,
}

/// A wallet's folder, and the program that uses it.
pub struct Member {
    pub folder: PathBuf,
    program: PathBuf,
}

impl Mint {
    /// With no `rate_limit`, the gateway has its default.
    pub async fn start(
        program: &Path,
        options: &Payments,
        rate_limit: Option<u32>,
    ) -> Result<Self> {
        let ports = Ports::any()?;
        let keys = Dealt::new(7, &mut rand::rng(), |charter| {
            ports.assign(charter);
            charter.note_fee.0 = Amount(options.note_fee);
        })?;
        let mut local =
            block_in_place(|| dealt(program, Layout::new(&options.folder), ports.clone(), &keys))?;
        let round_trip_ms = options.round_trip_ms.into();
        let network = workload::Network {
            round_trip_ms,
            gateway_round_trip_ms: round_trip_ms,
            ..Default::default()
        };
        let links = Links::new(network, None, Seed(rand::random()));
        let delayed = async |dialer: End, target: GuardianId, address: String| {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let near = listener.local_addr()?;
            tokio::spawn(links.clone().proxy(listener, dialer, End::Guardian(target), address));
            anyhow::Ok(near.to_string())
        };
        let mut gateway = vec![
            "gateway".into(),
            format!("--federation={}", local.layout().federation().display()),
            format!("--listen={}", ports.gateway(0)),
        ];
        gateway.extend(rate_limit.map(|calls| format!("--rate-limit={calls}")));
        for id in keys.federation.guardian_ids() {
            let mut peers = Vec::new();
            for peer in keys.federation.guardian_ids() {
                peers.push(
                    delayed(End::Guardian(id), peer, ports.guardian(peer)[0].to_string()).await?,
                );
            }
            let flags = ["--threads=4".into(), format!("--peers={}", peers.join(",")).into()];
            local.command_line(Node::Guardian(id)).extend(flags);
            gateway.push(format!(
                "--guardian={id}={}",
                delayed(End::Client, id, ports.guardian(id)[1].to_string()).await?
            ));
        }
        *local.command_line(Node::Gateway(0)) = gateway.into_iter().map(Into::into).collect();
        local.start_all()?;
        let gateway = delayed(End::Client, GuardianId(0), ports.gateway(0).to_string()).await?;
        Ok(Self { local, gateway: format!("http://{gateway}"), keys })
    }

    pub fn member(&self, name: &str) -> Result<Member> {
        let (folder, program) =
            (self.local.layout().root().join(name), self.local.program().into());
        let member = Member { folder, program };
        member.run(&format!(
            "join {}",
            Invite::new(&self.keys.federation, vec![self.gateway.clone()])
        ))?;
        Ok(member)
    }

    /// The fewest notes for `amount`, made with the dealt keys.
    pub fn token(&self, amount: u64) -> Token {
        let note =
            |denomination| self.keys.mint(denomination, SigningKey::random(&mut rand::rng()));
        Token {
            root: None,
            federation: self.keys.federation.id(),
            notes: Amount(amount).denominations().map(note).collect(),
        }
    }

    pub fn offer(&self, token: Token) -> Result<Offer> {
        Ok(Offer { key: token.id(), token: GenuineToken::verify(&self.keys.federation, token)? })
    }
}

impl Member {
    /// Runs `harbormint wallet`, which must succeed.
    pub fn run(&self, words: &str) -> Result<Value> {
        let mut command = Command::new(&self.program);
        command.args(["wallet", "--json", "--folder"]).arg(&self.folder).args(words.split(' '));
        let output = command.stdin(Stdio::null()).stderr(Stdio::inherit()).output()?;
        let json: Value = serde_json::from_slice(&output.stdout)?;
        ensure!(output.status.success(), "`wallet {words:.40}` has failed: {}", json["error"]);
        Ok(json)
    }

    pub fn deposit(&self, amount: u64) -> Result<()> {
        self.run(&format!("faucet {amount}"))?;
        self.run(&format!("deposit {amount}")).map(drop)
    }

    pub fn open(&self) -> Result<(Wallet, Network<Route, HttpReserve>)> {
        let (wallet, patience) = (Wallet::open(&self.folder)?, Duration::from_secs(60));
        let network =
            Network::over(wallet.federation(), &wallet.gateways(), &Proxy::default(), patience);
        Ok((wallet, network))
    }
}

//! A shop at a local federation, and a caller of its API.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use harbormint_protocol::Invite;
use harbormint_transport::http::tls::client_for;
use reqwest::{Client, RequestBuilder};
use serde_json::Value;

use crate::{Launch, Local, Node, PATIENCE, arguments, http, poll, process::Process};

/// A shop's process. Dropping it is `kill -9`.
pub struct LocalShop {
    /// How it is started.
    pub launch: Launch,
    /// Calls it with its owner's key.
    pub api: ShopApi,
    /// Its `--data`.
    pub folder: PathBuf,
    log: PathBuf,
    running: Option<Process>,
}

/// Calls a shop. It fails only without an answer: a refusal is JSON like any other.
#[derive(Clone)]
pub struct ShopApi {
    /// Where the shop listens.
    pub url: String,
    /// The API key.
    pub key: String,
    client: Client,
}

impl LocalShop {
    /// Makes its folder and a key, and starts nothing yet.
    pub fn new(local: &Local) -> Result<Self> {
        let (folder, address) = (local.layout().root().join("shop"), local.ports().shop());
        let invite = Invite::new(local.federation(), vec![local.url(Node::Gateway(0))]);
        let arguments = arguments! {
            "shop",
            "--data" = folder,
            "--invite" = invite.to_string(),
            "--listen" = address.to_string(),
        };
        let client = client_for([]).read_timeout(PATIENCE).build()?;
        let mut shop = Self {
            launch: Launch::new(local.program(), arguments),
            api: ShopApi { url: format!("http://{address}"), key: String::new(), client },
            log: local.layout().log(Node::Reserve).with_file_name("shop.log"),
            folder,
            running: None,
        };
        shop.api.key = shop.command("key add owner")?;
        Ok(shop)
    }

    /// A second shop at `address`, as an image of this stopped one's disk would give it. It cannot
    /// know that it is a copy.
    pub fn image(&self, address: SocketAddr) -> Result<Self> {
        let folder = self.folder.with_extension("image");
        copy_as_image(&self.folder, &folder)?;
        let arguments = arguments! { "shop", "--data" = folder, "--listen" = address.to_string(), };
        Ok(Self {
            launch: Launch::new(&self.launch.program, arguments),
            api: ShopApi { url: format!("http://{address}"), ..self.api.clone() },
            log: self.log.with_file_name("shop-image.log"),
            folder,
            running: None,
        })
    }

    /// What one of the owner's commands prints.
    pub fn command(&self, words: &str) -> Result<String> {
        let mut command = Command::new(&self.launch.program);
        let output =
            command.arg("shop").args(words.split(' ')).arg("--data").arg(&self.folder).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().into())
    }

    /// Kills it if it runs, starts it, and returns its process id once it answers.
    pub fn restart(&mut self) -> Result<u32> {
        self.kill();
        let process = self.running.insert(Process::start(&self.launch, self.log.clone())?);
        let is_ready =
            || http::send(self.api.client.get(format!("{}/ready", self.api.url))).is_ok();
        poll(|| process.check_running().map(|()| is_ready())).context("the shop")?;
        Ok(process.id())
    }

    /// `kill -9`.
    pub fn kill(&mut self) {
        self.running = None;
    }
}

/// A hard link keeps an anchor's inode and time of birth.
fn copy_as_image(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        let (from, to) = (from.join(&name), to.join(&name));
        if from.is_dir() {
            copy_as_image(&from, &to)?;
        } else if name.to_string_lossy().starts_with("anchor-") {
            fs::hard_link(from, to)?;
        } else {
            fs::copy(from, to)?;
        }
    }
    Ok(())
}

impl ShopApi {
    /// `GET path`.
    pub fn get(&self, path: &str) -> Result<Value> {
        self.send(self.client.get(format!("{}{path}", self.url)))
    }

    /// `POST path`, perhaps with an idempotency key.
    pub fn post(&self, path: &str, once: Option<&str>, body: &Value) -> Result<Value> {
        let call = self.client.post(format!("{}{path}", self.url)).json(body);
        self.send(once.into_iter().fold(call, |call, key| call.header("idempotency-key", key)))
    }

    fn send(&self, call: RequestBuilder) -> Result<Value> {
        Ok(serde_json::from_slice(&http::send(call.bearer_auth(&self.key))?.1)?)
    }
}

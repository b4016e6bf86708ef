//! A member who is a real wallet. The wallet's own code decides what it asks, where, and when again.

use std::{future::ready, mem, sync::Arc};

use harbormint_client::{
    Answer, Readings,
    gateway::{Endpoint, Gateway, Response},
};
use harbormint_protocol::{Federation, Nonce, NoticePage, Request, Tag, decode};
use harbormint_reserve::HttpReserve;
use harbormint_wallet::Network;

use super::{
    device::{Device, Devices},
    members::{Members, require},
    patience::Miss,
    scores::Ticket,
    wire::{Recorded, Wire},
};
use crate::bench::{
    limits::MEMBER_TIMEOUT,
    prepare::{Action, Job},
    workload::Kind,
};

/// It lasts for one request, as a wallet's process does, and its connections end with it.
pub struct Wallet {
    /// To each gateway, with its own first.
    pub wires: Vec<Wire>,
    network: Network<Gateway<Recorded>, HttpReserve>,
    device: Arc<Device>,
}

impl Wallet {
    pub fn new(devices: &Devices, members: &Arc<Members>, ticket: &Arc<Ticket>, job: &Job) -> Self {
        let (device, mut wires) = devices.open(members, ticket, job.number);
        let own = job.member % wires.len() as u64;
        wires.rotate_left(own as usize);
        let (count, routes) = (wires.len(), wires.iter().map(|it| it.gateway.clone()).collect());
        let (federation, reserve) = (members.federation.clone(), members.reserve.clone());
        let network = Network::new(federation, routes, reserve, MEMBER_TIMEOUT);
        Self { wires, network: network.with_fallbacks_after(count), device }
    }

    /// Asks what a wallet asks first. If the mint is silent, it goes on all the same.
    pub async fn catch_up(&self, members: &Members, job: &Job) -> Result<(), Miss> {
        let next_tag = match &job.action {
            _ if job.kind == Kind::Retry => Tag(rand::random()),
            Action::Spend(it) | Action::SpendAndCollect(it) => it.request.terms.tag,
            Action::Deposit { terms, .. } => terms.tag,
            _ => Tag(rand::random()),
        };
        let news = self.network.ask_before_paying(next_tag).await.ok();

        // A retry may overtake its original, whose tag is then taken.
        let may_be_taken = members.setup.workload.mix.contains_key(&Kind::Retry);
        let is_true =
            news.is_none_or(|(notices, is_taken)| notices == 0 && (may_be_taken || !is_taken));
        require(is_true, "it has read of a restore or a request that never was")?;

        // The wallet has verified the answers that it believed. Any other must be genuine too.
        let readings = mem::take(&mut self.device.heard.lock().readings);
        for reading in &readings {
            if news.is_none() || readings.iter().filter(|it| it.0 == reading.0).count() > 1 {
                let (endpoint, question, response) = reading;
                let is_genuine = |it: &_| settles(it, *endpoint, question, response).is_some();
                require(
                    members.is_signed(is_genuine).await,
                    "the answers to a read do not settle it",
                )?;
            }
        }
        Ok(())
    }

    /// The first answer, which the caller must verify, or `None` once a wallet would give up.
    pub async fn submit(&self, request: &Arc<Request>) -> Option<Result<Answer, Miss>> {
        let answer = self.network.submit_checked(request, |it| ready(Some(it))).await.ok();
        if answer.is_none() {
            self.wires.iter().flat_map(|it| &it.line).for_each(|it| it.hang_up());
        }
        let rejection = self.device.heard.lock().rejection.take();
        rejection.map(|it| Err(Miss::Rejected(it))).or(answer.map(Ok))
    }
}

fn settles(
    federation: &Federation,
    endpoint: Endpoint,
    question: &[u8],
    response: &Response,
) -> Option<()> {
    let readings: Readings = response.decode().ok()?;
    if endpoint == Endpoint::List {
        let (nonce, page): (Nonce, NoticePage) = decode(question).ok()?;
        readings.notices(federation, nonce, page).map(drop)
    } else {
        let (nonce, tags): (Nonce, Vec<Tag>) = decode(question).ok()?;
        readings.records(federation, nonce, &tags).map(drop)
    }
}

//! A real wallet's device: its address, and the wallet's own links, with every call counted.

use std::{
    error::Error as StdError,
    io::{self, ErrorKind},
    iter::successors,
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::Result;
use bytes::Bytes;
use commonware_utils::sync::Mutex;
use harbormint_client::{
    Error,
    gateway::{Dialer, Endpoint, Failure, Http, Link, Response, TurnedAway},
};
use harbormint_protocol::Rejection;
use reqwest::{Method, header::HeaderMap};

use super::{
    Contacts,
    members::Members,
    scores::Ticket,
    wire::{Carrier, Wire},
};
use crate::bench::{
    Hosts, Machine, Part, Setup, descriptors, limits::DESCRIPTORS_KEPT, results, tls::Tls,
};

/// What the devices of one generator have in common.
pub struct Devices {
    urls: Vec<Arc<str>>,
    /// Its settings are shared. It resumes no session, so each member shakes hands in full.
    dialer: Dialer,
    /// This generator's number, and how many there are, if each device has an address of its own.
    share: Option<(u64, u64)>,
}

/// One member's device, for one request.
pub struct Device {
    members: Arc<Members>,
    ticket: Arc<Ticket>,
    pub heard: Mutex<Heard>,
}

/// What a wallet passes over in silence, and the benchmark must not.
#[derive(Default)]
pub struct Heard {
    /// Each answer to a question, with that question.
    pub readings: Vec<(Endpoint, Bytes, Response)>,
    pub rejection: Option<Rejection>,
}

/// A device's way to one gateway.
pub struct Line {
    url: Arc<str>,
    dialer: Dialer,
    current: Mutex<Arc<Counted>>,
}

/// A link, for as long as one run of the wallet has it.
struct Counted {
    device: Arc<Device>,
    gateway: Part,
    link: Link,
    /// How many of the link's connections have been counted,
    counted: AtomicU64,
    /// and the number of the last that was turned away. Several calls may have waited for it.
    last_refused: AtomicU64,
}

/// Counts the connections of a call when that ends, also if the wallet drops it.
struct Counting<'a>(&'a Counted);

impl Devices {
    pub fn new(setup: &Setup, machine: &Machine, generator: u8) -> Result<Self> {
        let tls = Tls::of(setup, &machine.hosts)?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = |(number, host): (usize, &String)| {
            let port = machine.ports.gateway(number).port();
            Ok(format!("{scheme}://{}:{port}", Hosts::look_up(host)?).into())
        };
        let dialer = tls.as_ref().map(|it| Dialer::trusting(it.certificate.der())).transpose()?;
        Ok(Self {
            urls: machine.hosts.gateways.iter().enumerate().map(url).collect::<Result<_>>()?,
            dialer: dialer.unwrap_or_default(),
            share: machine
                .has_many_addresses()
                .then(|| (generator.into(), setup.generators.into())),
        })
    }

    /// The device for the request with this `number`, and its ways to the gateways in their order.
    pub fn open(
        &self,
        members: &Arc<Members>,
        ticket: &Arc<Ticket>,
        number: u64,
    ) -> (Arc<Device>, Vec<Wire>) {
        let device = Arc::new(Device {
            members: members.clone(),
            ticket: ticket.clone(),
            heard: Mutex::default(),
        });
        let dialer = match self.share {
            Some((own, all)) => self.dialer.clone().from(loopback(number * all + own).into()),
            None => self.dialer.clone(),
        };
        let wire = |(gateway, url): (u8, &Arc<str>)| {
            let current = Mutex::new(Counted::new(&device, Part::Gateway(gateway), url, &dialer));
            let line = Line { url: url.clone(), dialer: dialer.clone(), current };
            Wire::new(url.clone(), Carrier::Own(line.into()), members.diary.clone())
        };
        let wires = (0..).zip(&self.urls).map(wire).collect();
        (device, wires)
    }
}

/// One of 2^23 addresses from 127.128.0.0 on. Those of neighbouring numbers are far apart.
fn loopback(number: u64) -> Ipv4Addr {
    let scattered = number.wrapping_mul(5_184_443) as u32 & 0x7f_ffff;
    // The last is the broadcast address.
    Ipv4Addr::from_bits(0x7f80_0000 | scattered.min(0x7f_fffe))
}

impl Device {
    fn count(&self, count: impl FnOnce(&mut Contacts)) {
        self.members.scores.contact(&self.ticket, count);
    }

    fn hear(&self, asked_at: SystemTime, path: &str, question: Bytes, response: &Response) {
        let error = (response.status != 200).then(|| response.decode::<()>().err()).flatten();
        self.members.patience.tried(&self.ticket, asked_at, error.as_ref());
        let read = [Endpoint::List, Endpoint::Find].into_iter().find(|it| it.path() == path);
        match error {
            Some(Error::Rejected(rejection)) => self.heard.lock().rejection = Some(rejection),
            Some(Error::Unknown(_)) => {}
            Some(_) => self.count(|it| it.calls_refused += 1),
            None => {
                self.heard.lock().readings.extend(read.map(|it| (it, question, response.clone())))
            }
        }
    }
}

impl Line {
    /// See [`Http::call`].
    pub async fn call(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response, Failure> {
        let current = self.current.lock().clone();
        current.call(method, path, headers, body).await
    }

    pub fn is_connected(&self) -> bool {
        self.current.lock().link.is_connected()
    }

    /// Closes its connections, as the end of the wallet's process would.
    pub fn hang_up(&self) {
        let current = &mut *self.current.lock();
        *current = Counted::new(&current.device, current.gateway, &self.url, &self.dialer);
    }
}

impl Counted {
    fn new(device: &Arc<Device>, gateway: Part, url: &str, dialer: &Dialer) -> Arc<Self> {
        let link = Link::new(url, dialer.clone()).expect("it is an address and a port");
        let (device, (counted, last_refused)) = (device.clone(), Default::default());
        Arc::new(Self { device, gateway, link, counted, last_refused })
    }

    async fn call(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response, Failure> {
        let (asked_at, is_post) = (SystemTime::now(), method == Method::POST);
        self.device.count(|it| it.count_call(path));
        // Even a link that has a connection may have to dial, but new members go without first.
        if !descriptors::leaves(DESCRIPTORS_KEPT / if self.link.is_connected() { 2 } else { 1 }) {
            self.device.count(|it| it.connections_forgone += 1);
            return Err("the generator has no open file left".into());
        }
        let _counting = Counting(self);
        let response = self.link.call(method, path, headers, body.clone()).await;
        match &response {
            Ok(response) if is_post => self.device.hear(asked_at, path, body, response),
            Ok(_) => {}
            Err(failure) => self.fail(asked_at, failure),
        }
        response
    }

    fn fail(&self, asked_at: SystemTime, failure: &Failure) {
        let (device, last) = (&self.device, self.link.connections());
        if failure.is::<TurnedAway>() && self.last_refused.fetch_max(last, Relaxed) < last {
            device.count(|it| it.connections_refused += 1);
            let busy = Error::Busy { retry_after: Duration::ZERO };
            device.members.patience.tried(&device.ticket, asked_at, Some(&busy));
        } else if lacks_port(&**failure) {
            device.count(|it| it.connections_forgone += 1);
        }
    }
}

fn lacks_port(failure: &(dyn StdError + 'static)) -> bool {
    successors(Some(failure), |&it| it.source())
        .filter_map(|it| it.downcast_ref().map(io::Error::kind))
        .any(|kind| matches!(kind, ErrorKind::AddrNotAvailable | ErrorKind::AddrInUse))
}

impl Drop for Counting<'_> {
    fn drop(&mut self) {
        let all = self.0.link.connections();
        let counted = self.0.counted.fetch_max(all, Relaxed);
        if counted < all {
            self.0.device.count(|it| it.connections += all - counted);
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let Device { members, ticket, .. } = &*self.device;
        let [received, sent] = self.link.bytes().map(|it| it as f64);
        if received > 0.0 && members.setup.workload.is_measured(ticket.arrival.at_s) {
            let bytes = results::Bytes { sent, received };
            members
                .scores
                .update(|it| it.gateway_bytes.entry(self.gateway).or_default().add(bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_million_members_have_a_million_addresses() {
        let all: BTreeSet<_> = (0..1_000_000).map(loopback).collect();
        assert!(all.len() == 1_000_000 && all.iter().all(Ipv4Addr::is_loopback));
    }
}

//! TCP between machines, so that the real handshakes, pings and redialling all run.
//!
//! As on a real network, a lost packet shows as a late one, and a cut holds bytes back until it
//! heals. Whole messages go missing when a connection is reset or given up.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use bytes::{Bytes, BytesMut};
use commonware_macros::select;
use commonware_runtime::{Clock, Error, IoBufs, deterministic};
use commonware_utils::sync::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Notify, mpsc};

use super::{SlowLink, Stop, link::Queues};

/// A machine's number.
pub type MachineId = u8;

/// All links between machines.
pub struct Network {
    clock: deterministic::Context,
    state: Mutex<State>,
}

/// How packets from one machine fare.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// The least time that a packet takes.
    pub delay: Duration,
    /// The most that it takes beyond that.
    pub jitter: Duration,
    /// The share of packets that must be sent again.
    pub loss: f64,
}

/// Accepts connections.
pub struct Listener {
    address: SocketAddr,
    incoming: mpsc::Receiver<Incoming>,
}

/// The sending half of a connection.
pub struct Sink(Arc<Network>, Arc<Wire>);

/// The receiving half of a connection.
pub struct Stream {
    network: Arc<Network>,
    wire: Arc<Wire>,
    buffer: BytesMut,
    is_broken: bool,
}

type Incoming = (SocketAddr, Sink, Stream);

struct State {
    /// Twins listen at the same address.
    listeners: BTreeMap<(SocketAddr, MachineId), mpsc::Sender<Incoming>>,
    wires: Vec<Weak<Wire>>,
    weather: BTreeMap<MachineId, Weather>,
    slow_links: Vec<Queues>,
    /// From which machine to which nothing gets through.
    cuts: BTreeSet<(MachineId, MachineId)>,
    powerless: BTreeSet<MachineId>,
    trace: blake3::Hasher,
    rng: ChaCha8Rng,
}

/// One direction of a connection.
struct Wire {
    from: MachineId,
    to: MachineId,
    flow: Mutex<Flow>,
    readable: Notify,
    writable: Notify,
    reverse: Mutex<Weak<Wire>>,
}

#[derive(Default)]
struct Flow {
    /// With their times of arrival. An empty one closes the stream.
    packets: VecDeque<(SystemTime, Bytes)>,
    queued_bytes: usize,
    is_reset: bool,
    is_unread: bool,
    /// The end that lost power, and knows this connection no more.
    forgotten_by: Option<MachineId>,
}

const WINDOW_BYTES: usize = 256 << 10;
const BACKLOG_MAX: usize = 128;
const RETRANSMIT_TIME: Duration = Duration::from_millis(200);
/// As in commonware's real runtime.
const READ_WRITE_TIMEOUT: Duration = Duration::from_secs(60);

impl Network {
    /// A network without delay or cuts.
    pub fn new(mut clock: deterministic::Context) -> Arc<Self> {
        let state = State {
            listeners: BTreeMap::new(),
            wires: Vec::new(),
            weather: BTreeMap::new(),
            slow_links: Vec::new(),
            cuts: BTreeSet::new(),
            powerless: BTreeSet::new(),
            trace: blake3::Hasher::new(),
            rng: ChaCha8Rng::from_rng(&mut clock),
        };
        Arc::new(Self { clock, state: Mutex::new(state) })
    }

    /// Sets how packets from `machine` fare from now on.
    pub fn set_weather(&self, machine: MachineId, weather: Weather) {
        self.state.lock().weather.insert(machine, weather);
    }

    /// Has these links be slow at their times, which count from now.
    pub fn schedule(&self, links: &[SlowLink]) {
        let queues = |link: &SlowLink| Queues::new(link.clone(), self.clock.current());
        self.state.lock().slow_links = links.iter().map(queues).collect();
    }

    /// Blocks these directions, and heals all others.
    pub fn set_cuts(&self, cuts: BTreeSet<(MachineId, MachineId)>) {
        self.state.lock().cuts = cuts.into_iter().filter(|(from, to)| from != to).collect();
        self.wires().iter().for_each(|wire| wire.readable.notify_one());
    }

    /// Breaks the connections that `is_hit` picks by their ends, losing what is on its way.
    pub fn reset(&self, mut is_hit: impl FnMut(MachineId, MachineId) -> bool) {
        self.wires().iter().filter(|wire| is_hit(wire.from, wire.to)).for_each(|wire| wire.reset());
    }

    /// A hash of every packet so far, with its ends and its time.
    pub fn trace(&self) -> [u8; 32] {
        self.state.lock().trace.finalize().into()
    }

    pub(super) fn power_off(&self, machine: MachineId, how: Stop) {
        let mut state = self.state.lock();
        state.listeners.retain(|(_, owner), _| *owner != machine);
        if how == Stop::PowerCut {
            state.powerless.insert(machine);
            drop(state);
            for wire in self.wires().iter().filter(|w| w.from == machine || w.to == machine) {
                wire.flow.lock().forgotten_by = Some(machine);
            }
        }
    }

    /// A machine that is back refuses what is still being sent on its old connections.
    pub(super) fn power_on(&self, machine: MachineId) {
        self.state.lock().powerless.remove(&machine);
        let is_refused = |wire: &&Arc<Wire>| {
            let flow = wire.flow.lock();
            wire.to == machine && flow.forgotten_by == Some(machine) && !flow.packets.is_empty()
        };
        self.wires().iter().filter(is_refused).for_each(|wire| wire.reset());
    }

    pub(super) fn bind(&self, machine: MachineId, address: SocketAddr) -> Result<Listener, Error> {
        let listeners = &mut self.state.lock().listeners;
        if listeners.get(&(address, machine)).is_some_and(|taken| !taken.is_closed()) {
            return Err(Error::BindFailed);
        }
        let (sender, incoming) = mpsc::channel(BACKLOG_MAX);
        listeners.insert((address, machine), sender);
        Ok(Listener { address, incoming })
    }

    pub(super) async fn dial(
        self: &Arc<Self>,
        from: MachineId,
        address: SocketAddr,
    ) -> Result<(Sink, Stream), Error> {
        let round_trip = self.state.lock().travel_time(from) * 2;
        self.clock.sleep(round_trip).await;
        // Like TCP, which tries again after one second, then two, then four.
        for patience_s in (0..6).map(|attempt| 1 << attempt) {
            if let Some((to, listener)) = self.answerer(from, address)? {
                let (near, far) = self.connect(from, to);
                let caller = (Ipv4Addr::new(10, 1, 0, from), 1).into();
                let queued = listener.try_send((caller, far.0, far.1));
                return queued.map(|()| near).map_err(|_| Error::ConnectionFailed);
            }
            self.clock.sleep(Duration::from_secs(patience_s)).await;
        }
        Err(Error::Timeout)
    }

    /// Who takes a call. It is refused if nobody listens, and unanswered across a cut.
    fn answerer(
        &self,
        from: MachineId,
        address: SocketAddr,
    ) -> Result<Option<(MachineId, mpsc::Sender<Incoming>)>, Error> {
        let State { listeners, cuts, .. } = &*self.state.lock();
        let mut listening = listeners.range((address, 0)..=(address, MachineId::MAX)).peekable();
        listening.peek().ok_or(Error::ConnectionFailed)?;
        let is_open = |to| !cuts.contains(&(from, to)) && !cuts.contains(&(to, from));
        Ok(listening
            .find(|((_, to), _)| is_open(*to))
            .map(|((_, to), sender)| (*to, sender.clone())))
    }

    fn connect(
        self: &Arc<Self>,
        from: MachineId,
        to: MachineId,
    ) -> ((Sink, Stream), (Sink, Stream)) {
        let (up, down) = (Wire::new(from, to), Wire::new(to, from));
        (*up.reverse.lock(), *down.reverse.lock()) = (Arc::downgrade(&down), Arc::downgrade(&up));
        self.state.lock().wires.extend([&up, &down].map(Arc::downgrade));
        let end = |out: &Arc<Wire>, wire: &Arc<Wire>| {
            let (network, wire, buffer) = (self.clone(), wire.clone(), BytesMut::new());
            (Sink(self.clone(), out.clone()), Stream { network, wire, buffer, is_broken: false })
        };
        (end(&up, &down), end(&down, &up))
    }

    fn wires(&self) -> Vec<Arc<Wire>> {
        let wires = &mut self.state.lock().wires;
        wires.retain(|wire| wire.strong_count() > 0);
        wires.iter().filter_map(Weak::upgrade).collect()
    }

    fn transmit(&self, wire: &Wire, packet: Bytes) {
        let (mut state, mut flow) = (self.state.lock(), wire.flow.lock());
        let now = self.clock.current();
        // A machine that talks to itself is out of the weather.
        let way = (wire.from != wire.to).then(|| {
            let wait = |link: &mut Queues| link.wait([wire.from, wire.to], packet.len(), now);
            let queued = state.slow_links.iter_mut().map(wait).max().unwrap_or_default();
            queued + state.travel_time(wire.from)
        });
        let arrival = now + way.unwrap_or_default();
        let since_start = arrival.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        state.trace.update(&[wire.from, wire.to]).update(&since_start.as_nanos().to_le_bytes());
        state.trace.update(&packet);
        if flow.packets.is_empty() {
            wire.readable.notify_one();
        }
        flow.queued_bytes += packet.len();
        flow.packets.push_back((arrival, packet));
    }
}

impl State {
    fn travel_time(&mut self, from: MachineId) -> Duration {
        let Weather { delay, jitter, loss } = self.weather.get(&from).copied().unwrap_or_default();
        let losses = (0..5).take_while(|_| self.rng.random_bool(loss)).count();
        delay
            + self.rng.random_range(Duration::ZERO..=jitter)
            + RETRANSMIT_TIME * ((1 << losses) - 1)
    }
}

impl Wire {
    fn new(from: MachineId, to: MachineId) -> Arc<Self> {
        let (readable, writable) = (Notify::new(), Notify::new());
        Arc::new(Self {
            from,
            to,
            flow: Mutex::default(),
            readable,
            writable,
            reverse: Mutex::default(),
        })
    }

    fn reset(&self) {
        let reverse = self.reverse.lock().upgrade();
        for wire in [self].into_iter().chain(reverse.as_deref()) {
            wire.flow.lock().is_reset = true;
            wire.readable.notify_one();
            wire.writable.notify_one();
        }
    }
}

impl commonware_runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<Incoming, Error> {
        self.incoming.recv().await.ok_or(Error::Closed)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl commonware_runtime::Sink for Sink {
    async fn send(&mut self, bufs: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let Self(network, wire) = self;
        let packet: Bytes = bufs.into().coalesce().into();
        loop {
            let (is_refused, has_room) = {
                let (state, flow) = (network.state.lock(), wire.flow.lock());
                let is_heard = !state.powerless.contains(&wire.to)
                    && !state.cuts.contains(&(wire.from, wire.to));
                let is_gone = flow.is_unread || flow.forgotten_by.is_some();
                (flow.is_reset || (is_gone && is_heard), flow.queued_bytes < WINDOW_BYTES)
            };
            if is_refused {
                wire.reset();
                return Err(Error::SendFailed);
            }
            if has_room {
                break;
            }
            select! {
                () = wire.writable.notified() => {},
                () = network.clock.sleep(READ_WRITE_TIMEOUT) => wire.reset(),
            }
        }
        if !packet.is_empty() {
            network.transmit(wire, packet);
        }
        Ok(())
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        if self.1.flow.lock().forgotten_by.is_none() {
            self.0.transmit(&self.1, Bytes::new());
        }
    }
}

impl Stream {
    /// Takes in one packet if it has arrived, or else says when to look again.
    fn take_packet(&mut self, deadline: SystemTime) -> Result<Option<SystemTime>, Error> {
        let (wire, now) = (&self.wire, self.network.clock.current());
        let is_cut = self.network.state.lock().cuts.contains(&(wire.from, wire.to));
        let mut flow = wire.flow.lock();
        if flow.is_reset {
            return Err(Error::RecvFailed);
        }
        match flow.packets.front().filter(|_| !is_cut) {
            Some((arrival, packet)) if *arrival <= now => {
                if packet.is_empty() {
                    return Err(Error::RecvFailed);
                }
                self.buffer.extend_from_slice(packet);
                flow.queued_bytes -= packet.len();
                flow.packets.pop_front();
                wire.writable.notify_one();
                Ok(None)
            }
            _ if now >= deadline => Err(Error::Timeout),
            next => Ok(Some(next.map_or(deadline, |(arrival, _)| deadline.min(*arrival)))),
        }
    }
}

impl commonware_runtime::Stream for Stream {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        // It stays set after an error or a cancelled call, as in the real runtime.
        if std::mem::replace(&mut self.is_broken, true) {
            return Err(Error::Closed);
        }
        let deadline = self.network.clock.current() + READ_WRITE_TIMEOUT;
        while self.buffer.len() < len {
            if let Some(later) = self.take_packet(deadline)? {
                select! {
                    () = self.wire.readable.notified() => {},
                    () = self.network.clock.sleep_until(later) => {},
                }
            }
        }
        self.is_broken = false;
        Ok(self.buffer.split_to(len).freeze().into())
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        &self.buffer[..max_len.min(self.buffer.len())]
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.wire.flow.lock().is_unread = true;
        self.wire.writable.notify_one();
    }
}

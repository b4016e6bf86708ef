//! A proxy that stands for the network in front of one listener.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, IoBufs, Listener, Network, Sink, Spawner, Stream, Supervisor};
use commonware_utils::sync::Mutex;
use futures::StreamExt;
use futures::channel::mpsc;

#[derive(Clone)]
pub struct Link(Arc<Mutex<State>>);

struct State {
    target: SocketAddr,
    delay: Duration,
    /// Connections made before this time carry nothing more, yet never close.
    frozen_before: SystemTime,
    /// Nothing that is sent from now on arrives before this time.
    held_until: SystemTime,
    /// Whether the target is called only once the caller's first bytes are here.
    is_lazy: bool,
    /// How long each connection takes to carry a KiB, if it is thin.
    time_per_kib: Option<Duration>,
}

impl Link {
    /// Forwards from `front` to `target`, delaying each direction by `delay`.
    pub async fn open(
        context: &Context,
        front: SocketAddr,
        target: SocketAddr,
        delay: Duration,
    ) -> Self {
        let link = Self(Arc::new(Mutex::new(State {
            target,
            delay,
            frozen_before: SystemTime::UNIX_EPOCH,
            held_until: SystemTime::UNIX_EPOCH,
            is_lazy: false,
            time_per_kib: None,
        })));
        let mut listener = context.bind(front).await.unwrap();
        let proxy = link.clone();
        context.child("link").spawn(|context| async move {
            while let Ok((_, near_sink, mut near_stream)) = listener.accept().await {
                while proxy.0.lock().is_lazy
                    && near_stream.recv(0).await.is_ok()
                    && near_stream.peek(1).is_empty()
                {
                    context.sleep(Duration::from_millis(1)).await;
                }
                let target = proxy.0.lock().target;
                if let Ok((far_sink, far_stream)) = context.dial(target).await {
                    proxy.pump(&context, near_stream, far_sink);
                    proxy.pump(&context, far_stream, near_sink);
                }
            }
        });
        link
    }

    /// Lets a call arrive together with its first bytes, as it does on a real network.
    pub fn call_with_first_bytes(&self) {
        self.0.lock().is_lazy = true;
    }

    /// Silences the open connections, as a power cut or a partition does.
    pub fn freeze(&self, context: &Context) {
        self.0.lock().frozen_before = context.current();
    }

    /// Lets bytes trickle from now on.
    pub fn narrow(&self, bytes_per_s: u32) {
        self.0.lock().time_per_kib = Some(Duration::from_secs(1 << 10) / bytes_per_s);
    }

    /// Holds all bytes back until `time`, as a short partition does.
    pub fn hold(&self, time: SystemTime) {
        self.0.lock().held_until = time;
    }

    /// A simulated port can be bound only once, so a restarted listener needs a new one.
    pub fn redirect(&self, target: SocketAddr) {
        self.0.lock().target = target;
    }

    fn pump(&self, context: &Context, mut from: impl Stream, mut to: impl Sink) {
        let (queue, mut in_flight) = mpsc::unbounded();
        let (link, opened) = (self.clone(), context.current());
        context.child("read").spawn(move |context| async move {
            loop {
                let read = read_all(&mut from).await;
                if opened < link.0.lock().frozen_before {
                    return std::future::pending().await;
                }
                let closed = read.is_none();
                let arrival = context.current() + link.0.lock().delay;
                let arrival = arrival.max(link.0.lock().held_until);
                if queue.unbounded_send((arrival, read)).is_err() || closed {
                    return;
                }
            }
        });
        let link = self.clone();
        context.child("write").spawn(move |context| async move {
            while let Some((arrival, read)) = in_flight.next().await {
                context.sleep_until(arrival).await;
                let Some(mut bytes) = read else { return };
                let time_per_kib = link.0.lock().time_per_kib;
                while !bytes.is_empty() {
                    let mut len = bytes.len();
                    if let Some(time) = time_per_kib {
                        len = len.min(1 << 10);
                        context.sleep(time * len as u32 / (1 << 10)).await;
                        if opened < link.0.lock().frozen_before {
                            return std::future::pending().await;
                        }
                    }
                    if to.send(bytes.split_to(len)).await.is_err() {
                        return;
                    }
                }
            }
        });
    }
}

/// Everything written so far, in one piece. A simulated socket deadlocks if a read of more than
/// 64 KiB is fed by several smaller writes.
async fn read_all(from: &mut impl Stream) -> Option<IoBufs> {
    let mut bytes = from.recv(1).await.ok()?;
    loop {
        // An empty read refills the buffer that `peek` sees.
        from.recv(0).await.ok()?;
        match from.peek(usize::MAX).len() {
            0 => return Some(bytes),
            waiting => bytes.append(from.recv(waiting).await.ok()?.coalesce()),
        }
    }
}

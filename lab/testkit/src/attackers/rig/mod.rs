//! What surrounds the honest guardian inside a cheat.
//!
//! ```text
//! clients ── middleman ── honest guardian ── wiretap ── peers
//!                 └──────── attackers ─────────┘
//!                               └── informant ── peers, as their client
//! ```

mod ballots;
mod cheat;
mod informant;
mod lane;
mod limits;
mod lures;
mod middleman;
mod wiretap;

use std::{convert::Infallible, net::SocketAddr, sync::Arc};

use commonware_macros::select;
use commonware_utils::sync::Mutex;
use harbormint_guardian::{Error, Runtime, Setup, connect, run_on};
use harbormint_protocol::{Attested, Header, Query, Statement};
use harbormint_reserve::{Board, Reserve, TipKeeper};

pub(super) use self::{
    ballots::Rivals,
    cheat::Cheat,
    lane::Smuggler,
    lures::Lures,
    wiretap::{Channel, Letter},
};
use super::{Attack, Switches};

/// Runs a guardian that cheats as `switches` say, until something stops it.
///
/// The honest guardian inside serves at `private`, which no client must know.
pub async fn run<E: Runtime>(
    context: E,
    mut setup: Setup<impl Reserve + TipKeeper + Board>,
    switches: Switches,
    private: SocketAddr,
) -> Result<Infallible, Error> {
    let public = std::mem::replace(&mut setup.listen_clients, private);
    let listener = context.bind(public).await;
    let listener = listener.map_err(|error| Error::Listen(public, error.to_string()))?;

    // It settles the roster, in which the cheat may be a newcomer.
    let channels = connect(&context, &setup).await?;
    let (informants, queries) = informant::queues(&setup.federation);
    let cheat = Cheat::new(context.child("cheat"), &setup, switches, informants)?;
    let attacks = Attack::ALL.into_iter().chain(Attack::STALLING).chain(Attack::SATURATING);
    let attacks = attacks.chain([Attack::WithholdVerdicts]);
    let attackers = attacks.map(|attack| (attack, attack.attacker())).collect();
    let gang = Gang(Arc::new(Mutex::new(Members { cheat, attackers })));

    let (channels, postman) = wiretap::attach(&context, &gang, channels);
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let workers = setup.workers.clone();
    setup.workers = middleman::listing(&context, keys.identity.public(), workers.clone());
    let middleman =
        middleman::run(context.child("middleman"), gang.clone(), keys, listener, private, workers);
    let informants = informant::run(context.child("informant"), gang, federation, queries);
    let rig =
        context.child("rig").spawn(|_| futures::future::join3(postman, middleman, informants));
    select! {
        failure = run_on(context.child("clients"), context, setup, channels) => failure,
        _ = rig => Err(Error::Stopped),
    }
}

/// One way of cheating. It is called only while its attack is on.
#[allow(unused_variables, reason = "by default, an attacker lets everything pass")]
pub(super) trait Attacker: Send {
    /// A client asks `queries`. Whatever is put in `early` is signed and sent back at once.
    fn asked(&mut self, cheat: &mut Cheat, queries: &mut Vec<Query>, early: &mut Vec<Statement>) {}

    /// The guardian answers a client.
    fn answering(&mut self, cheat: &mut Cheat, header: &mut Header, said: &mut Vec<Statement>) {}

    /// The guardian writes to its peers.
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {}

    /// A peer writes to the guardian. Returns whether it gets through.
    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        true
    }

    /// Another guardian has answered one of [`Cheat::ask`]'s queries.
    fn told(&mut self, cheat: &mut Cheat, said: &Attested) {}

    /// One [tick](limits::TICK) has passed.
    fn tick(&mut self, cheat: &mut Cheat) {}
}

/// All attackers, and what they share.
#[derive(Clone)]
struct Gang(Arc<Mutex<Members>>);

struct Members {
    cheat: Cheat,
    attackers: Vec<(Attack, Box<dyn Attacker>)>,
}

impl Gang {
    /// Gives a turn to each attacker that is on.
    fn each(&self, mut turn: impl FnMut(&mut dyn Attacker, &mut Cheat)) {
        let Members { cheat, attackers } = &mut *self.0.lock();
        let orders = cheat.orders();
        for (attack, attacker) in attackers {
            if let Some(&share) = orders.get(attack) {
                cheat.begin_turn(*attack, share);
                turn(attacker.as_mut(), cheat);
            }
        }
    }

    fn with<T>(&self, use_it: impl FnOnce(&mut Cheat) -> T) -> T {
        use_it(&mut self.0.lock().cheat)
    }

    fn is_idle(&self) -> bool {
        self.with(|cheat| cheat.orders().is_empty())
    }
}

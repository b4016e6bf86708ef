//! The ceremony in which the guardians make the mint's keys, with no dealer.
//!
//! Each guardian calls [`hold`] with the same [`Charter`]. Each ends with the same [`Federation`]
//! and its own share of every key. A whole key never exists anywhere, and fewer than t guardians
//! can neither learn nor choose one. They can only throw random keys away, by starting over.
//!
//! Unlike the mint, the ceremony needs all n. It waits for a guardian who is missing, starts over
//! when one restarts, and ends with an error that names one who cheats. It knows nothing of files
//! or the ledger: saving the result is up to the caller.
//!
//! A running mint makes its later keys by [`rotation`].

mod contribution;
mod dkg;
mod error;
mod exchange;
mod limits;
pub mod rotation;
mod terms;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use commonware_p2p::{Receiver, Sender};
use commonware_runtime::{Clock, Handle, Metrics, Network, Quota, Resolver, Spawner};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_protocol::limits::DENOMINATIONS;
use harbormint_protocol::{Charter, Digest, Federation, GuardianKeys, decode, hash};
use harbormint_transport::keys::PeerKey;
use harbormint_transport::peers;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use tracing::warn;

use dkg::Party;
use error::Cheat;
pub use error::{Error, Offence};
use exchange::{Exchange, Message, Stop};

/// One guardian's part in a ceremony.
#[derive(Clone, Debug)]
pub struct Config {
    /// What all have agreed on. The others are reached at its peer addresses.
    pub charter: Charter,
    /// This guardian's identity key, which the charter must list.
    pub identity: SigningKey,
    /// Where to listen for the others.
    pub listen: SocketAddr,
}

/// Stores a result durably, in place of any earlier one. Nobody has finished with that one, since
/// all n have taken part again.
pub trait Save: FnMut(&Federation, &GuardianKeys) -> io::Result<()> {}

impl<F: FnMut(&Federation, &GuardianKeys) -> io::Result<()>> Save for F {}

/// Holds the ceremony, waiting for the other guardians for as long as it takes.
///
/// It returns once all n have signed the same federation file. A guardian signs only what it has
/// been able to `save`. So if any guardian returns, every honest one has its keys, even one that
/// crashed or was cut off at the last moment.
pub async fn hold<E>(
    context: E,
    config: Config,
    save: impl Save,
) -> Result<(Federation, GuardianKeys), Error>
where
    E: Spawner + Clock + CryptoRng + Network + Resolver + Metrics,
{
    config.charter.check()?;
    let (sender, receiver, network) = connect(context.child("network"), &config)?;
    let result = run(context.child("rounds"), &config, sender, receiver, save).await;
    network.abort();
    // The listener closes a moment later, and the caller may want its port for the guardian.
    let deadline = context.current() + limits::PORT_RELEASE_TIMEOUT;
    while context.bind(config.listen).await.is_err() && context.current() < deadline {
        context.sleep(limits::TICK_INTERVAL).await;
    }
    result
}

fn connect<E>(
    context: E,
    config: &Config,
) -> Result<(peers::Sender<E>, peers::Receiver, Handle<()>), Error>
where
    E: Spawner + Clock + CryptoRng + Network + Resolver + Metrics,
{
    let guardians = config.charter.guardians.iter();
    let settings = peers::Config {
        // Without the charter in it, so that guardians whose charters differ can tell each other.
        namespace: b"ceremony/1".to_vec(),
        identity: config.identity.clone(),
        listen: config.listen,
        roster: guardians.map(|g| (g.identity, g.peer_address.clone())).collect(),
        message_bytes_max: limits::FRAME_BYTES_MAX,
    };
    let (mut network, _) = peers::network(context, settings)?;
    let (sender, receiver) = network.register(0, Quota::per_second(limits::FRAMES_PER_S_MAX));
    Ok((sender, receiver, network.start()))
}

async fn run<E, S, R>(
    context: E,
    config: &Config,
    sender: S,
    receiver: R,
    mut save: impl Save,
) -> Result<(Federation, GuardianKeys), Error>
where
    E: Spawner + Clock + CryptoRng,
    S: Sender<PublicKey = PeerKey>,
    R: Receiver<PublicKey = PeerKey>,
{
    let mut rng = ChaCha20Rng::from_rng(&mut context.child("rng"));
    let mut exchange = Exchange::new(context, config, sender, receiver)?;
    let mut has_saved = false;
    loop {
        if has_saved {
            warn!("keys were saved before this: if any guardian has finished, stop and keep those");
        }
        let mut save = |federation: &Federation, keys: &GuardianKeys| {
            has_saved = true;
            save(federation, keys)
        };
        match attempt(&mut exchange, config, ChaCha20Rng::from_rng(&mut rng), &mut save).await {
            Ok(result) => return Ok(result),
            Err(Stop::StartOver) => {}
            Err(Stop::Failed(error)) => return Err(error),
            Err(Stop::Cheated(cheat)) => return Err(exchange.accuse(cheat).await),
        }
    }
}

/// The ceremony from start to end, if nobody restarts.
async fn attempt<E, S, R>(
    exchange: &mut Exchange<E, S, R>,
    config: &Config,
    rng: ChaCha20Rng,
    save: &mut impl Save,
) -> Result<(Federation, GuardianKeys), Stop>
where
    E: Spawner + Clock + CryptoRng,
    S: Sender<PublicKey = PeerKey>,
    R: Receiver<PublicKey = PeerKey>,
{
    let attempt = exchange.gather().await?;
    let party = Party::new(config, attempt, DENOMINATIONS, rng);

    let (party, hashes) = exchange.compute(|| Ok(party.commit())).await?;
    let hashes = exchange.round("hashes of dealings", hashes).await?;
    let (party, dealings) = party.deal(&hashes)?;
    let dealings = exchange.round("dealings", dealings).await?;
    let (party, acks) = exchange.compute(move || party.acknowledge(&dealings)).await?;
    let acks = exchange.round("acknowledgements", acks).await?;
    let (party, logs) = exchange.compute(move || party.publish(&acks)).await?;
    let logs = exchange.round("logs", logs).await?;
    let charter = config.charter.clone();
    let (federation, shares) = exchange
        .compute(move || {
            let (keyset, shares) = party.finish(&logs)?;
            let federation = Federation::new(charter, vec![keyset]);
            Ok((federation.expect("the charter and every key have been checked"), shares))
        })
        .await?;

    let shares = BTreeMap::from([(federation.active_keyset().id(), shares)]);
    let keys = GuardianKeys { identity: config.identity.clone(), shares };
    assert!(keys.owner(&federation).is_some(), "our shares must match their public keys");
    save(&federation, &keys).map_err(|error| Stop::Failed(Error::Unsaved(error)))?;

    let result = hash("harbormint/1/ceremony-result", &(attempt, federation.fingerprint()));
    let signature = Message::new(config.identity.sign(&result.0).0.to_vec());
    let signatures = exchange.round("signatures", vec![signature; federation.n()]).await?;
    check_signatures(&federation, result, &signatures)?;
    exchange.leave().await?;
    Ok((federation, keys))
}

/// Honest guardians who get this far have the same result, so whoever signs another is at fault.
fn check_signatures(
    federation: &Federation,
    result: Digest,
    signatures: &[Message],
) -> Result<(), Cheat> {
    for (culprit, (guardian, bytes)) in
        federation.charter().guardians.iter().zip(signatures).enumerate()
    {
        let signature = decode::<Signature>(bytes);
        if !signature.is_ok_and(|signature| guardian.identity.verify(&result.0, &signature)) {
            return Err(Cheat { culprit, offence: Offence::OtherResult });
        }
    }
    Ok(())
}

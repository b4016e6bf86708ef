//! A client's encrypted stream to one guardian.
//!
//! The guardian proves its identity key. A wallet uses a new key for each session, so the
//! handshake says nothing about who it is. A gateway may use one that operators have listed.
//!
//! A session sends no pings. The real network closes one that has been silent for a minute.

use bytes::Bytes;
use commonware_cryptography::ChaCha20Poly1305;
use commonware_runtime::{Clock, IoBufs, Network, Resolver, Sink, SinkOf, Stream, StreamOf};
use commonware_stream::{Upgrader, cups, sake, utils::codec::Error as FrameError};
use harbormint_crypto::ed25519::{PublicKey, SigningKey};
use harbormint_runtime::{Link, Trust};
use rand_core::CryptoRng;

use crate::handshake::{before, handshake};
use crate::limits::{DIAL_TIMEOUT, HANDSHAKE_TIMEOUT};
use crate::race::race;
use crate::version::{self, Greeted, Verdict};
use crate::{Error, address, keys};

/// Opens a session with the guardian at `address` (`host:port`), who must hold the key `guardian`.
///
/// Both sides must give the same `namespace`. `message_bytes_max` applies in both directions.
pub async fn dial<E: Clock + CryptoRng + Network + Resolver>(
    mut context: E,
    namespace: &[u8],
    address: &str,
    guardian: PublicKey,
    message_bytes_max: u32,
) -> Result<(Sender<SinkOf<E>>, Receiver<StreamOf<E>>), Error> {
    let anonymous = SigningKey::random(&mut context);
    dial_as(context, namespace, &anonymous, address, guardian, message_bytes_max).await
}

/// [`dial`], for a client that wants the guardian to know it by `identity`.
pub async fn dial_as<E: Clock + CryptoRng + Network + Resolver>(
    context: E,
    namespace: &[u8],
    identity: &SigningKey,
    address: &str,
    guardian: PublicKey,
    message_bytes_max: u32,
) -> Result<(Sender<SinkOf<E>>, Receiver<StreamOf<E>>), Error> {
    let address = address::parse(address)?;
    let guardian = keys::to_peer(&guardian)?;
    before(context.sleep(DIAL_TIMEOUT), async {
        let connection = race(&context, address.resolve(&context).await?).await?;
        let link = Link::of(&connection.0);
        let session =
            open(context, namespace, identity, guardian, connection, message_bytes_max).await?;
        link.inspect(|link| _ = link.allow_quic(Trust::Known));
        Ok::<_, Error>(session)
    })
    .await
}

/// The handshake of [`dial`], on a connection that the caller has made. It has no deadline.
pub async fn open<O: Sink, I: Stream>(
    context: impl Clock + CryptoRng,
    namespace: &[u8],
    identity: &SigningKey,
    guardian: keys::PeerKey,
    (mut sink, stream): (O, I),
    message_bytes_max: u32,
) -> Result<(Sender<O>, Receiver<I>), Error> {
    let (stream, verdict) = version::greet(&mut sink, stream, version::VERSION).await;
    let (sender, receiver) = handshake(identity)
        .dial(context, &scoped(namespace), message_bytes_max, guardian.clone(), stream, sink)
        .await
        .map_err(|error| explain(error, &verdict))?;
    Ok((Sender(sender), Receiver(receiver, keys::from_peer(&guardian))))
}

/// Answers a client's [`dial`] on a connection that a listener has just accepted.
///
/// A slow client can make this wait for 40 s, so give each connection a task of its own.
pub async fn accept<O: Sink, I: Stream>(
    context: impl Clock + CryptoRng,
    namespace: &[u8],
    identity: &SigningKey,
    sink: O,
    stream: I,
    message_bytes_max: u32,
) -> Result<(Sender<O>, Receiver<I>), Error> {
    let call = Call::hear(&context, sink, stream).await?;
    call.accept(context, namespace, identity, message_bytes_max).await
}

/// A connection on which a client has greeted. This is [`accept`] in two steps.
pub struct Call<O, I>(O, Greeted<I>);

impl<O: Sink, I: Stream> Call<O, I> {
    /// Waits for the greeting, which an honest client sends right behind its call.
    pub async fn hear(clock: &impl Clock, mut sink: O, stream: I) -> Result<Self, Error> {
        before(clock.sleep(HANDSHAKE_TIMEOUT), async {
            let (mut stream, verdict) = version::greet(&mut sink, stream, version::VERSION).await;
            let greeting = stream.check().await;
            greeting.map_err(|error| explain(FrameError::RecvFailed(error).into(), &verdict))?;
            Ok::<_, Error>(Self(sink, stream))
        })
        .await
    }

    /// The handshake.
    pub async fn accept(
        self,
        context: impl Clock + CryptoRng,
        namespace: &[u8],
        identity: &SigningKey,
        message_bytes_max: u32,
    ) -> Result<(Sender<O>, Receiver<I>), Error> {
        let (Self(sink, stream), deadline) = (self, context.sleep(HANDSHAKE_TIMEOUT));
        let (namespace, anyone) = (scoped(namespace), |_| async { true });
        let answer = handshake(identity).listen(
            context,
            &namespace,
            message_bytes_max,
            anyone,
            stream,
            sink,
        );
        let (client, sender, receiver) = before(deadline, answer).await?;
        Ok((Sender(sender), Receiver(receiver, keys::from_peer(&client))))
    }
}

/// The sending half. After an error or a cancelled call, drop the session.
pub struct Sender<O>(cups::Sender<ChaCha20Poly1305, O>);

impl<O: Sink> Sender<O> {
    /// Sends one message, waiting while the other side is not reading.
    pub async fn send(&mut self, message: impl Into<IoBufs>) -> Result<(), Error> {
        Ok(self.0.send(message).await?)
    }

    /// Sends several messages in one write.
    pub async fn send_many(
        &mut self,
        messages: impl IntoIterator<Item: Into<IoBufs>>,
    ) -> Result<(), Error> {
        Ok(self.0.send_many(messages).await?)
    }
}

/// The receiving half. After an error or a cancelled call, drop the session.
pub struct Receiver<I>(cups::Receiver<ChaCha20Poly1305, Greeted<I>>, PublicKey);

impl<I: Stream> Receiver<I> {
    /// The key that the other side has proved.
    pub fn peer(&self) -> PublicKey {
        self.1
    }

    /// The next whole message. One over the limit is refused before any of it is read.
    ///
    /// This must not be raced in a `select!` loop: a cancelled call loses its place in the stream.
    pub async fn recv(&mut self) -> Result<Bytes, Error> {
        Ok(self.0.recv().await?.coalesce().into())
    }
}

/// Keeps a handshake with a client apart from one between peers.
fn scoped(namespace: &[u8]) -> Vec<u8> {
    version::bind(&[b"harbormint session ", namespace].concat(), version::VERSION)
}

fn explain(error: sake::Error, verdict: &Verdict) -> Error {
    verdict.get().map_or(error.into(), |mismatch| Error::Version(*mismatch))
}

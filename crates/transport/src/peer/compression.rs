//! Compresses a connection's small messages against those before them, with LZ4.
//!
//! Guardians repeat themselves: a report differs from the last in a tip or two, and a proposal and
//! its votes name what the reports have named. A connection loses and reorders nothing, so both
//! ends hold the same history, and no user of a channel needs to know.
//!
//! A message's length then tells something of its content. So this is only for what is no secret.

use commonware_runtime::{IoBuf, IoBufs};
use lz4_flex::block::{
    compress_into_with_dict, decompress_into_with_dict, get_maximum_output_size,
};

/// Begins a compressed message. None of commonware's begins so.
const MARK: u8 = 0xff;
/// It holds a report and a proposal of 31 guardians. Each message costs a pass over it.
const HISTORY_BYTES: usize = 4 << 10;
/// The lengths of the messages that are compressed. A ping must stay as it is.
const MESSAGE_BYTES: std::ops::RangeInclusive<usize> = 16..=HISTORY_BYTES;

/// The last messages in one direction of a connection.
#[derive(Default)]
pub struct History(Vec<u8>);

impl History {
    /// What to send for `message`.
    pub fn compress(&mut self, message: IoBufs) -> IoBufs {
        if !MESSAGE_BYTES.contains(&message.len()) {
            return message;
        }
        let message = message.coalesce();
        let mut sent = vec![MARK; 1 + get_maximum_output_size(message.len())];
        let len = compress_into_with_dict(message.as_ref(), &mut sent[1..], &self.0);
        sent.truncate(1 + len.expect("it has room for the worst case"));
        self.add(message.as_ref());
        sent.into()
    }

    /// The message for which `received` was sent, unless it is malformed or too long.
    pub fn expand(&mut self, received: IoBufs) -> Option<IoBufs> {
        if bytes::Buf::chunk(&received).first() != Some(&MARK) {
            return Some(received);
        }
        let (received, mut message) = (received.coalesce(), [0; *MESSAGE_BYTES.end()]);
        let len = decompress_into_with_dict(&received.as_ref()[1..], &mut message, &self.0).ok()?;
        self.add(&message[..len]);
        Some(IoBuf::copy_from_slice(&message[..len]).into())
    }

    fn add(&mut self, message: &[u8]) {
        self.0.drain(..(self.0.len() + message.len()).saturating_sub(HISTORY_BYTES));
        self.0.extend_from_slice(message);
    }
}

/// A sender that compresses, if it has a history.
pub struct Compressing<S>(pub(super) S, pub(super) Option<History>);

impl<S: commonware_stream::Sender> commonware_stream::Sender for Compressing<S> {
    type Error = S::Error;

    async fn send(&mut self, message: impl Into<IoBufs> + Send) -> Result<(), S::Error> {
        self.send_many([message.into()]).await
    }

    async fn send_many<I>(&mut self, messages: I) -> Result<(), S::Error>
    where
        I: IntoIterator + Send,
        I::Item: Into<IoBufs> + Send,
        I::IntoIter: Send,
    {
        let Self(sender, history) = self;
        let compress = |message: I::Item| match history {
            Some(history) => history.compress(message.into()),
            None => message.into(),
        };
        sender.send_many(Vec::from_iter(messages.into_iter().map(compress))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(seed: u8, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes[1..]);
        bytes
    }

    /// Returns how many bytes each message took.
    fn carry<const N: usize>(messages: [&[u8]; N]) -> [usize; N] {
        let (mut sender, mut receiver) = (History::default(), History::default());
        messages.map(|message| {
            let sent = sender.compress(message.to_vec().into());
            assert_eq!(receiver.expand(sent.clone()).unwrap().coalesce().as_ref(), message);
            sent.len()
        })
    }

    #[test]
    fn a_message_takes_little_more_than_what_is_new_in_it() {
        let (report, proposal, large) = (noise(1, 1_700), noise(2, 1_600), noise(3, 5_000));
        let next = [&report[..800], &noise(4, 48), &report[848..]].concat();
        let [.., ping, large, next] = carry([&report, &proposal, &[1], &large, &next]);
        assert!((ping, large) == (1, 5_000) && next < 100, "{next}");
    }

    #[test]
    fn messages_of_any_length_arrive_whole() {
        carry(
            [1, 15, 16, 17, 4_096, 4_095, 16, 4_097, 4_096]
                .map(|it| noise(1, it))
                .each_ref()
                .map(|it| &it[..]),
        );
    }

    #[test]
    fn no_message_expands_beyond_the_limit() {
        let bomb = [&[MARK][..], &lz4_flex::block::compress(&[0; HISTORY_BYTES + 1])].concat();
        assert!(History::default().expand(bomb.into()).is_none());
    }

    #[test]
    fn a_damaged_message_is_refused_or_bounded() {
        let earlier = || History(noise(1, 100));
        let sound = earlier().compress(noise(1, 120).into()).coalesce();
        for (place, byte) in (1..sound.len()).flat_map(|at| (0..=u8::MAX).map(move |it| (at, it))) {
            let mut damaged = sound.as_ref().to_vec();
            damaged[place] = byte;
            for bytes in [damaged[..=place].to_vec(), damaged] {
                assert!(earlier().expand(bytes.into()).is_none_or(|it| it.len() <= HISTORY_BYTES));
            }
        }
    }
}

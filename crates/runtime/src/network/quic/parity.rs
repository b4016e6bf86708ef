//! A parity datagram after each few of QUIC's, so that one lost packet costs no round trip.
//!
//! Each end adds up, by XOR, the datagrams since the last parity. If the receiver has had one fewer
//! than the parity counts, the difference of the two sums is the missing one. So nothing is stored
//! or numbered, and QUIC's datagrams stay as they are. Where a parity is lost or overtaken, the
//! result may be garbage. QUIC drops that as it does a forgery, and sends the packet again.
//!
//! A parity's header takes the place of the connection id, which the receiver knows. So it is no
//! longer than its longest datagram, and fits every path that they fit. See journal/parity.md.
//!
//! ```text
//! datagram:  flags | connection id (8)                                    | rest
//! parity:    0     | count | sum of lengths (2) | sum of flags | zeros (4) | sum of rests
//! ```

/// The flags and the connection id of a short header: RFC 9000, section 17.3.
const HEADER_BYTES: usize = 1 + 8;
/// No packet of QUIC's begins so, since neither end lets the other clear the fixed bit.
const MARK: u8 = 0;
/// A group ends once it has this many datagrams. The kernel takes up to ten at once, which stay together.
const GROUP_DATAGRAMS: u8 = 12;
/// A shorter datagram is most likely a bare acknowledgement, which the next one repeats.
const DATA_BYTES_MIN: usize = 64;
/// A datagram that could have carried this much more ends a burst, so no timer is needed.
const SLACK_BYTES: usize = 16;

#[derive(Debug, Default)]
pub struct Encoder {
    group: Sum,
    parity: Vec<u8>,
}

#[derive(Debug, Default)]
pub struct Decoder {
    group: Sum,
    /// That of the last datagram.
    header: [u8; HEADER_BYTES],
}

#[derive(Debug, Default)]
struct Sum {
    count: u8,
    lengths: u16,
    bytes: Vec<u8>,
}

pub fn is_parity(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARK)
}

/// The handshake's datagrams have long headers, and belong to no group.
fn is_covered(datagram: &[u8]) -> bool {
    datagram.len() > HEADER_BYTES && datagram[0] & 0xc0 == 0x40
}

impl Encoder {
    /// Takes `datagrams` that have just been sent, and returns a parity if one is to follow them.
    pub fn sent<'a>(
        &mut self,
        datagrams: impl Iterator<Item = &'a [u8]>,
        mtu: usize,
    ) -> Option<&[u8]> {
        let mut last_bytes = mtu;
        for datagram in datagrams.filter(|it| is_covered(it)) {
            self.group.add(datagram);
            last_bytes = datagram.len();
        }
        let Sum { count, lengths, ref mut bytes } = self.group;
        let ends_burst = last_bytes + SLACK_BYTES < mtu && bytes.len() >= DATA_BYTES_MIN;
        if count < GROUP_DATAGRAMS && !ends_burst {
            return None;
        }
        let ([low, high], flags) = (lengths.to_le_bytes(), bytes[0]);
        bytes[..HEADER_BYTES].copy_from_slice(&[MARK, count, low, high, flags, 0, 0, 0, 0]);
        std::mem::swap(bytes, &mut self.parity);
        self.group.clear();
        Some(&self.parity)
    }
}

impl Decoder {
    /// Takes each datagram that comes. For a parity, returns the datagram that was lost before it.
    pub fn received(&mut self, datagram: &[u8]) -> Option<Vec<u8>> {
        if is_parity(datagram) {
            let lost = self.rebuild(datagram);
            self.group.clear();
            return lost;
        }
        if is_covered(datagram) {
            self.group.add(datagram);
            self.header.copy_from_slice(&datagram[..HEADER_BYTES]);
        }
        None
    }

    /// What it returns is no longer than `parity`, so a false one costs no more than its bytes.
    fn rebuild(&self, parity: &[u8]) -> Option<Vec<u8>> {
        let &[_, count, low, high, flags] = parity.first_chunk()?;
        (count.checked_sub(self.group.count)? == 1).then_some(())?;
        let length = usize::from(u16::from_le_bytes([low, high]) ^ self.group.lengths);
        let mut lost = parity.get(..length).filter(|it| it.len() > HEADER_BYTES)?.to_vec();
        lost[0] = flags;
        xor(&mut lost, &self.group.bytes);
        lost[1..HEADER_BYTES].copy_from_slice(&self.header[1..]);
        Some(lost)
    }
}

impl Sum {
    fn add(&mut self, datagram: &[u8]) {
        self.count = self.count.saturating_add(1);
        self.lengths ^= datagram.len() as u16;
        self.bytes.resize(self.bytes.len().max(datagram.len()), 0);
        xor(&mut self.bytes, datagram);
    }

    fn clear(&mut self) {
        (self.count, self.lengths) = (0, 0);
        self.bytes.clear();
    }
}

fn xor(sum: &mut [u8], other: &[u8]) {
    sum.iter_mut().zip(other).for_each(|(a, b)| *a ^= b);
}

#[cfg(test)]
mod tests {
    use super::*;

    const MTU: usize = 1_452;

    fn datagram(number: usize, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
        bytes[0] = bytes[0] & 0x3f | 0x40;
        bytes[1..HEADER_BYTES].fill(7);
        bytes
    }

    /// All that goes on the wire for datagrams of these lengths.
    pub(super) fn encode(lengths: &[usize]) -> Vec<Vec<u8>> {
        let (mut encoder, mut wire) = (Encoder::default(), Vec::new());
        for (number, &length) in lengths.iter().enumerate() {
            let datagram = datagram(number, length);
            let parity = encoder.sent([&datagram[..]].into_iter(), MTU).map(<[u8]>::to_vec);
            wire.extend([datagram].into_iter().chain(parity));
        }
        wire
    }

    fn rebuilt_without(wire: &[Vec<u8>], lost: &[usize]) -> Vec<Vec<u8>> {
        let mut decoder = Decoder::default();
        let arrived = wire.iter().enumerate().filter(|(place, _)| !lost.contains(place));
        arrived.filter_map(|(_, it)| decoder.received(it)).collect()
    }

    #[test]
    fn any_one_datagram_is_rebuilt_and_no_parity_exceeds_the_mtu() {
        let wire = encode(&[&[MTU; 30][..], &[700, 40, 41, 200, 100, MTU, 30]].concat());
        assert!(wire.iter().all(|it| it.len() <= MTU));
        assert_eq!(wire.iter().filter(|it| is_parity(it)).count(), 6);
        assert!(rebuilt_without(&wire, &[]).is_empty());
        for (place, lost) in wire.iter().enumerate().filter(|(_, it)| !is_parity(it)) {
            assert_eq!(rebuilt_without(&wire, &[place]), std::slice::from_ref(lost), "{place}");
        }
    }

    #[test]
    fn two_losses_or_a_lost_parity_spoil_no_group_beyond_the_next() {
        let wire = encode(&[MTU, MTU, 500].repeat(3));
        for lost in [&[0, 1, 9][..], &[3, 9], &[3, 4, 9]] {
            assert_eq!(rebuilt_without(&wire, lost), [wire[9].clone()], "{lost:?}");
        }
    }

    #[test]
    fn acknowledgements_alone_get_a_parity_only_after_a_whole_group() {
        assert_eq!(encode(&[45; GROUP_DATAGRAMS as usize * 2]).len(), 26);
    }

    #[test]
    fn a_false_parity_yields_no_more_bytes_than_it_has() {
        let mut decoder = Decoder::default();
        for (length, claimed) in (0..40).flat_map(|it| (0..60).chain([!0]).map(move |to| (it, to)))
        {
            let [low, high] = u16::to_le_bytes(claimed);
            let parity = &[&[MARK, 1, low, high][..], &[0xff; 40]].concat()[..length];
            assert!(decoder.received(parity).is_none_or(|it| it.len() <= length));
        }
    }
}

#[cfg(test)]
mod fuzz {
    use harbormint_fuzz::Target;

    use super::*;

    /// An input is what arrives at one socket, with a byte of length before each datagram.
    #[test]
    fn parity_packets() {
        let seeds = [&[200, 90][..], &[70; 14], &[255, 10, 64]].map(|lengths| {
            let wire = tests::encode(lengths).into_iter().skip(1);
            Vec::from_iter(wire.flat_map(|it| [vec![it.len() as u8], it]).flatten())
        });
        let receive = |mut wire: &[u8]| {
            let (mut decoder, mut rebuilt) = (Decoder::default(), Vec::new());
            while let Some((&length, rest)) = wire.split_first() {
                let datagram;
                (datagram, wire) = rest.split_at(rest.len().min(length.into()));
                rebuilt.extend(decoder.received(datagram).map(|it| (it.len(), datagram.len())));
            }
            (!rebuilt.is_empty()).then_some(rebuilt)
        };
        Target::new("parity packets", seeds).run(receive, |rebuilt| {
            assert!(rebuilt.iter().all(|(lost, parity)| lost <= parity));
        });
    }
}

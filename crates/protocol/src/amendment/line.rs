//! Text in an amendment. Every wallet shows it, so it can hold nothing that steers a terminal.

use std::{fmt, io, ops::Deref, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::LINE_BYTES_MAX;

/// One line of text, of bounded length and without control characters.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Line(String);

/// Why some text is no [`Line`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected one line of 1 to {LINE_BYTES_MAX} bytes, without tabs or other control characters"
)]
pub struct BadLine;

impl FromStr for Line {
    type Err = BadLine;

    fn from_str(text: &str) -> Result<Self, BadLine> {
        let is_line =
            (1..=LINE_BYTES_MAX).contains(&text.len()) && !text.chars().any(char::is_control);
        is_line.then(|| Self(text.into())).ok_or(BadLine)
    }
}

impl BorshDeserialize for Line {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // For a `String`, Borsh would set aside up to 1 MiB on the word of its length.
        let bytes = Vec::<[u8; 1]>::deserialize_reader(reader)?.into_flattened();
        let line = str::from_utf8(&bytes).ok().and_then(|text| text.parse().ok());
        line.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, BadLine))
    }
}

impl Deref for Line {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

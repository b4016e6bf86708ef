//! Fixed-size bytes with a name. Only the macro is meant for other crates.

pub use {borsh, hex, serde};

/// Defines a newtype over `[u8; N]` that is raw bytes in borsh, and hex to people and serde.
///
/// ```
/// harbormint_crypto::byte_array! {
///     /// A short id.
///     pub struct Id([u8; 2]);
/// }
/// assert_eq!(Id([0xbe, 0xef]).to_string(), "beef");
/// assert_eq!("beef".parse(), Ok(Id([0xbe, 0xef])));
/// assert!("beefed".parse::<Id>().is_err());
/// ```
#[macro_export]
macro_rules! byte_array {
    ($(#[$attribute:meta])* $visibility:vis struct $name:ident([u8; $len:expr]);) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        $visibility struct $name(pub [u8; $len]);

        const _: () = {
            use ::std::{fmt, io, result::Result, str::FromStr};
            use $crate::byte_array::{borsh, hex, serde};

            impl fmt::Display for $name {
                fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                    f.pad(&hex::encode(self.0))
                }
            }

            impl fmt::Debug for $name {
                fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                    fmt::Display::fmt(self, f)
                }
            }

            impl FromStr for $name {
                type Err = hex::FromHexError;

                fn from_str(text: &str) -> Result<Self, Self::Err> {
                    let mut bytes = [0; $len];
                    hex::decode_to_slice(text, &mut bytes)?;
                    Ok(Self(bytes))
                }
            }

            impl borsh::BorshSerialize for $name {
                fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                    writer.write_all(&self.0)
                }
            }

            impl borsh::BorshDeserialize for $name {
                fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                    borsh::BorshDeserialize::deserialize_reader(reader).map(Self)
                }
            }

            impl serde::Serialize for $name {
                fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                    to.collect_str(self)
                }
            }

            impl<'de> serde::Deserialize<'de> for $name {
                fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                    let text: String = serde::Deserialize::deserialize(from)?;
                    text.parse().map_err(serde::de::Error::custom)
                }
            }
        };
    };
}

//! The hashes by which a request and its parts are known, computed for many requests at once.

use std::io;

use borsh::BorshSerialize;

use crate::{
    Digest, FederationId, Inputs, LedgerKey, Request, RequestId, Serial, Tag, encoding::hash_each,
};

pub(crate) const REQUEST_DOMAIN: &str = "harbormint/1/request";
pub(crate) const DEPOSIT_DOMAIN: &str = "harbormint/1/inputs/deposit";

/// Every hash of one request that the ledger needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Names {
    /// See [`Request::id`].
    pub id: RequestId,
    /// See [`Inputs::digest`].
    pub inputs_digest: Digest,
    /// See [`Inputs::ledger_keys`].
    pub input_keys: Vec<LedgerKey>,
    /// See [`Tag::ledger_key`].
    pub tag_key: LedgerKey,
    /// That of [`Inputs::second_tag`].
    pub second_tag_key: Option<LedgerKey>,
}

/// Inputs, encoded without the signatures that show them to be genuine.
pub(crate) struct Unsigned<'a>(&'a Inputs);

impl Names {
    /// Those of each of `requests`.
    pub fn of_all(federation: FederationId, requests: &[&Request]) -> Vec<Self> {
        let digests = hash_each(requests.iter().map(|it| it.inputs.preimage()));
        let ids = requests.iter().zip(&digests);
        let ids =
            hash_each(ids.map(|(it, digest)| (REQUEST_DOMAIN, (&federation, digest, &it.terms))));
        let keys = hash_each(requests.iter().flat_map(|it| {
            let serials = it.inputs.notes().iter().map(|note| (Serial::DOMAIN, &note.serial.0));
            [(Tag::DOMAIN, &it.terms.tag.0)].into_iter().chain(serials)
        }));
        let mut keys = keys.iter().map(Digest::prefix);
        let names = |((request, inputs_digest), id): ((&&Request, _), Digest)| Self {
            id: RequestId(id.0),
            inputs_digest,
            tag_key: keys.next().expect("each request has a tag"),
            second_tag_key: request.inputs.second_tag().map(|tag| tag.ledger_key()),
            input_keys: match request.inputs.notes() {
                [] => request.inputs.ledger_keys(),
                notes => keys.by_ref().take(notes.len()).collect(),
            },
        };
        requests.iter().zip(digests).zip(ids).map(names).collect()
    }
}

impl Inputs {
    /// The domain and the value of its [digest](Self::digest).
    pub(crate) fn preimage(&self) -> (&'static str, Unsigned<'_>) {
        let domain = match self {
            Self::Notes(_) => "harbormint/1/inputs/notes",
            Self::Salted(..) => "harbormint/1/inputs/salted",
            Self::Restoring(..) => "harbormint/1/inputs/restoring",
            Self::WithMemo(..) => "harbormint/1/inputs/memo",
            Self::WithSecondTag(..) => "harbormint/1/inputs/second-tag",
            Self::Deposit(_) => DEPOSIT_DOMAIN,
        };
        (domain, Unsigned(self))
    }
}

impl BorshSerialize for Unsigned<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Inputs::Deposit(deposit) = self.0 {
            return deposit.fact.serialize(writer);
        }
        let notes = self.0.notes();
        u32::try_from(notes.len()).or(Err(io::ErrorKind::InvalidData))?.serialize(writer)?;
        notes
            .iter()
            .try_for_each(|it| (it.keyset, it.denomination, it.serial).serialize(writer))?;
        match self.0 {
            Inputs::Notes(_) | Inputs::Deposit(_) => Ok(()),
            Inputs::Salted(_, salt) => salt.serialize(writer),
            Inputs::Restoring(_, salt, mac) => (salt, mac).serialize(writer),
            Inputs::WithMemo(_, salt, memo) => (salt, memo).serialize(writer),
            Inputs::WithSecondTag(_, salt, memo, tag) => (salt, memo, tag).serialize(writer),
        }
    }
}

use harbormint_protocol::FederationError;

/// Why a ceremony made no keys. Guardians appear by their number and name in the charter.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The charter cannot describe a federation.
    #[error(transparent)]
    Charter(#[from] FederationError),
    /// The charter has a malformed key or address, or does not list this guardian.
    #[error(transparent)]
    Roster(#[from] harbormint_transport::Error),
    /// We saw a guardian break the rules.
    #[error("guardian {culprit} {offence}")]
    Cheated {
        /// Who did it.
        culprit: String,
        /// What it did.
        offence: Offence,
    },
    /// Another guardian says that it did. One of the two is at fault, and we cannot tell which.
    #[error("guardian {accuser} gave up, saying that guardian {accused} {offence}")]
    Abandoned {
        /// Who gave up.
        accuser: String,
        /// Whom it blames.
        accused: String,
        /// For what.
        offence: Offence,
    },
    /// The result could not be stored, so this guardian has not signed it.
    #[error("cannot save the keys: {0}")]
    Unsaved(std::io::Error),
    /// The runtime is shutting down, or the network could not listen.
    #[error("the ceremony's network has stopped")]
    Stopped,
}

/// What a guardian did wrong.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Offence {
    #[error("has a different charter")]
    OtherCharter,
    #[error("sent a malformed message")]
    Malformed,
    #[error("dealt something other than it had committed to")]
    OtherDealing,
    #[error("did not prove that it knows the secret that it dealt")]
    BadProof,
    #[error("dealt a share that does not match its commitment")]
    BadDealing,
    #[error("sent a false acknowledgement")]
    BadAcknowledgement,
    #[error("published a false log")]
    BadLog,
    #[error("published a log that lacks an acknowledgement")]
    Reveal,
    #[error("signed a different federation")]
    OtherResult,
    #[error("restarts again and again")]
    Restarts,
}

/// An offence, and the number of the guardian who committed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Cheat {
    pub culprit: usize,
    pub offence: Offence,
}

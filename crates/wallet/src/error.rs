//! What can go wrong, by number.

use std::{fmt, io, path::PathBuf};

use harbormint_protocol::{Amount, BadAmount, BadTerms, Overflow, Rejection, TextError};
use harbormint_reserve::Refusal;
use harbormint_transport::{address::BadGateway, http::proxy::BadProxy};

use crate::{
    Failure, Kind, Operation, ShopRefusal, Status, WordsError,
    limits::{AMOUNT_MAX, LABEL_BYTES_MAX},
};

/// Why a call did not start its operation. It has paid nobody, and may be repeated.
///
/// Inside a [`Progress`](crate::Progress), it says what holds up an operation that has started.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Text(#[from] TextError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Words(#[from] WordsError),
    #[error(transparent)]
    Gateway(#[from] BadGateway),
    #[error(transparent)]
    Proxy(#[from] BadProxy),
    #[error("the wallet has no way to the mint: {0}")]
    NoRoute(String),
    /// The change, or the transfer between own accounts, that had to come first was refused.
    #[error(transparent)]
    Preparing(Failure),
    #[error("your accounts at the reserve can pay only {0}")]
    AccountsShort(Amount),
    #[error("there is no wallet in {}: give a mint's invite code to `join`, or to `restore`", .0.display())]
    NoWallet(PathBuf),
    #[error("the wallet in {} belongs to another mint: use another folder", .0.display())]
    OtherWallet(PathBuf),
    #[error("another program is using the wallet in {}", .0.display())]
    InUse(PathBuf),
    #[error("the wallet's files cannot be used: {0}")]
    Storage(String),
    #[error("the wallet in {} has other words: use another folder", .0.display())]
    OtherWords(PathBuf),
    #[error("an amount must be from {} to {AMOUNT_MAX}", Amount(1))]
    BadAmount,
    #[error(transparent)]
    UnclearAmount(#[from] BadAmount),
    #[error(transparent)]
    Terms(#[from] BadTerms),
    #[error("the request has expired: ask the payee for a new one")]
    Expired,
    #[error("this request is not paid again: operation {} has paid it, or may yet", .0.number)]
    PaidBefore(Box<Operation>),
    #[error(
        "nothing more is paid: operation {} is the same payment, and its result may never have been shown",
        .0.number
    )]
    Unshown(Box<Operation>),
    #[error(
        "another device has used your 12 words, so the wallet must ask the mint which of its notes are \
         left before it pays. Try again online"
    )]
    Unchecked,
    #[error(
        "another device has used your 12 words with an earlier release, and may have paid this request. \
         Pay it there, or restore this wallet first, which moves all your money here"
    )]
    MayBePaidElsewhere,
    #[error("nothing was paid: {0}")]
    ShopRefused(ShopRefusal),
    #[error("operation {0} has no proof that it paid a request")]
    NoProof(u64),
    #[error("this does not prove that its request was paid")]
    FalseProof,
    #[error("the key {0:?} belongs to another payment")]
    KeyReused(String),
    #[error("this key was closed when its payment failed, so it pays nothing")]
    KeyClosed(crate::Mark),
    #[error("a key or a memo is one line of up to {LABEL_BYTES_MAX} bytes, and a key is not empty")]
    BadLabel,
    #[error("nothing was cashed out: {0}")]
    CashOut(String),
    #[error("the list cannot be used: {0}")]
    BadList(String),
    #[error("the token is taken, but it does not pay the request: {missing} is missing")]
    Underpaid { missing: Amount, asked: Amount },
    #[error("the wallet can spend only {0}")]
    InsufficientFunds(Amount),
    #[error("the wallet has that much, but not the mint's fee of {0} for new notes as well")]
    NoneLeftForFee(Amount),
    #[error("the wallet has that much, but not the fees of {0} or more for merging its many notes")]
    NoneLeftForMerging(Amount),
    #[error("the mint's fee would take all of it: the amount must be more than {0}")]
    BelowFee(Amount),
    #[error("the wallet needs the mint to make change for that. {}", payable(*below, *above))]
    NoChange { below: Option<Amount>, above: Option<Amount> },
    #[error(
        "these files are a copy or a backup, so their money may have been spent since. They pay \
         nobody until `restore` has moved the money here, which takes back the unclaimed tokens that \
         were made since the copy"
    )]
    StaleCopy,
    #[error("{}", harbormint_reserve::Refusal::WindingDown)]
    WindingDown,
    #[error(
        "these files are a copy of the wallet in {}. Use that one, or `restore` this one, which \
         moves the money here and takes back the unclaimed tokens that were made there since",
        .0.display()
    )]
    CopyOf(std::path::PathBuf),
    #[error("the token or address is from another mint")]
    OtherMint,
    #[error(
        "the token is signed with keys that this wallet has not heard of. Go online, or have the payer \
         send you what `harbormint wallet mint-update --after {0}` prints, and receive that first"
    )]
    UnknownKeyset(usize),
    #[error("this wallet has had notes of this token before, and cannot receive them again")]
    SeenBefore,
    /// A payer may show a token twice on purpose, so a repeat is never a success.
    #[error("this token is no new payment: operation {} {}", .0.number, first_outcome(.0))]
    Repeated(Box<Operation>),
    #[error("operation {0} is not a payment that waits to be claimed")]
    NoToken(u64),
    #[error("the token of operation {0} is spent, and its shop is no longer asked for a receipt")]
    ShopGivenUp(u64),
    #[error("the token is locked to someone else")]
    OtherPayee,
    #[error(
        "the token is locked to another address of your words, or to a request that this wallet no \
         longer waits for. Another device may have accepted it, so it must be recovered"
    )]
    OtherAddress,
    #[error("{party} is not answering ({cause})")]
    NoAnswer { party: Party, cause: String },
    #[error("the command was stopped")]
    Stopped,
    #[error(
        "too many payouts are waiting for the reserve, which is slow or down. Payments still work"
    )]
    PayoutsBacklogged,
    #[error("{}. Payments still work", harbormint_client::Error::Paused)]
    Paused,
    #[error(
        "nothing was paid, because the change for it is not made yet: {cause}. Operation {number} \
         will finish the change, but not the payment: try that again later"
    )]
    ChangeUnfinished { number: u64, cause: Box<Error> },
}

/// Whom the wallet talks to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// The guardians, by any route.
    Mint,
    /// The ledger of the backing asset.
    Reserve,
    /// A payee that takes tokens over HTTP.
    Shop,
}

impl Error {
    /// The number by which documents and other programs know it.
    pub fn code(&self) -> u16 {
        match self {
            Self::Text(error) => error.code(),
            Self::Rejected(rejection) => rejection.code(),
            Self::Words(WordsError::Several) => 155,
            Self::Preparing(failure) => failure.code(),
            Self::AccountsShort(_) => Failure::Reserve(Refusal::InsufficientFunds).code(),
            Self::NoWallet(_) => 701,
            Self::OtherWallet(_) => 702,
            Self::InUse(_) => 703,
            Self::Storage(_) => 704,
            Self::OtherWords(_) => 705,
            Self::BelowFee(_) => 710,
            Self::BadAmount | Self::UnclearAmount(_) | Self::Terms(BadTerms::Amount) => 711,
            Self::Terms(_) | Self::BadLabel => 733,
            Self::KeyReused(_) | Self::KeyClosed(_) => 738,
            Self::BadList(_) => 737,
            Self::CashOut(_) => 739,
            Self::Expired => 730,
            Self::PaidBefore(_) | Self::Unshown(_) => 731,
            Self::ShopRefused(_) => 732,
            Self::NoProof(_) | Self::FalseProof => 734,
            Self::Underpaid { .. } => 735,
            Self::InsufficientFunds(_) | Self::NoneLeftForFee(_) => 712,
            Self::NoneLeftForMerging(_) => 712,
            Self::NoChange { .. } => 713,
            Self::OtherMint => 714,
            Self::UnknownKeyset(_) => Rejection::UnknownKeyset.code(),
            Self::SeenBefore | Self::Repeated(_) => 715,
            Self::NoToken(_) | Self::ShopGivenUp(_) => 716,
            Self::OtherPayee => 717,
            Self::OtherAddress => 718,
            Self::Words(_) => 719,
            Self::NoAnswer { .. } | Self::Unchecked => 721,
            Self::PayoutsBacklogged => harbormint_client::Error::PAYOUTS_BACKLOGGED,
            Self::Paused => harbormint_client::Error::PAUSED,
            Self::ChangeUnfinished { .. } => 724,
            Self::WindingDown => {
                harbormint_reserve::Error::Refused(harbormint_reserve::Refusal::WindingDown).code()
            }
            Self::Stopped => 725,
            Self::StaleCopy | Self::CopyOf(_) | Self::MayBePaidElsewhere => 727,
            Self::Gateway(_) | Self::Proxy(_) | Self::NoRoute(_) => 728,
        }
    }
}

fn payable(below: Option<Amount>, above: Option<Amount>) -> String {
    let nearest: Vec<_> = below.iter().chain(&above).map(Amount::to_string).collect();
    format!("The nearest that it can pay offline is {}", nearest.join(" or "))
}

fn first_outcome(first: &Operation) -> String {
    match (first.failure(), first.status, first.kind) {
        (Some(failure), ..) => format!("has had it, and failed: {failure}"),
        (None, Status::Unknown, _) => "has had it, and found it taken by another device".into(),
        (None, Status::Pending, Kind::Accept) => "has accepted it already".into(),
        (None, Status::Pending, _) => {
            "has it, and is not final: the payer can still spend it".into()
        }
        (None, ..) => "has received it already".into(),
    }
}

impl From<Overflow> for Error {
    fn from(overflow: Overflow) -> Self {
        Self::Rejected(overflow.into())
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Mint => "the mint",
            Self::Reserve => "the reserve",
            Self::Shop => "the shop",
        })
    }
}

//! What a member is told before a command takes a fee, or does what cannot be undone.

use harbormint_protocol::{Address, Amount, Payee, PaymentRequest};
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{AnyToken, Error, Wallet};

use super::{Action, input, output::tell, requests::describe};

/// Who hears what a command is about to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    /// Is told, and asked.
    Person,
    /// Is told of fees, on standard error.
    Script,
    /// Reads only the JSON at the end.
    Program,
}

/// What a command is about to do.
pub struct Proposal {
    text: String,
    has_fee: bool,
}

impl Audience {
    pub fn new(wants_json: bool, has_agreed: bool) -> Self {
        match (wants_json, !has_agreed && input::is_typed()) {
            (true, _) => Self::Program,
            (false, true) => Self::Person,
            (false, false) => Self::Script,
        }
    }

    /// Fails if a person says no.
    pub async fn agree(self, proposal: Option<Proposal>) -> Result<(), Error> {
        match (self, proposal) {
            (Self::Person, Some(Proposal { text, .. })) => {
                tell(&text);
                return input::confirms().await.then_some(()).ok_or(Error::Stopped);
            }
            (Self::Script, Some(Proposal { text, has_fee: true })) => tell(&text),
            _ => {}
        }
        Ok(())
    }
}

impl Proposal {
    /// `None` for a command that costs nothing, and takes nothing from anyone.
    pub fn of(
        action: &Action,
        amount: Amount,
        wallet: &Wallet,
        proxy: &Proxy,
        pays_as_offline: impl Fn(Amount) -> bool,
    ) -> Result<Option<Self>, Error> {
        let paying = |what: String, amount: Amount, fee: Amount| {
            let spendable = wallet.balance()?.spendable;
            let left = spendable.try_sub(amount).and_then(|rest| rest.try_sub(fee));
            let left = left.or(Err(Error::InsufficientFunds(spendable)))?;
            let text = format!("{what} The mint's fee is {fee}, and you will have {left} left.");
            Ok::<_, Error>(Self { text, has_fee: fee > Amount::ZERO })
        };
        let getting = |amount: Amount, fee: Amount| {
            let net = amount.try_sub(fee).unwrap_or_default();
            let text = format!("The mint's fee is {fee}, so {net} of the {amount} will arrive.");
            Self { text, has_fee: fee > Amount::ZERO }
        };
        let receiving = |token: AnyToken| {
            Ok::<_, Error>(getting(token.amount()?, wallet.quote_receive(&token)?))
        };
        let keyed = action.keyed()?.map(|(_, to)| wallet.quote_once(to, amount)).transpose()?;
        Ok(match *action {
            Action::Redeem { ref to, .. } => {
                let to = to.as_deref().map(str::parse::<Address>).transpose()?;
                let to = to.map_or("a new account of your own".into(), |to| to.to_string());
                let fee = keyed.map_or_else(|| wallet.quote_redeem(amount), Ok)?;
                Some(paying(format!("The reserve will pay {amount} to {to}."), amount, fee)?)
            }
            Action::Transfer { ref to, .. } => {
                let to: Address = to.parse()?;
                let text = format!("The reserve will move {amount} from your accounts to {to}.");
                Some(Self { text, has_fee: false })
            }
            Action::Lock { ref to, .. } => {
                let to: Payee = to.parse()?;
                let what = format!("This locks {amount} to {to}, and cannot be taken back.");
                Some(paying(what, amount, keyed.map_or_else(|| wallet.quote_lock(amount), Ok)?)?)
            }
            Action::Send { offline: false, .. } if keyed.is_some() || !pays_as_offline(amount) => {
                let what = format!("To send {amount}, the wallet first gets new notes.");
                paying(what, amount, keyed.map_or_else(|| wallet.quote_fresh(amount, None), Ok)?)?.if_it_costs()
            }
            Action::Pay { ref request, offline } => {
                let request: PaymentRequest = request.parse()?;
                let terms = request.terms();
                wallet.check_payable(&request, proxy)?;
                wallet.refuse_copy()?;
                let is_free = offline || terms.deliver_to.is_some() && pays_as_offline(terms.amount);
                let fee = if is_free { Amount::ZERO } else { wallet.quote_pay(&request, proxy)? };
                let what = format!("This pays {}.{}", terms.amount, describe(terms));
                Some(paying(what, terms.amount, fee)?)
            }
            Action::Deposit { .. } => {
                getting(amount, wallet.quote_deposit(amount)?).if_it_costs()
            }
            Action::Receive { ref token, .. } | Action::Recover { ref token } => {
                receiving(token.parse()?)?.if_it_costs()
            }
            // If there is no such token, the command says why.
            Action::TakeBack { number } => match wallet.token(number) {
                Ok(token) => Some(receiving(AnyToken::Open(token))?.after(
                    "This makes the token worthless. A payee who has taken it offline loses the money.",
                )),
                Err(_) => None,
            },
            Action::Restore { .. } => Self::restoring(wallet).if_it_costs(),
            _ => None,
        })
    }

    /// One that a script hears too.
    pub fn always_told(text: String) -> Self {
        Self { text, has_fee: true }
    }

    /// For the restore that brings a copy up to date.
    pub fn updating_copy(wallet: &Wallet) -> Self {
        Self::restoring(wallet)
            .after("These files are a copy or a backup, and need a restore first.")
    }

    /// Adds what the reserve charges for a transfer, or for that of a deposit.
    pub fn with_transfer_fee(deposit: Option<Self>, fee: Amount) -> Option<Self> {
        let text = format!("The reserve takes {fee} from each of your accounts that pays.");
        match deposit {
            _ if fee == Amount::ZERO => deposit,
            Some(deposit) => Some(Self { has_fee: true, ..deposit.after(&text) }),
            None => Some(Self { text, has_fee: true }),
        }
    }

    fn restoring(wallet: &Wallet) -> Self {
        let fee = wallet.fee().0;
        let text = format!(
            "A restore moves all your money here from any other device, and takes back the unclaimed \
             tokens that this wallet does not know of. The mint's fee is {fee} for each new note."
        );
        Self { text, has_fee: fee > Amount::ZERO }
    }

    fn after(self, first: &str) -> Self {
        Self { text: format!("{first} {}", self.text), ..self }
    }

    fn if_it_costs(self) -> Option<Self> {
        self.has_fee.then_some(self)
    }
}

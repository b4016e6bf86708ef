//! The commands that bring money from a bank or a counter, and take it back there.

use std::time::Duration;

use harbormint_protocol::{Address, Amount, Unit};
use harbormint_reserve::{BankAccount, Enrolled, HttpReserve};
use harbormint_wallet::{Error, Kind, Label, Network, Route, Wallet};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{
    action::{Action, CashOut},
    consent::Audience,
    output::tell,
    report::{Ending, Report},
    requests::qr_code,
    visit::Visit,
};

type Online = Network<Route, HttpReserve>;

const ARRIVAL_POLL: Duration = Duration::from_secs(2);

/// As often as a shop asks.
const AMENDMENTS_POLL: Duration = Duration::from_secs(30);

/// How to pay in so that `amount` can be deposited, or any amount if that is zero.
pub async fn pay_in(
    wallet: &Wallet,
    network: &Online,
    amount: Amount,
    draws_code: bool,
) -> Result<Report, Error> {
    if wallet.wind_down().is_some() {
        return Err(Error::WindingDown);
    }
    let Enrolled { reference, bank, step, .. } = wallet.enrol(network, None).await?;
    let address = wallet.address();
    let held = network.reserve_balances(&[address]).await?[0];
    let lacking = match amount {
        Amount::ZERO => Amount::ZERO,
        _ => amount.try_add(network.transfer_fee().await?)?.try_sub(held).unwrap_or_default(),
    };
    let sum = Amount(lacking.0.checked_next_multiple_of(step.0).ok_or(Error::BadAmount)?);
    let unit = wallet.federation().charter().unit.as_ref();
    let code = bank.as_ref().zip(unit).and_then(|(to, unit)| epc_code(to, &reference, sum, unit));
    let what = if sum == Amount::ZERO { "any amount".into() } else { sum.to_string() };
    let text = match &bank {
        Some(BankAccount { iban, name }) => format!(
            "Transfer {what} from your bank to:\n  Name       {name}\n  IBAN       {iban}\n  \
             Reference  {reference}"
        ),
        None => format!(
            "Give the reserve's keeper {what}, with your address or your reference:\n  \
             Address    {address}\n  Reference  {reference}"
        ),
    };
    let aside = code.as_deref().filter(|_| draws_code).map(qr_code).unwrap_or_default();
    let json = json!({
        "address": address.to_string(), "reference": reference, "bank": bank,
        "payment_code": code, "to_pay_in": sum, "amount": held,
    });
    Ok(Report { text, aside, json, ..Report::default() }.adding(&match held {
        Amount::ZERO => "Nothing has come yet. The reference is the same every time.".into(),
        _ => format!("{held} has come, and `harbormint wallet deposit all` turns it into notes."),
    }))
}

/// Whether `address` comes to hold enough for a deposit of `amount`, or of anything if that is zero,
/// before it is time to ask for amendments again.
pub async fn is_paid_in_soon(network: &Online, address: Address, amount: Amount) -> bool {
    let has_come = async || {
        let cost = amount.max(Amount(1)).try_add(network.transfer_fee().await?)?;
        Ok::<_, Error>(network.reserve_balances(&[address]).await?[0] >= cost)
    };
    let polls = async {
        // In a day's wait, the network will fail now and then.
        while !has_come().await.unwrap_or(false) {
            sleep(ARRIVAL_POLL).await;
        }
    };
    timeout(AMENDMENTS_POLL, polls).await.is_ok()
}

/// The text of a QR code for a SEPA transfer, by EPC069-12. Those are in euros only.
fn epc_code(to: &BankAccount, reference: &str, amount: Amount, unit: &Unit) -> Option<String> {
    let cents = u128::from(amount.0) * 100 / 10u128.pow(unit.decimals.into());
    let amount = match cents {
        1..=99_999_999_999 => format!("EUR{}.{:02}", cents / 100, cents % 100),
        _ => String::new(),
    };
    let [iban, reference] = [to.iban.as_str(), reference].map(|it| it.replace(' ', ""));
    let code = format!("BCD\n002\n1\nSCT\n\n{}\n{iban}\n{amount}\n\n{reference}", to.name);
    unit.code.eq_ignore_ascii_case("EUR").then_some(code)
}

impl Visit<'_> {
    /// Adds what waits at the counter. The reserve is asked for that address only if another device may have paid it.
    pub async fn with_waiting_cash(&self, mut report: Report, all: bool) -> Result<Report, Error> {
        let (wallet, network) = (&self.wallet, &self.network);
        let is_restored =
            wallet.operation(1)?.is_some_and(|it| matches!(it.kind, Kind::Restore(_)));
        let enrolled = match wallet.enrolled(None)? {
            Some(enrolled) => Ok(enrolled),
            None if all || is_restored => wallet.enrol(network, None).await,
            None => return Ok(report),
        };
        let held = async { network.reserve_balances(&[Address(enrolled?.counter)]).await };
        let line = match held.await {
            Ok(held) if held[0] == Amount::ZERO => return Ok(report),
            Ok(held) => {
                report.json["at_the_counter"] = json!(held[0]);
                format!("Besides that, {} waits for you at the counter.", held[0])
            }
            Err(error) => format!("What waits for you at the counter is not known: {error}."),
        };
        Ok(report.adding(&line))
    }

    /// An earlier release of the reserve may have taken the payee that it now refuses.
    async fn refused_payee(&self, key: &str, why: String) -> Result<Report, Error> {
        let label = Label { key: key.trim().into(), memo: String::new() };
        self.wallet.recall_payments(&self.network, &[&label]).await?;
        if !self.wallet.may_have_paid(&label.key)? {
            return Err(Error::CashOut(why));
        }
        let message = format!(
            "this key has paid before, as `harbormint wallet history` shows, and nothing more is \
             paid. The reserve no longer takes that payee: {why}"
        );
        let error = json!({ "code": Error::CashOut(why).code(), "message": message });
        Ok(Report::of_error(error, Ending::Unfinished, None))
    }

    /// Learns the address that pays out, and pays it as `redeem` or `transfer` would.
    pub async fn cash_out(&mut self, order: &CashOut) -> Result<Report, Error> {
        let typed = order.to.clone().zip(order.name.clone());
        let typed = typed.map(|(iban, name)| BankAccount { iban, name });
        // A key's repeat needs no reserve.
        let earlier = match &order.key {
            Some(key) if self.wallet.may_have_paid(key.trim())? => {
                self.wallet.enrolled(typed.as_ref())?
            }
            _ => None,
        };
        let Enrolled { reference, counter, step, cash_out, .. } = match earlier {
            Some(enrolled) => enrolled,
            None => match (self.wallet.enrol(&self.network, typed.as_ref()).await, &order.key) {
                (Err(Error::CashOut(why)), Some(key)) => return self.refused_payee(key, why).await,
                (enrolled, _) => enrolled?,
            },
        };
        let cash_out = cash_out.filter(|_| typed.is_some());
        if !self.amount.0.is_multiple_of(step.0.max(1)) {
            return Err(Error::CashOut(format!("the amount must be a multiple of {step}")));
        }
        let address = Address(cash_out.as_ref().map_or(counter, |it| it.account));
        let fate = match cash_out.as_ref().map(|it| &it.payee) {
            Some(BankAccount { iban, name }) => {
                format!("The reserve's keeper transfers the money to {name}, {iban}.")
            }
            None => {
                format!("To get the cash, tell a teller {reference}, or give the keeper {address}.")
            }
        };
        let details = json!({
            "address": address.to_string(), "reference": reference,
            "payee": cash_out.map(|it| it.payee),
        });
        let (to, key) = (address.to_string(), order.key.clone());
        let payment = match order.amount.clone() {
            Some(amount) if order.from_account => Action::Transfer { amount, to },
            Some(amount) => Action::Redeem { amount, to: Some(to), key },
            None => {
                if order.bring_back {
                    self.wallet.recall_cash(&self.network).await?;
                }
                let waiting = self.network.reserve_balances(&[address]).await?[0];
                let aside = format!("That address pays out, and {waiting} waits there. {fate}");
                let json = json!({ "cash_out": details, "amount": waiting });
                return Ok(Report { text: to, aside, json, ..Report::default() });
            }
        };
        if self.audience == Audience::Person {
            tell(&fate);
        }
        let mut report = Box::pin(self.act(&payment, None)).await?;
        report.json["cash_out"] = details;
        if report.deed.is_some() {
            report.text = format!("{}\n{fate}", report.text);
        }
        Ok(report)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_code_has_the_standards_lines_whatever_the_decimals() {
        let to = BankAccount { iban: "DE02 1203 0000 0000 2020 51".into(), name: "Mint".into() };
        let code = |amount, code: &str, decimals| {
            epc_code(&to, "RF18 5390", Amount(amount), &Unit { code: code.into(), decimals })
        };
        let lines =
            |sum| format!("BCD\n002\n1\nSCT\n\nMint\nDE02120300000000202051\n{sum}\n\nRF185390");
        assert_eq!(code(120_500, "EUR", 4), Some(lines("EUR12.05")));
        assert_eq!(code(12, "eur", 0), Some(lines("EUR12.00")));
        assert_eq!(code(0, "EUR", 2), Some(lines("")));
        assert_eq!(code(100, "CHF", 2), None);
    }
}

//! The commands that ask for a payment, pay a request, and show the proof.

use std::time::Duration;

use harbormint_protocol::{Amount, PaymentProof, PaymentRequest, PaymentTerms};
use harbormint_wallet::{
    AnyToken, Delivery, Error, Order, Progress, Status, Waiting, Wallet, now_s,
};
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};
use serde_json::{Value, json};

use super::{
    action::Asking,
    report::{self, Ending, Report},
    visit::Visit,
    wording,
};

impl Asking {
    pub fn order(&self, amount: Amount) -> Order {
        let expires = self.expires_in.map(|seconds| now_s().saturating_add(seconds));
        Order { amount, id: self.id.trim().into(), memo: self.memo.trim().into(), expires }
    }
}

/// A new request.
pub fn made(request: &PaymentRequest, asking: &Asking) -> Report {
    let next = match asking.wait {
        true => {
            "This waits for the payer's token. If you stop it, only `recover` takes that token."
        }
        false => "Give the payer's token to `harbormint wallet receive`.",
    };
    let link = asking.wallet_url.as_ref().map(|url| format!("{url}#{request}"));
    let text = link.clone().unwrap_or_else(|| request.to_string());
    let aside = if asking.qr { qr_code(&text) } else { String::new() };
    let json = json!({ "request": request_json(request), "link": link });
    Report { text, aside, json, ..Report::default() }
        .adding(&format!("That asks for {}. {next}", request.terms().amount))
}

/// Black on white, whatever the terminal's own colours are.
pub fn qr_code(text: &str) -> String {
    let code = QrCode::with_error_correction_level(text, EcLevel::L).expect("any link fits one");
    let drawn = code.render::<Dense1x2>().build();
    Vec::from_iter(drawn.lines().map(|line| format!("\x1b[30;107m{line}\x1b[0m"))).join("\n")
}

/// The payee's words are quoted, and apart from the amount.
pub fn describe(terms: &PaymentTerms) -> String {
    let words = [("It is for", &terms.memo), ("The order's id is", &terms.id)].into_iter();
    let words = words.filter(|(_, text)| !text.is_empty());
    let place = terms.origin().map(|origin| format!(" The token goes to {origin}."));
    words.map(|(label, text)| format!(" {label} {text:?}.")).chain(place).collect()
}

pub fn request_json(request: &PaymentRequest) -> Value {
    let PaymentTerms { amount, id, memo, expires, deliver_to, .. } = request.terms();
    json!({
        "text": request.to_string(), "amount": amount, "id": id, "memo": memo,
        "expires": expires, "deliver_to": deliver_to,
    })
}

/// Adds whether a token that is worth `got` pays `request`. If not, the command has failed.
///
/// One that was partly spent, or is not yet reissued, keeps its own error.
pub fn with_standing(mut report: Report, request: &PaymentRequest, got: Amount) -> Report {
    let asked = request.terms().amount;
    let (missing, extra) =
        (asked.try_sub(got).unwrap_or_default(), got.try_sub(asked).unwrap_or_default());
    let standing = match (missing, extra) {
        (Amount::ZERO, Amount::ZERO) => format!("That is the {asked} that you asked for."),
        (Amount::ZERO, _) => format!("That is {extra} more than you asked for."),
        _ => format!("That is NOT enough: {missing} of the {asked} is missing."),
    };
    let standing = standing + &describe(request.terms());
    (report.json["request"], report.json["missing"]) = (request_json(request), json!(missing));
    if report.ending != Ending::Success {
        return Report { deed: Some(standing.clone()), ..report.adding(&standing) };
    }
    report.text = format!("{}\n{standing}", report.text);
    if missing > Amount::ZERO {
        let Report { json, aside, ending, .. } =
            report::error(&Error::Underpaid { missing, asked });
        report.json["error"] = json["error"].clone();
        report = Report { ending, ..report.adding(&aside) };
    }
    report
}

/// For a token that was made for another request than the one that is `shown`, which so stays unpaid.
pub fn for_another(mut report: Report, shown: &PaymentRequest) -> Report {
    let asked = shown.terms().amount;
    report.json["counted_for"] = report.json["request"].take();
    (report.json["request"], report.json["missing"]) = (request_json(shown), json!(asked));
    let unpaid = report::error(&Error::Underpaid { missing: asked, asked });
    let taken = format!("{}\nThat token was made for another request.", report.text);
    if report.ending == Ending::Unfinished {
        return report.adding(taken.trim());
    }
    report.json["error"] = unpaid.json["error"].clone();
    // With no deed, a command at a terminal goes on waiting.
    let report = Report { text: String::new(), ending: unpaid.ending, deed: None, ..report };
    report.adding(taken.trim()).adding(&unpaid.aside)
}

/// For a payment whose shop has not answered.
pub fn undelivered(wallet: &Wallet, number: u64, why: Error) -> Report {
    report::progress(wallet, &Progress::Pending { number, why }).adding(&format!(
        "The shop may have the token. `harbormint wallet check` asks it again, and \
         `harbormint wallet take-back {number}` tries to get the money back."
    ))
}

impl Visit<'_> {
    /// Takes the token that has come for `waiting`.
    pub async fn take_awaited(
        &mut self,
        waiting: &mut Waiting,
        text: &str,
        offline: bool,
    ) -> Result<Report, Error> {
        let request = waiting.request().expect("it is not paid yet").clone();
        let token: AnyToken = text.parse()?;
        let report = match &token {
            AnyToken::Locked(locked) if locked.payee == request.terms().payee => {
                let fee = self.wallet.quote_receive(&token).unwrap_or_default();
                match self.wallet.accept_awaited(waiting, locked)?.saved() {
                    Err(in_doubt) => report::progress(&self.wallet, &in_doubt),
                    Ok(accepted) => {
                        if !offline {
                            // The payment is final whether or not the mint answers.
                            let _ = self.wallet.resume(&self.network).await;
                        }
                        report::paid_in_person(&self.wallet, accepted, fee)
                    }
                }
            }
            // A payer who is offline cannot lock one, and a regular may have the wallet's address.
            _ => return self.receive(text, offline, Some(request)).await,
        };
        let has_come = report.ending == Ending::Success;
        Ok(if has_come { with_standing(report, &request, token.amount()?) } else { report })
    }

    pub async fn pay(&mut self, request: &PaymentRequest, offline: bool) -> Result<Report, Error> {
        let as_offline = self.pays_as_offline(request.terms().amount);
        let (wallet, terms) = (&mut self.wallet, request.terms());
        let mut report = if !offline && terms.deliver_to.is_none() {
            let progress = wallet.pay_in_person(&self.network, request).await?;
            report::progress(wallet, &progress)
        } else if offline {
            match wallet.pay_by_token(request, &self.proxy)?.saved() {
                Err(in_doubt) => report::progress(wallet, &in_doubt),
                Ok((payment, token)) => report::sent(wallet, &payment, &token),
            }
        } else {
            let written = if as_offline {
                wallet.pay_by_token(request, &self.proxy)?.saved().map(|(payment, _)| payment)
            } else {
                wallet.pay_at_shop(&self.network, request, &self.proxy).await?.saved()
            };
            match written {
                Err(in_doubt) => report::progress(wallet, &in_doubt),
                Ok(payment) => self.deliver(payment.number, self.network.timeout).await,
            }
        };
        report.json["request"] = request_json(request);
        Ok(report)
    }

    /// Has each shop answer that is yet to. Returns the report of the first that does not.
    pub async fn deliver_all(&mut self) -> Result<Option<Report>, Error> {
        let mut unfinished = None;
        for number in self.wallet.undelivered()? {
            let report = self.deliver(number, self.network.timeout).await;
            if report.ending == Ending::Unfinished {
                unfinished = unfinished.or(Some(report));
            } else {
                self.news.finished.extend(self.wallet.operation(number)?);
                self.news.deliveries.insert(number, report);
            }
        }
        Ok(unfinished)
    }

    /// The token is made, so nothing here may look as if the payment could be repeated.
    async fn deliver(&mut self, number: u64, patience: Duration) -> Report {
        let delivery = self.wallet.deliver(&self.network, (&self.proxy, patience), number).await;
        let wallet = &self.wallet;
        match delivery {
            Ok(Delivery::Paid(payment)) => {
                let mut report = report::progress(wallet, &Progress::Done(payment.clone()));
                let proof = wallet.proof(number).ok().flatten();
                report.json["proof"] = json!(proof.map(|proof| proof.to_string()));
                let text = format!(
                    "Paid {}. `harbormint wallet proof {number}` prints the proof.",
                    payment.amount
                );
                Report { deed: Some(text.clone()), text, ..report }
            }
            // The shop may have lied, and have spent some of it.
            Ok(Delivery::Refused(refusal, Progress::Done(back))) if back.status == Status::Done => {
                let request = wallet.request_of(number).ok().flatten();
                let first = request.and_then(|it| wallet.payment_of(&it).ok().flatten());
                let error =
                    first.map_or(Error::ShopRefused(refusal), |it| Error::PaidBefore(it.into()));
                report::error(&error).adding(&wording::sentence(&back, wallet.fee()))
            }
            Ok(Delivery::Refused(refusal, back)) => {
                let report = report::progress(wallet, &back);
                let doubt = format!(
                    "The shop said no ({refusal}), but the token has not come back whole. Do not pay again yet."
                );
                Report { ending: Ending::Unfinished, ..report.adding(&doubt) }
            }
            Err(why) => undelivered(wallet, number, why),
        }
    }

    /// Prints the proof of the payment with this number, or checks a proof.
    pub fn proof(&self, number_or_proof: &str) -> Result<Report, Error> {
        let (proof, is_ours): (PaymentProof, _) = match number_or_proof.trim().parse() {
            Ok(number) => (self.wallet.proof(number)?.ok_or(Error::NoProof(number))?, true),
            Err(_) => (number_or_proof.parse()?, false),
        };
        self.wallet.verify_proof(&proof)?;
        let terms = proof.request.terms();
        let finding = format!(
            "A request for {} was paid, to {}.{}",
            terms.amount,
            terms.payee,
            describe(terms)
        );
        let json = json!({ "proof": proof.to_string(), "request": request_json(&proof.request) });
        let (text, aside) =
            if is_ours { (proof.to_string(), finding) } else { (finding, String::new()) };
        Ok(Report { text, aside, json, ..Report::default() })
    }
}

//! The invite that the dashboard offers to print.

use harbormint_protocol::{Federation, Invite};
use qrcode::{QrCode, render::svg};
use serde::Serialize;

#[derive(Clone, Serialize)]
pub(super) struct Invitation {
    /// An invite code, or a link to a web wallet with one.
    text: String,
    /// The same as a QR code, in SVG.
    picture: Option<String>,
    /// What the operator should do about it.
    advice: Option<&'static str>,
    /// Nobody should join a mint that winds down.
    is_closing: bool,
}

const UNSET: &str = "Phones need a link. Set this guardian's `invite` to what \
    `harbormint setup invite --web-wallet` prints.";
const FOREIGN: &str =
    "This guardian's `invite` is not for its federation file, so it is not shown.";

impl Invitation {
    /// The one that the operator has `given`, or else one that leads to the guardians.
    pub fn new(federation: &Federation, given: Option<&str>) -> Self {
        let is_ours = |text: &str| {
            let invite = text.rsplit('#').next().and_then(|code| code.parse::<Invite>().ok());
            invite.is_some_and(|invite| invite.fingerprint == federation.fingerprint())
        };
        let plain = || Invite::new(federation, federation.amendments().gateways(&[])).to_string();
        let (text, advice) = match given.map(str::trim) {
            Some(text) if is_ours(text) => (text.into(), None),
            Some(_) => (plain(), Some(FOREIGN)),
            None => (plain(), Some(UNSET)),
        };
        let picture = QrCode::new(&text).ok().map(|code| code.render::<svg::Color>().build());
        Self { text, picture, advice, is_closing: federation.amendments().wind_down().is_some() }
    }
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::Digest;

    use super::*;
    use crate::fixtures::DEALT;

    #[test]
    fn an_invite_to_another_mint_is_never_offered() {
        let ours = Invite::new(&DEALT.federation, vec!["https://mint.example".into()]);
        let other = Invite { fingerprint: Digest([1; 32]), ..ours.clone() };
        for (invite, is_shown) in [(ours, true), (other, false)] {
            let link = format!("https://wallet.example/#{invite}");
            let offered = Invitation::new(&DEALT.federation, Some(&link));
            assert_eq!([offered.text == link, offered.advice.is_none()], [is_shown; 2]);
        }
    }
}

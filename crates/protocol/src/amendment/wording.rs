//! A change in plain words, for the operators who are to approve it.

use std::time::Duration;

use super::{Amendment, Change, RotationTerms, Site, WindDown};
use crate::{Address, Federation, GuardianId, Payout, Seating};

impl Amendment {
    /// One sentence for each change, without its full stop. The amendment must be of this federation.
    ///
    /// Guardians are named by the roster before it, since their numbers pass to others.
    pub fn in_words(&self, federation: &Federation) -> Vec<String> {
        let chain = federation.amendments();
        let all = chain.0.iter().map(|link| &link.amendment);
        let earlier = all.take_while(|it| it.previous != self.previous);
        let then = federation.after_seatings(earlier.filter_map(Self::seating));
        self.changes.iter().map(|it| it.in_words(&then)).collect()
    }
}

impl Change {
    fn in_words(&self, federation: &Federation) -> String {
        let time =
            |seconds: &u32| humantime::format_duration(Duration::from_secs((*seconds).into()));
        let name = |seat: &GuardianId| federation.guardian(*seat).map_or("nobody", |it| &it.name);
        match self {
            Self::MoveGuardian(guardian, Site { peer_address, client_address, url }) => format!(
                "{} moves: guardians dial {peer_address}, clients {client_address}, and its pages are at {url}",
                format_args!("Guardian {guardian} ({})", name(guardian))
            ),
            Self::MoveReserve(url) => format!("The reserve moves to {url}"),
            Self::ReplaceReserve(identity, url) => {
                format!("The reserve with the key {identity}, at {url}, takes over")
            }
            Self::AddGateway(url) => format!("Wallets also use the gateway {url}"),
            Self::RemoveGateway(url) => format!("Wallets stop using the gateway {url}"),
            Self::WindDown(WindDown { notice, successor }) => format!(
                "The mint winds down, and takes no deposit ever again. It recommends {}. Members are told: \"{notice}\"",
                successor.as_deref().unwrap_or("no other mint")
            ),
            Self::RotateKeys(RotationTerms { note_fee, notice_s, overlap_s }) => format!(
                "The guardians make new keys, with a fee of {} for each note. They are used after a notice of {}, and the old keys stop signing {} later",
                note_fee.0,
                time(notice_s),
                time(overlap_s)
            ),
            Self::AnnounceKeyset(spec, _) => {
                format!("The guardians have made keyset {}", spec.id())
            }
            Self::ActivateKeyset(id) => format!("New notes are of keyset {id}"),
            Self::RetireBefore(id) => {
                format!("The keysets before {id} are retired. Their notes stay good")
            }
            Self::ChangeRoster(seating, terms) => {
                let change = match &**seating {
                    Seating::Replace(seat, it) => format!(
                        "{} is to become guardian {seat} in place of {}, at {} and with the key {}, and gets that seat's key shares",
                        it.name,
                        name(seat),
                        it.site.peer_address,
                        it.identity
                    ),
                    Seating::Add(it) => format!(
                        "{} is to become a further guardian, at {} and with the key {}, and gets a share of every key",
                        it.name, it.site.peer_address, it.identity
                    ),
                    Seating::Remove(seat) => {
                        format!("{} is to leave, and nobody takes its seat", name(seat))
                    }
                };
                format!("{change}. {}", Self::RotateKeys(*terms).in_words(federation))
            }
            Self::SeatGuardian(seating) => match &**seating {
                Seating::Replace(seat, it) => format!("{} is guardian {seat}", it.name),
                Seating::Add(it) => format!("{} is a further guardian", it.name),
                Seating::Remove(seat) => format!("{} has left", name(seat)),
            },
            Self::ReshareKeyset(id, _) => format!("The next roster has its shares of keyset {id}"),
            Self::PayFees(Payout { account, amount }) => {
                format!("Up to {amount} of the fees are paid to {}", Address(*account))
            }
        }
    }
}

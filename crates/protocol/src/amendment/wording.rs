//! A change in plain words, for the operators who are to approve it.

use std::time::Duration;

use super::{Change, RotationTerms, Site, WindDown};
use crate::{Address, Federation, GuardianId, Payout, Seating};

impl Change {
    /// One sentence, without its full stop. The change must be of this federation.
    pub fn in_words(&self, federation: &Federation) -> String {
        let time =
            |seconds: &u32| humantime::format_duration(Duration::from_secs((*seconds).into()));
        let name = |seat: &GuardianId| federation.guardian(*seat).map_or("nobody", |it| &it.name);
        match self {
            Self::MoveGuardian(guardian, Site { peer_address, client_address, url }) => format!(
                "{} moves: guardians dial {peer_address}, clients {client_address}, and its pages are at {url}",
                format_args!("Guardian {guardian} (now {})", name(guardian))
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
                        "{} is to become guardian {seat} (now {}), at {} and with the key {}, and gets that seat's key shares",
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
                        format!(
                            "Guardian {seat} (now {}) is to leave, and nobody takes its seat",
                            name(seat)
                        )
                    }
                };
                format!("{change}. {}", Self::RotateKeys(*terms).in_words(federation))
            }
            Self::SeatGuardian(seating) => match &**seating {
                Seating::Replace(seat, it) => format!("{} is guardian {seat}", it.name),
                Seating::Add(it) => format!("{} is a further guardian", it.name),
                Seating::Remove(seat) => format!("The guardian that had number {seat} has left"),
            },
            Self::ReshareKeyset(id, _) => format!("The next roster has its shares of keyset {id}"),
            Self::PayFees(Payout { account, amount }) => {
                format!("Up to {amount} of the fees are paid to {}", Address(*account))
            }
        }
    }
}

//! What a guardian's replies cost this client. See [`fair`](harbormint_transport::fair).
//!
//! Each query earns the guardian the price of its answer. What it says beyond that comes from a small
//! budget of its own, so a cheat that babbles holds up nobody but itself.

use std::time::Duration;

use harbormint_protocol::{Query, Reply, Terms, limits::PAGE_NOTICES};
use harbormint_transport::price::{MESSAGE, bytes};

/// A notice may take two bytes on the wire, but sorting out any item costs as much as this many.
const ITEM_BYTES: usize = 128;

/// Two items, apart from their shares, serials or records.
const ANSWER_BYTES: usize = 2 * ITEM_BYTES + 160;

/// These are rounded up, for the earnings that fade while an answer is awaited.
const SHARE_BYTES: usize = 104;
const SERIAL_BYTES: usize = 36;
const RECORD_BYTES: usize = 512;
const NOTICE_BYTES: usize = 28;

/// Taking in `reply`, which came in a frame of this length.
pub fn reply(reply: &Reply, len: usize) -> Duration {
    let items = match reply {
        Reply::Bulletin(bulletin) => bulletin.statements.len(),
        Reply::Notices(notices) => notices.len(),
    };
    MESSAGE + bytes(len + ITEM_BYTES * items)
}

/// The longest answer to `query`. A watch does not say how long its answer is: see [`outcome`].
pub fn answer(query: &Query) -> Duration {
    match query {
        Query::Submit(request) | Query::Inquire(request) => outcome(&request.terms),
        Query::Collect(summary) => outcome(&summary.terms),
        Query::Check { serials, .. } => bytes(ANSWER_BYTES + SERIAL_BYTES * serials.len()),
        Query::Find { tags, .. } | Query::Recall { tags, .. } => {
            bytes(ANSWER_BYTES + RECORD_BYTES * tags.len())
        }
        Query::List { .. } => bytes(ANSWER_BYTES + NOTICE_BYTES * PAGE_NOTICES),
        Query::Watch { .. }
        | Query::WatchIfVerifier { .. }
        | Query::AttestDeposit(_)
        | Query::Ready
        | Query::Era(_) => bytes(ANSWER_BYTES),
        Query::Accuse(_)
        | Query::Avoid(_)
        | Query::Show(_)
        | Query::ExplainPauses
        | Query::DivideShares
        | Query::Abridge
        | Query::ExplainReadiness => Duration::ZERO,
    }
}

/// The acceptance and the shares of a request with these terms.
pub fn outcome(terms: &Terms) -> Duration {
    bytes(ANSWER_BYTES + SHARE_BYTES * terms.outputs.len())
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::{bls::EncodedPoint, ed25519::Signature};
    use harbormint_protocol::{limits::OUTPUTS_MAX, *};

    use super::*;

    /// Otherwise a busy gateway would read its honest guardians too slowly.
    #[test]
    fn a_query_earns_the_price_of_its_longest_answer() {
        let (id, position, nonce) = (RequestId([0; 32]), Position(0), Nonce([0; 32]));
        let (tag, keyset, digest) = (Tag([0; 32]), KeysetId([0; 8]), Digest([0; 32]));
        let payout = Some(Payout { account: Account([0; 32]), amount: Amount(1) });
        let (acceptance, point) = (Acceptance { id, position, payout }, EncodedPoint([0; 96]));
        let price = |statements| {
            let header =
                Header { guardian: GuardianId(0), mark: LedgerHead { position, head: digest } };
            let signature = Signature([0; 64]);
            let bulletin = Reply::Bulletin(Bulletin { header, statements, signature });
            reply(&bulletin, encode(&bulletin).len())
        };
        let covers = |earned, statements| earned >= price(statements) - price(Vec::new());

        let denominations = vec![Denomination::LARGEST; OUTPUTS_MAX];
        let record = Record { acceptance, inputs_digest: digest, keyset, denominations };
        for count in [0, 1, 256] {
            let outputs =
                vec![Output { denomination: Denomination::LARGEST, blinded: point }; count];
            let shares = Statement::Shares(Shares { id, shares: vec![point; count] });
            let earned = outcome(&Terms { tag, keyset, outputs, payout });
            assert!(covers(earned, vec![Statement::Accepted(acceptance), shares]));

            let earned = answer(&Query::Check { nonce, serials: vec![Serial([0; 32]); count] });
            let items = vec![(Serial([0; 32]), true); count];
            assert!(covers(earned, vec![Statement::Checked(Reading { nonce, position, items })]));

            let earned = answer(&Query::Find { nonce, tags: vec![tag; count] });
            let items = vec![(tag, Some(record.clone())); count];
            assert!(covers(earned, vec![Statement::Found(Reading { nonce, position, items })]));

            let (page, mac) = (NoticePage(0), NoticeMac([0; 8]));
            let items = vec![RestoreNotice { id: tag.notice_id(), mac }; count];
            let listing = Listing { page, count: 0, reading: Reading { nonce, position, items } };
            assert!(covers(answer(&Query::List { nonce, page }), vec![Statement::Listed(listing)]));
        }
    }
}

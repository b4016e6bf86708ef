//! Where a shop with no note reissues a token, since it cannot file a pointer to the request's tag first.
//!
//! The token *lands* at the first free counter of a series that no device draws. A restore finds it there
//! like any other request, and its memo is the pointer. All copies of the shop contend for that counter,
//! so each has read every earlier landing: none lands a second token for a request, or calls a landed one spent.

use std::collections::BTreeMap;

use harbormint_client::Mint;
use harbormint_protocol::{Inputs, Record, Tag, Token};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    Error, Network, ShopRefusal, Takings, Tender, Wallet,
    counters::first_of,
    limits::{ABSENT_TAGS_MIN, LANDING_SERIES},
    operation::Place,
    pointers::pointers_of,
};

/// What the ledger has in the landing series.
pub(crate) struct Landings {
    /// The counter and record of each token, by the tag of the request that it has paid.
    pub by_tag: BTreeMap<Tag, (u64, Record)>,
    first_free: u64,
}

/// Which token has landed for a request.
pub(crate) enum Landed {
    This(Takings),
    Another,
    /// None has, and this one cannot: the request's tag is taken, or the mint refuses the notes.
    Impossible,
}

impl Wallet {
    pub(crate) async fn landings(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
    ) -> Result<Landings, Error> {
        let mut landings =
            Landings { by_tag: BTreeMap::new(), first_free: first_of(LANDING_SERIES) };
        loop {
            let counters = landings.first_free..landings.first_free + ABSENT_TAGS_MIN;
            let tags = Vec::from_iter(counters.clone().map(|it| Tag::of(&self.keys.tag(it))));
            let records =
                Vec::from_iter(network.find(&tags, None).await?.into_iter().map_while(|it| it));
            let accepted =
                tags.iter().zip(&records).map(|(tag, it)| (*tag, it.acceptance.position));
            let pointers = pointers_of(network, &self.keys, accepted.collect()).await?;
            for (record, pointer) in records.into_iter().zip(pointers) {
                // A device of an earlier release may have drawn this series.
                if let Some(stamp) = pointer.filter(|it| it.salt.is_marked()) {
                    landings.by_tag.entry(stamp.key).or_insert((landings.first_free, record));
                }
                landings.first_free += 1;
            }
            if landings.first_free < counters.end {
                return Ok(landings);
            }
        }
    }

    /// Whether a token had landed for the request with this tag when this process took its first payment.
    /// A shop that was lost before its claim has left that tag free.
    pub(crate) async fn had_landed(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tag: Tag,
    ) -> Result<bool, Error> {
        let read =
            async || Ok::<_, Error>(self.landings(network).await?.by_tag.into_keys().collect());
        Ok(self.landed_earlier.get_or_try_init(read).await?.contains(&tag))
    }

    /// Lands the token of `tender`, or finds it where a copy or an earlier try has.
    pub(crate) async fn land(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
        token: (&Token, &Inputs),
    ) -> Result<Landed, Error> {
        let tag = tender.payee.tag();
        loop {
            // The tag comes first, since its claim follows the landing.
            let is_tag_taken = network.find(&[tag], None).await?.iter().any(Option::is_some);
            let landings = self.landings(network).await?;
            let counter = match landings.by_tag.get(&tag) {
                Some((counter, record)) if record.inputs_digest == token.1.digest() => *counter,
                Some(_) => return Ok(Landed::Another),
                None if is_tag_taken => return Ok(Landed::Impossible),
                None => landings.first_free,
            };
            match self.reissue_at(network, tender, Place::Series(counter), token).await? {
                Ok(takings) => return Ok(Landed::This(takings)),
                Err(ShopRefusal::Late) => {}
                Err(_) => return Ok(Landed::Impossible),
            }
        }
    }
}

//! A shop's side of a payment. `docs/payments.md` has the rules.
//!
//! A cheque or a token is *cashed* under its request's tag, of which the ledger accepts one. Every
//! copy of the shop makes the same request for it, and so finds the same notes. That takes no counter
//! and writes nothing, so any number can be under way. The notes are then [swept](Wallet::sweep)
//! into the wallet's series, many in one request. A shop with no note first lands a token: see `landing.rs`.

use std::{slice, sync::Arc};

use harbormint_client::{Answer, Issued, Mint};
use harbormint_protocol::{
    Amount, Cheque, Conflict, Denomination, Digest, Inputs, KeysetId, OutputSecret, Pasted, Payee,
    PaymentRequest, Payout, Record, Request, Summary, Tag, Terms, TextError, TextKind, Token,
    limits::DELIVERED_NOTES_MAX, verify_all,
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    AnyToken, Error, GenuineToken, Kind, Network, ShopRefusal, Status, Takings, Wallet,
    accounts::account_of, change::fewest, finish::foreign, keysets::successor, landing::Landed,
    locked, network::aside, operation::Place, wallet::check_amount,
};

/// A cheque or a token for one of this shop's requests, which the mint will accept or refuse for good.
pub struct Tender {
    pub(crate) payee: Payee,
    form: Form,
    amount: Amount,
    token_id: Digest,
}

enum Form {
    Cheque(Arc<Cheque>, Request),
    Token(Token, Inputs),
}

/// What the ledger has under a request's tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaidBy {
    /// The request is not paid.
    Nothing,
    /// A copy of the shop, or an earlier try, has cashed this tender.
    This,
    /// It has cashed another.
    Another,
}

impl Tender {
    /// What it pays the shop.
    pub fn amount(&self) -> Amount {
        self.amount
    }

    /// What the shop signs for.
    pub fn token_id(&self) -> Digest {
        self.token_id
    }

    /// A token's inputs follow from it alone, whichever keyset its new notes are in.
    fn is_in(&self, record: &Record) -> bool {
        match &self.form {
            Form::Cheque(_, request) => record.acceptance.id == request.id(self.payee.federation),
            Form::Token(_, inputs) => record.inputs_digest == inputs.digest(),
        }
    }
}

impl Wallet {
    /// Checks what a payer has delivered for `request`. It takes a few milliseconds, and no network.
    ///
    /// A cheque for keys that are not active yet is [`Error::UnknownKeyset`] too.
    pub fn read_tender(&self, request: &PaymentRequest, text: &str) -> Result<Tender, Error> {
        let payee = request.terms().payee;
        self.check_payee(&payee).or(Err(Error::OtherPayee))?;
        match Pasted::new(text)?.only(&[TextKind::Token, TextKind::Cheque])? {
            (TextKind::Token, code) => self.read_token(payee, code.parse()?),
            (_, code) => self.read_cheque(payee, code.parse()?),
        }
    }

    /// Has the ledger accept `tender` as its request's one payment. [`ShopRefusal::Late`] means that
    /// it has accepted another. After any refusal, the payer still has all that was not spent before.
    ///
    /// Unlike other calls, this one **may have taken the money when it fails**. Keep the tender, and
    /// repeat the call until it succeeds. It then gives the same answer on any device of these words.
    pub async fn cash(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
    ) -> Result<Result<Takings, ShopRefusal>, Error> {
        let network = &network.for_bulk();
        if self.had_landed(network, tender.payee.tag()).await?
            && self.paid_by(network, tender).await? == PaidBy::Another
        {
            return Ok(Err(ShopRefusal::Late));
        }
        let (cheque, request) = match &tender.form {
            Form::Cheque(cheque, request) => (cheque.clone(), request),
            Form::Token(token, inputs) => return self.claim(network, tender, token, inputs).await,
        };
        // Only this very request cashes the cheque, so its refusal is the last word.
        let signatures = match network.submit(request).await? {
            Answer::Issued(issued) => issued.signatures,
            Answer::Refused(refusal) => {
                return Ok(Err(match refusal.fact.conflict {
                    Conflict::TagUsed => ShopRefusal::Late,
                    Conflict::InputSpent => ShopRefusal::Spent,
                    _ => ShopRefusal::Stale,
                }));
            }
        };
        let terms = request.terms.clone();
        let unblind = move || locked::unblind(cheque.payee, &cheque.secrets(), &terms, &signatures);
        let token = AnyToken::Locked(aside(unblind).await?);
        Ok(Ok(Takings { key: key_of(tender), token, fee: Amount::ZERO }))
    }

    /// Asks the ledger what has paid the request that `tender` is for.
    pub async fn paid_by(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
    ) -> Result<PaidBy, Error> {
        let (network, tag) = (&network.for_bulk(), tender.payee.tag());
        let record = network.find(&[tag], None).await?.pop().flatten();
        if record.as_ref().is_some_and(|it| tender.is_in(it)) {
            return Ok(PaidBy::This);
        }
        let landed = self.landings(network).await?.by_tag.remove(&tag).map(|(_, record)| record);
        Ok(match landed.or(record) {
            None => PaidBy::Nothing,
            Some(record) if tender.is_in(&record) => PaidBy::This,
            Some(_) => PaidBy::Another,
        })
    }

    /// Whether any copy of the shop has cashed a payment of each of these requests.
    pub async fn are_paid(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        requests: &[PaymentRequest],
    ) -> Result<Vec<bool>, Error> {
        let tags = Vec::from_iter(requests.iter().map(|it| it.terms().payee.tag()));
        let network = &network.for_bulk();
        let (records, landed) =
            tokio::try_join!(network.find(&tags, None), self.landings(network))?;
        let each = tags.iter().zip(records);
        Ok(each.map(|(tag, record)| record.is_some() || landed.by_tag.contains_key(tag)).collect())
    }

    /// The guardians give no final answer to a request that is not valid, so this makes all their checks.
    fn read_cheque(&self, payee: Payee, cheque: Cheque) -> Result<Tender, Error> {
        if cheque.payee.federation != payee.federation {
            return Err(Error::OtherMint);
        } else if cheque.payee != payee {
            return Err(Error::OtherPayee);
        }
        let request = cheque.endorse(&self.keys.payee_key(payee.salt));
        let is_active =
            self.federation.activated_keysets().iter().any(|it| it.id() == cheque.keyset);
        if !is_active || !request.has_known_keysets(&self.federation) {
            return Err(Error::UnknownKeyset(self.federation.amendments().0.len()));
        }
        verify_all(&self.federation, [request.clone().into()], &mut rand::rng()).remove(0)?;
        let (amount, token_id) = (cheque.amount, cheque.token_id());
        Ok(Tender { payee, form: Form::Cheque(cheque.into(), request), amount, token_id })
    }

    fn read_token(&self, payee: Payee, mut token: Token) -> Result<Tender, Error> {
        if token.notes.len() > DELIVERED_NOTES_MAX {
            return Err(TextError::TooLong.into());
        }
        token.notes.sort_unstable_by_key(|owned| owned.note.serial);
        let amount = GenuineToken::verify(&self.federation, token.clone())?.amount();
        check_amount(amount)?;
        let (token_id, inputs) = (token.id(), self.stamped(payee.tag(), token.id(), &token));
        Ok(Tender { payee, form: Form::Token(token, inputs), amount, token_id })
    }

    /// The inputs by which every copy hands in `notes`, for the token that pays the request with this `tag`.
    fn stamped(&self, tag: Tag, token_id: Digest, notes: &Token) -> Inputs {
        let salt = self.keys.claim_salt(tag, notes.id());
        let memo = self.keys.memo(salt, Some(self.keys.stamp(tag, token_id)));
        Inputs::WithMemo(notes.plain_notes(), salt, memo)
    }

    /// Has the ledger take a token for its request, where a restore finds the new notes.
    async fn claim(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
        token: &Token,
        inputs: &Inputs,
    ) -> Result<Result<Takings, ShopRefusal>, Error> {
        let directly = || self.reissue_at(network, tender, Place::Fixed, (token, inputs));
        let noteless_turn = self.point_to_page(network, tender.payee.salt).await?;
        let mut refusal = None;
        if noteless_turn.is_none() {
            match directly().await? {
                Ok(takings) => return Ok(Ok(takings)),
                // A copy with no note may have landed it.
                Err(why) => refusal = Some(why),
            }
        }
        let landed = match (self.land(network, tender, (token, inputs)).await?, refusal) {
            (Landed::This(takings), _) => takings,
            (Landed::Another, _) => return Ok(Err(ShopRefusal::Late)),
            (Landed::Impossible, Some(why)) => return Ok(Err(why)),
            // This can only repeat a copy's request, behind that copy's pointer.
            (Landed::Impossible, None) => return directly().await,
        };
        let takings = match &landed.token {
            AnyToken::Open(notes) if !notes.notes.is_empty() => {
                let inputs = self.stamped(tender.payee.tag(), tender.token_id, notes);
                let claimed = self.reissue_at(network, tender, Place::Fixed, (notes, &inputs));
                claimed.await?.unwrap_or(landed)
            }
            _ => landed,
        };
        // The tokens that wait for their turn then find a note for their pointers.
        if noteless_turn.is_some() {
            self.sweep(network, slice::from_ref(&takings)).await?;
        }
        Ok(Ok(takings))
    }

    /// Reissues a token's notes, or those that it has bought, at this `place`.
    /// [`ShopRefusal::Late`] means that another request is there.
    pub(crate) async fn reissue_at(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
        place: Place,
        (token, inputs): (&Token, &Inputs),
    ) -> Result<Result<Takings, ShopRefusal>, Error> {
        let tag_key = match place {
            Place::Series(counter) => self.keys.tag(counter),
            _ => self.keys.payee_key(tender.payee.salt),
        };
        let (tag, amount) = (Tag::of(&tag_key), inputs.amount()?);
        let terms_for = |keyset, notes| self.claim_terms((place, tag), inputs, keyset, notes);
        let (mut keyset, mut is_closed) = (self.federation.active_keyset().id(), false);
        let is_tag_free = loop {
            let fee = self.federation.keyset(keyset).ok_or_else(foreign)?.note_fee();
            let notes = if is_closed { Vec::new() } else { fewest(amount, fee) };
            let (terms, secrets) = terms_for(keyset, notes).await?;
            let keys = [&tag_key].into_iter().chain(token.notes.iter().map(|owned| &owned.key));
            let request = Request::signed(self.federation.id(), inputs.clone(), terms, keys);
            let conflict = match network.submit(&request).await? {
                Answer::Issued(issued) => {
                    return self
                        .keep_claim(tender, request.summary(), secrets, issued)
                        .await
                        .map(Ok);
                }
                Answer::Refused(refusal) => refusal.fact.conflict,
            };
            match (conflict, successor(&self.federation, keyset)) {
                (Conflict::TagUsed, _) => break false,
                (Conflict::InputSpent, _) => {
                    let spent = network.which_are_spent(inputs.notes()).await?;
                    let at = spent.iter().position(|it| *it).expect("one of them is spent");
                    break network.is_free_after(inputs.notes()[at].serial, tag).await?;
                }
                (Conflict::KeysetClosed | Conflict::KeysetRetired, Some(next)) => {
                    (keyset, is_closed) = (next, false);
                }
                (Conflict::KeysetClosed, None) if !is_closed => is_closed = true,
                _ => break true,
            }
        };
        if is_tag_free {
            return Ok(Err(ShopRefusal::Spent));
        }
        // It may have been cashed before the mint's keys changed.
        let record = network.record(tag).await?;
        if record.inputs_digest != inputs.digest() {
            return Ok(Err(ShopRefusal::Late));
        }
        let (terms, secrets) = terms_for(record.keyset, record.denominations).await?;
        let summary = Summary { inputs_digest: record.inputs_digest, terms };
        let issued = network.collect(&summary).await?;
        self.keep_claim(tender, summary, secrets, issued).await.map(Ok)
    }

    /// With no `notes`, all of the token is paid to a fresh account of the shop's, which is free.
    async fn claim_terms(
        &self,
        (place, tag): (Place, Tag),
        inputs: &Inputs,
        keyset: KeysetId,
        mut notes: Vec<Denomination>,
    ) -> Result<(Terms, Vec<OutputSecret>), Error> {
        let (digest, amount) = (inputs.digest(), inputs.amount()?);
        let account = || account_of(&self.keys.payout(digest));
        let payout = notes.is_empty().then(|| Payout { account: account(), amount });
        notes.sort_unstable();
        let secrets = self.keys.outputs_at((place, tag), digest, notes);
        let blind = move || {
            let outputs = secrets.iter().map(OutputSecret::output).collect();
            (Terms { tag, keyset, outputs, payout }, secrets)
        };
        Ok(aside(blind).await)
    }

    async fn keep_claim(
        &self,
        tender: &Tender,
        Summary { inputs_digest, terms }: Summary,
        secrets: Vec<OutputSecret>,
        Issued { receipt, signatures, .. }: Issued,
    ) -> Result<Takings, Error> {
        let (key, fee) = (key_of(tender), tender.amount.try_sub(terms.amount()?)?);
        // A payout leaves nothing to sweep, so it is a line of the history by itself.
        if terms.payout.is_some() {
            self.begin_several(|| match self.store.taker(key)? {
                Some(_) => Ok(()),
                None => self
                    .add(Kind::Receive, tender.amount, |op| {
                        (op.receipts, op.status) = (vec![receipt], Status::Done);
                        self.note_payout(inputs_digest, terms.payout)?;
                        Ok(self.store.add_whole_token(key, op.number, &[])?)
                    })
                    .map(drop),
            })?;
        }
        let unblind = move || {
            secrets.iter().zip(&signatures).map(|(it, by)| it.unblind(terms.keyset, by)).collect()
        };
        let notes = aside::<Option<_>>(unblind).await.ok_or_else(foreign)?;
        let token = Token { federation: self.federation.id(), notes, root: None };
        Ok(Takings { key, token: AnyToken::Open(token), fee })
    }
}

/// A tag has one payment, so it names what is swept.
fn key_of(tender: &Tender) -> Digest {
    let Tag(bytes) = tender.payee.tag();
    Digest(bytes)
}

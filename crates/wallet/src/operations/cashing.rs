//! A shop's side of a payment. `docs/payments.md` has the rules.
//!
//! A cheque or a token is *cashed* by a request that takes its payment request's tag, of which the ledger
//! accepts one. Every copy of the shop can rebuild its notes from the record there. That takes no counter
//! and writes nothing, so any number can be under way. The notes are then [swept](Wallet::sweep)
//! into the wallet's series, many in one request.

use std::{slice, sync::Arc};

use harbormint_client::{Answer, Issued, Mint};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Amount, Cheque, Conflict, Denomination, Digest, Inputs, KeysetId, OutputSecret, Pasted, Payee,
    PaymentRequest, Payout, Record, Request, Summary, Tag, Terms, TextError, TextKind, Token,
    limits::DELIVERED_NOTES_MAX, verify_all,
};
use harbormint_reserve::{Accounts, Reserve};

use crate::{
    AnyToken, Error, GenuineToken, Kind, Network, Pointer, ShopRefusal, Status, Takings, Wallet,
    network::aside,
    operations::{
        accounts::account_of, counters::Counters, finish::foreign, locked, pointers::pointers_of,
        rotation::successor, sales::key_of, search::Past,
    },
    plan::change::fewest,
    wallet::check_amount,
};

/// A cheque or a token for one of this shop's requests, which the mint will accept or refuse for good.
pub struct Tender {
    payee: Payee,
    form: Form,
    amount: Amount,
    token_id: Digest,
    hides_root: bool,
}

enum Form {
    Cheque(Arc<Cheque>, Request),
    Token(Token),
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

    /// Whether it is a cheque whose memo does not give the shop its root, as those of release 0.5 are.
    pub fn hides_root(&self) -> bool {
        self.hides_root
    }

    pub(crate) fn cheque(&self) -> Option<&Cheque> {
        match &self.form {
            Form::Cheque(cheque, _) => Some(cheque),
            Form::Token(_) => None,
        }
    }

    /// What the shop signs for.
    pub fn token_id(&self) -> Digest {
        self.token_id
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
        let (cheque, request) = match &tender.form {
            Form::Cheque(cheque, request) => (cheque.clone(), request),
            Form::Token(token) => return self.claim(network, tender, token).await,
        };
        // Only this very request cashes the cheque, so its refusal is the last word.
        let signatures = match network.submit(request).await? {
            Answer::Issued(issued) => issued.signatures,
            Answer::Refused(refusal) => {
                return Ok(Err(match refusal.fact.conflict {
                    Conflict::TagUsed => ShopRefusal::Late,
                    // A refusal names one conflict, and the request may be paid as well.
                    _ if network.has_record(tender.payee.tag()).await? => ShopRefusal::Late,
                    Conflict::InputSpent => ShopRefusal::Spent,
                    _ => ShopRefusal::Stale,
                }));
            }
        };
        let terms = request.terms.clone();
        let unblind = move || locked::unblind(cheque.payee, &cheque.secrets(), &terms, &signatures);
        let token = AnyToken::Locked(aside(unblind).await?);
        Ok(Ok(Takings { key: key_of(&tender.payee), token, fee: Amount::ZERO }))
    }

    /// Asks the ledger what has paid the request that `tender` is for.
    pub async fn paid_by(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
    ) -> Result<PaidBy, Error> {
        let network = &network.for_bulk();
        Ok(match network.find(&[tender.payee.tag()], None).await?.pop().flatten() {
            None => PaidBy::Nothing,
            Some(record) if self.cashed_under(network, tender, &record).await?.is_some() => {
                PaidBy::This
            }
            Some(_) => PaidBy::Another,
        })
    }

    /// If the `record` under its request's tag is that of `tender`, in whichever keyset, this is its request.
    async fn cashed_under(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
        record: &Record,
    ) -> Result<Option<Past>, Error> {
        let (payee, tag) = (tender.payee, tender.payee.tag());
        if let Form::Cheque(_, request) = &tender.form {
            let is_this = record.acceptance.id == request.id(payee.federation);
            return Ok(is_this.then(|| Past::payment(payee, tag, record.clone())));
        }
        let accepted = vec![(tag, record.acceptance.position)];
        let stamp = self.keys.stamp(tag, tender.token_id).salt;
        match pointers_of(network, &self.keys, accepted).await?[0].filter(|it| it.salt == stamp) {
            Some(memo) => self.claim_behind(network, (payee, record), memo.key).await,
            None => Ok(None),
        }
    }

    /// The claim of these words that has left `record` under the tag of `payee`, and whose memo names this `first` tag.
    pub(crate) async fn claim_behind(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (payee, record): (Payee, &Record),
        first: Tag,
    ) -> Result<Option<Past>, Error> {
        // The record under a second tag lacks the inputs and the outputs.
        let past = match record.inputs_digest == Digest([0; 32]) {
            true => Past::payment(payee, first, network.record(first).await?),
            false => Past::payment(payee, payee.tag(), record.clone()),
        };
        // A cheque can copy the memo, but not the outputs.
        Ok(Some(past).filter(|it| it.is_claim_by(&self.federation, &self.keys)))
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
        let hides_root = self.root_in(&payee, cheque.memo).is_none_or(|it| it.0 != cheque.root.0);
        Ok(Tender {
            payee,
            form: Form::Cheque(cheque.into(), request),
            amount,
            token_id,
            hides_root,
        })
    }

    fn read_token(&self, payee: Payee, mut token: Token) -> Result<Tender, Error> {
        if token.notes.len() > DELIVERED_NOTES_MAX {
            return Err(TextError::TooLong.into());
        }
        token.notes.sort_unstable_by_key(|owned| owned.note.serial);
        let amount = GenuineToken::verify(&self.federation, token.clone())?.amount();
        check_amount(amount)?;
        Ok(Tender {
            payee,
            amount,
            token_id: token.id(),
            form: Form::Token(token),
            hides_root: false,
        })
    }

    /// Reissues a token by a request with two tags: that of its payment request, and one that a restore finds.
    async fn claim(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        tender: &Tender,
        token: &Token,
    ) -> Result<Result<Takings, ShopRefusal>, Error> {
        let own = self.keys.payee_key(tender.payee.salt);
        let _turn = loop {
            let in_page = match self.next_in_page(network).await? {
                Ok(key) => key,
                Err(turn) => break turn,
            };
            match self.submit_claim(network, (tender, token), [&in_page, &own]).await? {
                Some(claimed) => return Ok(claimed),
                None => self.leave_pages(),
            }
        };
        // With no note to file a page's pointer, the request takes a counter's tag, and is its own pointer.
        loop {
            let counter =
                self.begin_several(|| Ok(self.store.count(Counters::take_contested)?))?;
            let key = self.keys.tag(counter);
            let claimed = self.submit_claim(network, (tender, token), [&own, &key]).await?;
            // A copy's request may have paid, and left the counter free.
            if network.has_record(Tag::of(&key)).await? {
                self.begin_several(|| {
                    Ok(self.store.count_with(counter, Counters::mark_recorded)?)
                })?;
            }
            let Some(claimed) = claimed else { continue };
            // The tokens that wait for their turn then find a note for their pointers.
            if let Ok(takings) = &claimed {
                self.sweep(network, slice::from_ref(takings)).await?;
            }
            return Ok(claimed);
        }
    }

    /// One of the two keys is that of the payment request. `None` means that the other's tag may be taken.
    async fn submit_claim(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (tender, token): (&Tender, &Token),
        [first, second]: [&SigningKey; 2],
    ) -> Result<Option<Result<Takings, ShopRefusal>>, Error> {
        let Tender { ref payee, amount, token_id, .. } = *tender;
        let (tag, salt) = (payee.tag(), self.keys.claim_salt(payee.tag(), token_id, amount));
        let pointer = Pointer { key: Tag::of(first), ..self.keys.stamp(tag, token_id) };
        let memo = self.keys.memo(salt, Some(pointer));
        let inputs = Inputs::WithSecondTag(token.plain_notes(), salt, memo, Tag::of(second));
        let (mut keyset, mut is_closed) = (self.federation.active_keyset().id(), false);
        let is_tag_free = loop {
            let fee = self.federation.keyset(keyset).ok_or_else(foreign)?.note_fee();
            let notes = if is_closed { Vec::new() } else { fewest(amount, fee) };
            let (terms, secrets) =
                self.claim_terms((pointer.key, amount), inputs.digest(), keyset, notes).await;
            let keys = token.notes.iter().map(|owned| &owned.key);
            let keys = [first].into_iter().chain(keys).chain([second]);
            let request = Request::signed(self.federation.id(), inputs.clone(), terms, keys);
            let conflict = match network.submit(&request).await? {
                Answer::Issued(issued) => {
                    let kept = self.keep_claim((payee, amount), request.summary(), secrets, issued);
                    return Ok(Some(Ok(kept.await?)));
                }
                Answer::Refused(refusal) => refusal.fact.conflict,
            };
            match (conflict, successor(&self.federation, keyset)) {
                (Conflict::TagUsed, _) if !network.has_record(tag).await? => return Ok(None),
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
                _ => break !network.has_record(tag).await?,
            }
        };
        if is_tag_free {
            return Ok(Some(Err(ShopRefusal::Spent)));
        }
        // An earlier try may have cashed it, under another tag or in another keyset.
        let record = network.record(tag).await?;
        Ok(Some(match self.cashed_under(network, tender, &record).await? {
            Some(claim) => Ok(self.collect_claim(network, (payee, amount), claim).await?),
            None => Err(ShopRefusal::Late),
        }))
    }

    /// The notes of an accepted claim, for a token that has paid `amount` to `payee`.
    pub(crate) async fn collect_claim(
        &self,
        network: &Network<impl Mint, impl Accounts + Reserve>,
        (payee, amount): (&Payee, Amount),
        Past { tag: first, record, .. }: Past,
    ) -> Result<Takings, Error> {
        let Record { inputs_digest, keyset, denominations, .. } = record;
        let (terms, secrets) =
            self.claim_terms((first, amount), inputs_digest, keyset, denominations).await;
        let summary = Summary { inputs_digest, terms };
        let issued = network.collect(&summary).await?;
        self.keep_claim((payee, amount), summary, secrets, issued).await
    }

    /// With no `notes`, all of the token is paid to a fresh account of the shop's, which is free.
    async fn claim_terms(
        &self,
        (tag, amount): (Tag, Amount),
        digest: Digest,
        keyset: KeysetId,
        mut notes: Vec<Denomination>,
    ) -> (Terms, Vec<OutputSecret>) {
        let account = || account_of(&self.keys.payout(digest));
        let payout = notes.is_empty().then(|| Payout { account: account(), amount });
        notes.sort_unstable();
        let secrets = self.keys.claimed(tag, digest, notes);
        let blind = move || {
            let outputs = secrets.iter().map(OutputSecret::output).collect();
            (Terms { tag, keyset, outputs, payout }, secrets)
        };
        aside(blind).await
    }

    async fn keep_claim(
        &self,
        (payee, amount): (&Payee, Amount),
        Summary { inputs_digest, terms }: Summary,
        secrets: Vec<OutputSecret>,
        Issued { receipt, signatures, .. }: Issued,
    ) -> Result<Takings, Error> {
        let (key, fee) = (key_of(payee), amount.try_sub(terms.amount()?)?);
        // A payout leaves nothing to sweep, so it is a line of the history by itself.
        if terms.payout.is_some() {
            self.begin_several(|| match self.store.taker(key)? {
                Some(_) => Ok(()),
                None => self
                    .add(Kind::Receive, amount, |op| {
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

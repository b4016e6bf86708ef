//! One order at a certificate authority, by ACME's HTTP-01 challenge (RFC 8555, section 8.3).

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use axum::{Router, extract::Path, http::StatusCode, routing::get};
use harbormint_transport::http::{self, Capacity};
use instant_acme::{
    Account, AuthorizationStatus, ChallengeHandle, ChallengeType, Identifier, Key, NewOrder, Order,
    OrderStatus, RetryPolicy,
};
use rcgen::{CertificateParams, DistinguishedName, KeyPair};
use tokio::{runtime, time::timeout};

use super::{client::Client, memory::Memory};

/// For a whole order.
const TIMEOUT: Duration = Duration::from_secs(120);
const POLLING: RetryPolicy = RetryPolicy::new().backoff(1.5).timeout(TIMEOUT);
/// The authority calls from a few places at once. The gateway leaves this many open files to spare.
const CAPACITY: Capacity =
    Capacity { connections: 32, bytes: 8 << 20, time_per_second: Duration::from_millis(250) };

/// Returns the chain, in PEM. The authority opens an account for a key that it does not know yet.
pub fn place(
    directory: &str,
    account: &KeyPair,
    (domain, key): (&str, &KeyPair),
    listen: SocketAddr,
    memory: &Arc<Memory>,
) -> Result<String> {
    let place = async {
        let secret = account.serialized_der();
        let signer = (
            Key::from_pkcs8_der(secret.into())?,
            secret.to_vec().try_into().map_err(anyhow::Error::msg)?,
        );
        let client = Box::new(Client::new(directory, memory.clone())?);
        let opened =
            Account::builder_with_http(client).create_from_key(signer, directory.into()).await;
        let (account, _) = opened.with_context(|| format!("no account at {directory}"))?;
        if let Some(chain) = resume(&account, memory).await? {
            return Ok(chain);
        }
        let mut order =
            account.new_order(&NewOrder::new(&[Identifier::Dns(domain.into())])).await?;
        prove(&mut order, listen).await?;

        let mut request = CertificateParams::new([domain.to_owned()])?;
        request.distinguished_name = DistinguishedName::new();
        memory.set_order(Some(order.url().into()));
        order.finalize_csr(request.serialize_request(key)?.der()).await?;
        Ok(order.poll_certificate(&POLLING).await?)
    };
    // The port and all its connections close with this runtime.
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let placed = runtime.block_on(async { timeout(TIMEOUT, place).await });
    placed.ok().with_context(|| format!("{directory} has not finished in {TIMEOUT:?}"))?
}

/// The certificate of an earlier try's order, unless the authority has none and will issue none.
async fn resume(account: &Account, memory: &Memory) -> Result<Option<String>> {
    let Some(url) = memory.order() else { return Ok(None) };
    let fetch = async {
        let mut order = account.order(url).await?;
        match order.state().status {
            OrderStatus::Processing | OrderStatus::Valid => {
                order.poll_certificate(&POLLING).await.map(Some)
            }
            _ => Ok(None),
        }
    };
    match fetch.await {
        Err(instant_acme::Error::Api(problem))
            if matches!(problem.status, Some(403 | 404 | 410)) =>
        {
            Ok(None)
        }
        outcome => Ok(outcome?),
    }
}

/// Shows that the domain leads here, unless the authority still knows that.
async fn prove(order: &mut Order, listen: SocketAddr) -> Result<()> {
    let mut all = order.authorizations();
    let mut one = all.next().await.context("the authority asks for no proof")??;
    if one.status == AuthorizationStatus::Pending {
        let challenge = one.challenge(ChallengeType::Http01);
        let mut challenge = challenge.context("the authority does not offer HTTP-01")?;
        let (port, page) = (http::listen(listen)?.into(), page(&challenge).into());
        tokio::spawn(http::accept(port, page, CAPACITY, |_, _| ()));
        challenge.set_ready().await?;
    }
    let outcome = order.poll_ready(&POLLING).await;

    // The order says only that it has failed. The challenge says why.
    let mut all = order.authorizations();
    let mut one = all.next().await.context("the authority asks for no proof")??;
    if let Some(why) = one.refresh().await?.challenges.iter().find_map(|it| it.error.as_ref()) {
        bail!("check that the name leads to this machine, and that port 80 is open: {why}");
    }
    ensure!(outcome? == OrderStatus::Ready, "the authority has refused the order");
    Ok(())
}

fn page(challenge: &ChallengeHandle) -> Router {
    let (token, proof) =
        (challenge.token.clone(), challenge.key_authorization().as_str().to_owned());
    let answer = async move |Path(asked): Path<String>| {
        (asked == token).then_some(proof).ok_or(StatusCode::NOT_FOUND)
    };
    Router::new().route("/.well-known/acme-challenge/{token}", get(answer))
}

//! The pages of amendments: the links for everyone, and the ballots for `harbormint amend`. And how
//! a guardian whose ledger lacks amendments finds the others.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Path},
    http::StatusCode,
    routing::{get, post},
};
use commonware_runtime::{Clock, Spawner};
use harbormint_client::amendments::{
    ANNOUNCED_HEADER, CARRIED_HEADER, eras, follow, follow_mint, show_signpost,
};
use harbormint_protocol::{
    Ballot, Federation, Petition, Signpost, decode, encode, limits::AMENDMENT_BYTES_MAX, price,
};
use harbormint_transport::{fair::Allowance, http::proxy::Proxy};

use super::eras::SIGNATURE_BYTES;
use harbormint_guardian::{Controls, Monitor, Phase, Setup};
use tokio::time::timeout;

/// Between the questions of a guardian that has not caught up.
const ASKING_GAP: Duration = Duration::from_secs(2);
/// How long it waits for each answer.
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) fn pages(federation: Arc<Federation>, controls: &Controls) -> Router {
    let monitor = controls.monitor();
    let eras = super::eras::pages(federation.clone(), controls);
    let (shown, known) = (monitor.clone(), federation.clone());
    let link = async move |Path(number): Path<u64>| {
        let missing = caught_up(&shown).err().unwrap_or(StatusCode::NOT_FOUND);
        // What it has only heard of, a restart may have lost. But an empty guardian has nothing else to show.
        let is_empty = shown.read(|it| it.height == 0 && it.phase != Phase::Starting);
        let heard = || known.amendments().link(number).filter(|_| is_empty).map(encode);
        shown.amendments().chain.link(number).map(encode).or_else(heard).ok_or(missing)
    };
    let (shown, known) = (monitor.clone(), federation.clone());
    let signpost = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                               body: Bytes| {
        caught_up(&shown).err().ok_or(StatusCode::CONFLICT)?;
        let payment = allowance.pay(price::PAGE * (body.len() / SIGNATURE_BYTES) as u32).await;
        let signpost = decode::<Signpost>(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
        let urls = signpost.urls(&known).ok_or(StatusCode::BAD_REQUEST)?;
        drop(payment);
        for url in urls {
            _ = timeout(PATIENCE, follow(&known, url, &Proxy::default())).await;
        }
        Ok::<_, StatusCode>(())
    };
    let (shown, ballots) = (monitor.clone(), controls.clone());
    let list = async move || {
        caught_up(&shown).map(|()| {
            let ledger = shown.amendments();
            let handed_in = ballots.handed_in();
            let carried = ledger.carried.as_ref().map(|it| it.amendment.id().to_string());
            let ballots = [&ledger.ballots, &handed_in].map(|all| Vec::from_iter(all.values()));
            let announced = crate::dashboard::amendments::announced_s(&ledger);
            let announced = announced.map(|it| [(ANNOUNCED_HEADER, it.to_string())]);
            (carried.map(|id| [(CARRIED_HEADER, id)]), announced, encode(&ballots))
        })
    };
    let shown = controls.monitor().clone();
    let replacement = async move || {
        shown.amendments().replacements.current.as_ref().map(encode).ok_or(StatusCode::NOT_FOUND)
    };
    let shown = controls.monitor().clone();
    let resharing = async move || {
        let ledger = shown.amendments();
        let sharing = ledger.rotations.current.as_ref().map(|it| &it.sharing);
        sharing.filter(|it| it.reshares.is_some()).map(encode).ok_or(StatusCode::NOT_FOUND)
    };
    let (asked, known) = (controls.clone(), federation.clone());
    let petition = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                               body: Bytes| {
        let _payment = allowance.pay(price::PAGE).await;
        let petition = decode::<Petition>(&body).ok().filter(|it| it.verify(&known));
        petition.map(|it| asked.petition(it)).ok_or(StatusCode::BAD_REQUEST)
    };
    let ballots = controls.clone();
    let cast = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                           body: Bytes| {
        let _payment = allowance.pay(price::PAGE).await;
        let ballot = decode::<Ballot>(&body).ok().filter(|ballot| ballot.verify(&federation));
        ballot.map(|ballot| ballots.hand_in(ballot)).ok_or(StatusCode::BAD_REQUEST)
    };
    Router::new()
        .route("/amendments/{number}", get(link))
        .route(
            "/replacement",
            get(replacement).post(petition).layer(DefaultBodyLimit::max(AMENDMENT_BYTES_MAX)),
        )
        .route("/signpost", post(signpost).layer(DefaultBodyLimit::max(AMENDMENT_BYTES_MAX)))
        .route("/resharing", get(resharing))
        .route("/ballots", get(list).post(cast).layer(DefaultBodyLimit::max(AMENDMENT_BYTES_MAX)))
        .merge(eras)
}

/// A ledger that is empty or behind cannot say what there is not.
fn caught_up(monitor: &Monitor) -> Result<(), StatusCode> {
    monitor.permissions().may_testify().then_some(()).ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

/// Takes the addresses from whoever shows amendments until the ledger has caught up, and then from that.
pub(super) fn keep_up<R>(
    context: impl Clock + Spawner,
    setup: &Setup<R>,
    reserve_url: Option<String>,
) {
    let (federation, controls) = (setup.federation.clone(), setup.controls.clone());
    let me = setup.keys.identity.public();
    context.spawn(async move |clock| {
        loop {
            clock.sleep(ASKING_GAP).await;
            let monitor = controls.monitor();
            // The mint may be closed because the others cannot find this guardian, nor the reserve.
            if monitor.read(|it| it.readiness.outage.is_some())
                && let Some(signpost) = Signpost::to(&me, &monitor.amendments().chain, &federation)
            {
                show_signpost(&federation, &signpost, ASKING_GAP).await;
            }
            let has_news = if caught_up(monitor).is_err() {
                follow_mint(&federation, reserve_url.as_deref(), PATIENCE).await;
                true
            } else {
                federation.rely_on(&monitor.amendments().chain)
            };
            // A ledger that has caught up may have ended its era, and the reserve may be gone since.
            find_era(&federation, &controls).await;
            if has_news {
                // Whoever dials waits for the ledger's amendments.
                controls.redial();
            }
        }
    });
}

/// If the amendments have a later roster than this guardian's era, asks that roster for the eras.
///
/// Peers tell each other about eras, but those of another roster may not understand this guardian, or
/// not be on its list. Without this it would need the reserve.
async fn find_era(federation: &Federation, controls: &Controls) {
    let amended = federation.after_chain(&federation.amendments());
    if amended.roster_number() > federation.roster_number() {
        let later = eras(&amended, &Proxy::default(), ASKING_GAP).await;
        controls.eras.send_if_modified(|known| {
            later.extends(known, federation).then(|| *known = later.clone()).is_some()
        });
    }
}

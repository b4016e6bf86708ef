//! The signed pages that `harbormint audit` and `harbormint recover` read.

use std::net::SocketAddr;

use axum::{
    Extension, Router,
    extract::{DefaultBodyLimit, Path},
    http::StatusCode,
    routing::{get, post},
};
use bytes::Bytes;
use harbormint_checkpoint::{
    PAGE_CREDITS_MAX, PAGE_REDEMPTIONS_MAX, Redemptions, RedemptionsQuery,
};
use harbormint_ledger::Credited;
use harbormint_protocol::{CursorReport, HeadReport, Nonce, RequestId, decode, encode, price};
use harbormint_transport::fair::Allowance;

use harbormint_guardian::{Credits, Monitor, Report, Setup, Totals, era::SignedInventory};

pub(super) fn pages<R>(setup: &Setup<R>) -> Router {
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.controls.monitor().clone();
    let report = async move |Path(nonce): Path<Nonce>| {
        let (is_halted, may_report) = (monitor.permissions().halt.is_some(), may_report(&monitor));
        let (totals, epoch) = monitor.read(|status| (Totals::from(status), status.certified_epoch));
        let sign = || Report::sign(&keys.identity, &federation, nonce, totals, epoch, is_halted);
        may_report.then(|| encode(&sign())).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    let monitor = setup.controls.monitor().clone();
    let checkpoint = async move || monitor.certified().ok_or(StatusCode::NOT_FOUND);
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.controls.monitor().clone();
    let inventory = async move |Path(nonce): Path<Nonce>| {
        let sign = |it| encode(&SignedInventory::new(&keys.identity, &federation, nonce, it));
        monitor.inventory().map(sign).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    let (mint, keys, monitor) =
        (setup.federation.id(), setup.keys.clone(), setup.controls.monitor().clone());
    let pin = async move |Path(nonce): Path<Nonce>| {
        let sign = || CursorReport::sign(&keys.identity, mint, nonce, monitor.read(|it| it.pin));
        let may_testify = monitor.permissions().may_testify();
        may_testify.then(|| encode(&sign())).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.controls.monitor().clone();
    let head = async move |Path(nonce): Path<Nonce>| {
        let me = federation.find(&keys.identity.public());
        let ledger = monitor.amendments();
        let era = federation.entered_eras().map_or(0, |it| it.restarts().count() as u32);
        // Its word could lead a client back to a roster that has handed over without it.
        let is_pledged = ledger.replacements.may_have_ended(era);
        let me = me.filter(|_| monitor.permissions().may_answer() && !is_pledged);
        let head = ledger.chain.head(mint);
        let sign = |me| encode(&HeadReport::sign(&keys.identity, (mint, me), nonce, head));
        me.map(sign).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    Router::new()
        .route("/head/{nonce}", get(head))
        .route("/inventory/{nonce}", get(inventory))
        .route("/pin/{nonce}", get(pin))
        .route("/report/{nonce}", get(report))
        .route("/checkpoint", get(checkpoint))
        .merge(credits(setup))
        .merge(redemptions(setup))
}

fn may_report(monitor: &Monitor) -> bool {
    monitor.permissions().may_report(monitor.inventory().is_some())
}

fn credits<R>(setup: &Setup<R>) -> Router {
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.controls.monitor().clone();
    let page =
        async move |Path((start, end)): Path<(u64, u64)>,
                    Extension((_, allowance)): Extension<(SocketAddr, Allowance)>| {
            if end.checked_sub(start).is_none_or(|count| count > PAGE_CREDITS_MAX) {
                return Err(StatusCode::BAD_REQUEST);
            }
            let _payment =
                allowance.pay(price::PAGE * Credited::keys(start..end).len() as u32).await;
            let list = monitor.ledger();
            let credits = list.ok_or(StatusCode::SERVICE_UNAVAILABLE)?.credits(start..end).await;
            let credits = credits.ok_or(StatusCode::NOT_FOUND)?;
            Ok(encode(&Credits::sign(&keys.identity, &federation, start, credits)))
        };
    Router::new().route("/credits/{start}/{end}", get(page))
}

fn redemptions<R>(setup: &Setup<R>) -> Router {
    let (federation, keys) = (setup.federation.clone(), setup.keys.clone());
    let monitor = setup.controls.monitor().clone();
    let page = async move |Extension((_, allowance)): Extension<(SocketAddr, Allowance)>,
                           body: Bytes| {
        let query: RedemptionsQuery = decode(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
        let _payment = allowance.pay(price::PAGE * query.ids.len() as u32).await;
        // One that waits at its gate may hold a history that the mint has given up.
        let ledger = monitor.ledger().filter(|_| may_report(&monitor));

        let ledger = ledger.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        let positions = ledger.redemptions(query.end, &query.ids).await;
        let sign = |it| encode(&Redemptions::sign(&keys.identity, &federation, &query, it));
        positions.map(sign).ok_or(StatusCode::NOT_FOUND)
    };
    let bytes_max = size_of::<(Nonce, u64, u32)>() + PAGE_REDEMPTIONS_MAX * size_of::<RequestId>();
    Router::new().route("/redemptions", post(page).layer(DefaultBodyLimit::max(bytes_max)))
}

//! Following a mint's amendments. Guardians, gateways and the reserve serve them, and none is trusted.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use harbormint_protocol::{
    Chain, Eras, Federation, Guardian, HeadReport, Invite, Link, Nonce, SeatingLoss, Signpost,
    encode,
};
use harbormint_transport::http::proxy::Proxy;
use reqwest::StatusCode;
use tokio::time::{sleep, timeout};

use crate::{
    Config,
    pages::{Failure, Pages, Server, get},
};

/// With a guardian's ballots, the id of the amendment that its ledger has carried, and that is no link yet.
pub const CARRIED_HEADER: &str = "harbormint-carried";

/// With them too, the Unix time at which the keys of a rotation were announced, until they are in use.
pub const ANNOUNCED_HEADER: &str = "harbormint-announced";

/// How long the last guardians of a closed mint may take, before the reserve is asked in their place.
const GRACE: Duration = Duration::from_secs(1);
/// How long a guardian may take to state its head. Whoever waits has other guardians to hear in the time left.
const HEAD_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same for a guardian without whose word a client is stranded. Messages may be 5 s late.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(6);

/// Has `federation` follow every later link that the server at `url` shows. It needs a Tokio runtime.
///
/// It fails if the server does not answer, or shows a false link. The links before that stay.
pub async fn follow(federation: &Federation, url: &str, proxy: &Proxy) -> Result<(), Failure> {
    follow_with(&Server(proxy.client_for(url).build()?, url), federation).await
}

/// [`follow`] at a gateway. It also drops the links that a signed restart has lost, on the word of t guardians.
pub async fn follow_gateway(
    federation: &Federation,
    url: &str,
    proxy: &Proxy,
) -> Result<(), Failure> {
    follow_at_gateway(federation, &Server(proxy.client_for(url).build()?, url)).await
}

/// The same, over a connection that other calls share.
pub(crate) async fn follow_at_gateway(
    federation: &Federation,
    http: &impl Pages,
) -> Result<(), Failure> {
    let reports = |_, nonce, over| async move {
        let query = if over == 0 { String::new() } else { format!("?over={over}") };
        get(http, format!("head/{nonce}{query}")).await.ok().flatten()
    };
    follow_and_drop(http, federation, reports).await
}

/// The same at one guardian. It asks the others only if that one lacks a link.
pub async fn follow_guardian(
    federation: &Federation,
    url: &str,
    proxy: &Proxy,
) -> Result<(), Failure> {
    let reports =
        |theirs, nonce, over| async move { Some(head_reports(&theirs, nonce, over, proxy).await) };
    follow_and_drop(&Server(proxy.client_for(url).build()?, url), federation, reports).await
}

/// Shows the guardian at `url` our handovers, if it answers members in an era that one of them has ended.
///
/// It then runs from a disk image, and stops answering. A later receipt is left to halt it instead,
/// since a halt outlasts a reboot.
pub async fn remind_guardian(federation: &Federation, url: &str, proxy: &Proxy) -> Option<()> {
    let handovers = federation.handovers();
    let (ours, last) = (handovers.eras(), handovers.eras().beginning()?);
    let server = Server(proxy.client_for(url).build().ok()?, url);
    let theirs = get::<Eras>(&server, "eras".into()).await.ok()??;
    ours.extends(&theirs, federation).then_some(())?;
    get::<HeadReport>(&server, format!("head/{}", Nonce(rand::random()))).await.ok()??;

    let roster = federation.under_roster(theirs.roster_number_at(u64::MAX))?;
    let later = federation.held_receipt().filter(|it| it.position() > last.ledger.position);
    let shown = later.and_then(|it| it.with_seatings(federation.amendments().0.iter()));
    shown.is_none_or(|it| !it.verify(&roster)).then_some(())?;
    tracing::warn!(url, "a guardian has lost a change of its roster: showing it the handover");
    for part in ours.parts() {
        let page = format!("{}/handovers", url.trim_end_matches('/'));
        server.0.post(page).body(encode(&part)).send().await.ok()?;
    }
    Some(())
}

/// Tells all guardians where to ask for amendments, and waits for each for at most `patience`.
pub async fn show_signpost(federation: &Federation, signpost: &Signpost, patience: Duration) {
    let show = |site: Guardian| async move {
        let http = Proxy::default().client_for(&site.url).timeout(patience).build().ok()?;
        let page = format!("{}/signpost", site.url.trim_end_matches('/'));
        http.post(page).body(encode(signpost)).send().await.ok()
    };
    join_all(federation.all_sites().into_iter().map(show)).await;
}

/// What the guardians say of their last amendment.
///
/// It waits until t agree, and it has more reports than `over`. A client of a lost roster needs the word
/// of certain guardians, who may be the slowest.
pub async fn head_reports(
    federation: &Federation,
    nonce: Nonce,
    over: usize,
    proxy: &Proxy,
) -> Vec<HeadReport> {
    let patience = if over == 0 { HEAD_TIMEOUT } else { WITNESS_TIMEOUT };
    let ask_at = |id, site: Guardian| async move {
        let http = proxy.client_for(&site.url).timeout(patience).build().map_err(drop)?;
        let report = get::<HeadReport>(&Server(http, &site.url), format!("head/{nonce}")).await;
        report.ok().flatten().filter(|it| it.guardian() == id).ok_or(())
    };
    let ask = |id| federation.reach(id, move |site| ask_at(id, site));
    let mut calls = FuturesUnordered::from_iter(federation.guardian_ids().map(ask));
    let (mut reports, chain) = (Vec::new(), federation.amendments());
    while let Some(report) = calls.next().await {
        reports.extend(report);
        if reports.len() >= federation.t()
            && reports.len() > over
            && HeadReport::agreed(&reports, &chain, federation, nonce).is_some()
        {
            break;
        }
    }
    reports
}

/// The longest valid eras that any of the guardians shows within `patience`.
pub async fn eras(federation: &Federation, proxy: &Proxy, patience: Duration) -> Eras {
    let ask_at = |site: Guardian| async move {
        let http = proxy.client_for(&site.url).timeout(patience).build().ok()?;
        eras_at(&Server(http, &site.url), federation).await
    };
    let shown = join_all(federation.all_sites().into_iter().map(ask_at)).await;
    let longer = |known, it: Eras| if it.extends(&known, federation) { it } else { known };
    shown.into_iter().flatten().fold(Eras::default(), longer)
}

/// The longest valid eras among those of the first t guardians to answer, for a gateway to pass on.
pub async fn quorum_eras(federation: &Federation, proxy: &Proxy) -> Eras {
    let ask_at = |site: Guardian| async move {
        let http = proxy.client_for(&site.url).timeout(WITNESS_TIMEOUT).build().map_err(drop)?;
        get::<Eras>(&Server(http, &site.url), "eras".into()).await.ok().flatten().ok_or(())
    };
    let ask = |id| federation.reach(id, ask_at);
    let mut calls = FuturesUnordered::from_iter(federation.guardian_ids().map(ask));
    let (mut longest, mut answers) = (Eras::default(), 0);
    while answers < federation.t()
        && let Some(shown) = calls.next().await
    {
        answers += usize::from(shown.is_ok());
        longest = shown.ok().filter(|it| it.extends(&longest, federation)).unwrap_or(longest);
    }
    longest
}

async fn eras_at(http: &impl Pages, federation: &Federation) -> Option<Eras> {
    get::<Eras>(http, "eras".into()).await.ok()?.filter(|it| it.verify(federation))
}

async fn follow_with(http: &impl Pages, federation: &Federation) -> Result<(), Failure> {
    loop {
        let number = federation.amendments().0.len() + 1;
        let Some(link) = get(http, format!("amendments/{number}")).await? else {
            return Ok(());
        };
        federation.follow(&[link]);
        if federation.amendments().0.len() < number {
            return Err("it shows an amendment that the guardians have not endorsed".into());
        }
    }
}

/// If the server at `url` lacks our last link, takes its chain in place of ours, as far as `reports`
/// prove it. A server that only lags or withholds can prove nothing of the kind.
///
/// `reports` is given the mint as that server has it, whose roster may be another than ours, and
/// how many reports have been too few.
async fn follow_and_drop<F: Future<Output = Option<Vec<HeadReport>>>>(
    http: &impl Pages,
    federation: &Federation,
    reports: impl Fn(Federation, Nonce, usize) -> F,
) -> Result<(), Failure> {
    let (mint, ours) = (federation.id(), federation.amendments());
    let followed = follow_with(http, federation).await;
    let is_unchanged = || federation.amendments().head(mint) == ours.head(mint);
    let shared = match is_unchanged() {
        true => count_shared(http, &ours).await,
        false => Some(ours.0.len()),
    };
    let Some(shared) = shared else { return followed };
    let proven = async {
        let theirs = federation.with_amendments(&Chain(ours.0[..shared].to_vec()));
        follow_with(http, &theirs).await.ok()?;
        let eras = match ours.0[shared..].iter().any(|it| it.amendment.seating().is_some()) {
            true => eras_at(http, federation).await.unwrap_or_default(),
            false => Eras::default(),
        };

        // The server could add lost links after the head, or leave out true ones before it.
        let (nonce, mut over) = (Nonce(rand::random()), 0);
        let chain = loop {
            let reports = reports(theirs.share(), nonce, over).await?;
            // The guardians may have gone on by a link meanwhile.
            follow_with(http, &theirs).await.ok()?;
            let agreed = |client: &Federation| {
                HeadReport::agreed(&reports, &theirs.amendments(), client, nonce)
            };
            if let Some(chain) = agreed(federation) {
                break chain;
            }
            // t agree, but too few of them are in our roster. Our reserve, or slower guardians, may make up for that.
            let chain = agreed(&theirs)?;
            if federation.seating_loss(&chain, &eras) == Some(SeatingLoss::Countersigned) {
                break chain;
            }
            (over < reports.len() && reports.len() < theirs.n()).then_some(())?;
            over = reports.len();
        };
        (may_drop(federation, &chain, &eras) && is_unchanged()).then_some(chain)
    };
    if shared == ours.0.len() {
        follow_handovers(http, federation).await;
    } else if let Some(chain) = proven.await {
        federation.rely_on(&chain);
        follow_handovers(http, federation).await;
        return Ok(());
    }
    followed
}

/// Asks a server that has all our links for their handovers, if we lack any. It may not have them yet.
async fn follow_handovers(http: &impl Pages, federation: &Federation) {
    let roster = federation.amendments().roster_number();
    if federation.handovers().roster_number() < roster
        && federation.entered_eras().is_none()
        && let Ok(Some(eras)) = get(http, format!("eras?roster={roster}")).await
    {
        federation.follow_handovers(&eras);
    }
}

/// How many of our links the server at `url` has too. If it lacks the last, an earlier amendment that
/// has been made again, with other endorsements, counts as lost too.
async fn count_shared(http: &impl Pages, ours: &Chain) -> Option<usize> {
    for (index, link) in ours.0.iter().enumerate().rev() {
        let shown = get::<Link>(http, format!("amendments/{}", index + 1)).await.ok()?;
        let is_last = index + 1 == ours.0.len();
        if shown.is_some_and(|it| it == *link || is_last && it.amendment == link.amendment) {
            return Some(index + 1);
        }
    }
    Some(0)
}

/// Whether `chain` has all our seatings. Or else whether a signed restart has lost the others, and has
/// written off the [held receipt](Federation::hold_receipt) if that cannot be checked without them.
///
/// Disk images of an earlier roster report their head as truly as a restarted mint does.
fn may_drop(federation: &Federation, chain: &Chain, eras: &Eras) -> bool {
    let Some(loss) = federation.seating_loss(chain, eras) else { return true };
    let needs_links = federation.held_receipt().is_some_and(|it| {
        it.position() > eras.written_off()
            && it.was_signed(federation)
            && !it.was_signed(&federation.with_amendments(chain))
    });
    let is_accounted_for = loss != SeatingLoss::Unsigned && !needs_links;
    if !is_accounted_for {
        tracing::error!(
            "the guardians have lost a change of their roster, and no signed restart has written \
             that off. See \"Lost history\" in docs/recovering.md"
        );
    }
    is_accounted_for
}

/// [`follow`] at all guardians at once, until t have answered. It waits for each for at most `patience`.
///
/// Returns whether t have shown all that they have.
pub async fn follow_guardians(federation: &Federation, proxy: &Proxy, patience: Duration) -> bool {
    follow_quorum(federation, proxy, patience, None).await == Heard::Quorum
}

/// [`follow_guardians`] whenever a guardian's statement [does not verify](Config::unverified), for ever.
///
/// That is all that a client with the old roster gets once a guardian is added or removed.
pub async fn follow_resizing(Config { federation, unverified, .. }: Config) -> Infallible {
    loop {
        unverified.notified().await;
        follow_guardians(&federation, &Proxy::default(), HEAD_TIMEOUT).await;
        // A cheat can send such statements all the time.
        sleep(GRACE).await;
    }
}

/// How the guardians have answered.
#[derive(PartialEq)]
enum Heard {
    /// t have shown all that they have.
    Quorum,
    /// Fewer have, and each has had its time.
    Few,
    /// t have answered, but not all of them have caught up. The rest were not waited out.
    Behind,
}

/// Once t have answered, if only that they have not caught up, it waits `grace` for each further answer.
async fn follow_quorum(
    federation: &Federation,
    proxy: &Proxy,
    patience: Duration,
    grace: Option<Duration>,
) -> Heard {
    let ask_at = |site: Guardian| async move {
        match timeout(patience, follow_guardian(federation, &site.url, proxy)).await {
            Ok(Ok(())) => Ok(true),
            Ok(Err(failure)) if is_behind(&failure) => Ok(false),
            _ => Err(()),
        }
    };
    let ask = |id| async move { Some((id, federation.reach(id, ask_at).await.ok()?)) };
    // A round may run out of patience in the middle of a long chain.
    loop {
        let known = federation.amendments().0.len();
        let (mut asked, mut answered, mut current) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut calls = FuturesUnordered::new();
        while current.len() < federation.t() {
            // Each answer may say where the guardians are that have not answered.
            let roster =
                federation.guardian_ids().map(|id| (id, federation.sites(id)[0].url.clone()));
            calls.extend(roster.filter(|it| asked.insert(it.clone())).map(|(id, _)| ask(id)));
            let links = federation.amendments().0.len();
            let next = match grace.filter(|_| answered.len() >= federation.t()) {
                Some(grace) => timeout(grace, calls.next()).await,
                None => Ok(calls.next().await),
            };
            match next {
                Ok(Some(Some((guardian, is_current)))) => {
                    answered.insert(guardian);
                    current.extend(is_current.then_some(guardian));
                }
                Ok(None) => break,
                Err(_) if federation.amendments().0.len() == links => return Heard::Behind,
                Ok(Some(None)) | Err(_) => {}
            }
        }
        if current.len() >= federation.t() {
            return Heard::Quorum;
        }
        if federation.amendments().0.len() == known {
            return Heard::Few;
        }
    }
}

fn is_behind(failure: &Failure) -> bool {
    let status = failure.downcast_ref().and_then(reqwest::Error::status);
    status == Some(StatusCode::SERVICE_UNAVAILABLE)
}

/// Gets today's roster from whoever is still where `federation` says: the guardians, or else the reserve.
///
/// `reserve_url` overrides the federation's. Returns whether t guardians or the reserve have answered.
pub async fn follow_mint(
    federation: &Federation,
    reserve_url: Option<&str>,
    patience: Duration,
) -> bool {
    let proxy = Proxy::default();
    let ask_guardians = |grace| follow_quorum(federation, &proxy, patience, grace);
    // The reserve comes last, since it keeps a link that a signed restart has lost.
    let heard = ask_guardians(Some(GRACE)).await;
    if heard == Heard::Quorum {
        return true;
    }
    let known = federation.amendments().0.len();
    let url = reserve_url.map_or_else(|| federation.reserve_url(), String::from);
    let url = format!("{}/mints/{}", url.trim_end_matches('/'), federation.id());
    let answer = timeout(patience, follow(federation, &url, &proxy)).await;
    let has_learnt = federation.amendments().0.len() > known;
    let has_reserve = matches!(answer, Ok(Ok(())));
    // Without the reserve, a slow guardian may be the only one that knows.
    let asks_again = has_learnt || heard == Heard::Behind && !has_reserve;
    asks_again && ask_guardians(has_reserve.then_some(GRACE)).await == Heard::Quorum || has_reserve
}

/// [`follow_mint`], and failing that at the gateways of `invite`: all the founders may have left, and the reserve moved.
pub async fn follow_invite(federation: &Federation, invite: &Invite, patience: Duration) -> bool {
    if follow_mint(federation, None, patience).await {
        return true;
    }
    let proxy = &Proxy::default();
    let ask = |url| timeout(patience, follow(federation, url, proxy));
    join_all(invite.gateways.iter().map(String::as_str).map(ask)).await;
    follow_mint(federation, None, patience).await
}

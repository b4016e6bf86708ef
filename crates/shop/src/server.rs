//! Starting a shop.

use std::{future, net::SocketAddr, path::Path, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use harbormint_protocol::{Federation, Invite, Unit};
use harbormint_transport::{
    address::check_gateway_via,
    descriptors_max,
    http::{self, proxy::Proxy},
};
use harbormint_wallet::{Seed, Wallet, fetch_federation_via};
use rusqlite::Connection;
use tokio::{
    runtime::{Builder, Handle},
    sync::{Notify, Semaphore, watch},
    task::JoinSet,
};

use crate::{
    Config,
    books::{Books, write},
    cashier,
    config::public_url,
    database::{Database, skip_numbers},
    error::Error,
    filing,
    limits::{
        BATCHES_AT_ONCE_MAX, CONNECTIONS_MAX, HELD_BYTES_MAX, LOOK_UPS_AT_ONCE_MAX, MINT_TIMEOUT,
        SPARE_DESCRIPTORS, WEBHOOK_TIMEOUT,
    },
    metrics::Metrics,
    orders, owner, recall, routes,
    shop::{Cashier, Changes, Shop, Stage, Ways},
    transfers, treasurer,
    webhooks::{self, Webhook},
};

/// Runs the shop in `folder` for ever, unless it cannot start or its disk fails. It is safe to kill
/// at any moment.
pub fn serve(folder: &Path, config: Config) -> Result<()> {
    let (mut books, proxy) = (Database::open(folder)?, Proxy::from_env()?);
    // The wallet would pass over a gateway that it cannot use, and call the guardians.
    config.gateway.iter().try_for_each(|url| check_gateway_via(url, &proxy))?;
    let wallet_folder = folder.join("wallet");
    let turn = owner::wait_for_turn(folder)?;
    let wallet = open_wallet(&wallet_folder, &mut books, &config, &proxy)?;
    drop(turn);
    let unit = wallet.federation().charter().unit.clone();
    let runtime = |threads| {
        let unit = unit.clone();
        let show_unit = move || Unit::show_on_this_thread(unit.clone());
        Builder::new_multi_thread()
            .worker_threads(threads)
            .on_thread_start(show_unit)
            .enable_all()
            .build()
    };
    // The wallet's calls wait for the disk and the curves, so they get threads of their own.
    // Each sweep may hold one, and the payments that are being cashed must not wait for that.
    let (for_calls, for_wallet) = (runtime(4)?, runtime(2 + BATCHES_AT_ONCE_MAX)?);
    let stopped = for_calls.block_on(run(
        config,
        books,
        (wallet, &wallet_folder, &proxy),
        for_wallet.handle(),
    ));
    for_calls.shutdown_background();
    for_wallet.shutdown_background();
    stopped
}

async fn run(
    config: Config,
    mut database: Database,
    (wallet, wallet_folder, proxy): (Wallet, &Path, &Proxy),
    for_wallet: &Handle,
) -> Result<()> {
    let ways = Ways::new(&wallet, config.gateway.clone(), proxy.clone())?;
    let entrance = config.http.open(config.listen)?;
    let (address, cores) =
        (entrance.listener.local_addr()?, thread::available_parallelism()?.get());
    let url = own_url(&config, address, entrance.tls.is_some())?;
    let ((books, keeper), (cashier, queue, questions)) =
        (Books::new(), Cashier::new(for_wallet.clone()));
    let shop = Arc::new(Shop {
        books,
        wallet,
        wallet_folder: wallet_folder.into(),
        ways,
        stage: watch::Sender::new(Stage::Restoring),
        cashier,
        url: url.clone(),
        wallet_url: config.wallet_url.map(String::from),
        has_webhook: config.webhook.is_some(),
        verifiers: Arc::new(Semaphore::new(cores)),
        look_ups: Semaphore::new(LOOK_UPS_AT_ONCE_MAX),
        learning: Arc::default(),
        changes: Changes::new(),
        new_transfer: Notify::new(),
        new_event: Notify::new(),
        new_revocation: Notify::new(),
        till_marks: 0.into(),
        vain_marks: 0.into(),
        metrics: Metrics::new(),
    });
    let (open, pending) = database.transact(|books| {
        catch_up_with_wallet(&shop, books)?;
        transfers::note_returns(&shop, books, None)?;
        Ok((recall::open_orders(&shop, books)?, orders::pending(books)?))
    })?;

    let (mut tasks, starter) = (JoinSet::new(), shop.clone());
    let start = async move {
        let catch_up = async {
            let is_image = recall::restore(&starter).await?;
            recall::catch_up(&starter, open).await?;
            // This can take minutes, so the shop is open meanwhile. Each order's next refund asks anyway.
            if let Err(error) = transfers::recall_returns(&starter, None, is_image).await {
                tracing::warn!(%error, "cannot learn which refunds were taken back");
            }
            Ok(())
        };
        tokio::try_join!(catch_up, cashier::take_up(&starter, pending))?;
        future::pending().await
    };
    tasks.spawn_on(start, for_wallet);
    tasks.spawn_on(cashier::sweep(shop.clone(), queue), for_wallet);
    tasks.spawn_on(recall::answer(shop.clone(), questions), for_wallet);
    tasks.spawn_on(treasurer::make_transfers(shop.clone()), for_wallet);
    tasks.spawn_on(treasurer::keep_up(shop.clone()), for_wallet);
    tasks.spawn_on(filing::keep_filing(shop.clone()), for_wallet);
    if let Some(url) = config.webhook {
        let http = proxy.client_for(url.as_str()).timeout(WEBHOOK_TIMEOUT).build()?;
        tasks.spawn(webhooks::post_events(shop.clone(), Arc::new(Webhook { http, url })));
    }
    let capacity = http::Capacity {
        connections: descriptors_max().saturating_sub(SPARE_DESCRIPTORS).clamp(64, CONNECTIONS_MAX),
        bytes: HELD_BYTES_MAX,
        time_per_second: Duration::from_millis(500) * cores.min(4) as u32,
    };
    let mut site = http::Site::from(routes::router(shop.clone()));
    if entrance.metrics.is_some() {
        site = site.with_metrics(move || shop.metrics.encode());
    }
    tracing::info!(%address, till = format!("{url}/"), "shop listening");
    let ended = async {
        match tasks.join_next().await.context("the shop has no tasks")?? {
            // Then the books' thread has ended, and knows why.
            Err(Error::Stopping) => future::pending().await,
            ended => ended.context("a task of the shop has failed")?,
        }
        bail!("a task of the shop has ended")
    };
    tokio::select! {
        never = http::serve(entrance, site, capacity, |_, _| ()) => match never {},
        kept = tokio::task::spawn_blocking(|| keeper.run(database)) => kept?.context("the books cannot be kept"),
        ended = ended => ended,
    }
}

/// Makes the wallet at the first start. Later it must be the one that the books belong to.
fn open_wallet(
    folder: &Path,
    database: &mut Database,
    config: &Config,
    proxy: &Proxy,
) -> Result<Wallet> {
    let known: Option<String> = database
        .transact(|books| Ok(books.query_row("SELECT wallet FROM shop", (), |row| row.get(0))?))?;
    let command = format!("harbormint wallet --folder {}", folder.display());
    let invite = config.invite.as_deref().map(|it| read_invite(it, &config.gateway)).transpose()?;
    let wallet = match (Wallet::open(folder), &invite) {
        (Err(harbormint_wallet::Error::NoWallet(_)), _) if known.is_some() => {
            bail!("the shop's wallet is gone: bring it back with `{command} restore < BACKUP`")
        }
        (Err(harbormint_wallet::Error::NoWallet(_)), None) => {
            bail!("the first start needs --invite")
        }
        (Err(harbormint_wallet::Error::NoWallet(_)), Some(invite)) => {
            let seed = Seed::random(&mut rand::rng());
            Wallet::join(folder, &fetch(invite, proxy)?, &invite.gateways, &seed)?
        }
        (Ok(wallet), Some(invite)) if is_of_other_mint(invite, wallet.federation(), proxy) => {
            bail!(
                "--invite names another mint than that of {}: give a new folder with --data",
                folder.display()
            )
        }
        (opened, _) => opened?,
    };
    ensure!(
        !wallet.is_copy()?,
        "this folder is a copy or a backup. If the original is gone for good, run `{command} restore`"
    );
    let account = wallet.address().to_string();
    ensure!(
        known.is_none_or(|it| it == account),
        "the shop's books belong to a wallet with other words"
    );
    database.transact(|books| Ok(books.execute("UPDATE shop SET wallet = ?", [account])?))?;
    if !wallet.is_backed_up()? {
        tracing::warn!(
            "the shop's money has no backup: stop the shop, write down what `{command} words` \
             prints, and confirm it with `words --confirm`"
        );
    }
    Ok(wallet)
}

/// If the wallet was restored since the last start, the books may be older than they look.
fn catch_up_with_wallet(shop: &Shop, books: &Connection) -> Result<(), Error> {
    let payee = shop.wallet.payee()?.to_string();
    let is_new = write(books, "UPDATE shop SET payee = ?1 WHERE payee IS NOT ?1", [payee])? > 0;
    if is_new && shop.wallet.last_number()? > 0 {
        skip_numbers(books)?;
        orders::find_sweeps(shop, books)?;
        crate::transfers::renumber(shop, books)?;
    }
    // Release 0.5 kept no such note.
    if is_new || !books.prepare("SELECT 1 FROM restore_elsewhere")?.exists(())? {
        recall::note_restore_elsewhere(shop, books)?;
    }
    Ok(())
}

/// Any `gateways` take the place of the invite's own.
fn read_invite(text: &str, gateways: &[String]) -> Result<Invite> {
    let invite: Invite = text.parse().context("cannot read --invite")?;
    Ok(if gateways.is_empty() { invite } else { Invite { gateways: gateways.into(), ..invite } })
}

fn fetch(invite: &Invite, proxy: &Proxy) -> Result<Federation> {
    let fetching = fetch_federation_via(invite, &invite.gateways, proxy, MINT_TIMEOUT);
    Ok(Builder::new_current_thread().enable_all().build()?.block_on(fetching)?)
}

/// A mint's fingerprint changes when a guardian moves, so only the invite's file can tell. If that
/// cannot be fetched the answer is no, since a shop must start while its mint is down.
fn is_of_other_mint(invite: &Invite, own: &Federation, proxy: &Proxy) -> bool {
    invite.fingerprint != own.fingerprint()
        && fetch(invite, proxy).is_ok_and(|named| named.id() != own.id())
}

/// Without a slash at its end.
fn own_url(config: &Config, address: SocketAddr, has_tls: bool) -> Result<String> {
    let guess = public_url(&format!("http{}://{address}", if has_tls { "s" } else { "" })).ok();
    let url = config.public_url.clone().or(guess.filter(|_| !address.ip().is_unspecified()));
    let url = url.context("give --public-url, so that payers' wallets can find this shop")?;
    Ok(url.as_str().trim_end_matches('/').into())
}

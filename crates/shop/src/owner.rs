//! Filing what an owner's command has taken back, whether the shop runs or not.

use std::{fs::File, io, path::Path, thread::sleep, time::Instant};

use anyhow::{Result, bail, ensure};
use harbormint_anchor::Watermark;
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{self as wallet, Kind, Network, Wallet};
use tokio::runtime::Builder;

use crate::{
    database::Database,
    limits::{BUSY_PAUSE, MINT_TIMEOUT, PATIENCE},
    recall, revocations,
};

/// Returns once the ledger has the removed API keys and the replaced secrets of the shop in `folder`.
///
/// If it fails, the shop files them when it can. Any `gateways` take the place of the wallet's.
pub fn file_revocations(folder: &Path, gateways: &[String]) -> Result<()> {
    let mut books = Database::open(folder)?;
    let turn = wait_for_turn(folder)?;
    let wallet = match Wallet::open(&folder.join("wallet")) {
        Err(wallet::Error::InUse(_)) => {
            drop(turn);
            return wait_for_shop(&mut books);
        }
        opened => opened?,
    };
    let is_restoring = wallet.pending()?.iter().any(|it| matches!(it.kind, Kind::Restore(_)));
    ensure!(!is_restoring, "the wallet's restore has not ended");
    let has_missed = books.transact(|books| Ok(recall::has_missed_restore(&wallet, books)?))?;
    let gateways = if gateways.is_empty() { wallet.gateways() } else { gateways.into() };
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let proxy = Proxy::from_env()?;
        let network = Network::over(wallet.federation(), &gateways, &proxy, MINT_TIMEOUT);
        let network = &network.without_fallbacks();
        ensure!(!recall::is_image(&wallet, network, has_missed).await?, "this is an old image");
        for (subject, text) in due(&mut books)? {
            revocations::mark(&wallet, network, &subject, &text).await?;
            books.transact(|books| Ok(revocations::note_filed(books, &subject, &text)?))?;
        }
        Ok(wallet.keep_amendments()?)
    })
}

/// A command keeps its turn while it has the wallet, so a start waits for that, but not for another shop.
pub fn wait_for_turn(folder: &Path) -> io::Result<File> {
    // The folder's own lock is taken for each commit.
    let turn = File::open(folder.join(Watermark::NAME))?;
    turn.lock().map(|()| turn)
}

fn wait_for_shop(books: &mut Database) -> Result<()> {
    let paid = "SELECT 1 FROM orders WHERE paid IS NOT NULL";
    let has_sold = books.transact(|books| Ok(books.prepare(paid)?.exists(())?))?;
    let began = Instant::now();
    while !due(books)?.is_empty() {
        if !has_sold || began.elapsed() > PATIENCE {
            bail!("that takes a note, and an answer from the mint");
        }
        sleep(BUSY_PAUSE);
    }
    Ok(())
}

/// The marks of orders and codes are left to the shop, which first reads what later books have filed.
fn due(books: &mut Database) -> Result<Vec<(String, String)>> {
    let mut due = books.transact(|books| Ok(revocations::due(books)?))?;
    due.retain(|(subject, _)| ["key ", "secret "].iter().any(|it| subject.starts_with(it)));
    Ok(due)
}

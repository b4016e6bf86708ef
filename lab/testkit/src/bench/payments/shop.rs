//! Sales at a steady rate, whether or not the shop keeps up.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Json, Router, routing::post};
use clap::Args;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_devnet::{LocalShop, ShopApi, draft};
use harbormint_protocol::{Amount, Memo, Payee, PaymentRequest, Root, Salt, Tag, Token};
use harbormint_wallet::{Keys, Pointer};
use rayon::prelude::*;
use reqwest::Client;
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::mpsc,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep_until, timeout},
};

use super::mint::Mint;

/// What `docs/shop-reference.md` tells the operator of a busy shop's gateway.
pub const GATEWAY_RATE_LIMIT: u32 = 2_000;

/// Make orders of 1.00 to 200.00, pay each with a cheque or a token, and wait for its webhook.
#[derive(Args)]
pub struct Load {
    /// Sales a second, at random moments.
    #[arg(long, default_value_t = 500)]
    rate: u32,

    #[arg(long, default_value_t = 60)]
    seconds: u32,

    /// So many are paid with a token, as by a payer who is offline or has an earlier release.
    #[arg(long, default_value_t = 10)]
    token_percent: u32,

    /// So many more are tried with notes that are spent.
    #[arg(long, default_value_t = 1)]
    spent_percent: u32,
}

/// A payer's notes. Those for a cheque cover its fees too.
struct Purchase {
    price: Amount,
    notes: Token,
    by_cheque: bool,
}

impl Load {
    pub async fn run(&self, mint: Mint) -> Result<()> {
        let count = self.rate as usize * self.seconds as usize;
        let fee = mint.local.federation().active_keyset().note_fee().0.0;
        let purchase = |_| {
            let price = Amount((100.0 * 200f64.powf(rand::random())) as u64);
            let by_cheque = !rand::random_ratio(self.token_percent, 100);
            let fees = if by_cheque { fee * price.denominations().count() as u64 } else { 0 };
            Purchase { price, notes: mint.token(price.0 + fees), by_cheque }
        };
        let good: Vec<_> = (0..count).into_par_iter().map(purchase).collect();
        let spent: Vec<_> = (0..count * self.spent_percent as usize / 100).map(purchase).collect();
        let total: u64 = good.iter().map(|it| it.price.0).sum();
        let (cheat, till) = (mint.member("cheat")?, mint.member("shop/wallet")?);
        // This backs the notes that were made above.
        cheat.deposit(
            good.iter().chain(&spent).flat_map(|it| it.notes.amount()).map(|it| it.0).sum(),
        )?;
        let (wallet, network) = cheat.open()?;
        for part in spent.chunks(500) {
            let offers: Result<Vec<_>> =
                part.iter().map(|it| mint.offer(it.notes.clone())).collect();
            wallet.receive_many(&network, &offers?).await?;
        }

        let ((heard, mut hooks), listener) =
            (mpsc::unbounded_channel(), TcpListener::bind("127.0.0.1:0").await?);
        let mut shop = LocalShop::new(&mint.local)?;
        shop.launch.arguments.push(format!("--webhook=http://{}/", listener.local_addr()?).into());
        let hook = async move |Json(event): Json<Value>| drop(heard.send(event));
        tokio::spawn(axum::serve(listener, Router::new().route("/", post(hook))).into_future());
        shop.restart()?;

        let http =
            Client::builder().no_proxy().pool_idle_timeout(Duration::from_secs(20)).build()?;
        let (began, mut sales) = (Instant::now() + Duration::from_secs(1), JoinSet::new());
        for (purchases, status) in [(good, "paid"), (spent, "spent")] {
            for purchase in purchases {
                let due = began + Duration::from_secs(self.seconds.into()).mul_f64(rand::random());
                sales.spawn(sell(http.clone(), shop.api.clone(), (purchase, status), due));
            }
        }
        let mut waits = sales.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        let (took_s, mut announced) = (began.elapsed().as_secs_f64(), BTreeSet::new());
        while announced.len() < count {
            let event = timeout(Duration::from_secs(60), hooks.recv()).await.ok().flatten();
            announced
                .insert(event.context("a webhook is missing")?["data"]["order"]["id"].to_string());
        }
        let announced_s = began.elapsed().as_secs_f64();
        waits.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100].as_millis());
        println!(
            "{count} payments in {took_s:.1} s, and all webhooks in {announced_s:.1} s: p50 {p50} ms, p99 {p99} ms, slowest {max} ms"
        );

        let (began, all) =
            (Instant::now(), json!({ "amount": shop.api.get("/v1/balance")?["spendable"] }));
        while shop.api.post("/v1/payouts", Some("all"), &all)?["status"] == "pending" {}
        println!("paid out in {:.1} s", began.elapsed().as_secs_f64());
        shop.kill();
        let fees = till.run("history --totals")?["totals"]["fees"].as_u64().unwrap_or(0);
        let left = till.open()?.0.balance()?.spendable.0;
        let out = till.run("account")?["amount"].take();
        ensure!(
            out == all["amount"] && out == total - fees - left,
            "the shop's money does not add up"
        );
        Ok(())
    }
}

/// How long after it was `due` an order was made, and its payer had the answer.
async fn sell(
    http: Client,
    api: ShopApi,
    (Purchase { price, notes, by_cheque }, status): (Purchase, &str),
    due: Instant,
) -> Result<Duration> {
    sleep_until(due).await;
    let call = |path, body: &Value| {
        http.post(format!("{}{path}", api.url)).bearer_auth(&api.key).json(body)
    };
    let order = call("/v1/orders", &json!({ "amount": price, "memo": "Groceries" }));
    let id = notes.id();
    let order: Value = order.header("idempotency-key", id.to_string()).send().await?.json().await?;
    let request: PaymentRequest = order["request"].as_str().unwrap_or_default().parse()?;
    let payee = request.terms().payee;
    let write = move || match by_cheque {
        true => draft::cheque_with(&notes, payee, price, root_for(&payee)).to_string(),
        false => notes.to_string(),
    };
    let delivery = json!({ "request": order["request"], "token": spawn_blocking(write).await? });
    let mut answer = json!({ "status": "pending" });
    while answer["status"] == "pending" {
        answer = call("/pay", &delivery).send().await?.json().await?;
    }
    let wait = due.elapsed();
    ensure!(answer["status"] == status, "the answer should be {status}, and is {answer}");
    if status == "paid" {
        let signature = serde_json::from_value(answer["signature"].take())?;
        ensure!(request.is_acknowledged(id, &signature), "a payer's proof is false");
    }
    Ok(wait)
}

/// A new root, and the memo that gives it to the shop, as a wallet's cheque has them.
fn root_for(payee: &Payee) -> (Root, Memo) {
    let own = SigningKey::from_seed(rand::random());
    let pointer = Pointer { key: Tag::of(&own), ..Pointer::to_payee(payee) };
    let memo = Keys::of_address(payee).memo(Salt(rand::random()), Some(pointer));
    (Root::agreed(&own, &payee.key), memo)
}

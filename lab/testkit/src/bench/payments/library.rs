//! Each call of the Rust wallet that reads its files or asks the mint.

use anyhow::{Context, Result, anyhow, ensure};
use harbormint_devnet::ShopApi;
use harbormint_protocol::Amount;
use harbormint_transport::http::proxy::Proxy;
use harbormint_wallet::{
    AnyToken, Destination, Label, Operation, Order, Payment, Progress, Recipient, Wallet, Written,
};
use serde_json::json;

use super::{
    mint::{Member, Mint},
    wallet::Times,
};

const AMOUNT: Amount = Amount(1234);

pub async fn time(
    times: &mut Times,
    mint: &Mint,
    shop: &ShopApi,
    member: &Member,
    other: &Member,
) -> Result<()> {
    macro_rules! timed {
        ($wallet:ident.$call:ident $($rest:tt)*) => {{
            let name = concat!("Wallet::", stringify!($call));
            times.of(name, async { $wallet.$call $($rest)* }).await?
        }};
    }
    let (mut other, ref network) = other.open()?;
    let mut wallet = times.of("Wallet::open", async { Wallet::open(&member.folder) }).await?;
    let (own, payee, proxy) = (timed!(wallet.payee()), other.payee()?, &Proxy::default());
    timed!(wallet.balance());
    timed!(wallet.reach());
    timed!(wallet.history(20));
    timed!(wallet.history_during(0..1, 20));
    timed!(wallet.pending());
    timed!(wallet.undelivered());
    timed!(wallet.open_payees());
    timed!(wallet.accounts());
    timed!(wallet.read_notices(network).await);
    timed!(wallet.is_copy());
    timed!(wallet.confirm_backup(wallet.seed()));
    timed!(wallet.is_backed_up());
    timed!(wallet.keep_amendments());
    timed!(wallet.take_update(&other.update_after(0)));
    timed!(wallet.resume_change(network).await);

    timed!(wallet.quote_send(AMOUNT));
    timed!(wallet.make_change(network, AMOUNT).await);
    times.of("Wallet::can_send", async { wallet.can_send(AMOUNT) }).await;
    let (ref sent @ Operation { number, .. }, _) = saved(timed!(wallet.send(AMOUNT)))?;
    timed!(wallet.operation(number));
    timed!(wallet.token_of(sent));
    let token = AnyToken::Open(timed!(wallet.token(number)));
    timed!(wallet.quote_receive(&token));
    timed!(wallet.check_token(network, &token).await);
    timed!(wallet.check_payment(network, number).await);
    done(timed!(wallet.take_back(network, number).await))?;
    timed!(wallet.quote_lock(AMOUNT));
    done(timed!(wallet.lock(network, AMOUNT, payee).await))?;

    let [first, second, third] = [AMOUNT.0; 3].map(|amount| mint.token(amount));
    let offers = [mint.offer(third)?];
    done(timed!(wallet.receive(network, &first).await))?;
    saved(timed!(wallet.receive_offline(&second)))?;
    ensure!(timed!(wallet.resume(network).await).len() == 1, "a token is not reissued");
    timed!(wallet.receive_many(network, &offers).await)[0].context("a token is refused")?;
    let mut locked = Vec::new();
    for _ in 0..3 {
        let lock = done(other.lock(network, AMOUNT, own).await?)?;
        locked.push(other.locked_token(lock.number)?);
    }
    done(timed!(wallet.accept(network, &locked[0]).await))?;
    done(timed!(wallet.recover(network, &locked[1]).await))?;
    saved(timed!(wallet.accept_offline(&locked[2])))?;
    wallet.resume(network).await?;

    let order = || Order { amount: AMOUNT, ..Order::default() };
    timed!(wallet.request(order()));
    timed!(wallet.request_at(order(), &shop.url));
    let mut waiting = timed!(wallet.request_and_wait(order()));
    let request = waiting.request().context("the wallet does not wait")?;
    let answer = done(other.pay_in_person(network, request).await?)?;
    let answer = other.locked_token(answer.number)?;
    saved(timed!(wallet.accept_awaited(&mut waiting, &answer)))?;
    wallet.resume(network).await?;
    let sale = shop.post("/v1/orders", None, &json!({ "amount": AMOUNT }))?;
    let requests = [other.request(order())?, sale["request"].as_str().unwrap_or_default().parse()?];
    timed!(wallet.quote_pay(&requests[0], proxy));
    let paid = done(timed!(wallet.pay_in_person(network, &requests[0]).await))?;
    let proof = timed!(wallet.proof(paid.number)).context("a payment has no proof")?;
    timed!(wallet.verify_proof(&proof));
    timed!(wallet.request_of(paid.number));
    timed!(wallet.locked_token(paid.number));
    wallet.make_change(network, AMOUNT).await?;
    let (paid, _) = saved(timed!(wallet.pay_by_token(&requests[1], proxy)))?;
    timed!(wallet.deliver(network, (proxy, network.timeout), paid.number).await);
    wallet.proof(paid.number)?.context("the shop has not confirmed a payment")?;

    let wages = [(); 11].map(|()| Payment {
        label: Label { key: rand::random::<u128>().to_string(), memo: String::new() },
        to: Recipient::Payee(payee),
        amount: AMOUNT,
    });
    let wage = done(timed!(wallet.pay_once(network, &wages[0]).await))?;
    timed!(wallet.label(wage.number));
    timed!(wallet.paid_under(&wages[0].label.key));
    timed!(wallet.paid_before(&wages[0]));
    timed!(wallet.quote_many(&wages));
    timed!(wallet.pay_many(network, &wages).await);

    done(timed!(wallet.faucet(network, AMOUNT).await))?;
    timed!(wallet.quote_deposit(AMOUNT));
    done(timed!(wallet.deposit(network, AMOUNT).await))?;
    timed!(wallet.quote_redeem(AMOUNT));
    done(timed!(wallet.redeem(network, AMOUNT, Destination::Own).await))?;
    timed!(wallet.restock(network).await);
    timed!(wallet.check_all(network).await);
    Ok(())
}

/// Moves all of the member's money to a new device, which has only the words.
pub async fn time_restore(times: &mut Times, member: &Member) -> Result<()> {
    let ((old, network), folder) = (member.open()?, member.folder.with_extension("restored"));
    let mut new = Wallet::recall(&folder, old.federation(), &old.gateways(), old.seed())?;
    done(times.of("Wallet::restore, from the words", new.restore(&network, &[])).await?)?;
    let all = |wallet: Wallet| wallet.balance().map(|it| it.spendable.0 + it.unclaimed.0);
    ensure!(all(new)? == all(old)?, "the words have not found all the money");
    Ok(())
}

fn done(progress: Progress) -> Result<Operation> {
    match progress {
        Progress::Done(operation) => Ok(operation),
        other => Err(anyhow!("{other}")),
    }
}

fn saved<T>(written: Written<T>) -> Result<T> {
    written.saved().map_err(|doubt| anyhow!("{doubt}"))
}

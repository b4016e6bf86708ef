//! When a webhook is tried again, by which way, and how it is signed.

use axum::{extract::Request, response::Response};
use harbormint_devnet::http;
use tokio::runtime::Runtime;

use super::*;

/// A receiver, or a proxy, that tells the test of each call and gives the answer that the test has set.
struct Receiver {
    url: String,
    calls: mpsc::Receiver<(String, HeaderMap)>,
    answer: &'static Mutex<(u16, &'static str)>,
    _runtime: Runtime,
}

impl Receiver {
    fn open(status: u16, retry_after: &'static str) -> Self {
        let (heard, calls) = mpsc::channel();
        let answer = &*Box::leak(Box::new(Mutex::new((status, retry_after))));
        let take = async move |call: Request| {
            let (status, pause) = *answer.lock().unwrap();
            _ = heard.send((call.uri().to_string(), call.headers().clone()));
            Response::builder()
                .status(status)
                .header("retry-after", pause)
                .body(String::new())
                .unwrap()
        };
        let runtime = Runtime::new().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, Router::new().fallback(take)).into_future());
        Self { url, calls, answer, _runtime: runtime }
    }
}

/// How often the first event has failed, and in how many seconds it is tried again.
fn standing(shop: &LocalShop) -> (u32, Option<i64>) {
    let books = rusqlite::Connection::open(shop.folder.join("shop.sqlite")).unwrap();
    let query = "SELECT attempts, due - created FROM events ORDER BY number";
    books.query_row(query, (), |row| row.try_into()).unwrap()
}

#[test]
fn a_webhook_heeds_a_pause_outlasts_restarts_and_is_given_up_by_age() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let (mut shop, receiver) = (LocalShop::new(&local).unwrap(), Receiver::open(429, "600"));
    let private = local.ports().web_wallet();
    let options = [format!("--webhook={}", receiver.url), format!("--listen-metrics={private}")];
    shop.launch.arguments.extend(options.map(Into::into));
    shop.restart().unwrap();
    sell(&shop.api, &alice, "A", 7);
    poll(|| Ok(standing(&shop).0 == 1)).unwrap();
    assert!(standing(&shop).1 >= Some(600));

    shop.kill();
    let books = rusqlite::Connection::open(shop.folder.join("shop.sqlite")).unwrap();
    books.execute("UPDATE events SET attempts = 1000", ()).unwrap();
    drop(books);
    *receiver.answer.lock().unwrap() = (503, "");
    shop.restart().unwrap();
    poll(|| Ok(standing(&shop).0 > 1000)).unwrap();
    assert!(standing(&shop).1.is_some());

    restart_ahead(&mut shop, "+4d");
    poll(|| Ok(standing(&shop).1.is_none())).unwrap();
    let metrics = || http::get(&format!("http://{private}/metrics"));
    let has_given_up = |count: u8| {
        let line = format!("\nharbormint_shop_webhooks_given_up_total {count}\n");
        poll(|| Ok(String::from_utf8(metrics()?)?.contains(&line))).unwrap();
    };
    has_given_up(1);
    *receiver.answer.lock().unwrap() = (410, "");
    sell(&shop.api, &alice, "B", 7);
    has_given_up(2);
}

#[test]
fn a_webhook_takes_the_proxy_and_is_signed_with_both_secrets_after_a_change() {
    let folder = tempfile::tempdir().unwrap();
    let (local, alice, _) = euros(folder.path());
    let (mut shop, proxy) = (LocalShop::new(&local).unwrap(), Receiver::open(200, ""));
    shop.launch.arguments.push("--webhook=http://program.test/hook".into());
    let variables = [("ALL_PROXY", proxy.url.as_str()), ("NO_PROXY", "127.0.0.1")];
    shop.launch.environment.extend(variables.map(|(name, value)| (name, value.into())));
    shop.restart().unwrap();
    let signatures_of = |id: &str| {
        sell(&shop.api, &alice, id, 7);
        let (url, headers) = proxy.calls.recv().unwrap();
        assert!(url == "http://program.test/hook" && headers.contains_key("user-agent"), "{url}");
        headers["webhook-signature"].to_str().unwrap().split(' ').count()
    };
    assert_eq!(signatures_of("A"), 1);
    let [old, new] =
        ["", " --rotate"].map(|it| shop.command(&format!("webhook-secret{it}")).unwrap());
    assert!(old != new && shop.command("webhook-secret").unwrap() == new);
    assert_eq!(signatures_of("B"), 2);
}

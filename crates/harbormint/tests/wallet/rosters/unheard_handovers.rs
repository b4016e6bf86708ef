//! A guardian's ledger has ended its era, and it cannot read the handover at the reserve.

use super::*;

/// The stand-in passes every call on to the reserve, but for those that read its board.
#[test]
fn a_guardian_that_cannot_read_the_board_learns_of_an_addition_from_its_peers() {
    let folder = tempfile::tempdir().unwrap();
    let mut mint = Changing::found(folder.path());
    mint.change(None, true);
    let reserve = mint.local.url(Node::Reserve);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let pass_on = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        if uri.path().ends_with("/minutes") {
            return Err(StatusCode::BAD_GATEWAY);
        }
        let call = http.request(method, format!("{reserve}{uri}")).headers(headers).body(body);
        let answer = call.send().await.map_err(|_| StatusCode::BAD_GATEWAY)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        Ok((status, headers, answer.bytes().await.map_err(|_| StatusCode::BAD_GATEWAY)?))
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("--reserve-url=http://{}", listener.local_addr().unwrap());
    runtime.spawn(async { axum::serve(listener, Router::new().fallback(pass_on)).await });
    mint.stop(&[4]);
    mint.newcomers[0] = guardian_in(&mint.local, (&mint.home(4), 4), &["guardian", &url]);
    mint.wait_until_ready(&[4]);

    mint.change(None, true);
    let status = || serde_json::from_str::<Status>(&mint.page(4, "/status").1).ok();
    until(|| status().is_some_and(|it| it.is_ready() && it.readiness.census.guardians == 6));
}

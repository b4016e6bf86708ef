//! The connections to a gateway, or to a proxy before it.

#![allow(clippy::unwrap_used)]

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use harbormint_client::gateway::{Dialer, Http, Link};
use http::{HeaderMap, Method, Response};
use rustls::{ServerConfig, crypto::aws_lc_rs, pki_types::PrivateKeyDer};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};
use tokio_rustls::TlsAcceptor;

/// On a slow line, an answer takes longer than the turns last, and a new connection longer still.
#[tokio::test]
async fn a_call_takes_a_connection_that_comes_free_while_it_dials() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        // This fills the listener's queue, so that no further dial ends.
        let _last = TcpStream::connect(address).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        while let Some(line) = lines.next_line().await.unwrap() {
            if line.is_empty() {
                lines.get_mut().write_all(b"HTTP/1.1 204 OK\r\n\r\n").await.unwrap();
            }
        }
    });
    let link = Link::new(&format!("http://{address}"), Dialer::default()).unwrap();
    let call = |_| link.call(Method::GET, "/", HeaderMap::new(), Bytes::new());
    let answers = futures::future::try_join_all([(); 3].map(call)).await.unwrap();
    assert!(answers.iter().all(|it| it.status == 204));
}

/// A server's side of HTTP/2 over TLS, and a link to it.
async fn secured() -> (TlsAcceptor, TcpListener, Link) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let tls = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut tls = tls.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
    tls.alpn_protocols = vec![b"h2".into()];
    let (tls, listener) =
        (TlsAcceptor::from(Arc::new(tls)), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("https://{}", listener.local_addr().unwrap());
    (tls, listener, Link::new(&url, Dialer::trusting(made.cert.der()).unwrap()).unwrap())
}

/// As nginx does after a thousand calls.
#[tokio::test]
async fn calls_that_a_server_has_left_unhandled_go_to_a_new_connection() {
    let (tls, listener, link) = secured().await;
    tokio::spawn(async move {
        let accept = async || tls.accept(listener.accept().await.unwrap().0).await.unwrap();
        let (mut first, mut heard) = (accept().await, Vec::new());
        // The header of the frame with the third call: HEADERS, its flags, and stream 5.
        while !heard.ends_with(&[1, 5, 0, 0, 0, 5]) {
            heard.push(first.read_u8().await.unwrap());
        }
        let (settings, go_away) = ([0, 0, 0, 4, 0, 0, 0, 0, 0], [0, 0, 8, 7, 0, 0, 0, 0, 0]);
        first.write_all(&[&settings[..], &go_away, &[0; 8]].concat()).await.unwrap();
        first.flush().await.unwrap();
        let mut second = h2::server::handshake(accept().await).await.unwrap();
        while let Some(Ok((_, mut answer))) = second.accept().await {
            answer.send_response(Response::new(()), true).unwrap();
        }
    });
    let call = |_| link.call(Method::GET, "/", HeaderMap::new(), Bytes::new());
    futures::future::try_join_all([(); 3].map(call)).await.unwrap();
    assert_eq!(link.connections(), 2);
}

#[tokio::test]
async fn many_calls_are_each_handled_once_by_a_server_that_takes_two_on_a_connection() {
    let (tls, listener, link) = secured().await;
    let (note, mut handled) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        loop {
            let (stream, note) = (tls.accept(listener.accept().await.unwrap().0), note.clone());
            tokio::spawn(async move {
                let mut connection = h2::server::handshake(stream.await.unwrap()).await.unwrap();
                for count in 0.. {
                    let Some(Ok((call, mut answer))) = connection.accept().await else { break };
                    if count < 2 {
                        note.send(call.uri().path().to_owned()).unwrap();
                        answer.send_response(Response::new(()), true).unwrap();
                    } else {
                        answer.send_reset(h2::Reason::REFUSED_STREAM);
                        connection.graceful_shutdown();
                    }
                }
            });
        }
    });
    let paths = Vec::from_iter((10..50).map(|it| format!("/{it}")));
    let calls = paths.iter().map(|it| link.call(Method::GET, it, HeaderMap::new(), Bytes::new()));
    futures::future::try_join_all(calls).await.unwrap();
    let mut seen = Vec::from_iter(std::iter::from_fn(|| handled.try_recv().ok()));
    seen.sort();
    assert_eq!(seen, paths);
}

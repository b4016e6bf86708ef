//! The connections that a wallet makes to its gateway, as a relay between the two sees them.

use std::{
    fs,
    io::{self, BufRead, BufReader, Write},
    net::{Shutdown, TcpListener, TcpStream},
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use harbormint_client::{
    Error,
    gateway::{Dialer, Gateway, Link},
};
use harbormint_testkit::local::{Local, Node};
use serde_json::Value;
use tokio::{
    runtime::Runtime,
    time::{sleep, timeout},
};

use crate::{Member, federation};

/// Hands each connection to `serve`. Returns where it listens, and how many it has had.
fn listen(
    serve: impl Fn(TcpStream) -> io::Result<()> + Clone + Send + 'static,
) -> (String, Arc<AtomicUsize>) {
    let (listener, count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
    let listening = (listener.local_addr().unwrap().to_string(), Arc::clone(&count));
    thread::spawn(move || {
        for near in listener.incoming() {
            AtomicUsize::fetch_add(&count, 1, Relaxed);
            let serve = serve.clone();
            thread::spawn(move || serve(near?));
        }
    });
    listening
}

/// Passes bytes both ways. Those from `far` are lost while the link `is_dead`.
fn relay(near: &TcpStream, far: &TcpStream, is_dead: impl Fn() -> bool + Sync) -> io::Result<()> {
    thread::scope(|scope| {
        scope.spawn(|| (io::copy(&mut { near }, &mut { far }), far.shutdown(Shutdown::Write)));
        let mut from = BufReader::new(far);
        while let bytes @ [_, ..] = from.fill_buf()? {
            let length = bytes.len();
            if !is_dead() {
                { near }.write_all(bytes)?;
            }
            from.consume(length);
        }
        near.shutdown(Shutdown::Write)
    })
}

/// Starts a second gateway, with TLS. Returns its address, and a dialer that trusts it.
fn tls_gateway(local: &mut Local, folder: &Path) -> (String, Dialer) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let [certificate, key] = ["crt", "key"].map(|name| folder.join(name));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let flags = ["--tls-certificate".into(), certificate, "--tls-key".into(), key];
    local.command_line(Node::Gateway(1)).extend(flags.map(Into::into));
    local.start(Node::Gateway(1)).unwrap();
    let dialer = Dialer::trusting(made.cert.der()).unwrap();
    (local.url(Node::Gateway(1)).replace("http://", ""), dialer)
}

impl Member {
    fn trusting(&self, folder: &Path, proxy: &str, arguments: &str) -> Value {
        let mut command = self.command(&format!("{arguments} --timeout 600"));
        command.env_clear().env("HARBORMINT_WALLET", &self.0).env("ALL_PROXY", proxy);
        let output = command.env("SSL_CERT_FILE", folder.join("crt")).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

#[test]
fn a_payment_takes_one_connection_and_asks_about_no_note() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut local) = (folder.path(), federation(folder.path()));
    let alice = Member::funded(&local, folder);
    let (gateway, _) = tls_gateway(&mut local, folder);
    let (address, count) =
        listen(move |near| relay(&near, &TcpStream::connect(&gateway)?, || false));
    let run = |command: &str| {
        let said = alice.trusting(folder, "", &format!("{command} --gateway https://{address}"));
        (said, count.swap(0, Relaxed))
    };
    // A machine that stalls for seconds has the wallet connect and ask again.
    let takes_one = |_| {
        let (sent, sending) = run("send 5");
        let (_, receiving) = run(&format!("receive {}", sent["token"].as_str().unwrap()));
        [sending, receiving] == [1, 1]
    };
    assert!((0..5).any(takes_one));

    let checks = || {
        let metrics = local.get(Node::Gateway(0), "/metrics").unwrap();
        metrics.lines().find(|it| it.contains("path=\"/check\"")).map(String::from)
    };
    assert!((0..5).any(|_| (checks(), alice.succeeds("send 5")).0 == checks()));
}

#[test]
fn an_http_proxy_gets_a_tunnel_for_tls_and_whole_urls_otherwise() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut local) = (folder.path(), federation(folder.path()));
    let alice = Member::funded(&local, folder);
    let (secure, _) = tls_gateway(&mut local, folder);
    let (plain, heads) = (local.url(Node::Gateway(0)), Arc::<Mutex<Vec<String>>>::default());
    let (log, places) = (heads.clone(), [secure.clone(), plain.replace("http://", "")]);
    let (proxy, _) = listen(move |near| {
        let (mut reader, mut head) = (BufReader::with_capacity(1, &near), String::new());
        while !head.ends_with("\r\n\r\n") && reader.read_line(&mut head)? > 0 {}
        log.lock().unwrap().push(head.to_lowercase());
        let is_tunnel = head.starts_with("CONNECT");
        let mut far = &TcpStream::connect(&places[usize::from(!is_tunnel)])?;
        match is_tunnel {
            true => (&near).write_all(b"HTTP/1.1 200 OK\r\n\r\n")?,
            false => far.write_all(head.as_bytes())?,
        }
        relay(&near, far, || false)
    });
    for (url, target) in [(&format!("https://{secure}"), &secure), (&plain, &plain)] {
        alice.trusting(folder, &format!("http://a:b@{proxy}"), &format!("check --gateway {url}"));
        let heads = std::mem::take(&mut *heads.lock().unwrap());
        let is_proper = |head: &String| {
            head.split(' ').nth(1).is_some_and(|it| it.starts_with(target))
                && head.contains("proxy-authorization: basic ytpi")
        };
        assert!(heads.iter().any(is_proper), "{heads:?}");
    }
}

#[test]
fn a_connection_that_is_closed_before_its_handshake_is_one_try_later_for_all_who_wait() {
    let (address, count) = listen(|_| Ok(()));
    let certificate = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap().cert;
    let dialer = Dialer::trusting(certificate.der()).unwrap();
    let gateway = Gateway::over(Link::new(&format!("https://{address}"), dialer).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let ends = runtime.block_on(futures::future::join_all([(); 3].map(|()| gateway.ready())));
    assert!(ends.iter().all(|it| matches!(it, Err(Error::Busy { .. }))), "{ends:?}");
    assert_eq!(count.load(Relaxed), 1);
}

#[test]
fn a_connection_that_dies_without_a_word_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let mut local = federation(folder.path());
    let (gateway, dialer) = tls_gateway(&mut local, folder.path());
    let is_cut = Arc::new(AtomicBool::new(false));
    let cut = is_cut.clone();
    let (address, _) = listen(move |near| {
        let is_old = !cut.load(Relaxed);
        relay(&near, &TcpStream::connect(&gateway)?, || is_old && cut.load(Relaxed))
    });
    let gateway = Gateway::over(Link::new(&format!("https://{address}"), dialer).unwrap());
    Runtime::new().unwrap().block_on(async {
        let answers = async || {
            for seconds in 1..10 {
                if let Ok(Ok(_)) = timeout(Duration::from_secs(seconds), gateway.proofs()).await {
                    return true;
                }
                sleep(Duration::from_millis(100 << seconds)).await;
            }
            false
        };
        assert!(answers().await);
        is_cut.store(true, Relaxed);
        assert!(answers().await);
    });
}

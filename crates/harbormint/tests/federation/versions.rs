//! Programs that meet one from the future refuse it, and say why.

use std::{
    fs,
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
};

use harbormint_protocol::GuardianId;
use harbormint_testkit::local::Node;

use crate::{
    harness::{PATIENCE, guardian, with_federation},
    shell::wait_until,
};

const OURS: &[u8] = b"hmnt\x01\0\0\0";
const THEIRS: &[u8] = b"hmnt\x02\0\0\0";
const MESSAGE: &str = "speaks protocol version 2, and this program version 1";

#[test]
fn guardians_and_gateways_refuse_another_version_and_serve_on() {
    with_federation(4, async |local, member| {
        let logs = |node, words: &str| {
            let log = fs::read_to_string(local.layout().log(node)).unwrap();
            log.lines().filter(|line| line.contains(words) && line.contains(MESSAGE)).count()
        };

        // A caller is told our version, and then nothing.
        let [peers, clients, _] = local.ports().guardian(GuardianId(1));
        for address in [peers, clients] {
            let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
            stream.set_read_timeout(Some(PATIENCE)).unwrap();
            stream.write_all(THEIRS).unwrap();
            stream.read_to_end(&mut answer).unwrap();
            assert_eq!(answer, OURS);
        }
        wait_until(|| logs(guardian(1), "a caller") > 0);

        let call = ureq::post(local.url(Node::Gateway(0)) + "/check");
        let call = call.header("harbormint-version", "2").config().proxy(None);
        let mut refusal = call.http_status_as_error(false).build().send_empty().unwrap();
        let problem = refusal.body_mut().read_to_string().unwrap();
        assert!(problem.contains("gateway speaks protocol version 1, and its caller version 2"));

        // Guardian 3 is upgraded too soon. All others dial it.
        let [peers, clients, _] = local.ports().guardian(GuardianId(3));
        let paths = [guardian(0), Node::Gateway(0)].map(|node| local.layout().log(node));
        let identity = local.federation().charter().guardians[3].identity.to_string();
        local.kill(guardian(3)).unwrap();
        [peers, clients].into_iter().for_each(answer_from_the_future);
        for (path, name) in paths.iter().zip([&identity, "guardian 3"]) {
            let names_it = |line: &str| line.contains(name) && line.contains(MESSAGE);
            wait_until(|| fs::read_to_string(path).unwrap().lines().any(names_it));
        }
        member.reissue(&member.deposit(&[0]).await).await;
    });
}

fn answer_from_the_future(address: SocketAddr) {
    let listener = TcpListener::bind(address).unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = stream.write_all(THEIRS).and_then(|()| io::copy(&mut stream, &mut io::sink()));
        }
    });
}

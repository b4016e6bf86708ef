//! Programs that meet one of another version refuse it, and say why.

use std::{
    fs,
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::Path,
    thread,
};

use harbormint_devnet::http;
use harbormint_protocol::GuardianId;
use harbormint_testkit::local::Node;

use crate::{
    harness::{PATIENCE, guardian, with_federation},
    shell::wait_until,
};

const FIRST: &[u8] = b"hmnt\x01\0\0\0";
const SECOND: &[u8] = b"hmnt\x02\0\0\0";
const THIRD: &[u8] = b"hmnt\x03\0\0\0";
const FOURTH: &[u8] = b"hmnt\x04\0\0\0";
/// Guardians of version 3 keep other books. Clients speak version 1.
const OF_A_PEER: &str = "speaks protocol version 3, and this program version 4";
const OF_A_CLIENT: &str = "speaks protocol version 2, and this program version 1";

#[test]
fn guardians_and_gateways_refuse_another_version_and_serve_on() {
    with_federation(4, async |local, member| {
        // A caller is told our version, and then nothing.
        let [peers, clients, _] = local.ports().guardian(GuardianId(1));
        let path = local.layout().log(guardian(1));
        for (address, ours, theirs) in [(peers, FOURTH, THIRD), (clients, FIRST, SECOND)] {
            let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
            stream.set_read_timeout(Some(PATIENCE)).unwrap();
            stream.write_all(theirs).unwrap();
            stream.read_to_end(&mut answer).unwrap();
            assert_eq!(answer, ours);
        }
        wait_until(|| logs(&path, "a caller", OF_A_PEER));

        let call = http::CLIENT.post(local.url(Node::Gateway(0)) + "/check");
        let (_, problem) = http::send(call.header("harbormint-version", "2")).unwrap();
        let problem = String::from_utf8(problem).unwrap();
        assert!(problem.contains("gateway speaks protocol version 1, and its caller version 2"));

        // Guardian 3 runs another version. All others dial it.
        let [peers, clients, _] = local.ports().guardian(GuardianId(3));
        let paths = [guardian(0), Node::Gateway(0)].map(|node| local.layout().log(node));
        let identity = local.federation().charter().guardians[3].identity.to_string();
        local.kill(guardian(3)).unwrap();
        answer_with(peers, THIRD);
        answer_with(clients, SECOND);
        wait_until(|| logs(&paths[0], &identity, OF_A_PEER));
        wait_until(|| logs(&paths[1], "guardian 3", OF_A_CLIENT));
        member.reissue(&member.deposit(&[0]).await).await;
    });
}

fn logs(path: &Path, name: &str, message: &str) -> bool {
    fs::read_to_string(path).unwrap().lines().any(|it| it.contains(name) && it.contains(message))
}

fn answer_with(address: SocketAddr, greeting: &'static [u8]) {
    let listener = TcpListener::bind(address).unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ =
                stream.write_all(greeting).and_then(|()| io::copy(&mut stream, &mut io::sink()));
        }
    });
}

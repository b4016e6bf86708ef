//! The reserve's folder loses something that the reserve has answered from.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use harbormint_testkit::local::Node;

use crate::harness::{PATIENCE, PROGRAM, with_federation};

const FILES: [&str; 3] = ["reserve.sqlite", "reserve.sqlite-wal", "commits"];

#[test]
fn a_reserve_that_has_lost_an_answer_does_not_start_and_deletes_nothing() {
    with_federation(4, async |local, member| {
        member.deposit(&[9]).await;
        // Guardians write their rows at any time, and a commit that the kill cuts short may be lost.
        // The last commit must be one that the reserve has answered from.
        local.guardians().for_each(|guardian| local.kill(guardian).unwrap());
        crate::shell::Shell::new().succeed(&crate::reserve_copies::go_alone(local));
        crate::pin::funded(&member, 1).await;
        local.kill(Node::Reserve).unwrap();
        let folder = local.layout().data(Node::Reserve);
        let contents = || FILES.map(|name| fs::read(folder.join(name)).ok());
        let sound = contents();
        let harms: [&dyn Fn(); 6] = [
            &|| flip_near_the_end(&folder.join(FILES[1])),
            &|| fs::remove_file(folder.join(FILES[1])).unwrap(),
            &|| fs::remove_file(folder.join(FILES[0])).unwrap(),
            &|| fs::write(folder.join(FILES[0]), []).unwrap(),
            &|| FILES[1..].iter().for_each(|name| _ = fs::remove_file(folder.join(name))),
            &|| FILES.iter().for_each(|name| _ = fs::remove_file(folder.join(name))),
        ];
        for (number, harm) in harms.into_iter().enumerate() {
            harm();
            let harmed = contents();
            let mut reserve = Command::new(PROGRAM);
            reserve.args(&*local.command_line(Node::Reserve)).stderr(Stdio::piped());
            let (mut reserve, began) = (reserve.spawn().unwrap(), Instant::now());
            while reserve.try_wait().unwrap().is_none() && began.elapsed() < PATIENCE {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            reserve.kill().unwrap();
            let output = reserve.wait_with_output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert_eq!(output.status.code(), Some(1), "harm {number}: {said}");
            assert!(said.contains(folder.to_str().unwrap()), "harm {number}: {said}");
            for ((name, sound), (before, after)) in
                FILES.iter().zip(&sound).zip(harmed.into_iter().zip(contents()))
            {
                assert!(before.is_none() || before == after, "harm {number} changed {name}");
                fs::write(folder.join(name), sound.as_deref().unwrap_or_default()).unwrap();
            }
        }
        local.start_all().unwrap();
        member.deposit(&[3]).await;
    });
}

/// In the last commit, which SQLite then takes for a torn write.
fn flip_near_the_end(log: &Path) {
    let mut bytes = fs::read(log).unwrap();
    *bytes.iter_mut().nth_back(1_000).unwrap() ^= 1;
    fs::write(log, bytes).unwrap();
}

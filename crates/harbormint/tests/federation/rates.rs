//! The gateway's limit on each address.

use harbormint_client::{Error, Mint, gateway::Gateway};
use harbormint_protocol::{Nonce, Serial};
use harbormint_seeds as seeds;
use harbormint_testkit::local::Node;

use crate::{
    harness::with_federation,
    relay::{ELSEWHERE, relay},
};

#[test]
fn an_address_over_its_limit_is_told_to_wait_and_others_are_served() {
    with_federation(4, async |local, _| {
        let node = Node::Gateway(1);
        let arguments = local.command_line(node);
        *arguments.last_mut().unwrap() = "1".into();
        arguments.extend(["--rate-burst".into(), "3".into()]);
        local.start(node).unwrap();
        local.wait_until_ready(node).unwrap();
        let check = async |gateway: &Gateway| {
            gateway.check(Nonce(seeds::random()), vec![Serial([1; 32])]).await
        };

        // Each call has a connection of its own, which must not renew the allowance.
        let flooder =
            format!("http://{}", relay(ELSEWHERE, local.ports().gateway(1), u64::MAX).await);
        let flooders: Vec<_> = (0..200).map(|_| Gateway::new(&flooder).unwrap()).collect();
        let began = std::time::Instant::now();
        let answers = futures::future::join_all(flooders.iter().map(check)).await;
        let waits =
            answers.iter().filter(|answer| matches!(answer, Err(Error::Busy { .. }))).count();
        assert!((3..=4 + began.elapsed().as_secs() as usize).contains(&(200 - waits)), "{waits}");
        assert!(
            local.get(node, "/metrics").unwrap().contains(&format!("rate_limited_total {waits}"))
        );

        check(&Gateway::new(&local.url(node)).unwrap()).await.unwrap();
    });
}

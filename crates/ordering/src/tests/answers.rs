//! Guardians 5 and 6 ask guardian 0 for large batches, and the link to 6 takes none of the answers.

use commonware_p2p::{Recipients, Sender as _};

use super::{
    network::CONTROL,
    world::{World, ms, simulate},
};
use crate::{
    PAYLOAD_BYTES_MAX,
    limits::UNSENT_ANSWER_BYTES_MAX,
    wire::{Control, encode},
};

const READER: usize = 5;
const CLOGGED: usize = 6;
const ASKED: usize = 10;
const UNSENT_ANSWERS_MAX: usize = UNSENT_ANSWER_BYTES_MAX / PAYLOAD_BYTES_MAX;

#[test]
fn only_a_few_answers_wait_for_a_full_link_and_the_rest_follow_as_it_drains() {
    let served_bytes = |world: &World| world.metric("served_bytes_total").iter().sum::<u64>();
    simulate(0, 7, async |world| {
        world.warm_up().await;
        (world.history().payload_bytes, world.history().load) = (PAYLOAD_BYTES_MAX, Some(ms(200)));
        world.wait(100).await;
        world.settle(2, &[]).await;
        let tip = world.history().blocks.values().next_back().unwrap().0.tips[0];
        let request = encode(&Control::GetBatches { author: 0, tip, above: tip.sequence - 1 });
        let before = served_bytes(world);
        let answers = |world: &World| (served_bytes(world) - before) as usize / PAYLOAD_BYTES_MAX;

        world.network.links().unsent.insert(CLOGGED, Vec::new());
        for asker in [CLOGGED, READER].repeat(ASKED) {
            let to = Recipients::One(world.roster[0].clone());
            world.network.port(asker, CONTROL).send(to, request.clone(), true);
        }
        for round in 1..=ASKED / UNSENT_ANSWERS_MAX {
            world.wait(400).await;
            assert_eq!(answers(world), ASKED + round * UNSENT_ANSWERS_MAX);
            let drained = world.network.links().unsent.insert(CLOGGED, Vec::new());
            assert_eq!(drained.unwrap().len(), UNSENT_ANSWERS_MAX);
        }
    });
}

//! The wallet makes the requests of `docs/wallet-vectors.txt`, as the web wallet does.
//!
//! A change to that file sets every other wallet apart. If that is meant, `UPDATE_VECTORS=1` writes it.

use std::{env, fs, sync::Arc};

use harbormint_protocol::{Amount, Denomination, Request};

use crate::{Member, fake::World};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/wallet-vectors.txt");

#[tokio::test(start_paused = true)]
async fn the_wallet_makes_the_requests_of_the_vectors() {
    let published = fs::read_to_string(PATH).unwrap();
    let mut parts = published.split("\nmint ");
    let mut ours = parts.next().unwrap().to_string();
    for (fee, steps) in parts.map(|part| part.split_once('\n').unwrap()) {
        let world = World::with_fee(1, fee.parse().unwrap());
        let (mut ada, mut bob) = (Member::new(&world), Member::new(&world));
        ours += &format!("\nmint {fee}\n");
        for step in steps.lines().filter(|line| !line.starts_with(' ')) {
            match step.split_once(' ').unwrap() {
                ("ada", action) => act(&world, &mut ada, &mut bob, action).await,
                (_, action) => act(&world, &mut bob, &mut ada, action).await,
            }
            ours += &format!("{step}\n");
            ours.extend(world.state().seen.drain(..).map(|request| shape(&request)));
        }
    }
    if env::var_os("UPDATE_VECTORS").is_some() {
        return fs::write(PATH, ours).unwrap();
    }
    for (number, (published, ours)) in (1..).zip(published.lines().zip(ours.lines())) {
        assert_eq!(published, ours, "line {number}");
    }
    assert_eq!(published.len(), ours.len());
}

async fn act(world: &Arc<World>, member: &mut Member, other: &mut Member, action: &str) {
    let (verb, amount) = action.split_once(' ').unwrap_or((action, "0"));
    let (network, amount) = (world.honest(), Amount(amount.parse().unwrap()));
    match verb {
        "deposit" => {
            member.faucet(&network, amount).await.unwrap();
            member.deposit(&network, amount).await.unwrap();
        }
        "pay" => {
            member.make_change(&network, amount).await.unwrap();
            other.receive(&network, &member.send(amount).unwrap().1).await.unwrap();
        }
        "lock" => {
            let (_, token) = member.lock(&network, amount, other.payee().unwrap()).await.unwrap();
            other.accept(&network, &token).await.unwrap();
        }
        "redeem" => {
            let address = member.address();
            member.redeem(&network, amount, address).await.unwrap();
        }
        "tidy" => _ = member.restock(&network).await.unwrap(),
        _ => panic!("no such step: {action}"),
    }
}

fn shape(request: &Request) -> String {
    let notes = request.inputs.notes();
    assert!(notes.is_sorted_by_key(|note| note.serial));
    let mut inputs: Vec<_> = notes.iter().map(|note| note.denomination).collect();
    inputs.sort_unstable();
    let outputs: Vec<_> = request.terms.outputs.iter().map(|output| output.denomination).collect();
    let list = |all: &[Denomination]| -> String {
        all.iter().map(|denomination| format!(" {}", denomination.exponent())).collect()
    };
    format!(" {} >{}\n", list(&inputs), list(&outputs))
}

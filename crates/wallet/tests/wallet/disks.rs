//! The disk fills up at every write in turn, and the wallet still says what became of the operation.

use harbormint_protocol::Amount;
use harbormint_wallet::Balance;

use crate::{
    Member,
    calls::NotDone,
    fake::{Network, World},
    token,
};

const WRITES: [(&str, &str); 5] = [
    ("INSERT", "operations"),
    ("INSERT", "notes"),
    ("UPDATE", "notes"),
    ("INSERT", "locked_tokens"),
    ("UPDATE", "wallet"),
];

impl Member {
    /// A transaction fails from now on if it would make more than so many writes in all.
    pub fn fill_disk_after(&self, writes: usize) {
        let trigger = |(verb, table)| {
            format!(
                "CREATE TRIGGER {verb}_{table} BEFORE {verb} ON {table} BEGIN
                    SELECT raise(ABORT, 'the disk is full') FROM room WHERE writes = 0;
                    UPDATE room SET writes = writes - 1;
                END;"
            )
        };
        let room = format!("CREATE TABLE room AS SELECT {writes} AS writes;");
        self.file().execute_batch(&(room + &WRITES.map(trigger).concat())).unwrap();
    }

    pub fn free_disk(&self) {
        let drop = |(verb, table)| format!("DROP TRIGGER {verb}_{table};");
        self.file().execute_batch(&(WRITES.map(drop).concat() + "DROP TABLE room")).unwrap();
    }
}

/// `action` changes the balance of 9 by `gain`, unless it fails. Then it must never be done.
async fn at_each_write(gain: i64, action: impl AsyncFn(&mut Member, &Network) -> Option<NotDone>) {
    let world = World::new(1);
    let network = world.honest();
    for writes in 0.. {
        let mut alice = Member::funded(&world, 9).await;
        alice.faucet(&network, Amount(2)).await.unwrap();
        alice.fill_disk_after(writes);
        let code = action(&mut alice, &network).await.map(|error| error.code());
        let Balance { spendable, pending, unconfirmed, .. } = alice.holds();
        assert!((spendable.0 + pending.0 + unconfirmed.0) as i64 <= 9 + gain.max(0), "at {writes}");

        alice.free_disk();
        alice.resume(&network).await.unwrap();
        let gain = if matches!(code, None | Some(722)) { gain } else { 0 };
        assert_eq!(alice.holds().spendable.0 as i64, 9 + gain, "{code:?} at {writes}");
        if code.is_none() {
            return assert!(writes > 3);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_redemption_that_is_said_to_fail_is_never_paid() {
    at_each_write(-5, async |alice, network| {
        let address = alice.address();
        alice.redeem(network, Amount(5), address).await.err()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_lock_that_is_said_to_fail_is_never_made() {
    at_each_write(-5, async |alice, network| {
        let payee = alice.payee().unwrap();
        alice.lock(network, Amount(5), payee).await.err()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deposit_is_not_said_to_fail_once_it_is_written_down_nor_counted_twice() {
    at_each_write(2, async |alice, network| alice.deposit(network, Amount(2)).await.err()).await;
}

#[tokio::test(start_paused = true)]
async fn a_token_that_is_said_to_fail_is_never_taken() {
    let world = World::new(1);
    at_each_write(2, async |alice, network| {
        alice.receive(network, &token(&world, &[1])).await.err()
    })
    .await;
}

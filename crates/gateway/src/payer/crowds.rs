//! How many wallets the budgets let in, in simulated time.

use std::{future::ready, net::Ipv4Addr};

use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::FutureExt;

use super::*;

/// How many of 20,000 wallets may read the restore notices, as each does before it pays, if
/// `per_second` come from addresses of their own. The guardians answer at once.
fn notices_read(per_second: u32) -> u32 {
    let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let _timers = timers.enter();
    deterministic::Runner::default().start(async |context| {
        let budgets = Budgets::start(context.child("all"), NonZeroUsize::new(16).unwrap());
        let mut read = 0;
        for wallet in 0..20_000 {
            if wallet % (per_second / 20) == 0 {
                context.sleep(Duration::from_millis(50)).await;
            }
            let address = SocketAddr::from((Ipv4Addr::from(wallet), 1));
            let payer = budgets.payer(address, &budgets.requests.allowance(address.ip()));
            let answer = payer.ask(Kind::Other, price::LIST, ready(Ok(()))).now_or_never();
            read += u32::from(answer == Some(Ok(())));
        }
        read
    })
}

#[test]
fn a_gateway_of_32_cores_lets_in_a_quarter_of_the_peaks_wallets() {
    assert_eq!(notices_read(1_000), 20_000);
    harbormint_known_bug::fails(1301, "the rest must wait", || {
        assert_eq!(notices_read(3_750), 20_000, "the rest must wait");
    });
}

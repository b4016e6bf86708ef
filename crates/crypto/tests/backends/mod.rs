//! A suite uses the fastest back end. With this module it runs again on the next, and so on.

use harbormint_crypto::bls;

#[test]
fn the_other_back_ends_give_the_same_verdicts() {
    let names = ["avx512-ifma", "avx2", "blst"];
    if let Some(next) = names.iter().skip_while(|name| **name != bls::backend_name()).nth(1) {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output = again.env("HARBORMINT_CURVE", next).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
}

//! Keeps a certificate for one domain in the two files that [servers follow](harbormint_transport::http::tls::Tls).
//!
//! The key stays from one certificate to the next, so a renewal
//! replaces one file, and no crash can leave a chain beside another key. The chain's last line
//! names the authority, and readers of PEM pass over it.

mod client;
mod memory;
mod order;

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use harbormint_transport::{address::server_url, http::tls::Tls};
use instant_acme::LetsEncrypt;
use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256, PublicKeyData};
use reqwest::Url;
use x509_parser::{extensions::GeneralName, pem::parse_x509_pem, time::ASN1Time};
use zeroize::Zeroizing;

use crate::files;
use memory::Memory;

/// Between two looks at the certificate, and after a first try that fails. Let's Encrypt allows five failures an hour.
const PAUSE_MAX: Duration = Duration::from_secs(15 * 60);
/// The pause doubles with each failure, up to this. Let's Encrypt forgives one failure a day.
const BACKOFF_MAX: Duration = Duration::from_hours(24);
/// Stands before the URL of the authority that the chain is from.
const SOURCE: &str = "ACME directory: ";
/// Beside the key.
const MEMORY_FILE: &str = "acme-order.json";

#[derive(Args)]
#[group(skip)]
pub struct Options {
    /// Get a certificate for this name, and renew it. That accepts the authority's terms of service.
    ///
    /// The name must lead to this machine, with port 80 open. The certificate is kept in
    /// --tls-certificate and --tls-key [default: tls/ beside the federation file].
    #[arg(long, value_name = "NAME", value_parser = parse_domain)]
    pub domain: Option<String>,

    /// The certificate authority, which must speak ACME.
    #[arg(long, value_name = "URL", value_parser = server_url)]
    #[arg(default_value = LetsEncrypt::Production.url())]
    acme_directory: String,

    /// Where the authority's calls to port 80 arrive. It is held only while they are awaited.
    #[arg(long, value_name = "IP:PORT", default_value = "[::]:80")]
    listen_acme: SocketAddr,
}

/// One domain's certificate, and where it comes from.
pub struct Certificate {
    pub domain: String,
    pub chain: PathBuf,
    pub key: PathBuf,
    directory: String,
    listen: SocketAddr,
    memory: Arc<Memory>,
}

/// When a certificate is valid, in seconds since 1970.
#[derive(Clone, Copy)]
struct Term {
    start: i64,
    end: i64,
}

impl Options {
    /// `None` if no domain is given.
    pub fn certificate(self, chain: PathBuf, key: PathBuf) -> Option<Certificate> {
        let (directory, listen) = (self.acme_directory, self.listen_acme);
        let domain = self.domain?;
        let memory = Memory::open(key.with_file_name(MEMORY_FILE), &directory, &domain).into();
        Some(Certificate { domain, chain, key, directory, listen, memory })
    }
}

impl Certificate {
    /// Gets a new one, unless the files have one from this authority with over a third of its life left.
    pub fn renew_if_due(&self) -> Result<()> {
        if self.term().is_some_and(Term::is_fresh) && self.is_from_our_authority() {
            return Ok(());
        }
        let Self { domain, directory, .. } = self;
        tracing::info!(%domain, %directory, "asking for a TLS certificate");
        self.renew().with_context(|| format!("cannot get a certificate for {domain}"))
    }

    /// Returns once the files can be served, and renews them from then on. The flag tells whether
    /// the last try has failed.
    ///
    /// A first try that fails is repeated here, since a service manager would repeat it so fast
    /// that the authority would lock the domain out.
    pub fn keep(self) -> Result<Arc<AtomicBool>> {
        let is_failing = Arc::new(AtomicBool::new(false));
        let mut failures = 0;
        if !self.can_be_served() {
            // A folder that cannot be written takes an operator, and no second try.
            self.keys()?;
            while let Err(pause) = self.try_renewing(&mut failures) {
                thread::sleep(pause);
            }
        }
        let shown = is_failing.clone();
        thread::Builder::new().name("acme".into()).spawn(move || {
            loop {
                let outcome = self.try_renewing(&mut failures);
                is_failing.store(outcome.is_err(), Relaxed);
                thread::sleep(outcome.err().unwrap_or_else(|| self.pause()));
            }
        })?;
        Ok(shown)
    }

    /// Fails with the pause before the next try. `failures` counts those in a row.
    fn try_renewing(&self, failures: &mut u32) -> Result<(), Duration> {
        let Err(error) = self.renew_if_due() else {
            *failures = 0;
            return Ok(());
        };
        *failures = failures.saturating_add(1);
        let pause = backoff(self.term(), *failures).max(self.memory.pause());
        let shown = humantime::format_duration(Duration::from_secs(pause.as_secs()));
        let meanwhile =
            if self.can_be_served() { "The last one stays" } else { "Nothing is served" };
        tracing::error!("{error:#}. {meanwhile}, and the next try is in {shown}");
        Err(pause)
    }

    fn renew(&self) -> Result<()> {
        let left = Duration::from_secs(self.memory.pause().as_secs());
        ensure!(
            left.is_zero(),
            "the authority has asked not to be called for another {} (delete {MEMORY_FILE} and \
             start again to call it anyway)",
            humantime::format_duration(left)
        );
        let [account, key] = self.keys()?;
        let chain = order::place(
            &self.directory,
            &account,
            (&self.domain, &key),
            self.listen,
            &self.memory,
        )?;
        let term = Term::of(chain.as_bytes(), &self.domain, &key);
        let term = term
            .context("the authority's is of no use")
            .inspect_err(|_| self.memory.set_order(None))?;
        self.save(&chain)?;
        self.memory.set_order(None);
        ensure!(term.is_fresh(), "the new one is due already: is this machine's clock right?");
        Ok(())
    }

    fn save(&self, chain: &str) -> Result<()> {
        let text = format!("{}\n{SOURCE}{}\n", chain.trim_end(), self.directory);
        files::replace_for_folder(&self.chain, text.as_bytes(), 0o644)
    }

    /// A chain that names none is taken for this authority's, and says so from then on if it can.
    fn is_from_our_authority(&self) -> bool {
        let Ok(chain) = fs::read_to_string(&self.chain) else { return true };
        let named = chain.lines().find_map(|line| line.strip_prefix(SOURCE));
        // A link is some other program's way to keep the file.
        if named.is_none() && !self.chain.is_symlink() {
            _ = self.save(&chain);
        }
        named.is_none_or(|it| it.trim() == self.directory)
    }

    /// The account's key and the certificate's. Other servers read the second, by the folder's group.
    fn keys(&self) -> Result<[KeyPair; 2]> {
        files::check_writable(&self.chain)?;
        let account = self.key.with_file_name("acme-account.pem");
        Ok([read_or_make(&account, 0o600)?, read_or_make(&self.key, 0o640)?])
    }

    fn can_be_served(&self) -> bool {
        Tls::read(&self.chain, &self.key).is_ok()
    }

    fn term(&self) -> Option<Term> {
        Term::of(&fs::read(&self.chain).ok()?, &self.domain, &read_key(&self.key).ok()?).ok()
    }

    fn pause(&self) -> Duration {
        self.term().map_or(PAUSE_MAX, Term::pause)
    }
}

impl Term {
    /// Fails unless `chain` begins with a certificate for this domain and this key.
    fn of(chain: &[u8], domain: &str, key: &KeyPair) -> Result<Self> {
        let (_, pem) = parse_x509_pem(chain)?;
        let own = pem.parse_x509()?;
        let names = own.subject_alternative_name()?.context("it has no names")?;
        ensure!(names.value.general_names.contains(&GeneralName::DNSName(domain)), "another name");
        ensure!(own.public_key().raw == key.subject_public_key_info(), "another key");
        let (start, end) = (own.validity().not_before, own.validity().not_after);
        Ok(Self { start: start.timestamp(), end: end.timestamp() })
    }

    fn is_fresh(self) -> bool {
        !self.is_due(ASN1Time::now().timestamp())
    }

    fn is_due(self, now: i64) -> bool {
        now >= self.end - (self.end - self.start) / 3
    }

    /// The longest pause after a failure. It leaves room for ten tries.
    fn backoff_max(self) -> Duration {
        Duration::from_secs(((self.end - self.start) / 30).max(1) as u64).min(BACKOFF_MAX)
    }

    /// It is short, however short-lived the certificate is.
    fn pause(self) -> Duration {
        Duration::from_secs(((self.end - self.start) / 100).max(1) as u64).min(PAUSE_MAX)
    }
}

/// How long to wait after so many `failures` in a row.
fn backoff(term: Option<Term>, failures: u32) -> Duration {
    let (first, longest) =
        term.map_or((PAUSE_MAX, BACKOFF_MAX), |it| (it.pause(), it.backoff_max()));
    first.saturating_mul(2u32.saturating_pow(failures.saturating_sub(1))).min(longest)
}

/// Reads a name as people paste it, such as `https://Mint.Example.org/`.
pub fn parse_domain(text: &str) -> Result<String> {
    const EXPECTED: &str = "expected a name such as mint.example.org, with no port or path";
    let text = text.trim();
    let host = text.split_once("://").map_or(text, |(_, rest)| rest);
    let url: Url = format!("https://{host}").parse().ok().context(EXPECTED)?;
    let name = url.domain().filter(|name| url.as_str() == format!("https://{name}/"));
    let is_plain =
        |name: &&str| name.bytes().all(|c| c.is_ascii_alphanumeric() || b".-".contains(&c));
    Ok(name.filter(is_plain).context(EXPECTED)?.trim_end_matches('.').into())
}

fn read_or_make(path: &Path, mode: u32) -> Result<KeyPair> {
    if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
        let pem = Zeroizing::new(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?.serialize_pem());
        files::replace_for_folder(path, pem.as_bytes(), mode)?;
    }
    read_key(path)
}

fn read_key(path: &Path) -> Result<KeyPair> {
    let pem = Zeroizing::new(files::read(path)?);
    let key = str::from_utf8(&pem).ok().and_then(|pem| KeyPair::from_pem(pem).ok());
    key.with_context(|| format!("{} holds no key: delete it to have one made", path.display()))
}

#[cfg(test)]
mod tests {
    use rcgen::CertificateParams;

    use super::*;

    #[test]
    fn a_domain_is_read_as_people_paste_it() {
        for text in ["mint.example", " Mint.Example.\n", "https://mint.example/"] {
            assert_eq!(parse_domain(text).unwrap(), "mint.example");
        }
        assert_eq!(parse_domain("münze.example").unwrap(), "xn--mnze-0ra.example");
        for text in ["", "a.example:8443", "a.example/b", "me@a.example", "10.0.0.1", "*.a", "a b"]
        {
            assert!(parse_domain(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_certificate_of_90_days_is_due_after_60_and_tried_for_four_times_an_hour() {
        let day = 86_400;
        let term = Term { start: day, end: 91 * day };
        assert_eq!([0, 60, 61, 92].map(|it| term.is_due(it * day)), [false, false, true, true]);
        assert_eq!(term.pause() * 4, Duration::from_secs(3600));
    }

    #[test]
    fn tries_that_keep_failing_come_down_to_one_a_day() {
        for term in [None, Some(Term { start: 0, end: 90 * 86_400 })] {
            let minutes = [1, 2, 3, 8, u32::MAX].map(|it| backoff(term, it).as_secs() / 60);
            assert_eq!(minutes, [15, 30, 60, 24 * 60, 24 * 60]);
        }
    }

    #[test]
    fn a_certificate_counts_only_for_its_own_name_and_key() {
        let [key, other] = [(); 2].map(|()| KeyPair::generate().unwrap());
        let terms = CertificateParams::new(["mint.example".to_owned()]).unwrap();
        let chain = terms.self_signed(&key).unwrap().pem();
        assert!(Term::of(chain.as_bytes(), "mint.example", &key).is_ok());
        assert!(Term::of(chain.as_bytes(), "shop.example", &key).is_err());
        assert!(Term::of(chain.as_bytes(), "mint.example", &other).is_err());
        assert!(Term::of(&chain.as_bytes()[..200], "mint.example", &key).is_err());
    }
}

//! `harbormint setup join`: takes a guardian's seat in a running mint, and then serves in it.

use std::{
    env, ffi::OsString, future::poll_fn, io::Write, os::unix::process::CommandExt, path::PathBuf,
    process, task::Poll, time::Duration,
};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use clap::{Arg, ArgAction, Args, Command, parser::ValueSource};
use futures::future::join_all;
use harbormint_client::amendments::{follow, follow_invite, follow_mint};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::{inherit, judge};
use harbormint_guardian_server::{
    Config,
    secrets::{self, Passphrase},
};
use harbormint_ledger::{Replacement, Sharing};
use harbormint_protocol::{
    Federation, GuardianCode, GuardianId, GuardianKeys, Invite, Petition, Plea, Seating, decode,
    encode, limits::ROTATIONS_BYTES_MAX,
};
use harbormint_reserve::{HttpReserve, TipKeeper};
use harbormint_transport::{
    http::{proxy::Proxy, tls},
    read_body,
};
use harbormint_wallet::fetch_federation;
use reqwest::Method;
use tokio::time::{Instant, sleep, timeout};

use super::{
    machine::{Machine, keep_federation},
    protect,
    roster::{self, Site},
};
use crate::{files, operator::PATIENCE};

const POLL_GAP: Duration = Duration::from_millis(500);

/// How long the helpers may take before others are asked.
const HELP_PATIENCE: Duration = Duration::from_secs(20);

/// Keys that are drawn to find one that sorts into the seat. It takes some minutes.
const KEY_DRAWS_MAX: u32 = 1 << 24;

#[derive(Args)]
#[command(mut_arg("keys", unless_service))]
#[command(mut_arg("data", |it| unless_service(it).help("A data folder of its own")))]
pub struct Newcomer {
    /// The mint's invite code.
    #[arg(id = "mint", value_name = "INVITE")]
    invite: Invite,

    /// The name of the guardian that leaves. Without this, the mint gets one guardian more.
    #[arg(long, value_name = "NAME")]
    replace: Option<String>,

    /// The organization that runs this guardian.
    #[arg(long, value_parser = roster::parse_name)]
    name: String,

    /// Where the other guardians reach it, as for `setup code`.
    #[arg(long, value_name = "HOST[:PORT]")]
    address: Site,

    /// End once it has the seat, so that a service manager can start `harbormint guardian`.
    #[arg(long)]
    no_serve: bool,

    /// Put the files where guardian.toml names them, and start the guardian's unit once it has the seat.
    #[arg(long, conflicts_with = "no_serve")]
    service: bool,

    #[command(flatten)]
    machine: Machine,

    #[command(flatten)]
    guardian: Config,
}

/// With `--service` the unit's path takes the place of this default.
fn unless_service(path: Arg) -> Arg {
    path.required(false).required_unless_present("service").default_value_if("service", "true", ".")
}

impl Newcomer {
    pub fn run(mut self) -> Result<()> {
        // The system forgets this path if the program is installed anew during the wait.
        let program = env::current_exe()?;
        let is_spent_by_reading = |it: &PathBuf| it.metadata().is_ok_and(|it| !it.is_file());
        ensure!(
            self.no_serve
                || self.service
                || !self.guardian.passphrase_file.iter().any(is_spent_by_reading),
            "the guardian must read its passphrase again, so --passphrase-file cannot be a pipe. \
             Name a file, or add --no-serve"
        );
        let unit = self.service.then(|| self.machine.guardian()).transpose()?;
        if let Some(unit) = &unit {
            (self.guardian.keys, self.guardian.data) = (unit.keys.clone(), unit.data.clone());
            self.guardian.federation = Some(unit.federation.clone());
        }
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(self.join())?;
        eprintln!("This guardian has its seat. Back up {}.", self.guardian.keys.display());
        if let Some(unit) = unit {
            if unit.take_files(self.guardian.passphrase_file.is_some())? {
                self.machine.start("guardian")?;
                eprintln!("It runs, now and at each boot.");
            }
            return Ok(());
        }
        eprintln!("From now on `harbormint guardian` starts it.");
        if self.no_serve {
            return Ok(());
        }
        // A process of that command can stage a program, and hands over when it is stopped.
        let failure = process::Command::new(program).args(as_guardian()?).exec();
        Err(failure).context("cannot start `harbormint guardian`")
    }

    /// Each step can be repeated, so it may be cut short at any time.
    async fn join(&self) -> Result<()> {
        let federation = &fetch_federation(&self.invite, &Proxy::default(), PATIENCE).await?;
        follow_invite(federation, &self.invite, PATIENCE).await;
        let Config { keys: key_file, data, federation: file, passphrase_file, .. } = &self.guardian;
        file.iter().try_for_each(|it| keep_federation(it, federation))?;
        let passphrase = passphrase_file.as_deref().map(Passphrase::read).transpose()?;
        let save = |keys: &GuardianKeys| {
            files::replace_secret(
                key_file,
                &protect(&secrets::key_file(federation, keys), passphrase.as_ref()),
            )
        };
        let keys = if key_file.exists() {
            let (of, keys) = secrets::read_keys(key_file, passphrase.as_ref())?;
            ensure!(
                of.id() == federation.id() && keys.shares.is_empty(),
                "{} is a founder's key file, or another mint's",
                key_file.display()
            );
            keys
        } else {
            let seat =
                self.replace.as_ref().map(|it| roster::seat_of(federation, it)).transpose()?;
            ensure!(
                files::is_empty(data),
                "{} is not empty: a newcomer needs a data folder of its own",
                data.display()
            );
            let keys =
                GuardianKeys { identity: draw_identity(federation, seat)?, shares: [].into() };
            save(&keys)?;
            keys
        };
        let identity = keys.identity.public();
        // A first folder says that its key has never voted.
        if federation.listing(&identity).is_none() && files::is_empty(data) {
            // It starts a runtime of its own, so it needs a thread that has none.
            let make = || harbormint_guardian_server::initialize(data, federation);
            std::thread::scope(|it| it.spawn(make).join()).expect("it does not panic")?;
        }
        if federation.listing(&identity).is_none() {
            let code = GuardianCode {
                identity,
                name: self.name.clone(),
                address: self.address.to_string(),
            };
            writeln!(std::io::stdout(), "{code}")?;
            let change = match &self.replace {
                Some(leaver) => format!("--replace-guardian {leaver:?} --with"),
                None => "--add-guardian".into(),
            };
            eprintln!(
                "\nSend this code to the operators. It holds no secret. This waits until they have approved:\n  \
                 harbormint amend propose {change} CODE"
            );
        }
        while federation.listing(&identity).is_none() {
            sleep(POLL_GAP).await;
            follow_mint(federation, None, PATIENCE).await;
        }
        save(&keys)?;
        // The mint may need this guardian as soon as it is seated, so no slow call may hold that up.
        let is_seated = poll_fn(|_| federation.find(&identity).map_or(Poll::Pending, Poll::Ready));
        tokio::select! {
            biased;
            _ = join_all(federation.guardian_ids().map(|id| keep_following(federation, id))) => Ok(()),
            _ = is_seated => Ok(()),
            outcome = take_seat(federation, &keys.identity) => outcome,
        }
    }
}

/// The arguments of `harbormint guardian`, with those of its options that this process was given.
fn as_guardian() -> Result<Vec<OsString>> {
    let tethered = Arg::new("tethered").long("tethered").action(ArgAction::SetTrue).global(true);
    let join =
        Newcomer::augment_args(Command::new("join")).mut_args(|it| it.env(None).required(false));
    let setup = Command::new("setup").subcommand(join);
    let program = Command::default().arg(&tethered).subcommand(setup).ignore_errors(true);
    let given = program.try_get_matches()?;
    let given = given.subcommand().and_then(|(_, setup)| setup.subcommand_matches("join"));
    let given = given.context("this is not `setup join`")?;
    let mut words = vec![OsString::from("guardian")];
    for option in Config::augment_args(Command::default()).get_arguments().chain([&tethered]) {
        let (id, Some(long)) = (option.get_id().as_str(), option.get_long()) else { continue };
        if given.value_source(id) != Some(ValueSource::CommandLine) {
            continue;
        }
        let flag = OsString::from(format!("--{long}"));
        words.extend(given.get_raw(id).into_iter().flatten().map(|value| {
            match option.get_action().takes_values() {
                true => [&*flag, value].join("=".as_ref()),
                false => flag.clone(),
            }
        }));
    }
    Ok(words)
}

/// Takes the amendments that one guardian shows, for ever.
async fn keep_following(federation: &Federation, guardian: GuardianId) {
    let proxy = &Proxy::default();
    loop {
        let ask = |site: harbormint_protocol::Guardian| async move {
            timeout(PATIENCE, follow(federation, &site.url, proxy))
                .await
                .map_err(drop)?
                .map_err(drop)
        };
        _ = federation.reach(guardian, ask).await;
        sleep(POLL_GAP).await;
    }
}

/// Draws until a key lies well between its neighbours', which leaves room for the seat's later holders.
///
/// A guardian that replaces nobody takes the widest gap.
fn draw_identity(federation: &Federation, seat: Option<GuardianId>) -> Result<SigningKey> {
    let place = |key: &[u8; 32]| u128::from_be_bytes(std::array::from_fn(|at| key[at]));
    let keys = federation.guardians().iter().map(|it| place(&it.identity.0));
    let places = Vec::from_iter([0].into_iter().chain(keys).chain([u128::MAX]));
    let widest = || places.windows(2).max_by_key(|it| it[1] - it[0]).map(|it| (it[0], it[1]));
    let around = seat.map(|it| (places[it.index()], places[it.index() + 2]));
    let (low, high) = around.or_else(widest).expect("there are keys");
    let middle = low + (high - low) / 4 + 1..high - (high - low) / 4;
    (0..KEY_DRAWS_MAX)
        .map(|_| SigningKey::random(&mut rand::rng()))
        .find(|key| middle.contains(&place(&key.public().0)))
        .context("the keys of that seat's two neighbours are too alike: replace one of those first")
}

/// Gets its shares and says so, until an amendment has seated it.
async fn take_seat(federation: &Federation, key: &SigningKey) -> Result<()> {
    let mut petitioner =
        Petitioner { federation, key, heard: 0, last: None, ask_again_at: Instant::now() };
    let mut told_of = Vec::new();
    while federation.find(&key.public()).is_none() {
        let order = federation.amendments().pending_replacement(&key.public());
        let order = order.context("the operators have called this replacement off. If they order it again, run this again")?;
        let (up, mut shown): (Vec<_>, Vec<Replacement>) = read(federation, "replacement").await?;
        shown.retain(|it| it.order == order);
        petitioner.hear(&shown);
        let chain = federation.amendments();
        let seating = chain.0.iter().rev().find_map(|link| link.amendment.replacement());
        let next = match seating {
            Some(Seating::Add(_)) => petitioner.judge().await?,
            _ => petitioner.ask(&up, &shown),
        };
        // After its last word the mint needs the reserve, so the seating should follow at once.
        let agreed = shown.iter().find(|it| {
            is_shown_by_honest(federation, &shown, |other| {
                other.pledges == it.pledges && other.next == it.next
            })
        });
        let awaited = agreed.map(|it| it.awaited(federation, &up));
        let is_timely = async || {
            awaited.as_ref().is_some_and(Vec::is_empty)
                && HttpReserve::new(federation, None).rows().await.is_ok_and(|it| !it.is_copy)
        };
        if let Some((number, plea)) = next
            && (matches!(plea, Plea::Ask(_) | Plea::Complain(..)) || is_timely().await)
        {
            petitioner.last = Some(Petition::sign(key, order, number, plea));
        }
        if let Some(awaited) = awaited.filter(|it| !it.is_empty() && *it != told_of) {
            let names = awaited.iter().map(|it| &*federation.guardians()[it.index()].name);
            eprintln!(
                "Too few of the guardians that stay are up, so the seating waits. Start, or replace first: {}",
                Vec::from_iter(names).join(", ")
            );
            told_of = awaited;
        }
        if let Some(petition) = &petitioner.last {
            call(federation, (Method::POST, "replacement"), encode(petition)).await?;
        }
        sleep(POLL_GAP).await;
        follow_mint(federation, None, PATIENCE).await;
    }
    Ok(())
}

/// Decides what the newcomer says next, and under which number.
struct Petitioner<'a> {
    federation: &'a Federation,
    key: &'a SigningKey,
    /// The number of the last petition that an honest ledger has taken.
    heard: u64,
    last: Option<Petition>,
    ask_again_at: Instant,
}

impl Petitioner<'_> {
    /// The ledger ignores a petition below one from an earlier run, so that must be made again.
    fn hear(&mut self, shown: &[Replacement]) {
        let mut numbers = Vec::from_iter(shown.iter().map(|it| it.number));
        numbers.sort_unstable();
        self.heard = numbers.into_iter().nth_back(self.federation.f()).unwrap_or(0).max(self.heard);
        if self.last.take_if(|it| it.number < self.heard).is_some() {
            self.ask_again_at = Instant::now();
        }
    }

    /// In a leaver's seat, it asks helpers for pieces until those add up.
    fn ask(&mut self, up: &[GuardianId], shown: &[Replacement]) -> Option<(u64, Plea)> {
        let Self { federation, key, .. } = *self;
        let number = self.last.as_ref().map(|it| it.number);
        let asked = || shown.iter().filter(|it| Some(it.number) == number);
        // One honest ledger must have the very pieces, since the shares are kept only there.
        let answered = asked()
            .filter(|it| it.is_answered())
            .find(|it| is_shown_by_honest(federation, shown, |other| other == *it));
        match answered {
            Some(it) if inherit(federation, it, key).is_some() => {
                return Some((it.number, Plea::Ready));
            }
            None if Instant::now() < self.ask_again_at => return None,
            _ => self.ask_again_at = Instant::now() + HELP_PATIENCE,
        }
        let was_silent = |id: &GuardianId| {
            asked().any(|it| it.helpers.contains(id))
                && !asked().any(|it| it.pieces.contains_key(id))
        };
        let leaver = federation.listing(&key.public()).map(|(seat, _)| seat);
        let mut helpers = Vec::from_iter(federation.guardian_ids());
        helpers.sort_by_cached_key(|id| {
            let is_avoided = number.is_none() && Some(*id) == leaver;
            (was_silent(id), !up.contains(id), is_avoided, rand::random::<u32>())
        });
        helpers.truncate(federation.t());
        helpers.sort_unstable();
        Some((self.next_number(), Plea::Ask(helpers)))
    }

    /// In a further seat, it checks what is dealt to it of each keyset in turn.
    async fn judge(&self) -> Result<Option<(u64, Plea)>> {
        let (_, shown): (Vec<_>, Vec<Sharing>) = read(self.federation, "resharing").await?;
        let is_judged = |it: &Sharing| match self.last.as_ref().map(|it| &it.plea) {
            Some(Plea::Accept(attempt) | Plea::Complain(attempt, ..)) => *attempt == it.attempt,
            _ => false,
        };
        let is_true = |it: &Sharing| {
            let is_same =
                |other: &Sharing| (other.attempt, &other.dealings) == (it.attempt, &it.dealings);
            is_shown_by_honest(self.federation, &shown, is_same)
        };
        let mut open = shown.iter().filter(|it| !is_judged(it) && is_true(it));
        let plea = open.find_map(|it| judge(self.federation, it, self.key));
        Ok(plea.map(|it| (self.next_number(), it)))
    }

    /// A petition of an earlier run may still be on its way, so the step is random: the two must differ.
    fn next_number(&self) -> u64 {
        let last = self.last.as_ref().map_or(0, |it| it.number).max(self.heard);
        last + 1 + u64::from(rand::random::<u32>())
    }
}

fn is_shown_by_honest<T>(federation: &Federation, shown: &[T], is_it: impl Fn(&T) -> bool) -> bool {
    federation.committee().includes_honest(shown.iter().filter(|it| is_it(it)).count())
}

/// The guardians that show this `page`, and what they show.
async fn read<T: BorshDeserialize>(
    federation: &Federation,
    page: &str,
) -> Result<(Vec<GuardianId>, Vec<T>)> {
    let pages = call(federation, (Method::GET, page), Vec::new()).await?;
    Ok(pages.iter().filter_map(|(id, page)| Some((*id, decode::<T>(page).ok()?))).unzip())
}

async fn call(
    federation: &Federation,
    (method, page): (Method, &str),
    body: Vec<u8>,
) -> Result<Vec<(GuardianId, Vec<u8>)>> {
    let roster = federation.roster();
    let http =
        tls::client_for(roster.iter().map(|it| it.url.as_str())).timeout(PATIENCE).build()?;
    let ask = async |url: &str| {
        let call = http.request(method.clone(), format!("{}/{page}", url.trim_end_matches('/')));
        let mut response = call.body(body.clone()).send().await.ok()?.error_for_status().ok()?;
        read_body(&mut response, ROTATIONS_BYTES_MAX).await.ok()?
    };
    let pages = join_all(roster.iter().map(|it| ask(&it.url))).await;
    Ok(federation.guardian_ids().zip(pages).filter_map(|(id, page)| Some((id, page?))).collect())
}

//! The ceremony in which a local federation comes by its keys.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{
    Charter, EpochRules, Guardian, GuardianCode, GuardianId, NoteFee, ReserveInfo,
};

use super::{
    Launch, Layout, Local, Node, Ports, arguments, poll, process::Process, read_federation,
};

impl Local {
    /// Holds the real ceremony between `n` processes, none of which ever has a whole key.
    ///
    /// `program` is the `harbormint` binary. `amend` may change the charter's name and rules.
    pub fn found(
        program: &Path,
        layout: Layout,
        ports: Ports,
        n: usize,
        amend: impl FnOnce(&mut Charter),
    ) -> Result<Self> {
        let _lock = make_way(&layout)?;
        create(&layout)?;
        fs::create_dir(layout.ceremony())?;
        let mut identities = (0..n)
            .map(|number| {
                let file = layout.ceremony().join(format!("identity-{number}"));
                Ok((make_identity(program, &file)?, file))
            })
            .collect::<Result<Vec<_>>>()?;
        identities.sort();
        let (identities, files): (Vec<_>, Vec<_>) = identities.into_iter().unzip();

        let reserve = harbormint_reserve_server::identity(&layout.data(Node::Reserve))?;
        let mut charter = charter(identities, reserve.public());
        charter.check()?;
        ports.assign(&mut charter);
        amend(&mut charter);
        charter.check()?;

        let federation = hold_ceremony(program, &layout, &ports, &charter, files)?;
        fs::rename(federation, layout.federation())?;
        fs::File::open(layout.root())?.sync_all()?;
        fs::remove_dir_all(layout.ceremony())?;
        Ok(Self::new(program, read_federation(&layout.federation())?, layout, ports))
    }
}

/// Locks the folder, and clears away a ceremony that was cut short. Its keys never signed a note.
fn make_way(layout: &Layout) -> Result<File> {
    fs::create_dir_all(layout.root())?;
    let lock = File::open(layout.root())?;
    lock.try_lock().with_context(|| format!("a ceremony is on in {}", layout.root().display()))?;
    if layout.ceremony().exists() && !layout.federation().exists() {
        layout.clear()?;
    }
    Ok(lock)
}

fn create(layout: &Layout) -> Result<()> {
    let folder = layout.root().display();
    layout.create().with_context(|| {
        format!("cannot found a federation in {folder}, which must hold no keys or data")
    })
}

fn make_identity(program: &Path, file: &Path) -> Result<PublicKey> {
    // Only the key is taken from the code. The charter gets its names and addresses from us.
    let arguments = arguments! {
        "setup code",
        "--name" = "guardian",
        "--address" = "localhost",
        "--identity" = file,
    };
    let output = Command::new(program).args(arguments).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.parse::<GuardianCode>()?.identity)
}

fn charter(guardians: Vec<PublicKey>, reserve: PublicKey) -> Charter {
    let guardian = |(number, identity)| Guardian {
        name: format!("guardian-{number}"),
        identity,
        peer_address: String::new(),
        client_address: String::new(),
        url: String::new(),
    };
    Charter {
        name: "Local mint".into(),
        guardians: guardians.into_iter().enumerate().map(guardian).collect(),
        reserve: ReserveInfo { identity: reserve, url: String::new() },
        epochs: EpochRules::default(),
        note_fee: NoteFee::default(),
        unit: None,
    }
}

/// Runs one founder for each identity, and returns the federation file on which all agree.
fn hold_ceremony(
    program: &Path,
    layout: &Layout,
    ports: &Ports,
    charter: &Charter,
    identities: Vec<PathBuf>,
) -> Result<PathBuf> {
    let charter_file = layout.ceremony().join("charter.json");
    fs::write(&charter_file, serde_json::to_vec_pretty(charter)?)?;
    let result = |number: usize| layout.ceremony().join(format!("federation-{number}.json"));

    let mut founders = Vec::new();
    for (id, identity) in (0..).map(GuardianId).zip(identities) {
        let node = Node::Guardian(id);
        let arguments = arguments! {
            "setup run",
            "--charter" = charter_file,
            "--identity" = identity,
            "--listen" = ports.guardian(id)[0].to_string(),
            "--federation" = result(id.index()),
            "--keys" = layout.keys(node),
            "--data" = layout.data(node),
        };
        founders.push(Process::start(&Launch::new(program, arguments), layout.log(node))?);
    }
    poll(|| founders.iter_mut().try_fold(true, |all, founder| Ok(founder.has_succeeded()? && all)))
        .context("the ceremony failed")?;

    let first = fs::read(result(0))?;
    for number in 1..founders.len() {
        ensure!(fs::read(result(number))? == first, "guardians 0 and {number} disagree");
    }
    Ok(result(0))
}

//! Keys that were made in one place, which lets a benchmark mint its own notes.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    thread,
};

use anyhow::{Context, Result};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::RunFile;
use harbormint_guardian_server::secrets::{identity_file, key_file};
use harbormint_protocol::{Charter, Dealt, GuardianId};

use super::{Layout, Local, Node, Ports};

/// Like [`Local::found`], but its keys and ports follow from the test's seed. In the ceremony, each
/// process draws for itself.
pub fn seeded(
    program: &Path,
    layout: Layout,
    n: usize,
    amend: impl FnOnce(&mut Charter),
) -> Result<Local> {
    let rng = &mut harbormint_seeds::rng();
    let ports = Ports::drawn(rng)?;
    let keys = Dealt::new(n, rng, |charter| {
        charter.name = "Local mint".into();
        ports.assign(charter);
        amend(charter);
    })?;
    // It starts a runtime, which the thread of an async test cannot.
    thread::scope(|scope| scope.spawn(|| dealt(program, layout, ports, &keys)).join())
        .expect("dealing does not panic")
}

/// A new federation with these keys. The charter's addresses are to come from [`Ports::assign`].
pub fn dealt(program: &Path, layout: Layout, ports: Ports, dealt: &Dealt) -> Result<Local> {
    write_keys(&layout, dealt)?;
    for node in dealt.federation.guardian_ids().map(Node::Guardian) {
        harbormint_guardian_server::initialize(&layout.data(node), &dealt.federation)?;
    }
    Ok(Local::new(program, dealt.federation.clone(), layout, ports))
}

/// Gives the operators' word for folders with a made-up past, which no reserve knows of.
pub fn confirm_folders(local: &Local) -> Result<()> {
    for id in local.federation().guardian_ids() {
        let (node, owner) = (Node::Guardian(id), (local.federation().id(), id));
        if let Some(folder) = local.run_folder(node) {
            RunFile::open(&folder, &local.layout().data(node), owner)?.confirm()?;
        }
    }
    Ok(())
}

/// Writes the dealt keys and the federation file, and none of the guardians' data.
pub fn write_keys(layout: &Layout, dealt: &Dealt) -> Result<()> {
    let federation = &dealt.federation;
    layout.create().with_context(|| format!("cannot deal keys in {}", layout.root().display()))?;
    harbormint_reserve_server::save_identity(&layout.data(Node::Reserve), &dealt.reserve)?;
    for (id, keys) in federation.guardian_ids().zip(&dealt.guardians) {
        write_secret(&layout.keys(Node::Guardian(id)), &key_file(federation, keys))?;
    }
    Ok(fs::write(layout.federation(), serde_json::to_vec_pretty(federation)?)?)
}

/// Gives a worker its key, and puts that on its guardian's list.
pub fn enlist_worker(
    layout: &Layout,
    guardian: GuardianId,
    number: u8,
    key: &SigningKey,
) -> Result<()> {
    let worker = Node::Worker(guardian, number);
    write_secret(&layout.keys(worker), &identity_file(key))?;
    let list = layout.workers(Node::Guardian(guardian));
    Ok(writeln!(
        File::options().append(true).create(true).open(list)?,
        "{} {worker}",
        key.public()
    )?)
}

fn write_secret(path: &Path, contents: &[u8]) -> Result<()> {
    Ok(File::options().write(true).create_new(true).mode(0o600).open(path)?.write_all(contents)?)
}

//! `harbormint shop`: a server that takes payments, and its owner's commands.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use harbormint_shop::{ApiKeys, Config, Role, back_up, file_revocations, serve, webhook_secret};

/// Take payments for a program or at a till, through a JSON API.
#[derive(Args)]
pub struct Command {
    #[command(subcommand)]
    task: Option<Task>,

    /// The folder for its books and its wallet [default: ~/.harbormint/shop]
    #[arg(long, global = true, env = "HARBORMINT_DATA")]
    data: Option<PathBuf>,

    #[command(flatten)]
    config: Config,
}

#[derive(Subcommand)]
enum Task {
    /// Add, list or remove API keys. The shop may be running.
    #[command(subcommand)]
    Key(KeyTask),
    /// Print the secret with which the shop signs its webhooks.
    WebhookSecret {
        /// Replace it first. For a day, webhooks are signed with the old one too.
        #[arg(long)]
        rotate: bool,
    },
    /// Write the books to a file that only you can read. The shop may be running.
    Backup { file: PathBuf },
}

#[derive(Subcommand)]
enum KeyTask {
    /// Print a new key. It is shown only once.
    Add {
        /// Who will use it.
        name: String,
        /// Let it only do what the till does. Any other key can take all the money.
        #[arg(long)]
        till: bool,
    },
    /// List their names.
    List,
    /// Make a key worthless.
    Remove { name: String },
}

impl Command {
    pub fn run(self) -> Result<()> {
        let home = || std::env::home_dir().unwrap_or_default().join(".harbormint/shop");
        let folder = self.data.unwrap_or_else(home);
        if matches!(self.task, Some(Task::Key(_) | Task::WebhookSecret { .. })) && !folder.exists()
        {
            let folder = folder.display();
            eprintln!("This makes a new shop in {folder}. If yours is elsewhere, give --data.");
        }
        let revokes = matches!(
            self.task,
            Some(Task::Key(KeyTask::Remove { .. }) | Task::WebhookSecret { rotate: true })
        );
        match self.task {
            None => return serve(&folder, self.config),
            Some(Task::WebhookSecret { rotate }) => {
                println!("{}", webhook_secret(&folder, rotate)?)
            }
            Some(Task::Backup { file }) => back_up(&folder, &file)?,
            Some(Task::Key(KeyTask::Remove { name })) => ApiKeys::open(&folder)?.remove(&name)?,
            Some(Task::Key(KeyTask::Add { name, till })) => {
                let role = if till { Role::Till } else { Role::Owner };
                println!("{}", ApiKeys::open(&folder)?.add(&name, role)?);
            }
            Some(Task::Key(KeyTask::List)) => {
                for (name, role) in ApiKeys::open(&folder)?.list()? {
                    println!("{}  {name}", if role == Role::Till { "till " } else { "owner" });
                }
            }
        }
        if revokes && let Err(why) = file_revocations(&folder, &self.config.gateway) {
            eprintln!(
                "That is done, but the mint's ledger does not have it yet: {why:#}. The shop files \
                 it when it can. Until then, an old copy of this folder could undo it."
            );
        }
        Ok(())
    }
}

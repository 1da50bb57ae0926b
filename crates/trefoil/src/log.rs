//! `trefoil log`: an operator compares the parties' snapshot logs, and resolves a fork.

use std::path::{Path, PathBuf};

use trefoil_client::upload::Acknowledgment;
use trefoil_coordinator::ledger::resolve;
use trefoil_node::{Config, Duty};
use trefoil_store::Position;
use trefoil_store::fork::{self, Verdict};

use crate::failure::{Blame, Exit, Failure};
use crate::files;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Compare this party's snapshot log with the other two, and with hospitals' receipts
    Compare(Arguments),
    /// Drop this party's side of a fork, if a receipt speaks for the other
    Resolve {
        #[command(flatten)]
        arguments: Arguments,
        /// Also give way to both other parties, if no hospital has a receipt for either side
        #[arg(long)]
        no_receipt_exists: bool,
    },
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The settings of this party's coordinator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Receipts from hospitals. The newest of each hospital is enough
    #[arg(value_name = "RECEIPT")]
    receipts: Vec<PathBuf>,
}

pub async fn run(command: Command) -> Result<(), Failure> {
    let (Command::Compare(arguments) | Command::Resolve { arguments, .. }) = &command;
    let config: Config = files::read_toml(&arguments.config)?;
    let Duty::Coordinator(own) = &config.duty else {
        return Err(Failure::bad_input("these are a worker's settings, and a coordinator's are needed"));
    };
    let acknowledged = arguments.receipts.iter().map(|path| acknowledged_in(path, &config));
    let acknowledged = acknowledged.collect::<Result<Vec<_>, _>>()?;
    let logs = resolve::read_logs(&config, own).await?;
    for (party, log) in logs.iter().enumerate() {
        let (head, receipts) = (log.last().copied().unwrap_or_default(), acknowledged.len());
        let held = acknowledged.iter().filter(|position| log.contains(position)).count();
        println!(
            "party {party}: snapshot {} ({:?}), with {held} of {receipts} receipts",
            head.number, head.digest
        );
    }
    let problem = match (fork::judge(config.endpoint()?.party(), &logs, &acknowledged), &command) {
        (Verdict::GiveWay { number }, Command::Resolve { .. })
        | (Verdict::Outvoted { number }, Command::Resolve { no_receipt_exists: true, .. }) => {
            resolve::give_way(&config, own, number).await?;
            println!(
                "This party has dropped its snapshots from number {number} on. Start its coordinator again."
            );
            return Ok(());
        }
        (Verdict::GiveWay { number }, Command::Compare(_)) => {
            format!("this party's snapshot {number} was never acknowledged; run `trefoil log resolve`")
        }
        (Verdict::Outvoted { number }, _) => format!(
            "both other parties show another snapshot {number}, and no receipt that was given speaks for either; \
             ask every hospital, and if none has one, resolve with --no-receipt-exists"
        ),
        (Verdict::Keep { number, rival }, _) => {
            format!("this party's snapshot {number} was acknowledged; party {rival} must resolve the fork")
        }
        (Verdict::Undecided { number, rival }, _) => format!(
            "party {rival} has another snapshot {number}; ask the hospitals for receipts of snapshot {number} or later"
        ),
        (Verdict::NoFork, _) => match acknowledged.iter().find(|it| logs.iter().all(|log| !log.contains(it)))
        {
            Some(lost) => format!("snapshot {} was acknowledged, and no party has it", lost.number),
            None => {
                println!("This party's log conflicts with no other.");
                return Ok(());
            }
        },
    };
    Err(Failure::new(Exit::Tampered, problem))
}

fn acknowledged_in(path: &Path, config: &Config) -> Result<Position, Failure> {
    let acknowledgment: Acknowledgment =
        serde_json::from_str(&files::read_text(path)?).or_bad_input(path.display())?;
    if !acknowledgment.is_signed_in(&config.network) {
        return Err(Failure::bad_input(format!(
            "{} is not signed by this network's parties",
            path.display()
        )));
    }
    Ok(acknowledgment.receipt.fate.latest())
}

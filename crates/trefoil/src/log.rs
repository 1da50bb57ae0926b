//! `trefoil log`: an operator compares the parties' snapshot logs, and resolves a fork or a loss.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use trefoil_client::upload::Acknowledgment;
use trefoil_coordinator::ledger::resolve;
use trefoil_node::Config;
use trefoil_store::Position;
use trefoil_store::fork::{self, Verdict};
use trefoil_store::upload::Receipt;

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
        /// Go on without the snapshots that this party has held and no party's log has. Their batches are lost
        #[arg(long)]
        accept_loss: bool,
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
    let own = files::coordinator_of(&config)?;
    let receipts = arguments.receipts.iter().map(|path| receipt_in(path, &config));
    let receipts = receipts.collect::<Result<Vec<_>, _>>()?;
    let acknowledged: Vec<_> = receipts.iter().map(|receipt| receipt.fate.latest()).collect();
    let (logs, strays) =
        (resolve::read_logs(&config, own).await?, resolve::read_own(&config, own).await?.strays);
    for (party, log) in logs.iter().enumerate() {
        let (head, receipts) = (log.last().copied().unwrap_or_default(), acknowledged.len());
        let held = acknowledged.iter().filter(|position| log.contains(position)).count();
        println!(
            "party {party}: snapshot {} ({:?}), with {held} of {receipts} receipts",
            head.number, head.digest
        );
    }
    let party = config.endpoint()?.party();
    let found = Found { party, logs, strays, receipts, acknowledged };
    let Some((problem, remedy)) = found.diagnose(command.may_guess(), command.may_lose()) else {
        println!("This party's log conflicts with no other.");
        return Ok(());
    };
    match remedy.filter(|_| matches!(command, Command::Resolve { .. })) {
        Some(Remedy::GiveWay(number)) => {
            resolve::give_way(&config, own, number).await?;
            println!(
                "This party has dropped its snapshots from number {number} on. Start its coordinator again."
            );
        }
        Some(Remedy::DropStrays(strays)) => {
            resolve::drop_strays(&config, own, &strays, false).await?;
            println!(
                "This party has dropped {} snapshots that its log lacks. Start its coordinator again.",
                strays.len()
            );
        }
        Some(Remedy::AcceptLoss(strays)) => {
            resolve::drop_strays(&config, own, &strays, true).await?;
            println!(
                "This party has dropped {} snapshots that no log has. Start its coordinator again. No query is answered \
                 before `trefoil reopen`.",
                strays.len()
            );
        }
        None => return Err(Failure::new(Exit::Tampered, problem)),
    }
    Ok(())
}

impl Command {
    fn may_guess(&self) -> bool {
        matches!(self, Self::Resolve { no_receipt_exists: true, .. })
    }

    fn may_lose(&self) -> bool {
        matches!(self, Self::Resolve { accept_loss: true, .. })
    }
}

/// All that a decision goes by.
struct Found {
    party: usize,
    logs: [Vec<Position>; 3],
    /// The snapshots of which this party's disks have a trace, and that its log lacks.
    strays: Vec<Position>,
    receipts: Vec<Receipt>,
    /// Where each of those stands in the log.
    acknowledged: Vec<Position>,
}

/// What `trefoil log resolve` does.
enum Remedy {
    /// Drops the log's entries from this number on.
    GiveWay(u64),
    DropStrays(Vec<Position>),
    /// Drops strays that may have been acknowledged.
    AcceptLoss(Vec<Position>),
}

impl Found {
    /// What is wrong, and what this party may do about it. A fork on its own disks comes first.
    fn diagnose(&self, may_guess: bool, may_lose: bool) -> Option<(String, Option<Remedy>)> {
        let verdict =
            match fork::judge_strays(self.party, &self.logs[self.party], &self.strays, &self.acknowledged) {
                Verdict::NoFork => fork::judge(self.party, &self.logs, &self.acknowledged),
                verdict => verdict,
            };
        let drop_strays = || Remedy::DropStrays(self.strays.clone());
        Some(match verdict {
            Verdict::NoFork => return self.loss(may_lose),
            Verdict::GiveWay { number } => (
                format!("this party's snapshot {number} was never acknowledged; run `trefoil log resolve`"),
                Some(Remedy::GiveWay(number)),
            ),
            Verdict::Outvoted { number } => (
                format!(
                    "both other parties show another snapshot {number}, and no receipt that was given speaks for \
                     either; ask every hospital, and if none has one, resolve with --no-receipt-exists"
                ),
                may_guess.then_some(Remedy::GiveWay(number)),
            ),
            Verdict::BothAcknowledged { number } => (
                format!(
                    "two different snapshots {number} were acknowledged. Agree with the other operators on one side, \
                     resolve with the receipts of that side alone, and have the other side's hospitals refresh"
                ),
                None,
            ),
            Verdict::Keep { number, rival } if rival == self.party => (
                format!(
                    "this party's disks hold a rival of its acknowledged snapshot {number}; run `trefoil log resolve`"
                ),
                Some(drop_strays()),
            ),
            Verdict::Undecided { number, rival } if rival == self.party => (
                format!(
                    "this party's disks hold two snapshots {number}; ask every hospital for receipts of snapshot \
                     {number} or later, and if none has one, resolve with --no-receipt-exists"
                ),
                may_guess.then(drop_strays),
            ),
            Verdict::Keep { number, rival } => (
                format!(
                    "this party's snapshot {number} was acknowledged; party {rival} must resolve the fork"
                ),
                None,
            ),
            Verdict::Undecided { number, rival } => (
                format!(
                    "party {rival} has another snapshot {number}; ask the hospitals for receipts of snapshot {number} or later"
                ),
                None,
            ),
        })
    }

    /// What was held or acknowledged, and is in no party's log.
    fn loss(&self, may_lose: bool) -> Option<(String, Option<Remedy>)> {
        let logged: BTreeSet<_> = self.logs.iter().flatten().collect();
        let lost: Vec<_> = self.strays.iter().copied().filter(|it| !logged.contains(it)).collect();
        if let Some(last) = lost.last() {
            if self.logs.iter().any(|log| log.len() != self.logs[0].len()) {
                // One party's log may fill the hole in another's, whose later snapshots then count again.
                let problem = "the three logs are not level yet, so it is too early to say that anything is lost. Have \
                               all three coordinators started again, and then compare once more";
                return Some((problem.into(), None));
            }
            let problem = format!(
                "this party has held snapshot {}, and no party's log has it. Restore a newer store at any party, or \
                 the newest settings; failing that, resolve with --accept-loss, and have each hospital run `trefoil batches`",
                last.number
            );
            return Some((problem, may_lose.then_some(Remedy::AcceptLoss(lost))));
        }
        let is_logged = |receipt: &Receipt| logged.contains(&receipt.fate.latest());
        let is_upheld = |old: &&Receipt| self.receipts.iter().any(|now| is_logged(now) && now.upholds(old));
        let lost = self.receipts.iter().find(|old| !is_logged(old) && !is_upheld(old))?;
        Some((format!("snapshot {} was acknowledged, and no party has it", lost.fate.latest().number), None))
    }
}

fn receipt_in(path: &Path, config: &Config) -> Result<Receipt, Failure> {
    let acknowledgment: Acknowledgment =
        serde_json::from_str(&files::read_text(path)?).or_bad_input(path.display())?;
    if !acknowledgment.is_signed_in(&config.network) {
        return Err(Failure::bad_input(format!(
            "{} is not signed by this network's parties",
            path.display()
        )));
    }
    Ok(acknowledgment.receipt)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_loss_is_accepted_while_one_log_can_still_fill_a_hole_in_another() {
        let all: Vec<_> = (1..=5).map(|number| Position { number, ..Position::default() }).collect();
        for (lengths, is_dropped) in [([0, 1, 3], false), ([3, 1, 3], false), ([3, 3, 3], true)] {
            let logs = lengths.map(|length| all[..length].to_vec());
            let found =
                Found { party: 2, logs, strays: all[4..].to_vec(), receipts: vec![], acknowledged: vec![] };
            assert_eq!(found.diagnose(false, true).unwrap().1.is_some(), is_dropped);
        }
    }
}

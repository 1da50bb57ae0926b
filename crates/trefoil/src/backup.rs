//! `trefoil backup`, `restore` and `reopen`: an operator copies their party's data, and brings it back.

use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use indicatif::DecimalBytes;
use trefoil_coordinator::backup::{Allowances, Gap, Operator, Restored, Standing};
use trefoil_node::Config;
use trefoil_store::backup::{BackupError, Taken};
use trefoil_store::{StoreError, catalog};

use crate::failure::{Exit, Failure};
use crate::files;
use crate::output::moment;

#[derive(clap::Args)]
pub struct Backup {
    /// The settings of this party's coordinator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A folder or an S3 bucket that is empty, or has this party's last backup. No other party may be able to read it
    #[arg(long, value_name = "LOCATION")]
    to: String,
    /// Replace the last backup although the party lacks shares, or has lost something that this backup has
    #[arg(long)]
    accept_loss: bool,
    /// Drop the old shares of rewritten batches, although another party's backup is of no use without them
    #[arg(long)]
    erase_now: bool,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The settings of this party's coordinator. Its store and its catalog must be empty
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The folder or the S3 bucket that has the backup
    #[arg(long, value_name = "LOCATION")]
    from: String,
    /// Leave out later snapshots, whose shares no other party has
    #[arg(long, value_name = "SNAPSHOT")]
    up_to: Option<u64>,
}

#[derive(clap::Args)]
pub struct Reopen {
    /// The settings of this party's coordinator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Let this party answer again, although it has lost what happened since the backup
    #[arg(long)]
    accept_loss: bool,
    /// Go on without these hospitals: their rows leave all answers until they refresh. All three operators must name them
    #[arg(long, requires = "accept_loss", value_name = "NUMBERS", value_delimiter = ',')]
    without_hospitals: Vec<u32>,
    /// Ask no hospital: both other operators say that their parties have only restarted, and have not gone back
    #[arg(long, requires = "accept_loss", conflicts_with = "without_hospitals")]
    others_kept_their_disks: bool,
    /// Do not wait until a day after the restore: researchers get back what they had spent since the backup
    #[arg(long, requires = "accept_loss")]
    forgive_budgets: bool,
}

pub async fn back_up(Backup { config, to, accept_loss, erase_now }: Backup) -> Result<(), Failure> {
    let config = files::read_toml(&config)?;
    let allowed = Allowances { accepts_loss: accept_loss, erases_now: erase_now };
    let Taken { snapshot, objects, written_bytes, losses, restorable, waits_for, unsafe_batch } =
        operator(&config).await?.back_up(&to, allowed).await?;
    losses.iter().for_each(|loss| eprintln!("Accepted: {loss}."));
    println!(
        "The backup has snapshot {snapshot}, and {objects} checked share objects, of which {} are new.",
        DecimalBytes(written_bytes)
    );
    report_restorable(&restorable);
    for party in waits_for {
        eprintln!(
            "It keeps old shares of rewritten batches, with erased patients, until party {party} says that it has backed up \
             the new ones. To drop them sooner, give --erase-now."
        );
    }
    let Some(batch) = unsafe_batch else { return Ok(()) };
    let why = format!(
        "this backup is written, but no two parties' backups are known to give {batch} back yet, since its shares \
         have changed. Have one of the other parties back up now, with all coordinators running"
    );
    Err(Failure::new(Exit::Unavailable, why))
}

fn report_restorable(snapshots: &[RangeInclusive<u64>]) {
    let describe = |run: &RangeInclusive<u64>| match run.start() == run.end() {
        true => run.start().to_string(),
        false => format!("{} to {}", run.start(), run.end()),
    };
    if !snapshots.is_empty() {
        let numbers = Vec::from_iter(snapshots.iter().map(describe)).join(", ");
        eprintln!("The backup has all batches for these values of --up-to: {numbers}.");
    }
}

pub async fn restore(Restore { config, from, up_to }: Restore) -> Result<(), Failure> {
    let config: Config = files::read_toml(&config)?;
    if rustix::process::geteuid().is_root() {
        [&config.store, &files::coordinator_of(&config)?.catalog]
            .into_iter()
            .try_for_each(|it| check_owner(it, 0))?;
    }
    let Restored { snapshot, is_cut_short, damaged, restorable, gap } =
        operator(&config).await?.restore(&from, up_to).await?;
    println!("This party is back at snapshot {snapshot}, as of {}.", moment(gap.from_s));
    report_restorable(&restorable);
    if is_cut_short {
        eprintln!(
            "The backup still has the later snapshots, whose numbers will be used again. Once queries are answered, replace \
             it by `trefoil backup --accept-loss`. Until then, restore it only with --up-to {snapshot}."
        );
    }
    if damaged > 0 {
        eprintln!(
            "Share objects that are damaged in the backup, and will be fetched from their other holders: {damaged}."
        );
    }
    eprintln!(
        "Start its nodes. If another party has gone back too, or has restarted meanwhile, no query is answered before `trefoil reopen`."
    );
    Ok(())
}

/// Fails if the folder would be made within another account's, whose nodes could not open it.
fn check_owner(location: &str, account: u32) -> Result<(), Failure> {
    let path = std::path::absolute(location).ok().filter(|_| !location.contains("://")).unwrap_or_default();
    match path.ancestors().find_map(|folder| Some((folder, folder.metadata().ok()?.uid()))) {
        Some((folder, owner)) if owner != account => Err(Failure::bad_input(format!(
            "{} belongs to account {owner}, which could not open what this one restores. Run this as the nodes' \
             account. If that is this one, first make it the owner of an empty {location}",
            folder.display()
        ))),
        _ => Ok(()),
    }
}

pub async fn reopen(given: Reopen) -> Result<(), Failure> {
    let config = files::read_toml(&given.config)?;
    let operator = operator(&config).await?;
    let standing = operator.standing().await?;
    let left_out = match &*numbers(&given.without_hospitals) {
        "" => String::new(),
        numbers => format!(
            " Once all three operators have named them, the rows of hospitals {numbers} are left out, unless they have \
             answered. Those rows come back only with a refresh."
        ),
    };
    let awaited = match &*awaited(&standing, &given) {
        "" => String::new(),
        numbers => format!(" It first waits for these hospitals to answer: {numbers}."),
    };
    let said = match standing.gap {
        Some(gap) => match objection_to(gap, &standing, &given) {
            Some(objection) => return Err(Failure::bad_input(objection)),
            None if given.others_kept_their_disks => {
                "This party answers queries again, as soon as both others show that they have their old disks."
            }
            None => "This party answers queries again, as soon as it has the newest timelines.",
        },
        None => "This party waits for no decision: it has not been restored, or has caught up.",
    };
    if given.accept_loss {
        operator.reopen(standing, &given.without_hospitals, given.others_kept_their_disks).await?;
    }
    println!("{said}{awaited}{left_out}");
    Ok(())
}

fn numbers<'a>(hospitals: impl IntoIterator<Item = &'a u32>) -> String {
    Vec::from_iter(hospitals.into_iter().map(u32::to_string)).join(",")
}

/// The hospitals that have yet to answer, and that the operator has not named.
fn awaited(standing: &Standing, given: &Reopen) -> String {
    let awaited = if given.others_kept_their_disks { &standing.with_losses } else { &standing.silent };
    numbers(awaited.iter().filter(|hospital| !given.without_hospitals.contains(hospital)))
}

fn objection_to(gap: Gap, standing: &Standing, given: &Reopen) -> Option<String> {
    let awaited = awaited(standing, given);
    // The other hospitals' refreshes may wait for the named ones' lost batches to be left out.
    if !given.accept_loss || !awaited.is_empty() && given.without_hospitals.is_empty() {
        let hospitals = match &*awaited {
            "" => "No hospital is awaited".into(),
            numbers => format!(
                "These hospitals have yet to answer: {numbers}. With all nodes running, have each upgrade its program, run \
                 `trefoil batches` on each of its machines, and do what that says. All three operators name those that \
                 cannot, or have never joined, in --without-hospitals, which leaves their rows out"
            ),
        };
        return Some(format!(
            "this party may lack what happened from {} to {}, so patients, batches and studies that were withdrawn then \
             would be back. {hospitals}. Each steward's studies stay suspended until that steward has run `trefoil steward \
             confirm`. To go on, give --accept-loss",
            moment(gap.from_s),
            moment(gap.until_s)
        ));
    }
    let until_s = gap.budgets_until_s().filter(|_| !given.forgive_budgets)?;
    Some(format!(
        "what researchers have spent of their budgets since {} may be forgotten, and would count until {}. \
         Wait until then, or give --forgive-budgets",
        moment(gap.from_s),
        moment(until_s)
    ))
}

async fn operator(config: &Config) -> Result<Operator<'_>, Failure> {
    let own = files::coordinator_of(config)?;
    let catalog = catalog::open(&own.catalog).await.map_err(BackupError::from)?;
    Ok(Operator { party: config.endpoint()?.party(), config, catalog })
}

impl From<BackupError> for Failure {
    fn from(error: BackupError) -> Failure {
        let exit = match error {
            BackupError::Refused(_) | BackupError::Store(StoreError::Configuration(_)) => Exit::BadInput,
            BackupError::Incomplete(_) | BackupError::Store(_) => Exit::Unavailable,
        };
        Failure::new(exit, error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_restored_into_another_account_s_folder() {
        let folder = tempfile::tempdir().unwrap();
        let (store, owner) =
            (format!("{}/store", folder.path().display()), folder.path().metadata().unwrap().uid());
        assert!(check_owner(&store, owner).is_ok() && check_owner(&store, owner + 1).is_err());
        assert!(check_owner("https://s3.example/bucket", owner + 1).is_ok());
    }
}

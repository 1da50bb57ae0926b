//! A hospital's commands: `upload`, `batches`, `confirm`, `withdraw`, `totals` and `token`.

pub mod confirm;
mod export;
mod patients;
mod refresh;
pub mod token;
pub mod totals;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use trefoil_client::files::{Action, Export, Problem, check_export};
use trefoil_client::outage::waiting_for_parties;
use trefoil_client::upload::{self, Acknowledgment, Done, Duplicates, Progress, Receipt, Wait, Workspace};
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_store::BatchKind;
use trefoil_wire::{Profile, Role};

use crate::failure::{Exit, Failure};
use crate::files::{Output, ProfileOption, schema_of};
use crate::output::{grid, moment};
use crate::progress::Line;

#[derive(clap::Args)]
pub struct Upload {
    #[command(flatten)]
    profile: ProfileOption,
    /// The batch's name. Repeating it with the same rows adds nothing
    #[arg(long, value_name = "NAME", required_unless_present = "check")]
    batch: Option<String>,
    /// Withdraw this batch in the same snapshot, and take its place
    #[arg(long, value_name = "OLD")]
    replaces: Option<String>,
    /// Rows that take the place of your earlier rows with the same keys, or are new. May be repeated
    #[arg(long, value_name = "TABLE=FILE", value_parser = table_and_file)]
    update: Vec<(String, String)>,
    /// The keys of your earlier rows that are to go. May be repeated
    #[arg(long, value_name = "TABLE=FILE", value_parser = table_and_file)]
    delete: Vec<(String, String)>,
    /// Make your rows exactly those of these files, which must name every table
    #[arg(long, conflicts_with_all = ["replaces", "update", "delete"])]
    refresh: bool,
    /// The patients who have withdrawn, as for `withdraw --patients`. The file may have only its header, and your earlier lists stay in force
    #[arg(long, value_name = "FILE", requires = "refresh")]
    opt_outs: Option<String>,
    /// End this earlier opt-out list with the refresh. Its patients' rows are then taken, unless another list names them. May be repeated
    #[arg(long, value_name = "NAME", requires = "opt_outs")]
    end_list: Vec<String>,
    /// Answer a restore or a loss, with the code that `trefoil batches` prints. --opt-outs must then have all who have opted out
    #[arg(long, value_name = "CODE", requires = "opt_outs")]
    answer: Option<String>,
    /// With --answer: you no longer know the patients of a lost list, so the retained snapshots with your rows are to be erased
    #[arg(long, requires = "answer")]
    give_up_snapshots: bool,
    /// The table has exactly so many rows. A refresh needs that if it has under half of what it had. May be repeated
    #[arg(long, value_name = "TABLE=COUNT", requires = "refresh", value_parser = table_and_count)]
    rows: Vec<(String, u64)>,
    /// Add a table's rows even if they are just those of an earlier batch
    #[arg(long)]
    allow_duplicates: bool,
    /// Report every problem in the files, and send nothing
    #[arg(long, conflicts_with = "receipt")]
    check: bool,
    #[command(flatten)]
    sending: Sending,
    /// Parquet files, CSV files with a header line, or folders of such parts
    #[arg(value_name = "TABLE=FILE", required_unless_present_any = ["update", "delete"], value_parser = table_and_file)]
    files: Vec<(String, String)>,
    #[command(flatten)]
    options: export::ExportOptions,
}

#[derive(clap::Args)]
struct Sending {
    /// Write the acknowledgment, signed by the three parties, to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// The memory for rows and shares; what does not fit goes to the work folder, encrypted
    #[arg(long, value_name = "MIB", default_value_t = 1024, value_parser = clap::value_parser!(u32).range(16..))]
    memory_mib: u32,
    /// The work folder, which also lets an interrupted upload resume [default: ~/.cache/trefoil]
    #[arg(long, value_name = "DIR", env = "TREFOIL_WORK_DIR")]
    work_dir: Option<PathBuf>,
    /// An opt-out list need not reach this table, which no longer has a patient column. May be repeated
    #[arg(long, value_name = "TABLE")]
    allow_unreached: Vec<String>,
    /// How long to wait for a party that is away
    #[arg(long, value_name = "SECONDS", env = "TREFOIL_PATIENCE_S", default_value_t = MAX_OUTAGE.as_secs())]
    patience_s: u64,
}

#[derive(clap::Args)]
pub struct Batches {
    #[command(flatten)]
    profile: ProfileOption,
    /// As JSON, with the parties' signatures
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Withdraw {
    #[command(flatten)]
    profile: ProfileOption,
    /// The batch's name
    #[arg(long, value_name = "NAME", required_unless_present = "patients")]
    #[arg(conflicts_with_all = ["patients", "name", "wait", "receipt"])]
    batch: Option<String>,
    /// Withdraw these patients instead, from all that you have sent. The file has one column, named as in the tables
    #[arg(long, value_name = "FILE")]
    patients: Option<String>,
    /// What to call the list of patients. Repeating a name with the same patients withdraws nothing more [default: a new one]
    #[arg(long, value_name = "NAME")]
    name: Option<String>,
    /// Have their shares erased at once, and wait for that
    #[arg(long)]
    wait: bool,
    /// Exit 0 even if you had rows of none of them
    #[arg(long, env = "TREFOIL_ALLOW_UNMATCHED")]
    allow_unmatched: bool,
    #[command(flatten)]
    sending: Sending,
    #[command(flatten)]
    options: export::ExportOptions,
}

fn table_and_file(text: &str) -> Result<(String, String), &'static str> {
    let (table, file) =
        text.split_once('=').ok_or("expected TABLE=FILE, such as encounters=encounters.csv")?;
    Ok((table.to_owned(), file.into()))
}

fn table_and_count(text: &str) -> Result<(String, u64), &'static str> {
    let pair = text.split_once('=').and_then(|(table, count)| Some((table.to_owned(), count.parse().ok()?)));
    pair.ok_or("expected TABLE=COUNT, such as encounters=1200")
}

/// Runs `work`, which waits for so many seconds for a party that is away.
async fn patiently(
    profile: Profile,
    patience_s: u64,
    work: impl Future<Output = Result<(), Failure>>,
) -> Result<(), Failure> {
    let on_wait = move |why: &str| warn(&format!("Waiting for up to {patience_s} s, since {why}."));
    waiting_for_parties(&profile, Duration::from_secs(patience_s), on_wait, Box::pin(work)).await
}

pub async fn upload(arguments: Upload) -> Result<(), Failure> {
    let patience_s = if arguments.check { 0 } else { arguments.sending.patience_s };
    patiently(arguments.profile.load()?, patience_s, upload_files(arguments)).await
}

async fn upload_files(arguments: Upload) -> Result<(), Failure> {
    if arguments.refresh {
        return refresh::run(arguments).await;
    }
    let profile = arguments.profile.load()?;
    let with = |action: fn(String) -> Action| move |(table, source)| (action(table), source);
    let sources = (arguments.files.into_iter().map(with(Action::Insert)))
        .chain(arguments.update.into_iter().map(with(Action::Update)))
        .chain(arguments.delete.into_iter().map(with(Action::Delete)));
    let export = Export { replaces: arguments.replaces, ..arguments.options.export(sources.collect())? };
    let Some(name) = arguments.batch.filter(|_| !arguments.check) else {
        return check(&profile, &[&export], &arguments.sending.workspace()).await;
    };
    let duplicates = if arguments.allow_duplicates { Duplicates::Allow } else { Duplicates::Refuse };
    let done = arguments.sending.send(&arguments.profile, &name, export, duplicates).await?;
    let number = done.acknowledgment.receipt.fate.added.number;
    if let Some(old) = &done.replaced {
        let is_in = |_: &_| warn(&format!("{name} is in, so keep its name."));
        upload::check_erasing(&profile, old).await.inspect_err(is_in)?;
    }
    let replaced = done.replaced.map(|old| format!(" It has replaced {old}, which is withdrawn."));
    confirm(&format!(
        "All three parties hold {name}, since snapshot {number}.{}",
        replaced.unwrap_or_default()
    ));
    Ok(())
}

impl Sending {
    fn workspace(&self) -> Workspace {
        let cache = || std::env::home_dir().unwrap_or_else(std::env::temp_dir).join(".cache/trefoil");
        Workspace {
            folder: self.work_dir.clone().unwrap_or_else(cache),
            memory_bytes: (self.memory_mib as usize) << 20,
        }
    }

    async fn send(
        &self,
        profile: &ProfileOption,
        name: &str,
        export: Export,
        duplicates: Duplicates,
    ) -> Result<Done, Failure> {
        let (kind, receipts, workspace) = (export.kind(), profile.notes(), self.workspace());
        let profile = profile.load()?;
        self.report(kind, async |show| {
            upload::upload_after(&profile, Some(&receipts), name, export, duplicates, &workspace, show).await
        })
        .await
    }

    /// Shows the progress of `sending` a batch of this `kind`, and writes its receipt.
    async fn report(
        &self,
        kind: BatchKind,
        sending: impl AsyncFnOnce(&(dyn Fn(Progress) + Sync)) -> Result<Done, upload::Failure>,
    ) -> Result<Done, Failure> {
        let receipt_file = self.receipt.as_deref().map(Output::json::<Acknowledgment>).transpose()?;
        let (line, standing_lists) = (Line::new("Starting"), std::sync::OnceLock::new());
        let show = |progress| match progress {
            Progress::StandingLists(count) => _ = standing_lists.set(count),
            Progress::UnknownTokenKey if kind == BatchKind::Patients => warn(
                "Some batches do not say which token key they were sent under. This list takes out their rows only \
                 if it has the same --token-key as they had, or the same tokens.",
            ),
            Progress::UnknownTokenKey => {}
            Progress::ErasedCorrections => warn(
                "Corrections have followed the batch that you replace, and the keys of withdrawn patients are erased \
                 from them. If the new files have such a key, correct that row again.",
            ),
            Progress::Reading { rows } => line.waiting(&format!("Reading and checking: {rows} rows")),
            Progress::Sharing { done, total } => line.advancing("Sorting and sharing", done, total),
            Progress::Sending { sent_bytes, total_bytes } => {
                line.advancing("Sending shares", sent_bytes, total_bytes)
            }
            Progress::Waiting(Wait::Check) => line.waiting("The parties are checking the batch"),
            Progress::Waiting(Wait::EarlierMerge) => line.waiting("Waiting for an earlier merge to end"),
            Progress::Waiting(Wait::OtherUploads) => {
                line.waiting("Waiting for other uploads, to merge them together")
            }
            Progress::Waiting(Wait::Merge) => line.waiting("The parties are merging the batch"),
            Progress::Waiting(Wait::Window(window)) => line.waiting_long(&format!(
                "Waiting for every hospital, or for the end of the window {window} UTC"
            )),
        };
        let done = sending(&show).await?;
        drop(line);
        standing_lists.get().inspect(|&&count| warn_of_lists(kind, count));
        warn_if_unsaved(&done);
        if let Some(Err(failure)) = receipt_file.map(|file| file.write(&(json(&done.acknowledgment) + "\n")))
        {
            warn(&format!(
                "The receipt could not be written, and `trefoil batches --json` has it: {failure}"
            ));
        }
        Ok(done)
    }
}

fn warn_of_lists(sent: BatchKind, standing_lists: Option<usize>) {
    match (sent, standing_lists) {
        (BatchKind::Patients, None) => warn(
            "This list applies only to what you have sent so far. To keep its patients out of later batches, send it \
             again, under a new name, once the operators have finalized their upgrade.",
        ),
        (BatchKind::Rows, Some(count @ 1..)) => warn(&format!(
            "Lists of withdrawn patients that apply to this batch: {count}. Any rows of those patients are left out."
        )),
        _ => {}
    }
}

/// The change is made, so an output that cannot be written must not turn it into a failure.
fn confirm(text: &str) {
    _ = writeln!(std::io::stdout(), "{text}");
}

/// As [`confirm`].
fn warn(text: &str) {
    _ = writeln!(std::io::stderr(), "{text}");
}

async fn check(profile: &Profile, exports: &[&Export], workspace: &Workspace) -> Result<(), Failure> {
    let Role::Hospital(hospital) = profile.role else {
        return Err(Failure::bad_input("this is not a hospital's profile"));
    };
    let schema = schema_of(profile).await?;
    let (mut problems, mut outage) = (0u64, None);
    let mut report = |problem: Problem| {
        problems += 1;
        println!("{problem}");
        outage = problem.is_transient.then_some(problem);
    };
    let checked: Vec<_> = tokio::task::block_in_place(|| {
        exports.iter().map(|export| check_export(&schema, hospital, export, workspace, &mut report)).collect()
    });
    let good_rows: u64 = checked.iter().map(|export| export.good_rows).sum();
    checked.iter().flat_map(|export| &export.extra_padding).for_each(|sentence| warn(sentence));
    if let Some(problem) = outage {
        return Err(upload::Failure::from(problem).into());
    }
    if problems > 0 {
        return Err(Failure::bad_input(format!("problems found: {problems}; good rows: {good_rows}")));
    }
    println!("All {good_rows} rows are good.");
    Ok(())
}

pub async fn batches(arguments: Batches) -> Result<(), Failure> {
    let (profile, receipts) = (arguments.profile.load()?, arguments.profile.notes());
    let listing = upload::list_batches_after(&profile, &receipts).await?;
    let superseded = upload::superseded(&profile).await?;
    let batches = Vec::from_iter(listing.acknowledged.iter().map(|acknowledgment| {
        let superseded = superseded.get(&acknowledgment.receipt.name.name);
        let is_lost = superseded.is_some_and(|it| it.is_lost);
        Listed { acknowledgment, superseded_in: superseded.map(|it| it.snapshot), is_lost }
    }));
    let headings = ["batch", "time (UTC)", "padded rows", "added in", "withdrawn in", "superseded in"];
    let rows = batches.iter().map(|it| {
        let lost = if it.is_lost { " (lost, and can only be withdrawn)" } else { "" };
        let superseded = it.superseded_in.map(|number| format!("{number}{lost}"));
        [row(&it.acknowledgment.receipt), vec![superseded.unwrap_or_default()]].concat()
    });
    println!("{}", if arguments.json { json(&batches) } else { grid(headings, rows).to_string() });
    let lost_shares = listing.check_none_is_lost();
    if listing.advice.has_losses() {
        let lost_shares =
            lost_shares.err().map(|it| format!("{it}. A refresh takes the place of lost rows. "));
        return Err(Failure::new(
            Exit::Tampered,
            format!("{}{}", lost_shares.unwrap_or_default(), listing.advice),
        ));
    }
    if !listing.advice.is_empty() {
        warn(&listing.advice.to_string());
    }
    Ok(lost_shares?)
}

#[derive(serde::Serialize)]
struct Listed<'a> {
    #[serde(flatten)]
    acknowledgment: &'a Acknowledgment,
    #[serde(skip_serializing_if = "Option::is_none")]
    superseded_in: Option<u64>,
    /// Whether shares of a superseded batch are lost.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_lost: bool,
}

fn row(receipt: &Receipt) -> Vec<String> {
    vec![
        receipt.name.name.clone(),
        moment(receipt.time_s),
        receipt.table_rows.iter().sum::<usize>().to_string(),
        receipt.fate.added.number.to_string(),
        receipt.fate.withdrawn.map(|snapshot| snapshot.number.to_string()).unwrap_or_default(),
    ]
}

pub async fn withdraw(arguments: Withdraw) -> Result<(), Failure> {
    patiently(arguments.profile.load()?, arguments.sending.patience_s, withdraw_named(arguments)).await
}

async fn withdraw_named(arguments: Withdraw) -> Result<(), Failure> {
    let profile = arguments.profile.load()?;
    let Some(batch) = &arguments.batch else { return patients::withdraw(&profile, arguments).await };
    let line = Line::new("The parties are rebuilding the timeline");
    let done = upload::withdraw_after(&profile, &arguments.profile.notes(), batch).await?;
    drop(line);
    warn_if_unsaved(&done);
    upload::check_erasing(&profile, batch).await?;
    confirm(&format!("{batch} is withdrawn."));
    Ok(())
}

/// The change is acknowledged all the same.
fn warn_if_unsaved(done: &Done) {
    if let Some(error) = &done.unsaved {
        warn(&format!("The receipt could not be saved: {error}"));
    }
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string_pretty(value).expect("it has a JSON form")
}

#[cfg(test)]
mod tests {
    use trefoil_store::{BatchName, Fate};

    use super::*;

    #[test]
    fn any_time_that_a_proposer_chooses_can_be_listed() {
        let shown = |time_s| {
            let (name, fate) = (
                BatchName { hospital: 1, name: "night".into() },
                Fate { added: Default::default(), withdrawn: None },
            );
            let (content, schema, table_rows) = Default::default();
            row(&Receipt { name, content, schema, table_rows, time_s, fate }).swap_remove(1)
        };
        assert_eq!(shown(86_400), "1970-01-02 00:00:00");
        for time_s in [1 << 50, 1 << 62, u64::MAX] {
            assert_eq!(shown(time_s), shown(0));
        }
    }
}

//! A hospital's commands: `upload`, `batches`, `withdraw`, `totals` and `token`.

mod export;
pub mod token;

use std::path::PathBuf;
use std::sync::Once;
use std::time::SystemTime;

use export::{ExportOptions, table_and_file};
use trefoil_client::files::{Action, Export, Source, Summary};
use trefoil_client::notes::Notes;
use trefoil_client::studies;
use trefoil_client::upload::{self, Acknowledgment, Progress, Replaces, Workspace};
use trefoil_schema::Datum;
use trefoil_store::BatchName;
use trefoil_wire::{Profile, Role, random_bytes};

use crate::failure::{Blame, Failure};
use crate::files::{ProfileOption, schema_of};
use crate::output::{self, Format, grid};
use crate::progress::Line;
use crate::query::explain_failure;

/// How the names of receipts begin, in the folder of notes beside the profile.
const RECEIPT: &str = "receipt-";

#[derive(clap::Args)]
pub struct Upload {
    #[command(flatten)]
    profile: ProfileOption,
    /// The batch's name. Repeating it with the same rows adds nothing
    #[arg(long, value_name = "NAME", required_unless_present = "check")]
    batch: Option<String>,
    /// Drop this batch of yours in the snapshot that adds the new one. May be repeated
    #[arg(long, value_name = "OLD")]
    replaces: Vec<String>,
    /// A full refresh: drop all your batches in the snapshot that adds the new one
    #[arg(long, conflicts_with = "replaces")]
    replaces_all: bool,
    /// Add these rows, and delete your earlier ones with the same primary keys. May be repeated
    #[arg(long, value_name = "TABLE=FILE", value_parser = table_and_file)]
    update: Vec<Source>,
    /// Delete your earlier rows that have the primary keys in this file. May be repeated
    #[arg(long, value_name = "TABLE=FILE", value_parser = table_and_file)]
    delete: Vec<Source>,
    /// Send rows even if they are just those of an earlier batch, and so count them twice
    #[arg(long)]
    allow_duplicates: bool,
    /// Sum up the problems in the files, and send nothing
    #[arg(long)]
    check: bool,
    /// With --check, list each problem on a line of its own
    #[arg(long, requires = "check")]
    every_problem: bool,
    /// Write the acknowledgment, signed by the three parties, to this file
    #[arg(long, value_name = "FILE", conflicts_with = "check")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    workspace: WorkspaceOptions,
    /// Parquet files, or delimited text with a header line, which may be packed by gzip
    #[arg(value_name = "TABLE=FILE", required_unless_present_any = ["update", "delete"], value_parser = table_and_file)]
    files: Vec<Source>,
    #[command(flatten)]
    export: ExportOptions,
}

#[derive(clap::Args)]
pub struct WorkspaceOptions {
    /// The memory for rows and shares; what does not fit goes to the work folder, encrypted
    #[arg(long, value_name = "MIB", default_value_t = 1024, value_parser = clap::value_parser!(u32).range(16..))]
    memory_mib: u32,
    /// The work folder, which also lets an interrupted upload resume [default: ~/.cache/trefoil]
    #[arg(long, value_name = "DIR", env = "TREFOIL_WORK_DIR")]
    work_dir: Option<PathBuf>,
}

impl WorkspaceOptions {
    pub fn workspace(self) -> Workspace {
        let cache = || std::env::home_dir().unwrap_or_else(std::env::temp_dir).join(".cache/trefoil");
        Workspace {
            folder: self.work_dir.unwrap_or_else(cache),
            memory_bytes: (self.memory_mib as usize) << 20,
        }
    }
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
    /// The name of the batch to withdraw
    #[arg(long, value_name = "NAME", required_unless_present = "patients", conflicts_with = "patients")]
    batch: Option<String>,
    /// Erase all your rows about these patients: a file with a header line and the patient column
    #[arg(long, value_name = "FILE")]
    patients: Option<PathBuf>,
    /// What to call that list, so that a repeat is known as one. The parties see it [default: the time]
    #[arg(long, value_name = "NAME", conflicts_with = "batch")]
    name: Option<String>,
    /// Return only when the patients have also left the raw batches and the kept snapshots
    #[arg(long, conflicts_with = "batch")]
    wait: bool,
    /// Write the acknowledgment, signed by the three parties, to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    workspace: WorkspaceOptions,
    #[command(flatten)]
    export: ExportOptions,
}

pub async fn upload(arguments: Upload) -> Result<(), Failure> {
    let acting =
        |sources: Vec<Source>, action| sources.into_iter().map(move |source| Source { action, ..source });
    let corrections =
        acting(arguments.update, Action::Update).chain(acting(arguments.delete, Action::Delete));
    let sources = arguments.files.into_iter().chain(corrections).collect();
    let (profile, export) = (arguments.profile.load()?, arguments.export.export(sources)?);
    let Some(name) = arguments.batch.filter(|_| !arguments.check) else {
        return check(&profile, export, arguments.every_problem).await;
    };
    let replaces = if arguments.replaces_all { Replaces::All } else { Replaces::Batches(arguments.replaces) };
    let upload = upload::Upload {
        name,
        export,
        replaces,
        allows_duplicates: arguments.allow_duplicates,
        opt_in: None,
    };
    let acknowledgment = send(&upload, &profile, &arguments.workspace.workspace()).await?;
    let snapshot = acknowledgment.receipt.fate.added.number;
    println!("All three parties hold {}, since snapshot {snapshot}.", upload.name);
    keep_receipt(&arguments.profile, &acknowledgment, arguments.receipt)
}

async fn send(
    upload: &upload::Upload,
    profile: &Profile,
    workspace: &Workspace,
) -> Result<Acknowledgment, Failure> {
    let (line, has_to_wait) = (Line::new("Starting"), Once::new());
    let show = |progress| match progress {
        Progress::Reading { rows } => line.waiting(&format!("Reading and checking: {rows} rows")),
        Progress::Sharing { done, total } => line.advancing("Sorting and sharing", done, total),
        Progress::Sending { sent_bytes, total_bytes } => {
            line.advancing("Sending shares", sent_bytes, total_bytes)
        }
        Progress::Merging => line.waiting("The parties are checking and merging the batch"),
        Progress::Waiting { until_s } => has_to_wait.call_once(|| {
            eprintln!(
                "The batch has passed its check. Waiting for the network's merge at {} UTC.",
                time(until_s)
            )
        }),
    };
    Ok(upload.send(profile, workspace, show).await?)
}

async fn check(profile: &Profile, export: Export, shows_every_problem: bool) -> Result<(), Failure> {
    let Role::Hospital(hospital) = profile.role else {
        return Err(Failure::bad_input("this is not a hospital's profile"));
    };
    let schema = schema_of(profile).await?;
    let checking = tokio::task::spawn_blocking(move || {
        let mut problems = Summary::default();
        let good_rows = export.check(&schema, hospital, |problem| {
            if shows_every_problem {
                println!("{problem}");
            }
            problems.add(problem);
        });
        (problems, good_rows)
    });
    let (problems, good_rows) = checking.await.or_unavailable("checking the rows")?;
    if problems.count() == 0 {
        println!("All {good_rows} rows are good.");
        return Ok(());
    }
    if !shows_every_problem {
        println!("{problems}");
    }
    Err(Failure::bad_input(format!("problems found: {}; good rows: {good_rows}", problems.count())))
}

fn time(seconds_since_1970: u64) -> String {
    Datum::Timestamp((seconds_since_1970 as i64).saturating_mul(1_000_000)).to_string()
}

pub async fn batches(arguments: Batches) -> Result<(), Failure> {
    let saved = saved_receipts(&arguments.profile.notes()).or_bad_input("the saved receipts")?;
    let batches = upload::list_batches_against(&arguments.profile.load()?, &saved).await?;
    let row = |Acknowledgment { receipt, .. }: &Acknowledgment| {
        vec![
            receipt.name.name.clone(),
            time(receipt.time_s),
            receipt.table_rows.iter().sum::<usize>().to_string(),
            receipt.fate.added.number.to_string(),
            receipt.fate.withdrawn.map(|snapshot| snapshot.number.to_string()).unwrap_or_default(),
        ]
    };
    let headings = ["batch", "time (UTC)", "padded rows", "added in", "removed in"];
    println!(
        "{}",
        if arguments.json { json(&batches) } else { grid(headings, batches.iter().map(row)).to_string() }
    );
    Ok(())
}

pub async fn withdraw(arguments: Withdraw) -> Result<(), Failure> {
    let profile = arguments.profile.load()?;
    let Some(location) = arguments.patients else {
        let (batch, line) =
            (arguments.batch.unwrap_or_default(), Line::new("The parties are rebuilding the timeline"));
        let acknowledgment = upload::withdraw(&profile, &batch).await?;
        drop(line);
        println!("{batch} is withdrawn.");
        return keep_receipt(&arguments.profile, &acknowledgment, arguments.receipt);
    };
    let now = || time(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs()));
    let name = match arguments.name {
        Some(name) => name,
        None => format!("{} {:04x}", now(), u16::from_le_bytes(random_bytes())),
    };
    let source = Source { table: "the patients".to_owned(), location, action: Action::WithdrawPatients };
    let list = upload::Upload {
        name: format!("{}{name}", BatchName::OF_PATIENTS),
        export: arguments.export.export(vec![source])?,
        ..upload::Upload::default()
    };
    let mut acknowledgment = send(&list, &profile, &arguments.workspace.workspace()).await?;
    if arguments.wait {
        let _line = Line::new("The parties are erasing the patients from raw batches and kept snapshots");
        acknowledgment = upload::await_erasure(&profile, &acknowledgment.receipt.name).await?;
    }
    let fate = acknowledgment.receipt.fate;
    println!("Your rows about those patients are in no answer since snapshot {}.", fate.added.number);
    match fate.withdrawn {
        Some(erased) => println!("They are erased everywhere since snapshot {}.", erased.number),
        None => println!(
            "They are being erased. `trefoil batches` shows {:?} as removed when that is done.",
            list.name
        ),
    }
    keep_receipt(&arguments.profile, &acknowledgment, arguments.receipt)
}

pub async fn totals(profile: ProfileOption) -> Result<(), Failure> {
    let answer = studies::totals(&profile.load()?).await.map_err(|error| explain_failure(error, ""))?;
    output::print(&answer.rows, Format::Table)?;
    eprintln!("Those are your rows in snapshot {}.", answer.stats.snapshot);
    Ok(())
}

/// Saves it beside the profile, and in `copy` if that is given.
fn keep_receipt(
    profile: &ProfileOption,
    acknowledgment: &Acknowledgment,
    copy: Option<PathBuf>,
) -> Result<(), Failure> {
    save_receipt(&profile.notes(), acknowledgment);
    copy.map_or(Ok(()), |path| {
        std::fs::write(&path, json(acknowledgment) + "\n").or_bad_input(path.display())
    })
}

/// Receipts settle which side of a forked log is right. The batch is acknowledged even if this fails.
pub fn save_receipt(notes: &Notes, acknowledgment: &Acknowledgment) {
    let receipt = &acknowledgment.receipt;
    let name = format!("{RECEIPT}{:08}-{:?}.json", receipt.fate.latest().number, receipt.content);
    if let Err(error) = notes.change(&name, |saved| *saved = Some(acknowledgment.clone())) {
        eprintln!("The receipt could not be saved: {error}");
    }
}

fn saved_receipts(notes: &Notes) -> std::io::Result<Vec<Acknowledgment>> {
    notes.names(RECEIPT)?.iter().filter_map(|name| notes.read::<Option<_>>(name).transpose()).collect()
}

fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string_pretty(value).expect("an acknowledgment has a JSON form")
}

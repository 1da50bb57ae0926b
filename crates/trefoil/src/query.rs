//! `trefoil query` and `trefoil fetch`.

use std::path::PathBuf;
use std::time::Duration;

use trefoil_client::query::{self, Answer, Progress, QueryError};
use trefoil_client::retention::{RetentionClient, Ticket};
use trefoil_wire::Profile;

use crate::failure::{Blame, Exit, Failure};
use crate::files::{self, Output, ProfileOption};
use crate::output::{self, Format};
use crate::progress::Line;
use crate::script::{Script, check_last_query, check_one_answer};

/// Time for a cancel to leave this machine. If it does not, the parties stop the query two seconds later.
const FAREWELL: Duration = Duration::from_millis(50);

/// A query's text, given in one of two ways.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Text {
    /// The query, or a script
    sql: Option<String>,
    /// Read the query from this file
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
}

impl Text {
    pub fn read(self) -> Result<String, Failure> {
        self.file.map_or(Ok(self.sql.unwrap_or_default()), |file| files::read_text(&file))
    }
}

/// Where an answer goes.
#[derive(clap::Args)]
pub struct Destination {
    /// How to write the answer
    #[arg(long, default_value = "table")]
    format: Format,
    /// Write the snapshot, bytes and rounds to this file, as JSON
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
}

/// What tells a file of `--stats`, of any release, from others.
#[derive(serde::Deserialize)]
struct EarlierStats {
    #[serde(rename = "bytes_sent")]
    _bytes_sent: Vec<u64>,
}

impl Destination {
    pub async fn write(&self, answer: impl Future<Output = Result<Answer, Failure>>) -> Result<(), Failure> {
        self.format.check_destination()?;
        let stats_file = self.stats.as_deref().map(Output::json::<EarlierStats>).transpose()?;
        let answer = answer.await?;
        if let Some(file) = stats_file {
            let json = serde_json::to_string_pretty(&answer.stats).or_bad_input("--stats")?;
            file.write(&(json + "\n")).map_err(Failure::bad_input)?;
        }
        output::print(&answer.rows, self.format)?;
        Ok(())
    }

    /// The same, and then says the `note`.
    pub async fn write_with_note(
        &self,
        answer: impl Future<Output = Result<Answer, Failure>>,
        note: Option<&str>,
    ) -> Result<(), Failure> {
        self.write(answer).await?;
        note.inspect(|note| eprintln!("{note}"));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    #[command(flatten)]
    destination: Destination,
    /// Read this retained snapshot, and not the newest
    #[arg(long, value_name = "N")]
    snapshot: Option<u64>,
    /// Leave the query to the parties, and print a ticket for `trefoil fetch`
    #[arg(long, conflicts_with_all = ["format", "stats"])]
    detach: bool,
    /// Ask any aggregate, detached. Its result stays in shares until a steward releases it
    #[arg(long, conflicts_with_all = ["format", "stats"])]
    for_release: bool,
    #[command(flatten)]
    text: Text,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let (profile, sql) = (arguments.profile.load()?, arguments.text.read()?);
    if trefoil_proxy::Script::needs_session(&sql) {
        if arguments.detach || arguments.for_release {
            check_last_query(&sql, "--detach or --for-release")?;
            check_one_answer(&sql, "a ticket")?;
        } else if arguments.destination.stats.is_some() {
            check_last_query(&sql, "--stats")?;
        }
    }
    let script = Script {
        profile: &arguments.profile,
        snapshot: arguments.snapshot,
        format: Some(arguments.destination.format),
    };
    let Some((sql, whole)) = script.up_to_last_query(&sql).await? else { return Ok(()) };
    let failure = |error| explain_failure(whole.locate(error), sql);
    if !arguments.detach && !arguments.for_release {
        let run = async |show: Show<'_>| whole.run(&profile, show).await;
        let answer = async { watch(CANCELLED, run).await?.map_err(failure) };
        return arguments.destination.write_with_note(answer, whole.note.as_deref()).await;
    }
    whole.check_detachable().map_err(failure)?;
    let detach = async |_: Show<'_>| match arguments.for_release {
        true => query::for_release(&profile, &whole.sql, whole.snapshot).await,
        false => query::detach(&profile, &whole.sql, whole.snapshot).await,
    };
    let ticket = watch(CANCELLED, detach).await?.map_err(failure)?;
    println!("{ticket}");
    let when = if arguments.for_release {
        "gets its answer once a steward has released it"
    } else {
        "waits for its answer"
    };
    eprintln!("The query runs on. `trefoil fetch {ticket}` {when}.");
    Ok(())
}

#[derive(clap::Args)]
pub struct Fetch {
    #[command(flatten)]
    profile: ProfileOption,
    #[command(flatten)]
    destination: Destination,
    /// As `trefoil query --detach` printed it
    ticket: Ticket,
}

pub async fn fetch(arguments: Fetch) -> Result<(), Failure> {
    let retention = RetentionClient::new(&arguments.profile.load()?)?;
    let fetch = async |show: Show<'_>| retention.fetch(arguments.ticket, show).await;
    let answer = async {
        let answer = watch("the query runs on; `trefoil discard` cancels it", fetch).await?;
        answer.map_err(|error| explain_failure(error, ""))
    };
    arguments.destination.write(answer).await
}

/// Runs a query with a progress line. Ctrl-C cancels it on the cluster.
pub async fn ask(
    profile: &Profile,
    sql: &str,
    pinned: Option<u64>,
    failure: impl FnOnce(QueryError) -> Failure,
) -> Result<Answer, Failure> {
    let run = async |show: Show<'_>| query::run(profile, sql, pinned, show).await;
    watch(CANCELLED, run).await?.map_err(failure)
}

/// What Ctrl-C has done to a query that is not detached.
pub const CANCELLED: &str = "the query was cancelled";

/// Takes a query's progress to the screen.
pub type Show<'a> = &'a (dyn Fn(Progress) + Sync);

/// Waits for `work` with a progress line. Ctrl-C drops it, and gives `interrupted` as the failure.
pub async fn watch<T>(interrupted: &str, work: impl AsyncFnOnce(Show<'_>) -> T) -> Result<T, Failure> {
    let (interrupt, line) = (crate::interrupt::next(), Line::new("Planning"));
    let show = |progress: Progress| match (progress, progress.queue_notice()) {
        (Progress { charge: Some(charge), .. }, _) => line.say(&charge.to_string()),
        (Progress { total: 0, .. }, _) => {}
        (_, Some(queue)) => line.waiting(&format!("Waiting {queue}")),
        (Progress { done: 0, .. }, _) => line.waiting("Computing"),
        (Progress { done, total, .. }, _) => line.advancing("Computing", done as u64, total as u64),
    };
    tokio::select! {
        biased;
        () = interrupt => {}
        ended = work(&show) => return Ok(ended),
    }
    tokio::time::sleep(FAREWELL).await;
    Err(Failure::new(Exit::Interrupted, interrupted))
}

pub fn explain_failure(error: QueryError, sql: &str) -> Failure {
    match error {
        QueryError::Sql { message, span, help } => Failure::in_text(message, help, sql, span),
        QueryError::TableMissing(_) => Failure::new(Exit::Unavailable, error),
        QueryError::Data(error) => Failure::bad_input(error),
        QueryError::Failed(failure) => failure.into(),
    }
}

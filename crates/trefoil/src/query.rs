//! `trefoil query`.

use std::path::PathBuf;

use trefoil_client::query::{self, Answer, Progress, QueryError};
use trefoil_wire::Profile;

use crate::failure::{Blame, Exit, Failure};
use crate::files::{self, ProfileOption};
use crate::output::{self, Format};
use crate::progress::Line;

/// A query's text, given in one of two ways.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Text {
    /// The query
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

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// How to write the answer
    #[arg(long, default_value = "table")]
    format: Format,
    /// Write the snapshot, bytes and rounds to this file, as JSON
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
    #[command(flatten)]
    text: Text,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    arguments.format.check_destination()?;
    let answer = ask(&arguments.profile.load()?, &arguments.text.read()?).await?;
    output::print(&answer.rows, arguments.format)?;
    if let Some(path) = arguments.stats {
        let json = serde_json::to_string_pretty(&answer.stats).or_bad_input(path.display())?;
        std::fs::write(&path, json + "\n").or_bad_input(path.display())?;
    }
    Ok(())
}

/// Runs a query with a progress line. Ctrl-C cancels it on the cluster.
pub async fn ask(profile: &Profile, sql: &str) -> Result<Answer, Failure> {
    let line = Line::new("Planning");
    let show = |progress: Progress| line.advancing("Computing", progress.done as u64, progress.total as u64);
    tokio::select! {
        answer = query::run(profile, sql, show) => answer.map_err(|error| explain_failure(error, sql)),
        _ = tokio::signal::ctrl_c() => Err(Failure::new(Exit::Interrupted, "the query was cancelled")),
    }
}

pub fn explain_failure(error: QueryError, sql: &str) -> Failure {
    match error {
        QueryError::Sql { message, span, help } => Failure::in_text(message, help, sql, span),
        QueryError::Data(error) => Failure::bad_input(error),
        QueryError::Failed(failure) => failure.into(),
    }
}

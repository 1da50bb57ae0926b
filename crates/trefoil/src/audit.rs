//! `trefoil audit`: verifies the three parties' audit logs, and compares them.

use std::path::PathBuf;

use trefoil_client::audit::{Account, AuditedQuery, Ending, Seen, audit};
use trefoil_schema::calendar::parse_date;

use crate::failure::{Exit, Failure};
use crate::files::{self, ProfileOption};
use crate::output::{excerpt, moment, print_bytes};

const DAY_S: u64 = 24 * 3600;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// Remembers what this audit saw, so that the next one notices any rewriting or loss
    #[arg(long, value_name = "FILE")]
    heads: Option<PathBuf>,
    #[command(flatten)]
    filter: Filter,
    /// As JSON
    #[arg(long)]
    json: bool,
}

/// Which queries are shown. The whole of each log is checked all the same.
#[derive(clap::Args)]
struct Filter {
    /// Shows only this researcher's queries
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
    /// Shows only the queries of this study
    #[arg(long, value_name = "NAME")]
    study: Option<String>,
    /// Shows only the queries from this day on, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = day)]
    since: Option<u64>,
    /// Shows only the queries up to the end of this day
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = day)]
    until: Option<u64>,
}

impl Filter {
    fn shows(&self, query: &AuditedQuery) -> bool {
        self.researcher.as_ref().is_none_or(|name| *name == query.researcher)
            && self.study.as_ref().is_none_or(|name| query.studies.contains(name))
            && (self.since.unwrap_or(0)..=self.until.unwrap_or(u64::MAX)).contains(&(query.time_s / DAY_S))
    }
}

/// Days since 1970.
fn day(text: &str) -> Result<u64, &'static str> {
    parse_date(text).and_then(|day| day.try_into().ok()).ok_or("write a date such as 2026-03-31")
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let earlier = arguments.heads.as_deref().filter(|path| path.exists());
    let earlier: Seen = earlier.map(files::read_toml).transpose()?.unwrap_or_default();
    let mut report = audit(&arguments.profile.load()?, &earlier).await?;
    report.queries.retain(|query| arguments.filter.shows(query));
    let text = if arguments.json {
        serde_json::to_string_pretty(&report).expect("a report has a JSON form") + "\n"
    } else {
        report.queries.iter().map(describe).collect()
    };
    print_bytes(text.as_bytes())?;
    report.notes.iter().for_each(|note| eprintln!("Note: {}", printable(note)));
    if !report.findings.is_empty() {
        return Err(Failure::new(Exit::Tampered, printable(&report.findings.join("\n"))));
    }
    eprintln!("The logs that were read agree on every query that was answered.");
    arguments.heads.map_or(Ok(()), |path| files::write_toml(&path, &report.seen))
}

/// Two lines about a query, and then its whole text, indented so that it cannot pass for such lines.
fn describe(query: &AuditedQuery) -> String {
    let mut facts = vec![excerpt(&query.researcher), format!("snapshot {}", query.snapshot)];
    facts.extend(query.studies.iter().map(|study| format!("study {}", excerpt(study))));
    facts.extend(query.output_bits.map(|bits| format!("{bits} bits of output")));
    let accounts =
        query.accounts.iter().enumerate().map(|(party, it)| format!("party {party}: {}", in_words(it)));
    let text: String = printable(&query.sql).lines().map(|line| format!("    | {line}\n")).collect();
    format!(
        "{} UTC, {}\n{}\n{text}\n",
        moment(query.time_s),
        facts.join(", "),
        accounts.collect::<Vec<_>>().join("; ")
    )
}

fn in_words(account: &Account) -> String {
    match account {
        Account::Unknown => "not read".into(),
        Account::Missing => "no record".into(),
        Account::Asked => "asked".into(),
        Account::Ended(Ending::Answered) => "answered".into(),
        Account::Ended(Ending::NotAnswered(reason)) => format!("not answered ({})", excerpt(reason)),
        Account::Ended(Ending::Abandoned) => "abandoned".into(),
        Account::Restored { from, ending } => {
            let witnesses: Vec<_> = from.iter().map(|party| format!("party {party}")).collect();
            let ending = in_words(&ending.clone().map_or(Account::Asked, Account::Ended));
            format!("{ending}, restored from {}", witnesses.join(" and "))
        }
    }
}

/// The text comes from others, and must not steer the terminal.
fn printable(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n', " ")
}

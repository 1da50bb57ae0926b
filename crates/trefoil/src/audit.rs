//! `trefoil audit`: verifies the three parties' audit logs, and compares them.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trefoil_client::audit::{Account, AuditedQuery, Ending, audit};
use trefoil_store::Position;
use trefoil_wire::PARTIES;

use crate::failure::{Exit, Failure};
use crate::files::{self, ProfileOption};
use crate::output::{excerpt, grid, moment};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// Remembers the ends of the three chains, so that the next audit sees any rewriting
    #[arg(long, value_name = "FILE")]
    heads: Option<PathBuf>,
    /// As JSON, with the full texts and reasons
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Heads {
    party: [Position; PARTIES],
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let earlier = arguments.heads.as_deref().filter(|path| path.exists());
    let known: Heads = earlier.map(files::read_toml).transpose()?.unwrap_or_default();
    let report = audit(&arguments.profile.load()?, known.party).await?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report).expect("a report has a JSON form"));
    } else {
        let headings = ["time (UTC)", "researcher", "snapshot", "party 0", "party 1", "party 2", "query"];
        println!("{}", grid(headings, report.queries.iter().map(row)));
    }
    if !report.findings.is_empty() {
        return Err(Failure::new(Exit::Tampered, report.findings.join("\n")));
    }
    eprintln!("The three logs are unbroken, and agree on every query that was answered.");
    arguments.heads.map_or(Ok(()), |path| files::write_toml(&path, &Heads { party: report.heads }))
}

fn row(query: &AuditedQuery) -> Vec<String> {
    let word = |account: &Account| match account {
        Account::Missing => "-",
        Account::Asked => "asked",
        Account::Ended(Ending::Answered) => "answered",
        Account::Ended(Ending::NotAnswered(_)) => "not answered",
        Account::Ended(Ending::Abandoned) => "abandoned",
    };
    let start = [moment(query.time_s), excerpt(&query.researcher), query.snapshot.to_string()];
    start
        .into_iter()
        .chain(query.accounts.iter().map(|it| word(it).to_owned()))
        .chain([excerpt(&query.sql)])
        .collect()
}

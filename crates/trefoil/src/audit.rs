//! `trefoil audit`: verifies the three parties' audit logs, and compares them.

mod heads;

use std::path::PathBuf;

use trefoil_client::audit::{Account, Audit, AuditedQuery, Ending};
use trefoil_schema::calendar::parse_date;

use self::heads::Heads;
use crate::failure::{Exit, Failure};
use crate::files::ProfileOption;
use crate::output::{excerpt, lines_of, moment, print_bytes};

const DAY_S: u64 = 24 * 3600;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// Remembers what this audit saw, so that the next one notices any rewriting or loss
    #[arg(long, value_name = "FILE")]
    heads: Option<PathBuf>,
    /// Ends the alarm with this name, once you have looked into it. Its findings are shown as notes from then on
    #[arg(long, value_name = "ALARM", requires = "heads")]
    acknowledge: Option<String>,
    #[command(flatten)]
    filter: Filter,
    /// As JSON
    #[arg(long)]
    json: bool,
}

/// Which queries are shown.
#[derive(clap::Args)]
struct Filter {
    /// Shows only this researcher's queries
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
    /// Shows only the queries of this study
    #[arg(long, value_name = "NAME")]
    study: Option<String>,
    /// Shows only the queries from this day on, in UTC. With --heads, what an audit has checked before that day is not read again
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = day)]
    since: Option<u64>,
    /// Shows only the queries up to the end of this day
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = day)]
    until: Option<u64>,
}

impl Filter {
    fn shows(&self, query: &AuditedQuery) -> bool {
        let days = self.since.unwrap_or(0)..=self.until.unwrap_or(u64::MAX);
        // Any party's word is enough to show a query, so that none can hide one.
        self.researcher.as_ref().is_none_or(|name| *name == query.researcher)
            && self.study.as_ref().is_none_or(|name| query.studies.contains(name))
            && query.times_s.iter().flatten().any(|time_s| days.contains(&(time_s / DAY_S)))
    }
}

/// Days since 1970.
fn day(text: &str) -> Result<u64, &'static str> {
    parse_date(text).and_then(|day| day.try_into().ok()).ok_or("write a date such as 2026-03-31")
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let (profile, shows) = (arguments.profile.load()?, |query: &AuditedQuery| arguments.filter.shows(query));
    let mut heads = arguments.heads.clone().map(Heads::open).transpose()?;
    let recent = match (&heads, arguments.filter.since) {
        (Some(heads), Some(day)) => Audit::recent(&profile, &heads.seen, day * DAY_S, &shows).await?,
        _ => None,
    };
    let mut audit = match recent {
        Some(audit) => audit,
        None => {
            Audit::whole(
                &profile,
                heads.as_mut().map(Heads::take_all).transpose()?.unwrap_or_default(),
                &shows,
            )
            .await?
        }
    };
    if arguments.acknowledge == Some(audit.report.alarm().to_string()) {
        audit.report.acknowledge();
    }
    match arguments.json {
        true => print_json(&audit)?,
        false => audit.for_each_query(|query| print_bytes(describe(&query).as_bytes()))?,
    }
    let report = audit.report;
    report.notes.iter().for_each(|note| eprintln!("Note: {}", printable(note)));
    if !report.findings.is_empty() {
        report.gaps.iter().for_each(|gap| eprintln!("Note: {}", printable(gap)));
        let (findings, alarm) = (printable(&report.findings.join("\n")), report.alarm());
        let remedy = format!(
            "Once you know the cause of all that, end the alarm with --heads FILE --acknowledge {alarm}"
        );
        return Err(Failure::new(Exit::Tampered, format!("{findings}\n{remedy}")));
    }
    // Also beside a gap, which one party can claim for ever.
    let has_acknowledged = !report.seen.acknowledged.is_empty();
    heads.map_or(Ok(()), |heads| heads.replace(report.seen))?;
    if !report.gaps.is_empty() {
        return Err(Failure::new(Exit::Unavailable, printable(&report.gaps.join("\n"))));
    }
    let but = if has_acknowledged { ", but for what has been acknowledged" } else { "" };
    eprintln!("The logs that were read agree on every query that was answered{but}.");
    Ok(())
}

/// Prints the report with its queries, one at a time.
fn print_json(audit: &Audit) -> Result<(), Failure> {
    let mut separator = "";
    print_bytes(b"{\n  \"queries\": [")?;
    audit.for_each_query(|query| {
        let json =
            serde_json::to_string_pretty(&query).expect("a query has a JSON form").replace('\n', "\n    ");
        print_bytes(format!("{}\n    {json}", std::mem::replace(&mut separator, ",")).as_bytes())
    })?;
    let rest = serde_json::to_string_pretty(&audit.report).expect("a report has a JSON form");
    print_bytes(format!("{}],{}\n", if separator.is_empty() { "" } else { "\n  " }, &rest[1..]).as_bytes())
}

/// Two lines about a query, and then its whole text, indented so that it cannot pass for such lines.
fn describe(query: &AuditedQuery) -> String {
    let mut facts = vec![excerpt(&query.researcher), format!("snapshot {}", query.snapshot)];
    facts.extend(query.studies.iter().map(|study| format!("study {}", excerpt(study))));
    facts.extend(query.output_bits.map(|bits| format!("{bits} bits of output")));
    facts.extend(query.released_by.iter().map(|steward| format!("released by {}", excerpt(steward))));
    let accounts =
        query.accounts.iter().enumerate().map(|(party, it)| format!("party {party}: {}", in_words(it)));
    let text: String = lines_of(&query.sql).map(|line| format!("    | {line}\n")).collect();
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
        Account::Ended(Ending::Stored) => "stored, not fetched".into(),
        Account::Restored { from, ending } => {
            let witnesses: Vec<_> = from.iter().map(|party| format!("party {party}")).collect();
            let ending = in_words(&ending.clone().map_or(Account::Asked, Account::Ended));
            format!("{ending}, restored from {}", witnesses.join(" and "))
        }
    }
}

fn printable(text: &str) -> String {
    lines_of(text).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_party_hides_a_query_by_the_time_that_it_gives() {
        let (researcher, sql, snapshot, studies, output_bits, released_by) = Default::default();
        let (time_s, accounts) = (0, [Account::Asked, Account::Asked, Account::Unknown]);
        let times_s = [[0].into(), [9 * DAY_S].into(), [].into()];
        let query = AuditedQuery {
            time_s,
            times_s,
            researcher,
            sql,
            snapshot,
            studies,
            output_bits,
            released_by,
            accounts,
        };
        let on = |day| Filter { researcher: None, study: None, since: Some(day), until: Some(day) };
        assert!(on(9).shows(&query) && !on(8).shows(&query));
    }
}

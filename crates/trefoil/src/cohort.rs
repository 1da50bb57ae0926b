//! `trefoil cohort`.

use std::path::PathBuf;

use trefoil_atlas::{Definition, Periods};
use trefoil_client::query::{self, Answer, QueryError};
use trefoil_operators::{DataError, Heading, Kind, Rows};
use trefoil_schema::Datum;

use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::output::{self, Format};
use crate::query::{CANCELLED, Destination, Show, ask, explain_failure, watch};
use crate::script::{Script, execute};

/// A rule may leave few people, or take few away, and that should not withhold the other counts.
const SUPPRESS: &str = "SET small_cells = 'suppress';\n";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    #[command(flatten)]
    destination: Destination,
    /// Print the SQL of the cohort and then that of its attrition, and ask nothing
    #[arg(long, conflicts_with_all = ["format", "stats", "snapshot"])]
    sql: bool,
    /// Also save the cohort as a table of this name, with subject_id, cohort_start_date and cohort_end_date
    #[arg(long, value_name = "NAME", conflicts_with = "sql")]
    save: Option<String>,
    /// Keep that table in shares, with room for so many rows. It needs a study
    #[arg(long, value_name = "N", requires = "save")]
    max_rows: Option<u64>,
    /// Take no person's observation periods to overlap. A query checks that, as far as the policy shows it
    #[arg(long)]
    disjoint_periods: bool,
    /// Read this retained snapshot, and not the newest
    #[arg(long, value_name = "N")]
    snapshot: Option<u64>,
    /// The definition, as ATLAS exports it
    file: PathBuf,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let Arguments { profile, destination, sql, save, max_rows, disjoint_periods, snapshot, file } = arguments;
    let periods = if disjoint_periods { Periods::Disjoint } else { Periods::Any };
    let definition = Definition::parse(&files::read_text(&file)?).or_bad_input(file.display())?;
    let cohort = definition.cohort(periods).or_bad_input(file.display())?;
    let attrition = definition.attrition(periods).or_bad_input(file.display())?;
    if sql {
        return output::print_bytes(format!("{cohort};\n\n{attrition};\n").as_bytes());
    }
    let is_assumed = |sql: &str, without: Result<String, _>| !without.is_ok_and(|it| it == sql);
    let needs_check = is_assumed(&attrition, definition.attrition(Periods::Any))
        || save.is_some() && is_assumed(&cohort, definition.cohort(Periods::Any));
    let overlaps = if needs_check { Some(count_overlaps(&profile, snapshot).await?) } else { None };
    let snapshot = match &save {
        Some(name) => saved(&profile, name, max_rows, &cohort, snapshot).await?,
        None => snapshot,
    };
    let is_dearer = definition.attrition(Periods::Disjoint).is_ok_and(|disjoint| disjoint != attrition);
    let (profile, sql) = (profile.load()?, format!("{SUPPRESS}{attrition}"));
    let answer = async {
        let counts = ask(&profile, &sql, snapshot, |error| failure(error, is_dearer)).await;
        // Only now, or the parties would learn from what they are asked whether periods overlap.
        overlaps.map_or(Ok(()), |overlaps| check_disjoint(overlaps, save.as_deref()))?;
        Ok(by_step(counts?, definition.steps()))
    };
    destination.write(answer).await
}

/// The outer error does not depend on the rows.
async fn count_overlaps(
    profile: &ProfileOption,
    snapshot: Option<u64>,
) -> Result<Result<Rows, DataError>, Failure> {
    let (profile, sql) = (profile.load()?, format!("{SUPPRESS}{}", Periods::OVERLAPPING));
    match watch(CANCELLED, async |show: Show<'_>| query::run(&profile, &sql, snapshot, show).await).await? {
        Ok(answer) => Ok(Ok(answer.rows)),
        Err(QueryError::Data(error)) => Ok(Err(error)),
        Err(error) => Err(failure(error, false)),
    }
}

/// Fails if people's periods overlap, unless they are so few that the policy hides them. A `saved` table stays, since the
/// parties would see it go.
fn check_disjoint(overlaps: Result<Rows, DataError>, saved: Option<&str>) -> Result<(), Failure> {
    let why = match overlaps {
        Ok(groups) if groups.rows.iter().all(|group| group[0] != Datum::Integer(1)) => return Ok(()),
        Ok(_) => "the observation periods of some people overlap".to_owned(),
        Err(error) => format!("the observation periods could not be checked: {error}"),
    };
    let table = saved.map_or(String::new(), |name| {
        format!(". The table {name} has been saved, and may be wrong: drop it")
    });
    Err(Failure::bad_input(format!("{why}; leave out --disjoint-periods{table}")))
}

/// Returns the table's snapshot, so that the counts are of the same one.
async fn saved(
    profile: &ProfileOption,
    name: &str,
    max_rows: Option<u64>,
    cohort: &str,
    snapshot: Option<u64>,
) -> Result<Option<u64>, Failure> {
    let [folded] = &trefoil_proxy::Text::new(name)?.words()[..] else {
        return Err(Failure::bad_input(format!("--save takes a table's name, and `{name}` is none")));
    };
    let session = Script { profile, snapshot, format: Some(Format::Table) }.session().await?;
    let name = if folded.is_empty() { name.into() } else { trefoil_proxy::quoted(folded) };
    let room = max_rows.map_or(String::new(), |rows| format!("WITH (max_rows = {rows})"));
    execute(
        &session,
        &format!("CREATE TABLE {name}\n{room} AS {cohort}"),
        Format::Table,
        &mut crate::script::Interrupts::listen()?,
    )
    .await?;
    Ok(session.views()?.iter().find(|view| view.name == *folded).and_then(trefoil_proxy::View::snapshot))
}

/// The parties give one row, with a column for each step.
fn by_step(Answer { rows: Rows { rows, suppression, .. }, stats }: Answer, steps: Vec<String>) -> Answer {
    let counts = rows.into_iter().flatten().chain(std::iter::repeat(Datum::Null));
    let rows = steps.into_iter().zip(counts).map(|(step, people)| vec![Datum::Text(step), people]).collect();
    let columns = [("step", Kind::Text), ("people", Kind::Integer)];
    let columns = columns.map(|(name, kind)| Heading { name: name.to_owned(), kind }).into();
    Answer { rows: Rows { columns, rows, suppression }, stats }
}

/// The researcher has not seen the SQL, so no place in it is marked, and no advice on rewriting it is given.
fn failure(error: QueryError, allows_for_overlaps: bool) -> Failure {
    let QueryError::Sql { message, .. } = error else { return explain_failure(error, "") };
    let mut help = "`--sql` prints the query, which a steward can approve".to_owned();
    if allows_for_overlaps {
        help += ". If no person's observation periods overlap, `--disjoint-periods` asks a simpler one";
    }
    explain_failure(QueryError::Sql { message, span: None, help: Some(help) }, "")
}

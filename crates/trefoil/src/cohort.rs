//! `trefoil cohort`.

use std::path::PathBuf;

use trefoil_atlas::{Definition, Periods};
use trefoil_client::query::{Answer, QueryError};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::Datum;

use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::output::{self, Format};
use crate::query::{Destination, ask, explain_failure};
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
    /// Take no person's observation periods to overlap. A query checks that first, as far as the policy shows it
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
    if is_assumed(&attrition, definition.attrition(Periods::Any))
        || save.is_some() && is_assumed(&cohort, definition.cohort(Periods::Any))
    {
        check_disjoint(&profile, snapshot).await?;
    }
    let snapshot = match save {
        Some(name) => saved(&profile, &name, max_rows, &cohort, snapshot).await?,
        None => snapshot,
    };
    let is_dearer = definition.attrition(Periods::Disjoint).is_ok_and(|disjoint| disjoint != attrition);
    let (profile, sql) = (profile.load()?, format!("{SUPPRESS}{attrition}"));
    let counts = ask(&profile, &sql, snapshot, |error| failure(error, is_dearer));
    destination.write(async { Ok(by_step(counts.await?, definition.steps())) }).await
}

/// Fails if people's periods overlap, unless they are so few that the policy hides them.
async fn check_disjoint(profile: &ProfileOption, snapshot: Option<u64>) -> Result<(), Failure> {
    let sql = format!("{SUPPRESS}{}", Periods::OVERLAPPING);
    let answer = ask(&profile.load()?, &sql, snapshot, |error| failure(error, false)).await?;
    match answer.rows.rows.iter().any(|group| group[0] == Datum::Integer(1)) {
        true => Err(Failure::bad_input(
            "the observation periods of some people overlap; leave out --disjoint-periods",
        )),
        false => Ok(()),
    }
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

//! `trefoil cohort`.

use std::path::PathBuf;

use trefoil_atlas::Definition;
use trefoil_client::query::{Answer, QueryError};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_proxy::{Session, WithViews};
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
    #[arg(long, conflicts_with_all = ["format", "stats", "snapshot", "extract"])]
    sql: bool,
    /// Also save the cohort as a table of this name, with subject_id, cohort_start_date and cohort_end_date
    #[arg(long, value_name = "NAME", conflicts_with = "sql")]
    save: Option<String>,
    /// Keep that table in shares, with room for so many rows. It needs a study
    #[arg(long, value_name = "N", requires = "save")]
    max_rows: Option<u64>,
    /// Read this retained snapshot, and not the newest
    #[arg(long, value_name = "N")]
    snapshot: Option<u64>,
    /// Read only the patients of this extract, on its snapshot
    #[arg(long, value_name = "NAME")]
    extract: Option<String>,
    /// The definition, as ATLAS exports it
    file: PathBuf,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let Arguments { profile, destination, sql, save, max_rows, snapshot, extract, file } = arguments;
    let definition = Definition::parse(&files::read_text(&file)?).or_bad_input(file.display())?;
    let cohort = definition.cohort().or_bad_input(file.display())?;
    let attrition = definition.attrition().or_bad_input(file.display())?;
    if sql {
        return output::print_bytes(format!("{cohort};\n\n{attrition};\n").as_bytes());
    }
    let mut script = Script { profile: &profile, snapshot, format: Some(Format::Table) };
    if let Some(name) = &save {
        script.snapshot =
            saved(script.session().await?.under(extract.as_deref()), name, max_rows, &cohort).await?;
    }
    let (mut sql, mut snapshot, mut note) = (format!("{SUPPRESS}{attrition}"), script.snapshot, None);
    if extract.is_some() {
        WithViews { sql, snapshot, note, .. } =
            script.query_under(extract.as_deref(), &sql).await?.map_err(failure)?;
    }
    let profile = profile.load()?;
    let answer = async { Ok(by_step(ask(&profile, &sql, snapshot, failure).await?, definition.steps())) };
    destination.write_with_note(answer, note.as_deref()).await
}

/// Returns the table's snapshot, so that the counts are of the same one.
async fn saved(
    session: Session,
    name: &str,
    max_rows: Option<u64>,
    cohort: &str,
) -> Result<Option<u64>, Failure> {
    let [folded] = &trefoil_proxy::Text::new(name)?.words()[..] else {
        return Err(Failure::bad_input(format!("--save takes a table's name, and `{name}` is none")));
    };
    let name = if folded.is_empty() { name.into() } else { trefoil_proxy::quoted(folded) };
    let room = max_rows.map_or(String::new(), |rows| format!("WITH (max_rows = {rows})"));
    execute(&session, &format!("CREATE TABLE {name}\n{room} AS {cohort}"), Format::Table).await?;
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
fn failure(error: QueryError) -> Failure {
    let QueryError::Sql { message, .. } = error else { return explain_failure(error, "") };
    let help = "`--sql` prints the query, which a steward can approve".to_owned();
    explain_failure(QueryError::Sql { message, span: None, help: Some(help) }, "")
}

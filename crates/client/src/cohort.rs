//! Runs one of ATLAS's cohort definitions: counts its attrition, and saves its cohort as a table.

use trefoil_atlas::OVERLAPPING_PERIODS;
pub use trefoil_atlas::{Definition, DefinitionError, Model, Periods, Queries};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::Datum;
use trefoil_tables::Command;

use crate::query::{Answer, Progress};
use crate::tables::{Error, Settings, Workspace};

/// A rule may leave few people, or take few away, and that should not withhold the other counts.
const SUPPRESS: &str = "SET small_cells = 'suppress'; ";

/// Whether queries that take periods to be disjoint were right to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlaps {
    /// Nobody has periods that overlap, or the queries did not depend on that.
    None,
    /// The disclosure policy does not tell none from a few.
    NoneOrFew,
    /// So many people have.
    People(i64),
}

impl Overlaps {
    /// Asks the parties, if the `queries` assume anything. Call it after those, and let nothing that is sent depend on it:
    /// a plan that was chosen by the answer would show it to the parties.
    pub async fn find(
        workspace: &Workspace,
        queries: &Queries,
        snapshot: Option<u64>,
        progress: impl FnMut(Progress),
    ) -> Result<Overlaps, Error> {
        if !queries.assumes_disjoint_periods {
            return Ok(Overlaps::None);
        }
        let answer = workspace.query(OVERLAPPING_PERIODS, &suppressing(snapshot), progress).await?;
        Ok(match answer.rows.rows.first().and_then(|row| row.first()) {
            Some(Datum::Integer(0)) => Overlaps::None,
            Some(&Datum::Integer(people)) => Overlaps::People(people),
            _ => Overlaps::NoneOrFew,
        })
    }
}

/// A row for each step of the definition, with the events and the people that are left after it.
pub async fn attrition(
    workspace: &Workspace,
    queries: &Queries,
    snapshot: Option<u64>,
    progress: impl FnMut(Progress),
) -> Result<Answer, Error> {
    let Answer { rows: Rows { rows, suppression, .. }, stats } =
        workspace.query(&queries.attrition, &suppressing(snapshot), progress).await?;
    let mut counts = rows.into_iter().flatten();
    let mut count = || counts.next().unwrap_or(Datum::Null);
    let rows = queries.steps.iter().map(|step| vec![Datum::Text(step.clone()), count(), count()]).collect();
    let columns = [("step", Kind::Text), ("events", Kind::Integer), ("people", Kind::Integer)];
    let columns = columns.map(|(name, kind)| Heading { name: name.to_owned(), kind }).into();
    Ok(Answer { rows: Rows { columns, rows, suppression }, stats })
}

/// The statement that saves the cohort under `name`, which is a name in SQL.
pub fn saving(queries: &Queries, name: &str) -> String {
    format!("CREATE TABLE {name} AS\n{}", queries.cohort)
}

/// Saves the cohort as a lasting table of the researcher's.
pub async fn save(
    workspace: &Workspace,
    queries: &Queries,
    name: &str,
    snapshot: Option<u64>,
    progress: impl FnMut(Progress),
) -> Result<(), Error> {
    let command = Command::parse(&saving(queries, name))?.expect("CREATE TABLE is about a table");
    workspace.execute(&command, &Settings { text: String::new(), snapshot }, progress).await
}

fn suppressing(snapshot: Option<u64>) -> Settings {
    Settings { text: SUPPRESS.to_owned(), snapshot }
}

//! `trefoil totals`: what the network holds of one hospital, to compare with its own database.

use serde::Serialize;
use trefoil_client::schema::SchemaClient;
use trefoil_protocol::totals::{has_range, query};
use trefoil_schema::{Datum, HOSPITAL_COLUMN, Table, TablePrivacy};
use trefoil_wire::{Endpoint, Profile, Role};

use crate::failure::{Exit, Failure};
use crate::files::ProfileOption;
use crate::output::{grid, print_bytes};
use crate::progress::Line;

/// How often all tables are counted, in search of one snapshot.
const MAX_TRIES: u32 = 5;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// As JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Totals {
    table: String,
    snapshot: u64,
    rows: i64,
    columns: Vec<ColumnTotals>,
}

#[derive(Serialize)]
struct ColumnTotals {
    column: String,
    nulls: i64,
    first: Option<String>,
    last: Option<String>,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let profile = arguments.profile.load()?;
    let Role::Hospital(hospital) = profile.role else {
        return Err(Failure::bad_input("this is not a hospital's profile"));
    };
    // The parties allow only the texts of the schema in force, which may change meanwhile.
    let schemas =
        SchemaClient::new(&Endpoint::client(&profile).map_err(trefoil_store::upload::Failure::from)?);
    let mut schema = schemas.newest().await?.1;
    let mut tries = 0;
    let all = loop {
        let all = count(&profile, hospital, &schema.version.schema.tables).await;
        let counted = std::mem::replace(&mut schema, schemas.newest().await?.1);
        // An upload may also fall between two tables.
        let is_mixed = all.as_ref().is_ok_and(|all| all.iter().any(|it| it.snapshot != all[0].snapshot));
        if counted.version.number >= schema.version.number && !is_mixed {
            break all?;
        }
        tries += 1;
        if tries == MAX_TRIES {
            return Err(Failure::new(
                Exit::Unavailable,
                "the network kept changing while your tables were counted: try again",
            ));
        }
    };
    let text = match arguments.json {
        true => super::json(&all),
        false => Vec::from_iter(all.iter().map(Totals::describe)).join("\n\n"),
    };
    print_bytes((text + "\n").as_bytes())
}

async fn count(profile: &Profile, hospital: u32, tables: &[Table]) -> Result<Vec<Totals>, Failure> {
    let mut all = Vec::new();
    for table in tables {
        if let Some(sql) = query(table, hospital) {
            let _line = Line::new(&format!("The parties are counting {}", table.name));
            let answer = trefoil_client::query::run(profile, &sql, None, drop).await;
            let answer = answer.map_err(|error| crate::query::explain_failure(error, &sql))?;
            all.push(Totals::of(table, answer.stats.snapshot, &answer.rows.rows[0]));
        } else if table.privacy != TablePrivacy::Public {
            super::warn(&format!(
                "The table {} has no {HOSPITAL_COLUMN}, so your rows cannot be counted.",
                table.name
            ));
        }
    }
    Ok(all)
}

impl Totals {
    /// Reads the answer to [`query`].
    fn of(table: &Table, snapshot: u64, cells: &[Datum]) -> Self {
        let mut cells = cells.iter();
        let mut next = || cells.next().expect("all three parties have planned this text");
        let count = |cell: &Datum| {
            if let Datum::Integer(count) = cell { *count } else { unreachable!("it is a count") }
        };
        let (rows, mut columns) = (count(next()), Vec::new());
        for column in &table.columns {
            let nulls = rows - count(next());
            let mut end =
                || has_range(column).then(&mut next).filter(|it| **it != Datum::Null).map(Datum::to_string);
            columns.push(ColumnTotals { column: column.name.clone(), nulls, first: end(), last: end() });
        }
        Self { table: table.name.clone(), snapshot, rows, columns }
    }

    fn describe(&self) -> String {
        let line = |it: &ColumnTotals| {
            let [first, last] = [&it.first, &it.last].map(|end| end.clone().unwrap_or_default());
            vec![it.column.clone(), it.nulls.to_string(), first, last]
        };
        let columns = grid(["column", "NULLs", "first", "last"], self.columns.iter().map(line));
        format!("{}: {} rows in snapshot {}\n{columns}", self.table, self.rows, self.snapshot)
    }
}

//! `trefoil cohort`.

use std::path::{Path, PathBuf};

use trefoil_client::cohort::{self, Definition, Model, Overlaps, Periods};
use trefoil_client::tables::{Error, Workspace};
use trefoil_schema::Schema;

use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::output;
use crate::query::{CANCELLED, Destination, Show, explain_failure, watch};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    #[command(flatten)]
    destination: Destination,
    /// Keep the cohort as a table of yours, with the columns subject_id, cohort_start_date and cohort_end_date
    #[arg(long, value_name = "NAME")]
    save: Option<String>,
    /// Only save it, and do not count its attrition
    #[arg(long, requires = "save", conflicts_with_all = ["format", "stats"])]
    no_attrition: bool,
    /// Print the SQL of the cohort and of its attrition, and ask nothing
    #[arg(long, conflicts_with_all = ["format", "stats", "snapshot"])]
    sql: bool,
    /// Whether a person's observation periods may overlap [default: take them not to, and check that afterwards]
    #[arg(long)]
    periods: Option<PeriodsName>,
    /// Read this retained snapshot, and not the newest
    #[arg(long, value_name = "N")]
    snapshot: Option<u64>,
    /// The definition, as ATLAS exports it
    file: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PeriodsName {
    /// They do not, as the model demands
    Disjoint,
    /// They may, which can make the queries many times as expensive
    Overlapping,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let Arguments { profile, destination, save, no_attrition, sql, periods, snapshot, file } = arguments;
    let definition = read(&file, &profile, sql).await?;
    let stated = periods.map(|name| match name {
        PeriodsName::Disjoint => Periods::Disjoint,
        PeriodsName::Overlapping => Periods::Any,
    });
    // What is not supported is refused before anything is asked.
    let queries = definition.queries(stated.unwrap_or(Periods::Disjoint)).or_bad_input(file.display())?;
    if sql {
        let saving = cohort::saving(&queries, save.as_deref().unwrap_or("cohort"));
        return output::print_bytes(format!("{saving};\n\n{};\n", queries.attrition).as_bytes());
    }
    destination.check()?;
    let workspace = Workspace::new(profile.load()?, profile.notes(), None);
    if let Some(name) = &save {
        let save = async |show: Show<'_>| cohort::save(&workspace, &queries, name, snapshot, show).await;
        watch(CANCELLED, save).await?.map_err(failure)?;
        eprintln!("The cohort is saved as {name}.");
    }
    let count = async |show: Show<'_>| cohort::attrition(&workspace, &queries, snapshot, show).await;
    let attrition = if no_attrition { None } else { Some(watch(CANCELLED, count).await?.map_err(failure)?) };
    if stated.is_none() {
        let find = async |show: Show<'_>| Overlaps::find(&workspace, &queries, snapshot, show).await;
        check(watch(CANCELLED, find).await?.map_err(failure)?)?;
    }
    attrition.map_or(Ok(()), |attrition| destination.print(&attrition))
}

fn check(overlaps: Overlaps) -> Result<(), Failure> {
    match overlaps {
        Overlaps::None => {}
        Overlaps::NoneOrFew => eprintln!(
            "Note: this takes each event to lie in one observation period, as the model demands. The policy does not say \
             whether nobody, or a few people, have periods that overlap. `--periods overlapping` allows for those."
        ),
        Overlaps::People(people) => {
            return Err(Failure::bad_input(format!(
                "{people} people have observation periods that overlap, which the model forbids, so this cohort may differ \
                 from Circe's. Accept that with `--periods disjoint`, or ask again with `--periods overlapping`, which takes \
                 much longer and lets the parties guess why"
            )));
        }
    }
    Ok(())
}

/// Printing the SQL asks nothing. If the profile then cannot be read, the network is taken to be OMOP's.
async fn read(file: &Path, profile: &ProfileOption, is_offline: bool) -> Result<Definition, Failure> {
    let json = files::read_text(file)?;
    let schema = match profile.load() {
        Err(_) if is_offline => return Definition::parse(&json).or_bad_input(file.display()),
        Ok(profile) if is_offline => Schema::parse(&profile.network.schema, 1).or_bad_input("the schema")?,
        profile => files::schema_of(&profile?).await?,
    };
    Model::of(&schema).read(&json).or_bad_input(file.display())
}

/// The researcher has not seen the SQL, so no place in it is marked.
fn failure(error: Error) -> Failure {
    use trefoil_client::query::QueryError;
    match error.into() {
        QueryError::Sql { message, help, .. } => {
            explain_failure(QueryError::Sql { message, span: None, help }, "")
        }
        other => explain_failure(other, ""),
    }
}

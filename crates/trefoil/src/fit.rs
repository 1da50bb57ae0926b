//! `trefoil fit`.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use trefoil_client::fit::add_tests;
use trefoil_models::{Family, Model, Request, USUAL_ITERATIONS};

use crate::failure::Failure;
use crate::files::ProfileOption;
use crate::output::Format;
use crate::query::{Destination, ask, explain_failure};
use crate::script::Script;

#[derive(clap::Args)]
#[command(
    after_help = "Estimates and standard errors are within a thousandth of a standard error of R's glm and coxph."
)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    #[command(flatten)]
    destination: Destination,
    /// The kind of model
    #[arg(long, value_parser = PossibleValuesParser::new(Family::ALL.map(Family::name)).try_map(|it| it.parse::<Family>()))]
    model: Family,
    /// A table, a saved table or a view. Rows with a NULL in any variable are left out
    #[arg(long, value_name = "NAME")]
    table: String,
    /// Weigh each row by this column, or by an expression as in a formula
    #[arg(long, value_name = "COLUMN")]
    weights: Option<String>,
    /// Give sandwich standard errors (HC0), as weights by a propensity score need
    #[arg(long)]
    robust: bool,
    /// Take so many steps, whether or not fewer would do
    #[arg(long, value_name = "N", default_value_t = USUAL_ITERATIONS, value_parser = clap::value_parser!(u32).range(1..=25))]
    iterations: u32,
    /// Show a Kaplan-Meier curve at these times, such as 30,90,365
    #[arg(long, value_name = "T", value_delimiter = ',')]
    times: Vec<i64>,
    /// Read this retained snapshot, and not the newest
    #[arg(long, value_name = "N")]
    snapshot: Option<u64>,
    /// Read only the patients of this extract, on its snapshot
    #[arg(long, value_name = "NAME")]
    extract: Option<String>,
    /// Only print the request, for `trefoil explain`, `trefoil query --detach` or a steward
    #[arg(long)]
    sql: bool,
    /// As in R: "event ~ treated + age", or "Surv(days, event) ~ treated + age"
    formula: String,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let Arguments { model: family, formula, weights, robust: is_robust, iterations, times, snapshot, .. } =
        arguments;
    let request = Request { family, formula, weights, is_robust, iterations, times };
    let (profile, text) =
        (arguments.profile.load()?, format!("{request}\nSELECT * FROM {}", arguments.table));
    Model::new(request).map_err(Failure::bad_input)?;
    let script = Script { profile: &arguments.profile, snapshot, format: Some(Format::Table) };
    let whole = script.query_under(arguments.extract.as_deref(), &text).await?;
    let whole = whole.map_err(|error| explain_failure(error, &text))?;
    if arguments.sql {
        if let Some(snapshot) = whole.snapshot {
            println!("SET snapshot = {snapshot};");
        }
        println!("{}", whole.sql);
        return Ok(());
    }
    let answer = async {
        let mut answer =
            ask(&profile, &whole.sql, whole.snapshot, |error| explain_failure(whole.locate(error), &text))
                .await?;
        add_tests(&mut answer.rows, family);
        Ok(answer)
    };
    arguments.destination.write_with_note(answer, whole.note.as_deref()).await
}

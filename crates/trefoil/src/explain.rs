//! `trefoil explain`.

use trefoil_client::explain::{self, Links};

use crate::failure::{Blame, Failure};
use crate::files::ProfileOption;
use crate::query::{Text, explain_failure};
use crate::script::Script;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// As JSON
    #[arg(long)]
    json: bool,
    /// For the expected time: the delay between parties, each way
    #[arg(long, value_name = "MS", default_value_t = Links::default().delay_ms)]
    delay_ms: f64,
    /// For the expected time: the bandwidth from one party to another [default: no limit]
    #[arg(long, value_name = "MBIT/S")]
    bandwidth_mbit: Option<f64>,
    #[command(flatten)]
    text: Text,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let (profile, sql) = (arguments.profile.load()?, arguments.text.read()?);
    let script = Script { profile: &arguments.profile, snapshot: None, format: None };
    let last = script.up_to_last_query(&sql).await?;
    let (sql, whole) = last
        .ok_or_else(|| Failure::bad_input("the text must end with a query, or make a table with max_rows"))?;
    let forecast = explain::run_on(&profile, &whole.sql, whole.snapshot)
        .await
        .map_err(|error| explain_failure(whole.locate(error), sql))?;
    if arguments.json {
        let mut plan = serde_json::to_value(&forecast.explanation).or_bad_input("the plan")?;
        plan["is_estimate"] = forecast.is_estimate.into();
        println!("{plan:#}");
    } else {
        println!(
            "{}",
            forecast
                .describe(Links { delay_ms: arguments.delay_ms, bandwidth_mbit: arguments.bandwidth_mbit })
        );
    }
    Ok(())
}

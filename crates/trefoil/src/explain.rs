//! `trefoil explain`.

use trefoil_client::explain::{self, Links};
use trefoil_client::tables::Workspace;

use crate::failure::{Blame, Failure};
use crate::files::ProfileOption;
use crate::query::{Text, explain_failure};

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
    let prepared =
        Workspace::new(profile.clone(), arguments.profile.notes(), None).prepare_text(&sql, None).await;
    let prepared = prepared.map_err(|error| explain_failure(error.into(), &sql))?;
    let forecast = explain::run(&profile, &prepared.sql).await;
    let forecast = forecast.map_err(|error| explain_failure(prepared.located(error), &sql))?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&forecast.explanation).or_bad_input("the plan")?);
    } else {
        println!(
            "{}",
            forecast
                .describe(Links { delay_ms: arguments.delay_ms, bandwidth_mbit: arguments.bandwidth_mbit })
        );
    }
    Ok(())
}

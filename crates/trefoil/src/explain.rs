//! `trefoil explain`.

use comfy_table::CellAlignment;
use indicatif::DecimalBytes;
use trefoil_client::explain::{self, Forecast};

use crate::failure::{Blame, Failure};
use crate::files::ProfileOption;
use crate::output::grid;
use crate::query::{Text, explain_failure};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// As JSON
    #[arg(long)]
    json: bool,
    /// For the expected time: the delay between parties, each way
    #[arg(long, value_name = "MS", default_value_t = 5.0)]
    delay_ms: f64,
    /// For the expected time: the bandwidth from one party to another [default: no limit]
    #[arg(long, value_name = "MBIT/S")]
    bandwidth_mbit: Option<f64>,
    #[command(flatten)]
    text: Text,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let (profile, sql) = (arguments.profile.load()?, arguments.text.read()?);
    let forecast = explain::run(&profile, &sql).await.map_err(|error| explain_failure(error, &sql))?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&forecast.explanation).or_bad_input("the plan")?);
    } else {
        println!("{}", describe(&forecast, arguments.delay_ms, arguments.bandwidth_mbit));
    }
    Ok(())
}

/// The plan as a tree, and its cost in words.
pub fn describe(forecast: &Forecast, delay_ms: f64, bandwidth_mbit: Option<f64>) -> String {
    let Forecast { explanation: plan, snapshot, cores } = forecast;
    let per_row = |total: u64| total as f64 / plan.stored_rows.max(1) as f64;
    let lines = plan.operators.iter().map(|operator| {
        let name = "  ".repeat(operator.depth) + &operator.description;
        vec![name, format!("{:.1}", per_row(operator.gates)), operator.round.to_string()]
    });
    let mut tree = grid(["operator", "ANDs a row", "ready in round"], lines);
    tree.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    let links = bandwidth_mbit.map_or(String::new(), |mbit| format!(" at {mbit} Mbit/s"));
    [
        tree.trim_fmt() + "\n",
        format!("Snapshot {snapshot} has {} rows, padding included.", plan.stored_rows),
        format!(
            "The query is {} tasks in {} stages, and takes {} rounds.",
            plan.tasks, plan.stages, plan.rounds
        ),
        format!(
            "Each party sends {} bytes ({}, {:.1} a row).",
            plan.bytes_sent,
            DecimalBytes(plan.bytes_sent),
            per_row(plan.bytes_sent)
        ),
        format!(
            "Expect about {:.1} s, with {cores} cores a party and {delay_ms} ms each way{links}.",
            plan.expected_seconds(*cores, delay_ms, bandwidth_mbit)
        ),
    ]
    .join("\n")
}

//! What a query would cost on the network as it is now. Its text does not leave this machine.

use std::time::Duration;

use futures::future::try_join_all;
use trefoil_protocol::query::Refusal;
use trefoil_protocol::status::Status;
use trefoil_protocol::tables::may_read_stored;
use trefoil_sandbox as sandbox;
use trefoil_sandbox::permit::{Permit, basis_of};
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES, Profile, Role};

pub use crate::explanation::{Explain, Explanation};
use crate::query::QueryError;
use crate::retention::RetentionClient;
use crate::schema::SchemaClient;
use crate::vocabulary::repaired;

const STATUS_TIMEOUT: Duration = Duration::from_secs(8);

/// An explanation, and the state of the network that it holds for.
pub struct Forecast {
    /// The plan and its cost.
    pub explanation: Explanation,
    /// The snapshot whose sizes it was planned for.
    pub snapshot: u64,
    /// The processors of the party that has the fewest.
    pub cores: usize,
    /// What is left of the budget for 24 hours, if the query has one.
    pub bits_left: Option<u64>,
    /// Whether the parties have another engine than this client, and so may choose another plan.
    pub is_estimate: bool,
}

/// The links between the parties, as an expected time assumes them.
#[derive(Clone, Copy, Debug)]
pub struct Links {
    /// Each way.
    pub delay_ms: f64,
    /// From one party to another, if there is a limit.
    pub bandwidth_mbit: Option<f64>,
}

impl Default for Links {
    fn default() -> Links {
        Links { delay_ms: 5.0, bandwidth_mbit: None }
    }
}

impl Forecast {
    /// The plan as a tree, and its cost in words.
    pub fn describe(&self, Links { delay_ms, bandwidth_mbit }: Links) -> String {
        let Forecast { explanation: plan, snapshot, cores, bits_left, is_estimate } = self;
        let Explanation { stored_rows, stages, tasks, bytes_sent, rounds, output_bits, .. } = plan;
        let per_row = |total: u64| total as f64 / plan.stored_rows.max(1) as f64;
        let mut text = "ANDs a row  round  operator\n".to_owned();
        for operator in &plan.operators {
            let (gates, indent) = (per_row(operator.gates), "  ".repeat(operator.depth));
            text += &format!("{gates:>10.1}  {:>5}  {indent}{}\n", operator.round, operator.description);
        }
        for operator in &plan.operators {
            let Some(sort) = operator.sort.as_ref().filter(|sort| sort.is_large) else { continue };
            text += &format!("\n\"{}\" is slow, because {}.\n", operator.description, sort.cause);
            text.extend(sort.advice.iter().map(|advice| format!("To avoid the sort, {advice}.\n")));
        }
        if plan.could_use_extract {
            text += "\nThe query reads all patients' rows beside a saved table. If it is about that table's patients alone, \
                     CREATE EXTRACT keeps their rows, and under SET extract each query costs by those.\n";
        }
        if !plan.stored_first.is_empty() {
            let names = plan.stored_first.join(", ");
            text += &format!(
                "\nThe parties must first store {names}. The figures include that, and later queries will not.\n"
            );
        }
        if *is_estimate {
            text += "\nThis is an estimate: the parties run another release, whose plan may differ.\n";
        }
        let seconds = plan.expected_seconds(*cores, delay_ms, bandwidth_mbit);
        let limit = bandwidth_mbit.map_or(String::new(), |mbit| format!(" at {mbit} Mbit/s"));
        let budget = bits_left
            .map_or(String::new(), |left| format!(", and {left} are left of the budget for 24 hours"));
        let (up_to, each) = match plan.bytes_by_party {
            bytes if bytes == [*bytes_sent; PARTIES] => ("", String::new()),
            [first, second, third] => ("up to ", format!(": {first}, {second} and {third}")),
        };
        format!(
            "{text}\nSnapshot {snapshot} has {stored_rows} rows, padding included.\n\
             The query is {tasks} tasks in {stages} stages, and takes {rounds} rounds.\n\
             Each party sends {up_to}{bytes_sent} bytes, {:.1} a row{each}.\n\
             The result takes {output_bits} bits{budget}.\n\
             Expect about {seconds:.1} s, with {cores} cores a party and {delay_ms} ms each way{limit}.",
            per_row(*bytes_sent)
        )
    }
}

/// Asks the parties for the newest manifest, and plans `sql` for them.
pub async fn run(profile: &Profile, sql: &str) -> Result<Forecast, QueryError> {
    run_on(profile, sql, None).await
}

/// As [`run`], for the snapshot with this number if there is one.
pub async fn run_on(profile: &Profile, sql: &str, pinned: Option<u64>) -> Result<Forecast, QueryError> {
    forecast(profile, sql, pinned, true).await
}

/// As [`run_on`], once earlier queries have had the parties store every table that `sql` reads.
pub async fn run_later(profile: &Profile, sql: &str, pinned: Option<u64>) -> Result<Forecast, QueryError> {
    forecast(profile, sql, pinned, false).await
}

async fn forecast(
    profile: &Profile,
    sql: &str,
    pinned: Option<u64>,
    counts_storing: bool,
) -> Result<Forecast, QueryError> {
    let endpoint = &Endpoint::client(profile).map_err(Failure::from)?;
    let ask = |party| crate::persist::status_of(endpoint, party, STATUS_TIMEOUT);
    let statuses = try_join_all((0..PARTIES).map(ask)).await?;
    let cores_of =
        |status: &Status| status.workers.iter().map(|worker| worker.cores).fold(0, usize::saturating_add);
    let cores = statuses.iter().map(cores_of).min().unwrap_or(0);
    let (description, schema) = SchemaClient::new(endpoint).snapshot(pinned).await?;
    let (snapshot, sizes) = (description.snapshot, description.sizes(&schema.version.schema));
    let is_estimate = statuses.iter().any(|status| status.engine != trefoil_wire::engine());
    let researcher = if let Role::Researcher(name) = &profile.role { name.as_str() } else { "" };
    let permit = Permit::of(&basis_of(profile, sql), &profile.network.policy, researcher, sql)?;
    let spent =
        statuses.iter().flat_map(|status| &status.spent_bits).filter(|(study, _)| *study == permit.study);
    let spent = spent.map(|(_, bits)| *bits).max().unwrap_or(0);
    let bits_left = permit.budget.map(|budget| budget.day_bits.saturating_sub(spent));
    let (sql, links) = (sql.to_owned(), profile.network.links);
    // Another engine gives its tables other names.
    let stored = match counts_storing && may_read_stored(&sql) && !is_estimate && !researcher.is_empty() {
        true => Some(RetentionClient::new(profile)?.readable_tables(snapshot).await?),
        false => None,
    };
    let schema = &schema.version.schema;
    let copy = schema.vocabulary.as_ref().map(|it| trefoil_vocabulary::Library::of_user().path(it.id));
    let schema = copy.map_or(schema.clone(), |path| schema.with_vocabulary_at(path).into());
    let work = Explain { schema, sizes, sql, permit, links, stored };
    let explanation = match (sandbox::run(&work).await, &work.schema.vocabulary) {
        // A vocabulary can take gigabytes, so it is fetched only for a query that reads it.
        (Err(Refusal::NoVocabulary(_)), Some(vocabulary)) => {
            let schema = work.schema.with_vocabulary_at(repaired(profile, vocabulary.id).await?).into();
            sandbox::run(&Explain { schema, ..work }).await?
        }
        (explained, _) => explained?,
    };
    Ok(Forecast { explanation, snapshot, cores, bits_left, is_estimate })
}

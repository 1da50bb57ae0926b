//! `trefoil tune`: proposes capacities for blocks, from one ordinary query for each timeline.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trefoil_client::schema::SchemaClient;
use trefoil_schema::{Capacity, Datum, Schema, TableGroup};
use trefoil_wire::{Endpoint, Profile, random_bytes};

use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::query;

/// Longer blocks make work on a patient cheaper, but their spare rows make work on each row more expensive.
const MAX_PERCENT: usize = 115;
/// Shorter blocks make the slowest queries slower by about as much as they make the others faster.
const MIN_BLOCK: usize = 8;

/// What `tune` writes, and `network draft` reads.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub capacities: Vec<Capacity>,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    #[command(flatten)]
    choice: Choice,
    /// The file to write, for `trefoil network draft --capacities`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Choice {
    /// Rows in a block: 2, 4, 8, 16 or 32, or 1 for no blocks [default: the most, from 8 on, that lengthen the timeline by 15% or less]
    #[arg(long, value_name = "N")]
    block: Option<usize>,
}

pub async fn run(Arguments { profile, choice, out }: Arguments) -> Result<(), Failure> {
    let capacities = propose(&profile.load()?, choice).await?;
    files::write_toml(&out, &Proposal { capacities })?;
    eprintln!("Nothing changes until the three parties have signed a network file with {}.", out.display());
    Ok(())
}

/// A capacity for each timeline that would gain by blocks.
pub async fn propose(profile: &Profile, choice: Choice) -> Result<Vec<Capacity>, Failure> {
    let blocks = match choice.block {
        None => Capacity::BLOCKS.to_vec(),
        Some(1) => return Ok(Vec::new()),
        Some(block) if Capacity::BLOCKS.contains(&block) => vec![block],
        Some(_) => {
            return Err(Failure::bad_input(format!("--block must be 1, or one of {:?}", Capacity::BLOCKS)));
        }
    };
    let (newest, recorded) = SchemaClient::new(&Endpoint::client(profile)?).newest().await?;
    let (schema, mut capacities) = (&recorded.version.schema, Vec::new());
    for group in schema.table_groups.iter().filter(|group| group.can_have_blocks()) {
        let rows = newest.sizes.rows_of(&group.layout);
        if rows == 0 {
            continue;
        }
        let answer = query::ask(profile, &spare_rows_query(schema, group, &blocks), None).await?;
        let capacity = |(&block, spare): (&usize, &Datum)| {
            let &Datum::Integer(spare) = spare else { return None };
            // An upload may have come since the rows were counted.
            let percent = (100 + blurred_percent(spare.try_into().ok()?, rows)).min(100 * block);
            Some(Capacity { key: group.name.clone(), block, percent, measured_at: answer.stats.snapshot })
        };
        let is_worthwhile = |capacity: &Capacity| {
            choice.block.is_some()
                || capacity.block >= MIN_BLOCK && 100 * capacity.room(rows) <= MAX_PERCENT * rows
        };
        let measured = blocks.iter().zip(answer.rows.rows.iter().flatten()).filter_map(capacity);
        match measured.filter(is_worthwhile).last() {
            Some(capacity) => {
                eprintln!("Proposed: {capacity}.");
                capacities.push(capacity);
            }
            None => eprintln!("Blocks would not pay for the rows of each {}.", group.name),
        }
    }
    Ok(schema.as_ref().clone().with_capacities(&capacities).or_bad_input("the proposal")?.capacities)
}

/// `spare` in whole percent of `rows`, rounded up after a random part of a percent has been added. The figure is
/// published, and a hospital could plant rows up to a step whose place it knew.
fn blurred_percent(spare: usize, rows: usize) -> usize {
    let blur = (u64::from_le_bytes(random_bytes()) % rows as u64) as usize;
    (100 * spare + blur + 1).div_ceil(rows)
}

/// For each length of block, the spare rows that it takes.
fn spare_rows_query(schema: &Schema, group: &TableGroup, blocks: &[usize]) -> String {
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let key = quoted(&group.name);
    let keys_of = |table: usize| format!("SELECT {key} FROM {}", quoted(&schema.tables[table].name));
    let keys: Vec<String> = group.layout.tables.iter().map(|member| keys_of(member.table)).collect();
    let spare =
        |block: &usize| format!("CAST(SUM(({block} - n % {block}) % {block}) AS BIGINT) AS spare_{block}");
    format!(
        "SELECT {} FROM (SELECT {key}, COUNT(*) AS n FROM ({}) AS all_rows GROUP BY {key}) AS lengths",
        blocks.iter().map(spare).collect::<Vec<_>>().join(", "),
        keys.join(" UNION ALL ")
    )
}

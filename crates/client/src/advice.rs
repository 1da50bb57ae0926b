//! Which further indexes would make some queries cheaper, and what each would cost a merge.
//!
//! Nothing is estimated. Each candidate is added to the schema, and the queries and a night's merge are compiled for
//! the network's present sizes. The texts do not leave this machine.

use std::collections::BTreeSet;
use std::sync::Arc;

use rayon::prelude::*;
use trefoil_ingest::{Source, merge_graph, padded};
use trefoil_protocol::approval::Permit;
use trefoil_protocol::query::Refusal;
use trefoil_protocol::vocabulary::obtain;
use trefoil_schema::{
    Column, Definition, Index, Schema, SchemaError, Sizes, Table, Type, VocabularyRows, quoted,
};
use trefoil_store::upload::Failure;
use trefoil_vocabulary::Library;
use trefoil_wire::{Endpoint, Links, PARTIES, Profile};

use crate::explain::Explanation;
use crate::schema::{Description, SchemaClient};

/// A night is taken to add this part of the rows.
const NIGHTS_PER_HISTORY: usize = 1750;
/// A query gains by an index if that saves this share of its bytes.
const MIN_GAIN: f64 = 0.02;

/// A query, and what its author may ask.
pub struct Question {
    pub name: String,
    pub sql: String,
    pub permit: Permit,
}

/// One index that some of the queries would gain by.
pub struct Proposal {
    /// The statement that declares it.
    pub statement: String,
    /// The queries that gain, each with the share of its bytes that is saved, the greatest first.
    pub gains: Vec<(String, f64)>,
    /// The share of all the queries' bytes that is saved.
    pub saved_share: f64,
    /// The share by which a night's gates grow.
    pub night_growth: f64,
    /// The share by which the stored timelines grow.
    pub store_growth: f64,
}

/// All that the advisor has found.
pub struct Advice {
    /// The most gain first. Each is counted as if it were the only one to be added.
    pub proposals: Vec<Proposal>,
    /// Statements for the orders that the schema has by default, and would lose by declaring one of its own.
    pub defaults: Vec<String>,
    /// The queries that could not be planned.
    pub refused: Vec<(String, Refusal)>,
}

/// Why there is no advice.
#[derive(Debug, thiserror::Error)]
pub enum AdviceError {
    #[error("what an index gains depends on the sizes, and nothing is stored yet")]
    NothingStored,
    #[error(transparent)]
    Schema(#[from] SchemaError),
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// Asks the parties for the newest manifest, and counts every index on a column that the queries name.
pub async fn run(profile: &Profile, questions: Vec<Question>) -> Result<Advice, AdviceError> {
    let endpoint = &Endpoint::client(profile).map_err(Failure::from)?;
    let (Description { sizes, .. }, recorded) = SchemaClient::new(endpoint).newest().await?;
    if sizes.table_rows.iter().all(|&rows| rows == 0) {
        return Err(AdviceError::NothingStored);
    }
    let vocabulary: Option<Arc<dyn VocabularyRows>> = match &recorded.version.schema.vocabulary {
        Some(named) => Some(obtain(endpoint, 0..PARTIES, &Arc::new(Library::of_user()), named.id).await?),
        None => None,
    };
    let definition = recorded.version.definition.clone();
    let advisor = Advisor { definition, vocabulary, sizes, links: profile.network.links };
    let advice = tokio::task::spawn_blocking(move || advisor.advise(&questions)).await;
    Ok(advice.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?)
}

/// A network's schema and public sizes, as far as costs depend on them.
struct Advisor {
    definition: Definition,
    vocabulary: Option<Arc<dyn VocabularyRows>>,
    sizes: Sizes,
    links: Links,
}

/// The schema with some more statements, and the sizes that a merge would give its snapshot.
struct Variant {
    schema: Schema,
    sizes: Sizes,
}

/// An index that is worth counting.
struct Candidate {
    statement: String,
    /// The queries that name its table and its column.
    readers: Vec<usize>,
}

impl Advisor {
    fn advise(&self, questions: &[Question]) -> Result<Advice, SchemaError> {
        let declared = self.variant("")?.schema;
        let spell = |(table, index): (usize, Index)| statement(&declared.tables[table], &index.text);
        let defaults: Vec<String> = declared.default_indexes().into_iter().map(spell).collect();
        let present = self.variant(&defaults.concat())?;
        let costs: Vec<_> = questions.par_iter().map(|question| self.bytes(&present, question)).collect();
        let (mut planned, mut refused) = (Vec::new(), Vec::new());
        for (question, cost) in questions.iter().zip(costs) {
            match cost {
                Ok(bytes) => planned.push((question, bytes)),
                Err(refusal) => refused.push((question.name.clone(), refusal)),
            }
        }

        let words: Vec<BTreeSet<String>> =
            planned.iter().map(|(question, _)| words_of(&question.sql)).collect();
        let candidates: Vec<Candidate> =
            present.schema.tables.iter().flat_map(|table| candidates(table, &words)).collect();
        let night = present.night();
        let proposal = |candidate: &Candidate| {
            let variant = self.variant(&(defaults.concat() + &candidate.statement)).ok();
            let variant = variant.filter(|it| it.schema.table_groups != present.schema.table_groups)?;
            self.proposal(candidate, &variant, &planned, night)
        };
        let mut proposals: Vec<Proposal> = candidates.par_iter().filter_map(proposal).collect();
        proposals.sort_by(|a, b| b.saved_share.total_cmp(&a.saved_share));
        Ok(Advice { proposals: without_dominated(proposals), defaults, refused })
    }

    fn proposal(
        &self,
        candidate: &Candidate,
        variant: &Variant,
        planned: &[(&Question, f64)],
        present: Night,
    ) -> Option<Proposal> {
        let saving = |&reader: &usize| {
            let (question, before) = planned[reader];
            (question, before, before - self.bytes(variant, question).unwrap_or(before))
        };
        let savings: Vec<_> = candidate.readers.par_iter().map(saving).collect();
        let shares = savings.iter().map(|(question, before, saved)| (question.name.clone(), saved / before));
        let mut gains: Vec<(String, f64)> = shares.filter(|&(_, share)| share >= MIN_GAIN).collect();
        gains.sort_by(|a, b| b.1.total_cmp(&a.1));
        let saved: f64 = savings.iter().map(|(.., saved)| saved).sum();
        if gains.is_empty() || saved <= 0.0 {
            return None;
        }
        let night = variant.night();
        Some(Proposal {
            statement: candidate.statement.clone(),
            gains,
            saved_share: saved / planned.iter().map(|(_, bytes)| bytes).sum::<f64>(),
            night_growth: night.gates / present.gates - 1.0,
            store_growth: night.stored_bits / present.stored_bits - 1.0,
        })
    }

    fn variant(&self, statements: &str) -> Result<Variant, SchemaError> {
        let ddl = format!("{}\n;{statements}", self.definition.ddl);
        let schema = Definition { ddl, ..self.definition.clone() }.parse()?;
        let schema = self.vocabulary.clone().map(|rows| schema.with_vocabulary(rows)).unwrap_or(schema);
        let mut sizes = Sizes::new(&schema, self.sizes.table_rows.clone());
        for (number, extent) in self.sizes.table_groups.iter().enumerate().filter(|(_, it)| it.block > 1) {
            sizes.set_blocks(&schema, number, extent.block, extent.rows);
        }
        Ok(Variant { schema, sizes })
    }

    fn bytes(&self, variant: &Variant, Question { sql, permit, .. }: &Question) -> Result<f64, Refusal> {
        Ok(Explanation::of(&variant.schema, &variant.sizes, sql, permit, self.links)?.bytes_sent as f64)
    }
}

/// What a night's merge computes and writes.
#[derive(Clone, Copy)]
struct Night {
    gates: f64,
    stored_bits: f64,
}

impl Variant {
    fn night(&self) -> Night {
        let Variant { schema, sizes } = self;
        let added = sizes.table_rows.iter().map(|rows| padded(rows.div_ceil(NIGHTS_PER_HISTORY)));
        let batch = Sizes::new(schema, added.collect()).without_derived_structures();
        let graph = merge_graph(schema, Source { schema, sizes }, &[Source { schema, sizes: &batch }]).graph;
        let bits = graph.outputs.iter().map(|group| {
            let stage = &graph.stages[group.stage];
            stage.chunks
                * group.indices.iter().map(|&index| stage.program.output_lens()[index]).sum::<usize>()
        });
        Night { gates: graph.cost().gates as f64, stored_bits: bits.sum::<usize>() as f64 }
    }
}

/// The names in a text. A column that is not among them is neither tested nor grouped by.
fn words_of(sql: &str) -> BTreeSet<String> {
    sql.split(|it: char| !it.is_alphanumeric() && it != '_').map(str::to_lowercase).collect()
}

fn candidates(table: &Table, words: &[BTreeSet<String>]) -> Vec<Candidate> {
    let Some(key) = table.key_column else { return Vec::new() };
    let key = quoted(&table.columns[key].name);
    let names = |query: usize, name: &str| words_of(name).is_subset(&words[query]);
    let mut candidates = Vec::new();
    for column in table.columns.iter().filter(|column| quoted(&column.name) != key) {
        let reads = |&query: &usize| names(query, &table.name) && names(query, &column.name);
        let readers: Vec<usize> = (0..words.len()).filter(reads).collect();
        let own = quoted(&column.name);
        let mut indexes = vec![own.clone(), format!("{key}, {own}")];
        if column.ty == Type::Date {
            indexes.extend(["MONTH", "DOW"].map(|part| format!("(EXTRACT({part} FROM {own}))")));
        }
        if column.is_code() {
            let amounts_of = |&query: &usize| {
                let is_read = |other: &&Column| other.is_amount() && names(query, &other.name);
                table.columns.iter().filter(is_read).map(|other| quoted(&other.name)).collect::<Vec<_>>()
            };
            let lists: BTreeSet<Vec<String>> =
                readers.iter().map(amounts_of).filter(|it| !it.is_empty()).collect();
            indexes.push(format!("{own}, {key}"));
            indexes.extend(lists.iter().map(|amounts| format!("{own}, {}", amounts.join(", "))));
        }
        let candidate =
            |index: &String| Candidate { statement: statement(table, index), readers: readers.clone() };
        candidates.extend(indexes.iter().map(candidate));
    }
    candidates
}

fn statement(table: &Table, index: &str) -> String {
    format!("CREATE INDEX ON {} ({index});", quoted(&table.name))
}

/// Leaves out each proposal that a cheaper one nearly equals for every query.
fn without_dominated(proposals: Vec<Proposal>) -> Vec<Proposal> {
    let is_dominated = |proposal: &Proposal| {
        proposals.iter().filter(|other| other.store_growth < proposal.store_growth).any(|other| {
            let is_equalled = |(name, share): &(String, f64)| {
                other.gains.iter().any(|(own, gain)| own == name && gain + MIN_GAIN > *share)
            };
            proposal.gains.iter().all(is_equalled)
        })
    };
    let dominated: Vec<bool> = proposals.iter().map(is_dominated).collect();
    proposals.into_iter().zip(dominated).filter(|(_, is_dominated)| !is_dominated).map(|(it, _)| it).collect()
}

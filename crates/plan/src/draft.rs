//! A guarded query to its graph: the search finds the rows of its trees, and an *ending* makes the outputs of those.

use std::collections::BTreeMap;

use trefoil_gates::{Claim, Graph, Shape, Wire};
use trefoil_operators::{CellChecks, Finished, OnSmall, Page, Room, Tariff, finish};
use trefoil_policy::{Guarded, SparseKeys};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{ColumnIds, Field, Rel};

use crate::general::off_the_page;
use crate::late_counts::Postponed;
use crate::lower::Lowering;
use crate::model::{Fit, Pending};
use crate::search::{Chosen, Search, Wanted};
use crate::stored::{Making, TableLayout};
use crate::timeline::Obstacle;
use crate::{Clearance, MAX_RESULT_BITS, Options, PlanError, Purpose, Query, TableUse};

/// To pick so few first rows costs less than to bring all the valid ones together.
const FEW_FIRST_ROWS: u64 = 256;

/// The room for groups that could be too many for [`MAX_RESULT_BITS`], such as those of a text. They seldom are.
const USUAL_GROUPS: usize = 1 << 16;

/// One query's budget pays for so many answers with sparse keys and no `LIMIT`.
const SPARSE_ANSWERS: u64 = 5;
/// An answer by periods has room for one in so many of them. That is 26 years, if the schema allows 80.
const SPARSE_PERIODS: u64 = 3;

/// So many ways in which a saved table can have failed are always listed.
const FEW_FAILURES: usize = 2;

/// A query, and all that its circuit depends on.
pub struct Drafter<'a> {
    pub schema: &'a Schema,
    pub sizes: &'a Sizes,
    pub options: &'a Options,
    pub query: &'a Guarded,
    pub fields: &'a [Field],
    pub ids: ColumnIds,
    /// Whether keys are read as their [numbers](crate::key_numbers).
    pub numbers_keys: bool,
    /// The model of which the query gives the rows.
    pub fit: Option<&'a Fit>,
    /// The stored table of which the query gives the rows.
    pub making: Option<&'a Making<'a>>,
}

/// What the outputs stand for.
pub enum Ending {
    Answer(Finished),
    Model(Box<Pending>),
    /// A stored table. It has no layout if a column is too wide.
    Table(Finished, Option<TableLayout>),
}

/// Why a query has no plan.
pub struct Refusal {
    pub error: PlanError,
    /// Whether even the best plan lists the pairs of a join in a room that they could exceed.
    pub lists_pairs: bool,
}

impl From<PlanError> for Refusal {
    fn from(error: PlanError) -> Refusal {
        Refusal { error, lists_pairs: false }
    }
}

impl Drafter<'_> {
    /// The cheapest plan, and the layout of the table that it stores.
    pub fn plan(self) -> Result<(Query, Option<TableLayout>), Refusal> {
        let Drafter { schema, sizes, options, query, fields, ids, numbers_keys, fit, making } = self;
        let mut lowering = Lowering::new(schema, sizes, options, ids);
        lowering.numbers_keys = numbers_keys;
        if options.checks_claims {
            lowering.circuit.keep_claims();
        }
        let Chosen { mut lowering, ending, wires, effects, mut steps, root } = Search::new(lowering)
            .cheapest(query, |search| match (fit, making) {
                (Some(fit), _) => fit.rows(search, query, fields),
                (_, Some(table)) => table.build(search, query, fields),
                _ => answer(search, query, fields),
            });
        if let Some(error) = effects.refusal(options) {
            return Err(Refusal { error, lists_pairs: effects.lists_pairs });
        }
        let sorted_rows = lowering.circuit.sorted_rows();
        lowering.circuit.shortens_stages = !matches!(ending, Ending::Model(_));
        let (Finished { shape, wires, layout, charged_bits }, made) = match ending {
            Ending::Answer(answer) => (Finished { wires, ..answer }, None),
            Ending::Table(table, made) => (Finished { wires, ..table }, made),
            Ending::Model(rows) => (rows.finish(&mut lowering, wires)?, None),
        };
        steps.extend(lowering.steps.go_on_with(Default::default()));
        let mut claims = BTreeMap::<_, Vec<Wire>>::new();
        for Claim { what, shape, is_broken } in lowering.circuit.claims_under(&wires) {
            claims.entry((what, shape)).or_default().push(is_broken);
        }
        let checks = claims.iter().map(|((_, shape), wires)| (*shape, wires.clone()));
        let graph = lowering.circuit.finish(&Vec::from_iter([(shape, wires)].into_iter().chain(checks)));
        check_inputs(&graph, schema, sizes, options)?;
        let query = Query {
            operators: lowering.steps.in_graph(&steps, &graph, &sorted_rows, sizes.table_rows.iter().sum()),
            graph,
            result: layout,
            charged_bits,
            tables: TableUse::default(),
            lists_pairs: effects.lists_pairs,
            physical_plans: if options.prints_plans { root.printed_scans(schema) } else { Vec::new() },
            parts: if options.prints_plans { root.printed() } else { Vec::new() },
            claims: claims.into_keys().map(|(what, _)| what).collect(),
        };
        Ok((query, made))
    }
}

/// Refuses a graph that reads a plane which is not stored, or not in that shape. Workers would panic, or misread it.
fn check_inputs(graph: &Graph, schema: &Schema, sizes: &Sizes, options: &Options) -> Result<(), PlanError> {
    // A plan may do without some structures, whose numbers are then unused.
    let of_structures = sizes.structures.iter().flat_map(|structure| structure.datasets(sizes));
    let extents = sizes.table_groups.iter().copied().enumerate().chain(of_structures);
    let shapes = BTreeMap::from_iter(extents.map(|(dataset, it)| (dataset, Shape::new(it.chunks, it.len))));
    let is_stored = |&(dataset, plane, shape): &(usize, usize, Shape)| {
        let is_in_layout = schema.table_groups.get(dataset).is_none_or(|group| plane < group.layout.planes);
        shapes.get(&dataset) == Some(&shape) && (is_in_layout || options.tables.is_flag(dataset, plane))
    };
    match graph.stored_inputs().find(|input| !is_stored(input)) {
        None => Ok(()),
        Some((dataset, plane, _)) => {
            let message = format!("the plan reads plane {plane} of dataset {dataset}, which is not stored");
            Err(PlanError::new(message).help("this is a bug in the planner, so please report the query"))
        }
    }
}

fn answer(search: &mut Search<'_>, query: &Guarded, fields: &[Field]) -> (Vec<Wire>, Ending) {
    let lowering = &mut search.lowering;
    let (rel, budget, message) = (&query.rel, lowering.options.query_bits, withheld_message(lowering, query));
    let checks = lowering.options.disclosure.map(|disclosure| CellChecks {
        small_row: query.small_row,
        tariff: (disclosure.clearance == Clearance::SelfService).then(|| Tariff {
            counts: query.counts.clone(),
            keys: query.keys.clone(),
            is_blamed_first: query.causes.picks_groups && query.causes.empty_table.is_none(),
            max_rows: query.max_rows.unwrap_or(u64::MAX),
            max_bits: budget.map_or(u64::MAX, |bits| bits >> u32::from(query.max_rows.is_some())),
            expected: budget.zip(query.sparse_keys).map(|(bits, keys)| match keys {
                SparseKeys::Periods => (bits / SPARSE_ANSWERS, Room::OneKeyIn(SPARSE_PERIODS)),
                SparseKeys::Filtered | SparseKeys::Fine => (bits / SPARSE_ANSWERS, Room::Affordable),
            }),
        }),
        action: match disclosure.suppresses {
            true => OnSmall::Suppress {
                small_cells: query.small_cells.clone(),
                min_cell: disclosure.min_cell,
                message: message.clone(),
                if_empty: query.withholds_nothing_found,
            },
            false => OnSmall::Withhold { if_empty: query.withholds_nothing_found, message: message.clone() },
        },
    });
    let (rows, page) = match rel {
        Rel::Sort { input, keys, offset, limit } => (&**input, Page { keys, offset: *offset, limit: *limit }),
        rows => (rows, Page::default()),
    };
    let step = lowering.begin("result".to_owned(), Purpose::Order);
    if page.limit.is_none() {
        lowering.steps.blame(&step, if page.keys.is_empty() { Obstacle::Places } else { Obstacle::Order });
    }
    let needed = fields.iter().map(|field| field.column).chain(page.keys.iter().map(|key| key.column));
    let needed = needed.chain(query.flags()).collect();
    let suppresses = lowering.options.disclosure.is_some_and(|disclosure| disclosure.suppresses);
    let least = off_the_page(query, rows, page, lowering.schema).filter(|_| suppresses).unwrap_or_default();
    let shown = fields.iter().map(|field| field.column).collect();
    let wanted = Wanted { least_counts: least, ..Wanted::columns(needed) };
    let (loose, page) = match Postponed::of(query, rows, page, &shown, lowering.schema) {
        Some(postponed) => postponed.page(search, wanted, page),
        None => (search.rows(rows, wanted), page),
    };
    let is_picked = page.limit.is_some_and(|limit| limit.saturating_add(page.offset) <= FEW_FIRST_ROWS);
    let mut general = search.lowering.general();
    let table =
        if is_picked { general.on_keys(loose.clone()) } else { general.tightened(rows, loose.clone()) };
    raise_withholding(search, query);
    let lowering = &mut search.lowering;
    if blames_no_table(lowering, query) {
        lowering.faults.rename(lowering.options.tables.failures(), &message);
    }
    let mut result = finish(&mut lowering.circuit, &lowering.faults, &table, fields, page, checks.as_ref());
    if result.layout.output_bits() > MAX_RESULT_BITS && page.limit.is_none() && has_groups(rows) {
        let message = format!(
            "the answer has more than {USUAL_GROUPS} rows, which is its room without a LIMIT; \
             narrow the keys with WHERE, or state a LIMIT"
        );
        lowering.faults.raise_if_longer(&mut lowering.circuit, &loose, USUAL_GROUPS as u64, &message);
        let table = loose.compact(&mut lowering.circuit, Shape::single(USUAL_GROUPS));
        result = finish(&mut lowering.circuit, &lowering.faults, &table, fields, page, checks.as_ref());
    }
    lowering.end(step, result.wires.iter().copied());
    (result.wires.clone(), Ending::Answer(result))
}

/// Raises a fault for each of the policy's own queries that withholds the answer.
pub fn raise_withholding(search: &mut Search<'_>, query: &Guarded) {
    for (count, is_small) in &query.withholding {
        let count = search.rows(count, Wanted::columns([*is_small].into()));
        let lowering = &mut search.lowering;
        let is_small = count.columns[is_small].is_true(&mut lowering.circuit);
        let is_small = lowering.circuit.and(count.valid, is_small);
        lowering.faults.raise(count.shape, is_small, &withheld_message(lowering, query));
    }
}

/// What the researcher is told if a small cell withholds the answer. A network without a policy needs no message.
fn withheld_message(lowering: &Lowering<'_>, query: &Guarded) -> String {
    let Some(disclosure) = lowering.options.disclosure else { return String::new() };
    let mut causes = query.causes.clone();
    query.rel.walk(&mut |node| {
        if let Rel::Scan { table, .. } = node
            && lowering.sizes.table_rows[*table] == 0
            && lowering.schema.tables[*table].patient_column().is_some()
        {
            causes.empty_table = Some(lowering.schema.tables[*table].name.clone());
        }
    });
    let or_table =
        ".\nIf that fails too, a saved table could not be made, and the error then lists the causes";
    disclosure.withheld_message(&causes) + if blames_no_table(lowering, query) { or_table } else { "" }
}

/// Whether a small group is so much likelier than any of the many ways in which a saved table's model fails, that those
/// are listed only once small cells are masked.
fn blames_no_table(lowering: &Lowering<'_>, query: &Guarded) -> bool {
    let withholds = lowering.options.disclosure.is_some_and(|it| !it.suppresses) && query.small_row.is_some();
    withholds && query.causes.has_groups && lowering.options.tables.failures().len() > FEW_FAILURES
}

fn has_groups(rel: &Rel) -> bool {
    rel.fold(&|node, inputs| {
        matches!(node, Rel::Aggregate { keys, .. } if !keys.is_empty()) || inputs.contains(&true)
    })
}

//! On which rows a query runs: on whole timelines, on stored sets, or on working sets that it cuts for itself.
//!
//! A set is a timeline. So the query is planned as if the snapshot had only the set's rows, and the planes that this plan
//! reads are then replaced by those of the set. The choice follows from the text and the public sizes.

use std::collections::BTreeMap;

use trefoil_budget as budget;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{Schema, SizedSet, Sizes};
use trefoil_structures::SetPlanes;

use crate::draft::{Draft, Drafter};
use crate::reads::{Reads, reads};
use crate::{PlanError, Purpose, Query};

/// For each row that it reads, a cut takes at least so many gates, and so many more for each plane of the query's columns.
/// Those that the plan leaves unread, as it does most of a key's, are allowed for.
const LEAST_GATES_TO_CUT: u64 = 40;
const LEAST_GATES_A_PLANE: u64 = 2;
/// A plan on the whole timeline takes at least so many gates a row, if it moves bits to a projection or an order.
const LEAST_GATES_TO_MOVE: u64 = 32;

/// Which rows a query runs on. All but the first are for comparisons, and for tests, at whose sizes a set does not pay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sets {
    #[default]
    Cheapest,
    Never,
    /// A stored set, wherever one has all that the query reads.
    Stored,
    /// A working set, wherever that is shorter.
    Working,
}

/// The rows that stand for one timeline.
#[derive(Clone)]
struct Source {
    rows: SizedSet,
    /// The dataset that they are, or are cut from.
    dataset: usize,
    is_cut: bool,
}

/// A source for some timelines, and the sizes that the planner is to see.
struct Choice {
    sources: Vec<Source>,
    sizes: Sizes,
}

/// Plans the query on the smallest stored rows that it can run on, and then on others that might cost less.
pub fn cheapest(drafter: &Drafter<'_>) -> Result<Query, PlanError> {
    let (Drafter { schema, sizes, options, query, .. }, policy) = (drafter, drafter.options.sets);
    let reads = if options.scans && policy != Sets::Never { reads(query, schema) } else { BTreeMap::new() };
    let stored =
        Vec::from_iter(reads.iter().filter_map(|(&group, reads)| smallest_stored(sizes, group, reads)));
    let cut = Vec::from_iter(reads.values().filter_map(|reads| working(schema, sizes, reads, &stored)));
    let uncut = stored.iter().filter(|it| cut.iter().all(|cut| cut.rows.table_group != it.rows.table_group));
    let working = cut.iter().chain(uncut).cloned().collect();
    let [whole, stored, working] = [Vec::new(), stored, working].map(|it| Choice::new(schema, sizes, it));

    let first = if policy == Sets::Working { &working } else { &stored };
    let (mut best, is_whole) = match first.draft(drafter)? {
        Some(draft) => (draft, first.sources.is_empty()),
        None => (drafter.cheapest()?, true),
    };
    if policy == Sets::Cheapest && !(is_whole && cut.is_empty()) {
        let mut cost = best.cost();
        let cut_may_gain =
            cut.iter().any(|source| source.may_pay(sizes, &reads[&source.rows.table_group], cost));
        let whole_may_gain = !is_whole
            && stored.sources.iter().any(|source| {
                let table_group = source.rows.table_group;
                has_help(sizes, table_group, &reads[&table_group], &best, cost)
            });
        for other in
            [cut_may_gain.then_some(&working), whole_may_gain.then_some(&whole)].into_iter().flatten()
        {
            if let Ok(Ok(Some(draft))) = budget::within(budget::left() / 2, || other.draft(drafter))
                && let own = draft.cost()
                && own < cost
            {
                (best, cost) = (draft, own);
            }
        }
    }
    best.into_query(sizes.table_rows.iter().sum())
}

fn rows_of(sizes: &Sizes, dataset: usize) -> usize {
    sizes.extents().nth(dataset).map_or(0, |extent| extent.chunks * extent.len)
}

fn smallest_stored(sizes: &Sizes, table_group: usize, reads: &Reads) -> Option<Source> {
    let sets = sizes.sets_of(table_group);
    let covering = sets.filter(|(stored, rows)| {
        rows.set.covers(&reads.set) && stored.has_planes(reads.planes.iter().copied())
    });
    let (stored, rows) = covering.min_by_key(|(_, rows)| rows.extent.rows)?;
    Some(Source { rows: rows.clone(), dataset: stored.dataset, is_cut: false })
}

/// Just the rows that the query reads, if they are fewer than those that they would be cut from.
///
/// A shuffle is named after wires. With fewer rows, the plan has no wire of the cut, and so no shuffle of the same name.
fn working(schema: &Schema, sizes: &Sizes, reads: &Reads, stored: &[Source]) -> Option<Source> {
    let rows = sizes.of_set(schema, reads.set.clone())?;
    let stored = stored.iter().find(|it| it.rows.table_group == rows.table_group);
    let dataset = stored.map_or(rows.table_group, |stored| stored.dataset);
    let is_shorter = rows.extent.chunks * rows.extent.len < rows_of(sizes, dataset);
    is_shorter.then_some(Source { rows, dataset, is_cut: true })
}

/// Whether a whole timeline has something that its stored set lacks, and that could make up for its length: projections of
/// the tables that the query reads, or an order for the sorts of a `draft` of this `cost`.
fn has_help(sizes: &Sizes, table_group: usize, reads: &Reads, draft: &Draft<'_>, cost: u64) -> bool {
    let projected = reads.set.0.keys().filter(|&&table| sizes.has_projection(table)).count();
    let has_order =
        sizes.orders_of(table_group).next().is_some() && !draft.lowering.circuit.sorted_rows().is_empty();
    let is_dear = cost > LEAST_GATES_TO_MOVE * rows_of(sizes, table_group) as u64;
    projected == reads.set.0.len() || is_dear && (projected > 0 || has_order)
}

impl Choice {
    fn new(schema: &Schema, sizes: &Sizes, sources: Vec<Source>) -> Choice {
        let sizes =
            sources.iter().fold(sizes.clone(), |sizes, source| sizes.narrowed_to(schema, &source.rows));
        Choice { sources, sizes }
    }

    /// `None` if the plan reads a plane that a stored set lacks.
    fn draft<'a>(&'a self, drafter: &Drafter<'a>) -> Result<Option<Draft<'a>>, PlanError> {
        let mut draft = Drafter { sizes: &self.sizes, ids: drafter.ids.clone(), ..*drafter }.cheapest()?;
        let (lowering, mut planes) = (&mut draft.lowering, BTreeMap::new());
        for source in &self.sources {
            let (schema, rows) = (drafter.schema, &source.rows);
            let kind = if source.is_cut { "working" } else { "stored" };
            let name = format!("{kind} set of {}: {} rows", rows.set.describe(schema), rows.extent.rows);
            let step = lowering.begin(name, Purpose::Order);
            let Some(set) = source.planes(&mut lowering.circuit, drafter, &draft.result.wires) else {
                return Ok(None);
            };
            lowering.steps.precede(&mut lowering.circuit, step, set.planes.values().copied());
            planes.extend(set.planes.into_iter().map(|(plane, wire)| ((rows.table_group, plane), wire)));
        }
        if !planes.is_empty() {
            draft.result.wires = lowering.circuit.substituted(&draft.result.wires, &planes);
        }
        Ok(Some(draft))
    }
}

impl Source {
    /// Whether cutting it could take less than it saves of a plan that has this `cost`.
    fn may_pay(&self, sizes: &Sizes, reads: &Reads, cost: u64) -> bool {
        let (all, kept) = (rows_of(sizes, self.dataset) as u64, self.rows.extent.rows as u64);
        cost / all * (all - kept)
            > (LEAST_GATES_TO_CUT + LEAST_GATES_A_PLANE * reads.planes.len() as u64) * all
    }

    /// What stands for each plane of the timeline that `outputs` depend on.
    fn planes(&self, c: &mut Circuit, drafter: &Drafter<'_>, outputs: &[Wire]) -> Option<SetPlanes> {
        let wanted = c.planes_read(outputs, self.rows.table_group);
        let stored = SetPlanes::stored(c, drafter.schema, drafter.whole, self.dataset);
        match self.is_cut {
            true => stored.cut(c, drafter.schema, &self.rows, &wanted),
            false => wanted.iter().all(|plane| stored.planes.contains_key(plane)).then_some(stored),
        }
    }
}

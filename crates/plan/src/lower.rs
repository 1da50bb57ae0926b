//! A relational tree to a circuit: by scans where the timeline's rules apply, and elsewhere by sorting.

use std::collections::BTreeMap;

use trefoil_gates::{Circuit, Tally, Wire};
use trefoil_operators::{Faults, Table, share_tables};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{ColumnId, ColumnIds, ColumnSet, Rel, SharedRel};

use crate::explain::{Purpose, Step, Steps, describe};
use crate::general::{Bounds, General, LeastCounts, Orders, filtered_out};
use crate::late_counts::LateCounts;
use crate::timeline::{self, Obstacle};
use crate::{Options, PlanError, TableUse, adjustments};

/// A join has to sort, and should first be rewritten for that. It has the obstacle to scans of the query as it was written.
pub(crate) struct NeedsRewriting(pub Option<Obstacle>);

/// One way to go about a query.
#[derive(Clone, Copy, Default)]
pub(crate) struct Strategy<'a> {
    /// Whether keys are read as their [numbers](crate::key_numbers).
    pub numbers_keys: bool,
    /// Whether joins, groups and percentiles across keys sort the timeline itself, so that all else stays a scan.
    pub crosses_keys: bool,
    /// Whether the joins are in the form that sorting wants.
    pub is_rewritten: bool,
    /// The snapshot's sizes, where the query may run on a set.
    pub whole: Option<&'a Sizes>,
}

/// The building of one query's circuit.
pub(crate) struct Lowering<'a> {
    pub circuit: Circuit,
    pub faults: Faults,
    pub ids: ColumnIds,
    pub steps: Steps,
    pub schema: &'a Schema,
    pub sizes: &'a Sizes,
    pub options: &'a Options,
    /// The physical plans so far, as text, if they are wanted.
    pub printed_plans: Vec<String>,
    /// The circuit in which the last plan by scans was costed. The next finds its gates there, as it will here.
    pub scratch: Option<Box<Scratch<'a>>>,
    /// Why scans could not answer the operator whose inputs are being lowered.
    obstacle: Option<Obstacle>,
    /// Why they could not answer the query as it was written. What the rewriting adds is of no use to a researcher.
    pub first_obstacle: Option<Obstacle>,
    /// The rows of each shared relation that has been lowered. Its faults are among `faults`.
    pub shared: BTreeMap<usize, Table>,
    pub strategy: Strategy<'a>,
    /// Whether [`Strategy::crosses_keys`] has made a difference.
    pub has_asked_to_cross_keys: bool,
    pub late_counts: LateCounts,
    /// What is asked of the groups that are being lowered.
    pub least_counts: LeastCounts,
    pub tables: TableUse,
    /// Why the query is refused, if that only shows in the domains of its columns.
    pub refusal: Option<PlanError>,
    orders: Orders,
    bounds: Bounds,
}

/// A circuit in which alternatives are costed, and the part of it that the query's own circuit will have too.
pub(crate) struct Scratch<'a> {
    pub lowering: Lowering<'a>,
    pub tally: Tally,
}

impl<'a> Lowering<'a> {
    /// An empty circuit.
    pub fn new(
        schema: &'a Schema,
        sizes: &'a Sizes,
        options: &'a Options,
        ids: ColumnIds,
        strategy: Strategy<'a>,
    ) -> Lowering<'a> {
        let (mut circuit, steps): (Circuit, _) = Default::default();
        let faults = options.tables.faults(&mut circuit);
        (circuit.shuffles, circuit.costs) = (options.sort.shuffles, options.costs);
        let orders =
            if options.scans { Orders::stored(&mut circuit, schema, sizes) } else { Orders::default() };
        if options.scans {
            trefoil_structures::attach(&mut circuit, schema, sizes);
        }
        Lowering {
            circuit,
            faults,
            ids,
            steps,
            schema,
            sizes,
            options,
            printed_plans: Vec::new(),
            scratch: None,
            obstacle: None,
            first_obstacle: None,
            shared: BTreeMap::new(),
            strategy,
            has_asked_to_cross_keys: false,
            late_counts: LateCounts::default(),
            least_counts: LeastCounts::new(),
            tables: TableUse::default(),
            refusal: None,
            orders,
            bounds: Bounds::default(),
        }
    }

    /// A circuit for the same query, in which alternatives can be costed.
    pub fn take_scratch(&mut self) -> Box<Scratch<'a>> {
        let empty =
            || Lowering::new(self.schema, self.sizes, self.options, ColumnIds::default(), self.strategy);
        let mut scratch = self
            .scratch
            .take()
            .unwrap_or_else(|| Box::new(Scratch { lowering: empty(), tally: Tally::default() }));
        scratch.lowering.ids = self.ids.clone();
        share_tables(&mut self.circuit, &mut scratch.lowering.circuit);
        scratch
    }

    /// The rows of `rel`. Columns other than those `needed` may hold anything.
    pub fn lower(&mut self, rel: &Rel, needed: &ColumnSet) -> Result<Table, NeedsRewriting> {
        match rel {
            Rel::Shared { source, columns } => self.lower_shared(source, columns),
            Rel::Window { .. } if adjustments::is_among(rel) => adjustments::lower(self, rel, needed),
            // The disclosure policy tells the faults of rows from those of their totals.
            Rel::Aggregate { .. } => {
                let earlier = std::mem::take(&mut self.faults);
                let table = self.lower_operator(rel, needed);
                let own = std::mem::replace(&mut self.faults, earlier);
                self.faults.add_of_aggregate(own);
                table
            }
            _ => {
                let least = filtered_out(rel, self.schema);
                let table = self.asking_for(least, |this| this.lower_operator(rel, needed))?;
                self.general().note_filters(rel, &table);
                Ok(table)
            }
        }
    }

    /// Does `work` that needs no group with less than these counts.
    pub fn asking_for<T>(&mut self, mut least: LeastCounts, work: impl FnOnce(&mut Self) -> T) -> T {
        for (&id, &outer) in &self.least_counts {
            least.insert(id, least.get(&id).map_or(outer, |&own| own.max(outer)));
        }
        let outer = std::mem::replace(&mut self.least_counts, least);
        let done = work(self);
        self.least_counts = outer;
        done
    }

    fn lower_operator(&mut self, rel: &Rel, needed: &ColumnSet) -> Result<Table, NeedsRewriting> {
        let mut obstacle = None;
        if self.options.scans && combines_rows(rel) {
            let step = self
                .begin(format!("{}, by scans of the timeline", describe(rel, self.schema)), Purpose::of(rel));
            let table = timeline::lower(self, rel, needed);
            self.end(step, table.iter().flat_map(Table::wires));
            match table {
                Ok(table) => return Ok(table),
                // The pairs would not have been needed, but for what stopped the operator that reads them.
                // Grouping them by other columns is no obstacle, though, except to what reads the groups.
                Err(Obstacle::ListsPairs) => {
                    let outer = self.obstacle.clone().filter(|outer| *outer != Obstacle::GroupOffKey);
                    obstacle = outer.or(Some(Obstacle::ListsPairs));
                }
                Err(own) => obstacle = Some(own),
            }
        }
        if matches!(rel, Rel::Join { .. }) && !self.strategy.is_rewritten && !is_summary(rel) {
            return Err(NeedsRewriting(obstacle));
        }
        let needed = match rel {
            Rel::Project { .. } | Rel::Aggregate { .. } | Rel::UnionAll { .. } => rel.columns_read(),
            _ => needed | &rel.columns_read(),
        };
        let step = self.begin(describe(rel, self.schema), Purpose::of(rel));
        if let Some(obstacle) = obstacle.clone().filter(|_| !matches!(rel, Rel::Aggregate { .. })) {
            let first = self.first_obstacle.clone().filter(|_| matches!(rel, Rel::Join { .. }));
            self.steps.blame(&step, first.unwrap_or(obstacle));
        }
        let outer = std::mem::replace(&mut self.obstacle, obstacle);
        let inputs: Result<Vec<Table>, _> =
            rel.inputs().into_iter().map(|input| self.lower(input, &needed)).collect();
        self.obstacle = outer;
        if let (Rel::Aggregate { keys, aggregates, .. }, Ok(inputs)) = (rel, &inputs) {
            self.steps.blame(&step, Obstacle::of_groups(&inputs[0], keys, aggregates));
        }
        let table = inputs.map(|inputs| {
            General { least_counts: self.least_counts.clone(), ..self.general() }.lower(rel, inputs)
        });
        self.end(step, table.iter().flat_map(Table::wires));
        table
    }

    fn lower_shared(
        &mut self,
        source: &SharedRel,
        columns: &[(ColumnId, ColumnId)],
    ) -> Result<Table, NeedsRewriting> {
        if !self.shared.contains_key(&source.number) {
            let table = self.lower(&source.rel, &source.outputs)?;
            self.shared.insert(source.number, table);
        }
        let table = &self.shared[&source.number];
        Ok(Table {
            columns: columns.iter().map(|(id, own)| (*id, table.columns[own].clone())).collect(),
            ..*table
        })
    }

    /// See [`Strategy::crosses_keys`].
    pub fn may_cross_keys(&mut self) -> bool {
        self.has_asked_to_cross_keys = true;
        self.strategy.crosses_keys
    }

    /// The operators that need no timeline.
    pub fn general(&mut self) -> General<'_> {
        let Lowering { circuit: c, faults, ids, orders, bounds, strategy, schema, sizes, options, .. } = self;
        General {
            c,
            faults,
            ids,
            orders,
            bounds,
            least_counts: LeastCounts::new(),
            numbers_keys: strategy.numbers_keys,
            whole: strategy.whole.unwrap_or(sizes),
            schema,
            sizes,
            options: &options.sort,
        }
    }

    /// Charges the gates made from now on to a new step of the plan. If it sorts, that is for `purpose`.
    pub fn begin(&mut self, description: String, purpose: Purpose) -> Step {
        self.steps.begin(&mut self.circuit, description, purpose)
    }

    /// Ends the step, which made `wires`.
    pub fn end(&mut self, step: Step, wires: impl IntoIterator<Item = Wire>) {
        self.steps.end(&mut self.circuit, step, wires);
    }
}

/// Whether `rel` is more than work on each row alone, and is not a LIMIT.
fn combines_rows(rel: &Rel) -> bool {
    match rel {
        Rel::Join { .. } | Rel::Aggregate { .. } | Rel::Window { .. } => true,
        Rel::Filter { input, .. } | Rel::Project { input, .. } => combines_rows(input),
        Rel::Scan { .. }
        | Rel::Values { .. }
        | Rel::Shared { .. }
        | Rel::UnionAll { .. }
        | Rel::Sort { .. } => false,
    }
}

/// Whether `rel` is made of aggregates and constants alone, so that there is nothing to push into its joins.
pub(crate) fn is_summary(rel: &Rel) -> bool {
    match rel {
        Rel::Aggregate { .. } | Rel::Values { .. } => true,
        Rel::Scan { .. } | Rel::Shared { .. } => false,
        _ => rel.inputs().into_iter().all(is_summary),
    }
}

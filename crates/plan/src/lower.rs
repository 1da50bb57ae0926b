//! A circuit that is being built for a query, with what its operators need to know and what they leave behind.

use std::collections::BTreeMap;
use std::rc::Rc;

use trefoil_gates::{Circuit, Wire};
use trefoil_operators::Faults;
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{ColumnId, ColumnIds};

use crate::explain::{Purpose, Step, Steps};
use crate::general::{Bounds, General, LeastCounts, Orders};
use crate::late_counts::{LateCount, LateCounts};
use crate::{Options, PlanError};

/// The building of one circuit.
pub(crate) struct Lowering<'a> {
    pub circuit: Circuit,
    pub faults: Faults,
    pub ids: ColumnIds,
    pub steps: Steps,
    pub schema: &'a Schema,
    /// The sizes of the rows that are read, which may be those of a set.
    pub sizes: Rc<Sizes>,
    /// The sizes of the snapshot.
    pub whole: &'a Sizes,
    pub options: &'a Options,
    /// Whether keys are read as their [numbers](crate::key_numbers).
    pub numbers_keys: bool,
    pub late_counts: LateCounts,
    /// What is asked of the groups that are being lowered.
    pub least_counts: LeastCounts,
    /// See [`Effects::lists_pairs`].
    lists_pairs: bool,
    /// Why the query is refused, if that only shows in the domains of its columns.
    pub refusal: Option<PlanError>,
    pub orders: Orders,
    bounds: Bounds,
}

/// What operators do to a query besides making their rows.
#[derive(Clone, Default)]
pub(crate) struct Effects {
    pub faults: Faults,
    /// Whether a join lists its pairs in a room that they could exceed.
    pub lists_pairs: bool,
    late_counts: BTreeMap<ColumnId, LateCount>,
    refusal: Option<PlanError>,
}

impl Effects {
    pub fn add(&mut self, other: Effects) {
        self.faults.add(other.faults);
        self.lists_pairs |= other.lists_pairs;
        self.late_counts.extend(other.late_counts);
        self.refusal = other.refusal.or(self.refusal.take());
    }

    /// The wires that the query's outputs will be made from.
    pub fn wires(&self) -> impl Iterator<Item = Wire> {
        self.faults.wires().chain(self.late_counts.values().flat_map(LateCount::wires))
    }

    /// Why a query with these effects is refused, if it is.
    pub fn refusal(&self, options: &Options) -> Option<PlanError> {
        let by_policy =
            options.disclosure.and_then(|it| it.check_row_faults(self.faults.in_aggregates()).err());
        by_policy.or_else(|| self.refusal.clone())
    }
}

impl<'a> Lowering<'a> {
    /// An empty circuit, on a snapshot of these `sizes`.
    pub fn new(schema: &'a Schema, sizes: &'a Sizes, options: &'a Options, ids: ColumnIds) -> Lowering<'a> {
        Lowering::on(schema, Rc::new(sizes.clone()), sizes, options, ids)
    }

    /// An empty circuit for the same query, on the same rows.
    pub fn another(&self) -> Lowering<'a> {
        let empty = Lowering::on(self.schema, self.sizes.clone(), self.whole, self.options, self.ids.clone());
        Lowering { numbers_keys: self.numbers_keys, ..empty }
    }

    fn on(
        schema: &'a Schema,
        rows: Rc<Sizes>,
        whole: &'a Sizes,
        options: &'a Options,
        ids: ColumnIds,
    ) -> Self {
        let (mut circuit, sizes) = (Circuit::new(), &*rows);
        (circuit.shuffles, circuit.costs) = (options.sort.shuffles, options.costs);
        let orders =
            if options.scans { Orders::stored(&mut circuit, schema, sizes) } else { Orders::default() };
        if options.scans {
            trefoil_structures::attach(&mut circuit, schema, sizes);
        }
        Lowering {
            circuit,
            faults: Faults::default(),
            ids,
            steps: Steps::default(),
            schema,
            sizes: rows,
            whole,
            options,
            numbers_keys: false,
            late_counts: LateCounts::default(),
            least_counts: LeastCounts::new(),
            lists_pairs: false,
            refusal: None,
            orders,
            bounds: Bounds::default(),
        }
    }

    /// Takes away the effects so far.
    pub fn take_effects(&mut self) -> Effects {
        Effects {
            faults: std::mem::take(&mut self.faults),
            lists_pairs: std::mem::take(&mut self.lists_pairs),
            late_counts: std::mem::take(&mut self.late_counts.left),
            refusal: self.refusal.take(),
        }
    }

    /// Adds to the effects so far.
    pub fn add_effects(&mut self, effects: Effects) {
        let mut all = self.take_effects();
        all.add(effects);
        Effects {
            faults: self.faults,
            lists_pairs: self.lists_pairs,
            late_counts: self.late_counts.left,
            refusal: self.refusal,
        } = all;
    }

    /// The operators that need no timeline.
    pub fn general(&mut self) -> General<'_> {
        let Lowering {
            circuit: c,
            faults,
            lists_pairs,
            ids,
            orders,
            steps,
            bounds,
            schema,
            sizes,
            whole,
            options,
            ..
        } = self;
        General {
            c,
            faults,
            lists_pairs,
            ids,
            orders,
            steps,
            bounds,
            least_counts: LeastCounts::new(),
            numbers_keys: self.numbers_keys,
            whole,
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

//! Conditions on one table that are expensive enough to be worked out in its projection, and moved back.

use trefoil_circuits::tradeoff::weighted_cost_of;
use trefoil_gates::{Mark, Wire};
use trefoil_ingest::Projection;
use trefoil_operators::Value;
use trefoil_operators::dated::{Interval, Window};
use trefoil_sql::{ColumnId, Scalar, Type};

use super::form::{Definition, Kind, Row};
use super::scalars::is_true;
use super::{Planned, Planner};

/// A condition that takes fewer gates a row than this cannot pay for a move.
const GATES_TO_MOVE: u64 = 16;

impl Planner<'_, '_> {
    /// The same conditions, which cannot fail, with one column in place of those on each copied table.
    pub(super) fn with_exports(&mut self, row: Row, mut terms: Vec<Scalar>) -> Planned<Vec<Scalar>> {
        let is_expensive =
            |planner: &Self, term: &Scalar| term.columns().into_iter().any(|id| planner.is_expensive(id));
        if self.site.is_some() || !terms.iter().any(|term| is_expensive(self, term)) {
            return Ok(terms);
        }
        for copy in self.copies.clone() {
            let is_at_own_rows = self.is_of(row, copy.table);
            let is_own = |term: &Scalar| {
                let is_wanted =
                    if is_at_own_rows { is_expensive(self, term) } else { self.form.free(term).is_empty() };
                is_wanted && term.columns().into_iter().all(|id| self.is_native(id, &copy))
            };
            let (own, others): (Vec<_>, Vec<_>) = terms.iter().cloned().partition(is_own);
            // A key with no row in the copy gets no word from it, so the conditions must be false there.
            let is_covered = is_at_own_rows || own.iter().any(|term| self.requires(term, copy.table));
            if is_covered && own.iter().any(|term| is_expensive(self, term)) {
                terms = [others, vec![self.cheapest_site(row, own, &copy)?]].concat();
            }
        }
        Ok(terms)
    }

    /// Whether a column takes more than a filter and one scan of a flag.
    pub(super) fn is_expensive(&self, column: ColumnId) -> bool {
        match self.form.definition(column) {
            Definition::Fold(fold) => {
                let mut read = fold.select.filter.iter().flat_map(Scalar::columns);
                fold.kind != Kind::Exists
                    || self.form.free_in(&fold.select.filter).len() > 1
                    || read.any(|id| self.is_expensive(id))
            }
            Definition::Window(_) | Definition::Gap { .. } => true,
            Definition::Moved { value, .. } => value.columns().into_iter().any(|id| self.is_expensive(id)),
            _ => false,
        }
    }

    /// A column that says at the rows `row` whether all `terms` are true, made on the timeline or in the copy.
    fn cheapest_site(&mut self, row: Row, terms: Vec<Scalar>, copy: &Projection) -> Planned<Scalar> {
        let all = is_true(Scalar::all(terms.clone()));
        let named = self.form.define(Definition::Moved { row, from: row, value: all.clone() }, Type::Boolean);
        let id = named.as_column().expect("a definition makes a column");
        if !self.values.contains_key(&(id, row, None)) {
            let mut value = self.value_at(row, &all)?;
            // Whole costs are compared. What a loser has built is at hand, and would look free the next time.
            let cost = |planner: &Self, value: &Value| {
                planner.lowering.circuit.cost_since(Mark::default(), &value.wires())
            };
            let (here, is_forced) = (cost(self, &value), self.lowering.options.prefers_copies);
            if (is_forced || here.gates > GATES_TO_MOVE * self.timeline.keys.shape.rows() as u64)
                && let Ok(exported) = self.export(row, terms, copy).map(Value::boolean)
                && (is_forced || weighted_cost_of(cost(self, &exported)) < weighted_cost_of(here))
            {
                value = exported;
            }
            self.values.insert((id, row, None), value);
        }
        Ok(named)
    }

    /// At the rows `row` of the timeline, whether all `terms` are true in the copy. If those are its table's
    /// rows, it is false in all others, since a term may be what says that a row is one of them.
    fn export(&mut self, row: Row, terms: Vec<Scalar>, copy: &Projection) -> Planned<Wire> {
        let (is_at_own_rows, head) = (self.is_of(row, copy.table), self.head());
        let holds = self.on(Some(copy.table), |planner| match is_at_own_rows {
            true => Ok(planner.value_at(row, &Scalar::all(terms))?.is_true(&mut planner.lowering.circuit)),
            false => Ok(planner.at(head, &terms)?.table.valid),
        })?;
        let name = &self.lowering.schema.tables[copy.table].name;
        let step = self.lowering.begin(format!("move from the narrow copy of {name}"));
        let c = &mut self.lowering.circuit;
        let mut holds = copy.widen(c, holds);
        if !is_at_own_rows {
            let (source, target) = (self.timeline.seat_of(copy.table), self.form.range(row).seat);
            holds = self.timeline.any(c, Window { source, target, days: Interval::ALL }, holds, true);
        }
        self.lowering.end(step, [holds]);
        Ok(holds)
    }
}

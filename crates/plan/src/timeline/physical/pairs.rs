//! One row for each pair of neighbours: a choice between the two, or their sum.

use std::collections::BTreeMap;

use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::{Faults, Table, Value};
use trefoil_sql::{ColumnId, ColumnIds, Scalar};

use super::{Emitter, NodeId, Operator};
use crate::timeline::Planned;
use crate::timeline::logical::algebra::combined;
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::layers::AccessPath;

/// Which row of each pair is wanted. Scans still see all rows, and one of their two results is chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Choice {
    is_second: Wire,
}

impl Choice {
    /// The second row if it has `mark`, and otherwise the first.
    pub fn new(c: &mut Circuit, mark: Wire) -> Choice {
        Choice { is_second: c.unzip(mark, 1).1 }
    }

    /// A wire in the chosen rows.
    pub fn of(self, c: &mut Circuit, wire: Wire) -> Wire {
        let (first, second) = c.unzip(wire, 1);
        c.mux(self.is_second, second, first)
    }
}

impl Emitter<'_, '_> {
    /// Does `work` with values in the chosen rows, or in all.
    pub(super) fn choosing<T>(&mut self, choice: Option<Choice>, work: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.emitted.choice, choice);
        let done = work(self);
        self.emitted.choice = outer;
        done
    }

    /// The shape of the values that are being made.
    pub(super) fn shape(&mut self, path: AccessPath) -> Shape {
        let shape = self.timeline(path).keys.shape;
        if self.emitted.choice.is_some() { shape.with_len(shape.len / 2) } else { shape }
    }

    /// In the chosen rows, a value that is made in all.
    pub(super) fn chosen(&mut self, choice: Choice, id: NodeId) -> Planned<Value> {
        let value = self.choosing(None, |emitter| emitter.value(id))?;
        Ok(value.map_wires(|wire| choice.of(&mut self.lowering.circuit, wire)))
    }

    /// Whether a node is better computed after the choice. One that reads only stored columns has the help of their
    /// thermometers before it, and one that can fail has to meet all its rows.
    pub(super) fn follows_choice(&self, id: NodeId) -> bool {
        let is_stored = |&input: &NodeId| {
            use Operator::{Column, Date, Flag, Key};
            matches!(self.nodes[input].operator, Key(_) | Date { .. } | Column { .. } | Flag(_))
        };
        match self.nodes[id].operator {
            Operator::Compute(ref expression) | Operator::Filter(ref expression) => {
                !expression.scalar.can_fail() && !expression.inputs.values().all(is_stored)
            }
            Operator::NotNegative(_) | Operator::NullUnless { .. } => true,
            Operator::Step { input, .. } => self.follows_choice(input),
            _ => false,
        }
    }
}

/// See [`Relation::FoldPairs`](super::Relation::FoldPairs).
pub fn fold_pairs(
    c: &mut Circuit,
    faults: &mut Faults,
    table: &Table,
    folds: &BTreeMap<ColumnId, Kind>,
) -> Table {
    let shape = table.shape.with_len(table.shape.len / 2);
    let halves = [0, 1].map(|at| table.map_wires(shape, |wire| <[Wire; 2]>::from(c.unzip(wire, 1))[at]));
    let (choice, valid) = (Choice::new(c, table.valid), c.or(halves[0].valid, halves[1].valid));
    let column = |(&id, value): (&ColumnId, &Value)| {
        let Some(&kind) = folds.get(&id).filter(|_| value.null != Wire::ONE) else {
            return (id, value.map_wires(|wire| choice.of(c, wire)));
        };
        let mut ids = ColumnIds::default();
        let terms = halves.iter().map(|half| (ids.fresh(id.ty()), half.columns[&id].or_null(c, !half.valid)));
        let pair = Table { shape, valid, columns: terms.collect() };
        let both = combined(kind, id.ty(), pair.columns.keys().copied().map(Scalar::from).collect());
        (id, pair.evaluate(c, faults, &both))
    };
    Table { shape, valid, columns: table.columns.iter().map(column).collect() }
}

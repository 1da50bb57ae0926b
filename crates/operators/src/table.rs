//! Secret rows, and the operators that work on each row alone.

use std::collections::BTreeMap;

use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{ColumnId, Constant, Scalar};

use crate::expression::{Evaluator, restrictions};
use crate::{Faults, Value};

/// A bag of rows among padding. The columns mean nothing in a row that is not valid.
#[derive(Clone, Debug)]
pub struct Table {
    /// Has at least one row.
    pub shape: Shape,
    /// Set in the rows that are in the table.
    pub valid: Wire,
    pub columns: BTreeMap<ColumnId, Value>,
}

impl Table {
    /// Some columns of a stored table, in the rows of its table group's dataset.
    pub fn stored(
        c: &mut Circuit,
        schema: &Schema,
        sizes: &Sizes,
        table: usize,
        columns: &[(ColumnId, usize)],
    ) -> Table {
        let (layout, table) = (schema.table_layout(table), &schema.tables[table]);
        let extent = sizes.table_groups[table.table_group];
        let is_empty = extent.chunks == 0;
        let shape = if is_empty { Shape::single(1) } else { Shape::new(extent.chunks, extent.len) };
        let mut plane = |plane| if is_empty { Wire::ZERO } else { c.stored(table.table_group, plane, shape) };
        let valid = plane(layout.tag);
        let column = |&(id, number): &(ColumnId, usize)| {
            (id, Value::stored(&table.columns[number], &layout.columns[number], id.ty(), &mut plane))
        };
        Table { shape, valid, columns: columns.iter().map(column).collect() }
    }

    /// Public rows.
    pub fn literal(c: &mut Circuit, columns: &[ColumnId], rows: &[Vec<Constant>]) -> Table {
        let column = |(place, &id): (usize, &ColumnId)| {
            (id, Value::public(c, id.ty(), &rows.iter().map(|row| row[place].clone()).collect::<Vec<_>>()))
        };
        let columns = columns.iter().enumerate().map(column).collect();
        Table { shape: Shape::single(rows.len().max(1)), valid: Wire::constant(!rows.is_empty()), columns }
    }

    /// An expression's value in each row. Only valid rows raise faults.
    pub fn evaluate(&self, c: &mut Circuit, faults: &mut Faults, scalar: &Scalar) -> Value {
        let (value, raised) = Evaluator::run(c, &self.columns, scalar);
        for (fault, rows) in raised {
            faults.raise(self.shape, c.and(rows, self.valid), fault);
        }
        value
    }

    /// Where a condition is true. It means nothing in rows that are not valid.
    pub fn predicate(&self, c: &mut Circuit, faults: &mut Faults, condition: &Scalar) -> Wire {
        // A term that can fail meets only the rows of which the terms without that risk, and those before it, are true.
        let (risky, safe): (Vec<_>, Vec<_>) =
            condition.conjuncts().iter().cloned().partition(Scalar::can_fail);
        let mut holds = self.evaluate(c, faults, &Scalar::all(safe)).is_true(c);
        for term in risky {
            let left = Table { valid: c.and(self.valid, holds), ..self.clone() };
            let is_true = left.evaluate(c, faults, &term).is_true(c);
            holds = c.and(holds, is_true);
        }
        holds
    }

    /// The rows in which a condition is true. What it says of a column narrows that column's domain.
    pub fn filter(&self, c: &mut Circuit, faults: &mut Faults, condition: &Scalar) -> Table {
        let kept = self.predicate(c, faults, condition);
        Table { valid: c.and(self.valid, kept), ..self.assuming(condition) }
    }

    /// The same rows, with the narrower domains that follow if `condition` is true in all of them.
    pub fn assuming(&self, condition: &Scalar) -> Table {
        let mut columns = self.columns.clone();
        for (id, set) in restrictions(condition) {
            columns.entry(id).and_modify(|value| *value = value.restricted(&set));
        }
        Table { columns, ..*self }
    }

    /// The same rows, in which some exact numbers are known to lie within these bounds.
    pub fn narrowed_to(mut self, c: &mut Circuit, bounds: &BTreeMap<ColumnId, (i128, i128)>) -> Table {
        for (id, &(low, high)) in bounds {
            self.columns.insert(*id, self.columns[id].narrowed_to(c, low, high));
        }
        self
    }

    /// The same rows with exactly these columns.
    pub fn project(&self, c: &mut Circuit, faults: &mut Faults, columns: &[(ColumnId, Scalar)]) -> Table {
        let columns = columns.iter().map(|(id, scalar)| (*id, self.evaluate(c, faults, scalar))).collect();
        Table { shape: self.shape, valid: self.valid, columns }
    }

    /// All its wires.
    pub fn wires(&self) -> Vec<Wire> {
        self.columns.values().flat_map(Value::wires).chain([self.valid]).collect()
    }

    /// The table after the same move, to `shape`, of each of its wires.
    pub fn map_wires(&self, shape: Shape, mut change: impl FnMut(Wire) -> Wire) -> Table {
        let valid = change(self.valid);
        let columns = self.columns.iter().map(|(&id, value)| (id, value.map_wires(&mut change))).collect();
        Table { shape, valid, columns }
    }
}

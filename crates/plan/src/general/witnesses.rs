//! The distinct values of each group's least key, which is how the policy counts the patients behind many groups.
//!
//! In a stored order that key belongs to the group's first row. So the group's flags go back to that row of the timeline,
//! where a scan finds the first of each key. The key itself is neither moved nor sorted by.

use std::rc::Rc;

use trefoil_circuits::scan::Direction;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::segments::{Gathered, Heads, Op, Segments};
use trefoil_operators::{Grouping, Table, Value};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Scalar};

use super::General;

/// The rows of the timeline from which some groups have their least keys.
pub struct Witnesses {
    /// The wires of those keys, at the groups' heads.
    wires: Vec<Wire>,
    groups: Rc<(Gathered, Heads)>,
    /// Set in those rows, where they are gathered.
    rows: Wire,
    /// The timeline's.
    keys: Segments,
}

impl General<'_> {
    /// If `call` is the least key of a timeline that `table` lies in: its column, and the timeline's keys.
    pub(super) fn as_least_key(&self, table: &Table, call: &Aggregate) -> Option<(ColumnId, Segments)> {
        let is_least = call.function == AggregateFunction::Min && call.filter == Scalar::TRUE;
        let column = call.argument.as_column().filter(|_| is_least)?;
        Some((column, self.orders.runs_of_timeline(&table.columns[&column].with_null(Wire::ZERO))?))
    }

    /// Notes that the `least` of such a column is that of some `groups`, whose rows have kept the timeline's order.
    pub(super) fn note_witnesses(
        &mut self,
        groups: &Rc<(Gathered, Heads)>,
        (column, keys): (ColumnId, Segments),
        least: &Value,
    ) {
        let Gathered { table, runs, .. } = &groups.0;
        let has_key = self.c.and(table.valid, !table.columns[&column].null);
        let (wires, rows) =
            (least.with_null(Wire::ZERO).wires(), runs.first_with(self.c, Direction::Forward, has_key));
        if wires.iter().any(|wire| wire.as_constant().is_none()) {
            self.orders.witnesses.push(Witnesses { wires, groups: groups.clone(), rows, keys });
        }
    }

    /// If `value` is such a key: set in one of the `valid` rows that have each key and one of the `kinds`.
    pub(super) fn first_witnesses(&mut self, value: &Value, valid: Wire, kinds: &Grouping) -> Option<Wire> {
        let wires = value.with_null(Wire::ZERO).wires();
        self.orders.witnesses.iter().find(|it| it.wires == wires)?.firsts(self.c, valid, kinds)
    }
}

impl Witnesses {
    fn firsts(&self, c: &mut Circuit, valid: Wire, kinds: &Grouping) -> Option<Wire> {
        let (gathered, heads) = &*self.groups;
        let mut wires = heads.in_rows(c, &[&[valid], kinds.code()].concat());
        wires[0] = c.and(wires[0], self.rows);
        let wires = gathered.back(c, &wires);
        let firsts = self.keys.first_of_kind(c, Direction::Backward, wires[0], &wires[1..], kinds.size())?;
        let firsts = gathered.forward(c, &[firsts]);
        Some(heads.fold(c, Op::Max, &firsts)[0])
    }
}

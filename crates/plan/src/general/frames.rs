//! Window functions over frames that no scan covers: a join of the rows with themselves, in which a
//! frame is a band.

use std::collections::BTreeMap;

use trefoil_operators::{Number, Table, Value};
use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, Comparison, Frame, FrameUnit, JoinKind, Scalar, SortKey,
    Type, WindowFunction,
};

use super::condition::Term;
use super::keys::ascending;
use super::{General, Side};

/// Sorted rows, with columns that say where each lies in its partition.
pub struct Placed<'a> {
    pub table: Table,
    pub partition: &'a [ColumnId],
    pub order: &'a [SortKey],
    pub row_number: ColumnId,
    pub dense_rank: ColumnId,
}

impl General<'_> {
    /// The same rows, in some order, with one more column `id`.
    pub(super) fn frame_by_join(
        &mut self,
        rows: &Placed<'_>,
        id: ColumnId,
        function: &WindowFunction,
    ) -> Table {
        let (argument, frame, end) = match function {
            WindowFunction::Aggregate(aggregate, frame) => {
                return self.aggregate_frame(rows, id, aggregate, *frame);
            }
            WindowFunction::FirstValue(argument, frame) => (argument, *frame, AggregateFunction::Min),
            WindowFunction::LastValue(argument, frame) => (argument, *frame, AggregateFunction::Max),
            _ => unreachable!("only a frame can be out of a scan's reach"),
        };
        let wanted = self.ids.fresh(Type::Integer);
        let asking = self.aggregate_frame(rows, wanted, &Aggregate::new(end, rows.row_number.into()), frame);
        let (mut others, names) = self.renamed(&rows.table);
        others.columns.insert(id, rows.table.evaluate(self.c, self.faults, argument));
        let mut keys = same_partition(rows, &names);
        keys.push(Term {
            source: names[&rows.row_number].into(),
            how: Comparison::NotDistinct,
            probe: wanted.into(),
        });
        self.left_look_up(Side::of(others), Side::of(asking), &keys)
    }

    fn aggregate_frame(
        &mut self,
        rows: &Placed<'_>,
        id: ColumnId,
        aggregate: &Aggregate,
        frame: Frame,
    ) -> Table {
        let (mut asking, place) = (rows.table.clone(), self.ids.fresh(Type::Integer));
        let (own_place, ends) = self.frame_ends(rows, frame);
        asking.columns.insert(place, own_place);
        let aggregates = self.with_arguments(&mut asking, &[(id, aggregate.clone())]);
        let (others, names) = self.renamed(&asking);
        let aggregates = vec![(
            id,
            Aggregate {
                argument: aggregates[0].1.argument.clone().rename(&names),
                ..aggregates[0].1.clone()
            },
        )];

        let mut terms = same_partition(rows, &names);
        for (how, end) in [Comparison::Ge, Comparison::Le].into_iter().zip(ends) {
            let Some(end) = end else { continue };
            let column = self.ids.fresh(Type::Integer);
            asking.columns.insert(column, end);
            terms.push(Term { source: names[&place].into(), how, probe: column.into() });
        }
        if terms.len() == rows.partition.len() {
            let keys: Vec<ColumnId> = rows.partition.iter().map(|key| names[key]).collect();
            let groups = self.aggregate(Side::of(others), &keys, &aggregates);
            return self.left_look_up(Side::of(groups), Side::of(asking), &terms);
        }
        let on = Scalar::all(terms.iter().map(Term::to_scalar));
        self.join(&JoinKind::Group(aggregates), Side::of(asking), Side::of(others), &on)
    }

    /// A number that rises along each partition, and where on it each row's frame starts and ends.
    fn frame_ends(&mut self, rows: &Placed<'_>, frame: Frame) -> (Value, [Option<Value>; 2]) {
        let offsets = [frame.start, frame.end].map(|bound| match bound {
            Bound::Offset(offset) => Some(offset),
            Bound::Unbounded => None,
        });
        let reach = offsets.iter().flatten().map(|offset| offset.unsigned_abs()).max().unwrap_or(0);
        let key = match frame.unit {
            FrameUnit::Rows => ascending(rows.row_number),
            FrameUnit::Range if reach == 0 => ascending(rows.dense_rank),
            FrameUnit::Range => rows.order[0],
        };
        let value = &rows.table.columns[&key.column];
        let place = value.number(self.c).scaled(self.c, if key.descending { -1 } else { 1 });
        // The NULLs are peers, and out of every other row's reach.
        let beyond = match key.nulls_first {
            true => Number::constant(&place.low - (reach + 1)),
            false => Number::constant(&place.high + (reach + 1)),
        };
        let mut at = |offset: i64| {
            let [null, known] =
                [beyond.clone(), place.offset(offset)].map(|it| Value::exact(Type::Integer, it));
            Value::choose(self.c, value.null, &null, &known)
        };
        (at(0), offsets.map(|offset| offset.map(&mut at)))
    }

    /// The same table with new ids, and the new id of each column.
    fn renamed(&mut self, table: &Table) -> (Table, BTreeMap<ColumnId, ColumnId>) {
        let names: BTreeMap<_, _> = table.columns.keys().map(|&id| (id, self.ids.fresh(id.ty()))).collect();
        let columns = table.columns.iter().map(|(id, value)| (names[id], value.clone())).collect();
        (Table { columns, ..*table }, names)
    }
}

fn same_partition(rows: &Placed<'_>, names: &BTreeMap<ColumnId, ColumnId>) -> Vec<Term> {
    let same = |key: &ColumnId| Term {
        source: names[key].into(),
        how: Comparison::NotDistinct,
        probe: (*key).into(),
    };
    rows.partition.iter().map(same).collect()
}

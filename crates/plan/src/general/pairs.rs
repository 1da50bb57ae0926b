//! Laying out the pairs of rows that may match, and making a join's result of them.

use trefoil_circuits::add::{add, subtract};
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::bits_for;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Shape, Wire};
use trefoil_operators::segments::{Listed, Op, Segments};
use trefoil_operators::{Merged, Ordered, Table};
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Function, JoinKind, Rel, Scalar, SortKey, Type,
};

use super::condition::{Condition, Term};
use super::group::so_far;
use super::{General, Side};

/// A run of rows for each left row, in which its candidates stand beside it.
pub struct Pairs {
    /// The columns of both sides. The valid rows are the candidates.
    table: Table,
    /// Set in the first row of each run.
    first: Wire,
    /// The first rows that stand for a valid left row. They need not be candidates.
    heads: Wire,
    right_columns: ColumnSet,
    left_rows: usize,
    /// A bound on the candidates.
    rows: usize,
    /// The left columns that the rows are in order of.
    order: Vec<SortKey>,
}

impl General<'_> {
    /// Every right row beside every left row.
    pub(super) fn all_pairs(&mut self, left: &Side<'_>, right: &Side<'_>) -> Pairs {
        let copies = right.rows.next_power_of_two();
        let (ours, len) = match copies {
            1 => (left.table.clone(), left.table.shape.len),
            _ => (self.tighten(left.table.clone(), left.rows), self.shape_for(left.rows * copies).len),
        };
        let theirs = match right.table.shape.rows() > copies {
            true => right.table.compact(self.c, Shape::single(copies)),
            false => right.table.clone(),
        };
        let (mut table, theirs) = ours.product(self.c, &theirs, copies, len);
        let first = self.c.each_chunk(table.shape, |place| place % copies == 0);
        let heads = self.c.and(first, table.valid);
        table.valid = self.c.and(table.valid, theirs.valid);
        table.columns.extend(theirs.columns);
        let rows = left.rows * right.rows;
        Pairs {
            table,
            first,
            heads,
            right_columns: right.columns(),
            left_rows: left.rows,
            rows,
            order: Vec::new(),
        }
    }

    /// Each row of `probe` is a run, with the one row of `source` that has its keys.
    pub(super) fn look_up<'r>(&mut self, source: Side<'r>, probe: Side<'r>, keys: &[Term]) -> Pairs {
        let (right_columns, rows) = (source.columns(), probe.rows);
        let (source, probe) = self.keyed(source, probe, keys);
        let (heads, table, order) = if let Some(mut table) = self.look_up_few(&source, &probe) {
            table.valid = self.c.and(table.valid, probe.side.table.valid);
            table.columns.extend(probe.side.table.columns);
            (probe.side.table.valid, table, Vec::new())
        } else {
            let merged = self.merged([&source, &probe]);
            let (_, probes, table) = self.carry(merged, keys.len());
            (probes, table, probe.order())
        };
        Pairs { table, first: Wire::ONE, heads, right_columns, left_rows: rows, rows, order }
    }

    /// Each row of `probe`, beside the one row of `source` that has its keys, or beside NULLs.
    pub(super) fn left_look_up<'r>(&mut self, source: Side<'r>, probe: Side<'r>, keys: &[Term]) -> Table {
        let pairs = self.look_up(source, probe, keys);
        self.settle(&JoinKind::Left, pairs, &Scalar::TRUE)
    }

    /// [`General::left_look_up`] in groups, for which no row means a count of zero.
    pub(super) fn look_up_groups<'r>(
        &mut self,
        groups: Side<'r>,
        probe: Side<'r>,
        keys: &[Term],
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Table {
        let mut table = self.left_look_up(groups, probe, keys);
        for (id, _) in
            aggregates.iter().filter(|(_, aggregate)| aggregate.function == AggregateFunction::Count)
        {
            let count = Scalar::Call(Function::Coalesce, vec![(*id).into(), Scalar::integer(0)]);
            table.columns.insert(*id, table.evaluate(self.c, self.faults, &count));
        }
        table
    }

    /// Each row of `source`, which is unique on the keys, heads the rows of `probe` that have them.
    pub(super) fn fan_out<'r>(&mut self, source: Side<'r>, probe: Side<'r>, keys: &[Term]) -> Pairs {
        let (right_columns, left_rows, rows) = (probe.columns(), source.rows, probe.rows);
        let (source, probe) = self.keyed(source, probe, keys);
        let merged = self.merged([&source, &probe]);
        let (heads, _, table) = self.carry(merged, keys.len());
        Pairs { table, first: heads, heads, right_columns, left_rows, rows, order: source.order() }
    }

    /// Each row of `source` heads a copy of each row of `probe` that matches it in the keys, and in a
    /// band if there is one. Also returns what is left of the condition.
    ///
    /// A probe's matches are neighbours in the sorted source. So the probe is repeated once for each,
    /// and each copy is sorted to the rank of its own.
    pub(super) fn multiply<'r>(
        &mut self,
        source: Side<'r>,
        probe: Side<'r>,
        mut condition: Condition,
    ) -> (Pairs, Scalar) {
        let (right_columns, left_rows, room) = (probe.columns(), source.rows, self.room(&source, &probe));
        let (count, start) = (self.ids.fresh(Type::Integer), self.ids.fresh(Type::Integer));
        let band = condition.take_band();
        let counted =
            self.summarise(source, probe, &condition.keys, band, &[(count, Aggregate::count_rows())]);
        let (sorted_source, mut probes) = (counted.source, counted.probes);

        let width = bits_for(left_rows as u128);
        let matches = probes.columns[&count].number(self.c).binary(self.c);
        let first_rank = subtract(self.c, &counted.end_rank, &matches, width);
        probes.columns.insert(start, super::unsigned(&first_rank));
        let copies = probes.repeat(self.c, &matches, self.shape_for(room));
        self.raise_overflow(copies.overflow, copies.table.shape.rows());

        let mut table = copies.table;
        let first_rank = table.columns[&start].number(self.c).bits;
        table.columns.retain(|id, _| right_columns.contains(id));
        let wanted = add(self.c, &first_rank, &copies.copy, width);
        let source = self.tighten(sorted_source.table, left_rows);
        let ranks = prefix_sum(self.c, source.shape, &[source.valid], width).before;
        let (ranked, rows) = (Ordered { table: source, keys: vec![ranks] }, table.shape.rows());
        let merged = self.sorted_into(&ranked, &table, &[wanted]);
        let (heads, _, mut table) = self.carry(merged, 0);
        // A key that is a column on both sides need not travel with the copies.
        for key in &condition.keys {
            if let (Some(ours), Some(theirs)) = (key.source.as_column(), key.probe.as_column()) {
                table.columns.insert(theirs, table.columns[&ours].clone());
            }
        }
        let pairs =
            Pairs { table, first: heads, heads, right_columns, left_rows, rows, order: counted.source_keys };
        (pairs, condition.residual())
    }

    /// Each row of `left` is a run with all its matches, if both sides still lie in one timeline and fill most of it, and
    /// no band narrows the matches.  An inner join may swap its sides.
    pub(super) fn multiply_in_place(
        &mut self,
        kind: &JoinKind,
        left: &Side<'_>,
        right: &Side<'_>,
        on: &Condition,
    ) -> Option<Pairs> {
        let (shape, keeps_unmatched) = (left.table.shape, *kind != JoinKind::Inner);
        let is_dense = self.options.shuffles == Shuffles::Always
            || !self.is_worth_compacting(shape, self.shape_for(left.rows + right.rows));
        // A table with no dates has about one row for a key and any other value, so no band need save room beside those.
        let is_undated = |side: &Side<'_>| side.rel.is_some_and(|rel| self.is_undated(rel));
        let has_room =
            on.keys.len() > 1 && self.options.join_rows.is_none() && (is_undated(left) || is_undated(right));
        ((on.bounds.is_empty() || has_room)
            && right.table.shape == shape
            && is_dense
            && self.is_shuffled(shape))
        .then_some(())?;
        let (groups, class) = self.shared_key([&left.table, &right.table], &on.keys)?;
        (on.bounds.is_empty() || groups.first != Wire::ZERO && !class.is_empty()).then_some(())?;
        let (mut probes, mut sources) = (left.without_derived_columns(), right.without_derived_columns());
        // A key that is a column on both sides need not be fetched.
        let equal = on.keys.iter().filter_map(|key| Some([key.source.as_column()?, key.probe.as_column()?]));
        let mut equal = Vec::from_iter(equal.filter(|ids| ids.iter().all(|id| id.ty() == Type::Integer)));
        // The probes keep their order, and their columns take fewer moves.
        let gain = |table: &Table| (self.orders.of(table).len(), table.payload().len());
        if !keeps_unmatched && gain(&sources) > gain(&probes) {
            std::mem::swap(&mut probes, &mut sources);
            equal.iter_mut().for_each(|ids| ids.reverse());
        }
        sources.columns.retain(|id, _| equal.iter().all(|[theirs, _]| theirs != id));

        let room = self.room(left, right);
        let to = self.shape_for(room + if keeps_unmatched { left.rows } else { 0 });
        let Listed { mut table, first, overflow } =
            groups.pairs(self.c, &class, [&probes, &sources], keeps_unmatched, to)?;
        self.c.note_sort(to.rows());
        self.raise_overflow(overflow, self.shape_for(room).rows());
        for [theirs, ours] in equal {
            table.columns.insert(theirs, table.columns[&ours].clone());
        }
        let order = self.orders.of(&probes);
        Some(Pairs {
            table,
            first,
            heads: first,
            right_columns: right.columns(),
            left_rows: left.rows,
            rows: to.rows(),
            order,
        })
    }

    fn is_undated(&self, rel: &Rel) -> bool {
        match rel {
            Rel::Scan { table, .. } => self.schema.tables[*table].order_column.is_none(),
            Rel::Filter { input, .. } | Rel::Project { input, .. } => self.is_undated(input),
            _ => false,
        }
    }

    /// Of a source merged with probes: which rows are the source's, which are the probe's, and the probes
    /// that follow a row of the source with the same first `depth` keys, beside that row.
    fn carry(&mut self, merged: Merged, depth: usize) -> (Wire, Wire, Table) {
        let mut table = merged.carry(self.c, depth);
        table.valid = self.c.and(table.valid, merged.later.valid);
        table.columns.extend(merged.later.columns);
        (merged.earlier.valid, merged.later.valid, table)
    }

    /// The join's result, once `residual` has said which candidates match.
    pub(super) fn settle(&mut self, kind: &JoinKind, pairs: Pairs, residual: &Scalar) -> Table {
        let Pairs { table: candidates, first, heads, right_columns, left_rows, rows, order } = pairs;
        let (shape, matches) = (candidates.shape, candidates.filter(self.c, self.faults, residual));
        let runs = Segments::new(shape, first);
        let later = runs.so_far(self.c, Direction::Backward, Op::Max, &[matches.valid]);
        let has_match = later.through[0];

        let mut table = Table { valid: heads, ..candidates };
        match kind {
            JoinKind::Inner => table = matches,
            JoinKind::Left | JoinKind::Single => {
                let unmatched = self.c.and(heads, !has_match);
                table.valid = self.c.xor(matches.valid, unmatched);
                for id in right_columns {
                    table.columns.insert(id, table.columns[&id].or_null(self.c, !matches.valid));
                }
                if *kind == JoinKind::Single {
                    let second = self.c.and(matches.valid, later.before[0]);
                    self.faults.raise(
                        shape,
                        second,
                        "more than one row returned by a subquery used as an expression",
                    );
                }
            }
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => {
                table = self.by_existence(kind, table, has_match)
            }
            JoinKind::Group(aggregates) => {
                let per_run = if first == Wire::ONE { 1 } else { rows };
                for (id, aggregate) in aggregates {
                    let partial = self.partial(&matches, aggregate);
                    let total = so_far(self.c, runs, Direction::Backward, per_run, &partial);
                    table.columns.insert(*id, total.finish(self.c));
                }
            }
            JoinKind::Full => unreachable!("a full join is a left join and an anti join"),
        }
        let rows = match kind {
            JoinKind::Inner => rows,
            JoinKind::Left if first != Wire::ONE => rows + left_rows,
            _ => left_rows,
        };
        // Where no row has moved, whoever sorts them next will compact them.
        let table = if first == Wire::ONE && order.is_empty() { table } else { self.tighten(table, rows) };
        self.orders.note(&table, &order);
        table
    }

    /// Fails the query if the pairs of a join `overflow` their `room`.
    fn raise_overflow(&mut self, overflow: Wire, room: usize) {
        let message = format!(
            "a join has more than {room} pairs of rows, the public bound that it was given; \
             to raise it, put a line such as `SET join_rows = {};` before the query",
            4 * room
        );
        self.faults.raise(Shape::single(1), overflow, &message);
        *self.lists_pairs |= overflow != Wire::ZERO;
    }
}

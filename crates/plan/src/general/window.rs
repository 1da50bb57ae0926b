//! Window functions over any partition: sort by it and by the order, and scan.

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::{bits_for, resize};
use trefoil_operators::Table;
use trefoil_operators::segments::Op;
use trefoil_sql::{Arithmetic, ColumnId, Scalar, SortKey, Type, WindowFunction};

use super::frames::Placed;
use super::{General, Side, unsigned};

impl General<'_> {
    pub(super) fn window(
        &mut self,
        input: Side<'_>,
        partition: &[ColumnId],
        order: &[SortKey],
        functions: &[(ColumnId, WindowFunction)],
    ) -> Table {
        let keys = [&self.orders.arrange(&input.table, partition), order].concat();
        let sorted = self.order(&input, &keys);
        let (whole, peers) = (sorted.runs(self.c, partition.len()), sorted.runs(self.c, keys.len()));
        let mut table = sorted.table;
        let firsts = peers.first_with(self.c, Direction::Forward, table.valid);
        let [row_number, dense_rank, among_peers] =
            [(whole, table.valid), (whole, firsts), (peers, table.valid)].map(|(runs, flag)| {
                let count = runs.so_far(
                    self.c,
                    Direction::Forward,
                    Op::Sum,
                    &resize(&[flag], bits_for(input.rows as u128)),
                );
                let id = self.ids.fresh(Type::Integer);
                table.columns.insert(id, unsigned(&count.through));
                id
            });
        let mut rows = Placed { table, partition, order, row_number, dense_rank };
        for (id, function) in functions {
            let value = match function {
                WindowFunction::RowNumber => row_number.into(),
                WindowFunction::DenseRank => dense_rank.into(),
                WindowFunction::Rank => Scalar::from(row_number)
                    .arithmetic(Arithmetic::Subtract, among_peers.into())
                    .arithmetic(Arithmetic::Add, Scalar::integer(1)),
                _ => {
                    rows.table = self.frame_by_join(&rows, *id, function);
                    continue;
                }
            };
            rows.table.columns.insert(*id, rows.table.evaluate(self.c, self.faults, &value));
        }
        rows.table
    }
}

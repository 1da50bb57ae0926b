//! The public sizes of tables between operators.

use trefoil_circuits::sort::would_shuffle;
use trefoil_gates::Shape;
use trefoil_gates::rows::Shuffles;
use trefoil_operators::{Table, claim_at_most};
use trefoil_schema::{Extent, Sizes};
use trefoil_sql::Rel;

use super::max_rows::max_rows;
use super::{General, Side};

/// A join of small inputs may list as many pairs as take a few seconds to sort: 2^20 narrow ones, or as many
/// wide ones as have the same bits in all. It gets no more than [`MAX_FAN_OUT`] for each of their rows.
const LEAST_JOIN_ROWS: usize = 1 << 20;
const MAX_FAN_OUT: usize = 256;
const NARROW_ROW_BITS: usize = 160;
/// Stands in for the key of a sort that is yet to come.
const USUAL_KEY_BITS: usize = 32;

/// What steers the operators that sort. Only `join_rows` can change a query's outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SortOptions {
    /// The most pairs that a join may list. By default, half as many again as its inputs have rows,
    /// and up to 2^20 if they are small.
    pub join_rows: Option<usize>,
    /// Up to this many pairs of rows are all compared, which takes fewer rounds than sorting.
    pub few_pairs: usize,
    /// A table of up to this many rows may be joined by showing each to every row of the other.
    pub few_rows: usize,
    /// Whether groups with few possible keys are counted without a sort.
    pub counts_small_groups: bool,
    /// The most rows in a chunk, a power of two.
    pub chunk_len: usize,
    /// Whether sorts shuffle, or use the merging network.
    pub shuffles: Shuffles,
    /// Whether tables move to the timeline of keys even where that costs more, as it does at the sizes of tests.
    pub prefers_keys: bool,
}

impl Default for SortOptions {
    fn default() -> SortOptions {
        SortOptions {
            join_rows: None,
            few_pairs: 1 << 16,
            few_rows: 1 << 12,
            counts_small_groups: true,
            chunk_len: 1 << 20,
            shuffles: Shuffles::WhereCheaper,
            prefers_keys: false,
        }
    }
}

impl General<'_> {
    pub(super) fn side<'r>(&mut self, rel: &'r Rel, table: Table) -> Side<'r> {
        self.bounds.false_if.iter().for_each(|&flag| self.faults.raise_false_bound(self.c, flag));
        let mut stored_rows = 0;
        rel.walk(&mut |node| {
            if let Rel::Scan { .. } | Rel::Values { .. } = node {
                stored_rows += max_rows(node, self.schema, self.sizes);
            } else if let Rel::Shared { .. } = node {
                stored_rows +=
                    max_rows(node, self.schema, self.sizes).min(self.sizes.table_rows.iter().sum());
            }
        });
        let rows = max_rows(rel, self.schema, self.sizes).clamp(1, self.bounds.of(&table));
        claim_at_most(self.c, table.shape, table.valid, rows);
        Side { rows, stored_rows, table, rel: Some(rel) }
    }

    /// The result of `rel`, in no more rows than it can have.
    pub fn tightened(&mut self, rel: &Rel, table: Table) -> Table {
        let Side { table, rows, .. } = self.side(rel, table);
        self.tighten(table, rows)
    }

    /// How many pairs a join may list. An input that has had such room already does not get more by
    /// it, or the bound would grow with every join.
    pub(super) fn room(&self, left: &Side<'_>, right: &Side<'_>) -> usize {
        let inputs = left.rows.min(left.stored_rows) + right.rows.min(right.stored_rows);
        let row_bits = (left.table.payload().len() + right.table.payload().len()).max(NARROW_ROW_BITS);
        let if_small = (LEAST_JOIN_ROWS * NARROW_ROW_BITS / row_bits).min(inputs.saturating_mul(MAX_FAN_OUT));
        let usual = (inputs + inputs / 2).max(if_small).max(self.least_room([left, right]));
        self.options.join_rows.unwrap_or(usual).clamp(1, left.rows.saturating_mul(right.rows))
    }

    /// Partitions bound a join's inputs more tightly, but its pairs are as many as without them. So it keeps the room that
    /// whole tables would give it, up to a tenth of the stored rows.
    fn least_room(&self, sides: [&Side<'_>; 2]) -> usize {
        if self.whole.counts.is_empty() {
            return 0;
        }
        let undeclared = Sizes { table_rows: self.whole.table_rows.clone(), ..Sizes::default() };
        let of_whole_tables = |side: &Side<'_>| {
            let [wide, narrow] = [&undeclared, self.sizes]
                .map(|sizes| side.rel.map_or(1, |rel| max_rows(rel, self.schema, sizes).max(1)));
            (side.rows.min(side.stored_rows) as u128 * wide as u128 / narrow as u128).min(u32::MAX.into())
                as usize
        };
        let inputs: usize = sides.into_iter().map(of_whole_tables).sum();
        (inputs + inputs / 2).min(self.whole.table_rows.iter().sum::<usize>() / 10)
    }

    /// A shape with room for `rows`, whose chunks are a power of two long.
    pub(super) fn shape_for(&self, rows: usize) -> Shape {
        let len = Extent::usual_len(rows).min(self.options.chunk_len).min(rows.next_power_of_two());
        Shape::new(rows.div_ceil(len).max(1), len)
    }

    /// Compacts a table with at most `rows` valid rows, if that makes it much smaller.
    pub(super) fn tighten(&mut self, table: Table, rows: usize) -> Table {
        let (table, to) = (self.on_keys(table), self.shape_for(rows));
        claim_at_most(self.c, table.shape, table.valid, rows);
        if self.is_worth_compacting(table.shape, to) { table.compact(self.c, to) } else { table }
    }

    /// Whether a sort of a table of this shape is likely to shuffle.
    pub(super) fn is_shuffled(&self, shape: Shape) -> bool {
        would_shuffle(self.c, shape, USUAL_KEY_BITS, 2 * USUAL_KEY_BITS)
    }

    /// For each row, compacting costs less than a tenth of the network, and about a third of a sort that shuffles.
    pub(super) fn is_worth_compacting(&self, from: Shape, to: Shape) -> bool {
        let part = if self.is_shuffled(from) { 3 } else { 10 };
        to.rows() < from.rows() - from.rows() / part
    }
}

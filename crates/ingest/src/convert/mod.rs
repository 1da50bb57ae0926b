//! Brings rows that were stored under one schema into the layout of another, as the first step of a merge.
//!
//! Every encoding keeps the order of its values. So a table whose index has not changed is still sorted after it has
//! been re-encoded, and goes into the merge as it is. A table is sorted only if its index is new, or loses its padding.
//! What is done depends on the two schemas and on the padded sizes alone.

pub(crate) mod value;

use trefoil_circuits::compact::compact;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Column, Extent, Field, Layout, Schema, Sizes, Table, TableLayout};

use crate::stored::Stored;

/// Stored rows, as their manifest describes them: the timelines of a snapshot, or a batch.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// The schema that they were encoded under. It is the merge's, or an earlier version of it.
    pub schema: &'a Schema,
    pub sizes: &'a Sizes,
}

/// Some rows in the layout that the merge writes.
pub(crate) struct Run<'a> {
    pub stored: Stored<'a>,
    /// All rows from this one on are padding.
    pub rows: usize,
    /// Whether they are in the layout's order.
    pub is_sorted: bool,
}

/// A table as one schema stores it.
#[derive(Clone, Copy)]
struct Placed<'a> {
    table: &'a Table,
    layout: &'a TableLayout,
}

/// A table on its way from a source to the merge.
#[derive(Clone, Copy)]
struct Move<'a> {
    from: Placed<'a>,
    to: Placed<'a>,
    /// The padded rows that the source has of it.
    rows: usize,
}

impl<'a> Source<'a> {
    /// The padded rows that it has of the table with this name.
    pub fn rows_of(self, table: &str) -> usize {
        self.schema.table_number(table).map_or(0, |number| self.sizes.table_rows[number])
    }

    /// Its own table group whose planes from hospitals mean just what those of `layout` do, if it has one.
    pub(crate) fn group_encoded_like(self, schema: &'a Schema, layout: &'a Layout) -> Option<usize> {
        let moves = self.moves(schema, layout);
        let group = moves.first()?.from.table.table_group;
        let own = &self.schema.table_groups[group].layout;
        let is_alike = (own.tables.len(), layout.tables.len()) == (moves.len(), moves.len())
            && (own.batch_planes, &own.key, &own.order) == (layout.batch_planes, &layout.key, &layout.order)
            && moves.iter().all(|it| it.from.table.table_group == group && it.changes_no_bit());
        is_alike.then_some(group)
    }

    /// Whether the tables of a `layout` that it shares with `schema` are partitioned alike in both.
    pub(crate) fn has_partitions_of(self, schema: &Schema, layout: &Layout) -> bool {
        layout
            .tables
            .iter()
            .all(|it| self.schema.tables[it.table].partitioning == schema.tables[it.table].partitioning)
    }

    /// Its rows of the tables in `layout`. Its datasets are numbered from `first_dataset`, by table group.
    /// Spare rows are taken out.
    pub(crate) fn runs(
        self,
        c: &mut Circuit,
        first_dataset: usize,
        schema: &'a Schema,
        layout: &'a Layout,
    ) -> Vec<Run<'a>> {
        let (alike, moves, mut runs) =
            (self.group_encoded_like(schema, layout), self.moves(schema, layout), Vec::new());
        for (group, &extent) in self.sizes.table_groups.iter().enumerate() {
            let is_read = |it: &Move| it.from.table.table_group == group && it.rows > 0;
            let moves: Vec<Move> = moves.iter().copied().filter(is_read).collect();
            if moves.is_empty() {
                continue;
            }
            let old = Stored::new(c, first_dataset + group, &self.schema.table_groups[group].layout, extent);
            if alike == Some(group) {
                let (rows, all) = (self.sizes.rows_of(old.layout), Stored { layout, ..old });
                let stored = if extent.block > 1 { compacted(c, &all, rows) } else { all };
                runs.push(Run { stored, rows, is_sorted: true });
                continue;
            }
            let (sorted, unsorted) = split_by_order(moves, layout);
            for (moves, is_sorted) in [(sorted, true), (unsorted, false)] {
                let rows: usize = moves.iter().map(|it| it.rows).sum();
                if rows > 0 {
                    let all = reencoded(c, &old, layout, &moves);
                    let stored = if rows < extent.rows { compacted(c, &all, rows) } else { all };
                    runs.push(Run { stored, rows, is_sorted });
                }
            }
        }
        runs
    }

    /// The tables of `layout` that it has, in the layout's order.
    fn moves(self, schema: &'a Schema, layout: &'a Layout) -> Vec<Move<'a>> {
        let of_member = |member: &'a TableLayout| {
            let table = &schema.tables[member.table];
            let number = self.schema.table_number(&table.name)?;
            let from =
                Placed { table: &self.schema.tables[number], layout: self.schema.table_layout(number) };
            Some(Move { from, to: Placed { table, layout: member }, rows: self.sizes.table_rows[number] })
        };
        layout.tables.iter().filter_map(of_member).collect()
    }
}

impl Move<'_> {
    fn keeps_order(&self) -> bool {
        let [from, to] = [self.from.table, self.to.table].map(|table| {
            [table.key_column, table.order_column].into_iter().flatten().map(|it| &table.columns[it])
        });
        self.from.table.index() == self.to.table.index()
            && from.zip(to).all(|(old, new)| !old.loses_padding_in(new))
    }

    fn changes_no_bit(&self) -> bool {
        let keeps_column = |(column, field): (_, &Field)| {
            self.from.find(column).is_some_and(|(old, was)| was == field && value::keeps_codes(old, column))
        };
        self.from.layout.tag == self.to.layout.tag
            && self.from.table.index() == self.to.table.index()
            && self.to.columns().all(keeps_column)
    }
}

impl<'a> Placed<'a> {
    fn columns(self) -> impl Iterator<Item = (&'a Column, &'a Field)> {
        self.table.columns.iter().zip(&self.layout.columns)
    }

    fn find(self, like: &Column) -> Option<(&'a Column, &'a Field)> {
        self.columns().find(|(column, _)| column.name == like.name)
    }
}

/// The tables of one dataset whose rows are in the order that `layout` asks for, and the others. Rows that tie
/// go by their tables' tags, so those must not have changed places either.
fn split_by_order<'a>(moves: Vec<Move<'a>>, layout: &Layout) -> (Vec<Move<'a>>, Vec<Move<'a>>) {
    let (mut sorted, mut unsorted) = (Vec::<Move>::new(), Vec::new());
    for next in moves {
        let keeps_index = layout.key.is_none() || next.keeps_order();
        if keeps_index && sorted.last().is_none_or(|last| last.from.layout.tag < next.from.layout.tag) {
            sorted.push(next);
        } else {
            unsorted.push(next);
        }
    }
    (sorted, unsorted)
}

/// The rows of the tables in `moves`, each where it was. The rows of other tables become padding.
fn reencoded<'a>(c: &mut Circuit, old: &Stored<'_>, layout: &'a Layout, moves: &[Move<'_>]) -> Stored<'a> {
    // Each plane is a sum of products, with a term for each table that uses it. So it costs one bit a row.
    let mut terms = vec![Vec::new(); layout.batch_planes];
    for Move { from, to, .. } in moves {
        let tag = old.planes[from.layout.tag];
        terms[to.layout.tag].push((tag, Wire::ONE));
        for (column, field) in to.columns() {
            let earlier = from.find(column);
            let is_null =
                earlier.map_or(Wire::ONE, |(_, was)| was.null.map_or(Wire::ZERO, |it| old.planes[it]));
            if let Some(plane) = field.null {
                terms[plane].push((tag, is_null));
            }
            let Some(earlier) = earlier else { continue };
            let has_value = c.and(tag, !is_null);
            for (plane, wire) in value::reencode(c, old, earlier, (column, field)) {
                terms[plane].push((has_value, wire));
            }
        }
    }
    Stored { layout, shape: old.shape, planes: terms.iter().map(|terms| c.dot(terms)).collect() }
}

/// The real rows, of which there are at most `rows`, at the front of a table that is just large enough.
fn compacted<'a>(c: &mut Circuit, all: &Stored<'a>, rows: usize) -> Stored<'a> {
    let len = Extent::usual_len(rows).min(all.shape.len);
    let (shape, is_real) = (Shape::new(rows.div_ceil(len), len), c.xor_all(&all.tags()));
    Stored { layout: all.layout, shape, planes: compact(c, all.shape, is_real, &all.planes, shape).wires }
}

//! Whether a merge splices its new rows into the old timeline, and what it then keeps up. The README has the rules.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Range;

use trefoil_circuits::sort::Rows;
use trefoil_gates::{Circuit, Shape};
use trefoil_schema::{Extent, Layout, Schema, Sizes, Structure};
use trefoil_structures::{Datasets, Night, Side, Sorted, build_timeline, open};

use crate::convert::{Run, Source};
use crate::corrections::Order;
use crate::runs::merged;
use crate::stored::Stored;

/// The old timeline has at least so many times the rows that are added...
const LEAST_RATIO: usize = 4;
/// ...and so many rows, unless it has structures. In a shorter one the network's gates cost less than a search's rounds.
const LEAST_ROWS: usize = 1 << 18;

/// An old timeline that rows can be spliced into, since it is laid out just as the new one.
#[derive(Clone, Copy)]
pub(crate) struct Base<'a> {
    old: Source<'a>,
    /// Its number in the old snapshot, and so that of its dataset in the job.
    table_group: usize,
    first_of_key: usize,
    /// The number that the job has for the old snapshot's first structure, if it may read those.
    structures: Option<usize>,
}

impl<'a> Base<'a> {
    /// For the table group with this `layout`, if there is one.
    pub fn new(
        old: Source<'a>,
        schema: &'a Schema,
        layout: &'a Layout,
        structures: Option<usize>,
    ) -> Option<Base<'a>> {
        let table_group = old.group_encoded_like(schema, layout)?;
        let extent = old.sizes.table_groups[table_group];
        let is_long = extent.rows >= LEAST_ROWS || old.sizes.structures_of(table_group).next().is_some();
        (is_long && extent.block == 1 && old.schema.table_groups[table_group].layout == *layout)
            .then_some(Base { old, table_group, first_of_key: layout.first_of_key?, structures })
    }

    /// The splice of some `runs`, of which the first is this timeline. `None` unless the others are short enough.
    pub fn night(self, c: &mut Circuit, layout: &Layout, runs: &[Run<'_>], to: Extent) -> Option<Night> {
        let (old, others) = runs.split_first()?;
        let rows: usize = others.iter().map(|run| run.rows).sum();
        let len = rows.next_multiple_of(64);
        (rows > 0 && len <= to.len && LEAST_RATIO * rows <= old.rows).then_some(())?;

        let planes = merged(c, layout, others, Extent { rows, chunks: 1, len, block: 1 });
        let added = Stored { layout, shape: Shape::single(len), planes };
        let sides = [(&old.stored, old.rows), (&added, rows)].map(|(it, len)| Side {
            len,
            rows: Rows { shape: it.shape, key: it.sort_key(c), payload: it.wires(0..layout.batch_planes) },
            stays: c.xor_all(&it.tags()),
        });
        let first_of_key = c.stored(self.table_group, self.first_of_key, old.stored.shape);
        Some(Night::new(c, layout, sides, first_of_key, Shape::new(to.chunks, to.len)))
    }

    /// The datasets that a `night` makes of the table group with this `number`.
    pub fn datasets(
        self,
        c: &mut Circuit,
        schema: &Schema,
        sizes: &Sizes,
        number: usize,
        night: &Night,
    ) -> Datasets {
        let has_same_cells = self.old.has_partitions_of(schema, &schema.table_groups[number].layout);
        self.reading_structures(c, |c| {
            let with_earlier = |structure| {
                let earlier = self.structures().find(|it| has_same_cells && it.has_rows_like(structure))?;
                Some((structure, open(c, self.old.schema, self.old.sizes, earlier)))
            };
            let kept_up = Vec::from_iter(sizes.structures_of(number).filter_map(with_earlier));
            let planes = |c: &mut Circuit, numbers: &[usize], start| night.planes(c, numbers, start);
            build_timeline(c, schema, sizes, number, &planes, Some((night, &kept_up)))
        })
    }

    /// Its stored order by just these `columns`, in which so many `entries` can be searched for. Also gives the places
    /// of the columns, from the one that counts least.
    pub fn order_by(
        self,
        c: &mut Circuit,
        columns: &[Range<usize>],
        entries: usize,
    ) -> Option<(Order, Vec<usize>)> {
        (entries.next_multiple_of(64) <= self.old.sizes.table_groups[self.table_group].len).then_some(())?;
        let usable = |structure: &Structure| {
            let trefoil_schema::Order::Sorted { columns: own } = &structure.order else { return None };
            columns.iter().all(|it| own.contains(it)).then_some(())?;
            let places =
                own.iter().rev().map(|own| columns.iter().position(|it| it == own)).collect::<Option<_>>()?;
            self.reading_structures(c, |c| {
                let stored = open(c, self.old.schema, self.old.sizes, structure);
                let is_first = (&*stored as &dyn Any).downcast_ref::<Sorted>()?.firsts[own.len() - 1];
                Some((Order { way: stored.way(c)?, is_first }, places))
            })
        };
        self.structures().find_map(usable)
    }

    fn structures(self) -> impl Iterator<Item = &'a Structure> {
        self.old.sizes.structures_of(self.table_group).filter(move |_| self.structures.is_some())
    }

    /// Runs `read` while the circuit takes the old manifest's numbers for those structures.
    fn reading_structures<T>(self, c: &mut Circuit, read: impl FnOnce(&mut Circuit) -> T) -> T {
        let old = self.old.sizes;
        let numbers = (old.table_groups.len()..old.extents().count()).zip(self.structures.unwrap_or(0)..);
        let stand_ins = c.read_as(BTreeMap::from_iter(numbers));
        let result = read(c);
        c.read_as(stand_ins);
        result
    }
}

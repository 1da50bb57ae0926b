//! Whether a merge splices its new rows into the old timeline, and what it then keeps up. The README has the rules.

use std::collections::BTreeMap;

use trefoil_circuits::sort::Rows;
use trefoil_gates::{Circuit, Shape};
use trefoil_schema::{Extent, Layout, Schema, Sizes, Structure};
use trefoil_structures::{Datasets, Night, Side, open, spliced_timeline};

use crate::convert::{Run, Source};
use crate::merge::merged;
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
}

impl<'a> Base<'a> {
    /// For the table group with this `layout`, if there is one.
    pub fn new(old: Source<'a>, schema: &'a Schema, layout: &'a Layout) -> Option<Base<'a>> {
        let table_group = old.group_encoded_like(schema, layout)?;
        let extent = old.sizes.table_groups[table_group];
        let is_long = extent.rows >= LEAST_ROWS || old.sizes.structures_of(table_group).next().is_some();
        (is_long && extent.block == 1 && old.schema.table_groups[table_group].layout == *layout)
            .then_some(Base { old, table_group, first_of_key: layout.first_of_key? })
    }

    /// The splice of some `runs`, of which the first is this timeline. `None` unless the others are short enough.
    pub fn night(self, c: &mut Circuit, layout: &Layout, runs: &[Run<'_>], to: Extent) -> Option<Night> {
        let (old, others) = runs.split_first()?;
        let rows: usize = others.iter().map(|run| run.rows).sum();
        let len = rows.next_multiple_of(64);
        (rows > 0 && len <= to.len && LEAST_RATIO * rows <= old.rows).then_some(())?;

        let planes = merged(c, layout, others, Extent { rows, chunks: 1, len, block: 1 });
        let added = Stored { layout, shape: Shape::single(len), planes };
        let sides = [&old.stored, &added].map(|it| Side {
            rows: Rows { shape: it.shape, key: it.sort_key(c), payload: it.wires(0..layout.batch_planes) },
            stays: c.xor_all(&it.tags()),
        });
        let first_of_key = c.stored(self.table_group, self.first_of_key, old.stored.shape);
        Some(Night::new(c, layout, sides, first_of_key, Shape::new(to.chunks, to.len)))
    }

    /// The datasets that a `night` makes of the table group with this `number`. With `first_dataset`, it keeps structures up,
    /// and the job has the old snapshot's structures from that number on.
    pub fn datasets(
        self,
        c: &mut Circuit,
        (schema, sizes, number): (&Schema, &Sizes, usize),
        night: &Night,
        first_dataset: Option<usize>,
    ) -> Datasets {
        let old = self.old.sizes;
        let numbers = (old.table_groups.len()..old.extents().count()).zip(first_dataset.unwrap_or(0)..);
        let stand_ins = c.read_as(BTreeMap::from_iter(numbers));
        let with_earlier = |structure| {
            let earlier = old.structures_of(self.table_group).find(|it| self.leads_to(it, schema, structure))?;
            Some((structure, open(c, self.old.schema, old, earlier)))
        };
        let kept_up = sizes.structures_of(number).filter(|_| first_dataset.is_some());
        let kept_up = Vec::from_iter(kept_up.filter_map(with_earlier));
        let datasets = spliced_timeline(c, schema, sizes, number, night, &kept_up);
        c.read_as(stand_ins);
        datasets
    }

    /// Whether an `earlier` structure has the old rows that a `later` one has, in the same order.
    fn leads_to(self, earlier: &Structure, schema: &Schema, later: &Structure) -> bool {
        let layout = &schema.table_groups[later.table_group()].layout;
        earlier.has_rows_like(later) && self.old.has_partitions_of(schema, layout)
    }
}

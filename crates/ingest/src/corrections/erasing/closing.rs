//! Closing the gaps in many batches. A compaction has a step for each plane in each layer, so that is most of a rewrite's
//! plan. Small batches of one size share theirs, as the chunks of one table.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_bits::bits_for;
use trefoil_circuits::compact::ChunkCompaction;
use trefoil_circuits::sort::would_shuffle;
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Route, Shape, Wire};

use crate::convert::Source;
use crate::corrections::{closed_up, list_planes};
use crate::stored::Stored;

/// A longer table has a compaction of its own, which may shuffle.
const LONGEST_SHARED: usize = 1 << 14;
/// Besides one for each plane.
const STEPS_OF_A_SHUFFLE: usize = 2000;

/// An estimate of a rewrite's plan, in steps of about a kilobyte.
#[derive(Clone)]
pub struct RewriteSize {
    /// Of the batches so far.
    pub steps: usize,
    /// The planes and the length of each shared compaction.
    shared: BTreeSet<(usize, usize)>,
    shuffles: Shuffles,
}

impl RewriteSize {
    /// The most steps of a job with several batches. Planning so many takes about half a gigabyte.
    pub const MOST_STEPS: usize = 200_000;

    /// That of a job with no batch yet.
    pub fn new(shuffles: Shuffles) -> Self {
        Self { steps: 0, shared: BTreeSet::new(), shuffles }
    }

    /// With this batch too.
    pub fn with(&self, Source { schema, sizes }: Source<'_>) -> Self {
        let (mut size, planes) = (self.clone(), schema.table_groups.iter().map(|it| it.layout.batch_planes));
        let planes = planes.chain(schema.lists().into_iter().map(|list| list_planes(schema, &list)));
        let mut circuit = Circuit::new();
        circuit.shuffles = self.shuffles;
        for (planes, extent) in planes.zip(&sizes.table_groups).filter(|(_, extent)| extent.rows > 0) {
            let shape = Shape::new(extent.chunks, extent.len);
            let layers = bits_for(shape.rows() as u128);
            size.steps += match is_shared(shape) {
                true if !size.shared.insert((planes, shape.len)) => planes,
                false if would_shuffle(&circuit, shape, layers, planes.max(layers)) => {
                    planes + STEPS_OF_A_SHUFFLE
                }
                _ => planes * layers,
            };
        }
        size
    }
}

fn is_shared(shape: Shape) -> bool {
    shape.chunks == 1 && shape.len <= LONGEST_SHARED
}

/// For each of the `tables`, the rows that stay. Those of a sorted table come first, in their order.
pub(super) fn close_up_each(c: &mut Circuit, tables: &[(&Stored<'_>, Wire)]) -> Vec<(Shape, Vec<Wire>)> {
    let (mut closed, mut alike) = (Vec::new(), BTreeMap::<_, Vec<usize>>::new());
    for (number, &(rows, stays)) in tables.iter().enumerate() {
        let planes = if rows.layout.key.is_none() {
            word::mask(c, stays, &rows.planes)
        } else if is_shared(rows.shape) {
            alike.entry((rows.planes.len(), rows.shape.len)).or_default().push(number);
            Vec::new()
        } else {
            closed_up(c, rows, stays, rows.shape)
        };
        closed.push((rows.shape, planes));
    }
    for ((planes, len), members) in alike {
        let (one, all) = (Shape::single(len), Shape::new(members.len(), len));
        let stacking = Route::append(&vec![one; members.len()], all);
        let of_chunk = |chunk: usize| {
            Route::packed(vec![all], Route::rows_of(0, all, chunk * len..(chunk + 1) * len), one)
        };
        let ways_back = Vec::from_iter((0..members.len()).map(of_chunk));
        let stays = c.route(&stacking, &Vec::from_iter(members.iter().map(|&it| tables[it].1)));
        // With room for all rows, any number may stay.
        let compaction = ChunkCompaction::new(c, all, stays, len);
        for plane in 0..planes {
            let wire =
                c.route(&stacking, &Vec::from_iter(members.iter().map(|&it| tables[it].0.planes[plane])));
            let wire = compaction.narrow(c, wire);
            members.iter().zip(&ways_back).for_each(|(&it, way)| closed[it].1.push(c.route(way, &[wire])));
        }
    }
    closed
}

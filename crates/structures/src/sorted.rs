//! All rows, sorted by some columns: a *stored order*.
//!
//! It has no copies. The dataset has the low bits of each row's rank, and then a flag for each column and one for the
//! timeline's key. A stored move leads there.

mod upkeep;

use std::collections::BTreeMap;
use std::ops::Range;

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::equal;
use trefoil_circuits::sort::ranks;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::rows::StoredMove;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Encoding, Layout, Schema, Sizes, Structure};

use crate::moves::Move;
use crate::{Building, Night, Stored, Way, as_kind, first_of_key, shape_of};

/// A party's memory holds the tasks of a sort for about so many rows. More run in waves, each of which waits for all the
/// rounds, so those count several times. A larger network has more workers.
const ROWS_PER_WAVE: usize = 1 << 24;
const MAX_WAVES: usize = 3;

/// To sort by fewer bits is one pass of counting, which costs less than to keep the order up.
const LEAST_BITS_TO_KEEP_UP: usize = 7;

/// So many low bits of each rank are stored. They say where a row lies in a short block of the order.
pub const STORED_RANK_BITS: usize = 5;

/// A stable sort of a timeline.
pub struct Sorted {
    shape: Shape,
    /// The numbers of the planes in `columns`.
    planes: Vec<Range<usize>>,
    /// The wires of the timeline that it is by. The first column counts most.
    pub columns: Vec<Vec<Wire>>,
    /// In the timeline, set where a key begins.
    pub first_of_key: Wire,
    /// In the timeline, the low bits of each row's place in the order.
    pub low_ranks: Vec<Wire>,
    /// In the order, for each column and then for the timeline's key: set where it or an earlier one changes.
    pub firsts: Vec<Wire>,
    moves: Option<Move>,
}

impl Sorted {
    pub(crate) fn new(
        c: &mut Circuit,
        layout: &Layout,
        shape: Shape,
        structure: &Structure,
        planes: &[Range<usize>],
    ) -> Sorted {
        let own = 0..STORED_RANK_BITS + planes.len() + 1;
        let mut low_ranks = Vec::from_iter(own.map(|plane| c.stored(structure.dataset, plane, shape)));
        let firsts = low_ranks.split_off(STORED_RANK_BITS);
        let mut of_timeline = |plane| c.stored(structure.table_group(), plane, shape);
        let first_of_key = of_timeline(first_of_key(layout));
        let columns = planes.iter().map(|planes| planes.clone().map(&mut of_timeline).collect()).collect();
        let moves = Move::of(structure, shape, [shape; 2]);
        Sorted { shape, planes: planes.to_vec(), columns, first_of_key, low_ranks, firsts, moves }
    }

    /// Its datasets, from the whole `ranks`, their move, and the flags in the order, which may be clear at rank 0.
    fn datasets(
        &self,
        c: &mut Circuit,
        ranks: &[Wire],
        moves: &StoredMove,
        firsts: Vec<Wire>,
    ) -> Vec<Vec<Wire>> {
        let is_rank_zero = c.rows_below(self.shape, 1);
        let firsts = firsts.into_iter().map(|flag| c.or(flag, is_rank_zero)).collect();
        vec![[word::resize(ranks, STORED_RANK_BITS), firsts].concat(), moves.planes(c)]
    }

    fn own_move(&self) -> Move {
        self.moves.expect("a merge gives each order a move")
    }
}

impl Stored for Sorted {
    fn shape(&self) -> Shape {
        self.shape
    }

    fn plane_counts(&self) -> Vec<usize> {
        [STORED_RANK_BITS + self.firsts.len()].into_iter().chain(self.moves.map(Move::plane_count)).collect()
    }

    fn build(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Vec<Wire>> {
        let (shape, timeline, costs) = (self.shape, from.timeline(c).planes, c.costs);
        c.costs.delay_us *= (shape.rows() / ROWS_PER_WAVE).clamp(1, MAX_WAVES) as u64;
        let key = Vec::from_iter(self.planes.iter().rev().cloned().flatten().map(|plane| timeline[&plane]));
        let ranks = ranks(c, shape, &key);
        c.costs = costs;
        let moves = self.own_move().make(c, &ranks);

        // The columns and the numbers of the timeline's keys take the move, and so do not wait during the sort.
        from.wait_for(c, &ranks);
        let timeline = from.timeline(c).planes;
        let numbers =
            prefix_sum(c, shape, &[timeline[&first_of_key(from.layout)]], bits_for(shape.rows() as u128));
        let columns = self.planes.iter().cloned().flatten().map(|plane| timeline[&plane]);
        let moved = moves.forward(c, &Vec::from_iter(columns.chain(numbers.through)));
        let moved = Vec::from_iter(moved.into_iter().map(|wire| c.cut(wire)));
        let previous = Vec::from_iter(moved.iter().map(|&wire| c.shift_rows(shape, wire, 1)));
        let (mut start, mut is_first, mut firsts) = (0, Wire::ZERO, Vec::new());
        for len in self.planes.iter().map(Range::len).chain([moved.len() - key.len()]) {
            let is_same = equal(c, &moved[start..start + len], &previous[start..start + len]);
            (start, is_first) = (start + len, c.or(is_first, !is_same));
            firsts.push(is_first);
        }
        self.datasets(c, &ranks, &moves, firsts)
    }

    fn keep_up(
        &self,
        c: &mut Circuit,
        from: &mut Building<'_>,
        earlier: &dyn Stored,
        night: &Night,
    ) -> Option<Vec<Vec<Wire>>> {
        let Sorted { firsts, moves, .. } = as_kind(earlier);
        (self.columns.concat().len() >= LEAST_BITS_TO_KEEP_UP).then_some(())?;
        let earlier = upkeep::Earlier { columns: &self.planes, firsts, moves: (*moves)?.load(c)? };
        let start = from.searched.unwrap_or(from.latest);
        let ([ranks, firsts], searched) = earlier.ranks_and_firsts(c, from.layout, night, self.shape, start);
        from.searched = Some(searched);
        let moves = self.own_move().make(c, &ranks);
        let firsts = moves.forward(c, &firsts);
        Some(self.datasets(c, &ranks, &moves, firsts))
    }

    fn copy(&self, _: &mut Circuit, _: usize) -> Option<Wire> {
        None
    }

    fn way(&self, c: &mut Circuit) -> Option<Way> {
        Some(Way::Stored { moves: self.moves?.load(c)?, is_real: Wire::ONE })
    }
}

/// The columns that all the tables of a timeline have in the same planes, as they do the hospital, if a quarter or more of
/// those planes' values are unused. Each comes with the number of its values.
pub(crate) fn shared_codes(c: &mut Circuit, schema: &Schema, sizes: &Sizes) -> BTreeMap<Vec<Wire>, usize> {
    let mut codes = BTreeMap::new();
    for (number, (group, extent)) in schema.table_groups.iter().zip(&sizes.table_groups).enumerate() {
        let members = if sizes.orders_of(number).next().is_some() { &group.layout.tables[..] } else { &[] };
        for planes in members.iter().take(1).flat_map(|first| &first.columns).map(|field| &field.value) {
            let most = members.iter().try_fold(0, |most: usize, member| {
                let column = member.columns.iter().position(|field| field.value == *planes)?;
                let Encoding::Offset { min, max } = schema.tables[member.table].columns[column].encoding
                else {
                    return None;
                };
                Some(most.max(usize::from(u8::try_from(max.abs_diff(min)).ok()?) + 1))
            });
            if let Some(count) = most.filter(|count| 4 * count <= 3 << planes.len()) {
                let shape = shape_of(*extent);
                codes.insert(planes.clone().map(|plane| c.stored(number, plane, shape)).collect(), count);
            }
        }
    }
    codes
}

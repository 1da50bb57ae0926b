//! All rows, sorted by some columns: a *stored order*.
//!
//! It has no copies. The dataset has the low bits of each row's rank, and then a flag for each column and one for the
//! timeline's key. A stored move leads there.

mod upkeep;

use std::collections::BTreeMap;
use std::ops::Range;

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::sort::{Rows, sort_stably, unsort};
use trefoil_circuits::word::{self, bits_for};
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

    /// The whole ranks and the flags, from `rows` that have the columns as their key and carry the numbers of the timeline's keys.
    fn ranks_and_firsts(&self, c: &mut Circuit, rows: &Rows) -> [Vec<Wire>; 2] {
        let (shape, (mut sorted, origins)) = (rows.shape, sort_stably(c, rows));
        let columns = self.planes.iter().map(|planes| sorted.key.split_off(sorted.key.len() - planes.len()));
        let (mut is_first, mut firsts) = (c.rows_below(shape, 1), Vec::new());
        for column in columns.chain([sorted.payload]) {
            let changes = origins.changes(c, shape, &column);
            is_first = c.or(is_first, changes);
            firsts.push(is_first);
        }
        // They are public, and would otherwise be made in the job's first stage, and kept.
        let numbers = (0..bits_for(shape.rows() as u128 - 1) as u32).map(|bit| {
            let number = c.row_index_bit(shape, bit);
            c.after(number, is_first)
        });
        let numbers = Vec::from_iter(numbers);
        [unsort(c, shape, &origins, &numbers), firsts]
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
        let key = self.planes.iter().rev().cloned().flatten().map(|plane| timeline[&plane]).collect();
        let starts = timeline[&first_of_key(from.layout)];
        let payload = prefix_sum(c, shape, &[starts], bits_for(shape.rows() as u128)).through;
        let [ranks, firsts] = self.ranks_and_firsts(c, &Rows { shape, key, payload });
        c.costs = costs;
        let moves = self.moves.map(|moves| moves.make(c, &ranks).planes(c));
        [[word::resize(&ranks, STORED_RANK_BITS), firsts].concat()].into_iter().chain(moves).collect()
    }

    fn keep_up(
        &self,
        c: &mut Circuit,
        from: &mut Building<'_>,
        earlier: &dyn Stored,
        night: &Night,
    ) -> Option<Vec<Vec<Wire>>> {
        let (Sorted { firsts, moves, .. }, own) = (as_kind(earlier), self.moves?);
        (self.columns.concat().len() >= LEAST_BITS_TO_KEEP_UP).then_some(())?;
        let earlier = upkeep::Earlier { columns: &self.planes, firsts, moves: (*moves)?.load(c)? };
        let [ranks, firsts] = earlier.ranks_and_firsts(c, from.layout, night, self.shape, from.latest);
        let (moves, is_rank_zero) = (own.make(c, &ranks), c.rows_below(self.shape, 1));
        let firsts = moves.forward(c, &firsts).into_iter().map(|flag| c.or(flag, is_rank_zero)).collect();
        Some(vec![[word::resize(&ranks, STORED_RANK_BITS), firsts].concat(), moves.planes(c)])
    }

    fn copy(&self, _: &mut Circuit, _: usize) -> Option<Wire> {
        None
    }

    fn way(&self, c: &mut Circuit) -> Option<Way> {
        Some(Way::Stored { moves: self.moves?.load(c)?, marked: Wire::ONE })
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

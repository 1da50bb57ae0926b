//! Keeping a stored order up through a [`Night`], without sorting the old rows.
//!
//! The old rows keep their order among themselves. So their values take the old move, the added rows are searched for there
//! and spliced in, and each row that stays counts those before it. The result is just what a stable sort gives.

use std::ops::Range;

use trefoil_circuits::add::{add_rippled, subtract};
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::{equal, less};
use trefoil_circuits::expand::everywhere;
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::search::{Found, search};
use trefoil_circuits::sort::{Rows, sort};
use trefoil_circuits::splice::{Added, Splice, row_numbers};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::rows::{MoveLayout, StoredMove};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Field, Layout};

use crate::night::{Night, Side};

/// An order of the earlier timeline.
pub(super) struct Earlier<'a> {
    /// The planes of its columns. The first counts most.
    pub columns: &'a [Range<usize>],
    pub firsts: &'a [Wire],
    pub moves: StoredMove,
}

/// Rows in the order, old ones or added ones.
struct Ordered {
    shape: Shape,
    stays: Wire,
    columns: Vec<Vec<Wire>>,
    /// An old row's number in the earlier timeline, or an added row's place there.
    numbers: Vec<Wire>,
}

impl Ordered {
    /// From the wires of [`wires_of`].
    fn new(shape: Shape, columns: &[Range<usize>], mut wires: Vec<Wire>) -> Ordered {
        let stays = wires.pop().expect("it comes last");
        let columns = columns.iter().map(|planes| wires.split_off(wires.len() - planes.len())).collect();
        Ordered { shape, stays, columns, numbers: wires }
    }

    /// The number that the rows ascend by, with one more bit on `top`.
    fn key(&self, top: Wire) -> Vec<Wire> {
        self.numbers.iter().chain(self.columns.iter().rev().flatten()).copied().chain([top]).collect()
    }

    /// For each column, whether it or an earlier one is not zero.
    fn are_not_zero(&self, c: &mut Circuit) -> Vec<Wire> {
        (1..=self.columns.len()).map(|count| word::any(c, &self.columns[..count].concat())).collect()
    }
}

/// The `numbers`, the columns from the last to the first, and the flag of the rows that stay.
fn wires_of(side: &Side, columns: &[Range<usize>], numbers: &[Wire]) -> Vec<Wire> {
    let values = columns.iter().rev().cloned().flatten().map(|plane| side.rows.payload[plane]);
    numbers.iter().copied().chain(values).chain([side.stays]).collect()
}

impl Earlier<'_> {
    /// In the new timeline, which has the shape `to`: each row's rank, and the flags that it has in the order. The flags of
    /// rank 0 may be clear. The old rows wait until `start` is made. Also gives a wire that ends the search.
    pub fn ranks_and_firsts(
        &self,
        c: &mut Circuit,
        layout: &Layout,
        night: &Night,
        to: Shape,
        start: Wire,
    ) -> ([Vec<Wire>; 2], Wire) {
        let (long, short) = (night.old.rows.shape, night.added.rows.shape);
        let (numbers, start) = (row_numbers(c, long, night.places.len()), c.end_of(start, long));
        let wires = wires_of(&night.old, self.columns, &numbers);
        let wires = Vec::from_iter(wires.into_iter().map(|wire| c.after(wire, start)));
        let old = Ordered::new(long, self.columns, self.moves.forward(c, &wires));
        let unsorting = self.unsorting(c, &night.added);
        let added = wires_of(&night.added, self.columns, &night.places);
        let added = Ordered::new(short, self.columns, unsorting.back(c, &added));

        let searched = Rows { shape: long, key: old.key(Wire::ZERO), payload: Vec::new() };
        let found = search(c, &searched, &added.key(!added.stays), short.len);
        let both = Shape::new((long.rows() + short.len).div_ceil(to.len), to.len);
        let rows = Added { len: short.len, valid: added.stays };
        let is_added = rows.flags_at(c, &found.places, both);
        let splice = Splice::new(c, long, rows, is_added, both);

        let key = layout.key.iter().flat_map(Field::sort_planes).map(|plane| night.added.rows.payload[plane]);
        let of_keys = [Vec::from_iter(key), night.key_bounds[0].clone(), night.key_bounds[1].clone()];
        let of_keys = of_keys.map(|wires| unsorting.back(c, &wires));
        let [are_first, are_as_next] = self.ties(c, &added, &found, &of_keys);
        let (depth, zeros) = (self.firsts.len(), vec![Wire::ZERO; self.firsts.len()]);
        let of_old = [self.firsts, &zeros, &old.are_not_zero(c), &[old.stays]].concat();
        let of_added = [are_first, are_as_next, added.are_not_zero(c), vec![added.stays]].concat();
        let spliced = splice.forward(c, &of_old, &of_added, Wire::ZERO);
        let (stays, are_not_zero) = (spliced[3 * depth - 1], &spliced[2 * depth..3 * depth - 1]);

        // A row begins its group if any row has done so since the last one that stays. All zeros are in the first group.
        let follows_staying = c.shift_rows(both, stays, 1);
        let firsts = Vec::from_iter((0..depth).map(|level| {
            let is_as_before = c.shift_rows(both, spliced[depth + level], 1);
            let begins = c.and(spliced[level], !is_as_before);
            let has_begun = any_so_far(c, both, Direction::Forward, follows_staying, begins).through[0];
            c.and(has_begun, are_not_zero.get(level).copied().unwrap_or(Wire::ONE))
        }));
        let width = bits_for(to.rows() as u128 - 1);
        let counts = prefix_sum(c, both, &[stays], width).before;
        let has_value = c.and(stays, are_not_zero[depth - 2]);

        let [of_old, of_added] = splice.back(c, &[counts, firsts, vec![has_value]].concat());
        let of_old = [self.moves.back(c, &of_old), vec![night.old.stays]].concat();
        let of_added = [unsorting.forward(c, &of_added), vec![night.added.stays]].concat();
        let wires = night.forward(c, &of_old, &of_added);
        let (is_real, mut firsts) = (wires[width + depth + 1], wires[width..width + depth].to_vec());
        let first_of_key = firsts.pop().expect("the key's flag comes last");
        let firsts = [word::mask(c, is_real, &firsts), vec![c.or(first_of_key, !is_real)]].concat();

        // Padding is all zeros and ends the timeline. So it comes after the real rows of zeros, and before all other rows.
        let [real, with_value] = [stays, has_value].map(|flag| count_rows(c, both, &[flag]));
        let padding = subtract(c, &word::constant(to.rows() as u128, width), &real, width);
        let [padding, with_value] = [padding, subtract(c, &[], &with_value, width)]
            .map(|number| Vec::from_iter(number.into_iter().map(|bit| everywhere(c, to, bit))));
        let steps = word::select(c, &[(wires[width + depth], &padding), (!is_real, &with_value)]);
        let numbers = row_numbers(c, to, width);
        let counts = word::mux(c, is_real, &wires[..width], &numbers);
        ([add_rippled(c, &counts, &steps, Wire::ZERO, width), firsts], found.places[0])
    }

    /// The move from the added rows in the order to the same rows in the timeline's. Those that do not stay come last.
    fn unsorting(&self, c: &mut Circuit, added: &Side) -> StoredMove {
        let shape = added.rows.shape;
        let numbers = row_numbers(c, shape, bits_for(shape.len as u128 - 1));
        let rows = Ordered::new(shape, self.columns, wires_of(added, self.columns, &numbers));
        let sorted = sort(c, &Rows { shape, key: rows.key(!rows.stays), payload: Vec::new() });
        StoredMove::make(c, MoveLayout::in_chunks(shape), 0, &sorted.key[..numbers.len()])
    }

    /// For each flag of the order: whether an added row differs from all rows before it, and whether it equals the next old one.
    /// Each added row comes with its timeline's key, and [the old rows that have that](Night::key_bounds).
    fn ties(
        &self,
        c: &mut Circuit,
        added: &Ordered,
        found: &Found,
        of_keys: &[Vec<Wire>; 3],
    ) -> [Vec<Wire>; 2] {
        let (shape, [key, start, end]) = (added.shape, of_keys);
        let [before, after] =
            found.neighbours.each_ref().map(|it| Ordered::new(shape, self.columns, it.key.clone()));
        let is_as_previous = |c: &mut Circuit, wires: &[Wire]| {
            let previous = Vec::from_iter(wires.iter().map(|&wire| c.shift(shape, wire, 1)));
            equal(c, wires, &previous)
        };
        let of_column = |(number, own): (usize, &Vec<Wire>)| {
            [
                is_as_previous(c, own),
                equal(c, own, &before.columns[number]),
                equal(c, own, &after.columns[number]),
            ]
        };
        let mut steps = Vec::from_iter(added.columns.iter().enumerate().map(of_column));
        steps.push([is_as_previous(c, key), !less(c, &before.numbers, start), less(c, &after.numbers, end)]);

        let mut ties = [!c.rows_below(shape, 1), word::any(c, &found.places), Wire::ONE];
        let of_level = |step: [Wire; 3]| {
            ties = [0, 1, 2].map(|side| c.and(ties[side], step[side]));
            (c.and(!ties[0], !ties[1]), ties[2])
        };
        <(Vec<_>, Vec<_>)>::from_iter(steps.into_iter().map(of_level)).into()
    }
}

//! A timeline that is an earlier one with a few rows spliced in, and perhaps some taken out.

use trefoil_circuits::add::add;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::equal;
use trefoil_circuits::reduce::any_row;
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::scattering::Scattering;
use trefoil_circuits::search::{Found, search};
use trefoil_circuits::sort::{Rows, places_at_front};
use trefoil_circuits::splice::{Added, Splice, row_numbers};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Route, Shape, Wire};
use trefoil_schema::{Field, Layout};

/// Sorted rows, of the earlier timeline or of the night.
pub struct Side {
    /// Its key is the number that the timeline ascends by, and its payload has all planes from hospitals.
    pub rows: Rows,
    /// All rows from this one on are padding.
    pub len: usize,
    /// Set in its rows that are in the new timeline, and in no padding row.
    pub stays: Wire,
}

/// Where the rows of a new timeline come from.
pub struct Night {
    pub(crate) old: Side,
    /// One chunk.
    pub(crate) added: Side,
    /// For each added row, the number of old rows before it.
    pub(crate) places: Vec<Wire>,
    /// For each added row, the first old row of its key and the one after the last. Without any, both are its place.
    pub(crate) key_bounds: [Vec<Wire>; 2],
    splice: Splice,
    /// Any number of rows may go, so the others then cross chunks. It comes with their flag.
    closing: Option<(Scattering, Wire)>,
}

impl Night {
    /// Splices the `added` rows in among the `old` ones, in a table of the shape `to`. In the old rows, `first_of_key`
    /// is [that plane](Layout::first_of_key). `to` has room for both, and each side's real rows stay.
    pub fn new(
        c: &mut Circuit,
        layout: &Layout,
        [mut old, mut added]: [Side; 2],
        first_of_key: Wire,
        to: Shape,
    ) -> Night {
        let (long, short) = (old.rows.shape, added.rows.shape);
        let numbers = row_numbers(c, long, bits_for(long.rows() as u128 - 1));
        let last_of_key = !c.shift_rows(long, !first_of_key, -1);
        let payload = [(Direction::Forward, first_of_key), (Direction::Backward, last_of_key)]
            .map(|(direction, stop)| latest(c, long, direction, stop, &numbers).through);
        let searched = Rows { shape: long, key: old.rows.key.clone(), payload: payload.concat() };
        let Found { places, neighbours: [before, after] } = search(c, &searched, &added.rows.key, short.len);

        // The sort key ends in the table group's key and the flag of padding.
        let own = added.rows.key.len() - 1 - layout.key.iter().flat_map(Field::sort_planes).count();
        let [has_earlier, has_later] =
            [&before, &after].map(|it| equal(c, &it.key[own..], &added.rows.key[own..]));
        let start = word::mux(c, has_earlier, &before.payload[..numbers.len()], &places);
        let end = add(c, &after.payload[numbers.len()..], &[Wire::ONE], places.len());
        let key_bounds = [start, word::mux(c, has_later, &end, &places)];

        let rows = Added { len: short.len, valid: added.stays };
        let is_added = rows.flags_at(c, &places, to);
        // The ranks of an order are a permutation only if all real rows come first, and none is dropped.
        let (follows_padding, is_beyond) = (c.shift_rows(long, !old.stays, 1), !c.rows_below(long, old.len));
        let is_astray = c.or(follows_padding, is_beyond);
        let faults = [(long, old.stays, is_astray), (short, added.stays, before.key[before.key.len() - 1])];
        let faults = faults.map(|(shape, is_real, is_astray)| {
            let is_faulty = c.and(is_real, is_astray);
            any_row(c, shape, &[is_faulty])
        });
        let is_faulty = word::any(c, &faults);
        let splice = Splice::unless(c, is_faulty, long, rows, is_added, to);
        old.rows.payload.push(Wire::ZERO);
        added.rows.payload.push(added.stays);
        Night { old, added, places, key_bounds, splice, closing: None }
    }

    /// The same, but only the spliced rows with `stays` go on to a timeline of the shape `to`. No padding row may have it.
    pub fn closed_up(mut self, c: &mut Circuit, stays: Wire, to: Shape) -> Night {
        let (both, sides) = (self.splice.shape(), [&self.old, &self.added]);
        let counts = prefix_sum(c, both, &[stays], bits_for(both.rows() as u128 - 1)).before;
        let [old, added] = self.splice.back(c, &[&[stays], &counts[..]].concat());
        let pieces = sides
            .iter()
            .enumerate()
            .flat_map(|(source, it)| Route::rows_of(source, it.rows.shape, 0..it.len));
        let route = Route::packed(sides.map(|it| it.rows.shape).into(), pieces, both);
        let mut counts =
            Vec::from_iter(old.iter().zip(&added).map(|(&old, &added)| c.route(&route, &[old, added])));
        // The rows that stay take the same first places as in a compaction, but in another order.
        let stays = counts.remove(0);
        let compacted = places_at_front(c, both, stays);
        let places = word::mux(c, stays, &counts, &compacted);
        (self.old.stays, self.added.stays) = (old[0], added[0]);
        Night { closing: Some((Scattering::new(c, route, &places, to), stays)), ..self }
    }

    /// Whether any old row may have gone.
    pub(crate) fn takes_rows_out(&self) -> bool {
        self.closing.is_some()
    }

    /// The number of one more plane, which is set in the added rows.
    pub(crate) fn plane_of_added(&self) -> usize {
        self.old.rows.payload.len() - 1
    }

    /// In the new timeline, wires that each have a part in the `old` rows and one in the `added`. Its padding rows get what
    /// any rows have that do not stay.
    pub(crate) fn forward(&self, c: &mut Circuit, old: &[Wire], added: &[Wire]) -> Vec<Wire> {
        let Some((closing, _)) = &self.closing else { return self.splice.forward(c, old, added, Wire::ZERO) };
        let planes = Vec::from_iter(old.iter().zip(added).map(|(&old, &added)| [old, added]));
        closing.forward(c, &planes, Wire::ONE, Wire::ZERO)
    }

    /// The new timeline's planes with these `numbers`. They wait until `start` is made, and those that nothing reads cost
    /// next to nothing.
    pub fn planes(&self, c: &mut Circuit, numbers: &[usize], start: Wire) -> Vec<Wire> {
        let planes = Vec::from_iter(
            numbers.iter().map(|&it| [&self.old, &self.added].map(|side| side.rows.payload[it])),
        );
        if let Some((closing, stays)) = &self.closing {
            return closing.in_turns(c, &planes, *stays, start);
        }
        let (old, added): (Vec<_>, Vec<_>) = planes.into_iter().map(<(_, _)>::from).unzip();
        self.splice.forward(c, &old, &added, start)
    }
}

//! A timeline that is an earlier one with a few rows spliced in, and perhaps some taken out.

use trefoil_circuits::add::add;
use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::search::{Found, search};
use trefoil_circuits::sort::Rows;
use trefoil_circuits::splice::{Added, Closing, Splice, row_numbers};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Field, Layout};

/// A move between chunks takes at most so many planes at once. They wait in the store at three times their stored size.
pub(crate) const PLANES_A_TURN: usize = 48;

/// Sorted rows, of the earlier timeline or of the night.
pub struct Side {
    /// Its key is the number that the timeline ascends by, and its payload has all planes from hospitals.
    pub rows: Rows,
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
    /// With the flag of the spliced rows that stay.
    closing: Option<(Closing, Wire)>,
}

impl Night {
    /// Splices the `added` rows in among the `old` ones, in a table of the shape `to`. In the old rows, `first_of_key`
    /// is [that plane](Layout::first_of_key).
    pub fn new(c: &mut Circuit, layout: &Layout, [mut old, mut added]: [Side; 2], first_of_key: Wire, to: Shape) -> Night {
        let (long, short) = (old.rows.shape, added.rows.shape);
        let numbers = row_numbers(c, long, bits_for(long.rows() as u128 - 1));
        let last_of_key = !c.shift_rows(long, !first_of_key, -1);
        let payload = [(Direction::Forward, first_of_key), (Direction::Backward, last_of_key)]
            .map(|(direction, stop)| latest(c, long, direction, stop, &numbers).through);
        let searched = Rows { shape: long, key: old.rows.key.clone(), payload: payload.concat() };
        let Found { places, neighbours: [before, after] } = search(c, &searched, &added.rows.key, short.len);

        // The sort key ends in the table group's key and the flag of padding.
        let own = added.rows.key.len() - 1 - layout.key.iter().flat_map(Field::sort_planes).count();
        let [has_earlier, has_later] = [&before, &after].map(|it| equal(c, &it.key[own..], &added.rows.key[own..]));
        let start = word::mux(c, has_earlier, &before.payload[..numbers.len()], &places);
        let end = add(c, &after.payload[numbers.len()..], &[Wire::ONE], places.len());
        let key_bounds = [start, word::mux(c, has_later, &end, &places)];

        let rows = Added { len: short.len, valid: added.stays };
        let is_added = rows.flags_at(c, &places, to);
        let splice = Splice::new(c, long, rows, is_added, to);
        old.rows.payload.push(Wire::ZERO);
        added.rows.payload.push(added.stays);
        Night { old, added, places, key_bounds, splice, closing: None }
    }

    /// The same, but only the spliced rows with `stays` go on to a timeline of the shape `to`. No padding row may have it.
    pub fn closed_up(mut self, c: &mut Circuit, stays: Wire, to: Shape) -> Night {
        [self.old.stays, self.added.stays] = self.splice.back(c, &[stays]).map(|wires| wires[0]);
        Night { closing: Some((Closing::new(c, self.splice.shape(), stays, to), stays)), ..self }
    }

    /// Whether any old row may have gone.
    pub(crate) fn takes_rows_out(&self) -> bool {
        self.closing.is_some()
    }

    /// The number of one more plane, which is set in the added rows.
    pub(crate) fn plane_of_added(&self) -> usize {
        self.old.rows.payload.len() - 1
    }

    /// In the new timeline, wires that each have a part in the `old` rows and one in the `added`. They wait until `start` is made.
    pub(crate) fn forward(&self, c: &mut Circuit, old: &[Wire], added: &[Wire], start: Wire) -> Vec<Wire> {
        let Some((closing, stays)) = &self.closing else { return self.splice.forward(c, old, added, start) };
        let start = std::cmp::max_by_key(start, *stays, |&wire| c.depth(wire));
        let spliced = self.splice.forward(c, old, added, start);
        closing.forward(c, &spliced)
    }

    /// The new timeline's planes with these `numbers`. They wait until `start` is made, and those that nothing reads cost
    /// next to nothing.
    pub fn planes(&self, c: &mut Circuit, numbers: &[usize], mut start: Wire) -> Vec<Wire> {
        let turns = if self.takes_rows_out() { numbers.len().div_ceil(PLANES_A_TURN) } else { 1 };
        let mut planes = Vec::new();
        for turn in numbers.chunks(numbers.len().div_ceil(turns.max(1)).max(1)) {
            let [old, added] =
                [&self.old, &self.added].map(|side| Vec::from_iter(turn.iter().map(|&it| side.rows.payload[it])));
            planes.extend(self.forward(c, &old, &added, start));
            start = planes.iter().copied().max_by_key(|&wire| c.depth(wire)).unwrap_or(start);
        }
        planes
    }
}

//! Putting a few rows among many, at secret places.
//!
//! A chunk of the result can have only the added rows, the long table's rows of its own places, and as many before those
//! as rows are added. That is its *window*. One move within each window does the splice, at two bits for each bit, and no
//! stage hands the rows to another. `docs/shuffle.md` says why it shows nothing.

use trefoil_gates::rows::{MoveLayout, StoredMove};
use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use crate::add::{add, add_rippled};
use crate::compact::{compact, prefix_sum, sums_before_in_chunks};
use crate::compare::{equal, less, less_than_constant};
use crate::expand::{distribute_in_strips, everywhere};
use crate::reduce::{any_row, count_rows};
use crate::search::overlaid;
use crate::word::{self, bits_for};

/// So many neighbouring flags travel to their place together.
const FLAGS_TOGETHER: usize = 64;

/// The rows that a splice adds: the first rows of one chunk.
#[derive(Clone, Copy, Debug)]
pub struct Added {
    /// The length of that chunk.
    pub len: usize,
    /// Set in those rows.
    pub valid: Wire,
}

impl Added {
    /// The shape of their wires.
    pub fn shape(self) -> Shape {
        Shape::single(self.len)
    }

    /// In a table of the shape `to`, the flag of the added rows, if each has so many long rows before it as its `places` say.
    /// **Unless those ascend and lie in the table, no row is flagged**, which stops the [`Splice`].
    pub fn flags_at(self, c: &mut Circuit, places: &[Wire], to: Shape) -> Wire {
        let (shape, width) = (self.shape(), places.len().max(bits_for(to.rows() as u128)) + 1);
        let numbers = row_numbers(c, shape, bits_for(self.len as u128));
        let rows = add(c, places, &numbers, width);
        let next = Vec::from_iter(rows.iter().map(|&bit| c.shift(shape, bit, -1)));
        let (has_next, rises) = (c.shift(shape, self.valid, -1), less(c, &rows, &next));
        let is_inside = less_than_constant(c, &rows, to.rows() as u128);
        let faults = [(has_next, !rises), (has_next, !self.valid), (self.valid, !is_inside)];
        let faults = faults.map(|(a, b)| c.and(a, b));
        let is_faulty = word::any(c, &faults);
        let is_faulty = any_row(c, shape, &[is_faulty]);
        let is_faulty = c.spread(is_faulty, self.len);
        let valid = c.and(self.valid, !is_faulty);

        // The last row of each group of flags has them all, as the step in a running XOR.
        let together = FLAGS_TOGETHER.min(to.len);
        let (low, high) = (together.ilog2() as usize, bits_for(to.rows() as u128 - 1));
        let is_with_next = equal(c, &rows[low..high], &next[low..high]);
        let is_with_next = c.and(has_next, is_with_next);
        let (is_last, flags) = (c.and(valid, !is_with_next), word::one_hot(c, valid, &rows[..low], together));
        let running = flags.into_iter().map(|flag| c.prefix_xor(shape, flag));
        let wires = Vec::from_iter(running.chain(rows[low..high].iter().copied()));
        let groups = to.with_len(to.len / together);
        let front = Shape::new(self.len.div_ceil(groups.len).min(groups.chunks), groups.len);
        let packed = compact(c, shape, is_last, &wires, front);
        let (running, places) = packed.wires.split_at(together);
        let steps = running.iter().map(|&flag| {
            let before = c.shift_rows(front, flag, 1);
            let step = c.xor(flag, before);
            c.and(packed.valid, step)
        });
        let wires = Vec::from_iter([packed.valid].into_iter().chain(steps));
        let placed = distribute_in_strips(c, front, &wires, places, groups);
        interleaved(c, groups, &placed[1..])
    }
}

/// The way from a long table and some added rows to the table that has both.
#[derive(Clone, Debug)]
pub struct Splice {
    long: Shape,
    added: usize,
    to: Shape,
    /// It leads from each chunk of the result, between margins, to its window.
    windows: StoredMove,
}

impl Splice {
    /// The added rows take the places with `is_added`, and the long rows take the others, both in their order. Long rows that
    /// find no room are dropped, and zeros fill what is left. The chunks of `to` are a power of two long.
    ///
    /// **Unless there is a flag for each added row, the job stops** when the move is made, and shows nothing else.
    pub fn new(c: &mut Circuit, long: Shape, added: Added, is_added: Wire, to: Shape) -> Splice {
        Splice::unless(c, Wire::ZERO, long, added, is_added, to)
    }

    /// The same, but the job also stops if the one row of `is_faulty` is set.
    pub fn unless(
        c: &mut Circuit,
        is_faulty: Wire,
        long: Shape,
        added: Added,
        is_added: Wire,
        to: Shape,
    ) -> Splice {
        let (each, margin) = (to.with_len(1), to.with_len(added.len));
        let (chunks, window) = (Shape::single(to.chunks), to.with_len(to.len + 2 * added.len));
        let counts =
            Vec::from_iter(count_in_chunks(c, to, is_added).into_iter().map(|it| c.gather(each, it)));
        let counts = prefix_sum(c, chunks, &counts, bits_for(to.rows() as u128));
        let total = Vec::from_iter(counts.through.iter().map(|&bit| c.slice(bit, to.chunks - 1, 1)));
        let due = count_rows(c, added.shape(), &[added.valid]);
        let has_all = equal(c, &total, &due);
        let is_sound = c.and(has_all, !is_faulty);

        // The margin before a chunk stands for the rows of its window that earlier chunks have taken.
        let earlier = Vec::from_iter(counts.before.iter().take(bits_for(added.len as u128)).map(|&bit| {
            let own = c.scatter(bit, each);
            c.spread(own, added.len)
        }));
        let numbers = numbers_in_chunks(c, margin);
        let parts = [(less(c, &numbers, &earlier), added.len), (is_added, to.len), (Wire::ZERO, added.len)];
        let flags = c.concat(to.chunks, &parts);

        // Long rows count up from the window's start, and added ones down from its end.
        let (last, numbers) = (window.len as u128 - 1, numbers_in_chunks(c, window));
        let from = word::mux(c, flags, &word::constant(last, numbers.len()), &numbers);
        let before = sums_before_in_chunks(c, window, &[flags], numbers.len());
        let mut places = add_rippled(c, &from, &word::not(&before), Wire::ONE, numbers.len());
        // Without their low bit they are no permutation, and still the same numbers whatever the data.
        let is_sound = everywhere(c, window, is_sound);
        places[0] = c.and(places[0], is_sound);
        Splice {
            long,
            added: added.len,
            to,
            windows: StoredMove::make(c, MoveLayout::in_chunks(window), 0, &places),
        }
    }

    /// The shape of the result.
    pub fn shape(&self) -> Shape {
        self.to
    }

    /// Each of the `long` wires, with the `added` wire of the same number among its rows. They wait until `start` is made.
    pub fn forward(&self, c: &mut Circuit, long: &[Wire], added: &[Wire], start: Wire) -> Vec<Wire> {
        let route = self.route_to_windows();
        let start = c.end_of(start, route.shape());
        let windows = Vec::from_iter(long.iter().zip(added).map(|(&long, &added)| {
            let reversed = c.reverse(added);
            let window = c.route(&route, &[long, reversed]);
            c.after(window, start)
        }));
        self.windows
            .back(c, &windows)
            .into_iter()
            .map(|wire| c.slice(wire, self.added, self.to.len))
            .collect()
    }

    /// The inverse: the long wires and the added ones. Rows that are not in the result get zeros. No more rows may be added
    /// than one of its chunks has.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> [Vec<Wire>; 2] {
        let (&Splice { long, added, to, .. }, margin) = (self, self.to.with_len(self.added));
        let between_margins =
            |&wire| c.concat(to.chunks, &[(Wire::ZERO, added), (wire, to.len), (Wire::ZERO, added)]);
        let windows = Vec::from_iter(wires.iter().map(between_margins));
        let moved = self.windows.forward(c, &windows);
        let margin_of =
            |chunk| [Piece::Zeros(to.len - added), Piece::Range { source: 0, chunk, start: 0, len: added }];
        let margins = Route::packed(vec![margin], (1..to.chunks).flat_map(margin_of), long);
        let split = |wire: Wire| {
            let [before, own, reversed] = [(0, added), (added, to.len), (added + to.len, added)]
                .map(|(start, len)| c.slice(wire, start, len));
            let (own, of_next) = (c.rechunk(to, own, long), c.route(&margins, &[before]));
            let all = c.gather(margin, reversed);
            let reversed = overlaid(c, all, to.chunks, added);
            (c.xor(own, of_next), c.reverse(reversed))
        };
        <(Vec<_>, Vec<_>)>::from_iter(moved.into_iter().map(split)).into()
    }

    fn route_to_windows(&self) -> Route {
        let Splice { long, added, to, .. } = *self;
        let window = |chunk: usize| {
            let (start, end) = ((chunk * to.len).saturating_sub(added), (chunk + 1) * to.len);
            let rows = start.min(long.rows())..end.min(long.rows());
            let [before, after] =
                [to.len + added - (end - start), end - start - rows.len()].map(Piece::Zeros);
            let own = Piece::Range { source: 1, chunk: 0, start: 0, len: added };
            [before].into_iter().chain(Route::rows_of(0, long, rows)).chain([after, own]).collect()
        };
        Route::new(vec![long, Shape::single(added)], (0..to.chunks).map(window).collect())
    }
}

/// Public: so many low bits of each row's number.
pub fn row_numbers(c: &mut Circuit, shape: Shape, width: usize) -> Vec<Wire> {
    (0..width).map(|bit| c.row_index_bit(shape, bit as u32)).collect()
}

/// Public: each row's place in its chunk.
fn numbers_in_chunks(c: &mut Circuit, shape: Shape) -> Vec<Wire> {
    let whole = shape.with_len(shape.len.next_power_of_two());
    let numbers = row_numbers(c, whole, bits_for(shape.len as u128 - 1));
    numbers.into_iter().map(|bit| c.slice(bit, 0, shape.len)).collect()
}

/// For each chunk, the number of its rows with `flag`.
fn count_in_chunks(c: &mut Circuit, shape: Shape, flag: Wire) -> Vec<Wire> {
    (0..shape.len.ilog2()).fold(vec![flag], |counts, level| {
        let (low, high): (Vec<_>, Vec<_>) =
            counts.iter().map(|&bit| c.unzip(bit, shape.len >> (level + 1))).unzip();
        add_rippled(c, &low, &high, Wire::ZERO, counts.len() + 1)
    })
}

/// One wire that has the first row of all the `wires`, then their second, and so on. They are a power of two.
fn interleaved(c: &mut Circuit, shape: Shape, wires: &[Wire]) -> Wire {
    if let [only] = wires {
        return *only;
    }
    let [even, odd] = [0, 1].map(|first| {
        let half = Vec::from_iter(wires[first..].iter().copied().step_by(2));
        interleaved(c, shape, &half)
    });
    c.zip(shape.with_len(shape.len * wires.len() / 2), even, odd, 1)
}

#[cfg(test)]
mod tests;

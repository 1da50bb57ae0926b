//! Scans along the rows of a table, across chunks, and their segmented forms.
//!
//! A scan is a tree inside each chunk, one small task that carries between chunks, and the tree
//! again on the way down. Where a level has many rows it is work-efficient (Brent and Kung, 1982):
//! two combinations a row, in two rounds. Where it has few it is shallow (Sklansky, 1960).

use trefoil_gates::{Circuit, Cost, CostModel, Mark, Shape, Wire};

use crate::add::add_rippled;
use crate::reduce::Combine;
use crate::tradeoff::SHORTEST_SUM;
use crate::word::{self, resize};

/// Fewer scans than this keep their own wires, so that they can share gates, and drop those that nobody reads.
const LEAST_LANES: usize = 12;
/// A wire of several lanes is no longer than that of a whole chunk.
const MAX_LANES_LEN: usize = 1 << 20;

/// Which way a scan runs. "Earlier" and "before" are meant in this direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    /// From the first row to the last.
    Forward,
    /// From the last row to the first.
    Backward,
}

impl Direction {
    /// The other direction.
    pub fn opposite(self) -> Direction {
        self.ordered(Direction::Backward, Direction::Forward).0
    }

    /// The shift that moves each row to the place of the next.
    pub fn step(self) -> isize {
        self.ordered(1, -1).0
    }

    /// Turns table order into scan order, and back.
    pub fn ordered<T>(self, low: T, high: T) -> (T, T) {
        if self == Direction::Forward { (low, high) } else { (high, low) }
    }
}

/// Both results of a scan. The one that is not used costs nothing.
#[derive(Clone, Debug)]
pub struct Scanned {
    /// The combination of all earlier rows.
    pub before: Vec<Wire>,
    /// The same, with the row itself.
    pub through: Vec<Wire>,
}

impl Scanned {
    fn without_first(self) -> Scanned {
        Scanned { before: self.before[1..].to_vec(), through: self.through[1..].to_vec() }
    }
}

/// Scans `element` with `combine(earlier, later)`, for which an element of zeros must be neutral.
pub fn scan(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    element: &[Wire],
    combine: Combine<'_>,
) -> Scanned {
    scan_tree(c, shape, element, &Tree::new(c.costs, direction, element, combine, None))
}

/// As [`scan`], for an operation that can `fold` any number of elements with one gate for each bit.
fn scan_wide(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    element: &[Wire],
    fold: Fold<'_>,
) -> Scanned {
    let combine = |c: &mut Circuit, earlier: &[Wire], later: &[Wire]| fold(c, &[earlier, later]);
    scan_tree(c, shape, element, &Tree::new(c.costs, direction, element, &combine, Some(fold)))
}

fn scan_tree(c: &mut Circuit, shape: Shape, element: &[Wire], tree: &Tree<'_>) -> Scanned {
    let Tree { direction, combine, .. } = *tree;
    let mut last = Vec::new();
    let before = tree.sweep(c, shape, element, &mut |c, totals| {
        if shape.chunks == 1 {
            last = totals.to_vec();
            return vec![Wire::ZERO; totals.len()];
        }
        let across = across_chunks(c, shape.chunks, direction, totals, combine);
        last = across.through;
        across.before
    });
    let shifted = |(&before, last): (&Wire, Wire)| {
        let rest = c.slice(before, usize::from(direction == Direction::Forward), shape.len - 1);
        let (low, high) = direction.ordered((rest, shape.len - 1), (last, 1));
        c.concat(shape.chunks, &[low, high])
    };
    Scanned { through: before.iter().zip(last).map(shifted).collect(), before }
}

/// Scans each chunk's `totals` in one task.
fn across_chunks(
    c: &mut Circuit,
    chunks: usize,
    direction: Direction,
    totals: &[Wire],
    combine: Combine<'_>,
) -> Scanned {
    let each = Shape::new(chunks, 1);
    let gathered: Vec<Wire> = totals.iter().map(|&total| c.gather(each, total)).collect();
    let Scanned { before, through } = scan(c, Shape::single(chunks), direction, &gathered, combine);
    let mut scatter = |wires: Vec<Wire>| wires.into_iter().map(|wire| c.scatter(wire, each)).collect();
    Scanned { before: scatter(before), through: scatter(through) }
}

/// What comes before each row, for many equally wide `elements` that each have their own scan. They wait for their rounds
/// together, so their tree is leaner than each would choose alone.
pub fn before_of_each(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    elements: &[Vec<Wire>],
    combine: Combine<'_>,
) -> Vec<Vec<Wire>> {
    before_in_lanes(c, shape, direction, elements, &|c, pair| combine(c, pair[0], pair[1]), false)
}

/// Several elements share their wires, as *lanes*, which keeps the circuit small. Unless `is_wide`, `fold` takes only pairs.
fn before_in_lanes(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    elements: &[Vec<Wire>],
    fold: Fold<'_>,
    is_wide: bool,
) -> Vec<Vec<Wire>> {
    let may_share = shape.len.is_power_of_two() && elements.len() >= LEAST_LANES;
    let most = if may_share { (MAX_LANES_LEN / shape.len).max(1) } else { 1 };
    // Lanes that stay empty take gates too.
    let fits =
        |lanes: &usize| elements.len().next_multiple_of(*lanes) - elements.len() <= elements.len() / 32;
    let lanes = (1..=most.min(elements.len())).rfind(fits).expect("one lane wastes nothing");
    let (width, long) = (elements[0].len(), shape.with_len(shape.len * lanes));
    let mut packed = Vec::new();
    for group in elements.chunks(lanes) {
        let lane =
            |at: usize, bit: usize| (group.get(at).map_or(Wire::ZERO, |element| element[bit]), shape.len);
        packed.extend(
            (0..width).map(|bit| c.concat(shape.chunks, &Vec::from_iter((0..lanes).map(|at| lane(at, bit))))),
        );
    }
    let fold_all = |c: &mut Circuit, all: &[&[Wire]]| {
        let group = |start: usize| Vec::from_iter(all.iter().map(|element| &element[start..][..width]));
        (0..all[0].len()).step_by(width).flat_map(|start| fold(c, &group(start))).collect()
    };
    let combine = |c: &mut Circuit, earlier: &[Wire], later: &[Wire]| fold_all(c, &[earlier, later]);
    let tree =
        Tree { lanes, ..Tree::new(c.costs, direction, &packed, &combine, is_wide.then_some(&fold_all)) };
    let before = tree.sweep(c, long, &packed, &mut |c, totals| tree.before_chunks(c, shape.chunks, totals));
    let element = |at: usize| {
        before[at / lanes * width..][..width]
            .iter()
            .map(|&wire| c.slice(wire, at % lanes * shape.len, shape.len))
            .collect()
    };
    (0..elements.len()).map(element).collect()
}

/// Gives, for the totals of the chunks, what comes before each chunk.
type CarryIn<'a> = &'a mut dyn FnMut(&mut Circuit, &[Wire]) -> Vec<Wire>;

/// Combines elements, given from earliest to latest.
type Fold<'a> = &'a dyn Fn(&mut Circuit, &[&[Wire]]) -> Vec<Wire>;

struct Tree<'a> {
    costs: CostModel,
    direction: Direction,
    combine: Combine<'a>,
    fold: Option<Fold<'a>>,
    /// The gates in one combination.
    gates: u64,
    /// Each chunk of a wire holds so many equally long sequences, end to end. If several, their length is a power of two.
    lanes: usize,
}

impl<'a> Tree<'a> {
    fn new(
        costs: CostModel,
        direction: Direction,
        element: &[Wire],
        combine: Combine<'a>,
        fold: Option<Fold<'a>>,
    ) -> Tree<'a> {
        Tree { costs, direction, combine, fold, gates: cost_of(element, combine).gates, lanes: 1 }
    }

    /// Whether it is worth a round on the way down to make the shallow part of the tree `times` shorter.
    fn is_worth_a_level(&self, shape: Shape, times: usize) -> bool {
        let saved = shape.rows() - shape.rows() / times;
        self.gates * saved as u64 * u64::from((shape.len / self.lanes / times).max(1).ilog2()) / 2
            >= self.costs.gates_per_round()
    }

    /// Whether a node of four rows should take one round on the way down, for two more products a bit and two gates.
    fn is_worth_flattening(&self, quarter: Shape) -> bool {
        self.gates * quarter.rows() as u64 <= 2 * self.costs.gates_per_round()
    }

    /// The combination of all that comes before each row.
    fn sweep(&self, c: &mut Circuit, shape: Shape, element: &[Wire], carry_in: CarryIn<'_>) -> Vec<Wire> {
        if shape.len == self.lanes {
            return carry_in(c, element);
        }
        let half = shape.with_len(shape.len.div_ceil(2));
        if let Some(fold) = self.fold
            && shape.len.is_multiple_of(4 * self.lanes)
            && (shape.len / 4 >= SHORTEST_SUM || self.is_worth_flattening(shape))
            && self.is_worth_a_level(shape, 4)
        {
            return self.sweep_by_fours(c, shape, element, fold, carry_in);
        }
        if !self.is_worth_a_level(shape, 2) {
            return self.sweep_shallow(c, shape, element, carry_in);
        }
        let padded = pad(c, shape, element, 2 * half.len);
        let (earlier, later) = self.split(c, &padded, 1);
        let both = (self.combine)(c, &earlier, &later);
        let before_earlier = self.sweep(c, half, &both, carry_in);
        let before_later = (self.combine)(c, &before_earlier, &earlier);
        let before = self.weave(c, half, &before_earlier, &before_later, 1);
        before.into_iter().map(|wire| c.slice(wire, 0, shape.len)).collect()
    }

    /// Two levels of [`Tree::sweep`] at once, which send 4 bits for every 4 rows and not 6.
    fn sweep_by_fours(
        &self,
        c: &mut Circuit,
        shape: Shape,
        element: &[Wire],
        fold: Fold<'_>,
        carry_in: CarryIn<'_>,
    ) -> Vec<Wire> {
        let (half, quarter) = (shape.with_len(shape.len / 2), shape.with_len(shape.len / 4));
        let (odd_ones, even_ones) = self.split(c, element, 1);
        let ((first, third), (second, fourth)) = (self.split(c, &odd_ones, 1), self.split(c, &even_ones, 1));
        let all = fold(c, &[&first, &second, &third, &fourth]);
        let before_first = self.sweep(c, quarter, &all, carry_in);
        let before_second = fold(c, &[&before_first, &first]);
        // This saves a round for one more product a bit, which is half a gate.
        let before_third = match self.is_worth_flattening(quarter.with_len(quarter.len / 2)) {
            true => fold(c, &[&before_first, &first, &second]),
            false => fold(c, &[&before_second, &second]),
        };
        let before_fourth = match self.is_worth_flattening(quarter) {
            true => fold(c, &[&before_first, &first, &second, &third]),
            false => fold(c, &[&before_third, &third]),
        };
        let odd_ones = self.weave(c, quarter, &before_first, &before_third, 1);
        let even_ones = self.weave(c, quarter, &before_second, &before_fourth, 1);
        self.weave(c, half, &odd_ones, &even_ones, 1)
    }

    /// As [`Tree::sweep`], with one round for each level and one for the carry.
    fn sweep_shallow(
        &self,
        c: &mut Circuit,
        shape: Shape,
        element: &[Wire],
        carry_in: CarryIn<'_>,
    ) -> Vec<Wire> {
        let len = (shape.len / self.lanes).next_power_of_two() * self.lanes;
        let spread = |c: &mut Circuit, wires: &[Wire], times| {
            wires.iter().map(|&w| c.spread(w, times)).collect::<Vec<_>>()
        };
        // For each block, its total; and for each row, what comes before it in its block.
        let mut totals = pad(c, shape, element, len);
        let mut before = vec![Wire::ZERO; element.len()];
        for block in (0..(len / self.lanes).ilog2()).map(|level| 1 << level) {
            let (earlier_total, later_total) = self.split(c, &totals, 1);
            let (earlier, later) = self.split(c, &before, block);
            let lead = spread(c, &earlier_total, block);
            let later = if block == 1 { lead } else { (self.combine)(c, &lead, &later) };
            before = self.weave(c, shape.with_len(len / 2), &earlier, &later, block);
            totals = (self.combine)(c, &earlier_total, &later_total);
        }
        let before: Vec<Wire> = before.into_iter().map(|wire| c.slice(wire, 0, shape.len)).collect();
        let carried = carry_in(c, &totals);
        if carried.iter().all(|&wire| wire == Wire::ZERO) {
            return before;
        }
        let carried = spread(c, &carried, shape.len / self.lanes);
        (self.combine)(c, &carried, &before)
    }

    /// For each chunk and lane, the combination of the `totals` of the chunks before it (Hillis and Steele, 1986).
    fn before_chunks(&self, c: &mut Circuit, chunks: usize, totals: &[Wire]) -> Vec<Wire> {
        let (each, all) = (Shape::new(chunks, self.lanes), Shape::single(chunks * self.lanes));
        let moved = |c: &mut Circuit, wires: &[Wire], by: isize| {
            Vec::from_iter(
                wires
                    .iter()
                    .map(|&wire| c.shift(all, wire, self.direction.step() * by * self.lanes as isize)),
            )
        };
        let gathered = Vec::from_iter(totals.iter().map(|&total| c.gather(each, total)));
        let mut before = moved(c, &gathered, 1);
        for level in 0..word::bits_for(chunks.saturating_sub(2) as u128) {
            let earlier = moved(c, &before, 1 << level);
            before = (self.combine)(c, &earlier, &before);
        }
        before.into_iter().map(|wire| c.scatter(wire, each)).collect()
    }

    /// The earlier and the later block of each pair.
    fn split(&self, c: &mut Circuit, wires: &[Wire], block: usize) -> (Vec<Wire>, Vec<Wire>) {
        let (even, odd) = wires.iter().map(|&wire| c.unzip(wire, block)).unzip();
        self.direction.ordered(even, odd)
    }

    /// The inverse of [`Tree::split`].
    fn weave(
        &self,
        c: &mut Circuit,
        half: Shape,
        earlier: &[Wire],
        later: &[Wire],
        block: usize,
    ) -> Vec<Wire> {
        let (even, odd) = self.direction.ordered(earlier, later);
        even.iter().zip(odd).map(|(&even, &odd)| c.zip(half, even, odd, block)).collect()
    }
}

/// What one combination of elements like `element` costs, found on a circuit of its own.
fn cost_of(element: &[Wire], combine: Combine<'_>) -> Cost {
    let mut c = Circuit::new();
    let mut operand =
        |dataset| (0..element.len()).map(|plane| c.stored(dataset, plane, Shape::single(1))).collect();
    let (earlier, later): (Vec<Wire>, Vec<Wire>) = (operand(0), operand(1));
    let both = combine(&mut c, &earlier, &later);
    c.cost_since(Mark::default(), &both)
}

fn pad(c: &mut Circuit, shape: Shape, wires: &[Wire], len: usize) -> Vec<Wire> {
    wires
        .iter()
        .map(|&wire| c.concat(shape.chunks, &[(wire, shape.len), (Wire::ZERO, len - shape.len)]))
        .collect()
}

/// The `values` of the nearest row in which `stop` is set. Where there is none, they are zero or
/// those of the first row. Two gates a row for each value, or 1.4 in long chunks,
/// and about one for `stop`.
pub fn latest(c: &mut Circuit, shape: Shape, direction: Direction, stop: Wire, values: &[Wire]) -> Scanned {
    scan_wide(c, shape, direction, &[&[stop], values].concat(), &latest_of).without_first()
}

/// What [`latest`] brings to each row from before it, for many pairs of a stop and a value.
pub fn latest_of_each(c: &mut Circuit, shape: Shape, direction: Direction, pairs: &[Vec<Wire>]) -> Vec<Wire> {
    before_in_lanes(c, shape, direction, pairs, &latest_of, true).into_iter().map(|pair| pair[1]).collect()
}

/// The last of the elements whose first wire is set, or else the first of them.
pub fn latest_of(c: &mut Circuit, elements: &[&[Wire]]) -> Vec<Wire> {
    // Each element's difference from the one before counts if it, or any after it, stops.
    let stops = stops_from(c, elements);
    let value = |place: usize| {
        let steps =
            (1..elements.len()).map(|i| (stops[i], c.xor(elements[i][place], elements[i - 1][place])));
        let steps: Vec<_> = steps.collect();
        let change = c.dot(&steps);
        c.xor(elements[0][place], change)
    };
    [stops[0]].into_iter().chain((1..elements[0].len()).map(value)).collect()
}

/// [`latest`], in the rows where `stop` is clear. Of two such neighbours, one has what came before
/// the pair and the other what leaves it, so the longest level of the way down takes no gate.
pub fn latest_elsewhere(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    stop: Wire,
    values: &[Wire],
) -> Vec<Wire> {
    if !shape.len.is_multiple_of(2) {
        return latest(c, shape, direction, stop, values).before;
    }
    let half = shape.with_len(shape.len / 2);
    let (even, odd): (Vec<_>, Vec<_>) = [stop].iter().chain(values).map(|&wire| c.unzip(wire, 1)).unzip();
    let (earlier, later) = direction.ordered(even, odd);
    let (stop, values) = (c.or(earlier[0], later[0]), word::mux(c, later[0], &later[1..], &earlier[1..]));
    let Scanned { before, through } = latest(c, half, direction, stop, &values);
    let (even, odd) = direction.ordered(before, through);
    even.into_iter().zip(odd).map(|(even, odd)| c.zip(half, even, odd, 1)).collect()
}

/// The XOR of `values` over the rows of the segment so far. A segment begins where `boundary` is set.
///
/// This broadcasts a value that is zero in all other rows, as cheaply as [`latest`]. All such scans
/// with one `boundary` share its gates.
pub fn xor_so_far(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    boundary: Wire,
    values: &[Wire],
) -> Scanned {
    let element = [&[boundary], values].concat();
    let Scanned { before, through } = scan_wide(c, shape, direction, &element, &xor_of).without_first();
    Scanned { before: word::mask(c, !boundary, &before), through }
}

/// [`before_of_each`] for elements that are a boundary and some values, as in [`xor_so_far`].
pub fn xor_before_of_each(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    elements: &[Vec<Wire>],
) -> Vec<Vec<Wire>> {
    before_in_lanes(c, shape, direction, elements, &xor_of, true)
}

/// The XOR of the elements from the last one on whose first wire is set.
fn xor_of(c: &mut Circuit, elements: &[&[Wire]]) -> Vec<Wire> {
    let stops = stops_from(c, elements);
    let reaches_end = |i: usize| !word::bit(&stops, i + 1);
    let terms =
        |place| elements.iter().enumerate().map(|(i, e)| (reaches_end(i), e[place])).collect::<Vec<_>>();
    [stops[0]].into_iter().chain((1..elements[0].len()).map(|place| c.dot(&terms(place)))).collect()
}

/// For each element, whether the first wire of it or of any later one is set. Of four, in two rounds.
fn stops_from(c: &mut Circuit, elements: &[&[Wire]]) -> Vec<Wire> {
    if let [only] = elements {
        return vec![only[0]];
    }
    let (earlier, later) = elements.split_at(elements.len() / 2);
    let (earlier, later) = (stops_from(c, earlier), stops_from(c, later));
    earlier.into_iter().map(|stop| c.or(stop, later[0])).chain(later.iter().copied()).collect()
}

/// Whether `flag` is set in any row of the segment so far. Four gates a row.
pub fn any_so_far(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    boundary: Wire,
    flag: Wire,
) -> Scanned {
    let stop = c.or(boundary, flag);
    let Scanned { before, through } = latest(c, shape, direction, stop, &[flag]);
    Scanned { before: word::mask(c, !boundary, &before), through }
}

/// The sum of `value` over the rows of the segment so far, modulo `2^width`.
pub fn sum_so_far(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    boundary: Wire,
    value: &[Wire],
    width: usize,
) -> Scanned {
    let add =
        |c: &mut Circuit, earlier: &[Wire], later: &[Wire]| add_rippled(c, earlier, later, Wire::ZERO, width);
    segmented(c, shape, direction, boundary, &resize(value, width), &add)
}

/// A [`scan`] that starts afresh in each row where `boundary` is set. There, `before` is zero.
pub fn segmented(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    boundary: Wire,
    element: &[Wire],
    combine: Combine<'_>,
) -> Scanned {
    let scanned = scan(c, shape, direction, &[&[boundary], element].concat(), &|c, earlier, later| {
        let kept = word::mask(c, !later[0], &earlier[1..]);
        [vec![c.or(earlier[0], later[0])], combine(c, &kept, &later[1..])].concat()
    });
    let Scanned { before, through } = scanned.without_first();
    Scanned { before: word::mask(c, !boundary, &before), through }
}

//! Folding all the rows of a table into one, for many groups side by side.
//!
//! Each function takes one number for each group, and returns one table with a row for each group.
//! While planes are long, each is halved on its own and stays in the cache. Once they are short, the
//! groups are packed into one plane, so that the circuit stays small.

use trefoil_gates::{Circuit, Shape, Wire};

use crate::add::add;
use crate::word::{bit, bits_for, resize};

/// The length at which the groups' planes are packed together.
pub(crate) const PACKED_LEN: usize = 1 << 15;
/// Long planes pair rows that are this far apart, so that a step can be taken on one stretch of a plane at a time.
const PAIRED_BLOCK: usize = 512;

/// Combines two elements. It must be associative, and for [`reduce_rows`] commutative too.
pub type Combine<'a> = &'a dyn Fn(&mut Circuit, &[Wire], &[Wire]) -> Vec<Wire>;

/// The sum over all rows of each group's number, in as many bits as it can need.
///
/// Takes a gate for each input bit, and `log2(rows)` rounds and one addition.
pub fn sum_rows(c: &mut Circuit, shape: Shape, groups: &[Vec<Wire>]) -> Vec<Wire> {
    let [a, b] = sum_rows_unresolved(c, shape, groups);
    add(c, &a, &b, a.len())
}

/// As [`sum_rows`], for groups that already lie end to end in each chunk of `number`. Their length is a power of two.
pub fn sum_lanes(c: &mut Circuit, shape: Shape, lanes: usize, number: &[Wire]) -> Vec<Wire> {
    assert!(shape.len.is_power_of_two());
    if number.is_empty() {
        return Vec::new();
    }
    let halves = Counter::new(shape, lanes, number.to_vec()).finish(c, sum_width(number.len(), shape.rows()));
    let [a, b] = sum_across_chunks(c, shape.with_len(lanes), halves);
    add(c, &a, &b, a.len())
}

/// Two numbers that add up to [`sum_rows`], and are as wide.
pub(crate) fn sum_rows_unresolved(c: &mut Circuit, shape: Shape, groups: &[Vec<Wire>]) -> [Vec<Wire>; 2] {
    let widest = groups.iter().map(Vec::len).max().unwrap_or(0);
    if widest == 0 || shape.rows() == 0 {
        return [Vec::new(), Vec::new()];
    }
    let width = sum_width(widest, shape.rows());
    let halves = sum_in_chunks(c, shape, groups, width);
    sum_across_chunks(c, shape.with_len(groups.len()), halves)
}

/// The bits that hold a sum of `rows` numbers of `width` bits.
pub(crate) fn sum_width(width: usize, rows: usize) -> usize {
    if width == 1 { bits_for(rows as u128) } else { width + bits_for(rows as u128 - 1) }
}

/// Two numbers, with a row for each group in every chunk, that add up to its sum in that chunk.
pub(crate) fn sum_in_chunks(
    c: &mut Circuit,
    shape: Shape,
    groups: &[Vec<Wire>],
    width: usize,
) -> [Vec<Wire>; 2] {
    let widest = groups.iter().map(Vec::len).max().unwrap_or(0);
    let counter = |group: &Vec<Wire>| Counter::new(shape, 1, resize(group, widest));
    let mut counters: Vec<Counter> = groups.iter().map(counter).collect();
    for counter in &mut counters {
        while counter.shape.len > PACKED_LEN {
            counter.halve(c);
        }
    }
    Counter::packed(c, &counters).finish(c, width)
}

/// Two numbers in one chunk that add up to the sum of both `halves` over all chunks of `lanes`.
pub(crate) fn sum_across_chunks(c: &mut Circuit, lanes: Shape, halves: [Vec<Wire>; 2]) -> [Vec<Wire>; 2] {
    if lanes.chunks == 1 {
        return halves;
    }
    let width = halves[0].len();
    let numbers = if halves[1].iter().all(|&bit| bit == Wire::ZERO) { &halves[..1] } else { &halves[..] };
    let (shape, planes) = gather_lanes(c, lanes, numbers);
    Counter::new(shape, lanes.len, planes).finish(c, width)
}

/// Two numbers in each chunk that add up to the ones in all `levels`. The first has the given shape,
/// and each is half as long as the one before, so it may be ready a round later at no cost.
pub(crate) fn count_by_levels(
    c: &mut Circuit,
    shape: Shape,
    levels: &[Wire],
    width: usize,
) -> [Vec<Wire>; 2] {
    let mut counter = Counter::new(shape, 1, vec![bit(levels, 0)]);
    for &level in levels.iter().skip(1) {
        counter.halve(c);
        counter.planes[0] = level;
    }
    counter.finish(c, width)
}

/// What is linear in one step of counting a plane: each chunk's lowest bit of the count, and `x`, `a`
/// and `b`, half as long, such that the carries are `x XOR a AND b`.
pub(crate) fn adder_chain(c: &mut Circuit, shape: Shape, plane: Wire) -> [Wire; 4] {
    let (half, (x, y)) = (shape.with_len(shape.len.div_ceil(2)), halves(c, shape, 1, plane));
    let differ = c.xor(x, y);
    let sums = c.prefix_xor(half, differ);
    [c.slice(sums, half.len - 1, 1), x, differ, c.xor(sums, y)]
}

/// The number of rows in which each flag is set.
pub fn count_rows(c: &mut Circuit, shape: Shape, flags: &[Wire]) -> Vec<Wire> {
    sum_rows(c, shape, &flags.iter().map(|&flag| vec![flag]).collect::<Vec<_>>())
}

/// Whether each flag is set in any row.
pub fn any_row(c: &mut Circuit, shape: Shape, flags: &[Wire]) -> Wire {
    let groups: Vec<_> = flags.iter().map(|&flag| vec![flag]).collect();
    bit(&reduce_rows(c, shape, &groups, &|c, a, b| vec![c.or(a[0], b[0])]), 0)
}

/// Folds each group's elements, which are all equally wide. An element of zeros must be neutral.
pub fn reduce_rows(c: &mut Circuit, shape: Shape, groups: &[Vec<Wire>], combine: Combine<'_>) -> Vec<Wire> {
    let width = groups.first().map_or(0, Vec::len);
    if width == 0 || shape.rows() == 0 {
        return vec![Wire::ZERO; width];
    }
    let fold_to = |c: &mut Circuit, shape: Shape, lanes, mut planes: Vec<Wire>, most: usize| {
        let mut shape = shape;
        while shape.len > most {
            let (low, high): (Vec<_>, Vec<_>) =
                planes.iter().map(|&plane| halves(c, shape, lanes, plane)).unzip();
            (planes, shape) = (combine(c, &low, &high), shape.with_len(shape.len.div_ceil(2)));
        }
        (shape, planes)
    };
    let short: Vec<_> = groups.iter().map(|group| fold_to(c, shape, 1, group.clone(), PACKED_LEN)).collect();
    let (packed_shape, packed) = pack(c, short[0].0, short.iter().map(|group| &group.1[..]));
    let (_, totals) = fold_to(c, packed_shape, groups.len(), packed, 1);
    if shape.chunks == 1 {
        return totals;
    }
    let (gathered_shape, gathered) = gather_lanes(c, shape.with_len(groups.len()), &[totals]);
    fold_to(c, gathered_shape, groups.len(), gathered, 1).1
}

/// Sums in progress. A plane holds `lanes` runs of `shape.len` bits, one run for each sum.
struct Counter {
    shape: Shape,
    lanes: usize,
    /// For each weight, one bit in each lane.
    running: Vec<Wire>,
    /// For each weight, the bits that are still to be added.
    planes: Vec<Wire>,
}

impl Counter {
    fn new(shape: Shape, lanes: usize, planes: Vec<Wire>) -> Counter {
        Counter { shape, lanes, running: vec![Wire::ZERO; planes.len()], planes }
    }

    fn packed(c: &mut Circuit, counters: &[Counter]) -> Counter {
        let shape = counters[0].shape;
        let (_, running) = pack(c, shape.with_len(1), counters.iter().map(|counter| &counter.running[..]));
        let (shape, planes) = pack(c, shape, counters.iter().map(|counter| &counter.planes[..]));
        Counter { shape, lanes: counters.len(), running, planes }
    }

    /// Runs a chain of full adders along each lane. Their sums are a prefix XOR, which is free, so
    /// all their carries take one round. Those are half as many, and weigh twice as much.
    fn halve(&mut self, c: &mut Circuit) {
        let len = self.shape.len.div_ceil(2);
        let (half, totals) = (self.shape.with_len(len * self.lanes), self.shape.with_len(self.lanes));
        let mut carries = vec![Wire::ZERO];
        for (running, &plane) in self.running.iter_mut().zip(&self.planes) {
            if plane == Wire::ZERO {
                carries.push(Wire::ZERO);
                continue;
            }
            let (x, y) = halves(c, self.shape, self.lanes, plane);
            let differ = c.xor(x, y);
            let sums = c.prefix_xor(half, differ);
            let total = if self.lanes == 1 { c.slice(sums, len - 1, 1) } else { c.parity(differ, len) };
            // The prefix XOR runs on through all lanes; take out what earlier lanes put in.
            let through = c.prefix_xor(totals, total);
            let start = c.xor_all(&[through, total, *running]);
            let start = c.spread(start, len);
            let unlike_x = c.xor_all(&[sums, start, y]);
            let flip = c.and(differ, unlike_x);
            carries.push(c.xor(x, flip));
            *running = c.xor(*running, total);
        }
        self.running.push(Wire::ZERO);
        (self.planes, self.shape.len) = (carries, len);
    }

    /// Two numbers with a row for each lane, which add up to its sum.
    fn finish(mut self, c: &mut Circuit, width: usize) -> [Vec<Wire>; 2] {
        while self.shape.len > 1 {
            self.halve(c);
        }
        [resize(&self.running, width), resize(&self.planes, width)]
    }
}

/// Deals each lane's rows into two halves. A lone lane may have an odd length, and gets a zero.
fn halves(c: &mut Circuit, shape: Shape, lanes: usize, plane: Wire) -> (Wire, Wire) {
    let len = shape.len.div_ceil(2);
    if shape.len.is_multiple_of(2 * PAIRED_BLOCK) {
        return c.unzip(plane, PAIRED_BLOCK);
    }
    if lanes > 1 {
        return c.unzip(plane, len);
    }
    let rest = (c.slice(plane, len, shape.len - len), shape.len - len);
    (c.slice(plane, 0, len), c.concat(shape.chunks, &[rest, (Wire::ZERO, shape.len % 2)]))
}

/// Makes each group a lane, padded with zeros to a power of two. Returns the shape of one lane.
fn pack<'a>(c: &mut Circuit, shape: Shape, groups: impl Iterator<Item = &'a [Wire]>) -> (Shape, Vec<Wire>) {
    let groups: Vec<_> = groups.collect();
    let len = if groups.len() == 1 { shape.len } else { shape.len.next_power_of_two() };
    let lanes = |place: usize| {
        groups
            .iter()
            .flat_map(|group| [(group[place], shape.len), (Wire::ZERO, len - shape.len)])
            .collect::<Vec<_>>()
    };
    (shape.with_len(len), (0..groups[0].len()).map(|place| c.concat(shape.chunks, &lanes(place))).collect())
}

/// Takes `numbers` with a row for each lane in every chunk, and brings them to one chunk in which a
/// lane holds all its numbers. Returns the shape of one lane, and a plane for each place.
pub(crate) fn gather_lanes(c: &mut Circuit, lanes: Shape, numbers: &[Vec<Wire>]) -> (Shape, Vec<Wire>) {
    let width = numbers[0].len();
    let parts: Vec<_> = numbers.iter().flatten().map(|&wire| (wire, lanes.len)).collect();
    let joined = c.concat(lanes.chunks, &parts);
    let len = (lanes.chunks * numbers.len()).next_power_of_two();
    let half = Shape::single(len * width * lanes.len / 2);
    let mut all = c.rechunk(lanes.with_len(parts.len() * lanes.len), joined, Shape::single(2 * half.len));
    // A perfect shuffle moves the top bit of each index to the bottom, so these transpose.
    for _ in 0..len.ilog2() {
        let (low, high) = (c.slice(all, 0, half.len), c.slice(all, half.len, half.len));
        all = c.zip(half, low, high, 1);
    }
    let plane_len = len * lanes.len;
    (Shape::single(len), (0..width).map(|place| c.slice(all, place * plane_len, plane_len)).collect())
}

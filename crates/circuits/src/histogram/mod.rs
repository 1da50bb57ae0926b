//! Counts and sums by class, in a fraction of a gate a row for each class.
//!
//! A flag for each class would cost a gate, and counting it another. Instead:
//!
//! 1. For each `mask` below the number of classes, the parity of `code AND mask` is free, and so is
//!    its XOR with a bit that is to be summed. Those parities are counted. The counts are the Walsh
//!    transform of the wanted ones, which is undone on the totals.
//! 2. A parity is a polynomial of degree 1 in the bits of `mask`, and each step of counting doubles
//!    the degree. A polynomial of degree `d` is fixed by its values at the masks of at most `d` ones.
//!    So the first steps, which are the long ones, take gates at those masks only, and the other
//!    masks follow by XOR.

mod runs;

use trefoil_gates::{Circuit, Shape, Wire};

use crate::add::{add, add_rippled, compress};
use crate::reduce::{adder_chain, sum_across_chunks, sum_in_chunks, sum_rows_unresolved, sum_width};
use crate::word::{self, bits_for};
pub(crate) use runs::ones_in_runs;
pub use runs::sums_by_part_and_class;

/// The most counters times rows in one task, which bounds its memory. Tests reach a lower bound.
const MAX_COUNTED_BITS: usize = if cfg!(test) { 1 << 17 } else { 1 << 31 };

/// A sum, with a row for each class.
#[derive(Clone, Debug)]
pub struct Total {
    pub bits: Vec<Wire>,
    /// Ready as soon as `bits` are.
    pub is_nonzero: Wire,
}

impl Total {
    fn of(c: &mut Circuit, [a, b]: &[Vec<Wire>; 2]) -> Total {
        Total { bits: add(c, a, b, a.len()), is_nonzero: word::any(c, &[&a[..], b].concat()) }
    }
}

/// For each number, its sum over the valid rows of each class. In those, `code` is below `classes`.
/// The number `[Wire::ONE]` counts rows.
pub fn sums_by_class(
    c: &mut Circuit,
    shape: Shape,
    valid: Wire,
    code: &[Wire],
    classes: usize,
    numbers: &[Vec<Wire>],
) -> Vec<Total> {
    let halves: Vec<[Vec<Wire>; 2]> = if classes == 1 {
        let sum = |number: &Vec<Wire>| {
            let kept = masked(c, valid, number);
            sum_rows_unresolved(c, shape, &[kept])
        };
        numbers.iter().map(sum).collect()
    } else {
        let code = with_invalid_class(c, valid, code, classes);
        let all_classes = classes + usize::from(valid != Wire::ONE);
        let to = task_shape(shape, all_classes * numbers.iter().map(Vec::len).sum::<usize>());
        let mut moved =
            |wires: &[Wire]| wires.iter().map(|&wire| c.rechunk(shape, wire, to)).collect::<Vec<_>>();
        let (code, numbers) = (moved(&code), numbers.iter().map(|number| moved(number)).collect::<Vec<_>>());
        let planes = counted_planes(&numbers.concat());
        let ones = count_parities(c, to, &code, all_classes, &planes[1..]);
        let counts = Counts::from_parities(c, to, planes, all_classes, 1, &ones);
        numbers.iter().map(|number| counts.sum(c, number, classes)).collect()
    };
    halves.iter().map(|halves| Total::of(c, halves)).collect()
}

/// The rows that are not valid are one more class, which saves masking the numbers.
fn with_invalid_class(c: &mut Circuit, valid: Wire, code: &[Wire], classes: usize) -> Vec<Wire> {
    word::mux(c, valid, code, &word::constant(classes as u128, bits_for(classes as u128)))
}

/// The `wanted` wires, once each and in order. [`Wire::ONE`] comes first.
fn counted_planes(wanted: &[Wire]) -> Vec<Wire> {
    let mut planes: Vec<Wire> =
        wanted.iter().copied().chain([Wire::ONE]).filter(|&wire| wire != Wire::ZERO).collect();
    planes.sort_unstable();
    planes.dedup();
    planes
}

/// Chunks short enough for a task to hold so many counters.
fn task_shape(mut shape: Shape, counters: usize) -> Shape {
    while counters * shape.len > MAX_COUNTED_BITS && shape.len.is_multiple_of(2) {
        shape = Shape::new(2 * shape.chunks, shape.len / 2);
    }
    shape
}

/// `number` where `keep` is set. If its bits have a flag in common already, the flags are joined
/// instead, and the first masking is never done.
fn masked(c: &mut Circuit, keep: Wire, number: &[Wire]) -> Vec<Wire> {
    let factors: Option<Vec<[Wire; 2]>> = number.iter().map(|&bit| c.factors(bit)).collect();
    if let Some(factors @ [first, _, ..]) = factors.as_deref()
        && let Some(&flag) = first.iter().find(|flag| factors.iter().all(|pair| pair.contains(flag)))
    {
        let others: Vec<Wire> = factors.iter().map(|pair| pair[usize::from(pair[0] == flag)]).collect();
        let keep = c.and(keep, flag);
        return masked(c, keep, &others);
    }
    word::mask(c, keep, number)
}

/// About what [`sums_by_class`] takes to count the rows, and to sum so many more bits.
pub fn gates_per_row(classes: usize, planes: usize) -> usize {
    let at_most = |ones: u32| (0..=classes).filter(|mask| mask.count_ones() <= ones).count();
    let steps = (1..=6).map(|step| (at_most(1 << step) + planes * at_most((1 << step) - 1)) >> step);
    bits_for(classes as u128) + steps.sum::<usize>()
}

/// In each chunk, for each class, how many rows have each plane set.
struct Counts {
    shape: Shape,
    /// As [`counted_planes`] lists them.
    planes: Vec<Wire>,
    /// The lanes of one class, which are counted side by side. A power of two.
    stride: usize,
    /// The lanes of one plane: those of all classes, rounded up to a power of two.
    block: usize,
    bits: Vec<Wire>,
}

impl Counts {
    /// `ones` has the lanes of each plane and mask in turn.
    fn from_parities(
        c: &mut Circuit,
        shape: Shape,
        planes: Vec<Wire>,
        classes: usize,
        stride: usize,
        ones: &[Wire],
    ) -> Counts {
        let (used, block) = (classes * stride, classes.next_power_of_two() * stride);
        let padded = |&bit: &Wire| {
            let lanes = |plane: usize| [(c.slice(bit, plane * used, used), used), (Wire::ZERO, block - used)];
            let parts: Vec<_> = (0..planes.len()).flat_map(lanes).collect();
            c.concat(shape.chunks, &parts)
        };
        let bits = if used == block { ones.to_vec() } else { ones.iter().map(padded).collect() };
        let mut counts = Counts { shape, planes, stride, block, bits };
        counts.undo_transform(c, used);
        counts
    }

    fn lanes(&self) -> Shape {
        self.shape.with_len(self.planes.len() * self.block)
    }

    /// From the ones in each parity to the rows of each class. Every step reads only lanes whose
    /// masks are subsets of its own, so the lanes past those `used` are never missed. The adders ripple,
    /// and so run close behind the counter, which gives its low bits first.
    fn undo_transform(&mut self, c: &mut Circuit, used: usize) {
        let (lanes, width, places) = (self.lanes(), self.bits.len(), self.stride.ilog2()..self.block.ilog2());
        let half = lanes.with_len(lanes.len / 2);
        // Zeros less ones, in two's complement.
        let doubled = word::not(&[&[Wire::ZERO], &self.bits[..]].concat());
        let rows = word::constant(self.shape.len as u128, width);
        let mut balance = add_rippled(c, &rows, &doubled, Wire::ONE, width + 1);

        // Taking one more bit into a parity changes its balance by twice that of the rows with the bit.
        let own: Vec<Wire> = balance.iter().map(|&bit| c.slice(bit, 0, self.block)).collect();
        let copies: Vec<Wire> = own.iter().map(|&bit| c.tile(bit, self.planes.len())).collect();
        let is_own = c.each_chunk(lanes, |lane| lane < self.block);
        let with_plane = half_difference(c, &copies, &balance);
        balance = word::mux(c, is_own, &balance, &with_plane);
        for place in places.clone() {
            let (without, with): (Vec<_>, Vec<_>) =
                balance.iter().map(|&bit| c.unzip(bit, 1 << place)).unzip();
            let with = half_difference(c, &without, &with);
            balance = without.iter().zip(with).map(|(&a, b)| c.zip(half, a, b, 1 << place)).collect();
        }

        // Each lane now counts the rows that have all bits of its mask. Take out those that have more.
        let is_class = c.each_chunk(lanes, |lane| lane % self.block < used);
        self.bits = word::mask(c, is_class, &balance[..width]);
        for place in places {
            let (all, with): (Vec<_>, Vec<_>) = self.bits.iter().map(|&bit| c.unzip(bit, 1 << place)).unzip();
            let without = add_rippled(c, &all, &word::not(&with), Wire::ONE, width);
            self.bits = without.iter().zip(with).map(|(&a, b)| c.zip(half, a, b, 1 << place)).collect();
        }
    }

    /// The sum of each number in each of the first `classes` classes.
    fn totals(&self, c: &mut Circuit, numbers: &[Vec<Wire>], classes: usize) -> Vec<Total> {
        let total = |number: &Vec<Wire>| {
            let halves = self.sum(c, number, classes);
            Total::of(c, &halves)
        };
        numbers.iter().map(total).collect()
    }

    /// Two numbers that add up to the sum of `number` in each of the first `classes` classes.
    fn sum(&self, c: &mut Circuit, number: &[Wire], classes: usize) -> [Vec<Wire>; 2] {
        if number.is_empty() {
            return [Vec::new(), Vec::new()];
        }
        let lanes = classes * self.stride;
        let mut columns = vec![Vec::new(); sum_width(number.len(), self.shape.rows())];
        for (weight, bit) in number.iter().enumerate() {
            let Ok(plane) = self.planes.binary_search(bit) else { continue };
            for (column, &count) in columns[weight..].iter_mut().zip(&self.bits) {
                column.push(c.slice(count, plane * self.block, lanes));
            }
        }
        let halves = compress(c, columns);
        sum_across_chunks(c, self.shape.with_len(lanes), halves)
    }
}

/// `(a - b) / 2`, in two's complement.
fn half_difference(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
    let extended = |number: &[Wire]| [number, &number[number.len() - 1..]].concat();
    add_rippled(c, &extended(a), &word::not(&extended(b)), Wire::ONE, a.len() + 1).split_off(1)
}

/// A wire for each mask: first of the code alone, and then of the code with each plane.
type Spectrum = Vec<Vec<Wire>>;

/// What is linear in one step of counting a plane: see [`adder_chain`].
type Chain<'a> = &'a dyn Fn(&mut Circuit, Shape, Wire) -> [Wire; 4];

/// In each chunk, a lane for each wire of the [`Spectrum`] of parities, with the number of its ones.
fn count_parities(c: &mut Circuit, shape: Shape, code: &[Wire], masks: usize, planes: &[Wire]) -> Vec<Wire> {
    let (spectrum, lowest) = polynomial_steps(c, shape, code, masks, planes, usize::MAX, &adder_chain);
    let packed = |bits: &Spectrum| {
        c.concat(shape.chunks, &bits.iter().flatten().map(|&bit| (bit, 1)).collect::<Vec<_>>())
    };
    let low_bits: Vec<Wire> = lowest.iter().map(packed).collect();
    let shape = shape.with_len(shape.len.div_ceil(1 << lowest.len()));
    let groups: Vec<Vec<Wire>> = spectrum.iter().flatten().map(|&plane| vec![plane]).collect();
    // The halves of a count have no place in common.
    let [a, b] = sum_in_chunks(c, shape, &groups, bits_for(shape.len as u128));
    [low_bits, word::xor(c, &a, &b)].concat()
}

/// The steps of counting the parities in which their low degree saves gates, up to `max_steps`. Returns
/// the carries that are left, and the lowest bits of each step.
fn polynomial_steps(
    c: &mut Circuit,
    mut shape: Shape,
    code: &[Wire],
    masks: usize,
    planes: &[Wire],
    max_steps: usize,
    chain: Chain<'_>,
) -> (Spectrum, Vec<Spectrum>) {
    let own = (0..masks).map(|mask| word::bit(code, mask.trailing_zeros() as usize)).collect();
    let mut spectrum: Spectrum =
        [own].into_iter().chain(planes.iter().map(|&plane| vec![plane; masks])).collect();

    let (mut degree, mut lowest) = (1, Vec::new());
    let max_ones = masks.ilog2() + u32::from(!planes.is_empty());
    while 2 * degree < max_ones && shape.len > 1 && lowest.len() < max_steps {
        lowest.push(halve(c, shape, &mut spectrum, degree, chain));
        (degree, shape.len) = (2 * degree, shape.len.div_ceil(2));
    }
    complete(c, &mut spectrum, degree);
    (spectrum, lowest)
}

/// One step of counting planes of `degree`, which become their carries. Returns the counts' lowest
/// bits. Planes and carries are right only at the masks that fix them.
fn halve(c: &mut Circuit, shape: Shape, spectrum: &mut Spectrum, degree: u32, chain: Chain<'_>) -> Spectrum {
    let (rows, masks) = (spectrum.len(), spectrum[0].len());
    let fixing = |degree: u32| {
        let all = (0..rows).flat_map(move |row| (0..masks).map(move |mask| (row, mask)));
        all.filter(move |&(row, mask)| mask.count_ones() + u32::from(row > 0) <= degree)
    };
    let mut parts: [Spectrum; 4] = std::array::from_fn(|_| spectrum.clone());
    for (row, mask) in fixing(degree) {
        for (part, wire) in parts.iter_mut().zip(chain(c, shape, spectrum[row][mask])) {
            part[row][mask] = wire;
        }
    }
    parts.iter_mut().for_each(|part| complete(c, part, degree));
    let [lowest, base, first, second] = parts;
    for (row, mask) in fixing(2 * degree) {
        let flip = c.and(first[row][mask], second[row][mask]);
        spectrum[row][mask] = c.xor(base[row][mask], flip);
    }
    lowest
}

/// Fills in a polynomial of `degree` from its values at the masks of at most so many ones. Having a
/// plane in the parity counts as one more one.
fn complete(c: &mut Circuit, spectrum: &mut Spectrum, degree: u32) {
    let Some((own, with_planes)) = spectrum.split_first_mut() else { return };
    interpolate(c, own, degree);
    for with_plane in with_planes {
        interpolate_beside(c, own, with_plane, degree);
    }
}

fn interpolate(c: &mut Circuit, values: &mut [Wire], degree: u32) {
    if degree == 0 {
        values.fill(values[0]);
    } else if values.len().ilog2() > degree {
        let (without, with) = values.split_at_mut(values.len().next_power_of_two() / 2);
        interpolate(c, without, degree);
        interpolate_beside(c, without, with, degree);
    }
}

/// Fills in the masks `with` one more bit than those of `without`. What that bit changes is a
/// polynomial of one degree less.
fn interpolate_beside(c: &mut Circuit, without: &[Wire], with: &mut [Wire], degree: u32) {
    let is_known = |mask: usize| mask.count_ones() < degree;
    let change = |mask: usize| if is_known(mask) { c.xor(without[mask], with[mask]) } else { Wire::ZERO };
    let mut changes: Vec<Wire> = (0..with.len()).map(change).collect();
    interpolate(c, &mut changes, degree - 1);
    for mask in (0..with.len()).filter(|&mask| !is_known(mask)) {
        with[mask] = c.xor(without[mask], changes[mask]);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(96))]

        #[test]
        fn sums_equal_the_plain_ones(
            (chunks, len) in (1..4_usize, prop_oneof![1..70_usize, Just(256)]),
            classes in prop_oneof![1..20_usize, 250..600_usize],
            is_filtered: bool,
            is_skewed: bool,
            rows in prop::collection::vec((any::<bool>(), 0..1000_usize, 0..8_u128), 768),
        ) {
            let shape = Shape::new(chunks, len);
            let row = |row: usize| rows[if is_skewed { 0 } else { row }];
            let is_valid = |number: usize| !is_filtered || row(number).0;
            let code = |number: usize| (row(number).1 % if is_valid(number) { classes } else { 1000 }) as u128;
            let mut bench = Bench::default();
            let valid = if is_filtered { bench.bit(shape, is_valid) } else { Wire::ONE };
            let codes: Vec<u128> = (0..shape.rows()).map(code).collect();
            let code = bench.number(shape, bits_for(classes as u128 - 1), &codes);
            let values: Vec<u128> = (0..shape.rows()).map(|number| row(number).2).collect();
            let numbers = [vec![Wire::ONE], bench.number(shape, 3, &values)];
            let totals = sums_by_class(&mut bench.circuit, shape, valid, &code, classes, &numbers);

            let mut expected = vec![vec![0; classes]; 2];
            for number in (0..shape.rows()).filter(|&number| is_valid(number)) {
                expected[0][codes[number] as usize] += 1;
                expected[1][codes[number] as usize] += values[number];
            }
            expected.push(expected[1].iter().map(|&sum| u128::from(sum > 0)).collect());
            let outputs = [totals[0].bits.clone(), totals[1].bits.clone(), vec![totals[1].is_nonzero]];
            prop_assert_eq!(bench.run(&outputs.map(|wires| (Shape::single(classes), wires))), expected);
        }
    }
}

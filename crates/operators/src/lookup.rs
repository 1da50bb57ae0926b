//! Public functions of one secret number, as circuits.
//!
//! A function is given by the places where it flips. It is split on the high half of the bits:
//! `f(high, low) = base(high) XOR sum of chosen_g(high) AND g(low)`, over the different shapes `g`
//! that `f` has inside a block. That is one gate for `f`, and a smaller problem for each half, which
//! all functions share. A range becomes a comparator, and a long list a pair of decoders.
//!
//! Where the bits have thermometers, a half that is one digit takes no gate, so the splits go between digits.

use std::collections::{BTreeMap, BTreeSet};

use num_bigint::BigInt;
use num_traits::{ToPrimitive, Zero};
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};

/// Up to this many bits, a table is written as a polynomial: all tables share its few monomials.
const MAX_POLYNOMIAL_BITS: usize = 4;

/// More codes than these are told apart by nearly all the bits in which they vary.
const MAX_TOLD_CODES: usize = 256;

/// The ascending places at which a function of a number flips. Below the first it is false.
pub(crate) type Flips = Vec<BigInt>;

/// Functions with more flips than this are not tried digit by digit, since too few of their parts would be alike.
const MAX_FLIPS_BY_DIGIT: usize = 256;

/// Where a number is split.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Split {
    NearMiddle,
    /// Between digits near the middle.
    MiddleBorder,
    /// Below its highest digit. That takes a gate and a round for each digit and each different function of those below.
    BelowTopDigit,
    /// Likewise above its lowest.
    AboveLowestDigit,
}

/// For each function, its value at `bits`.
pub(crate) fn evaluate(c: &mut Circuit, bits: &[Wire], functions: Vec<Flips>) -> Vec<Wire> {
    if digit_borders(c, bits).is_empty() || functions.iter().map(Vec::len).sum::<usize>() > MAX_FLIPS_BY_DIGIT
    {
        return evaluate_by(c, bits, functions, Split::NearMiddle);
    }
    let ways = [Split::NearMiddle, Split::MiddleBorder, Split::BelowTopDigit, Split::AboveLowestDigit]
        .map(|how| evaluate_by(c, bits, functions.clone(), how));
    let mark = c.mark_after(bits);
    ways.into_iter()
        .min_by_key(|wires| c.costs.weigh_counted(c.cost_since(mark, wires)))
        .expect("there are four")
}

/// The places, from the highest down, at which a digit that has a thermometer ends or begins within `bits`.
fn digit_borders(c: &Circuit, bits: &[Wire]) -> Vec<usize> {
    let (mut borders, mut end) = (Vec::new(), bits.len());
    while end > 0 {
        let start = (0..end - 1).rev().take_while(|&start| c.are_of_one_digit(&bits[start..end])).last();
        borders.extend(start.into_iter().flat_map(|start| [end, start]));
        end = start.unwrap_or(end - 1);
    }
    borders.retain(|border| (1..bits.len()).contains(border));
    borders.dedup();
    borders
}

fn evaluate_by(c: &mut Circuit, bits: &[Wire], functions: Vec<Flips>, how: Split) -> Vec<Wire> {
    let mut distinct = BTreeMap::new();
    let mut number = |mut flips: Flips| {
        let inverted = flips.first().is_some_and(Zero::is_zero);
        flips.retain(|flip| !flip.is_zero() && flip.bits() as usize <= bits.len());
        let next = distinct.len();
        ((!flips.is_empty()).then(|| *distinct.entry(flips).or_insert(next)), inverted)
    };
    let numbered: Vec<(Option<usize>, bool)> = functions.into_iter().map(&mut number).collect();
    let mut functions = vec![Vec::new(); distinct.len()];
    distinct.into_iter().for_each(|(flips, number)| functions[number] = flips);
    let wires = evaluate_distinct(c, bits, &functions, how);
    let wire = |(number, inverted): (Option<usize>, bool)| {
        number.map_or(Wire::ZERO, |number| wires[number]).inverted_if(inverted)
    };
    numbered.into_iter().map(wire).collect()
}

/// The functions differ, are not constant, and are false at zero.
fn evaluate_distinct(c: &mut Circuit, bits: &[Wire], functions: &[Flips], how: Split) -> Vec<Wire> {
    let Some(unused) = functions.iter().flatten().filter_map(BigInt::trailing_zeros).min() else {
        return Vec::new();
    };
    if unused > 0 {
        let coarse = functions.iter().map(|flips| flips.iter().map(|flip| flip >> unused).collect());
        return evaluate_distinct(c, &bits[unused as usize..], &coarse.collect::<Vec<_>>(), how);
    }
    if c.are_of_one_digit(bits) {
        return by_decoder(c, bits, functions);
    }
    let borders = if how == Split::NearMiddle { Vec::new() } else { digit_borders(c, bits) };
    if let (Split::BelowTopDigit, [split, ..]) | (Split::AboveLowestDigit, [.., split]) = (how, &borders[..])
    {
        return by_halves(c, bits, functions, *split, how);
    }
    if let [flips] = functions
        && let Some(wire) = one_range(c, bits, flips)
    {
        return vec![wire];
    }
    if bits.len() <= 2 || bits.len() < 16 && 1 << bits.len() <= 2 * functions.len() {
        return by_decoder(c, bits, functions);
    }
    by_halves(c, bits, functions, best_split(bits.len(), functions, &borders), how)
}

/// A comparator takes one gate a bit, which is fewer than halving does.
fn one_range(c: &mut Circuit, bits: &[Wire], flips: &Flips) -> Option<Wire> {
    match &flips[..] {
        _ if bits.len() >= 128 => None,
        [low] => Some(!compare::less_than_constant(c, bits, low.to_u128()?)),
        [low, end] => Some(compare::in_range(c, bits, low.to_u128()?, end.to_u128()? - 1)),
        _ => None,
    }
}

/// With a flag for every value, any function is free.
fn by_decoder(c: &mut Circuit, bits: &[Wire], functions: &[Flips]) -> Vec<Wire> {
    let mut at_least = word::one_hot(c, Wire::ONE, bits, 1 << bits.len());
    for value in (1..at_least.len()).rev() {
        at_least[value - 1] = c.xor(at_least[value - 1], at_least[value]);
    }
    let function = |flips: &Flips| {
        c.xor_all(&flips.iter().filter_map(|flip| Some(at_least[flip.to_usize()?])).collect::<Vec<_>>())
    };
    functions.iter().map(function).collect()
}

fn by_halves(c: &mut Circuit, bits: &[Wire], functions: &[Flips], split: usize, how: Split) -> Vec<Wire> {
    let (mut highs, mut lows, mut terms) = (Vec::new(), Vec::new(), Vec::new());
    for flips in functions {
        let mut base = Flips::new();
        let mut blocks: BTreeMap<BigInt, Flips> = BTreeMap::new();
        for flip in flips {
            let high = flip >> split;
            let low = flip - (&high << split);
            push_flip(&mut base, &high + u8::from(!low.is_zero()));
            if !low.is_zero() {
                blocks.entry(high).or_default().push(low);
            }
        }
        let mut shapes: BTreeMap<Flips, Flips> = BTreeMap::new();
        for (high, shape) in blocks {
            let chosen = shapes.entry(shape).or_default();
            push_flip(chosen, high.clone());
            push_flip(chosen, high + 1);
        }
        terms.push(shapes.len());
        highs.push(base);
        for (shape, chosen) in shapes {
            lows.push(shape);
            highs.push(chosen);
        }
    }
    let mut highs = evaluate_by(c, &bits[split..], highs, how).into_iter();
    let mut lows = evaluate_by(c, &bits[..split], lows, how).into_iter();
    let function = |terms: usize| {
        let base = highs.next().expect("each function has a base");
        let sum = c.dot(&highs.by_ref().take(terms).zip(lows.by_ref().take(terms)).collect::<Vec<_>>());
        c.xor(base, sum)
    };
    terms.into_iter().map(function).collect()
}

/// The split near the middle that leaves the fewest different halves. Codes vary in few of their
/// bits, and cutting between those makes both halves repeat. It is one of the `borders` if any is near enough.
fn best_split(width: usize, functions: &[Flips], borders: &[usize]) -> usize {
    const SAMPLE: usize = 512;
    let count: usize = functions.iter().map(Vec::len).sum();
    let sample: Vec<&BigInt> = functions.iter().flatten().step_by(count.div_ceil(SAMPLE) | 1).collect();
    let halves = |split: usize| {
        let highs: BTreeSet<BigInt> = sample.iter().map(|&flip| flip >> split).collect();
        let lows: BTreeSet<BigInt> = sample.iter().map(|&flip| flip - (flip >> split << split)).collect();
        (highs.len() + lows.len(), split.abs_diff(width / 2))
    };
    let near_middle = width.div_ceil(4)..=width - width.div_ceil(4);
    let at_border = borders.iter().copied().filter(|border| near_middle.contains(border));
    at_border
        .min_by_key(|&split| halves(split))
        .or_else(|| near_middle.clone().step_by(width.div_ceil(32)).min_by_key(|&split| halves(split)))
        .unwrap_or(width / 2)
}

/// Appends a flip. Two at one place are none.
pub(crate) fn push_flip<T: PartialEq>(flips: &mut Vec<T>, flip: T) {
    if flips.pop_if(|last| *last == flip).is_none() {
        flips.push(flip);
    }
}

/// The `width` bits of the output in the row of `table` whose input is `bits`. The inputs ascend,
/// and no others occur.
pub(crate) fn table(c: &mut Circuit, bits: &[Wire], table: &[(BigInt, BigInt)], width: usize) -> Vec<Wire> {
    let column = |place: usize| table.iter().map(move |(input, output)| (input, output.bit(place as u64)));
    let is_dense = table.last().is_some_and(|row| row.0 == BigInt::from(table.len() - 1));
    let polynomials: Vec<Option<Wire>> = (0..width)
        .map(|place| is_dense.then(|| polynomial(c, bits, column(place).map(|row| row.1).collect()))?)
        .collect();
    let others =
        (0..width).filter(|&place| polynomials[place].is_none()).map(|place| flips_of(column(place)));
    let mut others = evaluate(c, bits, others.collect()).into_iter();
    polynomials.iter().filter_map(|wire| wire.or_else(|| others.next())).collect()
}

/// The place of `bits` among the ascending `codes`. No others occur, so a few of the bits may tell it.
pub(crate) fn place_among(c: &mut Circuit, bits: &[Wire], codes: &[BigInt]) -> Vec<Wire> {
    let by = |places: Vec<usize>| {
        let mut rows =
            Vec::from_iter(codes.iter().map(|code| picked(code, &places)).zip((0_usize..).map(BigInt::from)));
        rows.sort();
        table(
            c,
            &Vec::from_iter(places.iter().map(|&place| word::bit(bits, place))),
            &rows,
            word::bits_for(rows.len() as u128 - 1),
        )
    };
    let few = (codes.len() <= MAX_TOLD_CODES).then(|| telling_bits(codes));
    let ways = Vec::from_iter([(0..bits.len()).collect()].into_iter().chain(few).map(by));
    let mark = c.mark_after(bits);
    ways.into_iter()
        .min_by_key(|wires| c.costs.weigh_counted(c.cost_since(mark, wires)))
        .expect("all the bits do")
}

/// Some places whose bits tell all the `codes` apart. Each in turn is the one that splits the most pairs.
fn telling_bits(codes: &[BigInt]) -> Vec<usize> {
    let width = codes.iter().map(BigInt::bits).max().unwrap_or(0);
    let (mut places, mut alike) = (BTreeSet::new(), vec![Vec::from_iter(codes)]);
    loop {
        let split_pairs = |place: u64| -> usize {
            let ones =
                alike.iter().map(|codes| (codes.iter().filter(|code| code.bit(place)).count(), codes.len()));
            ones.map(|(ones, all)| ones * (all - ones)).sum()
        };
        trefoil_budget::spend(width as usize * codes.len());
        let Some((1.., place)) = (0..width).map(|place| (split_pairs(place), place)).max() else {
            return places.into_iter().collect();
        };
        places.insert(place as usize);
        let halves =
            alike.into_iter().map(|codes| codes.into_iter().partition::<Vec<_>, _>(|code| code.bit(place)));
        alike = halves.flat_map(<[_; 2]>::from).filter(|codes| codes.len() > 1).collect();
    }
}

/// The number that the bits of `code` at some `places` spell.
fn picked(code: &BigInt, places: &[usize]) -> BigInt {
    let mut number = BigInt::ZERO;
    places.iter().zip(0..).for_each(|(&place, to)| number.set_bit(to, code.bit(place as u64)));
    number
}

/// The `width` bits of `outputs[bits]`.
pub(crate) fn list(
    c: &mut Circuit,
    bits: &[Wire],
    outputs: impl Iterator<Item = BigInt>,
    width: usize,
) -> Vec<Wire> {
    table(c, bits, &(0_usize..).map(BigInt::from).zip(outputs).collect::<Vec<_>>(), width)
}

/// The function with these values at 0, 1, 2, ..., if it is free or has few bits.
fn polynomial(c: &mut Circuit, bits: &[Wire], mut terms: Vec<bool>) -> Option<Wire> {
    for place in 0..word::bits_for(terms.len() as u128 - 1) {
        for term in (0..terms.len()).filter(|term| term >> place & 1 == 1) {
            terms[term] ^= terms[term ^ 1 << place];
        }
    }
    let present: Vec<usize> = (0..terms.len()).filter(|&term| terms[term]).collect();
    let products = present.iter().filter(|term| term.count_ones() > 1).count();
    if products > 1 && (terms.len() > 1 << MAX_POLYNOMIAL_BITS || products > bits.len()) {
        return None;
    }
    let monomial = |&term: &usize| {
        let factors = bits.iter().zip(0..usize::BITS).filter(|(_, place)| term >> place & 1 == 1);
        word::all(c, &factors.map(|(&bit, _)| bit).collect::<Vec<_>>())
    };
    let monomials: Vec<Wire> = present.iter().map(monomial).collect();
    Some(c.xor_all(&monomials))
}

/// Flips at the roundest place in each gap between inputs, which takes the fewest bits to test.
fn flips_of<'a>(rows: impl Iterator<Item = (&'a BigInt, bool)>) -> Flips {
    let (mut flips, mut last) = (Flips::new(), None::<(&BigInt, bool)>);
    for (input, output) in rows {
        match last {
            None if output => flips.push(BigInt::zero()),
            Some((before, was)) if was != output => {
                let differing = (input ^ before).bits() - 1;
                flips.push(input >> differing << differing);
            }
            _ => {}
        }
        last = Some((input, output));
    }
    flips
}

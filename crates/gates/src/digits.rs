//! Functions of stored bits that are stored too, and so take no gate.
//!
//! A *digit* is a few neighbouring bits of a column. Its *thermometer* has a plane for `digit >= v`, for each `v`. Any
//! function of the digit is an XOR of those, so the builder keeps the truth table of every wire that depends on one
//! digit alone, and answers gates among them from the table. Like the folding of constants, no caller has to know of it.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use crate::circuit::Op;
use crate::{Circuit, Linear, Wire};

/// The widest digit whose truth tables fit a word.
const MAX_DIGIT_BITS: usize = 6;

/// Bit `v` is a function's value where its digit is `v`. Bits beyond the digit's greatest value repeat that one's.
type TruthTable = u64;

type Gate = fn(TruthTable, TruthTable) -> TruthTable;

/// The digits that a circuit has been told of.
#[derive(Default)]
pub(crate) struct Digits {
    all: Vec<Digit>,
    /// For a wire that is not inverted, each digit that alone decides it. Columns of several tables share planes, so
    /// one bit can be in several digits.
    tables: FxHashMap<Wire, SmallVec<[(usize, TruthTable); 2]>>,
    /// For each node, whether it is in `tables`. Every gate asks, and few are.
    has_table: Vec<bool>,
}

struct Digit {
    bits: Vec<Wire>,
    /// For each value above zero, a stored plane that first changes there.
    basis: Vec<(Wire, TruthTable)>,
}

impl Digits {
    fn tables_of(&self, wire: Wire) -> impl Iterator<Item = (usize, TruthTable)> {
        let inversion = if wire.is_inverted() { TruthTable::MAX } else { 0 };
        let has_table = self.has_table.get(wire.node()) == Some(&true);
        let tables = has_table.then(|| &self.tables[&wire.upright()]).into_iter().flatten();
        tables.map(move |&(digit, table)| (digit, table ^ inversion))
    }

    /// Each digit that decides both wires, with their `gate` there.
    fn in_common(&self, a: Wire, b: Wire, gate: Gate) -> impl Iterator<Item = (usize, TruthTable)> {
        self.tables_of(a).filter_map(move |(digit, of_a)| {
            self.tables_of(b).find(|&(other, _)| other == digit).map(|(_, of_b)| (digit, gate(of_a, of_b)))
        })
    }

    fn note(&mut self, wire: Wire, digit: usize, table: TruthTable) {
        self.has_table.resize(self.has_table.len().max(wire.node() + 1), false);
        self.has_table[wire.node()] = true;
        let tables = self.tables.entry(wire).or_default();
        if !tables.contains(&(digit, table)) {
            tables.push((digit, table));
        }
    }
}

impl Circuit {
    /// Says that `steps` hold `digit >= v`, for each `v` in turn that is neither zero nor a power of two. The `bits`
    /// themselves do for those. None is constant or inverted.
    pub fn know_thermometer(&mut self, bits: &[Wire], steps: &[Wire]) {
        assert!(bits.len() <= MAX_DIGIT_BITS && steps.len() + bits.len() + 1 == 1 << bits.len());
        if self.digits.tables_of(bits[0]).any(|(digit, _)| self.digits.all[digit].bits == bits) {
            return;
        }
        let (greatest, mut steps) = ((1_usize << bits.len()) - 1, steps.iter());
        let plane = |value: usize| {
            if !value.is_power_of_two() {
                return (*steps.next().expect("the steps were counted"), TruthTable::MAX << value);
            }
            let with_bit = (0..TruthTable::BITS as usize).filter(|&it| it.min(greatest) & value != 0);
            (bits[value.ilog2() as usize], with_bit.fold(0, |table, it| table | 1 << it))
        };
        let basis: Vec<(Wire, TruthTable)> = (1..=greatest).map(plane).collect();
        let digit = self.digits.all.len();
        basis.iter().for_each(|&(wire, table)| self.digits.note(wire, digit, table));
        self.digits.all.push(Digit { bits: bits.to_vec(), basis });
    }

    /// Whether one digit decides all the wires, so that no function of them takes a gate.
    pub fn are_of_one_digit(&self, wires: &[Wire]) -> bool {
        let Some((&first, others)) = wires.split_first() else { return false };
        let decides = |digit: usize, wire: Wire| self.digits.tables_of(wire).any(|(own, _)| own == digit);
        self.digits.tables_of(first).any(|(digit, _)| others.iter().all(|&wire| decides(digit, wire)))
    }

    /// The `gate` of two wires, if one digit decides both.
    #[inline]
    pub(crate) fn in_digit(&mut self, a: Wire, b: Wire, gate: Gate) -> Option<Wire> {
        let (digit, table) = self.digits.in_common(a, b, gate).next()?;
        let result = self.function_of_digit(digit, table);
        if result.as_constant().is_none() {
            let inversion = if result.is_inverted() { TruthTable::MAX } else { 0 };
            for (digit, table) in Vec::from_iter(self.digits.in_common(a, b, gate)) {
                self.digits.note(result.upright(), digit, table ^ inversion);
            }
        }
        Some(result)
    }

    /// If a digit decides `wire`, and all its bits have `images`: the same function of those, which have no thermometer.
    pub(crate) fn of_digits_image(&mut self, wire: Wire, images: &BTreeMap<Wire, Wire>) -> Option<Wire> {
        let (bits, table) = self.digits.tables_of(wire).find_map(|(digit, table)| {
            let bits = self.digits.all[digit].bits.iter().map(|bit| images.get(bit).copied());
            Some((bits.collect::<Option<Vec<Wire>>>()?, table))
        })?;
        let mut cases =
            Vec::from_iter((0..1 << bits.len()).map(|value| Wire::constant(table >> value & 1 == 1)));
        for bit in bits {
            cases = cases.as_chunks().0.iter().map(|&[zero, one]| self.mux(bit, one, zero)).collect();
        }
        Some(cases[0])
    }

    fn function_of_digit(&mut self, digit: usize, table: TruthTable) -> Wire {
        let is_inverted = table & 1 == 1;
        let (mut sum, mut missing) = (Wire::ZERO, if is_inverted { !table } else { table });
        while missing != 0 {
            let (plane, own) = self.digits.all[digit].basis[missing.trailing_zeros() as usize - 1];
            sum = match self.shape(sum) {
                Some(shape) => self.add(Op::Linear(Linear::Xor), smallvec![sum, plane], shape),
                None => plane,
            };
            missing ^= own;
        }
        sum.inverted_if(is_inverted)
    }
}

#[cfg(test)]
mod tests {
    use crate::plain::Bench;
    use crate::{Mark, Shape, Wire};

    #[test]
    fn no_function_of_a_digit_takes_a_gate() {
        for width in 2..=6 {
            let (shape, mut bench) = (Shape::single(1 << width), Bench::default());
            let bits: Vec<Wire> = (0..width).map(|bit| bench.bit(shape, |row| row >> bit & 1 == 1)).collect();
            let values = (1..shape.len).filter(|value| !value.is_power_of_two());
            let steps: Vec<Wire> = values.map(|value| bench.bit(shape, |row| row >= value)).collect();
            let c = &mut bench.circuit;
            c.know_thermometer(&bits, &steps);

            let mut made: Vec<(Wire, Vec<bool>)> = (0..width)
                .map(|bit| (bits[bit], (0..shape.len).map(|row| row >> bit & 1 == 1).collect()))
                .collect();
            for step in 1..200 {
                let [(a, of_a), (b, of_b)] = [7, 13].map(|stride| &made[step * stride / 3 % made.len()]);
                let rows = of_a.iter().zip(of_b);
                made.push(match step % 3 {
                    0 => (c.xor(*a, !*b), rows.map(|(a, b)| a == b).collect()),
                    1 => (c.and(!*a, *b), rows.map(|(a, b)| !a & b).collect()),
                    _ => (c.or(*a, *b), rows.map(|(a, b)| a | b).collect()),
                });
            }
            let wires: Vec<Wire> = made.iter().map(|(wire, _)| *wire).collect();
            assert_eq!(c.cost_since(Mark::default(), &wires).gates, 0);
            let found = bench.run(&wires.iter().map(|&wire| (shape, vec![wire])).collect::<Vec<_>>());
            for (found, (_, expected)) in found.iter().zip(&made) {
                assert!(found.iter().map(|&bit| bit == 1).eq(expected.iter().copied()));
            }
        }
    }
}

//! Gates that need not be paid for in every row, since their operands repeat or are constant in some rows.
//!
//! A value that is the same in all rows of a block is a short wire, [spread](Circuit::spread). A flag that only a
//! block's first row can have is a short wire, [zipped](Circuit::zip) with zeros. The builder keeps both forms
//! through its gates, so whatever is computed from such wires alone costs one gate for each block. These are
//! identities of Boolean algebra, like the folding of constants, and no caller has to know of them.

use crate::circuit::Op;
use crate::{Circuit, Linear, Pattern, Wire};

impl Circuit {
    /// The wire of which this one has each bit several times over, and how many times.
    pub fn repeated(&self, wire: Wire) -> Option<(Wire, usize)> {
        let definition = &self.nodes[wire.node()].definition;
        let Op::Linear(Linear::Spread { times }) = definition.op else { return None };
        Some((definition.operands[0].inverted_if(wire.is_inverted()), times))
    }

    /// The even and the odd rows of a wire, if the circuit knows one of the two to be constant.
    pub fn sparse_halves(&self, wire: Wire) -> Option<(Wire, Wire)> {
        let &[even, odd] = self.operands_if(wire, Linear::Zip { block: 1 })? else { return None };
        let [even, odd] = [even, odd].map(|half| self.as_filled(half).inverted_if(wire.is_inverted()));
        (even.as_constant().is_some() || odd.as_constant().is_some()).then_some((even, odd))
    }

    /// The constant that a node was made from, or else the wire itself.
    fn as_filled(&self, wire: Wire) -> Wire {
        let Op::Public(pattern) = &self.nodes[wire.node()].definition.op else { return wire };
        match **pattern {
            Pattern::Filled(bit) => Wire::constant(bit).inverted_if(wire.is_inverted()),
            _ => wire,
        }
    }

    /// `gate` of the `operands`, made on fewer rows if all of them repeat.
    pub(crate) fn on_repeats(
        &mut self,
        operands: &[Wire],
        gate: impl FnOnce(&mut Circuit, &[Wire]) -> Wire,
    ) -> Option<Wire> {
        let mut common = usize::MAX;
        for &operand in operands {
            common = common.min(self.repeated(operand)?.1);
        }
        let repeats: Vec<(Wire, usize)> = operands.iter().filter_map(|&wire| self.repeated(wire)).collect();
        if repeats.iter().any(|(_, times)| !times.is_multiple_of(common)) {
            return None;
        }
        let fewer: Vec<Wire> =
            repeats.iter().map(|&(wire, times)| self.spread(wire, times / common)).collect();
        let result = gate(self, &fewer);
        Some(self.spread(result, common))
    }

    /// `gate` of the `operands`, made on the even and on the odd rows apart, if one of the two takes no gate. That is
    /// so if each group of `together` operands has one that is constant there.
    pub(crate) fn on_halves(
        &mut self,
        operands: &[Wire],
        together: usize,
        gate: impl Fn(&mut Circuit, &[Wire]) -> Wire,
    ) -> Option<Wire> {
        let is_free = |side: fn((Wire, Wire)) -> Wire| {
            let is_constant =
                |&wire: &Wire| self.sparse_halves(wire).and_then(|it| side(it).as_constant()).is_some();
            operands.chunks(together).all(|group| group.iter().any(is_constant))
        };
        if !is_free(|(even, _)| even) && !is_free(|(_, odd)| odd) {
            return None;
        }
        let shape = self.shape(operands[0])?;
        let (even, odd): (Vec<_>, Vec<_>) = operands.iter().map(|&wire| self.unzip(wire, 1)).unzip();
        let (even, odd) = (gate(self, &even), gate(self, &odd));
        Some(self.zip(shape.with_len(shape.len / 2), even, odd, 1))
    }

    /// The XOR of the products of `operands`, taken in pairs.
    pub(crate) fn dot_of_pairs(&mut self, operands: &[Wire]) -> Wire {
        self.dot(&operands.as_chunks().0.iter().map(|&[a, b]| (a, b)).collect::<Vec<_>>())
    }
}

#[cfg(test)]
mod tests {
    use crate::plain::Bench;
    use crate::{Mark, Shape, Wire};

    #[test]
    fn gates_on_blocks_are_paid_once_for_each() {
        let (blocks, rows) = (Shape::new(2, 8), Shape::new(2, 32));
        let (a, b, own) =
            (|block: usize| block % 3 == 1, |block: usize| block < 11, |row: usize| row % 5 < 2);
        let mut bench = Bench::default();
        let (short_a, short_b, of_row) = (bench.bit(blocks, a), bench.bit(blocks, b), bench.bit(rows, own));
        let c = &mut bench.circuit;
        let (long_a, long_b) = (c.spread(short_a, 4), c.spread(short_b, 4));
        let in_pairs = c.zip(blocks, short_b, Wire::ZERO, 1);
        let at_first = c.zip(blocks.with_len(16), in_pairs, Wire::ZERO, 1);
        let wires = [c.or(long_a, !long_b), c.and(at_first, !long_a), c.and(!at_first, of_row)];
        let expected: [&dyn Fn(usize) -> bool; 3] =
            [&|row| a(row / 4) || !b(row / 4), &|row| row % 4 == 0 && b(row / 4) && !a(row / 4), &|row| {
                !(row % 4 == 0 && b(row / 4)) && own(row)
            }];
        assert_eq!(wires.map(|wire| c.cost_since(Mark::default(), &[wire]).gates), [16; 3]);
        for (found, expected) in bench.run(&wires.map(|wire| (rows, vec![wire]))).iter().zip(expected) {
            assert!(found.iter().enumerate().all(|(row, &bit)| bit == u128::from(expected(row))));
        }
    }
}

//! Wide arithmetic on a table of few rows, such as the groups of a result.
//!
//! There an operation takes longer to plan and to start than its bits take to compute. So all the bits of a number, or of
//! many, are laid end to end in one wire, and a step is a few operations on that. It takes up to four times the gates.

use trefoil_gates::{Circuit, Shape, Wire};

use crate::word::{self, bits_for};

/// With fewer bits, packing them saves nothing.
const LEAST_BITS: usize = 200;

/// Numbers of one width, for the rows of one chunk. A wire has one number after another, each from its lowest bit on.
#[derive(Clone, Copy)]
pub struct PackedWords {
    rows: usize,
    width: usize,
}

impl PackedWords {
    /// A layout for work on so many `bits`, of which these are some, if it pays.
    pub fn of<'w>(
        c: &Circuit,
        wires: impl IntoIterator<Item = &'w Wire>,
        bits: usize,
        width: usize,
    ) -> Option<PackedWords> {
        let shape = wires.into_iter().find_map(|&wire| c.shape(wire))?;
        (shape.chunks == 1 && shape.len <= c.few_rows && bits >= LEAST_BITS)
            .then_some(PackedWords { rows: shape.len, width })
    }

    /// Two numbers that add up to the bits in `columns`, modulo the width.
    pub fn compress(self, c: &mut Circuit, columns: &[Vec<Wire>]) -> [Vec<Wire>; 2] {
        let count = columns.iter().map(Vec::len).max().unwrap_or(0);
        let bits = (0..count).flat_map(|number| columns.iter().map(move |column| word::bit(column, number)));
        let numbers = self.pack(c, bits);
        self.two_of(c, numbers, count)
    }

    /// Two numbers that add up to `a * b`, which fills the width.
    pub fn product(self, c: &mut Circuit, a: &[Wire], b: &[Wire]) -> [Vec<Wire>; 2] {
        let copies = Vec::from_iter(a.iter().map(|&bit| (c.tile(bit, self.width), self.len())));
        let copies = c.concat(1, &copies);
        // Copies that are one bit too long each begin one place higher in their number.
        let padded = self.pack(c, word::resize(b, self.width + 1));
        let shifted = c.tile(padded, a.len());
        let shifted = c.slice(shifted, 0, a.len() * self.len());
        let numbers = c.and(copies, shifted);
        self.two_of(c, numbers, a.len())
    }

    /// `a + b + carry`, in a round for each bit of the width's length (Kogge and Stone, 1973).
    pub fn add(self, c: &mut Circuit, a: &[Wire], b: &[Wire], carry: Wire) -> Vec<Wire> {
        let [a, b] = [a, b].map(|number| word::resize(number, self.width));
        let below =
            |c: &mut Circuit, number: &[Wire]| self.pack(c, [&[carry], &number[..self.width - 1]].concat());
        let (a_below, b_below, shape) = (below(c, &a), below(c, &b), Shape::single(self.len()));
        let (mut made, mut passes) = (c.and(a_below, b_below), c.xor(a_below, b_below));
        for level in 0..bits_for(self.width as u128 - 1) {
            let [low_made, low_passes] =
                [made, passes].map(|wire| c.shift(shape, wire, (self.rows << level) as isize));
            let passed = c.and(passes, low_made);
            (made, passes) = (c.xor(made, passed), c.and(passes, low_passes));
        }
        let terms = [self.pack(c, a), self.pack(c, b), made];
        let sum = c.xor_all(&terms);
        self.unpack(c, sum)
    }

    fn len(self) -> usize {
        self.rows * self.width
    }

    fn pack(self, c: &mut Circuit, bits: impl IntoIterator<Item = Wire>) -> Wire {
        let bits = Vec::from_iter(bits);
        let runs = bits.chunk_by(|a, b| a == b && a.as_constant().is_some());
        c.concat(1, &Vec::from_iter(runs.map(|run| (run[0], run.len() * self.rows))))
    }

    fn unpack(self, c: &mut Circuit, number: Wire) -> Vec<Wire> {
        (0..self.width).map(|place| c.slice(number, place * self.rows, self.rows)).collect()
    }

    /// Each round is one chain of full adders through all `count` numbers, which halves them.
    fn two_of(self, c: &mut Circuit, mut numbers: Wire, mut count: usize) -> [Vec<Wire>; 2] {
        let len = self.len();
        let has_carry = self.pack(c, (0..self.width).map(|place| Wire::constant(place > 0)));
        while count > 2 {
            let (adders, first) = (count / 2, c.slice(numbers, 0, len));
            let (shape, rest) = (Shape::single(adders * len), (count - 1 - adders) * len);
            let (x, y) = (c.slice(numbers, len, shape.len), c.slice(numbers, len + shape.len, rest));
            let y = c.concat(1, &[(y, rest), (Wire::ZERO, shape.len - rest)]);
            let differ = c.xor(x, y);
            let mut sums = c.concat(1, &[(first, len), (differ, shape.len)]);
            for level in 0..bits_for(adders as u128) {
                let earlier = c.shift(shape.with_len(shape.len + len), sums, (len << level) as isize);
                sums = c.xor(sums, earlier);
            }
            let (before, sum) = (c.slice(sums, 0, shape.len), c.slice(sums, shape.len, len));
            let carries = c.mux(differ, before, x);
            let (carries, have_carries) =
                (c.shift(shape, carries, self.rows as isize), c.tile(has_carry, adders));
            let carries = c.and(carries, have_carries);
            (numbers, count) = (c.concat(1, &[(sum, len), (carries, shape.len)]), adders + 1);
        }
        [0, 1].map(|number| {
            let number = if number < count { c.slice(numbers, number * len, len) } else { Wire::ZERO };
            self.unpack(c, number)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;
    use crate::add::add_rippled;

    proptest! {
        #[test]
        fn sums_and_products_equal_the_plain_ones(
            rows in prop::collection::vec(any::<[u64; 2]>(), 1..70),
            (a_bits, b_bits, copies) in (1..60_usize, 1..60_usize, 1..12_usize),
        ) {
            let (shape, mut bench) = (Shape::single(rows.len()), Bench::default());
            let values = |side: usize, bits: usize| Vec::from_iter(rows.iter().map(|row| u128::from(row[side] % (1 << bits))));
            let (xs, ys) = (values(0, a_bits), values(1, b_bits));
            let (a, b) = (bench.number(shape, a_bits, &xs), bench.number(shape, b_bits, &ys));
            let (c, words) = (&mut bench.circuit, |width| PackedWords { rows: rows.len(), width });
            let columns = Vec::from_iter((0..a_bits).map(|place| [vec![a[place]; copies], vec![word::bit(&b, place)]].concat()));
            let halves = [words(a_bits).compress(c, &columns), words(a_bits + b_bits).product(c, &a, &b)];
            let [total, product] = halves.map(|[x, y]| add_rippled(c, &x, &y, Wire::ZERO, x.len()));
            let sum = words(a_bits).add(c, &a, &b, b[0]);

            let each = |f: &dyn Fn(u128, u128) -> u128| Vec::from_iter(xs.iter().zip(&ys).map(|(&x, &y)| f(x, y)));
            let expected = [
                each(&|x, y| (x * copies as u128 + y) % (1 << a_bits)),
                each(&|x, y| x * y),
                each(&|x, y| (x + y + y % 2) % (1 << a_bits)),
            ];
            prop_assert_eq!(bench.run(&[total, product, sum].map(|number| (shape, number))), expected);
        }
    }
}

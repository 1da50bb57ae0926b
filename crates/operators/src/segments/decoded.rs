//! Reading and writing a secret place of a small table, which each block of rows has for itself.

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

/// A class, as a flag for each value of its low bits and one for each of its high bits.
pub(crate) struct Decoded {
    low: Vec<Wire>,
    high: Vec<Wire>,
}

impl Decoded {
    /// Cut so that it is cheapest to go with entries of so many `bits`.
    pub fn new(c: &mut Circuit, class: &[Wire], classes: usize, bits: usize) -> Decoded {
        let gates = |&low_bits: &usize| match classes.div_ceil(1 << low_bits) {
            1 => classes,
            groups => (1 << low_bits) + groups * (bits + 1),
        };
        let (low, high) = class.split_at((0..=class.len()).min_by_key(gates).expect("there is a cut"));
        let low = word::one_hot(c, Wire::ONE, low, classes.min(1 << low.len()));
        let high = word::one_hot(c, Wire::ONE, high, classes.div_ceil(low.len()));
        Decoded { low, high }
    }

    /// A flag for each class, which suits wide entries. None is set unless `enable` is.
    pub fn in_full(c: &mut Circuit, enable: Wire, class: &[Wire], classes: usize) -> Decoded {
        Decoded { low: word::one_hot(c, enable, class, classes), high: vec![Wire::ONE] }
    }

    /// The same class where `flag` is set, and none elsewhere.
    pub fn only_where(self, c: &mut Circuit, flag: Wire) -> Decoded {
        Decoded { high: word::mask(c, flag, &self.high), ..self }
    }

    /// The class's entry.
    pub fn select(&self, c: &mut Circuit, entries: &[Vec<Wire>]) -> Vec<Wire> {
        let of_group = |group: &[Vec<Wire>]| {
            let terms = |bit: usize| {
                self.low.iter().copied().zip(group.iter().map(|entry| entry[bit])).collect::<Vec<_>>()
            };
            (0..group[0].len()).map(|bit| paired_dot(c, &terms(bit), true)).collect()
        };
        let groups: Vec<Vec<Wire>> = entries.chunks(self.low.len()).map(of_group).collect();
        word::select(c, &self.high.iter().copied().zip(groups.iter().map(Vec::as_slice)).collect::<Vec<_>>())
    }

    /// For each of the `classes`, the XOR of the equally wide `words` whose rows are of it.
    pub fn scatter(c: &mut Circuit, rows: &[Decoded], words: &[Vec<Wire>], classes: usize) -> Vec<Vec<Wire>> {
        let mut terms = vec![vec![Vec::new(); words[0].len()]; classes];
        for (row, word) in rows.iter().zip(words) {
            for (&is_in_group, group) in row.high.iter().zip(terms.chunks_mut(row.low.len())) {
                let word = word::mask(c, is_in_group, word);
                for (&is_this, entry) in row.low.iter().zip(group) {
                    entry.iter_mut().zip(&word).for_each(|(terms, &bit)| terms.push((is_this, bit)));
                }
            }
        }
        terms.iter().map(|entry| entry.iter().map(|terms| paired_dot(c, terms, false)).collect()).collect()
    }
}

/// One entry of a product of matrices, in half the products (Winograd, 1968):
/// `x y + x' y' = (x + y') (x' + y) + x x' + y y'`. The last two terms are shared by a whole row, and a whole column.
/// If `is_one_hot`, no two `x` are set.
fn paired_dot(c: &mut Circuit, terms: &[(Wire, Wire)], is_one_hot: bool) -> Wire {
    if terms.len() < 4 || terms.iter().any(|(_, y)| y.as_constant().is_some()) {
        return c.dot(terms);
    }
    let (pairs, rest) = terms.as_chunks::<2>();
    let mut mixed: Vec<_> =
        pairs.iter().map(|&[(x, y), (other_x, other_y)]| (c.xor(x, other_y), c.xor(other_x, y))).collect();
    mixed.extend(rest);
    let (xs, ys): (Vec<_>, Vec<_>) =
        pairs.iter().map(|&[(x, y), (other_x, other_y)]| ((x, other_x), (y, other_y))).unzip();
    let sums = [c.dot(&mixed), if is_one_hot { Wire::ZERO } else { c.dot(&xs) }, c.dot(&ys)];
    c.xor_all(&sums)
}

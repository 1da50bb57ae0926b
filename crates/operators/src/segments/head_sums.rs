//! The sum of each segment, for a table that is to have only the segments' first rows.
//!
//! A running sum that ignores the segments takes no masks, and so under half the gates. Once the first rows are neighbours, each
//! segment's sum is the difference of two.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_circuits::add::{add_rippled, subtract};
use trefoil_circuits::scan::{Direction, scan};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use super::{Op, Segments};

/// With narrower terms, less is saved than is lost where the sum is needed in its own rows too.
const LEAST_TERM_BITS: usize = 8;

/// What some wires hold in the first row of each segment.
#[derive(Clone, PartialEq, Eq)]
pub struct HeadSum {
    segments: Segments,
    terms: Vec<Wire>,
    /// The sum's bits.
    pub bits: Vec<Wire>,
}

/// For each bit of such a sum, upright, the sum.
#[derive(Default)]
struct Noted(BTreeMap<Wire, Arc<HeadSum>>);

impl Segments {
    /// In the first row of each segment, the sum of its `terms`, modulo their width. The padding must have none.
    pub(crate) fn sums_at_heads(self, c: &mut Circuit, terms: &[Wire]) -> Vec<Wire> {
        let bits = self.through(c, Direction::Backward, Op::Sum, terms);
        if terms.iter().filter(|bit| bit.as_constant().is_none()).count() >= LEAST_TERM_BITS {
            let sum = Arc::new(HeadSum { segments: self, terms: terms.to_vec(), bits: bits.clone() });
            let secret = bits.iter().filter(|bit| bit.as_constant().is_none());
            c.notes::<Noted>().0.extend(secret.map(|bit| (bit.upright(), sum.clone())));
        }
        bits
    }
}

impl HeadSum {
    /// The sum that has `wire` among its bits, if its segments begin where `first` is set.
    pub fn with_bit(c: &mut Circuit, wire: Wire, first: Wire) -> Option<Arc<HeadSum>> {
        c.notes::<Noted>().0.get(&wire.upright()).filter(|sum| sum.segments.first == first).cloned()
    }

    /// In each row, so many low `bits` of the sum of all terms from there on.
    pub fn onward(&self, c: &mut Circuit, bits: usize) -> Vec<Wire> {
        let add = |c: &mut Circuit, a: &[Wire], b: &[Wire]| add_rippled(c, a, b, Wire::ZERO, bits);
        scan(c, self.segments.shape, Direction::Backward, &self.terms[..bits], &add).through
    }

    /// The low bits of the sums, given those of [`HeadSum::onward`] in a table whose `real` rows are the first of the segments.
    /// Any segments that it leaves out must have no terms.
    pub fn between(c: &mut Circuit, shape: Shape, real: Wire, onward: &[Wire]) -> Vec<Wire> {
        let onward = word::mask(c, real, onward);
        let next = Vec::from_iter(onward.iter().map(|&bit| c.shift_rows(shape, bit, -1)));
        subtract(c, &onward, &next, onward.len())
    }
}

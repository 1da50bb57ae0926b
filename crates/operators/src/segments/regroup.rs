//! Bringing each segment's rows of one value together, for values that are too many to scan for one by one.
//!
//! The rows are sorted by the value alone. The sort is stable, so those of one value are still in the order of their
//! segments, and nothing has to be compared but the value. What scans then find is moved back to where the rows were.

use std::collections::BTreeMap;

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::sort::{Rows, sort_stably, unsort};
use trefoil_circuits::word::bits_for;
use trefoil_gates::{Circuit, Shape, Wire};

use super::{InOrder, Segments};
use crate::Value;

/// Some wires in the order of a key, and the way back.
pub struct Regrouped {
    shape: Shape,
    /// For each wire that was moved, where it is now.
    moved: BTreeMap<Wire, Wire>,
    way: Way,
}

/// How the rows got into their order.
enum Way {
    /// With the number that each had before.
    Sorted(Vec<Wire>),
    /// With the key.
    Stored(Box<InOrder>, Vec<Wire>),
}

/// Up to this width of a sort's key, one flag tells where the segments begin after it.
const MAX_FLAGGED_BITS: usize = 7;

/// What must move with the rows, so that their segments can be told apart after a sort.
pub enum Boundaries {
    /// Set in the first row of each segment that has the row's key.
    Flag([Wire; 1]),
    /// See [`Segments::numbers`].
    Numbers(Vec<Wire>),
    /// Nothing: a stored order has these segments.
    Stored(Segments),
}

impl Boundaries {
    /// The wires to add to the payload.
    pub fn wires(&self) -> &[Wire] {
        match self {
            Boundaries::Flag(flag) => flag,
            Boundaries::Numbers(numbers) => numbers,
            Boundaries::Stored(_) => &[],
        }
    }
}

impl Segments {
    /// The boundaries for a sort by `key` and nothing else.
    pub fn boundaries(self, c: &mut Circuit, key: &[Wire]) -> Boundaries {
        let key: Vec<Wire> = key.iter().copied().filter(|bit| bit.as_constant().is_none()).collect();
        if let Some(runs) = InOrder::sorted_by(c, &key).and_then(|order| order.runs_within(self.first)) {
            return Boundaries::Stored(runs);
        }
        if key.len() > MAX_FLAGGED_BITS {
            return Boundaries::Numbers(self.numbers(c));
        }
        Boundaries::Flag([self.first_of_few_kinds(c, Direction::Forward, Wire::ONE, &key, 1 << key.len())])
    }

    /// A number that is the same throughout each segment, and greater in the next.
    pub fn numbers(self, c: &mut Circuit) -> Vec<Wire> {
        prefix_sum(c, self.shape, &[self.first], bits_for(self.shape.rows() as u128)).through
    }
}

impl Regrouped {
    /// Sorts by `key`, least significant bit first. The key and the `payload` can then be read in the new order.
    pub fn new(c: &mut Circuit, shape: Shape, key: &[Wire], payload: &[Wire]) -> Regrouped {
        if let Some(order) = InOrder::sorted_by(c, key) {
            let wires = [key, payload].concat();
            let moved = wires.iter().copied().zip(order.wires(c, &wires)).collect();
            return Regrouped { shape, moved, way: Way::Stored(Box::new(order), key.to_vec()) };
        }
        let rows = Rows { shape, key: key.to_vec(), payload: payload.to_vec() };
        let (sorted, origins) = sort_stably(c, &rows);
        let moved = key.iter().chain(payload).copied().zip(sorted.key.into_iter().chain(sorted.payload));
        Regrouped { shape, moved: moved.collect(), way: Way::Sorted(origins) }
    }

    /// A wire of the key or the payload, in the new order.
    pub fn wire(&self, wire: Wire) -> Wire {
        self.moved[&wire]
    }

    /// A value whose wires are all in the key or the payload, in the new order.
    pub fn value(&self, value: &Value) -> Value {
        value.map_wires(|wire| self.wire(wire))
    }

    /// The runs, in the new order, of rows that agree in `wires`.
    pub fn runs(&self, c: &mut Circuit, wires: &[Wire]) -> Segments {
        let moved: Vec<Wire> = wires.iter().map(|&wire| self.wire(wire)).collect();
        Segments::of_equal(c, self.shape, &moved)
    }

    /// The runs, in the new order, of rows that were in one segment and agree in `key`.
    pub fn segments(&self, c: &mut Circuit, boundaries: &Boundaries, key: &[Wire]) -> Segments {
        match (boundaries, &self.way) {
            (Boundaries::Flag([flag]), _) => Segments::new(self.shape, self.wire(*flag)),
            (Boundaries::Stored(runs), _) => *runs,
            (Boundaries::Numbers(numbers), Way::Stored(order, whole)) if key == whole => {
                order.runs.split_by(c, &Vec::from_iter(numbers.iter().map(|&bit| self.wire(bit))))
            }
            (Boundaries::Numbers(numbers), _) => self.runs(c, &[key, numbers].concat()),
        }
    }

    /// A value of the new order, in the old.
    pub fn back(&self, c: &mut Circuit, value: &Value) -> Value {
        value.with_wires(&self.wires_back(c, &value.wires()))
    }

    pub(super) fn wires_back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        match &self.way {
            Way::Sorted(origins) => unsort(c, self.shape, origins, wires),
            Way::Stored(order, _) => order.back(c, wires),
        }
    }
}

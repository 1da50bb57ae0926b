//! A timeline whose rows are in the order of a value within each key, and not of their dates.

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Route, Shape, Wire};

use super::Timeline;
use crate::segments::{Regrouped, Segments};
use crate::{Number, Value};

/// Each key's sources in the order of their values, and among them its targets, each after all the sources whose
/// values are within its bound. It takes one sort, and one move back.
pub struct ByValue {
    pub keys: Segments,
    rows: Regrouped,
    /// The timeline's own shape.
    shape: Shape,
    /// Whether each row is there twice: first as a source, and then as a target.
    is_doubled: bool,
    /// Set in the rows that stand for targets, before the sort.
    is_target: Wire,
}

impl Timeline {
    /// Sorts by the sources' `value` and the targets' `bound`, and takes `payload` along. If no row is both, then
    /// `is_source` tells which it is.
    pub fn by_value(
        &self,
        c: &mut Circuit,
        [value, bound]: [&Number; 2],
        is_source: Option<Wire>,
        payload: &[Wire],
    ) -> ByValue {
        let (shape, is_doubled) = (self.keys.shape, is_source.is_none());
        let unified = Number::unify(c, &[value.clone(), bound.clone()]);
        let (value, bound) = (&unified[0].bits, &unified[1].bits);
        let (is_target, mut order) = match is_source {
            Some(is_source) => (!is_source, word::mux(c, is_source, value, bound)),
            None => {
                let is_first_half = c.rows_below(doubled(shape), shape.rows());
                (
                    !is_first_half,
                    value.iter().zip(bound).map(|(&value, &bound)| append(c, shape, value, bound)).collect(),
                )
            }
        };
        order.insert(0, is_target);
        let numbers = self.keys.numbers(c);
        let [numbers, payload] = [&numbers[..], payload].map(|wires| {
            wires
                .iter()
                .map(|&wire| if is_doubled { append(c, shape, wire, wire) } else { wire })
                .collect::<Vec<_>>()
        });
        let rows = Regrouped::new(
            c,
            if is_doubled { doubled(shape) } else { shape },
            &[order, numbers.clone()].concat(),
            &payload,
        );
        ByValue { keys: rows.runs(c, &numbers), rows, shape, is_doubled, is_target }
    }
}

impl ByValue {
    /// A wire of the payload, in the new order.
    pub fn wire(&self, c: &mut Circuit, wire: Wire) -> Wire {
        self.rows.wire(if self.is_doubled { append(c, self.shape, wire, wire) } else { wire })
    }

    /// The same, but only in the rows that stand for sources.
    pub fn among_sources(&self, c: &mut Circuit, wire: Wire) -> Wire {
        let wire = self.wire(c, wire);
        c.and(wire, !self.rows.wire(self.is_target))
    }

    /// A value at the targets, in the timeline's order.
    pub fn back(&self, c: &mut Circuit, value: &Value) -> Value {
        let (value, both) = (self.rows.back(c, value), doubled(self.shape));
        if !self.is_doubled {
            return value;
        }
        let second_half =
            Route::packed(vec![both], Route::rows_of(0, both, self.shape.rows()..both.rows()), self.shape);
        value.map_wires(
            |wire| if wire.as_constant().is_some() { wire } else { c.route(&second_half, &[wire]) },
        )
    }
}

fn doubled(shape: Shape) -> Shape {
    Shape::new(2 * shape.chunks, shape.len)
}

fn append(c: &mut Circuit, shape: Shape, first: Wire, second: Wire) -> Wire {
    if first == second && first.as_constant().is_some() {
        return first;
    }
    c.route(&Route::append(&[shape, shape], doubled(shape)), &[first, second])
}

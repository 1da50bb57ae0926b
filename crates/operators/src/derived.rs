//! The derived structures that are functions of one row: how a merge makes each, and how a query comes to use it.
//!
//! A query's circuit is told of them once. After that, expressions find them by the wires that they read, so they
//! are used however a query spells its test, and by whatever plan.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{Derived, Layout};

use crate::expression::calendar;
use crate::{Number, lookup};

/// The planes of a structure that is a function of one row, given the `planes` from hospitals. `None` for other kinds.
pub fn derive_from_row(c: &mut Circuit, kind: &Derived, planes: &[Wire]) -> Option<Vec<Wire>> {
    Some(match *kind {
        Derived::Thermometer { ref digit } => {
            let steps = (1_usize..1 << digit.len()).filter(|value| !value.is_power_of_two());
            let flags = word::one_hot(c, Wire::ONE, &planes[digit.clone()], 1 << digit.len());
            steps.map(|value| c.xor_all(&flags[value..])).collect()
        }
        Derived::DatePart { ref days, ref year, first, last, part } => {
            let days = Number::new(&planes[days.clone()], first, last);
            let year = Number::new(&planes[year.planes.clone()], year.first, year.last);
            word::resize(&calendar::storable_part(c, days, year, part), kind.planes())
        }
        Derived::Condition { ref value, ref flips } => lookup::evaluate(
            c,
            &planes[value.clone()],
            vec![flips.iter().copied().map(BigInt::from).collect()],
        ),
        Derived::Column(_) | Derived::Order(_) => return None,
    })
}

/// Tells a circuit of those structures, as far as `plane` has their planes.
pub(crate) fn make_known(
    c: &mut Circuit,
    layout: &Layout,
    mut plane: impl FnMut(&mut Circuit, usize) -> Option<Wire>,
) {
    for structure in &layout.derived {
        let mut wires = |planes: Vec<usize>| {
            let secret = |number| plane(c, number).filter(|wire| wire.as_constant().is_none());
            planes.into_iter().map(secret).collect::<Option<Vec<Wire>>>()
        };
        let Some(inputs) = structure.kind.row_inputs() else { continue };
        let Some(outputs) = wires(structure.planes.clone().collect()) else { continue };
        let Some(inputs) = wires(inputs) else { continue };
        match structure.kind {
            Derived::Thermometer { .. } => c.know_thermometer(&inputs, &outputs),
            Derived::DatePart { first, last, part, .. } => {
                c.know_function(calendar::part_name(part, &first.into(), &last.into()), &inputs, &outputs);
            }
            Derived::Condition { ref flips, .. } => {
                c.know_function(lookup::function_name(flips), &inputs, &outputs)
            }
            Derived::Column(_) | Derived::Order(_) => {}
        }
    }
}

//! A query's rows as a timeline of their own.

use trefoil_circuits::sort::{Rows, sort};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::Layout;
use trefoil_structures::with_derived_planes;

use crate::stored::Stored;

/// All planes of the timeline of one table, from those that a batch would have. Its padding must come last if it `is_sorted`.
pub fn timeline_of(
    c: &mut Circuit,
    layout: &Layout,
    shape: Shape,
    planes: Vec<Wire>,
    is_sorted: bool,
) -> Vec<Wire> {
    let rows = Stored { layout, shape, planes };
    let planes = match is_sorted || layout.key.is_none() {
        true => rows.planes,
        false => {
            let key = rows.sort_key(c);
            sort(c, &Rows { shape, key, payload: rows.planes }).payload
        }
    };
    with_derived_planes(c, layout, shape, &planes)
}

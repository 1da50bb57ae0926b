//! Folds and windows by a column that has a stored order, and by others with few values: the encounter and its hospital.
//!
//! The rows move only into that order, or that of the widest such column. The other values are told apart there by a fold by kind, and not by a counting sort.

use trefoil_gates::{Circuit, Wire};
use trefoil_operators::segments::{Kinds, Op, Partitions, Regrouped};
use trefoil_operators::{Grouping, Number, Value};
use trefoil_sql::Type;

use super::{Emitter, Matching, MatchingScan, WindowScan, scan, sorted};
use crate::timeline::Obstacle;
use crate::timeline::logical::layers::AccessPath;

/// If a fold has more bits for all kinds together, the counting sort costs less.
const MAX_BITS: usize = 200;

/// A [`MatchingScan`] of these `sources`, if it can be done so. The `values` are its argument, and which rows can match.
pub fn scan(
    emitter: &mut Emitter<'_, '_>,
    path: AccessPath,
    MatchingScan { matching, matches_nulls, scan, .. }: &MatchingScan,
    sources: Wire,
    values: &[Value; 2],
) -> Option<Value> {
    let only = |at: usize| Matching { equal: vec![matching.equal[at]], ..matching.clone() };
    let ordered_bits = |at: usize| {
        let own = emitter.matching(&only(at), *matches_nulls).ok()?;
        own.has_stored_order(&mut emitter.lowering.circuit).then_some((own.source.len(), at))
    };
    let ((_, ordered), mut others) =
        ((0..matching.equal.len()).filter_map(ordered_bits).max()?, matching.clone());
    others.equal.remove(ordered);
    let others = scan::shared_values(emitter, &others).ok()?;
    let grouping = Grouping::new(&mut emitter.lowering.circuit, &others)?;
    let code = Value::exact(Type::Integer, Number::new(grouping.code(), 0, grouping.size() - 1));
    let (matching, values) = (only(ordered), [&values[..], &[code]].concat());
    sorted::among_matches(
        emitter,
        path,
        (&matching, *matches_nulls),
        sources,
        &values,
        |emitter, timeline, sources, values| {
            let c = &mut emitter.lowering.circuit;
            let (can_match, code) = (values[1].is_true(c), values[2].number(c).bits);
            let kinds = Kinds { code: &code, count: grouping.size() };
            let reach = |c: &mut Circuit, op: Op, bits: &[Wire]| {
                let folded = (kinds.count * bits.len() <= MAX_BITS)
                    .then(|| timeline.fold_of_kind(c, scan.window, kinds, op, bits))??;
                Some(op.mask(c, can_match, &folded))
            };
            scan::fold(c, scan.kind, scan.max_rows, &values[0], sources, &reach).ok_or(Obstacle::WideEquality)
        },
    )
    .ok()
}

/// A window's function over `rows` that are partitioned by the `classes` too, if it can be done so.
pub fn window(
    c: &mut Circuit,
    rows: Partitions,
    classes: &[Value],
    window: &WindowScan,
    arguments: &[Value],
) -> Option<Value> {
    // A stored order lacks the flag for NULL, which is then one more of the other values.
    let key =
        |class: &Value| Vec::from_iter(class.stored_key(c).into_iter().filter(|&bit| bit != class.null));
    let keys = Vec::from_iter(classes.iter().map(key));
    let with_orders = (0..keys.len()).filter(|&at| Regrouped::has_stored_order(c, &keys[at]));
    let (ordered, mut others) = (with_orders.max_by_key(|&at| keys[at].len())?, classes.to_vec());
    let null = others.remove(ordered).null;
    others.extend((null != Wire::ZERO).then(|| Value::boolean(null)));
    (!others.is_empty()).then_some(())?;
    let (key, grouping) = (&keys[ordered], Grouping::new(c, &others)?);
    let (ends, values) =
        (rows.whole.boundaries(c, key), Vec::from_iter(arguments.iter().flat_map(Value::wires)));
    let payload = [&[rows.valid], &values[..], grouping.code(), ends.wires()].concat();
    let moved = Regrouped::by_equality(c, rows.whole.shape, key, &payload);
    let (whole, code) =
        (moved.segments(c, &ends, key), Vec::from_iter(grouping.code().iter().map(|&bit| moved.wire(bit))));
    let arguments = Vec::from_iter(arguments.iter().map(|argument| moved.value(argument)));
    let rows = Partitions { whole, peers: whole, valid: moved.wire(rows.valid), ..rows };
    let kinds = Kinds { code: &code, count: grouping.size() };
    let result = rows.function_of_kind(c, (kinds, MAX_BITS), &window.function, &arguments, window.cap)?;
    Some(moved.back(c, &result))
}

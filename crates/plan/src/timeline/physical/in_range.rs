//! The gates of a [`ScanInRange`].

use trefoil_circuits::compare::less;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::dated::Timeline;
use trefoil_operators::segments::{KindRanges, Kinds, Op};
use trefoil_operators::{Number, Value};
use trefoil_sql::Type;

use super::{Emitter, MatchingScan, ScanInRange, scan, sorted};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

/// The most bits that a block passes on for all values together. It bounds the plan's size.
const MAX_BITS: usize = 4096;

/// See [`ScanInRange`].
pub fn scan(emitter: &mut Emitter<'_, '_>, path: AccessPath, plan: &ScanInRange) -> Planned<Value> {
    let MatchingScan { matching, matches_nulls, scan, .. } = &plan.matches;
    let (mut sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    let (value, mut can_match) = (emitter.value(plan.value)?, Wire::ONE);
    let [low, high] = [plan.low, plan.high].map(|bound| bound.map(|bound| emitter.value(bound)).transpose());
    let (low, high) = (low?, high?);
    for node in
        matching.equal.iter().filter(|_| !matches_nulls).map(|&[_, target]| target).chain([plan.value])
    {
        let null = emitter.value(node)?.null;
        can_match = emitter.lowering.circuit.and(can_match, !null);
    }

    // Each value is a kind, counted from the least. With only an upper bound they are counted down, so that it comes first.
    let c = &mut emitter.lowering.circuit;
    let sign = if low.is_some() { 1 } else { -1 };
    let [value, low, high] = [Some(value), low, high].map(|it| it.map(|it| it.number(c).scaled(c, sign)));
    let (value, (first, last)) =
        (value.expect("there is a value"), if sign == 1 { (low, high) } else { (high, None) });
    let count = usize::try_from(value.span()).map_err(|_| Obstacle::WideRange)? + 1;
    let mut bounds = Vec::new();
    for bound in first.into_iter().chain(last.map(|last| last.offset(1))) {
        bounds.push(clamped(c, &bound.offset(-&value.low), count));
    }
    if let [first, end] = &bounds[..] {
        let is_open = less(c, first, end);
        sources = c.and(sources, is_open);
    }

    let numbers = [&value.bits]
        .into_iter()
        .chain(&bounds)
        .map(|bits| Value::exact(Type::Integer, Number::unsigned(bits)));
    let values = Vec::from_iter([argument, Value::boolean(can_match)].into_iter().chain(numbers));
    let along = |emitter: &mut Emitter<'_, '_>, timeline: &Timeline, sources, values: &[Value]| {
        let c = &mut emitter.lowering.circuit;
        let is_forward = timeline.precedes(scan.window.source, scan.window.target);
        let direction = if is_forward { Direction::Forward } else { Direction::Backward };
        let width = word::bits_for(count as u128);
        let numbers = Vec::from_iter(values[2..].iter().map(|it| word::resize(&it.number(c).bits, width)));
        let (can_match, kinds) = (values[1].is_true(c), Kinds { code: &numbers[0], count });
        let ranges = KindRanges { first: &numbers[1], end: numbers.get(2).map(Vec::as_slice) };
        let reach = |c: &mut Circuit, op: Op, bits: &[Wire]| match op {
            Op::Sum if count * bits.len() > MAX_BITS => None,
            Op::Sum => {
                let sum = timeline.keys.before_in_range(c, direction, (kinds, ranges), bits);
                Some(op.mask(c, can_match, &sum))
            }
            // This only asks whether there is any term, and the total of none is zero too.
            _ => Some(vec![Wire::ONE]),
        };
        scan::fold(c, scan.kind, scan.max_rows, &values[0], sources, &reach).ok_or(Obstacle::WideRange)
    };
    if matching.equal.is_empty() {
        let timeline = emitter.timeline(path);
        return along(emitter, &timeline, sources, &values);
    }
    sorted::among_matches(emitter, path, (matching, *matches_nulls), sources, &values, along)
}

/// The bits of the number from zero to `most` that is nearest to a `number`.
fn clamped(c: &mut Circuit, number: &Number, most: usize) -> Vec<Wire> {
    let width = word::bits_for(most as u128);
    let (is_low, is_high) = (number.is_below(c, &0.into()), !number.is_below(c, &most.into()));
    if is_low == Wire::ONE || is_high == Wire::ONE {
        return word::constant(if is_high == Wire::ONE { most as u128 } else { 0 }, width);
    }
    let (bits, is_between) =
        (word::resize(&number.within(c, 0, most).binary(c), width), !c.xor(is_low, is_high));
    word::select(c, &[(is_between, &bits), (is_high, &word::constant(most as u128, width))])
}

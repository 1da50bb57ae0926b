//! The gates of window functions.

use trefoil_circuits::scan::Direction;
use trefoil_gates::Wire;
use trefoil_operators::segments::{Kinds, Partitions, Segments};
use trefoil_operators::{Grouping, Value};
use trefoil_sql::{AggregateFunction, WindowFunction};

use super::tie_breakers::{TieBreakers, first_or_second, is_first_or_not};
use super::{Emitter, WindowScan};
use crate::explain::Purpose;
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

/// A partition by a column with more values than this takes more scans than a sort is worth.
const MAX_CLASSES: usize = 1100;
/// With fewer classes than this, a scan for each costs less than one by kind.
const MIN_KINDS: usize = 10;
/// If a fold has more bits for all classes together, a sort costs less than that.
const MAX_BITS_BY_KIND: usize = 1200;

/// See [`WindowScan`].
pub fn window(emitter: &mut Emitter<'_, '_>, path: AccessPath, window: &WindowScan) -> Planned<Value> {
    let &WindowScan { direction, max_rows, .. } = window;
    let rows = emitter.flag(window.rows)?;
    let (whole, peers) =
        (emitter.segments(path, &window.partitions)?, emitter.segments(path, &window.peers)?);
    let (classes, arguments) = (emitter.values(&window.classes)?, arguments(emitter, window)?);
    let keys = window.tie_breakers.iter().map(|&key| Ok((key, emitter.value(key.value)?)));
    let keys = keys.collect::<Planned<_>>()?;

    let c = &mut emitter.lowering.circuit;
    let tie_breakers = TieBreakers::new(c, keys, window.is_argument_shared);
    let classes = Grouping::new(c, &classes).ok_or(Obstacle::WidePartition)?;
    let is_first_of_kind = window.function == WindowFunction::RowNumber && is_first_or_not(window);
    if is_first_of_kind && tie_breakers.is_none() && window.class_cuts.is_empty() && classes.size() > 2 {
        return first_of_class(emitter, whole, direction, rows, &classes);
    }
    if classes.size() > MAX_CLASSES {
        return Err(Obstacle::WidePartition);
    }
    if classes.size() >= MIN_KINDS && tie_breakers.is_none() && window.class_cuts.is_empty() {
        let partitions = Partitions { whole, peers, direction, valid: rows, is_dense: false, max_rows };
        let kinds = Kinds { code: classes.code(), count: classes.size() };
        if let Some(result) = partitions.function_of_kind(
            c,
            (kinds, MAX_BITS_BY_KIND),
            &window.function,
            &arguments,
            window.cap,
        ) {
            return Ok(result);
        }
    }
    let mut results = Vec::new();
    for valid in classes.one_hot(c, rows) {
        let size = emitter.lowering.circuit.size();
        let cuts = window.class_cuts.iter().map(|&cut| emitter.flagged_cut(path, cut, valid));
        let cuts = cuts.collect::<Planned<Vec<_>>>()?;
        let c = &mut emitter.lowering.circuit;
        let [whole, peers] = [whole, peers].map(|runs| {
            cuts.iter().fold(runs, |runs, &begins| Segments::new(runs.shape, c.or(runs.first, begins)))
        });
        let partitions = Partitions { whole, peers, direction, valid, is_dense: false, max_rows };
        let result = match &tie_breakers {
            None => {
                partitions.function(c, &window.function, &arguments, window.cap).ok_or(Obstacle::WindowFrame)
            }
            Some(keys) => keys.function(c, partitions, window, &arguments).ok_or(Obstacle::WindowOrder),
        };
        results.push((valid, result?));
        // The first class pays for what all of them have in common. The others are like the second.
        if results.len() == 2 && size + (c.size() - size) * classes.size() > emitter.emitted.max_operations {
            return Err(Obstacle::WidePartition);
        }
    }
    let (_, last) = results.pop().expect("there is a class");
    Ok(if results.is_empty() { last } else { Value::select(&mut emitter.lowering.circuit, &results, &last) })
}

/// The values of a window's arguments. One that is only picked from some row takes as few bits as it can.
pub fn arguments(emitter: &mut Emitter<'_, '_>, window: &WindowScan) -> Planned<Vec<Value>> {
    let mut values = emitter.values(&window.arguments)?;
    let is_picked = match &window.function {
        WindowFunction::Aggregate(call, _) => {
            matches!(call.function, AggregateFunction::Min | AggregateFunction::Max)
        }
        _ => true,
    };
    if let Some(first) = values.first_mut().filter(|_| is_picked) {
        *first = first.in_fewest_bits(&mut emitter.lowering.circuit);
    }
    Ok(values)
}

/// 1 in the first of the `rows` of each class in each segment, and 2 in the others. Many classes take a sort.
fn first_of_class(
    emitter: &mut Emitter<'_, '_>,
    segments: Segments,
    direction: Direction,
    rows: Wire,
    classes: &Grouping,
) -> Planned<Value> {
    let step = emitter.lowering.begin(format!("tell {} values apart", classes.size()), Purpose::Group);
    emitter.lowering.steps.blame(&step, Obstacle::WidePartition);
    let firsts = segments.first_of_kind(
        &mut emitter.lowering.circuit,
        direction,
        rows,
        classes.code(),
        classes.size(),
    );
    emitter.lowering.end(step, firsts);
    firsts.map(first_or_second).ok_or(Obstacle::WidePartition)
}

//! The gates of folds and window functions that need a key's rows in another order than that of their dates.
//!
//! Each takes one sort, and moves its result back, so all that reads it is still done by scans. Operators that sort by
//! the same values share their comparisons.

use trefoil_circuits::scan::Direction;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::Value;
use trefoil_operators::segments::{Op, Partitions, Regrouped, one_row};

use super::{Emitter, RangeScan, SortedScan, WindowScan, scan};
use crate::explain::Purpose;
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

/// See [`Operator::SortedWindow`](super::Operator::SortedWindow).
pub fn window(emitter: &mut Emitter<'_, '_>, path: AccessPath, window: &WindowScan) -> Planned<Value> {
    let rows = emitter.flag(window.rows)?;
    let (whole, peers) =
        (emitter.segments(path, &window.partitions)?, emitter.segments(path, &window.peers)?);
    let (classes, arguments) = (emitter.values(&window.classes)?, emitter.values(&window.arguments)?);
    let mut ties = Vec::new();
    for key in window.tie_breakers.iter().rev() {
        let value = emitter.value(key.value)?;
        let bits = value.sort_key(&mut emitter.lowering.circuit, key.descending, key.nulls_first);
        ties.extend(bits.into_iter().map(|bit| bit.inverted_if(window.direction == Direction::Backward)));
    }
    let obstacle = if ties.is_empty() { Obstacle::WidePartition } else { Obstacle::WindowOrder };
    emitter.sorting(Purpose::Window, obstacle, |emitter| {
        let c = &mut emitter.lowering.circuit;
        let class: Vec<Wire> = classes.iter().rev().flat_map(|class| class.equality_key(c)).collect();
        let (whole_numbers, peer_numbers) = (whole.numbers(c), peers.numbers(c));
        // Peers stay together without being compared, unless their order among themselves is to change.
        let key = if ties.is_empty() { class.clone() } else { [&ties[..], &peer_numbers, &class].concat() };
        let values: Vec<Wire> = arguments.iter().flat_map(Value::wires).collect();
        let payload = [&[rows], &values[..], &whole_numbers, &peer_numbers].concat();
        let sorted = Regrouped::new(c, whole.shape, &key, &payload);
        let partitions = Partitions {
            whole: sorted.runs(c, &[&class[..], &whole_numbers].concat()),
            peers: sorted.runs(c, &[&class[..], &peer_numbers, &ties].concat()),
            direction: window.direction,
            valid: sorted.wire(rows),
            is_dense: false,
            max_rows: window.max_rows,
        };
        let arguments: Vec<Value> = arguments.iter().map(|argument| sorted.value(argument)).collect();
        let result = partitions.function(c, &window.function, &arguments, window.cap);
        let result = sorted.back(c, &result.ok_or(Obstacle::WindowFrame)?);
        emitter.lowering.general().orders.note_stable_sort(key);
        Ok(result)
    })
}

/// See [`SortedScan`].
pub fn scan(emitter: &mut Emitter<'_, '_>, path: AccessPath, sorted: &SortedScan) -> Planned<Value> {
    let SortedScan { equal, is_source, scan } = sorted;
    let (is_source, mut key) = (emitter.flag(*is_source)?, Vec::new());
    for sides in equal {
        let sides = emitter.values(sides)?;
        let c = &mut emitter.lowering.circuit;
        let sides = Value::unify(c, &sides);
        let [source, target] = [0, 1].map(|side| sides[side].equality_key(c));
        if source != target && !scan.window.source.is_apart_from(scan.window.target) {
            return Err(Obstacle::ListsPairs);
        }
        key.extend(source.into_iter().zip(target).map(|(source, target)| c.mux(is_source, source, target)));
    }
    let (sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    let has_date = scan.has_date.map_or(Ok(Wire::ONE), |has_date| emitter.flag(has_date))?;
    let timeline = emitter.timeline(path);
    emitter.sorting(Purpose::Join, Obstacle::WideEquality, |emitter| {
        let c = &mut emitter.lowering.circuit;
        let (timeline, rows) =
            timeline.regrouped(c, &key, &[argument.wires(), vec![sources, has_date]].concat());
        let inputs = scan::Inputs {
            argument: rows.value(&argument),
            sources: rows.wire(sources),
            has_date: rows.wire(has_date),
            periods: None,
        };
        let value = scan::along(c, &timeline, scan, &inputs)?;
        Ok(rows.back(c, &value))
    })
}

/// See [`RangeScan`].
pub fn range(emitter: &mut Emitter<'_, '_>, path: AccessPath, scan: &RangeScan) -> Planned<Value> {
    let (sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    let (value, high) = (emitter.value(scan.value)?, emitter.value(scan.high)?);
    let low = scan.low.map(|low| emitter.value(low)).transpose()?;
    let is_source = scan.is_source.map(|is_source| emitter.flag(is_source)).transpose()?;
    let timeline = emitter.timeline(path);
    emitter.sorting(Purpose::Join, Obstacle::WideRange, |emitter| {
        let c = &mut emitter.lowering.circuit;
        let ends: Vec<Value> = low
            .into_iter()
            .flat_map(|low| [value.clone(), low])
            .map(|end| end.with_null(Wire::ZERO))
            .collect();
        let payload: Vec<Wire> =
            ends.iter().chain([&argument]).flat_map(Value::wires).chain([sources]).collect();
        let (value, high) = (value.number(c), high.number(c));
        let rows = timeline.by_value(c, [&value, &high], is_source, &payload);
        let (sources, argument) =
            (rows.among_sources(c, sources), argument.map_wires(|wire| rows.wire(c, wire)));
        let reach =
            |c: &mut Circuit, op: Op, bits: &[Wire]| Some(rows.keys.through(c, Direction::Forward, op, bits));
        let mut result =
            scan::fold(c, scan.kind, scan.max_rows, &argument, sources, &reach).ok_or(Obstacle::Holistic)?;
        if let [value, low] = &ends[..] {
            let [value, low] = [value, low].map(|end| end.map_wires(|wire| rows.wire(c, wire)));
            let greatest = one_row(c, &value, sources, Op::Last, &reach).expect("a scan can carry a value");
            let (greatest, low) = (greatest.number(c), low.number(c));
            let is_too_low = greatest.is_less(c, &low);
            result = result.or_null(c, is_too_low);
        }
        if scan.kind == Kind::Exists {
            result = Value::boolean(result.is_true(c));
        }
        Ok(rows.back(c, &result))
    })
}

impl Emitter<'_, '_> {
    /// Does `work` as a step that `explain` shows to sort because of `obstacle`.
    fn sorting(
        &mut self,
        purpose: Purpose,
        obstacle: Obstacle,
        work: impl FnOnce(&mut Self) -> Planned<Value>,
    ) -> Planned<Value> {
        let step = self.lowering.begin("reorder the rows of each key, and back".to_owned(), purpose);
        self.lowering.steps.blame(&step, obstacle);
        let value = work(self);
        self.lowering.end(step, value.iter().flat_map(Value::wires));
        value
    }
}

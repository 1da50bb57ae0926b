//! The gates of folds and window functions that need a key's rows in another order than that of their dates.
//!
//! Each takes one sort, and moves its result back, so all that reads it is still done by scans. Operators that sort by
//! the same values share their comparisons.

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::dated::{self, Comparison, SmallTable, Timeline};
use trefoil_operators::segments::{Boundaries, Op, Partitions, Reach, Regrouped, Segments, one_row};
use trefoil_operators::{Number, Value};
use trefoil_sql::{Type, WindowFunction};

use super::tie_breakers::{first_or_second, is_first_or_not};
use super::{Emitter, Matching, MatchingScan, RangeScan, SmallSide, SortedRows, WindowScan, in_order, scan};
use crate::explain::Purpose;
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

/// See [`Operator::SortedWindow`](super::Operator::SortedWindow).
pub fn window(emitter: &mut Emitter<'_, '_>, path: AccessPath, window: &WindowScan) -> Planned<Value> {
    let rows = emitter.flag(window.rows)?;
    let (whole, peers) =
        (emitter.segments(path, &window.partitions)?, emitter.segments(path, &window.peers)?);
    let (classes, arguments) = (emitter.values(&window.classes)?, super::window::arguments(emitter, window)?);
    let mut ties = Vec::new();
    for key in window.tie_breakers.iter().rev() {
        let value = emitter.value(key.value)?;
        let bits = value.sort_key(&mut emitter.lowering.circuit, key.descending, key.nulls_first);
        ties.extend(bits.into_iter().map(|bit| bit.inverted_if(window.direction == Direction::Backward)));
    }
    let obstacle = if ties.is_empty() { Obstacle::WidePartition } else { Obstacle::WindowOrder };
    emitter.sorting(Purpose::Window, obstacle, |emitter| {
        let c = &mut emitter.lowering.circuit;
        let class = Regrouped::equality_keys(c, &classes).into_iter().rev().flatten().collect();
        let class = if ties.is_empty() { Regrouped::as_sorted_before(c, class) } else { class };
        if window.function == WindowFunction::RowNumber
            && is_first_or_not(window)
            && ties.is_empty()
            && let Some(firsts) = whole.first_in_stored_order(c, window.direction, rows, &class)
        {
            return Ok(first_or_second(firsts));
        }
        if ties.is_empty() {
            let rows = Partitions {
                whole,
                peers,
                direction: window.direction,
                valid: rows,
                is_dense: false,
                max_rows: window.max_rows,
            };
            if let Some(result) = in_order::window(c, rows, &classes, window, &arguments) {
                return Ok(result);
            }
        }
        // Peers stay together without being compared, unless their order among themselves is to change.
        let [whole_ends, peer_ends] = [whole, peers].map(|segments| match ties.is_empty() {
            true => segments.boundaries(c, &class),
            false => Boundaries::Numbers(segments, segments.numbers(c)),
        });
        let key =
            if ties.is_empty() { class.clone() } else { [&ties[..], peer_ends.wires(), &class].concat() };
        let values: Vec<Wire> = arguments.iter().flat_map(Value::wires).collect();
        let payload = [&[rows], &values[..], whole_ends.wires(), peer_ends.wires()].concat();
        let sort = if ties.is_empty() { Regrouped::by_equality } else { Regrouped::new };
        let (sorted, whole, peers) = if class.is_empty() && !ties.is_empty() {
            let sorted = Regrouped::within(c, peers, &ties, &payload);
            let changes = sorted.runs(c, &ties).first;
            (sorted, whole, Segments::new(peers.shape, c.or(peers.first, changes)))
        } else {
            let sorted = sort(c, whole.shape, &key, &payload);
            let (whole, peers) = (
                sorted.segments(c, &whole_ends, &class),
                sorted.segments(c, &peer_ends, &[&class[..], &ties].concat()),
            );
            emitter.lowering.general().orders.note_stable_sort(key);
            (sorted, whole, peers)
        };
        let c = &mut emitter.lowering.circuit;
        let partitions = Partitions {
            whole,
            peers,
            direction: window.direction,
            valid: sorted.wire(rows),
            is_dense: false,
            max_rows: window.max_rows,
        };
        let arguments: Vec<Value> = arguments.iter().map(|argument| sorted.value(argument)).collect();
        let result = partitions.function(c, &window.function, &arguments, window.cap);
        Ok(sorted.back(c, &result.ok_or(Obstacle::WindowFrame)?))
    })
}

/// See [`Operator::SortedScan`](super::Operator::SortedScan).
pub fn scan(emitter: &mut Emitter<'_, '_>, path: AccessPath, sorted: &MatchingScan) -> Planned<Value> {
    let MatchingScan { matching, matches_nulls, moves_once, scan } = sorted;
    let mut has_date = scan.has_date.map_or(Ok(Wire::ONE), |has_date| emitter.flag(has_date))?;
    // A target with a NULL finds nothing, like one with no date. So the sort need not tell it from others.
    for &[_, target] in matching.equal.iter().filter(|_| !matches_nulls) {
        let null = emitter.value(target)?.null;
        has_date = emitter.lowering.circuit.and(has_date, !null);
    }
    let (sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    // Totals and tests are masked only when they are back. They may go on to a projection, where that costs less.
    let nothing = match scan.kind {
        Kind::Exists => Some(Value::boolean(Wire::ZERO)),
        Kind::Total if argument.ty() == Type::Integer => {
            Some(Value::exact(Type::Integer, Number::constant(0)))
        }
        _ => None,
    };
    let values = [argument, Value::boolean(if nothing.is_some() { Wire::ONE } else { has_date })];
    let found = match moves_once.then(|| in_order::scan(emitter, path, sorted, sources, &values)).flatten() {
        Some(found) => found,
        None => among_matches(
            emitter,
            path,
            (matching, *matches_nulls),
            sources,
            &values,
            |emitter, timeline, sources, values| {
                let c = &mut emitter.lowering.circuit;
                let (argument, has_date) = (values[0].clone(), values[1].is_true(c));
                scan::along(c, timeline, scan, &scan::Inputs { argument, sources, has_date, periods: None })
            },
        )?,
    };
    Ok(match nothing.filter(|_| has_date != Wire::ONE) {
        Some(nothing) => Value::choose(&mut emitter.lowering.circuit, has_date, &found, &nothing),
        None => found,
    })
}

/// What `work` makes of the `sources` and the `values` on the timeline whose key has the matching values too.
pub fn among_matches(
    emitter: &mut Emitter<'_, '_>,
    path: AccessPath,
    (matching, tells_nulls): (&Matching, bool),
    sources: Wire,
    values: &[Value],
    work: impl FnOnce(&mut Emitter<'_, '_>, &Timeline, Wire, &[Value]) -> Planned<Value>,
) -> Planned<Value> {
    let (matching, timeline) = (emitter.matching(matching, tells_nulls)?, emitter.timeline(path));
    let obstacle = if matching.is_across_keys { Obstacle::JoinOffKey } else { Obstacle::WideEquality };
    emitter.sorting(Purpose::Join, obstacle, |emitter| {
        let c = &mut emitter.lowering.circuit;
        let payload: Vec<Wire> = values.iter().flat_map(Value::wires).chain([sources]).collect();
        let (timeline, rows) = timeline.by_matches(c, &matching, &payload);
        let values: Vec<Value> = values.iter().map(|value| rows.value(c, value)).collect();
        let sources = rows.among_sources(c, sources);
        let result = work(emitter, &timeline, sources, &values)?;
        Ok(rows.back(&mut emitter.lowering.circuit, &result))
    })
}

/// See [`RangeScan`].
pub fn range(emitter: &mut Emitter<'_, '_>, path: AccessPath, scan: &RangeScan) -> Planned<Value> {
    let (sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    let (value, bound) = (emitter.value(scan.value)?.with_null(Wire::ZERO), emitter.value(scan.bound)?);
    let limit = scan.limit.map(|limit| emitter.value(limit)).transpose()?;
    let (timeline, c) = (emitter.timeline(path), &mut emitter.lowering.circuit);
    let ends = [value.number(c), bound.number(c)];
    let values = [argument, value];
    let [result, nearest] = match scan.sorted {
        SortedRows::All(ref matching) => {
            let matching = emitter.matching(matching, true)?;
            emitter.sorting(Purpose::Join, Obstacle::WideRange, |emitter| {
                let c = &mut emitter.lowering.circuit;
                let payload: Vec<Wire> = values.iter().flat_map(Value::wires).chain([sources]).collect();
                let rows = timeline.by_value(c, &matching, ends.each_ref(), scan.direction, &payload);
                let (sources, values) =
                    (rows.among_sources(c, sources), values.map(|value| rows.value(c, &value)));
                let reach = |c: &mut Circuit, op: Op, bits: &[Wire]| {
                    Some(match scan.width {
                        // This only asks whether there is any term, and the total of none is zero too.
                        Some(_) if (scan.kind, op) == (Kind::Total, Op::Max) => vec![Wire::ONE],
                        Some(width) => rows.fold_band(c, width, op, bits),
                        None => rows.keys.through(c, scan.direction, op, bits),
                    })
                };
                Ok(range_folds(c, scan, sources, &values, &reach)?.map(|value| rows.back(c, &value)))
            })?
        }
        SortedRows::Sources(ref side) | SortedRows::Targets(ref side) => {
            let has_few_sources = matches!(scan.sorted, SortedRows::Sources(_));
            let table = emitter.small_table(side, has_few_sources)?;
            emitter.sorting(Purpose::Join, Obstacle::WideRange, |emitter| {
                let (c, [value, bound]) = (&mut emitter.lowering.circuit, ends);
                // A source whose value is the bound counts, so a scan must meet it first.
                let is_backward = i32::from(scan.direction == Direction::Backward);
                let (value, bound) = match has_few_sources {
                    true => (value.offset(is_backward), bound),
                    false => (bound.offset(1 - is_backward), value),
                };
                let both = Comparison { timeline: &timeline, table, value, bound };
                let fold = if has_few_sources { Comparison::fold_table } else { Comparison::fold_timeline };
                range_folds(c, scan, sources, &values, &|c, op, bits| {
                    Some(fold(&both, c, scan.direction, op, bits))
                })
            })?
        }
    };
    let c = &mut emitter.lowering.circuit;
    let result = limit.map_or(result.clone(), |limit| {
        let (low, high) = scan.direction.ordered(limit.number(c), nearest.number(c));
        let is_beyond = high.is_less(c, &low);
        match scan.kind {
            Kind::Exists => Value::boolean(c.and(!nearest.null, !is_beyond)),
            _ => result.or_null(c, is_beyond),
        }
    });
    let SortedRows::Targets(SmallSide { table, .. }) = scan.sorted else { return Ok(result) };
    Ok(emitter.widened(AccessPath::Projection(table), &result))
}

/// The fold of the argument over the sources in reach, and the value that is nearest to the bound.
fn range_folds(
    c: &mut Circuit,
    scan: &RangeScan,
    sources: Wire,
    [argument, value]: &[Value; 2],
    reach: Reach<'_>,
) -> Planned<[Value; 2]> {
    let result =
        scan::fold(c, scan.kind, scan.max_rows, argument, sources, reach).ok_or(Obstacle::Holistic)?;
    let nearest = scan.limit.and_then(|_| one_row(c, value, sources, Op::nearest(scan.direction), reach));
    Ok([result.clone(), nearest.unwrap_or(result)])
}

impl Emitter<'_, '_> {
    /// Does `work` as a step that `explain` shows to sort because of `obstacle`.
    fn sorting<T: Made>(
        &mut self,
        purpose: Purpose,
        obstacle: Obstacle,
        work: impl FnOnce(&mut Self) -> Planned<T>,
    ) -> Planned<T> {
        let step = self.lowering.begin("reorder the rows of each key, and back".to_owned(), purpose);
        self.lowering.steps.blame(&step, obstacle);
        let made = work(self);
        self.lowering.end(step, made.iter().flat_map(T::values).flat_map(Value::wires));
        made
    }

    pub(super) fn matching(
        &mut self,
        &Matching { ref equal, is_source, is_across_keys }: &Matching,
        tells_nulls: bool,
    ) -> Planned<dated::Matching> {
        let is_source = is_source.map(|is_source| self.flag(is_source)).transpose()?;
        let mut matching = dated::Matching { is_source, is_across_keys, ..dated::Matching::default() };
        for sides in equal {
            let mut sides = self.values(sides)?;
            sides.iter_mut().filter(|_| !tells_nulls).for_each(|side| side.null = Wire::ZERO);
            let c = &mut self.lowering.circuit;
            let sides = Value::unify(c, &sides);
            matching.source.extend(sides[0].equality_key(c));
            matching.target.extend(sides[1].equality_key(c));
        }
        Ok(matching)
    }

    fn small_table(&mut self, side: &SmallSide, are_sources: bool) -> Planned<SmallTable> {
        let (path, tag) =
            (AccessPath::Projection(side.table), self.lowering.schema.table_layout(side.table).tag);
        let is_row_of_timeline = self.plane(AccessPath::Timeline, tag);
        let (mut class, mut class_of_timeline) = (Vec::new(), Vec::new());
        for (&[source, target], &shared) in side.matching.equal.iter().zip(&side.shared) {
            let values =
                self.values(&if are_sources { [shared, source, target] } else { [shared, target, source] })?;
            let c = &mut self.lowering.circuit;
            let values = Value::unify(c, &values);
            let [shared, own, other] = [0, 1, 2].map(|at| values[at].equality_key(c));
            // A row that is on both sides would need two places.
            (side.matching.is_source.is_some() || own == other)
                .then_some(())
                .ok_or(Obstacle::WideEquality)?;
            class.extend(shared);
            class_of_timeline.extend(word::mux(c, is_row_of_timeline, &own, &other));
        }
        let (keys, is_row) = (self.timeline(path).keys, self.plane(path, tag));
        Ok(SmallTable { keys, is_row, is_row_of_timeline, class, class_of_timeline })
    }
}

/// What a step that sorts gives: one value, or several.
trait Made {
    fn values(&self) -> &[Value];
}

impl Made for Value {
    fn values(&self) -> &[Value] {
        std::slice::from_ref(self)
    }
}

impl Made for [Value; 2] {
    fn values(&self) -> &[Value] {
        self
    }
}

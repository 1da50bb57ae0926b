//! Window functions.

use std::collections::BTreeMap;

use datafusion_common::ScalarValue;
use datafusion_expr::expr::WindowFunctionParams;
use datafusion_expr::{WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition};
use trefoil_schema::calendar::MICROS_PER_DAY;

use super::typed::{exactly, unify};
use super::*;
use crate::interval::Interval;
use crate::months::days_in_both;
use Arithmetic::{Add, Subtract};

/// The functions of one partition and order.
struct Over {
    partition: Vec<ColumnId>,
    order: Vec<SortKey>,
    functions: Vec<(ColumnId, WindowFunction)>,
    /// For each function whose frame is one of several [`Frames`], the value in the frame that a row has.
    choices: Vec<(ColumnId, Scalar)>,
}

/// A frame, or else the few that it can be, each with the condition under which a row has it. A month is 28 to 31 days.
type Frames = Vec<(Scalar, Frame)>;

impl Converter<'_> {
    pub(super) fn window(&mut self, node: &df::Window) -> Result<Output> {
        let mut input = self.plan(&node.input)?;
        let (mut values, mut constants) = (input.row.values.clone(), Vec::new());
        let mut windows: Vec<(&WindowFunctionParams, Over)> = Vec::new();
        for expr in &node.window_expr {
            let Expr::WindowFunction(call) = expr else { return Err(SqlError::unsupported("this window")) };
            let ours = &call.params;
            let same = |theirs: &WindowFunctionParams| {
                (&theirs.partition_by, &theirs.order_by) == (&ours.partition_by, &ours.order_by)
            };
            let place = windows.iter().position(|(theirs, _)| same(theirs)).unwrap_or(windows.len());
            if place == windows.len() {
                let mut keys = self.exprs(&ours.partition_by, &mut input)?;
                let partition = self.keys(&mut input.rel, &mut keys)?;
                let order = self.sort_keys(&ours.order_by, &mut input)?;
                windows.push((ours, Over { partition, order, functions: Vec::new(), choices: Vec::new() }));
            }
            let mark = self.folding.mark();
            let value = self.window_call(&call.fun, ours, &mut windows[place].1, &mut input);
            values.push(value.map_err(|error| self.locate(error, expr))?);
            constants.push(self.folding.take(mark));
        }
        let (mut rel, mut order) = (input.rel, input.order.clone());
        for (_, over) in windows {
            // PostgreSQL leaves the rows as it has sorted them for the window.
            if over.partition.is_empty() && !over.order.is_empty() {
                self.implied_order.extend(over.order.iter().map(|key| key.column));
                order = refined(over.order.clone(), &[], &input.order);
            }
            rel = over.apply(rel, &input.order, &mut self.ids);
        }
        self.materialize_with_days(&mut rel, &mut values);
        for (value, constants) in values[input.row.values.len()..].iter().zip(constants) {
            self.folding.wait_for(value, &constants);
        }
        Ok(Output { rel, values, order })
    }

    fn window_call(
        &mut self,
        function: &WindowFunctionDefinition,
        call: &WindowFunctionParams,
        over: &mut Over,
        input: &mut Input,
    ) -> Result<Typed> {
        let (name, mut key) = (function.name(), None);
        let has_distance =
            |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
        if let [only] = &call.order_by[..]
            && call.window_frame.units == WindowFrameUnits::Range
            && [&call.window_frame.start_bound, &call.window_frame.end_bound].into_iter().any(has_distance)
        {
            key = Some(self.expr(&only.expr, input)?).filter(|_| over.order.len() == 1);
        }
        // PostgreSQL rounds the sum of a large float and a distance.
        if let Some(key) = key.as_ref().filter(|key| key.kind.is_float() && key.scalar.ty() == Type::Integer)
        {
            let unchecked = over.order[0].column;
            let checked =
                self.output(&mut input.rel, Scalar::Call(Function::Short, vec![key.scalar.clone()]));
            let keys = over.order.iter_mut().chain(&mut input.order);
            keys.filter(|key| key.column == unchecked).for_each(|key| key.column = checked);
        }
        let frames = frames(&call.window_frame, &over.order, key.as_ref())?;
        for bound in [&call.window_frame.start_bound, &call.window_frame.end_bound] {
            if let WindowFrameBound::Preceding(distance) | WindowFrameBound::Following(distance) = bound
                && let ScalarValue::Utf8(Some(distance)) = distance
                && key.as_ref().is_some_and(Typed::is_timestamp)
            {
                self.zone_use.note_reach(Interval::parse(distance)?);
            }
        }
        if let WindowFunctionDefinition::AggregateUDF(_) = function {
            let formula =
                self.aggregate_call(name, &call.args, call.distinct, call.filter.as_deref(), input)?;
            for (id, aggregate) in formula.aggregates {
                over.add_framed(
                    id,
                    &frames,
                    |frame| WindowFunction::Aggregate(aggregate.clone(), frame),
                    &mut self.ids,
                );
            }
            return Ok(formula.value);
        }
        let arguments = self.exprs(&call.args, input)?;
        if matches!(name, "lag" | "lead" | "first_value" | "last_value") && arguments.len() < 3 {
            arguments.iter().take(1).try_for_each(Typed::check_typed)?;
        }
        let (function, kind) = match name {
            "lag" | "lead" => shift(if name == "lag" { -1 } else { 1 }, arguments)?,
            "first_value" | "last_value" => {
                let end = if name == "first_value" {
                    WindowFunction::FirstValue
                } else {
                    WindowFunction::LastValue
                };
                let [Typed { scalar, kind }] = exactly(arguments)?;
                let id = self.ids.fresh(scalar.ty());
                over.add_framed(id, &frames, |frame| end(scalar.clone(), frame), &mut self.ids);
                return Ok(Typed { scalar: id.into(), kind: of_column(kind) });
            }
            "propensity" | "matched_pair" => {
                let function = WindowFunction::Adjustment(adjustment(name, arguments, over)?);
                let ty = if name == "propensity" { NumberType::Numeric } else { NumberType::BigInt };
                return Ok(Number { scalar: over.add(function, &mut self.ids), ty }.into());
            }
            _ => {
                let scalar = ranking(name, arguments, &mut |function| over.add(function, &mut self.ids))?;
                let ty = match name {
                    "ntile" => NumberType::Integer,
                    "percent_rank" | "cume_dist" => NumberType::Float,
                    _ => NumberType::BigInt,
                };
                return Ok(Number { scalar, ty }.into());
            }
        };
        if call.args.len() == 3 {
            self.zone_use.note_merge(kind);
        }
        let kind = of_column(kind);
        match function {
            WindowFunction::Shift { argument, offset: 0, .. } => Ok(Typed { scalar: argument, kind }),
            function => Ok(Typed { scalar: over.add(function, &mut self.ids), kind }),
        }
    }
}

impl Over {
    fn add(&mut self, function: WindowFunction, ids: &mut ColumnIds) -> Scalar {
        let id = ids.fresh(function.ty());
        self.functions.push((id, function));
        id.into()
    }

    /// Makes `id` the value of a `function` of a frame.
    fn add_framed(
        &mut self,
        id: ColumnId,
        frames: &Frames,
        function: impl Fn(Frame) -> WindowFunction,
        ids: &mut ColumnIds,
    ) {
        if let [(_, only)] = frames[..] {
            return self.functions.push((id, function(only)));
        }
        let mut branches = Vec::from_iter(
            frames.iter().map(|(when, frame)| (when.clone(), self.add(function(*frame), ids))),
        );
        // A row with no date meets no condition, and has the same rows in any of them.
        let (_, last) = branches.pop().expect("there are several");
        self.choices.push((id, Scalar::Case { branches, otherwise: Box::new(last) }));
    }

    /// `rel` with the functions' columns. Peers stay in the order `given`, in which the rows come.
    fn apply(self, mut rel: Rel, given: &[SortKey], ids: &mut ColumnIds) -> Rel {
        let Over { partition, order, mut functions, choices } = self;
        let finer = refined(order.clone(), &partition, given);
        // A RANGE frame has all of a row's peers or none, so each can stand for the first or the last of them.
        let mut of_peers = Vec::new();
        for (_, function) in functions.iter_mut().filter(|it| finer != order && !tells_peers_apart(&it.1)) {
            let (value, end_of_peers): (_, fn(_, _) -> _) = match function {
                WindowFunction::FirstValue(value, _) => (value, WindowFunction::FirstValue),
                WindowFunction::LastValue(value, _) => (value, WindowFunction::LastValue),
                _ => continue,
            };
            let id = ids.fresh(value.ty());
            of_peers.push((id, end_of_peers(std::mem::replace(value, id.into()), Frame::WHOLE)));
        }
        if !of_peers.is_empty() {
            let keys = order.iter().map(|key| key.column).filter(|key| !partition.contains(key));
            let (partition, order) =
                (partition.iter().copied().chain(keys).collect(), finer[order.len()..].to_vec());
            rel = Rel::Window { input: Box::new(rel), partition, order, functions: of_peers };
        }
        let (by_row, by_peers): (Vec<_>, Vec<_>) =
            functions.into_iter().partition(|(_, function)| finer != order && tells_peers_apart(function));
        for (order, functions) in [(order, by_peers), (finer, by_row)] {
            if !functions.is_empty() {
                rel = Rel::Window { input: Box::new(rel), partition: partition.clone(), order, functions };
            }
        }
        rel.extend(choices)
    }
}

/// The kind that a value has once it is a column.
fn of_column(kind: Kind) -> Kind {
    if matches!(kind, Kind::Null | Kind::Literal) { Kind::Plain } else { kind }
}

/// Whether the function's value depends on the order among peers, and its frame does not.
fn tells_peers_apart(function: &WindowFunction) -> bool {
    match function {
        WindowFunction::RowNumber | WindowFunction::Tile { .. } | WindowFunction::Shift { .. } => true,
        WindowFunction::Rank | WindowFunction::DenseRank | WindowFunction::Adjustment(_) => false,
        WindowFunction::FirstValue(_, frame) => {
            frame.unit == FrameUnit::Rows || frame.start == Bound::Unbounded && frame.end == Bound::Offset(0)
        }
        WindowFunction::LastValue(_, frame) => frame.unit == FrameUnit::Rows,
        WindowFunction::Aggregate(_, frame) => frame.unit == FrameUnit::Rows && *frame != Frame::WHOLE,
    }
}

fn shift(direction: i64, arguments: Vec<Typed>) -> Result<(WindowFunction, Kind)> {
    let null = Typed { scalar: Scalar::null(Type::Text), kind: Kind::Null };
    let defaults = [Scalar::integer(1).into(), null].into_iter().skip(arguments.len().wrapping_sub(1));
    let [value, offset, default] = exactly(arguments.into_iter().chain(defaults).collect())?;
    let offset = direction * i64::from(offset.constant::<i32>()?);
    let (mut both, kind) = unify(vec![value, default])?;
    Ok((WindowFunction::Shift { argument: both.remove(0), offset, default: both.remove(0) }, kind))
}

fn adjustment(name: &str, arguments: Vec<Typed>, over: &Over) -> Result<Adjustment> {
    let has_no_unit =
        |it: &Typed| matches!(it.kind, Kind::Timestamp | Kind::Instant | Kind::Interval { .. } | Kind::Age);
    if name == "matched_pair" && arguments.iter().any(has_no_unit) {
        return Err(SqlError::new("MATCHED_PAIR takes no timestamp or interval")
            .help("match by a date, with a caliper in days, or by a number"));
    }
    let arguments = Vec::from_iter(arguments.into_iter().map(|argument| argument.scalar));
    if name == "propensity" {
        if arguments.len() < 2 || !over.partition.is_empty() || !over.order.is_empty() {
            return Err(SqlError::new("write PROPENSITY(treated, covariate, ...) OVER ()"));
        }
        return Ok(Adjustment::Propensity { variables: arguments, patient: None });
    }
    match Box::<[Scalar; 3]>::try_from(arguments) {
        Ok(all) if all.iter().all(|it| it.ty() != Type::Text) && !over.order.is_empty() => {
            Ok(Adjustment::MatchedPair(all))
        }
        _ => Err(SqlError::new("write MATCHED_PAIR(treated, score, caliper) OVER (ORDER BY patient)")
            .help("the order chooses among equal scores, and must have nothing to do with the outcome")),
    }
}

/// The functions of a row's place alone. `over` computes a basic one.
fn ranking(
    name: &str,
    arguments: Vec<Typed>,
    over: &mut dyn FnMut(WindowFunction) -> Scalar,
) -> Result<Scalar> {
    let count = |frame| WindowFunction::Aggregate(Aggregate::count_rows(), frame);
    let plus = |value: Scalar, more| value.arithmetic(Add, Scalar::integer(more));
    let at_least_one = |value| Scalar::Call(Function::Greatest, vec![value, Scalar::integer(1)]);
    let ratio = |part: Scalar, whole| numbers::fraction(part, at_least_one(whole)).nearest_float();
    if name == "ntile" {
        let [tiles] = exactly(arguments)?;
        let tiles = Some(tiles.constant::<u32>()?).filter(|&tiles| tiles > 0);
        let tiles = tiles.ok_or_else(|| SqlError::new("NTILE needs at least one tile"))?;
        let (number, rows) = (over(WindowFunction::RowNumber), over(count(Frame::WHOLE)));
        return Ok(plus(WindowFunction::tile_of(number, rows, tiles), 1));
    }
    let [] = exactly(arguments)?;
    Ok(match name {
        "row_number" => over(WindowFunction::RowNumber),
        "rank" => over(WindowFunction::Rank),
        "dense_rank" => over(WindowFunction::DenseRank),
        "percent_rank" => ratio(plus(over(WindowFunction::Rank), -1), plus(over(count(Frame::WHOLE)), -1)),
        _ => {
            let so_far = Frame { unit: FrameUnit::Range, start: Bound::Unbounded, end: Bound::Offset(0) };
            ratio(over(count(so_far)), over(count(Frame::WHOLE)))
        }
    })
}

/// `key` is what the rows are ordered by, if the frame is measured in that.
fn frames(frame: &df::WindowFrame, order: &[SortKey], key: Option<&Typed>) -> Result<Frames> {
    let unit = match frame.units {
        WindowFrameUnits::Rows => FrameUnit::Rows,
        WindowFrameUnits::Range => FrameUnit::Range,
        WindowFrameUnits::Groups => return Err(SqlError::unsupported("a GROUPS frame")),
    };
    // An end is some months away, and has a bound for each number of days that they can be.
    let always = |bound| Result::Ok((0, BTreeMap::from([(0, (Scalar::TRUE, bound))])));
    let reach = |distance: &ScalarValue, sign: i64| {
        let (months, rest) = offset(distance, key)?;
        if months == 0 {
            return always(Bound::Offset(sign * rest));
        }
        let (date, is_later) = (Scalar::from(order[0].column), (sign > 0) != order[0].descending);
        let months = if is_later { months } else { -months };
        let length = Scalar::Call(Function::AddMonths(months), vec![date.clone()]).arithmetic(Subtract, date);
        let lengths = days_in(months.into()).ok_or_else(|| SqlError::unsupported("a frame of 400 years"))?;
        let of_length = |days: i128| {
            let when = length.clone().compare(Comparison::Eq, Scalar::integer(days));
            (days, (when, Bound::Offset(sign * (days.abs() as i64 + rest))))
        };
        Ok((months, lengths.map(of_length).collect()))
    };
    let end = |bound: &WindowFrameBound| match bound {
        _ if bound.is_unbounded() => always(Bound::Unbounded),
        // Without an order, all rows are peers.
        WindowFrameBound::CurrentRow if unit == FrameUnit::Range && order.is_empty() => {
            always(Bound::Unbounded)
        }
        WindowFrameBound::CurrentRow => always(Bound::Offset(0)),
        WindowFrameBound::Preceding(distance) => reach(distance, -1),
        WindowFrameBound::Following(distance) => reach(distance, 1),
    };
    let ((to_start, starts), (to_end, ends)) = (end(&frame.start_bound)?, end(&frame.end_bound)?);
    let frames = days_in_both([to_start, to_end]).into_iter().map(|[start, end]| {
        let ((first, start), (second, end)) = (&starts[&start], &ends[&end]);
        let frame = Frame { unit, start: *start, end: *end };
        let is_whole = (frame.start, frame.end) == (Bound::Unbounded, Bound::Unbounded);
        (Scalar::all([first.clone(), second.clone()]), if is_whole { Frame::WHOLE } else { frame })
    });
    Ok(frames.collect())
}

/// A frame's offset: some months, and then rows or units of the order key.
fn offset(distance: &ScalarValue, key: Option<&Typed>) -> Result<(i32, i64)> {
    let refusal = || SqlError::unsupported(format!("a frame that reaches '{distance}' in this order"));
    let mut whole_months = 0;
    let units = match (distance, key) {
        (ScalarValue::UInt64(rows), _) => rows.map(i128::from),
        (ScalarValue::Utf8(Some(text)), Some(key)) if key.is_time() => {
            let Interval { months, days, micros } = Interval::parse(text)?;
            let day = i128::from(MICROS_PER_DAY);
            let (micros, unit) = (
                i128::from(days) * day + i128::from(micros),
                if key.kind == Kind::Instant { 1 } else { day },
            );
            // At the end of a month, a later time can have an earlier bound. PostgreSQL's frames never move back, so they
            // then depend on the other rows.
            if months != 0 && key.kind == Kind::Instant {
                return Err(refusal().help("write it in days, such as '365 days', or order by the date"));
            }
            whole_months = months;
            (months >= 0 && micros % unit == 0).then_some(micros / unit)
        }
        (ScalarValue::Utf8(Some(text)), Some(Typed { scalar, kind: Kind::Number(ty) }))
            if text.is_ascii() && (!ty.is_integer() || text.trim().parse::<i64>().is_ok()) =>
        {
            scalar.ty().scale().and_then(|scale| {
                let ty = schema::Type::Decimal { precision: 38, scale };
                ty.ordinal(&ty.parse(text)?)
            })
        }
        _ => None,
    };
    let units = units.and_then(|units| i64::try_from(units).ok()).filter(|&units| units >= 0);
    Ok((whole_months, units.ok_or_else(refusal)?))
}

//! Window functions on the timeline, whose rows are already in the order of their dates.

use trefoil_circuits::scan::Direction;
use trefoil_operators::segments::{Op, SecondaryIndexes, Segments};
use trefoil_operators::{Grouping, Number, Value};
use trefoil_schema::DerivedColumn;
use trefoil_sql::{AggregateFunction, Bound, Comparison, DatePart, Function, Scalar, Type, WindowFunction};

use super::evaluate::At;
use super::form::{Definition, Ordering, Row, Window};
use super::linear::Linear;
use super::scalars::{is_null, rises_with};
use super::tie_breakers::{TieBreakers, first_or_second, is_first_or_not};
use super::{NoRule, Planned, Planner};

/// A partition by a column with more values than this takes more scans than a sort is worth.
const MAX_CLASSES: usize = 4200;

/// The way through rows whose order is left open. This way, a first row is a gate cheaper to find.
pub(super) const UNORDERED: Direction = Direction::Backward;

impl Planner<'_, '_> {
    /// The value of a window function, in the rows that pass its filter.
    pub(super) fn window(&mut self, window: &Window) -> Planned<Value> {
        let mut at = self.at(window.row, &window.filter)?;
        let (mut whole, mut runs, mut classes) = (self.timeline.keys, Vec::new(), Vec::new());
        for value in &window.partition {
            match self.periods(whole, value, window.row)? {
                Some(periods) => whole = periods,
                None if self.only_grows(value) => runs.push(value),
                None => classes.push(self.value(&mut at, value)?),
            }
        }
        for value in runs {
            let previous = self.form.neighbour(window.row, &window.filter, value, -1);
            let is_same = self.value(&mut at, &value.clone().compare(Comparison::NotDistinct, previous))?;
            let c = &mut self.lowering.circuit;
            let is_same = is_same.is_true(c);
            let changes = c.and(at.table.valid, !is_same);
            whole = Segments::new(whole.shape, c.or(whole.first, changes));
        }
        let (peers, direction, tie_breakers) = self.peers(whole, window, &mut at)?;
        let values = window
            .function
            .scalars()
            .into_iter()
            .map(|scalar| self.value(&mut at, scalar))
            .collect::<Planned<Vec<_>>>()?;

        let (c, max_rows) = (&mut self.lowering.circuit, self.form.range(window.row).max_rows);
        let classes =
            Grouping::new(c, &classes).filter(|classes| classes.size() <= MAX_CLASSES).ok_or(NoRule)?;
        if window.function == WindowFunction::RowNumber
            && is_first_or_not(window)
            && tie_breakers.is_none()
            && classes.size() > 2
        {
            return Ok(first_or_second(whole.first_of_kind(
                c,
                direction,
                at.table.valid,
                classes.code(),
                classes.size(),
            )));
        }
        let mut results = Vec::new();
        for valid in classes.one_hot(c, at.table.valid) {
            (c.size() <= self.max_operations).then_some(()).ok_or(NoRule)?;
            let partitions = SecondaryIndexes { whole, peers, direction, valid, is_dense: false, max_rows };
            let result = match &tie_breakers {
                None => partitions.function(c, &window.function, &values, window.cap),
                Some(keys) => keys.function(c, partitions, window, &values),
            };
            results.push((valid, result.ok_or(NoRule)?));
        }
        let (_, last) = results.pop().expect("there is a class");
        Ok(if results.is_empty() { last } else { Value::select(c, &results, &last) })
    }

    /// If `value` only changes with the date, and never back, `segments` cut wherever it does.
    pub(super) fn periods(
        &mut self,
        segments: Segments,
        value: &Scalar,
        row: Row,
    ) -> Planned<Option<Segments>> {
        if self.form.date_of(rises_with(value)) != Some(row) || value.can_fail() {
            return Ok(None);
        }
        if self.is_date(value) && segments == self.timeline.keys {
            return Ok(Some(self.timeline.days));
        }
        if self.is_date(value) {
            let first = self.lowering.circuit.or(segments.first, self.timeline.days.first);
            return Ok(Some(Segments::new(segments.shape, first)));
        }
        if let Scalar::Call(Function::Extract(DatePart::Year) | Function::DateTrunc(DatePart::Year), of) =
            value
            && let Some(first) = self.timeline.derived_columns(DerivedColumn::FirstOfYear)
            && self.form.date_of(&of[0]).is_some()
            && segments == self.timeline.keys
        {
            return Ok(Some(Segments::new(segments.shape, first)));
        }
        // Rows that fail the filter lie among the others, so the value has to be right in them too.
        let value = self.value_at(row, value)?;
        let key = value.equality_key(&mut self.lowering.circuit);
        Ok(Some(segments.split_by(&mut self.lowering.circuit, &key)))
    }

    /// Whether `value` is a running count, such as the number of an episode. Equal ones lie together.
    fn only_grows(&mut self, value: &Scalar) -> bool {
        let Some(Definition::Window(window)) = self.form.definition_of(value).cloned() else { return false };
        let WindowFunction::Aggregate(call, frame) = &window.function else { return false };
        let is_by_date = matches!(&window.order[..], [key] if self.is_date(&key.value));
        let is_running = window.partition.is_empty() && is_by_date && frame.start == Bound::Unbounded;
        is_running
            && match call.function {
                AggregateFunction::Count => true,
                AggregateFunction::Sum if call.argument.ty() == Type::Integer => self
                    .value_at(window.row, &call.argument)
                    .is_ok_and(|term| term.number(&mut self.lowering.circuit).low >= 0.into()),
                _ => false,
            }
    }

    /// Whether `value` is a row's date, give or take a constant.
    fn is_date(&self, value: &Scalar) -> bool {
        let shifted = Linear::of(value).and_then(|sum| sum.as_shifted().map(|(term, _)| term.clone()));
        self.form.date_of(shifted.as_ref().unwrap_or(value)).is_some()
    }

    /// The rows that tie as far as the order goes by date, the way it runs, and the keys that order those.
    fn peers(
        &mut self,
        whole: Segments,
        window: &Window,
        at: &mut At,
    ) -> Planned<(Segments, Direction, Option<TieBreakers>)> {
        let (mut peers, mut direction, mut rest) = (whole, UNORDERED, &window.order[..]);
        while let [key, later @ ..] = rest
            && self.direction_of(key).is_some_and(|way| rest.len() == window.order.len() || way == direction)
            && let Some(periods) = self.periods(peers, &key.value, window.row)?
        {
            (peers, direction, rest) = (periods, self.direction_of(key).unwrap_or(direction), later);
        }
        let followed = window.order[..window.order.len() - rest.len()].iter().map(|key| &key.value);
        let shared: Vec<&Scalar> = window.partition.iter().chain(followed).collect();
        let is_shared = matches!(&window.function, WindowFunction::Shift { argument, .. }
            if self.form.follows_from(argument, window.row, &shared));
        let keys = rest.iter().map(|key| Ok((key.clone(), self.value(at, &key.value)?)));
        let keys = keys.collect::<Planned<_>>()?;
        Ok((peers, direction, TieBreakers::new(&mut self.lowering.circuit, keys, is_shared)))
    }

    /// The way in which the timeline runs through an order by date. It keeps NULL dates last.
    fn direction_of(&self, key: &Ordering) -> Option<Direction> {
        let direction = if key.descending { Direction::Backward } else { Direction::Forward };
        (!self.form.is_date_nullable || key.nulls_first == key.descending).then_some(direction)
    }

    /// If `window` gives the `date` of the neighbouring row, the way in which a scan brings that.
    pub(super) fn neighbour_direction(&self, window: &Window, date: &Scalar) -> Option<Direction> {
        let WindowFunction::Shift { argument, offset: offset @ (1 | -1), default } = &window.function else {
            return None;
        };
        let is_plain = window.partition.is_empty() && is_null(default) && !self.form.is_date_nullable;
        let direction = match &window.order[..] {
            [] => UNORDERED,
            [key] if key.value == *date => self.direction_of(key)?,
            _ => return None,
        };
        let is_own = argument == date && self.form.date_of(date) == Some(window.row);
        (is_plain && is_own).then_some(if *offset < 0 { direction } else { direction.opposite() })
    }

    /// See `Definition::Gap`.
    pub(super) fn gap(&mut self, window: &Window, bits: usize) -> Planned<Value> {
        let direction = self
            .form
            .date(window.row)
            .and_then(|date| self.neighbour_direction(window, &date))
            .ok_or(NoRule)?;
        let valid = self.at(window.row, &window.filter)?.table.valid;
        let c = &mut self.lowering.circuit;
        let gap = Number::unsigned(&self.timeline.gap(c, direction, valid, bits));
        let has_neighbour = self.timeline.keys.before(c, direction, Op::Max, &[valid])[0];
        Ok(Value::exact(Type::Integer, gap).or_null(c, !has_neighbour))
    }
}

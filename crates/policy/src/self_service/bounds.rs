//! How many values an expression can take, and whether it is a plain measure, from public domains alone.
//!
//! A plain measure gives no row a weight that can be seen in the text. With weights, one sum would hold one patient's
//! value in its high digits and everybody else's in its low ones. Two sums and a subtraction still can.

use std::collections::BTreeMap;

use trefoil_schema::{Column, Domain, Schema};
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, Constant, DatePart, Function,
    JoinKind, Numeric, Rel, Scalar, Type, WindowFunction,
};

/// The most values that a stored measure may have.
const MAX_MEASURE_VALUES: f64 = (1_u64 << 32) as f64;
/// The most values that a measure may add up. Adding one to itself again and again would be a weight.
const MAX_TERMS: u32 = 6;
/// The largest constant in a measure: the days of a lifetime.
const MAX_CONSTANT: f64 = 40_000.0;
/// The most points of a score, which may weigh its terms since each is counted by itself (see `terms`).
const MAX_SCORE: f64 = 255.0;
/// In place of the divisor of a weighted score, so that it is like no other value.
const OF_A_SCORE: f64 = 0.0;
/// A range of dates that is longer than this is taken to end with the schema's bound, long after the data.
const MAX_RECORDED_YEARS: f64 = 40.0;
const DAYS_IN_YEAR: f64 = 365.2425;

/// What is public about a value. The numbers are estimates from above.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bound {
    low: f64,
    high: f64,
    /// How many different values it can take.
    pub values: f64,
    /// If it is a plain measure, how many values are added up in it.
    terms: Option<u32>,
    /// Whether it has been scaled, or made zero for some rows. Added to another value, it would then be a weight.
    is_weighed: bool,
    /// What it has been divided by, unless it is a whole constant. A choice among values that differ in this is a weight too.
    divisor: Option<f64>,
    /// Whether it adds up conditions, each with a whole weight, or choices among whole constants.
    is_score: bool,
    /// Whether a condition has chosen among several values that vary. It could put one patient's between two groups'.
    pub is_mixed: bool,
    /// Whether it is a stored date, or its month or year, that no filter can have confined to the data's years.
    pub is_open_period: bool,
    /// Whether it is one stored or listed column, at most shifted and divided by constants, as the day of a timestamp is.
    is_stored: bool,
}

impl Bound {
    const UNKNOWN: Bound = Bound {
        low: f64::MIN,
        high: f64::MAX,
        values: f64::MAX,
        terms: None,
        is_weighed: false,
        divisor: Some(1.0),
        is_score: false,
        is_mixed: false,
        is_open_period: false,
        is_stored: false,
    };
    const NULL: Bound = Bound {
        low: f64::MAX,
        high: f64::MIN,
        values: 0.0,
        terms: Some(0),
        is_weighed: false,
        divisor: None,
        is_score: true,
        is_mixed: false,
        is_open_period: false,
        is_stored: false,
    };
    const COUNT: Bound = Bound { low: 0.0, terms: Some(1), ..Bound::UNKNOWN };

    fn whole(low: f64, high: f64) -> Bound {
        Bound { low, high, values: high - low + 1.0, terms: Some(1), ..Bound::UNKNOWN }
    }

    /// The same range, for a part of a date or a date of such `parts`. It has all their weights and choices.
    fn made_of(self, parts: &[Bound]) -> Bound {
        let terms = parts.iter().map(|part| if part.is_stored { Some(1) } else { part.terms });
        Bound {
            terms: terms.reduce(|a, b| Some(a?.saturating_add(b?))).flatten(),
            is_weighed: parts.iter().any(|part| part.is_weighed && !part.is_stored),
            is_mixed: parts.iter().any(|part| part.is_mixed && !part.is_stored),
            ..self
        }
    }

    fn either(self, other: Bound) -> Bound {
        let are_alike =
            self.divisor.zip(other.divisor).is_none_or(|(a, b)| a.total_cmp(&b).is_eq() && a > OF_A_SCORE);
        Bound {
            divisor: self.divisor.or(other.divisor),
            low: self.low.min(other.low),
            high: self.high.max(other.high),
            values: self.values + other.values,
            terms: self.terms.zip(other.terms).filter(|_| are_alike).map(|(a, b)| a.max(b)),
            is_weighed: self.is_weighed || other.is_weighed,
            is_mixed: self.is_mixed || other.is_mixed || self.terms != Some(0) && other.terms != Some(0),
            is_open_period: [self, other].iter().all(|it| it.is_open_period || it.values == 0.0)
                && (self.is_open_period || other.is_open_period),
            is_stored: self.is_stored && other.values == 0.0 || other.is_stored && self.values == 0.0,
            // `terms` does not count the sides of any other choice.
            is_score: [self, other].iter().all(|it| it.is_score && it.low >= 0.0 && it.high <= 1.0),
        }
    }

    /// The same, with no more values than the whole numbers in its range.
    fn as_whole(self) -> Bound {
        let (low, high) = (self.low.floor(), self.high.ceil());
        Bound {
            low,
            high,
            values: self.values.min(high - low + 1.0).max(0.0),
            divisor: self.divisor.map(|divisor| divisor.min(1.0)),
            ..self
        }
    }

    /// Of a value that is not the same in all rows. If it is made of a constant, it is a count times that constant.
    fn weighed(self) -> Bound {
        let size = self.high.abs().max(self.low.abs());
        Bound { divisor: self.divisor.or((self.values > 0.0 && size > 1.0).then(|| 1.0 / size)), ..self }
    }

    /// Whether a date can have more years than any data has.
    fn spans_decades(self) -> bool {
        self.values.min((self.high - self.low) / DAYS_IN_YEAR) > MAX_RECORDED_YEARS
    }

    pub fn is_indicator(self) -> bool {
        self.low >= 0.0 && self.high <= 1.0 && self.terms.is_some()
    }
}

/// The bounds of the columns that have been made so far.
#[derive(Default)]
pub(crate) struct Bounds {
    columns: BTreeMap<ColumnId, Bound>,
    /// The columns that are not zero even before any filter.
    never_zero: ColumnSet,
}

impl Bounds {
    /// Notes the columns that `node` makes, and what its filter says of the others.
    pub fn follow(&mut self, node: &Rel, schema: &Schema) {
        let made: Vec<(ColumnId, Bound)> = match node {
            Rel::Scan { table, columns } => columns
                .iter()
                .map(|&(id, place)| (id, stored(&schema.tables[*table].columns[place])))
                .map(|(id, bound)| {
                    (id, Bound { is_open_period: id.ty() == Type::Date && bound.spans_decades(), ..bound })
                })
                .collect(),
            Rel::Project { columns, .. } => columns.iter().map(|(id, value)| (*id, self.of(value))).collect(),
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                aggregates.iter().map(|(id, aggregate)| (*id, self.of_aggregate(aggregate))).collect()
            }
            Rel::Window { functions, .. } => {
                functions.iter().map(|(id, it)| (*id, self.of_window(it))).collect()
            }
            Rel::UnionAll { columns, .. } => {
                let united = |sources: &[ColumnId]| Bound {
                    is_score: false,
                    ..self.chosen(&Vec::from_iter(sources.iter().map(|&id| id.into())))
                };
                columns.iter().map(|(id, sources)| (*id, united(sources))).collect()
            }
            Rel::Filter { predicate, .. } => {
                return predicate.conjuncts().iter().for_each(|term| self.narrow(term));
            }
            Rel::Shared { .. } => unreachable!("the policy is given copies"),
            Rel::Values { columns, rows } => {
                let listed = |(&id, at): (&ColumnId, usize)| {
                    let bound = self.chosen(&Vec::from_iter(
                        rows.iter().map(|row| Scalar::Literal(row[at].clone(), id.ty())),
                    ));
                    // The days to a listed date weigh a row no more than those to a stored one.
                    let is_date = id.ty() == Type::Date && bound.high.max(-bound.low) <= MAX_CONSTANT;
                    (
                        id,
                        if is_date {
                            Bound { values: bound.values, ..Bound::whole(bound.low, bound.high) }
                        } else {
                            Bound { is_score: false, is_stored: true, ..bound }
                        },
                    )
                };
                columns.iter().zip(0..).map(listed).collect()
            }
            Rel::Join { .. } | Rel::Sort { .. } => Vec::new(),
        };
        let is_new = |id: &ColumnId| !self.columns.contains_key(id);
        let never_zero =
            made.iter().filter(|(id, bound)| is_new(id) && (bound.low > 0.0 || bound.high < 0.0));
        self.never_zero.extend(never_zero.map(|(id, _)| *id));
        self.columns.extend(made);
    }

    pub fn can_be_zero(&self, column: ColumnId) -> bool {
        !self.never_zero.contains(&column)
    }

    fn narrow(&mut self, term: &Scalar) {
        let Some(id) = term.children().first().and_then(|tested| tested.as_column()) else {
            // The planner may find a range in a condition on one column that is not understood here.
            if let [id] = Vec::from_iter(term.columns())[..] {
                self.columns.entry(id).and_modify(|bound| bound.is_open_period = false);
            }
            return;
        };
        let mut bound = self.of(&id.into());
        match term {
            Scalar::InList(_, list) => bound.values = bound.values.min(list.len() as f64),
            Scalar::Compare(how, _, limit) if matches!(**limit, Scalar::Literal(..)) => match how {
                Comparison::Eq => bound.values = 1.0,
                Comparison::Lt | Comparison::Le => bound.high = bound.high.min(self.of(limit).high),
                Comparison::Gt | Comparison::Ge => bound.low = bound.low.max(self.of(limit).low),
                Comparison::Ne | Comparison::NotDistinct => {}
            },
            _ => {}
        }
        bound.is_open_period &= id.ty() == Type::Date && bound.spans_decades();
        self.columns.insert(id, bound);
    }

    /// Whether `value` may be summed over many patients. A factor for all rows alike, as in a percentage, is no weight.
    pub fn is_plain_measure(&self, value: &Scalar) -> bool {
        match value {
            Scalar::Cast(from, _) => self.is_plain_measure(from),
            Scalar::Call(Function::Float, of) => self.is_plain_measure(&of[0]),
            Scalar::Arithmetic(Arithmetic::Multiply, a, b) if is_constant(a) => self.is_plain_measure(b),
            Scalar::Arithmetic(Arithmetic::Multiply, a, b) if is_constant(b) => self.is_plain_measure(a),
            _ => self.of(value).terms.is_some_and(|terms| terms <= MAX_TERMS),
        }
    }

    pub fn of(&self, value: &Scalar) -> Bound {
        let bound = match value {
            Scalar::Literal(constant, ty) => literal(constant, *ty),
            _ if value.ty() == Type::Boolean => {
                Bound { is_weighed: true, is_score: true, ..Bound::whole(0.0, 1.0) }
            }
            Scalar::Column(id) => self.columns.get(id).copied().unwrap_or(Bound::UNKNOWN),
            Scalar::Cast(from, _) => self.of(from),
            Scalar::Arithmetic(operator, a, b) => self.arithmetic(*operator, a, b),
            Scalar::Call(Function::Float | Function::Numeric(Numeric::Mean | Numeric::OfFloat), of) => {
                self.of(&of[0])
            }
            Scalar::Call(Function::Numeric(Numeric::WholePower), of) => self.of(&of[0]),
            Scalar::Call(Function::Numeric(Numeric::Quotient), of) => {
                self.arithmetic(Arithmetic::Divide, &of[0], &of[1])
            }
            Scalar::Case { branches, otherwise } => {
                self.chosen(branches.iter().map(|(_, then)| then).chain([&**otherwise]))
            }
            Scalar::Call(function, arguments) => self.call(*function, arguments),
            _ => Bound::UNKNOWN,
        };
        let is_score = bound.is_score && bound.high.max(-bound.low) <= MAX_SCORE;
        let bound = match bound.terms {
            _ if is_constant(value) => bound,
            Some(..=MAX_TERMS) => bound.weighed(),
            _ if is_score => Bound { terms: Some(1), is_weighed: true, divisor: Some(OF_A_SCORE), ..bound },
            _ => bound.weighed(),
        };
        if matches!(value.ty(), Type::Integer | Type::Date) { bound.as_whole() } else { bound }
    }

    /// One of some values, by a condition. That weighs rows unless they are alike but for zeros and NULLs.
    fn chosen<'s>(&self, values: impl IntoIterator<Item = &'s Scalar>) -> Bound {
        let bounds: Vec<Bound> = values.into_iter().map(|value| self.of(value)).collect();
        let all = bounds.iter().copied().fold(Bound::NULL, Bound::either);
        let is_weighed =
            all.is_weighed || bounds.iter().any(|bound| bound.terms == Some(0) && bound.values > 0.0);
        let mut nonzero = bounds.iter().filter(|bound| bound.low < 0.0 || bound.high > 0.0);
        let first = nonzero.next();
        let are_alike =
            nonzero.all(|bound| first.is_some_and(|it| (it.low, it.high) == (bound.low, bound.high)));
        let is_score = all.is_score || bounds.iter().all(|it| it.is_score && it.terms == Some(0));
        Bound {
            terms: all.terms.filter(|_| are_alike).map(|terms| terms.max(1)),
            is_weighed,
            is_score,
            ..all
        }
    }

    fn arithmetic(&self, operator: Arithmetic, left: &Scalar, right: &Scalar) -> Bound {
        let (a, b) = (self.of(left), self.of(right));
        let added = a.terms.zip(b.terms).map(|(a, b)| a.saturating_add(b));
        // Indicators may be added up to a score, or taken from 1.
        let is_tally = |it: Bound, value: &Scalar| {
            it.high <= f64::from(it.terms.unwrap_or(0)) && it.low >= 0.0 && value.ty() == Type::Integer
        };
        let is_negation =
            operator == Arithmetic::Subtract && left.as_number() == Some(1) && left.ty() == Type::Integer;
        let is_score = (is_tally(a, left) || is_negation) && is_tally(b, right);
        let summed = added.filter(|_| is_score || !a.is_weighed && !b.is_weighed);
        let corners = |of: fn(f64, f64) -> f64| {
            let ends = [of(a.low, b.low), of(a.low, b.high), of(a.high, b.low), of(a.high, b.high)];
            (ends.into_iter().fold(f64::MAX, f64::min), ends.into_iter().fold(f64::MIN, f64::max))
        };
        let ((low, high), terms) = match operator {
            Arithmetic::Add => (corners(|a, b| a + b), summed),
            Arithmetic::Subtract => (corners(|a, b| a - b), summed),
            Arithmetic::Multiply => {
                (corners(|a, b| a * b), added.filter(|_| a.is_indicator() || b.is_indicator()))
            }
            Arithmetic::Divide if is_constant(right) && b.low >= 1.0 => (corners(|a, b| a / b), a.terms),
            Arithmetic::Divide => ((f64::MIN, f64::MAX), None),
            Arithmetic::Remainder => {
                let reach = b.high.abs().max(b.low.abs());
                ((if a.low >= 0.0 { 0.0 } else { -reach }, reach), None)
            }
        };
        let divisor = match operator {
            Arithmetic::Divide => Some(a.divisor.unwrap_or(1.0) * b.high),
            Arithmetic::Multiply => {
                Some(a.weighed().divisor.unwrap_or(1.0) * b.weighed().divisor.unwrap_or(1.0))
            }
            _ => a.divisor.into_iter().chain(b.divisor).reduce(|a, b| a * b),
        };
        Bound {
            divisor,
            low: low.max(f64::MIN),
            high: high.min(f64::MAX),
            values: (a.values * b.values).min(f64::MAX),
            terms,
            is_mixed: a.is_mixed || b.is_mixed,
            is_stored: match operator {
                Arithmetic::Add | Arithmetic::Subtract => {
                    a.is_stored && is_constant(right) || b.is_stored && is_constant(left)
                }
                Arithmetic::Divide => a.is_stored && is_constant(right) && b.low >= 1.0,
                Arithmetic::Multiply | Arithmetic::Remainder => false,
            },
            // A difference, such as an age, fills more of its range.
            is_open_period: (a.is_open_period || b.is_open_period)
                && matches!(operator, Arithmetic::Add | Arithmetic::Multiply),
            is_score: a.is_score
                && b.is_score
                && match operator {
                    Arithmetic::Add | Arithmetic::Subtract => true,
                    Arithmetic::Multiply => {
                        is_constant(left) || is_constant(right) || a.is_indicator() && b.is_indicator()
                    }
                    _ => false,
                },
            is_weighed: a.is_weighed
                || b.is_weighed
                || !matches!(operator, Arithmetic::Add | Arithmetic::Subtract),
        }
    }

    fn call(&self, function: Function, arguments: &[Scalar]) -> Bound {
        // Scales make no more values than the numbers that have them.
        let arguments = if let Function::Numeric(operation) = function {
            &arguments[..operation.arguments()]
        } else {
            arguments
        };
        let bounds: Vec<Bound> = arguments.iter().map(|argument| self.of(argument)).collect();
        let (first, any) = (bounds[0], bounds.iter().copied().fold(Bound::NULL, Bound::either));
        // A constant caps the others, which may be NULL.
        let constants =
            || arguments.iter().zip(&bounds).filter(|(it, _)| is_constant(it)).map(|(_, bound)| bound);
        let per =
            |days: f64| Bound { values: first.values.min((first.high - first.low) / days + 2.0), ..first };
        match function {
            Function::Coalesce => any,
            Function::Least => {
                Bound { high: constants().fold(any.high, |high, it| high.min(it.high)), ..any }
            }
            Function::Greatest => Bound { low: constants().fold(any.low, |low, it| low.max(it.low)), ..any },
            Function::Abs => Bound { low: 0.0, high: first.high.abs().max(first.low.abs()), ..first },
            Function::Floor | Function::RoundHalfToEven | Function::Short => first.as_whole(),
            Function::Extract(DatePart::Year | DatePart::AstronomicalYear) => {
                let years =
                    Bound::whole(1969.0 + first.low / DAYS_IN_YEAR, 1971.0 + first.high / DAYS_IN_YEAR);
                Bound { is_open_period: first.is_open_period, ..years.made_of(&bounds) }
            }
            Function::Extract(DatePart::DayOfYear) => Bound::whole(1.0, 366.0).made_of(&bounds),
            Function::Extract(_) => Bound::whole(0.0, 31.0).made_of(&bounds),
            Function::DateTrunc(DatePart::Year) => per(365.0),
            Function::DateTrunc(DatePart::Quarter) => per(90.0),
            Function::DateTrunc(_) => per(28.0),
            Function::MakeDate => {
                Bound::whole((first.low - 1971.0) * DAYS_IN_YEAR, (first.high - 1968.0) * DAYS_IN_YEAR)
                    .made_of(&bounds)
            }
            Function::AddMonths(months) => {
                let days = f64::from(months) * 31.0;
                Bound { low: first.low + days.min(0.0), high: first.high + days.max(0.0), ..first }
            }
            Function::Substring { take: Some(1), .. } => {
                Bound { values: first.values.min(256.0), ..Bound::UNKNOWN }
            }
            _ => Bound {
                values: bounds.iter().map(|it| it.values).product::<f64>().min(f64::MAX),
                is_open_period: bounds.iter().any(|it| it.is_open_period),
                ..Bound::UNKNOWN
            },
        }
    }

    /// An aggregate within one patient.
    fn of_aggregate(&self, aggregate: &Aggregate) -> Bound {
        use AggregateFunction::*;
        let argument = self.of(&aggregate.argument);
        match aggregate.function {
            Count if aggregate.distinct => Bound { high: argument.values, ..Bound::COUNT },
            Count => Bound::COUNT,
            // A row that is not the one chosen would lend it its terms.
            Min | Max | PercentileDisc { .. } | PercentileCont { .. }
                if argument.divisor == Some(OF_A_SCORE) =>
            {
                Bound { terms: None, is_score: false, ..argument }
            }
            Min | Max | PercentileDisc { .. } => argument,
            Avg | PercentileCont { .. } => Bound { values: f64::MAX, is_score: false, ..argument },
            Sum if argument.low >= 0.0 => Bound {
                terms: argument.terms,
                is_weighed: argument.is_weighed && argument.high > 1.0,
                divisor: argument.weighed().divisor.or(Some(1.0)),
                ..Bound::COUNT
            },
            Sum => Bound {
                low: f64::MIN,
                high: f64::MAX,
                values: f64::MAX,
                is_stored: false,
                ..argument.weighed()
            },
            _ => Bound::UNKNOWN,
        }
    }

    fn of_window(&self, function: &WindowFunction) -> Bound {
        match function {
            WindowFunction::Aggregate(aggregate, _) => self.of_aggregate(aggregate),
            WindowFunction::Adjustment(_) => Bound::UNKNOWN,
            ranking if ranking.scalars().is_empty() => Bound::COUNT,
            copying => copying.scalars().into_iter().map(|it| self.of(it)).fold(Bound::NULL, Bound::either),
        }
    }
}

fn is_constant(value: &Scalar) -> bool {
    value.columns().is_empty()
}

fn unit(ty: Type) -> f64 {
    (0..ty.scale().unwrap_or(0)).map(|_| 10.0).product()
}

fn literal(constant: &Constant, ty: Type) -> Bound {
    match constant {
        Constant::Null => Bound::NULL,
        Constant::Text(_) => Bound { values: 1.0, ..Bound::UNKNOWN },
        Constant::Number(units) => {
            let number = *units as f64 / unit(ty);
            Bound {
                low: number,
                high: number,
                values: 1.0,
                terms: (number.abs() <= MAX_CONSTANT && number.fract() == 0.0).then_some(0),
                is_score: ty.is_number() && number.fract() == 0.0,
                ..Bound::NULL
            }
        }
    }
}

fn stored(column: &Column) -> Bound {
    let (low, high, values) = match &column.domain {
        &Domain::Range { min, max } => (min as f64, max as f64, max.abs_diff(min) as f64 + 1.0),
        Domain::Ordinals(list) => (list[0] as f64, list[list.len() - 1] as f64, list.len() as f64),
        Domain::Strings(list) => return Bound { values: list.len() as f64, ..Bound::UNKNOWN },
        Domain::Text { bytes: 1 } => return Bound { values: 256.0, ..Bound::UNKNOWN },
        Domain::Text { .. } => return Bound::UNKNOWN,
    };
    let unit = unit(Type::of(column.ty));
    Bound {
        low: low / unit,
        high: high / unit,
        values,
        terms: (high - low < MAX_MEASURE_VALUES).then_some(1),
        is_stored: true,
        ..Bound::UNKNOWN
    }
}

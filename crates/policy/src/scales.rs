//! The last digits of a sum come from those of its terms that have the most, and these may be a few patients'.
//!
//! In `SUM(x / 9973)` the smallest quotients have four more digits than the others, and in
//! `SUM(COALESCE(rare_amount, whole_number))` all the cents are the rare rows'. A sum also has the greatest *scale* of its
//! terms, whatever their digits are, and that shows in the length of a mean or a quotient. So self-service counts the patients
//! who go beyond each place at which a term can end, unless the query rounds what would show it.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, Comparison, Field, Function, JoinKind, Numeric, Rel,
    Scalar, Type,
};

/// Numbers of digits after the point.
type Places = BTreeSet<u8>;

/// A quotient or a mean of less than 10^12 has at least so many, and from there on four at a time.
const FEWEST_OF_A_QUOTIENT: u8 = 8;
/// It has at most so many more than its dividend, and one for each digit of its divisor.
const MOST_OF_A_QUOTIENT: u8 = 20;
/// The digits of a count of rows.
const DIGITS_OF_A_COUNT: u8 = 12;
/// Any more are an error.
const MOST_PLACES: u8 = 110;
/// In place of the last place that shows, for a scale that only means read. They hide any that is less than their own.
const OF_A_MEAN: u8 = u8::MAX - 1;

/// A value that has been divided by constants. That moves its last digits, and does not hide them.
#[derive(Clone)]
struct Divided {
    divisors: Vec<Scalar>,
    /// The places at which it could end before.
    ends: Places,
}

/// What is known of the digits in each column.
#[derive(Default)]
pub(crate) struct Scales {
    /// The scales that the column can hold, if it is one.
    choices: BTreeMap<ColumnId, Places>,
    /// The places at which its values can end. Constants are left to `constants`.
    ends: BTreeMap<ColumnId, Places>,
    divided: BTreeMap<ColumnId, Divided>,
    /// The last place that the query lets show, of the columns that it reads.
    shown: BTreeMap<ColumnId, u8>,
}

impl Scales {
    /// Before any column of the query `rel` has been made.
    pub fn new(rel: &Rel, fields: &[Field]) -> Scales {
        let mut scales = Scales::default();
        fields.iter().for_each(|field| scales.show(&field.column.into(), u8::MAX));
        rel.walk(&mut |node| match node {
            Rel::Project { columns, .. } => columns
                .iter()
                .filter(|(id, value)| value.as_column() != Some(*id))
                .for_each(|(_, value)| scales.show(value, u8::MAX)),
            _ => node.columns_read().into_iter().for_each(|id| scales.show(&id.into(), u8::MAX)),
        });
        scales
    }

    /// Notes that `value` shows up to some `place`.
    fn show(&mut self, value: &Scalar, place: u8) {
        use Numeric::{Deviation, Mean, Variance};
        match value {
            Scalar::Column(id) => {
                _ = self.shown.entry(*id).and_modify(|it| *it = place.max(*it)).or_insert(place)
            }
            Scalar::Cast(from, to) if to.is_number() => {
                self.show(from, place.min(to.scale().unwrap_or(u8::MAX)))
            }
            Scalar::Call(Function::Numeric(Mean | Variance | Deviation), operands) => {
                self.show(&operands[0], place);
                operands[1].columns().into_iter().for_each(|id| self.show(&id.into(), place.min(OF_A_MEAN)));
            }
            _ => value.children().into_iter().for_each(|child| self.show(child, u8::MAX)),
        }
    }

    /// Notes the columns that `node` makes.
    pub fn follow(&mut self, node: &Rel) {
        let made: Vec<(ColumnId, Vec<Scalar>)> = match node {
            Rel::Project { columns, .. } => {
                columns.iter().map(|(id, value)| (*id, vec![value.clone()])).collect()
            }
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                aggregates.iter().map(|(id, aggregate)| (*id, vec![aggregate.argument.clone()])).collect()
            }
            Rel::Window { functions, .. } => {
                functions.iter().map(|(id, it)| (*id, it.scalars().into_iter().cloned().collect())).collect()
            }
            Rel::UnionAll { columns, .. } => columns
                .iter()
                .map(|(id, sources)| (*id, sources.iter().map(|&id| id.into()).collect()))
                .collect(),
            _ => Vec::new(),
        };
        for (id, values) in made {
            self.choices.insert(id, values.iter().flat_map(|value| self.choices(value)).collect());
            self.ends.insert(id, values.iter().flat_map(|value| self.ends(value)).collect());
            let divided = self.divided_among(&values);
            self.divided.extend(divided.map(|divided| (id, divided)));
        }
    }

    fn divided(&self, value: &Scalar) -> Option<Divided> {
        match value {
            _ if value.columns().is_empty() || !value.ty().is_number() || value.ty() == Type::Integer => None,
            Scalar::Column(id) => self.divided.get(id).cloned(),
            Scalar::Arithmetic(Arithmetic::Divide, ..)
            | Scalar::Call(Function::Numeric(Numeric::Quotient), _) => {
                let [dividend, divisor] = value.arguments()[..] else { unreachable!("it has two operands") };
                let undivided = || Divided { divisors: Vec::new(), ends: self.ends(dividend) };
                let mut divided = self.divided(dividend).unwrap_or_else(undivided);
                divided.divisors.push(divisor.unconverted().clone());
                divisor.columns().is_empty().then_some(divided)
            }
            _ => self.divided_among(alternatives(value)),
        }
    }

    /// The allow-list has seen to it that the `values` of a choice are divided alike.
    fn divided_among<'s>(&self, values: impl IntoIterator<Item = &'s Scalar>) -> Option<Divided> {
        let each = values.into_iter().filter_map(|value| self.divided(value));
        each.reduce(|a, b| Divided { ends: &a.ends | &b.ends, ..a })
    }

    fn choices(&self, scale: &Scalar) -> Places {
        let each = |scales: &[&Scalar]| Vec::from_iter(scales.iter().map(|scale| self.choices(scale)));
        match scale {
            Scalar::Literal(..) if scale.ty().is_number() => {
                scale.as_number().and_then(|number| u8::try_from(number).ok()).into_iter().collect()
            }
            Scalar::Column(id) => self.choices.get(id).cloned().unwrap_or_default(),
            Scalar::Case { .. } => each(&alternatives(scale)).into_iter().flatten().collect(),
            Scalar::Arithmetic(Arithmetic::Add, ..) => combined(each(&scale.children()), u8::saturating_add),
            Scalar::Call(Function::Greatest, _) => combined(each(&scale.children()), u8::max),
            Scalar::Call(Function::Scale(operation), operands) => {
                let theirs = combined(each(&scale.children()[operation.arguments()..]), u8::max);
                rounded(*operation, operands, theirs)
            }
            Scalar::Call(Function::RowScale | Function::Tagged, operands) => self.choices(&operands[1]),
            Scalar::Call(Function::Tag, tagged) => self.choices(&tagged[0]),
            _ => Places::new(),
        }
    }

    fn ends(&self, value: &Scalar) -> Places {
        let each = |values: Vec<&Scalar>| Vec::from_iter(values.into_iter().map(|value| self.ends(value)));
        let ends = match value {
            _ if value.columns().is_empty() || !value.ty().is_number() => return Places::new(),
            Scalar::Column(id) if let Some(ends) = self.ends.get(id) => ends.clone(),
            Scalar::Column(id) => id.ty().scale().into_iter().collect(),
            Scalar::Arithmetic(Arithmetic::Multiply, ..) => {
                combined(each(value.children()), u8::saturating_add)
            }
            Scalar::Arithmetic(Arithmetic::Divide, ..) => Places::from([MOST_PLACES]),
            Scalar::Call(Function::Numeric(operation), operands) => {
                let scales = operands[operation.arguments()..].iter().flat_map(|scale| self.choices(scale));
                let mut ends = rounded(*operation, operands, scales.collect());
                // The mean of one value ends where that does.
                if *operation == Numeric::Mean {
                    ends.extend(self.ends(&operands[0]));
                }
                ends
            }
            // A sum ends where any of its terms does, since a constant can stand in for the others.
            _ => each(alternatives(value)).into_iter().flatten().collect(),
        };
        match value.ty().scale() {
            Some(0) => Places::from([0]),
            held => ends.into_iter().map(|place| place.min(held.unwrap_or(MOST_PLACES))).collect(),
        }
    }
}

/// The operands of `value`, without the conditions that choose among them.
fn alternatives(value: &Scalar) -> Vec<&Scalar> {
    let Scalar::Case { branches, otherwise } = value else { return value.children() };
    branches.iter().map(|(_, then)| then).chain([&**otherwise]).collect()
}

fn combined(each: Vec<Places>, by: fn(u8, u8) -> u8) -> Places {
    let both = |a: Places, b: Places| a.iter().flat_map(|&a| b.iter().map(move |&b| by(a, b))).collect();
    each.into_iter().filter(|places| !places.is_empty()).reduce(both).unwrap_or_default()
}

/// The scales that PostgreSQL can give to the result of an `operation`, whose operands have `theirs`.
fn rounded(operation: Numeric, operands: &[Scalar], theirs: Places) -> Places {
    let divisor = match operation {
        Numeric::Quotient => operands[1].as_number().map_or(MOST_PLACES, digits),
        Numeric::Mean => DIGITS_OF_A_COUNT,
        Numeric::WholePower => return theirs,
        _ => return (0..=MOST_PLACES / 2).collect(),
    };
    let most = theirs.last().unwrap_or(&0).saturating_add(MOST_OF_A_QUOTIENT + divisor).min(MOST_PLACES);
    combined(vec![(FEWEST_OF_A_QUOTIENT..=most).step_by(4).collect(), theirs], u8::max)
}

fn digits(number: i128) -> u8 {
    number.unsigned_abs().checked_ilog10().map_or(0, |log| log as u8 + 1)
}

/// A measure without its constant factors, and its last place that shows if `value` does up to some `place`.
fn without_factors(value: &Scalar, place: u8) -> (&Scalar, u8) {
    match value {
        Scalar::Arithmetic(Arithmetic::Multiply, a, b)
            if a.columns().is_empty() || b.columns().is_empty() =>
        {
            let (factor, other) = if a.columns().is_empty() { (a, b) } else { (b, a) };
            without_factors(
                other,
                factor.unconverted().as_number().map_or(u8::MAX, digits).saturating_add(place),
            )
        }
        Scalar::Cast(from, to) if from.ty().is_number() && without_factors(from, 0).1 > 0 => {
            without_factors(from, place.min(to.scale().unwrap_or(u8::MAX)))
        }
        Scalar::Call(Function::Float, of) => without_factors(&of[0], place),
        _ => (value, place),
    }
}

impl Scales {
    /// The conditions on a row for reaching the last digits of the aggregate `id`. Nobody need meet one, but a few must not.
    pub fn last_digits(&self, id: ColumnId, of: &Aggregate) -> Vec<Scalar> {
        match of.function {
            AggregateFunction::Count => Vec::new(),
            _ if of.is_scale() => self.reaching_each_scale(id, &of.argument),
            _ => self.beyond_each_place(id, &of.argument),
        }
    }

    fn reaching_each_scale(&self, id: ColumnId, scale: &Scalar) -> Vec<Scalar> {
        let value = scale.children()[0];
        // A large factor would leave a mean none of its own digits after the point.
        let is_large = without_factors(value, 0).1 > FEWEST_OF_A_QUOTIENT / 2;
        let hidden = match self.shown.get(&id) {
            _ if is_large => 0,
            None => return Vec::new(),
            Some(&place) if place <= FEWEST_OF_A_QUOTIENT => return Vec::new(),
            Some(&OF_A_MEAN) => FEWEST_OF_A_QUOTIENT / 2,
            Some(_) => 0,
        };
        let choices = self.choices(scale).into_iter().skip(1).filter(|&it| it > hidden);
        choices.map(|it| scale.clone().compare(Comparison::Ge, Scalar::integer(it.into()))).collect()
    }

    fn beyond_each_place(&self, id: ColumnId, value: &Scalar) -> Vec<Scalar> {
        let (measure, shown) = without_factors(value, self.shown.get(&id).copied().unwrap_or(0));
        let mut conditions = beyond_each_of(measure, &self.ends(measure), shown);
        if let Some(Divided { divisors, ends }) = self.divided(measure)
            && let Some(&scale) = ends.last()
        {
            let times = |value: Scalar, divisor| value.arithmetic(Arithmetic::Multiply, divisor);
            let dividend = divisors.into_iter().fold(measure.clone(), times);
            let dividend =
                if scale <= FEWEST_OF_A_QUOTIENT { dividend.cast(Type::Decimal { scale }) } else { dividend };
            conditions.extend(beyond_each_of(&dividend, &ends, shown));
        }
        conditions
    }
}

/// Whether `measure` has digits beyond each of its `ends` but the last, as far as they are `shown`.
fn beyond_each_of(measure: &Scalar, ends: &Places, shown: u8) -> Vec<Scalar> {
    let is_beyond = |&scale| {
        let rounded = measure.clone().cast(Type::Decimal { scale });
        let differs = |it: Scalar| it.cast(measure.ty()).compare(Comparison::Ne, measure.clone());
        match measure.ty() {
            // The float that is nearest to a short number has many digits, which say nothing more.
            Type::Double => Scalar::all([differs(rounded.clone()), differs(rounded.nearest_float())]),
            _ => differs(rounded),
        }
    };
    ends.iter().rev().skip(1).filter(|&&place| place < shown).map(is_beyond).collect()
}

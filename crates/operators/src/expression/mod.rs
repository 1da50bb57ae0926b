//! Scalar expressions as circuits, with PostgreSQL's meaning.

mod arithmetic;
mod calendar;
mod float_text;
mod like;
mod memo;
mod numeric;
mod powers;
mod regex;
mod search;
mod sets;
mod spell;
mod steps;
mod tabulate;
mod text;
mod unrounded;

use std::collections::BTreeMap;

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Arithmetic, ColumnId, Comparison, DatePart, Function, Numeric, Scalar, Type};

pub use self::memo::share_tables;
pub use self::steps::Steps;
use crate::GroupLookup;
use crate::Value;
use crate::number::Ratio;
pub use sets::{restrictions, test as membership_test};
use text::Text;

/// Messages of faults, each with the rows that raise it.
pub(crate) type Raised = Vec<(&'static str, Wire)>;

/// The error of an expression that reads no column, if PostgreSQL raises it too. It has room for larger and longer numbers.
pub fn error_of_constant(constant: &Scalar) -> Option<&'static str> {
    let (_, raised) = Evaluator::run(&mut Circuit::new(), &BTreeMap::new(), constant);
    let (first, _) = raised.into_iter().find(|&(_, rows)| rows == Wire::ONE)?;
    let our_limits = [
        "a number is out of range",
        "value out of range",
        "a logarithm or a power has",
        "a text is too long",
    ];
    (!our_limits.iter().any(|limit| first.starts_with(limit))).then_some(first)
}

/// The evaluation of one expression.
pub(crate) struct Evaluator<'a> {
    c: &'a mut Circuit,
    columns: &'a BTreeMap<ColumnId, Value>,
    raised: Raised,
    /// Set while an expression is worked out for every possibility of its operands.
    is_tabulating: bool,
    /// The fractions that have been worked out, with their faults. A formula repeats them, and so does its scale.
    fractions: BTreeMap<Scalar, (Value, Raised)>,
    /// Set once a table of logarithms or powers has been made in vain. Each takes long.
    shuns_tables_of_powers: bool,
}

impl<'a> Evaluator<'a> {
    fn new(c: &'a mut Circuit, columns: &'a BTreeMap<ColumnId, Value>, is_tabulating: bool) -> Evaluator<'a> {
        let (raised, fractions) = Default::default();
        Evaluator { c, columns, raised, is_tabulating, fractions, shuns_tables_of_powers: false }
    }
}

impl Evaluator<'_> {
    pub fn run(c: &mut Circuit, columns: &BTreeMap<ColumnId, Value>, scalar: &Scalar) -> (Value, Raised) {
        let mut evaluator = Evaluator::new(c, columns, false);
        (evaluator.value(scalar), evaluator.raised)
    }

    fn value(&mut self, scalar: &Scalar) -> Value {
        if !matches!(scalar, Scalar::Call(..) | Scalar::Arithmetic(..)) || scalar.ty() != Type::Double {
            return self.new_value(scalar);
        }
        if let Some((value, raised)) = self.fractions.get(scalar) {
            self.raised.extend(raised);
            return value.clone();
        }
        let before = self.raised.len();
        let value = self.new_value(scalar);
        self.fractions.insert(scalar.clone(), (value.clone(), self.raised[before..].to_vec()));
        value
    }

    /// An expression that reads only what the rows have been told by their groups.
    fn for_each_group(&mut self, scalar: &Scalar) -> Option<Value> {
        (scalar.as_column().is_none() && GroupLookup::is_in_use(self.c)).then_some(())?;
        let read = scalar.columns().into_iter().map(|id| (id, &self.columns[&id]));
        let (lookup, columns) = GroupLookup::behind(self.c, read)?;
        let (value, raised) = Evaluator::run(self.c, &columns, scalar);
        for (message, groups) in raised {
            let rows = lookup.wire(self.c, groups);
            self.raise(message, rows);
        }
        Some(lookup.value(self.c, &value))
    }

    fn new_value(&mut self, scalar: &Scalar) -> Value {
        if let Some(value) = self.for_each_group(scalar) {
            return value;
        }
        if let Some((operand, set)) = sets::test(scalar) {
            let (operand, set) = match operand {
                // A date that does not bring its year is sooner compared than divided.
                Scalar::Call(Function::Extract(DatePart::Year), of)
                    if matches!(of[0], Scalar::Arithmetic(..))
                        && of[0].ty() == Type::Date
                        && let Some(days) = set.renumbered(calendar::new_years_day) =>
                {
                    (&of[0], days)
                }
                _ => (operand, set),
            };
            let operand = self.value(operand);
            return Value::boolean(operand.is_in(self.c, &set)).or_null(self.c, operand.null);
        }
        if let Some(value) = self.tabulated(scalar) {
            return value;
        }
        if let Scalar::Compare(how, left, right) = scalar
            && let Some(value) = self.compare_unrounded(*how, left, right)
        {
            return value;
        }
        if let Some(days) = self.length_of_months(scalar).or_else(|| self.week(scalar)) {
            return days;
        }
        match scalar {
            Scalar::Column(id) => self.columns[id].clone(),
            Scalar::Literal(constant, ty) => Value::constant(constant, *ty),
            Scalar::And(terms) => self.connective(terms, false),
            Scalar::Or(terms) => self.connective(terms, true),
            Scalar::Case { branches, otherwise } => self.case(branches, otherwise),
            Scalar::Call(Function::Coalesce, arguments) => self.coalesce(arguments),
            Scalar::Call(Function::Quiet, arguments) => self.quiet(&arguments[0], &arguments[1]),
            Scalar::Call(Function::Least, arguments)
                if let [Scalar::Arithmetic(Arithmetic::Divide, dividend, divisor), cap] = &arguments[..]
                    && let Some(most) =
                        cap.as_number().filter(|_| arguments.iter().all(|it| it.ty() == Type::Integer)) =>
            {
                let operands = [dividend, divisor].map(|operand| self.value(operand));
                let operands = [self.quotient_up_to(&arguments[0], &operands, most), self.value(cap)];
                self.extreme(&operands, Comparison::Lt)
            }
            Scalar::IsNull(operand) => Value::boolean(self.value(operand).null),
            _ => {
                let cut = digits_that_matter(scalar);
                let operands: Vec<Value> =
                    scalar.children().into_iter().map(|child| self.operand(child, cut)).collect();
                self.tabulated_text(scalar, &operands).unwrap_or_else(|| self.apply(scalar, &operands))
            }
        }
    }

    /// `(date + months) - date`, which takes neither the addition nor the subtraction.
    fn length_of_months(&mut self, scalar: &Scalar) -> Option<Value> {
        let Scalar::Arithmetic(Arithmetic::Subtract, later, date) = scalar else { return None };
        let Scalar::Call(Function::AddMonths(months), of) = &**later else { return None };
        let date = (of[0] == **date && !scalar.can_fail()).then(|| self.value(date))?;
        let days = calendar::days_in_months(self.c, &date, *months)?;
        Some(Value::exact(scalar.ty(), days).with_null(date.null))
    }

    /// A date less its days since Monday. Only one day in seven is then a group.
    fn week(&mut self, scalar: &Scalar) -> Option<Value> {
        let Scalar::Arithmetic(Arithmetic::Subtract, date, days) = scalar else { return None };
        let Scalar::Call(Function::Extract(DatePart::DayOfWeek), of) = &**days else { return None };
        let is_eve = matches!(&of[0], Scalar::Arithmetic(Arithmetic::Add, day, step) if day == date && step.as_number() == Some(-1));
        let date = (is_eve && !date.can_fail()).then(|| self.value(date))?;
        Some(calendar::monday(self.c, &date)?.with_null(date.null))
    }

    /// The value of `scalar`; or, if `cut` is given, one that compares alike with all numbers of so many digits.
    fn operand(&mut self, scalar: &Scalar, cut: Option<u8>) -> Value {
        match scalar {
            Scalar::Call(
                Function::Numeric(operation @ (Numeric::Quotient | Numeric::Mean | Numeric::Exp)),
                operands,
            ) if cut.is_some() => {
                let operands: Vec<Value> = operands.iter().map(|operand| self.value(operand)).collect();
                let null =
                    word::any(self.c, &operands.iter().map(|operand| operand.null).collect::<Vec<_>>());
                self.only_where(!null, |this| {
                    this.once((Function::Numeric(*operation), cut), &operands, |this| {
                        this.numeric(*operation, &operands, cut)
                    })
                })
                .with_null(null)
            }
            Scalar::Arithmetic(Arithmetic::Subtract, zero, negated) if cut.is_some() && is_zero(zero) => {
                let operands = [self.value(zero), self.operand(negated, cut)];
                self.apply(scalar, &operands)
            }
            _ => self.value(scalar),
        }
    }

    /// The top operation of `scalar`, on operands that have all been evaluated.
    fn apply(&mut self, scalar: &Scalar, operands: &[Value]) -> Value {
        match scalar {
            Scalar::Compare(comparison, ..) => return operands[0].compare(self.c, *comparison, &operands[1]),
            Scalar::Call(Function::Least, _) => return self.extreme(operands, Comparison::Lt),
            Scalar::Call(Function::Greatest, _) => return self.extreme(operands, Comparison::Gt),
            _ => {}
        }
        let null = word::any(self.c, &operands.iter().map(|operand| operand.null).collect::<Vec<_>>());
        let first = &operands[0];
        let value = self.only_where(!null, |this| match scalar {
            Scalar::Not(_) => Value::boolean(!first.truth(this.c)),
            Scalar::Arithmetic(operator, ..) => this.arithmetic(*operator, first, &operands[1]),
            Scalar::Like(_, pattern) => Value::boolean(Text::of(this.c, first).is_like(this.c, pattern)),
            Scalar::Call(Function::Matches { ignores_case }, arguments) => {
                Value::boolean(Text::of(this.c, first).has_match(this.c, &arguments[1], *ignores_case))
            }
            Scalar::Cast(_, Type::Text) => spell::as_text(this.c, first),
            Scalar::Cast(_, ty) => arithmetic::cast(this.c, first, *ty),
            Scalar::Call(function, _) if scalar.ty() == Type::Double => {
                this.once((*function, None), operands, |this| this.call(*function, operands))
            }
            Scalar::Call(function, _) => this.call(*function, operands),
            _ => unreachable!("{scalar:?} is evaluated whole"),
        });
        value.with_null(null)
    }

    fn call(&mut self, function: Function, operands: &[Value]) -> Value {
        let (c, first) = (&mut *self.c, &operands[0]);
        match function {
            Function::Abs => arithmetic::absolute(c, first),
            Function::Floor => {
                let ratio = first.bounded_ratio(c);
                Value::exact(Type::Integer, ratio.floor(c)).between(ratio.low, ratio.high)
            }
            Function::RoundHalfToEven => Value::exact(Type::Integer, first.ratio(c).round_half_to_even(c)),
            Function::Float => arithmetic::nearest_float(c, first, Ratio::to_float),
            Function::Real => arithmetic::nearest_float(c, first, Ratio::to_real),
            Function::Mean => Value::double(first.ratio(c).over(operands[1].number(c))),
            Function::Numeric(operation) => self.numeric(operation, operands, None),
            Function::Scale(operation) => self.scale(operation, operands),
            Function::QuotientText => self.quotient_text(operands),
            Function::FloatText => float_text::float_text(c, first),
            Function::Short => self.short(first),
            Function::HasMinus => self.has_minus(first),
            Function::WithScale | Function::WithDays => first.clone(),
            Function::RowScale => operands[1].clone(),
            Function::ScaleOf => unreachable!("the front end has answered it"),
            Function::Tagged => self.tagged(first, &operands[1]),
            Function::Tag => numeric::tag(c, first),
            Function::Sqrt | Function::Ln | Function::Exp | Function::Power => {
                Value::double(self.real_function(function, operands))
            }
            Function::Extract(part) => calendar::extract(c, first, part),
            Function::DateTrunc(part) => calendar::truncate(c, first, part),
            Function::AddMonths(months) => calendar::add_months(c, first, months),
            Function::Digits(fewest) => {
                let number = first.number(c);
                spell::padded(c, &number, fewest.into()).into()
            }
            Function::MakeDate => {
                let (date, exists) = calendar::make_date(c, operands);
                self.raise("date field value out of range", !exists);
                date
            }
            Function::Coalesce | Function::Least | Function::Greatest | Function::Quiet => {
                unreachable!("{function:?} has rules of its own for NULL")
            }
            Function::Substring { skip: 0, take: Some(count) } => {
                self.call_on_text(function, operands).as_prefix_of(first, count as usize)
            }
            _ => self.call_on_text(function, operands),
        }
    }

    fn real_function(&mut self, function: Function, operands: &[Value]) -> Ratio {
        let operands: Vec<Ratio> = operands.iter().map(|operand| operand.ratio(self.c)).collect();
        match function {
            Function::Ln => self.logarithm(&operands[0]),
            Function::Exp => self.exponential(&operands[0]),
            Function::Power => self.power(&operands[0], &operands[1]),
            _ => {
                self.check_square(&operands[0]);
                operands[0].float_root(self.c)
            }
        }
    }

    fn call_on_text(&mut self, function: Function, operands: &[Value]) -> Value {
        let c = &mut *self.c;
        let mut others: Vec<Text> = operands.iter().map(|operand| Text::of(c, operand)).collect();
        let first = others.remove(0);
        let text = match function {
            Function::Length => return Value::exact(Type::Integer, first.characters(c)),
            Function::Position => return Value::exact(Type::Integer, first.position(c, &others[0])),
            Function::ReadInteger => {
                let (number, is_integer) = spell::read_integer(c, first);
                self.raise("invalid input syntax for type integer", !is_integer);
                return Value::exact(Type::Integer, number);
            }
            Function::Upper => first.with_case_flipped(c, b'a'),
            Function::Lower => first.with_case_flipped(c, b'A'),
            Function::Substring { skip, take } => first.substring(c, skip, take),
            Function::Right(count) => first.right(c, count),
            Function::Trim { leading, trailing } => first.trim(c, leading, trailing),
            Function::Field { skip } => first.field(c, &others[0], skip),
            Function::WithoutLast(count) => first.without_last(c, count),
            Function::TrimListed { leading, trailing } => first.trim_listed(c, &others, leading, trailing),
            Function::FieldFromEnd { skip } => first.field_from_end(c, &others[0], skip),
            Function::Concat => first.concat(c, &others[0]),
            Function::Replace => first.replace(c, &others[0], &others[1]),
            _ => unreachable!("{function:?} takes no text"),
        };
        let (text, is_cut) = text.limited(c);
        self.raise("a text is too long", is_cut);
        match function {
            Function::Substring { take: Some(1), .. } | Function::Right(1) => {
                Value::from(text).as_character()
            }
            _ => text.into(),
        }
    }

    fn raise(&mut self, message: &'static str, rows: Wire) {
        if rows != Wire::ZERO {
            self.raised.push((message, rows));
        }
    }

    /// Does `work`, and lets it raise faults only in `rows`.
    fn only_where(&mut self, rows: Wire, work: impl FnOnce(&mut Self) -> Value) -> Value {
        let before = self.raised.len();
        let value = work(self);
        for (_, raised) in &mut self.raised[before..] {
            *raised = self.c.and(*raised, rows);
        }
        value
    }

    /// AND, or OR if `decisive` is true. A term raises no fault once an earlier one has decided.
    fn connective(&mut self, terms: &[Scalar], decisive: bool) -> Value {
        let (mut decided, mut nulls, mut open) = (Vec::new(), Vec::new(), Wire::ONE);
        for group in sets::by_operand(terms) {
            let term = self.only_where(open, |this| match &group[..] {
                [only] => this.value(only),
                _ if decisive => this.value(&Scalar::Or(group.iter().copied().cloned().collect())),
                _ => this.value(&Scalar::And(group.iter().copied().cloned().collect())),
            });
            let truth = term.truth(self.c).inverted_if(!decisive);
            decided.push(self.c.and(truth, !term.null));
            nulls.push(term.null);
            open = self.c.and(open, !decided[decided.len() - 1]);
        }
        let (decided, any_null) = (word::any(self.c, &decided), word::any(self.c, &nulls));
        Value::boolean(decided.inverted_if(!decisive)).with_null(self.c.and(any_null, !decided))
    }

    fn case(&mut self, branches: &[(Scalar, Scalar)], otherwise: &Scalar) -> Value {
        let (mut choices, mut passed) = (Vec::new(), Vec::new());
        let mut open = Wire::ONE;
        for (condition, result) in branches {
            let holds = self.only_where(open, |this| this.value(condition)).is_true(self.c);
            let still_open = running_and(self.c, &mut passed, !holds);
            let taken = self.c.xor(open, still_open);
            choices.push((taken, self.only_where(taken, |this| this.value(result))));
            open = still_open;
        }
        let otherwise = self.only_where(open, |this| this.value(otherwise));
        Value::select(self.c, &choices, &otherwise)
    }

    fn coalesce(&mut self, arguments: &[Scalar]) -> Value {
        let mut result = self.value(&arguments[0]);
        for argument in &arguments[1..] {
            let fallback = self.only_where(result.null, |this| this.value(argument));
            result = Value::choose(self.c, result.null, &fallback, &result.with_null(Wire::ZERO));
        }
        result
    }

    /// A `value` that is NULL where it would fail in a row that meets a `condition`.
    fn quiet(&mut self, value: &Scalar, condition: &Scalar) -> Value {
        let (is_quiet, before) = (self.value(condition).is_true(self.c), self.raised.len());
        let mut fails = Wire::ZERO;
        let value = self.only_where(!is_quiet, |this| {
            let value = this.value(value);
            fails = word::any(this.c, &Vec::from_iter(this.raised[before..].iter().map(|(_, rows)| *rows)));
            value
        });
        let is_null = self.c.and(fails, is_quiet);
        if is_null == Wire::ZERO { value } else { value.or_null(self.c, is_null) }
    }

    /// The operand that is not NULL and stands in `comparison` to all others.
    fn extreme(&mut self, operands: &[Value], comparison: Comparison) -> Value {
        if let [only] = operands {
            return only.clone();
        }
        let (left, right) = operands.split_at(operands.len() / 2);
        let (left, right) = (self.extreme(left, comparison), self.extreme(right, comparison));
        // The choice brings two dates to one origin, where they also cost half as much to compare.
        let sides = [left.clone(), right.clone()];
        let sides = if left.ty() == Type::Date { Value::unify(self.c, &sides) } else { sides.into() };
        let wins = sides[0].compare(self.c, comparison, &sides[1]).is_true(self.c);
        let choice = self.c.xor(wins, right.null);
        let chosen = Value::choose(self.c, choice, &left, &right);
        self.capped_by(chosen, comparison, [&left, &right])
    }

    /// A least number is no more than any operand that is never NULL, and a greatest no less.
    fn capped_by(&mut self, chosen: Value, comparison: Comparison, operands: [&Value; 2]) -> Value {
        let certain = || operands.into_iter().filter(|operand| operand.null == Wire::ZERO);
        if chosen.ty() == Type::Double {
            let mut ratio = chosen.ratio(self.c);
            for bound in certain().map(|operand| operand.ratio(self.c)) {
                let (low, high) = if comparison == Comparison::Lt {
                    (ratio.low.clone(), bound.high)
                } else {
                    (bound.low, ratio.high.clone())
                };
                ratio = ratio.bounded(low, high);
            }
            return Value::double(ratio).with_null(chosen.null);
        }
        if chosen.ty().scale().is_none() && chosen.ty() != Type::Date || certain().next().is_none() {
            return chosen;
        }
        let number = chosen.number(self.c);
        let (mut low, mut high) = (number.low.clone(), number.high.clone());
        for operand in certain() {
            let bound = operand.number(self.c);
            if comparison == Comparison::Lt { high = high.min(bound.high) } else { low = low.max(bound.low) }
        }
        let before = chosen.domain_size().map_or(number.span() + 1, Into::into);
        if low > high || &high - &low + 1 >= before {
            return chosen;
        }
        if chosen.ty() != Type::Integer {
            return chosen.between(low, high);
        }
        Value::exact(Type::Integer, number.within(self.c, low, high))
    }
}

/// If the top of `scalar` only compares an operand with numbers of so many digits after the point, that many.
fn digits_that_matter(scalar: &Scalar) -> Option<u8> {
    let digits =
        |side: &Scalar| if let Scalar::Cast(from, Type::Double) = side { from.ty().scale() } else { None };
    match scalar {
        Scalar::Call(Function::Floor, _) => Some(0),
        // The next digit has the halves.
        Scalar::Cast(_, ty) => Some(ty.scale()? + 1),
        Scalar::Compare(_, left, right) => digits(left).or(digits(right)),
        _ => None,
    }
}

fn is_zero(scalar: &Scalar) -> bool {
    matches!(scalar, Scalar::Cast(from, _) if from.as_number() == Some(0))
}

/// The AND of `next` and all wires given before, in logarithmic depth. `blocks` holds the ANDs of
/// runs whose lengths are the binary digits of their number.
fn running_and(c: &mut Circuit, blocks: &mut Vec<(usize, Wire)>, next: Wire) -> Wire {
    let mut block = (1, next);
    while let Some((len, earlier)) = blocks.pop_if(|earlier| earlier.0 == block.0) {
        block = (2 * len, c.and(earlier, block.1));
    }
    blocks.push(block);
    blocks.iter().fold(Wire::ONE, |all, &(_, wire)| c.and(all, wire))
}

//! Scalar expressions as circuits, with PostgreSQL's meaning.

mod arithmetic;
mod calendar;
mod like;
mod powers;
mod quotient;
mod search;
mod sets;
mod spell;
mod tabulate;
mod text;

use std::collections::BTreeMap;

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{ColumnId, Comparison, Function, Scalar, Type};

use crate::Value;
pub(crate) use sets::restrictions;
use text::Text;

/// Messages of faults, each with the rows that raise it.
pub(crate) type Raised = Vec<(&'static str, Wire)>;

/// The evaluation of one expression.
pub(crate) struct Evaluator<'a> {
    c: &'a mut Circuit,
    columns: &'a BTreeMap<ColumnId, Value>,
    raised: Raised,
    /// Set while an expression is worked out for every possibility of its operands.
    is_tabulating: bool,
}

impl Evaluator<'_> {
    pub fn run(c: &mut Circuit, columns: &BTreeMap<ColumnId, Value>, scalar: &Scalar) -> (Value, Raised) {
        let mut evaluator = Evaluator { c, columns, raised: Vec::new(), is_tabulating: false };
        (evaluator.value(scalar), evaluator.raised)
    }

    fn value(&mut self, scalar: &Scalar) -> Value {
        if let Some((operand, set)) = sets::test(scalar) {
            let operand = self.value(operand);
            return Value::boolean(operand.is_in(self.c, &set)).or_null(self.c, operand.null);
        }
        if let Some(value) = self.tabulated(scalar) {
            return value;
        }
        match scalar {
            Scalar::Column(id) => self.columns[id].clone(),
            Scalar::Literal(constant, ty) => Value::constant(constant, *ty),
            Scalar::And(terms) => self.connective(terms, false),
            Scalar::Or(terms) => self.connective(terms, true),
            Scalar::Case { branches, otherwise } => self.case(branches, otherwise),
            Scalar::Call(Function::Coalesce, arguments) => self.coalesce(arguments),
            Scalar::IsNull(operand) => Value::boolean(self.value(operand).null),
            _ => {
                let operands: Vec<Value> =
                    scalar.children().into_iter().map(|child| self.value(child)).collect();
                self.tabulated_text(scalar, &operands).unwrap_or_else(|| self.apply(scalar, &operands))
            }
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
            Scalar::Cast(_, Type::Text) => spell::as_text(this.c, first),
            Scalar::Cast(_, ty) => arithmetic::cast(this.c, first, *ty),
            Scalar::Call(function, _) => this.call(*function, operands),
            _ => unreachable!("{scalar:?} is evaluated whole"),
        });
        value.with_null(null)
    }

    fn call(&mut self, function: Function, operands: &[Value]) -> Value {
        let (c, first) = (&mut *self.c, &operands[0]);
        match function {
            Function::Abs => arithmetic::absolute(c, first),
            Function::Floor => Value::exact(Type::Integer, first.ratio(c).floor(c, 0)),
            Function::RoundHalfToEven => Value::exact(Type::Integer, first.ratio(c).round_half_to_even(c)),
            Function::Quotient => self.quotient(first, &operands[1]).value(self.c),
            Function::QuotientText => self.quotient(first, &operands[1]).text(self.c),
            Function::Sqrt => self.square_root(first),
            Function::Ln => self.logarithm(first),
            Function::Exp => self.exponential(first),
            Function::Power => self.power(first, &operands[1]),
            Function::Extract(part) => calendar::extract(c, first, part),
            Function::DateTrunc(part) => calendar::truncate(c, first, part),
            Function::AddMonths(months) => calendar::add_months(c, first, months),
            Function::DateText { first: from, last } => spell::date(c, first, from..=last).into(),
            Function::MakeDate => {
                let (date, exists) = calendar::make_date(c, operands);
                self.raise("date field value out of range", !exists);
                date
            }
            Function::Coalesce | Function::Least | Function::Greatest => {
                unreachable!("{function:?} has rules of its own for NULL")
            }
            Function::Substring { skip: 0, take: Some(count) } => {
                self.call_on_text(function, operands).as_prefix_of(first, count as usize)
            }
            _ => self.call_on_text(function, operands),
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
            Function::Concat => first.concat(c, &others[0]),
            Function::Replace => first.replace(c, &others[0], &others[1]),
            _ => unreachable!("{function:?} takes no text"),
        };
        let (text, is_cut) = text.limited(c);
        self.raise("a text is too long", is_cut);
        text.into()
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

    /// The operand that is not NULL and stands in `comparison` to all others.
    fn extreme(&mut self, operands: &[Value], comparison: Comparison) -> Value {
        if let [only] = operands {
            return only.clone();
        }
        let (left, right) = operands.split_at(operands.len() / 2);
        let (left, right) = (self.extreme(left, comparison), self.extreme(right, comparison));
        let wins = left.compare(self.c, comparison, &right).is_true(self.c);
        let choice = self.c.xor(wins, right.null);
        let chosen = Value::choose(self.c, choice, &left, &right);
        self.capped_by(chosen, comparison, [&left, &right])
    }

    /// A least number is no more than any operand that is never NULL, and a greatest no less.
    fn capped_by(&mut self, chosen: Value, comparison: Comparison, operands: [&Value; 2]) -> Value {
        if chosen.ty() != Type::Integer || operands.iter().all(|operand| operand.null != Wire::ZERO) {
            return chosen;
        }
        let number = chosen.number(self.c);
        let (mut low, mut high) = (number.low.clone(), number.high.clone());
        for operand in operands.into_iter().filter(|operand| operand.null == Wire::ZERO) {
            let bound = operand.number(self.c);
            if comparison == Comparison::Lt { high = high.min(bound.high) } else { low = low.max(bound.low) }
        }
        let before = chosen.domain_size().map_or(number.span() + 1, Into::into);
        if low > high || &high - &low + 1 >= before {
            return chosen;
        }
        Value::exact(Type::Integer, number.within(self.c, low, high))
    }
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

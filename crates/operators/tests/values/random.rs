//! Random, well-typed expressions.

use rand::prelude::*;
use trefoil_sql::{Arithmetic, Comparison, Constant, DatePart, Function, Pattern, Scalar, Type};

use crate::plain::evaluate;
use crate::world::{self, CHARACTERS, World};

const CENTS: Type = Type::Decimal { scale: 2 };
const TENTHS: Type = Type::Decimal { scale: 1 };
pub const TYPES: [Type; 8] =
    [Type::Boolean, Type::Integer, Type::Integer, CENTS, TENTHS, Type::Double, Type::Date, Type::Text];
pub const NUMBERS: [Type; 5] = [Type::Integer, Type::Integer, CENTS, TENTHS, Type::Double];

impl World {
    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    pub fn expression(&mut self, ty: Type, depth: usize) -> Scalar {
        let Some(depth) = depth.checked_sub(1) else { return self.leaf(ty) };
        match (self.random.random_range(0..10), ty) {
            (0, _) => self.expression(ty, depth),
            (1, _) => {
                let count = self.random.random_range(1..4);
                let branches = (0..count)
                    .map(|_| (self.expression(Type::Boolean, depth.max(1)), self.expression(ty, depth / 2)));
                Scalar::Case { branches: branches.collect(), otherwise: Box::new(self.expression(ty, depth)) }
            }
            (2, _) if depth > 0 || ty != Type::Boolean => {
                let count = self.random.random_range(2..4);
                let function = self.pick(&[Function::Coalesce, Function::Least, Function::Greatest]);
                self.call(function, &vec![ty; count], depth)
            }
            (_, Type::Boolean) => self.condition(depth),
            (_, Type::Date) => self.date(depth),
            (_, Type::Text) => self.text(depth),
            _ => self.number(ty, depth),
        }
    }

    fn call(&mut self, function: Function, types: &[Type], depth: usize) -> Scalar {
        Scalar::Call(function, types.iter().map(|&ty| self.expression(ty, depth)).collect())
    }

    fn leaf(&mut self, ty: Type) -> Scalar {
        let columns: Vec<_> = self.columns.iter().copied().filter(|id| id.ty() == ty).collect();
        match (self.random.random_range(0..24), ty) {
            (0, _) => Scalar::null(ty),
            (_, Type::Double) => self.leaf(CENTS).cast(ty),
            (1..6, _) => Scalar::Literal(self.constant(ty), ty),
            _ => self.pick(&columns).into(),
        }
    }

    fn constant(&mut self, ty: Type) -> Constant {
        match ty {
            Type::Boolean => Constant::Number(self.random.random_range(0..2)),
            Type::Text => Constant::Text(world::text(&mut self.random, 4)),
            Type::Date => Constant::Number(self.random.random_range(-30_000..40_000)),
            _ => Constant::Number(self.pick(&[-100, -7, -1, 0, 1, 2, 3, 4, 10, 12, 31, 365, 2027])),
        }
    }

    /// Often a value that `operand` has in some row, so that equalities hold and bounds are met.
    fn constant_for(&mut self, operand: &Scalar) -> Constant {
        let row = self.rows.choose(&mut self.random).filter(|_| self.random.random_ratio(3, 4));
        let own = row.and_then(|row| evaluate(operand, row).ok()?.constant(operand.ty()));
        own.filter(|own| *own != Constant::Null).unwrap_or_else(|| self.constant(operand.ty()))
    }

    fn comparison(&mut self) -> Comparison {
        use Comparison::*;
        self.pick(&[Eq, Ne, Lt, Le, Gt, Ge, NotDistinct])
    }

    /// A comparison of `operand` with constants.
    pub fn test(&mut self, operand: Scalar) -> Scalar {
        let ty = operand.ty();
        match self.random.random_range(0..6) {
            0 => {
                let count = self.pick(&[1, 3, 8, 60]);
                let list: std::collections::BTreeSet<_> =
                    (0..count).map(|_| self.constant_for(&operand)).collect();
                Scalar::InList(Box::new(operand), list.into_iter().collect())
            }
            1 => Scalar::And(vec![self.test(operand.clone()), self.test(operand)]),
            2 if self.random.random() => Scalar::Or(vec![self.test(operand.clone()), !self.test(operand)]),
            _ => {
                let literal = Scalar::Literal(self.constant_for(&operand), ty);
                operand.compare(self.comparison(), literal)
            }
        }
    }

    fn condition(&mut self, depth: usize) -> Scalar {
        let ty = self.pick(&TYPES);
        let operand = self.expression(ty, depth);
        match self.random.random_range(0..10) {
            0 => operand.is_null(),
            1 => !self.expression(Type::Boolean, depth),
            2 => Scalar::And((0..3).map(|_| self.expression(Type::Boolean, depth)).collect()),
            3 => Scalar::Or((0..2).map(|_| self.expression(Type::Boolean, depth)).collect()),
            4 => Scalar::Like(Box::new(self.expression(Type::Text, depth)), self.pattern()),
            5..8 if ty != Type::Double => self.test(operand),
            _ if ty == Type::Integer && self.random.random_ratio(1, 4) => operand.cast(Type::Boolean),
            _ => operand.compare(self.comparison(), self.expression(ty, depth)),
        }
    }

    fn pattern(&mut self) -> Vec<Pattern> {
        let mut pattern = Vec::new();
        for _ in 0..self.random.random_range(0..5) {
            match self.random.random_range(0..5) {
                0 | 1 if pattern.last() != Some(&Pattern::AnyMany) => pattern.push(Pattern::AnyMany),
                2 => pattern.push(Pattern::AnyOne),
                _ => pattern.extend(self.pick(&CHARACTERS).to_string().bytes().map(Pattern::Byte)),
            }
        }
        pattern
    }

    fn number(&mut self, ty: Type, depth: usize) -> Scalar {
        use Arithmetic::*;
        use DatePart::*;
        let other = self.pick(&NUMBERS);
        let (operator, right) = match (self.random.random_range(0..12), ty) {
            (0, _) => return self.call(Function::Abs, &[ty], depth),
            (1 | 2, _) => return self.expression(other, depth).cast(ty),
            (3, Type::Integer) if other != ty => return self.call(Function::Floor, &[other], depth),
            (3, Type::Integer) => return self.expression(Type::Boolean, depth).cast(ty),
            (4, Type::Integer) if other == ty => return self.call(Function::Length, &[Type::Text], depth),
            (4, Type::Integer) => {
                return self
                    .expression(Type::Date, depth)
                    .arithmetic(Subtract, self.expression(Type::Date, depth));
            }
            (5, Type::Integer) if other == CENTS => {
                return self.call(Function::Position, &[Type::Text; 2], depth);
            }
            (5, Type::Integer) if other == TENTHS => {
                let before =
                    Scalar::Literal(Constant::Text(self.pick(&["", " ", "+", "00", "-"]).into()), Type::Text);
                let digits =
                    Scalar::from(self.column("tiny")).arithmetic(Multiply, self.column("medium").into());
                let text = Scalar::Call(Function::Concat, vec![before, digits.cast(Type::Text)]);
                let texts = [text.clone(), text, self.leaf(Type::Text)];
                return Scalar::Call(Function::ReadInteger, vec![self.pick(&texts)]);
            }
            (5 | 6, Type::Integer) => {
                let part = self.pick(&[Year, Quarter, Month, Day, DayOfWeek, DayOfYear]);
                return self.call(Function::Extract(part), &[Type::Date], depth);
            }
            (7 | 8, Type::Integer) => (Divide, ty),
            (3..7, Type::Double) => (self.pick(&[Multiply, Divide]), other),
            (9, _) => (Multiply, Type::Integer),
            (10, _) if ty != Type::Double => (Remainder, ty),
            _ => (self.pick(&[Add, Subtract]), ty),
        };
        let result = self.expression(ty, depth).arithmetic(operator, self.expression(right, depth));
        if (operator, ty) == (Divide, Type::Double) { result.nearest_float() } else { result }
    }

    fn date(&mut self, depth: usize) -> Scalar {
        let function = match self.random.random_range(0..4) {
            0 => {
                let (days, operator) =
                    (self.column("medium").into(), self.pick(&[Arithmetic::Add, Arithmetic::Subtract]));
                let days = self.pick(&[days, Scalar::integer(30)]);
                return self.expression(Type::Date, depth).arithmetic(operator, days);
            }
            1 => {
                let plus = |column, step| {
                    Scalar::from(self.column(column)).arithmetic(Arithmetic::Add, Scalar::integer(step))
                };
                let fields = [plus("year", 0), plus("tiny", 3), plus("tiny", 26)];
                let mut field = |own| {
                    if self.random.random_ratio(1, 8) { self.expression(Type::Integer, depth) } else { own }
                };
                return Scalar::Call(Function::MakeDate, fields.map(&mut field).into());
            }
            2 => Function::AddMonths(self.pick(&[-25, -12, -1, 1, 2, 6, 12, 48])),
            _ => Function::DateTrunc(self.pick(&[DatePart::Year, DatePart::Quarter, DatePart::Month])),
        };
        self.call(function, &[Type::Date], depth)
    }

    fn text(&mut self, depth: usize) -> Scalar {
        let (count, ty) =
            (self.random.random_range(0..4), self.pick(&[Type::Boolean, Type::Integer, CENTS, Type::Date]));
        let function = match self.random.random_range(0..10) {
            7 | 8 => {
                let (function, literals) = self.pick(&[
                    (Function::Replace, 2),
                    (Function::Field { skip: count }, 1),
                    (Function::FieldFromEnd { skip: count }, 1),
                ]);
                let text = self.expression(Type::Text, depth);
                let literal =
                    |_| Scalar::Literal(Constant::Text(world::text(&mut self.random, 2)), Type::Text);
                return Scalar::Call(
                    function,
                    [text].into_iter().chain((0..literals).map(literal)).collect(),
                );
            }
            0 => return self.expression(ty, depth).cast(Type::Text),
            1 => return self.call(Function::Concat, &[Type::Text; 2], depth),
            2 => self.pick(&[Function::Upper, Function::Lower]),
            3 => self.pick(&[Function::Right(count), Function::WithoutLast(count)]),
            9 => {
                let (text, listed) = (self.expression(Type::Text, depth), world::text(&mut self.random, 4));
                let literals =
                    listed.chars().map(|it| Scalar::Literal(Constant::Text(it.into()), Type::Text));
                let function = Function::TrimListed { leading: count != 0, trailing: count != 1 };
                return Scalar::Call(function, [text].into_iter().chain(literals).collect());
            }
            4 => Function::Trim { leading: count != 0, trailing: count != 1 },
            _ => Function::Substring { skip: count, take: self.pick(&[None, Some(0), Some(1), Some(3)]) },
        };
        self.call(function, &[Type::Text], depth)
    }

    /// Conditions that often narrow a column's domain, or none.
    pub fn filter(&mut self) -> Scalar {
        let term = |_| match self.random.random_range(0..4) {
            0 if self.random.random() => self.expression(Type::Boolean, 1),
            0 => {
                let date = self.leaf(Type::Date);
                self.test(Scalar::Call(Function::Extract(DatePart::Year), vec![date]))
            }
            _ => {
                let column = self.pick(&self.columns.clone());
                self.test(column.into())
            }
        };
        let terms: Vec<Scalar> = (0..2).map(term).collect();
        Scalar::all(terms.into_iter().take(self.random.random_range(0..3)))
    }
}

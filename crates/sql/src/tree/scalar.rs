//! Expressions over the columns of one row, with SQL's three-valued logic.

use std::collections::BTreeMap;

use super::{ColumnId, ColumnSet, Constant, Type};

/// An expression. Unless a variant says otherwise, a NULL operand makes it NULL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scalar {
    Column(ColumnId),
    Literal(Constant, Type),
    Not(Box<Scalar>),
    /// Two or more terms; false if any is false, even beside a NULL.
    And(Vec<Scalar>),
    /// Two or more terms; true if any is true, even beside a NULL.
    Or(Vec<Scalar>),
    /// Never NULL.
    IsNull(Box<Scalar>),
    /// Both sides have the same type. A lone literal is on the right.
    Compare(Comparison, Box<Scalar>, Box<Scalar>),
    Arithmetic(Arithmetic, Box<Scalar>, Box<Scalar>),
    /// The value of the first branch whose condition is true. All values have one type.
    Case {
        branches: Vec<(Scalar, Scalar)>,
        otherwise: Box<Scalar>,
    },
    /// The constants have the operand's type, and are sorted, distinct and not NULL.
    InList(Box<Scalar>, Vec<Constant>),
    Like(Box<Scalar>, Vec<Pattern>),
    /// Between numbers (rounding half away from zero), between Booleans and integers, or to text.
    Cast(Box<Scalar>, Type),
    Call(Function, Vec<Scalar>),
}

/// How two values are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Comparison {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
    /// `IS NOT DISTINCT FROM`: NULL equals NULL, and the answer is never NULL.
    NotDistinct,
}

impl Comparison {
    /// The comparison that says the same with its sides swapped.
    pub fn flipped(self) -> Comparison {
        match self {
            Comparison::Lt => Comparison::Gt,
            Comparison::Le => Comparison::Ge,
            Comparison::Gt => Comparison::Lt,
            Comparison::Ge => Comparison::Le,
            symmetric => symmetric,
        }
    }

    /// The comparison that says the opposite, if there is one.
    pub fn negated(self) -> Option<Comparison> {
        match self {
            Comparison::Eq => Some(Comparison::Ne),
            Comparison::Ne => Some(Comparison::Eq),
            Comparison::Lt => Some(Comparison::Ge),
            Comparison::Le => Some(Comparison::Gt),
            Comparison::Gt => Some(Comparison::Le),
            Comparison::Ge => Some(Comparison::Lt),
            Comparison::NotDistinct => None,
        }
    }
}

/// An arithmetic operator. `-x` is `0 - x`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Arithmetic {
    /// Two numbers of one type, or a date (on the left) and an integer.
    Add,
    /// Two numbers of one type, a date and an integer, or two dates (which gives an integer).
    Subtract,
    /// Any two numbers. Scales add up; a double makes the product a double.
    Multiply,
    /// Any two numbers. Two integers give an integer, cut toward zero; all others give the exact fraction, as a
    /// double. Unless the divisor is a constant, that must be rounded before it is a key, is aggregated or is shown.
    /// Dividing by zero is an error.
    Divide,
    /// Two exact numbers of one type. The sign is the dividend's. Dividing by zero is an error.
    Remainder,
}

/// One element of a LIKE pattern, with its escapes resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Pattern {
    Byte(u8),
    /// `_`
    AnyOne,
    /// `%`; never twice in a row.
    AnyMany,
}

/// A part of a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DatePart {
    /// There is no year 0: 1 BC is -1.
    Year,
    Quarter,
    Month,
    /// The day of the month.
    Day,
    /// Sunday is 0.
    DayOfWeek,
    /// The first of January is 1.
    DayOfYear,
    /// The year for arithmetic, in which 1 BC is 0.
    AstronomicalYear,
}

/// A built-in function. Arguments that must be constant are part of the variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Function {
    /// The first argument that is not NULL. All have one type.
    Coalesce,
    /// The least argument that is not NULL. All have one type.
    Least,
    /// The greatest argument that is not NULL. All have one type.
    Greatest,
    Abs,
    /// Of a decimal or a double, as an integer.
    Floor,
    /// The integer nearest to a decimal or a double. A half goes to the even side.
    RoundHalfToEven,
    /// The `double precision` nearest to any number. That of an integer is an integer, and any other a double.
    Float,
    /// A total over a count that is positive, as [`AggregateFunction::Avg`](super::AggregateFunction::Avg) gives it.
    Mean,
    /// An operation on `numeric`s, as a double that is rounded where PostgreSQL rounds it. The arguments are followed by
    /// their scales: the digits that each has after its point in this row.
    Numeric(Numeric),
    /// The scale of what [`Function::Numeric`] makes of the same operands. It raises no error.
    Scale(Numeric),
    /// The text of a [`Numeric::Quotient`], with all its digits.
    QuotientText,
    /// The text of a float. Zero has no sign.
    FloatText,
    /// The first argument, whose scale is the second. Simplifying takes it away.
    WithScale,
    /// The first argument, which is the length of an interval. The second is how many days PostgreSQL keeps apart from its
    /// microseconds. Simplifying takes it away.
    WithDays,
    /// The scale of a column. No finished tree has it.
    ScaleOf,
    /// The second argument, which is the scale of the first. See [`Aggregate::greatest_scale`](super::Aggregate).
    RowScale,
    /// A number and its scale in one double, which is ordered as the number is.
    Tagged,
    /// The scale in what [`Function::Tagged`] has made.
    Tag,
    /// The float nearest to the root of a float, as a double. A negative argument is an error.
    Sqrt,
    /// The natural logarithm of any number, to 40 places, as a double. An argument that is not positive is an error.
    Ln,
    /// Of any number, to 40 digits, as a double. An argument above 87 or below -200 is an error.
    Exp,
    /// Any number to the power of any other, as [`Function::Exp`] gives it. A result that is not real is an error.
    Power,
    /// A part of a date, as an integer.
    Extract(DatePart),
    /// The first day of a date's year, quarter or month.
    DateTrunc(DatePart),
    /// A date so many months later, or the last day of that month if it is too short.
    AddMonths(i32),
    /// The date with a year, a month and a day. One that does not exist is an error.
    MakeDate,
    /// The digits of an integer, without its sign, after enough zeros to make at least so many.
    Digits(u8),
    /// Whether a text has a match of a [`Regex`](crate::Regex), whose pattern is the second argument: a literal.
    Matches {
        ignores_case: bool,
    },
    Length,
    Upper,
    Lower,
    /// What is left of a text after `skip` characters, cut to `take` characters.
    Substring {
        skip: u32,
        take: Option<u32>,
    },
    /// The last so many characters of a text.
    Right(u32),
    /// A text without its last so many characters.
    WithoutLast(u32),
    /// A text without certain characters at the chosen ends. Each is a further argument, and a literal.
    TrimListed {
        leading: bool,
        trailing: bool,
    },
    /// A text without the spaces at the chosen ends.
    Trim {
        leading: bool,
        trailing: bool,
    },
    /// Two texts, one after the other.
    Concat,
    /// The character of the first text at which the second begins, counting from 1, or else 0.
    Position,
    /// A text with each occurrence of one literal replaced by another.
    Replace,
    /// The part of a text between two occurrences of a literal, after `skip` of them.
    Field {
        skip: u32,
    },
    /// The same, before the last `skip` of them.
    FieldFromEnd {
        skip: u32,
    },
    /// The integer that a text spells. Any other text is an error.
    ReadInteger,
    /// An integer as it is. One of more than 15 digits is an error, since as a float it has no plain text or exact sums.
    Short,
    /// Whether a float is negative. Zero is an error, since its sign is not kept.
    HasMinus,
    /// The first argument. Where the second is true it raises no error, and is NULL instead. Only the policy makes it.
    Quiet,
    /// The same as [`Function::Float`], for a `real`.
    Real,
}

/// An operation of which PostgreSQL rounds the result to a scale that it chooses row by row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Numeric {
    /// Of a dividend and a divisor. Dividing by zero is an error.
    Quotient,
    /// Of what `Avg` gives. The scale that follows is that of its sum.
    Mean,
    /// Of what `Variance` gives. The scale that follows is that of its sum of squares.
    Variance,
    /// The root of [`Numeric::Variance`].
    Deviation,
    /// These four raise the errors of the functions on floats.
    Root,
    Ln,
    Exp,
    Power,
    /// Of a base and a number.
    Log,
    /// Of an exact power with a whole exponent. The scale that follows is that of its base.
    WholePower,
    /// The first 15 digits of a float. No scale follows it. That of an integer is an integer.
    OfFloat,
}

impl Numeric {
    /// How many operands come before the scales.
    pub fn arguments(self) -> usize {
        if matches!(self, Numeric::Quotient | Numeric::Power | Numeric::Log) { 2 } else { 1 }
    }
}

impl Scalar {
    pub const TRUE: Scalar = Scalar::Literal(Constant::Number(1), Type::Boolean);
    pub const FALSE: Scalar = Scalar::Literal(Constant::Number(0), Type::Boolean);

    /// A literal Boolean.
    pub fn boolean(value: bool) -> Scalar {
        if value { Scalar::TRUE } else { Scalar::FALSE }
    }

    /// A literal integer.
    pub fn integer(value: i128) -> Scalar {
        Scalar::Literal(Constant::Number(value), Type::Integer)
    }

    /// The NULL of a type.
    pub fn null(ty: Type) -> Scalar {
        Scalar::Literal(Constant::Null, ty)
    }

    /// The conjunction of any number of terms, flattened.
    pub fn all(terms: impl IntoIterator<Item = Scalar>) -> Scalar {
        let mut terms: Vec<_> = terms.into_iter().flat_map(Scalar::into_conjuncts).collect();
        if terms.len() > 1 { Scalar::And(terms) } else { terms.pop().unwrap_or(Scalar::TRUE) }
    }

    /// The disjunction of any number of terms, flattened.
    pub fn any(terms: impl IntoIterator<Item = Scalar>) -> Scalar {
        let mut terms: Vec<_> = terms.into_iter().flat_map(Scalar::into_disjuncts).collect();
        if terms.len() > 1 { Scalar::Or(terms) } else { terms.pop().unwrap_or(Scalar::FALSE) }
    }

    /// `self <comparison> other`.
    pub fn compare(self, comparison: Comparison, other: Scalar) -> Scalar {
        Scalar::Compare(comparison, Box::new(self), Box::new(other))
    }

    /// `self <operator> other`.
    pub fn arithmetic(self, operator: Arithmetic, other: Scalar) -> Scalar {
        Scalar::Arithmetic(operator, Box::new(self), Box::new(other))
    }

    /// `self IS NULL`.
    pub fn is_null(self) -> Scalar {
        Scalar::IsNull(Box::new(self))
    }

    /// `CASE WHEN self THEN then ELSE otherwise END`.
    pub fn choose(self, then: Scalar, otherwise: Scalar) -> Scalar {
        Scalar::Case { branches: vec![(self, then)], otherwise: Box::new(otherwise) }
    }

    /// This expression as another type.
    pub fn cast(self, ty: Type) -> Scalar {
        if self.ty() == ty { self } else { Scalar::Cast(Box::new(self), ty) }
    }

    /// The `double precision` nearest to this number.
    pub fn nearest_float(self) -> Scalar {
        Scalar::Call(Function::Float, vec![self])
    }

    /// The number under any casts to a double or a float. Those change neither its sign nor whether it is zero.
    pub fn unconverted(&self) -> &Scalar {
        match self {
            Scalar::Cast(from, Type::Double) => from.unconverted(),
            Scalar::Call(Function::Float, of) => of[0].unconverted(),
            _ => self,
        }
    }

    /// The column, if the expression is nothing more.
    pub fn as_column(&self) -> Option<ColumnId> {
        if let Scalar::Column(id) = self { Some(*id) } else { None }
    }

    /// The number, if the expression is a literal one (see [`Constant::Number`]).
    pub fn as_number(&self) -> Option<i128> {
        if let Scalar::Literal(Constant::Number(number), _) = self { Some(*number) } else { None }
    }

    /// The terms that must all be true; none for `TRUE`.
    pub fn conjuncts(&self) -> &[Scalar] {
        match self {
            Scalar::And(terms) => terms,
            _ if *self == Scalar::TRUE => &[],
            _ => std::slice::from_ref(self),
        }
    }

    /// [`Scalar::conjuncts`], by value.
    pub fn into_conjuncts(self) -> Vec<Scalar> {
        match self {
            Scalar::And(terms) => terms,
            _ if self == Scalar::TRUE => Vec::new(),
            _ => vec![self],
        }
    }

    /// The terms of which one must be true; none for `FALSE`.
    pub fn into_disjuncts(self) -> Vec<Scalar> {
        match self {
            Scalar::Or(terms) => terms,
            _ if self == Scalar::FALSE => Vec::new(),
            _ => vec![self],
        }
    }

    /// The type of the expression's values.
    pub fn ty(&self) -> Type {
        match self {
            Scalar::Column(id) => id.ty(),
            Scalar::Literal(_, ty) | Scalar::Cast(_, ty) => *ty,
            Scalar::Arithmetic(operator, left, right) => operator.result(left.ty(), right.ty()),
            Scalar::Case { otherwise, .. } => otherwise.ty(),
            Scalar::Call(Function::Floor | Function::Extract(_) | Function::Length, _) => Type::Integer,
            Scalar::Call(Function::Position | Function::ReadInteger, _) => Type::Integer,
            Scalar::Call(Function::RoundHalfToEven, _) => Type::Integer,
            Scalar::Call(Function::Scale(_) | Function::ScaleOf | Function::RowScale | Function::Tag, _) => {
                Type::Integer
            }
            Scalar::Call(Function::Float | Function::Real | Function::Numeric(Numeric::OfFloat), of) => {
                match of[0].ty() {
                    Type::Integer => Type::Integer,
                    _ => Type::Double,
                }
            }
            Scalar::Call(Function::Numeric(_) | Function::Mean | Function::Tagged | Function::Sqrt, _) => {
                Type::Double
            }
            Scalar::Call(Function::Ln | Function::Exp | Function::Power, _) => Type::Double,
            Scalar::Call(Function::QuotientText | Function::FloatText | Function::Digits(_), _) => Type::Text,
            Scalar::Call(Function::MakeDate, _) => Type::Date,
            Scalar::Call(Function::HasMinus | Function::Matches { .. }, _) => Type::Boolean,
            Scalar::Call(_, arguments) => arguments[0].ty(),
            _ => Type::Boolean,
        }
    }

    /// The operands, from left to right.
    pub fn children(&self) -> Vec<&Scalar> {
        trefoil_budget::spend(1);
        match self {
            Scalar::Column(_) | Scalar::Literal(..) => Vec::new(),
            Scalar::Not(x) | Scalar::IsNull(x) | Scalar::InList(x, _) | Scalar::Like(x, _) => vec![x],
            Scalar::Cast(x, _) => vec![x],
            Scalar::And(terms) | Scalar::Or(terms) | Scalar::Call(_, terms) => terms.iter().collect(),
            Scalar::Compare(_, left, right) | Scalar::Arithmetic(_, left, right) => vec![left, right],
            Scalar::Case { branches, otherwise } => {
                branches.iter().flat_map(|(when, then)| [when, then]).chain([&**otherwise]).collect()
            }
        }
    }

    /// The operands, without those that only give the scales of others.
    pub fn arguments(&self) -> Vec<&Scalar> {
        match self {
            Scalar::Call(Function::Numeric(operation), operands) => {
                operands[..operation.arguments()].iter().collect()
            }
            Scalar::Call(Function::QuotientText, operands) => operands[..2].iter().collect(),
            _ => self.children(),
        }
    }

    /// The same node with `change` applied to each operand.
    pub fn map_children(self, change: &mut dyn FnMut(Scalar) -> Scalar) -> Scalar {
        trefoil_budget::spend(1);
        let mut boxed = |x: Box<Scalar>| Box::new(change(*x));
        match self {
            Scalar::Column(_) | Scalar::Literal(..) => self,
            Scalar::Not(x) => Scalar::Not(boxed(x)),
            Scalar::IsNull(x) => Scalar::IsNull(boxed(x)),
            Scalar::InList(x, list) => Scalar::InList(boxed(x), list),
            Scalar::Like(x, pattern) => Scalar::Like(boxed(x), pattern),
            Scalar::Cast(x, ty) => Scalar::Cast(boxed(x), ty),
            Scalar::Compare(how, left, right) => Scalar::Compare(how, boxed(left), boxed(right)),
            Scalar::Arithmetic(how, left, right) => Scalar::Arithmetic(how, boxed(left), boxed(right)),
            Scalar::And(terms) => Scalar::And(terms.into_iter().map(change).collect()),
            Scalar::Or(terms) => Scalar::Or(terms.into_iter().map(change).collect()),
            Scalar::Call(function, terms) => Scalar::Call(function, terms.into_iter().map(change).collect()),
            Scalar::Case { branches, otherwise } => Scalar::Case {
                branches: branches.into_iter().map(|(when, then)| (change(when), change(then))).collect(),
                otherwise: Box::new(change(*otherwise)),
            },
        }
    }

    /// Calls `visit` on this node and all below it.
    pub fn walk<'a>(&'a self, visit: &mut dyn FnMut(&'a Scalar)) {
        visit(self);
        self.children().into_iter().for_each(|child| child.walk(visit));
    }

    /// The columns that the expression reads.
    pub fn columns(&self) -> ColumnSet {
        let mut columns = ColumnSet::new();
        self.walk(&mut |node| columns.extend(node.as_column()));
        columns
    }

    /// Whether the expression reads no column outside `columns`.
    pub fn reads_only(&self, columns: &ColumnSet) -> bool {
        self.columns().is_subset(columns)
    }

    /// The expression with each column for which `replacement` has an answer replaced by it.
    pub fn substitute(self, replacement: &dyn Fn(ColumnId) -> Option<Scalar>) -> Scalar {
        match self {
            Scalar::Column(id) => replacement(id).unwrap_or(self),
            _ => self.map_children(&mut |child| child.substitute(replacement)),
        }
    }

    /// The expression with the columns in `names` renamed.
    pub fn rename(self, names: &BTreeMap<ColumnId, ColumnId>) -> Scalar {
        self.substitute(&|id| names.get(&id).map(|&new| new.into()))
    }

    /// The expression with the columns that a projection defines replaced by their definitions.
    pub fn inline(self, definitions: &[(ColumnId, Scalar)]) -> Scalar {
        self.substitute(&|id| definitions.iter().find(|(defined, _)| *defined == id).map(|(_, x)| x.clone()))
    }

    /// Whether [`Scalar::inline`] gives an expression of modest size. Inlining a chain of definitions
    /// such as `b = a + a` would otherwise double it at each link.
    pub fn inlines_cheaply(&self, definitions: &[(ColumnId, Scalar)]) -> bool {
        let mut added = 0;
        self.walk(&mut |node| {
            let definition = definitions.iter().find(|(id, _)| node.as_column() == Some(*id));
            added += definition.map_or(0, |(_, x)| x.size() - 1);
        });
        added <= 256
    }

    /// The number of nodes.
    pub fn size(&self) -> usize {
        1 + self.children().into_iter().map(Scalar::size).sum::<usize>()
    }
}

impl Arithmetic {
    /// The type of `left <self> right`.
    pub fn result(self, left: Type, right: Type) -> Type {
        match (self, left, right) {
            (_, Type::Integer, Type::Integer) | (_, Type::Date, Type::Date) => Type::Integer,
            (Arithmetic::Divide, ..) => Type::Double,
            (Arithmetic::Multiply, ..) => match (left.scale(), right.scale()) {
                (Some(left), Some(right)) => Type::Decimal { scale: left + right },
                _ => Type::Double,
            },
            _ => left,
        }
    }
}

impl From<ColumnId> for Scalar {
    fn from(id: ColumnId) -> Scalar {
        Scalar::Column(id)
    }
}

impl std::ops::Not for Scalar {
    type Output = Scalar;

    fn not(self) -> Scalar {
        Scalar::Not(Box::new(self))
    }
}

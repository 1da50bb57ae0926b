//! An error that one row can raise would tell about that row, however large the cells are.
//!
//! So what is evaluated on rows must be seen not to fail. Cells may be divided freely. The text is checked first, for
//! the errors that it can be seen to avoid. Any other that the circuit has for rows refuses the plan.

use trefoil_schema::{Column, Domain, Schema};
use trefoil_sql::{
    Aggregate, Arithmetic, ColumnId, ColumnSet, Comparison, Constant, Function, JoinKind, Numeric, Rel,
    Scalar, Type,
};

use super::{Result, needs_steward};

/// The faults that [`Failures`] has ruled out. A circuit may still test for them, as it does after `NULLIF(x, 0)`.
const RULED_OUT: [&str; 6] = [
    "division by zero",
    "cannot take logarithm of zero",
    "cannot take logarithm of a negative number",
    "cannot take square root of a negative number",
    "value out of range: overflow",
    "date field value out of range",
];

/// Refuses a plan whose circuit has faults for rows with these messages.
pub(crate) fn check_faults<'m>(mut messages: impl Iterator<Item = &'m str>) -> crate::Result<()> {
    let Some(message) = messages.find(|message| !RULED_OUT.contains(message)) else { return Ok(()) };
    let what = message.split(';').next().unwrap_or(message);
    Err(needs_steward(
        format!("a plan that could fail on one patient's rows, with \"{what}\""),
        "compute on narrower values; for a join, use EXISTS, or bring one side down to a row for each patient",
    ).error)
}

/// What is known to be safe to compute with.
#[derive(Default)]
pub(super) struct Failures {
    /// The columns that are never zero.
    never_zero: ColumnSet,
    /// The stored columns whose domain has no negative number.
    never_negative: ColumnSet,
    /// The columns that always hold a year of the calendar.
    years: ColumnSet,
}

impl Failures {
    /// Checks a node that reads or makes rows.
    pub fn check(&mut self, node: &Rel, schema: &Schema) -> Result<()> {
        if let Rel::Join { kind: JoinKind::Single, .. } = node {
            let instead = "make it an aggregate, or give it ORDER BY and LIMIT 1";
            return Err(needs_steward(
                "a scalar subquery that could fail on one patient's second row",
                instead,
            ));
        }
        let mut failure = None;
        for scalar in node.scalars() {
            scalar.walk(&mut |part| failure = failure.or(self.failure(part).zip(Some(part))));
        }
        if let Some(((what, instead), part)) = failure {
            return Err(
                needs_steward(format!("{what} that could fail on one patient's row"), instead).at(part)
            );
        }
        self.note_safe_columns(node, schema);
        Ok(())
    }

    /// How the operator at the top of `scalar` could fail, and what to write instead.
    fn failure(&self, scalar: &Scalar) -> Option<(&'static str, &'static str)> {
        const LOGARITHM: (&str, &str) =
            ("a logarithm", "write LN(GREATEST(x, 0.01)) or LN(NULLIF(ABS(x), 0))");
        let (is_safe, failure) = match scalar {
            Scalar::Arithmetic(_, _, divisor) => {
                (self.is_never_zero(divisor), ("a division", "divide by NULLIF(x, 0)"))
            }
            Scalar::Call(Function::Numeric(Numeric::Quotient) | Function::QuotientText, operands) => {
                (self.is_never_zero(&operands[1]), ("a division", "divide by NULLIF(x, 0)"))
            }
            Scalar::Call(Function::Ln | Function::Numeric(Numeric::Ln), of) => {
                (self.is_positive(&of[0]), LOGARITHM)
            }
            Scalar::Call(Function::Numeric(Numeric::Log), of) => {
                (is_base(&of[0]) && self.is_positive(&of[1]), LOGARITHM)
            }
            Scalar::Call(Function::Exp | Function::Numeric(Numeric::Exp), of) => {
                (is_small_exponent(&of[0]), ("EXP", "write EXP(LEAST(GREATEST(x, -20), 20))"))
            }
            Scalar::Call(Function::Power | Function::Numeric(Numeric::Power), _) => {
                (false, ("a power", "write it with EXP and LN"))
            }
            Scalar::Call(Function::Sqrt | Function::Numeric(Numeric::Root), of) => {
                (self.is_never_negative(&of[0]), ("a square root", "write SQRT(ABS(x))"))
            }
            Scalar::Call(Function::MakeDate, parts) => (
                self.is_always_a_date(parts),
                ("MAKE_DATE", "give it a stored or a listed year, and a constant day that every year has"),
            ),
            _ => (false, ("a conversion", "compare the text as text")),
        };
        (scalar.can_fail_itself() && !is_safe).then_some(failure)
    }

    fn is_positive(&self, value: &Scalar) -> bool {
        self.is_never_negative(value) && self.is_never_zero(value)
    }

    fn is_never_zero(&self, value: &Scalar) -> bool {
        let is_positive = |value: &Scalar| value.unconverted().as_number().is_some_and(|number| number > 0);
        let value = value.unconverted();
        match value {
            Scalar::Literal(..) => value.as_number() != Some(0),
            Scalar::Column(id) => self.never_zero.contains(id),
            Scalar::Cast(from, to)
                if to.scale().is_none_or(|scale| from.ty().scale().is_some_and(|own| own <= scale)) =>
            {
                self.is_never_zero(from)
            }
            Scalar::Arithmetic(Arithmetic::Multiply, a, b) => self.is_never_zero(a) && self.is_never_zero(b),
            Scalar::Arithmetic(Arithmetic::Add, a, b) => self.is_never_negative(a) && is_positive(b),
            Scalar::Call(Function::Greatest, choices) => choices.iter().any(is_positive),
            // The divisor of LOG.
            Scalar::Call(Function::Ln, of) => is_base(&of[0]),
            // NULLIF(x, 0)
            Scalar::Case { branches, otherwise } => matches!(branches.as_slice(),
                [(Scalar::Compare(Comparison::Eq, tested, zero), then)]
                    if tested == otherwise && zero.unconverted().as_number() == Some(0) && self.is_never_zero(then)),
            _ => false,
        }
    }

    fn is_never_negative(&self, value: &Scalar) -> bool {
        let value = value.unconverted();
        match value {
            Scalar::Literal(..) => value.as_number().is_none_or(|number| number >= 0),
            Scalar::Column(id) => self.never_negative.contains(id),
            Scalar::Cast(from, _) => self.is_never_negative(from),
            Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Multiply, a, b) => {
                self.is_never_negative(a) && self.is_never_negative(b)
            }
            Scalar::Call(Function::Abs, _) => true,
            // Only a constant is sure not to be skipped for being NULL.
            Scalar::Call(Function::Greatest, choices) => {
                choices.iter().any(|choice| choice.unconverted().as_number() >= Some(0))
            }
            Scalar::Case { branches, otherwise } => {
                branches.iter().all(|(_, then)| self.is_never_negative(then))
                    && self.is_never_negative(otherwise)
            }
            _ => false,
        }
    }

    fn is_always_a_date(&self, parts: &[Scalar]) -> bool {
        let is_year = |value: &Scalar| value.as_column().is_some_and(|id| self.years.contains(&id));
        let day = parts[1].as_number().zip(parts[2].as_number());
        is_year(&parts[0])
            && matches!(day, Some((2, 1..=28) | (1 | 3..=12, 1..=30) | (1 | 3 | 5 | 7 | 8 | 10 | 12, 31)))
    }

    fn note_safe_columns(&mut self, node: &Rel, schema: &Schema) {
        match node {
            Rel::Scan { table, columns } => {
                for &(id, place) in columns {
                    let Column { domain, .. } = &schema.tables[*table].columns[place];
                    self.never_zero.extend((!domain.has_ordinal(0)).then_some(id));
                    self.never_negative
                        .extend(matches!(domain, Domain::Range { min: 0.., .. }).then_some(id));
                    self.years
                        .extend(matches!(domain, Domain::Range { min: 1.., max: ..=9999 }).then_some(id));
                }
            }
            Rel::Values { columns, rows } => {
                let are_years =
                    |at: &usize| rows.iter().all(|row| matches!(row[*at], Constant::Number(1..=9999)));
                self.years.extend((0..columns.len()).filter(are_years).map(|at| columns[at]));
            }
            Rel::Filter { predicate, .. } => {
                self.never_zero.extend(predicate.conjuncts().iter().filter_map(excludes_zero));
            }
            // A group has a row.
            Rel::Aggregate { keys, aggregates, .. } if !keys.is_empty() => {
                let counts = aggregates.iter().filter(|(_, aggregate)| *aggregate == Aggregate::count_rows());
                self.never_zero.extend(counts.map(|(id, _)| *id));
            }
            _ => {}
        }
    }
}

/// `LEAST(x, c)`, where `EXP(c)` is in range.
fn is_small_exponent(value: &Scalar) -> bool {
    let is_small = |value: &Scalar| {
        let constant = uncast(value).as_number().zip(uncast(value).ty().scale());
        constant.is_some_and(|(units, scale)| units / 10_i128.pow(scale.into()) <= 80)
    };
    matches!(value, Scalar::Call(Function::Least, choices) if choices.iter().any(is_small))
}

/// A constant whose logarithm is not zero.
fn is_base(value: &Scalar) -> bool {
    value.ty() == Type::Integer && value.as_number() > Some(1)
}

fn uncast(value: &Scalar) -> &Scalar {
    let value = value.unconverted();
    if let Scalar::Cast(from, _) = value { from } else { value }
}

/// The column that is not zero wherever `term` is true, as in `x > 0`.
fn excludes_zero(term: &Scalar) -> Option<ColumnId> {
    let Scalar::Compare(how, tested, limit) = term else { return None };
    let excludes = matches!(
        (how, limit.as_number()?),
        (Comparison::Gt, 0..) | (Comparison::Ge, 1..) | (Comparison::Ne, 0)
    );
    tested.as_column().filter(|_| excludes)
}

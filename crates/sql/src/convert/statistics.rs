//! `CORR`, `COVAR_*` and `REGR_*`, as formulas of exact sums. Every planner that can sum can then compute them.

use super::numbers::{arithmetic, fraction};
use super::*;
use Arithmetic::{Multiply, Subtract};

/// Whether this is an aggregate of pairs.
pub(super) fn handles(name: &str) -> bool {
    name == "corr" || name.starts_with("covar_") || name.starts_with("regr_")
}

/// `name(y, x)` over the rows that pass `filter`.
pub(super) fn call(name: &str, [y, x]: [Typed; 2], filter: Scalar, ids: &mut ColumnIds) -> Result<Formula> {
    let (y, x) = (argument(y)?, argument(x)?);
    let filter = Scalar::all([filter, !y.clone().is_null(), !x.clone().is_null()]);
    let mut pairs = Pairs { filter, aggregates: Vec::new(), ids };
    let scalar = pairs.statistic(name, &y, &x)?;
    let value = match name {
        "regr_count" => Number { scalar, ty: NumberType::BigInt },
        _ => Number { scalar: scalar.nearest_float(), ty: NumberType::FloatWithSignedZero },
    };
    Ok(Formula { aggregates: pairs.aggregates, value: value.into() })
}

/// PostgreSQL makes floats of the arguments, so two that differ only after their 15th digit may be equal.
/// A decimal is spared that cost.
fn argument(value: Typed) -> Result<Scalar> {
    let number = numbers::float_if_quoted(value)?;
    Ok(if matches!(number.scalar.ty().scale(), Some(1..)) { number.scalar } else { number.float().scalar })
}

/// The rows in which neither argument is NULL, and the aggregates that have been asked of them.
struct Pairs<'a> {
    filter: Scalar,
    aggregates: Vec<(ColumnId, Aggregate)>,
    ids: &'a mut ColumnIds,
}

impl Pairs<'_> {
    fn statistic(&mut self, name: &str, y: &Scalar, x: &Scalar) -> Result<Scalar> {
        let count = self.count();
        let one_less = count.clone().arithmetic(Subtract, Scalar::integer(1));
        Ok(match name {
            "regr_count" => count,
            "regr_avgx" => self.aggregate(AggregateFunction::Avg, x.clone()),
            "regr_avgy" => self.aggregate(AggregateFunction::Avg, y.clone()),
            "regr_sxx" => quotient(self.spread(x, x)?, count)?,
            "regr_syy" => quotient(self.spread(y, y)?, count)?,
            "regr_sxy" => quotient(self.spread(x, y)?, count)?,
            "covar_pop" => quotient(self.spread(x, y)?, times(count.clone(), count)?)?,
            "covar_samp" => quotient(self.spread(x, y)?, times(count, one_less)?)?,
            "regr_slope" => quotient(self.spread(x, y)?, self.spread(x, x)?)?,
            "regr_intercept" => self.intercept(y, x)?,
            "regr_r2" => self.determination(y, x)?,
            _ => self.correlation(y, x)?,
        })
    }

    /// `(sum(y) sum(x^2) - sum(x) sum(xy)) / spread(x, x)`.
    fn intercept(&mut self, y: &Scalar, x: &Scalar) -> Result<Scalar> {
        let first = times(self.sum(y.clone()), self.sum(times(x.clone(), x.clone())?))?;
        let second = times(self.sum(x.clone()), self.sum(times(x.clone(), y.clone())?))?;
        quotient(arithmetic(Subtract, first, second)?, self.spread(x, x)?)
    }

    /// The square of the correlation; but 1 where only `x` varies, as the SQL standard says.
    fn determination(&mut self, y: &Scalar, x: &Scalar) -> Result<Scalar> {
        let (xx, yy, xy) = (self.spread(x, x)?, self.spread(y, y)?, self.spread(x, y)?);
        let is_flat = Scalar::all([is(Comparison::Eq, &yy, 0)?, is(Comparison::Ne, &xx, 0)?]);
        let square = quotient(times(xy.clone(), xy)?, times(xx, yy)?)?.nearest_float();
        Ok(is_flat.choose(Scalar::integer(1).cast(Type::Double), square))
    }

    /// The root of an exact square, so that a perfect correlation is 1 and none is more.
    fn correlation(&mut self, y: &Scalar, x: &Scalar) -> Result<Scalar> {
        let (xx, yy, xy) = (self.spread(x, x)?, self.spread(y, y)?, self.spread(x, y)?);
        let square = quotient(times(xy.clone(), xy.clone())?, times(xx, yy)?)?.nearest_float();
        let size = Scalar::Call(Function::Sqrt, vec![Scalar::Call(Function::Abs, vec![square])]);
        times(size, numbers::sign(xy)?)
    }

    /// `n sum(ab) - sum(a) sum(b)`, which is `n^2` times the covariance of the population.
    fn spread(&mut self, a: &Scalar, b: &Scalar) -> Result<Scalar> {
        let products = times(self.count(), self.sum(times(a.clone(), b.clone())?))?;
        arithmetic(Subtract, products, times(self.sum(a.clone()), self.sum(b.clone()))?)
    }

    fn count(&mut self) -> Scalar {
        self.aggregate(AggregateFunction::Count, Scalar::TRUE)
    }

    fn sum(&mut self, argument: Scalar) -> Scalar {
        self.aggregate(AggregateFunction::Sum, argument)
    }

    fn aggregate(&mut self, function: AggregateFunction, argument: Scalar) -> Scalar {
        let aggregate = Aggregate { filter: self.filter.clone(), ..Aggregate::new(function, argument) };
        if let Some((id, _)) = self.aggregates.iter().find(|(_, known)| *known == aggregate) {
            return (*id).into();
        }
        let id = self.ids.fresh(aggregate.ty());
        self.aggregates.push((id, aggregate));
        id.into()
    }
}

fn times(a: Scalar, b: Scalar) -> Result<Scalar> {
    arithmetic(Multiply, a, b)
}

fn is(how: Comparison, value: &Scalar, constant: i128) -> Result<Scalar> {
    typed::compare(how, value.clone().into(), Scalar::integer(constant).into())
}

/// `dividend / NULLIF(divisor, 0)`.
fn quotient(dividend: Scalar, divisor: Scalar) -> Result<Scalar> {
    let divisor = is(Comparison::Eq, &divisor, 0)?.choose(Scalar::null(divisor.ty()), divisor);
    Ok(fraction(dividend, divisor))
}

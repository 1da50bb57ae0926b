//! Expressions that read several rows only through one sum of their columns, as an age does however it is spelled.
//!
//! Such an expression is a public function of that sum, and is constant in bands of it. Scans know what to do with a band.

use trefoil_operators::Steps;
use trefoil_sql::{Arithmetic, ColumnId, ColumnIds, Comparison, Constant, Scalar, Type};

use super::Domains;
use super::form::Form;
use super::linear::Linear;
use super::scalars::not_null;

/// More bands than this cost more than a sort.
const MAX_BANDS: usize = 72;
/// A function with more values than this is not looked at. The weeks between any two dates of a century are fewer.
const MAX_STEPS: usize = 1 << 14;

/// The first sum in `value` of terms that read one row each, and not all the same.
pub fn sum_in<'s>(form: &Form, value: &'s Scalar) -> Option<&'s Scalar> {
    let is_sum = |sum: Linear| sum.terms.keys().all(|term| form.free(term).len() <= 1);
    if form.free(value).len() < 2 {
        None
    } else if value.ty() == Type::Integer && Linear::of(value).is_some_and(is_sum) {
        Some(value)
    } else {
        value.children().into_iter().find_map(|child| sum_in(form, child))
    }
}

/// Whether `value` cannot fail, and reads nothing but `sum`.
pub fn follows_sum(value: &Scalar, sum: &Scalar) -> bool {
    as_function(value, sum).is_some()
}

/// `value` as a function of a column that stands for `sum`.
fn as_function(value: &Scalar, sum: &Scalar) -> Option<(ColumnId, Scalar)> {
    fn replace(scalar: Scalar, sum: &Linear, column: ColumnId, is_alone: &mut bool) -> Scalar {
        if let Some(own) =
            Linear::of(&scalar).filter(|own| own.terms == sum.terms && scalar.ty() == Type::Integer)
        {
            return Scalar::from(column)
                .arithmetic(Arithmetic::Add, Scalar::integer(own.constant - sum.constant));
        }
        *is_alone &= scalar.as_column().is_none();
        scalar.map_children(&mut |child| replace(child, sum, column, is_alone))
    }
    let (column, mut is_alone) = (ColumnIds::default().fresh(Type::Integer), !value.can_fail());
    let function = replace(value.clone(), &Linear::of(sum)?, column, &mut is_alone);
    is_alone.then_some((column, function))
}

/// If `value` reads nothing but one such sum: each of its values, with the conditions on that sum under which it has it.
/// They cover the rows that pass `filter`.
pub fn bands(
    form: &mut Form,
    domains: &mut dyn Domains,
    value: &Scalar,
    filter: &[Scalar],
) -> Option<Vec<(Vec<Scalar>, Scalar)>> {
    let sum = sum_in(form, value)?;
    let (column, function) = as_function(value, sum)?;
    let (values, is_nullable) = range_of(form, domains, sum, filter)?;
    let Steps { runs, of_null } = Steps::of(&function, column, values, MAX_BANDS)?;
    let literal = |constant: &Constant| Scalar::Literal(constant.clone(), value.ty());
    let band = |(place, (first, result)): (usize, &(i128, Constant))| {
        let from = (place > 0).then_some((Comparison::Ge, *first));
        let to = runs.get(place + 1).map(|(next, _)| (Comparison::Le, next - 1));
        let bounds =
            from.into_iter().chain(to).map(|(how, bound)| sum.clone().compare(how, Scalar::integer(bound)));
        (bounds.chain(is_nullable.then(|| not_null(sum.clone()))).collect(), literal(result))
    };
    let unknown = is_nullable.then(|| (vec![sum.clone().is_null()], literal(&of_null)));
    Some(runs.iter().enumerate().map(band).chain(unknown).collect())
}

/// If `value` reads nothing but one such sum, and never falls or never rises with it: that sum, `value` for any other in
/// its place, and whether it rises.
pub fn monotone_in_sum<'s>(
    form: &mut Form,
    domains: &mut dyn Domains,
    value: &'s Scalar,
) -> Option<(&'s Scalar, impl Fn(&Scalar) -> Scalar + use<>, bool)> {
    let sum = sum_in(form, value).filter(|sum| *sum != value)?;
    let (column, function) = as_function(value, sum)?;
    let Steps { runs, of_null } =
        Steps::of(&function, column, range_of(form, domains, sum, &[])?.0, MAX_STEPS)?;
    let values = Vec::from_iter(runs.into_iter().map(|(_, value)| value));
    let is_rising = values.is_sorted();
    let is_monotone = is_rising || values.iter().rev().is_sorted();
    let with = move |other: &Scalar| function.clone().substitute(&|_| Some(other.clone()));
    (is_monotone && of_null == Constant::Null && !values.contains(&Constant::Null))
        .then_some((sum, with, is_rising))
}

/// The least and the greatest value of a `sum` in the combinations that pass `filter`, and whether it can be NULL.
fn range_of(
    form: &mut Form,
    domains: &mut dyn Domains,
    sum: &Scalar,
    filter: &[Scalar],
) -> Option<((i128, i128), bool)> {
    let whole = Linear::of(sum)?;
    let (mut least, mut most, mut is_nullable) = (whole.constant, whole.constant, false);
    for (term, &factor) in &whole.terms {
        let row = *form.free(term).first()?;
        let is_own = |term: &&Scalar| form.free(term) == [row].into() && !term.can_fail();
        let own: Vec<Scalar> = filter.iter().filter(is_own).cloned().collect();
        let domain = domains.domain(form, row, &own, term)?;
        let (low, high) = domain.bounds?;
        (least, most) = (least + (low * factor).min(high * factor), most + (low * factor).max(high * factor));
        is_nullable |= domain.is_nullable;
    }
    // The filter may bound the sum itself, as `age BETWEEN 0 AND 17` does.
    for slack in filter.iter().filter_map(Linear::inequalities).flatten() {
        if slack.terms == whole.terms {
            least = least.max(whole.constant - slack.constant).min(most);
        } else if slack.negated().terms == whole.terms {
            most = most.min(whole.constant + slack.constant).max(least);
        }
    }
    Some(((least, most), is_nullable))
}

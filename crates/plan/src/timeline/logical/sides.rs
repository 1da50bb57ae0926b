//! A comparison of sums over two rows, with each row on a side of its own.
//!
//! [`Linear`] sees that only in sums of whole numbers. Here the sums may be of decimals, and be multiplied by constants, as
//! in `(year(a) - year(b)) * 12 + month(a) - month(b) <= 6`.

use trefoil_sql::{Arithmetic, Comparison, Constant, Scalar, Type, simplify};

use super::form::Form;
use super::linear::Linear;

/// The same comparison with one row on each side, unless the rules can take it as it is.
pub fn with_sides_apart(form: &Form, term: &Scalar) -> Option<Scalar> {
    let Scalar::Compare(how, left, right) = term else { return None };
    let is_of_one_row = |value: &Scalar| form.free(value).len() < 2;
    let is_plain = |side: &Scalar| {
        is_of_one_row(side) || Linear::of(side).is_some_and(|sum| sum.terms.keys().all(is_of_one_row))
    };
    if left.ty().scale().is_none()
        || *how == Comparison::NotDistinct
        || is_plain(left) && is_plain(right)
        || term.can_fail()
    {
        return None;
    }
    let [row, _] = Vec::from_iter(form.free(term))[..] else { return None };
    let [own, others] = [true, false].map(|is_own| {
        let part = |side| part(form, side, &|leaf| form.reads(leaf, row) == is_own);
        let [plus, minus] = if is_own { [left, right] } else { [right, left] };
        Some(simplify(part(plus)?.arithmetic(Arithmetic::Subtract, part(minus)?)))
    });
    Some(own?.compare(*how, others?))
}

/// An exact sum with zero in place of each term of one row, or of none, that is not `kept`. `None` if it is no such sum.
fn part(form: &Form, sum: &Scalar, kept: &dyn Fn(&Scalar) -> bool) -> Option<Scalar> {
    let of = |operand: &Scalar| part(form, operand, kept);
    if sum.ty() != Type::Date && sum.ty().scale().is_none() {
        return None;
    }
    Some(match sum {
        _ if form.free(sum).len() < 2 && kept(sum) => sum.clone(),
        _ if form.free(sum).len() < 2 => Scalar::Literal(Constant::Number(0), sum.ty()),
        Scalar::Arithmetic(how @ (Arithmetic::Add | Arithmetic::Subtract), a, b) => {
            of(a)?.arithmetic(*how, of(b)?)
        }
        Scalar::Arithmetic(Arithmetic::Multiply, a, by) if by.as_number().is_some() => {
            of(a)?.arithmetic(Arithmetic::Multiply, (**by).clone())
        }
        // A cast to fewer places rounds.
        Scalar::Cast(a, ty) if a.ty().scale().is_some_and(|scale| Some(scale) <= ty.scale()) => {
            of(a)?.cast(*ty)
        }
        _ => return None,
    })
}

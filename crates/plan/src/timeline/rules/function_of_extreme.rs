//! The least or greatest value of an expression of two rows, such as the longest overlap with a supply.

use trefoil_sql::{Arithmetic, Constant, Function, Scalar, Type, simplify};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::algebra::combined;
use crate::timeline::logical::bands::monotone_in_sum;
use crate::timeline::logical::form::{Form, Kind, Row};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{guarded, is_null, not_null, replaced, rises_with};

/// `Max(f(s.x, t)) = f(Max(s.x), t)`, if `f` never falls with `s.x`. If it never rises, the least `s.x` decides. A source
/// whose `x` is NULL counts apart, since `LEAST` and `GREATEST` make a value of that.
pub struct FunctionOfExtreme;

impl Rule for FunctionOfExtreme {
    fn name(&self) -> &'static str {
        "function of the extreme"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let argument = &lookup.argument;
        let is_extreme = matches!(lookup.kind, Kind::Min | Kind::Max);
        if !is_extreme || argument.can_fail() || cx.form.reads_only(argument, lookup.source) {
            return Err(OtherShape);
        }
        let found =
            monotone(cx.form, lookup.source, argument).or_else(|| by_table(cx, lookup.source, argument));
        let (Monotone { whole, value, is_rising }, form) = (found.ok_or(OtherShape)?, &mut *cx.form);
        let select = lookup.select(form, lookup.days, &lookup.residual);
        let kind = if (lookup.kind == Kind::Max) == is_rising { Kind::Max } else { Kind::Min };
        let best = form.fold(select.clone(), kind, value.clone());
        let mut values = vec![guarded(vec![not_null(best.clone())], replaced(whole.clone(), &value, &best))];
        let of_null = simplify(replaced(whole, &value, &Scalar::null(value.ty())));
        if !form.is_never_null(&value) && !is_null(&of_null) {
            values.push(guarded(form.exists(select.and([value.is_null()])), of_null));
        }
        Ok(combined(lookup.kind, argument.ty(), values))
    }
}

/// An expression that reads the source only through one value, and only rises or only falls with that.
struct Monotone {
    whole: Scalar,
    value: Scalar,
    is_rising: bool,
}

fn monotone(form: &Form, source: Row, scalar: &Scalar) -> Option<Monotone> {
    if form.reads_only(scalar, source) {
        return Some(Monotone { whole: scalar.clone(), value: scalar.clone(), is_rising: true });
    }
    let children = scalar.children();
    let theirs = Vec::from_iter((0..children.len()).filter(|&place| form.reads(children[place], source)));
    let [place] = theirs[..] else { return of_sum(form, source, scalar) };
    let rises = match scalar {
        Scalar::Arithmetic(Arithmetic::Add, ..) | Scalar::Call(Function::Least | Function::Greatest, _) => {
            true
        }
        Scalar::Arithmetic(Arithmetic::Subtract, ..) => place == 0,
        // Few casts keep the order of their operand.
        Scalar::Cast(of, ty) if !of.ty().is_number() || !ty.is_number() => return None,
        _ if place == 0 && rises_with(scalar) != scalar => true,
        _ => return None,
    };
    let Monotone { whole, value, is_rising } = monotone(form, source, children[place])?;
    let whole =
        scalar.clone().map_children(&mut |it| if it == *children[place] { whole.clone() } else { it });
    Some(Monotone { whole, value, is_rising: is_rising == rises })
}

/// Any function of one sum, such as `FLOOR(days / 365.25)`, whose values show it to be monotone.
fn by_table(cx: &mut Context<'_>, source: Row, scalar: &Scalar) -> Option<Monotone> {
    let (sum, of, rises) = monotone_in_sum(cx.form, cx.domains, scalar)?;
    let Monotone { whole, value, is_rising } = monotone(cx.form, source, sum)?;
    Some(Monotone { whole: of(&whole), value, is_rising: is_rising == rises })
}

/// A sum in which the source has several terms, such as `(s.date - t.date) + s.n`.
fn of_sum(form: &Form, source: Row, scalar: &Scalar) -> Option<Monotone> {
    let (theirs, own) = Linear::of(scalar)?.split(|term| form.reads(term, source));
    if theirs.terms.is_empty() || !theirs.terms.keys().all(|term| form.reads_only(term, source)) {
        return None;
    }
    let value = theirs.to_scalar();
    let sum = own.to_scalar().arithmetic(Arithmetic::Add, value.clone());
    let whole = match scalar.ty() {
        Type::Date => Scalar::Literal(Constant::Number(0), Type::Date).arithmetic(Arithmetic::Add, sum),
        _ => sum,
    };
    Some(Monotone { whole, value, is_rising: true })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT MAX(LEAST(s.d + s.n, t.d + t.n) - t.d) FROM s WHERE s.k = t.k AND s.d <= t.d)";
        insta::assert_snapshot!(before_and_after(&FunctionOfExtreme, sql), @r"
        Max(Least((s2.date + s2.n), (t1.date + t1.n)) of s2: s2.date <= t1.date)
        = CASE WHEN NOT Max((s2.date + s2.n) of s2: (s2.date - t1.date) <= 0) IS NULL THEN Least(Max((s2.date + s2.n) of s2: (s2.date - t1.date) <= 0), (t1.date + t1.n)) ELSE NULL END
        ");
    }
}

//! Comparisons of whole numbers that are spelled as decimals or floats, as with dbplyr's `18.0` or with `DATE_PART`.

use crate::{Arithmetic, Constant, Function, Scalar, Type};

/// No sum of so small constants that a query has room for comes near to where floats are rounded.
const SMALL: u128 = 1 << 31;

/// Integers that compare as the `sides` do, if that is plainer.
pub(super) fn compared(sides: [&Scalar; 2]) -> Option<[Scalar; 2]> {
    if let Type::Decimal { .. } = sides[0].ty() {
        return Some([whole(sides[0])?, whole(sides[1])?]);
    }
    // If all terms but one are small, either nothing is rounded or that term alone decides.
    let mut sum = Sum::default();
    sides.into_iter().for_each(|side| sum.add(side));
    (sum.is_rounded && sum.large_terms <= 1).then(|| sides.map(|side| unrounded(side.clone())))
}

/// Likewise for a decimal and a list.
pub(super) fn listed(tested: &Scalar, list: &[Constant]) -> Option<Scalar> {
    let value = whole(tested).filter(|_| tested.ty() != Type::Integer)?;
    let entry = |entry: &Constant| whole(&Scalar::Literal(entry.clone(), tested.ty()))?.as_number();
    let list = list.iter().map(|it| entry(it).map(Constant::Number)).collect::<Option<_>>()?;
    Some(Scalar::InList(Box::new(value), list))
}

/// An exact number as an integer, if it is made of nothing else.
fn whole(number: &Scalar) -> Option<Scalar> {
    let unit = 10_i128.checked_pow(number.ty().scale()?.into())?;
    match number {
        _ if number.ty() == Type::Integer => Some(number.clone()),
        Scalar::Literal(Constant::Number(units), _) => {
            (units % unit == 0).then(|| Scalar::integer(units / unit))
        }
        Scalar::Cast(from, _) => whole(from),
        Scalar::Arithmetic(operator, a, b) if *operator != Arithmetic::Divide => {
            Some(whole(a)?.arithmetic(*operator, whole(b)?))
        }
        Scalar::Call(
            function @ (Function::Coalesce | Function::Least | Function::Greatest | Function::Abs),
            of,
        ) => Some(Scalar::Call(*function, of.iter().map(whole).collect::<Option<_>>()?)),
        _ => None,
    }
}

#[derive(Default)]
struct Sum {
    is_rounded: bool,
    large_terms: usize,
}

impl Sum {
    fn add(&mut self, term: &Scalar) {
        match term {
            Scalar::Call(Function::Float, of) if term.ty() == Type::Integer => {
                self.is_rounded = true;
                self.add(&of[0]);
            }
            _ if is_sum(term) => term.children().into_iter().for_each(|term| self.add(term)),
            Scalar::Call(Function::Extract(_), _) => {}
            _ => {
                self.large_terms +=
                    usize::from(term.as_number().is_none_or(|number| number.unsigned_abs() > SMALL))
            }
        }
    }
}

fn is_sum(term: &Scalar) -> bool {
    matches!(term, Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, left, _) if left.ty() == Type::Integer)
}

fn unrounded(term: Scalar) -> Scalar {
    match term {
        Scalar::Call(Function::Float, mut of) if of[0].ty() == Type::Integer => unrounded(of.remove(0)),
        _ if is_sum(&term) => term.map_children(&mut unrounded),
        _ => term,
    }
}

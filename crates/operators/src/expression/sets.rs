//! Conditions that only ask whether one value is in a public set.
//!
//! `x >= 5 AND x <= 9`, `x IN (..) OR x > 100` and `x LIKE 'E04%'` are each one test of `x`.

use num_bigint::BigInt;
use trefoil_schema::calendar::day_of;
use trefoil_sql::{ColumnId, Constant, DatePart, Function, Pattern, Scalar, Type, simplify};

use crate::value::Set;

/// The operand and the set, if `scalar` is NULL with the operand, and otherwise says whether it is in the set.
pub fn test(scalar: &Scalar) -> Option<(&Scalar, Set)> {
    let (mut operand, mut set) = written_test(scalar)?;
    while let Some(inner) = preimage(operand, &set) {
        (operand, set) = inner;
    }
    Some((operand, set))
}

/// If `function` never falls as its one operand rises: the operand, and its values for which the function is in
/// `set`. Then `LEFT(x, 3) = 'E04'` is `x LIKE 'E04%'`, and a test of `DATE_TRUNC('month', x)` needs no calendar.
fn preimage<'a>(function: &'a Scalar, set: &Set) -> Option<(&'a Scalar, Set)> {
    let Scalar::Call(called, operands) = function else { return None };
    let preimage = match *called {
        Function::Substring { skip: 0, take: Some(count @ 1..) } => set.extending(count as usize),
        Function::DateTrunc(_) => set.renumbered(|day| first_day_reaching(*called, 0, day)),
        Function::AddMonths(months) => set.renumbered(|day| first_day_reaching(*called, months, day)),
        _ => None,
    };
    Some((&operands[0], preimage?))
}

/// The first day that a rising `function` takes to `day` or later. It moves a day by about so many `months`.
fn first_day_reaching(function: Function, months: i32, day: &BigInt) -> Option<i32> {
    let day = i128::from(i32::try_from(day).ok()?);
    let reach = 31 * (i128::from(months).abs() + 13);
    let (mut too_early, mut late_enough) = (day - reach, day + reach);
    while late_enough - too_early > 1 {
        let middle = too_early.midpoint(late_enough);
        let call = Scalar::Call(function, vec![Scalar::Literal(Constant::Number(middle), Type::Date)]);
        if simplify(call).as_number()? >= day { late_enough = middle } else { too_early = middle }
    }
    late_enough.try_into().ok()
}

/// As [`test`], for the operand that is written.
fn written_test(scalar: &Scalar) -> Option<(&Scalar, Set)> {
    match scalar {
        Scalar::Compare(comparison, left, right) => match &**right {
            Scalar::Literal(constant, ty) if *ty != Type::Double => {
                Some((left, Set::compared(*comparison, constant)?))
            }
            _ => None,
        },
        Scalar::InList(operand, list) => Some((operand, Set::listed(list.iter().cloned()))),
        Scalar::Like(operand, pattern) => {
            let byte = |element: &Pattern| if let Pattern::Byte(byte) = element { Some(*byte) } else { None };
            let prefix: Vec<u8> = pattern.iter().map_while(byte).collect();
            (pattern[prefix.len()..] == [Pattern::AnyMany]).then(|| (&**operand, Set::prefixed(&prefix)))
        }
        Scalar::Not(inner) => test(inner).map(|(operand, set)| (operand, set.complement())),
        Scalar::And(terms) | Scalar::Or(terms) => {
            let (operands, sets): (Vec<&Scalar>, Vec<Set>) = terms.iter().map(test).collect::<Option<_>>()?;
            let needed = if matches!(scalar, Scalar::And(_)) { sets.len() } else { 1 };
            operands
                .iter()
                .all(|operand| *operand == operands[0])
                .then(|| (operands[0], Set::shared_by(&sets, needed)))
        }
        _ => None,
    }
}

/// The terms in order, but with each test beside the first one of the same operand.
pub(super) fn by_operand(terms: &[Scalar]) -> Vec<Vec<&Scalar>> {
    let mut groups: Vec<(Option<&Scalar>, Vec<&Scalar>)> = Vec::new();
    for term in terms {
        let operand = test(term).map(|(operand, _)| operand);
        match groups.iter_mut().find(|group| operand.is_some() && group.0 == operand) {
            Some(group) => group.1.push(term),
            None => groups.push((operand, vec![term])),
        }
    }
    groups.into_iter().map(|group| group.1).collect()
}

/// Sets that columns are in wherever `condition` is true.
pub fn restrictions(condition: &Scalar) -> Vec<(ColumnId, Set)> {
    let restriction = |term: &Scalar| match term {
        Scalar::Not(inner) if matches!(**inner, Scalar::IsNull(_)) => {
            Some((inner.children()[0].as_column()?, Set::listed([]).complement()))
        }
        _ => match test(term)? {
            (Scalar::Call(Function::Extract(DatePart::Year), date), years) => {
                let first_day = |year: i32| day_of(year + i32::from(year < 1), 1, 1);
                Some((date[0].as_column()?, years.renumbered(|year| first_day(year.try_into().ok()?))?))
            }
            (operand, set) => Some((operand.as_column()?, set)),
        },
    };
    condition.conjuncts().iter().filter_map(restriction).collect()
}

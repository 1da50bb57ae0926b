//! Conditions that only ask whether one value is in a public set.
//!
//! `x >= 5 AND x <= 9`, `x IN (..) OR x > 100` and `x LIKE 'E04%'` are each one test of `x`.

use trefoil_schema::calendar::day_of;
use trefoil_sql::{ColumnId, DatePart, Function, Pattern, Scalar, Type};

use crate::value::Set;

/// The operand and the set, if `scalar` is NULL with the operand, and otherwise says whether it is in the set.
pub(super) fn test(scalar: &Scalar) -> Option<(&Scalar, Set)> {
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
pub(crate) fn restrictions(condition: &Scalar) -> Vec<(ColumnId, Set)> {
    let restriction = |term: &Scalar| match term {
        Scalar::Not(inner) if matches!(**inner, Scalar::IsNull(_)) => {
            Some((inner.children()[0].as_column()?, Set::listed([]).complement()))
        }
        _ => match test(term)? {
            (Scalar::Call(Function::Extract(DatePart::Year), date), years) => {
                Some((date[0].as_column()?, years.renumbered(|year| day_of(year.try_into().ok()?, 1, 1))?))
            }
            (operand, set) => Some((operand.as_column()?, set)),
        },
    };
    condition.conjuncts().iter().filter_map(restriction).collect()
}

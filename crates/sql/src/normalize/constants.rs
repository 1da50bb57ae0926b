//! Computes what depends on no column. What would fail or overflow here is left for the circuit.

use trefoil_schema::calendar::{civil, day_of, months_later};

use crate::{Arithmetic, Comparison, Constant, DatePart, Function, Numeric, Pattern, Scalar, Type};

/// A text that is made here is copied to wherever it is used.
const STEPS_PER_BYTE: usize = 4;

/// The value of a node whose operands are all literals other than NULL.
pub(super) fn evaluate(node: &Scalar) -> Option<Constant> {
    let operands = node.children().into_iter().map(|child| match child {
        Scalar::Literal(value, _) if *value != Constant::Null => Some(value),
        _ => None,
    });
    let operands: Vec<&Constant> = operands.collect::<Option<_>>()?;
    for operand in &operands {
        if let Constant::Text(text) = operand {
            trefoil_budget::spend(STEPS_PER_BYTE * text.len());
        }
    }
    let truth = |value: bool| Some(Constant::Number(value.into()));
    match (node, operands.as_slice()) {
        (Scalar::Compare(how, ..), [left, right]) => truth(holds(*how, left.cmp(right))),
        (Scalar::InList(_, list), [value]) => truth(list.binary_search(value).is_ok()),
        (Scalar::Cast(from, Type::Text), [value]) => Some(Constant::Text(value.to_text(from.ty()))),
        (Scalar::Call(Function::Least, _), _) => operands.into_iter().min().cloned(),
        (Scalar::Call(Function::Greatest, _), _) => operands.into_iter().max().cloned(),
        (Scalar::Call(Function::Concat, _), [Constant::Text(a), Constant::Text(b)]) => {
            Some(Constant::Text(format!("{a}{b}")))
        }
        (
            Scalar::Call(Function::Replace, _),
            [Constant::Text(text), Constant::Text(old), Constant::Text(new)],
        ) if !old.is_empty() && new.len() <= old.len() => Some(Constant::Text(text.replace(old, new))),
        (Scalar::Call(Function::Field { skip }, _), [Constant::Text(text), Constant::Text(separator)])
            if !separator.is_empty() =>
        {
            Some(Constant::Text(text.split(separator).nth(*skip as usize).unwrap_or_default().to_owned()))
        }
        (
            Scalar::Call(Function::FieldFromEnd { skip }, _),
            [Constant::Text(text), Constant::Text(separator)],
        ) if !separator.is_empty() => {
            let field = Vec::from_iter(text.split(separator)).into_iter().nth_back(*skip as usize);
            Some(Constant::Text(field.unwrap_or_default().to_owned()))
        }
        (
            &Scalar::Call(Function::TrimListed { leading, trailing }, _),
            [Constant::Text(text), listed @ ..],
        ) => {
            let is_listed = |symbol: char| {
                trefoil_budget::spend(listed.len());
                listed.contains(&&Constant::Text(symbol.into()))
            };
            let text = text.trim_start_matches(|symbol| leading && is_listed(symbol));
            Some(Constant::Text(text.trim_end_matches(|symbol| trailing && is_listed(symbol)).to_owned()))
        }
        (Scalar::Call(Function::Digits(fewest), _), [Constant::Number(number)]) => {
            Some(Constant::Text(format!("{:01$}", number.unsigned_abs(), usize::from(*fewest))))
        }
        (Scalar::Call(function, _), [Constant::Text(text)]) => of_text(*function, text),
        (Scalar::Like(_, pattern), [Constant::Text(text)]) => truth(is_like(text, pattern)),
        _ if node.ty() == Type::Double => None,
        _ => number(node).map(Constant::Number),
    }
}

fn holds(comparison: Comparison, order: std::cmp::Ordering) -> bool {
    match comparison {
        Comparison::Eq | Comparison::NotDistinct => order.is_eq(),
        Comparison::Ne => order.is_ne(),
        Comparison::Lt => order.is_lt(),
        Comparison::Le => order.is_le(),
        Comparison::Gt => order.is_gt(),
        Comparison::Ge => order.is_ge(),
    }
}

fn number(node: &Scalar) -> Option<i128> {
    let operands: Vec<i128> = node.children().into_iter().map(Scalar::as_number).collect::<Option<_>>()?;
    match (node, operands.as_slice()) {
        (Scalar::Arithmetic(operator, ..), &[left, right]) => match operator {
            Arithmetic::Add => left.checked_add(right),
            Arithmetic::Subtract => left.checked_sub(right),
            Arithmetic::Multiply => left.checked_mul(right),
            Arithmetic::Divide => left.checked_div(right),
            Arithmetic::Remainder => left.checked_rem(right),
        },
        (Scalar::Cast(_, Type::Boolean), &[value]) => Some((value != 0).into()),
        (Scalar::Cast(from, to), &[value]) => rescale(value, from.ty().scale().unwrap_or(0), to.scale()?),
        // No integer of 15 digits is rounded on its way to a float, or back.
        (
            Scalar::Call(Function::Float | Function::Numeric(Numeric::OfFloat) | Function::Short, _),
            &[value],
        ) => (value.unsigned_abs() < 10_u128.pow(15)).then_some(value),
        (Scalar::Call(Function::Abs, _), &[value]) => value.checked_abs(),
        (Scalar::Call(Function::Floor, of), &[value]) => {
            Some(value.div_euclid(10_i128.checked_pow(of[0].ty().scale()?.into())?))
        }
        (Scalar::Call(Function::MakeDate, _), &[year @ 1..=9999, month, day]) => {
            day_of(year as i32, month.try_into().ok()?, day.try_into().ok()?).map(i128::from)
        }
        (Scalar::Call(function, _), &[day]) => of_date(*function, day.try_into().ok()?).map(i128::from),
        _ => None,
    }
}

/// Changes the digits after the point, rounding half away from zero.
fn rescale(units: i128, from: u8, to: u8) -> Option<i128> {
    let factor = 10_i128.checked_pow(from.abs_diff(to).into())?;
    if from <= to {
        units.checked_mul(factor)
    } else {
        Some(units.checked_add(units.signum() * (factor / 2))? / factor)
    }
}

fn of_date(function: Function, date: i32) -> Option<i32> {
    let (year, month, day) = civil(date)?;
    match function {
        Function::Extract(DatePart::Year) => Some(year - i32::from(year < 1)),
        Function::Extract(DatePart::AstronomicalYear) => Some(year),
        Function::Extract(DatePart::Quarter) => Some(month.div_ceil(3) as i32),
        Function::Extract(DatePart::Month) => Some(month as i32),
        Function::Extract(DatePart::Day) => Some(day as i32),
        // Day 0 was a Thursday.
        Function::Extract(DatePart::DayOfWeek) => Some((date + 4).rem_euclid(7)),
        Function::Extract(DatePart::DayOfYear) => Some(date - day_of(year, 1, 1)? + 1),
        Function::DateTrunc(DatePart::Year) => day_of(year, 1, 1),
        Function::DateTrunc(DatePart::Quarter) => day_of(year, month - (month - 1) % 3, 1),
        Function::DateTrunc(DatePart::Month) => day_of(year, month, 1),
        Function::AddMonths(more) => months_later(date, more),
        _ => None,
    }
}

fn of_text(function: Function, text: &str) -> Option<Constant> {
    let length = text.chars().count();
    Some(Constant::Text(match function {
        Function::Length => return Some(Constant::Number(length as i128)),
        Function::ReadInteger => return text.trim_matches(is_space).parse().ok().map(Constant::Number),
        Function::Upper => text.to_ascii_uppercase(),
        Function::Lower => text.to_ascii_lowercase(),
        Function::Substring { skip, take } => {
            text.chars().skip(skip as usize).take(take.map_or(length, |take| take as usize)).collect()
        }
        Function::Right(count) => text.chars().skip(length.saturating_sub(count as usize)).collect(),
        Function::WithoutLast(count) => text.chars().take(length.saturating_sub(count as usize)).collect(),
        Function::Trim { leading, trailing } => {
            let text = if leading { text.trim_start_matches(' ') } else { text };
            if trailing { text.trim_end_matches(' ') } else { text }.to_owned()
        }
        _ => return None,
    }))
}

fn is_space(symbol: char) -> bool {
    matches!(symbol, ' ' | '\t'..='\r')
}

fn is_like(text: &str, pattern: &[Pattern]) -> bool {
    // The places in the text that the pattern so far can reach.
    let mut ends = vec![0];
    for element in pattern {
        trefoil_budget::spend(1 + ends.len());
        let step = |&end: &usize| match element {
            Pattern::Byte(byte) => (text.as_bytes().get(end) == Some(byte)).then_some(end + 1),
            _ => Some(end + text.get(end..)?.chars().next()?.len_utf8()),
        };
        ends = match (element, ends.first()) {
            (Pattern::AnyMany, Some(&first)) => (first..=text.len()).collect(),
            _ => ends.iter().filter_map(step).collect(),
        };
    }
    ends.contains(&text.len())
}

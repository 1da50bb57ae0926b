//! What expressions mean, a row at a time, in exact fractions.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::{Signed, ToPrimitive, Zero};
use trefoil_schema::Datum;
use trefoil_schema::calendar::{civil, day_of};
use trefoil_sql::{Arithmetic, ColumnId, Comparison, Constant, DatePart, Function, Pattern, Scalar, Type};

/// A date is its days, and a Boolean 0 or 1.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    Number(BigRational),
    Text(String),
    Null,
}

pub type Row = BTreeMap<ColumnId, Cell>;

/// Why there is no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Fault,
    /// This evaluator does not reach so far.
    Unknown,
}

fn unit(scale: u8) -> BigRational {
    BigInt::from(10).pow(scale.into()).into()
}

impl Cell {
    pub fn whole(number: impl Into<BigInt>) -> Cell {
        Cell::Number(number.into().into())
    }

    pub fn of(datum: &Datum) -> Cell {
        match datum {
            Datum::Null => Cell::Null,
            Datum::Boolean(truth) => Cell::whole(*truth),
            Datum::Integer(number) | Datum::Timestamp(number) => Cell::whole(*number),
            Datum::Date(day) => Cell::whole(*day),
            Datum::Decimal { units, scale } => {
                Cell::Number(BigRational::from(BigInt::from(*units)) / unit(*scale))
            }
            Datum::Text(text) => Cell::Text(text.clone()),
        }
    }

    fn of_constant(constant: &Constant, ty: Type) -> Cell {
        match constant {
            Constant::Null => Cell::Null,
            Constant::Number(units) => {
                Cell::of(&Datum::Decimal { units: *units, scale: ty.scale().unwrap_or(0) })
            }
            Constant::Text(text) => Cell::Text(text.clone()),
        }
    }

    pub fn constant(&self, ty: Type) -> Option<Constant> {
        Some(match self {
            Cell::Null => Constant::Null,
            Cell::Text(text) => Constant::Text(text.clone()),
            Cell::Number(number) => {
                Constant::Number((number * unit(ty.scale().unwrap_or(0))).to_integer().to_i128()?)
            }
        })
    }

    pub fn number(&self) -> &BigRational {
        let Cell::Number(number) = self else { panic!("{self:?} is not a number") };
        number
    }

    fn small(&self) -> Result<i32, Stop> {
        self.number().to_i32().ok_or(Stop::Unknown)
    }

    fn text(&self) -> &str {
        let Cell::Text(text) = self else { panic!("{self:?} is not a text") };
        text
    }

    /// Equal, or for a double, as near as an answer has to be.
    pub fn matches(&self, expected: &Cell, ty: Type) -> bool {
        match (self, expected) {
            (Cell::Number(got), Cell::Number(expected)) if ty == Type::Double => {
                (got - expected).abs() * unit(14) <= expected.abs().max(unit(0))
            }
            _ => self == expected,
        }
    }
}

pub fn nearest_float(number: &BigRational) -> BigRational {
    BigRational::from_float(number.to_f64().unwrap()).unwrap()
}

fn square_root(number: &BigRational) -> BigRational {
    BigRational::from((number * unit(40)).to_integer().sqrt()) / unit(20)
}

pub fn holds(condition: &Scalar, row: &Row) -> Result<bool, Stop> {
    Ok(evaluate(condition, row)? == Cell::whole(1))
}

pub fn evaluate(scalar: &Scalar, row: &Row) -> Result<Cell, Stop> {
    match scalar {
        Scalar::Column(id) => Ok(row[id].clone()),
        Scalar::Literal(constant, ty) => Ok(Cell::of_constant(constant, *ty)),
        Scalar::And(terms) | Scalar::Or(terms) => {
            let decisive = matches!(scalar, Scalar::Or(_));
            let mut result = Cell::whole(!decisive);
            for term in terms {
                match evaluate(term, row)? {
                    Cell::Null => result = Cell::Null,
                    truth if truth == Cell::whole(decisive) => return Ok(truth),
                    _ => {}
                }
            }
            Ok(result)
        }
        Scalar::Case { branches, otherwise } => {
            for (condition, result) in branches {
                if holds(condition, row)? {
                    return evaluate(result, row);
                }
            }
            evaluate(otherwise, row)
        }
        Scalar::Call(Function::Coalesce, arguments) => {
            let mut values = arguments.iter().map(|argument| evaluate(argument, row));
            values.find(|value| *value != Ok(Cell::Null)).unwrap_or(Ok(Cell::Null))
        }
        _ => apply(
            scalar,
            &scalar.children().into_iter().map(|x| evaluate(x, row)).collect::<Result<Vec<_>, _>>()?,
        ),
    }
}

fn apply(scalar: &Scalar, operands: &[Cell]) -> Result<Cell, Stop> {
    let known = operands.iter().filter(|&cell| *cell != Cell::Null).cloned();
    let first = &operands[0];
    Ok(match scalar {
        Scalar::IsNull(_) => Cell::whole(*first == Cell::Null),
        Scalar::Compare(Comparison::NotDistinct, ..) => Cell::whole(*first == operands[1]),
        Scalar::Call(Function::Least, _) => known.min().unwrap_or(Cell::Null),
        Scalar::Call(Function::Greatest, _) => known.max().unwrap_or(Cell::Null),
        _ if operands.contains(&Cell::Null) => Cell::Null,
        Scalar::Not(_) => Cell::whole(first.number().is_zero()),
        Scalar::Compare(comparison, ..) => {
            let order = first.cmp(&operands[1]);
            let truths =
                [order.is_eq(), order.is_ne(), order.is_lt(), order.is_le(), order.is_gt(), order.is_ge()];
            Cell::whole(truths[*comparison as usize])
        }
        Scalar::InList(operand, list) => {
            Cell::whole(list.iter().any(|x| Cell::of_constant(x, operand.ty()) == *first))
        }
        Scalar::Like(_, pattern) => Cell::whole(is_like(first.text().as_bytes(), pattern)),
        Scalar::Arithmetic(operator, ..) => {
            arithmetic(*operator, first.number(), operands[1].number(), scalar.ty())?
        }
        Scalar::Cast(operand, ty) => cast(first, operand.ty(), *ty)?,
        Scalar::Call(function, _) if matches!(first, Cell::Text(_)) => on_text(*function, operands)?,
        Scalar::Call(function, _) => on_number(*function, operands)?,
        _ => unreachable!(),
    })
}

fn arithmetic(operator: Arithmetic, a: &BigRational, b: &BigRational, ty: Type) -> Result<Cell, Stop> {
    Ok(Cell::Number(match operator {
        Arithmetic::Add => a + b,
        Arithmetic::Subtract => a - b,
        Arithmetic::Multiply => a * b,
        _ if b.is_zero() => return Err(Stop::Fault),
        Arithmetic::Divide if ty == Type::Double => a / b,
        Arithmetic::Divide => (a / b).trunc(),
        Arithmetic::Remainder => a - (a / b).trunc() * b,
    }))
}

fn cast(cell: &Cell, from: Type, to: Type) -> Result<Cell, Stop> {
    let number = cell.number();
    Ok(match (from, to) {
        (_, Type::Boolean) => Cell::whole(!number.is_zero()),
        (_, Type::Double) => cell.clone(),
        (Type::Boolean, Type::Text) => Cell::Text((!number.is_zero()).to_string()),
        (Type::Date, Type::Text) if cell.small()? < -719_162 => return Err(Stop::Unknown),
        (Type::Date, Type::Text) => Cell::Text(Datum::Date(cell.small()?).to_string()),
        (_, Type::Text) => {
            let Some(Constant::Number(units)) = cell.constant(from) else { return Err(Stop::Unknown) };
            Cell::Text(Datum::Decimal { units, scale: from.scale().unwrap() }.to_string())
        }
        _ => Cell::Number((number * unit(to.scale().unwrap())).round() / unit(to.scale().unwrap())),
    })
}

fn on_number(function: Function, operands: &[Cell]) -> Result<Cell, Stop> {
    let number = operands[0].number();
    Ok(match function {
        Function::Abs => Cell::Number(number.abs()),
        Function::Floor => Cell::Number(number.floor()),
        Function::Float => Cell::Number(nearest_float(number)),
        Function::Sqrt if number.is_negative() => return Err(Stop::Fault),
        Function::Sqrt => Cell::Number(square_root(number)),
        Function::MakeDate => {
            let [year, month, day] = [0, 1, 2].map(|field| operands[field].small().unwrap_or(0));
            let date = day_of(year, month as u32, day as u32).filter(|_| (1..=9999).contains(&year));
            Cell::whole(date.ok_or(Stop::Fault)?)
        }
        _ => Cell::whole(on_date(function, operands[0].small()?).ok_or(Stop::Unknown)?),
    })
}

fn on_date(function: Function, date: i32) -> Option<i32> {
    let (year, month, day) = civil(date)?;
    let first_of = |months: u32| day_of(year, (month - 1) / months * months + 1, 1);
    match function {
        Function::Extract(part) => {
            let fields = [
                year - i32::from(year < 1),
                month.div_ceil(3) as i32,
                month as i32,
                day as i32,
                (date - 3).rem_euclid(7),
                date + 1 - first_of(12)?,
            ];
            Some(fields[part as usize])
        }
        Function::DateTrunc(DatePart::Year) => first_of(12),
        Function::DateTrunc(DatePart::Quarter) => first_of(3),
        Function::DateTrunc(_) => first_of(1),
        Function::AddMonths(months) => {
            let later = month as i32 - 1 + months;
            (0..4).find_map(|less| {
                day_of(year + later.div_euclid(12), later.rem_euclid(12) as u32 + 1, day - less)
            })
        }
        _ => unreachable!(),
    }
}

fn on_text(function: Function, operands: &[Cell]) -> Result<Cell, Stop> {
    let text = operands[0].text();
    let (characters, length) = (text.chars(), text.chars().count());
    let second = || operands[1].text();
    Ok(Cell::Text(match function {
        Function::Length => return Ok(Cell::whole(length)),
        Function::Position => {
            return Ok(Cell::whole(text.find(second()).map_or(0, |at| text[..at].chars().count() + 1)));
        }
        Function::ReadInteger => {
            return text.trim_matches(' ').parse::<i128>().map(Cell::whole).or(Err(Stop::Fault));
        }
        Function::Replace | Function::Field { skip: 0 } | Function::FieldFromEnd { skip: 0 }
            if second().is_empty() =>
        {
            text.into()
        }
        Function::Replace => text.replace(second(), operands[2].text()),
        Function::Field { .. } | Function::FieldFromEnd { .. } if second().is_empty() => String::new(),
        Function::Field { skip } => text.split(second()).nth(skip as usize).unwrap_or_default().into(),
        Function::FieldFromEnd { skip } => Vec::from_iter(text.split(second()))
            .into_iter()
            .nth_back(skip as usize)
            .unwrap_or_default()
            .into(),
        Function::WithoutLast(count) => characters.take(length.saturating_sub(count as usize)).collect(),
        Function::TrimListed { leading, trailing } => {
            let is_listed = |x| operands[1..].iter().any(|listed| listed.text().contains(x));
            text.trim_start_matches(|x: char| leading && is_listed(x))
                .trim_end_matches(|x| trailing && is_listed(x))
                .into()
        }
        Function::Upper => text.to_ascii_uppercase(),
        Function::Lower => text.to_ascii_lowercase(),
        Function::Substring { skip, take } => {
            characters.skip(skip as usize).take(take.unwrap_or(u32::MAX) as usize).collect()
        }
        Function::Right(count) => characters.skip(length.saturating_sub(count as usize)).collect(),
        Function::Trim { leading, trailing } => {
            text.trim_start_matches(|x| leading && x == ' ').trim_end_matches(|x| trailing && x == ' ').into()
        }
        Function::Concat => format!("{text}{}", second()),
        _ => unreachable!(),
    }))
}

fn is_like(text: &[u8], pattern: &[Pattern]) -> bool {
    let rests = (1..=text.len()).filter(|&at| str::from_utf8(&text[..at]).is_ok()).map(|at| &text[at..]);
    match pattern {
        [] => text.is_empty(),
        [Pattern::Byte(byte), rest @ ..] => text.first() == Some(byte) && is_like(&text[1..], rest),
        [Pattern::AnyOne, rest @ ..] => rests.take(1).any(|text| is_like(text, rest)),
        [Pattern::AnyMany, rest @ ..] => rests.chain([text]).any(|text| is_like(text, rest)),
    }
}

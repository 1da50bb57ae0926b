//! SQL's types that the tree has no need of, and the rules by which two types find a common one.

use trefoil_schema::calendar;

use super::*;

/// More digits after the point than this would overflow the planners' public ranges.
pub(super) const MAX_SCALE: u8 = 30;

/// An expression, and what it is to SQL.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Typed {
    pub(super) scalar: Scalar,
    pub(super) kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Just what the scalar's type says.
    Plain,
    /// A bare NULL, which takes any type.
    Null,
    /// A quoted literal, which takes the type that its context asks for.
    Literal,
    /// A timestamp at midnight. The scalar is its date.
    Timestamp,
    /// Any other timestamp. The scalar counts microseconds.
    Instant,
    /// So many months, and as many days as the scalar says.
    Interval { months: i32 },
    /// What `AGE` gives. The scalar counts its whole months.
    Age,
}

impl From<Scalar> for Typed {
    fn from(scalar: Scalar) -> Typed {
        Typed { scalar, kind: Kind::Plain }
    }
}

impl Typed {
    /// The type's name, for messages.
    pub(super) fn type_name(&self) -> String {
        match self.kind {
            Kind::Timestamp | Kind::Instant => "timestamp".to_owned(),
            Kind::Interval { .. } | Kind::Age => "interval".to_owned(),
            _ => self.scalar.ty().to_string(),
        }
    }

    pub(super) fn is_untyped(&self) -> bool {
        matches!(self.kind, Kind::Null | Kind::Literal)
    }

    /// The text, if this is a constant one.
    pub(super) fn as_text(&self) -> Option<&str> {
        if let Scalar::Literal(Constant::Text(text), _) = &self.scalar { Some(text) } else { None }
    }

    /// The value as a column of an answer.
    pub(super) fn printable(self) -> Result<Scalar> {
        match self.kind {
            Kind::Interval { .. } | Kind::Age => Err(SqlError::unsupported("an interval in the answer")
                .help("subtract dates, or EXTRACT a part of it")),
            Kind::Instant => {
                Err(SqlError::unsupported("a time of day in the answer").help("cast it to DATE"))
            }
            _ => Ok(self.scalar),
        }
    }

    /// The value, where only a `ty` will do.
    pub(super) fn expect(self, ty: Type) -> Result<Scalar> {
        let value = self.like(&Scalar::null(ty).into())?;
        if value.kind != Kind::Plain || value.scalar.ty() != ty {
            return Err(SqlError::new(format!("expected {ty}, but found {}", value.type_name())));
        }
        Ok(value.scalar)
    }

    /// The value, where any number will do.
    pub(super) fn number(self) -> Result<Scalar> {
        let value = self.like(&Scalar::integer(0).into())?;
        if value.kind == Kind::Plain && value.scalar.ty().is_number() {
            return Ok(value.scalar);
        }
        Err(SqlError::new(format!("expected a number, but found {}", value.type_name())))
    }

    /// The value, where a constant whole number must stand.
    pub(super) fn constant<T: TryFrom<i128>>(self) -> Result<T> {
        let value = simplify(self.expect(Type::Integer)?).as_number();
        let value = value.ok_or_else(|| SqlError::unsupported("anything but a constant here"))?;
        value.try_into().map_err(|_| SqlError::new(format!("{value} is out of range here")))
    }

    /// If this has no type yet, gives it that of `model`. A number keeps the digits that it is written with.
    pub(super) fn like(self, model: &Typed) -> Result<Typed> {
        let ty = model.scalar.ty();
        let text = match self.kind {
            _ if model.is_untyped() => return Ok(self),
            Kind::Null => return Ok(Typed { scalar: Scalar::null(ty), kind: model.kind }),
            Kind::Literal => self.as_text().unwrap_or_default(),
            _ => return Ok(self),
        };
        let reader = match (model.kind, ty) {
            (Kind::Interval { .. }, _) => return dates::parse_interval(text),
            (Kind::Instant | Kind::Timestamp, _) => schema::Type::Timestamp,
            (_, Type::Text) => return Ok(self.scalar.into()),
            (_, Type::Date) => schema::Type::Date,
            (_, Type::Boolean) => schema::Type::Boolean,
            _ => schema::Type::BigInt,
        };
        let literal = |value: i128, ty| Scalar::Literal(Constant::Number(value), ty);
        Ok(match reader.parse(text) {
            Some(Datum::Boolean(value)) => Scalar::boolean(value).into(),
            Some(Datum::Integer(value)) => Scalar::integer(value.into()).into(),
            Some(Datum::Decimal { units, scale }) if scale <= MAX_SCALE => {
                literal(units, Type::Decimal { scale }).into()
            }
            Some(Datum::Date(day)) => literal(day.into(), Type::Date).into(),
            Some(Datum::Timestamp(micros)) => {
                let day = literal(micros.div_euclid(calendar::MICROS_PER_DAY).into(), Type::Date);
                match micros % calendar::MICROS_PER_DAY {
                    _ if reader == schema::Type::Date => day.into(),
                    0 => Typed { scalar: day, kind: Kind::Timestamp },
                    _ => Typed { scalar: Scalar::integer(micros.into()), kind: Kind::Instant },
                }
            }
            _ => return Err(SqlError::new(format!("'{text}' is not a valid {}", model.type_name()))),
        })
    }

    /// Whether this is a date or a timestamp.
    pub(super) fn is_time(&self) -> bool {
        self.kind == Kind::Instant || self.scalar.ty() == Type::Date
    }
}

/// The values, all as the one type that can hold them, and that type's kind.
pub(super) fn unify(values: Vec<Typed>) -> Result<(Vec<Scalar>, Kind)> {
    let text = Typed::from(Scalar::null(Type::Text));
    let model = values.iter().find(|value| !value.is_untyped());
    if model.is_none() && values.iter().all(|value| value.kind == Kind::Null) {
        return Ok((values.into_iter().map(|value| value.scalar).collect(), Kind::Null));
    }
    let model = model.unwrap_or(&text).clone();
    let values: Vec<Typed> = values.into_iter().map(|value| value.like(&model)).collect::<Result<_>>()?;
    let (mut ty, mut kind) = (model.scalar.ty(), model.kind);
    for value in &values {
        let other = value.scalar.ty();
        (ty, kind) = match (kind, value.kind) {
            _ if (ty, kind) == (other, value.kind) => continue,
            (Kind::Instant, _) | (_, Kind::Instant) if model.is_time() && value.is_time() => {
                (Type::Integer, Kind::Instant)
            }
            _ if model.is_time() && value.is_time() => (Type::Date, Kind::Timestamp),
            (Kind::Plain, Kind::Plain) if ty.is_number() && other.is_number() => {
                match (ty.scale(), other.scale()) {
                    (Some(ours), Some(theirs)) => (Type::Decimal { scale: ours.max(theirs) }, kind),
                    _ => (Type::Double, kind),
                }
            }
            _ => {
                return Err(SqlError::new(format!(
                    "{} and {} do not go together",
                    model.type_name(),
                    value.type_name()
                )));
            }
        };
    }
    let convert =
        |value: Typed| if kind == Kind::Instant { dates::micros(value) } else { value.scalar.cast(ty) };
    Ok((values.into_iter().map(convert).collect(), kind))
}

/// `left <how> right`.
pub(super) fn compare(how: Comparison, left: Typed, right: Typed) -> Result<Scalar> {
    // PostgreSQL compares intervals as if a month had 30 days.
    let in_days = |value: Typed| match value.kind {
        Kind::Interval { months } if months != 0 => {
            let days = value.scalar.arithmetic(Arithmetic::Add, Scalar::integer(i128::from(months) * 30));
            Typed { scalar: days, kind: Kind::Interval { months: 0 } }
        }
        _ => value,
    };
    let left = left.like(&right)?;
    let right = right.like(&left)?;
    if left.kind == Kind::Age {
        return Err(
            SqlError::unsupported("comparing an AGE").help("EXTRACT its YEAR, or add an interval to a date")
        );
    }
    let (mut sides, _) = unify(vec![in_days(left), in_days(right)])?;
    Ok(sides.remove(0).compare(how, sides.remove(0)))
}

/// The comparison that an operator's symbol stands for.
pub(super) fn comparison(symbol: &str) -> Option<Comparison> {
    use Comparison::*;
    let all = [("=", Eq), ("<>", Ne), ("<", Lt), ("<=", Le), (">", Gt), (">=", Ge), ("is", NotDistinct)];
    all.into_iter().find(|(known, _)| *known == symbol).map(|(_, how)| how)
}

/// The arguments of a call that takes exactly `N`.
pub(super) fn exactly<const N: usize>(arguments: Vec<Typed>) -> Result<[Typed; N]> {
    arguments
        .try_into()
        .map_err(|all: Vec<_>| SqlError::new(format!("expected {N} arguments, but found {}", all.len())))
}

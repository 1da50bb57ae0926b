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
    /// A Boolean, a date or a text.
    Plain,
    Number(NumberType),
    /// See [`real`].
    Real,
    /// A `CHAR(n)`. The scalar has no spaces at its end.
    Padded(Padding),
    /// A bare NULL, which takes any type.
    Null,
    /// A quoted literal, which takes the type that its context asks for.
    Literal,
    /// A timestamp at midnight. The scalar is its date.
    Timestamp,
    /// Any other timestamp. The scalar counts microseconds.
    Instant,
    /// So many months, and as many days as the scalar says: an integer, or a double if there may be part of a day.
    Interval {
        months: i32,
        /// Whether the whole days are known to be counted as days. `'36 hours'` has none.
        is_justified: bool,
        /// Whether any of it may be counted as days.
        has_days: bool,
    },
    /// What `AGE` gives. The scalar counts its whole months.
    Age,
}

impl Kind {
    pub(super) fn is_float(self) -> bool {
        matches!(self, Kind::Number(ty) if ty.is_float())
    }
}

impl From<Scalar> for Typed {
    fn from(scalar: Scalar) -> Typed {
        Typed { kind: NumberType::of(scalar.ty()).map_or(Kind::Plain, Kind::Number), scalar }
    }
}

impl Typed {
    /// The type's name, for messages.
    pub(super) fn type_name(&self) -> String {
        match self.kind {
            Kind::Timestamp | Kind::Instant => "timestamp".to_owned(),
            Kind::Interval { .. } | Kind::Age => "interval".to_owned(),
            Kind::Real => "real".to_owned(),
            Kind::Number(NumberType::SmallInt) => "smallint".to_owned(),
            Kind::Number(NumberType::Integer) => "integer".to_owned(),
            Kind::Number(NumberType::BigInt) => "bigint".to_owned(),
            Kind::Number(NumberType::Numeric | NumberType::VaryingNumeric) => "numeric".to_owned(),
            Kind::Number(_) => "double precision".to_owned(),
            _ => self.scalar.ty().to_string(),
        }
    }

    pub(super) fn is_untyped(&self) -> bool {
        matches!(self.kind, Kind::Null | Kind::Literal)
    }

    /// Refuses a quoted literal or a bare NULL where PostgreSQL cannot choose among the types that it could have.
    pub(super) fn check_typed(&self) -> Result<()> {
        let (value, cause) = match (self.kind, self.as_text()) {
            (Kind::Null, _) => ("NULL".to_owned(), crate::Cause::UntypedNull),
            (Kind::Literal, Some(text)) => (format!("'{text}'"), crate::Cause::Other),
            _ => return Ok(()),
        };
        Err(SqlError::new(format!("{value} could have more than one type here"))
            .help("cast it")
            .because(cause))
    }

    /// What has no type by now is a text.
    pub(super) fn settled(self) -> Typed {
        if self.is_untyped() { self.scalar.into() } else { self }
    }

    /// The text, if this is a constant one.
    pub(super) fn as_text(&self) -> Option<&str> {
        if let Scalar::Literal(Constant::Text(text), _) = &self.scalar { Some(text) } else { None }
    }

    /// Refuses to compare, sort or group by an AGE, of which the days are not kept.
    pub(super) fn check_comparable(&self) -> Result<()> {
        if self.kind == Kind::Age {
            let help = "EXTRACT its YEAR, or add an interval to a date";
            return Err(SqlError::unsupported("comparing an AGE").help(help));
        }
        Ok(())
    }

    /// What a column of an answer has to say of its type.
    pub(super) fn declared_type(&self) -> Result<Option<DeclaredType>> {
        Ok(match self.kind {
            Kind::Interval { .. } | Kind::Age => {
                let help = "subtract dates, or EXTRACT a part of it";
                return Err(SqlError::unsupported("an interval in the answer").help(help));
            }
            Kind::Real => return Err(real::unsupported()),
            Kind::Timestamp | Kind::Instant => Some(DeclaredType::Timestamp),
            kind if kind.is_float() => Some(DeclaredType::Float),
            Kind::Number(ty) if !ty.is_integer() && self.scalar.ty() == Type::Integer => {
                Some(DeclaredType::Numeric)
            }
            _ => None,
        })
    }

    /// The value, where only a `ty` will do.
    pub(super) fn expect(self, ty: Type) -> Result<Scalar> {
        let value = self.like(&Scalar::null(ty).into())?;
        let is_plain = matches!(
            value.kind,
            Kind::Plain | Kind::Number(NumberType::SmallInt | NumberType::Integer) | Kind::Padded(_)
        );
        if !is_plain || value.scalar.ty() != ty {
            return Err(SqlError::new(format!("expected {ty}, but found {}", value.type_name())));
        }
        Ok(value.scalar)
    }

    /// The value, where any number will do.
    pub(super) fn number(self) -> Result<Number> {
        let ty = if self.kind == Kind::Literal { NumberType::Numeric } else { NumberType::Integer };
        let value = self.like(&Number { scalar: Scalar::integer(0), ty }.into())?;
        match value.kind {
            Kind::Number(ty) => Ok(Number { scalar: value.scalar, ty }),
            Kind::Real => Err(real::unsupported()),
            _ => Err(SqlError::new(format!("expected a number, but found {}", value.type_name()))),
        }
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
            (Kind::Interval { .. }, _) => return intervals::parse(text),
            (Kind::Instant | Kind::Timestamp, _) => schema::Type::Timestamp,
            (Kind::Padded(_), _) => return Ok(padded::literal(text)),
            (Kind::Real, _) => return real::cast(self),
            (_, Type::Text) => return Ok(self.scalar.into()),
            (_, Type::Date) => schema::Type::Date,
            (_, Type::Boolean) => schema::Type::Boolean,
            _ => schema::Type::BigInt,
        };
        let invalid = || {
            SqlError::new(format!("'{text}' is not a valid {}", model.type_name()))
                .because(Cause::InvalidText)
        };
        // The readers take more than PostgreSQL does: any kind of space, and a fraction for any number.
        let fits = match model.kind {
            Kind::Number(ty) if let Some(range) = ty.range() => {
                text.trim().parse().is_ok_and(|number| range.contains(&number))
            }
            _ => !model.is_time() || is_plain_time(text),
        };
        if !fits || !text.is_ascii() {
            return Err(invalid());
        }
        let literal = |value: i128, ty| Scalar::Literal(Constant::Number(value), ty);
        let number = |scalar, own: NumberType| match model.kind {
            kind if kind.is_float() => {
                let is_minus_zero = text.contains('-') && Scalar::as_number(&scalar) == Some(0);
                let float = Number { scalar, ty: own.max(NumberType::BigInt) }.float();
                Number { ty: if is_minus_zero { NumberType::FloatWithSignedZero } else { float.ty }, ..float }
                    .into()
            }
            Kind::Number(ty) => Number { scalar, ty: ty.max(own) }.into(),
            _ => Typed::from(scalar),
        };
        let otherwise = || match reader {
            schema::Type::BigInt => scientific(text),
            schema::Type::Date | schema::Type::Timestamp if let Some(day) = with_hyphens(text) => {
                reader.parse(&day)
            }
            // JDBC writes a zone after every date, and PostgreSQL ignores it.
            schema::Type::Date => reader.parse(before_zone(text)?),
            _ => None,
        };
        Ok(match reader.parse(text).or_else(otherwise) {
            Some(Datum::Boolean(value)) => Scalar::boolean(value).into(),
            Some(Datum::Integer(value)) => number(Scalar::integer(value.into()), NumberType::SmallInt),
            Some(Datum::Decimal { units, scale }) if scale <= MAX_SCALE => {
                number(literal(units, Type::Decimal { scale }), NumberType::Numeric)
            }
            Some(Datum::Decimal { .. }) => {
                return Err(SqlError::unsupported(format!(
                    "a number with over {MAX_SCALE} digits after its point"
                )));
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
            // PostgreSQL would heed it beside a timestamp that DATE_TRUNC or a series has made of a date.
            _ if reader == schema::Type::Timestamp && before_zone(text).is_some() => {
                let help =
                    "cast it to timestamp, which drops the zone; in JDBC, give setObject a LocalDateTime";
                return Err(SqlError::unsupported(format!("the time zone in '{text}'")).help(help));
            }
            _ if reader == schema::Type::BigInt && text.trim().parse::<f64>().is_ok() => {
                return Err(SqlError::unsupported(format!("the number '{text:.60}'")));
            }
            _ => return Err(invalid()),
        })
    }

    pub(super) fn is_timestamp(&self) -> bool {
        matches!(self.kind, Kind::Timestamp | Kind::Instant)
    }

    /// A quoted time without its zone, as a cast to `timestamp` reads it.
    pub(super) fn without_zone(self) -> Typed {
        match self.as_text().and_then(before_zone) {
            Some(time) => Typed { scalar: Scalar::Literal(Constant::Text(time.into()), Type::Text), ..self },
            None => self,
        }
    }

    /// Whether this is a date or a timestamp.
    pub(super) fn is_time(&self) -> bool {
        self.kind == Kind::Instant || self.scalar.ty() == Type::Date
    }
}

/// Whether a time has neither the year 0, nor a space after a colon, nor a moment after the day's end.
fn is_plain_time(text: &str) -> bool {
    let has_gap = text.split(':').skip(1).any(|part| part.starts_with(char::is_whitespace));
    !text.trim().starts_with("0000") && !has_gap && !text.contains("23:59:60.")
}

/// The date that eight digits spell.
fn with_hyphens(text: &str) -> Option<String> {
    let is_date = text.len() == 8 && text.bytes().all(|byte| byte.is_ascii_digit());
    is_date.then(|| format!("{}-{}-{}", &text[..4], &text[4..6], &text[6..]))
}

/// The date or the timestamp before an offset such as `+02` or `-03:30`.
fn before_zone(text: &str) -> Option<&str> {
    let (time, offset) = text.trim().rsplit_once(['+', '-']).filter(|(time, _)| time.contains([' ', 'T']))?;
    let mut limits = [16, 60, 60].into_iter();
    let is_offset = offset.split(':').all(|part| {
        part.len() == 2 && part.parse::<u8>().ok().zip(limits.next()).is_some_and(|(it, limit)| it < limit)
    });
    (is_offset && schema::Type::Timestamp.parse(time).is_some()).then_some(time)
}

/// A number with an exponent. An upload takes none, since a spreadsheet writes one where it has dropped digits.
fn scientific(text: &str) -> Option<Datum> {
    let (mantissa, exponent) = text.trim().split_once(['e', 'E']).filter(|(it, _)| it.trim_end() == *it)?;
    let (units, scale) = match schema::Type::BigInt.parse(mantissa)? {
        Datum::Integer(units) => (units.into(), 0),
        Datum::Decimal { units, scale } => (units, scale),
        _ => return None,
    };
    let scale = i32::from(scale).checked_sub(exponent.parse().ok()?)?;
    let units = units.checked_mul(10_i128.checked_pow(scale.min(0).unsigned_abs())?)?;
    Some(Datum::Decimal { units, scale: scale.max(0).try_into().ok()? })
}

/// The values, all as the one type that can hold them, and that type's kind.
pub(super) fn unify(values: Vec<Typed>) -> Result<(Vec<Scalar>, Kind)> {
    let text = Typed::from(Scalar::null(Type::Text));
    // A literal is read as the common type, so it keeps its time of day beside a timestamp, and its fraction beside a `numeric`.
    let is_wider = |a: &Typed, b: &Typed| match (a.kind, b.kind) {
        (Kind::Number(a), Kind::Number(b)) => a > b,
        _ => a.is_timestamp() && !b.is_timestamp(),
    };
    let typed = values.iter().filter(|value| !value.is_untyped());
    let model = typed.reduce(|model, value| if is_wider(value, model) { value } else { model });
    let model = model.unwrap_or(&text).clone();
    let values: Vec<Typed> = values.into_iter().map(|value| value.like(&model)).collect::<Result<_>>()?;
    let has_float = values.iter().any(|value| value.kind.is_float());
    let as_float = |value: Typed| match value.kind {
        Kind::Number(ty) if has_float => Number { scalar: value.scalar, ty }.float().into(),
        _ => value,
    };
    let (model, values): (Typed, Vec<Typed>) = (as_float(model), values.into_iter().map(as_float).collect());
    let (mut ty, mut kind) = (model.scalar.ty(), model.kind);
    for value in &values {
        let other = value.scalar.ty();
        (ty, kind) = match (kind, value.kind) {
            _ if (ty, kind) == (other, value.kind) => continue,
            (Kind::Real, Kind::Real) => (wider(ty, other), kind),
            (Kind::Real, _) | (_, Kind::Real) => return Err(real::unsupported()),
            (Kind::Instant, _) | (_, Kind::Instant) if model.is_time() && value.is_time() => {
                (Type::Integer, Kind::Instant)
            }
            _ if model.is_time() && value.is_time() => (Type::Date, Kind::Timestamp),
            (Kind::Padded(_), Kind::Padded(_)) => (ty, Kind::Padded(Padding::Unknown)),
            (Kind::Padded(_), _) | (_, Kind::Padded(_)) if ty == other => return Err(padded::beside_text()),
            (Kind::Number(ours), Kind::Number(theirs)) => (wider(ty, other), Kind::Number(ours.max(theirs))),
            (
                Kind::Interval { months, is_justified, has_days },
                Kind::Interval { months: theirs, is_justified: too, has_days: or_theirs },
            ) if months == theirs => {
                let (is_justified, has_days) = (is_justified && too, has_days || or_theirs);
                (wider(ty, other), Kind::Interval { months, is_justified, has_days })
            }
            _ => {
                let error = SqlError::new(format!(
                    "{} and {} do not go together",
                    model.type_name(),
                    value.type_name()
                ));
                let is_bare_date =
                    |it: &Typed| matches!(it.kind, Kind::Number(_)) && it.scalar.columns().is_empty();
                return Err(match values.iter().any(Typed::is_time) && values.iter().any(is_bare_date) {
                    true => error.help("write a date in single quotes, as in DATE '2020-01-01'"),
                    false => error,
                });
            }
        };
    }
    if kind == Kind::Padded(Padding::Unknown) {
        kind = Kind::Padded(padded::common(&values));
    }
    // PostgreSQL leaves each value the digits that it came with.
    let has_other_digits = |value: &Typed| {
        value.scalar.ty().scale() != ty.scale() && !matches!(value.scalar, Scalar::Literal(Constant::Null, _))
    };
    if kind == Kind::Number(NumberType::Numeric) && values.iter().any(has_other_digits) {
        kind = Kind::Number(NumberType::VaryingNumeric);
    }
    let convert = |value: Typed| match kind {
        Kind::Instant => dates::micros(value),
        Kind::Interval { .. } => intervals::converted(value, ty, kind),
        _ => value.scalar.cast(ty),
    };
    Ok((values.into_iter().map(convert).collect(), kind))
}

/// The type that holds the numbers of both.
fn wider(a: Type, b: Type) -> Type {
    match (a.scale(), b.scale()) {
        _ if a == b => a,
        (Some(a), Some(b)) => Type::Decimal { scale: a.max(b) },
        _ => Type::Double,
    }
}

/// `left <how> right`.
pub(super) fn compare(how: Comparison, left: Typed, right: Typed) -> Result<Scalar> {
    // PostgreSQL compares intervals as if a month had 30 days.
    let in_days = |value: Typed| match value.kind {
        Kind::Interval { months, .. } if months != 0 => {
            let more = Scalar::integer(i128::from(months) * 30).cast(value.scalar.ty());
            intervals::days(value.scalar.arithmetic(Arithmetic::Add, more), false)
        }
        _ => value,
    };
    let mut sides = [left, right];
    padded::admit_constants(&mut sides);
    let [left, right] = sides;
    let left = left.like(&right)?;
    let right = right.like(&left)?;
    left.check_comparable()?;
    let (mut sides, _) = unify(vec![in_days(left.widened()), in_days(right.widened())])?;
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

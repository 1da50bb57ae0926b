//! Numbers, as exports spell them.

use trefoil_schema::{Datum, Type};

use super::Dialect;

/// From here on, a float does not hold every integer.
const FIRST_COARSE_INTEGER: u128 = 1 << f64::MANTISSA_DIGITS;

/// The number for a column of type `ty`, with the digits that it was written with.
pub(super) fn number(ty: Type, text: &str, dialect: &Dialect) -> Option<Datum> {
    let is_exact = dialect.has_exact_exponents;
    let read = |text: &str| {
        plain(text).filter(|_| is_exact || !is_coarse_float(ty, text)).or_else(|| scientific(text, is_exact))
    };
    match dialect.decimal_mark {
        Some(mark) if text.contains(['.', ',']) => read(&with_point(text, mark)?),
        _ => read(text),
    }
}

/// The option that would make a number of a text which is none.
pub(super) fn advice(ty: Type, text: &str, dialect: &Dialect) -> Option<&'static str> {
    let readings = || ['.', ','].into_iter().filter_map(|mark| with_point(text, mark));
    let may_be_rounded = |text: String| scientific(&text, true).is_some() || is_coarse_float(ty, &text);
    if !dialect.has_exact_exponents && readings().any(may_be_rounded) {
        Some("a spreadsheet or a float may have rounded it; export all its digits, or give --exact-exponents")
    } else {
        readings().any(|text| plain(&text).or_else(|| scientific(&text, true)).is_some()).then_some(
            "say what comes before the decimals, with --decimal-mark comma or --decimal-mark point",
        )
    }
}

/// Whether its point could separate thousands, as in `1.250`.
pub(super) fn may_be_grouped(text: &str) -> bool {
    text.contains('.') && with_point(text, ',').is_some()
}

/// Whether it is an integer that has a point, as floats do, and is too large for a float to have kept it.
fn is_coarse_float(ty: Type, text: &str) -> bool {
    let whole = || text.split_once('.')?.0.parse::<i128>().ok();
    ty.scale() == Some(0) && whole().is_some_and(|whole| whole.unsigned_abs() >= FIRST_COARSE_INTEGER)
}

fn plain(text: &str) -> Option<Datum> {
    text.bytes().all(|byte| byte.is_ascii_graphic()).then(|| Type::BigInt.parse(text))?
}

/// The text with a point for its decimal `mark`, and nothing between its thousands.
fn with_point(text: &str, mark: char) -> Option<String> {
    let separator = if mark == '.' { ',' } else { '.' };
    let (whole, fraction) = text.split_once(mark).unwrap_or((text, ""));
    let is_grouped_well =
        whole.trim_start_matches(['-', '+']).split_once(separator).is_none_or(|(first, rest)| {
            let is_group = |group: &str| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit());
            (1..=3).contains(&first.len()) && !first.starts_with('0') && rest.split(separator).all(is_group)
        });
    (is_grouped_well && !fraction.contains(separator)).then(|| text.replace(separator, "").replace(mark, "."))
}

/// Excel writes the identifier 123456789012 as `1.23457E+11`, and so makes one patient of many. Unless exponents are
/// known to be exact, a number must be small enough for a float, and have all its digits down to the units. Only
/// `1e+05` to `9e+05` may lack some: R writes those, and `%g` begins to round at a million.
fn scientific(text: &str, is_exact: bool) -> Option<Datum> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let (units, scale) = match plain(mantissa)? {
        Datum::Decimal { units, scale } => (units, scale),
        whole => (Type::BigInt.ordinal(&whole)?, 0),
    };
    let scale = i32::from(scale) - i32::from(exponent.parse::<i8>().ok()?);
    let whole_digits = units.unsigned_abs().checked_ilog10().unwrap_or(0) as i32 + 1 - scale;
    let is_from_r = matches!(text.trim_start_matches('-').as_bytes(), [_, b'e', b'+', b'0', b'5']);
    if !(is_exact || whole_digits <= f64::DIGITS as i32 && (scale >= 0 || is_from_r)) {
        return None;
    }
    let units = units.checked_mul(10_i128.checked_pow(scale.min(0).unsigned_abs())?)?;
    Some(Datum::Decimal { units, scale: scale.max(0).try_into().ok()? })
}

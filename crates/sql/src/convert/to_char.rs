//! `TO_CHAR` of a date, as its parts joined together. Each has few values, so the texts can be listed as groups.

use super::dates;
use super::text::text_literal;
use super::*;

const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const DAYS: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
/// PostgreSQL pads each name to the longest.
const NAME_LETTERS: usize = 9;
const MAX_FORMAT_BYTES: usize = 64;

/// Each pattern for a number, before any that it begins with: the unit to extract, and the digits.
const NUMBERS: [(&str, &str, u8); 9] = [
    ("YYYY", "year", 4),
    ("IYYY", "isoyear", 4),
    ("YY", "year of century", 2),
    ("MM", "month", 2),
    ("DDD", "doy", 3),
    ("DD", "day", 2),
    ("IW", "week", 2),
    ("ID", "isodow", 1),
    ("Q", "quarter", 1),
];

/// Only these letters may follow a pattern at once. With any other, the two could be one of PostgreSQL's that we lack.
const AFTER_A_PATTERN: [&str; 6] = ["YYYY", "MM", "MON", "DD", "IW", "Q"];

pub(super) fn of_date(date: Scalar, format: &str) -> Result<Scalar> {
    let unsupported = || {
        SqlError::unsupported(format!("the format '{format}'")).help(
            "it may have YYYY, YY, Q, MM, Mon, Month, DD, DDD, Dy, Day, IYYY, IW and ID, FM before any of them, \
             spaces, - / . , : and text in double quotes",
        )
    };
    let (mut rest, mut pieces) = (format, Vec::new());
    while !rest.is_empty() {
        let (piece, len) =
            piece(&date, rest).filter(|_| format.len() <= MAX_FORMAT_BYTES).ok_or_else(unsupported)?;
        rest = &rest[len..];
        let is_next = |it: &&str| rest.get(..it.len()).is_some_and(|next| next.eq_ignore_ascii_case(it));
        let runs_on =
            rest.starts_with(|it: char| it.is_ascii_alphabetic()) && !AFTER_A_PATTERN.iter().any(is_next);
        if runs_on && !matches!(piece, Scalar::Literal(..)) {
            return Err(unsupported());
        }
        pieces.push(piece);
    }
    // Text alone would not be NULL where the date is.
    let has_part = pieces.iter().any(|piece| !matches!(piece, Scalar::Literal(..)));
    let text = pieces.into_iter().reduce(|a, b| Scalar::Call(Function::Concat, vec![a, b]));
    text.filter(|_| has_part).ok_or_else(unsupported)
}

/// The text of the first piece of a format, and that piece's length.
fn piece(date: &Scalar, format: &str) -> Option<(Scalar, usize)> {
    if format.starts_with([' ', '-', '/', '.', ',', ':']) {
        return Some((text_literal(&format[..1]), 1));
    }
    if let Some(quoted) = format.strip_prefix('"') {
        let text = quoted.split_once('"').map(|(text, _)| text).filter(|text| !text.contains('\\'))?;
        return Some((text_literal(text), text.len() + 2));
    }
    let pattern = format.strip_prefix("FM").or(format.strip_prefix("fm")).unwrap_or(format);
    let (is_padded, prefix) = (pattern == format, format.len() - pattern.len());
    let begins_with = |name: &str| pattern.starts_with(name) || pattern.starts_with(&name.to_lowercase());
    (!begins_with("IDDD")).then_some(())?;
    if let Some(&(name, unit, digits)) = NUMBERS.iter().find(|(name, ..)| begins_with(name)) {
        let number = match unit {
            "year of century" => {
                dates::of_date("year", date.clone())?.arithmetic(Arithmetic::Remainder, Scalar::integer(100))
            }
            _ => dates::of_date(unit, date.clone())?,
        };
        let text = Scalar::Call(Function::Digits(if is_padded { digits } else { 1 }), vec![number]);
        return Some((text, prefix + name.len()));
    }
    let cases: [fn(&str) -> String; 3] = [str::to_owned, str::to_uppercase, str::to_lowercase];
    let names = [("Month", false), ("Mon", true), ("Day", false), ("Dy", true)];
    let mut spellings = names.into_iter().flat_map(|name| cases.map(|case| (name, case)));
    let ((name, is_short), case) = spellings.find(|((name, _), case)| pattern.starts_with(&case(name)))?;
    let (unit, first, words) =
        if name.starts_with('M') { ("month", 1, &MONTHS[..]) } else { ("dow", 0, &DAYS[..]) };
    let number = dates::of_date(unit, date.clone())?;
    let branch = |(value, word): (i128, &&str)| {
        let text = match (is_short, is_padded) {
            (true, _) => word[..3].to_owned(),
            (_, true) => format!("{word:NAME_LETTERS$}"),
            _ => (*word).to_owned(),
        };
        (number.clone().compare(Comparison::Eq, Scalar::integer(value)), text_literal(case(&text)))
    };
    let branches = (first..).zip(words).map(branch).collect();
    Some((Scalar::Case { branches, otherwise: Box::new(Scalar::null(Type::Text)) }, prefix + name.len()))
}

//! Parameters with no declared type. PostgreSQL gives each one type, from the first place that asks for one. The
//! literals that stand in for it each take the type of their own place, and that must come to the same.

use trefoil_schema::Type;

use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED};
use crate::session::Session;
use crate::text::{Literal, Text};

/// Only a text can be spelled so. In a place of another type, the planner's error names that type.
const PROBE: &str = "'?'";
/// Each place costs a plan.
const MAX_PROBES: usize = 32;
/// A float keeps so many digits, so it compares as the number that was written.
const EXACT_DIGITS: usize = f64::DIGITS as usize;

/// Refuses a statement in which such a parameter may have the wrong type somewhere.
pub async fn check(session: &Session, text: &Text<'_>, literals: &[Literal]) -> Result<(), Error> {
    for (number, literal) in (1..).zip(literals).filter(|(_, literal)| literal.ty.is_none()) {
        let (places, value) = (text.places_of(number), literal.value.as_deref());
        // PostgreSQL takes it for a time with a zone there, where it would ignore the zone of a literal.
        if value.is_some_and(has_zone) && places.iter().any(|&at| text.is_argument_of_date(at)) {
            let why = format!("DATE(${number}) of a time with a zone is not supported");
            return Err(
                Error::new(NOT_SUPPORTED, why).with_hint("cast it to timestamp, which drops the zone")
            );
        }
        let is_split = places.iter().any(|&at| text.is_between_two_types(at));
        if places.len() < 2 && !is_split || value.is_some_and(is_only_text) || text.have_one_cast(&places) {
            continue;
        }
        // A CHAR(n) would cut the spaces at its end, and the probe cannot tell that type from a text.
        let is_padded = value.is_some_and(|value| value.ends_with(' '));
        // A date would cut its time of day.
        let is_exact = value.is_none_or(|value| value.len() <= EXACT_DIGITS && !value.contains(':'));
        let is_only_compared =
            is_exact && places.iter().all(|&at| text.is_only_compared(at) || text.is_cast_to_time(at));
        if is_padded
            || is_split && value.is_some()
            || !is_only_compared && !have_one_type(session, text, literals, &places).await?
        {
            let why =
                format!("${number} has no declared type, and may have different types where it is used");
            let hint = format!(
                "declare its type, write the same cast after each ${number}, or use separate parameters"
            );
            return Err(Error::new(NOT_SUPPORTED, why).with_hint(hint));
        }
    }
    Ok(())
}

fn is_only_text(value: &str) -> bool {
    let may_be_number =
        value.trim_start().starts_with(|first: char| "+-.@".contains(first) || first.is_ascii_digit());
    !may_be_number && Type::Boolean.parse(value).is_none() && !value.ends_with(' ')
}

fn has_zone(value: &str) -> bool {
    value.trim().split_once([' ', 'T']).is_some_and(|(_, time)| time.contains(['+', '-']))
}

async fn have_one_type(
    session: &Session,
    text: &Text<'_>,
    literals: &[Literal],
    places: &[usize],
) -> Result<bool, Error> {
    if places.len() > MAX_PROBES {
        return Ok(false);
    }
    let mut errors = Vec::new();
    for &at in places {
        errors.push(match session.describe(&text.bound(literals, Some((at, PROBE)))?).await {
            Ok(_) => None,
            Err(error) if error.code == BAD_QUERY => {
                // Whichever width it has, a value that fits both is the same number, or there is an error.
                Some(error.message.replace("valid bigint", "valid integer"))
            }
            Err(error) => return Err(error),
        });
    }
    // An error that names no type is that of twins which no longer match, as in a column and its GROUP BY. It
    // takes four places to make two sets of twins.
    let tell_types = errors.iter().flatten().all(|message| message.contains(PROBE));
    Ok(errors.iter().all(|error| *error == errors[0]) && (tell_types || places.len() <= 3))
}

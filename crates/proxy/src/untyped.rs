//! Parameters with no declared type. PostgreSQL gives each one type, that of the first place which it analyses, whereas
//! a literal takes the type of its own place. So one with several places is cast to that type in all of them.

use trefoil_schema::{Type, calendar};

use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED};
use crate::session::Session;
use crate::text::{Literal, Text};
use crate::zone::Zone;

/// Only a text can be spelled so. In a place of another type, the planner's error names that type.
const PROBE: &str = "'?'";
/// The most ways that are tried to find the twins of a place. Each costs a plan.
const MAX_PROBES: usize = 32;

/// The statement with its parameters as literals. It is refused if the type of one cannot be told.
pub async fn bind(session: &Session, sql: &str, mut literals: Vec<Literal>) -> Result<String, Error> {
    let (text, mut open) = (Text::new(sql)?, Vec::new());
    for (number, literal) in (1..).zip(&literals).filter(|(_, literal)| literal.ty.is_none()) {
        let (places, value) = (text.places_of(number), literal.value.as_deref());
        // PostgreSQL takes it for a time with a zone there, where it would ignore the zone of a literal. With none
        // of its own it gets the session's, and then moves to the next day if the clocks skip to that.
        let may_move = |value: &str| {
            let time = calendar::parse_timestamp(value.trim());
            has_zone(value) || time.map_or(session.zone() != Zone::Utc, |time| session.zone().may_skip(time))
        };
        if value.is_some_and(may_move) && places.iter().any(|&at| text.function_of(at) == "date") {
            let why =
                format!("DATE(${number}) of a time with a zone, its own or the session's, is not supported");
            return Err(
                Error::new(NOT_SUPPORTED, why).with_hint("cast it to timestamp, which drops the zone")
            );
        }
        let first = text.first_analysed(&places).map(|(_, first)| first);
        if places.is_empty() || first.is_some_and(|first| text.takes_any_type(first)) {
            return Err(Error::new(
                BAD_QUERY,
                format!("could not determine data type of parameter ${number}"),
            ));
        }
        if let Some(first) = first {
            check_list(session, &text, &literals, first, number).await?;
        }
        // The subject of a BETWEEN stands in two comparisons.
        let has_several = places.len() > 1 || places.iter().any(|&at| text.is_before_between(at));
        if has_several && !value.is_some_and(is_only_text) && !text.have_one_cast(&places) {
            open.push((text.first_analysed(&places).ok_or_else(|| untold(number))?, number, places));
        }
    }
    // The type of one may follow from that of an earlier one.
    open.sort();
    let mut maybe_zoned = Vec::new();
    for (done, ((_, first), number, places)) in open.iter().enumerate() {
        let untyped: Vec<usize> = open[done..].iter().flat_map(|(.., places)| places).copied().collect();
        let statement = Statement { session, text: &text, literals: &literals, untyped: &untyped };
        let value = literals[number - 1].value.as_deref().unwrap_or_default();
        // Where we find a timestamp, PostgreSQL may find one with a zone, and a cast would drop that.
        let loses_zone = has_zone(value) && text.cast_of(*first).is_none();
        let found = statement.type_at(*first, places).await?;
        if found != Found::Nothing && !statement.is_consistent(*first, found, places).await? {
            return Err(inconsistent(*number));
        }
        literals[number - 1].ty = match found {
            Found::Type(ty) if ty != "timestamp" || !loses_zone => Some(ty.to_owned()),
            // A CHAR(n) would cut the spaces at its end, and the probe cannot tell that type from a text.
            Found::Text if !value.ends_with(' ') && statement.is_text_in_all(places).await? => None,
            _ => {
                session.describe(&text.bound(&literals, &[])?).await?;
                return Err(untold(*number));
            }
        };
        if literals[number - 1].ty.as_deref() == Some("timestamp") && text.cast_of(*first).is_none() {
            maybe_zoned.push((*number, *first));
        }
    }
    let bound = text.bound(&literals, &[])?;
    // PostgreSQL's has the session's zone in DATE, in AGE and beside a time with one, and its other uses may show that.
    for (number, first) in maybe_zoned.into_iter().filter(|_| session.zone() != Zone::Utc) {
        let is_argument = text.function_of(first) == "date" || text.calls("age");
        if is_argument || session.zone_use(&Text::new(&bound)?).await?.makes_zoned_time {
            return Err(untold(number));
        }
    }
    Ok(bound)
}

/// Refuses a parameter that is looked for among columns of different types, at its `first` place.
async fn check_list(
    session: &Session,
    text: &Text<'_>,
    literals: &[Literal],
    first: usize,
    number: usize,
) -> Result<(), Error> {
    let mut types = Vec::new();
    for sql in text.with_each_item(first) {
        let text = Text::new(&sql)?;
        let statement = Statement { session, text: &text, literals, untyped: &text.places_of(number) };
        types.push(statement.probe(&[first]).await?);
    }
    types.retain(|found| matches!(found, Found::Type(_) | Found::Text));
    if types.iter().all(|found| *found == types[0]) { Ok(()) } else { Err(inconsistent(number)) }
}

fn inconsistent(number: usize) -> Error {
    Error::new(BAD_QUERY, format!("inconsistent types deduced for parameter ${number}"))
        .with_hint(format!("declare its type, or write the same cast after each ${number}"))
}

fn untold(number: usize) -> Error {
    let why = format!("${number} has no declared type, and its uses do not tell one");
    Error::new(NOT_SUPPORTED, why)
        .with_hint(format!("declare its type, or write the same cast after each ${number}"))
}

fn is_only_text(value: &str) -> bool {
    let may_be_number =
        value.trim_start().starts_with(|first: char| "+-.@".contains(first) || first.is_ascii_digit());
    !may_be_number && Type::Boolean.parse(value).is_none() && !value.ends_with(' ')
}

fn has_zone(value: &str) -> bool {
    value.trim().split_once([' ', 'T']).is_some_and(|(_, time)| time.contains(['+', '-']))
}

/// What a probe has told of its place.
#[derive(Clone, Copy, PartialEq)]
enum Found {
    Type(&'static str),
    Text,
    /// Its expression no longer matches a twin, as a column must match its `GROUP BY`.
    Twin,
    Nothing,
}

struct Statement<'a> {
    session: &'a Session,
    text: &'a Text<'a>,
    literals: &'a [Literal],
    /// The places of the parameters that have no type yet. A value may not fit all of those.
    untyped: &'a [usize],
}

impl Statement<'_> {
    /// The type that the place `first` asks for. Its twins are among the parameter's other `places`.
    async fn type_at(&self, first: usize, places: &[usize]) -> Result<Found, Error> {
        if let Some(name) = self.text.cast_of(first) {
            return Ok(type_named(&name));
        }
        if self.text.is_row_count(first) {
            return Ok(Found::Type("int8"));
        }
        match self.text.function_of(first).as_str() {
            "date" => return Ok(Found::Type("timestamp")),
            "percentile_cont" | "percentile_disc" => return Ok(Found::Type("float8")),
            _ => {}
        }
        let alike = places.iter().copied().filter(|&at| at != first && self.text.stand_alike(at, first));
        let alike: Vec<usize> = alike.collect();
        let mut sets = vec![vec![first]];
        for tried in 0..MAX_PROBES {
            let Some(set) = sets.get(tried).cloned() else { break };
            match self.probe(&set).await? {
                Found::Twin => {
                    let later = alike.iter().filter(|&at| set[1..].last() < Some(at));
                    sets.extend(later.map(|&at| [&set[..], &[at]].concat()));
                }
                found => return Ok(found),
            }
        }
        Ok(Found::Nothing)
    }

    /// A place that PostgreSQL comes to while the `first` has no type yet gets its own, and that must be the one `found`.
    async fn is_consistent(&self, first: usize, found: Found, places: &[usize]) -> Result<bool, Error> {
        let is_text = |found| matches!(found, Found::Text | Found::Type("text" | "varchar" | "bpchar"));
        // Two values with no type are compared as texts, and have no arithmetic.
        let is_opposite = |one, other| !is_text(found) && self.text.is_opposite(one, other);
        if self.untyped.iter().any(|&at| is_opposite(first, at)) {
            return Ok(false);
        }
        let mut waiting = first;
        for _ in 0..MAX_PROBES {
            let meanwhile = self.text.before_typing(waiting);
            let inner: Vec<usize> = places.iter().copied().filter(|at| meanwhile.contains(at)).collect();
            let Some((_, next)) = self.text.first_analysed(&inner) else { break };
            let own = self.type_at(next, places).await?;
            let differs = matches!(own, Found::Type(_)) && own != found && !(is_text(own) && is_text(found));
            if differs || is_opposite(waiting, next) || self.text.takes_any_type(next) {
                return Ok(false);
            }
            waiting = next;
        }
        Ok(true)
    }

    /// Whether a text can stand in each of these places that has no cast.
    async fn is_text_in_all(&self, places: &[usize]) -> Result<bool, Error> {
        let bare: Vec<usize> = places.iter().copied().filter(|&at| self.text.cast_of(at).is_none()).collect();
        Ok(self.probe(&bare).await? == Found::Text)
    }

    /// Plans it with the probe in these places. The other untyped ones are NULL, or else, since some cannot be, as given.
    async fn probe(&self, places: &[usize]) -> Result<Found, Error> {
        for nulls in [self.untyped, &[]] {
            let probes = places.iter().map(|&at| (at, PROBE));
            let stand_ins: Vec<_> = probes.chain(nulls.iter().map(|&at| (at, "NULL"))).collect();
            let message = match self.session.describe(&self.text.bound(self.literals, &stand_ins)?).await {
                Ok(_) => return Ok(Found::Text),
                Err(error) if [BAD_QUERY, NOT_SUPPORTED].contains(&error.code) => error.message,
                Err(error) => return Err(error),
            };
            if let Some((_, name)) = message.split_once(&format!("{PROBE} is not a valid ")) {
                return Ok(type_named(name));
            } else if message.contains(&format!("interval {PROBE}")) {
                return Ok(Found::Type("interval"));
            } else if ["GROUP", "DISTINCT", "grouped"].iter().any(|word| message.contains(word)) {
                return Ok(Found::Twin);
            }
        }
        Ok(Found::Nothing)
    }
}

/// A parameter has no length or precision, whatever it is cast to.
fn type_named(name: &str) -> Found {
    Found::Type(match name {
        "smallint" | "int2" => "int2",
        "integer" | "int" | "int4" => "int4",
        "bigint" | "int8" => "int8",
        "numeric" | "decimal" => "numeric",
        "double precision" | "float8" | "float" => "float8",
        "boolean" | "bool" => "bool",
        "date" => "date",
        "timestamp" => "timestamp",
        "interval" => "interval",
        "text" => "text",
        "varchar" | "character varying" => "varchar",
        "char" | "character" | "bpchar" => "bpchar",
        "oid" => "oid",
        "regclass" => "regclass",
        "regtype" => "regtype",
        _ => return Found::Nothing,
    })
}

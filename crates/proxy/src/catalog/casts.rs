//! Which types PostgreSQL turns into which, and how.

use postgres_types::Type;
use trefoil_schema::Datum;

use super::Result;
use super::contents::{Contents, PUBLIC, TEMPORARY};
use super::value::{Value, as_name};
use crate::text::Text;
use crate::types::{self, element_of};

/// Each is turned into the later ones unasked.
const NUMBERS: [Type; 5] = [Type::INT2, Type::INT4, Type::INT8, Type::NUMERIC, Type::FLOAT8];
/// `OID=NAME`, for the functions that `pg_type` names.
const FUNCTIONS: &str = include_str!("functions.txt");
/// PostgreSQL quotes a name that is one of these, or is reserved.
const KEYWORDS: &str = "\
    between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout int \
    integer interval least national nchar none normalize nullif numeric out overlay position precision real row setof \
    smallint substring time timestamp treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest \
    xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

fn rank(ty: &Type) -> Option<usize> {
    NUMBERS.iter().position(|number| number == ty)
}

pub fn is_integer(ty: &Type) -> bool {
    matches!(*ty, Type::INT2 | Type::INT4 | Type::INT8)
}

pub fn is_oid(ty: &Type) -> bool {
    matches!(*ty, Type::OID | Type::REGCLASS | Type::REGTYPE | Type::REGPROC | Type::REGNAMESPACE)
}

pub fn is_text(ty: &Type) -> bool {
    matches!(*ty, Type::TEXT | Type::VARCHAR | Type::NAME | Type::UNKNOWN)
}

pub fn is_implicit(from: &Type, to: &Type) -> bool {
    match (element_of(from), element_of(to)) {
        _ if from == to || *from == Type::UNKNOWN => true,
        (Some(from), Some(to)) => is_implicit(from, to),
        _ if is_oid(to) => is_integer(from) || is_oid(from) && [from, to].contains(&&Type::OID),
        _ if is_text(to) => is_text(from) || (from, to) == (&Type::CHAR, &Type::TEXT),
        _ => rank(from).is_some() && rank(from) < rank(to),
    }
}

pub fn is_explicit(from: &Type, to: &Type) -> bool {
    match (element_of(from), element_of(to)) {
        _ if is_implicit(from, to) || is_text(from) || is_text(to) => true,
        (Some(from), Some(to)) => is_explicit(from, to),
        _ if rank(from).and(rank(to)).is_some() => true,
        _ if is_oid(from) => matches!(*to, Type::INT4 | Type::INT8),
        _ => matches!((from, to), (&Type::BOOL, &Type::INT4) | (&Type::INT4, &Type::BOOL)),
    }
}

/// The type of a choice among values of these types, as in a `CASE` or a union.
pub fn common<'a>(types: impl IntoIterator<Item = &'a Type>) -> Result<Type> {
    let mut known = types.into_iter().filter(|ty| **ty != Type::UNKNOWN);
    let first = known.next().unwrap_or(&Type::TEXT);
    let wider = |so_far: &'a Type, ty: &'a Type| match (is_implicit(ty, so_far), is_implicit(so_far, ty)) {
        _ if (*so_far == Type::CHAR) != (*ty == Type::CHAR) => Err(format!("{so_far} beside {ty}")),
        (true, _) => Ok(so_far),
        (_, true) => Ok(ty),
        _ => Err(format!("{so_far} beside {ty}")),
    };
    known.try_fold(first, wider).cloned()
}

/// The types in which two values are compared.
pub fn compared(left: &Type, right: &Type) -> Result<[Type; 2]> {
    let own = |ty: &Type, other: &Type| match if *ty == Type::UNKNOWN { other } else { ty } {
        ty if is_oid(ty) || is_integer(ty) && is_oid(other) => Type::OID,
        ty => ty.clone(),
    };
    let (left, right) = (own(left, right), own(right, left));
    let is_string = |ty: &Type| is_text(ty) || *ty == Type::CHAR;
    if !(is_string(&left) && is_string(&right)) {
        check_comparable(&common([&left, &right])?)?;
    }
    Ok([left, right])
}

pub fn check_comparable(ty: &Type) -> Result<()> {
    super::refuse_if(matches!(*ty, Type::JSON | Type::VOID), format_args!("comparing values of type {ty}"))
}

/// The value of a text, for the types that name none of the researcher's objects.
pub fn read_plain(text: &str, ty: &Type) -> Option<Value> {
    Some(match *ty {
        Type::BOOL => (trefoil_schema::Type::Boolean.parse(text)? == Datum::Boolean(true)).into(),
        Type::NAME => as_name(text).into(),
        Type::CHAR => text.get(..text.len().min(1)).filter(|letter| *letter != "\\")?.into(),
        Type::TEXT | Type::VARCHAR | Type::UNKNOWN => text.into(),
        Type::REGPROC if text == "-" => 0.into(),
        Type::REGPROC if let Some((oid, _)) = functions().find(|it| it.1 == unqualified(text)) => oid.into(),
        _ => in_range(text.trim().parse().ok()?, ty).ok()?,
    })
}

fn functions() -> impl Iterator<Item = (i64, &'static str)> {
    let pairs = FUNCTIONS.split_whitespace().filter_map(|pair| pair.split_once('='));
    pairs.filter_map(|(oid, name)| Some((oid.parse().ok()?, name)))
}

fn unqualified(name: &str) -> &str {
    name.strip_prefix("pg_catalog.").unwrap_or(name)
}

/// A float holds every `integer`, and is written as one.
pub fn in_range(number: i64, ty: &Type) -> Result<Value> {
    let fits = match *ty {
        Type::INT2 => i16::try_from(number).is_ok(),
        Type::INT4 | Type::FLOAT8 => i32::try_from(number).is_ok(),
        Type::INT8 | Type::NUMERIC => true,
        _ => is_oid(ty) && u32::try_from(number).is_ok(),
    };
    if fits { Ok(number.into()) } else { Err(format!("{} out of range", types::spelling(ty))) }
}

pub fn quoted(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.chars().all(|it| matches!(it, 'a'..='z' | '0'..='9' | '_'));
    let is_keyword = trefoil_sql::is_reserved(name) || KEYWORDS.split(' ').any(|word| word == name);
    if is_plain && !is_keyword { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

impl Contents {
    /// A cast that [`is_explicit`].
    pub fn convert(&self, value: &Value, from: &Type, to: &Type) -> Result<Value> {
        match value {
            _ if from == to => Ok(value.clone()),
            Value::Null => Ok(Value::Null),
            Value::Array(elements) if let Some((from, to)) = element_of(from).zip(element_of(to)) => {
                elements.iter().map(|it| self.convert(it, from, to)).collect::<Result<_>>().map(Value::Array)
            }
            &Value::Bool(truth) if *to == Type::INT4 => Ok(i64::from(truth).into()),
            &Value::Bool(truth) if *to != Type::NAME => Ok(truth.to_string().into()),
            &Value::Int(number) if *to == Type::BOOL => Ok((number != 0).into()),
            &Value::Int(number) if is_oid(to) && *from != Type::INT8 => Ok(i64::from(number as u32).into()),
            &Value::Int(number) if !is_text(to) => in_range(number, to),
            _ => {
                let text = self.show(value, from)?;
                self.read(&text, to).ok_or_else(|| format!("'{text}' is not a valid {}", types::spelling(to)))
            }
        }
    }

    pub fn read(&self, text: &str, ty: &Type) -> Option<Value> {
        if let Some(ty) = element_of(ty) {
            let element = |text: Option<String>| text.map_or(Some(Value::Null), |text| self.read(&text, ty));
            return trefoil_sql::array_elements(text)?
                .into_iter()
                .map(element)
                .collect::<Option<_>>()
                .map(Value::Array);
        }
        read_plain(text, ty).or_else(|| match *ty {
            Type::REGCLASS => self.relation_named(text),
            Type::REGTYPE => types::spelled(text).map(|ty| i64::from(ty.oid()).into()),
            Type::REGNAMESPACE => self.find("pg_namespace", ("nspname", &text.into()), "oid"),
            _ => None,
        })
    }

    fn relation_named(&self, text: &str) -> Option<Value> {
        let of_catalog = |name: &str| self.tables.get(name).map(|table| table.oid.into());
        let of_own = |name: &str, column| self.find("pg_class", ("relname", &name.into()), column);
        let of_schema = |name, schema: i64| {
            of_own(name, "oid").filter(|_| of_own(name, "relnamespace") == Some(schema.into()))
        };
        match &Text::new(text).ok()?.words()[..] {
            [name] => of_catalog(name).or_else(|| of_own(name, "oid")),
            [schema, _, name] if schema == "pg_catalog" => of_catalog(name),
            [schema, _, name] if schema == PUBLIC.0 => of_schema(name, PUBLIC.1),
            [schema, _, name] if super::is_temporary_schema(schema) => of_schema(name, TEMPORARY.1),
            _ => None,
        }
    }

    /// PostgreSQL's text of a value that is not NULL.
    pub fn show(&self, value: &Value, ty: &Type) -> Result<String> {
        let name_in =
            |table, column| self.find(table, ("oid", value), column).map(|name| quoted(name.text()));
        let oid = match value {
            Value::Array(_) => return Err("an array in the answer; use array_to_string".into()),
            Value::Bool(truth) => return Ok(if *truth { "t" } else { "f" }.into()),
            Value::Text(_) | Value::Null => return Ok(value.text().into()),
            &Value::Int(number) => number,
        };
        let name = match *ty {
            Type::OID => None,
            _ if is_oid(ty) && oid == 0 => Some("-".to_owned()),
            Type::REGCLASS => name_in("pg_class", "relname")
                .or_else(|| self.tables.iter().find(|it| it.1.oid == oid).map(|it| it.0.to_string())),
            Type::REGNAMESPACE => name_in("pg_namespace", "nspname"),
            Type::REGTYPE => Type::from_oid(oid as u32).as_ref().map(types::spelling),
            Type::REGPROC => functions().find(|it| it.0 == oid).map(|it| it.1.to_owned()),
            _ => None,
        };
        Ok(name.unwrap_or_else(|| oid.to_string()))
    }
}

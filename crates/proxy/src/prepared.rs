//! Statements with parameters. The parameters become literals, since a plan depends on its constants.

use std::sync::{Arc, OnceLock};

use pgwire::api::Type;
use pgwire::api::portal::Portal;
use pgwire::api::results::FieldFormat;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::Datum;

use crate::connection::Connection;
use crate::error::{BAD_QUERY, Error};
use crate::text::{Text, Usage};
use crate::values;

/// The types that are tried for a parameter whose type the client asks for, each with its array's. The first with
/// which the statement makes sense is taken. A `numeric` can carry an integer, and a `timestamp` a date.
const CANDIDATES: [(Type, Type); 6] = [
    (Type::TEXT, Type::TEXT_ARRAY),
    (Type::BOOL, Type::BOOL_ARRAY),
    (Type::NUMERIC, Type::NUMERIC_ARRAY),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY),
    (Type::INT8, Type::INT8_ARRAY),
    (Type::INTERVAL, Type::INTERVAL_ARRAY),
];

/// A statement of the extended protocol.
#[derive(Clone)]
pub struct Prepared {
    sql: String,
    /// One for each parameter, if the client gave it.
    declared: Vec<Option<Type>>,
    usages: Vec<Usage>,
    /// What the client was told about the statement, if it asked.
    description: Arc<OnceLock<Description>>,
}

/// The types of a statement's parameters, and its columns.
pub struct Description {
    pub parameters: Vec<Type>,
    pub columns: Vec<Heading>,
}

impl Prepared {
    /// `None` if there is no statement in `sql`.
    pub fn new(sql: &str, types: &[Option<Type>]) -> Result<Option<Prepared>, Error> {
        let text = Text::new(sql)?;
        // These are the parameters of the statement that it prepares.
        let count = if text.word(0) == "prepare" { 0 } else { text.parameters() };
        let declared = |index| types.get(index).cloned().flatten().filter(|ty| *ty != Type::UNKNOWN);
        let declared = (0..count).map(declared).collect();
        let usages = (1..=count).map(|number| text.usage(number).unwrap_or_default()).collect();
        match text.statements().collect::<Vec<_>>()[..] {
            [] => Ok(None),
            [sql] => {
                Ok(Some(Prepared { sql: sql.to_owned(), declared, usages, description: Arc::default() }))
            }
            _ => Err(Error::new(BAD_QUERY, "a prepared statement holds one command")),
        }
    }

    pub fn describe(&self, connection: &Connection) -> Result<&Description, Error> {
        if let Some(description) = self.description.get() {
            return Ok(description);
        }
        let null = |(index, ty): (usize, &Option<Type>)| {
            if self.is_row_count(index) { Ok("1".to_owned()) } else { values::literal(ty.as_ref(), None) }
        };
        let nulls = self.declared.iter().enumerate().map(null).collect::<Result<Vec<_>, _>>()?;
        let columns = connection.describe(&self.with(&nulls)?)?;
        let ty = |(index, declared): (usize, &Option<Type>)| {
            declared.clone().or_else(|| self.inferred(index, &nulls, connection)).unwrap_or(Type::TEXT)
        };
        let parameters = self.declared.iter().enumerate().map(ty).collect();
        Ok(self.description.get_or_init(|| Description { parameters, columns }))
    }

    /// The type of parameter `index`, from its cast or else by trial.
    fn inferred(&self, index: usize, nulls: &[String], connection: &Connection) -> Option<Type> {
        let usage = self.usages.get(index)?;
        let fits = |ty: &Type| {
            let mut literals = nulls.to_vec();
            literals[index] = format!("CAST(NULL AS {})", ty.name());
            if usage.is_array {
                literals[index] = format!("ARRAY[{}]", literals[index]);
            }
            self.with(&literals).is_ok_and(|sql| connection.describe(&sql).is_ok())
        };
        let (single, array) = match values::named(&usage.cast) {
            Some(types) => types,
            None if usage.is_row_count => return Some(Type::INT8),
            None => CANDIDATES.into_iter().find(|(single, _)| fits(single))?,
        };
        Some(if usage.is_array { array } else { single })
    }

    fn is_row_count(&self, index: usize) -> bool {
        self.usages.get(index).is_some_and(|usage| usage.is_row_count)
    }

    fn with(&self, literals: &[String]) -> Result<String, Error> {
        if literals.is_empty() { Ok(self.sql.clone()) } else { Text::new(&self.sql)?.bound(literals) }
    }

    /// Gives the rows the types that were described. Without the parameters, some could only be called text.
    pub fn conform(&self, rows: &mut Rows) {
        let described = self.description.get().into_iter().flat_map(|description| &description.columns);
        for (index, (promised, column)) in described.zip(&mut rows.columns).enumerate() {
            if promised.kind == Kind::Text && column.kind != Kind::Text {
                column.kind = Kind::Text;
                let values = rows.rows.iter_mut().map(|row| &mut row[index]);
                values
                    .filter(|datum| **datum != Datum::Null)
                    .for_each(|datum| *datum = Datum::Text(datum.to_string()));
            }
        }
    }
}

/// The portal's statement, with its parameters written into it.
pub fn bound(portal: &Portal<Prepared>) -> Result<String, Error> {
    let (prepared, given) = (&portal.statement.statement, portal.parameters.len());
    if given < prepared.declared.len() {
        let message = format!("{given} parameters were given, not {}", prepared.declared.len());
        return Err(Error::new(BAD_QUERY, message));
    }
    let literal = |(index, declared): (usize, &Option<Type>)| {
        // An inferred type says only how to read the bytes. The literal then takes its type from its place.
        let inferred = prepared.description.get().map(|description| &description.parameters[index]);
        let ty = match values::format_of(&portal.parameter_format, index) {
            FieldFormat::Text => &Type::TEXT,
            FieldFormat::Binary => declared.as_ref().or(inferred).unwrap_or(&Type::TEXT),
        };
        let text = portal.parameters[index].as_deref().map(|bytes| values::read(ty, bytes)).transpose()?;
        let declared = declared.clone().or_else(|| prepared.is_row_count(index).then_some(Type::INT8));
        values::literal(declared.as_ref(), text)
    };
    prepared.with(&prepared.declared.iter().enumerate().map(literal).collect::<Result<Vec<_>, _>>()?)
}

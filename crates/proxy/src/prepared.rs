//! Statements with parameters. The parameters become literals, since a plan depends on its constants.

use std::sync::OnceLock;

use postgres_types::Type;
use trefoil_sandbox::planning::Cause;

use crate::answer::Answer;
use crate::error::{Error, INVALID_TEXT};
use crate::parameter::Parameter;
use crate::session::Session;
use crate::text::{Literal, Text};

/// A statement of the extended protocol, or of `PREPARE`.
pub struct Prepared {
    /// It may be empty.
    pub sql: String,
    pub parameters: Vec<Parameter>,
    /// What the client was first told of its columns. It need not ask again, so every execution keeps to that.
    pub told: OnceLock<Answer>,
}

impl Prepared {
    /// Finds the types of the parameters that have none `declared`. They stand in its `query`.
    pub async fn new(
        session: &Session,
        sql: &str,
        query: &Text<'_>,
        mut declared: Vec<Option<Type>>,
    ) -> Result<Prepared, Error> {
        declared.resize(declared.len().max(query.parameters()), None);
        let parameters = match declared.iter().cloned().collect::<Option<Vec<_>>>() {
            Some(types) => types.into_iter().map(Parameter::cast).collect(),
            None => session.ahead_of(sql)?.0.parameters(query, &declared).await?,
        };
        Ok(Prepared { sql: sql.to_owned(), parameters, told: OnceLock::new() })
    }

    /// The statement, with what `literal` makes of each parameter and its place in the list.
    pub fn with(
        &self,
        literal: impl Fn(usize, &Parameter) -> Result<Literal, Error>,
    ) -> Result<String, Error> {
        if self.parameters.is_empty() {
            return Ok(self.sql.clone());
        }
        let literals = self.parameters.iter().enumerate().map(|(index, parameter)| literal(index, parameter));
        let (text, mut literals) = (Text::new(&self.sql)?, literals.collect::<Result<Vec<_>, _>>()?);
        // Only the catalog has these types.
        for (own, other) in
            [("name", "text"), ("oid", "int8")].into_iter().filter(|_| !crate::catalog::may_concern(&text))
        {
            literals
                .iter_mut()
                .filter(|it| it.ty.as_deref() == Some(own))
                .for_each(|it| it.ty = Some(other.into()));
        }
        text.bound(&literals)
    }

    /// The `answer` as the client has been told that it would be.
    pub fn as_told(&self, answer: Answer) -> Result<Answer, Error> {
        match self.told.get() {
            Some(told) => answer.sent_as(told),
            None => Ok(answer),
        }
    }

    /// The columns of which the client is told now.
    pub fn tell(&self, columns: Answer) -> Result<Answer, Error> {
        self.told.get_or_init(|| columns.clone());
        self.as_told(columns)
    }

    /// An error in a text from [`Prepared::with`], for the client, which has seen only the statement.
    pub fn blame(&self, error: Error) -> Error {
        match error.cause {
            _ if self.parameters.is_empty() => error,
            Cause::InvalidText => Error::new(INVALID_TEXT, error.message),
            _ => error.without_place(),
        }
    }
}

//! What a PostgreSQL connection has beside its [`Session`]: prepared statements, portals and cursors, and `COPY`.
//!
//! As in PostgreSQL, SQL and the extended protocol share their names: `DEALLOCATE` frees what a Parse has made, and a
//! cursor is a portal.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pgwire::api::results::FieldFormat;
use postgres_types::Type;
use trefoil_client::query::Progress;
use trefoil_sandbox::planning::Cause;
use trefoil_schema::Datum;

use crate::answer::Answer;
use crate::command::{Action, Command};
use crate::error::*;
use crate::parameter::{self, Parameter};
use crate::prepared::Prepared;
use crate::request::{self, Request};
use crate::session::{Outcome, Session};
use crate::text::{Literal, Text};
use crate::transaction::Status;
use crate::zone::Zone;
use crate::{Script, copy, settings};

/// Of statements, and of portals.
const MAX_NAMED: usize = 10_000;

pub type Report<'a> = &'a (dyn Fn(Progress) + Sync);

pub struct Connection {
    session: Arc<Session>,
    /// The unnamed one has the empty name.
    pub statements: BTreeMap<String, Statement>,
    pub portals: BTreeMap<String, Portal>,
    /// The `COPY` whose rows the client is sending.
    pub load: Option<copy::Load>,
}

pub struct Statement {
    pub prepared: Arc<Prepared>,
    /// Its columns before any parameter is known, if it gives rows.
    columns: Result<Option<Answer>, Error>,
    /// Whether nothing has been run, and no message group has ended, since those were found.
    is_fresh: bool,
}

/// A statement with its parameters' values.
pub struct Portal {
    sql: String,
    /// A cursor has none.
    prepared: Option<Arc<Prepared>>,
    columns: Option<Answer>,
    /// One for each column.
    pub formats: Vec<FieldFormat>,
    /// Once it has run, the rows that are left.
    rows: Option<VecDeque<Vec<Datum>>>,
    /// Its number, if it is a cursor `WITH HOLD`.
    held_as: Option<u64>,
}

/// What a statement gives.
pub enum Reply {
    Empty,
    Done(String),
    /// A tag, which comes after these warnings.
    Warned(&'static str, Vec<String>),
    /// With the command's tag, unless rows may be left.
    Rows(Answer, Option<String>),
    Copy(Answer, copy::Options),
    /// The client is to send rows of so many columns.
    Load(usize),
}

impl Connection {
    pub fn new(session: Arc<Session>) -> Connection {
        Connection { session, statements: BTreeMap::new(), portals: BTreeMap::new(), load: None }
    }

    /// Ends what the client sent together.
    pub async fn sync(&mut self) -> Status {
        let status = self.session.sync().await;
        self.close_portals(status == Status::Implicit);
        self.statements.values_mut().for_each(|statement| statement.is_fresh = false);
        status
    }

    /// Closes the held cursors that have been rolled back, and if the transaction `has_ended` all other portals.
    fn close_portals(&mut self, has_ended: bool) {
        let held = self.session.held_cursors();
        self.portals.retain(|_, portal| portal.held_as.map_or(!has_ended, |number| number <= held));
    }

    pub async fn prepare(
        &mut self,
        name: &str,
        text: &Text<'_>,
        declared: Vec<Option<Type>>,
    ) -> Result<(), Error> {
        let sql = match settings::commands(text)?[..] {
            [] => "",
            [sql] => sql,
            _ => return Err(Error::new(BAD_QUERY, "a prepared statement holds one command")),
        };
        self.session.check_usable(sql)?;
        let query =
            self.session.typed_values(sql)?.map_or_else(|| query_in(sql), |typed| Ok(typed.into()))?;
        let query = Text::new(&query)?;
        let prepared = Prepared::new(&self.session, sql, &query, declared).await;
        let prepared = prepared.map_err(|error| error.within(query.text, text.text))?;
        let columns = self.describe_unbound(&prepared).await.map_err(|error| error.within(sql, text.text))?;
        check_free(&self.statements, name, DUPLICATE_STATEMENT, "prepared statement")?;
        self.statements
            .insert(name.to_owned(), Statement { prepared: prepared.into(), columns, is_fresh: true });
        Ok(())
    }

    /// Its columns, with NULL for each parameter, or else a sample: a percentile, for one, cannot be NULL. The outer
    /// error is one that no values would avoid.
    async fn describe_unbound(&self, prepared: &Prepared) -> Result<Result<Option<Answer>, Error>, Error> {
        let with_nulls = self.describe(&prepared.with(|_, parameter| Ok(parameter.null()))?).await;
        let error = match with_nulls {
            Err(error)
                if !prepared.parameters.is_empty() && [BAD_QUERY, NOT_SUPPORTED].contains(&error.code) =>
            {
                error
            }
            other => return other.map(Ok),
        };
        match self.describe(&prepared.with(|_, parameter| Ok(parameter.sample()))?).await {
            Err(again)
                if again.message == error.message
                    && error.code != NOT_SUPPORTED
                    && error.cause != Cause::OurLimit =>
            {
                Err(error.without_place())
            }
            with_samples => Ok(with_samples.map_err(|_| error.without_place())),
        }
    }

    pub fn statement(&self, name: &str) -> Result<&Statement, Error> {
        let missing =
            || Error::new(UNDEFINED_STATEMENT, format!("prepared statement \"{name}\" does not exist"));
        self.statements.get(name).ok_or_else(missing)
    }

    pub fn portal(&mut self, name: &str) -> Result<&mut Portal, Error> {
        self.portals
            .get_mut(name)
            .ok_or_else(|| Error::new(UNDEFINED_CURSOR, format!("portal \"{name}\" does not exist")))
    }

    pub fn describe_statement(&self, name: &str) -> Result<Option<Answer>, Error> {
        let Statement { prepared, columns, .. } = self.statement(name)?;
        columns.clone()?.map(|columns| prepared.tell(columns)).transpose()
    }

    pub fn describe_portal(&mut self, name: &str) -> Result<Option<Answer>, Error> {
        let portal = self.portal(name)?;
        match (portal.columns.clone(), &portal.prepared) {
            (Some(columns), Some(prepared)) => prepared.tell(columns).map(Some),
            (columns, _) => Ok(columns),
        }
    }

    /// Makes the portal `name`. `sql` is the `statement` with its parameters' values.
    pub async fn bind(
        &mut self,
        name: &str,
        statement: &str,
        sql: String,
        result_formats: &[i16],
    ) -> Result<(), Error> {
        let Statement { prepared, columns, is_fresh } = self.statement(statement)?;
        self.session.check_usable(&sql)?;
        check_free(&self.portals, name, DUPLICATE_CURSOR, "cursor")?;
        let columns = if *is_fresh && prepared.parameters.is_empty() {
            columns.clone()
        } else {
            self.describe(&sql).await
        };
        let columns =
            columns.map_err(|error| prepared.blame(error))?.map(|it| prepared.as_told(it)).transpose()?;
        let formats = columns
            .as_ref()
            .map_or(Ok(Vec::new()), |it| formats(result_formats, it.types.len(), "columns"))?;
        let portal =
            Portal { sql, prepared: Some(prepared.clone()), columns, formats, rows: None, held_as: None };
        self.portals.insert(name.to_owned(), portal);
        Ok(())
    }

    /// Runs a portal, unless that has been done, and takes at most `count` of its rows.
    pub async fn execute(&mut self, name: &str, count: usize, report: Report<'_>) -> Result<Reply, Error> {
        let portal = self.portal(name)?;
        let (sql, unrun) = (portal.sql.clone(), portal.prepared.clone().filter(|_| portal.rows.is_none()));
        self.session.check_usable(&sql)?;
        if let Some(prepared) = unrun {
            // After a savepoint, a portal that has failed must not pass for one with no rows.
            let portal = self.portals.remove(name).expect("it was just found");
            match self.run(Command::parse(&sql)?, report).await.map_err(|error| prepared.blame(error))? {
                Reply::Rows(answer, _) => {
                    self.portals.insert(name.to_owned(), portal.holding(prepared.as_told(answer)?))
                }
                other => return Ok(other),
            };
        }
        let answer = self.portal(name)?.take(count)?;
        let tag = (answer.rows.rows.len() < count).then(|| tag_of(&sql, &answer)).transpose()?;
        Ok(Reply::Rows(answer, tag))
    }

    /// The columns that `sql` would give now, if it gives rows.
    async fn describe(&self, sql: &str) -> Result<Option<Answer>, Error> {
        let Action::OfConnection(request) = Command::parse(sql)?.action else {
            return self.session.describe(sql).await;
        };
        match request {
            Request::Declare { query, .. } => {
                self.session.describe(query).await.map(|_| None).map_err(|error| error.within(query, sql))
            }
            Request::Fetch { name, .. } => Ok(self.portals.get(&name).and_then(|it| it.columns.clone())),
            Request::Execute { name, values } => self
                .session
                .describe(&self.executed(&name, values).await?)
                .await
                .map_err(Error::without_place),
            _ => Ok(None),
        }
    }

    /// Runs one command. Dropping the future cancels it on the cluster.
    pub async fn run(&mut self, command: Command<'_>, report: Report<'_>) -> Result<Reply, Error> {
        let sql = command.sql;
        self.session.check_usable(sql)?;
        let outcome = match command.action {
            Action::Empty => return Ok(Reply::Empty),
            Action::OfConnection(request) => return self.serve(request, sql, report).await,
            _ => self.session.run(command, report).await?,
        };
        let tag = match outcome {
            Outcome::Rows(answer) => return all_of(sql, answer),
            Outcome::Done(tag @ "DISCARD ALL") => {
                *self = Connection::new(self.session.clone());
                tag
            }
            Outcome::Done(tag) => {
                self.close_portals(false);
                tag
            }
            Outcome::Warned(tag, warnings) => {
                self.close_portals(false);
                return Ok(Reply::Warned(tag, warnings));
            }
            Outcome::Ended(tag) => {
                self.close_portals(true);
                tag
            }
        };
        Ok(Reply::Done(tag.to_owned()))
    }

    /// `sql` is the text of the `request`.
    async fn serve(&mut self, request: Request<'_>, sql: &str, report: Report<'_>) -> Result<Reply, Error> {
        let tag = match request {
            Request::Prepare { name, types, statement } => {
                let prepared =
                    self.prepare(&name, &statement.text, types.into_iter().map(Some).collect()).await;
                prepared.map(|()| "PREPARE").map_err(|error| error.within(statement.sql, sql))?
            }
            Request::Execute { name, values } => {
                let statement = self.executed(&name, values).await?;
                request::check_preparable(&Text::new(&statement)?)?;
                match self
                    .session
                    .run(Command::parse(&statement)?, report)
                    .await
                    .map_err(Error::without_place)?
                {
                    Outcome::Rows(answer) => return all_of(sql, answer),
                    Outcome::Warned(tag, warnings) => return Ok(Reply::Warned(tag, warnings)),
                    Outcome::Done(tag) | Outcome::Ended(tag) => tag,
                }
            }
            Request::DeallocateAll => {
                self.statements.retain(|name, _| name.is_empty());
                "DEALLOCATE ALL"
            }
            Request::Deallocate(name) => {
                self.statement(&name)?;
                self.statements.remove(&name);
                "DEALLOCATE"
            }
            Request::Declare { name, is_held, query } => {
                self.declare(name, is_held, query, report).await.map_err(|error| error.within(query, sql))?;
                "DECLARE CURSOR"
            }
            Request::Fetch { name, count } => return all_of(sql, self.portal(&name)?.take(count)?),
            Request::Move { name, count } => {
                return tag_of(sql, &self.portal(&name)?.take(count)?).map(Reply::Done);
            }
            Request::CloseAll => {
                self.portals.clear();
                "CLOSE CURSOR ALL"
            }
            Request::Close(name) => {
                self.portal(&name)?;
                self.portals.remove(&name);
                "CLOSE CURSOR"
            }
            Request::Copy(copy::Request { query, target, options }) => {
                if let Some(target) = target {
                    let name = Text::new(&target).map(|target| target.word(target.after_schema(0)))?;
                    self.session.check_insertion(&name).await?;
                    let columns = self.session.describe(&query).await.map_err(Error::without_place)?;
                    let load =
                        copy::Load::new(name, target, columns.map_or(0, |it| it.types.len()), options)?;
                    return Ok(Reply::Load(self.load.insert(load).columns));
                }
                return Ok(Reply::Copy(
                    self.answer(&query, report).await.map_err(Error::without_place)?,
                    options,
                ));
            }
        };
        Ok(Reply::Done(tag.to_owned()))
    }

    /// Inserts the rows that the client has sent.
    pub async fn end_load(&mut self, report: Report<'_>) -> Result<Reply, Error> {
        let load = self.load.take().ok_or_else(|| Error::new(PROTOCOL_VIOLATION, "no COPY has begun"))?;
        let with_way_back = |error: Error| self.session.with_way_back(&load.table, error.without_place());
        let (insertion, rows) = load.insertion().map_err(with_way_back)?;
        if rows > 0 {
            self.session
                .run(Command::parse(&insertion).map_err(with_way_back)?, report)
                .await
                .map_err(with_way_back)?;
        }
        Ok(Reply::Done(format!("COPY {rows}")))
    }

    async fn answer(&self, query: &str, report: Report<'_>) -> Result<Answer, Error> {
        let text = Text::new(query)?;
        if settings::commands(&text)?.len() == 1
            && text.statements().last().is_some_and(Script::is_query)
            && let Outcome::Rows(answer) = self.session.run(Command::parse(query)?, report).await?
        {
            return Ok(answer);
        }
        Err(Error::new(BAD_QUERY, "a query is needed here"))
    }

    /// What `EXECUTE name [(values)]` stands for.
    async fn executed(&self, name: &str, values: Vec<&str>) -> Result<String, Error> {
        let prepared = &self.statement(name)?.prepared;
        if values.len() != prepared.parameters.len() {
            return Err(Error::new(
                BAD_QUERY,
                format!("this statement takes {} parameters", prepared.parameters.len()),
            ));
        }
        // In its place, a value could name a column.
        let tests: String = values.iter().map(|value| format!(", ({value}) IS NULL")).collect();
        self.session.describe(&format!("SELECT 1{tests}")).await.map_err(Error::without_place)?;
        let mut literals = Vec::new();
        for (value, parameter) in values.into_iter().zip(&prepared.parameters) {
            literals.push(self.argument(value, parameter).await?);
        }
        prepared.with(|index, _| Ok(literals[index].clone()))
    }

    /// A cast drops a zone, so a value that may have one is checked as one of the extended protocol is.
    async fn argument(&self, value: &str, parameter: &Parameter) -> Result<Literal, Error> {
        let (text, zone) = (Text::new(value)?, self.session.zone());
        let cast = Literal { constant: value.to_owned(), ..parameter.null() };
        if let Some(own) = self.session.describe(&format!("SELECT {value}")).await.ok().flatten()
            && crate::tables::needs_cast(&own.types[0], &parameter.ty)
        {
            let why = format!(
                "a parameter of type {} cannot be coerced to the expected type {}",
                own.types[0], parameter.ty
            );
            return Err(Error::new(BAD_QUERY, why));
        }
        if !parameter.has_zone() || value.eq_ignore_ascii_case("null") {
            return Ok(cast);
        } else if let Some(string) = text.list_from(0).filter(|_| value.starts_with('\'')) {
            return parameter.literal(FieldFormat::Text, Some(string.as_bytes()), &zone);
        }
        let own = self.session.describe(&format!("SELECT {value}")).await.map_err(Error::without_place)?;
        let is_local = own.is_some_and(|it| [Type::DATE, Type::TIMESTAMP].contains(&it.types[0]));
        if is_local && zone == Zone::Utc { Ok(cast) } else { Err(parameter::zone_refused()) }
    }

    /// A cursor's query runs at once.
    async fn declare(
        &mut self,
        name: String,
        is_held: bool,
        query: &str,
        report: Report<'_>,
    ) -> Result<(), Error> {
        check_free(&self.portals, &name, DUPLICATE_CURSOR, "cursor")?;
        if !is_held && self.session.status() == Status::Implicit {
            return Err(Error::new(NO_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks"));
        }
        let answer = self.answer(query, report).await?;
        let (sql, formats) = (query.to_owned(), vec![FieldFormat::Text; answer.types.len()]);
        let portal = Portal {
            sql,
            prepared: None,
            columns: None,
            formats,
            rows: None,
            held_as: is_held.then(|| self.session.hold_cursor()),
        };
        self.portals.insert(name, portal.holding(answer));
        Ok(())
    }
}

impl Portal {
    fn holding(self, mut answer: Answer) -> Portal {
        Portal { rows: Some(std::mem::take(&mut answer.rows.rows).into()), columns: Some(answer), ..self }
    }

    /// The next rows. The first come with the notices.
    fn take(&mut self, count: usize) -> Result<Answer, Error> {
        let (Some(columns), Some(rows)) = (&mut self.columns, &mut self.rows) else {
            return Err(Error::new(NOT_SUPPORTED, "this portal has not been executed"));
        };
        let mut answer = columns.clone();
        columns.note = None;
        (answer.rows.rows, columns.rows.suppression) = (rows.drain(..count.min(rows.len())).collect(), None);
        Ok(answer)
    }
}

/// One for each of `count` things. A client may name none, or one for all.
pub fn formats(codes: &[i16], count: usize, things: &str) -> Result<Vec<FieldFormat>, Error> {
    match *codes {
        _ if codes.iter().any(|code| !(0..=1).contains(code)) => {
            Err(Error::new(DATA_EXCEPTION, "unsupported format code"))
        }
        [] => Ok(vec![FieldFormat::Text; count]),
        [code] => Ok(vec![FieldFormat::from(code); count]),
        _ if codes.len() == count => Ok(codes.iter().map(|&code| FieldFormat::from(code)).collect()),
        _ => Err(Error::new(
            PROTOCOL_VIOLATION,
            format!("{} formats were given for {count} {things}", codes.len()),
        )),
    }
}

fn check_free<T>(
    named: &BTreeMap<String, T>,
    name: &str,
    code: &'static str,
    what: &str,
) -> Result<(), Error> {
    match name {
        "" => Ok(()),
        _ if named.contains_key(name) => Err(Error::new(code, format!("{what} \"{name}\" already exists"))),
        _ if named.len() >= MAX_NAMED => {
            Err(Error::new(NOT_SUPPORTED, format!("{MAX_NAMED} {what}s are open already")))
        }
        _ => Ok(()),
    }
}

/// The query that a command runs or explains. It is empty if there is none.
fn query_in(sql: &str) -> Result<Cow<'_, str>, Error> {
    let text = Text::new(sql)?;
    if crate::tables::Statement::begins(&text) {
        return Ok(crate::tables::Statement::parse(&text)?.query().unwrap_or_default());
    }
    let start = match text.word(0).as_str() {
        "copy" => return Ok("".into()),
        "explain" => Some(1),
        "declare" => text.words().iter().skip(2).position(|word| word == "for").map(|at| at + 3),
        _ => None,
    };
    let query =
        Text::new(start.map(|start| text.from(start)).or(text.statements().last()).unwrap_or_default())?;
    Ok(if query.is_query() { query.text } else { "" }.into())
}

fn tag_of(sql: &str, answer: &Answer) -> Result<String, Error> {
    Ok(match Text::new(sql)?.word(0).to_uppercase().as_str() {
        verb @ ("SHOW" | "EXPLAIN") => verb.to_owned(),
        verb @ ("FETCH" | "MOVE") => format!("{verb} {}", answer.rows.rows.len()),
        _ => format!("SELECT {}", answer.rows.rows.len()),
    })
}

fn all_of(sql: &str, answer: Answer) -> Result<Reply, Error> {
    tag_of(sql, &answer).map(|tag| Reply::Rows(answer, Some(tag)))
}

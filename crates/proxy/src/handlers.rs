//! The messages of the simple and the extended protocol. `pgwire` reads and writes them, and [`Connection`] keeps the state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{Sink, SinkExt};
use pgwire::api::copy::CopyHandler;
use pgwire::api::portal::Portal;
use pgwire::api::query::{ExtendedQueryHandler, SimpleQueryHandler};
use pgwire::api::results::{FieldFormat, Response};
use pgwire::api::stmt::NoopQueryParser;
use pgwire::api::{ClientInfo, ConnectionHandle, PgWireConnectionState};
use pgwire::error::{ErrorInfo, PgWireResult};
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::copy::{CopyData, CopyDone, CopyInResponse};
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    self, Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::simplequery::Query;
use pgwire::messages::startup::ParameterStatus;
use postgres_types::Type;
use tokio::sync::{Mutex, watch};
use trefoil_client::query::{Charge, Progress};

use crate::command::Command;
use crate::connection::{Connection, Reply, formats};
use crate::error::{CANCELLED, DATA_EXCEPTION, Error, IO_ERROR, PROTOCOL_VIOLATION, UNDEFINED_OBJECT};
use crate::session::Session;
use crate::text::Text;
use crate::transaction::Status;

const NOTICE_EVERY: Duration = Duration::from_secs(5);

/// For one connection.
pub struct Queries {
    session: Arc<Session>,
    connection: Mutex<Connection>,
    /// The settings that the client keeps a copy of, as it was last told them.
    reported: parking_lot::Mutex<BTreeMap<String, String>>,
    /// Of the statement that runs.
    progress: watch::Sender<Progress>,
    /// What the statement's latest query takes of the budget.
    charge: watch::Sender<Option<Charge>>,
}

pub trait Client: ClientInfo + Sink<Message> + Unpin + Send {}
impl<C: ClientInfo + Sink<Message> + Unpin + Send> Client for C {}

fn gone<E>(_: E) -> Error {
    Error::new(IO_ERROR, "the client has gone")
}

/// They leave with the next flush.
async fn feed(client: &mut impl Client, messages: impl IntoIterator<Item = Message>) -> Result<(), Error> {
    for message in messages {
        client.feed(message).await.map_err(gone)?;
    }
    Ok(())
}

fn notice(text: impl ToString) -> Message {
    Message::NoticeResponse(ErrorInfo::new("NOTICE".into(), "00000".into(), text.to_string()).into())
}

fn warning(text: String) -> Message {
    Message::NoticeResponse(ErrorInfo::new("WARNING".into(), "01000".into(), text).into())
}

/// `pgwire` puts U+FFFD in the place of bytes that are not UTF-8, and the query would then ask for another text.
fn text_of(sql: &str) -> Result<Text<'_>, Error> {
    if sql.contains(char::REPLACEMENT_CHARACTER) {
        let why =
            "the statement is not UTF-8, or has the character U+FFFD, which can be sent only as a parameter";
        return Err(Error::new(DATA_EXCEPTION, why));
    }
    Text::new(sql)
}

/// Rows go in these `formats`. With none, as in the simple protocol, they go as text, after their description.
fn messages(reply: Reply, formats: Option<&[FieldFormat]>) -> Result<Vec<Message>, Error> {
    let complete = |tag| Message::CommandComplete(CommandComplete::new(tag));
    let (answer, mut messages, end) = match reply {
        Reply::Empty => return Ok(vec![Message::EmptyQueryResponse(EmptyQueryResponse::new())]),
        Reply::Done(tag) => return Ok(vec![complete(tag)]),
        Reply::Warned(tag, warnings) => {
            return Ok(warnings.into_iter().map(warning).chain([complete(tag.to_owned())]).collect());
        }
        Reply::Load(columns) => {
            return Ok(vec![Message::CopyInResponse(CopyInResponse::new(
                0,
                columns as i16,
                vec![0; columns],
            ))]);
        }
        Reply::Rows(answer, tag) => {
            let text = vec![FieldFormat::Text; answer.types.len()];
            let description = formats.is_none().then(|| Ok(answer.description(&text)));
            let messages = description
                .into_iter()
                .chain(answer.data(formats.unwrap_or(&text)))
                .collect::<Result<Vec<_>, _>>()?;
            (answer, messages, tag.map_or(Message::PortalSuspended(PortalSuspended::new()), complete))
        }
        Reply::Copy(answer, options) => {
            let (messages, tag) =
                (options.messages(&answer.rows)?, format!("COPY {}", answer.rows.rows.len()));
            (answer, messages, complete(tag))
        }
    };
    messages.splice(..0, answer.note.map(notice).into_iter().chain(answer.rows.suppression.map(notice)));
    messages.push(end);
    Ok(messages)
}

impl From<Status> for TransactionStatus {
    fn from(status: Status) -> TransactionStatus {
        match status {
            Status::Implicit => TransactionStatus::Idle,
            Status::Begun => TransactionStatus::Transaction,
            Status::Failed => TransactionStatus::Error,
        }
    }
}

impl Queries {
    pub fn new(session: Arc<Session>) -> Queries {
        let (reported, progress, charge) = Default::default();
        let connection = Mutex::new(Connection::new(session.clone()));
        Queries { connection, session, reported, progress, charge }
    }

    /// Those of which the client is now to be told.
    pub fn changed_settings(&self) -> Vec<(String, String)> {
        let (mut changed, mut reported) = (self.session.reported_settings(), self.reported.lock());
        changed.retain(|(name, value)| reported.insert(name.clone(), value.clone()).as_ref() != Some(value));
        changed
    }

    fn report(&self) -> impl Fn(Progress) + Sync {
        |now: Progress| match now.charge {
            Some(_) => _ = self.charge.send_replace(now.charge),
            None => _ = self.progress.send_replace(now),
        }
    }

    /// Waits for `work`, and tells the client now and then how far it is. A cancel drops it, which stops it on the cluster.
    async fn attend<T>(
        &self,
        client: &mut impl Client,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let handle =
            client.session_extensions().get::<Arc<ConnectionHandle>>().expect("the login has registered it");
        let (mut cancel, mut work) = (handle.start_query().await, std::pin::pin!(work));
        self.progress.send_replace(Progress::default());
        let mut charge = self.charge.subscribe();
        loop {
            let text = tokio::select! {
                biased;
                Ok(()) = charge.changed() => charge.borrow_and_update().map(|it| it.to_string()).unwrap_or_default(),
                result = &mut work => return result,
                _ = &mut cancel => return Err(Error::new(CANCELLED, "canceling statement due to user request")),
                () = tokio::time::sleep(NOTICE_EVERY) => {
                    let progress @ Progress { done, total, .. } = *self.progress.borrow();
                    match progress.queue_notice() {
                        Some(queue) => format!("waiting {queue}"),
                        None => format!("{done} of {total} tasks are done"),
                    }
                }
            };
            client.send(notice(text)).await.map_err(gone)?;
        }
    }

    /// Ends what the client sent together.
    async fn sync(&self, client: &mut impl Client) -> PgWireResult<()> {
        let mut connection = self.connection.lock().await;
        if let Err(error) = self.session.commit_implicit() {
            feed(client, [Message::ErrorResponse((*error.into_info()).into())]).await?;
        }
        let status = connection.sync().await.into();
        for (name, value) in self.changed_settings() {
            feed(client, [Message::ParameterStatus(ParameterStatus::new(name, value))]).await?;
        }
        Ok(client.send(Message::ReadyForQuery(ReadyForQuery::new(status))).await.map_err(gone)?)
    }

    /// Sends a statement's reply. Only the extended protocol has `formats`.
    async fn reply(
        &self,
        client: &mut impl Client,
        reply: Reply,
        formats: Option<&[FieldFormat]>,
    ) -> Result<(), Error> {
        let awaits_rows = matches!(reply, Reply::Load(_));
        feed(client, messages(reply, formats)?).await?;
        if awaits_rows {
            client.set_state(PgWireConnectionState::CopyInProgress(formats.is_some()));
            // After a `COPY`, the library tells the client the status.
            client.set_transaction_status(self.session.status().into());
            client.flush().await.map_err(gone)?;
        }
        Ok(())
    }

    async fn run_all(
        &self,
        client: &mut impl Client,
        connection: &mut Connection,
        sql: &str,
    ) -> Result<(), Error> {
        connection.statements.remove("");
        // As in PostgreSQL, no statement runs unless all can be read.
        let commands = Command::parse_all(&text_of(sql)?)?;
        let count = commands.len();
        if count > 1 {
            self.attend(client, self.session.check_syntax(&commands, sql)).await?;
        }
        for (number, command) in (1..).zip(commands) {
            let part = command.sql;
            let reply = self.attend(client, connection.run(command, &self.report())).await;
            let reply = reply.map_err(|error| error.within(part, sql))?;
            // The last tag confirms them all.
            if number == count && !matches!(reply, Reply::Load(_)) {
                self.session.commit_implicit()?;
            }
            self.reply(client, reply, None).await?;
            connection.portals.remove("");
        }
        Ok(())
    }
}

#[async_trait]
impl SimpleQueryHandler for Queries {
    async fn on_query<C: Client>(&self, client: &mut C, query: Query) -> PgWireResult<()> {
        let mut connection = self.connection.lock().await;
        if let Err(error) = self.run_all(client, &mut connection, &query.query).await {
            self.session.fail();
            feed(client, [Message::ErrorResponse((*error.into_info()).into())]).await?;
        }
        drop(connection);
        if matches!(client.state(), PgWireConnectionState::CopyInProgress(_)) {
            return Ok(());
        }
        self.sync(client).await
    }

    async fn do_query<C: Send>(&self, _: &mut C, _: &str) -> PgWireResult<Vec<Response>> {
        unreachable!("only the library's own `on_query` calls it")
    }
}

#[async_trait]
impl CopyHandler for Queries {
    async fn on_copy_data<C: Client>(&self, _: &mut C, message: CopyData) -> PgWireResult<()> {
        self.connection.lock().await.load.iter_mut().for_each(|load| load.push(&message.data));
        Ok(())
    }

    async fn on_copy_done<C: Client>(&self, client: &mut C, _: CopyDone) -> PgWireResult<()> {
        let mut connection = self.connection.lock().await;
        let reply = self.attend(client, connection.end_load(&self.report())).await?;
        if matches!(client.state(), PgWireConnectionState::CopyInProgress(false)) {
            self.session.commit_implicit()?;
            connection.sync().await;
        }
        Ok(self.reply(client, reply, None).await?)
    }
}

#[async_trait]
impl ExtendedQueryHandler for Queries {
    type Statement = String;
    type QueryParser = NoopQueryParser;

    fn query_parser(&self) -> Arc<NoopQueryParser> {
        Arc::new(NoopQueryParser)
    }

    async fn on_parse<C: Client>(&self, client: &mut C, message: Parse) -> PgWireResult<()> {
        let (mut connection, name) = (self.connection.lock().await, message.name.unwrap_or_default());
        if name.is_empty() {
            connection.statements.remove("");
        }
        let ty = |&oid: &u32| match Type::from_oid(oid) {
            None if oid != 0 => Err(Error::new(UNDEFINED_OBJECT, format!("no type has the OID {oid}"))),
            ty => Ok(ty.filter(|ty| *ty != Type::UNKNOWN)),
        };
        let declared = message.type_oids.iter().map(ty).collect::<Result<_, _>>()?;
        self.attend(client, connection.prepare(&name, &text_of(&message.query)?, declared)).await?;
        Ok(feed(client, [Message::ParseComplete(ParseComplete::new())]).await?)
    }

    async fn on_bind<C: Client>(&self, client: &mut C, message: Bind) -> PgWireResult<()> {
        let (mut connection, statement) =
            (self.connection.lock().await, message.statement_name.unwrap_or_default());
        let (prepared, values) = (&connection.statement(&statement)?.prepared, message.parameters);
        let (formats, zone) =
            (formats(&message.parameter_format_codes, values.len(), "parameters")?, self.session.zone());
        if values.len() != prepared.parameters.len() {
            let why = format!("{} parameters were given, not {}", values.len(), prepared.parameters.len());
            return Err(Error::new(PROTOCOL_VIOLATION, why).into());
        }
        let sql = prepared
            .with(|index, parameter| parameter.literal(formats[index], values[index].as_deref(), &zone))?;
        let portal = message.portal_name.unwrap_or_default();
        self.attend(client, connection.bind(&portal, &statement, sql, &message.result_column_format_codes))
            .await?;
        Ok(feed(client, [Message::BindComplete(BindComplete::new())]).await?)
    }

    async fn on_describe<C: Client>(&self, client: &mut C, message: Describe) -> PgWireResult<()> {
        let (mut connection, name) = (self.connection.lock().await, message.name.unwrap_or_default());
        let (parameters, columns) = if message.target_type == TARGET_TYPE_BYTE_STATEMENT {
            let types =
                connection.statement(&name)?.prepared.parameters.iter().map(|it| it.ty.oid()).collect();
            let columns = connection.describe_statement(&name)?;
            let columns = columns.map(|it| it.description(&vec![FieldFormat::Text; it.types.len()]));
            (Some(Message::ParameterDescription(ParameterDescription::new(types))), columns)
        } else {
            let (columns, formats) = (connection.describe_portal(&name)?, &connection.portal(&name)?.formats);
            (None, columns.map(|it| it.description(formats)))
        };
        Ok(feed(client, parameters.into_iter().chain([columns.unwrap_or(Message::NoData(NoData::new()))]))
            .await?)
    }

    async fn on_execute<C: Client>(&self, client: &mut C, message: Execute) -> PgWireResult<()> {
        let (mut connection, name) = (self.connection.lock().await, message.name.unwrap_or_default());
        let count = usize::try_from(message.max_rows).ok().filter(|&count| count > 0).unwrap_or(usize::MAX);
        let formats = connection.portal(&name)?.formats.clone();
        let reply = self.attend(client, connection.execute(&name, count, &self.report())).await?;
        Ok(self.reply(client, reply, Some(&formats)).await?)
    }

    async fn on_close<C: Client>(&self, client: &mut C, message: Close) -> PgWireResult<()> {
        let (mut connection, name) = (self.connection.lock().await, message.name.unwrap_or_default());
        match message.target_type {
            TARGET_TYPE_BYTE_STATEMENT => drop(connection.statements.remove(&name)),
            _ => drop(connection.portals.remove(&name)),
        }
        Ok(feed(client, [Message::CloseComplete(CloseComplete::new())]).await?)
    }

    async fn on_sync<C: Client>(&self, client: &mut C, _: extendedquery::Sync) -> PgWireResult<()> {
        self.sync(client).await
    }

    async fn do_query<C: Send>(&self, _: &mut C, _: &Portal<String>, _: usize) -> PgWireResult<Response> {
        unreachable!("only the library's own `on_execute` calls it")
    }
}

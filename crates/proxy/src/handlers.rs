//! The session, as `pgwire` wants to see it.

use std::fmt::Debug;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::{Sink, SinkExt};
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramAuth, gen_salted_password};
use pgwire::api::auth::{AuthSource, DefaultServerParameterProvider, LoginInfo, Password, StartupHandler};
use pgwire::api::cancel::{CancelHandler, DefaultCancelHandler};
use pgwire::api::portal::{Format, Portal};
use pgwire::api::query::{ExtendedQueryHandler, SimpleQueryHandler};
use pgwire::api::results::{
    DescribePortalResponse, DescribeStatementResponse, FieldFormat, FieldInfo, Response, Tag,
};
use pgwire::api::stmt::{QueryParser, StoredStatement};
use pgwire::api::store::PortalStore;
use pgwire::api::{
    ClientInfo, ClientPortalStore, ConnectionManager, DEFAULT_NAME, ErrorHandler, PgWireConnectionState,
    PgWireServerHandlers, Type,
};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::extendedquery::{self, Execute};
use pgwire::messages::response::{ReadyForQuery, TransactionStatus};
use pgwire::messages::{PgWireBackendMessage as Message, PgWireFrontendMessage};
use trefoil_client::query::Progress;
use trefoil_operators::{Heading, Rows};

use crate::catalog::SERVER_VERSION;
use crate::error::{BAD_QUERY, DATA_EXCEPTION, Error, LOGIN_REFUSED};
use crate::session::{Outcome, Session};
use crate::text::{Literal, Text};
use crate::transaction::Status;
use crate::{settings, untyped, values};

const NOTICE_EVERY: Duration = Duration::from_secs(5);
/// `pgwire` reserves room for all the rows that a client allows. A larger limit is beyond any answer's size.
const MAX_ROW_LIMIT: i32 = 1 << 25;

/// The password, salted as SCRAM needs it.
pub struct Secret {
    salt: Vec<u8>,
    salted: Vec<u8>,
}

impl Secret {
    pub fn new(password: &str) -> PgWireResult<Secret> {
        let salt = trefoil_wire::random_bytes::<16>().to_vec();
        Ok(Secret { salted: gen_salted_password(password, &salt, SCRAM_ITERATIONS)?, salt })
    }
}

impl Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

#[async_trait]
impl AuthSource for Secret {
    async fn get_password(&self, _: &LoginInfo) -> PgWireResult<Password> {
        Ok(Password::new(Some(self.salt.clone()), self.salted.clone()))
    }
}

/// For one connection.
pub struct Handlers {
    pub session: Arc<Session>,
    pub secret: Arc<Secret>,
    pub connections: Arc<ConnectionManager>,
}

impl PgWireServerHandlers for Handlers {
    fn simple_query_handler(&self) -> Arc<impl SimpleQueryHandler> {
        self.session.clone()
    }

    fn extended_query_handler(&self) -> Arc<impl ExtendedQueryHandler> {
        Arc::new(Extended(self.session.clone()))
    }

    fn startup_handler(&self) -> Arc<impl StartupHandler> {
        let mut parameters = DefaultServerParameterProvider::default();
        (parameters.server_version, parameters.is_superuser) = (SERVER_VERSION.to_owned(), false);
        let handler =
            SASLAuthStartupHandler::new(Arc::new(parameters)).with_scram(ScramAuth::new(self.secret.clone()));
        let login = handler.with_connection_manager(self.connections.clone());
        Arc::new(Startup { session: self.session.clone(), login })
    }

    fn error_handler(&self) -> Arc<impl ErrorHandler> {
        Arc::new(Errors(self.session.clone()))
    }

    /// A cancel drops the query's future, and that cancels it on the cluster.
    fn cancel_handler(&self) -> Arc<impl CancelHandler> {
        Arc::new(DefaultCancelHandler::new(self.connections.clone()))
    }
}

/// Takes the settings with which a client connects, or refuses it, and then leaves it to the login.
struct Startup<L> {
    session: Arc<Session>,
    login: L,
}

#[async_trait]
impl<L: StartupHandler> StartupHandler for Startup<L> {
    async fn on_startup<C>(&self, client: &mut C, message: PgWireFrontendMessage) -> PgWireResult<()>
    where
        C: ClientInfo + Sink<Message> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        if let PgWireFrontendMessage::Startup(startup) = &message {
            self.session.start(&startup.parameters)?;
        }
        self.login.on_startup(client, message).await
    }
}

/// Hears of every error but those that a simple query gives as its responses.
struct Errors(Arc<Session>);

impl ErrorHandler for Errors {
    fn on_error<C: ClientInfo>(&self, client: &C, error: &mut PgWireError) {
        if let Err(worse) = self.0.fail() {
            *error = worse.into();
        }
        FatalDuringLogin.on_error(client, error);
    }
}

/// After an error that is not fatal, `pgwire` makes the connection ready for queries, whether or not it has logged in.
struct FatalDuringLogin;

impl ErrorHandler for FatalDuringLogin {
    fn on_error<C: ClientInfo>(&self, client: &C, error: &mut PgWireError) {
        use PgWireConnectionState::{AuthenticationInProgress, AwaitingSslRequest, AwaitingStartup};
        if matches!(client.state(), AwaitingSslRequest | AwaitingStartup | AuthenticationInProgress)
            && !error.is_fatal()
        {
            let fatal = ErrorInfo::new("FATAL".into(), LOGIN_REFUSED.into(), error.to_string());
            *error = PgWireError::UserError(fatal.into());
        }
    }
}

fn notice(text: String) -> Message {
    Message::NoticeResponse(ErrorInfo::new("NOTICE".into(), "00000".into(), text).into())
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

/// Runs one statement, and tells the client now and then how far it is. It may have been `described` before.
async fn respond(
    session: &Session,
    client: &mut (impl Sink<Message> + Unpin),
    sql: &str,
    format: &Format,
    described: Option<&Vec<Heading>>,
) -> Result<Response, Error> {
    let (report, progress) = tokio::sync::watch::channel(Progress::default());
    let mut running = std::pin::pin!(session.run(sql, move |now| _ = report.send(now)));
    let outcome = loop {
        if let Ok(outcome) = tokio::time::timeout(NOTICE_EVERY, &mut running).await {
            break outcome?;
        }
        let text = match *progress.borrow() {
            Progress { queued_behind: Some(ahead), .. } => format!("waiting behind {ahead} other jobs"),
            Progress { done, total, .. } => format!("{done} of {total} tasks are done"),
        };
        if client.send(notice(text)).await.is_err() {
            return Ok(Response::EmptyQuery);
        }
    };
    if let Outcome::Rows(rows) = &outcome
        && let Some(suppression) = rows.suppression
        && client.send(notice(suppression.to_string())).await.is_err()
    {
        return Ok(Response::EmptyQuery);
    }
    Ok(match outcome {
        Outcome::Rows(rows) => match described {
            Some(columns) => Response::Query(values::response(values::as_described(rows, columns)?, format)),
            None => Response::Query(values::response(rows, format)),
        },
        Outcome::Done(tag) => Response::Execution(Tag::new(tag)),
        Outcome::Began => Response::TransactionStart(Tag::new("BEGIN")),
        Outcome::Ended(tag) => Response::TransactionEnd(Tag::new(tag)),
    })
}

/// Ends what the client sent together. `pgwire` would not know by itself that a savepoint has ended a failure.
fn sync(session: &Session, client: &mut impl ClientInfo) {
    client.set_transaction_status(match session.sync() {
        Status::Implicit => TransactionStatus::Idle,
        Status::Begun => TransactionStatus::Transaction,
        Status::Failed => TransactionStatus::Error,
    });
}

#[async_trait]
impl SimpleQueryHandler for Session {
    async fn do_query<C>(&self, client: &mut C, query: &str) -> PgWireResult<Vec<Response>>
    where
        C: ClientInfo + Sink<Message> + Unpin + Send,
    {
        let mut responses = Vec::new();
        for statement in settings::commands(&text_of(query)?)? {
            match respond(self, client, statement, &Format::UnifiedText, None).await {
                Ok(response) => responses.push(response),
                Err(error) => {
                    self.fail()?;
                    responses.push(Response::Error(error.into_info()));
                    break;
                }
            }
        }
        sync(self, client);
        Ok(if responses.is_empty() { vec![Response::EmptyQuery] } else { responses })
    }
}

/// Parameters become literals, since a plan depends on its constants.
#[derive(Clone)]
struct Extended(Arc<Session>);

#[derive(Clone)]
struct Prepared {
    sql: String,
    /// One for each parameter, if the client gave it.
    types: Vec<Option<Type>>,
    /// What the client was first told of its columns. It need not ask again, so every execution keeps to that.
    described: Arc<OnceLock<Vec<Heading>>>,
}

impl Prepared {
    /// Its columns, if `sql`, which is it with some parameters, can still be sent as those.
    async fn describe(&self, session: &Session, sql: &str) -> Result<Vec<Heading>, Error> {
        let columns = session.describe(sql).await?;
        let described = self.described.get_or_init(|| columns.clone());
        Ok(values::as_described(Rows { columns, rows: Vec::new(), suppression: None }, described)?.columns)
    }

    /// Its columns, before any parameter is known. Some, such as a percentile or a text beside a
    /// `CHAR(n)`, cannot be NULL, and a 1 stands in.
    async fn describe_unbound(&self, session: &Session) -> Result<Vec<Heading>, Error> {
        let describe = async |literals| {
            self.describe(session, &untyped::bind(session, &self.sql, literals).await?).await
        };
        let with_nulls = describe(self.literals(|_| (FieldFormat::Text, None))?).await;
        if self.types.is_empty() || !with_nulls.as_ref().is_err_and(|error| error.code == BAD_QUERY) {
            return with_nulls;
        }
        let others = [Type::BOOL, Type::DATE, Type::TIMESTAMP, Type::INTERVAL];
        let takes_one = |index: usize| self.types[index].as_ref().is_none_or(|ty| !others.contains(ty));
        let with_ones = self.literals(|index| (FieldFormat::Text, takes_one(index).then_some(b"1")))?;
        describe(with_ones).await.or(with_nulls)
    }

    fn literals<'a>(
        &self,
        value: impl Fn(usize) -> (FieldFormat, Option<&'a [u8]>),
    ) -> Result<Vec<Literal>, Error> {
        let literal = |(index, ty): (usize, &Option<Type>)| {
            let (format, bytes) = value(index);
            values::literal(ty.as_ref(), format, bytes)
        };
        self.types.iter().enumerate().map(literal).collect()
    }
}

fn literals(portal: &Portal<Prepared>) -> Result<Vec<Literal>, Error> {
    let (prepared, given) = (&portal.statement.statement, portal.parameters.len());
    if given < prepared.types.len() {
        return Err(Error::new(
            BAD_QUERY,
            format!("{given} parameters were given, not {}", prepared.types.len()),
        ));
    }
    prepared.literals(|index| {
        (values::format_of(&portal.parameter_format, index), portal.parameters[index].as_deref())
    })
}

#[async_trait]
impl QueryParser for Extended {
    type Statement = Prepared;

    async fn parse_sql<C>(&self, _: &C, sql: &str, types: &[Option<Type>]) -> PgWireResult<Option<Prepared>>
    where
        C: ClientInfo + Unpin + Send + Sync,
    {
        let text = text_of(sql)?;
        let types = (0..text.parameters()).map(|index| types.get(index).cloned().flatten()).collect();
        match settings::commands(&text)?[..] {
            [] => Ok(None),
            [sql] => Ok(Some(Prepared { sql: sql.to_owned(), types, described: Arc::default() })),
            _ => Err(Error::new(BAD_QUERY, "a prepared statement holds one command").into()),
        }
    }

    fn get_parameter_types(&self, prepared: &Prepared) -> PgWireResult<Vec<Type>> {
        Ok(prepared.types.iter().map(|ty| ty.clone().unwrap_or(Type::UNKNOWN)).collect())
    }

    /// It is never called: a description has to ask the parties, and `do_describe_statement` can wait for them.
    fn get_result_schema(&self, _: &Prepared, _: Option<&Format>) -> PgWireResult<Vec<FieldInfo>> {
        Err(Error::new(BAD_QUERY, "this statement cannot be described").into())
    }
}

#[async_trait]
impl ExtendedQueryHandler for Extended {
    type Statement = Prepared;
    type QueryParser = Extended;

    fn query_parser(&self) -> Arc<Extended> {
        Arc::new(self.clone())
    }

    async fn on_execute<C>(&self, client: &mut C, mut message: Execute) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<Message> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        if !(1..=MAX_ROW_LIMIT).contains(&message.max_rows) {
            message.max_rows = 0;
        }
        self._on_execute(client, message).await
    }

    async fn on_sync<C>(&self, client: &mut C, _: extendedquery::Sync) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<Message> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        PgWireError: From<C::Error>,
    {
        sync(&self.0, client);
        client.portal_store().rm_portal(DEFAULT_NAME);
        Ok(client.send(Message::ReadyForQuery(ReadyForQuery::new(client.transaction_status()))).await?)
    }

    async fn do_describe_statement<C>(
        &self,
        _: &mut C,
        stored: &StoredStatement<Prepared>,
    ) -> PgWireResult<DescribeStatementResponse>
    where
        C: Send,
    {
        let prepared = &stored.statement;
        let columns = prepared.describe_unbound(&self.0).await?;
        let mut types = self.get_parameter_types(prepared)?;
        types.extend(
            stored.parameter_types.iter().skip(types.len()).map(|ty| ty.clone().unwrap_or(Type::UNKNOWN)),
        );
        Ok(DescribeStatementResponse::new(types, values::fields(&columns, &Format::UnifiedText)))
    }

    async fn do_describe_portal<C>(
        &self,
        _: &mut C,
        portal: &Portal<Prepared>,
    ) -> PgWireResult<DescribePortalResponse>
    where
        C: Send,
    {
        let prepared = &portal.statement.statement;
        let sql = untyped::bind(&self.0, &prepared.sql, literals(portal)?).await?;
        let columns = prepared.describe(&self.0, &sql).await?;
        Ok(DescribePortalResponse::new(values::fields(&columns, &portal.result_column_format)))
    }

    async fn do_query<C>(&self, client: &mut C, portal: &Portal<Prepared>, _: usize) -> PgWireResult<Response>
    where
        C: Sink<Message> + Unpin + Send,
    {
        let prepared = &portal.statement.statement;
        let sql = untyped::bind(&self.0, &prepared.sql, literals(portal)?).await?;
        respond(&self.0, client, &sql, &portal.result_column_format, prepared.described.get())
            .await
            .map_err(PgWireError::from)
    }
}

#[cfg(test)]
mod tests {
    use pgwire::api::DefaultClient;

    use super::*;

    #[test]
    fn no_error_during_a_login_leaves_the_connection_open() {
        for (state, is_fatal) in [
            (PgWireConnectionState::AwaitingStartup, true),
            (PgWireConnectionState::AuthenticationInProgress, true),
            (PgWireConnectionState::ReadyForQuery, false),
        ] {
            let mut client = DefaultClient::<String>::new(([127, 0, 0, 1], 1).into(), false);
            client.set_state(state);
            let mut error = Error::new(BAD_QUERY, "not fatal in itself").into();
            FatalDuringLogin.on_error(&client, &mut error);
            assert_eq!(error.is_fatal(), is_fatal);
        }
    }
}

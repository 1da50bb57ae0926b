//! The session, as `pgwire` wants to see it.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{Sink, SinkExt};
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramAuth, gen_salted_password};
use pgwire::api::auth::{AuthSource, DefaultServerParameterProvider, LoginInfo, Password, StartupHandler};
use pgwire::api::cancel::{CancelHandler, DefaultCancelHandler};
use pgwire::api::portal::{Format, Portal};
use pgwire::api::query::{ExtendedQueryHandler, SimpleQueryHandler, send_describe_response};
use pgwire::api::results::{DescribePortalResponse, FieldInfo, Response, Tag};
use pgwire::api::stmt::QueryParser;
use pgwire::api::store::PortalStore;
use pgwire::api::{
    ClientInfo, ClientPortalStore, ConnectionManager, ErrorHandler, PgWireConnectionState,
    PgWireServerHandlers, Type,
};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::extendedquery::{Describe, TARGET_TYPE_BYTE_PORTAL};
use trefoil_client::query::Progress;
use trefoil_operators::Rows;

use crate::connection::{Connection, Reply};
use crate::error::{CONNECTION_FAILURE, Error, LOGIN_REFUSED};
use crate::prepared::{Prepared, bound};
use crate::session::Outcome;
use crate::settings::SERVER_VERSION;
use crate::text::Text;
use crate::values;

const NOTICE_EVERY: Duration = Duration::from_secs(5);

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
    pub connection: Arc<Connection>,
    pub secret: Arc<Secret>,
    pub connections: Arc<ConnectionManager>,
}

impl PgWireServerHandlers for Handlers {
    fn simple_query_handler(&self) -> Arc<impl SimpleQueryHandler> {
        self.connection.clone()
    }

    fn extended_query_handler(&self) -> Arc<impl ExtendedQueryHandler> {
        Arc::new(Extended(self.connection.clone()))
    }

    fn startup_handler(&self) -> Arc<impl StartupHandler> {
        let mut parameters = DefaultServerParameterProvider::default();
        (parameters.server_version, parameters.is_superuser) = (SERVER_VERSION.to_owned(), false);
        let handler =
            SASLAuthStartupHandler::new(Arc::new(parameters)).with_scram(ScramAuth::new(self.secret.clone()));
        Arc::new(handler.with_connection_manager(self.connections.clone()))
    }

    fn error_handler(&self) -> Arc<impl ErrorHandler> {
        Arc::new(FatalDuringLogin)
    }

    /// A cancel drops the query's future, and that cancels it on the cluster.
    fn cancel_handler(&self) -> Arc<impl CancelHandler> {
        Arc::new(DefaultCancelHandler::new(self.connections.clone()))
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

/// Runs one statement, and tells the client now and then how far it is.
async fn run(
    connection: &Connection,
    client: &mut (impl Sink<Message> + Unpin),
    sql: &str,
) -> Result<Reply, Error> {
    let gone = |_| Error::new(CONNECTION_FAILURE, "the client has gone");
    let (report, progress) = tokio::sync::watch::channel(Progress::default());
    let mut running = std::pin::pin!(connection.execute(sql, move |now| _ = report.send(now)));
    let reply = loop {
        if let Ok(reply) = tokio::time::timeout(NOTICE_EVERY, &mut running).await {
            break reply?;
        }
        let text = match *progress.borrow() {
            Progress { queued_behind: Some(ahead), .. } => format!("waiting behind {ahead} other jobs"),
            Progress { done, total, .. } => format!("{done} of {total} tasks are done"),
        };
        client.send(notice(text)).await.map_err(gone)?;
    };
    if let Reply::Outcome(Outcome::Rows(rows)) | Reply::Fetched(rows) | Reply::Copy(rows, _) = &reply
        && let Some(suppression) = rows.suppression
    {
        client.send(notice(suppression.to_string())).await.map_err(gone)?;
    }
    Ok(reply)
}

fn response(reply: Reply, format: &Format) -> Response {
    match reply {
        Reply::Outcome(Outcome::Rows(rows)) => Response::Query(values::response(rows, format)),
        Reply::Outcome(Outcome::Done(tag)) => Response::Execution(Tag::new(tag)),
        Reply::Outcome(Outcome::Began) => Response::TransactionStart(Tag::new("BEGIN")),
        Reply::Outcome(Outcome::Ended(tag)) => Response::TransactionEnd(Tag::new(tag)),
        Reply::Fetched(rows) => {
            let mut response = values::response(rows, format);
            response.set_command_tag("FETCH");
            Response::Query(response)
        }
        Reply::Moved(count) => Response::Execution(Tag::new("MOVE").with_rows(count)),
        Reply::Copy(rows, options) => {
            options.response(rows).map_or_else(|error| Response::Error(error.into_info()), Response::CopyOut)
        }
    }
}

#[async_trait]
impl SimpleQueryHandler for Connection {
    async fn do_query<C>(&self, client: &mut C, query: &str) -> PgWireResult<Vec<Response>>
    where
        C: Sink<Message> + Unpin + Send,
    {
        let mut responses = Vec::new();
        for statement in Text::new(query)?.statements().collect::<Vec<_>>() {
            match run(self, client, statement).await {
                Ok(reply) => responses.push(response(reply, &Format::UnifiedText)),
                Err(error) => {
                    responses.push(Response::Error(error.into_info()));
                    break;
                }
            }
        }
        Ok(if responses.is_empty() { vec![Response::EmptyQuery] } else { responses })
    }
}

#[derive(Clone)]
struct Extended(Arc<Connection>);

#[async_trait]
impl QueryParser for Extended {
    type Statement = Prepared;

    async fn parse_sql<C>(&self, _: &C, sql: &str, types: &[Option<Type>]) -> PgWireResult<Option<Prepared>>
    where
        C: ClientInfo + Unpin + Send + Sync,
    {
        Ok(Prepared::new(sql, types)?)
    }

    fn get_parameter_types(&self, prepared: &Prepared) -> PgWireResult<Vec<Type>> {
        Ok(prepared.describe(&self.0)?.parameters.clone())
    }

    fn get_result_schema(
        &self,
        prepared: &Prepared,
        format: Option<&Format>,
    ) -> PgWireResult<Vec<FieldInfo>> {
        Ok(values::fields(&prepared.describe(&self.0)?.columns, format.unwrap_or(&Format::UnifiedText)))
    }
}

#[async_trait]
impl ExtendedQueryHandler for Extended {
    type Statement = Prepared;
    type QueryParser = Extended;

    fn query_parser(&self) -> Arc<Extended> {
        Arc::new(self.clone())
    }

    async fn on_describe<C>(&self, client: &mut C, message: Describe) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<Message> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = Prepared>,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let name = message.name.as_deref().filter(|_| message.target_type == TARGET_TYPE_BYTE_PORTAL);
        let Some(columns) = name.and_then(|name| self.0.cursor_columns(name)) else {
            return self._on_describe(client, message).await;
        };
        let fields = values::fields(&columns, &Format::UnifiedText);
        send_describe_response(client, &DescribePortalResponse::new(fields)).await
    }

    async fn do_describe_portal<C>(
        &self,
        _: &mut C,
        portal: &Portal<Prepared>,
    ) -> PgWireResult<DescribePortalResponse>
    where
        C: Send,
    {
        let mut rows =
            Rows { columns: self.0.describe(&bound(portal)?)?, rows: Vec::new(), suppression: None };
        portal.statement.statement.conform(&mut rows);
        Ok(DescribePortalResponse::new(values::fields(&rows.columns, &portal.result_column_format)))
    }

    async fn do_query<C>(&self, client: &mut C, portal: &Portal<Prepared>, _: usize) -> PgWireResult<Response>
    where
        C: Sink<Message> + Unpin + Send,
    {
        let mut reply = run(&self.0, client, &bound(portal)?).await?;
        if let Reply::Outcome(Outcome::Rows(rows)) = &mut reply {
            portal.statement.statement.conform(rows);
        }
        Ok(response(reply, &portal.result_column_format))
    }
}

#[cfg(test)]
mod tests {
    use pgwire::api::DefaultClient;

    use super::*;
    use crate::error::BAD_QUERY;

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

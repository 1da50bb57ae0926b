//! A connection's start: its password and its first settings.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use futures::Sink;
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramAuth, gen_salted_password};
use pgwire::api::auth::{
    AuthSource, DefaultServerParameterProvider, LoginInfo, Password, ServerParameterProvider, StartupHandler,
};
use pgwire::api::cancel::{CancelHandler, DefaultCancelHandler};
use pgwire::api::copy::CopyHandler;
use pgwire::api::query::{ExtendedQueryHandler, SimpleQueryHandler};
use pgwire::api::{ClientInfo, ConnectionManager, ErrorHandler, PgWireConnectionState, PgWireServerHandlers};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::{PgWireBackendMessage as Message, PgWireFrontendMessage};

use crate::catalog::SERVER_VERSION;
use crate::error::LOGIN_REFUSED;
use crate::handlers::Queries;
use crate::session::Session;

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
    pub queries: Arc<Queries>,
    pub secret: Arc<Secret>,
    pub connections: Arc<ConnectionManager>,
}

impl PgWireServerHandlers for Handlers {
    fn simple_query_handler(&self) -> Arc<impl SimpleQueryHandler> {
        self.queries.clone()
    }

    fn extended_query_handler(&self) -> Arc<impl ExtendedQueryHandler> {
        self.queries.clone()
    }

    fn copy_handler(&self) -> Arc<impl CopyHandler> {
        self.queries.clone()
    }

    fn startup_handler(&self) -> Arc<impl StartupHandler> {
        let handler =
            SASLAuthStartupHandler::new(self.queries.clone()).with_scram(ScramAuth::new(self.secret.clone()));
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

impl ServerParameterProvider for Queries {
    fn server_parameters<C: ClientInfo>(&self, client: &C) -> Option<HashMap<String, String>> {
        let mut parameters = DefaultServerParameterProvider::default();
        (parameters.server_version, parameters.is_superuser) = (SERVER_VERSION.to_owned(), false);
        Some(parameters.server_parameters(client)?.into_iter().chain(self.changed_settings()).collect())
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

/// Hears of every error but those of a simple query.
struct Errors(Arc<Session>);

impl ErrorHandler for Errors {
    fn on_error<C: ClientInfo>(&self, client: &C, error: &mut PgWireError) {
        self.0.fail();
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

#[cfg(test)]
mod tests {
    use pgwire::api::DefaultClient;

    use super::*;
    use crate::error::{BAD_QUERY, Error};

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

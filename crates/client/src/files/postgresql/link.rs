//! A connection to a database on which every wait has an end.

use std::error::Error;
use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use super::Database;

/// A query may rightly be silent for long. After each such time, the server is asked whether it is at work.
const PROBE_PAUSE: Duration = Duration::from_secs(10);
const MAX_FAILED_PROBES: u32 = 2;
/// How the SQLSTATEs begin of a lost connection, a conflict, a lack of resources, a shutdown and a lock's timeout.
const TRANSIENT_STATES: [&str; 5] = ["08", "40", "53", "57", "55P03"];
const TLS_ADVICE: &str = ". The server needs TLS, with a certificate for its host under the roots in sslrootcert. \
                          sslmode=disable would send the rows and the password in the clear";
const POLICY_ADVICE: &str = ". Read as a role that sees all rows, or give --enable-row-security if the policy is \
                             meant to choose them";

/// Why the database gave no answer.
#[derive(Clone, Debug)]
pub(super) struct Fault {
    pub message: String,
    pub is_transient: bool,
}

impl Fault {
    pub(super) fn transient(message: String) -> Self {
        Fault { message, is_transient: true }
    }
}

impl From<tokio_postgres::Error> for Fault {
    fn from(error: tokio_postgres::Error) -> Self {
        // A certificate that is refused comes as invalid data.
        let of_link = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
        let is_transient = error.is_closed()
            || of_link.is_some_and(|it| {
                !matches!(it.kind(), io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput)
            })
            || error
                .code()
                .is_some_and(|state| TRANSIENT_STATES.iter().any(|it| state.code().starts_with(it)));
        let is_of_policy =
            error.as_db_error().is_some_and(|error| error.routine() == Some("check_enable_rls"));
        Fault { message: explain(&error) + if is_of_policy { POLICY_ADVICE } else { "" }, is_transient }
    }
}

pub(super) struct Link<'a> {
    pub client: Client,
    /// The number of the server's process for this connection, once it is known.
    pub backend: Option<i32>,
    database: &'a Database,
    runtime: Runtime,
}

impl<'a> Link<'a> {
    pub(super) fn open(database: &'a Database) -> Result<Self, Fault> {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| Fault::transient(error.to_string()))?;
        Ok(Link { client: runtime.block_on(connect(database))?, backend: None, database, runtime })
    }

    pub(super) fn execute(&self, statements: &str) -> Result<(), Fault> {
        self.wait(self.client.batch_execute(statements))
    }

    pub(super) fn wait<T>(
        &self,
        answer: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T, Fault> {
        let limit = self.database.longest_silence;
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                answer = answer => Ok(answer?),
                () = self.await_outage() => Err(Fault::transient("the server has stopped answering".into())),
                () = sleep(limit) => Err(Fault::transient(format!(
                    "the server has sent nothing for {limit:?}; a table may be locked. If the query needs longer, \
                     raise --database-timeout"
                ))),
            }
        })
    }

    async fn await_outage(&self) {
        let mut failed = 0;
        while failed < MAX_FAILED_PROBES {
            sleep(PROBE_PAUSE).await;
            let is_at_work = timeout(self.database.connect_timeout, Box::pin(self.may_be_at_work())).await;
            failed = if is_at_work == Ok(true) { 0 } else { failed + 1 };
        }
    }

    /// Asks on a second connection. A server that waits for us, while we wait for it, shows that the link is cut.
    async fn may_be_at_work(&self) -> bool {
        const WAITS_FOR_US: &str = "SELECT FROM pg_catalog.pg_stat_activity
            WHERE pid = $1 AND wait_event_type = 'Client' AND application_name = current_setting('application_name')";
        let asked = async {
            let (client, connection) = self.database.config.connect(self.database.tls.clone()).await?;
            tokio::spawn(connection);
            client.query(WAITS_FOR_US, &[&self.backend]).await
        };
        // A server that allows no second connection has answered all the same.
        asked.await.map_or_else(|error| error.code().is_some(), |rows| rows.is_empty())
    }
}

async fn connect(database: &Database) -> Result<Client, Fault> {
    let limit = database.connect_timeout;
    let connected = timeout(limit, database.config.connect(database.tls.clone())).await;
    let (client, connection) = connected
        .map_err(|_| Fault::transient(format!("the server has not answered within {limit:?}")))?
        .map_err(|error| {
            let mut fault = Fault::from(error);
            // The driver tells its errors apart only by their words.
            if !fault.is_transient && fault.message.contains("TLS handshake") {
                fault.message += TLS_ADVICE;
            }
            fault
        })?;
    tokio::spawn(connection);
    Ok(client)
}

/// The driver's own message is only "db error", and the server's is its cause.
pub(super) fn explain(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}

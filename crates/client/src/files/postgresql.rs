//! Reads rows straight from the hospital's PostgreSQL, so that no export has to lie on a disk.

use std::error::Error;
use std::io::{self, Read};
use std::str::FromStr;

use postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{Dialect, Problem, Sink, csv};

/// All queries see the database as it was at one moment, and their values are spelled as the CSV reader expects.
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL datestyle = 'ISO';
    SET LOCAL extra_float_digits = 1; SAVEPOINT sound";

/// How to reach a database. It may hold a password, so it cannot be printed.
#[derive(Clone)]
pub struct Database(Config);

impl FromStr for Database {
    type Err = String;

    /// Reads a URL, or `key=value` pairs. The password may also be in `PGPASSWORD`.
    fn from_str(text: &str) -> Result<Self, String> {
        let mut config: Config = text.parse().map_err(|error| explain(&error))?;
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        config.application_name("trefoil upload");
        Ok(Database(config))
    }
}

impl Database {
    /// Where TLS is used, the server's certificate is checked against the system's roots, or those in `SSL_CERT_FILE`.
    pub(super) fn begin(&self) -> Result<Transaction, String> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let tls =
            rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_safe_default_protocol_versions()
                .map_err(|error| error.to_string())?;
        let tls = MakeRustlsConnect::new(tls.with_root_certificates(roots).with_no_client_auth());
        let mut client = self.0.connect(tls).map_err(|error| explain(&error))?;
        client.batch_execute(BEGIN).map_err(|error| explain(&error))?;
        Ok(Transaction(client))
    }
}

pub(super) struct Transaction(Client);

impl Transaction {
    pub(super) fn read(&mut self, query: &str, sink: &mut Sink<'_, '_, '_>) -> Result<(), Problem> {
        let query = query.trim().trim_end_matches(';');
        let copy = format!("COPY ({query}\n) TO STDOUT WITH (FORMAT csv, HEADER)");
        // An earlier query may have failed, and a check goes on to the next.
        self.0.batch_execute("ROLLBACK TO sound").map_err(|error| sink.unreadable(explain(&error)))?;
        let rows = self.0.copy_out(&copy).map_err(|error| sink.unreadable(explain(&error)))?;
        let dialect =
            Dialect { delimiter: Some(b','), keeps_empty_rows: Some(true), ..sink.dialect().clone() };
        // The driver fails if it is asked for more after the end, and a chain does not ask.
        csv::read(&mut Explained(rows).chain(io::empty()), &dialect, sink)
    }
}

/// Rows whose errors have the server's message.
struct Explained<R>(R);

impl<R: Read> Read for Explained<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| io::Error::other(explain(&error)))
    }
}

/// The driver's own message is only "db error", and the server's is its cause.
fn explain(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}

//! PostgreSQL, which says what the right answer is.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, anyhow, ensure};
use postgres::types::Type;
use postgres::{Client, NoTls, SimpleQueryMessage};

use crate::Answer;

/// The user `nobody`. PostgreSQL does not run as root.
const UNPRIVILEGED_USER: u32 = 65534;

/// PostgreSQL has no `MEDIAN` of its own.
const MEDIAN: &str = "CREATE SCHEMA extra; SET search_path = public, extra;
    CREATE FUNCTION extra.middle(float8[]) RETURNS float8 LANGUAGE sql
        AS 'SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY x) FROM UNNEST($1) x';
    CREATE AGGREGATE extra.median(float8) (sfunc = array_append, stype = float8[], finalfunc = extra.middle)";

/// A connection to this process's server, with a database of its own.
pub struct Postgres {
    client: Client,
    address: String,
}

impl Postgres {
    /// Connects to this process's server, which the first call starts.
    pub fn start() -> Result<Postgres> {
        static SERVER: OnceLock<Result<Server>> = OnceLock::new();
        static CONNECTIONS: AtomicUsize = AtomicUsize::new(0);
        let server = SERVER.get_or_init(Server::start).as_ref().map_err(|error| anyhow!("{error:#}"))?;
        let database = format!("judge_{}", CONNECTIONS.fetch_add(1, Ordering::Relaxed));
        server.connect("postgres")?.batch_execute(&format!("CREATE DATABASE {database}"))?;
        let mut client = server.connect(&database)?;
        client.batch_execute(MEDIAN)?;
        Ok(Postgres {
            client,
            address: format!("host={} user=judge dbname={database}", server.folder.display()),
        })
    }

    /// How libpq reaches this connection's database.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Replaces all tables with those that `sql` makes.
    pub fn load(&mut self, sql: &str) -> Result<()> {
        self.execute(&format!("DROP SCHEMA public CASCADE; CREATE SCHEMA public; {sql}"))
    }

    /// Runs statements that give no rows.
    pub fn execute(&mut self, sql: &str) -> Result<()> {
        Ok(self.client.batch_execute(sql)?)
    }

    /// Adds the rows of a CSV file, which has a header, to a table.
    pub fn copy(&mut self, table: &str, file: &Path) -> Result<()> {
        self.copy_with(table, "FROM STDIN (FORMAT csv, HEADER)", &std::fs::read(file)?)
    }

    /// The same, for a file whose header says which columns it has. It may have tabs.
    pub fn copy_by_header(&mut self, table: &str, file: &Path) -> Result<()> {
        let text = std::fs::read_to_string(file)?;
        let header = text.lines().next().unwrap_or_default();
        let (delimiter, columns) =
            (if header.contains('\t') { '\t' } else { ',' }, header.replace('\t', ","));
        let options = format!("({columns}) FROM STDIN (FORMAT csv, HEADER, DELIMITER '{delimiter}')");
        self.copy_with(table, &options, text.as_bytes())
    }

    fn copy_with(&mut self, table: &str, options: &str, bytes: &[u8]) -> Result<()> {
        let mut rows = self.client.copy_in(&format!("COPY {table} {options}"))?;
        rows.write_all(bytes)?;
        rows.finish()?;
        self.execute(&format!("ANALYZE {table}"))
    }

    /// The answer to `sql`, or PostgreSQL's reason for giving none. A query in another dialect says what it means
    /// on a line that begins `-- In PostgreSQL:`.
    pub fn run(&mut self, sql: &str) -> Result<Result<Answer, String>> {
        match self.answer(translation(sql).unwrap_or(sql)) {
            Ok(answer) => Ok(Ok(answer)),
            Err(error) => match error.as_db_error() {
                Some(reason) => Ok(Err(reason.message().to_owned())),
                None => Err(error).context("PostgreSQL has stopped"),
            },
        }
    }

    fn answer(&mut self, sql: &str) -> Result<Answer, postgres::Error> {
        let statement = self.client.prepare(sql)?;
        let types: Vec<Type> = statement.columns().iter().map(|column| column.type_().clone()).collect();
        let names = statement.columns().iter().map(|column| column.name().to_owned()).collect();
        let mut rows = Vec::new();
        for message in self.client.simple_query(sql)? {
            if let SimpleQueryMessage::Row(row) = message {
                rows.push((0..row.len()).map(|place| row.get(place).map(str::to_owned)).collect());
            }
        }
        Ok(Answer { rows, names, types, may_have_residue: false })
    }
}

/// What a query in another dialect says that it means.
pub fn translation(sql: &str) -> Option<&str> {
    sql.lines().find_map(|line| line.trim().strip_prefix("-- In PostgreSQL:"))
}

/// A server in a temporary folder. It stops, and the folder goes, when this process ends in any way.
struct Server {
    folder: PathBuf,
    _script: Child,
}

impl Server {
    fn start() -> Result<Server> {
        let mut command = Command::new("sh");
        command.args(["-c", include_str!("postgres.sh")]).current_dir("/").process_group(0);
        if tempfile::tempfile()?.metadata()?.uid() == 0 {
            command.uid(UNPRIVILEGED_USER).gid(UNPRIVILEGED_USER);
        }
        let mut script = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut folder = String::new();
        BufReader::new(script.stdout.take().expect("it is piped")).read_line(&mut folder)?;
        ensure!(!folder.is_empty(), "cannot start PostgreSQL; scripts/test installs it");
        Ok(Server { folder: folder.trim_end().into(), _script: script })
    }

    fn connect(&self, database: &str) -> Result<Client> {
        Ok(postgres::Config::new().host_path(&self.folder).user("judge").dbname(database).connect(NoTls)?)
    }
}

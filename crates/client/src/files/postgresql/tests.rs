use std::io::{Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use trefoil_judge::Postgres;
use trefoil_schema::Schema;

use super::Database;
use crate::files::tests::read_batch;
use crate::files::{Action, Dialect, Export, Problem, Sources};

const TABLES: &str = "CREATE TABLE a (n INT); CREATE TABLE b (n INT);";
const HOUR: Duration = Duration::from_secs(3600);

/// The numbers of rows of `a` and `b`.
fn read(database: Database, queries: [&str; 2]) -> Result<Vec<usize>, Problem> {
    read_as(Dialect::default(), database, queries)
}

fn read_as(dialect: Dialect, database: Database, queries: [&str; 2]) -> Result<Vec<usize>, Problem> {
    let queries = ["a", "b"]
        .into_iter()
        .zip(queries)
        .map(|(table, query)| (Action::Insert(table.into()), query.into()));
    let sources = Sources::Queries(Box::new(database), queries.collect());
    let export = Export { sources, dialect, replaces: None };
    read_batch(&Schema::parse(TABLES, 1).unwrap(), 1, export).map(|batch| batch.rows)
}

fn at(address: &str) -> Database {
    Database::new(address, |_| None, HOUR).unwrap()
}

fn waiting(server: &mut Postgres) -> usize {
    server.run("SELECT 1 FROM pg_locks WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())").unwrap().unwrap().rows.len()
}

#[test]
fn a_table_that_is_reloaded_meanwhile_is_never_read_as_empty() {
    const TRUNCATE: &str = "TRUNCATE b; INSERT INTO b VALUES (2)";
    const SWAP: &str = "INSERT INTO a VALUES (2); DROP TABLE b CASCADE; ALTER TABLE a RENAME TO b";
    for (reload, query) in
        [TRUNCATE, SWAP].into_iter().flat_map(|it| [(it, "TABLE v"), (it, "SELECT * FROM f() n")])
    {
        let mut server = Postgres::start().unwrap();
        let others = "INSERT INTO b VALUES (1); CREATE VIEW v AS TABLE b; SELECT pg_advisory_lock(1);
            CREATE FUNCTION f() RETURNS SETOF INT LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE b; END'";
        server.load(&format!("{TABLES} {others}")).unwrap();
        let database = at(server.address());
        let rows = thread::scope(|scope| {
            let upload =
                scope.spawn(|| read(database.clone(), ["SELECT 1 AS n FROM pg_advisory_lock(1)", query]));
            while waiting(&mut server) < 1 && !upload.is_finished() {}
            let reload = scope.spawn(|| super::Link::open(&database).unwrap().execute(reload).unwrap());
            while waiting(&mut server) < 2 && !reload.is_finished() {}
            server.execute("SELECT pg_advisory_unlock(1)").unwrap();
            upload.join().unwrap()
        });
        match query {
            "TABLE v" => assert_eq!(rows, Ok(vec![1, 1])),
            _ => assert!(
                rows.as_ref().is_err_and(|it| it.is_transient && it.message.contains("reloaded")),
                "{rows:?}"
            ),
        }
    }
}

/// See journal/bugs/W3903.
#[test]
fn a_reload_that_no_lock_holds_up_is_noticed() {
    let changes = [
        ("CREATE OR REPLACE FUNCTION f() RETURNS INT LANGUAGE sql STABLE AS 'SELECT 2'", true),
        ("ALTER TYPE e RENAME VALUE 'live' TO 'old'", true),
        ("DELETE FROM ONLY b; ALTER TABLE a INHERIT b", true),
        ("BEGIN; DROP FUNCTION f; ALTER TABLE a INHERIT b; ROLLBACK", false),
        ("CREATE FUNCTION g() RETURNS INT LANGUAGE sql AS 'SELECT 2'; ANALYZE b; DROP TABLE a", false),
    ];
    for ((change, is_noticed), hides) in changes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut server = Postgres::start().unwrap();
        let others = "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); SELECT pg_advisory_lock(1);
            CREATE TYPE e AS ENUM ('live'); CREATE FUNCTION f() RETURNS INT LANGUAGE sql STABLE AS 'SELECT 1'";
        server.load(&format!("{TABLES} {others}")).unwrap();
        let reader = "DO 'BEGIN CREATE ROLE guest LOGIN; EXCEPTION WHEN duplicate_object THEN END';
            GRANT USAGE ON SCHEMA public TO guest; GRANT SELECT ON b TO guest";
        server.execute(reader).unwrap();
        if hides {
            server.execute("REVOKE SELECT ON pg_proc FROM PUBLIC").unwrap();
        }
        let database = at(&format!("{} user=guest", server.address()));
        let queries = ["SELECT 1 AS n FROM pg_advisory_lock(1)", "SELECT n FROM b WHERE n = f()"];
        let upload = thread::spawn(move || read(database, queries));
        while waiting(&mut server) < 1 && !upload.is_finished() {}
        server.execute(change).unwrap();
        server.execute("SELECT pg_advisory_unlock(1)").unwrap();
        match upload.join().unwrap() {
            Ok(rows) => assert!(!is_noticed && rows == [1, 1], "{change}: {rows:?}"),
            Err(it) => {
                assert!(is_noticed && it.is_transient && it.message.contains("reloaded"), "{change}: {it}")
            }
        }
    }
}

#[test]
fn a_date_format_does_not_swap_day_and_month_of_the_database_s_own_dates() {
    let server = Postgres::start().unwrap();
    for (format, column, is_refused) in [
        ("%Y-%d-%m", "DATE '2020-01-02'", true),
        ("%Y-%d-%m", "'2020-01-02'", false),
        ("%d.%m.%Y", "now()", false),
    ] {
        let date_formats = vec![format.parse().unwrap()];
        let dialect = Dialect { date_formats, ignores_extra_columns: true, ..Dialect::default() };
        let rows = read_as(
            dialect,
            at(server.address()),
            [&format!("SELECT 1 AS n, {column} AS d"), "SELECT 2 AS n"],
        );
        match rows {
            Ok(rows) => assert!(!is_refused && rows == [1, 1]),
            Err(problem) => {
                assert!(is_refused && problem.message.contains("misread the column d"), "{problem:?}")
            }
        }
    }
}

#[test]
fn a_reload_that_is_under_way_is_awaited() {
    let mut server = Postgres::start().unwrap();
    server.load(TABLES).unwrap();
    server.execute("BEGIN; TRUNCATE b; INSERT INTO b VALUES (2)").unwrap();
    let database = at(server.address());
    let upload = thread::spawn(|| read(database, ["TABLE a", "TABLE b"]));
    while waiting(&mut server) < 1 && !upload.is_finished() {}
    server.execute("COMMIT").unwrap();
    assert_eq!(upload.join().unwrap(), Ok(vec![0, 1]));
}

#[test]
fn no_kind_of_table_is_taken_for_reloaded() {
    let mut server = Postgres::start().unwrap();
    let tables = r#"CREATE TABLE "A b" (n INT PRIMARY KEY, t TEXT) PARTITION BY LIST (n);
        CREATE TABLE "order" PARTITION OF "A b" DEFAULT; INSERT INTO "A b" VALUES (1, repeat('x', 9000000));
        CREATE MATERIALIZED VIEW m AS TABLE "A b"; CREATE VIEW v AS TABLE m UNION ALL TABLE "A b";
        CREATE ROLE reader LOGIN; GRANT USAGE ON SCHEMA public TO reader; GRANT SELECT ON v TO reader"#;
    server.load(tables).unwrap();
    let queries = [
        "SELECT length(t) AS n FROM v -- all",
        "WITH w AS (SELECT 1 AS n FROM information_schema.tables LIMIT 1) TABLE w;",
    ];
    assert_eq!(read(at(&format!("{} user=reader", server.address())), queries), Ok(vec![2, 1]));
    server.execute("REVOKE SELECT ON pg_proc FROM PUBLIC").unwrap();
    assert_eq!(read(at(&format!("{} user=reader", server.address())), queries), Ok(vec![2, 1]));
}

#[test]
fn only_a_server_that_is_away_or_silent_is_worth_another_try() {
    let server = Postgres::start().unwrap();
    let is_transient = |database, query| read(database, [query; 2]).unwrap_err().is_transient;
    assert!(!is_transient(at(server.address()), "SELECT typo"));
    assert!(!is_transient(at(&format!("{} user=nobody", server.address())), "SELECT 1 AS n"));
    assert!(is_transient(at(server.address()), "SELECT 1 AS n WHERE pg_terminate_backend(pg_backend_pid())"));
    let impatient = Database::new(server.address(), |_| None, Duration::from_secs(1)).unwrap();
    assert!(is_transient(impatient, "SELECT 1 AS n FROM pg_sleep(600)"));
    let empty = tempfile::TempDir::new().unwrap();
    assert!(is_transient(at(&format!("host={}", empty.path().display())), "SELECT 1 AS n"));
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    assert!(is_transient(
        at(&format!("postgres://u@{}?connect_timeout=1", silent.local_addr().unwrap())),
        "SELECT 1 AS n"
    ));
}

#[test]
fn nothing_is_sent_in_the_clear_if_any_setting_asks_for_tls() {
    for (parameter, name, value) in [
        ("", "PGSSLMODE", "verify-full"),
        ("", "PGREQUIRESSL", "1"),
        ("", "PGSSLROOTCERT", "system"),
        ("?sslmode=verify-ca", "PGSSLMODE", "disable"),
    ] {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("postgresql://u@{}/d{parameter}", server.local_addr().unwrap());
        let database = Database::new(&url, |it| (it == name).then(|| value.into()), HOUR).unwrap();
        let upload = thread::spawn(|| read(database, ["TABLE a"; 2]));
        let mut link = server.accept().unwrap().0;
        link.read_exact(&mut [0; 8]).and_then(|()| link.write_all(b"N")).unwrap();
        assert_eq!(link.read(&mut [0]).unwrap(), 0);
        let problem = upload.join().unwrap().unwrap_err();
        assert!(problem.message.contains("TLS") && !problem.is_transient, "{problem}");
    }
}

#[test]
fn settings_are_read_as_libpq_reads_them() {
    let variable = |name: &str| ["PGPORT", "PGUSER"].contains(&name).then(|| "7".to_owned());
    for text in ["postgres://u:a%20'%5C@[::1]/d", r"host = ::1 user=u password='a \'\\' dbname=d"] {
        let config = Database::new(text, variable, HOUR).unwrap().config;
        assert_eq!(config.get_hosts(), [tokio_postgres::config::Host::Tcp("::1".into())]);
        assert_eq!(
            (config.get_user(), config.get_ports(), config.get_dbname()),
            (Some("u"), &[7][..], Some("d"))
        );
        assert_eq!(config.get_password(), Some(&br"a '\"[..]));
    }
    for unknown in ["PGSSLCRL", "PGSERVICE", "PGGSSENCMODE", "PGREQUIREAUTH"] {
        assert!(
            Database::new("host=h", |it| (it == unknown).then(|| "require".into()), HOUR).is_err(),
            "{unknown}"
        );
    }
}

#[test]
fn the_zone_and_the_order_of_dates_are_those_of_psql() {
    let server = Postgres::start().unwrap();
    let variables =
        [("PGTZ", "America/New_York"), ("PGDATESTYLE", "SQL, DMY"), ("PGOPTIONS", "-c timezone=UTC")];
    let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
    let queries = [
        "SELECT 1 AS n WHERE timestamptz '2027-01-06 02:00Z'::date = '2027-01-05'",
        "SELECT 1 AS n WHERE date '01/02/2027' = '2027-02-01'",
    ];
    let database = Database::new(server.address(), variable, HOUR).unwrap();
    // A pooler refuses or drops `options`. See journal/bugs/W5354.
    assert_eq!(database.config.get_options(), Some("-c timezone=UTC"));
    assert_eq!(read(database, queries), Ok(vec![1, 1]));
    assert!(Database::new("host=h", |it| (it == "PGREQUIREPEER").then(|| "u".into()), HOUR).is_err());
}

#[test]
fn a_swap_of_a_view_or_a_partition_is_awaited() {
    let view = ("TABLE v", "CREATE OR REPLACE VIEW v AS TABLE b");
    let partition = ("TABLE p", "ALTER TABLE p DETACH PARTITION a; ALTER TABLE p ATTACH PARTITION b DEFAULT");
    for (query, swap) in [view, partition] {
        for (end, rows) in [("COMMIT", 2), ("ROLLBACK", 1)] {
            let mut server = Postgres::start().unwrap();
            let others = "INSERT INTO a VALUES (1); CREATE VIEW v AS TABLE a;
                CREATE TABLE p (n INT) PARTITION BY LIST (n); ALTER TABLE p ATTACH PARTITION a DEFAULT";
            server.load(&format!("{TABLES} {others}")).unwrap();
            server.execute(&format!("BEGIN; INSERT INTO b VALUES (1), (2); {swap}")).unwrap();
            let database = at(server.address());
            let upload = thread::spawn(move || read(database, [query; 2]));
            while waiting(&mut server) < 1 && !upload.is_finished() {}
            server.execute(end).unwrap();
            assert_eq!(upload.join().unwrap(), Ok(vec![rows; 2]), "{swap}; {end}");
        }
    }
}

/// A server whose foreign tables `far_a` and `far_b` are its own `a` and `b`, each with one row.
fn with_foreign_tables() -> Postgres {
    let mut server = Postgres::start().unwrap();
    let foreign = "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); CREATE EXTENSION postgres_fdw;
        DO $$ BEGIN EXECUTE format('CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host %L, port %L, dbname %L)',
            current_setting('unix_socket_directories'), current_setting('port'), current_database());
            EXECUTE format('CREATE USER MAPPING FOR CURRENT_USER SERVER far OPTIONS (user %L)', current_user); END $$;
        ALTER SERVER far OPTIONS (ADD options '-c row_security=off');
        CREATE FOREIGN TABLE far_a (n INT) SERVER far OPTIONS (table_name 'a');
        CREATE FOREIGN TABLE far_b (n INT) SERVER far OPTIONS (table_name 'b')";
    server.load(&format!("{TABLES} {foreign}")).unwrap();
    server
}

/// See journal/bugs/L5359.
#[test]
fn a_foreign_table_that_is_reloaded_meanwhile_is_read_whole() {
    let mut server = with_foreign_tables();
    server.execute("SELECT pg_advisory_lock(1)").unwrap();
    let database = at(server.address());
    let queries = ["SELECT n FROM far_a WHERE pg_advisory_lock(n)::text = ''", "TABLE far_b"];
    let rows = thread::scope(|scope| {
        let upload = scope.spawn(|| read(database.clone(), queries));
        while waiting(&mut server) < 1 && !upload.is_finished() {}
        let reload = "TRUNCATE b; INSERT INTO b VALUES (2)";
        let reload = scope.spawn(|| super::Link::open(&database).unwrap().execute(reload).unwrap());
        while waiting(&mut server) < 2 && !reload.is_finished() {}
        server.execute("SELECT pg_advisory_unlock(1)").unwrap();
        upload.join().unwrap()
    });
    assert_eq!(rows, Ok(vec![1, 1]));
}

#[test]
fn a_reload_of_a_foreign_table_that_is_under_way_is_awaited() {
    let mut server = with_foreign_tables();
    server.execute("BEGIN; TRUNCATE b; INSERT INTO b VALUES (2), (3)").unwrap();
    let database = at(server.address());
    let upload = thread::spawn(|| read(database, ["TABLE far_a", "TABLE far_b"]));
    while waiting(&mut server) < 1 && !upload.is_finished() {}
    server.execute("COMMIT").unwrap();
    assert_eq!(upload.join().unwrap(), Ok(vec![1, 2]));
}

#[test]
fn a_foreign_table_that_cannot_be_locked_is_refused() {
    let mut server = with_foreign_tables();
    let others =
        "CREATE FUNCTION f() RETURNS SETOF INT LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE far_b; END';
        CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
        CREATE FOREIGN TABLE file (n INT) SERVER files OPTIONS (filename '/dev/null')";
    server.execute(others).unwrap();
    for (query, why) in [("SELECT * FROM f() n", "only a function"), ("TABLE file", "only postgres_fdw")] {
        let problem = read(at(server.address()), ["TABLE far_a", query]).unwrap_err();
        assert!(problem.message.contains(why) && !problem.is_transient, "{problem}");
    }
}

/// See journal/bugs/L5640.
#[test]
fn no_policy_hides_rows_unasked() {
    let mut server = Postgres::start().unwrap();
    let policy = "INSERT INTO b VALUES (1), (2); ALTER TABLE b ENABLE ROW LEVEL SECURITY;
        CREATE POLICY first ON b USING (n = 1);
        CREATE ROLE tenant LOGIN; GRANT USAGE ON SCHEMA public TO tenant; GRANT SELECT ON a, b TO tenant";
    server.load(&format!("{TABLES} {policy}")).unwrap();
    let (database, queries) = (at(&format!("{} user=tenant", server.address())), ["TABLE a", "TABLE b"]);
    let problem = read(database.clone(), queries).unwrap_err();
    assert!(problem.message.contains("--enable-row-security") && !problem.is_transient, "{problem}");
    let dialect = Dialect { allows_row_security: true, ..Dialect::default() };
    assert_eq!(read_as(dialect, database, queries), Ok(vec![0, 1]));
}

/// See journal/bugs/L5566.
#[test]
fn no_policy_at_a_foreign_server_hides_rows_unasked() {
    let mut server = with_foreign_tables();
    let policy = "INSERT INTO b VALUES (2); ALTER TABLE b ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON b USING (n = 1);
        CREATE ROLE remote LOGIN; GRANT USAGE ON SCHEMA public TO remote; GRANT SELECT ON a, b TO remote;
        ALTER USER MAPPING FOR CURRENT_USER SERVER far OPTIONS (SET user 'remote')";
    let (database, queries) = (at(server.address()), ["TABLE far_a", "TABLE far_b"]);
    for change in [policy, "ALTER SERVER far OPTIONS (DROP options)"] {
        server.execute(change).unwrap();
        let problem = read(database.clone(), queries).unwrap_err();
        assert!(problem.message.contains("row-level security") && !problem.is_transient, "{problem}");
    }
    let dialect = Dialect { allows_row_security: true, ..Dialect::default() };
    assert_eq!(read_as(dialect, database, queries), Ok(vec![1, 1]));
}

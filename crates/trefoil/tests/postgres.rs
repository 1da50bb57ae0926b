//! Real PostgreSQL clients, through `trefoil proxy`. `scripts/test` installs them.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use crate::support::{Ended, Network};

const PASSWORD: &str = "open sesame";

pub struct Proxy {
    process: Child,
    port: String,
}

impl Proxy {
    pub fn start(network: &Network) -> Proxy {
        let mut command = network.client("proxy", "researcher");
        command.args(["--port", "0"]).env("TREFOIL_PROXY_PASSWORD", PASSWORD).stderr(Stdio::piped());
        // As outside cargo.
        command.env_remove("RUST_MIN_STACK");
        let mut process = command.spawn().unwrap();
        let greeting = BufReader::new(process.stderr.take().unwrap()).lines().next().unwrap().unwrap();
        Proxy { process, port: greeting.rsplit(':').next().unwrap().to_owned() }
    }

    fn client(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        let settings =
            [("PGHOST", "127.0.0.1"), ("PGPORT", &self.port), ("PGUSER", "ada"), ("PGPASSWORD", PASSWORD)];
        command.envs(settings).current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients"));
        command
    }

    fn java(&self, file: &str) -> Ended {
        Ended::of(self.client("java").args(["-cp", "/usr/share/java/postgresql.jar", file]))
    }

    pub fn connect(&self) -> ::postgres::Client {
        let address = format!("host=127.0.0.1 port={} user=ada password='{PASSWORD}'", self.port);
        ::postgres::Client::connect(&address, ::postgres::NoTls).unwrap()
    }

    pub fn psql(&self, command: &str) -> Ended {
        Ended::of(self.client("psql").args(["-XAt", "-c", command]))
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn psql_python_r_and_jdbc() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);

    assert_eq!(proxy.psql("\\dt").succeeds(), "public|visits|table|trefoil\n");
    let columns = proxy.psql("\\d visits").succeeds();
    assert!(columns.contains("day|date||not null|") && columns.contains("cost|numeric(6,2)|||"), "{columns}");
    for command in ["\\df", "\\df+", "\\dfn", "\\dft", "\\da", "\\dx", "\\dX", "\\dRp"] {
        assert_eq!(proxy.psql(command).succeeds(), "");
    }
    assert_eq!(proxy.psql("SELECT SUM(cost) FROM visits").succeeds(), "109.75\n");
    assert!(proxy.psql("EXPLAIN SELECT SUM(cost) FROM visits").succeeds().contains("Each party sends"));
    assert!(proxy.psql("SELECT wards FROM visits").stderr.contains("LINE 1: SELECT wards"));
    assert!(proxy.psql("\\l").succeeds().starts_with("trefoil|"));
    assert!(proxy.psql("\\d+ visits").succeeds().contains("day|date|"));
    assert!(proxy.psql("\\dt+").succeeds().starts_with("public|visits|table|"));
    let copied = proxy.psql("\\copy (SELECT ward FROM visits ORDER BY day) TO STDOUT CSV HEADER");
    assert_eq!(copied.succeeds(), "ward\na\n\"b,c\"\nicu\n\n");
    proxy.psql("SET small_cell = 'suppress'").fails(1, &["unrecognized", "small_cells"]);
    let stranger = Ended::of(proxy.client("psql").env("PGPASSWORD", "guess").args(["-Xc", "\\dt"]));
    assert!(stranger.code == Some(2) && stranger.stdout.is_empty(), "{stranger:?}");

    Ended::of(proxy.client("python3").arg("analysis.py")).succeeds();
    Ended::of(proxy.client("Rscript").arg("analysis.R")).succeeds();
    proxy.java("Analysis.java").succeeds();

    network.kill(|node| node["role"] == "worker" && node["party"] == 1);
    Ended::of(proxy.client("python3").arg("cancel.py")).succeeds();
    let impatient = ["-Xqc", "SET statement_timeout = 200; SELECT SUM(cost) FROM visits"];
    Ended::of(proxy.client("psql").args(impatient)).fails(1, &["statement timeout"]);
}

#[test]
fn adbc_asyncpg_ibis_odbc_and_polars() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    Ended::of(proxy.client("python3").arg("frames.py")).succeeds();
}

#[test]
fn a_lasting_view_serves_the_command_line_and_every_driver() {
    let network = Network::loaded(&[]);
    let run = |verb, sql: &str| Ended::of(network.client(verb, "researcher").arg(sql));
    run("query", "CREATE VIEW public.paid AS SELECT * FROM visits WHERE cost > 1").succeeds();
    let count = "SET small_cells = 'mark'; SELECT COUNT(*) AS n FROM paid; -- of all hospitals";
    assert_eq!(run("query --format csv", count).succeeds(), "n\n2\n");
    assert_eq!(
        run("fetch --format csv", run("query --detach", count).succeeds().trim()).succeeds(),
        "n\n2\n"
    );
    assert!(run("explain", count).succeeds().contains("Each party sends"));
    run("query", "SET join_rows = 9; SELECT wards FROM paid").fails(2, &["wards", "here"]);
    run("query", "WITH paid AS (SELECT 1) SELECT COUNT(*) FROM public.paid").fails(2, &["no table paid"]);

    let proxy = Proxy::start(&network);
    assert!(proxy.psql("\\d+ paid").succeeds().contains("cost|numeric|"));
    Ended::of(proxy.client("python3").arg("views.py")).succeeds();
    run("query", "DROP VIEW paid").succeeds();
    run("query", count).fails(2, &["no table paid"]);
}

#[test]
fn saved_tables_serve_psql_pandas_and_dbplyr() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    let script = "CREATE TABLE paid AS SELECT * FROM visits WHERE cost > 1; SELECT COUNT(*) FROM paid";
    assert!(proxy.psql(script).succeeds().ends_with("2\n"));
    assert!(proxy.psql("\\dt").succeeds().contains("public|paid|table|"));
    Ended::of(proxy.client("python3").arg("tables.py")).succeeds();
    Ended::of(proxy.client("Rscript").arg("tables.R")).succeeds();
}

#[test]
fn a_study_on_an_extract_runs_from_r_python_and_psql() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    Ended::of(proxy.client("Rscript").arg("extract.R")).succeeds();
    assert!(!proxy.psql("\\dt").succeeds().contains("spenders"));
    Ended::of(proxy.client("python3").arg("extract.py")).succeeds();
    proxy.psql("FIT linear 'cost ~ 1'").fails(1, &["just before the query"]);
    proxy.psql("FIT probit 'cost ~ 1'; SELECT * FROM visits").fails(1, &["not understood"]);
    let counted = proxy.psql("SET extract = 'spenders'; SELECT COUNT(*) FROM visits");
    assert!(counted.stderr.contains("This answer is of snapshot 2."), "{counted:?}");
    assert_eq!(counted.succeeds(), "2\n");
    let copy = "\\copy (SELECT ward FROM visits ORDER BY day) TO STDOUT CSV";
    let mut under_extract = proxy.client("psql");
    under_extract.env("PGOPTIONS", "-c extract=spenders").args(["-XAt", "-c", copy]);
    assert_eq!(Ended::of(&mut under_extract).succeeds(), "a\nicu\n");
}

#[test]
fn the_rows_that_r_drops_before_its_new_ones_are_refused_outlast_the_proxy() {
    let network = Network::loaded(&[]);
    let script = "db <- DBI::dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv('PGHOST'), port = Sys.getenv('PGPORT')); \
        for (rows in c(3, 30000)) try(DBI::dbWriteTable(db, 'doses', data.frame(n = 1:rows), overwrite = TRUE))";
    Ended::of(Proxy::start(&network).client("Rscript").args(["-e", script])).succeeds();
    let proxy = Proxy::start(&network);
    proxy.psql("CREATE TABLE other (n INT); DROP TABLE other").succeeds();
    proxy.psql("REVERT TABLE doses").succeeds();
    assert_eq!(proxy.psql("SELECT COUNT(*) FROM doses").succeeds(), "3\n");
}

/// See journal/bugs/L3107.
#[test]
fn r_s_overwrite_with_a_bad_row_ends_as_in_postgresql() {
    let (network, judge) = (Network::loaded(&[]), trefoil_judge::Postgres::start().unwrap());
    let proxy = Proxy::start(&network);
    let mut postgresql = proxy.client("Rscript");
    for (name, value) in judge.address().split(' ').filter_map(|it| it.split_once('=')) {
        postgresql.env(format!("PG{}", name.replace("dbname", "database").to_uppercase()), value);
    }
    for client in [postgresql.env("PGPORT", "5432"), &mut proxy.client("Rscript")] {
        assert_eq!(Ended::of(client.arg("overwrite.R")).succeeds(), "3\n0\n");
    }
}

#[test]
fn a_table_that_r_has_dropped_for_rows_that_were_refused_can_be_brought_back() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    proxy.psql("CREATE TABLE doses AS SELECT person FROM visits").succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    let overwrite = |rows: usize| {
        let script = format!(
            "db <- DBI::dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv('PGHOST'), port = Sys.getenv('PGPORT')); \
             DBI::dbWriteTable(db, 'doses', data.frame(n = 1:{rows}), overwrite = TRUE)"
        );
        Ended::of(proxy.client("Rscript").args(["-e", &script]))
    };
    for rows in [30_000, 200_000] {
        overwrite(rows).fails(1, &["REVERT TABLE"]);
    }
    proxy.psql("REVERT TABLE doses").succeeds();
    assert_eq!(proxy.psql("SELECT COUNT(person) FROM doses").succeeds(), "4\n");
    overwrite(3).succeeds();
    proxy.psql("REVERT TABLE doses").fails(1, &["taken back"]);
}

/// Under the default policy. Half of ward a's 40 patients cost much, and 3 of the 40 in ward b,c. The ICU has 5.
fn small_cells() -> Network {
    let network = Network::guarded();
    let visit = |person: usize| {
        let (ward, is_dear) = (["a", "b,c", "icu"][person / 40], (20..43).contains(&person));
        format!("{person},1,2021-03-01,\"{ward}\",{}\n", if is_dear { 99 } else { 1 })
    };
    network.upload(1, "first", &(0..85).map(visit).collect::<String>()).succeeds();
    network
}

#[test]
fn the_advice_of_a_withheld_answer_shows_every_client_what_is_suppressed() {
    const SOME: &str = "any that rest on fewer than 11 patients";
    const ALL: &str = "all, if there are any: each rests on fewer than 11 patients";
    let network = small_cells();
    let proxy = Proxy::start(&network);
    Ended::of(proxy.client("python3").arg("suppression.py")).succeeds();
    Ended::of(proxy.client("Rscript").arg("suppression.R")).succeeds();
    assert_eq!(proxy.java("Suppression.java").succeeds(), format!("dear|{SOME}\nnull|{ALL}\n"));

    let sql = "SET small_cells = 'mark';
               SELECT ward, COUNT(*) FILTER (WHERE cost > 50) AS dear FROM visits GROUP BY 1 ORDER BY 1 DESC";
    let csv = |verb, what: &str| Ended::of(network.client(verb, "researcher").args(["--format=csv", what]));
    let marked = format!("ward,dear,masked_cells,rows_left_out\n\"b,c\",,dear,{SOME}\na,20,,{SOME}\n");
    assert_eq!(csv("query", sql).succeeds(), marked);
    let ticket = Ended::of(network.client("query --detach", "researcher").arg(sql)).succeeds();
    assert_eq!(csv("fetch", ticket.trim()).succeeds(), marked);
}

#[test]
fn a_lasting_view_and_a_kept_snapshot_serve_the_proxy_and_the_shell() {
    let network = Network::loaded(&[]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,7\n").succeeds();
    let first = Proxy::start(&network);
    first.psql("CREATE VIEW paid AS SELECT * FROM visits WHERE cost > 50").succeeds();
    first.psql("CREATE VIEW payers AS SELECT DISTINCT person FROM paid").succeeds();
    first.psql("CREATE OR REPLACE VIEW paid AS SELECT * FROM visits WHERE cost > 1").succeeds();
    first.psql("DROP VIEW paid").fails(1, &["depends"]);
    first.psql("CREATE VIEW visits AS SELECT 1").fails(1, &["already exists"]);
    drop(first);

    let proxy = Proxy::start(&network);
    assert_eq!(proxy.psql("\\dv").succeeds(), "public|paid|view|trefoil\npublic|payers|view|trefoil\n");
    assert_eq!(proxy.psql("\\d payers").succeeds(), "person|bigint|||\n");
    assert_eq!(proxy.psql("SET snapshot = 2; SELECT COUNT(*) FROM payers").succeeds(), "1\n");
    proxy.psql("SET snapshot = yesterday").fails(1, &["SET snapshot = N"]);

    let shell = |script: &str| {
        let script = std::fs::File::open(network.write("script.sql", script)).unwrap();
        Ended::of(network.client("shell", "researcher").stdin(script))
    };
    let script = "\\format csv\nSELECT COUNT(*) AS \"a;\"\n  FROM payers; SET snapshot = 2;\nSELECT COUNT(*) AS b FROM payers";
    assert_eq!(shell(script).succeeds(), "a;\n2\nb\n1\n");
    assert_eq!(shell("\\format csv\r\nSELECT LENGTH('a\x08\r\n') AS n;\r\n").succeeds(), "n\n4\n");
    assert!(shell("\\d visits").succeeds().contains("one of 'a', 'b,c', 'icu'"));
    shell("SELECT wards FROM paid;\nSELECT 1;").fails(2, &["wards", "here"]);
}

#[test]
fn parameters_and_types_are_as_in_postgresql_across_a_change_of_the_schema() {
    const TABLE: &str =
        "CREATE TABLE t (id BIGINT NOT NULL, systolic INT, diastolic INT, town VARCHAR(9), day DATE);";
    const ROWS: &str = "id,systolic,diastolic,town,day\n1,100,80,Málaga,2020-01-31\n2,12,7,Mons,2021-02-03\n";
    let network = Network::with_schema(TABLE, &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("t", ROWS)]).succeeds();
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    let (proxy, mut judge) = (Proxy::start(&network), trefoil_judge::Postgres::start().unwrap());
    judge.load(TABLE).unwrap();
    judge.copy("t", &network.write("t.csv", ROWS)).unwrap();
    let later = "CREATE TABLE t (id BIGINT NOT NULL, diastolic DECIMAL(12, 2), systolic INT, town VARCHAR(9), day DATE);
                 CREATE TABLE deaths (id BIGINT);";
    let mut alter = network.dev("alter");
    alter.arg("--schema").arg(network.write("later.sql", later));

    proxy.java("Prepared.java").succeeds();
    let mut python = proxy.client("python3");
    Ended::of(python.args(["prepared.py", judge.address()]).arg(alter.get_program()).args(alter.get_args()))
        .succeeds();
}

#[test]
fn a_setting_that_could_change_an_answer_is_honoured_or_refused() {
    let network = Network::loaded(&[]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,7\n").succeeds();
    let (proxy, count) = (Proxy::start(&network), "SELECT COUNT(*) FROM visits");
    let with =
        |name, value, sql: &str| Ended::of(proxy.client("psql").env(name, value).args(["-XAtq", "-c", sql]));

    assert_eq!(with("PGOPTIONS", "-c snapshot=2", count).succeeds(), "4\n");
    assert_eq!(with("PGOPTIONS", "--snapshot=2", &format!("RESET ALL; {count}")).succeeds(), "4\n");
    assert_eq!(with("PGOPTIONS", "-c statement_timeout=0", count).succeeds(), "5\n");
    with("PGOPTIONS", "-c snapshots=2", count).fails(2, &["unrecognized"]);
    with("PGOPTIONS", "-c default_transaction_isolation=serializable", count).fails(2, &["read committed"]);
    with("PGCLIENTENCODING", "LATIN1", count).fails(2, &["can only be UTF8"]);
    for (sql, reason) in [
        ("SET NAMES 'LATIN1'", "can only be UTF8"),
        ("SET DateStyle TO German", "can only be ISO"),
        ("SET standard_conforming_strings = off", "can only be on"),
        ("SET transform_null_equals = on", "can only be off"),
        ("SET LOCAL snapshot = 2", "SET LOCAL"),
        ("SET small_cell = 'suppress'", "unrecognized"),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ", "its own snapshot"),
        ("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE", "its own snapshot"),
    ] {
        proxy.psql(sql).fails(1, &[reason]);
    }
    let latin1 = std::os::unix::ffi::OsStrExt::from_bytes(b"SELECT COUNT(*) FROM visits WHERE ward = '\xe1'");
    Ended::of(proxy.client("psql").arg("-Xc").arg::<&std::ffi::OsStr>(latin1)).fails(1, &["not UTF-8"]);
    assert_eq!(proxy.psql("SELECT COUNT(*) FROM pg_constraint").succeeds(), "0\n");
}

#[test]
fn no_statement_ends_the_proxy() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    let laptop = format!("--as={}", 48_u64 << 30);
    Ended::of(Command::new("prlimit").args([&laptop, "--pid", &proxy.process.id().to_string()])).succeeds();
    Ended::of(proxy.client("python3").arg("hostile.py")).succeeds();
}

fn as_in_postgresql(check: &str, has_grown: bool) {
    beside_postgresql("sessions.py", check, has_grown);
}

/// Runs one check of a `script`. The proxy's table has a fourth row after snapshot 1, if it `has_grown`.
fn beside_postgresql(script: &str, check: &str, has_grown: bool) {
    const TABLE: &str = "CREATE TABLE t (id BIGINT NOT NULL, date DATE);";
    const ROWS: &str = "id,date\n1,2021-01-31\n2,2020-02-03\n3,2020-12-03\n";
    let network = Network::with_schema(TABLE, &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("t", ROWS)]).succeeds();
    if has_grown {
        Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
        network.upload_files(1, "second", &[("t", "id,date\n4,\n")]).succeeds();
    }
    let (proxy, mut judge) = (Proxy::start(&network), trefoil_judge::Postgres::start().unwrap());
    judge.load(TABLE).unwrap();
    judge.copy("t", &network.write("t.csv", ROWS)).unwrap();
    Ended::of(proxy.client("python3").args([script, judge.address(), check])).succeeds();
}

#[test]
fn a_parameter_does_not_take_the_name_of_its_type() {
    as_in_postgresql("names", false);
}

#[test]
fn a_parameter_may_have_an_exponent_or_follow_fetch() {
    as_in_postgresql("places", false);
}

#[test]
fn a_parameter_that_cannot_be_null_is_described() {
    as_in_postgresql("descriptions", false);
}

#[test]
fn a_constant_keeps_its_type_in_a_query_of_the_catalog() {
    as_in_postgresql("catalog", false);
}

#[test]
fn random_transactions_of_three_connections_leave_only_what_was_committed() {
    beside_postgresql("transactions.py", "interleaved", false);
}

/// `STUDY_SEEDS=50` runs the long form.
#[test]
fn tables_leases_and_tickets_outlast_random_kills_uploads_and_withdrawals() {
    for seed in 0..std::env::var("STUDY_SEEDS").map_or(1, |seeds| seeds.parse().unwrap()) {
        let network = Network::with_schema("CREATE TABLE t (id BIGINT NOT NULL);", &["--hospitals", "1"]);
        let (judge, mut python) = (trefoil_judge::Postgres::start().unwrap(), Command::new("python3"));
        python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients/long_study.py"));
        python.args([judge.address(), env!("CARGO_BIN_EXE_trefoil")]).arg(network.path());
        println!("seed {seed}");
        println!("{}", Ended::of(python.arg(u32::to_string(&seed))).succeeds().lines().last().unwrap());
    }
}

#[test]
fn no_commit_leaves_a_view_without_its_table() {
    beside_postgresql("transactions.py", "dependents", false);
}

#[test]
fn types_local_settings_held_cursors_and_names_are_as_in_postgresql() {
    beside_postgresql("transactions.py", "statements", false);
}

#[test]
fn a_saved_table_s_times_keep_their_zone() {
    beside_postgresql("transactions.py", "zoned_tables", false);
}

#[test]
fn a_list_in_parentheses_takes_its_columns_types() {
    beside_postgresql("transactions.py", "enclosed_lists", false);
}

#[test]
fn a_name_in_public_removes_nothing_temporary() {
    beside_postgresql("transactions.py", "public_names", false);
}

/// See journal/bugs/U15.
#[test]
fn the_catalog_lists_a_temporary_table_in_a_schema_of_its_own() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    let mut client = proxy.connect();
    client.batch_execute("CREATE TEMP TABLE scratch (n INT)").unwrap();
    let listing =
        "SELECT 1 FROM information_schema.tables WHERE table_schema = 'public' AND table_name = 'scratch'";
    assert!(client.query(listing, &[]).unwrap().is_empty(), "it is listed in public");
    for found in [
        "SELECT 1 FROM information_schema.columns WHERE table_schema = ANY (current_schemas(true)) AND table_name = 'scratch'",
        "SELECT 1 FROM pg_class WHERE oid = 'pg_temp.scratch'::regclass AND relnamespace = pg_my_temp_schema()",
        "SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relpersistence = 't' AND pg_table_is_visible(c.oid)",
    ] {
        assert_eq!(client.query(found, &[]).unwrap().len(), 1, "{found}");
    }
    client.batch_execute("INSERT INTO scratch VALUES (7); CREATE TABLE lasting (n INT)").unwrap();
    let alone = client.query_one("SELECT n FROM scratch", &[]).unwrap();
    for schema in ["pg_temp", "\"pg_temp_1\""] {
        let read = client.query_one(&format!("SELECT n FROM {schema}.scratch WHERE n = 7"), &[]).unwrap();
        assert_eq!(read.columns()[0].type_(), alone.columns()[0].type_());
        assert!(client.query(&format!("SELECT n FROM {schema}.lasting"), &[]).is_err());
    }
}

/// See journal/bugs/B6722.
#[test]
#[should_panic(expected = "only a query may name the schema")]
fn known_issue_a_temporary_table_is_not_dropped_under_its_schema() {
    let network = Network::loaded(&[]);
    Proxy::start(&network).psql("CREATE TEMP TABLE scratch (n INT); DROP TABLE pg_temp.scratch").succeeds();
}

#[test]
fn a_table_that_r_has_dropped_for_columns_that_were_refused_can_be_brought_back() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    proxy.psql("CREATE TABLE doses AS SELECT person FROM visits").succeeds();
    let rows = || proxy.psql("SELECT * FROM doses ORDER BY 1").succeeds();
    let before = rows();
    let in_r = |script: &str| {
        let start = "db <- DBI::dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv('PGHOST'), port = Sys.getenv('PGPORT')); \
            overwrite <- function() DBI::dbWriteTable(db, 'doses', data.frame(given = as.POSIXct('2027-01-04')), overwrite = TRUE)";
        Ended::of(proxy.client("Rscript").args(["-e", &format!("{start}; {script}")]))
    };
    in_r("try(overwrite()); DBI::dbExecute(db, 'REVERT TABLE doses')").succeeds();
    assert_eq!(rows(), before);
    in_r("stopifnot(overwrite())").fails(1, &["REVERT TABLE"]);
    proxy.psql("REVERT TABLE other").fails(1, &["does not exist"]);
    proxy.psql("REVERT TABLE doses").succeeds();
    assert_eq!(rows(), before);
    proxy.psql("DROP TABLE doses; CREATE TABLE other (n INT)").succeeds();
    proxy.psql("REVERT TABLE doses").succeeds();
    assert_eq!(rows(), before);
}

#[test]
fn a_table_that_was_dropped_for_refused_columns_outlasts_its_proxy() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    proxy.psql("CREATE TABLE doses AS SELECT 1 AS n").succeeds();
    proxy.psql("DROP TABLE doses").succeeds();
    proxy.psql("CREATE TABLE doses (given TIMESTAMPTZ)").fails(1, &["not supported"]);
    drop(proxy);
    assert!(
        Proxy::start(&network).psql("REVERT TABLE doses; SELECT n FROM doses").succeeds().ends_with("\n1\n")
    );
}

#[test]
fn revert_brings_back_the_table_that_any_session_has_dropped_last() {
    beside_postgresql("transactions.py", "last_dropped", false);
}

#[test]
fn a_saved_time_with_a_zone_is_read_only_in_that_zone() {
    beside_postgresql("zoned_tables.py", "other_zones", false);
}

#[test]
fn a_saved_time_without_a_zone_is_read_in_every_zone() {
    beside_postgresql("zoned_tables.py", "plain_times", false);
}

#[test]
fn a_saved_column_keeps_its_zone_or_its_lack_of_one() {
    beside_postgresql("zoned_tables.py", "changes", false);
}

#[test]
fn a_syntax_error_stops_all_of_its_text() {
    beside_postgresql("transactions.py", "slips", false);
}

#[test]
fn another_dialect_s_clause_stops_all_of_its_text() {
    assert_nothing_runs_before("SELECT n FROM t u CLUSTER BY n");
}

/// See journal/bugs/W3343.
#[test]
fn another_dialect_s_type_stops_all_of_its_text() {
    assert_nothing_runs_before("SELECT CAST(n AS INT UNSIGNED) FROM t");
}

fn assert_nothing_runs_before(wrong: &str) {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    proxy.psql("CREATE TABLE t AS SELECT 1 AS n").succeeds();
    assert_eq!(proxy.psql(&format!("TRUNCATE t; COMMIT; {wrong}")).code, Some(1));
    assert_eq!(proxy.psql("SELECT n FROM t").succeeds(), "1\n", "a part has run");
}

#[test]
fn a_view_outlasts_an_insert_with_more_decimal_places() {
    beside_postgresql("transactions.py", "scales", false);
}

#[test]
fn execute_drops_no_offset() {
    beside_postgresql("transactions.py", "instants", false);
}

#[test]
fn a_deletion_takes_no_row_that_is_inserted_beside_it() {
    beside_postgresql("transactions.py", "racing", false);
}

#[test]
fn a_long_copy_that_lacks_a_parenthesis_is_refused() {
    beside_postgresql("transactions.py", "unclosed", false);
}

#[test]
fn a_transaction_keeps_no_copy_of_its_table_for_each_insert() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    let insert = format!("INSERT INTO codes VALUES (1 /* {} */ + 1);\n", "x".repeat(1500));
    let script = network
        .write("inserts.sql", &format!("BEGIN; CREATE TABLE codes (n INT); {} COMMIT;", insert.repeat(500)));
    Ended::of(proxy.client("psql").args(["-Xq", "-v", "ON_ERROR_STOP=1", "-f"]).arg(script)).succeeds();
    let status = std::fs::read_to_string(format!("/proc/{}/status", proxy.process.id())).unwrap();
    let peak_kb: u64 =
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
    // Three copies for each would take 570 MB.
    assert!(peak_kb < 400_000, "{peak_kb} kB");
}

#[test]
fn current_date_hides_no_column_named_date() {
    beside_postgresql("transactions.py", "dates", false);
}

#[test]
fn an_insert_types_its_parameters_and_a_setting_shares_its_text_in_every_driver() {
    beside_postgresql("transactions.py", "drivers", true);
}

#[test]
fn copy_from_adds_all_its_rows_or_none() {
    beside_postgresql("transactions.py", "copies", false);
}

#[test]
fn a_rollback_undoes_settings_and_views() {
    as_in_postgresql("rollbacks", true);
}

#[test]
fn a_parameter_with_no_type_has_one_type_in_all_its_places() {
    as_in_postgresql("untyped", false);
}

#[test]
fn a_parameter_with_no_type_is_not_guessed_from_its_bytes() {
    as_in_postgresql("binary", false);
}

#[test]
fn numbers_and_dates_are_read_as_drivers_write_them() {
    as_in_postgresql("spellings", false);
}

#[test]
fn a_query_of_the_catalog_gives_postgresqls_values_or_an_error() {
    as_in_postgresql("catalog_values", false);
}

#[test]
fn a_parameter_with_no_type_is_not_compared_as_a_text_with_another() {
    as_in_postgresql("untyped_operands", false);
}

#[test]
fn the_date_of_a_parameter_does_not_ignore_its_zone() {
    as_in_postgresql("zoned_date", false);
}

#[test]
fn a_parameter_with_no_type_may_be_repeated_in_everyday_ways() {
    as_in_postgresql("repeated", false);
}

#[test]
fn a_value_keeps_its_type_throughout_a_query_of_the_catalog() {
    as_in_postgresql("catalog_types", false);
}

#[test]
fn a_parameter_with_no_type_takes_that_of_its_first_place() {
    as_in_postgresql("first_place", false);
}

#[test]
fn a_parameter_whose_first_place_is_unclear_gets_no_other_type() {
    as_in_postgresql("unclear_places", false);
}

#[test]
fn a_quoted_time_in_a_list_of_columns_is_compared_with_each_or_refused() {
    as_in_postgresql("time_in_columns", false);
}

#[test]
fn an_hour_that_the_clocks_skip_changes_no_answer() {
    as_in_postgresql("skipped_hours", false);
}

#[test]
fn a_zone_refuses_only_what_its_skipped_times_can_reach() {
    as_in_postgresql("reach", false);
}

#[test]
fn a_frame_of_hours_does_not_ignore_the_zone() {
    as_in_postgresql("zoned_frame", false);
}

#[test]
fn a_repeated_parameter_does_not_lose_the_sessions_zone() {
    as_in_postgresql("zoned_parameter", false);
}

#[test]
fn a_parameter_that_postgresql_cannot_type_is_refused() {
    as_in_postgresql("inconsistent", false);
}

#[test]
fn an_ill_typed_query_of_the_catalog_is_refused() {
    as_in_postgresql("ill_typed", false);
}

#[test]
fn a_query_of_an_empty_catalog_is_checked() {
    as_in_postgresql("empty_catalogs", false);
}

#[test]
fn a_hidden_total_of_an_empty_catalog_does_not_lose_its_row() {
    as_in_postgresql("hidden_totals", false);
}

#[test]
fn an_oid_is_not_the_number_of_a_row() {
    as_in_postgresql("outer_oid", false);
}

#[test]
fn a_name_in_a_query_of_the_catalog_has_postgresqls_scope() {
    as_in_postgresql("catalog_scopes", false);
}

#[test]
fn a_name_in_a_subquery_of_the_catalog_has_postgresqls_scope() {
    as_in_postgresql("deep_scopes", false);
}

#[test]
fn a_total_of_an_empty_catalog_is_not_hidden_by_a_window_or_a_subquery() {
    as_in_postgresql("totals_of_windows", false);
}

#[test]
fn the_catalog_has_postgresqls_collations_and_array_types() {
    as_in_postgresql("fixed_numbers", false);
}

#[test]
fn a_column_that_the_catalog_lacks_is_not_taken_from_a_subquery_beside_it() {
    as_in_postgresql("absent_columns", false);
}

#[test]
fn the_shell_does_not_list_a_char_as_a_varchar() {
    let network = Network::with_schema("CREATE TABLE t (a CHAR(3), b VARCHAR(4));", &["--hospitals", "1"]);
    let script = std::fs::File::open(network.write("script.sql", "\\d t")).unwrap();
    let columns = Ended::of(network.client("shell", "researcher").stdin(script)).succeeds();
    assert!(columns.contains(" CHAR(3)") && columns.contains(" VARCHAR(4)"), "{columns}");
}

#[test]
fn an_oid_a_letter_and_a_name_are_compared_as_in_postgresql() {
    as_in_postgresql("catalog_comparisons", false);
}

#[test]
fn a_total_of_an_empty_catalog_has_its_row() {
    as_in_postgresql("empty_totals", false);
}

#[test]
fn a_float_is_written_as_postgresql_writes_it() {
    as_in_postgresql("floats", false);
}

#[test]
fn an_answer_that_depends_on_the_time_zone_is_postgresqls_or_an_error() {
    as_in_postgresql("zones", false);
}

#[test]
fn a_query_of_the_catalog_overflows_and_fails_where_postgresql_does() {
    as_in_postgresql("catalog_limits", false);
}

#[test]
fn a_view_does_not_change_with_the_columns_of_another() {
    as_in_postgresql("views", false);
}

#[test]
fn two_long_names_of_one_view_do_not_make_two_views() {
    as_in_postgresql("long_names", false);
}

#[test]
fn statements_that_are_sent_together_fail_together() {
    as_in_postgresql("failures", true);
}

#[test]
fn a_change_of_views_that_waits_holds_up_no_other_connection() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    proxy.psql("CREATE VIEW first AS SELECT 1").succeeds();
    let notes = std::fs::File::open(network.path().join("profiles/researcher.notes")).unwrap();
    notes.lock().unwrap();
    // More than the proxy has threads.
    let create = |name| {
        proxy.client("psql").args(["-Xqc", &format!("CREATE VIEW {name} AS SELECT 2")]).spawn().unwrap()
    };
    let waiting = ["a", "b", "c"].map(create);
    let is_waiter = |line: &&str| line.contains("->") && line.contains(&format!(" {} ", proxy.process.id()));
    crate::support::eventually(|| {
        std::fs::read_to_string("/proc/locks").unwrap().lines().filter(is_waiter).count() == 3
    });
    proxy.psql("SHOW timezone").succeeds();
    drop(notes);
    assert!(waiting.into_iter().all(|mut psql| psql.wait().unwrap().success()));
}

#[test]
fn a_total_of_an_empty_catalog_may_stand_in_a_subquery() {
    as_in_postgresql("outer_totals", false);
}

#[test]
fn the_catalog_tells_names_apart_by_their_case() {
    as_in_postgresql("capitals", false);
}

#[test]
fn the_checks_of_types_and_groups_let_sound_statements_pass() {
    as_in_postgresql("everyday", false);
}

#[test]
fn statements_and_portals_last_as_in_postgresql() {
    beside_postgresql("wire.py", "lifetimes", false);
}

#[test]
fn an_error_comes_at_the_same_message_as_in_postgresql() {
    beside_postgresql("wire.py", "errors", false);
}

#[test]
fn a_client_is_told_of_changed_settings() {
    beside_postgresql("wire.py", "settings", false);
}

#[test]
fn cursors_and_copy_send_postgresqls_messages() {
    beside_postgresql("wire.py", "cursors", false);
}

/// See journal/bugs/L5523.
#[test]
fn the_statements_after_a_copy_of_the_extended_protocol_are_run() {
    beside_postgresql("wire.py", "after_a_copy", false);
}

/// See journal/bugs/W5521.
#[test]
fn the_style_that_reads_intervals_otherwise_is_refused() {
    let network = Network::loaded(&[]);
    let proxy = Proxy::start(&network);
    for setting in [
        "SET intervalstyle = {}",
        "SET LOCAL IntervalStyle TO {}",
        "SELECT set_config('intervalstyle', {}, false)",
    ] {
        proxy.psql(&setting.replace("{}", "'iso_8601'")).succeeds();
        proxy.psql(&setting.replace("{}", "'SQL_standard'")).fails(1, &["can only be"]);
    }
    let mut connecting = proxy.client("psql");
    Ended::of(connecting.env("PGOPTIONS", "-c intervalstyle=sql_standard").args(["-Xc", "SELECT 1"]))
        .fails(2, &["can only be"]);
}

#[test]
fn a_parameter_may_be_binary_or_an_array() {
    beside_postgresql("wire.py", "values", false);
}

#[test]
fn a_parameter_is_described_with_postgresqls_type() {
    beside_postgresql("wire.py", "types", false);
}

#[test]
fn the_catalog_joins_groups_and_ranks_as_postgresql_does() {
    as_in_postgresql("catalog_queries", false);
}

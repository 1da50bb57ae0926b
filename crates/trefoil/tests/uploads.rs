//! What an upload's exit code says is true, against real processes.

mod tokens;

use std::fs::File;
use std::io::Write;
use std::process::Stdio;

use crate::support::{Ended, Network};

const SCHEMA: &str = "CREATE TABLE t (id BIGINT NOT NULL, day DATE, code VARCHAR(3) CHECK (code IN ('b', 'c')), note VARCHAR(9));";
const ROWS: &str = "id,day,code,note\n-1,2020-01-01,c,é x\n2,,,\n3,2021-02-03,b,\"\"\n";

fn count(network: &Network) -> String {
    Ended::of(network.client("query --format csv", "researcher").arg("SELECT COUNT(*) AS n FROM t"))
        .succeeds()
}

fn alter(network: &Network, ddl: &str) -> Ended {
    Ended::of(network.dev("alter").arg("--schema").arg(network.write("new.sql", ddl)))
}

#[test]
fn a_repeat_is_known_by_its_rows_under_any_later_schema() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    network.upload_files(1, "all", &[("t", ROWS)]).succeeds();
    let later = "CREATE TABLE e (id DECIMAL(25, 2)); CREATE TABLE t (z INT, id DECIMAL(25, 2) NOT NULL, day TIMESTAMP,
                 code VARCHAR(3) CHECK (code IN ('a', 'b', 'c')), note VARCHAR(12)); CREATE INDEX ON t (id, day);";
    alter(&network, later).succeeds();

    let wider = |z: &str| ROWS.replace('\n', &format!(",{z}\n")).replacen(&format!(",{z}\n"), ",z\n", 1);
    network.upload_files(1, "all", &[("t", &wider("")), ("e", "id\n")]).succeeds();
    let mut piped = network.client("upload --batch all t=/dev/stdin", "hospital-1");
    let mut piped = piped.stdin(Stdio::piped()).spawn().unwrap();
    piped.stdin.take().unwrap().write_all(ROWS.as_bytes()).unwrap();
    assert!(piped.wait().unwrap().success());

    for other in
        [&wider("1"), &ROWS.replace("-1,", "-1.5,"), &ROWS.replace(",c,", ",a,"), &ROWS.replace('x', "y")]
    {
        network.upload_files(1, "all", &[("t", other)]).fails(2, &["other rows"]);
    }
    network.upload_files(1, "all", &[("t", ROWS), ("e", "id\n1\n")]).fails(2, &["other rows"]);
    assert_eq!(count(&network), "n\n3\n");
}

#[test]
fn a_stale_export_is_not_counted_twice() {
    let ddl = format!("{SCHEMA} CREATE TABLE e (id BIGINT);");
    let network = Network::with_schema(&ddl, &["--hospitals", "2"]);
    let upload = |hospital, batch, tables: &[(&str, &str)]| {
        Ended::of(&mut network.upload_command(hospital, batch, tables))
    };
    let ids =
        |ids: &mut dyn Iterator<Item = u32>| ids.fold("id\n".to_owned(), |file, id| format!("{file}{id}\n"));
    let (many, backwards) = (ids(&mut (0..20)), ids(&mut (0..20).rev()));
    upload(1, "monday", &[("t", ROWS), ("e", &many)]).succeeds();

    let stale = ["\"monday\"", "--allow-duplicates"];
    upload(1, "tuesday", &[("t", ROWS)]).fails(2, &stale);
    upload(1, "tuesday", &[("t", &ROWS.replace('x', "y")), ("e", &backwards)]).fails(2, &stale);
    alter(&network, &ddl.replace("(id BIGINT NOT", "(z INT, id BIGINT NOT").replace("('b',", "('a', 'b',"))
        .succeeds();
    upload(1, "tuesday", &[("t", ROWS)]).fails(2, &stale);
    assert_eq!(count(&network), "n\n3\n");

    // Nights with no rows, and another hospital's equal rows, are not stale.
    for night in ["wednesday", "thursday"] {
        upload(1, night, &[("e", "id\n")]).succeeds();
    }
    upload(2, "tuesday", &[("t", ROWS)]).succeeds();
    let beside_new = [("t", ROWS), ("e", "id\n77\n")];
    upload(1, "friday", &beside_new).fails(2, &stale);
    network.upload_files(1, "friday", &beside_new).succeeds();
    assert_eq!(count(&network), "n\n9\n");

    network.upload_files(2, "again", &[("t", ROWS)]).succeeds();
    upload(2, "again", &[("t", ROWS)]).succeeds();
    assert_eq!(count(&network), "n\n12\n");

    Ended::of(&mut network.client("withdraw --batch monday", "hospital-1")).succeeds();
    upload(1, "corrected", &[("e", &many)]).succeeds();
}

#[test]
fn a_key_is_checked_within_each_new_batch() {
    let ddl = "CREATE TABLE t (id BIGINT NOT NULL); CREATE TABLE e (id BIGINT); COMMENT ON TABLE t IS 'trefoil: key (id)';";
    let network = Network::with_schema(ddl, &["--hospitals", "2"]);
    let twice = [("t", "id\n1\n2\n1\n")];
    network.upload_files(1, "old", &twice).succeeds();
    crate::corrections::upload(&network, 1, "fix", &[("--delete", "t", "id 1")]).succeeds();
    alter(&network, &ddl.replace("NOT NULL", "PRIMARY KEY").replace("trefoil: key (id)", "")).succeeds();
    network.upload_files(1, "new", &twice).fails(2, &["row 3 (line 4): its key (id) is that of row 1"]);
    network.upload_files(1, "old", &twice).succeeds();
    network.upload_files(2, "other", &[("t", "id\n1\n")]).succeeds();
    // Rows with a key cannot be the same on two nights, however few they are.
    Ended::of(&mut network.upload_command(2, "stale", &[("t", "id\n1\n"), ("e", "id\n5\n")]))
        .fails(2, &["stale"]);
    assert_eq!(count(&network), "n\n2\n");
}

#[test]
fn a_file_and_a_database_link_one_patient_by_the_token() {
    let ddl = "CREATE TABLE t (id BIGINT NOT NULL, at TIMESTAMP, code VARCHAR(6)); CREATE INDEX ON t (id);";
    let network = Network::with_schema(ddl, &["--hospitals", "2"]);
    let key = network.path().join("token.key");
    let token = |word| Ended::of(crate::support::trefoil().args(["token", word, "--key"]).arg(&key));
    token("--new-key").succeeds();
    token("--new-key").fails(2, &["exists"]);
    token("NULL").fails(2, &["identifier 1 is a mark for NULL"]);
    tokens::sign_key(&network, &key);

    let mut file =
        network.upload_command(1, "file", &[("t", "id;at;code\n007;24.03.2024 08:30;NA\n007;;E119  \n")]);
    Ended::of(file.arg("--token-key").arg(&key)).fails(2, &["--null 'NA'", "--not-null 'NA'"]);
    Ended::of(file.args(["--null", "NA"])).fails(2, &["--date-format"]);
    Ended::of(file.args(["--date-format", "%d.%m.%Y"])).fails(2, &["--spaces trim"]);
    Ended::of(file.args(["--spaces", "trim"])).succeeds();

    let mut database = trefoil_judge::Postgres::start().unwrap();
    database
        .load("CREATE TABLE v AS SELECT '007' AS id, TIMESTAMPTZ '2024-07-01 16:00Z' AS at, 'é;\"' AS code")
        .unwrap();
    let upload = |verb: &str, query: &str| {
        let mut upload = network.client(verb, "hospital-2");
        upload.args(["--time-zone", "America/New_York", "--postgresql", database.address(), query]);
        Ended::of(upload.arg("--token-key").arg(&key))
    };
    let fails_late = "t=SELECT v.* FROM v, generate_series(1, 50000) n WHERE 1 / (n - 40000) < 2";
    upload("upload --batch db", fails_late).fails(2, &["the query for t", "division by zero"]);
    upload("upload --batch db", "t=DELETE FROM v RETURNING *").fails(2, &["read-only"]);
    assert_eq!(upload("upload --check", "t=TABLE v").succeeds(), "All 1 rows are good.\n");
    upload("upload --batch db", "t=SELECT * FROM v;").succeeds();

    let rows =
        Ended::of(network.client("query --format csv", "researcher").arg("SELECT * FROM t ORDER BY 2"));
    let expected = "id,at,code\nID,2024-03-24 08:30:00,\nID,2024-07-01 12:00:00,\"é;\"\"\"\nID,,E119\n";
    assert_eq!(rows.succeeds(), expected.replace("ID", token("007").succeeds().trim()));
}

#[test]
fn an_output_that_fails_does_not_belie_what_happened() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let upload = || {
        let mut upload = network.client("upload --batch all", "hospital-1");
        upload.arg(format!("t={}", network.write("t.csv", ROWS).display()));
        upload
    };
    Ended::of(upload().arg("--receipt").arg(network.path().join("no/folder.json")))
        .fails(2, &["folder.json"]);
    assert_eq!(count(&network), "n\n0\n");
    let full = || File::create("/dev/full").unwrap();
    assert!(
        upload().args(["--receipt", "/dev/full"]).stdout(full()).stderr(full()).status().unwrap().success()
    );
    assert_eq!(count(&network), "n\n3\n");
}

#[test]
fn null_never_takes_the_place_of_a_default() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    network.upload_files(1, "first", &[("t", ROWS)]).succeeds();
    let with = |column: &str| SCHEMA.replace("(9))", &format!("(9), {column})"));
    alter(&network, &with("z INT DEFAULT 5")).fails(2, &["t.z is new and has a DEFAULT"]);
    alter(&network, &with("z INT DEFAULT NULL")).succeeds();
    network.upload_files(1, "second", &[("t", ROWS)]).succeeds();
    alter(&network, &with("z INT DEFAULT 5")).succeeds();
    network.upload_files(1, "third", &[("t", ROWS)]).fails(2, &["lacks the column z"]);
}

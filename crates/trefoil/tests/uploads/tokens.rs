//! A hospital names its patients in one way, against real processes.

use crate::support::{Ended, Network};

const SCHEMA: &str =
    "CREATE TABLE t (old BIGINT NOT NULL, visit BIGINT PRIMARY KEY); ALTER TABLE t RENAME old TO id;
    CREATE INDEX ON t (id);";

/// Runs a command whose last word is followed by a file of these `rows`, under the key with this digit.
fn send(network: &Network, command: &str, rows: &str, key: Option<&str>) -> Ended {
    let (words, last) = command.rsplit_once(' ').unwrap();
    let mut command = network.client(words, "hospital-1");
    command.arg(format!("{last}{}", network.write("rows.csv", rows).display()));
    if let Some(digit) = key {
        command.arg("--token-key").arg(network.write("token.key", &digit.repeat(64)));
    }
    Ended::of(&mut command)
}

#[test]
fn a_change_under_another_token_key_or_none_is_refused_unless_it_is_meant() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let send = |command: &str, rows: &str, key| send(&network, command, rows, key);
    send("upload --batch first t=", "id,visit\n7,1\n8,2\n9,3\n", Some("a")).succeeds();
    for (command, rows) in [
        ("withdraw --patients=", "id\n7\n"),
        ("upload --batch next t=", "id,visit\n7,4\n"),
        ("upload --batch next --update=t=", "id,visit\n7,1\n"),
        ("upload --batch next --replaces first t=", "id,visit\n7,1\n"),
    ] {
        send(command, rows, None).fails(2, &["\"first\" was sent with --token-key"]);
        send(command, rows, Some("b")).fails(2, &["another --token-key"]);
    }
    send("upload --batch no-patients --delete=t=", "visit\n2\n\n", None).succeeds();
    send("withdraw --patients=", "sep=,\nold\n7\n\n", Some("a")).succeeds();
    let visits = Ended::of(network.client("query --format csv", "researcher").arg("SELECT visit FROM t"));
    assert_eq!(visits.succeeds(), "visit\n3\n");

    send("upload --batch by-hand --allow-other-token-key t=", "id,visit\n5,5\n", None).succeeds();
    send("upload --batch by-hand-2 t=", "id,visit\n6,6\n", None).succeeds();
    send("withdraw --patients=", "id\n5\n", Some("a")).fails(2, &["without --token-key"]);
    send("upload --batch r --replaces by-hand t=", "id,visit\n5,5\n", Some("a")).succeeds();
    Ended::of(&mut network.client("withdraw --batch by-hand-2", "hospital-1")).succeeds();
    send("withdraw --patients=", "id\n5\n", Some("a")).succeeds();
}

#[test]
fn no_change_of_schema_moves_the_hashing_to_another_column_unasked() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let alter =
        |ddl: &str| Ended::of(network.dev("alter").arg("--schema").arg(network.write("new.sql", ddl)));
    send(&network, "upload --batch first t=", "id,visit\n7,1\n", Some("a")).succeeds();
    let more = ["u", "v"]
        .map(|it| format!("CREATE TABLE {it} (visit BIGINT NOT NULL); CREATE INDEX ON {it} (visit);"));
    alter(&format!("{SCHEMA} {}", more.concat())).fails(2, &["t.id would cease to be the patient"]);

    let by_visit = SCHEMA.replace("t (id)", "t (visit)");
    let next = || send(&network, "upload --batch next t=", "id,visit\n7,2\n", Some("a"));
    alter(&by_visit).succeeds();
    next().fails(2, &["another column for the patient"]);
    alter(&format!("{by_visit} COMMENT ON COLUMN t.id IS 'trefoil: patient';")).succeeds();
    next().succeeds();
}

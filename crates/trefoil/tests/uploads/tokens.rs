//! All hospitals name their patients in one way, against real processes.

use std::cell::RefCell;
use std::path::{Path, PathBuf};

use crate::lists::alter;
use crate::support::{Ended, Network, eventually, trefoil};

const SCHEMA: &str =
    "CREATE TABLE t (old BIGINT NOT NULL, visit BIGINT PRIMARY KEY); ALTER TABLE t RENAME old TO id;
    CREATE INDEX ON t (id);";

/// The file of the key with this name, which is made at its first use.
fn key_file(network: &Network, name: &str) -> PathBuf {
    let path = network.path().join(format!("{name}.key"));
    if !path.exists() {
        Ended::of(trefoil().args(["token", "--new-key", "--key"]).arg(&path)).succeeds();
    }
    path
}

/// Has the operators sign the check value of the key in this file.
pub fn sign_key(network: &Network, key: &Path) {
    let value = Ended::of(trefoil().args(["token", "--check-value", "--key"]).arg(key)).succeeds();
    Ended::of(network.dev("alter").args(["--token-check", value.trim()])).succeeds();
}

/// Runs a command of hospital 1 whose last word is followed by a file of these `rows`, under the key with this name.
fn send(network: &Network, command: &str, rows: &str, key: Option<&str>) -> Ended {
    send_from(1, network, command, rows, key.map(|name| ("--token-key", name)))
}

fn send_from(
    hospital: u32,
    network: &Network,
    command: &str,
    rows: &str,
    key: Option<(&str, &str)>,
) -> Ended {
    let (words, last) = command.rsplit_once(' ').unwrap();
    let mut command = network.client(words, &format!("hospital-{hospital}"));
    command.arg(format!("{last}{}", network.write("rows.csv", rows).display()));
    if let Some((option, name)) = key {
        command.arg(option).arg(key_file(network, name));
    }
    Ended::of(&mut command)
}

fn answer(network: &Network, query: &str) -> String {
    Ended::of(network.client("query --format csv", "researcher").arg(query)).succeeds()
}

/// See journal/bugs/W4140.
#[test]
fn all_hospitals_name_patients_under_the_key_that_the_operators_have_signed() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "3"]);
    let upload = |hospital, rows: &str, key| send_from(hospital, &network, "upload --batch b t=", rows, key);
    let (rows, right, wrong) = ("id,visit\n7,1\n", Some(("--token-key", "a")), Some(("--token-key", "b")));
    upload(1, rows, wrong).fails(2, &["no check value", "--token-check"]);
    sign_key(&network, &key_file(&network, "a"));
    upload(1, rows, right).succeeds();
    upload(2, rows, wrong).fails(2, &["not the network's"]);
    upload(2, rows, None).fails(2, &["--token-key", "--tokens-made-with"]);
    for command in ["upload --batch b --allow-other-token-key t=", "upload --check t="] {
        let ended = send_from(2, &network, command, rows, wrong);
        assert!(ended.code == Some(2) && (ended.stdout + &ended.stderr).contains("not the network's"));
    }
    send_from(2, &network, "withdraw --patients=", "id\n7\n", wrong).fails(2, &["not the network's"]);
    send_from(2, &network, "withdraw --patients=", "id\n7\n", None).fails(2, &["--tokens-made-with"]);

    // A later schema keeps the check value, and no profile has been renewed since it was signed.
    let wider = network.write("new.sql", &format!("{SCHEMA} ALTER TABLE t ADD n INT;"));
    Ended::of(network.dev("alter").arg("--schema").arg(wider)).succeeds();
    upload(2, rows, wrong).fails(2, &["not the network's"]);
    upload(2, rows, right).succeeds();
    let token = Ended::of(trefoil().args(["token", "7", "--key"]).arg(key_file(&network, "a"))).succeeds();
    let by_hand = format!("id,visit\n{},1\n", token.trim());
    upload(3, &by_hand, Some(("--tokens-made-with", "b"))).fails(2, &["not the network's"]);
    upload(3, &by_hand, Some(("--tokens-made-with", "a"))).succeeds();
    assert_eq!(answer(&network, "SELECT COUNT(DISTINCT id) p, COUNT(*) n FROM t"), "p,n\n1,3\n");
}

#[test]
fn a_new_key_blocks_no_withdrawal_and_brings_no_patient_back() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let send = |command: &str, rows: &str, key| send(&network, command, rows, Some(key));
    let withdraw =
        |name: &str| Ended::of(network.client("withdraw", "hospital-1").args(["--batch", name])).succeeds();
    let rows = "id,visit\n7,1\n8,2\n";
    sign_key(&network, &key_file(&network, "a"));
    send("upload --batch old t=", rows, "a").succeeds();
    sign_key(&network, &key_file(&network, "b"));
    send("upload --batch next t=", "id,visit\n9,3\n", "a").fails(2, &["not the network's"]);
    send("withdraw --patients=", "id\n7\n", "b").fails(2, &["\"old\" was sent with another"]);
    send("withdraw --name out --wait --patients=", "id\n7\n", "a").succeeds();
    assert_eq!(answer(&network, "SELECT visit FROM t"), "visit\n2\n");

    withdraw("old");
    send("upload --batch new t=", rows, "b").fails(2, &["\"out\" was sent with another"]);
    withdraw("out");
    send("withdraw --patients=", "id\n7\n", "b").succeeds();
    send("upload --batch new t=", rows, "b").succeeds();
    assert_eq!(answer(&network, "SELECT visit FROM t"), "visit\n2\n");
}

/// See journal/bugs/S4260.
#[test]
fn a_refresh_under_a_new_key_passes_no_list_and_no_list_passes_old_rows() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let send = |command: &str, rows: &str, key| send(&network, command, rows, Some(key));
    let run = |line: &str, profile| Ended::of(&mut network.client(line, profile)).succeeds();
    let rows = "id,visit\n7,1\n8,2\n";
    sign_key(&network, &key_file(&network, "a"));
    send("withdraw --name out --patients=", "id\n7\n", "a").succeeds();
    send("upload --batch old t=", rows, "a").succeeds();
    send("withdraw --name out --wait --patients=", "id\n7\n", "a").succeeds();
    run("snapshots keep", "researcher");
    sign_key(&network, &key_file(&network, "b"));
    let refresh = |options: &str, opt_outs: &str, rows| {
        let opt_outs = network.write("opt-outs.csv", opt_outs);
        send(&format!("upload --refresh --opt-outs {} --batch {options} t=", opt_outs.display()), rows, "b")
    };
    refresh("q --allow-other-token-key", "id\n", rows).fails(2, &["\"out\"", "--end-list"]);
    refresh("q --allow-other-token-key --end-list out", "id\n7\n", rows).fails(2, &["\"old\"", "withdraw"]);

    refresh("q --end-list out", "id\n", "id,visit\n8,2\n").succeeds();
    send("upload --batch night t=", "id,visit\n9,3\n", "b").succeeds();
    let withdraw = || send("withdraw --name nine --wait --allow-other-token-key --patients=", "id\n9\n", "b");
    withdraw().fails(2, &["nine is in force", "\"old\" was sent with another", "withdraw"]);
    assert_eq!(answer(&network, "SELECT visit FROM t"), "visit\n2\n");
    withdraw().fails(2, &["nine is in force"]);
    run("withdraw --batch old", "hospital-1");
    assert!(withdraw().succeeds().contains("erased"));
    refresh("next", "id\n7\n", rows).succeeds();
    assert_eq!(answer(&network, "SELECT visit FROM t"), "visit\n2\n");
}

#[test]
fn a_change_under_another_token_key_or_none_is_refused_unless_it_is_meant() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let send = |command: &str, rows: &str, key| send(&network, command, rows, key);
    send("upload --batch by-hand t=", "id,visit\n5,5\n", None).succeeds();
    sign_key(&network, &key_file(&network, "a"));
    let first = "id,visit\n7,1\n8,2\n9,3\n";
    send("upload --batch first t=", first, Some("a")).fails(2, &["\"by-hand\" was sent without --token-key"]);
    let made_with = Some(("--tokens-made-with", "a"));
    send_from(1, &network, "upload --batch by-hand-2 t=", "id,visit\n6,6\n", made_with).succeeds();
    send("upload --batch first --allow-other-token-key t=", first, Some("a")).succeeds();
    send("withdraw --patients=", "id\n5\n", Some("a")).fails(2, &["in force", "without --token-key"]);
    send("withdraw --name bare --wait --patients=", "id\n4\n", None)
        .fails(2, &["in force", "\"first\" was sent with --token-key"]);
    let replace = || {
        send("upload --batch r --allow-other-token-key --replaces by-hand t=", "id,visit\n5,5\n", Some("a"))
    };
    replace().fails(2, &["\"bare\" was sent without --token-key"]);
    Ended::of(&mut network.client("withdraw --batch bare", "hospital-1")).succeeds();
    send("upload --batch r --replaces by-hand t=", "id,visit\n5,5\n", Some("a")).succeeds();
    Ended::of(&mut network.client("withdraw --batch by-hand-2", "hospital-1")).succeeds();
    send("withdraw --patients=", "id\n5\n", Some("a")).succeeds();
    for (command, rows) in [
        ("withdraw --patients=", "id\n7\n"),
        ("upload --batch next t=", "id,visit\n7,4\n"),
        ("upload --batch next --update=t=", "id,visit\n7,1\n"),
        ("upload --batch next --replaces first t=", "id,visit\n7,1\n"),
    ] {
        send(command, rows, None).fails(2, &["give it with --token-key"]);
        send(command, rows, Some("b")).fails(2, &["not the network's"]);
    }
    send("upload --batch no-patients --delete=t=", "visit\n2\n\n", None).succeeds();
    send("withdraw --patients=", "sep=,\nold\n7\n\n", Some("a")).succeeds();
    assert_eq!(answer(&network, "SELECT visit FROM t"), "visit\n3\n");
}

#[test]
fn no_change_of_schema_moves_the_hashing_to_another_column_unasked() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let alter = |ddl: &str| alter(&network, ddl);
    sign_key(&network, &key_file(&network, "a"));
    send(&network, "upload --batch first t=", "id,visit\n7,1\n", Some("a")).succeeds();
    let more = ["u", "v"]
        .map(|it| format!("CREATE TABLE {it} (visit BIGINT NOT NULL); CREATE INDEX ON {it} (visit);"));
    alter(&format!("{SCHEMA} {}", more.concat())).fails(2, &["t.id would cease to be the patient"]);

    let by_visit = SCHEMA.replace("t (id)", "t (visit)");
    let next = || send(&network, "upload --batch next t=", "id,visit\n7,2\n", Some("a"));
    alter(&by_visit).fails(2, &["t.id would cease to be the patient"]);
    alter(&format!("{by_visit} COMMENT ON COLUMN t.visit IS 'trefoil: patient';")).succeeds();
    next().fails(2, &["t.visit is hashed on one side only"]);
    alter(&format!("{by_visit} COMMENT ON COLUMN t.id IS 'trefoil: patient';")).succeeds();
    next().succeeds();
}

/// See journal/bugs/W5106.
#[test]
fn a_refresh_neither_takes_up_a_key_nor_drops_one_unasked() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let rows = "id,visit\n7,1\n";
    send(&network, "upload --batch tokens t=", rows, None).succeeds();
    sign_key(&network, &key_file(&network, "a"));
    send(&network, "upload --refresh --batch all t=", rows, Some("a")).fails(2, &["without --token-key"]);
    assert_eq!(answer(&network, "SELECT id FROM t"), "id\n7\n");
    let made_with = Some(("--tokens-made-with", "a"));
    send_from(1, &network, "upload --refresh --batch all t=", rows, made_with).succeeds();
}

/// See journal/bugs/U13.
#[test]
fn no_query_is_answered_while_rows_under_two_keys_are_current() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let send = |hospital, command: &str, key| {
        send_from(hospital, &network, command, "id,visit\n7,1\n", Some(("--token-key", key))).succeeds()
    };
    let people = |options: &str| {
        let mut query = network.client(format!("query --format csv {options}").trim(), "researcher");
        Ended::of(query.arg("SELECT COUNT(DISTINCT id) p FROM t"))
    };
    sign_key(&network, &key_file(&network, "a"));
    [1, 2].into_iter().for_each(|hospital| _ = send(hospital, "upload --batch old t=", "a"));
    sign_key(&network, &key_file(&network, "b"));
    assert_eq!(people("").succeeds(), "p\n1\n");
    let kept = Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();

    send(1, "upload --refresh --batch new t=", "b");
    people("").fails(2, &["two token keys", "new key: 2."]);
    Ended::of(network.client("query --detach", "researcher").arg("SELECT id FROM t"))
        .fails(2, &["two token keys"]);
    assert_eq!(people(&format!("--snapshot {}", kept.trim())).succeeds(), "p\n1\n");
    send(2, "upload --refresh --batch new t=", "b");
    assert_eq!(people("").succeeds(), "p\n1\n");
}

const LABS: &str = "CREATE TABLE t (id BIGINT NOT NULL); COMMENT ON COLUMN t.id IS 'trefoil: patient';
    CREATE TABLE labs (subject BIGINT PRIMARY KEY, result INT);";

/// See journal/bugs/S5540.
#[test]
fn rows_whose_new_patient_column_was_never_hashed_are_named_until_they_are_replaced() {
    let network = Network::with_schema(LABS, &["--hospitals", "1"]);
    let send = |command: &str, rows: &str| send(&network, command, rows, Some("a"));
    sign_key(&network, &key_file(&network, "a"));
    let labs = "subject,result\n7,70\n8,80\n";
    send("upload --batch people t=", "id\n7\n8\n").succeeds();
    send("upload --batch labs labs=", labs).succeeds();
    let altered = alter(&network, &format!("{LABS} COMMENT ON COLUMN labs.subject IS 'trefoil: patient';"));
    assert!(
        altered.code == Some(0)
            && (altered.stdout + &altered.stderr).contains("was not hashed in stored rows")
    );

    let withdraw = || send("withdraw --name out --wait --patients=", "id\n7\n");
    let missed = withdraw();
    assert!(!missed.stdout.contains("erased"));
    missed.fails(2, &["out is in force", "\"labs\" was sent", "labs.subject"]);
    assert_eq!(answer(&network, "SELECT COUNT(*) n FROM t"), "n\n1\n");
    send("upload --batch night labs=", "subject,result\n9,90\n").fails(2, &["labs.subject"]);
    send("upload --batch night --delete=labs=", "subject\n8\n").fails(2, &["labs.subject"]);

    send("upload --batch again --replaces labs labs=", labs).succeeds();
    assert!(withdraw().succeeds().contains("erased"));
    assert_eq!(answer(&network, "SELECT result FROM labs"), "result\n80\n");
}

/// See journal/bugs/S5540 and S6261.
#[test]
fn no_query_reads_a_table_whose_rows_a_list_in_force_misses_since_it_has_got_a_patient_column() {
    let network = Network::with_schema(LABS, &["--hospitals", "1"]);
    let send = |command: &str, rows: &str| send(&network, command, rows, Some("a")).succeeds();
    sign_key(&network, &key_file(&network, "a"));
    send("upload --batch people t=", "id\n7\n8\n");
    send("upload --batch labs labs=", "subject,result\n7,70\n8,80\n");
    send("withdraw --patients=", "id\n7\n");
    let kept = Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    alter(&network, &format!("{LABS} COMMENT ON COLUMN labs.subject IS 'trefoil: patient';")).succeeds();
    for sql in ["SELECT result FROM labs", "SELECT COUNT(*) FROM t WHERE EXISTS (SELECT 1 FROM labs)"] {
        Ended::of(network.client("query", "researcher").arg(sql))
            .fails(2, &["labs may have patients", "again: 1"]);
    }
    // The change has the list applied again, so the retained snapshot gets a new number.
    let kept = RefCell::new(kept.trim().to_owned());
    eventually(|| {
        let ended = Ended::of(network.client("query", "researcher").args([
            "--snapshot",
            kept.borrow().as_str(),
            "SELECT result FROM labs",
        ]));
        assert_ne!(ended.code, Some(0), "{}", ended.stdout);
        if let Some((_, new)) = ended.stderr.split_once("without them as snapshot ") {
            kept.replace(new.chars().take_while(char::is_ascii_digit).collect());
        }
        ended.stderr.contains("labs may have patients")
    });
    assert_eq!(answer(&network, "SELECT COUNT(*) n FROM t"), "n\n1\n");
    send("upload --batch again --replaces labs labs=", "subject,result\n7,70\n8,80\n");
    assert_eq!(answer(&network, "SELECT result FROM labs"), "result\n80\n");
}

/// See journal/bugs/S6262.
#[test]
fn nor_one_whose_rows_are_older_than_the_first_check_value() {
    let network = Network::with_schema(LABS, &["--hospitals", "1"]);
    send(&network, "upload --batch labs labs=", "subject,result\n7,70\n8,80\n", None).succeeds();
    sign_key(&network, &key_file(&network, "a"));
    send(&network, "upload --batch people t=", "id\n7\n8\n", Some("a")).succeeds();
    send(&network, "withdraw --patients=", "id\n7\n", Some("a")).succeeds();
    alter(&network, &format!("{LABS} COMMENT ON COLUMN labs.subject IS 'trefoil: patient';")).succeeds();
    Ended::of(network.client("query", "researcher").arg("SELECT result FROM labs"))
        .fails(2, &["labs may have patients"]);
}

/// See journal/bugs/B6266.
#[test]
fn the_operators_open_such_a_table_by_leaving_out_a_hospital_that_has_left() {
    let network = Network::with_schema(LABS, &["--hospitals", "2"]);
    sign_key(&network, &key_file(&network, "a"));
    let send = |hospital, command: &str, rows: &str| {
        send_from(hospital, &network, command, rows, Some(("--token-key", "a"))).succeeds()
    };
    send(1, "upload --batch people t=", "id\n5\n");
    send(2, "upload --batch people t=", "id\n7\n8\n");
    send(2, "upload --batch labs labs=", "subject,result\n7,70\n8,80\n");
    send(2, "withdraw --patients=", "id\n7\n");
    alter(&network, &format!("{LABS} COMMENT ON COLUMN labs.subject IS 'trefoil: patient';")).succeeds();
    let labs = || Ended::of(network.client("query", "researcher").arg("SELECT result FROM labs"));
    assert!(!labs().stderr.contains("--without-hospitals"));
    Ended::of(network.dev("alter").args(["--hospitals", "1"])).succeeds();
    labs().fails(2, &["labs may have patients", "--without-hospitals"]);
    for party in 0..3 {
        let config = network.path().join(format!("party-{party}/config/coordinator-0.toml"));
        let words = ["reopen", "--accept-loss", "--without-hospitals", "1,2", "--config"];
        Ended::of(trefoil().args(words).arg(config)).succeeds();
    }
    eventually(|| labs().code == Some(0));
    assert_eq!(answer(&network, "SELECT COUNT(*) n FROM t"), "n\n1\n");
}

/// See journal/bugs/W5763.
#[test]
fn no_column_ceases_to_be_hashed_unasked() {
    let first = format!("{SCHEMA} CREATE TABLE labs (subject BIGINT, result INT);");
    let network = Network::with_schema(&first, &["--hospitals", "1"]);
    sign_key(&network, &key_file(&network, "a"));
    send(&network, "upload --batch first t=", "id,visit\n7,1\n", Some("a")).succeeds();
    let ddl = format!("{first} COMMENT ON COLUMN labs.subject IS 'trefoil: patient';");
    alter(&network, &ddl).fails(2, &["t.id would cease to be the patient"]);
    let altered = alter(&network, &format!("{ddl} COMMENT ON COLUMN t.id IS 'trefoil: identifier';"));
    assert!(altered.code == Some(0) && (altered.stdout + &altered.stderr).contains("no longer hashed"));
    let send = |how: &str| send(&network, &format!("upload {how} t="), "id,visit\n7,2\n", Some("a"));
    let refresh =
        format!("--refresh --batch all labs={}", network.write("labs.csv", "subject,result\n").display());
    for how in ["--batch night", "--batch again --replaces first", &refresh] {
        send(how).fails(2, &["\"first\" has tokens in t.id"]);
    }
    alter(&network, &format!("{ddl} COMMENT ON COLUMN t.id IS 'trefoil: patient';")).succeeds();
    send("--batch next").succeeds();
    assert_eq!(answer(&network, "SELECT COUNT(DISTINCT id) p, COUNT(*) n FROM t"), "p,n\n1,2\n");
}

/// See journal/bugs/S5541 and S5545.
#[test]
fn after_a_move_no_file_lacks_the_patient_and_no_list_claims_the_rows_that_do() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let (send, old_rows) =
        (|command: &str, rows: &str| send(&network, command, rows, None), "id,visit\n7,1\n8,2\n");
    send("upload --batch old t=", old_rows).succeeds();
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    let moved =
        format!("{SCHEMA} ALTER TABLE t ADD link BIGINT; COMMENT ON COLUMN t.link IS 'trefoil: patient';");
    alter(&network, &moved).succeeds();
    send("upload --batch old t=", old_rows).succeeds();

    let withdraw = || send("withdraw --name out --wait --patients=", "link\n107\n");
    withdraw().fails(2, &["out is in force", "\"old\" was sent before t.link"]);
    send("upload --batch night --allow-missing-columns t=", "id,visit\n7,3\n")
        .fails(2, &["lacks the column link"]);
    send("upload --refresh --batch new t=", "id,link,visit\n7,107,1\n8,108,2\n").succeeds();
    assert_eq!(answer(&network, "SELECT visit FROM t"), "visit\n2\n");
    withdraw().fails(2, &["out is in force", "\"old\""]);
    Ended::of(&mut network.client("withdraw --batch old", "hospital-1")).succeeds();
    assert!(withdraw().succeeds().contains("erased"));
}

/// See journal/bugs/S5543.
#[test]
fn tokens_that_were_sent_without_a_key_pass_only_for_those_of_the_first() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let made_with =
        |key, command, rows| send_from(1, &network, command, rows, Some(("--tokens-made-with", key)));
    send(&network, "upload --batch old t=", "id,visit\n7,1\n8,2\n", None).succeeds();
    send(&network, "withdraw --name out --patients=", "id\n7\n", None).succeeds();
    sign_key(&network, &key_file(&network, "a"));
    made_with("a", "upload --batch night t=", "id,visit\n9,3\n").succeeds();
    sign_key(&network, &key_file(&network, "b"));
    made_with("b", "upload --refresh --batch new t=", "id,visit\n17,1\n")
        .fails(2, &["\"out\"", "--end-list"]);
    made_with("b", "withdraw --patients=", "id\n18\n").fails(2, &["nothing was sent", "\"old\""]);
    made_with("a", "withdraw --wait --patients=", "id\n8\n").succeeds();
    assert_eq!(answer(&network, "SELECT visit FROM t"), "visit\n3\n");
}

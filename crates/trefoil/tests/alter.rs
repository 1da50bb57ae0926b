//! Changes of the schema, against real processes.

use std::fs;
use std::path::Path;

use crate::support::{Ended, Network};

const SCHEMA: &str = "
    CREATE TABLE p (
        patient_id BIGINT NOT NULL,
        hospital_id SMALLINT NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
        birth_year SMALLINT NOT NULL CHECK (birth_year BETWEEN 1900 AND 2100),
        enc_type VARCHAR(2) NOT NULL CHECK (enc_type IN ('AV', 'ED', 'IP', 'OS', 'TH')));
    CREATE INDEX ON p (patient_id);";
const OLD_FILE: &str = "patient_id,hospital_id,birth_year,enc_type\n1,1,1950,ED\n2,1,1950,ED\n3,1,1980,IP\n";
const BY_TYPE: &str = "SELECT enc_type, birth_year, COUNT(*) AS n FROM p GROUP BY 1, 2 ORDER BY 1";
const AS_UPLOADED: &str = "enc_type,birth_year,n\nED,1950,2\nIP,1980,1\n";

fn loaded() -> Network {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "18"]);
    network.upload_files(1, "first", &[("p", OLD_FILE)]).succeeds();
    network
}

fn ask(network: &Network, arguments: &[&str]) -> Ended {
    Ended::of(network.client("query --format csv", "researcher").args(arguments))
}

fn alter(network: &Network, ddl: &str, more: &[&str]) -> Ended {
    Ended::of(network.dev("alter").arg("--schema").arg(network.write("new.sql", ddl)).args(more))
}

fn edit(file: &Path, from: &str, to: &str) {
    fs::write(file, fs::read_to_string(file).unwrap().replace(from, to)).unwrap();
}

/// The network file is edited behind the tool's back, as if all three had signed without a check.
#[test]
fn a_new_network_file_relabels_nothing() {
    let network = loaded();
    for (from, to) in [
        ("'AV', 'ED'", "'AV', 'DC', 'ED'"),
        ("BETWEEN 1900", "BETWEEN 1890"),
        ("'TH')));", "'TH')), smoker BOOLEAN); CREATE TABLE labs (a INT);"),
        ("'DC', 'ED', ", ""),
    ] {
        Ended::of(&mut network.dev("down")).succeeds();
        edit(&network.path().join("dev.toml"), from, to);
        Ended::of(&mut network.dev("up")).succeeds();
        assert_eq!(ask(&network, &[BY_TYPE]).succeeds(), AS_UPLOADED, "with {to}");
        let status = || Ended::of(&mut network.client("status", "researcher")).stdout;
        crate::support::eventually(|| !status().contains("The data follows once"));
        assert_eq!(status().contains("stored rows may hold 'DC'"), to.is_empty());
        assert_eq!(ask(&network, &[BY_TYPE]).succeeds(), AS_UPLOADED, "with {to}");
    }
    assert_eq!(ask(&network, &["SELECT COUNT(smoker) AS n FROM p"]).succeeds(), "n\n0\n");
    assert_eq!(ask(&network, &["SELECT COUNT(*) AS n FROM labs"]).succeeds(), "n\n0\n");
}

#[test]
fn old_files_profiles_snapshots_and_batches_outlast_a_change() {
    let network = loaded();
    let kept = Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    let profile = fs::read(network.path().join("profiles/hospital-1.toml")).unwrap();
    let new = SCHEMA
        .replace("'AV', 'ED'", "'AV', 'DC', 'ED'")
        .replace("1900", "1890")
        .replace("birth_year SMALLINT", "smoker BOOLEAN, birth_year INTEGER")
        + "CREATE TABLE labs (patient_id BIGINT NOT NULL, day DATE); CREATE INDEX ON labs (patient_id, day);";
    let altered = alter(&network, &new, &["--hospitals", "100"]);
    assert!(altered.stderr.contains("p.enc_type gains 'DC'"), "{}", altered.stderr);
    altered.succeeds();
    fs::write(network.path().join("profiles/hospital-1.toml"), profile).unwrap();

    assert_eq!(ask(&network, &[BY_TYPE]).succeeds(), AS_UPLOADED);
    assert!(network.upload_files(1, "first", &[("p", OLD_FILE)]).succeeds().contains("since snapshot 1"));
    network.upload_files(1, "first", &[("p", &OLD_FILE.replace("1980", "1981"))]).fails(2, &["other rows"]);
    network.upload_files(1, "second", &[("p", OLD_FILE)]).succeeds();
    network.upload_files(1, "third", &[("p", "patient_id,hospital_id,enc_type\n")]).fails(2, &["lacks"]);
    let new_file = "patient_id,hospital_id,birth_year,enc_type,smoker\n3,100,1890,DC,t\n";
    network
        .upload_files(100, "first", &[("p", new_file), ("labs", "patient_id,day\n3,2024-01-01\n")])
        .succeeds();

    let tested = "SELECT hospital_id, birth_year, enc_type, smoker FROM p \
                  WHERE patient_id IN (SELECT patient_id FROM labs) ORDER BY 1";
    let header = "hospital_id,birth_year,enc_type,smoker\n";
    assert_eq!(
        ask(&network, &[tested]).succeeds(),
        format!("{header}1,1980,IP,\n1,1980,IP,\n100,1890,DC,t\n")
    );
    Ended::of(network.client("explain", "researcher").arg(tested)).succeeds();
    assert_eq!(ask(&network, &["--snapshot", kept.trim(), BY_TYPE]).succeeds(), AS_UPLOADED);
    ask(&network, &["--snapshot", kept.trim(), "SELECT smoker FROM p"]).fails(2, &["smoker"]);

    Ended::of(network.client("withdraw", "hospital-1").args(["--batch", "second"])).succeeds();
    assert_eq!(ask(&network, &[tested]).succeeds(), format!("{header}1,1980,IP,\n100,1890,DC,t\n"));
    Ended::of(network.client("withdraw", "hospital-1").args(["--batch", "first"])).succeeds();
    assert_eq!(ask(&network, &[tested]).succeeds(), format!("{header}100,1890,DC,t\n"));
}

#[test]
fn a_change_that_the_data_cannot_follow_is_refused_unless_nothing_is_stored() {
    let narrower = SCHEMA.replace("'AV', ", "").replace("1900", "1920");
    let network = loaded();
    alter(&network, &narrower, &[]).fails(2, &["may hold 'AV'", "may hold 1900"]);
    alter(&network, SCHEMA, &["--hospitals", "200"]).fails(2, &["hospital 128"]);
    alter(&network, "CREATE", &[]).fails(2, &["the new schema"]);
    alter(&network, SCHEMA, &[]).succeeds();
    assert!(network.upload_files(1, "second", &[("p", OLD_FILE)]).succeeds().contains("since snapshot 2"));

    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    alter(&network, &narrower, &[]).succeeds();
    network
        .upload_files(1, "first", &[("p", &OLD_FILE.replace("IP", "AV"))])
        .fails(2, &["must be one of 'ED'"]);
    network.upload_files(1, "first", &[("p", OLD_FILE)]).succeeds();
    assert_eq!(ask(&network, &[BY_TYPE]).succeeds(), AS_UPLOADED);
}

#[test]
fn a_change_that_cannot_begin_is_not_waited_for_without_end() {
    let network = Network::with_schema(SCHEMA, &[]);
    let stuck_call = fs::File::create(network.path().join("alter.lock")).unwrap();
    stuck_call.lock().unwrap();
    alter(&network, SCHEMA, &["--wait-seconds", "1"]).fails(3, &["do not see the change after 1 s"]);
}

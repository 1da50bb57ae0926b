//! Studies that read only the hospitals that have opted in, against real processes.

mod support;

use support::{Ended, Network, SCHEMA};

const BY_HOSPITAL: &str = "SELECT hospital_id, COUNT(*) FROM visits GROUP BY 1 ORDER BY 1";
/// Hospital 3 is never in the study, and alone has visits in February. It must not even count as a match.
const RETURNS: &str = "WITH later AS MATERIALIZED (SELECT person FROM visits WHERE day > DATE '2021-01-01')
    SELECT COUNT(*) FROM visits v WHERE NOT EXISTS (SELECT 1 FROM later WHERE later.person = v.person)";

fn run(network: &Network, profile: &str, command: &str, last: &[&str]) -> Ended {
    Ended::of(network.client(command, profile).args(last).current_dir(network.path()))
}

fn loaded() -> Network {
    let (network, ddl) = (Network::empty(), format!("{SCHEMA} CREATE TABLE unsigned (person INT);"));
    let schema = network.write("schema.sql", &ddl);
    Ended::of(network.dev("up").args(["--hospitals", "3", "--workers", "1", "--schema"]).arg(schema))
        .succeeds();
    for hospital in 1..=3 {
        let visit = |person| format!("{person},{hospital},2021-0{}-01,a,1\n", 1 + hospital / 3);
        network.upload(hospital, "first", &String::from_iter((0..10 + 10 * hospital).map(visit))).succeeds();
    }
    network
}

#[test]
fn a_study_reads_the_hospitals_that_are_in_it_now() {
    let network = loaded();
    let create = "study create statins --purpose safety --researcher researcher --out statins.toml";
    run(&network, "steward", create, &[]).succeeds();
    let in_study = |sql| network.answer(&["--study", "statins"], sql);
    run(&network, "researcher", "query --study statins", &[BY_HOSPITAL]).fails(2, &["no hospital is in"]);
    run(&network, "researcher", "snapshots keep", &[]).succeeds();
    for hospital in [1, 2] {
        assert!(network.hospital(hospital, "study join statins.toml").succeeds().contains("safety"));
    }
    assert!(run(&network, "researcher", "study list", &[]).succeeds().contains("1, 2"));
    assert_eq!((in_study(BY_HOSPITAL), in_study(RETURNS)), ("1,20 2,30".into(), "50".into()));
    run(&network, "approved", "query --study statins", &[BY_HOSPITAL]).fails(2, &["does not name approved"]);
    run(&network, "researcher", "query --study statins", &["SELECT COUNT(*) FROM unsigned"])
        .fails(2, &["hospital_id"]);

    // A party that has lost everything learns the opt-ins with the log.
    network.kill(|node| node["party"] == 1);
    for lost in ["store", "catalog"] {
        std::fs::remove_dir_all(network.path().join("party-1").join(lost)).unwrap();
    }
    Ended::of(&mut network.dev("up")).succeeds();
    network.hospital(1, "study leave statins").succeeds();
    run(&network, "researcher", "study use statins", &[]).succeeds();
    assert_eq!(network.answer(&["--snapshot", "3"], "SELECT COUNT(*) AS after FROM visits"), "30");
    run(&network, "researcher", "explain", &[BY_HOSPITAL]).succeeds();

    let audit = |hospital| network.hospital(hospital, "audit").succeeds();
    assert!(audit(1).contains("NOT EXISTS") && !audit(1).contains("AS after"));
    assert!(audit(2).contains("AS after") && !audit(3).contains("statins"));
    let totals = network.hospital(3, "totals").succeeds();
    assert!(totals.contains("visits") && totals.contains("40"), "{totals}");
    run(&network, "hospital-3", "query", &[BY_HOSPITAL]).fails(2, &[]);

    run(&network, "steward", "steward withdraw statins", &[]).succeeds();
    run(&network, "researcher", "query", &[BY_HOSPITAL]).fails(2, &["has withdrawn"]);
}

#[test]
fn a_hospital_is_read_only_under_the_terms_that_it_signed() {
    let network = loaded();
    let create = |more: &str| {
        run(&network, "steward", &format!("study create s --purpose p --out s.toml {more}"), &[]).succeeds()
    };
    create("--researcher researcher --days 0");
    network.hospital(1, "study join s.toml").succeeds();
    run(&network, "researcher", "query --study s", &[BY_HOSPITAL]).fails(2, &["has expired"]);
    create("--researcher approved");
    network.hospital(2, "study join s.toml").succeeds();
    create("--researcher researcher");
    network.hospital(3, "study join s.toml").succeeds();
    assert_eq!(network.answer(&["--study", "s"], BY_HOSPITAL), "3,40");

    let terms = std::fs::read_to_string(network.path().join("s.toml")).unwrap();
    network.write("s.toml", &terms.replace("\"p\"", "\"other\""));
    network.hospital(1, "study join s.toml").fails(2, &["no steward"]);
}

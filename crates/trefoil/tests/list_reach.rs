//! What becomes of rows and of kept snapshots when a list's reach changes or ends, against real processes.

use crate::corrections::{SCHEMA, ask_kept, assert_holds, new_number, upload, visits, withdraw};
use crate::lists::alter;
use crate::support::{Ended, Network};

fn keep(network: &Network) -> String {
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds().trim().to_owned()
}

fn withdraw_batch(network: &Network, hospital: u32, name: &str) {
    Ended::of(&mut network.client(&format!("withdraw --batch {name}"), &format!("hospital-{hospital}")))
        .succeeds();
}

#[test]
fn a_list_reaches_a_column_once_it_becomes_the_patient_and_is_erased_from_it() {
    let ddl = format!(
        "{SCHEMA} CREATE TABLE labs (subject BIGINT NOT NULL); COMMENT ON COLUMN visits.person IS 'trefoil: patient';"
    );
    let network = Network::with_schema(&ddl, &["--hospitals", "2"]);
    upload(&network, 1, "a", &[("", "visits", &visits("7,1,1,1 8,1,2,2")), ("", "labs", "subject 7 8")])
        .succeeds();
    withdraw(&network, "--name out --wait", "person 7").succeeds();
    let kept = keep(&network);
    alter(&network, &format!("{ddl} COMMENT ON COLUMN labs.subject IS 'trefoil: patient';")).succeeds();
    assert_holds(&network, "labs", "8");

    let query = format!("query --format csv --snapshot {}", new_number(&network, &kept));
    assert_eq!(
        Ended::of(network.client(&query, "researcher").arg("SELECT * FROM labs")).succeeds(),
        "subject\n8\n"
    );
    withdraw(&network, "--name out --wait", "person 7").succeeds();
    withdraw_batch(&network, 1, "out");
    assert_holds(&network, "labs", "8");
}

#[test]
fn kept_snapshots_outlast_a_patient_s_new_consent() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1 2,1,11,2"))]).succeeds();
    let before = keep(&network);
    withdraw(&network, "--name out --wait", "person 1").succeeds();
    let kept = [keep(&network), new_number(&network, &before)];
    withdraw_batch(&network, 1, "out");
    upload(&network, 1, "back", &[("", "visits", &visits("1,1,10,1"))]).succeeds();
    for number in kept {
        assert_eq!(ask_kept(&network, &number).succeeds(), "person,hospital_id\n2,1\n");
    }
}

#[test]
fn a_revision_outlasts_all_that_a_later_hospital_takes_back() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1 2,1,11,2"))]).succeeds();
    let kept = keep(&network);
    upload(&network, 2, "late", &[("", "visits", &visits("3,2,10,1 4,2,11,1"))]).succeeds();
    withdraw(&network, "--wait", "person 1").succeeds();
    let revised = new_number(&network, &kept);

    // It ends only once the timelines that the revision's entry lists beside its own are gone.
    let mut list = network.client("withdraw --wait", "hospital-2");
    Ended::of(list.arg("--patients").arg(network.write("late.csv", "person\n3\n"))).succeeds();
    withdraw_batch(&network, 2, "late");
    assert_eq!(ask_kept(&network, &revised).succeeds(), "person,hospital_id\n2,1\n");
}

/// See journal/bugs/S3895.
#[test]
fn no_table_s_patient_moves_while_a_list_stands() {
    let first = format!("{SCHEMA} COMMENT ON COLUMN visits.person IS 'trefoil: patient';");
    let with_claims = |patient| {
        format!(
            "{first} CREATE TABLE claims (payer BIGINT NOT NULL, member BIGINT NOT NULL);
            COMMENT ON COLUMN claims.{patient} IS 'trefoil: patient';"
        )
    };
    for ddl in [&first, &with_claims("payer")] {
        let network = Network::with_schema(ddl, &["--hospitals", "2"]);
        withdraw(&network, "--name out --wait", "person 7").succeeds();
        if *ddl == first {
            alter(&network, &with_claims("payer")).succeeds();
        }
        alter(&network, &with_claims("member")).fails(2, &["claims.payer", "\"out\" of hospital 1"]);
        withdraw_batch(&network, 1, "out");
        alter(&network, &with_claims("member")).succeeds();
        withdraw(&network, "--name again", "person 7").succeeds();
        upload(&network, 1, "b", &[("", "claims", "payer,member 3,7 7,9")]).succeeds();
        assert_holds(&network, "claims", "7,9");
    }
}

//! A `numeric` has a scale beside its value, which decides the digits of a quotient.

use super::*;

#[test]
fn a_scale_carries_no_small_cell_out_of_self_service() {
    let marked = "CASE WHEN VICTIM THEN ROUND(zip3, 22) ELSE zip3 END";
    Network::new(Disclosure::self_service(11)).hides(&[
        &format!("SELECT SUM({marked}) / 7 FROM patients"),
        &format!("SELECT AVG({marked}) FROM patients"),
        &format!("SELECT SUM(x) / 7 FROM (SELECT SUM({marked}) AS x FROM patients GROUP BY patient_id) AS t"),
        &format!("SELECT SUM(x) / 7 FROM (SELECT MAX({marked}) AS x FROM patients GROUP BY patient_id) AS t"),
        "SELECT SUM(CASE WHEN sex = 'F' THEN 1 WHEN VICTIM THEN ROUND(0, 22) ELSE 0.0 END) / 7 FROM patients",
    ]);
}

#[test]
fn a_scale_hides_no_large_cell() {
    for mut network in both_researchers() {
        network.answers(&[
            "SELECT AVG(CASE WHEN sex = 'M' THEN 1.0 ELSE 0 END), AVG(CASE WHEN sex = 'M' THEN 1 ELSE 0.0 END) FROM patients",
            "SELECT AVG(COALESCE(charge, 0)), AVG(COALESCE(length_of_stay, 0.0)), AVG(charge / 7) FROM encounters",
            "SELECT AVG(x) FROM (SELECT AVG(charge) AS x FROM encounters GROUP BY patient_id) AS t",
        ]);
    }
    let marked = "CASE WHEN birth_year = 1900 THEN 2.5 ELSE zip3 END";
    Network::new(Disclosure::approved(11)).answers(&[
        &format!("SELECT AVG({marked}) FROM patients"),
        &format!("SELECT MAX({marked}) / 7 FROM patients"),
        &format!("SELECT SUM(x) / 7 FROM (SELECT AVG({marked}) OVER () AS x FROM patients) AS t"),
        "SELECT AVG(CASE WHEN n = 1 THEN 2.5 ELSE n END) FROM (SELECT COUNT(*) AS n FROM patients GROUP BY birth_year) AS t",
    ]);
}

#[test]
#[should_panic(expected = "the digits tell")]
fn known_issue_the_digits_of_a_mean_tell_whether_a_term_is_small() {
    // Only the victim's charge is below 11.
    let sql = format!("{SUPPRESS} SELECT AVG(charge / 11) FROM encounters");
    let mean = Network::new(Disclosure::self_service(11)).ask(&sql).unwrap().remove(0).remove(0);
    assert!(mean.is_none_or(|mean| mean.len() <= "2.".len() + 16), "the digits tell");
}

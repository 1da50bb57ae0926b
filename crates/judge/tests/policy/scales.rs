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
fn the_digits_of_a_sum_or_a_mean_show_no_term_that_few_have() {
    let rare = |value: &str| format!("CASE WHEN dx_group = 99 THEN {value} END");
    let network = Network::new(Disclosure::self_service(11));
    // Only the victim's charge is below 11.
    network.shows(&[("SELECT COUNT(*), AVG(charge / 11) FROM encounters", "150 ?")]);
    network.hides(&[
        "SELECT AVG(charge / 11) FROM encounters",
        "SELECT SUM(charge / 11) FROM encounters",
        "SELECT STDDEV(charge / 11) FROM encounters",
        "SELECT ROUND(SUM(charge / 11), 20) FROM encounters",
        "SELECT ROUND(1000000000000 * SUM(charge / 11), 8) FROM encounters",
        "SELECT ROUND(SUM(1000000000000 * (charge / 11)), 8) FROM encounters",
        "SELECT SUM(x) FROM (SELECT MAX(charge / 11) AS x FROM encounters GROUP BY patient_id) AS t",
        "SELECT SUM(CASE WHEN dx_group = 99 THEN charge / 9973 ELSE ROUND(charge / 9973, 3) END) FROM encounters",
        "SELECT SUM(CASE WHEN dx_group = 99 THEN charge ELSE ROUND(charge) END) FROM encounters",
        &format!("SELECT SUM(COALESCE({}, dx_group)) FROM encounters", rare("charge")),
        &format!("SELECT ROUND(SUM(COALESCE({}, dx_group)), 6) FROM encounters", rare("charge / 1000")),
        &format!("SELECT SUM(COALESCE({}, ROUND(charge / 9973, 3)::float)) FROM encounters", rare("charge::float / 9973")),
        "SELECT AVG(CASE WHEN VICTIM THEN ROUND(0, 22) WHEN sex = 'M' THEN 0 ELSE 1 END) FROM patients",
        "SELECT SUM(COALESCE(CASE WHEN NOT VICTIM THEN zip3 END, ROUND(0, 22))) / 7 FROM patients",
    ]);
}

#[test]
fn a_rounded_mean_of_quotients_is_shown_however_small_a_term_is() {
    Network::new(Disclosure::self_service(11)).answers(&[
        "SELECT ROUND(AVG(charge / 11), 2), ROUND(SUM(charge / 11), 8), ROUND(STDDEV(charge / 11), 3) FROM encounters",
        "SELECT SUM(ROUND(100 * (charge / 11), 1)), AVG(LEAST(1.0, charge / 30)), AVG(COALESCE(charge / 30, dx_group / 30.0)) FROM encounters",
        "SELECT ROUND(AVG(100 * (charge / 11)), 1), SUM(ROUND(charge / 11, 4)), SUM(charge) / 11 FROM encounters",
        "SELECT AVG(charge / 30), SUM(charge / 30), AVG(charge::float / 11), SUM(charge::float) FROM encounters",
        "SELECT AVG(COALESCE(CASE WHEN dx_group = 3 THEN charge END, dx_group)) FROM encounters",
    ]);
}

#[test]
fn no_division_addition_or_mean_hides_that_the_last_digits_are_one_patients() {
    let rare = "CASE WHEN dx_group = 99 THEN charge END";
    let mut network = Network::new(Disclosure::self_service(11));
    network.hides(&[
        &format!("SELECT SUM(COALESCE({rare}, dx_group) / 1000) FROM encounters"),
        &format!("SELECT ROUND(SUM(COALESCE({rare}, dx_group) / 7), 6) FROM encounters"),
        &format!("SELECT SUM(COALESCE({rare}, dx_group) / 365.25::float) FROM encounters"),
        &format!("SELECT ROUND(SUM(COALESCE({rare} / 1000, ROUND(charge) / 1000)), 6) FROM encounters"),
        &format!("SELECT ROUND(SUM(x), 6) FROM (SELECT MAX(COALESCE({rare}, dx_group) / 1000) AS x FROM encounters GROUP BY patient_id) AS t"),
        &format!("SELECT SUM(dx_group + COALESCE({rare}, 0)) FROM encounters"),
        "SELECT ROUND(SUM(x), 8) FROM (SELECT AVG(dx_group) FILTER (WHERE dx_group > 3) AS x FROM encounters GROUP BY patient_id) AS t",
    ]);
    network.answers(&[
        "SELECT SUM(dx_group + charge), SUM(dx_group + COALESCE(charge, 0)) FROM encounters",
        "SELECT ROUND(SUM(COALESCE(CASE WHEN dx_group = 3 THEN charge END, dx_group) / 7), 6) FROM encounters",
        "SELECT ROUND(AVG(x), 2) FROM (SELECT AVG(dx_group) AS x FROM encounters GROUP BY patient_id) AS t",
    ]);
}

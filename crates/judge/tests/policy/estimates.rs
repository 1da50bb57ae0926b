//! Where rows each sum up several patients, the parties know only bounds on how many stand behind them all.

use super::*;

/// On each of eight days, patient 0 comes with three of 24 others: 25 patients, and four a day.
/// Another kind of visit is by three patients on two days.
fn network() -> Network {
    let visit = |patient: usize, day: usize, kind: &str| {
        format!("{patient},1,{},2020-01-0{},1,{kind},3,E041,7,1.00", 10 * patient + day, 1 + day)
    };
    let many = (0..8).flat_map(|day| [0, 1 + day, 9 + day, 17 + day].map(|who| visit(who, day, "IP")));
    let few = (0..2).flat_map(|day| [30, 31, 32].map(|who| visit(who, day, "ED")));
    let tables = [Vec::new(), many.chain(few).collect(), Vec::new()];
    Network::of(Disclosure::approved(11), SCHEMA, |schema| data_of(schema, &tables))
}

const DAYS: &str = "(SELECT enc_type, admit_date, COUNT(*) AS n FROM encounters GROUP BY 1, 2) AS days";

#[test]
fn a_row_that_may_be_large_is_never_left_out_in_silence() {
    let network = network();
    for sql in [
        format!("SELECT enc_type, MAX(n) FROM {DAYS} GROUP BY 1"),
        format!("SELECT enc_type, MAX(n) FROM {DAYS} GROUP BY 1 ORDER BY 1 LIMIT 2"),
        format!("SELECT * FROM (SELECT enc_type, MAX(n) FROM {DAYS} GROUP BY 1 ORDER BY 1 LIMIT 2) AS t ORDER BY 2"),
        format!("SELECT m, COUNT(*) FROM (SELECT enc_type, MAX(n) AS m FROM {DAYS} GROUP BY 1) AS t GROUP BY 1"),
        format!("SELECT n, COUNT(*) FROM encounters JOIN {DAYS} USING (enc_type, admit_date) GROUP BY 1"),
        "SELECT n, COUNT(*) FROM (SELECT COUNT(*) OVER (PARTITION BY enc_type, admit_date) AS n FROM encounters) AS t
         GROUP BY 1".to_owned(),
        "SELECT n, COUNT(*) FROM (SELECT (SELECT COUNT(*) FROM encounters b WHERE b.admit_date = a.admit_date
         AND b.enc_type = a.enc_type) AS n FROM encounters a) AS t GROUP BY 1".to_owned(),
    ] {
        let outcome = network.ask(&format!("{SUPPRESS} {sql}"));
        let is_told = match &outcome {
            Ok(rows) => rows.iter().flatten().any(|cell| cell.as_deref() == Some("4")),
            Err(error) => error.contains(DOUBT),
        };
        assert!(is_told, "{sql}: {outcome:?}");
    }
}

#[test]
fn a_row_that_is_surely_small_is_still_left_out() {
    network().shows(&[
        (&format!("SELECT enc_type, MAX(n) FROM {DAYS} WHERE enc_type = 'ED' GROUP BY 1"), ""),
        (&format!("SELECT enc_type, MAX(n) FROM {DAYS} GROUP BY 1 ORDER BY 1 LIMIT 1"), ""),
        // The same few patients are behind all the rows that a value of theirs is copied to.
        (
            "SELECT n, COUNT(*) FROM (SELECT COUNT(*) OVER (PARTITION BY enc_type) AS n FROM encounters) AS t GROUP BY 1",
            "32 32",
        ),
        (
            "SELECT n, COUNT(*) FROM encounters JOIN (SELECT enc_type, COUNT(*) AS n FROM encounters GROUP BY 1) AS t
             ON t.enc_type = 'ED' OR t.enc_type = encounters.enc_type GROUP BY 1",
            FAILS,
        ),
    ]);
}

#[test]
fn the_patients_of_a_subquery_may_be_chosen_by_a_mean() {
    let means = "(SELECT patient_id, AVG(charge) AS mean, VARIANCE(charge) AS spread FROM encounters GROUP BY 1) AS p";
    Network::new(Disclosure::approved(11)).answers(&[
        &format!("SELECT COUNT(*) FROM {means} WHERE EXISTS (SELECT 1 FROM encounters WHERE charge > mean + spread)"),
        &format!("SELECT SUM((SELECT COUNT(*) FROM encounters WHERE charge = mean)) FROM {means}"),
        &format!("SELECT COUNT(*) FROM {means} WHERE mean IN (SELECT charge FROM encounters)"),
    ]);
}

#[test]
fn the_patients_of_many_cells_are_counted_exactly() {
    let mut network = network();
    network.answers(&[&format!("SELECT MAX(n), AVG(n), COUNT(*) FROM {DAYS} WHERE enc_type = 'IP'")]);
    // After a filter on cells, each day has only its witness, and that is patient 0.
    network.shows(&[
        (&format!("SELECT n, COUNT(*) FROM {DAYS} WHERE n > 3 GROUP BY 1"), FAILS),
        (&format!("SELECT AVG(m) FROM (SELECT EXTRACT(DAY FROM admit_date) % 4, MAX(n) AS m FROM {DAYS} WHERE n = 4 GROUP BY 1) AS t"), "?"),
    ]);
    let until = |day| format!("MAX(n) FILTER (WHERE enc_type = 'IP' AND admit_date <= '2020-01-0{day}')");
    network.shows(&[
        // Ten patients, and thirteen.
        (&format!("SELECT {} FROM {DAYS}", until(3)), "?"),
        (&format!("SELECT {} FROM {DAYS}", until(4)), "4"),
        (&format!("SELECT enc_type, MAX(n) FROM {DAYS} GROUP BY 1"), "IP 4"),
    ]);
}

/// Patient 0 and two of twelve others have a rare diagnosis on each of six days, on which all come.
fn daily_cases() -> Network {
    let visit = |at: usize| {
        let (patient, day) = (at % 13, at / 13);
        let group = if patient == 0 || (patient - 1) / 2 == day { 99 } else { 3 };
        format!("{patient},1,{at},2020-01-0{},1,IP,{group},E041,7,1.00", 1 + day)
    };
    let tables = [Vec::new(), (0..78).map(visit).collect(), Vec::new()];
    Network::of(Disclosure::approved(11), SCHEMA, |schema| data_of(schema, &tables))
}

fn of_cases(window: &str) -> String {
    format!(
        "SELECT SUM(COUNT(*) FILTER (WHERE dx_group = 99)) OVER ({window}) FROM encounters GROUP BY admit_date
         ORDER BY admit_date"
    )
}

#[test]
fn a_running_total_of_small_cells_that_share_patients_is_masked() {
    for window in [
        "ORDER BY admit_date",
        "ORDER BY admit_date ROWS UNBOUNDED PRECEDING",
        "ORDER BY admit_date ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        "ORDER BY admit_date ROWS 4 PRECEDING",
        "ORDER BY admit_date ROWS 2 PRECEDING",
        "PARTITION BY admit_date = '2020-01-01'",
        "",
    ] {
        daily_cases().shows(&[(&of_cases(window), "?; ?; ?; ?; ?; ?")]);
    }
}

#[test]
fn one_of_each_patient_s_first_case_is_shown_from_its_eleventh_patient_on() {
    daily_cases().shows(&[(
        "SELECT SUM(n) OVER (ORDER BY admit_date) FROM (SELECT DISTINCT admit_date FROM encounters) AS days LEFT JOIN
         (SELECT first, COUNT(*) AS n FROM (SELECT MIN(admit_date) AS first FROM encounters WHERE dx_group = 99 GROUP BY patient_id) AS p
          GROUP BY 1) AS c ON first = admit_date ORDER BY admit_date",
        "?; ?; ?; ?; 11; 13",
    )]);
}

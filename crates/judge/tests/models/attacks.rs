//! More ways to one patient, and to a wrong estimate: see journal/review-of-models.md.

use rayon::prelude::*;

use super::against_r::TABLE;
use super::{assert_errors, distance, engine, fit, run_r, small_cohort};

#[test]
fn copies_neighbours_and_filters_bring_no_patient_out() {
    assert_errors(
        &small_cohort(1).guarded(Some(11)),
        &[
            (
                "FIT linear 'v ~ 1'; SELECT cost + g AS v FROM t, generate_series(1, 40) g WHERE k = 5",
                "fewer than 11",
            ),
            (
                "FIT linear 'cost ~ 1'; SELECT * FROM t WHERE k < 6 UNION ALL SELECT * FROM t WHERE k < 6",
                "fewer than 11",
            ),
            (
                "FIT linear 'v ~ x'; SELECT x, age + LAG(cost) OVER (ORDER BY k) AS v FROM t",
                "about one patient",
            ),
            ("FIT linear 'v ~ x'; SELECT x, id + 0 AS v FROM t", "identifier"),
            (
                "FIT linear 'age ~ 1'; SELECT * FROM t WHERE k < (SELECT cost FROM t WHERE k = 5)",
                "about one patient",
            ),
            (
                "FIT linear 'age ~ 1'; SELECT * FROM t WHERE NOT EXISTS (SELECT 1 FROM t u WHERE u.k = 5 AND u.cost < t.k)",
                "fewer than 11",
            ),
            (
                "FIT linear 'cost ~ 0 + I(ifelse(k == 5, 3, 0) - ifelse(k == 6, 3, 0))'; SELECT * FROM t",
                "would decide",
            ),
        ],
    );
}

/// The others of the patient's group are in a stratum of their own.
#[test]
fn a_large_group_of_which_one_patient_is_compared_is_withheld() {
    assert_errors(
        &small_cohort(1).guarded(Some(11)),
        &[
            (
                "FIT log-rank 'Surv(cost, y) ~ I(k == 7 | k >= 300) + strata(k >= 300)'; SELECT * FROM t",
                "withheld",
            ),
            (
                "FIT log-rank 'Surv(cost, y) ~ I(k == 5 | k >= 300) + strata(k >= 300)'; SELECT * FROM t",
                "withheld",
            ),
            (
                "FIT cox 'Surv(cost, y) ~ I(k == 7 | k >= 300) + strata(k >= 300)'; SELECT * FROM t",
                "withheld",
            ),
        ],
    );
}

#[test]
fn two_terms_may_not_differ_in_two_patients() {
    let text = "FIT linear 'cost ~ x + I(x == 1 | k == 4 | k == 6)'; SELECT * FROM t";
    assert_errors(&small_cohort(1).guarded(Some(11)), &[(text, "would decide")]);
}

const NARROW: &str = "some combination of the terms";

#[test]
fn two_terms_may_not_differ_in_a_few_patients() {
    let differ = |patients: usize| format!("x + I(x == 1 | k < {})", 2 * patients);
    let linear = |patients| format!("FIT linear 'cost ~ {}'; SELECT * FROM t", differ(patients));
    for visits in [1, 3] {
        let engine = small_cohort(visits).guarded(Some(11));
        assert_errors(&engine, &[(&linear(3), NARROW), (&linear(10), NARROW)]);
        fit(&engine, &linear(if visits == 1 { 12 } else { 22 })).unwrap();
    }
}

/// Thirty patients of whom five have the event, and which no term names.
const DUMMIES: &str = "SELECT *, (z = 0)::integer AS a, (z = 2)::integer AS b FROM (
    SELECT *, CASE WHEN k < 15 OR y = 0 AND k < 35 THEN 1 ELSE 2 * x END AS z FROM t) AS s";

#[test]
fn a_cell_that_no_term_names_needs_enough_events() {
    let texts = [
        "logistic 'y ~ a + b'",
        "poisson 'y ~ z + I(z^2)'",
        "linear 'y ~ a + b'",
        "cox 'Surv(cost, y) ~ a + b'",
    ]
    .map(|model| format!("FIT {model}; {DUMMIES}"));
    assert_errors(&small_cohort(1).guarded(Some(11)), &texts.each_ref().map(|text| (&text[..], NARROW)));
}

#[test]
fn strata_leave_no_term_to_a_few_patients() {
    let text = "FIT cox 'Surv(cost, y) ~ I(k < 10 | k >= 300) + strata(k >= 300)'; SELECT * FROM t";
    assert_errors(&small_cohort(1).guarded(Some(11)), &[(text, NARROW)]);
}

#[test]
fn a_score_is_not_the_rate_of_a_few_patients() {
    let few =
        "SELECT MAX(p) FROM (SELECT PROPENSITY(y, x, x = 1 OR k IN (0, 2, 4, 8, 14)) OVER () AS p FROM t) s";
    let events = format!("SELECT MIN(p) FROM (SELECT PROPENSITY(y, a, b) OVER () AS p FROM ({DUMMIES}) d) s");
    let failed = "PROPENSITY has failed";
    assert_errors(&small_cohort(1).guarded(Some(11)), &[(few, failed), (&events, failed)]);
}

#[test]
fn one_patient_s_rows_pick_no_cell_of_partners() {
    let partners = |treated: &str| {
        format!(
            "SELECT 'cost', AVG(cost), COUNT(*) FROM (SELECT *, MATCHED_PAIR({treated}, cost, 50) OVER (ORDER BY k) AS pair FROM t) s
             WHERE pair IS NOT NULL AND NOT {treated}"
        )
    };
    let engine = small_cohort(20).guarded(Some(11));
    assert_errors(&engine, &[(&partners("k = 5"), "matched fewer than 11 patients")]);
    assert_eq!(
        fit(&engine, &partners("k < 11")).unwrap(),
        fit(&small_cohort(20), &partners("k < 11")).unwrap()
    );
}

#[test]
fn nor_do_they_within_a_partition() {
    let partners = |treated: &str| {
        format!(
            "SELECT (k < 100)::text, AVG(cost), COUNT(*) FROM (
                 SELECT *, MATCHED_PAIR(arm, cost, 50) OVER (PARTITION BY k < 100, k >= 590 ORDER BY k) AS pair
                 FROM (SELECT *, CASE WHEN k < 100 THEN {treated} ELSE x = 1 END AS arm FROM t) a
             ) s WHERE pair IS NOT NULL GROUP BY 1 ORDER BY 1"
        )
    };
    let engine = small_cohort(11).guarded(Some(11));
    let texts = ["k = 5", "k <> 5", "k < 10"].map(partners);
    assert_errors(&engine, &texts.each_ref().map(|text| (&text[..], "in a partition")));
    for text in ["k < 11", "k BETWEEN 30 AND 39"].map(partners) {
        assert_eq!(fit(&engine, &text).unwrap(), fit(&small_cohort(11), &text).unwrap());
    }
}

/// See journal/bugs/B3792.
#[test]
#[should_panic(expected = "in a partition")]
fn known_issue_one_repeated_patient_fails_a_matching_by_site() {
    let ddl = "CREATE TABLE t (id BIGINT NOT NULL, site SMALLINT NOT NULL, x SMALLINT NOT NULL, age SMALLINT NOT NULL);
        CREATE INDEX ON t (id);";
    let row = |k: usize| format!("{},{},{},{}", if k == 2 { 0 } else { k }, k / 22, k % 2, k % 22 / 2);
    let text = "SELECT x::text, COUNT(*) FROM (SELECT *, MATCHED_PAIR(x, age, 5) OVER (PARTITION BY site ORDER BY id) AS pair FROM t) s
        WHERE pair IS NOT NULL GROUP BY 1";
    fit(&engine(ddl, (0..88).map(row)).guarded(Some(11)), text).unwrap();
}

#[test]
#[ignore = "takes minutes"]
fn few_ordinary_models_are_withheld_for_their_contrasts() {
    let folder = tempfile::tempdir().unwrap();
    run_r("cases.R", folder.path(), &[1000, 1079, 3000]);
    let is_narrow = |seed: &usize| {
        let read =
            |kind: &str| std::fs::read_to_string(folder.path().join(format!("{seed}.{kind}"))).unwrap();
        let engine = engine(TABLE, read("rows").lines().map(str::to_owned)).guarded(Some(11));
        let error = fit(&engine, &format!("{} SELECT * FROM t", read("request"))).err();
        println!("{seed} {} {error:?}", read("request").trim());
        error.is_some_and(|error| error.contains(NARROW))
    };
    assert!((1000..1080).into_par_iter().filter(is_narrow).count() <= 4);
}

#[test]
fn a_null_is_in_no_list() {
    let (engine, rows) = (small_cohort(1), "SELECT cost, NULLIF(k % 4, 0) AS code FROM t");
    let [listed, spelled] = ["code %in% 1:2", "!is.na(code) & code < 3"]
        .map(|term| fit(&engine, &format!("FIT linear 'cost ~ I({term})'; {rows}")).unwrap());
    assert_eq!(listed[0], spelled[0]);
}

/// Each pair is one model.
#[test]
fn small_rates_and_weights_keep_their_digits_or_are_an_error() {
    let engine = small_cohort(1);
    for (plain, scaled) in [
        ("poisson 'y ~ age'", "poisson 'I(y/1e6) ~ age' WEIGHTS '1e6'"),
        (
            "logistic 'y ~ 0 + factor(x)' WEIGHTS 'cost/100'",
            "logistic 'y ~ 0 + factor(x)' WEIGHTS 'cost/100 * ifelse(x == 0, 1e7, 1)'",
        ),
    ] {
        let [plain, scaled] =
            [plain, scaled].map(|model| fit(&engine, &format!("FIT {model}; SELECT * FROM t")));
        if let Ok(scaled) = scaled {
            distance(&scaled[1..], &plain.unwrap()[1..]).unwrap();
        }
    }
}

/// A limit of exact answers, which docs/policy.md states. If this fails, that page promises too little.
#[test]
fn known_numbers_can_pad_an_arm() {
    let text = "FIT linear 'ifelse(x == 0 | k == 5, cost, 150) ~ x'; SELECT * FROM t";
    fit(&small_cohort(1).guarded(Some(11)), text).unwrap();
}

#[test]
fn zeros_do_not_pad_an_arm() {
    let text =
        "FIT linear 'cost ~ x + offset(ifelse(x == 0, 150, ifelse(k == 5, 0, cost)))'; SELECT * FROM t";
    assert_errors(&small_cohort(1).guarded(Some(11)), &[(text, "`x` has fewer")]);
}

#[test]
fn noise_hides_no_cell_of_a_few_events() {
    let text = |events: usize, scale: usize| {
        format!(
            "FIT logistic 'I(k < {events} | k >= 100 & y == 1) ~ I((k >= 100 & k < 300) * {scale} + x) + I(k >= 300)'; SELECT * FROM t"
        )
    };
    let engine = small_cohort(1).guarded(Some(11));
    assert_errors(&engine, &[(&text(1, 100), NARROW), (&text(5, 30), NARROW)]);
    fit(&engine, &text(22, 100)).unwrap();
}

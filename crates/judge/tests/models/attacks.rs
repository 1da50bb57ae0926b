//! More ways to one patient, and to a wrong estimate: see journal/review-of-models.md.

use super::{assert_errors, distance, fit, small_cohort};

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

/// See journal/bugs/S2513.
#[test]
#[should_panic(expected = "three patients' mean is shown")]
fn known_issue_two_terms_give_the_mean_of_three_patients() {
    let text = "FIT linear 'cost ~ x + I(x == 1 | k == 4 | k == 6 | k == 8)'; SELECT * FROM t";
    assert!(fit(&small_cohort(1).guarded(Some(11)), text).is_err(), "three patients' mean is shown");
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

#[test]
fn zeros_do_not_pad_an_arm() {
    let text =
        "FIT linear 'cost ~ x + offset(ifelse(x == 0, 150, ifelse(k == 5, 0, cost)))'; SELECT * FROM t";
    assert_errors(&small_cohort(1).guarded(Some(11)), &[(text, "`x` has fewer")]);
}

//! More ways to one patient, and to a wrong estimate: see journal/review-of-models.md.

use super::{assert_errors, small_cohort};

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

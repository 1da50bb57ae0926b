//! Models that would single out a few patients. `k` numbers them.

use trefoil_plan::Disclosure;

use super::{assert_errors, fit, small_cohort};

const DECIDED: &str = "a few patients would decide";
const FEW: &str = "fewer than 11";

#[test]
fn the_policy_changes_no_estimate() {
    let text = "FIT logistic 'y ~ x * age' ITERATIONS 4; SELECT * FROM t";
    assert_eq!(fit(&small_cohort(2).guarded(Some(11)), text).unwrap(), fit(&small_cohort(2), text).unwrap());
}

#[test]
fn weights_offsets_and_leverage_single_nobody_out() {
    assert_errors(
        &small_cohort(1).guarded(Some(11)),
        &[
            ("FIT linear 'cost ~ 1' WEIGHTS 'k == 5'; SELECT * FROM t", FEW),
            ("FIT linear 'cost ~ 1' WEIGHTS 'ifelse(k == 5, 1e9, 1)'; SELECT * FROM t", DECIDED),
            ("FIT linear 'cost ~ 1' WEIGHTS 'ifelse(k < 10, 1, 1e-4)'; SELECT * FROM t", DECIDED),
            // The one event that counts has no information, and the coefficient would tell its age.
            (
                "FIT logistic 'y ~ age + offset(ifelse(k == 7, -30, 0))' WEIGHTS 'ifelse(y == 1 & k != 7, 1e-5, 1)'; SELECT * FROM t",
                DECIDED,
            ),
            ("FIT linear 'cost ~ I(k == 5)'; SELECT * FROM t", "`I(k == 5)` has fewer"),
            ("FIT linear 'cost ~ I(age + ifelse(k == 5, 1e6, 0))'; SELECT * FROM t", DECIDED),
            ("FIT linear 'cost ~ x + I(x == 1 | k == 4)'; SELECT * FROM t", DECIDED),
            ("FIT linear 'cost ~ offset(ifelse(k == 5, 0, cost))'; SELECT * FROM t", FEW),
            ("FIT linear 'cost ~ age + offset(ifelse(k == 5, 0, cost) - age)'; SELECT * FROM t", DECIDED),
            (
                "FIT logistic 'y ~ offset(ifelse(k < 7, 0, 40 * y - 20))' ITERATIONS 20; SELECT * FROM t WHERE y = 1 OR k < 240",
                DECIDED,
            ),
            ("FIT poisson 'ifelse(k == 5, 50 * cost, y) ~ 1' ITERATIONS 2; SELECT * FROM t", DECIDED),
            (
                "FIT cox 'Surv(cost, y) ~ age' WEIGHTS 'ifelse(k < 9, 1e4, 1)' ITERATIONS 7; SELECT * FROM t",
                DECIDED,
            ),
        ],
    );
}

#[test]
fn patients_are_counted_and_not_rows() {
    assert_errors(
        &small_cohort(40).guarded(Some(11)),
        &[
            ("FIT linear 'cost ~ 1'; SELECT * FROM t WHERE k < 10", FEW),
            ("FIT linear 'cost ~ I(k < 3)'; SELECT * FROM t", FEW),
            ("FIT linear 'cost ~ x + I(x == 1 | k == 4)'; SELECT * FROM t", DECIDED),
            ("FIT logistic 'y ~ I(k < 30)' ITERATIONS 1; SELECT * FROM t", "`I(k < 30)` has fewer"),
            ("FIT kaplan-meier 'Surv(cost, y) ~ x' TIMES 150; SELECT * FROM t", "one row for each patient"),
            (
                "SELECT AVG(p) FROM (SELECT PROPENSITY(y, k < 3) OVER () AS p FROM t) s",
                "PROPENSITY has failed",
            ),
        ],
    );
}

#[test]
fn one_patient_cannot_be_copied_into_the_rows_of_others() {
    assert_errors(
        &small_cohort(1).guarded(Some(11)),
        &[
            (
                "FIT linear 'v ~ x'; SELECT t.x, t.age + u.cost AS v FROM t, t u WHERE u.k = 5",
                "about one patient",
            ),
            ("FIT linear 'v ~ x'; SELECT x, age + (SELECT MAX(cost) FROM t WHERE k = 5) AS v FROM t", FEW),
            ("FIT linear 'v ~ x'; SELECT x, age + SUM(cost) FILTER (WHERE k = 5) OVER () AS v FROM t", FEW),
            (
                "FIT linear 'v ~ x'; SELECT x, age + FIRST_VALUE(cost) OVER (ORDER BY k) AS v FROM t",
                "about one patient",
            ),
            ("FIT linear 'n ~ age'; SELECT age, COUNT(*) AS n FROM t GROUP BY age", "about one patient"),
            ("FIT linear 'id ~ x'; SELECT * FROM t", "identifier"),
        ],
    );
}

#[test]
fn a_model_needs_a_study() {
    let mut engine = small_cohort(1);
    engine.options.disclosure = Some(Disclosure::self_service(11));
    assert_errors(
        &engine,
        &[
            ("FIT linear 'cost ~ x'; SELECT * FROM t", "needs a study"),
            ("SELECT AVG(p) FROM (SELECT PROPENSITY(y, age) OVER () AS p FROM t) s", "refused by"),
            (
                "SELECT COUNT(p) FROM (SELECT MATCHED_PAIR(y, age, 1) OVER (ORDER BY k) AS p FROM t) s",
                "refused by",
            ),
            (
                "SELECT COUNT(p) FROM (SELECT MATCHED_PAIR(y, age, 1) OVER (PARTITION BY id ORDER BY k) AS p FROM t) s",
                "refused by",
            ),
        ],
    );
}

#[test]
fn an_error_opens_one_flag_and_nothing_else() {
    let engine = small_cohort(1).guarded(Some(11));
    let opened = |rows: &str| {
        let text = format!("FIT linear 'log(cost - 100) ~ x + I(2 * x)'; SELECT * FROM t WHERE k < {rows}");
        let planes = engine.open(&text, &engine.options).unwrap().1;
        Vec::from_iter((0..planes.len()).filter(|&at| (0..planes[at].len()).any(|row| planes[at].get(row))))
    };
    assert_eq!(opened("0").len(), 1);
    assert_eq!(opened("0"), opened("9"));
}

#[test]
fn a_curve_shows_no_step_of_a_few_events() {
    let engine = small_cohort(1).guarded(Some(11));
    let times = Vec::from_iter((100..=200).map(|time| time.to_string())).join(", ");
    let points =
        fit(&engine, &format!("FIT kaplan-meier 'Surv(cost, y) ~ 1' TIMES {times}; SELECT * FROM t"))
            .unwrap();
    let shown = Vec::from_iter((0..=100).filter(|&time| !points[time].1.is_nan()));
    let events = |time: usize| (0..600).filter(|k| k % 7 < 2 && k * 37 % 101 <= time).count();
    assert!(shown.len() > 10 && events(shown[0]) >= 11 && points[100].1.is_nan());
    assert!(shown.windows(2).all(|pair| !(1..11).contains(&(events(pair[1]) - events(pair[0])))));
    assert_errors(&engine, &[("FIT log-rank 'Surv(cost, y) ~ I(k < 30)'; SELECT * FROM t", FEW)]);
}

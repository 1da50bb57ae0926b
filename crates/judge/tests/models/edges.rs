//! Models that have no answer, or an unusual one.

use super::{assert_errors, fit, small_cohort};

#[test]
fn a_model_without_an_answer_says_why() {
    assert_errors(
        &small_cohort(1),
        &[
            ("FIT linear 'cost ~ x'; SELECT * FROM t WHERE k < 0", "no rows"),
            ("FIT linear 'cost ~ x'; SELECT * FROM t WHERE FALSE", "no rows"),
            ("FIT cox 'Surv(cost, y) ~ x' ITERATIONS 1; SELECT * FROM t WHERE k < 0", "no rows"),
            ("FIT cox 'Surv(cost, y) ~ x' ITERATIONS 1; SELECT * FROM t WHERE y = 0", "no events"),
            ("FIT linear 'cost ~ age + x + I(age - 3 * x)'; SELECT * FROM t", "collinear"),
            ("FIT linear 'I(2 * age) ~ age'; SELECT * FROM t", "fits perfectly"),
            ("FIT logistic 'y ~ I(y == 1 & x == 1)' ITERATIONS 25; SELECT * FROM t", "did not converge"),
            ("FIT logistic 'y ~ 1' ITERATIONS 3; SELECT * FROM t WHERE y = 0", "no events"),
            ("FIT logistic 'y ~ age' ITERATIONS 1; SELECT * FROM t", "did not converge"),
            ("FIT logistic 'age ~ x' ITERATIONS 1; SELECT * FROM t", "`age` is neither 0 nor 1"),
            ("FIT poisson 'y ~ offset(log(k))' ITERATIONS 1; SELECT * FROM t", "logarithm of zero"),
            ("FIT linear 'cost ~ x' WEIGHTS 'k - 1'; SELECT * FROM t", "`k - 1` is negative"),
            ("FIT linear 'cost ~ factor(k)'; SELECT * FROM t", "list them"),
            ("FIT linear 'cost ~ agee'; SELECT * FROM t", "agee"),
            ("FIT cox 'cost ~ x'; SELECT * FROM t", "Surv"),
        ],
    );
}

#[test]
fn a_constant_term_is_null_and_a_level_without_rows_is_left_out() {
    let text = "FIT linear 'cost ~ y + factor(x, levels = c(7, 0, 8, 1))'; SELECT * FROM t WHERE k % 7 < 2";
    let terms = fit(&small_cohort(1), text).unwrap();
    let found = Vec::from_iter(terms.iter().map(|term| (term.0.as_str(), term.1.is_nan())));
    assert_eq!(found, [("(Intercept)", false), ("y", true), ("factor(x, levels = c(7, 0, 8, 1))1", false)]);
}

#[test]
fn public_rows_can_be_fitted() {
    let terms =
        fit(&small_cohort(1), "FIT linear 'b ~ a'; SELECT * FROM (VALUES (0, 1), (1, 2), (2, 5)) v (a, b)")
            .unwrap();
    assert!((terms[1].1 - 2.0).abs() < 1e-4 && (terms[1].2 - 3_f64.sqrt().recip()).abs() < 1e-4, "{terms:?}");
}

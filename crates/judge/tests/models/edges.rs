//! Models that have no answer, or an unusual one.

use super::{assert_errors, distance, fit, printed, small_cohort};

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
            (
                "FIT linear 'cost ~ 0 + factor(x)' WEIGHTS 'ifelse(x == 1, 1e-9, 1)'; SELECT * FROM t",
                "beyond the precision",
            ),
            ("FIT logistic 'age ~ x' ITERATIONS 1; SELECT * FROM t", "`age` is neither 0 nor 1"),
            ("FIT poisson 'y ~ offset(log(k))' ITERATIONS 1; SELECT * FROM t", "logarithm of zero"),
            ("FIT linear 'cost ~ x' WEIGHTS 'k - 1'; SELECT * FROM t", "`k - 1` is negative"),
            ("FIT linear 'cost ~ factor(k)'; SELECT * FROM t", "list them"),
            ("FIT linear 'cost ~ agee'; SELECT * FROM t", "agee"),
            (
                "FIT kaplan-meier 'Surv(cost, y) ~ log2(x + 1)' TIMES 150; SELECT * FROM t",
                "cannot name groups",
            ),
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

/// See journal/bugs/W3730.
#[test]
fn a_large_intercept_keeps_its_last_digits() {
    let [near, far, farther] = [0_u64, 9_000_000_000, 900_000_000_000_000].map(|origin| {
        let text = format!("FIT linear 'c ~ x'; SELECT x, cost * 0.0001 + {origin} AS c FROM t");
        let intercept = printed(&small_cohort(1), &text).unwrap().swap_remove(0);
        [1, 5, 6]
            .map(|at| intercept[at].to_string().replacen(&origin.to_string(), "0", 1).parse::<f64>().unwrap())
    });
    // The standard error is 0.00017.
    let is_near = |found: [f64; 3]| found.iter().zip(near).all(|(a, b)| (a - b).abs() < 2e-8);
    assert!(is_near(far) && is_near(farther), "{near:?} {far:?} {farther:?}");
}

#[test]
fn public_rows_can_be_fitted() {
    let terms =
        fit(&small_cohort(1), "FIT linear 'b ~ a'; SELECT * FROM (VALUES (0, 1), (1, 2), (2, 5)) v (a, b)")
            .unwrap();
    assert!((terms[1].1 - 2.0).abs() < 1e-4 && (terms[1].2 - 3_f64.sqrt().recip()).abs() < 1e-4, "{terms:?}");
}

#[test]
fn models_that_are_equal_on_paper_agree() {
    let engine = small_cohort(1);
    let intercept = |model: &str, v: &str| {
        fit(&engine, &format!("FIT linear {model}; SELECT *, {v} AS v FROM t")).unwrap()[..1].to_vec()
    };
    let (weighted, quiet) = ("'cost ~ x * age' WEIGHTS 'v'", "cost * (1 + x * 100000)");
    for (a, b) in [
        (
            (weighted, "CASE x WHEN 1 THEN 3 ELSE 100 END"),
            (weighted, "CASE x WHEN 1 THEN 3.00000000000 ELSE 100 END"),
        ),
        (("'v ~ x' ROBUST", quiet), ("'v ~ x' ROBUST", "cost")),
        (("'cost ~ log1p(v)'", "age * 0.0000000001"), ("'cost ~ v'", "age")),
    ] {
        distance(&intercept(a.0, a.1), &intercept(b.0, b.1)).expect(a.0);
    }
}

/// Over so short a range a logarithm is a straight line, which changes no ratio of a slope to its error.
#[test]
fn the_logarithm_of_a_narrow_column_keeps_its_differences() {
    let engine = small_cohort(1);
    let [found, expected] = ["log(v)", "cost"].map(|outcome| {
        let text = format!("FIT linear '{outcome} ~ x'; SELECT *, 1000 + cost * 0.000001 AS v FROM t");
        let (_, slope, error) = fit(&engine, &text).unwrap()[1];
        slope / error
    });
    assert!((found - expected).abs() <= 1e-3, "{} standard errors apart", found - expected);
}

#[test]
fn a_timestamp_counts_in_seconds() {
    let engine = small_cohort(1);
    let by = |v: &str| fit(&engine, &format!("FIT linear 'cost ~ v'; SELECT *, {v} AS v FROM t")).unwrap();
    for (timestamp, seconds) in [
        ("TIMESTAMP '1970-01-01 00:00:01' + age * INTERVAL '1 hour'", "1 + age * 3600"),
        ("CAST(DATE '1970-01-01' + age AS TIMESTAMP)", "age * 86400"),
    ] {
        distance(&by(timestamp), &by(seconds)).expect(timestamp);
    }
    let monthly =
        "SELECT MATCHED_PAIR(x, DATE '2020-01-01' + k, INTERVAL '1 month') OVER (ORDER BY id) FROM t";
    assert_errors(&engine, &[(monthly, "no timestamp or interval")]);
}

#[test]
fn times_are_tied_within_r_s_tolerance_and_no_further() {
    let engine = small_cohort(1);
    for model in ["log-rank 'Surv(v, y) ~ x'", "cox 'Surv(v, y) ~ cost + strata(x)'"] {
        let by =
            |v: &str| fit(&engine, &format!("FIT {model}; SELECT *, {v} AS v FROM t WHERE k > 9")).unwrap();
        for (near, exact) in [
            ("(k + age % 5)::float / 12 - k::float / 12", "age % 5"),
            ("age % 5 * 0.001 + k % 3 * 0.00000001", "age % 5"),
            ("age % 5 * 100000000 + k % 3", "age % 5"),
            ("age % 5 * 20000000 + k % 3", "age % 5 * 3 + k % 3"),
        ] {
            distance(&by(near), &by(exact)).expect(near);
        }
    }
}

#[test]
fn conditions_and_numbers_stand_for_each_other() {
    let engine = small_cohort(1);
    for (in_r, in_sql) in [
        ("(age - 65) * (age > 65)", "GREATEST(age - 65, 0)"),
        ("(x & age > 65) + !y", "x * (age > 65)::int + 1 - y"),
        ("ifelse(x / 3, age, b) + (b == 1)", "x * age + (2 - x) * y"),
        ("b + (age %in% 64:18)", "y + (age <= 64)::int"),
    ] {
        let by = |term: &str| {
            let text = format!("FIT linear 'cost ~ {term}'; SELECT *, y = 1 AS b, {in_sql} AS v FROM t");
            Vec::from_iter(fit(&engine, &text).unwrap().into_iter().map(|it| (String::new(), it.1, it.2)))
        };
        distance(&by(&format!("I({in_r})")), &by("v")).expect(in_r);
    }
}

/// See journal/bugs/W3341 and B3342.
#[test]
fn a_text_in_a_formula_stays_a_text() {
    let engine = small_cohort(1);
    let rows = "SELECT *, CASE x WHEN 1 THEN '7  ' ELSE 'ICU' END AS ward FROM t";
    let by = |term: &str| fit(&engine, &format!("FIT linear 'cost ~ {term}'; {rows}"));
    for term in
        [r#"ifelse(age > 50, "3", x)"#, r#"I(age > ("50"))"#, r#"I(x == "01")"#, r#"I(x %in% c("1.0"))"#]
    {
        let error = by(term).unwrap_err();
        assert!(error.contains("leave out its quotes"), "{term}: {error}");
    }
    assert!(by(r#"I((x == 1) == "true")"#).unwrap_err().contains("write TRUE or FALSE"));
    let slope = |term: &str| by(term).unwrap()[1].1;
    for term in
        [r#"I(x == "0")"#, r#"ifelse(x == 1, "1", "2")"#, r#"relevel(ward, ref = "7")"#, r#"I(ward > "8")"#]
    {
        assert!((slope(term) + slope("x")).abs() < 1e-4, "{term}");
    }
}

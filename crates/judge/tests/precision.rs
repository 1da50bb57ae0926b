//! Logarithms, powers and quotients have PostgreSQL's digits, to the last.

use trefoil_judge::{Oracle, Verdict};

/// Judges `expression` of 3,000 numbers `x` from 0.001 to about `10^10`, which meet every row of the tables.
fn judge(expression: &str) -> Verdict {
    let numbers = "SELECT i, (i::bigint * i * i * 379 + i * 7919 % 1000) * 0.001 AS x FROM generate_series(1, 3000) g (i)";
    let sql = format!("SELECT i, {expression} FROM ({numbers}) t ORDER BY 1");
    Oracle::open().unwrap().judge(&sql).unwrap()
}

fn check(expression: &str) {
    let verdict = judge(expression);
    assert!(matches!(verdict, Verdict::Right { rows: 3000, .. }), "{expression}: {verdict:?}");
}

#[test]
fn a_logarithm_is_right() {
    check("LN(ROUND(x, 25)) * 10000000 % 1");
}

#[test]
fn an_exponential_is_right() {
    check("EXP(ROUND(x % 1, 25)) * 10000 % 1");
    check("EXP(ROUND(x % 90 - 10, 1)), EXP(ROUND(x % 30 - 10, 25)), EXP(ROUND(-(x % 50), 25)) * 1e20");
}

#[test]
fn a_power_is_right() {
    check("POWER(ROUND(x, 10), (i % 45 - 25) / 10.0), POWER(ROUND(1 + i / 200000.0, 16), i)");
}

#[test]
fn a_quotient_has_the_same_text() {
    check("(x / i)::text, ((i - 1500) / x)::text, (x * x / 7)::text, (1e4 * i / (i % 13 + 1))::text");
}

#[test]
fn roots_and_logarithms_keep_as_many_digits() {
    check("SQRT(x), SQRT(1 / x), LN(x), LN(1 + 1 / x), LOG(x), LOG(i + 0.5, x), (x / 7)::float::numeric");
}

/// A difference of two floats that are not the same would not be zero.
#[test]
fn floats_are_right_to_the_last_bit() {
    check(
        "x::float / i * i - x::float, (SQRT(x::float) * SQRT(x::float) - x::float), x::float + 0.1 - x::float - 0.1",
    );
}

#[test]
fn digits_that_cannot_be_worked_out_are_an_error() {
    for sql in ["SELECT EXP(ROUND(80, 25)) % 1", "SELECT LN(ROUND(7, 30) * ROUND(1, 20))", "SELECT EXP(-300)"]
    {
        let verdict = Oracle::open().unwrap().judge(sql).unwrap();
        assert!(matches!(&verdict, Verdict::Refused(why) if !why.contains("panicked")), "{sql}: {verdict:?}");
    }
}

#[test]
fn a_power_that_may_have_over_36_digits_is_right_or_an_error() {
    for expression in [
        "EXP(ROUND(x % 90 - 10, 25))",
        "POWER(ROUND(x, 25), (i % 50 - 25) / 10.0)",
        "POWER(ROUND(1 + i / 200000.0, 25), i)",
    ] {
        match judge(expression) {
            Verdict::Refused(why) => assert!(why.contains("digits"), "{expression}: {why}"),
            verdict => {
                assert!(matches!(verdict, Verdict::Right { rows: 3000, .. }), "{expression}: {verdict:?}")
            }
        }
    }
}

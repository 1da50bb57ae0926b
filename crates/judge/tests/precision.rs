//! Logarithms, powers and quotients have PostgreSQL's digits, further than an answer shows them.

use trefoil_judge::{Oracle, Verdict};

/// Judges `expression` of 3,000 numbers `x` from 0.001 to about `10^10`, which meet every row of the tables.
fn check(expression: &str) {
    let numbers = "SELECT i, (i::bigint * i * i * 379 + i * 7919 % 1000) * 0.001 AS x FROM generate_series(1, 3000) g (i)";
    let sql = format!("SELECT i, {expression} FROM ({numbers}) t ORDER BY 1");
    let verdict = Oracle::open().unwrap().judge(&sql).unwrap();
    assert!(matches!(verdict, Verdict::Right { rows: 3000, .. }), "{expression}: {verdict:?}");
}

/// The judge allows an error of `10^-12`. Of `y * 10^7 % 1` that is an error in `y` of `10^-19`.
#[test]
fn a_logarithm_is_right_to_19_digits() {
    check("LN(ROUND(x, 25)) * 10000000 % 1");
}

#[test]
fn an_exponential_is_right_to_17_digits() {
    check("EXP(ROUND(x % 1, 25)) * 10000 % 1");
    check("EXP(ROUND(x % 90 - 10, 25)), EXP(ROUND(-(x % 50), 25)) * 1e20");
}

#[test]
fn a_power_is_right() {
    check("POWER(ROUND(x, 25), (i % 50 - 25) / 10.0), POWER(ROUND(1 + i / 200000.0, 25), i)");
}

#[test]
fn a_quotient_has_the_same_text() {
    check("(x / i)::text, ((i - 1500) / x)::text, (x * x / 7)::text, (1e4 * i / (i % 13 + 1))::text");
}

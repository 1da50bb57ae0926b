//! Random models of random tables, against `glm` and `coxph`.

use std::ops::RangeInclusive;

use rayon::prelude::*;
use trefoil_judge::Plain;

use super::exact::least_squares;
use super::{Term, distance, engine, fit, printed, run_r, terms_of};

pub const TABLE: &str = "CREATE TABLE t (
    id BIGINT NOT NULL, age SMALLINT NOT NULL, year INTEGER NOT NULL CHECK (year BETWEEN 1900 AND 2100),
    visits INTEGER NOT NULL, smoker BOOLEAN NOT NULL, charge DECIMAL(12, 2) NOT NULL, lab DECIMAL(9, 4),
    race VARCHAR(5) NOT NULL CHECK (race IN ('asian', 'black', 'other', 'white')),
    site SMALLINT NOT NULL CHECK (site BETWEEN 0 AND 3), rare INTEGER NOT NULL, w DECIMAL(9, 3) NOT NULL,
    treated SMALLINT NOT NULL CHECK (treated IN (0, 1)), span INTEGER NOT NULL, event SMALLINT NOT NULL,
    stays INTEGER NOT NULL, cost DECIMAL(12, 2) NOT NULL, died SMALLINT NOT NULL, days INTEGER NOT NULL
); CREATE INDEX ON t (id);";

/// These seeds give hard tables, for which an error is right too.
const STRAINED: RangeInclusive<usize> = 9000..=9119;
const ODD: RangeInclusive<usize> = 10_000..=10_999;

/// Replaces R's numbers in `expected` with those of the exact solution. All estimates are counted from that, so that doubles
/// can hold them.
fn fit_from_exact(
    engine: &Plain,
    text: &str,
    design: &str,
    expected: &mut [Term],
) -> Result<Vec<Term>, String> {
    let rows = printed(engine, text)?;
    let exact = least_squares(design, text.contains("ROBUST"));
    assert_eq!(rows.len(), exact.len(), "{text}");
    let terms = rows.iter().zip(exact).zip(expected).map(|((row, exact), expected)| {
        let cell = |at: usize| row[at].to_string();
        (expected.1, expected.2) = (0.0, exact.std_error);
        (cell(0), exact.excess_of(&cell(1)), cell(2).parse().unwrap())
    });
    Ok(terms.collect())
}

fn compare(seeds: RangeInclusive<usize>, most_rows: usize) {
    let folder = tempfile::tempdir().unwrap();
    run_r("cases.R", folder.path(), &[*seeds.start(), *seeds.end(), most_rows]);
    let is_wrong = |seed: &usize| {
        let read =
            |kind: &str| std::fs::read_to_string(folder.path().join(format!("{seed}.{kind}"))).unwrap();
        let (engine, request) = (engine(TABLE, read("rows").lines().map(str::to_owned)), read("request"));
        let (text, mut expected) = (format!("{request} SELECT * FROM t"), terms_of(&read("terms")));
        let found = match ODD.contains(seed) && request.starts_with("FIT linear") {
            true => fit_from_exact(&engine, &text, &read("design"), &mut expected),
            false => fit(&engine, &text),
        };
        let outcome = match found {
            // R leaves out the later of two collinear terms.
            Err(error) if error.contains("collinear") && expected.iter().any(|term| term.1.is_nan()) => {
                Ok(0.0)
            }
            Err(error) if STRAINED.contains(seed) || ODD.contains(seed) => {
                println!("{seed} fails: {error}");
                Ok(0.0)
            }
            found => found.and_then(|found| distance(&found, &expected)),
        };
        println!("{seed} {} {outcome:?}", request.trim());
        outcome.is_err()
    };
    assert_eq!(seeds.into_par_iter().filter(is_wrong).collect::<Vec<_>>(), [0; 0]);
}

#[test]
fn each_family_equals_r_with_and_without_weights() {
    compare(0..=7, 1500);
}

#[test]
#[ignore = "takes minutes"]
fn two_hundred_random_models_equal_r() {
    compare(1000..=1199, 5000);
}

#[test]
#[ignore = "takes minutes"]
fn models_of_half_a_million_rows_equal_r() {
    (2000..2008).for_each(|seed| compare(seed..=seed, 500_000));
}

#[test]
#[ignore = "takes minutes"]
fn a_strained_model_equals_r_or_fails() {
    compare(STRAINED, 2000);
}

#[test]
#[ignore = "takes minutes"]
fn a_thousand_models_of_odd_tables_equal_r_or_fail() {
    compare(ODD, 1500);
}

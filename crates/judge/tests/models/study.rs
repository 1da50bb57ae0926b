//! Curves, the log-rank test, propensity scores and matching.

use std::collections::BTreeMap;

use super::{distance, engine, fit, run_r, small_cohort, terms_of};

fn compare(rows: usize) {
    let folder = tempfile::tempdir().unwrap();
    run_r("study.R", folder.path(), &[rows]);
    let read = |name: &str| std::fs::read_to_string(folder.path().join(name)).unwrap();
    let ddl = "CREATE TABLE t (
        id BIGINT NOT NULL, age SMALLINT, sex CHAR(1) CHECK (sex IN ('F', 'M', 'U')), treated SMALLINT, days SMALLINT, event SMALLINT
    ); CREATE INDEX ON t (id);";
    let engine = engine(ddl, read("rows").lines().map(str::to_owned)).guarded(Some(11));
    for (name, request) in [
        ("curves", "kaplan-meier 'Surv(days, event) ~ factor(treated, 0:1)' TIMES 30, 90, 365"),
        ("test", "log-rank 'Surv(days, event) ~ factor(treated, 0:1) + strata(sex)'"),
        (
            "weighted",
            "cox 'Surv(days, event) ~ treated' WEIGHTS '1 / ifelse(treated == 1, ps, 1 - ps)' ROBUST ITERATIONS 5",
        ),
    ] {
        let mut found = fit(
            &engine,
            &format!("FIT {request}; SELECT *, PROPENSITY(treated, age, sex) OVER () AS ps FROM t"),
        )
        .unwrap();
        found.iter_mut().for_each(|term| term.0 = term.0.replace("factor(treated, 0:1)", "treated"));
        println!("{name}: {}", distance(&found, &terms_of(&read(name))).unwrap());
    }
}

#[test]
fn curves_tests_and_weights_by_a_score_equal_r() {
    compare(2000);
}

#[test]
#[ignore = "takes minutes"]
fn a_study_of_half_a_million_rows_equals_r() {
    compare(500_000);
}

/// With one flag for a covariate, the score is the share of the treated among those who have the same.
#[test]
fn a_score_is_a_numeric_like_any_other() {
    let engine = small_cohort(1).guarded(Some(11));
    let ask = |score: &str| {
        let sql = format!(
            "SELECT x, SUM(w), MAX(w) FROM (SELECT x, 1 / {score} AS w FROM t WHERE k < 140) s GROUP BY 1 ORDER BY 1"
        );
        Vec::from_iter(
            engine
                .run(&sql)
                .unwrap()
                .rows
                .concat()
                .into_iter()
                .map(|cell| cell.unwrap().parse::<f64>().unwrap()),
        )
    };
    let expected = ask("CASE x WHEN 0 THEN 0.400000000 ELSE 0.200000000 END");
    let found = ask("PROPENSITY(k % 10 < 3, x / 3.0) OVER ()");
    assert!((0..6).all(|at| (found[at] - expected[at]).abs() <= expected[at] * 1e-7), "{found:?}");
}

/// A row's site, arm and score.
type Candidate = (u64, u64, u64);

/// The rows of each pair that the engine makes, treated first.
fn matched(rows: &[Candidate], caliper: u64) -> Vec<[usize; 2]> {
    let ddl = "CREATE TABLE t (id BIGINT NOT NULL, site SMALLINT, arm SMALLINT, score BIGINT); CREATE INDEX ON t (id);";
    let lines = rows.iter().enumerate().map(|(id, (site, arm, score))| format!("{id},{site},{arm},{score}"));
    let engine = engine(ddl, lines.chain(["-1,0,1,".to_owned(), "-2,0,,5".to_owned()]));
    let sql = format!(
        "SELECT MATCHED_PAIR(arm, score, {caliper}) OVER (PARTITION BY site ORDER BY id), id FROM t ORDER BY arm DESC"
    );
    let mut pairs = BTreeMap::<_, Vec<usize>>::new();
    for row in engine.run(&sql).unwrap().rows.into_iter().filter(|row| row[0].is_some()) {
        pairs.entry(row[0].clone()).or_default().push(row[1].as_ref().unwrap().parse().unwrap());
    }
    let mut pairs = Vec::from_iter(pairs.into_values().map(|pair| pair.try_into().unwrap()));
    pairs.sort_unstable();
    pairs
}

fn closest_first(rows: &[Candidate], caliper: u64) -> Vec<[usize; 2]> {
    let gap = |&[a, b]: &[usize; 2]| rows[a].2.abs_diff(rows[b].2);
    let all = (0..rows.len()).flat_map(|a| (0..rows.len()).map(move |b| [a, b]));
    let mut pairs =
        Vec::from_iter(all.filter(|pair @ &[a, b]| {
            rows[a].0 == rows[b].0 && rows[a].1 > rows[b].1 && gap(pair) <= caliper
        }));
    pairs.sort_by_key(gap);
    let mut is_taken = vec![false; rows.len()];
    pairs.retain(|pair| {
        let is_free = pair.iter().all(|&row| !is_taken[row]);
        pair.iter().for_each(|&row| is_taken[row] |= is_free);
        is_free
    });
    pairs.sort_unstable();
    pairs
}

#[test]
fn matching_takes_the_closest_pair_first() {
    use rand::{RngExt, SeedableRng};
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    for (treated, scores, caliper) in [(0.5, 1 << 40, 1 << 40), (0.3, 1 << 40, 1 << 31), (0.4, 9, 0)] {
        let mut row = |_| {
            (random.random_range(0..2), random.random_bool(treated).into(), random.random_range(0..scores))
        };
        let rows: Vec<Candidate> = (0..1500).map(&mut row).collect();
        // Among equal scores, any choice will do.
        let [found, expected] = [matched(&rows, caliper), closest_first(&rows, caliper)].map(|pairs| {
            let mut values = Vec::from_iter(pairs.iter().map(|pair| pair.map(|row| rows[row])));
            values.sort_unstable();
            values
        });
        assert!(found.len() > 200);
        assert_eq!(found, expected);
    }
}

#[test]
fn the_number_of_a_pair_tells_nothing_of_rows_that_are_left_out() {
    let sql = "SELECT k, MATCHED_PAIR(y, age, 1) OVER (ORDER BY id) FROM t WHERE k >= 20 ORDER BY 1";
    assert_eq!(small_cohort(1).run(sql).unwrap().rows, small_cohort(30).run(sql).unwrap().rows);
}

#[test]
fn a_filter_on_the_partition_changes_no_pair() {
    let engine = small_cohort(1);
    let rows = |filter: &str| {
        let pairs = "SELECT x, id, MATCHED_PAIR(y, age, 1) OVER (PARTITION BY x ORDER BY id) FROM t";
        engine.run(&format!("SELECT * FROM ({pairs}) m WHERE {filter} ORDER BY x, id")).unwrap().rows
    };
    assert_eq!([rows("x = 0"), rows("x = 1")].concat(), rows("TRUE"));
}

#[test]
fn a_score_takes_a_skewed_covariate() {
    let (engine, rows) = (small_cohort(1), "SELECT y = 1 OR k < 60 AS a, 100000 / (k + 1) AS v FROM t");
    assert!(fit(&engine, &format!("FIT logistic 'a ~ v'; {rows}")).unwrap_err().contains("converge"));
    let sql =
        format!("SELECT SUM(ps - a::int) FROM (SELECT a, PROPENSITY(a, v) OVER () AS ps FROM ({rows}) r) s");
    let excess: f64 = engine.run(&sql).unwrap().rows[0][0].as_ref().unwrap().parse().unwrap();
    assert!(excess.abs() < 1e-3, "the scores add up to the number of the treated, less {excess}");
}

//! The operators that sort, with the timeline's scans off, give DuckDB's answers.

use trefoil_judge::{Choices, Class, Court, Data, query};
use trefoil_plan::{Options, SortOptions};

/// Small tables are cut into many chunks, and are not joined by comparing all pairs. With every
/// third seed they may take the other shortcuts.
fn options(seed: u64, scans: bool) -> Options {
    let shortcuts = seed % 3 == 2;
    let sort = SortOptions {
        join_rows: Some(400),
        few_pairs: 0,
        few_rows: if shortcuts { 100 } else { 0 },
        counts_small_groups: shortcuts,
        chunk_len: 32,
    };
    Options { scans, sort }
}

/// Judges each query on the data of `seed`. One that has too many pairs is given more room.
fn check(court: &mut Court, seed: u64, scans: bool, queries: impl IntoIterator<Item = String>) {
    court.load(&Data::hostile(&court.schema, seed)).unwrap();
    for sql in queries {
        let Ok(wanted) = court.duckdb.run(&sql).unwrap() else { continue };
        let roomy = Options { scans, sort: SortOptions { few_pairs: 0, ..SortOptions::default() } };
        let run =
            court.plain.run_with(&sql, &options(seed, scans)).or_else(|_| court.plain.run_with(&sql, &roomy));
        let rows = run.unwrap_or_else(|error| panic!("data {seed}: {error}\n{sql}")).rows;
        if wanted.difference(&rows, false).is_some() {
            // DuckDB's optimiser has bugs too, so its plainest plan has the last word.
            let plainest =
                court.duckdb.run(&format!("PRAGMA disable_optimizer; {sql}")).unwrap().unwrap_or(wanted);
            assert_eq!(plainest.difference(&rows, false), None, "data {seed}\n{sql}");
            court.duckdb.run("PRAGMA enable_optimizer").unwrap().unwrap();
        }
    }
}

/// The seeds from `TREFOIL_SEEDS=first..end`, or a few.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let given = std::env::var("TREFOIL_SEEDS").ok();
    let range = given.as_ref().and_then(|range| range.split_once(".."));
    range.map_or(0..usual, |(first, end)| first.parse().unwrap()..end.parse().unwrap())
}

fn check_random(class: Class) {
    let mut court = Court::open().unwrap();
    for seed in seeds(6) {
        let queries = (10 * seed..10 * seed + 10).map(|seed| query(&mut Choices::random(seed), class));
        check(&mut court, seed, false, queries);
    }
}

fn check_listed(queries: &str) {
    let mut court = Court::open().unwrap();
    for seed in seeds(4) {
        let queries: Vec<String> = queries.split_terminator(";\n").map(str::to_owned).collect();
        // With scans on, the stored order spares some of the sorts.
        check(&mut court, seed, seed % 2 == 1, queries.clone());
        queries.iter().for_each(|sql| drop(court.duckdb.run(sql).unwrap().expect(sql)));
    }
}

#[test]
fn random_cohort_queries() {
    check_random(Class::Cohort);
}

#[test]
fn random_general_queries() {
    check_random(Class::General);
}

#[test]
fn joins() {
    check_listed(include_str!("sorting/joins.sql"));
}

#[test]
fn folded_joins() {
    check_listed(include_str!("sorting/folded.sql"));
}

#[test]
fn groups_and_windows() {
    check_listed(include_str!("sorting/groups.sql"));
}

#[test]
fn passing_the_bound_is_an_error_that_says_how_to_raise_it() {
    let mut court = Court::open().unwrap();
    court.load(&Data::hostile(&court.schema, 1)).unwrap();
    let sql = "SELECT a.dx_code, b.charge FROM encounters a JOIN encounters b USING (hospital_id)";
    let pairs = court.duckdb.run(sql).unwrap().unwrap().rows.len();
    let ask =
        |rows: usize| court.plain.run_with(&format!("SET join_rows = {rows}; {sql}"), &options(0, false));
    assert_eq!(ask(pairs).unwrap().rows.len(), pairs);
    assert!(ask(pairs / 2).err().unwrap().to_string().contains("SET join_rows"));
}

//! The operators that sort, with the timeline's scans off, give PostgreSQL's answers.

use trefoil_judge::{Choices, Class, Data, Oracle, Verdict, query};
use trefoil_plan::{Options, Shuffles, SortOptions};

/// Small tables are cut into many chunks, and are not joined by comparing all pairs. With every
/// third seed they may take the other shortcuts. With half of the seeds, every sort shuffles.
fn options(seed: u64, scans: bool) -> Options {
    let shortcuts = seed % 3 == 2;
    let sort = SortOptions {
        prefers_keys: seed % 5 < 3,
        join_rows: Some(400),
        few_pairs: 0,
        few_rows: if shortcuts { 100 } else { 0 },
        counts_small_groups: shortcuts,
        chunk_len: 32,
        shuffles: if seed % 4 < 2 { Shuffles::Always } else { Shuffles::Never },
    };
    Options { scans, sort, ..Options::default() }
}

/// Each query's verdict on the data of `seed`, with the query.
fn verdicts(
    oracle: &mut Oracle,
    seed: u64,
    scans: bool,
    queries: impl Iterator<Item = String>,
) -> Vec<(Verdict, String)> {
    oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
    oracle.plain.options = options(seed, scans);
    queries.map(|sql| (oracle.judge(&sql).unwrap(), sql)).collect()
}

/// The seeds from `TREFOIL_SEEDS=first..end`, or a few.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let given = std::env::var("TREFOIL_SEEDS").ok();
    let range = given.as_ref().and_then(|range| range.split_once(".."));
    range.map_or(0..usual, |(first, end)| first.parse().unwrap()..end.parse().unwrap())
}

fn check_random(class: Class) {
    let mut oracle = Oracle::open().unwrap();
    for seed in seeds(6) {
        let queries = (10 * seed..10 * seed + 10).map(|seed| query(&mut Choices::random(seed), class));
        for (verdict, sql) in verdicts(&mut oracle, seed, false, queries) {
            assert!(
                matches!(verdict, Verdict::Right { .. } | Verdict::Rejected(_) | Verdict::Unjudged(_)),
                "data {seed}: {verdict:?}\n{sql}"
            );
        }
    }
}

fn check_listed(queries: &str) {
    let mut oracle = Oracle::open().unwrap();
    for seed in seeds(4) {
        let queries = queries.split_terminator(";\n").map(str::to_owned);
        // With scans on, the secondary index spares some of the sorts.
        for (verdict, sql) in verdicts(&mut oracle, seed, seed % 2 == 1, queries) {
            assert!(matches!(verdict, Verdict::Right { .. }), "data {seed}: {verdict:?}\n{sql}");
        }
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
fn many_rows_in_few_groups_are_folded_block_by_block() {
    let mut oracle = Oracle::open().unwrap();
    let data = Data::hostile(&oracle.schema, 1, 150);
    assert!(data.tables[1].len() >= 64 * 64, "there are enough rows for blocks of 64");
    oracle.load(&data).unwrap();
    oracle.plain.options = options(0, false);
    oracle.plain.options.sort.chunk_len = 256;
    let sql = "SELECT enc_type, COUNT(*), AVG(charge), MIN(admit_date), MAX(dx_code), VAR_POP(dx_group),
               SUM(length_of_stay - 3) FILTER (WHERE dx_group = 530 AND hospital_id = 18)
               FROM encounters WHERE provider_id <> 2 GROUP BY 1";
    assert!(matches!(oracle.judge(sql).unwrap(), Verdict::Right { rows: 4, .. }));
}

#[test]
fn only_rows_that_match_raise_errors() {
    let mut oracle = Oracle::open().unwrap();
    for seed in [1, 2] {
        oracle.load(&Data::hostile(&oracle.schema, 1, 1)).unwrap();
        let error = |sql: &str| {
            oracle.plain.run_with(sql, &options(seed, false)).err().map(|error| error.to_string())
        };
        let scalar = |more: &str| {
            error(&format!(
                "SELECT (SELECT drug_id FROM medications m WHERE m.hospital_id = p.hospital_id {more}) FROM patients p"
            ))
        };
        assert!(scalar("").unwrap().contains("more than one row"));
        assert_eq!(scalar("AND drug_id = 4000"), None);

        let quotient = |divisor: &str| {
            error(&format!(
                "SELECT SUM(100 / {divisor}) FROM encounters e JOIN medications m ON e.length_of_stay = m.days_supply"
            ))
        };
        assert!(quotient("(e.length_of_stay - m.days_supply)").unwrap().contains("division by zero"));
        // Some stays are 0, but no supply is.
        assert_eq!(quotient("e.length_of_stay"), None);
    }
}

#[test]
fn passing_the_bound_is_an_error_that_says_how_to_raise_it() {
    let mut oracle = Oracle::open().unwrap();
    oracle.load(&Data::hostile(&oracle.schema, 1, 1)).unwrap();
    let sql = "SELECT a.dx_code, b.charge FROM encounters a JOIN encounters b USING (hospital_id)";
    let Verdict::Right { rows: pairs, .. } = oracle.judge(sql).unwrap() else { panic!("a wrong answer") };
    let ask =
        |rows: usize| oracle.plain.run_with(&format!("SET join_rows = {rows}; {sql}"), &options(0, false));
    assert_eq!(ask(pairs).unwrap().rows.len(), pairs);
    assert!(ask(pairs / 2).err().unwrap().to_string().contains("SET join_rows"));
}

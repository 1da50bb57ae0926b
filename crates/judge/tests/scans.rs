//! The timeline's rules: which shapes they take, what those cost, and that they agree with sorting.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use test_case::test_matrix;
use trefoil_ingest::Timeline;
use trefoil_judge::{Choices, Class, Data, Method, Oracle, SCHEMA, Verdict, query};
use trefoil_plan::{Options, Purpose, Query, Sets, Shuffles, SortOptions, compile};
use trefoil_schema::{Datum, Order, Schema, Sizes};

fn queries(file: &str) -> impl Iterator<Item = &str> {
    file.split_terminator(";\n").map(str::trim)
}

fn judge_all(file: &str, is_expected: impl Fn(Method) -> bool) {
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..4 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        oracle.plain.options.prefers_projections = seed % 2 == 1;
        for sql in queries(file) {
            let verdict = oracle.judge(sql).unwrap();
            assert!(
                matches!(verdict, Verdict::Right { method, .. } if is_expected(method)),
                "{verdict:?} on data {seed}:\n{sql}"
            );
        }
    }
}

#[test]
fn cohort_queries_are_answered_by_scans() {
    judge_all(include_str!("scans/cohorts.sql"), |method| method == Method::Scans);
}

#[test]
fn queries_that_ignore_duplicates_are_answered() {
    judge_all(include_str!("scans/duplicates.sql"), |_| true);
}

#[test]
fn shapes_with_no_rule_are_still_answered() {
    judge_all(include_str!("scans/sorted.sql"), |_| true);
}

#[test]
fn products_of_differences_between_two_rows_are_multiplied_out() {
    judge_all(include_str!("scans/products.sql"), |method| method == Method::Scans);
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..12 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        let sql = query(&mut Choices::random(seed), Class::Shape("products of pairs", false));
        let verdict = oracle.judge(&sql).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
    }
}

/// At these sizes scans are cheaper wherever they can do it, so the sorts have to be asked for.
#[test]
fn rows_that_are_sorted_within_their_keys_come_back_with_the_right_values() {
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..4 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        let options = &mut oracle.plain.options;
        (options.prefers_sorts, options.prefers_projections) = (true, seed % 2 == 1);
        options.sort.shuffles = if seed < 2 { Shuffles::Always } else { Shuffles::Never };
        for sql in queries(include_str!("scans/reordered.sql")) {
            let verdict = oracle.judge(sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
        }
    }
}

#[test]
fn patients_are_counted_by_their_number_of_rows_however_large() {
    let mut oracle = Oracle::open().unwrap();
    let mut data = Data::hostile(&oracle.schema, 0, 1);
    let row = data.tables[1][0].clone();
    for (patient, rows) in
        [(9001, 511), (9002, 512), (9003, 512), (9004, 700), (9005, 255), (9006, 256), (9007, 256)]
    {
        data.tables[1].extend(std::iter::repeat_n([&[Datum::Integer(patient)], &row[1..]].concat(), rows));
    }
    data.chunk_len = 256;
    oracle.load(&data).unwrap();
    let sql =
        "SELECT n, COUNT(*) FROM (SELECT patient_id, COUNT(*) AS n FROM encounters GROUP BY 1) t GROUP BY 1";
    assert!(matches!(oracle.judge(sql).unwrap(), Verdict::Right { .. }));
}

/// Chunks of nearly the full length give a clustered index its real runs.
#[test]
fn sums_by_group_in_long_chunks_are_right() {
    let mut oracle = Oracle::open().unwrap();
    oracle.load(&Data { chunk_len: 1 << 19, ..Data::hostile(&oracle.schema, 5, 200) }).unwrap();
    for sql in queries(include_str!("scans/partitioned.sql")) {
        let verdict = oracle.judge(sql).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?}:\n{sql}");
    }
}

/// One patient runs through a whole chunk. A forced shuffle takes every index that fits.
#[test]
fn groups_in_a_clustered_index_are_right() {
    let judge = |seed: u64| {
        let mut oracle = Oracle::open().unwrap();
        let mut data = Data { chunk_len: 1 << 14, padding: 5, ..Data::hostile(&oracle.schema, seed, 100) };
        let visits = data.tables[1].iter().cycle().take(if seed == 0 { 1 << 15 } else { 1 << 14 });
        let visits = Vec::from_iter(visits.map(|row| [&[Datum::Integer(9001)], &row[1..]].concat()));
        data.tables[1].extend(visits);
        oracle.load(&data).unwrap();
        let structures = oracle.plain.sizes().structures.iter();
        assert_eq!(structures.filter(|it| matches!(it.order, Order::Clustered { .. })).count(), 3);
        oracle.plain.options.sets = Sets::Never;
        for number in 0..20 {
            let sql =
                query(&mut Choices::random(seed * 1000 + number), Class::Shape("groups in an index", false));
            let verdict = oracle.judge(&sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || judge(seed))));
}

/// Counts, not times: a rule that stops firing shows here.
#[test]
fn the_workload_keeps_to_its_gates_and_rounds() {
    let budgets = [
        ("comorbidity", 112, 160),
        ("cost_by_exposure", 148, 312),
        ("drug_after_diagnosis", 65, 150),
        ("feasibility", 35, 78),
        ("late_adverse_event", 91, 132),
        ("new_users", 113, 91),
        ("prevalence_by_year", 80, 90),
        ("readmission", 72, 114),
        ("recurrence", 51, 86),
    ];
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    for (name, gates_per_row, rounds) in budgets {
        let path = format!("{}/../../workload/queries/cohort/{name}.sql", env!("CARGO_MANIFEST_DIR"));
        let query = compile(&schema, &sizes, &std::fs::read_to_string(path).unwrap(), &Options::default());
        let cost = query.unwrap().graph.cost();
        assert!(cost.gates <= gates_per_row * 75_000_000 && cost.rounds <= rounds, "{name}: {cost:?}");
    }
}

/// Unlike Tidewater's, its key and its date can be NULL, and two tables have no date.
const ODD_SCHEMA: &str = "
    CREATE TABLE a (k SMALLINT CHECK (k BETWEEN 0 AND 3), d DATE CHECK (d BETWEEN DATE '1970-01-01' AND DATE '1970-12-31'),
                    v SMALLINT CHECK (v BETWEEN -3 AND 12));
    CREATE TABLE b (k SMALLINT CHECK (k BETWEEN 0 AND 3), d DATE CHECK (d BETWEEN DATE '1970-01-01' AND DATE '1970-12-31'),
                    v SMALLINT CHECK (v BETWEEN -3 AND 12));
    CREATE TABLE p (k SMALLINT CHECK (k BETWEEN 0 AND 3), d DATE CHECK (d BETWEEN DATE '1970-01-01' AND DATE '1970-12-31'),
                    v SMALLINT CHECK (v BETWEEN -3 AND 12));
    CREATE TABLE q (k SMALLINT CHECK (k BETWEEN 0 AND 3), d DATE CHECK (d BETWEEN DATE '1970-01-01' AND DATE '1970-12-31'),
                    v SMALLINT CHECK (v BETWEEN -3 AND 12));
    CREATE INDEX ON a (k, d);
    CREATE INDEX ON b (k, d);
    CREATE INDEX ON p (k);
    CREATE INDEX ON q (k);";

/// Random rows on that schema, with or without its NULLs.
struct Odd {
    schema: Schema,
    timeline: Timeline,
    prefers_projections: bool,
    prefers_sorts: bool,
    sets: Sets,
}

impl Odd {
    fn new(rng: &mut StdRng) -> Odd {
        let has_nulls = rng.random_bool(0.5);
        let ddl = if has_nulls {
            ODD_SCHEMA.to_owned()
        } else {
            ODD_SCHEMA.replace(" CHECK (k", " NOT NULL CHECK (k").replace(" CHECK (d", " NOT NULL CHECK (d")
        };
        let schema = Schema::parse(&ddl, 1).unwrap();
        let last_day = [5, 40, 364][rng.random_range(0..3)];
        let mut row = |table: usize| -> Vec<Datum> {
            let cell = |(column, range): (&trefoil_schema::Column, _)| match column.nullable
                && rng.random_bool(0.15)
            {
                true => Datum::Null,
                false => column.ty.datum(rng.random_range::<i128, _>(range)).unwrap(),
            };
            schema.tables[table].columns.iter().zip([0..=3, 0..=last_day, -3..=12]).map(cell).collect()
        };
        let tables: Vec<Vec<_>> = [30, 30, 6, 6]
            .into_iter()
            .enumerate()
            .map(|(table, rows)| (0..rows).map(|_| row(table)).collect())
            .collect();
        Odd {
            timeline: Timeline::from_rows(&schema, &tables, 1, 16)
                .unwrap()
                .in_blocks(&schema, 1 << rng.random_range(0..4)),
            schema,
            prefers_projections: rng.random(),
            prefers_sorts: false,
            sets: Sets::Cheapest,
        }
    }

    fn answer(&self, sql: &str, scans: bool) -> (Query, Vec<Vec<Datum>>) {
        let Odd { prefers_projections, prefers_sorts, sets, .. } = *self;
        let options = Options {
            scans,
            prefers_projections,
            prefers_sorts,
            sets,
            sort: SortOptions { prefers_keys: !prefers_projections, ..SortOptions::default() },
            prints_plans: true,
            ..Options::default()
        };
        let query = compile(&self.schema, &self.timeline.sizes, sql, &options).unwrap();
        let planes = trefoil_gates::plain::evaluate(&query.graph, |table_group, plane, chunk| {
            self.timeline.plane(table_group, plane, chunk)
        });
        let mut rows = query.result.decode(&planes[0]).unwrap().rows;
        rows.sort();
        (query, rows)
    }

    /// Checks the scans against the general operators, and says whether scans did all the joining.
    fn check(&self, sql: &str) -> bool {
        let (query, rows) = self.answer(sql, true);
        assert_eq!(rows, self.answer(sql, false).1, "{sql}");
        query.sorts().all(|sort| sort.purpose != Purpose::Join)
    }
}

#[test]
fn every_date_window_agrees_with_the_general_operators() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..120 {
        let odd = Odd::new(&mut rng);
        let reach = [2, 9, 70, 600][rng.random_range(0..4)];
        let low: i32 = rng.random_range(-reach..=reach);
        let high = low + [0, 1, rng.random_range(0..=reach)][rng.random_range(0..3)];
        let bounds = [format!("y.d >= x.d + ({low})"), format!("y.d - x.d < {high} + 1")];
        let window =
            [&bounds[..], &bounds[..], &bounds[..1], &bounds[1..]][rng.random_range(0..4)].join(" AND ");
        let [x, y] = [(); 2].map(|()| {
            ["a", "b", "(SELECT k, MIN(d) AS d, 1 AS v FROM b WHERE v > 2 GROUP BY k)"]
                [rng.random_range(0..3)]
        });
        let matches = format!("FROM {y} y WHERE y.k = x.k AND {window} AND y.v > 0");
        let columns = [
            format!("EXISTS (SELECT 1 {matches})"),
            format!("(SELECT SUM(y.v - 5) {matches}), (SELECT COUNT(*) {matches}) >= 3"),
            format!("(SELECT MIN(y.d) {matches}), (SELECT MAX(y.d) {matches})"),
            format!("EXISTS (SELECT 1 {matches} AND y.v <> x.v)"),
        ];
        for columns in columns {
            let sql = format!("SELECT x.k, x.d, {columns} FROM {x} x");
            assert!(odd.check(&sql), "no rule for {sql}");
        }
    }
}

/// Twelve data sets come from one seed.
#[test_matrix([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11])]
fn null_keys_null_dates_and_undated_tables_agree_with_the_general_operators(data_set: usize) {
    let mut rng = StdRng::seed_from_u64(2);
    let odd = std::iter::repeat_with(|| Odd::new(&mut rng)).nth(data_set).unwrap();
    for sql in queries(include_str!("scans/odd.sql")) {
        odd.check(sql);
    }
}

#[test]
fn sorts_within_keys_agree_with_the_general_operators() {
    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..8 {
        let odd = Odd { prefers_sorts: true, ..Odd::new(&mut rng) };
        for sql in queries(include_str!("scans/odd_reordered.sql")) {
            odd.check(sql);
        }
    }
}

#[test]
fn windows_at_a_secret_offset_agree_with_the_general_operators() {
    let mut rng = StdRng::seed_from_u64(3);
    for _ in 0..60 {
        let odd = Odd::new(&mut rng);
        let (step, low): (i32, i32) = (rng.random_range(1..=6), rng.random_range(-2..=3));
        let high = low + [0, 1, rng.random_range(0..40)][rng.random_range(0..3)];
        let (y, later) = (["a", "b"][rng.random_range(0..2)], ["", "AND y.d > x.d"][rng.random_range(0..2)]);
        let window = format!("y.d - (x.d + (x.v + 3) * {step}) BETWEEN {low} AND {high} {later}");
        let sql = format!(
            "SELECT x.k, x.d, x.v, EXISTS (SELECT 1 FROM {y} y WHERE y.k = x.k AND {window}) FROM a x"
        );
        assert!(odd.check(&sql), "no rule for {sql}");
    }
}

/// The count steps from the first row in the window to the next, so it matters which of a day's rows is first.
#[test]
fn a_count_in_a_far_window_keeps_the_order_of_a_day() {
    let mut rng = StdRng::seed_from_u64(4);
    let matches = "FROM b y WHERE y.k = x.k AND y.d - x.d BETWEEN 3 AND 10";
    for _ in 0..12 {
        assert!(
            Odd::new(&mut rng).check(&format!("SELECT x.k, x.d, (SELECT COUNT(*) {matches}) >= 3 FROM b x"))
        );
    }
}

#[test]
fn values_in_a_band_agree_with_the_general_operators() {
    let mut rng = StdRng::seed_from_u64(5);
    for _ in 0..150 {
        let odd = Odd::new(&mut rng);
        let (low, step): (i32, i32) = (rng.random_range(-6..=6), rng.random_range(1..=5));
        let high = low + [0, 1, rng.random_range(0..40)][rng.random_range(0..3)];
        let [x, y] = [(); 2].map(|()| ["a", "b", "a", "p"][rng.random_range(0..4)]);
        let offset = |row| format!("({row}.d + ({row}.v + 3) * {step})");
        let differences = [
            format!("y.d - {}", offset("x")),
            format!("x.d - {}", offset("y")),
            format!("{} - {}", offset("y"), offset("x")),
            format!("y.v * {step} - x.v"),
            "EXTRACT(DOY FROM x.d)::int - y.v".to_owned(),
            "y.d - DATE '1970-01-01' - x.v".to_owned(),
        ];
        let difference = &differences[rng.random_range(0..differences.len())];
        let more = ["", "", "AND y.v <> x.v", "AND y.d > x.d", "AND y.v > 4"][rng.random_range(0..5)];
        let matches = format!("FROM {y} y WHERE y.k = x.k AND {difference} BETWEEN {low} AND {high} {more}");
        let sql = format!("SELECT x.k, x.d, x.v, EXISTS (SELECT 1 {matches}) FROM {x} x");
        assert!(odd.check(&sql) || more.contains("x."), "no rule for {sql}");
    }
}

#[test]
fn a_sort_by_value_agrees_with_the_general_operators() {
    let mut rng = StdRng::seed_from_u64(6);
    for _ in 0..6 {
        let odd = Odd { prefers_sorts: true, ..Odd::new(&mut rng) };
        for sql in queries(include_str!("scans/ranges.sql")) {
            let (query, rows) = odd.answer(sql, true);
            assert_eq!(rows, odd.answer(sql, false).1, "{sql}");
            assert!(
                query.operators.iter().all(|step| !step.description.starts_with("subquery, by sorting")),
                "{sql}"
            );
        }
    }
}

#[test]
fn conditions_between_rows_agree_with_the_general_operators() {
    let mut rng = StdRng::seed_from_u64(7);
    for _ in 0..8 {
        let odd = Odd::new(&mut rng);
        for sql in queries(include_str!("scans/between_rows.sql")) {
            odd.check(sql);
        }
    }
}

/// Checks a file's queries on a few sets of rows, and that each is planned as `is_expected` of its physical plans.
fn check_plans(file: &str, seed: u64, prefers_sorts: bool, is_expected: impl Fn(&str) -> bool) {
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..4 {
        // The expected plans are those of a whole timeline: a set has no projection.
        let odd = Odd { prefers_sorts, sets: Sets::Never, ..Odd::new(&mut rng) };
        for sql in queries(file) {
            let (query, rows) = odd.answer(sql, true);
            assert_eq!(rows, odd.answer(sql, false).1, "{sql}");
            let plans = query.physical_plans.join("\n");
            assert!(is_expected(&plans), "{sql}\n{plans}\n{:#?}", Vec::from_iter(query.sorts()));
            assert!(
                query.operators.iter().all(|step| !step.description.contains("join, by sorting")),
                "{sql}"
            );
        }
    }
}

#[test]
fn a_sort_of_the_projection_alone_agrees_with_the_general_operators() {
    check_plans(include_str!("scans/small_tables.sql"), 8, true, |plans| {
        plans.contains("sort the projection")
    });
}

#[test_matrix([0, 1, 2], 3)]
fn ranges_beside_equalities_agree_with_the_general_operators(part: usize, parts: usize) {
    let own = queries(include_str!("scans/ranges_and_equalities.sql")).skip(part).step_by(parts);
    check_plans(&Vec::from_iter(own).join(";\n"), 9, true, |plans| !plans.is_empty());
}

#[test]
fn periods_first_pairs_and_episodes_agree_with_the_general_operators() {
    check_plans(include_str!("scans/periods_and_first_pairs.sql"), 10, false, |plans| !plans.is_empty());
}

#[test]
fn joins_with_one_match_or_few_kinds_agree_with_the_general_operators() {
    check_plans(include_str!("scans/one_match_or_few_kinds.sql"), 11, false, |plans| !plans.is_empty());
}

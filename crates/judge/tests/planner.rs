//! The planner keeps a query's meaning: a relation has one value, and only the rows that it takes raise errors.

use trefoil_judge::{Class, Data, Oracle, Plain, Postgres, SCHEMA, Trials, Verdict};
use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Datum, Schema, Sizes};

fn queries(file: &str) -> impl Iterator<Item = &str> {
    file.split_terminator(";\n").map(str::trim)
}

/// Each table's rows, with their cells between commas.
fn data(schema: &Schema, tables: &[Vec<String>], chunk_len: usize) -> Data {
    let rows = |(table, rows): (&trefoil_schema::Table, &Vec<String>)| {
        let row = |row: &String| {
            row.split(',')
                .zip(&table.columns)
                .map(
                    |(cell, column)| {
                        if cell.is_empty() { Datum::Null } else { column.ty.parse(cell).unwrap() }
                    },
                )
                .collect()
        };
        rows.iter().map(row).collect()
    };
    Data { tables: schema.tables.iter().zip(tables).map(rows).collect(), padding: 0, chunk_len }
}

fn lines(text: &str) -> Vec<String> {
    text.split_whitespace().map(str::to_owned).collect()
}

fn assert_all_right(oracle: &mut Oracle, file: &str) {
    let wrong = |sql: &str| match oracle.judge(sql).unwrap() {
        Verdict::Right { .. } => None,
        verdict => Some(format!("{verdict:?}\n{sql}\n\n")),
    };
    let report: String = queries(file).filter_map(wrong).collect();
    assert!(report.is_empty(), "{report}");
}

#[test]
fn a_window_that_is_read_twice_breaks_its_ties_once() {
    let mut oracle = Oracle::open().unwrap();
    let visits = (1..=3).map(|n| format!("1,1,{n},2020-01-10,{},IP,3,E04,5,1", n + 2)).collect();
    oracle.load(&data(&oracle.schema, &[Vec::new(), visits, Vec::new()], 8)).unwrap();
    for_each_method(&mut oracle, |oracle| {
        assert_all_right(oracle, include_str!("planner/windows_read_twice.sql"))
    });
}

/// From about 100,000 rows on, a LIMIT shuffles or not by the width of its rows.
#[test]
fn a_limit_that_is_read_twice_keeps_the_same_rows() {
    let mut oracle = Oracle::open().unwrap();
    let visit = |n: u64| {
        let (patient, day) = (n * 7919 % 18_750, 1 + n * n % 1009 % 30);
        format!("{patient},1,{n},2020-01-{day:02},{},IP,{},E04,{},{}", n % 9, 1 + n % 6, n % 5, n % 100)
    };
    oracle
        .load(&data(&oracle.schema, &[Vec::new(), (1..=150_000).map(visit).collect(), Vec::new()], 1 << 15))
        .unwrap();
    oracle.plain.options = Options::default();
    assert_all_right(&mut oracle, include_str!("planner/limits_read_twice.sql"));
}

#[test]
fn random_relations_that_are_read_twice_have_one_value() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    for (count, scale, padding) in [(80, 1, None), (4, 30, Some(100_000))] {
        let trials = Trials { class: Class::Ties, seed: 0, count, scale, padding, min_cell: None };
        let summary = trials.run(4, 0).unwrap();
        assert!(summary.failures.is_empty(), "{summary}\n{}", summary.failures[0].report(&schema));
        assert!(
            (summary.unjudged.len() + summary.rejected) * 10 <= summary.right,
            "{summary}: {:?}",
            summary.unjudged
        );
    }
}

const LABS: &str = "
    CREATE TABLE labs (patient_id BIGINT NOT NULL, day DATE NOT NULL CHECK (day BETWEEN DATE '2000-01-01' AND DATE '2030-01-01'),
        test VARCHAR(6) NOT NULL CHECK (test IN ('hiv', 'lipids', 'sugar')), ward SMALLINT NOT NULL CHECK (ward BETWEEN 1 AND 2),
        level SMALLINT NOT NULL CHECK (level BETWEEN 0 AND 3));
    COMMENT ON COLUMN labs.patient_id IS 'trefoil: patient';";

/// No query reads `level`. It need not be declared sensitive, since that can be done after a snapshot is kept.
#[test]
fn self_service_depends_on_no_column_that_it_does_not_read() {
    for index in ["patient_id, day", "patient_id, level"] {
        let schema = Schema::parse(&format!("{LABS} CREATE INDEX ON labs ({index});"), 1).unwrap();
        let answers = |level: fn(usize, usize) -> usize| {
            let labs = |patient: usize| {
                let tests = ["hiv", "lipids", "sugar"].into_iter().enumerate();
                tests.map(move |(n, test)| {
                    format!("{patient},2020-01-01,{test},{},{}", 1 + (patient + n / 2) % 2, level(patient, n))
                })
            };
            let mut plain =
                Plain::new(&schema, &data(&schema, &[(0..120).flat_map(labs).collect()], 64)).unwrap();
            plain.options.disclosure = Some(Disclosure { suppresses: true, ..Disclosure::self_service(11) });
            let answer = |sql| (sql, plain.run(sql).unwrap_or_else(|error| panic!("{error}: {sql}")).rows);
            Vec::from_iter(queries(include_str!("planner/peers.sql")).map(answer))
        };
        let alike = answers(|_, _| 0);
        for level in [|patient, n| (patient / 2 + n) % 3, |patient, n| (patient % 7 * (3 - n)) % 4]
            as [fn(usize, usize) -> usize; 2]
        {
            answers(level)
                .iter()
                .zip(&alike)
                .for_each(|(ours, theirs)| assert_eq!(ours, theirs, "by ({index})"));
        }
    }
}

/// Only patient 2 has a stay of 0 days, and nobody was born in 2020.
fn with_one_zero() -> Oracle {
    let mut oracle = Oracle::open().unwrap();
    let tables = [
        lines("1,1,1950,F,,, 2,1,1950,M,,, 3,1,1960,F,,,"),
        lines(
            "1,1,1,2020-01-10,2,IP,3,E04,5,100 1,1,3,2020-01-12,3,IP,4,E04,5,300 2,1,2,2020-01-10,0,AV,9,E04,,100
             2,1,5,2019-01-10,4,AV,8,E04,6,100 3,1,4,2020-01-10,7,ED,3,E04,5,700",
        ),
        lines("1,1,1,2020-01-11,21,30 1,1,3,2020-01-13,14,7 2,1,9,2021-06-01,7,30 3,1,4,2020-01-10,21,90"),
    ];
    oracle.load(&data(&oracle.schema, &tables, 8)).unwrap();
    oracle
}

/// By scans, by comparing all pairs, and by sorting.
fn for_each_method(oracle: &mut Oracle, check: impl Fn(&mut Oracle)) {
    for (scans, few) in [(true, 1 << 12), (false, 1 << 12), (false, 0)] {
        let options = &mut oracle.plain.options;
        (options.scans, options.sort.few_pairs, options.sort.few_rows) = (scans, few, few);
        check(oracle);
    }
}

#[test]
fn a_value_that_no_row_has_raises_no_error() {
    for_each_method(&mut with_one_zero(), |oracle| {
        assert_all_right(oracle, include_str!("planner/absent_values.sql"))
    });
}

#[test]
fn a_row_that_the_query_does_not_take_raises_no_error() {
    for_each_method(&mut with_one_zero(), |oracle| {
        assert_all_right(oracle, include_str!("planner/rows_not_taken.sql"))
    });
}

#[test]
fn a_subquery_that_no_row_reaches_raises_no_error() {
    for_each_method(&mut with_one_zero(), |oracle| {
        assert_all_right(oracle, include_str!("planner/subqueries_not_reached.sql"))
    });
}

#[test]
fn the_guard_of_a_subquery_raises_no_error_of_its_own() {
    let sql = "WITH a AS (SELECT length_of_stay, 100 / length_of_stay AS r FROM encounters),
                    b AS (SELECT length_of_stay, r > 1 AND r < (SELECT SUM(900 / dx_group) FROM encounters) AS v FROM a)
               SELECT v FROM b WHERE length_of_stay > 0";
    for_each_method(&mut with_one_zero(), |oracle| assert_all_right(oracle, sql));
}

#[test]
fn the_guards_of_subqueries_do_not_copy_each_other() {
    let term = |group| {
        let mean = format!("SELECT SUM(charge) / COUNT(*) FROM encounters WHERE dx_group = {group}");
        format!("(dx_group <> {group} OR charge >= ({mean}))")
    };
    let terms = Vec::from_iter((1..=12).map(term)).join(" AND ");
    assert_all_right(&mut with_one_zero(), &format!("SELECT COUNT(*) FROM encounters WHERE {terms}"));
}

#[test]
fn a_row_that_the_query_takes_raises_its_error() {
    for_each_method(&mut with_one_zero(), |oracle| {
        for sql in queries(include_str!("planner/rows_taken.sql")) {
            let error = oracle.plain.run(sql).err().map(|error| error.to_string());
            assert!(error.as_ref().is_some_and(|it| it.contains("division by zero")), "{error:?}: {sql}");
            assert!(matches!(oracle.judge(sql).unwrap(), Verdict::Rejected(_)), "{sql}");
        }
    });
}

/// So either is PostgreSQL's result, and ours may be the error.
#[test]
fn postgresqls_plan_decides_whether_a_row_without_a_match_raises_its_error() {
    let mut postgres = Postgres::start().unwrap();
    postgres
        .load(
            "CREATE TABLE people (id INT); CREATE TABLE stays (id INT, days INT); CREATE INDEX ON stays (id);
             INSERT INTO people VALUES (1); INSERT INTO stays SELECT n, 1000 - n FROM generate_series(1, 1000) n; ANALYZE",
        )
        .unwrap();
    for sql in [
        "SELECT COUNT(*) FROM people JOIN stays USING (id) WHERE 100 / days >= 0",
        "SELECT MAX(n) FROM people JOIN (SELECT id, SUM(100 / days) AS n FROM stays GROUP BY id) s USING (id)",
    ] {
        let mut error_without = |methods: [&str; 3]| {
            let settings = methods.map(|method| format!("SET enable_{method} = off")).join("; ");
            postgres.execute(&format!("RESET ALL; SET enable_nestloop = off; {settings}")).unwrap();
            postgres.run(sql).unwrap().err()
        };
        assert_eq!(error_without(["hashjoin", "hashagg", "seqscan"]), None, "{sql}");
        let error = error_without(["mergejoin", "indexscan", "sort"]);
        assert_eq!(error.as_deref(), Some("division by zero"), "{sql}");
    }
}

#[test]
fn nor_does_a_subquery_whose_rows_an_enclosing_query_drops() {
    let file = "
        SELECT n FROM (SELECT birth_year, (SELECT SUM(100 / length_of_stay) FROM encounters) AS n FROM patients) p
        WHERE birth_year = 2020;
        SELECT (SELECT 100 / MIN(length_of_stay) FROM encounters) FROM patients WHERE birth_year = 2020;\n";
    for_each_method(&mut with_one_zero(), |oracle| assert_all_right(oracle, file));
}

#[test]
fn nor_does_a_subquery_whose_rows_are_dropped_later() {
    for_each_method(&mut with_one_zero(), |oracle| {
        assert_all_right(oracle, include_str!("planner/dropped_later.sql"))
    });
}

#[test]
fn a_subquery_may_compare_two_values_that_can_fail() {
    let file = "
        SELECT COUNT(*) FROM encounters e WHERE 100 / e.dx_group > ANY (SELECT drug_id * 30 / days_supply FROM medications);
        SELECT (SELECT MAX(100 / length_of_stay) FROM encounters WHERE 100 / dx_group > 12 / p.hospital_id) FROM patients p;
        SELECT encounter_id FROM encounters e
        WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE 900 / m.days_supply > e.charge / e.dx_group);\n";
    for_each_method(&mut with_one_zero(), |oracle| assert_all_right(oracle, file));
}

#[test]
fn sums_over_a_join_list_no_pairs() {
    let mut oracle = with_one_zero();
    (oracle.plain.options.sort.few_pairs, oracle.plain.options.sort.few_rows) = (0, 0);
    oracle.plain.options.sort.join_rows = Some(1);
    let file = include_str!("planner/without_pairs.sql");
    for sql in queries(file) {
        oracle.plain.run_with(sql, &oracle.plain.options).unwrap_or_else(|error| panic!("{error}: {sql}"));
    }
    assert_all_right(&mut oracle, file);
}

#[test]
fn many_percentiles_can_be_planned_at_any_size() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let deciles = (1..10).map(|n| format!(", PERCENTILE_CONT(0.{n}) WITHIN GROUP (ORDER BY charge)"));
    let sql = format!("SELECT dx_group {} FROM encounters GROUP BY 1", deciles.collect::<String>());
    for rows in [1_000, 10_000, 100_000, 1_000_000] {
        compile(&schema, &Sizes::new(&schema, vec![rows / 10, rows, rows / 6]), &sql, &Options::default())
            .unwrap();
    }
    assert_all_right(&mut with_one_zero(), &sql);
}

/// Each step keeps those of the step before who have, or have not, a diagnosis. The answer counts them all.
fn attrition(steps: usize) -> String {
    let step = |n: usize| {
        format!(
            ", s{n} AS (SELECT patient_id FROM s{} s WHERE {}EXISTS \
             (SELECT 1 FROM encounters e WHERE e.patient_id = s.patient_id AND e.dx_group = {}))",
            n - 1,
            if n == 1 { "" } else { "NOT " },
            n + 2
        )
    };
    let counts = Vec::from_iter((0..=steps).map(|n| format!("SELECT {n} AS step, COUNT(*) FROM s{n}")));
    let steps: String = (1..=steps).map(step).collect();
    format!("WITH s0 AS (SELECT DISTINCT patient_id FROM patients){steps} {}", counts.join(" UNION ALL "))
}

#[test]
fn a_long_attrition_table_can_be_planned() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![1_000, 10_000, 1_500]);
    for disclosure in [None, Some(Disclosure::approved(11)), Some(Disclosure::self_service(11))] {
        compile(&schema, &sizes, &attrition(28), &Options { disclosure, ..Options::default() }).unwrap();
    }
    assert_all_right(&mut with_one_zero(), &attrition(28));
}

#[test]
fn a_public_table_whose_rows_are_not_known_cannot_be_read() {
    let ddl = "CREATE TABLE visits (code INT); CREATE TABLE codes (code INT); INSERT INTO codes VALUES (1), (2) LIMIT 1";
    let schema = Schema::parse(ddl, 1).unwrap();
    assert!(trefoil_sql::parse(&schema, "SELECT COUNT(*) FROM visits").is_ok());
    let error =
        trefoil_sql::parse(&schema, "SELECT COUNT(*) FROM visits JOIN codes USING (code)").err().unwrap();
    assert!(error.message.starts_with("the rows of codes are not known"), "{error}");
}

#[test]
fn a_rule_does_not_fire_for_a_shape_that_is_nearly_its_own() {
    let mut oracle = Oracle::open().unwrap();
    oracle.load(&Data::hostile(&oracle.schema, 1, 2)).unwrap();
    for_each_method(&mut oracle, |oracle| assert_all_right(oracle, include_str!("planner/near_misses.sql")));
}

#[test]
fn no_pair_is_listed_and_no_row_is_sent_that_cannot_matter() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let options = Options {
        disclosure: Some(Disclosure { suppresses: true, ..Disclosure::approved(11) }),
        ..Options::default()
    };
    for sql in queries(include_str!("planner/budgets.sql")) {
        let mut numbers = sql.split_whitespace().flat_map(str::parse::<u64>);
        let [gates_per_row, result_rows] = [(); 2].map(|()| numbers.next().unwrap());
        let query = compile(&schema, &sizes, sql, &options).unwrap();
        let (gates, rows) = (query.graph.cost().gates / 75_000_000, query.result.padded_rows() as u64);
        assert!(gates <= gates_per_row && rows <= result_rows, "{gates} gates, {rows} rows:\n{sql}");
    }
}

/// Small keys' totals are multiplied and divided in fewer bits. These have the greatest values, and lie across the blocks.
#[test]
fn totals_are_multiplied_rightly_whatever_the_size_of_their_key() {
    let mut oracle = Oracle::open().unwrap();
    let sizes = [63, 1, 64, 65, 2, 300, 1, 16, 62, 1, 1, 63, 127];
    let visits = |(patient, rows)| vec![format!("{patient},1,1,2020-01-10,1023,IP,3,E04,5,9999999.99"); rows];
    let visits = sizes.into_iter().enumerate().flat_map(visits).collect();
    oracle.load(&data(&oracle.schema, &[Vec::new(), visits, Vec::new()], 256)).unwrap();
    assert_all_right(&mut oracle, include_str!("planner/totals_of_keys.sql"));
}

/// With chunks shorter than the tables, no join compares all pairs.
#[test]
fn pairs_are_listed_rightly_where_they_lie_in_the_timeline() {
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..4 {
        oracle.load(&Data { padding: 5, ..Data::hostile(&oracle.schema, seed, 1) }).unwrap();
        let sort = &mut oracle.plain.options.sort;
        (sort.chunk_len, sort.join_rows) = (16, Some(1024));
        assert_all_right(&mut oracle, include_str!("planner/pairs.sql"));
    }
}

#[test]
fn a_side_of_a_join_raises_no_error_if_the_other_is_empty() {
    for_each_method(&mut with_one_zero(), |oracle| {
        assert_all_right(oracle, include_str!("planner/empty_sides.sql"))
    });
}

#[test]
fn the_judge_tells_errors_apart() {
    let mut oracle = with_one_zero();
    let verdict = oracle.judge("SELECT MD5('a'), 1 / length_of_stay FROM encounters").unwrap();
    assert!(matches!(&verdict, Verdict::Refused(why) if why.ends_with("division by zero")), "{verdict:?}");
    assert!(matches!(oracle.judge("SELECT nothing FROM encounters").unwrap(), Verdict::Rejected(_)));
}

#[test]
fn nor_if_a_condition_on_a_quotient_empties_it() {
    for_each_method(&mut with_one_zero(), |oracle| {
        assert_all_right(oracle, include_str!("planner/quotients_that_drop_rows.sql"))
    });
}

/// See journal/bugs/W14.
#[test]
#[should_panic(expected = "Refused(\"division by zero\")")]
fn known_issue_a_join_whose_sides_can_both_fail_reads_both() {
    let sql = "SELECT MAX(n) FROM (SELECT patient_id FROM patients GROUP BY 1 HAVING MAX(SQRT(birth_year)) > 99) p
               LEFT JOIN (SELECT patient_id, SUM(100 / length_of_stay) AS n FROM encounters GROUP BY 1) e USING (patient_id)";
    assert_all_right(&mut with_one_zero(), sql);
}

#[test]
fn a_false_where_spares_the_constants_of_a_union_all_of_unlike_types() {
    let sql =
        "WITH a AS (SELECT 1 / 0 AS v FROM patients UNION ALL SELECT birth_year::SMALLINT FROM patients)
        SELECT SUM(v) FROM a WHERE 1 = 0";
    assert_all_right(&mut with_one_zero(), sql);
}

/// See journal/bugs/B3781.
#[test]
#[should_panic(expected = "division by zero")]
fn known_issue_a_union_of_varchar_and_text_spares_no_constant() {
    let sql =
        "WITH a AS (SELECT (1 / 0)::TEXT AS v FROM patients UNION ALL SELECT 'x'::VARCHAR FROM patients)
        SELECT COUNT(v) FROM a WHERE 1 = 0";
    assert_all_right(&mut with_one_zero(), sql);
}

#[test]
fn an_unread_constant_is_spared_below_a_plain_operand_of_a_union_all() {
    let sql =
        "SELECT COUNT(*) FROM (SELECT m FROM (SELECT MAX(1 / 0) m FROM patients) k UNION ALL SELECT 1) u";
    assert_all_right(&mut with_one_zero(), sql);
}

/// See journal/bugs/W74.
#[test]
#[should_panic(expected = "Refused(\"division by zero\")")]
fn known_issue_a_condition_that_can_fail_guards_no_subquery() {
    let sql =
        "SELECT (SELECT SUM(100 / length_of_stay) FROM encounters) FROM patients WHERE SQRT(birth_year) < 5";
    assert_all_right(&mut with_one_zero(), sql);
}

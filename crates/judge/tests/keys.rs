//! Queries that work on the timeline of keys, against PostgreSQL.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use trefoil_gates::Origin;
use trefoil_judge::{Data, Oracle, Plain, SCHEMA, Verdict};
use trefoil_plan::{Disclosure, Options, Query, Sets, Shuffles, SortOptions, compile};
use trefoil_schema::{Schema, Sizes};

/// Each `<name>` becomes one of its choices, anew at each place. `<rows>` has one row for each patient, with the numbers
/// `a` and `b`, and the small number `k`.
const GRAMMAR: [(&str, &[&str]); 4] = [
    (
        "<query>",
        &[
            "SELECT k, COUNT(*), SUM(a), MAX(b) FROM <rows> t WHERE <test> GROUP BY 1",
            "SELECT a, COUNT(*), COUNT(DISTINCT b) FROM <rows> t WHERE <test> GROUP BY 1",
            "SELECT SUM(a * b), SUM(a / NULLIF(k, 0)), ROUND(STDDEV(a), 3) FROM <rows> t WHERE <test>",
            "SELECT SUM(a / k) FROM <rows> t WHERE <test>",
            "SELECT k, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY a) FROM <rows> t WHERE <test> GROUP BY 1",
            "SELECT patient_id, a + b FROM <rows> t WHERE <test> ORDER BY a DESC, patient_id LIMIT 5",
            "SELECT patient_id, a, b FROM <rows> t WHERE <test>",
            "SELECT tile, COUNT(*), SUM(b) FROM (SELECT b, NTILE(4) OVER (ORDER BY a DESC, patient_id) AS tile FROM <rows> t WHERE <test>) r GROUP BY 1",
            "SELECT patient_id, RANK() OVER (PARTITION BY k ORDER BY a), SUM(b) OVER (PARTITION BY k) FROM <rows> t WHERE <test>",
            "SELECT r.place, COUNT(*), SUM(e.dx_group) FROM (SELECT patient_id, ROW_NUMBER() OVER (ORDER BY a, patient_id DESC) AS place FROM <rows> t WHERE <test>) r JOIN encounters e USING (patient_id) GROUP BY 1",
            "SELECT COUNT(DISTINCT patient_id), SUM(a) FROM (SELECT patient_id, a FROM <rows> t WHERE <test> ORDER BY b, patient_id LIMIT 6) f",
            "SELECT COUNT(*), SUM(x.a - y.b) FROM <rows> x JOIN <rows> y ON x.k = y.k AND x.patient_id < y.patient_id",
            "SELECT COUNT(*), SUM(e.dx_group) FROM (SELECT patient_id FROM <rows> t ORDER BY a, patient_id LIMIT 4) f JOIN encounters e USING (patient_id)",
            "SELECT MAX(n), SUM(n * a) FROM (SELECT a, RANK() OVER (PARTITION BY patient_id ORDER BY a) AS n FROM (SELECT patient_id, a FROM <rows> t UNION ALL SELECT patient_id, b FROM <rows> t) u) r",
            "SELECT least, COUNT(*), SUM(a * least) FROM <rows> t JOIN (VALUES (0), (2), (7)) v (least) ON k >= least GROUP BY 1",
            "SELECT PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY a) FROM (SELECT a FROM <rows> t UNION ALL SELECT dx_group FROM encounters) u",
        ],
    ),
    (
        "<rows>",
        &[
            "(SELECT patient_id, SUM(dx_group) AS a, MAX(length_of_stay) AS b, COUNT(*) AS k FROM encounters WHERE <visit> GROUP BY 1)",
            "(SELECT patient_id, COUNT(*) AS a, MAX(admit_date) - MIN(admit_date) AS b, MIN(hospital_id) AS k FROM encounters WHERE <visit> GROUP BY 1 HAVING COUNT(*) >= 2)",
            "(SELECT patient_id, dx_group + 0 AS a, length_of_stay + 0 AS b, hospital_id + 0 AS k FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, dx_group, length_of_stay, hospital_id) AS n FROM encounters WHERE <visit>) e WHERE n = 1)",
            "(SELECT patient_id, MIN(birth_year) + 0 AS a, COUNT(drug_id) AS b, COUNT(DISTINCT sex) AS k FROM patients LEFT JOIN medications USING (patient_id) GROUP BY 1)",
            "(SELECT patient_id, a, b, k FROM (SELECT patient_id, COUNT(*) AS a FROM encounters WHERE <visit> GROUP BY 1) e FULL JOIN (SELECT patient_id, SUM(days_supply) AS b, COUNT(*) AS k FROM medications GROUP BY 1) m USING (patient_id))",
        ],
    ),
    (
        "<test>",
        &[
            "TRUE",
            "TRUE",
            "a > b",
            "b IS NULL OR k > 1",
            "a % 3 = 1",
            "a >= (SELECT MIN(dx_group) + 1 FROM encounters)",
        ],
    ),
    ("<visit>", &["TRUE", "enc_type = 'IP'", "enc_type <> 'AV'", "admit_date >= DATE '2020-01-01'"]),
];

fn generated(seed: u64) -> impl Iterator<Item = String> {
    let mut rng = StdRng::seed_from_u64(seed);
    GRAMMAR[0].1.iter().map(move |&shape| {
        let mut sql = shape.to_owned();
        for (name, choices) in GRAMMAR {
            while sql.contains(name) {
                sql = sql.replacen(name, choices.choose(&mut rng).unwrap(), 1);
            }
        }
        sql
    })
}

/// Whether the plan reads the dataset of the timeline of keys.
fn reads_keys(query: &Query, sizes: &Sizes) -> bool {
    let (structure, _) = sizes.keys_of(0).unwrap();
    let mut origins =
        query.graph.stages.iter().flat_map(|stage| &stage.inputs).flat_map(|input| &input.origins);
    origins.any(|origin| matches!(*origin, Origin::Stored { dataset, .. } if dataset == structure.dataset))
}

fn check(ddl: &str, seeds: std::ops::Range<u64>) {
    let (mut oracle, mut moved) = (Oracle::open().unwrap(), BTreeSet::new());
    oracle.define(ddl).unwrap();
    for seed in seeds {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        let options = &mut oracle.plain.options;
        options.sort.prefers_keys = true;
        options.sets = [Sets::Never, Sets::Working, Sets::Never, Sets::Cheapest][seed as usize % 4];
        options.sort.shuffles = if seed % 3 == 0 { Shuffles::Always } else { Shuffles::WhereCheaper };
        for (shape, sql) in generated(seed).enumerate() {
            let (verdict, plain) = (oracle.judge(&sql).unwrap(), &oracle.plain);
            assert!(
                matches!(verdict, Verdict::Right { .. } | Verdict::Rejected(_)),
                "{verdict:?} on data {seed}:\n{sql}"
            );
            if !moved.contains(&shape) && plain.sizes().keys_of(0).is_some() {
                let query = compile(&oracle.schema, plain.sizes(), &sql, &plain.options).unwrap();
                moved.extend(reads_keys(&query, plain.sizes()).then_some(shape));
            }
        }
    }
    assert_eq!(moved, (0..GRAMMAR[0].1.len()).collect());
}

#[test]
fn generated_queries_are_right_on_the_timeline_of_keys() {
    check(SCHEMA, 0..12);
}

#[test]
fn null_is_one_key() {
    let ddl = SCHEMA.lines().map(|line| {
        if line.contains(" patient_id ") { line.replacen("NOT NULL", "", 1) } else { line.to_owned() }
    });
    let ddl = Vec::from_iter(ddl.filter(|line| !line.contains("trefoil: key"))).join("\n");
    assert!(Schema::parse(&ddl, 18).unwrap().tables.iter().all(|table| table.columns[0].nullable));
    check(&ddl, 12..24);
}

#[test]
fn the_policy_masks_the_same_cells_on_the_timeline_of_keys() {
    let (schema, mut answered) = (Schema::parse(SCHEMA, 18).unwrap(), 0);
    for seed in 0..8 {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 2)).unwrap();
        let disclosure = if seed % 2 == 0 { Disclosure::self_service(2) } else { Disclosure::approved(2) };
        let disclosure = Some(Disclosure { suppresses: true, ..disclosure });
        for sql in generated(seed) {
            let [stays, moves] = [false, true].map(|prefers_keys| {
                let sort = SortOptions { prefers_keys, ..plain.options.sort.clone() };
                let options = Options { sort, disclosure, marks_suppression: true, ..plain.options.clone() };
                let rows = plain.run_with(&sql, &options).ok().map(|run| run.rows);
                rows.map(BTreeSet::from_iter)
            });
            answered += usize::from(stays.is_some());
            assert_eq!(stays, moves, "on data {seed}: {sql}");
        }
    }
    assert!(answered >= 30, "{answered}");
}

#[test]
fn a_query_fails_if_the_bound_on_the_keys_is_false() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let plain = || Plain::new(&schema, &Data::hostile(&schema, 1, 2)).unwrap();
    let (honest, mut failures) = (plain(), 0);
    let one_too_few = plain().with_most_keys(0, honest.sizes().most_keys(0) - 1);
    for (sql, sets) in generated(0).flat_map(|sql| [(sql.clone(), Sets::Never), (sql, Sets::Working)]) {
        let sort = SortOptions { prefers_keys: true, ..honest.options.sort.clone() };
        let options = Options { sort, sets, prefers_projections: false, ..honest.options.clone() };
        let Ok(right) = honest.run_with(&sql, &options) else { continue };
        match one_too_few.run_with(&sql, &options) {
            Ok(run) => assert_eq!(run.rows, right.rows, "{sql}"),
            Err(error) => failures += usize::from(error.to_string().contains("a stored bound")),
        }
    }
    assert!(failures >= 20, "{failures}");
}

/// The judge's sizes are too small for a move to pay, so this counts plans at full size.
#[test]
fn only_expensive_work_moves_to_the_timeline_of_keys() {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18).unwrap();
    let unbounded = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let bounded =
        Sizes { keys: [(0, 6_300_000)].into(), ..unbounded.clone() }.with_counts(&schema, Vec::new());
    let totals = "(SELECT patient_id, SUM(charge) AS total, COUNT(*) AS n FROM encounters GROUP BY 1) t";
    let plan = |sizes, sql: &str| compile(&schema, sizes, sql, &Options::default()).unwrap();
    for sql in [
        format!(
            "SELECT tile, SUM(total) FROM (SELECT total, NTILE(10) OVER (ORDER BY total) AS tile FROM {totals}) r GROUP BY 1"
        ),
        format!(
            "SELECT SUM(place * n) FROM (SELECT n, RANK() OVER (ORDER BY total) AS place FROM {totals}) r"
        ),
        format!("SELECT STDDEV(total) FROM {totals}"),
    ] {
        let [stays, moves] = [&unbounded, &bounded].map(|sizes| plan(sizes, &sql).graph.cost().gates);
        assert!(3 * moves < 2 * stays, "{moves} and {stays}: {sql}");
    }
    assert!(!reads_keys(&plan(&bounded, &format!("SELECT COUNT(*) FROM {totals} WHERE n > 3")), &bounded));
}

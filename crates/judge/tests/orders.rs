//! Joins, groups and distinct values in stored orders, against PostgreSQL.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use trefoil_judge::{Data, Oracle, Plain, SCHEMA, Verdict};
use trefoil_plan::{Disclosure, Options, Sets, Shuffles, compile};
use trefoil_schema::{Schema, Sizes};

const INDEXES: &str = "CREATE INDEX ON encounters (provider_id, enc_type); CREATE INDEX ON medications (patient_id, drug_id, start_date);";

/// Each `<name>` becomes one of its choices, anew at each place.
const GRAMMAR: [(&str, &[&str]); 16] = [
    (
        "<query>",
        &[
            "SELECT e.enc_type, <of both>, <of e> FROM encounters e <join> medications m ON <on> WHERE <e> GROUP BY 1",
            "SELECT patient_id, encounter_id, hospital_id, BOOL_OR(<e>), MAX(enc_type) FROM encounters e GROUP BY 1, 2, 3 HAVING COUNT(*) < 3",
            "SELECT patient_id, dx_code, enc_type, admit_date, MIN(length_of_stay) FROM encounters e WHERE <e> GROUP BY 1, 2, 3, 4",
            "SELECT m.hospital_id, <of both> FROM medications m <join> encounters e ON <on> AND <e> WHERE <m> GROUP BY 1",
            "SELECT p.sex, <of both> FROM medications m JOIN encounters e ON <on> JOIN patients p ON p.patient_id = m.patient_id WHERE <e> GROUP BY 1",
            "SELECT <of e> FROM encounters e WHERE EXISTS (SELECT 1 FROM medications m WHERE <on> AND <m>) OR <e>",
            "SELECT e.patient_id, e.encounter_id FROM encounters e WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE <on> AND <m> AND <e>)",
            "SELECT p.sex, COUNT(*) FROM patients p JOIN medications m USING (patient_id) WHERE m.encounter_id IN (SELECT encounter_id FROM encounters e WHERE <e>) GROUP BY 1",
            "SELECT <of e> FROM encounters e WHERE encounter_id NOT IN (SELECT encounter_id FROM medications m WHERE <m>)",
            "SELECT m.drug_id, (SELECT <of e> FROM encounters e WHERE <on>) FROM medications m",
            "SELECT e.patient_id, SUM(m.n), MIN(m.first) FROM encounters e <join> (SELECT encounter_id, COUNT(*) AS n, MIN(start_date) AS first FROM medications m WHERE <m> GROUP BY 1) m ON m.encounter_id = e.encounter_id AND <e> GROUP BY 1",
            "SELECT COUNT(*), COUNT(DISTINCT o.patient_id) FROM encounters o JOIN encounters e USING (dx_code) WHERE <e>",
            "SELECT dx_code, <of e>, <of e> FROM encounters e WHERE <e> GROUP BY 1",
            "SELECT dx_code, hospital_id, <of e>, <of e> FROM encounters e WHERE <e> GROUP BY 1, 2",
            "SELECT provider_id, <of e>, <of e> FROM encounters e WHERE <e> GROUP BY 1",
            "SELECT COALESCE(provider_id, 0), enc_type, <of e> FROM encounters e WHERE <e> GROUP BY 1, 2",
            "SELECT encounter_id, COUNT(*), COUNT(DISTINCT patient_id) FROM medications m WHERE <m> GROUP BY 1",
            "SELECT hospital_id, <distinct>, <distinct> FILTER (WHERE <e>) FROM encounters e WHERE <e> GROUP BY 1",
            "SELECT patient_id, <distinct> FROM encounters e WHERE <e> GROUP BY 1",
            "SELECT patient_id, hospital_id, encounter_id, <of e> FROM encounters e WHERE <e> GROUP BY 1, 2, 3",
            "SELECT patient_id, RANK() OVER (PARTITION BY patient_id, dx_code ORDER BY admit_date DESC) FROM encounters e WHERE <e>",
            "SELECT patient_id, SUM(days_supply) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date) FROM medications m WHERE <m>",
            "SELECT <of groups>, <of groups>, COUNT(DISTINCT e.patient_id) FROM encounters e <join> (SELECT dx_code, <groups> FROM encounters e WHERE <e> GROUP BY 1) g USING (dx_code) WHERE <e> AND <g>",
            "SELECT <of groups>, <of e> FROM encounters e <join> (SELECT encounter_id, <groups> FROM medications m WHERE <m> GROUP BY 1) g ON g.encounter_id = e.encounter_id AND <g> WHERE <e>",
            "SELECT e.enc_type, <of groups> FROM encounters e <join> (SELECT provider_id, <groups> FROM encounters e WHERE <e> GROUP BY 1) g USING (provider_id) WHERE <g> GROUP BY 1",
            "SELECT <of groups> FROM medications m <join> (SELECT encounter_id, <groups> FROM encounters e GROUP BY 1, enc_type) g USING (encounter_id) WHERE <m> AND <g>",
            "SELECT <of groups>, <of groups> FROM (SELECT <groups> FROM encounters e WHERE <e> GROUP BY <ordered>) g WHERE <g>",
            "SELECT p.sex, <of groups> FROM patients p JOIN encounters e USING (patient_id) <join> (SELECT encounter_id, <groups> FROM medications m GROUP BY 1) g USING (encounter_id) WHERE <g> GROUP BY 1",
            "SELECT <of groups> FROM patients p JOIN encounters e USING (patient_id) <join> (SELECT dx_code, <groups> FROM encounters e GROUP BY 1) g USING (dx_code) WHERE p.sex = 'F' AND <e>",
            "SELECT p.sex, COUNT(DISTINCT m.patient_id), <of both> FROM patients p JOIN encounters e USING (patient_id) JOIN medications m ON <link> WHERE <e> AND <m> GROUP BY 1",
            "SELECT m.patient_id FROM medications m WHERE EXISTS (SELECT 1 FROM patients p JOIN encounters e USING (patient_id) WHERE <link> AND p.hospital_id = m.hospital_id AND <e>)",
            "SELECT patient_id, COUNT(*) OVER w, MAX(start_date) OVER w, SUM(days_supply) OVER w FROM medications m WHERE <m> WINDOW w AS (PARTITION BY encounter_id)",
            "SELECT admit_date, charge FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY <ordered> ORDER BY admit_date DESC, charge) AS n FROM encounters e WHERE <e>) t WHERE n = 1",
            "SELECT COUNT(*) FROM (SELECT DISTINCT <keys> FROM encounters e WHERE <e>) t",
            "SELECT m.drug_id, COUNT(*), COUNT(DISTINCT e.patient_id) FROM medications m <join> encounters e ON <on> WHERE <m> GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
            "SELECT dx_code, enc_type, COUNT(DISTINCT m.patient_id), COUNT(DISTINCT m.patient_id) FILTER (WHERE <m> AND <e>) FROM encounters e <join> medications m ON <on> GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 3 OFFSET 1",
            "<large>",
            "<large>",
            "SELECT patient_id, <of e> FROM encounters e WHERE <e> GROUP BY 1, <keys>",
            "SELECT EXTRACT(YEAR FROM admit_date), <distinct>, <distinct> FILTER (WHERE <e>) FROM encounters e WHERE <e> AND admit_date BETWEEN '2015-01-01' AND '2025-12-31' GROUP BY 1",
            "SELECT patient_id, COUNT(*) OVER (PARTITION BY <keys>) FROM encounters e WHERE <e> AND <e>",
        ],
    ),
    (
        "<large>",
        &[
            "SELECT dx_code, <size>, <of e> FROM encounters e WHERE <e> GROUP BY 1 HAVING <size> >= 4",
            "SELECT dx_code, hospital_id, <of e> FROM encounters e WHERE <e> GROUP BY 1, 2 HAVING <size> > 1",
            "SELECT provider_id, <size>, SUM(charge) FROM encounters e WHERE <e> GROUP BY 1 HAVING <size> >= 8",
            "SELECT dx_code, <size> FROM encounters e JOIN medications m USING (patient_id) GROUP BY 1 HAVING <size> >= 8",
            "SELECT dx_code, CASE WHEN <size> < 4 THEN 0 ELSE 60 / COUNT(*) END FROM encounters e GROUP BY 1 HAVING <size> >= 4",
            "SELECT dx_code, <distinct>, <size> FROM encounters e WHERE <e> GROUP BY 1 HAVING <size> NOT IN (1, 2, 3, 5)",
            "SELECT <of groups>, <of groups> FROM (SELECT <groups> FROM encounters e WHERE <e> GROUP BY <keys> HAVING <size> >= 4) g WHERE <g>",
            "SELECT LEAST(g.n, 3), <of groups>, <of groups> FROM (SELECT <groups> FROM encounters e WHERE <e> GROUP BY <keys>) g WHERE <g> GROUP BY 1",
            "SELECT hospital_id, <of groups> FROM (SELECT hospital_id, <groups> FROM encounters e WHERE <e> GROUP BY 1, <ordered> HAVING <size> > 1) g GROUP BY 1",
        ],
    ),
    ("<size>", &["COUNT(*)", "COUNT(charge)", "COUNT(DISTINCT patient_id)"]),
    ("<keys>", &["<ordered>", "<ordered>, hospital_id", "<ordered>, enc_type"]),
    ("<ordered>", &["dx_code", "provider_id", "encounter_id", "dx_code, provider_id"]),
    (
        "<of groups>",
        &[
            "COUNT(DISTINCT g.first)",
            "COUNT(DISTINCT g.first)",
            "COUNT(DISTINCT g.first) FILTER (WHERE <g>)",
            "COUNT(DISTINCT g.n)",
            "COUNT(g.first)",
            "MIN(g.first)",
            "SUM(LEAST(g.n, 2))",
        ],
    ),
    (
        "<groups>",
        &[
            "MIN(patient_id) AS first, COUNT(*) AS n",
            "MIN(patient_id) AS first, COUNT(DISTINCT patient_id) AS n",
            "MAX(patient_id) AS first, COUNT(*) AS n",
            "MIN(patient_id) FILTER (WHERE hospital_id > 1) AS first, SUM(hospital_id) AS n",
        ],
    ),
    ("<g>", &["TRUE", "TRUE", "g.n > 1", "g.n < 3", "COALESCE(g.n, 0) <> 2"]),
    ("<join>", &["JOIN", "JOIN", "LEFT JOIN"]),
    (
        "<on>",
        &[
            "<link>",
            "<link>",
            "<link> AND m.patient_id = e.patient_id",
            "<link> AND m.hospital_id = e.hospital_id",
            "<link> AND m.patient_id = e.patient_id AND m.hospital_id = e.hospital_id",
            "<link> AND m.start_date >= e.admit_date",
            "<link> AND m.patient_id = e.patient_id AND m.start_date > e.admit_date",
        ],
    ),
    (
        "<link>",
        &[
            "m.encounter_id = e.encounter_id",
            "m.encounter_id = e.encounter_id",
            "e.encounter_id = m.encounter_id",
            "m.encounter_id = e.encounter_id + 1",
            "COALESCE(m.encounter_id, 0) = e.encounter_id",
            "m.encounter_id IS NOT DISTINCT FROM e.encounter_id",
        ],
    ),
    (
        "<of both>",
        &["COUNT(*)", "SUM(m.days_supply)", "COUNT(DISTINCT m.patient_id)", "MIN(m.start_date)", "<of e>"],
    ),
    (
        "<of e>",
        &[
            "COUNT(*)",
            "COUNT(DISTINCT e.patient_id)",
            "MAX(e.enc_type)",
            "AVG(e.length_of_stay - 2)",
            "BOOL_AND(e.charge > 5)",
        ],
    ),
    ("<distinct>", &["COUNT(DISTINCT encounter_id)", "COUNT(DISTINCT dx_code)", "SUM(DISTINCT provider_id)"]),
    (
        "<e>",
        &[
            "TRUE",
            "e.enc_type <> 'AV'",
            "e.dx_code LIKE 'E%'",
            "e.provider_id IS NOT NULL",
            "e.charge IS NULL",
        ],
    ),
    ("<m>", &["TRUE", "m.drug_id > 1", "m.encounter_id IS NOT NULL", "m.days_supply > 7"]),
];

fn schema() -> Schema {
    Schema::parse(&format!("{SCHEMA}{INDEXES}"), 18).unwrap()
}

fn expanded(shape: &str, rng: &mut StdRng) -> String {
    let mut sql = shape.to_owned();
    for (name, choices) in GRAMMAR {
        while sql.contains(name) {
            sql = sql.replacen(name, choices.choose(rng).unwrap(), 1);
        }
    }
    sql
}

#[test]
fn generated_queries_are_right_in_stored_orders() {
    let mut oracle = Oracle::open().unwrap();
    oracle.schema = schema();
    for seed in 0..12 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        let (options, rng) = (&mut oracle.plain.options, &mut StdRng::seed_from_u64(seed));
        (options.sort.shuffles, options.sort.few_pairs, options.sort.few_rows) = (Shuffles::Always, 0, 4);
        options.prefers_sorts = seed % 2 == 0;
        for sql in GRAMMAR[0].1.iter().map(|shape| expanded(shape, rng)) {
            let verdict = oracle.judge(&sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
        }
    }
}

#[test]
fn large_groups_and_their_witnesses_are_right_in_stored_orders() {
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..10 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1 + seed as usize)).unwrap();
        let rng = &mut StdRng::seed_from_u64(seed);
        oracle.plain.options.sort.shuffles = Shuffles::Always;
        oracle.plain.options.sets = Sets::Never;
        for sql in GRAMMAR[1].1.iter().map(|shape| expanded(shape, rng)) {
            let verdict = oracle.judge(&sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
        }
    }
}

/// Small groups are left out after the LIMIT has counted them, whether or not they were ever made.
#[test]
fn a_suppressed_page_is_the_open_page_without_its_small_rows() {
    let (schema, mut shown) = (schema(), 0);
    for seed in 0..8 {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 1 + seed as usize % 4)).unwrap();
        let (rng, least, mut open) = (&mut StdRng::seed_from_u64(seed), 2 + seed as u32, Options::default());
        open.sort.shuffles = Shuffles::Always;
        let disclosure = Some(Disclosure { suppresses: true, ..Disclosure::approved(least) });
        for order in ["p DESC", "n DESC", "c DESC", "p", "n"] {
            let sql = format!(
                "SELECT dx_code, COUNT(DISTINCT patient_id) AS p, COUNT(*) AS n, COUNT(dx_group) AS c, \
                 900 / COUNT(*) FROM encounters e WHERE <e> GROUP BY 1 ORDER BY {order}, 1 LIMIT 5 OFFSET {}",
                seed % 2
            );
            let sql = expanded(&sql, rng);
            let expected = format!("SELECT * FROM ({sql}) t WHERE p >= {least} ORDER BY {order}, 1");
            let rows = plain.run_with(&sql, &Options { disclosure, ..open.clone() }).unwrap().rows;
            assert_eq!(rows, plain.run_with(&expected, &open).unwrap().rows, "on data {seed}:\n{sql}");
            shown += rows.len();
        }
    }
    assert!((20..180).contains(&shown), "{shown}");
}

/// The counts that the policy adds behind a join are found in other ways by scans than by sorts.
#[test]
fn the_policy_masks_the_same_cells_in_stored_orders_as_without_scans() {
    let (schema, mut shown) = (schema(), [0; 2]);
    for seed in 0..6 {
        let (plain, rng) = (
            Plain::new(&schema, &Data::hostile(&schema, seed, 1)).unwrap(),
            &mut StdRng::seed_from_u64(seed),
        );
        let mut options = Options { prefers_sorts: true, ..Options::default() };
        options.disclosure =
            Some(Disclosure { suppresses: true, ..Disclosure::approved(2 + seed as u32 % 3) });
        options.sort.shuffles = Shuffles::Always;
        for sql in [
            "SELECT COUNT(*) FROM (SELECT patient_id FROM encounters WHERE dx_code IN (SELECT dx_code FROM encounters e WHERE <e>) GROUP BY 1) t",
            "SELECT COUNT(*) FROM encounters e WHERE <e> AND encounter_id IN (SELECT encounter_id FROM medications m WHERE <m>)",
            "SELECT enc_type, COUNT(*) FROM encounters e WHERE encounter_id IN (SELECT encounter_id FROM medications m WHERE <m>) GROUP BY 1 ORDER BY 1",
            "SELECT COUNT(DISTINCT patient_id) FROM encounters e WHERE <e> AND NOT EXISTS (SELECT 1 FROM medications m WHERE <link> AND <m>)",
            "SELECT COUNT(*) FROM (SELECT encounter_id FROM encounters e WHERE <e> EXCEPT SELECT encounter_id FROM medications m WHERE <m>) t",
            "SELECT hospital_id, COUNT(*) FROM (SELECT hospital_id FROM encounters e WHERE <e> GROUP BY 1, provider_id HAVING <size> > 1) t GROUP BY 1 ORDER BY 1",
            "SELECT drug_id, COUNT(*) FROM medications m <join> encounters e ON <link> GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
            "SELECT COUNT(*), SUM(n) FROM (SELECT <size> AS n FROM encounters e WHERE <e> GROUP BY <keys>) t WHERE n <> 2",
        ] {
            let sql = expanded(sql, rng);
            let [by_scans, by_sorts] = [true, false].map(|scans| {
                let run = plain.run_with(&sql, &Options { scans, ..options.clone() });
                run.map(|run| run.rows).map_err(|error| error.to_string())
            });
            assert_eq!(by_scans, by_sorts, "on data {seed}:\n{sql}");
            shown[usize::from(by_scans.is_ok_and(|rows| rows.iter().flatten().any(Option::is_some)))] += 1;
        }
    }
    assert!(!shown.contains(&0), "{shown:?}");
}

#[test]
fn the_patients_behind_a_join_are_counted_without_a_sort() {
    let schema = schema();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let options = Options { disclosure: Some(Disclosure::approved(11)), ..Options::default() };
    for sql in [
        "SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_code IN (SELECT dx_code FROM encounters WHERE dx_group = 9)",
        "SELECT COUNT(*) FROM encounters e WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.encounter_id = e.encounter_id)",
        "SELECT enc_type, COUNT(*) FROM encounters WHERE encounter_id IN (SELECT encounter_id FROM medications) GROUP BY 1",
        "SELECT COUNT(*) FROM (SELECT encounter_id FROM encounters INTERSECT SELECT encounter_id FROM medications) t",
        "SELECT sex, COUNT(DISTINCT p.patient_id) FROM patients p JOIN encounters USING (patient_id) JOIN medications USING (encounter_id) GROUP BY 1",
        "SELECT COUNT(*) FROM (SELECT 1 FROM encounters WHERE provider_id > 0 GROUP BY provider_id HAVING COUNT(*) >= 5) t",
        "SELECT dx_code, COUNT(*) FROM encounters GROUP BY 1 HAVING COUNT(*) >= 11 ORDER BY 2 DESC, 1 LIMIT 10",
    ] {
        let gates = compile(&schema, &sizes, sql, &options).unwrap().graph.cost().gates / 75_000_000;
        assert!(gates < 600, "{gates}: {sql}");
    }
}

#[test]
fn the_patients_beyond_a_join_are_counted_for_a_page_without_listing_pairs() {
    let sizes = Sizes::new(&schema(), vec![6_000_000, 60_000_000, 9_000_000]);
    let disclosure = Some(Disclosure { suppresses: true, ..Disclosure::approved(11) });
    let sql = "SELECT drug_id, COUNT(*) FROM medications JOIN encounters USING (hospital_id, encounter_id) \
               GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10";
    let query = compile(&schema(), &sizes, sql, &Options { disclosure, ..Options::default() }).unwrap();
    let gates = query.graph.cost().gates / 75_000_000;
    assert!(gates < 2500, "{gates}");
}

#[test]
fn a_stored_order_takes_the_place_of_a_sort() {
    let schema = schema();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let dearer = Vec::from_iter([
        (250, "SELECT enc_type, COUNT(DISTINCT encounter_id) FROM encounters GROUP BY 1"),
        (250, "SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE encounter_id IN (SELECT encounter_id FROM medications WHERE drug_id = 14)"),
        (300, "SELECT COUNT(*) FROM (SELECT 1 FROM encounters GROUP BY patient_id HAVING COUNT(DISTINCT encounter_id) > 2) t"),
        (300, "SELECT enc_type, COUNT(DISTINCT e.encounter_id) FROM encounters e JOIN medications m USING (encounter_id) GROUP BY 1"),
        (600, "SELECT enc_type, COUNT(*) FROM encounters e JOIN medications m USING (encounter_id) GROUP BY 1"),
        (600, "SELECT enc_type, COUNT(*) FROM encounters e JOIN medications m USING (patient_id, encounter_id) GROUP BY 1"),
        (1200, "SELECT dx_code, COUNT(DISTINCT patient_id) FROM encounters GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"),
    ].into_iter().filter_map(|(most, sql)| {
        let gates = compile(&schema, &sizes, sql, &Options::default()).unwrap().graph.cost().gates / 75_000_000;
        (gates > most).then_some((gates, sql))
    }));
    assert_eq!(dearer, []);
}

#[test]
fn the_ways_without_weights_are_met_and_right() {
    let mut oracle = Oracle::open().unwrap();
    oracle.load(&Data { padding: 3, ..Data::hostile(&oracle.schema, 2, 1) }).unwrap();
    let ways = [
        " of pairs of ",
        " of pairs of ",
        "sort the projection",
        "sort the projection",
        " whose ",
        "by key, day",
    ];
    for ((_, sql), way) in JOINS_WITH_WEIGHTS.into_iter().zip(ways) {
        let options = &mut oracle.plain.options;
        (options.avoids_weights, options.prints_plans, options.sets) = (true, true, Sets::Never);
        options.prefers_sorts = way != " whose ";
        let verdict = oracle.judge(sql).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?}:\n{sql}");
        let plans =
            compile(&oracle.schema, oracle.plain.sizes(), sql, &oracle.plain.options).unwrap().physical_plans;
        assert!(plans.iter().any(|plan| plan.contains(way)), "{sql}:\n{plans:?}");
    }
}

/// The high bits of a weight are multiplied in blocks, and only a patient with many rows has them.
#[test]
fn totals_are_right_for_patients_with_many_rows() {
    let mut oracle = Oracle::open().unwrap();
    let joins = [
        "encounters e JOIN patients p USING (patient_id)",
        "encounters e JOIN patients p USING (patient_id, hospital_id)",
        "encounters e JOIN patients p USING (hospital_id)",
    ];
    let totals = [
        ("race, EXTRACT(YEAR FROM admit_date)", "COUNT(*), SUM(CASE WHEN enc_type = 'TH' THEN 100.0 END)"),
        ("sex, enc_type", "AVG(charge), COUNT(length_of_stay), SUM(zip3)"),
        ("race", "SUM(charge), AVG(EXTRACT(YEAR FROM admit_date) - birth_year)"),
        ("EXTRACT(YEAR FROM admit_date)", "COUNT(*)"),
    ];
    for (seed, (join, padding)) in (2..).zip(joins.into_iter().flat_map(|join| [(join, 0), (join, 3)])) {
        let mut data = Data {
            padding,
            chunk_len: [32, 512][seed as usize / 3 % 2],
            ..Data::hostile(&oracle.schema, seed, 1)
        };
        let copies = data.tables[0].iter().zip([1, 2, 3, 4, 7, 8, 15, 16, 300].into_iter().cycle());
        data.tables[0] = copies.flat_map(|(row, times)| vec![row.clone(); times]).collect();
        oracle.load(&data).unwrap();
        let options = &mut oracle.plain.options;
        (options.avoids_weights, options.prefers_sorts, options.prints_plans) = (true, true, true);
        for (keys, totals) in totals {
            let sql = format!(
                "SELECT {keys}, {totals} FROM {join} WHERE admit_date >= DATE '2020-01-01' GROUP BY {keys}"
            );
            let verdict = oracle.judge(&sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "on data {seed}, {verdict:?}:\n{sql}");
            let query = compile(&oracle.schema, oracle.plain.sizes(), &sql, &oracle.plain.options).unwrap();
            assert!(query.physical_plans.iter().any(|plan| plan.contains(" of pairs of ")), "{seed}: {sql}");
        }
    }
}

/// A way without weights finds the patients of a cell at other rows.
#[test]
fn the_policy_masks_the_same_cells_without_weights() {
    let (schema, mut shown) = (schema(), [0; 2]);
    for seed in 0..3 {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 1)).unwrap();
        let disclosure = if seed % 3 == 2 {
            Disclosure::self_service(2)
        } else {
            Disclosure::approved(2 + seed as u32 % 3)
        };
        let disclosure = Some(Disclosure { suppresses: true, ..disclosure });
        let options =
            Options { disclosure, prefers_sorts: seed % 2 == 0, sets: Sets::Never, ..Options::default() };
        for sql in JOINS_WITH_WEIGHTS.map(|(_, sql)| sql) {
            let [without, with] =
                [Options { avoids_weights: true, ..options.clone() }, options.clone()].map(|options| {
                    plain.run_with(sql, &options).map(|run| run.rows).map_err(|error| error.to_string())
                });
            assert_eq!(without, with, "on data {seed}:\n{sql}");
            shown[usize::from(without.is_ok_and(|rows| rows.iter().flatten().any(Option::is_some)))] += 1;
        }
    }
    assert!(!shown.contains(&0), "{shown:?}");
}

/// Each with the gates a row that it may take under a study.
const JOINS_WITH_WEIGHTS: [(u64, &str); 6] = [
    (
        500,
        "SELECT sex, enc_type, COUNT(*) FROM encounters JOIN patients USING (patient_id, hospital_id) GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    (
        300,
        "SELECT enc_type, COUNT(*) FROM encounters JOIN medications USING (hospital_id, encounter_id, patient_id) GROUP BY 1 ORDER BY 1",
    ),
    (
        950,
        "SELECT hospital_id, COUNT(*) FROM encounters JOIN patients USING (patient_id, hospital_id) WHERE admit_date > death_date GROUP BY 1 ORDER BY 1",
    ),
    (
        1200,
        "SELECT sex, enc_type, COUNT(*) FROM encounters JOIN patients USING (patient_id, hospital_id) WHERE EXTRACT(YEAR FROM admit_date) - birth_year >= 11 GROUP BY 1, 2 ORDER BY 1, 2",
    ),
    (
        1450,
        "SELECT dx_group, COUNT(*) FROM encounters JOIN patients USING (patient_id, hospital_id) WHERE EXTRACT(YEAR FROM admit_date) - birth_year BETWEEN 2 AND 60 GROUP BY 1 ORDER BY 1",
    ),
    (
        350,
        "SELECT COUNT(*), SUM(n - 1) FROM (SELECT COUNT(*) AS n FROM encounters GROUP BY patient_id, hospital_id, admit_date, dx_group HAVING COUNT(*) > 1) t",
    ),
];

#[test]
fn joins_on_the_patient_and_the_hospital_keep_to_their_gates() {
    let (schema, options) =
        (schema(), Options { disclosure: Some(Disclosure::approved(11)), ..Options::default() });
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let gates = |sql: &str| compile(&schema, &sizes, sql, &options).unwrap().graph.cost().gates / 75_000_000;
    let counted = JOINS_WITH_WEIGHTS.map(|(most, sql)| (gates(sql), most));
    let sums =
        [(1800, "sex, enc_type, SUM(charge)"), (1700, "race, EXTRACT(YEAR FROM admit_date), COUNT(*)")].map(
            |(most, fields)| {
                let join = "encounters JOIN patients USING (patient_id, hospital_id)";
                (
                    gates(&format!(
                        "SELECT {fields} FROM {join} WHERE admit_date >= DATE '2020-01-01' GROUP BY 1, 2"
                    )),
                    most,
                )
            },
        );
    assert!(counted.iter().chain(&sums).all(|(gates, most)| gates <= most), "{counted:?} {sums:?}");
}

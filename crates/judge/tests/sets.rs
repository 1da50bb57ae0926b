//! Queries on stored sets and working sets, and under the bounds of partitions, against PostgreSQL.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use trefoil_judge::{Choices, Class, Data, Oracle, Plain, SCHEMA, Verdict, query};
use trefoil_plan::{Disclosure, Options, Sets, Shuffles};

const PARTITIONED: &str = include_str!("../../../workload/partitioned.sql");

fn without_sets(ddl: &str) -> String {
    String::from_iter(ddl.split_inclusive('\n').filter(|line| !line.starts_with("COMMENT ON INDEX")))
}

/// Partitions that can be NULL, of a table with no date, and sets with years and with few columns.
fn awkward() -> String {
    let tables = without_sets(PARTITIONED)
        .replace("NOT NULL CHECK (enc_type", "CHECK (enc_type")
        .replace("NOT NULL CHECK (admit_date", "CHECK (admit_date");
    tables + "COMMENT ON COLUMN patients.sex IS 'trefoil: partition';
        COMMENT ON COLUMN patients.death_date IS 'trefoil: partition';
        COMMENT ON COLUMN medications.hospital_id IS 'trefoil: ordinary';
        COMMENT ON INDEX patients_by_patient IS 'trefoil:
            store patients (birth_year), encounters (dx_group) WHERE admit_date >= ''2020-01-01'', medications (drug_id);
            store patients WHERE sex = ''F'', encounters WHERE enc_type IN (''IP'', ''ED'') AND admit_date < ''2021-01-01''';"
}

/// Each `<name>` becomes one of its choices, anew at each place.
const GRAMMAR: [(&str, &[&str]); 5] = [
    (
        "<query>",
        &[
            "SELECT enc_type, COUNT(*), COUNT(DISTINCT patient_id), MIN(admit_date) FROM encounters e WHERE <e> GROUP BY 1",
            "SELECT patient_id, dx_code, charge FROM encounters e WHERE <e>",
            "SELECT dx_code, COUNT(DISTINCT provider_id) FROM encounters e WHERE <e> GROUP BY 1",
            "SELECT p.sex, COUNT(DISTINCT p.patient_id), MAX(p.birth_year) FROM patients p JOIN encounters e USING (patient_id) WHERE <e> AND <p> GROUP BY 1",
            "SELECT MIN(b), MAX(d), COUNT(*) FROM (SELECT patient_id, MIN(birth_year) AS b, MAX(death_date) AS d FROM patients p WHERE <p> GROUP BY 1) p JOIN encounters e USING (patient_id) WHERE <e>",
            "SELECT COUNT(*) FROM encounters e WHERE <e> AND patient_id IN (SELECT patient_id FROM patients p WHERE <p>)",
            "SELECT COUNT(*) FROM encounters o WHERE o.enc_type = 'IP' AND NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = o.patient_id AND e.admit_date BETWEEN o.admit_date + 1 AND o.admit_date + 30 AND <e>)",
            "SELECT e.dx_group, COUNT(m.drug_id) FROM encounters e LEFT JOIN medications m ON m.patient_id = e.patient_id AND m.start_date BETWEEN e.admit_date - 90 AND e.admit_date AND <m> WHERE <e> GROUP BY 1",
            "SELECT COUNT(*), COUNT(e.dx_group) FROM medications m LEFT JOIN encounters e ON e.encounter_id = m.encounter_id AND <e> AND <m>",
            "SELECT COUNT(*), COUNT(m.drug_id) FROM (SELECT * FROM encounters e WHERE <e>) e FULL JOIN medications m ON e.patient_id = m.patient_id AND <m>",
            "SELECT patient_id, admit_date - LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) FROM encounters e WHERE <e>",
            "SELECT COUNT(*) FROM (SELECT *, RANK() OVER (PARTITION BY patient_id ORDER BY admit_date) AS nth FROM encounters) e WHERE nth = 1 AND <e>",
            "SELECT patient_id, EXTRACT(YEAR FROM admit_date), COUNT(*) FROM encounters e WHERE <e> GROUP BY 1, 2",
            "SELECT patient_id FROM encounters e WHERE <e> EXCEPT SELECT patient_id FROM encounters e WHERE <e>",
            "SELECT patient_id, admit_date FROM encounters e WHERE <e> UNION ALL SELECT patient_id, start_date FROM medications m WHERE <m>",
            "WITH w AS (SELECT * FROM encounters e WHERE <e>) SELECT (SELECT COUNT(*) FROM w e WHERE <e>), (SELECT SUM(dx_group) FROM w e WHERE <e>)",
            "SELECT COUNT(*) FILTER (WHERE <e>), SUM(CASE WHEN <e> THEN dx_group END) FROM encounters e WHERE <e>",
            "SELECT p.race, COUNT(*), SUM(days_supply) FROM patients p JOIN medications m USING (patient_id) WHERE <m> AND <p> GROUP BY 1",
        ],
    ),
    (
        "<e>",
        &[
            "<one>",
            "<one>",
            "<one> AND <one>",
            "(<one> OR <one>)",
            "(<one> AND <one> OR <one> AND <one>)",
            "NOT (<one> OR <one>)",
        ],
    ),
    (
        "<one>",
        &[
            "e.enc_type = 'IP'",
            "e.enc_type = 'IP'",
            "e.enc_type IN ('ED', 'IP', 'XX')",
            "e.enc_type <> 'AV'",
            "e.enc_type LIKE 'I%'",
            "e.enc_type > 'E'",
            "e.enc_type IS NULL",
            "e.enc_type IS DISTINCT FROM 'IP'",
            "COALESCE(e.enc_type, 'IP') = 'IP'",
            "e.admit_date >= DATE '2020-01-01'",
            "e.admit_date > DATE '2019-12-31'",
            "e.admit_date <= DATE '2020-01-01'",
            "e.admit_date < DATE '2021-01-01'",
            "e.admit_date BETWEEN DATE '2020-12-31' AND DATE '2021-01-01'",
            "e.admit_date + 30 >= DATE '2020-01-15'",
            "e.admit_date + INTERVAL '1' MONTH < DATE '2020-02-02'",
            "e.admit_date + e.length_of_stay >= DATE '2020-01-05'",
            "e.admit_date IS NULL",
            "e.admit_date IS NOT NULL",
            "EXTRACT(YEAR FROM e.admit_date) IN (2019, 2021)",
            "EXTRACT(YEAR FROM e.admit_date) <> 2020",
            "DATE_TRUNC('year', e.admit_date) = DATE '2020-01-01'",
            "e.dx_group < 7",
        ],
    ),
    (
        "<m>",
        &[
            "TRUE",
            "m.drug_id > 7",
            "m.start_date >= DATE '2020-02-01'",
            "EXTRACT(YEAR FROM m.start_date) = 2020",
        ],
    ),
    (
        "<p>",
        &["TRUE", "p.sex = 'F'", "p.sex <> 'F'", "p.death_date IS NULL", "p.death_date < DATE '2020-02-01'"],
    ),
];

fn generated(rng: &mut StdRng) -> Vec<String> {
    let mut queries = Vec::from_iter(GRAMMAR[0].1.iter().map(|&shape| shape.to_owned()));
    for (sql, (name, choices)) in (0..queries.len()).flat_map(|sql| GRAMMAR.map(|rule| (sql, rule))) {
        while queries[sql].contains(name) {
            queries[sql] = queries[sql].replacen(name, choices.choose(rng).unwrap(), 1);
        }
    }
    queries
}

fn runs_on_a_set(plain: &Plain, sql: &str) -> bool {
    let planned = plain.open(sql, &plain.options);
    planned.is_ok_and(|(query, _)| query.operators.iter().any(|it| it.description.contains(" set of ")))
}

fn check(ddl: &str, seeds: std::ops::Range<u64>) {
    let (mut oracle, mut on_sets) = (Oracle::open().unwrap(), [0; 2]);
    oracle.define(ddl).unwrap();
    for seed in seeds {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        let options = &mut oracle.plain.options;
        options.sets = if seed % 4 == 0 { Sets::Stored } else { Sets::Working };
        options.sort.shuffles = if seed % 8 == 5 { Shuffles::Always } else { Shuffles::WhereCheaper };
        let cohorts = (0..2).map(|nth| query(&mut Choices::random(6 * seed + nth), Class::Cohort));
        for sql in generated(&mut StdRng::seed_from_u64(seed)).into_iter().chain(cohorts) {
            let verdict = oracle.judge(&sql).unwrap();
            assert!(
                matches!(verdict, Verdict::Right { .. } | Verdict::Rejected(_) | Verdict::Unjudged(_)),
                "{verdict:?} on data {seed}:\n{sql}"
            );
            on_sets[usize::from(seed % 4 == 0)] +=
                usize::from(seed % 4 < 2 && runs_on_a_set(&oracle.plain, &sql));
        }
    }
    assert!(on_sets[0] >= 20 && on_sets[1] >= 5, "{on_sets:?}");
}

#[test]
fn generated_queries_are_right_on_sets() {
    let more = "COMMENT ON INDEX patients_by_patient IS 'trefoil: store patients, medications;
        store patients, medications, encounters WHERE enc_type IN (''ED'', ''IP'')';";
    check(&format!("{PARTITIONED}{more}"), 0..6);
}

/// The judge's bounds are exact at any size, so each cap is full.
#[test]
fn generated_queries_are_right_under_caps_alone() {
    check(SCHEMA, 20..28);
}

#[test]
fn generated_queries_are_right_on_sets_of_awkward_partitions() {
    check(&awkward(), 12..20);
}

#[test]
fn a_query_on_a_set_fails_if_its_bound_is_false() {
    let ddl = format!(
        "{} COMMENT ON INDEX any IS 'trefoil: store encounters WHERE enc_type IN (''ED'', ''IP'')';",
        without_sets(SCHEMA)
    );
    let schema = trefoil_schema::Schema::parse(&ddl, 18).unwrap();
    let plain = || Plain::new(&schema, &Data::hostile(&schema, 1, 2)).unwrap();
    let mut counts = plain().sizes().counts.clone();
    // One stay has no room.
    counts[0].grids[0].bounds[2] -= 1;
    let (honest, false_bound) = (plain(), plain().with_counts(counts));
    let count = |kinds| format!("SELECT COUNT(*) AS n FROM encounters WHERE enc_type IN ({kinds})");
    let beside_all =
        format!("SELECT n, m FROM ({}) a, (SELECT COUNT(*) AS m FROM encounters) b", count("'IP'"));
    // The emergency visits fit their own set, which is cut from one that has lost a row.
    for sql in [count("'IP'"), count("'ED'"), count("'ED', 'IP'"), beside_all] {
        for sets in [Sets::Stored, Sets::Working] {
            for disclosure in [None, Some(Disclosure { suppresses: true, ..Disclosure::approved(1) })] {
                let options = Options { sets, disclosure, ..honest.options.clone() };
                honest.run_with(&sql, &options).unwrap();
                let failure = false_bound.run_with(&sql, &options).err().map(|error| error.to_string());
                assert!(failure.is_some_and(|it| it.starts_with("a stored bound")), "{sets:?}: {sql}");
            }
        }
    }

    // A query that reads other rows too counts its stays in the stored set.
    let with_fills = count("'IP'") + " AND patient_id IN (SELECT patient_id FROM medications)";
    let [stored, working] = [Sets::Stored, Sets::Working].map(|sets| {
        let run = false_bound.run_with(&with_fills, &Options { sets, ..honest.options.clone() });
        run.map(|run| run.rows).map_err(|error| error.to_string())
    });
    assert!(stored.is_err_and(|error| error.starts_with("a stored bound")));
    assert_eq!(working, Ok(honest.run(&with_fills).unwrap().rows));

    // An extract's cohort is found on the whole timeline. A table that was cut short passes its flag on to the extract.
    let (stays, options) = ("SELECT patient_id FROM encounters WHERE enc_type = 'IP'", &honest.options);
    let options = Options { sets: Sets::Stored, ..options.clone() };
    let of = |plain: &Plain, cohort: &str| {
        let sql = trefoil_judge::under_extract(cohort, 999, &count("'IP'"));
        plain.run_with(&sql, &options).map(|run| run.rows).map_err(|error| error.to_string())
    };
    assert_eq!(of(&false_bound, stays), Ok(honest.run(&count("'IP'")).unwrap().rows));
    let saved = format!("WITH t {} ({stays}) SELECT * FROM t", trefoil_judge::STORED);
    assert!(of(&false_bound, &saved).is_err_and(|error| error.starts_with("a stored bound")));
}

/// Self-service also counts those whom a filter leaves out.
#[test]
fn the_policy_gives_the_same_on_a_set_as_on_the_timeline() {
    let (schema, mut answered) = (trefoil_schema::Schema::parse(PARTITIONED, 18).unwrap(), 0);
    for (seed, disclosure) in
        (0..4).zip([Disclosure::approved(3), Disclosure::self_service(3)].into_iter().cycle())
    {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 2)).unwrap();
        let disclosure = Some(Disclosure { suppresses: seed < 2, ..disclosure });
        for sql in generated(&mut StdRng::seed_from_u64(seed)) {
            let [whole, cut] = [Sets::Never, Sets::Working].map(|sets| {
                let run = plain.run_with(&sql, &Options { sets, disclosure, ..plain.options.clone() });
                run.map(|run| run.rows).map_err(|error| error.to_string())
            });
            assert_eq!(whole, cut, "on data {seed}:\n{sql}");
            answered += usize::from(whole.is_ok());
        }
    }
    assert!(answered >= 12, "{answered}");
}

/// Conditions on partitions that a careless reading would take for narrower than they are.
const MISLEADING: [(&str, &[&str]); 3] = [
    (
        "encounters",
        &[
            "enc_type NOT IN ('IP', NULL) OR enc_type IS NULL",
            "(enc_type = 'IP') IS NOT TRUE",
            "(enc_type IN ('IP', NULL)) IS NULL",
            "NOT (enc_type = 'IP' AND admit_date >= DATE '2020-01-01')",
            "CAST(enc_type AS VARCHAR(1)) >= 'I'",
            "LEFT(enc_type, 1) <= 'I'",
            "enc_type NOT LIKE 'I%' OR enc_type NOT BETWEEN 'A' AND 'J'",
            "enc_type ILIKE 'ip'",
            "NULLIF(enc_type, 'IP') IS NULL",
            "CASE WHEN enc_type = 'IP' THEN dx_group < 7 ELSE admit_date < DATE '2020-01-01' END",
            "admit_date > TIMESTAMP '2019-12-31 00:00:01'",
            "admit_date < TIMESTAMP '2020-01-01 00:00:01'",
            "admit_date NOT BETWEEN DATE '2020-01-01' AND DATE '2020-12-31'",
            "admit_date - INTERVAL '1' YEAR < DATE '2019-03-01'",
            "DATE_TRUNC('week', admit_date) < DATE '2020-01-01'",
            "DATE '2020-01-01' - admit_date >= 0",
            "EXTRACT(YEAR FROM admit_date) < 2020.5",
            "EXTRACT(YEAR FROM admit_date) > 2019.5",
            "EXTRACT(YEAR FROM admit_date) BETWEEN -5 AND 2020",
            "EXTRACT(YEAR FROM admit_date) NOT IN (0, 2020, 99999)",
            "EXTRACT(YEAR FROM admit_date + 200) = 2020",
            "EXTRACT(ISOYEAR FROM admit_date) = 2020",
            "admit_date >= DATE '1990-01-01' AND admit_date <= DATE '2069-12-31'",
            "admit_date >= DATE '2069-12-31' OR admit_date IS NULL",
            "COALESCE(admit_date, DATE '2020-06-01') >= DATE '2020-01-01'",
            "GREATEST(admit_date, DATE '2021-01-01') >= DATE '2021-01-01'",
        ],
    ),
    (
        "medications",
        &["hospital_id < 1.5", "hospital_id / 2 = 1", "-hospital_id > -3", "hospital_id NOT IN (1, 300)"],
    ),
    (
        "patients",
        &["race <> 'white' OR race IS NULL", "race > 'b'", "(death_date > DATE '2020-01-01') IS NULL"],
    ),
];

#[test]
fn no_condition_loses_a_row_to_a_set() {
    let ddl = awkward().replace("patients.sex IS", "patients.race IS").replace("WHERE sex = ''F''", "");
    let mut oracle = Oracle::open().unwrap();
    oracle.define(&ddl).unwrap();
    for seed in 1..4 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 2)).unwrap();
        oracle.plain.options.sets = if seed == 3 { Sets::Stored } else { Sets::Working };
        for (table, conditions) in MISLEADING {
            for condition in conditions {
                let sql = format!("SELECT hospital_id, COUNT(*) FROM {table} WHERE {condition} GROUP BY 1");
                let verdict = oracle.judge(&sql).unwrap();
                assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
            }
        }
    }
}

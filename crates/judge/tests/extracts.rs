//! Extracts: a query on one gives what it gives on those patients' rows, and the policy sees the cohort's definition.

use trefoil_judge::{
    Choices, Class, Data, Oracle, Plain, Rows, SCHEMA, STORED, Verdict, query, random_schema, under_extract,
    with_cohort_written_out,
};
use trefoil_plan::{Disclosure, Options, Query, compile};
use trefoil_schema::{Datum, Schema, Sizes};

/// Each patient is chosen by their own rows. The last ones are not found along the timeline.
fn own_cohorts() -> [String; 8] {
    [
        "SELECT patient_id FROM encounters WHERE hospital_id = 1".into(),
        "SELECT patient_id FROM medications".into(),
        "SELECT patient_id FROM encounters GROUP BY 1 HAVING COUNT(*) > 2".into(),
        "SELECT patient_id FROM patients EXCEPT SELECT patient_id FROM medications WHERE hospital_id = 2".into(),
        "SELECT patient_id FROM patients WHERE hospital_id = 2 UNION ALL SELECT patient_id FROM medications WHERE hospital_id = 1".into(),
        "SELECT patient_id FROM encounters WHERE hospital_id > 99".into(),
        "SELECT patient_id FROM encounters WHERE patient_id IS NOT NULL GROUP BY 1 ORDER BY COUNT(*) DESC, 1 LIMIT 7".into(),
        format!(
            "WITH t {STORED} (SELECT patient_id FROM encounters WHERE patient_id IS NOT NULL ORDER BY hospital_id, 1 LIMIT 30) \
             SELECT patient_id FROM t"
        ),
    ]
}

/// Other patients' rows decide who is in these.
const SHARED_COHORTS: [&str; 5] = [
    "SELECT patient_id FROM encounters WHERE charge > (SELECT AVG(charge) FROM encounters)",
    "SELECT patient_id FROM encounters WHERE provider_id IN (SELECT provider_id FROM encounters GROUP BY 1 HAVING COUNT(*) > 3)",
    "SELECT a.patient_id FROM patients a JOIN patients b USING (zip3) WHERE b.sex = 'U'",
    "SELECT patient_id FROM patients WHERE EXISTS (SELECT 1 FROM encounters WHERE patient_id = 1 AND enc_type = 'IP')",
    "SELECT patient_id FROM patients WHERE NOT EXISTS (SELECT 1 FROM encounters WHERE patient_id = 1 AND enc_type = 'IP')",
];

fn judge_generated(class: Class, seeds: std::ops::Range<u64>) {
    let (mut oracle, mut right, all) = (Oracle::open().unwrap(), 0, seeds.clone().count());
    let mut cohorts = Vec::from(own_cohorts());
    if class != Class::Schemas {
        cohorts.extend(SHARED_COHORTS.map(String::from));
        cohorts.push("VALUES (1), (7), (7), (NULL), (12345), (-9223372036854775807)".into());
    }
    for seed in seeds {
        if seed % 4 == 0 {
            oracle
                .define(&if class == Class::Schemas { random_schema(seed) } else { SCHEMA.to_owned() })
                .unwrap();
            let data = if class == Class::Schemas { Data::varied } else { Data::hostile };
            oracle.load(&data(&oracle.schema, seed, 1 + seed as usize / 4 % 2)).unwrap();
        }
        let (cohort, sql) =
            (&cohorts[seed as usize % cohorts.len()], query(&mut Choices::random(seed), class));
        if matches!(oracle.judge(&sql).unwrap(), Verdict::Right { .. }) {
            match oracle.judge_under_extract(cohort, &sql).unwrap() {
                Verdict::Right { .. } => right += 1,
                Verdict::Refused(why) if oracle.schema.extracted_tables().is_empty() => {
                    assert!(why.contains("first index begins with its patient"), "{why}")
                }
                Verdict::Rejected(why) | Verdict::Unjudged(why) => assert!(!why.contains("syntax"), "{why}"),
                verdict => panic!("seed {seed}: {sql} on {cohort}: {verdict:?}"),
            }
        }
    }
    assert!(right * 10 >= all * 6, "{right} of {all}");
}

#[test]
fn a_cohort_query_on_an_extract_is_right() {
    judge_generated(Class::Cohort, 0..28);
}

#[test]
fn any_other_query_on_an_extract_is_right() {
    judge_generated(Class::General, 28..56);
}

#[test]
fn an_extract_of_any_schema_is_right() {
    judge_generated(Class::Schemas, 0..40);
}

#[test]
#[ignore = "takes minutes"]
fn many_queries_on_extracts_are_right() {
    for class in [Class::Cohort, Class::General, Class::Ties, Class::Shapes, Class::Failing, Class::Schemas] {
        judge_generated(class, 100..300);
    }
}

/// The rows in order, or else whether it was the policy that gave none.
fn sorted(plain: &Plain, sql: &str) -> Result<Rows, bool> {
    let sql = format!("SET small_cells = 'suppress'; {sql}");
    let mut rows =
        plain.run(&sql).map_err(|error| error.to_string().contains("by the disclosure policy"))?.rows;
    rows.sort();
    Ok(rows)
}

const FOLLOW_UPS: [&str; 6] = [
    "SELECT enc_type, COUNT(*), MAX(charge) FROM encounters GROUP BY 1",
    "SELECT COUNT(*) FROM patients",
    "SELECT sex, drug_id, COUNT(DISTINCT patient_id) FROM patients JOIN medications USING (patient_id) GROUP BY 1, 2",
    "SELECT hospital_id, SUM(n) FROM (SELECT hospital_id, dx_group, COUNT(*) AS n FROM encounters GROUP BY 1, 2) s GROUP BY 1",
    "SELECT dx_group, AVG(charge) FILTER (WHERE enc_type = 'IP') FROM encounters GROUP BY 1",
    "SELECT patient_id, enc_type FROM encounters",
];

/// `data` with only the rows of the patients whom a `cohort` gives.
fn restricted(schema: &Schema, data: &Data, cohort: &str) -> Data {
    let members = Plain::new(schema, data).unwrap().run(cohort).unwrap().rows;
    let mut data = data.clone();
    for rows in &mut data.tables {
        rows.retain(|row| members.contains(&vec![Some(row[0].to_string())]));
    }
    data
}

fn compare_masks(seeds: std::ops::Range<u64>) {
    let (schema, cohorts, (mut shown, mut masked)) =
        (Schema::parse(SCHEMA, 18).unwrap(), own_cohorts(), (0, 0));
    for seed in seeds {
        let (data, cohort) = (Data::hostile(&schema, seed, 4), &cohorts[seed as usize % cohorts.len()]);
        let [whole, part] = [&data, &restricted(&schema, &data, cohort)]
            .map(|data| Plain::new(&schema, data).unwrap().guarded(Some(3)));
        let generated =
            query(&mut Choices::random(seed), [Class::Cohort, Class::General][seed as usize / 8 % 2]);
        for sql in [FOLLOW_UPS[seed as usize % 6], FOLLOW_UPS[(seed as usize + 2) % 5], &generated] {
            let found = sorted(&whole, &under_extract(cohort, 4096, sql));
            assert_eq!(found, sorted(&part, sql), "seed {seed}: {sql} on {cohort}");
            let cells = Vec::from_iter(found.into_iter().flatten().flatten());
            shown += cells.iter().flatten().count();
            masked += cells.iter().filter(|cell| cell.is_none()).count();
        }
    }
    assert!(shown > 100 && masked > 2, "{shown} cells were shown and {masked} masked");
}

#[test]
fn the_policy_shows_and_masks_what_it_would_if_the_network_had_only_those_patients() {
    compare_masks(0..12);
}

#[test]
#[ignore = "takes minutes"]
fn the_policy_shows_and_masks_the_same_in_many_answers() {
    compare_masks(12..300);
}

#[test]
fn an_extract_shows_nothing_that_its_definition_written_out_would_not() {
    let (schema, (mut answered, mut withheld)) = (Schema::parse(SCHEMA, 18).unwrap(), (0, 0));
    for (seed, min_cell) in [(1, 2), (2, 5), (3, 3)] {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 4)).unwrap().guarded(Some(min_cell));
        for (cohort, sql) in SHARED_COHORTS.iter().zip(FOLLOW_UPS[..2].iter().cycle().skip(seed as usize)) {
            match sorted(&plain, &under_extract(cohort, 4096, sql)) {
                Err(true) => withheld += 1,
                found => {
                    let written_out = sorted(&plain, &with_cohort_written_out(&schema, cohort, "AS", sql));
                    assert!(
                        found.is_ok() && found == written_out,
                        "seed {seed}: {sql} on {cohort}: {found:?}"
                    );
                    answered += 1;
                }
            }
        }
    }
    assert!(answered > 2 && withheld > 2, "{answered} were answered and {withheld} withheld");
}

const DDL: &str = "
    CREATE TABLE v (id INT NOT NULL, n INT NOT NULL); CREATE INDEX ON v (id);
    CREATE TABLE w (id INT NOT NULL); CREATE INDEX ON w (id);
    CREATE TABLE unsorted (id INT NOT NULL);
    CREATE TABLE sites (site INT NOT NULL); COMMENT ON TABLE sites IS 'trefoil: public';";

/// Each of so many patients has two rows in `v`, and one in `w` and in `unsorted`.
fn patients(count: i64, padding: usize) -> Plain {
    let rows = |row: fn(i64) -> Vec<i64>, count| {
        (0..count).map(|id| row(id).into_iter().map(Datum::Integer).collect()).collect()
    };
    let one = |count| rows(|id| vec![id], count);
    let tables = vec![rows(|row| vec![row / 2, row % 7], 2 * count), one(count), one(count), one(3)];
    Plain::new(&Schema::parse(DDL, 1).unwrap(), &Data { tables, padding, chunk_len: 1024 })
        .unwrap()
        .guarded(Some(11))
}

fn value(plain: &Plain, sql: &str) -> String {
    plain.run(sql).map_or_else(|error| error.to_string(), |run| run.rows[0][0].clone().unwrap())
}

#[test]
fn one_row_too_many_fails_every_query_whichever_tables_it_reads_and_tells_no_more() {
    let listed =
        |count| format!("WITH t {STORED} (SELECT id FROM w ORDER BY 1 LIMIT {count}) SELECT * FROM t");
    let cohorts: [&dyn Fn(i32) -> String; 2] =
        [&|count| format!("SELECT id FROM w WHERE id < {count}"), &listed];
    for (cohort, padding) in cohorts.into_iter().zip([2, 0]).chain(cohorts.into_iter().zip([0, 2])) {
        let plain = patients(400, padding);
        for (sql, answer) in [
            ("SELECT COUNT(*) FROM v", "200"),
            ("SELECT COUNT(*) FROM w WHERE id > 999", "0"),
            ("SELECT COUNT(*) FROM unsorted", "100"),
            ("SELECT COUNT(*) FROM sites", "3"),
            ("WITH t AS TABLE (#) SELECT COUNT(*) FROM t", "100"),
            ("WITH t AS TABLE WITH (max_rows = 1024) (#) SELECT COUNT(*) FROM t", "100"),
        ] {
            let text = |patients, max_rows| match sql.contains('#') {
                true => sql.replace('#', &under_extract(&cohort(patients), max_rows, "SELECT * FROM w")),
                false => under_extract(&cohort(patients), max_rows, sql),
            };
            assert_eq!(value(&plain, &text(100, 300)), answer, "{sql}");
            assert!(value(&plain, &text(100, 299)).contains("the extract e has more than 299 rows"), "{sql}");
            let [barely, by_far] =
                [100, 400].map(|count| plain.open(&text(count, 299), &plain.options).unwrap().1);
            assert!(barely == by_far, "{sql}");
        }
    }
}

#[test]
fn an_extract_that_overflows_has_only_padding_and_its_flag_is_charged() {
    let plain = patients(400, 2);
    let text = |max_rows| under_extract("SELECT id FROM w", max_rows, "SELECT COUNT(*) FROM v");
    let (making, planes) =
        plain.open(&format!("SET store_table = 0; {}", text(1199)), &plain.options).unwrap();
    let layout = &Schema::parse(DDL, 1).unwrap().table_groups[0].layout;
    assert!(planes[..layout.batch_planes].iter().all(|plane| (0..plane.len()).all(|row| !plane.get(row))));
    assert_eq!(
        (making.charged_bits, planes.len(), planes[layout.planes].get(0)),
        (1, layout.planes + 1, true)
    );

    // Under a policy, all faults of a query share one flag.
    let Query { result, charged_bits, .. } = plain.open(&text(1199), &plain.options).unwrap().0;
    assert!(matches!(result.faults(), [flag] if flag.contains("the extract e has more than 1199 rows")));
    assert!(charged_bits >= result.output_bits());
}

#[test]
fn an_extract_of_several_chunks_has_each_row_once() {
    let plain = patients(9000, 2);
    let sql = under_extract(
        "SELECT id FROM v WHERE id >= 1000",
        24_000,
        "SELECT SUM(n + 1) FROM v JOIN w USING (id)",
    );
    assert_eq!(value(&plain, &sql), (2000..18_000).map(|row| row % 7 + 1).sum::<i64>().to_string());
}

#[test]
fn a_cohort_is_chosen_once_whatever_its_ties() {
    let plain = patients(400, 0);
    let cohort = "SELECT id FROM (SELECT DISTINCT ON (id) id, n / 9 AS tied FROM v) a ORDER BY tied LIMIT 20";
    let sql = "SELECT COUNT(*) FROM v JOIN w USING (id) JOIN unsorted USING (id)";
    assert_eq!(value(&plain, &under_extract(cohort, 60, sql)), "40");
}

#[test]
fn one_other_patient_cannot_decide_what_an_extract_shows() {
    let plain = patients(400, 0);
    for condition in ["EXISTS", "NOT EXISTS"].map(|it| format!("{it} (SELECT 1 FROM v WHERE id = 5)")) {
        let sql =
            under_extract(&format!("SELECT id FROM w WHERE {condition}"), 2000, "SELECT COUNT(*) FROM v");
        assert!(value(&plain, &sql).contains("fewer than 11 other patients decide"), "{condition}");
    }
    let of_many = "SELECT id FROM w WHERE id > (SELECT AVG(id) FROM v)";
    assert_eq!(value(&plain, &under_extract(of_many, 2000, "SELECT COUNT(*) FROM v")), "400");
    for cohort in ["SELECT n FROM v", "SELECT id + 1 FROM w", "SELECT MIN(id) FROM v GROUP BY n"] {
        let refusal = value(&plain, &under_extract(cohort, 2000, "SELECT COUNT(*) FROM v"));
        assert!(refusal.contains("must give the patients of the rows"), "{cohort}: {refusal}");
    }
}

#[test]
fn what_is_no_extract_is_refused() {
    let mut plain = patients(40, 0);
    let count = |cohort, max_rows| under_extract(cohort, max_rows, "SELECT COUNT(*) FROM v");
    let fine = count("SELECT id FROM w", 999);
    for (sql, why) in [
        (count("SELECT id, n FROM v", 999), "one column"),
        (count("SELECT 'a' FROM v", 999), "of the type of v.id"),
        (count("SELECT id FROM w", 0), "AS EXTRACT WITH (max_rows = N)"),
        (count("SELECT id FROM w", (1 << 26) + 1), "AS EXTRACT WITH (max_rows = N)"),
        (fine.replace("max_rows", "join_rows"), "AS EXTRACT WITH (max_rows = N)"),
        (fine.replace("FROM v", "FROM e"), "no table e"),
        (under_extract("SELECT id FROM v", 999, &fine), "one extract at most"),
    ] {
        let refusal = value(&plain, &sql);
        assert!(refusal.contains(why), "{sql}: {refusal}");
    }
    plain.options.disclosure = Some(Disclosure::self_service(11));
    assert!(value(&plain, &fine).contains("the extract e needs a study"));
}

#[test]
fn a_saved_table_keeps_its_own_patients_under_an_extract() {
    let plain = patients(400, 0);
    for how in ["AS TABLE", STORED] {
        let inner = under_extract("SELECT id FROM w WHERE id >= 50", 2000, "SELECT * FROM w");
        for (table, both, own) in [("SELECT * FROM w", "200", "400"), (&inner, "100", "350")] {
            let ask = |sql| {
                value(
                    &plain,
                    &under_extract(
                        "SELECT id FROM w WHERE id < 100",
                        300,
                        &format!("WITH t {how} ({table}) {sql}"),
                    ),
                )
            };
            assert_eq!(ask("SELECT COUNT(*) FROM t JOIN v USING (id)"), both);
            assert_eq!(ask("SELECT COUNT(*) FROM t"), own);
        }
    }
}

fn id_of(plain: &Plain, cohort: &str, max_rows: usize, options: &Options) -> [u8; 32] {
    plain.open(&under_extract(cohort, max_rows, "SELECT COUNT(*) FROM v"), options).unwrap().0.tables.read[0]
}

#[test]
fn shares_are_read_only_for_an_equal_digest() {
    let (plain, cohort) = (patients(40, 0), "SELECT id FROM w WHERE id > (SELECT AVG(id) FROM v)");
    let stricter = Options { disclosure: Some(Disclosure::approved(12)), ..plain.options.clone() };
    let open = Options { disclosure: None, ..plain.options.clone() };
    let ids = [
        id_of(&plain, cohort, 999, &plain.options),
        id_of(&plain, cohort, 998, &plain.options),
        id_of(&plain, &cohort.replace('>', ">="), 999, &plain.options),
        id_of(&plain, cohort, 999, &stricter),
        id_of(&plain, cohort, 999, &open),
    ];
    assert_eq!(std::collections::BTreeSet::from(ids).len(), ids.len());
    assert_eq!(id_of(&plain, &cohort.to_lowercase().replace(' ', "  "), 999, &plain.options), ids[0]);
}

#[test]
fn a_cohort_may_be_all_stays_whatever_share_of_the_network_they_are() {
    let mut oracle = Oracle::open().unwrap();
    let mut data = Data::hostile(&oracle.schema, 1, 4);
    let setting = oracle.schema.tables[1].column_number("enc_type").unwrap();
    for row in &mut data.tables[1] {
        row[setting] = Datum::Text(if row[0] == Datum::Integer(1) { "IP" } else { "AV" }.into());
    }
    oracle.load(&data).unwrap();
    let cohort = "SELECT patient_id FROM encounters WHERE enc_type = 'IP'";
    let sql = "SELECT admit_date, COUNT(*) FROM encounters WHERE enc_type = 'IP' GROUP BY 1";
    let rows = data.tables.iter().flatten().filter(|row| row[0] == Datum::Integer(1)).count();
    let [expected, found] =
        [sql.to_owned(), under_extract(cohort, rows, sql)].map(|sql| sorted(&oracle.plain, &sql));
    assert!(found == expected && found.is_ok_and(|rows| !rows.is_empty()));
}

#[test]
fn no_bound_and_no_order_of_the_snapshot_carries_over() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let rows = vec![6_000_000, 60_000_000, 9_000_000];
    let (own, sizes) = schema.of_extract(&rows, 7_000_000);
    assert!(
        own.tables.iter().all(|table| !table.is_partitioned()
            && table.caps.is_empty()
            && table.further_indexes.is_empty())
    );
    let table_groups = sizes.table_groups.clone();
    assert_eq!(
        sizes,
        Sizes { table_groups, table_rows: vec![6_000_000, 7_000_000, 7_000_000], ..Sizes::default() }
    );
}

/// At 75 million rows, under a study.
fn planned(sql: &str) -> Query {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let disclosure = Some(Disclosure { suppresses: true, ..Disclosure::approved(11) });
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    compile(&schema, &sizes, sql, &Options { disclosure, ..Options::default() }).unwrap()
}

fn gates(sql: &str) -> u64 {
    planned(sql).graph.cost().gates
}

#[test]
fn a_follow_up_costs_by_the_extract_and_its_making_by_the_snapshot() {
    let cohort = "SELECT patient_id FROM medications WHERE drug_id IN (7, 14)";
    let stays = "SELECT COUNT(*) FROM medications m WHERE EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = m.patient_id
        AND enc_type = 'IP' AND admit_date BETWEEN start_date + 1 AND start_date + 365)";
    let follow_up = planned(&under_extract(cohort, 1_000_000, stays));
    assert!(follow_up.tables.are_read_alone && 20 * follow_up.graph.cost().gates < gates(stays));
    let making = gates(&format!("SET store_table = 0; {}", under_extract(cohort, 1_000_000, stays)));
    assert!(making / 75_000_000 < 1500, "{}", making / 75_000_000);
}

/// A cohort with one row for each patient, and its outcomes, which have one for each patient and setting.
fn cohort_and_outcomes(rows: usize) -> String {
    let cohort = format!(
        "cohort AS TABLE WITH (max_rows = {rows}) (SELECT DISTINCT ON (patient_id) patient_id, start_date AS t0, \
         (drug_id = 7)::int AS treated FROM medications WHERE drug_id IN (7, 14) ORDER BY patient_id, start_date, drug_id)"
    );
    format!(
        "{cohort}, outcomes AS TABLE WITH (max_rows = {rows}) (WITH {cohort} SELECT patient_id, enc_type, MIN(admit_date) AS t1 \
         FROM cohort JOIN encounters USING (patient_id) WHERE admit_date > t0 GROUP BY 1, 2), \
         ranked AS TABLE WITH (max_rows = {rows}) (WITH {cohort} SELECT *, RANK() OVER (ORDER BY t0) AS place, \
         RANK() OVER (ORDER BY t0 DESC, treated) AS back, PERCENT_RANK() OVER (PARTITION BY treated ORDER BY t0) AS share FROM cohort)"
    )
}

const OF_SAVED_TABLES: [&str; 5] = [
    "SELECT treated, COUNT(*), SUM(t1 - t0) FROM cohort LEFT JOIN (SELECT * FROM outcomes WHERE enc_type = 'IP') o USING (patient_id) GROUP BY 1",
    "SELECT enc_type, COUNT(*), SUM(treated) FROM cohort JOIN outcomes USING (patient_id) GROUP BY 1",
    "SELECT enc_type, COUNT(*), MAX(place) FROM ranked JOIN encounters USING (patient_id) WHERE admit_date > t0 GROUP BY 1",
    "SELECT treated, COUNT(drug_id), SUM(back) FROM ranked LEFT JOIN medications USING (patient_id) GROUP BY 1",
    "SELECT COUNT(*), COUNT(place) FROM outcomes FULL JOIN ranked USING (patient_id) JOIN patients USING (patient_id)",
];

#[test]
fn saved_tables_join_each_other_and_the_rows_of_the_network_or_an_extract() {
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..3 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 3)).unwrap();
        for sql in OF_SAVED_TABLES {
            let sql = format!("WITH {} {sql}", cohort_and_outcomes(1024));
            assert!(matches!(oracle.judge(&sql).unwrap(), Verdict::Right { .. }), "seed {seed}: {sql}");
            // These tables are made outside the extract, but have only its patients.
            let verdict = oracle.judge_under_extract("SELECT patient_id FROM medications", &sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "seed {seed}: {sql}: {verdict:?}");
        }
    }
}

#[test]
fn a_saved_table_is_computed_again_only_where_that_costs_less_than_to_merge_its_shares() {
    let tables = cohort_and_outcomes(1 << 16);
    let of = |sql: &str| planned(&format!("WITH {tables} {sql}"));
    let reads = |plan: &Query, table: &str| plan.operators.iter().any(|it| it.description.contains(table));
    let (cheap, dear) =
        (of(&OF_SAVED_TABLES[2].replace("ranked", "cohort").replace("place", "t0")), of(OF_SAVED_TABLES[2]));
    assert!(cheap.sorts().count() == 0 && !reads(&dear, "medications") && !dear.tables.are_read_alone);

    let under = |sql: &str| {
        planned(&under_extract(
            "SELECT patient_id FROM medications",
            1 << 20,
            &format!("WITH {tables} {sql}"),
        ))
    };
    assert!(
        under(&OF_SAVED_TABLES[3].replace("ranked", "cohort").replace("back", "treated"))
            .tables
            .are_read_alone
    );

    let join = "SELECT treated, t1 IS NOT NULL AS event, COALESCE(t1 - t0, 365) AS days \
        FROM cohort LEFT JOIN (SELECT * FROM outcomes WHERE enc_type = 'IP') o USING (patient_id)";
    let cox = |rows: String| gates(&format!("FIT cox 'Surv(days, event) ~ treated'; {rows}"));
    let joined = cox(format!("WITH {tables} {join}"));
    let saved =
        cox(format!("WITH t AS TABLE WITH (max_rows = 65536) (WITH {tables} {join}) SELECT * FROM t"));
    assert!(joined < 2 * saved, "{joined} and {saved}");
}

/// See journal/bugs/X5150.
#[test]
fn an_extract_beside_the_network_answers_on_any_set_and_still_fails_with_too_many_rows() {
    let mut plain = patients(400, 2);
    let inner = under_extract("SELECT id FROM w WHERE id < 200", 1100, "SELECT id FROM w WHERE id < 100");
    let sql = "SELECT COUNT(*) FROM w JOIN sites ON id % 3 = site";
    for disclosure in [plain.options.disclosure, None] {
        plain.options.disclosure = disclosure;
        for sets in ["none", "stored", "working", "cheapest"] {
            let ask = |cohort, max_rows| {
                value(&plain, &format!("SET row_sets = '{sets}'; {}", under_extract(cohort, max_rows, sql)))
            };
            assert_eq!(ask("SELECT id FROM w WHERE id < 100", 1100), "100", "{sets}");
            assert_eq!(ask(&inner, 1100), "100", "{sets}");
            assert!(
                ask("SELECT id FROM w", 1199).contains("the extract e has more than 1199 rows"),
                "{sets}"
            );
            let overflowed = inner.replace("1100", "599");
            assert!(ask(&overflowed, 1100).contains("the extract e has more than 599 rows"), "{sets}");
        }
    }
}

#[test]
fn so_do_generated_queries() {
    let (schema, mut right) = (Schema::parse(SCHEMA, 18).unwrap(), 0);
    let cohort = "SELECT patient_id FROM medications";
    for seed in 0..16 {
        let data = Data::hostile(&schema, seed, 1);
        let (whole, part) = (Plain::new(&schema, &data).unwrap(), restricted(&schema, &data, cohort));
        let rows: usize = part.tables.iter().map(Vec::len).sum();
        // The table was saved outside the extract, and is computed again from the network's rows.
        let sql = format!(
            "WITH anybody AS TABLE (SELECT 1 AS one FROM patients LIMIT 1) SELECT * FROM anybody, ({}\n) AS answer",
            query(&mut Choices::random(seed), Class::Cohort)
        );
        let Ok(expected) = sorted(&Plain::new(&schema, &part).unwrap(), &sql) else { continue };
        let sets = ["working", "stored", "working", "cheapest"][seed as usize % 4];
        let text = |max_rows| format!("SET row_sets = '{sets}'; {}", under_extract(cohort, max_rows, &sql));
        assert_eq!(sorted(&whole, &text(rows)), Ok(expected), "seed {seed}: {sql}");
        assert!(value(&whole, &text(rows - 1)).contains("the extract e has more than"), "seed {seed}: {sql}");
        right += 1;
    }
    assert!(right >= 10, "{right}");
}

//! Saved tables with `max_rows`: to read their shares changes no answer, and nothing that the policy does.

use trefoil_judge::{Choices, Class, Data, Oracle, Plain, SCHEMA, STORED, Verdict, query, random_schema};
use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Schema, Sizes};

/// One row for each patient, with constants that stand in for data.
const COHORT: &str = "
    SELECT f.patient_id, f.t0, p.sex, COALESCE(p.born, 1900) AS born, f.visits, 1.0 / f.visits AS weight, f.dear,
        CASE WHEN f.stay IS NULL THEN 0 ELSE 1 END AS event, LEAST(f.stay, f.t0 + 365) - f.t0 AS days
    FROM (SELECT patient_id, MIN(admit_date) AS t0, COUNT(*) AS visits, MAX(CASE WHEN enc_type = 'ED' THEN charge ELSE -1 END) AS dear,
            MIN(admit_date) FILTER (WHERE enc_type = 'IP') AS stay FROM encounters GROUP BY 1) f
    LEFT JOIN (SELECT patient_id, MIN(sex) AS sex, MIN(birth_year) AS born FROM patients GROUP BY 1) p USING (patient_id)";
const OF_COHORT: [&str; 10] = [
    "SELECT sex, COUNT(*), SUM(event), AVG(days) FROM t GROUP BY 1",
    "SELECT sex, event, MAX(dear), AVG(born), SUM(weight) FROM t GROUP BY 1, 2",
    "SELECT EXTRACT(YEAR FROM t0), COUNT(DISTINCT patient_id), SUM(1 - event) FROM t GROUP BY 1",
    "SELECT days / 100, SUM(SUM(event)) OVER (ORDER BY days / 100), SUM(COUNT(*)) OVER () FROM t GROUP BY 1",
    "SELECT SUM(n), MAX(n) FROM (SELECT visits, COUNT(*) AS n FROM t GROUP BY 1) s",
    "SELECT sex, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY born) FROM t GROUP BY 1",
    "SELECT a.sex, COUNT(*) FROM t a JOIN t b ON a.born = b.born AND a.event < b.event GROUP BY 1",
    "SELECT sex, COUNT(*) FROM t JOIN medications m USING (patient_id) WHERE start_date >= t0 GROUP BY 1",
    "SELECT MAX(patient_id) FROM t",
    "SELECT * FROM t",
];
/// Many rows for each patient, who is no column of the table.
const EVENTS: &str =
    "SELECT enc_type, admit_date, hospital_id, COALESCE(charge, -1) AS charge FROM encounters";
const OF_EVENTS: [&str; 4] = [
    "SELECT enc_type, COUNT(*), AVG(charge) FROM t GROUP BY 1",
    "SELECT hospital_id, enc_type, COUNT(*), COUNT(DISTINCT admit_date) FROM t GROUP BY 1, 2",
    "SELECT enc_type, SUM(n) FROM (SELECT enc_type, hospital_id, COUNT(*) AS n FROM t GROUP BY 1, 2) s GROUP BY 1",
    "SELECT DISTINCT charge FROM t",
];
/// Two patients in each row.
const PAIRS: &str = "SELECT a.sex, b.race FROM patients a JOIN patients b ON a.zip3 = b.zip3 AND a.hospital_id = b.hospital_id";
/// Cells.
const COUNTS: &str = "SELECT enc_type, hospital_id, COUNT(*) AS n FROM encounters GROUP BY 1, 2";

fn sorted(plain: &Plain, sql: &str) -> Result<trefoil_judge::Rows, bool> {
    let mut rows =
        plain.run(sql).map_err(|error| error.to_string().contains("by the disclosure policy"))?.rows;
    rows.sort();
    Ok(rows)
}

#[test]
fn the_policy_shows_and_masks_what_it_would_with_the_sql_in_place() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let nested = format!("WITH c {STORED} ({COHORT}) SELECT * FROM c WHERE visits > 1");
    let cases: [(&str, &[&str]); 5] = [
        (COHORT, &OF_COHORT),
        (&nested, &OF_COHORT[..3]),
        (EVENTS, &OF_EVENTS),
        (PAIRS, &["SELECT sex, race, COUNT(*) FROM t GROUP BY 1, 2"]),
        (COUNTS, &["SELECT * FROM t", "SELECT enc_type, SUM(n), MIN(n) FROM t GROUP BY 1"]),
    ];
    let (mut shown, mut masked) = (0, 0);
    for (seed, min_cell, how) in [(1, 3, "suppress"), (2, 6, "suppress"), (3, 2, "withhold")] {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 6)).unwrap().guarded(Some(min_cell));
        for (table, sql) in
            cases.iter().flat_map(|(table, queries)| queries.iter().map(move |sql| (table, sql)))
        {
            let [stored, in_place] = [STORED, "AS"].map(|it| {
                sorted(&plain, &format!("SET small_cells = '{how}'; WITH t {it} ({table}) ({sql})"))
            });
            assert!(
                stored == in_place && stored != Err(false),
                "{sql} on data {seed}: {stored:?} for {in_place:?}"
            );
            let cells = Vec::from_iter(stored.into_iter().flatten().flatten());
            shown += cells.iter().flatten().count();
            masked += cells.iter().filter(|cell| cell.is_none()).count();
        }
    }
    assert!(shown > 200 && masked > 10, "{shown} cells were shown and {masked} masked");
}

/// Judges generated queries as they are and `respelled`, with the Tidewater schema and with random ones.
fn judge_generated(class: Class, seeds: std::ops::Range<u64>, respelled: impl Fn(&str) -> String) {
    let (mut oracle, mut right, all) = (Oracle::open().unwrap(), 0, seeds.clone().count());
    for seed in seeds {
        if seed % 10 == 0 {
            oracle
                .define(&if class == Class::Schemas { random_schema(seed) } else { SCHEMA.to_owned() })
                .unwrap();
            let data = if class == Class::Schemas { Data::varied } else { Data::hostile };
            oracle.load(&data(&oracle.schema, seed, 1)).unwrap();
        }
        let sql = query(&mut Choices::random(seed), class);
        if matches!(oracle.judge(&sql).unwrap(), Verdict::Right { .. }) {
            let (sql, is_limit) = (respelled(&sql), |why: &str| {
                ["over 38 digits", "larger max_rows"].iter().any(|it| why.contains(it))
            });
            match oracle.judge(&sql).unwrap() {
                Verdict::Right { .. } => right += 1,
                Verdict::Refused(why) if is_limit(&why) => {}
                Verdict::Rejected(_) | Verdict::Unjudged(_) => {}
                verdict => panic!("seed {seed}: {sql}: {verdict:?}"),
            }
        }
    }
    assert!(right * 10 >= all * 8, "{right} of {all}");
}

#[test]
fn a_table_holds_the_rows_of_any_query() {
    for class in [Class::Cohort, Class::General, Class::Schemas] {
        judge_generated(class, 0..10, |sql| format!("WITH t {STORED} ({sql}) SELECT * FROM t"));
    }
}

#[test]
fn any_query_can_be_asked_of_stored_events() {
    let copies = ["patients", "encounters", "medications"]
        .map(|name| format!("{name} {STORED} (SELECT * FROM {name})"));
    // A union leaves its rows in no order.
    let halves = "FROM encounters WHERE hospital_id > 1 UNION ALL SELECT * FROM encounters WHERE hospital_id <= 1 OR hospital_id IS NULL";
    let (in_order, unsorted) = (copies.join(", "), copies.join(", ").replace("FROM encounters", halves));
    for (class, copies) in [(Class::Cohort, &unsorted), (Class::Schemas, &in_order)] {
        judge_generated(class, 0..20, |sql| format!("WITH {copies} SELECT * FROM ({sql}) answer"));
    }
}

#[test]
fn one_row_too_many_fails_every_query_and_tells_no_more() {
    let schema =
        Schema::parse("CREATE TABLE v (id INT NOT NULL, n INT NOT NULL); CREATE INDEX ON v (id)", 1).unwrap();
    let row = |id: i64| [id, id % 7].map(trefoil_schema::Datum::Integer).to_vec();
    for padding in [0, 2] {
        let data = Data { tables: vec![(0..3000).map(row).collect()], padding, chunk_len: 512 };
        let plain = Plain::new(&schema, &data).unwrap().guarded(Some(11));
        let table = |rows| format!("t {STORED} (SELECT * FROM v WHERE id >= 3000 - {rows})");
        for (sql, answer) in [
            ("SELECT COUNT(*) FROM t", "1024"),
            ("SELECT COUNT(*) FROM v JOIN t USING (id)", "1024"),
            ("SELECT COUNT(*) FROM t WHERE n > 9", "0"),
        ] {
            let made_of =
                |rows| format!("WITH t {STORED} (WITH {} SELECT * FROM t LIMIT 1024) {sql}", table(rows));
            for text in [&(|rows| format!("WITH {} {sql}", table(rows))) as &dyn Fn(i32) -> String, &made_of]
            {
                assert_eq!(plain.run(&text(1024)).unwrap().rows, [[Some(answer.to_owned())]]);
                let error = plain.run(&text(1025)).err().unwrap().to_string();
                assert!(error.contains("the table t has more than 1024 rows"), "{error}");
                let [barely, by_far] =
                    [1025, 2999].map(|rows| plain.open(&text(rows), &plain.options).unwrap().1);
                assert!(barely == by_far);
            }
        }
        let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
        let refusal =
            plain.run_with(&format!("WITH {} SELECT COUNT(*) FROM t", table(99)), &options).err().unwrap();
        assert!(refusal.to_string().contains("needs a study"), "{refusal}");
    }
}

/// See journal/first-hour.md.
#[test]
fn a_window_with_two_ends_around_a_saved_cohort_s_day_costs_about_as_much_as_one_end() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000, 60_000, 9_000]);
    let gates = |window: &str| {
        let text = format!(
            "WITH t AS TABLE WITH (max_rows = 2048) (SELECT patient_id, t0 FROM ({COHORT}) c ORDER BY weight, 1 LIMIT 2000)
             SELECT COUNT(DISTINCT patient_id) FROM t JOIN encounters USING (patient_id) WHERE admit_date {window}"
        );
        let plan = compile(&schema, &sizes, &text, &Options::default()).unwrap();
        assert!(plan.sorts().count() > 0, "the table's shares are not read");
        plan.graph.cost().gates
    };
    let [one, two] = ["> t0", "BETWEEN t0 + 1 AND t0 + 365"].map(gates);
    assert!(two < one + one / 4, "{two} gates against {one}");
}

#[test]
fn a_query_costs_by_the_table_s_room_and_not_by_the_snapshot() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let options = Options {
        disclosure: Some(Disclosure { suppresses: true, ..Disclosure::approved(11) }),
        ..Options::default()
    };
    let returns =
        "SELECT enc_type, COUNT(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.patient_id = a.patient_id
        AND b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + 30) GROUP BY 1";
    let of_users =
        "SELECT * FROM encounters WHERE patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 7)";
    let cases = OF_COHORT[..5].iter().map(|&sql| (COHORT, sql)).chain([
        (EVENTS, OF_EVENTS[0]),
        (EVENTS, OF_EVENTS[2]),
        (of_users, returns),
    ]);
    for (table, sql) in cases {
        let text = format!("WITH t AS TABLE WITH (max_rows = 262144) ({table}) {sql}");
        let plan = compile(&schema, &sizes, &text, &options).unwrap();
        let gates_a_row = plan.graph.cost().gates >> 18;
        assert!(
            plan.tables.are_read_alone && gates_a_row < if table == COHORT { 4000 } else { 600 },
            "{sql}: {gates_a_row}"
        );
        let storing = compile(&schema, &sizes, &format!("SET store_table = 0; {text}"), &options).unwrap();
        assert_eq!(storing.sorts().count(), 0, "{table}");
    }
}

/// `sql` with each of its subqueries in turn as a saved table, which is made `how`.
fn with_each_subquery_saved(sql: &str, how: &str) -> Vec<String> {
    let saved = |(start, _)| {
        let mut depth = 0;
        let len = sql[start..].find(|letter| {
            depth += i32::from(letter == '(') - i32::from(letter == ')');
            depth == 0
        })?;
        let (subquery, rest) = sql[start..].split_at(len + 1);
        Some(format!("{}(WITH saved {how} {subquery} SELECT * FROM saved){rest}", &sql[..start]))
    };
    sql.match_indices("(SELECT").filter_map(saved).collect()
}

fn compare_subqueries(seeds: std::ops::Range<u64>) {
    let (schema, mut answered) = (Schema::parse(SCHEMA, 18).unwrap(), 0);
    for seed in seeds.clone() {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed, 2))
            .unwrap()
            .guarded((seed % 3 > 0).then_some(3));
        let sql = query(&mut Choices::random(seed), [Class::Cohort, Class::General][seed as usize % 2]);
        let sql = format!("SET small_cells = 'suppress'; {sql}");
        let [in_place, stored] =
            ["AS TABLE", "AS TABLE WITH (max_rows = 8192)"].map(|how| with_each_subquery_saved(&sql, how));
        for (in_place, stored) in in_place.iter().zip(&stored) {
            // A stored table computes all its rows, and so may fail where nothing reads them.
            if let (expected, found @ Ok(_)) = (sorted(&plain, in_place), sorted(&plain, stored)) {
                assert_eq!(found, expected, "seed {seed}: {stored}");
                answered += 1;
            }
        }
    }
    assert!(answered * 4 > seeds.count());
}

#[test]
fn to_store_a_subquery_changes_no_answer_and_no_mask() {
    compare_subqueries(0..8);
}

#[test]
#[ignore = "takes minutes"]
fn to_store_a_subquery_changes_none_of_many_answers() {
    compare_subqueries(8..500);
}

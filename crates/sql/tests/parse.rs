//! The normal form, and the refusals. Whether answers are right is for the `judge` crate's tests.

use std::path::Path;

use trefoil_schema::Schema;
use trefoil_sql::{SqlError, Statement};

fn parse(sql: &str) -> Result<Statement, SqlError> {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18).unwrap();
    let parsed = trefoil_sql::parse(&schema, sql)?;
    // The checks before a text runs refuse nothing that can be answered.
    trefoil_sql::check_syntax(&schema, sql).expect(sql);
    Ok(parsed)
}

/// The tree as text, with its columns numbered in order of appearance.
fn tree(sql: &str) -> String {
    let text = parse(sql).unwrap_or_else(|error| panic!("{sql}: {error}")).rel.to_string();
    let mut pieces = text.split('#');
    let (mut renumbered, mut seen) = (pieces.next().unwrap().to_owned(), Vec::new());
    for piece in pieces {
        let rest = piece.trim_start_matches(|symbol: char| symbol.is_ascii_digit());
        let number = &piece[..piece.len() - rest.len()];
        if !seen.contains(&number) {
            seen.push(number);
        }
        renumbered += &format!("#{}{rest}", seen.iter().position(|other| *other == number).unwrap());
    }
    renumbered
}

#[track_caller]
fn assert_one_form(spellings: &[impl AsRef<str>]) {
    for other in spellings {
        assert_eq!(tree(other.as_ref()), tree(spellings[0].as_ref()), "{}", other.as_ref());
    }
}

#[test]
fn a_semi_join_has_one_form() {
    let drug = "FROM medications m WHERE p.patient_id = m.patient_id AND drug_id = 7";
    let conditions = [
        format!("EXISTS (SELECT * {drug})"),
        format!("EXISTS (SELECT DISTINCT start_date {drug} LIMIT 1)"),
        format!("(SELECT COUNT(*) {drug}) > 0"),
        format!("NOT NOT CASE WHEN EXISTS (SELECT 1 {drug}) THEN 1 ELSE 0 END = 1"),
        "patient_id IN (SELECT DISTINCT patient_id FROM medications WHERE drug_id IN (7))".to_owned(),
        "patient_id = ANY (SELECT patient_id FROM medications WHERE 3 + 4 = drug_id)".to_owned(),
    ];
    assert_one_form(&conditions.map(|condition| format!("SELECT sex FROM patients p WHERE {condition}")));
}

#[test]
fn an_anti_join_has_one_form() {
    let spellings = [
        "WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE p.patient_id = m.patient_id)",
        "WHERE patient_id NOT IN (SELECT patient_id FROM medications)",
        "WHERE patient_id <> ALL (SELECT patient_id FROM medications)",
        "WHERE 0 = (SELECT COUNT(drug_id) FROM medications m WHERE p.patient_id = m.patient_id)",
        "LEFT JOIN medications m USING (patient_id) WHERE m.drug_id IS NULL",
    ];
    assert_one_form(&spellings.map(|rest| format!("SELECT sex FROM patients p {rest}")));
}

#[test]
fn an_inner_join_has_one_form() {
    let spellings = [
        "patients p JOIN medications m ON p.patient_id = m.patient_id AND drug_id IN (1, 2)",
        "patients p, medications m WHERE (drug_id = 2 OR drug_id = 1) AND p.patient_id = m.patient_id",
        "patients p LEFT JOIN medications m USING (patient_id) WHERE drug_id IN (2, 1, 2)",
        "patients p NATURAL JOIN (SELECT patient_id FROM medications WHERE drug_id IN (1, 2)) m",
        "patients p CROSS JOIN medications m
         WHERE p.patient_id = m.patient_id AND drug_id = 1 OR drug_id = 2 AND p.patient_id = m.patient_id",
    ];
    assert_one_form(&spellings.map(|from| format!("SELECT sex FROM {from}")));
}

#[test]
fn public_rows_become_expressions() {
    let codes = "(VALUES (1, 'a'), (2, 'b'), (3, 'ab')) AS c (code, name)";
    let spellings = [
        "WHERE zip3 IN (1, 3)".to_owned(),
        "WHERE zip3 IN (SELECT 1 UNION SELECT 3)".to_owned(),
        format!("WHERE zip3 IN (SELECT code FROM {codes} WHERE name LIKE 'a%')"),
        format!("JOIN {codes} ON zip3 = code JOIN (SELECT 'b' AS other) AS p ON name <> other"),
        ", (SELECT 1 AS low, 3 AS high) AS parameters WHERE zip3 = low OR zip3 = high".to_owned(),
    ];
    assert_one_form(&spellings.map(|rest| format!("SELECT sex FROM patients {rest}")));
}

#[test]
fn dates_are_folded() {
    let conditions = [
        "admit_date >= DATE '2020-02-29'",
        "NOT admit_date < '2020-02-29'",
        "DATE '2020-03-31' - INTERVAL '1 month' <= admit_date",
        "admit_date + 7 - INTERVAL 1 WEEK >= MAKE_DATE(2020, 3, 1) - 1",
    ];
    assert_one_form(&conditions.map(|condition| format!("SELECT 1 FROM encounters WHERE {condition}")));
}

#[test]
fn a_conditional_count_has_one_form() {
    assert_one_form(&[
        "SELECT COUNT(DISTINCT patient_id) FROM patients WHERE sex = 'F'",
        "SELECT COUNT(DISTINCT patient_id) FILTER (WHERE sex = 'F') FROM patients",
        "SELECT COUNT(DISTINCT CASE sex WHEN 'F' THEN patient_id END) FROM patients",
    ]);
}

#[test]
fn an_aggregate_is_grouped_once_unless_an_inequality_correlates_it() {
    let query = |more| {
        let matches = format!("FROM medications m WHERE m.patient_id = e.patient_id {more}");
        tree(&format!("SELECT (SELECT COUNT(*) {matches}) FROM encounters e"))
    };
    assert_eq!(
        query(""),
        "Project #0 = Coalesce(#1, 0)
  Left join on #2 = #3
    Scan table 1: #2 = 0
    Aggregate by [#3] #1 = Count(true)
      Scan table 2: #3 = 0
"
    );
    assert!(query("AND start_date < admit_date").contains("Group join"));
}

#[test]
fn the_workload_and_tpch_parse_alike_every_time() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let sets = [("workload", "queries/cohort"), ("workload", "queries/general"), ("bench/tpch", "queries")];
    for (folder, queries) in sets {
        let ddl = std::fs::read_to_string(root.join(folder).join("schema.sql")).unwrap();
        let schema = Schema::parse(&ddl, 18).unwrap();
        for file in root.join(folder).join(queries).read_dir().unwrap() {
            let sql = std::fs::read_to_string(file.unwrap().path()).unwrap();
            let [first, second] = [(); 2].map(|()| trefoil_sql::parse(&schema, &sql).unwrap().rel);
            assert_eq!(first, second);
            trefoil_sql::check_syntax(&schema, &sql).expect(&sql);
        }
    }
}

#[test]
fn headings_are_postgresqls() {
    let sql =
        r#"SELECT Sex, sex, COUNT(*), 1 + 1, p.zip3::bigint, 1 AS "A b" FROM patients p GROUP BY sex, zip3"#;
    let names: Vec<_> = parse(sql).unwrap().fields.into_iter().map(|field| field.name).collect();
    assert_eq!(names, ["sex", "sex", "count", "?column?", "zip3", "A b"]);
}

#[test]
fn a_cast_a_case_and_a_subquery_are_named_as_in_postgresql() {
    let sql = "SELECT 1::int, '1'::text::bigint, DATE '2020-01-01', CASE WHEN true THEN 1 ELSE zip3 END,
        CASE WHEN true THEN 1 END::text, CASE WHEN true THEN 1 ELSE 2::int END, (SELECT 1 AS one), (SELECT 1)::int,
        (SELECT * FROM (SELECT 1 AS star) s), NOT EXISTS (SELECT 1), TRIM(sex), SUBSTR(sex, 1) FROM patients";
    let names: Vec<_> = parse(sql).unwrap().fields.into_iter().map(|field| field.name).collect();
    assert_eq!(names.join(" "), "int4 int8 date zip3 text case one ?column? star ?column? btrim substr");
}

#[test]
fn a_refusal_says_what_and_where() {
    for (sql, message, place) in [
        ("SELECT sex FROM patients WHERE sex = = 1", "syntax error", "="),
        ("-- é\nSELECT 'é', birth_yaer FROM patients", "no column birth_yaer", "birth_yaer"),
        ("SELECT 1 FROM patient", "no table patient", "patient"),
        ("SELECT q.sex FROM patients p", "no table q", "q.sex"),
        (
            "SELECT hospital_id FROM patients JOIN encounters USING (patient_id)",
            "more than one",
            "hospital_id",
        ),
        ("SELECT race, COUNT(*) FROM patients GROUP BY sex", "GROUP BY", "race"),
        ("SELECT md5(sex) FROM patients", "the function md5 is not supported", "md5"),
        ("SELECT CURRENT_DATE", "current_date is not supported", "CURRENT_DATE"),
        ("SELECT 1 FROM patients WHERE sex @> 'F'", "the operator @> is not supported", "sex @> 'F'"),
        ("SELECT 1 FROM patients WHERE death_date > '2021-02-30'", "not a valid date", "'2021-02-30'"),
        ("SELECT sex = zip3 FROM patients", "text and smallint do not go together", "sex = zip3"),
        ("SELECT SUM(sex) FROM patients", "expected a number", "sex"),
        ("SELECT sex FROM patients ORDER BY 2", "no column number 2", "2"),
        ("DELETE FROM patients", "other than SELECT", "DELETE"),
    ] {
        let error = parse(sql).unwrap_err();
        assert!(error.message.contains(message), "{sql}: {error}");
        assert_eq!(error.span.map(|span| &sql[span]), Some(place), "{sql}");
    }
    assert_eq!(
        parse("SELECT birth_yaer FROM patients").unwrap_err().help.unwrap(),
        "did you mean birth_year?"
    );
}

#[test]
fn a_long_code_list_stays_one_list() {
    let codes = || (0..10_000).map(|code| code.to_string());
    let listed = format!("zip3 IN ({})", codes().collect::<Vec<_>>().join(", "));
    let chained = codes().map(|code| format!("zip3 = {code}")).collect::<Vec<_>>().join(" OR ");
    for condition in [listed, chained] {
        assert!(tree(&format!("SELECT 1 FROM patients WHERE {condition}")).contains("IN (10000 values)"));
    }
}

#[test]
fn hostile_queries_are_refused_before_they_exhaust_anything() {
    let nest =
        |before: &str, core: &str, after: &str, depth| before.repeat(depth) + core + &after.repeat(depth);
    let doubling =
        (0..60).map(|n| format!(", t{} AS (SELECT * FROM t{n} UNION ALL SELECT * FROM t{n})", n + 1));
    for sql in [
        format!("SELECT {}", nest("(", "1", ")", 20_000)),
        format!("SELECT {}", nest("", "1", " + 1", 40_000)),
        format!("SELECT {}", nest("", "1", " + 1", 400_000)),
        format!("SELECT {} @> 1", nest("", "1", "::int", 40_000)),
        format!("SELECT {} FROM patients", nest("NULLIF(", "zip3", ", 1)", 60)),
        nest("SELECT * FROM (", "SELECT 1", ") t", 5_000),
        nest("", "SELECT 1", " UNION SELECT 1", 20_000),
        nest("SELECT (", "SELECT 1", ") FROM patients GROUP BY 1", 40),
        nest("SELECT zip3 FROM patients WHERE zip3 NOT IN (", "SELECT NULL::int", ")", 30),
        format!("WITH t0 AS (SELECT 1 AS x){} SELECT * FROM t60", doubling.collect::<String>()),
    ] {
        assert!(parse(&sql).is_err(), "{sql:.80}");
    }
}

#[test]
fn texts_that_libraries_would_take_long_over_are_refused_by_counting() {
    let nested =
        |before: &str, core: &str, after: &str, depth| before.repeat(depth) + core + &after.repeat(depth);
    let list = |item: &str, count| vec![item; count].join(",");
    let long = "a".repeat(500_000);
    let aliases: String = (0..14).map(|n| format!(", a{n} || a{n} AS a{}", n + 1)).collect();
    let doubling: String = (0..40)
        .map(|n| format!(", t{} AS (SELECT x FROM t{n} UNION ALL SELECT x FROM t{n})", n + 1))
        .collect();
    for sql in [
        nested("SELECT x || x || x || x AS x FROM (", "SELECT 'aaaaaaaa' AS x", ") t", 18),
        format!("SELECT '{long}' AS a0{aliases}"),
        format!("SELECT 1 FROM patients WHERE '{long}' LIKE ANY (ARRAY[{}])", list("'b'", 40_000)),
        format!("SELECT '{long}' LIKE '{}'", "%a".repeat(200_000)),
        format!("SELECT 1 FROM patients GROUP BY ROLLUP({})", list("zip3", 40_000)),
        format!("SELECT 1 FROM patients GROUP BY {}", list("CUBE(zip3, sex, race)", 20)),
        format!(
            "SELECT {} FROM patients WINDOW w AS (ORDER BY zip3 IN ({}))",
            list("RANK() OVER w", 1000),
            list("1", 30_000)
        ),
        format!("SELECT {}", nested("POSITION(", "1", ")", 40)),
        format!("SELECT 1 LIMIT (WITH t0 AS (SELECT 1 x){doubling} SELECT 1 FROM t40)"),
        nested("SELECT *, *, * FROM (", "SELECT * FROM encounters", ") t", 8),
    ] {
        assert!(trefoil_budget::within(1 << 28, || parse(&sql)).unwrap().is_err(), "{sql:.80}");
    }
}

#[test]
fn a_parameter_is_typed_beside_an_unused_cte_and_in_one() {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18).unwrap();
    for sql in [
        "WITH x AS (SELECT 1) SELECT COUNT(*) FROM patients WHERE 1 = $1",
        "WITH x AS (SELECT 1 = $1) VALUES (1)",
        "SELECT (WITH x AS (SELECT sex), y AS (SELECT 2) SELECT 1 UNION SELECT $1) FROM patients",
    ] {
        let parameters = trefoil_sql::parameters(&schema, sql, &Default::default()).unwrap();
        assert_eq!(parameters[&1].ty.as_deref(), Some("int4"), "{sql}");
    }
}

/// See journal/bugs/B5161.
#[test]
fn a_parameter_beside_a_picked_value_has_its_type() {
    let schema = Schema::parse("CREATE TABLE t (code SMALLINT, day DATE)", 1).unwrap();
    for (pick, ty) in [
        ("MODE() WITHIN GROUP (ORDER BY code)", "int2"),
        ("ARG_MIN(code, day)", "int2"),
        ("ARG_MAX(day, code)", "date"),
    ] {
        let found =
            trefoil_sql::parameters(&schema, &format!("SELECT 1 FROM t HAVING {pick} = $1"), &[].into());
        assert_eq!(found.unwrap()[&1].ty.as_deref(), Some(ty), "{pick}");
    }
}

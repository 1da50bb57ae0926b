//! Two promises, held against generated queries.

use trefoil_judge::{Choices, Class, query};

use super::*;

pub(super) fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("POLICY_QUERIES").map_or(usual, |count| count.parse().unwrap())
}

/// The seeds of one of the `parts` into which a long test is split.
pub(super) fn seeds_of_part(usual: u64, part: usize, parts: usize) -> Vec<u64> {
    seeds(usual).skip(part).step_by(parts).collect()
}

pub(super) fn one_of<'a>(choices: &mut Choices, options: &[&'a str]) -> &'a str {
    options[choices.below(options.len())]
}

/// A query whose answer SQL leaves open, since it depends on the order of rows that tie.
fn query_with_ties(choices: &mut Choices) -> String {
    let (table, day, value) =
        [("encounters", "admit_date", "dx_group"), ("medications", "start_date", "drug_id")]
            [choices.below(2)];
    let order = if choices.chance(70) { format!("ORDER BY {day}") } else { String::new() };
    let function = one_of(
        choices,
        &["ROW_NUMBER()", "LAG(V)", "LEAD(V)", "FIRST_VALUE(V)", "LAST_VALUE(V)", "NTILE(2)", "SUM(V)"],
    );
    let frame = if function.starts_with("SUM") { "ROWS 1 PRECEDING" } else { "" };
    let rows = match choices.chance(15) {
        true => format!("SELECT DISTINCT ON (patient_id) V, 1 AS w FROM {table} ORDER BY patient_id, {day}"),
        false => {
            format!("SELECT V, {function} OVER (PARTITION BY patient_id {order} {frame}) AS w FROM {table}")
        }
    };
    let (test, total) =
        (one_of(choices, &["w = 1", "w < V", "w % 2 = 0"]), one_of(choices, &["SUM(V)", "COUNT(*)"]));
    format!("SELECT {total} FROM ({rows}) AS t WHERE {test}")
        .replace("(V)", &format!("({value})"))
        .replace(" V", &format!(" {value}"))
}

/// The same, where the rows that tie have been joined, united or numbered before, or are equal but for their digits.
fn query_with_later_ties(choices: &mut Choices) -> String {
    let visits = "SELECT patient_id, admit_date AS day, dx_group AS v FROM encounters";
    let fills = "SELECT patient_id, start_date AS day, drug_id AS v FROM medications";
    let rows = one_of(
        choices,
        &[
            "VISITS",
            "VISITS UNION ALL FILLS",
            "SELECT patient_id, a.day, b.v FROM (VISITS) AS a LEFT JOIN (SELECT DISTINCT ON (patient_id) * FROM (FILLS) AS f) AS b USING (patient_id)",
            "SELECT patient_id, day, v FROM (VISITS) AS a FULL JOIN (SELECT DISTINCT patient_id FROM patients WHERE sex = 'U') AS b USING (patient_id)
             WHERE v > 0",
            "SELECT patient_id, day, LAG(v) OVER (PARTITION BY patient_id) AS v FROM (FILLS) AS f",
            "SELECT patient_id, day, CASE WHEN v % 2 = 0 THEN 1.0 ELSE 1.000000000000000000000 END AS v FROM (VISITS) AS a",
        ],
    );
    let picked = one_of(
        choices,
        &[
            "SELECT DISTINCT patient_id, v FROM t",
            "SELECT DISTINCT ON (patient_id, day) patient_id, v FROM t",
            "SELECT patient_id, MAX(v) AS v FROM t GROUP BY 1",
            "SELECT patient_id, MIN(v) OVER (PARTITION BY patient_id ORDER BY day ROWS 1 PRECEDING) AS v FROM t",
            "SELECT patient_id, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day DESC) AS n FROM t) AS r WHERE n <= 2",
            "SELECT patient_id, (SELECT v FROM t WHERE t.patient_id = p.patient_id LIMIT 1) AS v FROM patients p",
            "SELECT patient_id, v FROM patients p, LATERAL (SELECT v FROM t WHERE t.patient_id = p.patient_id ORDER BY day LIMIT 2) AS l",
            "SELECT patient_id, v FROM t WHERE (patient_id, v) IN (SELECT DISTINCT ON (patient_id) patient_id, v FROM t)",
        ],
    );
    let cells = one_of(
        choices,
        &[
            "SELECT SUM(v) / 7 FROM u",
            "SELECT COUNT(*) FILTER (WHERE v < 8), COUNT(DISTINCT (patient_id, v)) FROM u",
            "SELECT v < 8, COUNT(*), RANK() OVER (ORDER BY COUNT(*)) FROM u GROUP BY 1",
            "SELECT COUNT(*) FROM u GROUP BY v < 8 LIMIT 1",
            "SELECT * FROM generate_series(0, 2) AS s (g) FULL JOIN (SELECT v < 8, v < 3, COUNT(*) FROM u GROUP BY 1, 2) AS c (a, b, n) ON g = a::integer",
        ],
    );
    format!("WITH t AS ({rows}), u AS ({picked}) {cells}").replace("VISITS", visits).replace("FILLS", fills)
}

#[test]
fn changing_only_a_sensitive_column_changes_no_bit_of_a_result_in_self_service() {
    changes_no_bit(
        |seed, choices| if seed % 2 == 0 { query_with_ties(choices) } else { query(choices, Class::Cohort) },
    );
}

#[test]
fn nor_does_it_where_rows_tie_after_a_join_or_a_union() {
    changes_no_bit(|_, choices| query_with_later_ties(choices));
}

fn changes_no_bit(query: fn(u64, &mut Choices) -> String) {
    // Each table gets the column twice, since either end of a row may be the first to break a tie.
    let declared = "COMMENT ON COLUMN patients.head IS 'trefoil: sensitive'; COMMENT ON COLUMN patients.tail IS 'trefoil: sensitive';";
    let ddl = SCHEMA
        .replace("    patient_id ", "    head SMALLINT, patient_id ")
        .replace("\n);", ", tail SMALLINT);")
        + declared;
    // It may also be what an index orders each patient's rows by.
    let indexed = ddl.replace(", admit_date)", ", head)").replace(", start_date)", ", head)");
    let [usual, schemas @ ..] = [SCHEMA, &ddl, &ddl, &indexed].map(|ddl| Schema::parse(ddl, 18).unwrap());
    let compare = |seed: u64| {
        let choices = &mut Choices::random(seed);
        let sql = query(seed, choices);
        let sql = format!("{} {sql}", one_of(choices, &[SUPPRESS, SUPPRESS, ""]));
        let [first, second] = [(); 2].map(|()| {
            let mut data = Data::hostile(&usual, seed / 10, 2);
            // So many rows are not put in blocks, whose spare rows here follow the index and would change the public sizes.
            while seed % 3 == 2 && data.tables.concat().len() % 8 > 1 {
                data.tables.iter_mut().find_map(Vec::pop);
            }
            for row in data.tables.iter_mut().flatten() {
                let [head, tail] = [(); 2].map(|()| Datum::Integer(choices.below(4) as i64));
                *row = [&[head], &row[..], &[tail]].concat();
            }
            let plain = Plain::new(&schemas[seed as usize % 3], &data).unwrap();
            let options = Options { disclosure: Some(Disclosure::self_service(2)), ..plain.options.clone() };
            plain.open(&sql, &options).map(|(_, planes)| planes).map_err(|error| error.to_string())
        });
        assert!(first == second, "seed {seed}: {sql}");
        u64::from(first.is_ok())
    };
    let compared: u64 = seeds(120).into_par_iter().map(compare).sum();
    assert!(3 * compared > seeds(120).end, "only {compared} were answered");
}

/// Ways to make rows `(patient_id, k, x)`. What is in braces is for PostgreSQL alone: it keeps, in `who`, the patients
/// whose data `x` comes from.
const SOURCES: [&str; 5] = [
    "SELECT patient_id, hospital_id AS k, CASE WHEN RARE THEN zip3 END AS x {, CASE WHEN RARE THEN ARRAY[patient_id] END AS who} FROM patients",
    "SELECT patient_id, hospital_id AS k, zip3 * (RARE)::integer AS x {, CASE WHEN RARE THEN ARRAY[patient_id] END AS who} FROM patients",
    "SELECT patient_id, p.hospital_id AS k, drug_id AS x {, ARRAY[patient_id] AS who} FROM patients p JOIN medications USING (patient_id) WHERE RARE",
    "SELECT v.patient_id, p.hospital_id AS k, p.zip3 AS x {, ARRAY[p.patient_id] AS who} FROM (SELECT * FROM patients WHERE RARE) AS p
     LEFT JOIN medications v ON v.patient_id = p.patient_id AND drug_id = 1",
    "SELECT patient_id, hospital_id AS k, zip3 AS x {, (SELECT ARRAY_AGG(patient_id) FROM patients v WHERE RARE AND v.sex = p.sex) AS who}
     FROM patients p WHERE sex IN (SELECT sex FROM patients WHERE RARE)",
];
/// Ways to make more such rows from those in `T`.
const STEPS: [&str; 12] = [
    "SELECT patient_id, k, PADDED AS x {, who} FROM T",
    "SELECT patient_id, k, FOLD(PADDED) AS x {, UNITE(who) AS who} FROM T GROUP BY 1, 2",
    "SELECT patient_id, k, FOLD(PADDED) OVER w AS x {, UNITE(who) OVER w AS who} FROM T WINDOW w AS (PARTITION BY patient_id)",
    "SELECT patient_id, k, FOLD(PADDED) OVER w AS x {, UNITE(who) OVER w AS who} FROM T WINDOW w AS (PARTITION BY k)",
    "SELECT patient_id, k, FOLD(PADDED) OVER w AS x {, UNITE(who) OVER w AS who} FROM T WINDOW w AS (ORDER BY k)",
    "SELECT p.patient_id, hospital_id AS k, x {, who} FROM patients p LEFT JOIN T USING (patient_id)",
    "SELECT p.patient_id, hospital_id AS k, FOLD(x) AS x {, UNITE(who) AS who} FROM patients p JOIN T ON k = hospital_id GROUP BY 1, 2",
    "SELECT patient_id, k, x {, who} FROM patients JOIN (SELECT k, FOLD(PADDED) AS x {, UNITE(who) AS who} FROM T GROUP BY 1) AS g ON k = hospital_id",
    "SELECT patient_id, hospital_id AS k, (SELECT FOLD(x) FROM T WHERE k <= hospital_id) AS x
     {, (SELECT UNITE(who) FROM T WHERE k <= hospital_id) AS who} FROM patients",
    "SELECT patient_id, k, x {, who} FROM T UNION ALL SELECT patient_id, hospital_id, -1 {, NULL} FROM patients",
    "SELECT 0::bigint AS patient_id, k, FOLD(PADDED) AS x {, UNITE(who) AS who} FROM T GROUP BY patient_id % 23, k",
    "SELECT patient_id, k, x {, who} FROM T, generate_series(1, 3) AS s (g)",
];
/// More steps, in which a few patients stand beside many: as the matches of an outer join, as the readers of a guarded
/// subquery, as a cell among rows, or as the small groups of a page or of a running total.
const MIXING_STEPS: [&str; 6] = [
    "SELECT patient_id, k, x {, who} FROM T LEFT JOIN (SELECT hospital_id FROM patients WHERE zip3 < 202) AS repeating ON k = hospital_id",
    "SELECT patient_id, k, x {, who} FROM T WHERE CASE WHEN k = 1 AND patient_id < 3 THEN (SELECT SUM(1000 / zip3) FROM patients) ELSE 1 END > 0",
    "SELECT patient_id, k, x {, who} FROM T UNION ALL SELECT NULL, 3, FOLD(x) {, UNITE(who)} FROM T",
    "SELECT 0::bigint AS patient_id, k, FOLD(x) AS x {, UNITE(who) AS who} FROM T GROUP BY patient_id % 23, k ORDER BY patient_id % 23, k LIMIT 40",
    "SELECT 0::bigint AS patient_id, k, FOLD(FOLD(x)) OVER w AS x {, UNITE(UNITE(who)) OVER w AS who} FROM T GROUP BY patient_id % 5, k
     WINDOW w AS (PARTITION BY k ORDER BY patient_id % 5)",
    "SELECT patient_id, k, x {, who} FROM T, (SELECT MIN(zip3) FILTER (WHERE birth_year < 1952) AS few, MIN(zip3) AS many FROM patients) AS s WHERE many > 0",
];
/// Steps in which a table's filter picks a few patients, or leaves out a few.
const JOINING_STEPS: [&str; 10] = [
    "SELECT patient_id, k, x {, who} FROM T FULL JOIN (SELECT patient_id AS other FROM FEW) AS f ON other = patient_id",
    "SELECT patient_id, k, x {, who} FROM (SELECT patient_id FROM FEW) AS f FULL JOIN T USING (patient_id)",
    "SELECT patient_id, k, x {, who} FROM T UNION ALL SELECT patient_id, hospital_id, zip3 {, ARRAY[patient_id]} FROM FEW",
    "SELECT patient_id, k, x {, who} FROM T JOIN (SELECT patient_id FROM patients WHERE zip3 > 201) AS excluding USING (patient_id)",
    "SELECT patient_id, k, x {, who} FROM T WHERE NOT EXISTS (SELECT 1 FROM (SELECT patient_id AS other FROM FEW) AS excluding WHERE other = patient_id)",
    "SELECT patient_id, k, x {, who} FROM T FULL JOIN (SELECT hospital_id FROM FEW) AS repeating ON k = hospital_id",
    "SELECT patient_id, k, x {, who} FROM (SELECT hospital_id FROM FEW) AS repeating FULL JOIN T ON k = hospital_id",
    "SELECT a.patient_id, k, x {, who} FROM T AS a LEFT JOIN (SELECT * FROM FEW) AS repeating ON k = hospital_id
     LEFT JOIN medications m ON m.patient_id = repeating.patient_id",
    "SELECT patient_id, k, x {, who} FROM (SELECT a.*, MAX(zip3) FILTER (WHERE zip3 < 202) OVER () AS z FROM T AS a LEFT JOIN patients USING (patient_id)) AS b
     LEFT JOIN (SELECT drug_id FROM medications) AS repeating ON drug_id = z - 190",
    "SELECT patient_id, k, x {, who} FROM T, (SELECT MAX(zip3) AS z FROM FEW) AS s",
];
/// Ways to show the cells `c (k, v)` of the rows in `T`: beside small ones, or in the rows of a public table.
const ENDINGS: [&str; 12] = [
    "SELECT k, v {, who} FROM c",
    "SELECT k, v {, who}, RANK() OVER (ORDER BY v) FROM c",
    "SELECT k, v {, who} FROM c UNION ALL SELECT k + 8, n {, ARRAY[0::bigint]} FROM few",
    "SELECT k, v {, who}, n FROM c FULL JOIN few USING (k)",
    "SELECT k, v {, who}, a.n, b.n FROM few a FULL JOIN few b USING (k) FULL JOIN c USING (k)",
    "SELECT k, v {, who}, a.n, b.n FROM c FULL JOIN few a USING (k) FULL JOIN few b USING (k)",
    "SELECT k, v {, who}, n FROM c LEFT JOIN (SELECT hospital_id AS k, sex, COUNT(*) AS n FROM FEW GROUP BY 1, 2) AS f USING (k)",
    "SELECT k, v {, who}, n FROM (SELECT * FROM few UNION ALL SELECT * FROM few) AS f FULL JOIN c USING (k)",
    "SELECT k, v {, who} FROM (VALUES (1), (4)) AS s (k) FULL JOIN c USING (k)",
    "SELECT k, v {, who} FROM clinics LEFT JOIN c USING (k)",
    "SELECT k, v {, who} FROM clinics, (SELECT CELL AS v {, UNITE(who) AS who} FROM T) AS s UNION ALL SELECT 9, COUNT(*) {, ARRAY_AGG(patient_id)} FROM patients",
    "SELECT 9, COUNT(*) {, ARRAY_AGG(patient_id)} FROM patients UNION ALL SELECT k, v {, who} FROM clinics, (SELECT CELL AS v {, UNITE(who) AS who} FROM T) AS s",
];
const FEW: &str = "patients WHERE zip3 < 202";
const CLINICS: &str =
    "CREATE TABLE clinics (k SMALLINT NOT NULL); COMMENT ON TABLE clinics IS 'trefoil: public';";
const PADDED: [&str; 9] = [
    "x",
    "x + 1",
    "COALESCE(x, -1)",
    "COALESCE(x, 0)",
    "GREATEST(x, 1)",
    "LEAST(x, 5000)",
    "ABS(COALESCE(x, -2))",
    "CASE WHEN x IS NULL THEN 7 ELSE 2 * x END",
    "LENGTH(CONCAT(x, 'a'))",
];
const CELLS: [&str; 3] = ["FOLD(PADDED)", "AVG(PADDED)", "COUNT(DISTINCT PADDED)"];
const UNITE: &str = "CREATE FUNCTION either(bigint[], bigint[]) RETURNS bigint[] LANGUAGE sql AS 'SELECT ARRAY(SELECT UNNEST($1) UNION SELECT UNNEST($2))';
                     CREATE AGGREGATE unite(bigint[]) (sfunc = either, stype = bigint[], initcond = '{}');";

/// A query of a key and a cell, and the same for PostgreSQL with the patients behind the cell. One of the `counts` of
/// patients have a value.
fn query_of_cells(choices: &mut Choices, counts: &[u32], ways: &[&str], cells: &[&str]) -> [String; 2] {
    let rare = format!("birth_year < {}", 1950 + counts[choices.below(counts.len())]);
    let mut sql = format!("WITH t0 AS ({})", one_of(choices, &SOURCES).replace("RARE", &rare));
    let steps = choices.below(3);
    let fill = |choices: &mut Choices, text: &str, number: usize| {
        let text = text.replace(" T ", &format!(" t{number} ")).replace(" T,", &format!(" t{number},"));
        text.replace("PADDED", one_of(choices, &PADDED))
            .replace("FOLD", one_of(choices, &["SUM", "SUM", "MAX", "MIN"]))
    };
    for step in 0..steps {
        let text = format!("{} ", one_of(choices, ways));
        // A minimum that comes out as one of the zeros has nobody's data in it.
        let without_zeros = "{SELECT patient_id, k, x, CASE WHEN x <> 0 THEN who END AS who FROM (}";
        sql += &format!(", t{} AS ({without_zeros}{}{{) AS s}})", step + 1, fill(choices, &text, step));
    }
    let cell = one_of(choices, cells);
    if ways == JOINING_STEPS {
        let few = "few AS (SELECT hospital_id AS k, COUNT(*) AS n FROM FEW GROUP BY 1)";
        let ending = one_of(choices, &ENDINGS).replace("T)", "T )");
        let last = format!(
            ", {few}, c AS (SELECT k, CELL AS v {{, UNITE(who) AS who}} FROM T GROUP BY 1)
             {{SELECT k, v, COALESCE(CARDINALITY(who), 0) FROM (}} {ending} {{) AS e (k, v, who)}}"
        );
        sql = (sql + &fill(choices, &last.replace("CELL", cell), steps)).replace("FEW", FEW);
    } else {
        sql += &fill(
            choices,
            &format!(" SELECT k, {cell} {{, CARDINALITY(UNITE(who))}} FROM T GROUP BY 1"),
            steps,
        );
    }
    [sql.split(['{', '}']).step_by(2).collect(), sql.replace(['{', '}'], "")]
}

/// Patients of two hospitals by turns, one for each year of birth from 1950 on, with two fills each.
fn sixty_patients(schema: &Schema) -> Data {
    let patient = |at: usize| {
        format!("{at},{},{},{},white,{},", 1 + at % 2, 1950 + at, ["F", "M"][at / 7 % 2], 200 + at)
    };
    let fill = |at: usize| format!("{},1,,2020-01-05,{},30", at / 2, 2 + at);
    let clinics = vec!["1".to_owned(), "2".to_owned()];
    data_of(schema, &[(0..60).map(patient).collect(), Vec::new(), (0..120).map(fill).collect(), clinics])
}

fn every_shown_cell_has_eleven_patients(disclosure: Disclosure, ways: &[&str], cells: &[&str]) {
    let ddl = format!("{SCHEMA}{}", if ways == JOINING_STEPS { CLINICS } else { "" });
    let mut network = Network::of(disclosure, &ddl, sixty_patients);
    network.postgres.execute(UNITE).unwrap();
    let (mut shown, mut hidden, mut untold) = (0, 0, 0);
    let usual = seeds(if ways == JOINING_STEPS { 60 } else { 100 }).end;
    // Few cells pass the rules on digits. So these get further queries, in which 15 of each group have a value, and 15 do not.
    let seeds = 0..usual + if ways == [STEPS[5]] { usual / 3 } else { 0 };
    let counts = |seed| if seed < usual { &[1, 5, 10, 11, 20, 21, 22, 30, 45][..] } else { &[30] };
    let query = |seed| query_of_cells(&mut Choices::random(seed), counts(seed), ways, cells);
    let queries = Vec::from_iter(seeds.clone().map(query));
    let answers = network.ask_each_suppressed(queries.iter().map(|[sql, _]| sql));
    for ((seed, [sql, counting]), answer) in seeds.clone().zip(queries).zip(answers) {
        // The further queries may not make up for too few cells among the usual ones.
        assert!(seed != usual || 6 * shown > hidden, "{shown} usual cells were shown, and {hidden} were not");
        let patients_in = |row: &Vec<Option<String>>| row[2].as_ref().unwrap().parse::<u32>().unwrap();
        // Rule 3 gives these only a bound: small groups that may share patients, and full joins that are not on the patient.
        let is_bounded = ["patient_id % ", "AS repeating FULL", "FULL JOIN (SELECT hospital_id"]
            .iter()
            .any(|it| sql.contains(it))
            || sql.matches("OVER w").count() > 1;
        let is_small = |row: &Vec<_>| (1..11).contains(&patients_in(row));
        let rows = match answer {
            Err(error) if error.contains("self-service does not allow") => continue,
            Err(error) if error.contains(DOUBT) => {
                // A few who filter the rows of many must fail the query: the alternative is to lose a large row.
                // A few values in a large group must only mask it, so the source has to pick its rows.
                let picks_rows = sql.contains("WHERE birth_year");
                let is_due = (sql.contains("sex IN (") || picks_rows && sql.contains("AS g ON"))
                    && network.postgres.run(&counting).unwrap().unwrap().rows.iter().any(is_small);
                untold += u64::from(!is_due && !is_bounded && !sql.contains("excluding"));
                continue;
            }
            outcome => outcome.unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}")),
        };
        let whole = network.postgres.run(&counting).unwrap().unwrap().rows;
        let has_small_group = whole.iter().any(is_small);
        // One branch of a union has two patients. Each stands for a hundred here, which tells the cells that they reach.
        let [branch, marked] = ["ARRAY[patient_id]", "ARRAY(SELECT generate_series(1000::bigint, 1099))"]
            .map(|who| format!("zip3 , {who} FROM {FEW}"));
        let mut reached = Vec::new();
        if !disclosure.shows_zeros && counting.contains(&branch) {
            let rows = network.postgres.run(&counting.replace(&branch, &marked)).unwrap().unwrap().rows;
            reached.extend(rows.iter().filter(|row| patients_in(row) >= 100).map(|row| row[0].clone()));
        }
        for wanted in &whole {
            let patients = patients_in(wanted);
            let row = rows.iter().find(|row| row[0] == wanted[0]);
            let cell = row.and_then(|row| row[1].as_ref());
            // All 30 patients of the hospital are in the group, and a few of them have no value, nor any other of their own.
            let has_everybody = !sql.contains("WHERE birth_year") && !sql.contains("k + 997");
            if !disclosure.shows_zeros && has_everybody && (20..30).contains(&patients) {
                assert!(row.is_some() || ways == STEPS, "seed {seed}: {patients} patients are hidden: {sql}");
                assert_eq!(cell, None, "seed {seed}: all but {} patients: {sql}", 30 - patients);
                continue;
            }
            if row.is_some() && reached.contains(&wanted[0]) {
                assert_eq!(cell, None, "seed {seed}: a branch brings in two patients: {sql}");
                continue;
            }
            let Some(cell) = cell else {
                // A row needs patients of its own, and `STEPS` can bring it others. A few who repeat rows bear on its cell.
                let may_be_hidden = if row.is_some() {
                    wanted[1].is_none() || sql.contains("repeating") || is_bounded
                } else {
                    ways == STEPS
                };
                // Self-service masks for complements too, but leaves no row out for them.
                let may_be_masked =
                    ways != JOINING_STEPS || patients > 19 || has_small_group || sql.contains("excluding");
                assert!(
                    patients < 11
                        || may_be_hidden
                        || !disclosure.shows_zeros && row.is_some() && may_be_masked,
                    "seed {seed}: {patients} patients are hidden: {sql}"
                );
                hidden += 1;
                continue;
            };
            assert!(
                patients >= 11 || patients == 0 && (disclosure.shows_zeros || cells != CELLS),
                "seed {seed}: {patients} patients: {sql}"
            );
            let [got, wanted] =
                [cell, wanted[1].as_ref().unwrap()].map(|number| number.parse::<f64>().unwrap());
            assert!((got - wanted).abs() <= 1e-12 * wanted.abs(), "seed {seed}: {got} for {wanted}: {sql}");
            shown += 1;
        }
    }
    assert!(4 * shown > hidden && 4 * hidden > shown, "{shown} cells were shown, and {hidden} were not");
    assert!(12 * untold < usual, "{untold} answers were withheld");
}

#[test]
fn every_cell_that_a_study_shows_has_eleven_patients() {
    every_shown_cell_has_eleven_patients(Disclosure::approved(11), &STEPS, &CELLS);
}

#[test]
fn every_cell_that_self_service_shows_has_eleven_patients() {
    every_shown_cell_has_eleven_patients(Disclosure::self_service(11), &STEPS, &CELLS);
}

#[test]
fn a_study_shows_just_the_large_cells_where_few_patients_stand_beside_many() {
    every_shown_cell_has_eleven_patients(Disclosure::approved(11), &MIXING_STEPS, &CELLS);
}

const PAIRS_TOO: [&str; 4] = [CELLS[0], CELLS[1], CELLS[2], "COUNT(DISTINCT (PADDED, 1))"];

#[test]
fn a_study_shows_just_the_large_cells_where_a_filter_picks_few() {
    every_shown_cell_has_eleven_patients(Disclosure::approved(11), &JOINING_STEPS, &PAIRS_TOO);
}

#[test]
fn self_service_shows_just_the_large_cells_where_a_filter_picks_few() {
    every_shown_cell_has_eleven_patients(Disclosure::self_service(11), &JOINING_STEPS, &CELLS);
}

/// Everybody is behind these cells, but some of their digits are those of `x` alone.
#[test]
fn all_digits_that_self_service_shows_have_eleven_patients() {
    let cells = [
        "SUM(COALESCE(NULLIF(x, 0) / 997.0, ROUND((k + 997) / 997.0, 1)))",
        "AVG(COALESCE(NULLIF(x, 0) / 997.0, ROUND((k + 997) / 997.0, 1)))",
        "SUM(COALESCE(NULLIF(x, 0), k / 1000000.0))",
    ];
    every_shown_cell_has_eleven_patients(Disclosure::self_service(11), &[STEPS[5]], &cells);
}

/// The same, where the other rows have a large constant.
#[test]
fn nor_do_they_have_fewer_below_a_constant() {
    let cells = [
        "SUM(COALESCE(NULLIF(x, 0), CASE WHEN k < 9 THEN 10000 END))",
        "SUM(COALESCE(NULLIF(x, 0), 10000 * (k < 9)::integer))",
        "SUM(COALESCE(NULLIF(x, 0), 10000))",
    ];
    every_shown_cell_has_eleven_patients(Disclosure::self_service(11), &[STEPS[5]], &cells);
}

/// Rows `(patient_id, x)` of all patients, in which only those who were born after `BORN` have a value of their own.
const LEAVING_OUT: [&str; 14] = [
    "SELECT patient_id, CASE WHEN birth_year > BORN THEN zip3 END AS x FROM patients",
    "SELECT patient_id, zip3 * (birth_year > BORN)::integer AS x FROM patients",
    "SELECT patient_id, zip3 * LEAST(GREATEST(birth_year - BORN, 0), 1) AS x FROM patients",
    "SELECT patient_id, birth_year / (BORN + 1) AS x FROM patients",
    "SELECT patient_id, NULLIF(GREATEST(birth_year, BORN), BORN) AS x FROM patients",
    "SELECT patient_id, MAX(zip3) FILTER (WHERE birth_year > BORN) AS x FROM patients GROUP BY 1",
    "SELECT patient_id, x FROM medications LEFT JOIN (HAVING) AS h USING (patient_id)",
    "SELECT patient_id, x FROM (HAVING) AS h FULL JOIN medications USING (patient_id)",
    "SELECT patient_id, dx_group AS x FROM medications
     LEFT JOIN (SELECT * FROM encounters WHERE patient_id IN (SELECT patient_id FROM (HAVING) AS h)) AS e USING (patient_id)",
    "SELECT patient_id, (SELECT MAX(x) FROM (HAVING) AS h WHERE h.patient_id = m.patient_id) AS x FROM medications m",
    "HAVING UNION ALL SELECT patient_id, 0 FROM medications",
    "HAVING UNION ALL SELECT patient_id, 1 FROM medications",
    "HAVING UNION ALL SELECT patient_id, length_of_stay FROM encounters WHERE length_of_stay = 0",
    "SELECT patient_id, LAG(x) OVER (PARTITION BY patient_id ORDER BY x) AS x
     FROM (HAVING UNION ALL SELECT patient_id, MIN(zip3) FROM patients GROUP BY 1) AS u",
];
const HAVING: &str =
    "SELECT patient_id, MAX(zip3) AS x FROM patients GROUP BY 1 HAVING MAX(birth_year) > BORN";
/// Ways to pass on the rows in `T`, which give nobody a value.
const PASSING_ON: [&str; 8] = [
    "SELECT patient_id, FILLED AS x FROM T",
    "SELECT patient_id, SUM(FILLED) AS x FROM T GROUP BY 1",
    "SELECT patient_id, MAX(FILLED) AS x FROM T GROUP BY 1",
    "SELECT patient_id, MAX(FILLED) OVER (PARTITION BY patient_id) AS x FROM T",
    "SELECT DISTINCT patient_id, x FROM T",
    "SELECT patient_id, x FROM T JOIN medications USING (patient_id)",
    "SELECT patient_id, x FROM medications LEFT JOIN T USING (patient_id)",
    "SELECT patient_id, x FROM T UNION ALL SELECT patient_id, NULL FROM patients",
];
const FILLED: [&str; 10] = [
    "x",
    "x",
    "x::float",
    "ABS(x)",
    "COALESCE(x, 0)",
    "COALESCE(x, 1)",
    "COALESCE(x, 0) + 1",
    "GREATEST(x, -1)",
    "CASE WHEN x IS NULL THEN 0 ELSE x END",
    "COALESCE(x, (patient_id IS NOT NULL)::integer)",
];

#[test]
fn self_service_shows_no_sum_of_all_but_a_few_however_they_are_left_out() {
    let mut network = Network::new(Disclosure::self_service(11));
    let (mut answered, mut wrong) = (0, Vec::new());
    for seed in seeds(70) {
        let choices = &mut Choices::random(seed);
        let rows = LEAVING_OUT[seed as usize % LEAVING_OUT.len()].replace("HAVING", HAVING);
        let (mut sql, steps) = (format!("WITH t0 AS ({rows})"), choices.below(3));
        for step in 0..steps {
            let rows = format!("{} ", one_of(choices, &PASSING_ON)).replace(" T ", &format!(" t{step} "));
            sql += &format!(", t{} AS ({})", step + 1, rows.replace("FILLED", one_of(choices, &FILLED)));
        }
        let cell = one_of(choices, &["SUM(FILLED)", "ROUND(AVG(FILLED)::numeric, 3)", "COUNT(NULLIF(x, 0))"]);
        // A count takes a default for a value.
        let has_default = sql.contains("COALESCE") || sql.contains("-1") || sql.contains("_id, 1");
        let cell = if has_default && cell.starts_with("COUNT") { "SUM(FILLED)" } else { cell };
        sql += &format!(" SELECT {} FROM t{steps}", cell.replace("FILLED", one_of(choices, &FILLED)));
        let [few, half] = ["1900", "1950"].map(|year| format!("{SUPPRESS} {}", sql.replace("BORN", year)));
        match network.ask(&few) {
            Err(error) if error.contains("self-service does not allow") => continue,
            outcome => wrong.extend(
                (outcome != Ok(vec![vec![None]])).then(|| format!("seed {seed}: {few}: {outcome:?}")),
            ),
        }
        let (rows, wanted) =
            (network.ask(&half).unwrap(), network.postgres.run(&sql.replace("BORN", "1950")));
        wrong.extend(
            wanted
                .unwrap()
                .unwrap()
                .difference(&rows, false)
                .map(|how| format!("seed {seed}: {half}: {how}")),
        );
        answered += 1;
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert!(2 * answered > seeds(70).end, "only {answered} were answered");
}

//! What a schema says of whole tables, and of tables that have no patient.

use super::*;

const CLINICS: &str = "
    CREATE TABLE visits (patient_id BIGINT NOT NULL, visit_id BIGINT NOT NULL, provider_id BIGINT NOT NULL,
                         clinic SMALLINT NOT NULL CHECK (clinic BETWEEN 1 AND 2), zip3 SMALLINT NOT NULL);
    CREATE TABLE diagnoses (visit_id BIGINT NOT NULL, code VARCHAR(3) NOT NULL, age SMALLINT NOT NULL);
    CREATE TABLE clinics (clinic SMALLINT NOT NULL, name VARCHAR(5) NOT NULL);
    CREATE INDEX ON visits (patient_id);
    COMMENT ON COLUMN visits.visit_id IS 'trefoil: identifier';";

/// Thirty patients of one doctor, with a visit and a diagnosis each. Only the first lives in 232.
fn network(disclosure: Disclosure, comments: &str) -> Network {
    let visits =
        (0..30).map(|at| format!("{at},{},7,{},{}", 500 + at, 1 + at % 2, if at == 0 { 232 } else { 500 }));
    let diagnoses = (0..30).map(|at| format!("{},B{},{}", 500 + at, at % 2, 20 + at));
    let tables = [visits.collect(), diagnoses.collect(), vec!["1,north".to_owned(), "2,south".to_owned()]];
    Network::of(disclosure, &format!("{CLINICS}{comments}"), |schema| data_of(schema, &tables))
}

#[test]
fn the_rows_of_a_table_without_patients_are_counted_in_their_place() {
    let mut network = network(Disclosure::approved(11), "");
    network.hides(&[
        "SELECT code, age FROM diagnoses, (SELECT clinic FROM visits GROUP BY 1) AS c",
        "SELECT age, COUNT(*) FROM diagnoses, visits GROUP BY 1",
        "SELECT age, COUNT(patient_id) FROM diagnoses LEFT JOIN visits ON zip3 = age GROUP BY 1",
        "SELECT age, COUNT(*) FROM diagnoses, generate_series(1, 20) AS s (g) GROUP BY 1",
        "SELECT a.age, COUNT(*) FROM diagnoses a, diagnoses b GROUP BY 1",
        "SELECT name, n FROM clinics JOIN (SELECT clinic, COUNT(*) AS n FROM visits GROUP BY 1) AS c USING (clinic)",
    ]);
    network.answers(&[
        "SELECT code, AVG(age) FROM diagnoses GROUP BY 1",
        "SELECT code, COUNT(*) FROM diagnoses JOIN visits USING (visit_id) GROUP BY 1",
    ]);
}

#[test]
fn a_table_is_public_if_the_schema_says_so() {
    let mut network = network(Disclosure::approved(11), "COMMENT ON TABLE clinics IS 'trefoil: public';");
    network.answers(&[
        "SELECT name, n FROM clinics JOIN (SELECT clinic, COUNT(*) AS n FROM visits GROUP BY 1) AS c USING (clinic)",
        "SELECT name, COUNT(*) FROM clinics JOIN visits USING (clinic) GROUP BY 1",
    ]);
    network.hides(&[
        "SELECT name FROM clinics, (SELECT provider_id FROM visits GROUP BY 1) AS c WHERE clinic IN (SELECT clinic FROM visits WHERE zip3 = 232)",
        "SELECT z FROM (SELECT MIN(zip3) AS z FROM visits WHERE zip3 < 300 UNION ALL SELECT clinic FROM clinics WHERE name = '') AS t,
         (SELECT clinic FROM visits GROUP BY 1) AS c",
    ]);
}

#[test]
fn a_join_on_an_identifier_counts_both_sides() {
    network(Disclosure::approved(11), "").shows(&[
        (
            "SELECT b.zip3, COUNT(*) FROM visits a JOIN visits b USING (provider_id) GROUP BY 1 ORDER BY 1",
            "500 870",
        ),
        ("SELECT MAX(n) FROM (SELECT COUNT(*) AS n FROM visits GROUP BY provider_id) AS t", "30"),
    ]);
}

#[test]
fn the_rows_of_a_public_table_rest_on_the_subqueries_that_they_read() {
    let network = network(Disclosure::approved(11), "COMMENT ON TABLE clinics IS 'trefoil: public';");
    let own = "(SELECT MAX(zip3) FROM visits WHERE patient_id = 0)";
    let (all, chosen) =
        ("SELECT 'all', COUNT(*) FROM visits", format!("FROM clinics WHERE clinic = {own} - 231"));
    network.shows(&[
        (&format!("SELECT name, {own} FROM clinics UNION ALL {all} ORDER BY 1"), "all 30; north ?; south ?"),
        (&format!("{all} UNION ALL SELECT name, {own} FROM clinics ORDER BY 1"), "all 30; north ?; south ?"),
        (
            &format!("SELECT name, (SELECT MAX(zip3) FROM visits) FROM clinics UNION ALL {all} ORDER BY 1"),
            "all 30; north 500; south 500",
        ),
    ]);
    network.loses_no_row(&[
        &format!("SELECT name, 1 {chosen} UNION ALL {all}"),
        &format!("SELECT name {chosen} UNION ALL SELECT 'none'"),
        &format!("SELECT name, MAX(n) FROM (SELECT name, 1 AS n {chosen} UNION ALL {all}) AS t GROUP BY 1"),
    ]);
}

#[test]
fn a_sensitive_table_needs_a_steward() {
    let (comment, count) =
        ("COMMENT ON TABLE visits IS 'trefoil: sensitive';", "SELECT COUNT(*) FROM visits");
    network(Disclosure::self_service(11), comment).declines("the sensitive table visits", &[count]);
    network(Disclosure::approved(11), comment).answers(&[count]);
}

/// Whether the `later` schema lets a query run on a snapshot of the `earlier`, or why not.
fn after_change(earlier: &str, later: &str, disclosure: Disclosure, sql: &str) -> Result<(), String> {
    let [earlier, later] = [earlier, later].map(|ddl| Schema::parse(ddl, 1).unwrap());
    trefoil_plan::check_policy(&earlier, &later, sql, disclosure).map_err(|error| error.message)
}

const LABS: &str =
    "CREATE TABLE labs (sample INT NOT NULL, hiv BOOLEAN, ward SMALLINT CHECK (ward BETWEEN 0 AND 3));
                    CREATE INDEX ON labs (sample);";

#[test]
fn a_later_declaration_holds_for_its_column_under_any_name() {
    let later = LABS.replace("hiv BOOLEAN", "fasting BOOLEAN, hiv BOOLEAN")
        + "COMMENT ON COLUMN labs.hiv IS 'trefoil: sensitive';";
    for sql in
        ["SELECT COUNT(*) FROM labs WHERE hiv", "SELECT COUNT(*) FROM labs AS l (who, second) WHERE second"]
    {
        let refusal = after_change(LABS, &later, Disclosure::self_service(11), sql).unwrap_err();
        assert!(refusal.contains("the sensitive column hiv"), "{refusal}");
        after_change(LABS, &later, Disclosure::approved(11), sql).unwrap();
    }
    after_change(LABS, &later, Disclosure::self_service(11), "SELECT ward, COUNT(*) FROM labs GROUP BY 1")
        .unwrap();
}

#[test]
fn an_old_snapshot_is_not_read_by_counting_what_is_no_longer_the_patient() {
    let later = LABS.replace("hiv BOOLEAN", "person INT, hiv BOOLEAN")
        + "COMMENT ON COLUMN labs.person IS 'trefoil: patient';";
    for disclosure in [Disclosure::self_service(11), Disclosure::approved(11)] {
        assert!(after_change(LABS, &later, disclosure, "SELECT COUNT(*) FROM labs WHERE hiv").is_err());
    }
}

#[test]
fn a_change_that_declares_nothing_refuses_no_query_on_an_old_snapshot() {
    let earlier =
        format!("{LABS} CREATE TABLE names (code INT, label VARCHAR(8)); INSERT INTO names VALUES (1, 'a');");
    let later = earlier.replace("AND 3)", "AND 30000), code INT").replace("label", "title");
    let sql = "SELECT ward, COUNT(*) FROM labs JOIN names ON code = ward WHERE label = 'a' GROUP BY 1";
    after_change(&earlier, &later, Disclosure::self_service(11), sql).unwrap();
}

//! Which changes of a schema stored rows can follow, and what the operators are told.

use trefoil_schema::{Definition, SchemaVersion};

const OLD: &str = "
    CREATE TABLE visits (
        person INT NOT NULL,
        hospital_id SMALLINT NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
        born SMALLINT NOT NULL CHECK (born BETWEEN 1900 AND 2100),
        kind VARCHAR(2) CHECK (kind IN ('AV', 'ED')),
        floor INT CHECK (floor BETWEEN 1 AND 3),
        note VARCHAR(5),
        cost DECIMAL(6, 2),
        day DATE, left_on DATE CHECK (left_on >= day)
    );
    CREATE INDEX ON visits (person);
    CREATE TABLE wards (n INT); INSERT INTO wards VALUES (1);";

fn definition(ddl: &str, hospitals: u32) -> Definition {
    Definition { ddl: ddl.into(), hospitals, capacities: Vec::new() }
}

/// What is said of the schema with `from` replaced by `to`.
fn verdict(from: &str, to: &str) -> Result<String, String> {
    assert!(OLD.contains(from), "{from}");
    let changes = definition(OLD, 18).changes_to(&definition(&OLD.replace(from, to), 18));
    let lines = changes.map_err(|error| error.to_string())?.into_iter().map(|change| change.to_string());
    Ok(lines.collect::<Vec<_>>().join("; "))
}

#[test]
fn whatever_keeps_every_possible_row_is_allowed_and_described() {
    for (from, to, said) in [
        ("'AV', 'ED'", "'AV', 'DC', 'ED'", "visits.kind gains 'DC'"),
        ("1900", "1890", "visits.born now must be between 1890 and 2100"),
        ("floor BETWEEN 1 AND 3", "floor IN (1, 2, 3, 9)", "visits.floor gains 9"),
        ("person INT NOT NULL", "person INT", "visits.person may now be NULL"),
        ("born SMALLINT", "born BIGINT", "visits.born goes from SMALLINT to BIGINT"),
        (
            "note VARCHAR(5),",
            "note VARCHAR(5), smoker BOOLEAN,",
            "visits.smoker is a new column of type BOOLEAN, and NULL in stored rows",
        ),
        ("CREATE INDEX", "CREATE TABLE labs (a INT NOT NULL); CREATE INDEX", "labs is a new table, with a"),
        ("visits (person)", "visits (person, day)", "visits is sorted anew, by (person, day)"),
        (
            "CREATE INDEX ON visits (person);",
            "COMMENT ON COLUMN visits.person IS 'trefoil: identifier';",
            "visits.person goes from patient to identifier for the disclosure policy; visits loses its index",
        ),
        (" CHECK (left_on >= day)", "", "visits loses CHECK (left_on >= day)"),
        ("VALUES (1)", "VALUES (2), (3)", "wards is replaced: it had 1 rows, and has 2"),
        ("note VARCHAR(5),\n        cost DECIMAL(6, 2),", "cost DECIMAL(6, 2), note VARCHAR(5),", ""),
    ] {
        assert_eq!(verdict(from, to).as_deref(), Ok(said));
    }
    for (from, to) in [
        ("DECIMAL(6, 2)", "DECIMAL(8, 4)"),
        ("note VARCHAR(5)", "note VARCHAR(9)"),
        (" CHECK (kind IN ('AV', 'ED'))", ""),
        ("day DATE, left_on DATE", "day TIMESTAMP, left_on TIMESTAMP"),
        ("day DATE,", "day DATE, seen DATE CHECK (seen IS NULL OR seen > day),"),
    ] {
        verdict(from, to).unwrap();
    }
}

#[test]
fn whatever_some_stored_row_might_not_fit_is_refused_with_the_reason() {
    for (from, to, reason) in [
        ("'AV', 'ED'", "'AV', 'DC'", "visits.kind must be one of 'AV', 'DC', but stored rows may hold 'ED'"),
        ("1900", "1901", "visits.born must be between 1901 and 2100, but stored rows may hold 1900"),
        ("floor BETWEEN 1 AND 3", "floor IN (1, 3, 9)", "stored rows may hold 2"),
        ("note VARCHAR(5)", "note VARCHAR(4)", "stored rows may hold any text of up to 5 bytes"),
        ("note VARCHAR(5)", "note VARCHAR(5) CHECK (note IN ('a'))", "stored rows may hold any text"),
        ("note VARCHAR(5)", "note VARCHAR(5) NOT NULL", "visits.note becomes NOT NULL"),
        ("note VARCHAR(5)", "note INT", "visits.note cannot go from VARCHAR(5) to INTEGER without loss"),
        ("DECIMAL(6, 2)", "DECIMAL(9, 1)", "visits.cost cannot go from"),
        ("DECIMAL(6, 2)", "DECIMAL(6, 3)", "stored rows may hold -9999.99"),
        ("note VARCHAR(5),", "", "visits.note is dropped or renamed"),
        ("note VARCHAR(5),", "note VARCHAR(5), age INT NOT NULL,", "visits.age is new and NOT NULL"),
        // See journal/bugs/W5763.
        ("CREATE INDEX ON visits (person);", "", "visits.person would cease to be the patient"),
        (
            "CREATE INDEX",
            "CREATE TABLE labs (a INT); COMMENT ON COLUMN labs.a IS 'trefoil: patient'; CREATE INDEX",
            "visits.person would cease to be the patient",
        ),
        ("visits", "stays", "visits is dropped, renamed or made public"),
        ("left_on >= day", "left_on > day", "gains CHECK (left_on > day), which stored rows may break"),
        (
            "day DATE,",
            "day DATE, x INT, CHECK (x IS NOT NULL OR day IS NULL),",
            "which stored rows may break",
        ),
    ] {
        let refusal = verdict(from, to).unwrap_err();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn hospitals_can_join_and_leave_but_keep_their_numbers() {
    let first = SchemaVersion::first(definition(OLD, 18)).unwrap();
    let more = first.definition.changes_to(&definition(OLD, 100)).unwrap();
    assert_eq!(more[0].to_string(), "visits.hospital_id now must be between 1 and 100");
    assert!(first.has_definition(&definition(OLD, 17)));
    assert_eq!(first.next(&definition(&format!("{OLD} "), 17)).unwrap().definition.hospitals, 18);
    assert!(first.next(&definition(OLD, 128)).is_err());
}

#[test]
fn a_column_that_came_later_than_its_table_is_known_as_added_in_all_later_versions() {
    let second = OLD.replace("cost", "smoker BOOLEAN, cost");
    let third = format!("{second} CREATE TABLE labs (a INT);");
    let first = SchemaVersion::first(definition(OLD, 18)).unwrap();
    let third = first.next(&definition(&second, 18)).unwrap().next(&definition(&third, 18)).unwrap();
    let columns = third.schema.tables.iter().flat_map(|table| &table.columns);
    assert!(columns.filter(|column| column.is_added).map(|column| &column.name).eq(["smoker"]));
    assert_eq!(third.number, 3);
}

/// The layout of a wider schema stands in for one that an earlier release chose.
#[test]
fn a_record_keeps_its_layout_whatever_this_release_would_choose() {
    let today = SchemaVersion::first(definition(OLD, 18)).unwrap();
    let mut schema = definition(&OLD.replace("1900", "0"), 18).parse().unwrap();
    schema.tables[0].columns[2].domain = today.schema.tables[0].columns[2].domain.clone();
    let earlier = SchemaVersion { schema: schema.into(), ..today.clone() };
    assert_ne!(earlier.schema.table_groups, today.schema.table_groups);
    assert_eq!(earlier.record().into_version().as_ref(), Ok(&earlier));
    assert_eq!(earlier.laid_out_anew(), Ok(today));
}

//! A further `sensitive` or `identifier` takes no restriction away, whatever else the schema declares.

use trefoil_schema::{Definition, Schema, Table};

const TABLES: &str = "CREATE TABLE a (who INT, code SMALLINT, note VARCHAR(40)); CREATE INDEX ON a (who);
    CREATE TABLE b (who INT, code SMALLINT, note VARCHAR(40)); CREATE INDEX ON b (who);
    CREATE TABLE c (who INT, code SMALLINT, note VARCHAR(40)); CREATE INDEX ON c (who);";

fn comments(column: &str, words: &[&str]) -> Vec<String> {
    let subjects =
        [format!("a.{column}"), format!("b.{column}"), format!(r#""*".{column}"#), r#"b."*""#.to_owned()];
    let on = |subject: &String| {
        Vec::from_iter(words.iter().map(|word| format!("COMMENT ON COLUMN {subject} IS 'trefoil: {word}';")))
    };
    subjects.iter().flat_map(on).chain([String::new()]).collect()
}

fn parse(comments: &str) -> Option<Schema> {
    Schema::parse(&format!("{TABLES} {comments}"), 1).ok()
}

fn needs_study(table: &Table) -> bool {
    table.patient_column().is_none_or(|it| table.columns[it].is_sensitive)
}

fn keeps_patients(new: &Schema, old: &Schema) -> bool {
    let mut tables = new.tables.iter().zip(&old.tables);
    tables.all(|(new, old)| old.patient_column().is_none_or(|it| new.patient_column() == Some(it)))
}

fn is_as_strict(new: &Schema, old: &Schema) -> bool {
    new.tables.iter().zip(&old.tables).all(|(new, old)| {
        old.counted_column().is_none_or(|it| new.counted_column() == Some(it))
            && needs_study(new) >= needs_study(old)
            && new.columns.iter().zip(&old.columns).all(|(new, old)| {
                new.is_sensitive >= old.is_sensitive
                    && new.may_identify() >= old.may_identify()
                    && new.likely_identifies() >= old.likely_identifies()
            })
    })
}

#[test]
fn a_stricter_declaration_never_shows_more() {
    let mut compared = 0;
    for column in ["who", "code", "note"] {
        let any = comments(column, &["patient", "identifier", "sensitive", "ordinary"]);
        for (first, second) in any.iter().flat_map(|first| any.iter().map(move |second| (first, second))) {
            let Some(old) = parse(&format!("{first}{second}")) else { continue };
            for more in comments(column, &["identifier", "sensitive"]) {
                for all in [format!("{more}{first}{second}"), format!("{first}{second}{more}")] {
                    let Some(new) = parse(&all) else { continue };
                    assert!(is_as_strict(&new, &old), "{more} loosens {all}");
                    let mut patients =
                        old.tables.iter().filter_map(|it| Some(&it.columns[it.counted_column()?].name));
                    let is_on_patient = more.contains(r#"."*""#) || patients.any(|it| it == column);
                    assert!(
                        is_on_patient || keeps_patients(&new, &old),
                        "{more} takes a patient column from {all}"
                    );
                    compared += 1;
                }
            }
        }
    }
    assert!(compared > 10_000, "{compared}");
}

#[test]
fn a_restriction_goes_with_a_renamed_column() {
    let renamed =
        "ALTER TABLE b RENAME code TO x; ALTER TABLE b RENAME x TO old; ALTER TABLE b ADD code INT;";
    for subject in ["b.code", r#"b."c*""#] {
        let old = |word| {
            let schema =
                parse(&format!("COMMENT ON COLUMN {subject} IS 'trefoil: {word}'; {renamed}")).unwrap();
            schema.tables[1].column("old").unwrap().clone()
        };
        assert!(
            old("sensitive").is_sensitive
                && old("identifier").may_identify()
                && old("patient").may_identify()
        );
    }
}

/// Stored lists are laid out by the patient columns, and stored tokens were keyed in them.
#[test]
fn restrictions_do_not_move_the_patient_columns_of_stored_batches() {
    for (declared, wanted) in [
        (&[(r#"b."*""#, "sensitive")][..], [None, None, None]),
        (&[("b.who", "identifier")], [None, None, None]),
        (&[("a.who", "patient"), ("b.who", "sensitive")], [Some(0), None, Some(0)]),
        (&[("a.who", "sensitive"), ("b.who", "patient")], [None, Some(0), None]),
        (&[(r#""*".who"#, "patient"), (r#"b."*""#, "sensitive")], [Some(0), None, Some(0)]),
        (&[(r#""*".code"#, "patient"), ("b.code", "identifier")], [Some(0); 3]),
    ] {
        let comments =
            declared.iter().map(|(on, word)| format!("COMMENT ON COLUMN {on} IS 'trefoil: {word}';"));
        let tables = parse(&String::from_iter(comments)).unwrap().tables;
        assert_eq!(Vec::from_iter(tables.iter().map(Table::patient_column)), wanted, "{declared:?}");
        assert!(tables.iter().all(|table| table.counted_column().is_some()), "{declared:?}");
    }
}

#[test]
fn the_patient_of_one_table_leaves_another_table_sensitive() {
    let [ours, theirs] = ["a", "b"].map(|it| format!("COMMENT ON COLUMN {it}.who IS 'trefoil: patient';"));
    let pattern = r#"COMMENT ON COLUMN b."*" IS 'trefoil: sensitive';"#;
    for (comments, is_sensitive) in [
        (format!("{ours}{pattern}"), true),
        (format!("{pattern}{ours}"), true),
        (format!("{pattern}{ours}{theirs}"), false),
    ] {
        let tables = parse(&comments).unwrap().tables;
        assert_eq!(
            Vec::from_iter(tables.iter().map(needs_study)),
            [false, is_sensitive, false],
            "{comments}"
        );
        assert!(tables.iter().all(|table| table.patient_column() == Some(0)), "{comments}");
    }
}

/// See journal/bugs/S3168.
#[test]
fn no_new_schema_has_a_restriction_that_takes_the_patient_s_role_and_a_stored_one_can_be_repaired() {
    let any = comments("who", &["patient", "identifier", "sensitive"]);
    let definition = |comments: &str| Definition {
        ddl: format!("{TABLES} {comments}"),
        hospitals: 1,
        capacities: Vec::new(),
    };
    let has_all_patients = |schema: &Schema| schema.tables.iter().all(|it| it.patient_column() == Some(0));
    for stored in any.iter().flat_map(|first| any.iter().map(move |second| format!("{first}{second}"))) {
        let Some(schema) = parse(&stored) else { continue };
        assert_eq!(schema.check_declarations().is_ok(), has_all_patients(&schema), "{stored}");
        let Err(advice) = schema.check_declarations() else { continue };
        let named = ["a.who", "b.who", "c.who"].into_iter().filter(|it| advice.to_string().contains(it));
        let repaired = named
            .fold(stored.clone(), |all, it| format!("{all}COMMENT ON COLUMN {it} IS 'trefoil: patient';"));
        let schema = parse(&repaired).unwrap();
        assert!(schema.check_declarations().is_ok() && has_all_patients(&schema), "{repaired}");
        definition(&stored).changes_to(&definition(&repaired)).unwrap();
    }
}

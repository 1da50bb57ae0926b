use crate::{Domain, Schema, Type};

const MODEL: &str = r#"
    CREATE TABLE visit (id integer NOT NULL, kind_code integer, fee NUMERIC, kind_text TEXT);
    CREATE TABLE test (id integer NOT NULL, test_code integer, kind_code integer, test_text TEXT);
    CREATE TABLE code (own_code integer, own_text varchar(9));
    COMMENT ON TABLE code IS 'trefoil: vocabulary';
    ALTER TABLE "*" DROP COLUMN "*_text"; ALTER TABLE visit ALTER fee TYPE DECIMAL(6, 2);"#;

fn parse(declarations: &str) -> Result<Schema, String> {
    let schema = Schema::parse(&format!("{MODEL} {declarations}"), 1);
    schema.and_then(|it| it.check_declarations().map(|()| it)).map_err(|error| error.to_string())
}

#[test]
fn declarations_change_the_tables_before_them() {
    let schema =
        parse(r#"ALTER TABLE "*" ADD CHECK ("*_code" BETWEEN 0 AND 7), ALTER id DROP NOT NULL"#).unwrap();
    let [visit, test] = &schema.tables[..] else { panic!("two tables are secret") };
    assert_eq!(visit.columns[2].ty, Type::Decimal { precision: 6, scale: 2 });
    assert_eq!(test.columns[2].domain, Domain::Range { min: 0, max: 7 });
    assert!(test.columns[0].nullable);
    assert_eq!(schema.reference("code").unwrap().table.columns.len(), 2);
}

#[test]
fn no_pattern_loosens_a_plain_declaration() {
    let declared = |comments: &str| {
        let schema = parse(&format!(r#"COMMENT ON COLUMN "*"."*_code" IS 'trefoil: ordinary'; {comments}"#))?;
        Ok::<_, String>([1, 2].map(|column| schema.tables[1].columns[column].declaration()))
    };
    let words = |words: [&str; 2]| Ok(words.map(str::to_owned));
    assert_eq!(
        declared("COMMENT ON COLUMN visit.kind_code IS 'trefoil: sensitive'"),
        words(["ordinary", "sensitive"])
    );
    assert_eq!(
        declared(r#"COMMENT ON COLUMN test."t*" IS 'trefoil: sensitive'"#),
        words(["sensitive", "ordinary"])
    );
    for slip in ["'trefoil sensitive'", "'trefoil: sensitiv'", "'trefoil: ordinary, sensitive'", "NULL"] {
        assert!(declared(&format!(r#"COMMENT ON COLUMN test."t*" IS {slip}"#)).is_err(), "{slip}");
    }
}

#[test]
fn a_table_knows_what_its_columns_were() {
    let schema = parse(
        "ALTER TABLE visit ADD a INT, ADD b INT; ALTER TABLE visit RENAME a TO c; ALTER TABLE visit RENAME c TO d;
         ALTER TABLE visit RENAME b TO e; ALTER TABLE visit DROP e",
    );
    let visit = &schema.unwrap().tables[0];
    let former = visit.former_names.iter().map(|(was, now)| (was.as_str(), now.as_deref()));
    assert!(former.eq([("a", Some("d")), ("b", None), ("c", Some("d")), ("e", None), ("kind_text", None)]));
    assert!(visit.columns.iter().filter(|it| it.is_added).map(|it| &it.name).eq(["d"]));
}

#[test]
fn a_column_takes_its_constraints_and_comments_with_it() {
    let declared =
        "ALTER TABLE visit ADD CHECK (fee > 0); COMMENT ON COLUMN visit.fee IS 'trefoil: sensitive';";
    assert_eq!(parse(&format!("{declared} ALTER TABLE visit DROP fee")).unwrap().tables[0].columns.len(), 2);
    assert!(parse(&format!("{declared} ALTER TABLE visit RENAME fee TO cost")).is_err());
}

#[test]
fn a_name_that_fits_nothing_is_an_error() {
    for declaration in [
        "ALTER TABLE vist DROP fee",
        r#"ALTER TABLE "*" DROP "*_value""#,
        r#"ALTER TABLE "*" ADD CHECK ("*_day" > 0)"#,
        r#"COMMENT ON COLUMN "*"."*_day" IS 'trefoil: sensitive'"#,
        "COMMENT ON TABLE blob IS 'trefoil: vocabulary'",
    ] {
        assert!(parse(declaration).unwrap_err().contains("there is no"), "{declaration}");
    }
    assert!(parse("COMMENT ON SCHEMA public IS 'trefoil: vocabulary 12-3'").is_err());
}

#[test]
fn a_partition_takes_the_place_of_no_pattern() {
    let sensitive = r#"ALTER TABLE "*" ADD CHECK (kind_code BETWEEN 0 AND 7);
        COMMENT ON COLUMN test."kind*" IS 'trefoil: sensitive';"#;
    for column in ["visit.kind_code", "test.kind_code", r#"test."k*""#] {
        let declared = parse(&format!("{sensitive} COMMENT ON COLUMN {column} IS 'trefoil: partition'"));
        assert!(declared.is_err_and(|why| why.contains("neither sensitive")), "{column}");
    }
}

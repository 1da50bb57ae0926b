//! Schemas as their authors write them, and what is said about the wrong ones.

use trefoil_schema::{Datum, Domain, Encoding, Extent, Schema, Sizes};

const TIDEWATER: &str = include_str!("../../../workload/schema.sql");

#[test]
fn columns_are_as_narrow_as_their_domains() {
    let schema = Schema::parse(TIDEWATER, 18).unwrap();
    let widths: Vec<usize> = schema.tables[1].columns.iter().map(|column| column.encoding.bits()).collect();
    assert_eq!(widths, [64, 5, 40, 15, 10, 3, 10, 56, 20, 30]);
    let [table_group] = &schema.table_groups[..] else { panic!("one family") };
    assert_eq!((table_group.layout.batch_planes, table_group.layout.planes), (266, 424));
    assert_eq!(schema.table_layout(1).columns[3], schema.table_layout(2).columns[3]);
}

#[test]
fn a_table_group_shares_the_encodings_of_its_indexed_columns() {
    let schema = Schema::parse(
        "CREATE TABLE a (k SMALLINT NOT NULL CHECK (k >= -2 AND 5 > k), t DATE);
         CREATE TABLE lone (s CHAR(2), CHECK (s IS NULL OR s IN ('b', 'a', 'b')));
         CREATE TABLE public.B (K BIGINT CHECK (k IN (9, 7)));
         CREATE INDEX ON a (k, t); CREATE INDEX ON b (k); CREATE INDEX ON a (t);",
        1,
    )
    .unwrap();
    assert_eq!(schema.tables.iter().map(|table| table.table_group).collect::<Vec<_>>(), [0, 1, 0]);
    assert_eq!(schema.tables[0].columns[0].domain, Domain::Range { min: -2, max: 4 });
    assert_eq!(schema.tables[2].columns[0].encoding, Encoding::Offset { min: -2, max: 9 });
    assert_eq!(schema.tables[1].columns[0].encoding, Encoding::Dictionary(vec!["a".into(), "b".into()]));
    let layout = &schema.table_groups[0].layout;
    assert_eq!(layout.tables[0].table, 2, "a table with no order column comes first");
    assert!(layout.key.as_ref().unwrap().null.is_some());
    assert!(layout.order.as_ref().unwrap().year.is_none());
    assert!(schema.table_groups[1].layout.first_of_key.is_none());
}

#[test]
fn a_bad_schema_is_refused_with_the_reason() {
    for (ddl, reason) in [
        ("", "no CREATE TABLE"),
        ("CREATE TABLE t (a INT,", "Expected"),
        ("DROP TABLE t", "only CREATE TABLE"),
        ("CREATE TABLE t (a TEXT)", "table t: column a: text needs a public width"),
        ("CREATE TABLE t (a REAL)", "use DECIMAL"),
        ("CREATE TABLE t (a INT, A INT)", "declared twice"),
        ("CREATE TABLE t (a INT, b DATE CHECK (a < b))", "b is not of type INTEGER"),
        ("CREATE TABLE t (a INT, b INT CHECK (a + 1 < b))", "with constants"),
        ("CREATE TABLE t (a INT CHECK (a BETWEEN 2 AND 1))", "leaves no value"),
        ("CREATE TABLE t (a DATE CHECK (a > 3))", "3 is not of type DATE"),
        ("CREATE TABLE t (hospital_id INT CHECK (hospital_id < 3))", "has a hospital 3"),
        ("CREATE TABLE t (a INT); CREATE INDEX ON t (b)", "no column b"),
        (
            "CREATE TABLE t (k INT); CREATE TABLE u (k DATE); CREATE INDEX ON t (k); CREATE INDEX ON u (k)",
            "same type",
        ),
    ] {
        let error = Schema::parse(ddl, 3).unwrap_err().to_string();
        assert!(error.contains(reason), "{ddl}: {error}");
    }
}

#[test]
fn chunks_grow_with_the_data() {
    let schema = Schema::parse(TIDEWATER, 18).unwrap();
    let extent = |rows| Sizes::new(&schema, vec![0, rows, 0]).table_groups[0];
    assert_eq!(extent(0).chunks, 0);
    assert_eq!(extent(100), Extent { rows: 100, chunks: 1, len: 128, block: 1 });
    assert_eq!(extent(1_300_000), Extent { rows: 1_300_000, chunks: 10, len: 1 << 17, block: 1 });
    assert_eq!(extent(76_000_000), Extent { rows: 76_000_000, chunks: 73, len: 1 << 20, block: 1 });
}

#[test]
fn other_checks_become_rules_with_the_logic_of_sql() {
    let ddl =
        "CREATE TABLE t (a INT, b BIGINT, CHECK (a > 0 AND a <= b), CHECK (a IS NULL OR b NOT IN (5, 6)))";
    let table = Schema::parse(ddl, 1).unwrap().tables.remove(0);
    assert_eq!(table.columns[0].domain, Domain::Range { min: 1, max: i32::MAX.into() });
    assert_eq!(table.columns[1].encoding.bits(), 64);
    for (row, broken) in [
        ([Some(1), Some(1)], vec![]),
        ([Some(2), Some(1)], vec!["a <= b"]),
        ([Some(2), None], vec![]),
        ([None, Some(5)], vec![]),
        ([Some(1), Some(6)], vec!["a IS NULL OR b NOT IN (5, 6)"]),
    ] {
        let row = row.map(|value| value.map_or(Datum::Null, Datum::Integer));
        let found = table.rules.iter().filter(|rule| !rule.allows(&row));
        assert_eq!(found.map(|rule| rule.text.as_str()).collect::<Vec<_>>(), broken);
    }
}

#[test]
fn spaces_at_the_end_do_not_count_if_either_side_of_a_rule_is_a_char() {
    for (rule, is_allowed) in [("c <> v", false), ("v <> c", false), ("v <> w", true)] {
        let ddl = format!("CREATE TABLE t (c CHAR(3), v VARCHAR(3), w VARCHAR(3), CHECK ({rule}))");
        let row = ["a", "a ", "a"].map(|text| Datum::Text(text.into()));
        assert_eq!(Schema::parse(&ddl, 1).unwrap().tables[0].rules[0].allows(&row), is_allowed, "{rule}");
    }
}

#[test]
fn only_small_tables_of_long_timelines_have_narrow_copies() {
    let schema = Schema::parse(TIDEWATER, 18).unwrap();
    let copied = |thousands: [usize; 3]| {
        let sizes = Sizes::new(&schema, thousands.map(|rows| 1000 * rows).to_vec());
        sizes.structures.iter().filter_map(|structure| structure.projected_table()).collect::<Vec<_>>()
    };
    assert_eq!(copied([6000, 60_000, 9000]), [0, 2]);
    assert_eq!(copied([6000, 60_000, 60_000]), [0]);
    assert_eq!(copied([0, 60_000, 9000]), [2]);
    assert!(copied([6, 60, 9]).is_empty());
}

#[test]
fn an_endless_expression_is_refused_and_a_long_list_is_not() {
    let table = |check: String| Schema::parse(&format!("CREATE TABLE t (a INT CHECK ({check}))"), 1);
    for link in [" AND a > 0", " + 1"] {
        assert!(
            table(format!("a > 0{}", link.repeat(200_000))).unwrap_err().to_string().contains("too long")
        );
    }
    table(format!("a > 0{}", " AND a > 0".repeat(200))).unwrap();
    table(format!("a IN (0{})", (1..5000).map(|code| format!(", {code}")).collect::<String>())).unwrap();
}

#[test]
fn comments_declare_what_the_policy_takes_a_column_for() {
    use trefoil_schema::Privacy::*;
    let parse = |comments: &str| {
        let tables = "CREATE TABLE site (id INT); CREATE INDEX ON site (id);
            CREATE TABLE a (who INT, mrn VARCHAR(6), hiv BOOLEAN, note VARCHAR(40)); CREATE INDEX ON a (who);
            CREATE TABLE b (who INT, mrn VARCHAR(6), note VARCHAR(40)); CREATE INDEX ON b (who);";
        Schema::parse(&format!("{tables} {comments}"), 1)
    };
    let of = |schema: &Schema, table: usize| {
        Vec::from_iter(schema.tables[table].columns.iter().map(|it| it.privacy))
    };
    let undeclared =
        parse("COMMENT ON TABLE a IS 'people'; COMMENT ON COLUMN a.hiv IS 'the status';").unwrap();
    assert_eq!(
        (of(&undeclared, 0), of(&undeclared, 2)),
        (vec![Undeclared], vec![Patient, Undeclared, Undeclared])
    );
    assert!(
        undeclared.tables[1].columns[3].may_identify() && !undeclared.tables[1].columns[1].may_identify()
    );

    let declared = parse(
        "COMMENT ON COLUMN a.mrn IS 'trefoil: patient'; COMMENT ON COLUMN a.who IS 'Trefoil: identifier. The doctor.';
         COMMENT ON COLUMN public.a.hiv IS 'trefoil: sensitive'; COMMENT ON COLUMN a.note IS 'trefoil: ordinary';",
    );
    let declared = declared.unwrap();
    assert_eq!(of(&declared, 1), [Identifier, Patient, Undeclared, Ordinary]);
    assert!(declared.tables[1].columns.iter().map(|it| it.is_sensitive).eq([false, false, true, false]));
    assert_eq!(of(&declared, 2), [Identifier, Patient, Undeclared]);
    for wrong in
        ["a.hiv IS 'trefoil: secret'", "a.hlv IS 'trefoil: sensitive'", "hiv IS 'trefoil: sensitive'"]
    {
        assert!(parse(&format!("COMMENT ON COLUMN {wrong}")).is_err(), "{wrong}");
    }
}

#[test]
fn a_declaration_is_honoured_or_refused() {
    use trefoil_schema::TablePrivacy::*;
    let parse = |option: &str, comments: &str| {
        let ddl = format!(
            "CREATE TABLE labs (who INT, hiv BOOLEAN {option}); CREATE INDEX l ON labs (who); CREATE TABLE sites (id INT);
             CREATE TABLE codes (code INT); INSERT INTO codes VALUES (1); {comments}"
        );
        let schema = Schema::parse(&ddl, 1).unwrap();
        (schema.check_declarations().is_ok(), schema.tables[0].privacy, schema.tables[1].privacy)
    };
    assert_eq!(parse("COMMENT 'a test'", "COMMENT ON TABLE labs IS 'tests'"), (true, Undeclared, Undeclared));
    assert_eq!(parse("", "COMMENT ON TABLE labs IS 'trefoil: sensitive'"), (true, Sensitive, Undeclared));
    assert_eq!(parse("", "COMMENT ON TABLE sites IS 'trefoil: public'"), (true, Undeclared, Public));

    // A network that is stored under one of these must still start, so they parse, and close what they could mean.
    assert_eq!(parse("COMMENT 'trefoil: sensitive'", ""), (false, Sensitive, Undeclared));
    for comment in [
        "COLUMN labs.hiv IS 'The result. trefoil: sensitive'",
        "COLUMN labs.hiv IS 'trefoil : sensitive'",
        "COLUMN labs.hiv IS 'trefoil: ordinary, trefoil: identifier'",
        "COLUMN labs.hiv IS 'trefoil: identifier and sensitive'",
        "TABLE labs IS 'trefoil: identifier'",
        "TABLE labs IS 'trefoil: public'",
    ] {
        assert_eq!(parse("", &format!("COMMENT ON {comment}")), (false, Sensitive, Undeclared), "{comment}");
    }
    for comment in ["INDEX l", "TABLE lbas"] {
        assert_eq!(
            parse("", &format!("COMMENT ON {comment} IS 'trefoil: sensitive'")),
            (false, Sensitive, Sensitive)
        );
    }
    assert_eq!(
        parse("", "COMMENT ON COLUMN codes.code IS 'trefoil: sensitive'"),
        (false, Undeclared, Undeclared)
    );
}

#[test]
fn what_an_earlier_release_took_still_loads_and_is_refused_in_a_new_schema() {
    let parse = |check: &str, values: &str| {
        let ddl = format!(
            "CREATE TABLE visits (code SMALLINT CHECK ({check}));
             CREATE TABLE codes (code SMALLINT PRIMARY KEY, name VARCHAR(4)); INSERT INTO codes VALUES {values}"
        );
        let schema = Schema::parse(&ddl, 1).ok()?;
        Some((schema.check_declarations().is_ok(), schema.references[0].unknown.is_none()))
    };
    assert_eq!(parse("code > 0", "(1, 'a')"), Some((true, true)));
    for check in
        ["code > -1::oid", "code IN (1, '2'::money)", "code <> 3::oid", "code = 77::varchar(1) AND code > 9"]
    {
        assert_eq!(parse(check, "(1, 'a')"), Some((false, true)), "{check}");
    }
    for values in [
        "(1, 'a') LIMIT 0",
        "(1, 'a') ON CONFLICT (code) DO UPDATE SET name = 'b'",
        "(1, 'a') ON CONFLICT ON CONSTRAINT codes_pkey DO NOTHING",
        "(1, 'a'::name), (2, NULL); INSERT INTO codes VALUES (3, 'c')",
        "(1, 1::numeric(9, 5))",
    ] {
        assert_eq!(parse("code > 0", values), Some((false, false)), "{values}");
    }
    assert_eq!(parse("code > 0", "(1, 'too long') LIMIT 1"), None);
}

#[test]
fn a_clause_that_nothing_handles_still_loads_and_is_refused_in_a_new_schema() {
    let parse = |ddl: &str| Schema::parse(&format!("CREATE TABLE p (a INT); CREATE {ddl}"), 1).expect(ddl);
    for (ddl, named) in [
        ("TABLE t (a INT) INHERITS (p)", "INHERITS"),
        ("TABLE t (a INT) PARTITION BY RANGE (a)", "PARTITION BY"),
        ("TABLE t (a INT) AS VALUES (1)", "CREATE TABLE AS"),
        ("TEMPORARY TABLE t (a INT) ON COMMIT DELETE ROWS", "temporary"),
        ("TABLE t (a INT) WITH (fillfactor = 70)", "fillfactor"),
        ("TABLE t (a INT) COLLATE = utf8_general_ci", "utf8_general_ci"),
        ("TABLE t (a INT) WITHOUT ROWID", "PostgreSQL does not have"),
        ("TABLE t (a INT NULL NOT NULL)", "column a: NULL with NOT NULL"),
        ("TABLE t (a INT, CHECK (a > 0) NOT ENFORCED)", "NOT ENFORCED"),
        ("TABLE t (a INT PRIMARY KEY NOT ENFORCED)", "NOT ENFORCED"),
        ("TABLE t (a INT, UNIQUE (abs(a)))", "an expression"),
        ("TABLE t (a INT, UNIQUE (a) COMMENT 'x')", "COMMENT"),
        ("INDEX ON p (a int4_ops)", "operator class"),
        ("INDEX ON p (a) WITH (fillfactor = 70)", "WITH"),
    ] {
        let error = parse(ddl).check_declarations().expect_err(ddl).to_string();
        assert!(error.contains(named), "{ddl}: {error}");
    }
    for ddl in [
        "UNLOGGED TABLE IF NOT EXISTS t (a INT CONSTRAINT k PRIMARY KEY DEFERRABLE, b INT NULL DEFAULT 1)",
        "TABLE t (a INT REFERENCES p (a) ON DELETE CASCADE, UNIQUE NULLS NOT DISTINCT (a))",
        "UNIQUE INDEX CONCURRENTLY IF NOT EXISTS i ON public.p USING btree (a DESC NULLS LAST) INCLUDE (a)",
    ] {
        assert_eq!(parse(ddl).check_declarations(), Ok(()), "{ddl}");
    }
}

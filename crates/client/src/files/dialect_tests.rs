//! Exports as programs write them. Each gives the rows of a clean file, at once or with the option that its refusal names.

mod identifiers;
mod readings;
mod short_reads;
mod spreadsheets;

use std::io::Write;
use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringArray};
use tempfile::TempDir;
use trefoil_ingest::rows_in;
use trefoil_schema::{Datum, Schema};

use super::tests::read_batch;
use super::{DateFormat, Dialect, Export, check_export};
use crate::upload::Workspace;

const VISITS: &str =
    "id BIGINT NOT NULL, day DATE, at TIMESTAMP, days SMALLINT, charge DECIMAL(9, 2), note VARCHAR(12)";
const CLEAN: &str = "id,day,at,days,charge,note
100000,2024-03-24,2024-03-24 08:30:00,2,1234.50,Chest pain
100001,2024-11-22,2024-11-22 17:05:00,,0.75,Ménière
";
const CODES: &str = "id INT NOT NULL, code VARCHAR(12)";

type Options = fn(&mut Dialect);
const NONE: Options = |_| ();

/// The sorted rows that a folder of these parts gives, with `~` for NULL, or else its first problem.
fn read_parts(
    ddl: &str,
    parts: &[(&str, &[u8])],
    options: impl Fn(&mut Dialect),
) -> Result<Vec<String>, String> {
    let (schema, folder) = (Schema::parse(ddl, 1).unwrap(), TempDir::new().unwrap());
    for (name, content) in parts {
        let path = folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap())
            .and_then(|()| std::fs::write(&path, content))
            .unwrap();
    }
    let mut export = Export::from(&[("t".to_owned(), folder.path().to_owned())]);
    options(&mut export.dialect);
    let batch = read_batch(&schema, 1, export).map_err(|problem| problem.to_string())?;
    let cell = |value: &Datum| if *value == Datum::Null { "~".to_owned() } else { value.to_string() };
    let rows = batch.planes[0].iter().flat_map(|chunk| rows_in(&schema, 0, chunk));
    let mut rows: Vec<_> = rows.map(|row| row.iter().map(cell).collect::<Vec<_>>().join(",")).collect();
    rows.sort();
    Ok(rows)
}

fn read(
    columns: &str,
    content: impl AsRef<[u8]>,
    options: impl Fn(&mut Dialect),
) -> Result<Vec<String>, String> {
    read_parts(&format!("CREATE TABLE t ({columns})"), &[("f", content.as_ref())], options)
}

#[track_caller]
fn assert_refused(read: Result<Vec<String>, String>, words: &str) {
    assert!(read.as_ref().is_err_and(|problem| problem.contains(words)), "{words} in {read:?}");
}

/// A CSV file with no quotes, and a Parquet file of the same texts.
fn in_both_formats(csv: &str) -> [Vec<u8>; 2] {
    let column = |(place, name)| {
        let fields = csv.lines().skip(1).map(|line| line.split(',').nth(place).filter(|it| !it.is_empty()));
        (name, Arc::new(StringArray::from_iter(fields)) as ArrayRef)
    };
    let batch =
        RecordBatch::try_from_iter(csv.lines().next().unwrap().split(',').enumerate().map(column)).unwrap();
    let mut writer = ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    [csv.into(), writer.into_inner().unwrap()]
}

fn with_days(first: &str, second: &str) -> String {
    CLEAN.replacen("2024-03-24", first, 1).replacen("2024-11-22", second, 1)
}

fn gzip(text: &str) -> Vec<u8> {
    let mut file = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    file.write_all(text.as_bytes()).and_then(|()| file.finish()).unwrap()
}

fn patterns(patterns: &[&str]) -> Vec<DateFormat> {
    patterns.iter().map(|pattern| pattern.parse().unwrap()).collect()
}

#[test]
fn what_has_one_reading_is_taken() {
    let right: Vec<_> = CLEAN.replace(",,", ",~,").lines().skip(1).map(str::to_owned).collect();
    let mut texts = vec![
        CLEAN.to_owned(),
        format!("\n{CLEAN},,,,,\n  \n"),
        format!("sep=;\n{}", CLEAN.replace(',', ";")),
        CLEAN.replace('\n', ",,\n"),
        format!("\"\",{}", CLEAN.replace("\n1", "\n\"7\",1")),
        CLEAN.replace("100000", "1e+05").replace("0.75", "7.5E-1").replace("100001", "1.00001E5"),
        CLEAN.replace("2024-03-24 08", "24MAR2024:08"),
        with_days("24-MAR-2024", "22NOV2024"),
        with_days("20240324", "2024/11/22"),
        with_days("24 March 2024", "\"Nov 22, 2024\""),
    ];
    texts.extend(["\t", "|", ";"].map(|delimiter| CLEAN.replace(',', delimiter)));
    texts.extend([",NULL,", ",NA,", ",.,", ",\\N,", ",\"\","].map(|null| CLEAN.replace(",,", null)));
    let utf16 =
        |order: fn(u16) -> [u8; 2]| format!("\u{feff}{CLEAN}").encode_utf16().flat_map(order).collect();
    let [_, indexed] = in_both_formats(&CLEAN.replace('\n', ",4\n").replacen('4', "__index_level_0__", 1));
    let others = [
        utf16(u16::to_le_bytes),
        utf16(u16::to_be_bytes),
        indexed,
        [gzip(&CLEAN[..30]), gzip(&CLEAN[30..])].concat(),
    ];
    for file in texts.into_iter().map(String::into_bytes).chain(others) {
        assert_eq!(read(VISITS, &file, NONE).as_ref(), Ok(&right), "{}", file.escape_ascii());
    }
}

#[test]
fn a_refusal_names_the_option_that_settles_it() {
    let zoned = CLEAN.replace(" 08:30:00", "T12:30:00Z").replace(" 17:05:00", " 23:35:00+01:30");
    let cases: [(Vec<u8>, &str, Options); 13] = [
        (CLEAN.chars().map(|it| it as u8).collect(), "--encoding", |it| {
            it.encoding = "windows-1252".parse().ok()
        }),
        (CLEAN.replacen('\n', "\r", 1).into(), "--mixed-line-ends", |it| it.has_mixed_line_ends = true),
        (format!("Visits; \"all\r\n\n{CLEAN}").into(), "line 1 must be the header", |it| {
            it.skipped_lines = 1
        }),
        (CLEAN.replace(',', "^").into(), "--delimiter", |it| it.delimiter = Some(b'^')),
        (zoned.into(), "--time-zone", |it| it.time_zone = "America/New_York".parse().ok()),
        (with_days("3/24/2024", "11/22/2024 0:00").into(), "--date-format", |it| {
            it.date_formats = patterns(&["%m/%d/%Y"])
        }),
        (CLEAN.replace("2024-11-22 17:05:00", "22.11.2024 5:05 PM").into(), "--date-format", |it| {
            it.date_formats = patterns(&["%d.%m.%Y", "%d.%m.%Y %I:%M %p"]);
        }),
        (CLEAN.replace(',', ";").replace('.', ",").replace("1234", "1.234").into(), "--decimal-mark", |it| {
            it.decimal_mark = Some(',')
        }),
        (CLEAN.replace("1234.50", "\"1,234.50\"").into(), "--decimal-mark", |it| it.decimal_mark = Some('.')),
        (CLEAN.replace("100000", "1.00E+05").into(), "--exact-exponents", |it| it.has_exact_exponents = true),
        (CLEAN.replace(",,", ",NaN,").into(), "--null 'NaN'", |it| it.nulls = vec!["NaN".into()]),
        (CLEAN.replace(',', ", ").into(), "--spaces trim", |it| it.keeps_spaces = Some(false)),
        (CLEAN.replace('\n', ",x\n").into(), "--ignore-extra-columns", |it| it.ignores_extra_columns = true),
    ];
    for (file, option, options) in cases {
        assert_refused(read(VISITS, &file, NONE), option);
        assert_eq!(read(VISITS, &file, options), read(VISITS, CLEAN, NONE), "{option}");
    }
    assert_refused(read(CODES, "id\n1\n", NONE), "--allow-missing-columns");
    assert_eq!(read(CODES, "id\n1\n", |it| it.allows_missing_columns = true).unwrap(), ["1,~"]);
    assert_refused(read(CODES, "id|code\n1|5\"\n2|\"a\n", NONE), "--no-quoting");
    assert_eq!(
        read(CODES, "id|code\n1|5\"\n2|\"a\n", |it| it.has_quoting = Some(false)).unwrap(),
        ["1,5\"", "2,\"a"]
    );
}

#[test]
fn a_mark_for_null_is_never_stored_as_a_code_unasked() {
    const MARKS: [&str; 8] = ["NA", "NULL", "null", "\\N", ".", "N/A", "None", "nan"];
    for mark in MARKS {
        for file in in_both_formats(&format!("id,code\n1,E119\n2,{mark}\n")) {
            assert_refused(
                read(CODES, &file, NONE),
                &format!("--null '{mark}' if it does, or --not-null '{mark}'"),
            );
            assert_eq!(
                read(CODES, &file, |it| it.nulls = MARKS.map(Into::into).into()).unwrap(),
                ["1,E119", "2,~"]
            );
            assert_eq!(
                read(CODES, &file, |it| it.not_nulls = MARKS.map(Into::into).into()).unwrap()[1],
                format!("2,{mark}")
            );
        }
    }
}

#[test]
fn quotes_make_a_text_unless_the_exporter_quotes_everything() {
    let (from_r, all) = ("\"id\",\"code\"\n1,\"NA\"\n2,NA\n", "\"id\",\"code\"\n\"1\",\"NA\"\n\"2\",\"\"\n");
    let na: Options = |it| it.nulls = vec!["NA".into()];
    assert_eq!(read(CODES, from_r, na).unwrap(), ["1,NA", "2,~"]);
    assert_refused(read(CODES, all, |it| it.nulls = vec!["".into()]), "--null 'NA'");
    assert_refused(read(CODES, all, na), "--null ''");
    assert_refused(read(CODES, all, |it| it.nulls = vec!["NA".into(), "".into()]), "--quoted-marks null");
    let settled: Options = |it| (it.nulls, it.quotes_marks) = (vec!["NA".into(), "".into()], Some(true));
    assert_eq!(read(CODES, all, settled).unwrap(), ["1,~", "2,~"]);
    assert_eq!(read(CODES, all, |it| it.not_nulls = vec!["NA".into(), "".into()]).unwrap(), ["1,NA", "2,"]);
    assert_refused(read("id INT, code CHAR(2)", "id,code\n1,\"\"\n\"\",a\n", NONE), "--null ''");
}

#[test]
fn padding_is_never_stored_unasked_and_prose_stays_as_it_is() {
    for (first, second) in [
        ("E119   ", "I10    "),
        ("E119", "I10\u{a0}"),
        ("a b ", "é dd"),
        (" a b", " c"),
        ("a b ", "c "),
        ("E119", "\tI10"),
    ] {
        for file in in_both_formats(&format!("id,code\n1,{first}\n2,{second}\n")) {
            assert_refused(read(CODES, &file, NONE), "--spaces trim");
            let rows = |first: &str, second: &str| Ok(vec![format!("1,{first}"), format!("2,{second}")]);
            assert_eq!(
                read(CODES, &file, |it| it.keeps_spaces = Some(false)),
                rows(first.trim(), second.trim())
            );
            assert_eq!(read(CODES, &file, |it| it.keeps_spaces = Some(true)), rows(first, second));
        }
    }
    assert_eq!(read(CODES, "id,code\n1,ends so \n2, or so\n", NONE).unwrap(), ["1,ends so ", "2, or so"]);
    let fixed = "id INT, code CHAR(4)";
    assert_eq!(read(fixed, "id,code\n1,I10 \n", NONE).unwrap(), ["1,I10 "]);
    assert_refused(read(fixed, "id,code\n1,I10 \n2,    \n", NONE), "row 2");
    assert_eq!(read(fixed, "id,code\n2,    \n", |it| it.keeps_spaces = Some(false)).unwrap(), ["2,~"]);
}

#[test]
fn a_row_of_commas_is_in_doubt_where_it_could_be_a_row() {
    let read = |options: Options| read("a INT, b INT", "a,b\n1,2\n,\n", options);
    assert_refused(read(NONE), "--empty-rows");
    assert_eq!(read(|it| it.keeps_empty_rows = Some(false)).unwrap(), ["1,2"]);
    assert_eq!(read(|it| it.keeps_empty_rows = Some(true)).unwrap(), ["1,2", "~,~"]);
}

#[test]
fn no_number_is_guessed() {
    for rounded in ["1.23457E+11", "1.23457e+06", "1.234567890123456768e+18", "1e+20", "1.5e0", "1e999"] {
        assert_refused(read("n BIGINT", format!("n\n{rounded}\n"), NONE), "column n");
    }
    let read = |number: &str, options: Options| read("n INT, m INT", format!("n;m\n{number};1\n"), options);
    assert_refused(read("1.000", NONE), "--decimal-mark");
    assert_eq!(read("1.000", |it| it.decimal_mark = Some(',')).unwrap(), ["1000,1"]);
    assert_eq!(read("1.000", |it| it.decimal_mark = Some('.')).unwrap(), ["1,1"]);
    for odd in ["1.0", "0.500", "1234.000", "1,0.0", "1,000,000"] {
        assert_refused(read(odd, |it| it.decimal_mark = Some(',')), "column n");
    }
    assert_eq!(read("-999.0", |it| it.nulls = vec!["-999".into()]).unwrap(), ["~,1"]);
}

#[test]
fn no_date_is_guessed() {
    for pattern in ["%m/%d/%y", "%F %T%z", "%F %T%::z", "%F %T%#z", "%F %Z", "%+", "%Y %s", "%D"] {
        assert!(pattern.parse::<DateFormat>().is_err(), "{pattern}");
    }
    let read = |text: &str, options: Options| read("at TIMESTAMP", format!("at\n{text}\n"), options);
    let many: Options =
        |it| it.date_formats = patterns(&["%m/%d/%Y", "%d/%m/%Y", "%Y-%d-%m", "%d.%m.%Y %T%.f"]);
    let times =
        ["1.2.2024 23:59:60", "1.2.2024 00:00:00.0000000009", "24MAR2024 8:30 PM", "24MAR2024 08:30Z"];
    for odd in ["01/02/2024", "3/24/24", "24-MAR-24", "2024111", "01022024", "45375"].iter().chain(&times) {
        assert_refused(read(odd, many), "column at");
    }
    assert_eq!(read("2024-03-04", many).unwrap(), ["2024-04-03 00:00:00"]);
}

#[test]
fn a_damaged_archive_or_encoding_is_refused() {
    let whole = gzip(CLEAN);
    (2..whole.len()).for_each(|bytes| assert!(read(VISITS, &whole[..bytes], NONE).is_err(), "{bytes}"));
    assert_refused(
        read(CODES, b"id,code\n1,\x81\n", |it| it.encoding = "Shift_JIS".parse().ok()),
        "must be Shift_JIS",
    );
    assert_refused(read(CODES, "id,code,\n1,a,b\n", NONE), "field 3 has a value");
}

#[test]
fn a_folder_is_its_parts_unless_it_holds_more() {
    let read = |parts| read_parts("CREATE TABLE t (n INT)", parts, NONE);
    let parts: [(_, &[u8]); _] =
        [("_SUCCESS", b""), (".a.crc", b"x"), ("a", b"n\n1"), ("b", b"n\n2"), ("_delta_log/0", b"")];
    assert_refused(read(&parts[..2]), "no parts");
    assert_eq!(read(&parts[..4]).unwrap(), ["1", "2"]);
    assert_refused(read(&parts), "the folder _delta_log");
}

#[test]
fn a_mark_for_null_is_no_patient() {
    let ddl = "CREATE TABLE t (id BIGINT, n INT); COMMENT ON COLUMN t.id IS 'trefoil: patient'";
    const KEYED: Options = |it| it.token_key = hex::encode(Vec::from_iter(0..32)).parse().ok();
    for file in in_both_formats("id,n\n0123456789,1\nNULL,2\n") {
        assert_refused(read_parts(ddl, &[("f", &file)], KEYED), "'NULL' is a mark for NULL");
        let rows = read_parts(ddl, &[("f", &file)], |it| {
            KEYED(it);
            it.nulls = vec!["NULL".into()];
        });
        assert_eq!(rows.unwrap(), ["-3663560851091686065,1", "~,2"]);
    }
}

#[test]
fn keys_are_refused_where_postgresql_refuses_them() {
    let (mut judge, folder) = (trefoil_judge::Postgres::start().unwrap(), TempDir::new().unwrap());
    let rows = ["1,a,1", "1.0,a ,2", "1,ab,3", "2,a,4", ",a,5", "1,,6", "1,\"\",7"];
    for key in [
        ", PRIMARY KEY (x))",
        ", PRIMARY KEY (c, x))",
        ", UNIQUE (x), UNIQUE (n))",
        ", UNIQUE NULLS NOT DISTINCT (x, c))",
        "); CREATE UNIQUE INDEX i ON t (n, c)",
    ] {
        let ddl = format!("CREATE TABLE t (x DECIMAL(3, 1), c CHAR(2), n INT NOT NULL{key}");
        judge.load(&ddl).unwrap();
        for (first, second) in rows.iter().flat_map(|first| rows.map(|second| (first, second))) {
            std::fs::write(folder.path().join("f"), format!("x,c,n\n{first}\n{second}\n")).unwrap();
            let is_taken = judge
                .execute("DELETE FROM t")
                .and_then(|()| judge.copy("t", &folder.path().join("f")))
                .is_ok();
            let [a, b] = [first, second].map(|row| format!("x,c,n\n{row}\n"));
            let read = read_parts(&ddl, &[("a", a.as_bytes()), ("b", b.as_bytes())], NONE);
            assert_eq!(read.is_ok(), is_taken, "{key}: {first} and {second}: {read:?}");
        }
    }
}

#[test]
fn every_repeated_key_is_found_through_the_disk() {
    let (schema, folder) =
        (Schema::parse("CREATE TABLE t (n INT PRIMARY KEY)", 1).unwrap(), TempDir::new().unwrap());
    let (path, workspace) =
        (folder.path().join("f"), Workspace { folder: folder.path().join("work"), memory_bytes: 0 });
    let rows: String = (1..=300_000).chain([250_000, 7]).map(|n| format!("{n}\n")).collect();
    for file in in_both_formats(&format!("n\n{rows}")) {
        std::fs::write(&path, file).unwrap();
        let (export, mut found) = (Export::from(&[("t".to_owned(), path.clone())]), Vec::new());
        check_export(&schema, 1, &export, &workspace, |it| {
            found.push(format!("{}: {}", it.row.unwrap().number, it.message))
        });
        assert_eq!(
            found,
            ["300001: its key (n) is that of row 250000", "300002: its key (n) is that of row 7"]
        );
    }
    assert!(workspace.folder.exists());
}

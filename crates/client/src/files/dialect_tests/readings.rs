//! A file has one reading throughout, and it is the writer's.

use ::parquet::arrow::{ArrowWriter, encode_arrow_schema};
use ::parquet::file::metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader, ParquetMetaDataWriter};
use arrow_array::{Decimal128Array, Float64Array, Int64Array, TimestampMicrosecondArray};
use trefoil_judge::{Choices, Postgres};

use super::*;
use crate::files::Escapes;

const PATIENTS: &str = "CREATE TABLE t (id BIGINT NOT NULL); CREATE INDEX ON t (id)";
const TOKEN: &str = "-6702682057413615183";
const KEYED: Options = |it| it.token_key = hex::encode(Vec::from_iter(0..32)).parse().ok();
const NEW_YORK: Options = |it| it.time_zone = "America/New_York".parse().ok();

fn parquet(columns: Vec<(&str, ArrayRef)>, pandas: &str) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.append_key_value_metadata(KeyValue::new("pandas".into(), pandas.to_owned()));
    writer.into_inner().unwrap()
}

fn integers(values: &[i64]) -> ArrayRef {
    Arc::new(Int64Array::from(values.to_vec()))
}

/// Writers like R quote a value that equals their mark, and never the mark. Writers like pandas quote the mark.
#[test]
fn a_quoted_mark_is_read_as_its_writer_meant_it_or_refused() {
    let mut taken = [0, 0];
    for seed in 0..600 {
        let mut choices = Choices::random(seed);
        let (quotes_marks, quotes_numbers) = (choices.chance(50), choices.chance(50));
        let (mut file, mut right) = ("\"n\",\"code\"\n".to_owned(), Vec::new());
        for _ in 0..=choices.below(4) {
            let row =
                [choices.pick(&["1", "~"]), choices.pick(&["K", "~", if quotes_marks { "K" } else { "NA" }])];
            let [n, code] = row.map(|value| match value {
                "~" if quotes_marks => "\"NA\"".to_owned(),
                "~" => "NA".to_owned(),
                "1" if !quotes_numbers => value.to_owned(),
                _ => format!("\"{value}\""),
            });
            file += &format!("{n},{code}\n");
            right.push(row.join(","));
        }
        right.sort();
        let read = |said| {
            read("n INT, code VARCHAR(2)", &file, |it| {
                (it.nulls, it.quotes_marks) = (vec!["NA".into()], said)
            })
        };
        match read(None) {
            Ok(rows) => {
                assert_eq!(rows, right, "{file}");
                taken[usize::from(quotes_marks)] += usize::from(file.contains(",\"NA\""));
            }
            refused => assert_refused(refused, "--quoted-marks"),
        }
        assert_eq!(read(Some(quotes_marks)), Ok(right), "{file}");
    }
    assert!(taken.iter().all(|&files| files > 50), "{taken:?}");
    assert_refused(read(CODES, "\"id\",\"code\"\n1,\"NULL\"\n", NONE), "--null 'NULL' --quoted-marks null");
}

#[test]
fn a_mark_may_have_spaces() {
    let rows = read(CODES, "id,code\n1, \n2,\"\"\n3,-\n", |it| it.nulls = vec![" ".into(), " - ".into()]);
    assert_eq!(rows.unwrap(), ["1,~", "2,", "3,~"]);
}

#[test]
fn a_date_stands_for_null_in_any_zone() {
    let options: Options = |it| {
        NEW_YORK(it);
        it.nulls = vec!["1970-01-01".into()];
    };
    let epoch = Arc::new(TimestampMicrosecondArray::from(vec![0]).with_timezone("+00:00"));
    let texts = ["00:00:00Z", "01:00:00+01", "00:00:00+01", "05:00:00Z"]
        .map(|it| format!("at\n1970-01-01 {it}").into_bytes());
    for file in texts.into_iter().chain([parquet(vec![("at", epoch)], "{}")]) {
        for column in ["at TIMESTAMP", "at DATE"] {
            assert_eq!(read(column, &file, options).unwrap(), ["~"]);
        }
    }
}

#[test]
fn an_integer_that_a_float_may_have_rounded_is_refused() {
    for rounded in ["1.23457e+11", "1e+11", "1e+06", "-6702682057413615616.00", "9007199254740992."] {
        let file = format!("n\n{rounded}\n");
        assert_refused(read("n BIGINT", &file, NONE), "--exact-exponents");
        assert!(read("n BIGINT", &file, |it| it.has_exact_exponents = true).is_ok());
    }
    assert_refused(
        read("n BIGINT", "n\n\"9007199254740992,0\"", |it| it.decimal_mark = Some(',')),
        "rounded",
    );
    assert_eq!(read("n BIGINT", "n\n9007199254740991.0", NONE).unwrap(), ["9007199254740991"]);
}

#[test]
fn a_zone_has_its_present_rules_for_ever() {
    for (zone, time, offset) in [
        ("America/Vancouver", "2027-01-01 00:30:00", "-07"),
        ("America/New_York", "2150-07-01 00:30:00", "-04"),
        ("America/New_York", "9999-12-31 12:00:00", "-05"),
    ] {
        let rows = read("at TIMESTAMP", format!("at\n{time}{offset}"), |it| it.time_zone = zone.parse().ok());
        assert_eq!(rows.unwrap(), [time]);
    }
}

#[test]
fn no_pattern_hides_a_zone() {
    let read = |text: &str, pattern: &[&str]| {
        read("at TIMESTAMP", format!("at\n{text}"), |it| {
            NEW_YORK(it);
            it.date_formats = patterns(pattern);
        })
    };
    for (text, pattern) in [
        ("2027-01-01 02:00:00 UTC", &[][..]),
        ("2027-01-01 02:00:00 UTC", &["%F %T UTC"]),
        ("20270101T020000.000Z", &["%Y%m%dT%H%M%S.000Z"]),
        ("1.1.2027 03:00+01:00", &["%d.%m.%Y %H:%M+01:00"]),
        ("1.1.2027 03:00+01:00", &["%d.%m.%Y"]),
        ("Jan 01 02:00:00 GMT 2027", &["%b %d %T GMT %Y"]),
        ("12-31-2026 at 21:00", &["%m-%d-%Y at %H:%M"]),
    ] {
        assert_eq!(read(text, pattern).unwrap(), ["2026-12-31 21:00:00"], "{text}");
    }
    assert_refused(read("2027-01-01 02:00:00 CST", &["%F %T CST"]), "leave out --time-zone");
}

#[test]
fn an_int96_time_stays_if_its_writer_says_that_it_has_no_zone() {
    use ::parquet::data_type::{Int96, Int96Type};
    use arrow_schema::{DataType, Field, TimeUnit};
    let time = |zone: Option<&str>| DataType::Timestamp(TimeUnit::Microsecond, zone.map(Into::into));
    let category = DataType::Dictionary(DataType::Int8.into(), time(None).into());
    let hint = |ty| encode_arrow_schema(&arrow_schema::Schema::new(vec![Field::new("at", ty, false)]));
    for (key, note, right) in [
        ("ARROW:schema", hint(time(None)), "1970-01-01 00:00:00"),
        ("ARROW:schema", hint(category), "1970-01-01 00:00:00"),
        ("ARROW:schema", hint(time(Some("UTC"))), "1969-12-31 19:00:00"),
        (
            "pandas",
            r#"{"columns": [{"field_name": "at", "pandas_type": "datetime"}]}"#.into(),
            "1970-01-01 00:00:00",
        ),
    ] {
        let schema =
            ::parquet::schema::parser::parse_message_type("message m { required int96 at; }").unwrap();
        let mut file =
            ::parquet::file::writer::SerializedFileWriter::new(Vec::new(), schema.into(), Arc::default())
                .unwrap();
        let mut group = file.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int96Type>().write_batch(&[Int96::from(vec![0, 0, 2_440_588])], None, None).unwrap();
        column.close().unwrap();
        group.close().unwrap();
        file.append_key_value_metadata(KeyValue::new(key.into(), note));
        assert_eq!(read("at TIMESTAMP", file.into_inner().unwrap(), NEW_YORK).unwrap(), [right]);
    }
}

#[test]
fn a_folder_has_just_the_parts_that_it_lists() {
    let part = parquet(vec![("id", integers(&[1]))], "{}");
    let footer = ParquetMetaDataReader::new().parse_and_finish(&bytes::Bytes::from(part.clone())).unwrap();
    let chunk =
        footer.row_group(0).column(0).clone().into_builder().set_file_path("a".into()).build().unwrap();
    let group = footer.row_group(0).clone().into_builder().set_column_metadata(vec![chunk]).build().unwrap();
    let mut metadata = Vec::new();
    ParquetMetaDataWriter::new(
        &mut metadata,
        &ParquetMetaData::new(footer.file_metadata().clone(), vec![group]),
    )
    .finish()
    .unwrap();
    for list in [("_metadata", &metadata[..]), ("_committed_7", br#"{"added": ["a"], "removed": ["b"]}"#)] {
        assert_eq!(read_parts(PATIENTS, &[list, ("a", &part)], NONE).unwrap(), ["1"]);
        assert_refused(
            read_parts(PATIENTS, &[list, ("a", &part), ("b", &part)], NONE),
            "the part b is not in",
        );
        assert_refused(read_parts(PATIENTS, &[list, ("b", &part)], NONE), "is missing");
    }
    assert_refused(read_parts(PATIENTS, &[("a", &part), ("_b", &part)], NONE), "_b may be a part");
}

#[test]
fn an_index_that_pandas_keeps_as_a_range_is_a_column() {
    let file = |stop| {
        let index = format!(
            r#"{{"index_columns": [{{"kind": "range", "name": "v", "start": 9, "stop": {stop}, "step": -2}}]}}"#
        );
        parquet(vec![("id", integers(&[1, 2]))], &index)
    };
    assert_eq!(
        read("id INT, v INT", file(5), |it| it.allows_missing_columns = true).unwrap(),
        ["1,9", "2,7"]
    );
    assert_eq!(read("id INT", file(5), NONE).unwrap(), ["1", "2"]);
    assert_refused(read("id INT, v INT", file(1), NONE), "reset_index()");
}

#[test]
fn escapes_are_never_stored_as_they_are_spelled_unasked() {
    let mut database = Postgres::start().unwrap();
    let folder = database
        .run("SELECT current_setting('data_directory')")
        .unwrap()
        .unwrap()
        .rows
        .remove(0)
        .remove(0)
        .unwrap();
    for text in ["a\\b", "a\tb\r\nc", "\\N", "", "\x08\x0b\x0cz"] {
        let rows = format!("SELECT 1 AS id, '{text}' AS code UNION ALL SELECT 2, NULL");
        database.execute(&format!("COPY ({rows}) TO '{folder}/rows' (HEADER)")).unwrap();
        let file = std::fs::read(format!("{folder}/rows")).unwrap();
        let read = |escapes| {
            read(CODES, &file, |it| {
                (it.nulls, it.escapes, it.keeps_guards) = (vec!["\\N".into()], escapes, true)
            })
        };
        assert_refused(read(None), "--backslashes");
        assert_eq!(read(Some(Escapes::Anywhere)).unwrap(), [&format!("1,{text}"), "2,~"]);
    }
    for (spark, text) in [(r#""a,\\b""#, r"a,\b"), (r#""5\" a""#, "5\" a"), (r"a\\b", r"a\\b")] {
        let file = format!("id,code\n1,{spark}\n2,c\\d\n");
        assert_eq!(
            read(CODES, &file, NONE).is_err_and(|it| it.contains("--backslashes")),
            spark != text,
            "{spark}"
        );
        assert_eq!(
            read(CODES, &file, |it| it.escapes = Some(Escapes::InQuotes)).unwrap(),
            [&format!("1,{text}"), "2,c\\d"]
        );
    }
    assert_eq!(read(CODES, "id,code\n1,left\\right\n", NONE).unwrap(), ["1,left\\right"]);
}

#[test]
fn utf_16_that_is_cut_within_a_character_is_refused() {
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let file = Vec::from_iter("\u{feff}id,code\n1,a😀".encode_utf16().flat_map(order));
        assert_eq!(read(CODES, &file, NONE).unwrap(), ["1,a😀"]);
        (1..4).for_each(|cut| assert_refused(read(CODES, &file[..file.len() - cut], NONE), "cut short"));
    }
}

#[test]
fn a_two_byte_character_that_is_cut_is_refused() {
    use encoding_rs::{BIG5, EUC_JP, EUC_KR, GBK, SHIFT_JIS};
    for encoding in [SHIFT_JIS, BIG5, EUC_KR, EUC_JP, GBK] {
        let file = encoding.encode("id,code\n1,山田").0;
        let read = |bytes: &[u8]| read(CODES, bytes, |it| it.encoding = encoding.name().parse().ok());
        assert_eq!(read(&file).unwrap(), ["1,山田"]);
        assert_refused(read(&file[..file.len() - 1]), encoding.name());
    }
}

#[test]
fn a_plain_backslash_of_r_is_not_read_as_an_escape() {
    for text in [r"left\right", r"pos\neg", r"a\-b", r"a\Nb"] {
        let file = format!("id,code\n1,\"5\\\" a\"\n2,\"{text}\"\n");
        assert_refused(read(CODES, &file, |it| it.escapes = Some(Escapes::InQuotes)), "write.csv");
    }
    let file = "\"id\",\"code\"\n1,\"left\\right\"\n";
    assert_refused(read(CODES, file, |it| it.escapes = Some(Escapes::Anywhere)), "write.csv");
}

#[test]
fn a_field_too_many_is_skipped_only_if_it_can_be_nothing_but_the_rows_number() {
    let file = "\"id\"\t\"code\"\n\"1\"\t7\t\"a\"\n\"2\"\t8\t\"b\"\n";
    assert_eq!(read(CODES, file, NONE).unwrap(), ["7,a", "8,b"]);
    for other in [file.replace('"', ""), file.replace('2', "5")] {
        assert_refused(read(CODES, &other, NONE), "--row-names");
        assert_eq!(read(CODES, &other, |it| it.has_row_names = true).unwrap(), ["7,a", "8,b"]);
    }
    assert_refused(read(CODES, "\"id\",\"code\"\n\"1\",\"7\",\n", NONE), "it has 3 fields");
}

#[test]
fn parquet_types_with_one_reading_are_taken() {
    let none = Arc::new(Float64Array::from(vec![None]));
    let file = parquet(vec![("b", integers(&[1])), ("d", integers(&[20270131])), ("s", none)], "{}");
    let columns = "b BOOLEAN, d DATE, s VARCHAR(2)";
    assert_eq!(read(columns, file, NONE).unwrap(), read(columns, "b,d,s\nt,2027-01-31,", NONE).unwrap());
    let id = Decimal128Array::from(vec![123456789]).with_precision_and_scale(18, 0).unwrap();
    assert_eq!(
        read_parts(PATIENTS, &[("f", &parquet(vec![("id", Arc::new(id))], "{}"))], KEYED).unwrap(),
        [TOKEN]
    );
}

#[test]
fn no_column_that_is_tied_to_the_patient_goes_unhashed_unasked() {
    for tables in [
        "t (id BIGINT PRIMARY KEY, m BIGINT REFERENCES t)",
        "t (id BIGINT REFERENCES t (m), m BIGINT UNIQUE)",
        "t (old BIGINT, m BIGINT, FOREIGN KEY (m) REFERENCES t (old)); ALTER TABLE t RENAME old TO id",
        "t (id BIGINT, m BIGINT REFERENCES u (x)); CREATE TABLE u (x BIGINT REFERENCES t (id))",
    ] {
        let ddl = format!("CREATE TABLE {tables}; COMMENT ON COLUMN t.id IS 'trefoil: patient'");
        let read = |mother: &str, hashes| {
            read_parts(&ddl, &[("f", format!("id,m\n123456789,{mother}").as_bytes())], |it| {
                KEYED(it);
                it.hashes_references = hashes;
            })
        };
        assert_refused(read("123456789", None), "--patient-references");
        for rows in [read("123456789", Some(true)), read(TOKEN, Some(false))] {
            assert_eq!(rows.unwrap(), [format!("{TOKEN},{TOKEN}")]);
        }
    }
}

#[test]
fn a_bare_number_among_texts_does_not_make_a_quoted_mark_a_value() {
    let read = |zip: &str| {
        read("code VARCHAR(4), zip VARCHAR(5)", &format!("\"code\",\"zip\"\n\"NULL\",{zip}\n")[..], NONE)
    };
    for zip in ["12345", "1.5", "True"] {
        assert_refused(read(zip), "--quoted-marks");
    }
    assert_eq!(read("a").unwrap(), ["NULL,a"]);
}

#[test]
fn the_text_format_keeps_empty_texts_and_loses_no_quotes() {
    const ESCAPE: Options = |it| it.escapes = Some(Escapes::Anywhere);
    assert_eq!(read("n INT, code VARCHAR(2)", "n\tcode\n\\N\t\n", ESCAPE).unwrap(), ["~,"]);
    assert_eq!(read(CODES, "id\tcode\n1\t\\N\n2\t\\\\N\n", ESCAPE).unwrap(), ["1,~", "2,\\N"]);
    let file = "id\tcode\n1\t\"a\"\n";
    assert_refused(read(CODES, file, ESCAPE), "--no-quoting");
    let plain = read(CODES, file, |it| (it.escapes, it.has_quoting) = (Some(Escapes::Anywhere), Some(false)));
    assert_eq!(plain.unwrap(), ["1,\"a\""]);
    assert_eq!(read(CODES, "\"id\",\"code\"\n1,\"a\"\n", ESCAPE).unwrap(), ["1,a"]);
}

/// See journal/bugs/W3261.
#[test]
fn an_empty_text_among_escapes_needs_a_sign_of_what_null_is() {
    let file = "id,code\n1,a\\,b\n2,\n";
    let read = |file: &str, nulls: &[&str], not_nulls: &[&str]| {
        let owned = |marks: &[&str]| marks.iter().map(|it| it.to_string()).collect();
        read(CODES, file, |it| {
            (it.escapes, it.nulls, it.not_nulls) = (Some(Escapes::Anywhere), owned(nulls), owned(not_nulls))
        })
    };
    assert_refused(read(file, &[], &[]), "--null ''");
    assert_eq!(read(file, &[""], &[]).unwrap(), ["1,a,b", "2,~"]);
    assert_eq!(read(file, &[], &[""]).unwrap(), ["1,a,b", "2,"]);
    assert_eq!(read(file, &["\\N"], &[]).unwrap(), ["1,a,b", "2,"]);
    assert_eq!(read(&format!("{file}3,\\N\n"), &[], &[]).unwrap(), ["1,a,b", "2,", "3,~"]);
}

/// See journal/bugs/B5356.
#[test]
fn flags_and_dates_that_a_data_frame_has_made_floats_are_read() {
    let floats = |value| Arc::new(Float64Array::from(vec![value])) as ArrayRef;
    let read = |file: &[u8]| read("b BOOLEAN, d DATE", file, NONE);
    for file in
        [b"b,d\n1.0,20270131.0".into(), parquet(vec![("b", floats(1.0)), ("d", floats(20270131.0))], "{}")]
    {
        assert_eq!(read(&file).unwrap(), ["t,2027-01-31"]);
    }
    assert_refused(read(b"b,d\n1.5,"), "column b");
    assert_refused(read(&parquet(vec![("b", floats(0.0)), ("d", floats(20270131.5))], "{}")), "column d");
}

/// See journal/bugs/B5356.
#[test]
fn a_time_of_hl7_is_read_with_its_offset() {
    let read = |text: &str, options| read("at TIMESTAMP", format!("at\n{text}"), options);
    assert_eq!(read("20270131130500-0600", NEW_YORK).unwrap(), ["2027-01-31 14:05:00"]);
    assert_eq!(read("20270131130500.25", NONE).unwrap(), ["2027-01-31 13:05:00.25"]);
    assert_refused(read("20270131130500-0600", NONE), "--time-zone");
    for unclear in ["20270131-0600", "2027013113050", "270131130500"] {
        assert_refused(read(unclear, NEW_YORK), "column at");
    }
}

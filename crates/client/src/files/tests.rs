use std::path::PathBuf;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BinaryArray, Float32Array, Float64Array, RecordBatch, StringArray, TimestampNanosecondArray,
};
use tempfile::TempDir;
use trefoil_ingest::{Batch, BatchBuilder};
use trefoil_schema::{Datum, Schema};

use super::{Dialect, Export, Keys, Problem, check_export, read_export};
use crate::synth::{Format, Population, SCHEMA};
use crate::upload::Workspace;

const DDL: &str =
    "CREATE TABLE t (n SMALLINT CHECK (n < 10), s VARCHAR(4), d DATE); CREATE TABLE one (n INT);
     CREATE TABLE wide (id BIGINT, n BIGINT); CREATE TABLE exact (token BIGINT, charge DECIMAL(12, 3), at TIMESTAMP)";

const HOUR: i64 = 3_600_000_000;

/// One file for one table of [`DDL`].
struct Upload {
    schema: Schema,
    folder: TempDir,
    files: Vec<(String, PathBuf)>,
    dialect: Dialect,
}

impl Upload {
    fn new(table: &str, content: &[u8]) -> Upload {
        let folder = TempDir::new().unwrap();
        let file = folder.path().join("f");
        std::fs::write(&file, content).unwrap();
        Upload {
            schema: Schema::parse(DDL, 1).unwrap(),
            folder,
            files: vec![(table.to_owned(), file)],
            dialect: Dialect::default(),
        }
    }

    fn in_zone(mut self, zone: &str) -> Upload {
        self.dialect.time_zone = Some(zone.parse().unwrap());
        self
    }

    fn export(&self) -> Export {
        Export { dialect: self.dialect.clone(), ..Export::from(&self.files) }
    }

    fn parquet(columns: [(&str, ArrayRef); 3]) -> Upload {
        Upload::parquet_for("t", columns)
    }

    fn parquet_for(table: &str, columns: [(&str, ArrayRef); 3]) -> Upload {
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let mut writer = ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        Upload::new(table, &writer.into_inner().unwrap())
    }

    fn assert_holds(&self, table: usize, rows: &[&[Datum]]) {
        let mut builder = BatchBuilder::new(&self.schema, 1);
        rows.iter().for_each(|row| builder.push(table, row).unwrap());
        assert_same(&read_batch(&self.schema, 1, self.export()).unwrap(), &builder.finish().unwrap());
    }

    fn problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        check_export(&self.schema, 1, &self.export(), &Workspace::new(self.folder.path()), |problem| {
            problems.push(problem.to_string())
        });
        let refusal = read_batch(&self.schema, 1, self.export()).err().map(|error| error.to_string());
        assert_eq!(refusal.as_ref(), problems.first());
        let folder = format!("{}/", self.folder.path().display());
        problems.iter().map(|problem| problem.replace(&folder, "")).collect()
    }
}

pub(super) fn read_batch(
    schema: &Schema,
    hospital: u32,
    export: impl Into<Export>,
) -> Result<Batch, Problem> {
    let mut builder = BatchBuilder::new(schema, hospital);
    let mut keys = Keys::new(Workspace::new("unused").spool());
    read_export(schema, &export.into(), &mut builder, &mut keys, &mut |_| Ok(()))?;
    keys.check(&mut Err)?;
    Ok(builder.finish().unwrap())
}

fn assert_same(a: &Batch, b: &Batch) {
    assert_eq!((&a.rows, &a.sizes, &a.planes), (&b.rows, &b.sizes, &b.planes));
}

fn text(text: &str) -> Datum {
    Datum::Text(text.to_owned())
}

#[test]
fn csv_tells_null_from_the_empty_string() {
    let upload = Upload::new(
        "T",
        "\u{feff}d,\"S\",n\r\n,\"\",1\r\n\r\n1970-01-02,,\r\n,\"a\"\"\n,\",\"-3\"".as_bytes(),
    );
    upload.assert_holds(
        0,
        &[
            &[Datum::Integer(1), text(""), Datum::Null],
            &[Datum::Null, Datum::Null, Datum::Date(1)],
            &[Datum::Integer(-3), text("a\"\n,"), Datum::Null],
        ],
    );
}

#[test]
fn a_blank_line_is_a_null_if_there_is_one_column() {
    Upload::new("one", b"n\r\n\r\n7\r\n\r\n")
        .assert_holds(1, &[&[Datum::Null], &[Datum::Integer(7)], &[Datum::Null]]);
    Upload::new("one", b"n\r\n").assert_holds(1, &[]);
    Upload::new("one", b"n").assert_holds(1, &[]);
}

#[test]
fn every_bad_row_is_named() {
    let upload =
        Upload::new("t", b"n,s,d\n1,\"a\nb\",\n10,hello,2023-02-29\n1,a\n1.5,\xff,\n1,\"a\"b,\n1,a,\"");
    assert_eq!(
        upload.problems(),
        [
            "f, row 2 (line 4), column n: must be between -32768 and 9, but found 10",
            "f, row 2 (line 4), column s: must be at most 4 bytes long, with no zero byte, but found 'hello'",
            "f, row 2 (line 4), column d: must be of type DATE, but found '2023-02-29'",
            "f, row 3 (line 5): it has 2 fields, but the header has 3",
            "f, row 4 (line 6), column s: must be UTF-8; or name another encoding, as in --encoding windows-1252, or cp850 for a console program of Windows",
            "f, row 5 (line 7): a field starts with a quote but does not end with one",
            "f, row 6 (line 8): a field starts with a quote but does not end with one",
        ]
    );
}

#[test]
fn a_bad_file_is_refused_whole() {
    for (table, content, reason) in [
        ("t", &b""[..], "needs a header line"),
        ("t", b"n,s\n", "lacks the column d"),
        ("t", b"n,s,d,x\n", "unknown column 'x'"),
        ("t", b"n,s,N\n", "column N twice"),
        ("t", b"PAR1 and no more", "cannot be read"),
        ("u", b"n\n", "no table u; the tables are t, one, wide, exact"),
    ] {
        let problems = Upload::new(table, content).problems();
        assert!(problems.len() == 1 && problems[0].contains(reason), "{problems:?}");
    }
}

#[test]
fn parquet_values_convert_only_without_loss() {
    let upload = |n: f64, nanos: i64, s: ArrayRef| {
        let (n, d) = (Float64Array::from(vec![n]), TimestampNanosecondArray::from(vec![nanos]));
        Upload::parquet([("s", s), ("n", Arc::new(n)), ("d", Arc::new(d))])
    };
    let string: ArrayRef = Arc::new(StringArray::from(vec![""]));
    upload(3.0, 86_400_000_000_000, string.clone())
        .assert_holds(0, &[&[Datum::Integer(3), text(""), Datum::Date(1)]]);
    assert_eq!(
        upload(3.5, 1000, string).problems(),
        [
            "f, row 1, column n: must be of type SMALLINT, but found 3.5",
            "f, row 1, column d: must be of type DATE, but found 1970-01-01 00:00:00.000001",
        ]
    );
    let bytes = |bytes: &[u8]| upload(3.0, 0, Arc::new(BinaryArray::from(vec![bytes])));
    bytes("é".as_bytes()).assert_holds(0, &[&[Datum::Integer(3), text("é"), Datum::Date(0)]]);
    assert_eq!(bytes(b"\xe9").problems(), ["f, row 1, column s: must be UTF-8"]);
    let problems = upload(3.0, 0, Arc::new(Float64Array::from(vec![1.1]))).problems();
    assert_eq!(problems, ["f, column s: must be of type VARCHAR(4), but the file has Float64"]);
}

#[test]
fn synthetic_hospitals_read_the_same_from_both_formats() {
    let population = Population { encounters: 30_000, prescribed: 0.15, hospitals: 3, nights: 1, seed: 1 };
    let (schema, folder) = (Schema::parse(SCHEMA, 3).unwrap(), TempDir::new().unwrap());
    let [csv, parquet] =
        [Format::Csv, Format::Parquet].map(|format| population.write(folder.path(), format).unwrap());
    let mut encounters = 0;
    for (csv, parquet) in csv.iter().zip(&parquet) {
        let batch = read_batch(&schema, csv.hospital, &csv.files).unwrap();
        assert_same(&batch, &read_batch(&schema, parquet.hospital, &parquet.files).unwrap());
        encounters += batch.rows[1];
    }
    assert_eq!(encounters, 30_000);
    let error = read_batch(&schema, 2, &csv[0].files).err().unwrap().to_string();
    assert!(error.contains("column hospital_id: must be 2"), "{error}");
}

#[test]
fn a_row_of_endless_commas_or_with_an_open_quote_is_not_kept() {
    for row in [",".repeat(1 << 20), "\"".to_owned() + &"x".repeat(1 << 25)] {
        let problems = Upload::new("t", format!("n,s,d\n{row}").as_bytes()).problems();
        assert!(problems[0].ends_with("the row on line 2 never ends"), "{problems:?}");
    }
}

#[test]
fn a_stray_quote_or_return_refuses_the_file() {
    for (content, reason) in [
        (&b"n,s,d\n1,\"\"a\"\",\n"[..], "does not end with one"),
        (b"n,s,d\n1,\"a\"b\"\",\n", "does not end with one"),
        (b"n,s,d\n1,\"\n2,\"7\" \",\n", "does not end with one"),
        (b"n,s,d\n1,a\"b\",\n", "has a quote but does not start with one"),
        (b"n,s,d\n1,a,\r2,b,\n", "line 2 has a carriage return outside quotes"),
    ] {
        let problems = Upload::new("t", content).problems();
        assert!(problems.first().is_some_and(|first| first.contains(reason)), "{problems:?}");
    }
    Upload::new("one", b"n\r1\r2\r").assert_holds(1, &[&[Datum::Integer(1)], &[Datum::Integer(2)]]);
}

#[test]
fn what_copy_would_refuse_or_read_otherwise_is_refused_with_its_place() {
    for (table, content, reason) in [
        ("one", "n\r\n1\n2\r\n", "line 2 has a line feed outside quotes"),
        ("one", "n\n1\n2\r\n", "line 3 has a carriage return and a line feed outside quotes"),
        ("one", "n\r1\n2\r", "line 2 has a line feed outside quotes"),
        ("one", "\nn\n1\n", "line 1 must be the header, but it is blank"),
        ("wide", "\"i\"d,n\n", "line 1 must be the header"),
        ("one", "n\n\\.\n1\n", "row 1 (line 2): a line of \\. ends the rows"),
        ("one", "n\n\u{a0}1\n", "row 1 (line 2), column n: must be of type INTEGER"),
        ("exact", "token,charge,at\n,,2020-01-01 23:\t9\n", "column at: must be of type TIMESTAMP"),
        ("exact", "token,charge,at\n,,2020-01-01 23:59:60\n", "column at: must be of type TIMESTAMP"),
        (
            "exact",
            "token,charge,at\n,,2020-01-01 23:00:00.0000000009\n",
            "column at: must be of type TIMESTAMP",
        ),
    ] {
        let problems = Upload::new(table, content.as_bytes()).problems();
        assert!(problems.first().is_some_and(|first| first.contains(reason)), "{content:?}: {problems:?}");
    }
}

#[test]
fn parquet_files_that_were_put_end_to_end_are_refused() {
    let file = |token: f64| {
        let floats = |value| -> ArrayRef { Arc::new(Float64Array::from(vec![value])) };
        let columns = [("token", floats(Some(token))), ("charge", floats(None)), ("at", floats(None))];
        std::fs::read(&Upload::parquet_for("exact", columns).files[0].1).unwrap()
    };
    let (first, last) = (file(1.0), file(2.0));
    // The first may be cut short, or be followed by a line's end.
    let cuts = (4..=first.len()).map(|bytes| first[..bytes].to_vec());
    for before in cuts.chain([[&first[..], b"\n"].concat()]) {
        for last in [&last, &with_unnamed_bytes(&last)] {
            let problems = Upload::new("exact", &[&before[..], last].concat()).problems();
            assert!(
                problems.len() == 1 && problems[0].contains("end to end"),
                "{}: {problems:?}",
                before.len()
            );
        }
    }
}

#[test]
fn a_parquet_file_that_has_lost_or_gained_bytes_is_refused() {
    let ids = || -> ArrayRef { Arc::new(arrow_array::Int64Array::from(vec![1, 2, 3])) };
    let batch = RecordBatch::try_from_iter([("id", ids()), ("n", ids())]).unwrap();
    let plain =
        ::parquet::file::properties::WriterProperties::builder().set_dictionary_enabled(false).build();
    let mut writer = ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), Some(plain)).unwrap();
    writer.write(&batch).unwrap();
    let file = writer.into_inner().unwrap();
    let damages = (8..file.len() - 8).flat_map(|at| [at - 8, at - 1, at + 1, at + 8].map(|rest| (at, rest)));
    assert_whole_or_refused(&file, [1, 2, 3].map(|id| [id, id]), damages);
    let damages =
        (8..ARROW_17.len() - 8).flat_map(|at| [at - 8, at - 1, at + 1, at + 8].map(|rest| (at, rest)));
    assert_whole_or_refused(ARROW_17, ARROW_17_ROWS, damages);
}

#[test]
fn shifted_bytes_of_a_parquet_file_do_not_pass_for_its_unnamed_ones() {
    // Its last page has its values at 143 to 167, and the copy of its metadata has 82 bytes.
    let damages = [150, 164, 166].into_iter().flat_map(|at| (at - 100..at + 100).map(move |rest| (at, rest)));
    assert_whole_or_refused(ARROW_17, ARROW_17_ROWS, damages);

    // The last value begins as such a copy does.
    let rows = [1, 2, 0x1c_0026].map(|id| [id, id]);
    let ids = || -> ArrayRef { Arc::new(arrow_array::Int64Array::from_iter_values(rows.map(|row| row[0]))) };
    let batch = RecordBatch::try_from_iter([("id", ids()), ("n", ids())]).unwrap();
    let bare = ::parquet::file::properties::WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_statistics_enabled(::parquet::file::properties::EnabledStatistics::None)
        .set_offset_index_disabled(true);
    let mut writer =
        ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), Some(bare.build())).unwrap();
    writer.write(&batch).unwrap();
    let file = writer.into_inner().unwrap();
    assert_whole_or_refused(&file, rows, (8..file.len()).map(|at| (at, at - 8)));
}

/// Written by that version, which leaves a copy of each column's metadata after its pages.
const ARROW_17: &[u8] = include_bytes!("arrow-17.parquet");
const ARROW_17_ROWS: [[i64; 2]; 3] = [[SEAM, 1], [0, 2], [SEAM, 3]];
const SEAM: i64 = i64::from_le_bytes(*b"PAR1PAR1");

/// Each of the `damages` breaks the file off at one place, and goes on from another.
fn assert_whole_or_refused(sound: &[u8], rows: [[i64; 2]; 3], damages: impl Iterator<Item = (usize, usize)>) {
    let rows = rows.map(|row| row.map(Datum::Integer));
    let rows = rows.each_ref().map(|row| &row[..]);
    Upload::new("wide", sound).assert_holds(2, &rows);
    for (at, rest) in damages {
        let upload = Upload::new("wide", &[&sound[..at], &sound[rest..]].concat());
        if upload.problems().is_empty() {
            println!("byte {rest} is at {at}");
            upload.assert_holds(2, &rows);
        }
    }
}

/// Arrow 14 leaves about so many before the footer.
fn with_unnamed_bytes(file: &[u8]) -> Vec<u8> {
    let footer_bytes = u32::from_le_bytes(*file[file.len() - 8..].first_chunk().unwrap()) as usize;
    let (pages, footer) = file.split_at(file.len() - 8 - footer_bytes);
    [pages, &[0; 83], footer].concat()
}

#[test]
fn a_value_that_looks_like_the_seam_of_two_parquet_files_is_taken() {
    // After a zero it looks like the end of a file with an empty footer.
    for tokens in [vec![SEAM], vec![0, SEAM]] {
        let none: ArrayRef = Arc::new(Float64Array::from(vec![None; tokens.len()]));
        let tokens = Arc::new(arrow_array::Int64Array::from(tokens));
        let upload =
            Upload::parquet_for("exact", [("token", tokens), ("charge", none.clone()), ("at", none)]);
        assert_eq!(upload.problems(), [""; 0]);
    }
    // It has both, among the bytes that are searched because of those that it does not name.
    assert_eq!(Upload::new("wide", ARROW_17).problems(), [""; 0]);
}

/// In a large file, almost any four bytes are such a length.
#[test]
fn a_seam_after_a_footers_length_is_taken_too_if_it_is_in_the_footer() {
    let none = || -> ArrayRef { Arc::new(Float64Array::from(vec![None])) };
    let batch = RecordBatch::try_from_iter([("token", none()), ("charge", none()), ("at", none())]).unwrap();
    let mut writer = ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.append_key_value_metadata(::parquet::file::metadata::KeyValue::new(
        "\x10\0\0\0PAR1PAR1".into(),
        None,
    ));
    assert_eq!(Upload::new("exact", &writer.into_inner().unwrap()).problems(), [""; 0]);
}

/// The file has checksums of its pages, which the library that we use can read and not write.
#[test]
fn no_damage_to_one_byte_of_a_parquet_file_changes_its_rows() {
    let sound = include_bytes!("checksums.parquet");
    let rows = [1, 2, 3].map(|id| [Datum::Integer(id), Datum::Integer(1000 * id)]);
    let rows = rows.each_ref().map(|row| &row[..]);
    Upload::new("wide", sound).assert_holds(2, &rows);
    for at in 0..sound.len() {
        for byte in (0..8).map(|bit| sound[at] ^ 1 << bit).chain([0]) {
            let mut damaged = sound.to_vec();
            damaged[at] = byte;
            let upload = Upload::new("wide", &damaged);
            if upload.problems().is_empty() {
                println!("byte {at} is {byte}");
                upload.assert_holds(2, &rows);
            }
        }
    }
}

#[test]
fn a_parquet_float_is_taken_only_if_it_can_be_no_other_value_of_its_column() {
    let upload = |token: f64, charge: f32| {
        let at: ArrayRef = Arc::new(TimestampNanosecondArray::from(vec![None]));
        let (token, charge) = (Float64Array::from(vec![token]), Float32Array::from(vec![charge]));
        Upload::parquet_for("exact", [("token", Arc::new(token)), ("charge", Arc::new(charge)), ("at", at)])
    };
    let (greatest, charge) = ((1_i64 << 53) - 1, Datum::Decimal { units: 123_456, scale: 1 });
    upload(greatest as f64, 12_345.6).assert_holds(3, &[&[Datum::Integer(greatest), charge, Datum::Null]]);
    for (token, charge) in [(2_f64.powi(53), 0.0), (1.2e18, 0.0), (0.0, 1_234_567.9)] {
        let problems = upload(token, charge).problems();
        assert!(problems.len() == 1 && problems[0].contains("too coarse"), "{problems:?}");
    }
}

#[test]
fn a_parquet_time_with_a_zone_needs_the_hospitals_zone() {
    let none = || -> ArrayRef { Arc::new(Float64Array::from(vec![None])) };
    let at = Arc::new(TimestampNanosecondArray::from(vec![0]).with_timezone("+00:00"));
    let upload = Upload::parquet_for("exact", [("token", none()), ("charge", none()), ("at", at)]);
    let problems = upload.problems();
    assert!(problems.len() == 1 && problems[0].contains("times with a zone"), "{problems:?}");
    upload
        .in_zone("America/New_York")
        .assert_holds(3, &[&[Datum::Null, Datum::Null, Datum::Timestamp(-5 * HOUR)]]);
}

#[test]
fn a_parquet_duration_is_not_taken_for_a_number() {
    let none = || -> ArrayRef { Arc::new(Float64Array::from(vec![None])) };
    let two_days = Arc::new(arrow_array::DurationSecondArray::from(vec![172_800]));
    let problems =
        Upload::parquet_for("exact", [("token", two_days), ("charge", none()), ("at", none())]).problems();
    assert!(problems.len() == 1 && problems[0].contains("token has durations"), "{problems:?}");
}

#[test]
fn nor_is_a_period_of_pandas() {
    use arrow_schema::{DataType, Field};
    let hint = [("ARROW:extension:name".to_owned(), "pandas.period".to_owned())];
    let period = Field::new("n", DataType::Int64, true).with_metadata(std::collections::HashMap::from(hint));
    let (schema, months) =
        (arrow_schema::Schema::new(vec![period]), arrow_array::Int64Array::from(vec![600]));
    let batch = RecordBatch::try_new(Arc::new(schema), vec![Arc::new(months)]).unwrap();
    let mut writer = ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    let problems = Upload::new("one", &writer.into_inner().unwrap()).problems();
    assert!(problems.len() == 1 && problems[0].contains("n has durations or periods"), "{problems:?}");
}

#[test]
fn hints_that_cannot_be_read_may_hide_a_duration() {
    use ::parquet::arrow::arrow_writer::{ArrowWriter, ArrowWriterOptions};
    let days: ArrayRef = Arc::new(arrow_array::DurationSecondArray::from(vec![600]));
    let batch = RecordBatch::try_from_iter([("n", days)]).unwrap();
    let options = ArrowWriterOptions::new().with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.append_key_value_metadata(::parquet::file::metadata::KeyValue::new(
        "ARROW:schema".into(),
        "AAAA".to_owned(),
    ));
    let problems = Upload::new("one", &writer.into_inner().unwrap()).problems();
    assert!(problems.len() == 1 && problems[0].contains("types cannot be read"), "{problems:?}");
}

#[test]
fn a_category_of_durations_is_not_taken_for_numbers() {
    let none = || -> ArrayRef { Arc::new(Float64Array::from(vec![None])) };
    let two_days = Arc::new(arrow_array::DurationSecondArray::from(vec![172_800]));
    let category = Arc::new(arrow_array::Int8DictionaryArray::new(vec![0].into(), two_days));
    let problems =
        Upload::parquet_for("exact", [("token", category), ("charge", none()), ("at", none())]).problems();
    assert!(problems.len() == 1 && problems[0].contains("token has durations"), "{problems:?}");
}

#[test]
fn an_int96_time_is_neither_wrapped_round_nor_shifted() {
    use ::parquet::data_type::{Int64Type, Int96, Int96Type};
    let upload = |julian_day: u32, nanos: u32| {
        let schema = "message m { required int96 at; required int64 token; required int64 charge; }";
        let schema = Arc::new(::parquet::schema::parser::parse_message_type(schema).unwrap());
        let mut file =
            ::parquet::file::writer::SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
        let mut group = file.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column
            .typed::<Int96Type>()
            .write_batch(&[Int96::from(vec![nanos, 0, julian_day])], None, None)
            .unwrap();
        column.close().unwrap();
        while let Some(mut column) = group.next_column().unwrap() {
            column.typed::<Int64Type>().write_batch(&[1], None, None).unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
        Upload::new("exact", &file.into_inner().unwrap())
    };
    for problems in [2_440_588, 5_373_484].map(|day| upload(day, 0).problems()) {
        assert!(problems.len() == 1 && problems[0].contains("INT96"), "{problems:?}");
    }
    for (day, zone, hours) in [(2_440_588, "Asia/Tokyo", 9), (5_373_484, "UTC", 24 * 2_932_896)] {
        let row = [Datum::Integer(1), Datum::Integer(1), Datum::Timestamp(hours * HOUR + 2)];
        upload(day, 2000).in_zone(zone).assert_holds(3, &[&row]);
    }
    // As microseconds, the second would wrap round to 1969.
    for (day, nanos) in [(2_440_588, 1), (2_440_588 + 213_503_982, 0)] {
        let problems = upload(day, nanos).in_zone("UTC").problems();
        assert!(problems.len() == 1 && problems[0].contains("no whole number"), "{problems:?}");
    }
}

#[test]
fn a_wide_decimal_is_taken_unless_it_would_be_rounded() {
    type Wide = <arrow_array::types::Decimal256Type as arrow_array::ArrowPrimitiveType>::Native;
    let upload = |more: i128| {
        let none = || -> ArrayRef { Arc::new(Float64Array::from(vec![None])) };
        let units = Wide::from_i128(-12_345) * Wide::from_i128(10_i128.pow(37)) + Wide::from_i128(more);
        let charge =
            arrow_array::Decimal256Array::from(vec![units]).with_precision_and_scale(76, 38).unwrap();
        Upload::parquet_for("exact", [("token", none()), ("charge", Arc::new(charge)), ("at", none())])
    };
    upload(0).assert_holds(3, &[&[Datum::Null, Datum::Decimal { units: -12_345, scale: 1 }, Datum::Null]]);
    assert!(upload(1).problems()[0].contains("must be of type DECIMAL(12, 3), but found '-1234.4999"));
}

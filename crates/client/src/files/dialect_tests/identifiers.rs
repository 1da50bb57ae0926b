//! Patients and keys that a program has changed are refused, whatever their type or source.

use arrow_array::Int64Array;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const KEYED: Options = |it| it.token_key = hex::encode([7; 32]).parse().ok();
/// Each way in which a column `id` holds identifiers as texts.
const OF_TEXTS: [(&str, Options); 4] = [
    ("CREATE TABLE t (id BIGINT NOT NULL); CREATE INDEX ON t (id)", KEYED),
    ("CREATE TABLE t (id VARCHAR(40) NOT NULL); CREATE INDEX ON t (id)", NONE),
    ("CREATE TABLE t (id VARCHAR(40) PRIMARY KEY)", NONE),
    ("CREATE TABLE t (id VARCHAR(40) NOT NULL); COMMENT ON TABLE t IS 'trefoil: key (id)'", NONE),
];
const OF_INTEGERS: [(&str, Options); 2] = [
    ("CREATE TABLE t (id BIGINT NOT NULL); CREATE INDEX ON t (id)", NONE),
    ("CREATE TABLE t (id BIGINT PRIMARY KEY)", NONE),
];

fn lines(values: impl IntoIterator<Item = impl std::fmt::Display>) -> Vec<u8> {
    String::from_iter(["id\n".to_owned()].into_iter().chain(values.into_iter().map(|it| format!("{it}\n"))))
        .into()
}

fn parquet(values: &[i64]) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from(values.to_vec())) as ArrayRef)])
        .unwrap();
    let mut writer = ::parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[track_caller]
fn assert_needs_the_option((ddl, options): (&str, Options), parts: &[(&str, &[u8])], words: &str) {
    assert_refused(read_parts(ddl, parts, options), words);
    let meant = read_parts(ddl, parts, |it| {
        options(it);
        it.has_exact_identifiers = true;
    });
    assert!(meant.is_ok(), "{ddl}: {meant:?}");
}

/// See journal/bugs/S5350.
#[test]
fn random_tokens_are_taken_until_a_program_rounds_them() {
    let programs: [fn(i64) -> i64; 3] = [
        |token| token as f64 as i64,
        |token| (token as f64).to_string().parse().unwrap(),
        |token| token / 10_000 * 10_000,
    ];
    let mut random = StdRng::seed_from_u64(5350);
    for count in (1..9).chain([100]) {
        let tokens = Vec::from_iter((0..count).map(|_| random.random::<i64>()));
        for column in OF_INTEGERS.into_iter().chain(OF_TEXTS) {
            assert_eq!(read_parts(column.0, &[("f", &lines(&tokens))], column.1).unwrap().len(), count);
            for program in programs.iter().filter(|_| count >= 5) {
                let rounded = Vec::from_iter(tokens.iter().copied().map(program));
                assert_needs_the_option(column, &[("f", &lines(&rounded))], "has been rounded");
                if column.0.contains("BIGINT") {
                    assert_needs_the_option(column, &[("f", &parquet(&rounded))], "has been rounded");
                }
            }
        }
    }
}

#[test]
fn rounding_is_judged_by_the_distinct_values_of_a_whole_column() {
    const ROUNDED: [i64; 2] = [5546658177433286656, -6702682057413615616];
    let (column, [first, second]) = (OF_INTEGERS[0], ROUNDED.map(|token| lines([token; 50])));
    let sound = lines([5546658177433287005_i64]);
    assert!(read_parts(column.0, &[("a", &first), ("b", &first)], NONE).is_ok());
    assert_needs_the_option(column, &[("a", &sound), ("b", &first), ("c", &second)], "c, row 1");
    assert!(read_parts(column.0, &[("a", &lines([ROUNDED[0], ROUNDED[1], ROUNDED[1] + 1]))], NONE).is_ok());
    assert!(read("id BIGINT", lines(ROUNDED), NONE).is_ok());
}

/// See journal/bugs/S5352.
#[test]
fn a_text_is_checked_as_a_hashed_identifier_is() {
    for column in OF_TEXTS {
        for changed in ["4100234.0", "4.12346E+11", "\"4,100,871\"", "AB\u{2013}1207", "U\u{308}1"] {
            assert_needs_the_option(column, &[("f", &lines([changed, "nobody"]))], "--exact-identifiers");
        }
    }
    for (ddl, _) in &OF_TEXTS[1..] {
        assert_refused(read_parts(ddl, &[("f", &lines(["900 000 0009 ", "nobody"]))], NONE), "--spaces trim");
    }
}

#[test]
fn a_key_may_have_codes_with_points() {
    assert!(read_parts(OF_TEXTS[2].0, &[("f", &lines(["250.00", "401.9"]))], NONE).is_ok());
    assert!(read("id VARCHAR(6) PRIMARY KEY CHECK (id IN ('1.0', '2.0'))", lines(["1.0"]), NONE).is_ok());
}

/// See journal/bugs/S5361.
#[test]
fn a_line_with_more_than_its_identifier_is_refused() {
    let several: [&[&str]; 7] = [
        &["1 100234"],
        &["1;100234", "2;100241"],
        &["3|100234", "17|100241"],
        &["1 943 476 5919", "2 900 000 0009"],
        &["4 A|B|F", "9 C|D|M"],
        &["100234;"],
        &["100234", "100871;phoned"],
    ];
    let single: [&[&str]; 4] =
        [&["900 000 0009", "943 476 5919"], &["12|100234"], &["12|100234", "12|100241"], &["A|B|F", "C|D|"]];
    for column in OF_TEXTS {
        for values in several {
            assert_needs_the_option(column, &[("f", &lines(values))], "a second field");
        }
        for values in single {
            assert_eq!(read_parts(column.0, &[("f", &lines(values))], column.1).unwrap().len(), values.len());
        }
    }
    let advised: Options = |it| (it.delimiter, it.has_row_names) = (Some(b';'), true);
    assert_eq!(
        read_parts(OF_TEXTS[1].0, &[("f", &lines(several[1]))], advised).unwrap(),
        ["100234", "100241"]
    );
}

/// See journal/bugs/S5351.
#[test]
fn utf_8_is_not_read_in_another_encoding() {
    for name in ["windows-1252", "cp850", "windows-1251", "GBK"] {
        let read = |file: &str| read(CODES, file, |it| it.encoding = name.parse().ok());
        assert_refused(
            read("id,code\n1,a\n2,MÜLLER\n"),
            "row 2 (line 3), column code: the file seems to be UTF-8",
        );
        assert_eq!(read("\u{feff}id,code\n1,MÜLLER\n").unwrap(), ["1,MÜLLER"]);
    }
    let partly_sound =
        read(CODES, b"id,code\n1,CAF\xc9\x92S\n2,M\xdcLLER\n", |it| it.encoding = "cp1252".parse().ok());
    assert_eq!(partly_sound.unwrap(), ["1,CAFÉ’S", "2,MÜLLER"]);
}

/// See journal/bugs/B5568.
#[test]
fn ordinary_keys_and_short_texts_of_two_bytes_are_taken() {
    assert!(read_parts(OF_TEXTS[2].0, &[("f", &lines(["250.00", "042", "\u{b5}g"]))], NONE).is_ok());
    let read = |file: &[u8]| read(CODES, file, |it| it.encoding = "GBK".parse().ok());
    assert_eq!(read(b"id,code\n1,\xc5\xae\n").unwrap(), ["1,女"]);
    assert_refused(read("id,code\n1,山田\n".as_bytes()), "seems to be UTF-8");
}

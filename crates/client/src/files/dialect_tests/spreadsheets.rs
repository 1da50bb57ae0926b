//! Files that were written for a spreadsheet, by one, or by several programs.

use super::*;
use crate::files::{Action, Guard, Sources};

const PATIENTS: &str = "CREATE TABLE t (id BIGINT NOT NULL); CREATE INDEX ON t (id)";

/// See journal/bugs/W4145.
#[test]
fn a_code_in_a_guard_is_refused_with_the_option_that_removes_it() {
    for (field, option) in [
        (r#""=""0389""""#, "--text-guard formula"),
        (r#"="0389""#, "--text-guard formula"),
        (r#""=T(""0389"")""#, "--text-guard formula"),
        ("'0389", "--text-guard apostrophe"),
        ("'E119", "--text-guard apostrophe"),
        ("'-5 or less", "--text-guard apostrophe"),
        ("\t0389", "--spaces trim"),
        ("\u{200b}0389", "--text-guard invisible"),
    ] {
        assert_refused(read(CODES, format!("id,code\n1,a b\n2,{field}\n"), NONE), option);
    }
    assert_refused(read(CODES, "id,code\n'1,a\n", NONE), "--text-guard apostrophe");
    let [_, parquet] = in_both_formats("id,code\n1,=\"0389\"\n");
    assert_refused(read(CODES, parquet, NONE), "--text-guard formula");
}

#[test]
fn prose_is_taken_for_no_guard() {
    for text in ["'quoted'", "ok ❤\u{fe0f}", "'", "=", "=5", "-5", "@home", "= \"a\" or b", "5'11"] {
        let file = format!("id,code\n1,\"{}\"\n", text.replace('"', "\"\""));
        assert_eq!(read(CODES, file, NONE), Ok(vec![format!("1,{text}")]));
    }
}

#[test]
fn a_key_to_delete_has_no_guard_either() {
    let keyed = "code VARCHAR(9) PRIMARY KEY";
    assert_refused(read(keyed, "code\n'ab\ncd\n", NONE), "--text-guard apostrophe");
    let (schema, folder) =
        (Schema::parse(&format!("CREATE TABLE t ({keyed})"), 1).unwrap(), TempDir::new().unwrap());
    let (file, mut problems) = (folder.path().join("gone.csv"), Vec::new());
    std::fs::write(&file, "code\n'ab\n").unwrap();
    let sources = Sources::Files(vec![(Action::Delete("t".into()), file)]);
    let export = Export { sources, ..Export::from(&[]) };
    check_export(&schema, 1, &export, &Workspace::new(folder.path()), |it| problems.push(it.message));
    assert!(problems.len() == 1 && problems[0].contains("--text-guard apostrophe"), "{problems:?}");
}

#[test]
fn line_feeds_with_and_without_carriage_returns_may_be_mixed() {
    for file in ["code,id\r\na,1\nb,2\r\n", "code,id\na,1\r\nb,2\n"] {
        assert_eq!(read(CODES, file, NONE).unwrap(), ["1,a", "2,b"]);
    }
    assert_eq!(read_parts(PATIENTS, &[("f", b"id\r\n1\n2\r\n")], NONE).unwrap(), ["1", "2"]);
    assert_refused(read(CODES, "code,id\r\ncut\nin two,1\r\n", NONE), "it has 1 fields");
}

/// See journal/bugs/W4262.
#[test]
fn a_line_feed_in_a_last_text_makes_no_second_row() {
    assert_refused(read(CODES, "id,code\r\n1,on day\n12, sent home\r\n", NONE), "--mixed-line-ends");
}

/// See journal/bugs/W4263.
#[test]
fn a_guard_is_found_within_spaces_and_at_the_end() {
    let file = "id,code\n1,\" =\"\"0389\"\" \"\n";
    assert_refused(read(CODES, file, |it| it.keeps_spaces = Some(false)), "--text-guard formula");
    let removed = read(CODES, file, |it| (it.keeps_spaces, it.guards) = (Some(false), vec![Guard::Formula]));
    assert_eq!(removed.unwrap(), ["1,0389"]);
    for code in ["0389\u{200b}", "\u{202d}0389\u{202c}", "\u{200e}0389\u{200e}"] {
        let file = format!("id,code\n1,{code}\n");
        assert_refused(read(CODES, &file, NONE), "--text-guard invisible");
        assert_eq!(read(CODES, &file, |it| it.guards = vec![Guard::Invisible]).unwrap(), ["1,0389"]);
    }
}

/// See journal/bugs/W4263.
#[test]
fn a_guarded_word_is_refused_beside_unguarded_texts() {
    for word in ["'1a", "'female", "'t Hart", "\u{200b}female"] {
        let file = format!("id,code\n1,{word}\n2,IV\n");
        assert_refused(read(CODES, &file, NONE), "--text-guard keep");
        assert_eq!(read(CODES, &file, |it| it.keeps_guards = true).unwrap()[0], format!("1,{word}"));
    }
}

/// See journal/bugs/W5362.
#[test]
fn no_character_that_shows_nothing_is_stored_with_a_code_unasked() {
    let controls = ('\u{1}'..' ').chain('\u{7f}'..='\u{a0}').filter(|it| !matches!(it, '\r' | '\n'));
    for unseen in
        controls.chain("\u{ad}\u{34f}\u{61c}\u{180e}\u{2007}\u{2063}\u{2800}\u{3164}\u{e0001}".chars())
    {
        let after = (!unseen.is_whitespace()).then(|| format!("0389{unseen}"));
        for code in [format!("{unseen}0389")].into_iter().chain(after) {
            for file in in_both_formats(&format!("id,code\n1,{code}\n2,not known\n")) {
                assert_refused(read(CODES, &file, NONE), "looks guarded");
                assert_eq!(read(CODES, &file, |it| it.guards = vec![Guard::Invisible]).unwrap()[0], "1,0389");
            }
        }
    }
    let twice = "id,code\n1,'\u{1f}0389\n";
    assert_refused(read(CODES, twice, |it| it.guards = vec![Guard::Apostrophe]), "--text-guard invisible");
    let both: Options = |it| it.guards = vec![Guard::Apostrophe, Guard::Invisible];
    assert_eq!(read(CODES, twice, both).unwrap(), ["1,0389"]);
}

/// See journal/bugs/W5357.
#[test]
fn a_console_s_code_page_is_read_and_not_taken_for_that_of_windows() {
    let read = |name: &str| read(CODES, b"id,code\n1,Z\x81rich\n", |it| it.encoding = name.parse().ok());
    assert_refused(read("windows-1252"), "cp850");
    for name in ["cp850", "IBM850", "cp437"] {
        assert_eq!(read(name).unwrap(), ["1,Zürich"]);
    }
}

#[test]
fn an_archive_or_a_workbook_is_called_by_its_name() {
    assert_refused(read(CODES, b"PK\x03\x04\x14\0\0\0\x08\0\xa5", NONE), "a ZIP archive");
    assert_refused(read(CODES, b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", NONE), "an Excel workbook");
    assert_refused(read(CODES, b"\x28\xb5\x2f\xfd\x04", NONE), "Zstandard");
}

#[test]
fn a_file_of_record_numbers_is_told_of_the_token_key() {
    assert_refused(read_parts(PATIENTS, &[("f", b"id\nMRN7\n")], NONE), "--token-key");
    assert!(!read(CODES, "id,code\nMRN7,a\n", NONE).unwrap_err().contains("--token-key"));
}

/// See journal/bugs/B4142.
#[test]
fn an_offset_may_have_seconds() {
    let file = "at\n1930-06-01 00:00:00+01:19:32\n1900-01-01 00:00:00-00:09:21\n";
    let rows = read("at TIMESTAMP", file, |it| it.time_zone = "UTC".parse().ok());
    assert_eq!(rows.unwrap(), ["1900-01-01 00:09:21", "1930-05-31 22:40:28"]);
}

#[test]
fn only_the_guard_that_is_named_is_removed() {
    let with = |guards: &'static [Guard], keeps_guards| {
        move |it: &mut Dialect| (it.guards, it.keeps_guards) = (guards.to_vec(), keeps_guards)
    };
    let formulas = "=\"id\",code\n=\"1\",\"=\"\"0389\"\"\"\n2,\"=\"\"a\"\"\"\"b\"\"\"\n3,'t Hart\n";
    assert_refused(read(CODES, formulas, NONE), "--text-guard formula");
    assert_eq!(
        read(CODES, formulas, with(&[Guard::Formula], true)).unwrap(),
        ["1,0389", "2,a\"b", "3,'t Hart"]
    );
    let both = "id,code\n1,'0389\n2,\u{feff}0390\n";
    assert_refused(read(CODES, both, with(&[Guard::Apostrophe], false)), "--text-guard invisible");
    assert_eq!(
        read(CODES, both, with(&[Guard::Apostrophe, Guard::Invisible], false)).unwrap(),
        ["1,0389", "2,0390"]
    );
    assert_eq!(read(CODES, "id,code\n1,'0389\n", with(&[], true)).unwrap(), ["1,'0389"]);
    assert_refused(read(CODES, "id,code\n1,=\"\"\n", with(&[Guard::Formula], false)), "--null ''");
    assert_refused(read(CODES, "id,code\n1,=\"NA\"\n", with(&[Guard::Formula], false)), "--null 'NA'");
}

#[test]
fn a_guarded_patient_is_the_same_patient() {
    let texts = PATIENTS.replace("BIGINT", "VARCHAR(9)");
    assert_refused(read_parts(&texts, &[("f", b"id\n'12ab\n")], NONE), "--text-guard apostrophe");
    let tokens = |file: &[u8], guards: &[Guard]| {
        let key = || hex::encode([7; 32]).parse().ok();
        read_parts(PATIENTS, &[("f", file)], |it| (it.token_key, it.guards) = (key(), guards.to_vec()))
    };
    assert_refused(tokens(b"id\n=\"007\"\n", &[]), "--text-guard formula");
    assert_eq!(tokens(b"id\n=\"007\"\n", &[Guard::Formula]).unwrap(), tokens(b"id\n007\n", &[]).unwrap());
}

/// See journal/bugs/W5567.
#[test]
fn the_padding_of_a_char_hides_no_guard() {
    let (fixed, file) = ("id INT, code CHAR(8)", "id,code\n1,0389\u{1f}   \n");
    assert_refused(read(fixed, file, NONE), "--text-guard invisible");
    assert_eq!(read(fixed, file, |it| it.guards = vec![Guard::Invisible]).unwrap(), ["1,0389"]);
}

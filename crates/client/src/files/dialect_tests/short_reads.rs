//! A table is whole, or refused.

use trefoil_ingest::BatchBuilder;
use trefoil_judge::Choices;

use super::*;
use crate::files::{Keys, STRIDE_ROWS, read_export};

/// See journal/bugs/L5358.
#[test]
fn stray_quotes_swallow_no_row() {
    const COMMENTS: [&str; 7] = ["seen", "seen", "", "\"I feel", "about 2\"", "\"fine\"", "\""];
    let mut doubted = 0;
    for seed in 0..600 {
        let mut choices = Choices::random(seed);
        let (delimiter, end) = (choices.pick(&["\t", "|", ","]), choices.pick(&["\n", "\r\n"]));
        let (place, rows) = (choices.below(3), 2 + choices.below(4));
        let line = |id: &str, comment| {
            let mut fields = vec![id, id];
            fields.insert(place, comment);
            fields.join(delimiter) + end
        };
        let mut file = line("id", "comment").replacen("id", "code", 1);
        (0..rows).for_each(|row| file += &line(&row.to_string(), choices.pick(&COMMENTS)));
        let read = |said| read(CODES, &file, |it| (it.ignores_extra_columns, it.has_quoting) = (true, said));
        let right = Vec::from_iter((0..rows).map(|row| format!("{row},{row}")));
        match read(None) {
            Ok(rows) => assert_eq!(rows, right, "{file}"),
            Err(why) => doubted += usize::from(why.contains("look like several rows")),
        }
        assert_eq!(read(Some(false)), Ok(right), "{file}");
    }
    assert!(doubted > 30, "{doubted}");
}

#[test]
fn a_text_may_span_lines_that_look_like_rows_if_quoting_is_shown_or_stated() {
    let file = "id,code\n1,\"a\n2,b\"\n";
    assert_refused(read(CODES, file, NONE), "lines 2 to 3");
    assert_eq!(read(CODES, file, |it| it.has_quoting = Some(true)).unwrap(), ["1,a\n2,b"]);
    for shown in
        [file.replace("code", "\"code\""), format!("{file}3,\"c,d\"\n"), format!("{file}3,\"c\nd\"\n")]
    {
        assert_eq!(read(CODES, shown, NONE).unwrap()[0], "1,a\n2,b");
    }
}

/// See journal/bugs/L5353.
#[test]
fn the_folder_of_a_job_that_has_not_committed_is_refused() {
    let read = |parts| read_parts("CREATE TABLE t (n INT)", parts, NONE);
    let parts: [(_, &[u8]); _] = [
        ("a", b"n\n1"),
        ("_started_7", b""),
        ("_committed_7", br#"{"added": ["a"], "removed": []}"#),
        ("_started_8", b""),
    ];
    assert_refused(read(&parts[..2]), "no _committed_7");
    assert_eq!(read(&parts[..3]).unwrap(), ["1"]);
    assert_refused(read(&parts), "no _committed_8");
}

/// See journal/bugs/L5641.
#[test]
fn a_file_that_is_still_being_written_is_refused() {
    let (schema, mut file) =
        (Schema::parse("CREATE TABLE t (n INT)", 1).unwrap(), tempfile::NamedTempFile::new().unwrap());
    write!(file, "n\n{}", "1\n".repeat(STRIDE_ROWS as usize)).unwrap();
    let export = Export::from(&[("t".to_owned(), file.path().to_owned())]);
    let (mut builder, mut keys) =
        (BatchBuilder::new(&schema, 1), Keys::new(Workspace::new("unused").spool()));
    let problem =
        read_export(&schema, &export, &mut builder, &mut keys, &mut |_| writeln!(file, "2")).unwrap_err();
    assert!(problem.message.contains("while it was read"), "{problem}");
}

/// See journal/bugs/L5564.
#[test]
fn neither_row_names_nor_a_sign_of_quoting_excuse_swallowed_rows() {
    let named = read(CODES, "id|code\n1|7|\"a\n2|8|b\"\n", |it| it.has_row_names = true);
    assert_refused(named, "look like several rows");
    let swallowed = "id|code\n1|\"a\n2|b\n3|c\"\n";
    for file in [swallowed.replace("code", "\"code\""), format!("{swallowed}4|\"d\ne\"\n")] {
        assert_refused(read(CODES, file, NONE), "lines 2 to 4");
    }
}

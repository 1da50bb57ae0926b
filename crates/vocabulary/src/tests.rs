use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use trefoil_schema::{Datum, Schema, VocabularyId};

use crate::{Access, BuildError, Builder, Library, RowTest, VocabularyError, VocabularyFile, pages};

const DDL: &str = "CREATE TABLE visit (code INTEGER);
    CREATE TABLE term (code INTEGER NOT NULL, name VARCHAR(9) NOT NULL, since DATE, dose DECIMAL(30, 20));
    COMMENT ON TABLE term IS 'trefoil: vocabulary'; CREATE INDEX term_by_code ON term (code);";
const ATHENA: &str = "CODE\tname\tsince\tdose\n1\t5\" \"Näil\t19700102\t12.5\n2\t\t\t\n2\t50%\t\t\n";

fn build(folder: &Path, text: &str) -> Result<VocabularyId, BuildError> {
    let schema = Schema::parse(DDL, 1).unwrap();
    let mut builder = Builder::new(&schema, &folder.join("built"))?;
    let lines: Vec<Vec<&str>> = text.lines().map(|line| line.split('\t').collect()).collect();
    let mut rows = builder.rows("term", &lines[0])?;
    lines[1..].iter().try_for_each(|fields| rows.push(fields))?;
    drop(rows);
    builder.finish()
}

#[test]
fn athenas_rows_are_found_by_key_and_by_scan() {
    let folder = tempfile::tempdir().unwrap();
    let id = build(folder.path(), ATHENA).unwrap();
    assert_eq!(build(folder.path(), ATHENA).unwrap(), id, "a build can be repeated");
    assert_eq!(id.to_string().parse(), Ok(id));

    let file = VocabularyFile::open_unnamed(&folder.path().join("built")).unwrap();
    let table = &Schema::parse(DDL, 1).unwrap().references[0].table;
    assert_eq!(file.statistics(table).unwrap().indexed, [(0, 2)]);
    let read = |access| {
        let mut lines = Vec::new();
        let mut visit = |row: Vec<Datum>| {
            lines.push(row.iter().map(Datum::to_string).collect::<Vec<_>>().join("|"));
            ControlFlow::Continue(())
        };
        file.read(table, &[1, 2, 3], &access, &mut visit).unwrap();
        lines
    };
    let first = "5\" \"Näil|1970-01-02|12.50000000000000000000";
    assert_eq!(read(Access::Keys { column: 0, keys: vec![Datum::Integer(1)] }), [first]);
    assert_eq!(read(Access::Scan(RowTest::Contains(1, "näIL".into()))), [first]);
    assert_eq!(read(Access::Scan(RowTest::Contains(1, "%".into()))), ["50%||"]);

    let other = Schema::parse(&DDL.replace("since DATE", "since DATE NOT NULL"), 1).unwrap();
    assert!(file.check(&other).unwrap_err().to_string().contains("term.since"));
}

#[test]
fn a_bad_row_is_named_and_leaves_no_file() {
    let folder = tempfile::tempdir().unwrap();
    let error = build(folder.path(), &format!("{ATHENA}x\tb\t\t")).unwrap_err().to_string();
    assert!(error.ends_with("\"x\" does not fit code INTEGER"), "{error}");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn a_library_takes_and_opens_only_what_matches_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let id = build(folder.path(), ATHENA).unwrap();
    let [ours, theirs] = ["ours", "theirs"].map(|name| Library::new(folder.path().join(name)));
    assert_eq!(theirs.add(&folder.path().join("built")).unwrap(), id);
    let fetch = |change: fn(&mut Vec<u8>)| {
        let mut download = ours.begin(id)?;
        while let Some(offset) = download.next_offset() {
            let mut piece = theirs.piece(id, offset)?;
            change(&mut piece);
            download.append(&piece)?;
        }
        ours.complete(download)
    };
    assert!(fetch(|piece| piece[5000] ^= 1).is_err());
    assert!(fetch(|piece| piece.truncate(1)).is_err());
    assert!(ours.check(id).is_err());
    fetch(|_| ()).unwrap();
    let path = ours.check(id).unwrap();
    assert!(VocabularyFile::open(&path).is_ok());
    fs::write(&path, vec![0; id.bytes as usize]).unwrap();
    assert!(VocabularyFile::open(&path).is_err() && ours.check(id).is_err() && ours.checked(id).is_none());
}

#[test]
fn damage_gives_no_other_rows_and_always_asks_for_a_repair() {
    let folder = tempfile::tempdir().unwrap();
    let (id, library) = (build(folder.path(), ATHENA).unwrap(), Library::new(folder.path().to_owned()));
    let path = library.path(library.add(&folder.path().join("built")).unwrap());
    let table = &Schema::parse(DDL, 1).unwrap().references[0].table;
    let read = || {
        let (file, mut rows) = (VocabularyFile::open(&path)?, Vec::new());
        let access = Access::Keys { column: 0, keys: vec![Datum::Integer(1)] };
        file.read(table, &[1, 2, 3], &access, &mut |row| {
            rows.push(row);
            ControlFlow::Continue(())
        })?;
        Ok((rows, file.statistics(table)?))
    };
    let right = read().unwrap();
    for file in [path.clone(), pages::digests_path(&path)] {
        let sound = fs::read(&file).unwrap();
        for at in (0..sound.len()).step_by(8) {
            let mut flipped = sound.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &sound[..at]] {
                fs::write(&file, damaged).unwrap();
                match read() {
                    Ok(found) => assert_eq!(found, right),
                    Err(error) => assert!(matches!(error, VocabularyError::Unreadable(_)), "{error}"),
                }
            }
        }
        fs::write(&file, sound).unwrap();
    }
    fs::remove_file(pages::digests_path(&path)).unwrap();
    library.check(id).unwrap();
    assert_eq!(read(), Ok(right));
}

#[test]
fn a_folder_that_cannot_be_written_is_named_with_the_way_out() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = Library::new(file.path().join("shelf")).add(file.path()).unwrap_err().to_string();
    assert!(error.contains("shelf") && error.contains("trefoil vocabulary install"), "{error}");
}

#[test]
fn a_sound_file_opens_even_if_its_digests_cannot_be_written() {
    let folder = tempfile::tempdir().unwrap();
    let (id, library) = (build(folder.path(), ATHENA).unwrap(), Library::new(folder.path().to_owned()));
    let path = library.path(library.add(&folder.path().join("built")).unwrap());
    let digests = pages::digests_path(&path);
    fs::remove_file(&digests).unwrap();
    assert!(VocabularyFile::open(&path).is_ok());
    // A folder in their place stops root too.
    fs::remove_file(&digests).and_then(|()| fs::create_dir(&digests)).unwrap();
    assert!(library.check(id).is_ok() && VocabularyFile::open(&path).is_ok());
    let mut damaged = fs::read(&path).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(&path, damaged).unwrap();
    assert!(library.check(id).is_err() && VocabularyFile::open(&path).is_err());
}

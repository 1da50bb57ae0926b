//! Random and damaged CSV files. Whatever an upload takes, PostgreSQL's `COPY` must take too, and store the same.

use tempfile::TempDir;
use trefoil_ingest::rows_in;
use trefoil_judge::{Choices, Postgres, Rows};
use trefoil_schema::{Datum, Schema};

use super::tests::read_batch;
use super::{Dialect, Escapes, Export};

const FILES: u64 = 6000;
/// Each column, and some fields for it.
const COLUMNS: [(&str, &[&str]); 7] = [
    ("n SMALLINT", &["0", "-32768", "+7", " 12 ", "007", "32767"]),
    ("x DECIMAL(6, 2)", &["1.5", "-.25", "9999.99", "3.", "0.100"]),
    ("b BOOLEAN", &["t", "FALSE", "on", "0", "yes"]),
    ("d DATE", &["2020-02-29", "0001-1-1", "9999-12-31", "2021-03-04 00:00:00", "2021-03-04 23:59:59"]),
    (
        "at TIMESTAMP",
        &["2020-02-29 23:09", "1969-12-31T23:59:59.999999", "2020-1-2 3:4:5.100000000", "2020-01-02"],
    ),
    (
        "s VARCHAR(6)",
        &["a", "\"\"", "\"a,\"\"\"", "\"a\r\nb\"", "\\.", "\"\\.\"", " é ", "\\N", "\"\n\\.\n\""],
    ),
    ("c CHAR(3) CHECK (c <> 'no')", &["a", "no ", "é", "abc", "\" \""]),
];
const LINE_ENDS: [&str; 3] = ["\n", "\r\n", "\r"];
const DAMAGE: [&str; 28] = [
    "", "\n", "\r", "\r\n", "\"", ",", " ", "\t", "\x0b", "\x0c", "\0", "\u{a0}", "\u{85}", "\u{feff}",
    "\\.", "0", "6", "60", "9", "-", "+", ".", ":", "T", "e1", "_", "Z", "24",
];

/// The rows of a file, which may be damaged.
fn body(choices: &mut Choices, columns: &[usize], end: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    for _ in 0..=choices.below(2) {
        let field = |&column: &usize| if choices.chance(10) { "" } else { choices.pick(COLUMNS[column].1) };
        bytes.extend((columns.iter().map(field).collect::<Vec<_>>().join(",") + end).bytes());
    }
    for _ in 0..choices.below(3) {
        let at = choices.below(bytes.len() + 1);
        let until = bytes.len().min(at + choices.below(2));
        bytes.splice(at..until, choices.pick(&DAMAGE).bytes());
    }
    bytes
}

/// The file without the forms beyond `COPY` that arise here and the crate's README allows: blank lines, marks for
/// NULL, and an integer as `7.0` or `.7e1`.
fn as_documented(body: &str, columns: &[usize], end: &str) -> String {
    let (mut is_quoted, mut lines) = (false, Vec::new());
    for line in body.split_inclusive(end) {
        if is_quoted || !line.trim_ascii().is_empty() || columns.len() == 1 {
            let mut line = line.to_owned();
            if !is_quoted {
                let (fields, ending) = line.split_at(line.trim_end_matches(['\r', '\n']).len());
                let is_mark = |field: &str| field == "\"\"" || field.trim_ascii() == ".";
                let mut fields: Vec<_> = fields.split(',').collect();
                // The texts come last.
                let others = fields
                    .iter_mut()
                    .zip(columns)
                    .filter(|(_, column)| !COLUMNS[**column].0.contains("CHAR"));
                others.filter(|(field, _)| is_mark(field)).for_each(|(field, _)| *field = "");
                line = fields.join(",") + if ending.is_empty() && fields == [""] { end } else { ending };
            }
            // The integer is the first column.
            let field = line.find([',', '\r', '\n']).unwrap_or(line.len());
            let has_exponent = !is_quoted && columns[0] == 0 && line[..field].contains('e');
            if let Some(number) = line[..field].trim_ascii().parse::<f64>().ok().filter(|_| has_exponent) {
                line.replace_range(..field, &number.to_string());
            } else if let Some(point) = line[..field].find('.').filter(|_| !is_quoted && columns[0] == 0) {
                let zeros = line[point + 1..].bytes().take_while(|&byte| byte == b'0').count();
                let has_digit = line[..point].ends_with(|last: char| last.is_ascii_digit());
                line.replace_range(point..=point + zeros, if has_digit { "" } else { "0" });
            }
            lines.push(line);
        }
        is_quoted ^= line.matches('"').count() % 2 == 1;
    }
    lines.concat()
}

/// The file with the same `end` for each line that ends in a line feed outside quotes. A file of several columns may mix
/// those, unless the last is a text, and `COPY` takes only one kind.
fn with_line_ends(body: &str, end: &str) -> String {
    let unmixed = |(place, part): (usize, &str)| match place % 2 == 0 && end != "\r" {
        true => part.replace("\r\n", "\n").replace('\n', end),
        false => part.to_owned(),
    };
    Vec::from_iter(body.split('"').enumerate().map(unmixed)).join("\"")
}

#[test]
fn an_upload_stores_what_copy_stores_or_is_refused() {
    let (mut judge, folder) = (Postgres::start().unwrap(), TempDir::new().unwrap());
    let (file, mut taken, mut differences) = (folder.path().join("t.csv"), 0, Vec::new());
    let first_seed = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    // With every doubt settled as `COPY` settles it, the most files are compared.
    let not_nulls = ["", "\\N", "."].map(str::to_owned).to_vec();
    let literal = Dialect {
        keeps_empty_rows: Some(true),
        keeps_spaces: Some(true),
        not_nulls,
        keeps_guards: true,
        has_quoting: Some(true),
        escapes: Some(Escapes::Nowhere),
        ..Dialect::default()
    };
    // Each column by itself, and with the next.
    let tables = (0..COLUMNS.len()).map(|it| vec![it]).chain((1..COLUMNS.len()).map(|it| vec![it - 1, it]));
    for (columns, table) in tables.zip(0..) {
        let declared: Vec<&str> = columns.iter().map(|&column| COLUMNS[column].0).collect();
        let names: Vec<&str> = declared.iter().filter_map(|it| it.split(' ').next()).collect();
        let ddl = format!("CREATE TABLE t ({})", declared.join(", "));
        let schema = Schema::parse(&ddl, 1).unwrap();
        judge.load(&ddl).unwrap();
        for seed in (table..FILES).step_by(2 * COLUMNS.len() - 1) {
            let mut choices = Choices::random(first_seed + seed);
            let end = choices.pick(&LINE_ENDS);
            let header = format!("{}{}{end}", choices.pick(&["", "", "", "\u{feff}", end]), names.join(","));
            let body = body(&mut choices, &columns, end);
            std::fs::write(&file, [header.as_bytes(), &body].concat()).unwrap();
            let export =
                Export { dialect: literal.clone(), ..Export::from(&[("t".to_owned(), file.clone())]) };
            let Ok(batch) = read_batch(&schema, 1, export) else { continue };
            let cell = |(datum, name): (Datum, &&str)| match datum {
                Datum::Null => None,
                Datum::Text(text) if *name == "c" => Some(format!("{text:3}")),
                other => Some(other.to_string()),
            };
            let rows = batch.planes[0].iter().flat_map(|chunk| rows_in(&schema, 0, chunk));
            let mut ours: Rows = rows.map(|row| row.into_iter().zip(&names).map(cell).collect()).collect();

            let body = String::from_utf8(body).unwrap();
            let header = if columns.len() > 1 { header.trim_ascii_start().to_owned() } else { header };
            // A line feed after the header's carriage return is a part of its end.
            let (header, body, end) = match body.strip_prefix('\n').filter(|_| end == "\r") {
                Some(rest) => (header + "\n", rest, "\r\n"),
                None => (header, body.as_str(), end),
            };
            let may_mix = columns.len() > 1 && !declared[1].contains("CHAR");
            let body = if may_mix { with_line_ends(body, end) } else { body.to_owned() };
            std::fs::write(&file, format!("{header}{}", as_documented(&body, &columns, end))).unwrap();
            let copied = judge.copy("t", &file).map_err(|error| format!("{error:#}"));
            let mut theirs = copied.map(|()| judge.run("SELECT * FROM t").unwrap().unwrap().rows);
            judge.execute("DELETE FROM t").unwrap();
            ours.sort();
            theirs.iter_mut().for_each(|rows| rows.sort());
            if theirs.as_ref() != Ok(&ours) {
                differences.push(format!("{header:?} {body:?}: {ours:?}, but {theirs:?}"));
            }
            taken += 1;
        }
    }
    assert!(differences.is_empty(), "{} of {taken}:\n{}", differences.len(), differences.join("\n"));
    assert!(taken > FILES / 5, "{taken}");
}

//! The files of a vocabulary. They have a header line, and are CSV, or have tabs and no quoting as Athena's do.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use trefoil_schema::{Schema, VocabularyId};
use trefoil_vocabulary::Builder;

use super::records::{Record, Records};
use crate::files::Dialect;

/// Writes at `out` the vocabulary of some files, each with the name of its table, and returns its name. It tells
/// `report` of each file, with its number of rows. One bad row refuses it all.
pub fn build_vocabulary(
    schema: &Schema,
    mut files: Vec<(String, PathBuf)>,
    out: &Path,
    mut report: impl FnMut(&Path, u64),
) -> io::Result<VocabularyId> {
    let at =
        |path: &Path, error: &dyn std::error::Error| io::Error::other(format!("{}: {error}", path.display()));
    // The bytes, and so the name, must not depend on the order in which files are listed.
    files.sort();
    let mut builder = Builder::new(schema, out).map_err(|error| at(out, &error))?;
    for (table, path) in &files {
        report(path, add_file(&mut builder, table, path).map_err(|error| at(path, &error))?);
    }
    builder.finish().map_err(|error| at(out, &error))
}

fn add_file(builder: &mut Builder<'_>, table: &str, path: &Path) -> io::Result<u64> {
    let mut input = BufReader::with_capacity(1 << 16, File::open(path)?);
    let mark = "\u{feff}".as_bytes();
    if input.fill_buf()?.starts_with(mark) {
        input.consume(mark.len());
    }
    let header = input.fill_buf()?.split(|&byte| byte == b'\n').next().unwrap_or_default();
    // A header with tabs and quotes shows an exporter that quotes.
    let has_quoting = Some(!header.contains(&b'\t') || header.contains(&b'"'));
    let mut records = Records::new(input, &Dialect { has_quoting, ..Dialect::default() });
    let header = fields(records.header(0)?.ok_or_else(|| io::Error::other("it is empty"))?)?;
    let (width, mut count) = (header.len(), 0);
    let mut rows = builder.rows(table, &header).map_err(io::Error::other)?;
    while let Some(record) = records.next()? {
        match fields(record)? {
            _ if record.len() == 1 && record.is_empty() && width > 1 => continue,
            row if row.len() == width => rows.push(&row).map_err(|error| on_line(record, error))?,
            row => {
                return Err(on_line(
                    record,
                    format!("it has {} fields, but the header has {width}", row.len()),
                ));
            }
        }
        count += 1;
    }
    Ok(count)
}

fn fields(record: &Record) -> io::Result<Vec<&str>> {
    if record.bad_quotes.is_some() {
        return Err(on_line(record, "a field has a quote, but does not start and end with one"));
    }
    if record.fields().any(|(field, _)| crate::files::guards::is_formula(field)) {
        return Err(on_line(
            record,
            "a field is a spreadsheet's formula, as in =\"0389\"; export plain values",
        ));
    }
    let texts = record.fields().map(|(field, _)| str::from_utf8(field));
    texts.collect::<Result<_, _>>().map_err(|_| on_line(record, "it is not UTF-8"))
}

fn on_line(record: &Record, why: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("line {}: {why}", record.line))
}

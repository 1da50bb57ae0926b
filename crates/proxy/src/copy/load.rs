//! `COPY table FROM STDIN`, which is one `INSERT`. Some drivers send it after they have dropped the table's earlier rows.

use std::iter::Peekable;
use std::str::Chars;

use super::{Format, Options};
use crate::error::{BAD_COPY_FORMAT, Error, NOT_SUPPORTED};
use crate::tables;

/// A `COPY` whose rows are arriving.
pub struct Load {
    pub table: String,
    /// The table, and any list of columns.
    target: String,
    pub columns: usize,
    options: Options,
    data: Vec<u8>,
}

fn malformed(why: impl std::fmt::Display) -> Error {
    Error::new(BAD_COPY_FORMAT, format!("COPY: {why}"))
}

impl Load {
    pub fn new(table: String, target: String, columns: usize, options: Options) -> Result<Load, Error> {
        if options.format == Format::Binary {
            return Err(Error::new(NOT_SUPPORTED, "COPY FROM takes text or CSV, and not the binary format"));
        }
        Ok(Load { table, target, columns, options, data: Vec::new() })
    }

    /// Keeps no more than shows that the rows are too many.
    pub fn push(&mut self, data: &[u8]) {
        self.data.extend(data.iter().take(tables::MAX_TEXT_BYTES + 1 - self.data.len()));
    }

    /// The statement that adds the rows, and their number.
    pub fn insertion(&self) -> Result<(String, usize), Error> {
        if self.data.len() > tables::MAX_TEXT_BYTES {
            return Err(tables::too_long());
        }
        let text = str::from_utf8(&self.data).ok().filter(|text| !text.contains('\0'));
        let mut rest =
            text.ok_or_else(|| malformed("the rows are not UTF-8, or have a zero byte"))?.chars().peekable();
        let mut rows = Vec::new();
        if self.options.has_header {
            self.fields(&mut rest)?;
        }
        while rest.peek().is_some() {
            let fields = self.fields(&mut rest)?;
            if matches!(&fields[..], [(written, _)] if written == "\\.") {
                if rest.peek().is_some() {
                    return Err(malformed("there are rows after the end marker"));
                }
                break;
            } else if fields.len() != self.columns {
                let (row, found) = (rows.len() + 1, fields.len());
                return Err(malformed(format!("row {row} has {found} values for {} columns", self.columns)));
            }
            let literal = |(written, value): &(String, String)| match written == self.options.null() {
                true => "NULL".to_owned(),
                false => format!("'{}'", value.replace('\'', "''")),
            };
            rows.push(format!("({})", Vec::from_iter(fields.iter().map(literal)).join(", ")));
        }
        Ok((format!("INSERT INTO {} VALUES {}", self.target, rows.join(", ")), rows.len()))
    }

    /// The fields of the next row, each as it was written and with its value.
    fn fields(&self, rest: &mut Peekable<Chars<'_>>) -> Result<Vec<(String, String)>, Error> {
        let (is_csv, quote) = (self.options.format == Format::Csv, self.options.quote.unwrap_or('"'));
        let (mut fields, mut field, mut is_quoted) = (Vec::new(), <(String, String)>::default(), false);
        while let Some(character) = rest.next() {
            if !is_quoted && character == self.options.delimiter() {
                fields.push(std::mem::take(&mut field));
                continue;
            } else if !is_quoted && ['\n', '\r'].contains(&character) {
                if character == '\r' && rest.next() != Some('\n') {
                    return Err(malformed("a carriage return must be quoted or escaped"));
                }
                break;
            }
            let (written, value) = &mut field;
            written.push(character);
            if is_csv && character == quote {
                match rest.next_if(|&next| is_quoted && next == quote) {
                    Some(doubled) => value.push(doubled),
                    None => is_quoted = !is_quoted,
                }
            } else if !is_csv && character == '\\' {
                let escaped = rest.next().ok_or_else(|| malformed("the rows end with a backslash"))?;
                written.push(escaped);
                value.push(unescaped(escaped)?);
            } else {
                value.push(character);
            }
        }
        fields.push(field);
        if is_quoted { Err(malformed("a quote is not closed")) } else { Ok(fields) }
    }
}

fn unescaped(character: char) -> Result<char, Error> {
    Ok(match character {
        'b' => '\x08',
        'f' => '\x0c',
        'n' => '\n',
        'r' => '\r',
        't' => '\t',
        'v' => '\x0b',
        '0'..='7' | 'x' => return Err(Error::new(NOT_SUPPORTED, "COPY FROM takes no byte by its number")),
        other => other,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn values(format: Format, data: &str) -> Option<String> {
        let mut load =
            Load::new("t".into(), "t".into(), 2, Options { format, ..Options::default() }).unwrap();
        load.push(data.as_bytes());
        Some(load.insertion().ok()?.0.replace("INSERT INTO t VALUES ", ""))
    }

    #[test]
    fn texts_stay_texts_and_a_malformed_row_is_refused() {
        let text = values(Format::Text, "\\N\t\\\\N\r\n');\ta\\tb\n\\.\n");
        assert_eq!(text.unwrap(), "(NULL, '\\N'), (''');', 'a\tb')");
        let csv = values(Format::Csv, ",\"\"\n\"a,\"\"\n\",\\");
        assert_eq!(csv.unwrap(), "(NULL, ''), ('a,\"\n', '\\')");
        for data in ["a\n", "a,b,c\n", "a,\"b\n", "a,b\rc,d", "\\.\na,b\n"] {
            assert_eq!(values(Format::Csv, data), None, "{data}");
        }
    }
}

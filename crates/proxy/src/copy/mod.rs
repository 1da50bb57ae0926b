//! `COPY ... TO STDOUT`, by which `\copy`, ADBC and polars fetch a result, and the options of any `COPY`.

mod load;

use bytes::BufMut;
use pgwire::api::results::FieldFormat;
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};
use sqlparser::ast::{
    CopyLegacyCsvOption, CopyLegacyOption, CopyOption, CopySource, CopyTarget, Ident, Statement,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use trefoil_operators::Rows;
use trefoil_schema::Datum;

use crate::answer;
use crate::error::{BAD_QUERY, DATA_EXCEPTION, Error, NOT_SUPPORTED, READ_ONLY};
use crate::text::Text;
pub use load::Load;

/// A signature, no flags, and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xFF\r\n\0\0\0\0\0\0\0\0\0";

#[derive(Clone, Copy, Default, PartialEq)]
enum Format {
    #[default]
    Text,
    Csv,
    Binary,
}

/// How the rows are written.
#[derive(Default)]
pub struct Options {
    format: Format,
    has_header: bool,
    delimiter: Option<char>,
    null: Option<String>,
    quote: Option<char>,
}

/// What a `COPY` asks for.
pub struct Request {
    /// It gives the rows that go out, or has the columns of those that come in.
    pub query: String,
    /// Set if rows come in: their table, and any list of columns.
    pub target: Option<String>,
    pub options: Options,
}

pub fn parse(text: &Text<'_>) -> Result<Request, Error> {
    // The query is cut out of the text, since it is to be signed as it was written.
    let (query, statement) = match text.list(1) {
        Some((_, end)) => (Some(text.between(2..end - 1)), format!("COPY t {};", text.from(end))),
        None if text.from(1).starts_with('(') => {
            return Err(Error::new(BAD_QUERY, "syntax error: the query's parentheses do not match"));
        }
        None => (None, format!("{};", text.text)),
    };
    let parsed = Parser::parse_sql(&PostgreSqlDialect {}, &statement);
    let Some(Statement::Copy {
        source: CopySource::Table { table_name, columns },
        to,
        target: CopyTarget::Stdout | CopyTarget::Stdin,
        options: given,
        legacy_options,
        ..
    }) = parsed.map_err(|error| Error::new(BAD_QUERY, error))?.pop()
    else {
        return Err(Error::new(READ_ONLY, "COPY takes only STDOUT and STDIN here; in psql, use \\copy"));
    };
    if !to && query.is_some() {
        return Err(Error::new(BAD_QUERY, "COPY FROM needs a table"));
    }
    let mut options = Options::default();
    given.into_iter().chain(modernized(legacy_options)?).try_for_each(|option| options.take(option))?;
    // In the text format, a backslash before any of these would mean something else.
    let is_escape =
        |it: char| options.format == Format::Text && (it.is_ascii_alphanumeric() || "\\.".contains(it));
    if options
        .delimiter
        .is_some_and(|it| is_escape(it) || ['\n', '\r', options.quote.unwrap_or('"')].contains(&it))
    {
        return Err(Error::new(DATA_EXCEPTION, "COPY cannot have this delimiter"));
    }
    let columns: Vec<String> = columns.iter().map(Ident::to_string).collect();
    let list = if columns.is_empty() { String::new() } else { format!(" ({})", columns.join(", ")) };
    let columns = if columns.is_empty() { "*".to_owned() } else { columns.join(", ") };
    let query = query.map_or_else(|| format!("SELECT {columns} FROM {table_name}"), str::to_owned);
    Ok(Request { query, target: (!to).then(|| format!("{table_name}{list}")), options })
}

/// The options of the syntax without parentheses, as those of the one with them.
fn modernized(legacy: Vec<CopyLegacyOption>) -> Result<Vec<CopyOption>, Error> {
    let mut options = Vec::new();
    for option in legacy {
        match option {
            CopyLegacyOption::Binary => options.push(CopyOption::Format(Ident::new("binary"))),
            CopyLegacyOption::Delimiter(delimiter) => options.push(CopyOption::Delimiter(delimiter)),
            CopyLegacyOption::Null(null) => options.push(CopyOption::Null(null)),
            CopyLegacyOption::Header => options.push(CopyOption::Header(true)),
            CopyLegacyOption::Csv(own) => {
                options.push(CopyOption::Format(Ident::new("csv")));
                for option in own {
                    options.push(match option {
                        CopyLegacyCsvOption::Header => CopyOption::Header(true),
                        CopyLegacyCsvOption::Quote(quote) => CopyOption::Quote(quote),
                        other => return Err(unsupported(other)),
                    });
                }
            }
            other => return Err(unsupported(other)),
        }
    }
    Ok(options)
}

fn unsupported(option: impl std::fmt::Display) -> Error {
    Error::new(NOT_SUPPORTED, format!("COPY's option {option} is not supported"))
}

impl Options {
    fn take(&mut self, option: CopyOption) -> Result<(), Error> {
        match &option {
            CopyOption::Format(name) => {
                self.format = match name.value.to_lowercase().as_str() {
                    "text" => Format::Text,
                    "csv" => Format::Csv,
                    "binary" => Format::Binary,
                    _ => return Err(unsupported(option)),
                }
            }
            CopyOption::Header(has_header) => self.has_header = *has_header,
            CopyOption::Delimiter(delimiter) => self.delimiter = Some(*delimiter),
            CopyOption::Null(null) => self.null = Some(null.clone()),
            CopyOption::Quote(quote) => self.quote = Some(*quote),
            _ => return Err(unsupported(option)),
        }
        Ok(())
    }

    /// All but the command's tag.
    pub fn messages(&self, Rows { columns, rows, .. }: &Rows) -> Result<Vec<Message>, Error> {
        let mut lines: Vec<Vec<u8>> = Vec::new();
        if self.format == Format::Binary {
            // As in PostgreSQL, the header shares the first message. Some clients count on that.
            let (mut line, formats) = (BINARY_HEADER.to_vec(), vec![FieldFormat::Binary; columns.len()]);
            for row in rows {
                line.put_i16(row.len() as i16);
                line.put(answer::fields(row, columns, &formats)?);
                lines.push(std::mem::take(&mut line));
            }
            line.put_i16(-1);
            lines.push(line);
        } else {
            lines.extend(
                self.has_header.then(|| self.line(columns.iter().map(|it| Some(it.name.clone()))).into()),
            );
            for row in rows {
                let texts = row
                    .iter()
                    .zip(columns)
                    .map(|(it, column)| (*it != Datum::Null).then(|| answer::text(it, column.kind)));
                lines.push(self.line(texts).into());
            }
        }
        let is_binary = self.format == Format::Binary;
        let start = CopyOutResponse::new(
            is_binary.into(),
            columns.len() as i16,
            vec![is_binary.into(); columns.len()],
        );
        let data = lines.into_iter().map(|line| Message::CopyData(CopyData::new(line.into())));
        Ok([Message::CopyOutResponse(start)]
            .into_iter()
            .chain(data)
            .chain([Message::CopyDone(CopyDone::new())])
            .collect())
    }

    fn delimiter(&self) -> char {
        self.delimiter.unwrap_or(if self.format == Format::Csv { ',' } else { '\t' })
    }

    fn null(&self) -> &str {
        self.null.as_deref().unwrap_or(if self.format == Format::Csv { "" } else { "\\N" })
    }

    fn line(&self, values: impl Iterator<Item = Option<String>>) -> String {
        let is_csv = self.format == Format::Csv;
        let (delimiter, null) = (self.delimiter(), self.null());
        let quote = self.quote.unwrap_or('"');
        let field = |text: String| match text {
            text if !is_csv => text.chars().map(|character| escaped(character, delimiter)).collect(),
            text if text == null || text == "\\." || text.contains([delimiter, quote, '\n', '\r']) => {
                format!("{quote}{}{quote}", text.replace(quote, &format!("{quote}{quote}")))
            }
            text => text,
        };
        values
            .map(|value| value.map_or(null.to_owned(), field))
            .collect::<Vec<_>>()
            .join(&delimiter.to_string())
            + "\n"
    }
}

fn escaped(character: char, delimiter: char) -> String {
    match character {
        '\n' => "\\n".into(),
        '\r' => "\\r".into(),
        '\t' => "\\t".into(),
        _ if character == '\\' || character == delimiter => format!("\\{character}"),
        _ => character.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_null_and_awkward_texts_can_be_told_apart() {
        let row = [None, Some(String::new()), Some("a,\"\t\\".into())];
        let line = |sql| {
            parse(&Text::new(sql).unwrap())
                .map(|Request { query, options, .. }| (query, options.line(row.iter().cloned())))
                .unwrap()
        };
        assert_eq!(line("COPY v (a) TO STDOUT"), ("SELECT a FROM v".into(), "\\N\t\ta,\"\\t\\\\\n".into()));
        assert_eq!(
            line("COPY (select (1), 2) TO STDOUT CSV"),
            ("select (1), 2".into(), ",\"\",\"a,\"\"\t\\\"\n".into())
        );
    }
}

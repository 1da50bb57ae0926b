//! The statements that make, fill and drop saved tables and extracts.

use std::borrow::Cow;

use trefoil_sandbox::planning::TableColumn;
use trefoil_sql::{MAX_EXTRACT_ROWS, MAX_ROWS};

use super::assignment::cells;
use super::delete::rows_left;
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED, UNDEFINED_TABLE};
use crate::text::Text;
use crate::words::Words;

pub enum Statement<'a> {
    Create(Create<'a>),
    Insert {
        name: String,
        columns: Vec<String>,
        query: &'a str,
    },
    Delete {
        name: String,
        condition: Option<&'a str>,
    },
    Truncate(Vec<String>),
    Refresh {
        names: Vec<String>,
        /// Whether the tables and views that they were made from are read as they were then.
        keeps_sources: bool,
        /// `REFRESH TABLE` or `REFRESH EXTRACT`, as it was written.
        tag: &'static str,
    },
    Repair,
    Revert(String),
    DropExtract {
        names: Vec<String>,
        is_optional: bool,
    },
    Drop {
        names: Vec<String>,
        is_optional: bool,
    },
    /// An index on this table. It changes no answer, and is not made.
    Index(String),
}

pub struct Create<'a> {
    pub name: String,
    pub is_extract: bool,
    /// Whether it takes the place of one of its kind and name.
    pub replaces: bool,
    pub is_temporary: bool,
    pub is_optional: bool,
    /// Before a query they have only names.
    pub columns: Vec<TableColumn>,
    pub max_rows: Option<usize>,
    pub query: Option<&'a str>,
    pub with_data: bool,
}

impl<'a> Statement<'a> {
    /// Whether `text` begins as one does.
    pub fn begins(text: &Text<'_>) -> bool {
        let mut words = Words { text, at: 0 };
        match words.take(&["create"]) {
            true => {
                words.take(&["or", "replace"]);
                words.lifetime();
                ["table", "extract", "index", "unique"].iter().any(|kind| words.take(&[kind]))
            }
            false => {
                words.take(&["insert"])
                    || words.take(&["delete", "from"])
                    || words.take(&["truncate"])
                    || ["drop", "refresh"]
                        .iter()
                        .any(|verb| words.take(&[verb, "table"]) || words.take(&[verb, "extract"]))
                    || words.take(&["repair"])
                    || words.take(&["revert", "table"])
            }
        }
    }

    pub fn parse(text: &Text<'a>) -> Result<Statement<'a>, Error> {
        let mut words = Words { text, at: 0 };
        if words.take(&["insert", "into"]) {
            let name = words.name()?;
            let has_columns = !["select", "with", "values", ""].contains(&&*text.word(words.at + 1));
            let columns = if has_columns { words.list().unwrap_or_default() } else { Vec::new() };
            let columns = columns.into_iter().map(plain_name).collect::<Result<_, _>>()?;
            return Ok(Statement::Insert { name, columns, query: bare_list(query(text.from(words.at))?)? });
        } else if words.take(&["delete", "from"]) {
            let name = words.name()?;
            let condition = match words.take(&["where"]) {
                true => Some(enclosed(words.rest())?),
                false => words.end().map(|()| None)?,
            };
            return Ok(Statement::Delete { name, condition });
        } else if words.take(&["truncate", "table"]) || words.take(&["truncate"]) {
            return words.names().map(Statement::Truncate);
        } else if words.take(&["repair"]) {
            let is_whole = words.take(&["tables"]) && words.rest().is_empty();
            return is_whole
                .then_some(Statement::Repair)
                .ok_or_else(|| Error::new(BAD_QUERY, "write REPAIR TABLES"));
        } else if words.take(&["drop", "extract"]) {
            let is_optional = words.take(&["if", "exists"]);
            return Ok(Statement::DropExtract { names: words.names()?, is_optional });
        } else if words.take(&["refresh", "table"]) || words.take(&["refresh", "extract"]) {
            let tag = if text.word(1) == "extract" { "REFRESH EXTRACT" } else { "REFRESH TABLE" };
            let (names, keeps_sources) = (words.listed_names()?, words.take(&["keep", "sources"]));
            return words.end().map(|()| Statement::Refresh { names, keeps_sources, tag });
        } else if words.take(&["revert", "table"]) {
            let name = words.name()?;
            return words.end().map(|()| Statement::Revert(name));
        } else if words.take(&["drop", "table"]) {
            let is_optional = words.take(&["if", "exists"]);
            return Ok(Statement::Drop { names: words.names()?, is_optional });
        } else if words.take(&["create", "unique"]) {
            return Err(Error::new(NOT_SUPPORTED, "a unique index is not supported"));
        } else if words.take(&["create", "index"]) {
            words.at = text.words().iter().position(|word| word == "on").map_or(usize::MAX / 2, |at| at + 1);
            return words.indexed().map(Statement::Index);
        }
        words.create().map(Statement::Create)
    }

    /// Those of the tables that it changes whose names have a schema in its `text`.
    pub fn qualified_targets(&self, text: &Text<'_>) -> impl Iterator<Item = String> {
        let places = match self {
            Statement::Create(_) => 0..0,
            Statement::Insert { .. } | Statement::Delete { .. } => 2..3,
            _ => 0..text.token_count(),
        };
        places.filter(|&at| text.after_schema(at) > at).map(|at| text.word(at + 2))
    }

    /// `public.name` does not find a temporary table.
    pub fn spare_temporary(
        &mut self,
        text: &Text<'_>,
        is_temporary: impl Fn(&str) -> bool,
    ) -> Result<(), Error> {
        let spared = Vec::from_iter(self.qualified_targets(text).filter(|name| is_temporary(name)));
        for name in spared {
            match self {
                Statement::Drop { names, is_optional: true } => {
                    names.iter().position(|it| *it == name).map(|place| names.remove(place));
                }
                _ => {
                    return Err(Error::new(
                        UNDEFINED_TABLE,
                        format!("table \"public.{name}\" does not exist"),
                    ));
                }
            }
        }
        Ok(())
    }

    /// The query whose rows it adds or keeps.
    pub fn query(&self) -> Option<Cow<'a, str>> {
        match self {
            Statement::Create(create) => create.query.map(Cow::from),
            Statement::Insert { query, .. } => Some(Cow::from(*query)),
            Statement::Delete { name, condition } => condition.map(|it| rows_left(name, it).into()),
            _ => None,
        }
    }
}

impl<'a> Words<'_, 'a> {
    /// Whether what is created is temporary.
    fn lifetime(&mut self) -> bool {
        _ = self.take(&["local"]) || self.take(&["global"]) || self.take(&["unlogged"]);
        self.take(&["temp"]) || self.take(&["temporary"])
    }

    /// `table [USING method] (columns) [INCLUDE (columns)] [WITH (options)]`.
    fn indexed(&mut self) -> Result<String, Error> {
        let name = self.name()?;
        self.take(&["using"]).then(|| self.word()).transpose()?;
        self.list();
        for clause in ["include", "with"] {
            _ = self.take(&[clause]) && self.list().is_some();
        }
        self.end().map(|()| name)
    }

    fn listed_names(&mut self) -> Result<Vec<String>, Error> {
        let mut names = vec![self.name()?];
        while self.take_sign(',') {
            names.push(self.name()?);
        }
        Ok(names)
    }

    /// Those with which the statement ends.
    fn names(&mut self) -> Result<Vec<String>, Error> {
        let names = self.listed_names()?;
        // A view that depends on one is an error either way.
        _ = self.take(&["restrict"]) || self.take(&["cascade"]);
        self.end().map(|()| names)
    }

    fn end(&self) -> Result<(), Error> {
        match self.rest().lines().next() {
            Some(clause) => {
                Err(Error::new(NOT_SUPPORTED, format!("a saved table does not support `{clause}`")))
            }
            None => Ok(()),
        }
    }

    fn create(&mut self) -> Result<Create<'a>, Error> {
        let usage = || {
            Error::new(
                BAD_QUERY,
                "write CREATE [TEMP] TABLE name [WITH (max_rows = N)] AS query, or INSERT INTO name query",
            )
        };
        if self.text.has_foreign_capital() {
            let why = "a capital letter outside ASCII in a name without quotes is not supported";
            return Err(
                Error::new(NOT_SUPPORTED, why).with_hint("write it in lower case, or in double quotes")
            );
        }
        let replaces = self.take(&["create"]) && self.take(&["or", "replace"]);
        let is_temporary = self.lifetime();
        if self.take(&["extract"]) {
            return self.extract(replaces, is_temporary);
        }
        self.take(&["table"]).then_some(()).ok_or_else(usage)?;
        let (is_optional, name) = (self.take(&["if", "not", "exists"]), self.name()?);
        let columns = self.list().unwrap_or_default();
        let max_rows =
            self.take(&["with"]).then(|| max_rows(&self.list().unwrap_or_default())).transpose()?;
        let (mut with_data, mut body) = (true, None);
        if self.take(&["as"]) {
            let words = self.text.words();
            let ends_with = |end: &[&str]| {
                words[self.at..].ends_with(&Vec::from_iter(end.iter().map(|it| it.to_string())))
            };
            with_data = !ends_with(&["with", "no", "data"]);
            let clause = if with_data { 2 * usize::from(ends_with(&["with", "data"])) } else { 3 };
            body = Some(query(self.text.between(self.at..words.len() - clause))?);
        } else {
            self.end()?;
        }
        let columns: Vec<_> = columns.into_iter().map(column).collect::<Result<_, _>>()?;
        if columns.iter().any(|it| it.ty.is_empty() != body.is_some()) || columns.is_empty() && body.is_none()
        {
            return Err(usage());
        }
        Ok(Create {
            name,
            is_extract: false,
            replaces,
            is_temporary,
            is_optional,
            columns,
            max_rows,
            query: body,
            with_data,
        })
    }

    /// `[IF NOT EXISTS] name WITH (max_rows = N) AS query`. Its room is exactly what is asked for.
    fn extract(&mut self, replaces: bool, is_temporary: bool) -> Result<Create<'a>, Error> {
        let usage = || Error::new(BAD_QUERY, "write CREATE EXTRACT name WITH (max_rows = N) AS query");
        let (is_optional, name) = (self.take(&["if", "not", "exists"]), self.name()?);
        let options = self.take(&["with"]).then(|| self.list()).flatten();
        let options = options.filter(|_| self.take(&["as"]) && !is_temporary).ok_or_else(usage)?;
        let (max_rows, query) =
            (Some(stated_rows(&options, *MAX_EXTRACT_ROWS.end())?), Some(query(self.rest())?));
        Ok(Create {
            name,
            is_extract: true,
            replaces,
            is_temporary,
            is_optional,
            columns: Vec::new(),
            max_rows,
            query,
            with_data: true,
        })
    }
}

fn query(sql: &str) -> Result<&str, Error> {
    let text = Text::new(sql)?;
    if !text.is_query() {
        return Err(Error::new(BAD_QUERY, "a table's rows must come from SELECT or VALUES"));
    }
    enclosed(sql)
}

/// The query without its parentheses, if it is a list of `VALUES`. Its cells take their columns' types either way.
fn bare_list(query: &str) -> Result<&str, Error> {
    let text = Text::new(query)?;
    let count = text.token_count();
    let depth = (0..count / 2).take_while(|&at| text.from(at).starts_with('(')).count();
    if depth == 0 || text.word(depth) != "values" {
        return Ok(query);
    }
    Ok(Some(text.between(depth..count - depth)).filter(|list| cells(list).is_some()).unwrap_or(query))
}

/// A text that is put in parentheses must stay there.
fn enclosed(sql: &str) -> Result<&str, Error> {
    let closed = format!("({sql}\n)");
    let closed = Text::new(&closed)?;
    let is_balanced = closed.list(0).is_some_and(|(_, end)| closed.from(end).is_empty());
    is_balanced
        .then_some(sql)
        .ok_or_else(|| Error::new(BAD_QUERY, "syntax error: the query's parentheses do not match"))
}

fn plain_name(item: &str) -> Result<String, Error> {
    let TableColumn { name, ty, .. } = column(item)?;
    ty.is_empty()
        .then_some(name)
        .ok_or_else(|| Error::new(BAD_QUERY, format!("`{item}` is no column's name")))
}

/// `name [type [[NOT] NULL]]`.
fn column(item: &str) -> Result<TableColumn, Error> {
    const CLAUSES: [&str; 11] = [
        "not",
        "null",
        "primary",
        "unique",
        "check",
        "default",
        "references",
        "generated",
        "collate",
        "constraint",
        "like",
    ];
    let text = Text::new(item)?;
    let count = text.words().len();
    let is_clause = |at: &usize| CLAUSES.contains(&&*text.between(*at..at + 1).to_lowercase());
    let mut words = Words { text: &text, at: (0..count).find(is_clause).unwrap_or(count) };
    let (name, end) = (text.word(0), words.at);
    let is_never_null = !words.take(&["null"]) && words.take(&["not", "null"]);
    words.end()?;
    if name.is_empty() || end == 0 {
        return Err(Error::new(BAD_QUERY, "syntax error: a column's name is missing"));
    }
    // A cast would cut a text short where an insertion fails.
    let is_varying = text.word(1) == "varchar" || text.word(2) == "varying";
    if !is_varying && ["char", "character"].contains(&&*text.word(1)) {
        return Err(
            Error::new(NOT_SUPPORTED, "a saved table cannot declare a CHAR(n)").with_hint("write TEXT")
        );
    }
    Ok(TableColumn {
        name,
        ty: if is_varying { "text" } else { text.between(1..end) }.to_lowercase(),
        is_never_null,
        is_zoned: false,
    })
}

/// The parties see it, so it is rounded up.
fn max_rows(options: &[&str]) -> Result<usize, Error> {
    Ok(stated_rows(options, *MAX_ROWS.end())?.next_power_of_two().max(*MAX_ROWS.start()))
}

fn stated_rows(options: &[&str], most: usize) -> Result<usize, Error> {
    let rows = match options {
        [only]
            if let Ok(text) = Text::new(only)
                && text.word(0) == "max_rows"
                && text.from(1).starts_with('=') =>
        {
            text.list_from(2).and_then(|rows| rows.parse::<usize>().ok())
        }
        _ => return Err(Error::new(NOT_SUPPORTED, "the only option is max_rows = N")),
    };
    let rows = rows.filter(|rows| (1..=most).contains(rows));
    rows.ok_or_else(|| Error::new(BAD_QUERY, format!("max_rows is a whole number from 1 to {most}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_is_rounded_up_and_bounded() {
        let room = |rows: &str| max_rows(&[&format!("MAX_ROWS={rows}")]).ok();
        assert_eq!(["1", "1024", "1025", "'300000'"].map(room), [1024, 1024, 2048, 1 << 19].map(Some));
        assert_eq!(["0", "-1", "1.5", "16777217", "many", ""].map(room), [None; 6]);
    }

    #[test]
    fn no_clause_is_passed_over() {
        for sql in [
            "CREATE TABLE t (a INT PRIMARY KEY)",
            "CREATE TABLE t (a INT NOT NULL DEFAULT 3)",
            "CREATE TABLE t (a INT, CHECK (a > 0))",
            "CREATE TABLE t (LIKE u)",
            "CREATE TABLE t (NOT NULL)",
            "CREATE TABLE t ()",
            "CREATE TABLE t (a)",
            "CREATE TABLE t (a INT) AS SELECT 1",
            "CREATE TEMP TABLE t ON COMMIT DROP AS SELECT 1",
            "CREATE TABLE t WITH (fillfactor = 70) AS SELECT 1",
            "CREATE TABLE t AS SELECT 1) UNION (SELECT 2",
            "CREATE TABLE t AS WITH DATA",
            "CREATE TABLE other.t AS SELECT 1",
            "CREATE TABLE",
            "CREATE EXTRACT e AS SELECT 1",
            "CREATE EXTRACT e (id) WITH (max_rows = 9) AS SELECT 1",
            "CREATE EXTRACT e WITH (max_rows = 0) AS SELECT 1",
            "CREATE EXTRACT e WITH (max_rows = 9) AS SELECT 1) UNION (SELECT 2",
            "CREATE TEMP EXTRACT e WITH (max_rows = 9) AS SELECT 1",
            "REPAIR TABLES t",
            "CREATE INDEX i",
            "CREATE INDEX ON t (a) TRUNCATE t",
            "INSERT t SELECT 1",
            "INSERT INTO t DEFAULT VALUES",
            "DELETE FROM t USING u WHERE t.a = u.a",
            "DELETE FROM t RETURNING a",
            "DELETE FROM t WHERE a = 1) OR (a = 2",
            "DROP TABLE t,",
            "TRUNCATE t RESTART IDENTITY",
        ] {
            let text = Text::new(sql).unwrap();
            assert!(Statement::begins(&text) && Statement::parse(&text).is_err(), "{sql}");
        }
    }
}

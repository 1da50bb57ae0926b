//! What a statement says. It is read without a session, so all of a text can be read before any of it runs.

use std::borrow::Cow;

use trefoil_client::fit;

use crate::control::Control;
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED};
use crate::request::Request;
use crate::session::read_only;
use crate::settings::{self, Setting};
use crate::tables::Statement;
use crate::text::{Text, is_fit};
use crate::views::AFTER_QUERY;
use crate::words::Words;

/// One of the [`settings::commands`] of a text.
pub struct Command<'a> {
    pub sql: &'a str,
    /// Those before a query.
    pub settings: Vec<Setting>,
    /// The model that is fitted to that query's rows.
    pub model: Option<fit::Request>,
    /// The statement after them.
    pub text: Text<'a>,
    pub action: Action<'a>,
}

pub enum Action<'a> {
    Empty,
    Query,
    Explain(&'a str),
    Show(String),
    /// With its tag.
    Set(Setting, &'static str),
    Transaction(Control),
    CreateView(NewView<'a>),
    DropView {
        name: String,
        is_optional: bool,
    },
    Table(Statement<'a>),
    DiscardAll,
    /// There is nothing here for it to act on. It has this tag.
    Needless(&'static str),
    OfConnection(Request<'a>),
}

/// `CREATE [OR REPLACE] [TEMPORARY] VIEW name [(columns)] AS query`.
pub struct NewView<'a> {
    pub name: String,
    pub replaces: bool,
    pub is_temporary: bool,
    /// From its name up to its query.
    pub head: &'a str,
    pub query: &'a str,
}

impl<'a> Command<'a> {
    pub fn parse(sql: &'a str) -> Result<Command<'a>, Error> {
        let mut text = Text::new(sql)?;
        let mut leading = Vec::from_iter(text.statements());
        // A `COPY` may have settings inside its parentheses.
        match leading.pop().filter(|_| ["set", "fit"].contains(&&*text.word(0))) {
            Some(last) if !leading.is_empty() => text = Text::new(last)?,
            _ => leading.clear(),
        }
        let model =
            leading.pop_if(|statement| text.is_query() && is_fit(statement)).map(model).transpose()?;
        let settings = leading.into_iter().map(|setting| match is_fit(setting) {
            true => Err(lone_fit()),
            false => Setting::parse(&Text::new(setting)?),
        });
        Ok(Command {
            sql,
            settings: settings.collect::<Result<_, _>>()?,
            model,
            action: Action::parse(&text)?,
            text,
        })
    }

    /// Those of a text. There is always one.
    pub fn parse_all(text: &Text<'a>) -> Result<Vec<Command<'a>>, Error> {
        let all = settings::commands(text)?;
        let all = if all.is_empty() { vec![""] } else { all };
        let commands = all.into_iter().map(Command::parse).collect::<Result<Vec<_>, _>>()?;
        let loads = |it: &Command<'_>| matches!(&it.action, Action::OfConnection(Request::Copy(copy)) if copy.target.is_some());
        if commands.iter().rev().skip(1).any(loads) {
            return Err(Error::new(NOT_SUPPORTED, "COPY FROM must be the last statement of its text"));
        }
        Ok(commands)
    }

    /// The parts that only the planner can read, each as a query.
    pub fn queries(&self) -> Result<Vec<Cow<'a, str>>, Error> {
        Ok(match &self.action {
            Action::Query => vec![self.text.text.into()],
            Action::Explain(query) | Action::OfConnection(Request::Declare { query, .. }) => {
                vec![(*query).into()]
            }
            Action::CreateView(NewView { head, query, .. }) => {
                vec![format!("WITH {head}({query}{AFTER_QUERY} SELECT 1").into()]
            }
            Action::Table(Statement::Create(create)) if create.query.is_none() => {
                create.columns.iter().map(|it| format!("SELECT CAST(NULL AS {})", it.ty).into()).collect()
            }
            Action::Table(statement) => Vec::from_iter(statement.query()),
            Action::OfConnection(Request::Prepare { statement, .. }) => statement.queries()?,
            Action::OfConnection(Request::Execute { values, .. }) => {
                values.iter().map(|value| format!("SELECT ({value})").into()).collect()
            }
            Action::OfConnection(Request::Copy(copy)) => {
                vec![Command::parse(&copy.query)?.text.text.to_owned().into()]
            }
            _ => Vec::new(),
        })
    }
}

impl<'a> Action<'a> {
    pub fn parse(text: &Text<'a>) -> Result<Action<'a>, Error> {
        let of_two_words = |action| Words { text, at: 2 }.finish().map(|()| action);
        Ok(match (text.word(0).as_str(), text.word(1).as_str()) {
            _ if text.token_count() == 0 => Action::Empty,
            _ if text.is_query() => Action::Query,
            _ if let Some(request) = Request::parse(text)? => Action::OfConnection(request),
            ("explain", _) => Action::Explain(text.from(1)),
            ("fit", _) => return Err(lone_fit()),
            ("show", _) => Action::Show(shown(text)?),
            ("set", _) => Action::Set(Setting::parse(text)?, "SET"),
            ("reset", _) => Action::Set(Setting::parse(text)?, "RESET"),
            ("begin" | "start" | "commit" | "end" | "rollback" | "abort" | "savepoint" | "release", _) => {
                Action::Transaction(Control::parse(text)?)
            }
            _ if Statement::begins(text) => Action::Table(Statement::parse(text)?),
            ("analyze", _) => Words { text, at: 1 }.analyzed().map(|()| Action::Needless("ANALYZE"))?,
            ("create", _) => Action::CreateView(NewView::parse(text)?),
            ("drop", "view") => dropped_view(text)?,
            ("discard", "all") => of_two_words(Action::DiscardAll)?,
            ("discard", "plans") => of_two_words(Action::Needless("DISCARD PLANS"))?,
            ("unlisten", _) => of_two_words(Action::Needless("UNLISTEN"))?,
            ("update" | "delete" | "alter" | "drop", _) => {
                return Err(
                    read_only().with_hint("a saved table takes INSERT, DELETE, TRUNCATE and DROP TABLE")
                );
            }
            (other, _) if sqlparser::keywords::ALL_KEYWORDS.contains(&&*other.to_uppercase()) => {
                return Err(unsupported(text));
            }
            (other, _) => {
                return Err(Error::new(BAD_QUERY, format!("syntax error: no statement begins with {other}")));
            }
        })
    }
}

/// What a `FIT` statement asks for.
fn model(statement: &str) -> Result<fit::Request, Error> {
    match fit::Request::take(&format!("{statement};")) {
        Ok(Some((request, _))) => Ok(request),
        Ok(None) => Err(lone_fit()),
        Err(error) => Err(Error::new(BAD_QUERY, error.message).with_hint(error.help.unwrap_or_default())),
    }
}

fn lone_fit() -> Error {
    Error::new(BAD_QUERY, "FIT must come just before the query of its rows, in the same text")
}

pub fn unsupported(statement: &Text<'_>) -> Error {
    Error::new(NOT_SUPPORTED, format!("{} is not supported", statement.word(0).to_uppercase()))
}

impl<'a> NewView<'a> {
    fn parse(text: &Text<'a>) -> Result<NewView<'a>, Error> {
        let mut words = Words { text, at: 1 };
        let replaces = words.take(&["or", "replace"]);
        let is_temporary = words.take(&["temp"]) || words.take(&["temporary"]);
        if !words.take(&["view"]) {
            return Err(Error::new(NOT_SUPPORTED, "only views, tables and extracts can be created"));
        }
        let (name, from_name) = (words.name()?, text.from(words.at - 1));
        words.list();
        if !words.take(&["as"]) {
            return Err(Error::new(BAD_QUERY, "write CREATE VIEW name AS query"));
        }
        let (head, query) = from_name.split_at(from_name.len() - words.rest().len());
        Ok(NewView { name, replaces, is_temporary, head, query })
    }
}

/// `DROP VIEW [IF EXISTS] name`.
fn dropped_view<'a>(text: &Text<'_>) -> Result<Action<'a>, Error> {
    let mut words = Words { text, at: 2 };
    let (is_optional, name) = (words.take(&["if", "exists"]), words.name()?);
    if !words.rest().is_empty() {
        return Err(Error::new(NOT_SUPPORTED, "drop one view at a time, by its plain name"));
    }
    Ok(Action::DropView { name, is_optional })
}

/// The setting that a `SHOW` names.
fn shown(text: &Text<'_>) -> Result<String, Error> {
    let mut words = Words { text, at: 1 };
    let phrases: [&[&str]; 3] =
        [&["time", "zone"], &["transaction", "isolation", "level"], &["session", "authorization"]];
    if !phrases.iter().any(|phrase| words.take(phrase)) {
        words.word()?;
        while words.take_sign('.') {
            words.word()?;
        }
    }
    words.finish().map(|()| text.words()[1..].join("_"))
}

//! The statements that only a PostgreSQL connection has: those of prepared statements and cursors, and `COPY`.

use postgres_types::Type;

use crate::command::Command;
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED, UNDEFINED_OBJECT};
use crate::text::Text;
use crate::words::Words;
use crate::{copy, types};

pub enum Request<'a> {
    Prepare { name: String, types: Vec<Type>, statement: Box<Command<'a>> },
    Execute { name: String, values: Vec<&'a str> },
    Deallocate(String),
    DeallocateAll,
    Declare { name: String, is_held: bool, query: &'a str },
    Fetch { name: String, count: usize },
    Move { name: String, count: usize },
    Close(String),
    CloseAll,
    Copy(copy::Request),
}

impl<'a> Request<'a> {
    /// `None` if `text` begins as none of them does.
    pub fn parse(text: &Text<'a>) -> Result<Option<Request<'a>>, Error> {
        let mut words = Words { text, at: 1 };
        let request = match text.word(0).as_str() {
            "prepare" => return prepare(words).map(Some),
            "declare" => return declare(words).map(Some),
            "copy" => return copy::parse(text).map(|copy| Some(Request::Copy(copy))),
            "execute" => {
                Request::Execute { name: words.unreserved()?, values: words.list().unwrap_or_default() }
            }
            "deallocate" => {
                _ = text.token_count() > 2 && words.take(&["prepare"]);
                if words.take(&["all"]) {
                    Request::DeallocateAll
                } else {
                    Request::Deallocate(words.unreserved()?)
                }
            }
            "fetch" => Request::Fetch { count: count(&mut words)?, name: words.unreserved()? },
            "move" => Request::Move { count: count(&mut words)?, name: words.unreserved()? },
            "close" if words.take(&["all"]) => Request::CloseAll,
            "close" => Request::Close(words.unreserved()?),
            _ => return Ok(None),
        };
        words.finish().map(|()| Some(request))
    }
}

/// Refuses a statement that `PREPARE` and `EXECUTE` do not take.
pub fn check_preparable(statement: &Text<'_>) -> Result<(), Error> {
    if !statement.is_query() && !["insert", "delete"].contains(&&*statement.word(0)) {
        return Err(Error::new(BAD_QUERY, "a query, an INSERT or a DELETE is needed here"));
    }
    Ok(())
}

/// `name [(types)] AS statement`.
fn prepare<'a>(mut words: Words<'_, 'a>) -> Result<Request<'a>, Error> {
    let (name, declared) = (words.unreserved()?, words.list().unwrap_or_default());
    if !words.take(&["as"]) {
        return Err(Error::new(BAD_QUERY, "write PREPARE name [(types)] AS query"));
    }
    let ty = |name| {
        types::of_parameter(name)
            .ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("type \"{name}\" does not exist")))
    };
    let types = declared.into_iter().map(ty).collect::<Result<_, _>>()?;
    check_preparable(&Text::new(words.rest())?)?;
    Ok(Request::Prepare { name, types, statement: Command::parse(words.rest())?.into() })
}

/// `name [options] CURSOR [WITH HOLD] FOR query`.
fn declare<'a>(mut words: Words<'_, 'a>) -> Result<Request<'a>, Error> {
    let name = words.unreserved()?;
    let needless: [&[&str]; 4] = [&["asensitive"], &["insensitive"], &["scroll"], &["no", "scroll"]];
    while needless.iter().any(|option| words.take(option)) {}
    let is_cursor = words.take(&["cursor"]);
    let is_held = !words.take(&["without", "hold"]) && words.take(&["with", "hold"]);
    if !is_cursor || !words.take(&["for"]) {
        return Err(Error::new(NOT_SUPPORTED, "write DECLARE name CURSOR [WITH HOLD] FOR query"));
    }
    Ok(Request::Declare { name, is_held, query: words.rest() })
}

/// `[NEXT | [FORWARD] [count | ALL]] [FROM | IN]`, which is all but the last word.
fn count(words: &mut Words<'_, '_>) -> Result<usize, Error> {
    let last = words.at.max(words.text.token_count() - 1);
    let places = std::mem::replace(&mut words.at, last)..last;
    let mut direction = Vec::from_iter(places.map(|at| words.text.between(at..at + 1).to_lowercase()));
    direction.pop_if(|word| word == "from" || word == "in");
    match Vec::from_iter(direction.iter().map(String::as_str))[..] {
        [] | ["next" | "forward"] => Ok(1),
        ["all"] | ["forward", "all"] => Ok(usize::MAX),
        [count] | ["forward", count] if let Ok(count @ 1..) = count.parse::<usize>() => Ok(count),
        _ => Err(Error::new(NOT_SUPPORTED, "a cursor only goes forward")),
    }
}

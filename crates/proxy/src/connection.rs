//! The statements that only PostgreSQL's clients send: `PREPARE`, cursors and `COPY`. The rest go to the session.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use trefoil_client::query::Progress;
use trefoil_operators::{Heading, Rows};

use crate::copy;
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED, UNDEFINED_CURSOR, UNDEFINED_STATEMENT};
use crate::session::{Outcome, Session};
use crate::text::Text;

/// A connection keeps no more prepared statements than this, and no more cursors.
const MAX_NAMED: usize = 1000;

/// A session, and what its client has named.
pub struct Connection {
    session: Session,
    statements: Mutex<BTreeMap<String, NamedStatement>>,
    /// The rows that each has yet to give. A cursor's query is run whole when it is declared.
    cursors: Mutex<BTreeMap<String, Rows>>,
}

struct NamedStatement {
    sql: String,
    /// The types of its first parameters, as they were written.
    types: Vec<String>,
}

/// What the client is sent.
pub enum Reply {
    Outcome(Outcome),
    Fetched(Rows),
    Moved(usize),
    Copy(Rows, copy::Options),
}

impl Connection {
    pub fn new(session: Session) -> Connection {
        Connection { session, statements: Mutex::default(), cursors: Mutex::default() }
    }

    /// The columns that `statement` would return.
    pub fn describe(&self, statement: &str) -> Result<Vec<Heading>, Error> {
        let text = Text::new(statement)?;
        match text.word(0).as_str() {
            "execute" => self.session.describe(&self.executed(&text)?),
            "fetch" => self.with_cursor(&text, |rows| rows.columns.clone()),
            "declare" => self.session.describe(after(&text, "for")?).map(|_| Vec::new()),
            _ => self.session.describe(statement),
        }
    }

    /// The columns of a cursor, which a client may also ask about as if it were a portal.
    pub fn cursor_columns(&self, name: &str) -> Option<Vec<Heading>> {
        self.cursors.lock().get(name).map(|rows| rows.columns.clone())
    }

    /// Runs one statement. Dropping the future cancels it on the cluster.
    pub async fn execute(&self, statement: &str, progress: impl FnMut(Progress)) -> Result<Reply, Error> {
        let text = Text::new(statement)?;
        let tag = match text.word(0).as_str() {
            "prepare" => self.prepare(&text).map(|()| "PREPARE")?,
            "execute" => {
                return self.session.execute(&self.executed(&text)?, progress).await.map(Reply::Outcome);
            }
            "deallocate" => {
                // A driver may also name a statement of the extended protocol, so an unknown name is no error.
                forget(&self.statements, &text);
                "DEALLOCATE"
            }
            "declare" => {
                let rows = self.rows(after(&text, "for")?, progress).await?;
                insert(&self.cursors, text.word(1), rows).map(|()| "DECLARE CURSOR")?
            }
            "fetch" => return self.fetch(&text).map(Reply::Fetched),
            "move" => return self.fetch(&text).map(|passed| Reply::Moved(passed.rows.len())),
            "close" => {
                forget(&self.cursors, &text);
                "CLOSE CURSOR"
            }
            "copy" => {
                let (query, options) = copy::parse(&text)?;
                return Ok(Reply::Copy(self.rows(&query, progress).await?, options));
            }
            "discard" if text.word(1) == "all" => {
                self.statements.lock().clear();
                self.cursors.lock().clear();
                return self.session.execute(statement, progress).await.map(Reply::Outcome);
            }
            _ => return self.session.execute(statement, progress).await.map(Reply::Outcome),
        };
        Ok(Reply::Outcome(Outcome::Done(tag)))
    }

    async fn rows(&self, query: &str, progress: impl FnMut(Progress)) -> Result<Rows, Error> {
        let not_a_query = || Error::new(BAD_QUERY, "a query is needed here");
        if !matches!(Text::new(query)?.word(0).as_str(), "" | "select" | "with" | "values") {
            return Err(not_a_query());
        }
        match self.session.execute(query, progress).await.map_err(Error::without_place)? {
            Outcome::Rows(rows) => Ok(rows),
            _ => Err(not_a_query()),
        }
    }

    /// `PREPARE name [(types)] AS statement`.
    fn prepare(&self, text: &Text<'_>) -> Result<(), Error> {
        let types = text.list(2).into_iter().flat_map(|(types, _)| types).map(str::to_owned).collect();
        insert(&self.statements, text.word(1), NamedStatement { sql: after(text, "as")?.to_owned(), types })
    }

    /// What `EXECUTE name [(values)]` stands for.
    fn executed(&self, text: &Text<'_>) -> Result<String, Error> {
        let (name, statements) = (text.word(1), self.statements.lock());
        let Some(NamedStatement { sql, types }) = statements.get(&name) else {
            return Err(Error::new(
                UNDEFINED_STATEMENT,
                format!("prepared statement \"{name}\" does not exist"),
            ));
        };
        let literal = |(index, value)| match types.get(index) {
            Some(ty) => format!("CAST({value} AS {ty})"),
            None => format!("({value})"),
        };
        let values = text.list(2).into_iter().flat_map(|(values, _)| values);
        Text::new(sql)?.bound(&values.enumerate().map(literal).collect::<Vec<_>>())
    }

    /// `FETCH [NEXT | [FORWARD] [count | ALL]] [FROM | IN] name`.
    fn fetch(&self, text: &Text<'_>) -> Result<Rows, Error> {
        let mut count = 1;
        for index in 1..text.words().len() - 1 {
            count = match text.between(index, index + 1).to_lowercase().as_str() {
                "next" | "forward" | "from" | "in" => count,
                "all" => usize::MAX,
                other => {
                    other.parse().map_err(|_| Error::new(NOT_SUPPORTED, "a cursor only goes forward"))?
                }
            };
        }
        self.with_cursor(text, |left| {
            let rows = left.rows.drain(..count.min(left.rows.len())).collect();
            Rows { columns: left.columns.clone(), rows, suppression: left.suppression.take() }
        })
    }

    /// Calls `act` with the cursor that the statement ends with.
    fn with_cursor<T>(&self, text: &Text<'_>, act: impl FnOnce(&mut Rows) -> T) -> Result<T, Error> {
        let name = text.words().pop().unwrap_or_default();
        let missing = || Error::new(UNDEFINED_CURSOR, format!("cursor \"{name}\" does not exist"));
        self.cursors.lock().get_mut(&name).map(act).ok_or_else(missing)
    }
}

/// The text after the first `keyword` that follows the statement's name.
fn after<'a>(text: &Text<'a>, keyword: &str) -> Result<&'a str, Error> {
    let at = text.words().iter().skip(2).position(|word| word == keyword);
    let missing = || Error::new(BAD_QUERY, format!("{} and a query are missing", keyword.to_uppercase()));
    at.map(|at| text.from(at + 3)).ok_or_else(missing)
}

fn insert<T>(named: &Mutex<BTreeMap<String, T>>, name: String, value: T) -> Result<(), Error> {
    let mut named = named.lock();
    if named.len() >= MAX_NAMED {
        return Err(Error::new(BAD_QUERY, format!("{MAX_NAMED} are open already; CLOSE or DEALLOCATE some")));
    }
    named.insert(name, value);
    Ok(())
}

/// Removes what the statement's last word names, which may be ALL.
fn forget<T>(named: &Mutex<BTreeMap<String, T>>, text: &Text<'_>) {
    let name = text.words().pop().unwrap_or_default();
    named.lock().retain(|known, _| *known != name && name != "all");
}

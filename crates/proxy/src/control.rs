//! The statements that begin and end transactions. No word of one is passed over.

use crate::error::{Error, NOT_SUPPORTED};
use crate::text::Text;
use crate::words::Words;

pub enum Control {
    Begin { is_read_only: Option<bool> },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

impl Control {
    pub fn parse(text: &Text<'_>) -> Result<Control, Error> {
        let (verb, mut words) = (text.word(0), Words { text, at: 1 });
        if !["savepoint", "release"].contains(&&*verb) {
            _ = words.take(&["transaction"]) || words.take(&["work"]);
        }
        let savepoint = |words: &mut Words<'_, '_>| {
            _ = !text.word(words.at + 1).is_empty() && words.take(&["savepoint"]);
            words.word()
        };
        let control = match &*verb {
            "begin" | "start" => Control::Begin { is_read_only: modes(&mut words)? },
            "savepoint" => Control::Savepoint(words.word()?),
            "release" => Control::Release(savepoint(&mut words)?),
            "rollback" if words.take(&["to"]) => Control::RollbackTo(savepoint(&mut words)?),
            _ if words.take(&["prepared"]) || words.take(&["and", "chain"]) => {
                return Err(Error::new(NOT_SUPPORTED, "write a plain COMMIT or ROLLBACK"));
            }
            _ => {
                words.take(&["and", "no", "chain"]);
                if ["commit", "end"].contains(&&*verb) { Control::Commit } else { Control::Rollback }
            }
        };
        words.finish().map(|()| control)
    }
}

/// Reads the modes with which a statement ends. Returns whether they say `READ ONLY`, if they say either.
pub fn modes(words: &mut Words<'_, '_>) -> Result<Option<bool>, Error> {
    let mut is_read_only = None;
    loop {
        words.take(&["isolation", "level"]);
        if ["repeatable", "serializable", "snapshot"].iter().any(|level| words.take(&[level])) {
            let why = "each query reads its own snapshot, as in READ COMMITTED. For several queries on one, keep it with \
                       `trefoil snapshots keep`, and write SET snapshot = N";
            return Err(Error::new(NOT_SUPPORTED, why));
        }
        let needless: [&[&str]; 4] =
            [&["read", "committed"], &["read", "uncommitted"], &["deferrable"], &["not", "deferrable"]];
        if let Some(access) = ["only", "write"].into_iter().find(|access| words.take(&["read", access])) {
            is_read_only = Some(access == "only");
        } else if !needless.iter().any(|mode| words.take(mode)) {
            return words.finish().map(|()| is_read_only);
        }
        words.take_sign(',');
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_semicolon_is_an_error() {
        for sql in [
            "BEGIN",
            "START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY NOT DEFERRABLE",
            "COMMIT WORK AND NO CHAIN",
            "ABORT",
            "SAVEPOINT a",
            "RELEASE SAVEPOINT a",
            "ROLLBACK TRANSACTION TO a",
        ] {
            assert!(Control::parse(&Text::new(sql).unwrap()).is_ok(), "{sql}");
            assert!(Control::parse(&Text::new(&format!("{sql} TRUNCATE t")).unwrap()).is_err(), "{sql}");
        }
    }
}

//! The *check value* of the hospitals' token key. The schema has it, so all three operators sign it, and hospitals learn
//! the one in force from the parties. The argument is in `journal/token-keys.md`.

use std::fmt;
use std::str::FromStr;

use sqlparser::ast::{CommentObject, Statement};

/// It lacks the prefix of other declarations, since the parties need not heed it. So a release that does not know it
/// reads a stored schema just the same.
const DECLARATION: &str = "token key check value ";

/// Tells one token key from all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenCheck(pub u64);

impl TokenCheck {
    /// The statement by which a schema names it.
    pub fn declaration(&self) -> String {
        format!("COMMENT ON SCHEMA public IS '{DECLARATION}{self}';")
    }

    /// The value that the `statements` declare, or why they declare none that is clear.
    pub(crate) fn declared_in(statements: &[Statement]) -> Result<Option<TokenCheck>, String> {
        let mut values = statements.iter().filter_map(|statement| match statement {
            Statement::Comment { object_type: CommentObject::Schema, comment, .. } => {
                Some(comment.as_deref()?.strip_prefix(DECLARATION)?.parse())
            }
            _ => None,
        });
        match (values.next().transpose()?, values.next()) {
            (_, Some(_)) => Err("the token key's check value is declared twice".to_owned()),
            (value, None) => Ok(value),
        }
    }
}

impl fmt::Display for TokenCheck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for TokenCheck {
    type Err = String;

    /// The error does not repeat the text, which may be the key itself.
    fn from_str(text: &str) -> Result<TokenCheck, String> {
        let value = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        value.map(TokenCheck).ok_or_else(|| {
            "a check value is the 16 hexadecimal digits that `trefoil token --check-value` prints".to_owned()
        })
    }
}

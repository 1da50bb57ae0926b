//! Comments on a pattern of columns. Each becomes a plain comment on every column that it fits, and is checked as one.

use std::collections::{BTreeMap, BTreeSet};

use sqlparser::ast::{CommentObject, Ident, ObjectName, Statement};

use super::{is_pattern, matches, tables_named};
use crate::ddl::{last_name, name};
use crate::partition;
use crate::privacy::{Privacy, declared_word};

/// For each table and column, the last comment whose pattern fits it. One that declares a partition says nothing of
/// privacy, and is kept apart.
#[derive(Default)]
pub(super) struct Patterns(BTreeMap<(String, String, bool), Option<String>>);

/// The table and the column that a statement comments on, and the comment.
fn parts(statement: &Statement) -> Option<(String, String, &Option<String>)> {
    let Statement::Comment { object_type: CommentObject::Column, object_name, comment, .. } = statement
    else {
        return None;
    };
    let [.., table, column] = &object_name.0[..] else { return None };
    Some((name(table.as_ident()?), name(column.as_ident()?), comment))
}

pub(super) fn has_pattern(statement: &Statement) -> bool {
    parts(statement).is_some_and(|(table, column, _)| is_pattern(&table) || is_pattern(&column))
}

impl Patterns {
    pub fn add(
        &mut self,
        statement: &Statement,
        earlier: &mut [Statement],
        vocabulary: &BTreeSet<String>,
    ) -> Result<(), String> {
        let (tables, columns, comment) = parts(statement).expect("it has a pattern");
        // A later one could otherwise take the place of a declaration, and declare nothing.
        let is_partition = declared_word(comment.as_deref().unwrap_or_default())? == partition::WORD;
        let mut fits = false;
        for table in tables_named(&tables, earlier, vocabulary) {
            for column in table.columns.iter().map(|it| name(&it.name)).filter(|it| matches(&columns, it)) {
                self.0.insert((last_name(&table.name), column, is_partition), comment.clone());
                fits = true;
            }
        }
        if fits { Ok(()) } else { Err("there is no such column".to_owned()) }
    }

    /// A comment goes with its column, as a constraint does.
    pub fn forget(&mut self, table: &str, column: &str, statements: &mut Vec<Statement>) {
        self.0.retain(|fitted, _| (&*fitted.0, &*fitted.1) != (table, column));
        statements.retain(|statement| parts(statement).is_none_or(|it| (&*it.0, &*it.1) != (table, column)));
    }

    /// A declaration without a pattern comes first, and so does its restriction of the same name in other tables.
    pub fn spell_out(mut self, statements: &mut Vec<Statement>) {
        for (table, column, comment) in statements.iter().filter_map(parts) {
            let Ok(word) = declared_word(comment.as_deref().unwrap_or_default()) else { continue };
            let is_partition = word == partition::WORD;
            let restricts = !is_partition && word != Privacy::Ordinary.name();
            self.0.retain(|it, _| it.1 != column || it.2 != is_partition || it.0 != table && !restricts);
        }
        statements.extend(self.0.into_iter().map(|((table, column, _), comment)| Statement::Comment {
            object_type: CommentObject::Column,
            object_name: ObjectName::from([table, column].map(|it| Ident::with_quote('"', it)).to_vec()),
            comment,
            if_exists: false,
        }));
    }
}

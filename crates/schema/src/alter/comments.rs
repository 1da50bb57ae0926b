//! Comments on a pattern of columns. Each becomes a plain comment on every column that it fits, and is checked as one.

use std::collections::{BTreeMap, BTreeSet};

use sqlparser::ast::{CommentObject, Ident, ObjectName, Statement};

use super::{is_pattern, matches, tables_named};
use crate::ddl::{last_name, name};
use crate::partition;
use crate::privacy::{PREFIX, Privacy, SENSITIVE, declared_word};

/// The declarations that no statement spells out.
#[derive(Default)]
pub(super) struct Patterns {
    /// For each table and column, the word of the last pattern that fits. That of a partition is kept apart.
    last: BTreeMap<(String, String, bool), String>,
    /// Those of patterns, unless a later one has overridden them.
    fitted: BTreeSet<Declared>,
    /// The restrictions that renamed columns had under an earlier name.
    carried: BTreeSet<Declared>,
}

/// One word on one column.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Declared {
    pub table: String,
    pub column: String,
    pub word: String,
    /// Whether it also holds for the columns of that name in other tables.
    pub spreads: bool,
}

impl Declared {
    fn by(statement: &Statement) -> Option<Declared> {
        let (table, column, comment) = parts(statement)?;
        Some(Declared { table, column, word: declared_word(comment.as_deref()?).ok()?, spreads: true })
    }

    fn is_on(&self, table: &str, column: &str) -> bool {
        self.table == table && self.column == column
    }

    /// Whether this word takes the place of the `other`'s. `sensitive` and `identifier` add to any restriction.
    fn overrides(&self, other: &Declared) -> bool {
        let settles = [Privacy::Ordinary.name(), Privacy::Patient.name()].contains(&&*self.word);
        let are_on_privacy = self.word != partition::WORD && other.word != partition::WORD;
        self.word == other.word || are_on_privacy && (settles || other.word == Privacy::Ordinary.name())
    }
}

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
        let word = declared_word(comment.as_deref().unwrap_or_default())?;
        let mut fits = false;
        for table in tables_named(&tables, earlier, vocabulary) {
            for column in table.columns.iter().map(|it| name(&it.name)).filter(|it| matches(&columns, it)) {
                let new =
                    Declared { table: last_name(&table.name), column, word: word.clone(), spreads: true };
                self.fitted.retain(|old| !(old.is_on(&new.table, &new.column) && new.overrides(old)));
                self.last
                    .insert((new.table.clone(), new.column.clone(), word == partition::WORD), word.clone());
                self.fitted.insert(new);
                fits = true;
            }
        }
        if fits { Ok(()) } else { Err("there is no such column".to_owned()) }
    }

    /// A comment goes with its column, as a constraint does.
    pub fn forget(&mut self, table: &str, column: &str, statements: &mut Vec<Statement>) {
        self.fitted.retain(|it| !it.is_on(table, column));
        self.carried.retain(|it| !it.is_on(table, column));
        self.last.retain(|it, _| (&*it.0, &*it.1) != (table, column));
        statements.retain(|statement| parts(statement).is_none_or(|it| (&*it.0, &*it.1) != (table, column)));
    }

    /// A restriction goes with its column, and still holds for a new column of the old name.
    pub fn rename(&mut self, table: &str, column: &str, now: &str, statements: &[Statement]) {
        let mut all = Vec::from_iter(self.carried.extract_if(.., |it| it.is_on(table, column)));
        all.extend(statements.iter().filter_map(Declared::by).chain(self.fitted.iter().cloned()));
        for declared in all.into_iter().filter(|it| it.is_on(table, column)) {
            let names_somebody =
                [Privacy::Patient.name(), Privacy::Identifier.name()].contains(&&*declared.word);
            let word = if names_somebody { Privacy::Identifier.name() } else { SENSITIVE };
            if names_somebody || declared.word == SENSITIVE {
                self.carried.insert(Declared { column: now.to_owned(), word: word.to_owned(), ..declared });
            }
        }
    }

    /// A declaration without a pattern comes first, and so does its restriction of the same name in other tables.
    /// A column gets one comment. Returns all the words that still hold, since restrictions add up.
    pub fn spell_out(mut self, statements: &mut Vec<Statement>) -> BTreeSet<Declared> {
        let mut all = self.fitted;
        all.retain(|old| {
            !self.carried.iter().any(|new| old.is_on(&new.table, &new.column) && new.overrides(old))
        });
        all.extend(self.carried);
        for plain in statements.iter().filter_map(Declared::by) {
            let restricts = ![partition::WORD, Privacy::Ordinary.name()].contains(&&*plain.word);
            let is_partition = plain.word == partition::WORD;
            self.last.retain(|it, _| {
                it.1 != plain.column || it.2 != is_partition || it.0 != plain.table && !restricts
            });
            let overridden = Vec::from_iter(all.extract_if(.., |it| {
                it.column == plain.column && (restricts || it.table == plain.table) && plain.overrides(it)
            }));
            // Only a comment on its own table takes `sensitive` from a column.
            let kept = overridden.into_iter().filter(|it| it.word == SENSITIVE && it.table != plain.table);
            all.extend(kept.map(|it| Declared { spreads: false, ..it }));
        }
        statements.extend(self.last.into_iter().map(|((table, column, _), word)| Statement::Comment {
            object_type: CommentObject::Column,
            object_name: ObjectName::from([table, column].map(|it| Ident::with_quote('"', it)).to_vec()),
            comment: Some(format!("{PREFIX} {word}")),
            if_exists: false,
        }));
        all
    }
}

//! Prints a table for the parties. Nothing is read back from this text.

use super::version::{Part, Rows};
use super::{Table, cast, extract, listed, quoted, type_of};
use crate::views::AFTER_QUERY;

impl Part {
    /// Adds the rows of another list, if both are lists for the same columns. A driver may insert a list row by row.
    pub(super) fn join(&mut self, other: &Part) -> bool {
        let are_alike = self.is_list && other.is_list && self.targets == other.targets;
        if are_alike {
            self.query.extend([", ", other.query["VALUES".len()..].trim_start()]);
        }
        are_alike
    }
}

impl Table {
    /// The queries of its rows, each with the places of the statements that it comes from.
    pub(super) fn parts(&self) -> Vec<(Part, Vec<usize>)> {
        let mut parts = Vec::<(Part, Vec<usize>)>::new();
        for (place, change) in self.changes.iter().enumerate().filter(|(_, change)| change.rows == Rows::Own)
        {
            match parts.iter_mut().position(|(part, _)| part.join(&change.part)) {
                Some(joined) => parts[joined].1.push(place),
                None => parts.push((change.part.clone(), vec![place])),
            }
        }
        parts
    }

    /// As a common table expression.
    pub(super) fn definition(&self, name: &str) -> String {
        let query = match &Vec::from_iter(self.parts().into_iter().map(|(part, _)| part))[..] {
            [] => format!("SELECT {} WHERE false", self.select_list(&[])),
            [only] if only.targets == self.own_targets() && !self.is_declared => only.query.clone(),
            parts => Vec::from_iter(parts.iter().map(|part| self.operand(part))).join(" UNION ALL "),
        };
        let options = self.max_rows.filter(|_| self.snapshot.is_some()).map_or(String::new(), |rows| {
            let joins = self.join_rows.map_or(String::new(), |rows| format!(", join_rows = {rows}"));
            format!("WITH (max_rows = {rows}{joins}) ")
        });
        let columns = listed(self.columns.iter().map(|column| quoted(&column.name)));
        let head = if self.is_extract { extract::HEAD.to_owned() } else { format!("({columns}) AS TABLE ") };
        format!("{}{head}{options}({query}{AFTER_QUERY}", quoted(name))
    }

    fn own_targets(&self) -> Vec<(usize, String)> {
        self.columns.iter().map(type_of).enumerate().collect()
    }

    /// A part is a table by itself, so that no later one changes how its ties are broken.
    pub(super) fn operand(&self, Part { query, targets, .. }: &Part) -> String {
        let columns = listed(targets.iter().map(|(place, _)| format!("c{place}")));
        format!(
            "(WITH part({columns}) AS TABLE ({query}{AFTER_QUERY} SELECT {} FROM part)",
            self.select_list(targets)
        )
    }

    fn select_list(&self, targets: &[(usize, String)]) -> String {
        listed(self.columns.iter().enumerate().map(|(place, column)| {
            match targets.iter().find(|target| target.0 == place) {
                Some((_, own)) if *own == type_of(column) => format!("c{place}"),
                Some(_) => cast(&format!("c{place}"), column),
                None => cast("NULL", column),
            }
        }))
    }

    /// A query of all its rows.
    pub(super) fn rows(&self, name: &str) -> String {
        format!("WITH {} SELECT * FROM {}", self.definition(name), quoted(name))
    }
}

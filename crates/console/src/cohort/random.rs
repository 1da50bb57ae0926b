//! Random definitions, for tests.

use serde_json::{Value, json};
use trefoil_judge::Choices;

use super::*;

pub const OMOP: &str = include_str!("../../../../presets/omop/schema.sql");

/// Draws what the page can put together.
pub struct Builder<'a> {
    schema: &'a Schema,
    pub choices: Choices,
}

impl<'a> Builder<'a> {
    pub fn new(schema: &'a Schema, seed: u64) -> Builder<'a> {
        Builder { schema, choices: Choices::random(seed) }
    }

    pub fn cohort(&mut self) -> Value {
        let entry = self.table(|source| source.date().is_some());
        let rules: Vec<_> = (0..self.choices.below(4)).map(|_| self.rule()).collect();
        let strata: Vec<_> = (0..self.choices.below(3)).map(|_| self.stratum(&entry)).collect();
        json!({"entry": self.events(&entry), "rules": rules, "strata": strata})
    }

    pub fn cohort_with_alternatives(&mut self) -> Value {
        let mut cohort = self.cohort();
        for rule in cohort["rules"].as_array_mut().unwrap() {
            rule["or"] = (0..=self.choices.below(2)).map(|_| self.rule()).collect();
        }
        if self.choices.chance(50) {
            let other = self.table(|source| source.date().is_some());
            (cohort["or"], cohort["strata"]) = (json!([self.events(&other)]), json!([{"kind": "year"}]));
        }
        cohort
    }

    pub(super) fn table(&mut self, fits: impl Fn(&Source) -> bool) -> Source<'a> {
        let sources = self.schema.tables.iter().filter_map(|table| Source::of(self.schema, &table.name).ok());
        let mut sources: Vec<_> = sources.filter(fits).collect();
        sources.swap_remove(self.choices.below(sources.len()))
    }

    pub(super) fn column(
        &mut self,
        source: &Source<'a>,
        fits: impl Fn(&Column) -> bool,
    ) -> Option<&'a Column> {
        let columns =
            source.table.columns.iter().filter(|it| !it.may_identify() && !it.is_sensitive && fits(it));
        let columns: Vec<_> = columns.collect();
        (!columns.is_empty()).then(|| self.choices.pick(&columns))
    }

    pub(super) fn events(&mut self, source: &Source<'a>) -> Value {
        let filters: Vec<_> = (0..self.choices.below(3)).map(|_| self.filter(source)).collect();
        json!({"table": source.table.name, "filters": filters})
    }

    fn filter(&mut self, source: &Source<'a>) -> Value {
        let column = self.column(source, |_| true).unwrap();
        let show = |ordinal| column.ty.datum(ordinal).unwrap().to_string();
        let values = match &column.domain {
            &Domain::Range { min, max } => vec![show((min + 1).min(max)), show(min)],
            Domain::Ordinals(list) => vec![show(list[0]), show(list[list.len() - 1])],
            Domain::Strings(strings) => strings[..2].to_vec(),
            Domain::Text { .. } => vec!["E".to_owned(), "'".to_owned()],
        };
        let prefix = if column.ty.ordinals().is_none() { "starts_with" } else { "is_not" };
        let test =
            self.choices.pick(&["is", "is_not", "at_least", "at_most", "is_missing", "is_known", prefix]);
        json!({"column": column.name, "test": test, "values": values[..2 - usize::from(test.starts_with("at"))]})
    }

    pub(super) fn years(&mut self) -> (&'a str, &'a str) {
        let source = self.table(|source| source.table.columns.iter().any(holds_years));
        (&source.table.name, &self.column(&source, holds_years).unwrap().name)
    }

    pub fn rule(&mut self) -> Value {
        let excludes = self.choices.chance(40);
        if self.choices.chance(20) {
            let ((table, column), to) = (self.years(), self.choices.pick(&[None, Some(64)]));
            let years = json!({"from": 18, "to": to});
            return json!({"kind": "age", "excludes": excludes, "table": table, "column": column, "years": years});
        }
        let source = self.table(|_| true);
        let date = source.date().or_else(|| self.column(&source, |column| column.ty == Type::Date));
        let (from, to) =
            self.choices.pick(&[(-365, -1), (0, 30), (7, 90), (-30, 30), (0, 0), (-999, -1), (1, 999)]);
        let days = json!({"from": (from > -999).then_some(from), "to": (to < 999).then_some(to)});
        let window =
            date.filter(|_| self.choices.chance(80)).map(|it| json!({"column": it.name, "days": days}));
        let at_least = if source.date().is_some() { self.choices.pick(&[1, 1, 2, 5]) } else { 1 };
        let events = self.events(&source);
        json!({"kind": "events", "excludes": excludes, "events": events, "at_least": at_least, "window": window})
    }

    fn stratum(&mut self, entry: &Source) -> Value {
        let source = self.table(|source| source.date().is_none() || source.table.name == entry.table.name);
        let column = self.column(&source, |it| values_of(it) <= MAX_GROUPS || it.ty.scale().is_some());
        match (self.choices.below(4), column) {
            (0, _) | (_, None) => json!({"kind": "year"}),
            (1, _) => {
                let (table, column) = self.years();
                json!({"kind": "age", "table": table, "column": column, "cuts": [18, 65]})
            }
            (_, Some(column)) => {
                let cuts = if values_of(column) <= MAX_GROUPS { json!([]) } else { json!([1, 10]) };
                json!({"kind": "column", "table": source.table.name, "column": column.name, "cuts": cuts})
            }
        }
    }
}

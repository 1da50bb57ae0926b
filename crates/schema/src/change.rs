//! What a new schema changes, and whether stored rows can follow it.
//!
//! Nobody may look at the rows, so a change is allowed only if *every* row that the old schema admits has a
//! place in the new one. That is transitive, so a batch of any age can be brought straight to the newest schema.
//! Tables and columns are matched by name.

use std::fmt;

use crate::{Column, Domain, HOSPITAL_COLUMN, Privacy, Schema, SchemaError, Table, TablePrivacy, Type};

/// One difference between two schemas, for the operators who are to sign it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The table, or `table.column`.
    pub subject: String,
    /// What happens to it.
    pub description: String,
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.subject, self.description)
    }
}

/// The changes from `old` to `new`, if rows that were stored under `old` can follow all of them.
pub(crate) fn between(old: &Schema, new: &Schema) -> Result<Vec<Change>, SchemaError> {
    let mut comparison = Comparison::default();
    for table in old.tables.iter().filter(|table| new.table(&table.name).is_none()) {
        comparison.refuse(&table.name, "is dropped, renamed or made public, but hospitals' batches hold it");
    }
    for table in &new.tables {
        match old.table(&table.name) {
            Some(earlier) => {
                comparison.tables(earlier, table);
                comparison.new_patient(earlier, table, new.token_check.is_some());
                if old.token_check.is_some() {
                    comparison.bare_columns(earlier, table);
                }
            }
            None => {
                comparison.allow(&table.name, format!("is a new table, with {}", column_names(table)));
                comparison.declarations(None, table);
                comparison.partitions(None, table);
            }
        }
    }
    comparison.presumed_patient(old, new);
    comparison.public_tables(old, new);
    comparison.token_key(old, new);
    comparison.refused.extend(new.unlike_patients().filter(|_| old.unlike_patients().is_none()));
    if comparison.refused.is_empty() {
        return Ok(comparison.allowed);
    }
    let reasons: Vec<String> = comparison.refused.iter().map(Change::to_string).collect();
    Err(SchemaError::new(format!("the stored data cannot follow it: {}", reasons.join("; "))))
}

#[derive(Default)]
struct Comparison {
    allowed: Vec<Change>,
    refused: Vec<Change>,
}

impl Comparison {
    fn allow(&mut self, subject: &str, description: impl Into<String>) {
        self.allowed.push(Change { subject: subject.to_owned(), description: description.into() });
    }

    fn refuse(&mut self, subject: &str, description: impl Into<String>) {
        self.refused.push(Change { subject: subject.to_owned(), description: description.into() });
    }

    fn tables(&mut self, old: &Table, new: &Table) {
        let subject = |column: &Column| format!("{}.{}", new.name, column.name);
        for column in old.columns.iter().filter(|column| new.column(&column.name).is_none()) {
            self.refuse(&subject(column), "is dropped or renamed, but hospitals' batches hold it");
        }
        for column in &new.columns {
            match old.column(&column.name) {
                Some(earlier) => self.columns(&subject(column), earlier, column),
                None => self.new_column(&subject(column), column),
            }
        }
        self.declarations(Some(old), new);
        self.partitions(Some(old), new);
        self.rules(old, new);
        self.unique_keys(old, new);
        match (old.index(), new.index()) {
            (before, now) if before == now => {}
            (_, now) if now.is_empty() => self.allow(&new.name, "loses its index"),
            (_, now) => self.allow(&new.name, format!("is sorted anew, by ({})", now.join(", "))),
        }
    }

    fn token_key(&mut self, old: &Schema, new: &Schema) {
        const SEND_AGAIN: &str = "Queries are refused while rows under two check values are current. Rows from before the first check value \
             are taken to have its key";
        match new.token_check {
            now if now == old.token_check => {}
            Some(now) => {
                self.allow("the token key", format!("must now have the check value {now}. {SEND_AGAIN}"))
            }
            None => {
                self.refuse("the token key", "loses its check value, but hospitals' batches have its tokens")
            }
        }
    }

    /// Hospitals hash the patient's column, and the policy counts by it. So only a declaration about its own table takes
    /// that role from a presumed patient, and no index takes it from any.
    fn presumed_patient(&mut self, old: &Schema, new: &Schema) {
        let presumed = new.tables.iter().flat_map(|table| &table.columns).find(|it| it.is_presumed_patient);
        for table in &old.tables {
            let Some(patient) = table.patient_column().map(|number| &table.columns[number]) else { continue };
            let has_lapsed = |now: &Table| {
                now.patient_column().is_none()
                    && now.column(&patient.name).is_some_and(|it| it.privacy == Privacy::Undeclared)
            };
            let (cause, otherwise) = match presumed {
                Some(presumed) if presumed.name != patient.name => (
                    format!("most tables are indexed by {}", presumed.name),
                    "to move the patient, declare the new column instead",
                ),
                None if patient.is_presumed_patient && new.table(&table.name).is_some_and(has_lapsed) => (
                    "it is presumed to be only while it is indexed and no patient is declared".to_owned(),
                    "if it names no patient, declare it 'trefoil: identifier' instead",
                ),
                _ => continue,
            };
            let subject = format!("{}.{}", table.name, patient.name);
            let why = format!(
                "would cease to be the patient, since {cause}; add COMMENT ON COLUMN {subject} IS 'trefoil: patient'; \
                 {otherwise}"
            );
            self.refuse(&subject, why);
        }
    }

    /// Whoever signs must see where hospitals will send bare identifiers.
    fn bare_columns(&mut self, old: &Table, new: &Table) {
        let was_hashed = |column: &&Column| old.column(&column.name).is_some_and(Column::names_patients);
        for column in new.columns.iter().filter(was_hashed).filter(|it| !it.names_patients()) {
            let subject = format!("{}.{}", new.name, column.name);
            self.allow(
                &subject,
                "is no longer hashed by the token key, so later rows may have record numbers there",
            );
        }
    }

    /// Whoever signs must see which stored rows the opt-out lists will miss.
    fn new_patient(&mut self, old: &Table, new: &Table, has_token_key: bool) {
        let Some(patient) = new.patient_column().map(|number| &new.columns[number].name) else { return };
        let (flaw, effect) = match old.column(patient) {
            None => ("is NULL", ""),
            Some(stored) if has_token_key && !stored.names_patients() => (
                "was not hashed",
                ". Queries on the table are refused meanwhile, if that hospital has a list",
            ),
            Some(_) => return,
        };
        let description = format!(
            "becomes the patient, and {flaw} in stored rows. No opt-out list reaches those until their hospital has sent \
             them again{effect}"
        );
        self.allow(&format!("{}.{patient}", new.name), description);
    }

    /// Whoever signs must see what the disclosure policy will let through.
    fn declarations(&mut self, old: Option<&Table>, new: &Table) {
        let before = old.map_or(TablePrivacy::Undeclared, |old| old.privacy);
        if before != new.privacy {
            let (before, now) = (before.name(), new.privacy.name());
            self.allow(&new.name, format!("goes from {before} to {now} for the disclosure policy"));
        }
        for column in &new.columns {
            let earlier = old.and_then(|old| old.column(&column.name)).map(Column::declaration);
            let is_news = earlier
                .as_ref()
                .map_or(column.privacy == Privacy::Ordinary, |it| *it != column.declaration());
            if is_news {
                let (before, now) =
                    (earlier.as_deref().unwrap_or(Privacy::Undeclared.name()), column.declaration());
                let subject = format!("{}.{}", new.name, column.name);
                self.allow(&subject, format!("goes from {before} to {now} for the disclosure policy"));
            }
        }
    }

    /// Whoever signs must see what becomes public.
    fn partitions(&mut self, old: Option<&Table>, new: &Table) {
        let names = |table: &Table| {
            let columns = table.partitioning.counted().into_iter().chain(table.partitioning.date);
            Vec::from_iter(columns.map(|column| format!("{}.{}", table.name, table.columns[column].name)))
        };
        let (before, now) = (old.map(names).unwrap_or_default(), names(new));
        for name in before.iter().filter(|name| !now.contains(name)) {
            self.allow(name, "is no longer a partition");
        }
        for name in now.iter().filter(|name| !before.contains(name)) {
            self.allow(
                name,
                "becomes a partition: the parties will learn each later batch's rough counts by it",
            );
        }
        match (old.and_then(Table::describe_caps), new.describe_caps()) {
            (before, now) if before == now => {}
            (_, None) => self.allow(&new.name, "loses its caps"),
            (_, Some(now)) => {
                let effect = "later batches are padded to them, and a cap that binds shows its count";
                self.allow(&new.name, format!("now has the caps {now}: {effect}"));
            }
        }
    }

    fn new_column(&mut self, subject: &str, column: &Column) {
        if column.name == HOSPITAL_COLUMN {
            self.refuse(subject, "is new, but the stored rows do not say which hospital sent them");
        } else if column.has_default {
            self.refuse(subject, "is new and has a DEFAULT, but it would be NULL in stored rows");
        } else if column.nullable {
            self.allow(subject, format!("is a new column of type {}, and NULL in stored rows", column.ty));
        } else {
            self.refuse(subject, "is new and NOT NULL, but the stored rows have no value for it");
        }
    }

    fn columns(&mut self, subject: &str, old: &Column, new: &Column) {
        match (old.nullable, new.nullable) {
            (true, false) => self.refuse(subject, "becomes NOT NULL, but stored rows may be NULL there"),
            (false, true) => self.allow(subject, "may now be NULL"),
            _ => {}
        }
        let Some(factor) = old.ty.factor_to(new.ty) else {
            return self.refuse(subject, format!("cannot go from {} to {} without loss", old.ty, new.ty));
        };
        let [before, now] = [old, new].map(|column| match column.ty {
            Type::Text { bytes } if column.is_padded => format!("CHAR({bytes})"),
            ty => ty.to_string(),
        });
        if !old.is_padded && new.is_padded && old.may_end_in_a_space() {
            let why = "stored texts may differ only in the spaces at their end";
            self.refuse(subject, format!("cannot go from {before} to {now} without loss, since {why}"));
        } else if before != now {
            self.allow(subject, format!("goes from {before} to {now}"));
        }
        if let Some(value) = lost_value(old, new, factor) {
            self.refuse(subject, format!("{}, but stored rows may hold {value}", new.rule()));
        } else if old.domain != new.domain {
            self.allow(subject, describe_widening(old, new));
        }
    }

    fn rules(&mut self, old: &Table, new: &Table) {
        let has = |table: &Table, text: &str| table.rules.iter().any(|rule| rule.text == text);
        for rule in old.rules.iter().filter(|rule| !has(new, &rule.text)) {
            self.allow(&new.name, format!("loses CHECK ({})", rule.text));
        }
        for rule in new.rules.iter().filter(|rule| !has(old, &rule.text)) {
            if rule.holds_where_null(&|column| old.column(&new.columns[column].name).is_none()) {
                self.allow(&new.name, format!("gains CHECK ({})", rule.text));
            } else {
                self.refuse(&new.name, format!("gains CHECK ({}), which stored rows may break", rule.text));
            }
        }
    }

    fn unique_keys(&mut self, old: &Table, new: &Table) {
        let [before, now] =
            [old, new].map(|table| Vec::from_iter(table.unique_keys.iter().map(|key| key.describe(table))));
        for key in before.iter().filter(|key| !now.contains(key)) {
            self.allow(&new.name, format!("loses the {key}"));
        }
        for key in now.iter().filter(|key| !before.contains(key)) {
            let description = format!(
                "gains the {key}. The change waits for as long as two stored rows of one hospital share it, and \
                 `trefoil status` then names that hospital"
            );
            self.allow(&new.name, description);
        }
        match [old, new].map(Table::describe_row_key) {
            [before, now] if before == now => {}
            [_, now] if now.is_empty() => self.allow(&new.name, "can no longer be corrected by a key"),
            [_, now] => self.allow(&new.name, format!("is now corrected by ({now})")),
        }
    }

    /// Their rows are part of the schema, so they can change in any way.
    fn public_tables(&mut self, old: &Schema, new: &Schema) {
        for gone in old.references.iter().filter(|it| new.reference(&it.table.name).is_none()) {
            self.allow(&gone.table.name, "is no longer a public table");
        }
        for reference in &new.references {
            let (name, rows) = (&reference.table.name, reference.rows.len());
            match old.reference(name) {
                Some(earlier) if earlier == reference => {}
                _ if reference.is_in_vocabulary => {
                    self.allow(name, "is a public table, with the vocabulary's rows")
                }
                None => self.allow(name, format!("is a new public table of {rows} rows")),
                Some(earlier) => self
                    .allow(name, format!("is replaced: it had {} rows, and has {rows}", earlier.rows.len())),
            }
        }
        if old.vocabulary != new.vocabulary {
            let now =
                new.vocabulary.as_ref().map_or("is dropped".to_owned(), |it| format!("is now {}", it.id));
            self.allow("the vocabulary", now);
        }
    }
}

/// A value that `old` allows and `new` does not, as a message would quote it.
pub(crate) fn lost_value(old: &Column, new: &Column, factor: i128) -> Option<String> {
    let is_lost = |ordinal: &i128| !ordinal.checked_mul(factor).is_some_and(|it| new.domain.has_ordinal(it));
    let ordinal = match (&old.domain, &new.domain) {
        (&Domain::Range { min, max }, Domain::Range { .. }) => [min, max].into_iter().find(is_lost),
        // The search ends within the length of the list.
        (&Domain::Range { min, max }, _) => (min..=max).find(is_lost),
        (Domain::Ordinals(list), _) => list.iter().copied().find(is_lost),
        (Domain::Strings(strings), _) => {
            let mut texts = strings.iter().map(|text| if new.is_padded { text } else { old.compared(text) });
            return texts.find(|text| !new.domain.has_text(text)).map(|text| format!("'{text}'"));
        }
        (Domain::Text { bytes }, Domain::Text { bytes: room }) if bytes <= room => None,
        (Domain::Text { bytes }, _) => return Some(format!("any text of up to {bytes} bytes")),
    };
    ordinal.map(|ordinal| old.show(ordinal))
}

fn describe_widening(old: &Column, new: &Column) -> String {
    let gained: Vec<String> = match &new.domain {
        Domain::Strings(strings) => {
            strings.iter().filter(|text| !old.domain.has_text(text)).map(|text| format!("'{text}'")).collect()
        }
        Domain::Ordinals(list) if old.ty == new.ty => {
            list.iter().filter(|&&it| !old.domain.has_ordinal(it)).map(|&it| new.show(it)).collect()
        }
        _ => Vec::new(),
    };
    if gained.is_empty() { format!("now {}", new.rule()) } else { format!("gains {}", gained.join(", ")) }
}

fn column_names(table: &Table) -> String {
    table.columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>().join(", ")
}

//! Repeats a table's statements under one schema, and perhaps on another day.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use trefoil_schema::Schema;

use super::bind::Basis;
use super::renewal::Renewal;
use super::version::{Action, Change, Link, Part, Rows, Source};
use super::{Table, Tables, legacy, meaning};
use crate::error::{BAD_QUERY, DATA_EXCEPTION, Error, NOT_SUPPORTED};
use crate::session::schema_of;
use crate::text::Text;
use crate::views::View;

/// What becomes of each `CURRENT_DATE`, in the table's sources too.
#[derive(Clone, Copy)]
pub(super) enum Day {
    Stays,
    /// If the session's zone has no known day, the planner refuses the date.
    MovesTo(Option<i32>),
}

impl Tables<'_> {
    /// The `old` table's statements on the snapshot that the `table` has been put on. Without a `renewal`, their sources
    /// are read as they were.
    pub(super) async fn repeat(
        &self,
        old: &View,
        table: Table,
        day: Day,
        mut renewal: Option<&mut Renewal>,
    ) -> Result<Table, Error> {
        let profile = &self.network.profile;
        let schema = schema_of(profile, table.snapshot.or(self.settings.snapshot())).await?;
        let meaning = meaning::check(profile, old, &schema).await;
        let mut replay = Replay { tables: self, schema: &schema, day, redated: BTreeMap::new() };
        let table = replay.run(old, table, renewal.as_deref_mut()).await;
        // A source may have been made again just because of the change of the schema.
        if meaning.is_err() && renewal.is_some_and(|renewal| renewal.has_new_sources) {
            let table = table?;
            let renewed = old.with_table(Table { snapshot: old.snapshot(), ..table.clone() })?;
            return meaning::check(profile, &renewed, &schema).await.map(|()| table);
        }
        meaning.and(table)
    }
}

struct Replay<'a> {
    tables: &'a Tables<'a>,
    schema: &'a Arc<Schema>,
    day: Day,
    /// By the id of the version with the earlier dates.
    redated: BTreeMap<String, Link>,
}

impl Replay<'_> {
    /// Binds the statements of the `table`, which is a version of the `subject`, one after the other.
    fn run<'f>(
        &'f mut self,
        subject: &'f View,
        table: Table,
        mut renewal: Option<&'f mut Renewal>,
    ) -> BoxFuture<'f, Result<Table, Error>> {
        Box::pin(async move {
            let profile = &self.tables.network.profile;
            let old = legacy::with_zoned_columns(&subject.name, table, self.schema).await?;
            let (mut table, mut doubts) = (Table { changes: Vec::new(), ..old.clone() }, Vec::new());
            for (place, earlier) in old.changes.iter().enumerate() {
                let mut change = Change { rows: Rows::Own, ..earlier.clone() };
                let mut has_new_sources = false;
                if let Some(renewal) = renewal.as_deref_mut() {
                    if !change.action.is_printed() {
                        has_new_sources = self.renew(subject, &old, &mut change, renewal).await?;
                    }
                    let checked =
                        renewal.check(profile, earlier, &change, old.rests_on(place), self.schema).await;
                    match checked {
                        Err(doubt) if !old.rests_on(place) => doubts.push((place, doubt)),
                        checked => checked?,
                    }
                }
                if !has_new_sources && self.stays_deleted(&subject.name, &old, place) {
                    table.changes.push(earlier.clone());
                    continue;
                }
                self.redate(&mut change).await?;
                if change.action.is_printed() {
                    if matches!(change.action, Action::Frozen) {
                        legacy::assign_again(profile, subject, &table, &mut change.part, self.schema).await?;
                    }
                    table.zone.clone_from(&change.zone);
                    table.changes.push(change);
                    continue;
                }
                change.part = Part::default();
                let basis = Basis::Repeated { schema: self.schema, has_new_sources };
                let bound = self.tables.bind(subject, &mut table, change, basis).await;
                bound.map_err(|error| match &renewal {
                    Some(renewal)
                        if has_new_sources
                            && [BAD_QUERY, NOT_SUPPORTED, DATA_EXCEPTION].contains(&error.code) =>
                    {
                        renewal.refusal(format!("cannot be made from its present sources: {}", error.message))
                    }
                    _ => error.without_place(),
                })?;
            }
            // A statement whose rows were all deleted is in doubt only if some now stay.
            doubts
                .into_iter()
                .find(|&(place, _)| table.rests_on(place))
                .map_or(Ok(table), |(_, doubt)| Err(doubt))
        })
    }

    /// Whether the rows of the statement in this `place` were all deleted, and would be again if it has no new source.
    /// That verdict holds under any schema, even one under which the statement could not be read.
    fn stays_deleted(&self, name: &str, table: &Table, place: usize) -> bool {
        let is_deletion = |change: &&Change| matches!(change.action, Action::Delete { .. });
        let is_redated = |change: &Change| matches!(self.day, Day::MovesTo(_)) && change.is_dated();
        // A condition that reads the table itself, perhaps through a view, needs the rows that it found there.
        let names_table = |deletion: &Change| {
            let is_named = |text: Text<'_>| {
                let has = |word: &str| text.words().iter().any(|it| it == word);
                has(name) && (has("from") || has("table"))
            };
            matches!(&deletion.action, Action::Delete { condition } if Text::new(condition).map_or(true, is_named))
        };
        let may_differ = |deletion: &Change| {
            is_redated(deletion) || deletion.read().next().is_some() || names_table(deletion)
        };
        let change = &table.changes[place];
        !is_deletion(&change)
            && !table.rests_on(place)
            && !is_redated(change)
            && !table.changes[place..].iter().filter(is_deletion).any(may_differ)
    }

    /// Gives a `change` of the `table` its present sources. Returns whether any is new.
    async fn renew(
        &mut self,
        subject: &View,
        table: &Table,
        change: &mut Change,
        renewal: &mut Renewal,
    ) -> Result<bool, Error> {
        let earlier = change.clone();
        renewal.resolve(table, change).await?;
        for source in &mut change.sources {
            // The table has replaced one of its name that it read, and that has sources too.
            if let Source::Version(link) = source
                && let Some(replaced) = link.table.clone().filter(|_| link.is_named_as(subject))
            {
                let replaced = self.run(link, replaced, Some(renewal)).await?;
                *link = Link::to(&link.with_table(replaced)?);
                self.redated.insert(link.id().to_owned(), link.clone());
            }
        }
        let has_new_sources = change.read().any(|source| !earlier.had(source));
        renewal.has_new_sources |= has_new_sources;
        Ok(has_new_sources)
    }

    async fn redate(&mut self, change: &mut Change) -> Result<(), Error> {
        let Day::MovesTo(day) = self.day else { return Ok(()) };
        change.day = change.day.and(day);
        legacy::redate(change, day);
        let mut read = Vec::from_iter(change.extract.iter_mut().filter(|_| change.reads_extract));
        read.extend(change.sources.iter_mut().filter_map(Source::version_mut));
        for link in read.into_iter().filter(|link| link.is_dated()) {
            if !self.redated.contains_key(link.id())
                && let Some(table) = link.table.clone()
            {
                let table = self.run(link, table, None).await?;
                self.redated.insert(link.id().to_owned(), Link::to(&link.with_table(table)?));
            }
            *link = self.redated[link.id()].clone();
        }
        Ok(())
    }
}

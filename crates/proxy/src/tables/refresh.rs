//! `REFRESH TABLE`: all the statements that have filled a table, on another snapshot and another day, with its sources as
//! they are now.

use std::sync::Arc;

use trefoil_client::retention::RetentionClient;
use trefoil_sandbox::planning::TableColumn;
use trefoil_schema::Schema;

use super::lineage::{Renewal, sources_first};
use super::{Table, Tables, assignment, columns_of, legacy, meaning, readable, type_of, with_nulls, zoned};
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED};
use crate::session::schema_of;
use crate::sources;
use crate::text::Text;
use crate::today::Dates;
use crate::views::View;

/// In a table's text, it comes before each date that was written as `CURRENT_DATE`.
const MARK: &str = "/* CURRENT_DATE */";

pub(super) fn with_dates_marked(query: &str) -> Result<String, Error> {
    let mut marked = query.to_owned();
    Text::new(query)?
        .current_dates()
        .rev()
        .for_each(|place| marked.insert_str(place.start, &format!(" {MARK}")));
    Ok(marked)
}

/// The text with `CURRENT_DATE` again for each date that is marked.
pub(super) fn without_dates(sql: &str) -> Result<String, Error> {
    let mut undated = sql.to_owned();
    for place in Text::new(sql)?.date_literals().rev().filter(|it| sql[..it.start].ends_with(MARK)) {
        undated.replace_range(place, "CURRENT_DATE");
    }
    Ok(undated)
}

impl Tables<'_> {
    /// Moves tables to the session's snapshot. The next query stores them.
    pub(super) async fn refresh(&self, names: Vec<String>, keeps_sources: bool) -> Result<(), Error> {
        let (profile, mut chosen) = (&self.network.profile, self.settings.snapshot());
        for name in &sources_first(names, &self.views.all()?) {
            let (old, mut table) = self.own_or_extract(name)?;
            let stays = self.stays_on_its_snapshot(&table).await?;
            let mut renewal = Renewal::new(name, &table, self.views, stays && table.snapshot != chosen)?;
            let mut parts = table.parts.clone();
            for part in parts.iter_mut().filter(|part| !part.is_list && !keeps_sources) {
                part.query = renewal.renewed(&part.query, None)?;
            }
            let reads_network = renewal.taken.iter().any(|source| self.reads_network(source));
            let is_of_constants = table.snapshot.is_none() && !reads_network;
            if !is_of_constants {
                let wanted = chosen.unwrap_or(RetentionClient::new(profile)?.newest().await?);
                self.keep(&mut table, wanted, chosen.is_none(), self.views.is_temporary(name)).await?;
                chosen = table.snapshot;
            }
            let schema = schema_of(profile, table.snapshot).await?;
            let earlier = schema_of(profile, old.snapshot()).await.ok();
            let unchanged = meaning::check(profile, &old, &schema).await;
            if renewal.taken.is_empty() {
                unchanged?;
            } else {
                table.take_renewed(parts, old.snapshot().is_some());
                // A source may have been made again just because of the change of the schema.
                if unchanged.is_err() {
                    let definition = table.definition(name);
                    let renewed = View {
                        definition,
                        table: Some(Table { snapshot: old.snapshot(), ..table.clone() }),
                        ..old.clone()
                    };
                    meaning::check(profile, &renewed, &schema).await?;
                }
                self.check_sources(&renewal, &table, [earlier.as_ref().unwrap_or(&schema), &schema]).await?;
            }
            table.forget_changed_steps(profile, &old, (earlier.as_ref(), &schema)).await?;
            let mut table = legacy::with_zones(profile, name, table).await?;
            if !stays {
                for part in table.all_parts() {
                    part.query = Dates::in_session(&self.settings, &without_dates(&part.query)?).0;
                }
            }
            assign_again(&mut table, &schema, earlier).await?;
            for part in table.parts.iter().filter(|_| is_of_constants) {
                readable::check_constants(schema.clone(), table.operand(part)).await?;
            }
            self.replace(&old, self.view_of(name, table).await?)?;
        }
        Ok(())
    }

    fn reads_network(&self, source: &View) -> bool {
        source.snapshot().is_some()
            || self.schema.all_tables().any(|table| source.table.is_none() && source.sources.has(&table.name))
    }

    /// Refuses the sources that a `renewal` has taken for a `table`, unless they give it rows as its statements could have.
    async fn check_sources(
        &self,
        renewal: &Renewal<'_>,
        table: &Table,
        [earlier, schema]: [&Arc<Schema>; 2],
    ) -> Result<(), Error> {
        let (profile, zone) = (&self.network.profile, table.zone.as_deref().unwrap_or("UTC"));
        let needs_values = table.columns.iter().any(|column| column.is_never_null);
        for source in renewal.taken.iter().filter(|source| source.table.is_some()) {
            meaning::check(profile, source, schema).await?;
        }
        for [old, new] in &renewal.changed {
            let unfit = |error: Error| {
                renewal.refusal(format!("cannot be made from its present sources: {}", error.message))
            };
            let now = match columns_of(new, schema).await {
                Err(error) if error.code == BAD_QUERY => return Err(unfit(error)),
                found => found?,
            };
            let then = columns_of(old, earlier).await?;
            let fits = |(then, now): (&TableColumn, &TableColumn)| {
                then.name == now.name
                    && assignment::are_alike(then, now)
                    && (now.is_never_null || !then.is_never_null || !needs_values)
            };
            if then.len() != now.len() || !then.iter().zip(&now).all(fits) {
                return Err(renewal.refusal("would get other columns from its present sources".to_owned()));
            }
            let new = Text::new(new)?;
            sources::check(&renewal.taken, &new, schema)?;
            let reads_zoned_time = zoned::check_reading(profile, &renewal.taken, &new, zone).await?;
            zoned::check_use(&[], &new, schema, zone, reads_zoned_time)
                .await
                .map_err(Error::without_place)?;
        }
        Ok(())
    }

    /// Whether `SET snapshot` names the table's own, or what withdrawals have left of that. Its dates then stay.
    async fn stays_on_its_snapshot(&self, table: &Table) -> Result<bool, Error> {
        let Some((own, chosen)) = table.snapshot.zip(self.settings.snapshot()) else { return Ok(false) };
        let identity = RetentionClient::new(&self.network.profile)?.identify(own).await?;
        Ok(identity.is_some_and(|it| it.present_number == chosen))
    }
}

/// Keeps the columns' types and `NOT NULL`s true under a `schema` that may differ from the `earlier` one.
async fn assign_again(
    table: &mut Table,
    schema: &Arc<Schema>,
    earlier: Option<Arc<Schema>>,
) -> Result<(), Error> {
    let (columns, count) = (table.columns.clone(), table.parts.len());
    // The query of a `DELETE` need not have ruled out a NULL. If it rules out none under any schema, it never has.
    let earlier = earlier.unwrap_or_else(|| with_nulls(schema, false));
    for (number, part) in table.all_parts().into_iter().enumerate().filter(|(_, part)| !part.is_list) {
        let found = match columns_of(&part.query, schema).await {
            // Only a `REVERT TABLE` needs it, and would fail by itself.
            Err(error) if number >= count && error.code == BAD_QUERY => continue,
            found => found?,
        };
        for (at, (given, (place, own))) in found.iter().zip(&mut part.targets).enumerate() {
            let TableColumn { name, is_never_null, .. } = &columns[*place];
            let had_none = |all: Vec<TableColumn>| all.get(at).is_none_or(|it| it.is_never_null);
            if *is_never_null
                && !given.is_never_null
                && columns_of(&part.query, &earlier).await.ok().is_none_or(had_none)
            {
                let why =
                    format!("the column \"{name}\" is NOT NULL, and its query no longer rules out a NULL");
                return Err(Error::new(NOT_SUPPORTED, why).with_hint("drop the table, and make it again"));
            }
            // The definition casts it, unless it is the column's.
            *own = type_of(given);
        }
    }
    Ok(())
}

//! `REFRESH TABLE`: all the statements that have filled a table, on another snapshot and another day.

use std::sync::Arc;

use trefoil_client::retention::RetentionClient;
use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{Survey, TableColumn};
use trefoil_schema::Schema;

use super::{Table, Tables};
use crate::error::{BAD_QUERY, Error, NOT_SUPPORTED};
use crate::session::schema_of;
use crate::sources::Sources;
use crate::text::Text;
use crate::today::Dates;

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

async fn columns_of(query: &str, schema: &Arc<Schema>) -> Result<Vec<TableColumn>, Error> {
    let found = sandbox::run(&Survey { schema: schema.clone(), sql: query.to_owned() }).await;
    Ok(found.map_err(|refusal| Error::of_query(refusal.into(), usize::MAX, ""))?.columns)
}

impl Tables<'_> {
    /// Moves tables to the session's snapshot. The next query stores them.
    pub(super) async fn refresh(&self, names: &[String]) -> Result<(), Error> {
        let (profile, mut chosen) = (&self.network.profile, self.settings.snapshot());
        for name in names {
            let (mut old, mut table) = self.own(name)?;
            if !self.stays_on_its_snapshot(&table).await? {
                self.renew_dates(&mut table)?;
            }
            if table.snapshot.is_some() {
                let wanted = chosen.unwrap_or(RetentionClient::new(profile)?.newest().await?);
                self.keep(&mut table, wanted, chosen.is_none(), self.views.is_temporary(name)).await?;
                chosen = table.snapshot;
                self.assign_again(&mut table, old.snapshot()).await?;
            }
            let (new, definition) = (self.view_of(name, table).await?, Text::new(&old.definition)?);
            // An earlier release noted no types, but the table's snapshot may still tell them.
            if old.sources.lacks_types()
                && let Ok(schema) = schema_of(profile, old.snapshot()).await
            {
                old.sources = Sources::of(name, &definition, &schema, &[]);
            }
            if let Some(why) = old.snapshot().and(old.sources.change(&new.sources, &definition)) {
                return Err(Error::new(
                    NOT_SUPPORTED,
                    format!("the table \"{name}\" {why}; drop it, and make it again"),
                ));
            }
            self.replace(&old, new)?;
        }
        Ok(())
    }

    /// Keeps the columns' types and `NOT NULL`s true, though the schema have changed since the `earlier` snapshot.
    async fn assign_again(&self, table: &mut Table, earlier: Option<u64>) -> Result<(), Error> {
        let schema = schema_of(&self.network.profile, table.snapshot).await?;
        let count = table.parts.len();
        let parts = table.parts.iter_mut().chain(table.steps.iter_mut().flat_map(|step| step.parts_mut()));
        for (number, part) in Vec::from_iter(parts.enumerate().filter(|(_, part)| !part.is_list)) {
            let found = match columns_of(&part.query, &schema).await {
                // Only a `REVERT TABLE` needs it, and would fail by itself.
                Err(error) if number >= count && error.code == BAD_QUERY => continue,
                found => found?,
            };
            for (at, given) in found.into_iter().enumerate().take(part.targets.len()) {
                let TableColumn { name, is_never_null, .. } = &table.columns[part.targets[at].0];
                if *is_never_null
                    && !given.is_never_null
                    && !self.allowed_null(&part.query, at, earlier).await
                {
                    let why = format!(
                        "the column \"{name}\" is NOT NULL, and its query no longer rules out a NULL"
                    );
                    return Err(Error::new(NOT_SUPPORTED, why).with_hint("drop the table, and make it again"));
                }
                // It is then cast to the column's type. Any other change of a type is refused.
                if given.ty == "bigint" {
                    part.targets[at].1 = given.ty;
                }
            }
        }
        Ok(())
    }

    /// Whether a `query` is known not to have ruled out a NULL `at` this place on that `snapshot` either, as a `DELETE`'s need not.
    async fn allowed_null(&self, query: &str, at: usize, snapshot: Option<u64>) -> bool {
        let Ok(schema) = schema_of(&self.network.profile, snapshot).await else { return false };
        columns_of(query, &schema).await.is_ok_and(|all| all.get(at).is_some_and(|it| !it.is_never_null))
    }

    /// Whether `SET snapshot` names the table's own, or what withdrawals have left of that. It is then to gain no rows.
    async fn stays_on_its_snapshot(&self, table: &Table) -> Result<bool, Error> {
        let Some((own, chosen)) = table.snapshot.zip(self.settings.snapshot()) else { return Ok(false) };
        let identity = RetentionClient::new(&self.network.profile)?.identify(own).await?;
        Ok(identity.is_some_and(|it| it.present_number == chosen))
    }

    fn renew_dates(&self, table: &mut Table) -> Result<(), Error> {
        for part in table.parts.iter_mut().chain(table.steps.iter_mut().flat_map(|step| step.parts_mut())) {
            let mut renewed = part.query.clone();
            let text = Text::new(&part.query)?;
            for place in text.date_literals().rev().filter(|it| part.query[..it.start].ends_with(MARK)) {
                renewed.replace_range(place, "CURRENT_DATE");
            }
            part.query = Dates::in_session(&self.settings, &renewed).0;
        }
        Ok(())
    }
}

//! `REFRESH TABLE`: all the statements that have filled a table, on another snapshot and another day.

use trefoil_client::retention::RetentionClient;

use super::{Table, Tables};
use crate::error::{Error, NOT_SUPPORTED};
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

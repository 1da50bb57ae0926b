//! `REFRESH TABLE`: all the statements that have filled a table, on another snapshot and another day, with its sources as
//! they are now.

use trefoil_client::retention::RetentionClient;

use super::renewal::Renewal;
use super::replay::Day;
use super::{Table, Tables, zoned};
use crate::error::Error;
use crate::session::schema_of;
use crate::today;
use crate::views::View;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Refresh {
    OnPresentSources,
    KeepingSources,
    /// As with `KEEP SOURCES`, but nothing is taken from the session.
    Repair,
}

impl Tables<'_> {
    /// Moves tables to the session's snapshot. The next query stores them.
    pub(super) async fn refresh(&self, tables: Vec<View>, kind: Refresh) -> Result<(), Error> {
        let keeps_sources = kind != Refresh::OnPresentSources;
        let tables = if keeps_sources { tables } else { self.sources_first(tables).await? };
        let (mut chosen, today) = (self.settings.snapshot(), today::day_of(&self.settings));
        for (place, old) in tables.iter().enumerate() {
            let Some(mut table) = old.table.clone() else { continue };
            let stays = self.stays_on_its_snapshot(&table).await?;
            let is_repair = stays && table.snapshot != chosen;
            if table.snapshot.is_some() {
                self.move_to(&mut chosen, &mut table, &tables[place..]).await?;
            }
            if table.zone.is_none() && kind != Refresh::Repair {
                let schema = schema_of(&self.network.profile, table.snapshot).await?;
                zoned::adopt(&old.name, &mut table, &schema, &self.settings.zone_name()).await?;
            }
            let day = if stays { Day::Stays } else { Day::MovesTo(today) };
            let mut renewal = Renewal::new(old, self.views.defined()?, is_repair);
            let mut table =
                self.repeat(old, table, day, Some(&mut renewal).filter(|_| !keeps_sources)).await?;
            // A source of constants may have come to read the network.
            if table.snapshot.is_none() && table.reads_network() {
                self.move_to(&mut chosen, &mut table, &tables[place..]).await?;
            }
            if renewal.has_new_sources {
                table.note_new_sources(old);
            }
            if !stays {
                table.refreshed_on = today;
            }
            self.replace(old, self.view_of(old, table).await?)?;
        }
        Ok(())
    }

    /// Puts the first of the tables that are `moving` on the `chosen` snapshot. If there is none, it chooses the newest.
    async fn move_to(
        &self,
        chosen: &mut Option<u64>,
        table: &mut Table,
        moving: &[View],
    ) -> Result<(), Error> {
        let wanted = match *chosen {
            Some(number) => number,
            None => RetentionClient::new(&self.network.profile)?.newest().await?,
        };
        self.keep(table, wanted, chosen.is_none(), moving).await?;
        *chosen = table.snapshot;
        Ok(())
    }

    /// The `tables`, each after those that it now reads. In a circle, a table whose source changes is refused in any order.
    async fn sources_first(&self, tables: Vec<View>) -> Result<Vec<View>, Error> {
        if tables.len() == 1 {
            return Ok(tables);
        }
        let (present, mut waiting, mut ordered) = (self.views.defined()?, Vec::new(), Vec::new());
        for table in tables {
            waiting.push((Renewal::new(&table, present.clone(), false).dependencies().await?, table));
        }
        while !waiting.is_empty() {
            let awaited = |place: usize| {
                let is_read = |table: &View| waiting[place].0.iter().any(|source| source.is_named_as(table));
                waiting.iter().position(|(_, table)| is_read(table))
            };
            // After so many steps, the walk has ended or is in a circle.
            let next = (0..waiting.len()).fold(0, |place, _| awaited(place).unwrap_or(place));
            ordered.push(waiting.remove(next).1);
        }
        Ok(ordered)
    }

    /// Whether `SET snapshot` names the table's own, or what withdrawals have left of that. Its dates then stay.
    async fn stays_on_its_snapshot(&self, table: &Table) -> Result<bool, Error> {
        let Some((own, chosen)) = table.snapshot.zip(self.settings.snapshot()) else { return Ok(false) };
        let identity = RetentionClient::new(&self.network.profile)?.identify(own).await?;
        Ok(identity.is_some_and(|it| it.present_number == chosen))
    }
}

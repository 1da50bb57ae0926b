//! What earlier releases noted of a table otherwise, or not at all.

use serde::{Deserialize, Serialize};
use trefoil_wire::Profile;

use super::{Table, columns_of};
use crate::error::Error;
use crate::session::schema_of;
use crate::views::View;

/// Release 0.3.0 kept a dropped table inside the blank one that was made next under its name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Predecessor(Box<Table>);

/// The dropped table inside a `blank` one. Its headings and sources are found when it is brought back.
pub(super) fn predecessor(blank: &View) -> Option<View> {
    let Predecessor(table) = blank.table.as_ref()?.predecessor.clone()?;
    let (name, definition) = (blank.name.clone(), table.definition(&blank.name));
    Some(View { name, definition, columns: Vec::new(), sources: Default::default(), table: Some(*table) })
}

/// Up to release 0.3.0, a table noted neither its time zone nor which columns have one. Its definition tells the columns,
/// and the zone is taken to have been the default.
pub(super) async fn with_zones(profile: &Profile, name: &str, mut table: Table) -> Result<Table, Error> {
    if table.zone.is_none()
        && !table.is_declared
        && table.columns.iter().any(|column| column.ty == "timestamp")
    {
        let found = columns_of(&table.rows(name), &schema_of(profile, table.snapshot).await?).await?;
        table.columns.iter_mut().zip(found).for_each(|(own, found)| own.is_zoned = found.is_zoned);
    }
    table.zone.get_or_insert_with(|| "UTC".to_owned());
    Ok(table)
}

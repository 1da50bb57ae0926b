//! Tables that researchers share by name. `ada.cohort` is the table `cohort` that ada has shared.

use trefoil_protocol::retention::RetentionRequest;
use trefoil_protocol::tables::{SharedTable, TableRequest};
use trefoil_store::upload::Failure;
use trefoil_tables::{Name, Table};
use trefoil_wire::Profile;

use crate::retention::RetentionClient;

/// Tells the parties what the table `name` now is, and who may read it.
pub(super) async fn publish(profile: &Profile, name: &Name, table: Option<&Table>) -> Result<(), Failure> {
    let readers = table.map(|table| table.readers.clone()).unwrap_or_default();
    let table = serde_json::to_vec(&table.filter(|_| !readers.is_empty()))
        .expect("plain data has a JSON form")
        .into();
    let request = RetentionRequest::Table(TableRequest::Share { name: name.table.clone(), readers, table });
    RetentionClient::new(profile)?.all::<()>(&request).await.map(drop)
}

/// The tables that are shared with this researcher: the one that is `wanted`, or else all. Each is what two parties say,
/// of whom one is honest.
pub(super) async fn readable(
    profile: &Profile,
    wanted: Option<&Name>,
) -> Result<Vec<(Name, Table)>, Failure> {
    let asked = wanted.map(|name| (name.schema.clone().unwrap_or_default(), name.table.clone()));
    let request = RetentionRequest::Table(TableRequest::Shared(asked));
    let [a, b, c] = RetentionClient::new(profile)?.all::<Vec<SharedTable>>(&request).await?;
    let agreed =
        a.iter().filter(|it| b.contains(it) || c.contains(it)).chain(b.iter().filter(|it| c.contains(it)));
    let mut tables: Vec<_> = agreed.filter_map(read).collect();
    tables.retain(|(name, _)| wanted.is_none_or(|wanted| wanted == name));
    tables.sort_by(|a, b| a.0.cmp(&b.0));
    tables.dedup_by(|a, b| a.0 == b.0);
    Ok(tables)
}

/// The table keeps its owner's name for it, which has no schema. That is what makes it read-only here.
fn read(shared: &SharedTable) -> Option<(Name, Table)> {
    let table: Table = serde_json::from_slice(&shared.table).ok()?;
    let name = Name { schema: Some(shared.owner.clone()), table: shared.name.clone() };
    table.is_sound().then_some((name, table))
}

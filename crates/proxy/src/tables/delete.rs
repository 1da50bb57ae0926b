//! Deletes rows of a saved table, which is only to change its text.

use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::HasNoRows;

use super::{Part, Reading, Table, Tables, listed, quoted, type_of, with_nulls};
use crate::error::Error;
use crate::text::Text;

/// The query for the rows that stay.
pub(super) fn rows_left(name: &str, condition: &str) -> String {
    format!("SELECT * FROM {} WHERE ({condition}\n) IS NOT TRUE", quoted(name))
}

impl Tables<'_> {
    pub(super) async fn delete(&self, name: &str, condition: &str) -> Result<(), Error> {
        let (old, mut table) = self.own_with_zones(name).await?;
        let left =
            self.read_to_change(name, &rows_left(name, condition)).await.map_err(Error::without_place)?;
        let before = table.clone();
        // Without its temporary table, such a name would mean the schema's.
        let is_alone = !Text::new(condition)?.words().iter().any(|word| self.views.hides(word));
        match whole_parts_left(name, &table, condition, &left).await.filter(|_| is_alone) {
            Some(parts) if parts.is_empty() => return self.truncate((old, table)).await,
            Some(parts) => table.parts = parts,
            None => {
                let targets = left.found.columns.iter().map(type_of).enumerate().collect();
                table.parts.clear();
                self.add(&mut table, left, targets, self.views.is_temporary(name)).await?;
            }
        }
        table.note_deletion(&before);
        self.replace(&old, self.view_of(name, table).await?)
    }
}

/// The parts that stay, if the texts alone show that each loses all its rows or none. A script that deletes what it
/// inserted last time then leaves the table's text no longer.
async fn whole_parts_left(name: &str, table: &Table, condition: &str, left: &Reading) -> Option<Vec<Part>> {
    let columns = listed(table.columns.iter().map(|column| quoted(&column.name)));
    // A later schema may allow more, and `REFRESH TABLE` must repeat the deletion under that.
    let (mut parts, schema) = (Vec::new(), with_nulls(&left.schema, true));
    for part in &table.parts {
        let rows = format!("SELECT 1 FROM {} AS {}({columns})", table.operand(part), quoted(name));
        // A condition that names a view or a saved table cannot be read here.
        let none_is = async |verdict: &str| {
            let sql = format!("{rows} WHERE ({condition}\n) {verdict}");
            sandbox::run(&HasNoRows { schema: schema.clone(), sql }).await.ok()
        };
        if none_is("IS TRUE").await? {
            parts.push(part.clone());
        } else if !none_is("IS NOT TRUE").await? {
            return None;
        }
    }
    Some(parts)
}

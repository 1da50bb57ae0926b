//! Scripts that make tables, on plain bits and in PostgreSQL.

use anyhow::Result;
use trefoil_schema::Schema;
use trefoil_tables::{Command, Table, Tables, apply, expand, statements};

const SETTINGS: &str = "SET join_matches = 'single'; ";

/// One statement of a script.
pub struct Step<'a> {
    /// As it was written.
    pub statement: &'a str,
    /// If it is a query, the text that a client would send for it.
    pub query: Option<String>,
    /// For each part that it has added to a lasting table: the text that would store it, and its fingerprint.
    pub new_parts: Vec<(String, [u8; 32])>,
}

/// Does to `tables` what `script` says, as a client would.
pub fn steps<'a>(script: &'a str, tables: &mut Tables, schema: &Schema) -> Result<Vec<Step<'a>>> {
    let mut steps = Vec::new();
    for place in statements(script)? {
        let statement = &script[place];
        let Some(command) = Command::parse(statement)? else {
            steps.push(Step {
                statement,
                query: Some(SETTINGS.to_owned() + &expand(statement, tables)?.sql()),
                new_parts: Vec::new(),
            });
            continue;
        };
        let mut new_parts = Vec::new();
        for (name, table) in apply(&command, tables, schema)? {
            let old = tables.remove(&name).map(|old| old.parts).unwrap_or_default();
            for Table { parts, lineage, .. } in table.iter().filter(|table| !table.is_temporary) {
                let new = parts.iter().filter(|part| !old.contains(part));
                new_parts.extend(new.map(|part| {
                    (SETTINGS.to_owned() + &lineage.query_for(&part.id), lineage.fingerprints()[&part.id])
                }));
            }
            tables.extend(table.map(|table| (name, table)));
        }
        steps.push(Step { statement, query: None, new_parts });
    }
    Ok(steps)
}

//! Named cohorts. Each is a saved table, which every client can read.

use std::num::NonZeroU32;

use serde::Deserialize;
use trefoil_operators::Kind;
use trefoil_proxy::View;

use super::{Result, quoted};

/// PostgreSQL's limit. A longer name would be cut short.
const MAX_NAME_BYTES: usize = 63;

/// A saved table whose columns are the patient, the date of entry, and perhaps that of exit. Names are as SQL needs them.
pub struct Named<'a> {
    pub view: &'a View,
    pub table: String,
    pub patient: String,
    pub entry: String,
    pub exit: Option<String>,
}

impl<'a> Named<'a> {
    pub fn of(view: &'a View) -> Option<Named<'a>> {
        let (patient, dates) = view.snapshot().and(view.columns.split_first())?;
        let fits = (1..=2).contains(&dates.len()) && dates.iter().all(|it| it.kind == Kind::Date);
        fits.then(|| Named {
            view,
            table: quoted(&view.name),
            patient: quoted(&patient.name),
            entry: quoted(&dates[0].name),
            exit: dates.get(1).map(|it| quoted(&it.name)),
        })
    }

    pub fn find(views: &'a [View], name: &str) -> Result<Named<'a>> {
        let found = views.iter().find(|view| view.name == name).and_then(Named::of);
        found.ok_or_else(|| format!("there is no saved cohort {name:?}"))
    }
}

/// What a name is to stand for from now on.
#[derive(Deserialize)]
pub struct Saving {
    pub name: String,
    /// With none, the table is dropped.
    pub query: Option<String>,
    pub max_rows: Option<NonZeroU32>,
}

impl Saving {
    /// The same table, for one who lacks it.
    pub fn again(View { name, definition, .. }: &View) -> Saving {
        let query = format!("WITH {definition}\nSELECT * FROM {}", quoted(name));
        Saving { name: name.clone(), query: Some(query), max_rows: None }
    }

    /// If it fails, an earlier table of that name stays.
    pub fn script(&self) -> Result<String> {
        if self.name.trim().is_empty() || self.name.len() > MAX_NAME_BYTES {
            return Err(format!(
                "a table's name has 1 to {MAX_NAME_BYTES} bytes, and {:?} is none",
                self.name
            ));
        }
        let name = quoted(&self.name);
        let Some(query) = &self.query else { return Ok(format!("DROP TABLE {name}")) };
        let room = self.max_rows.map_or(String::new(), |rows| format!(" WITH (max_rows = {rows})"));
        Ok(format!("BEGIN;\nDROP TABLE IF EXISTS {name};\nCREATE TABLE {name}{room} AS\n{query};\nCOMMIT"))
    }
}

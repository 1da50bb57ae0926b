//! Extracts. Each is kept as a saved table of its cohort's patients, which no query can name. A query has it among its
//! definitions only under `SET extract`, and the parties then read every table of patients for those patients alone.

use super::Tables;
use crate::error::{BAD_QUERY, Error, UNDEFINED_OBJECT};
use crate::views::View;

/// What follows an extract's name in its definition.
pub(super) const HEAD: &str = "(\"patient\") AS EXTRACT ";

impl View {
    /// Whether it is an extract.
    pub fn is_extract(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.is_extract)
    }

    /// Whether it is the extract that the session has set.
    pub(crate) fn is_set_extract(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.is_set)
    }
}

/// The `views`, among which a query is read under the extract with this `name`, if there is one.
pub(crate) fn under_extract(mut views: Vec<View>, name: Option<&str>) -> Result<Vec<View>, Error> {
    let Some(name) = name else { return Ok(views) };
    let extract = views.iter_mut().find(|view| view.name == name && view.is_extract()).ok_or_else(|| {
        Error::new(UNDEFINED_OBJECT, format!("extract \"{name}\" does not exist"))
            .with_hint("CREATE EXTRACT makes one, and RESET extract goes back to all patients")
    })?;
    extract.table.iter_mut().for_each(|table| table.is_set = true);
    Ok(views)
}

impl Tables<'_> {
    /// The extract with this name.
    pub(super) fn own_extract(&self, name: &str) -> Result<View, Error> {
        let found = self.views.all()?.into_iter().find(|view| view.name == name);
        match found
            .ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("extract \"{name}\" does not exist")))?
        {
            view if view.is_extract() => Ok(view),
            _ => Err(Error::new(BAD_QUERY, format!("\"{name}\" is not an extract"))),
        }
    }
}

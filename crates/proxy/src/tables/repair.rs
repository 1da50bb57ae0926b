//! `REPAIR TABLES`: after patients have withdrawn, every table and extract moves to what is left of its own snapshot.

use std::collections::BTreeMap;

use trefoil_client::retention::RetentionClient;

use super::refresh::Refresh;
use super::{Tables, leases, quoted};
use crate::error::{Error, NOT_SUPPORTED};
use crate::session::Outcome;
use crate::views::View;

impl Tables<'_> {
    /// Each keeps its SQL, with its sources and its dates. The next query that reads one has it stored, after those that it
    /// is made from. A table whose snapshot is gone for good is named in a warning, since an error would undo the repair of
    /// the others.
    pub(super) async fn repair(&self) -> Result<Outcome, Error> {
        let (profile, mut successors, mut warnings) = (&self.network.profile, BTreeMap::new(), Vec::new());
        for view in self.views.defined()? {
            let Some(number) = view.snapshot() else { continue };
            let present = match (leases::verify(profile, &[&view]).await, successors.get(&number)) {
                (Err(lost), _) if lost.code == NOT_SUPPORTED => None,
                (Err(error), _) => return Err(error),
                (Ok(()), Some(&known)) => known,
                (Ok(()), None) => {
                    let present = RetentionClient::new(profile)?.await_present_number(number).await?;
                    *successors.entry(number).or_insert(present)
                }
            };
            match present {
                None => warnings.push(unreadable(&view, number)),
                Some(present) if present == number => {}
                Some(successor) => {
                    let mut settings = self.settings.clone();
                    settings.start_on(successor);
                    Tables { settings, schema: self.schema.clone(), ..*self }
                        .refresh(vec![view], Refresh::Repair)
                        .await?;
                }
            }
        }
        Ok(Outcome::Warned("REPAIR TABLES", warnings))
    }
}

fn unreadable(view: &View, snapshot: u64) -> String {
    let (kind, name) = (if view.is_extract() { "extract" } else { "table" }, quoted(&view.name));
    format!(
        "the {kind} {name} still cannot be read, since its snapshot {snapshot} is gone. REFRESH {} {name} makes it again on the newest snapshot",
        kind.to_uppercase()
    )
}

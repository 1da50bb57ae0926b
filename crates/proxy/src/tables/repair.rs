//! `REPAIR TABLES`: after patients have withdrawn, every table and extract moves to what is left of its own snapshot.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::Failure;

use super::{Tables, leases};
use crate::error::{Error, NOT_SUPPORTED};

/// The parties merge a kept snapshot again when it is first asked for, which takes as long as a first load.
const LONGEST_REVISION: Duration = Duration::from_secs(3600);
const POLL_PERIOD: Duration = Duration::from_secs(1);

impl Tables<'_> {
    /// Each keeps its SQL, with its sources and its dates. The next query that reads one has it stored, after those that it
    /// is made from. A table whose snapshot is whole, or is gone for another reason, stays as it is.
    pub(super) async fn repair(&self) -> Result<(), Error> {
        let (profile, mut successors) = (&self.network.profile, BTreeMap::new());
        for view in self.views.all()? {
            let Some(number) = view.snapshot() else { continue };
            match leases::verify(profile, &[&view]).await {
                Err(lost) if lost.code == NOT_SUPPORTED => continue,
                verified => verified?,
            }
            let successor = match successors.get(&number) {
                Some(&known) => known,
                None => successor_of(&RetentionClient::new(profile)?, number).await?,
            };
            successors.insert(number, successor);
            if let Some(successor) = successor {
                let mut settings = self.settings.clone();
                settings.start_on(successor);
                Tables { settings, schema: self.schema.clone(), ..*self }
                    .refresh(vec![view.name], true)
                    .await?;
            }
        }
        Ok(())
    }
}

/// The snapshot that has taken the place of this one, if any has.
async fn successor_of(parties: &RetentionClient, number: u64) -> Result<Option<u64>, Failure> {
    let deadline = Instant::now() + LONGEST_REVISION;
    loop {
        // Only a snapshot that is being revised is waited for. While a party is away, this fails too.
        let present = parties.identify(number).await?.map_or(number, |identity| identity.present_number);
        match parties.is_retained(present).await {
            Ok(true) => return Ok(Some(present).filter(|&present| present != number)),
            Ok(false) if parties.identify(present).await?.is_none_or(|it| it.present_number == present) => {
                return Ok(None);
            }
            Err(failure) if !matches!(failure, Failure::Unavailable(_)) || Instant::now() > deadline => {
                return Err(failure);
            }
            Ok(false) | Err(_) => sleep(POLL_PERIOD).await,
        }
    }
}

//! Has the parties store a table's parts in shares, and finds them again. docs/stored-tables.md has the argument.
//!
//! A query carries its lineages in any case. So whatever goes wrong here costs time, and never the answer.

use std::collections::BTreeMap;

use trefoil_protocol::job::{Delivery, Outcome};
use trefoil_protocol::retention::RetentionRequest;
use trefoil_protocol::tables::TableRequest;
use trefoil_store::upload::Failure;
use trefoil_store::{Commitment, Digest};
use trefoil_tables::{Lineage, Table};
use trefoil_wire::{PARTIES, Profile};

use crate::query::{self, Progress, QueryError};
use crate::retention::RetentionClient;

/// The researcher's stored tables on one snapshot, as far as they are part of one lineage.
pub(super) struct Stored<'a> {
    profile: &'a Profile,
    client: RetentionClient,
    lineage: &'a Lineage,
    snapshot: u64,
    /// By the name of each definition.
    fingerprints: BTreeMap<String, Digest>,
    /// What the parties call those that all three have alike.
    names: BTreeMap<String, Digest>,
}

impl<'a> Stored<'a> {
    /// Asks the parties what they have.
    pub async fn find(
        profile: &'a Profile,
        lineage: &'a Lineage,
        snapshot: u64,
    ) -> Result<Stored<'a>, Failure> {
        let fingerprints = lineage.fingerprints().into_iter().map(|(id, it)| (id, Digest(it))).collect();
        let client = RetentionClient::new(profile)?;
        let mut stored = Stored { profile, client, lineage, snapshot, fingerprints, names: BTreeMap::new() };
        stored.ask_names().await.map(|()| stored)
    }

    async fn ask_names(&mut self) -> Result<(), Failure> {
        let (snapshot, fingerprints) = (self.snapshot, self.fingerprints.values().copied().collect());
        let request = RetentionRequest::Table(TableRequest::Find { snapshot, fingerprints });
        let [a, b, c] = self.client.all::<Vec<Option<Digest>>>(&request).await?;
        self.names.clear();
        for (id, ((a, b), c)) in self.fingerprints.keys().zip(a.into_iter().zip(b).zip(c)) {
            self.names.extend(a.filter(|_| a == b && a == c).map(|name| (id.clone(), name)));
        }
        Ok(())
    }

    pub fn has(&self, id: &str) -> bool {
        self.names.contains_key(id)
    }

    /// The setting by which a query reads them.
    pub fn setting(&self) -> String {
        let names: Vec<String> = self.names.values().map(Digest::to_string).collect();
        if names.is_empty() { String::new() } else { format!("SET stored_tables = '{}'; ", names.join(",")) }
    }

    /// Has the parties compute one definition, and keep its rows.
    pub async fn store(
        &mut self,
        id: &String,
        settings: &str,
        progress: impl FnMut(Progress),
    ) -> Result<(), QueryError> {
        let (fingerprint, query) = (self.fingerprints[id], self.lineage.query_for(id));
        let sql = format!("{settings}{}SET store = '{fingerprint}'; {query}", self.setting());
        let (open, outcomes) = query::settle(self.profile, &sql, self.snapshot, progress).await?;
        let (ticket, lineage, commitments) = (open.ticket, outcomes[0].lineage, commitments_in(&outcomes)?);
        self.client
            .all::<()>(&RetentionRequest::Table(TableRequest::Save { ticket, lineage, commitments }))
            .await?;
        Ok(self.ask_names().await?)
    }
}

/// Has the parties delete the parts of `old` that `new` lacks. What they cannot delete now goes with its snapshot.
pub(super) async fn delete_parts(profile: &Profile, old: &Table, new: Option<&Table>) {
    let kept = new.map_or(&[][..], |new| &new.parts);
    let is_kept =
        |id: &String, snapshot| kept.iter().any(|part| part.id == *id && part.snapshot() == snapshot);
    let gone: Vec<_> =
        old.parts.iter().filter(|it| it.snapshot().is_some() && !is_kept(&it.id, it.snapshot())).collect();
    if let (false, Ok(client)) = (gone.is_empty(), RetentionClient::new(profile)) {
        let known = old.lineage.fingerprints();
        let fingerprints = gone.into_iter().map(|part| Digest(known[&part.id])).collect();
        _ = client.all::<()>(&RetentionRequest::Table(TableRequest::Delete(fingerprints))).await;
    }
}

/// The commitments to all three shares of each chunk. Each comes from both its holders.
fn commitments_in(outcomes: &[Outcome; PARTIES]) -> Result<Vec<Vec<[Commitment; 3]>>, Failure> {
    let chunk = |group: usize, chunk: usize| {
        let held = outcomes.each_ref().map(|outcome| match outcome.groups.get(group)?.get(chunk)? {
            Delivery::Stored(own) => Some(*own),
            Delivery::Shares(_) => None,
        });
        let [Some(a), Some(b), Some(c)] = held else { return None };
        ([a[1], b[1], c[1]] == [b[0], c[0], a[0]]).then_some([a[0], b[0], c[0]])
    };
    let is_alike =
        |other: &Outcome| other.groups.iter().map(Vec::len).eq(outcomes[0].groups.iter().map(Vec::len));
    let groups = outcomes[0].groups.iter().enumerate();
    let all = groups.map(|(group, chunks)| (0..chunks.len()).map(|at| chunk(group, at)).collect());
    all.collect::<Option<_>>()
        .filter(|_| outcomes.iter().all(is_alike))
        .ok_or_else(|| Failure::Tampered("two holders stored different shares of a table".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_party_can_alter_or_leave_out_a_commitment() {
        let shares = [0, 1, 2].map(|share| Digest::of("test", &share));
        let outcome = |held: Vec<[Commitment; 2]>| Outcome {
            groups: vec![held.into_iter().map(Delivery::Stored).collect()],
            lineage: Digest::default(),
            traffic: Default::default(),
        };
        let held = |party| trefoil_store::shares_of(party).map(|share| shares[share]);
        let honest = [0, 1, 2].map(|party| outcome(vec![held(party)]));
        assert_eq!(commitments_in(&honest).unwrap(), [[shares]]);
        for party in 0..PARTIES {
            let [own, next] = held(party);
            for forged in [vec![[own, Digest::default()]], vec![[Digest::default(), next]], Vec::new()] {
                let mut outcomes = honest.clone();
                outcomes[party] = outcome(forged);
                assert!(matches!(commitments_in(&outcomes), Err(Failure::Tampered(_))));
            }
        }
    }
}

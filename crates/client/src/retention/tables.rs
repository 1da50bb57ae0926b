//! The records of saved tables that are stored in shares.

use std::collections::BTreeSet;

use trefoil_protocol::job::{Delivery, Outcome};
use trefoil_protocol::retention::{Prerequisites, RetentionRequest, Ticket};
use trefoil_protocol::tables::{TableTerms, has_stored};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::PARTIES;

use super::RetentionClient;
use super::certify::ALL_THERE;
use crate::query::{Progress, QueryError, most_storings, run, storing};

impl RetentionClient {
    /// Has all three certify the table that the query with this ticket has just stored. The query must still be attached.
    pub(crate) async fn certify_table(
        &self,
        ticket: Ticket,
        outcomes: [&Outcome; PARTIES],
    ) -> Result<(), Failure> {
        // Each party's first share is the one with its own number.
        let first = |outcome: &Outcome, chunk: usize| match outcome.groups.first()?.get(chunk)? {
            Delivery::Stored([first, _]) => Some(*first),
            Delivery::Shares(_) => None,
        };
        let [a, b, c] = outcomes;
        let chunks =
            Vec::from_iter((0..).map_while(|at| Some([first(a, at)?, first(b, at)?, first(c, at)?])));
        let mut terms = self.all::<(u64, TableTerms)>(&RetentionRequest::TableTerms(ticket)).await?;
        if (0..PARTIES)
            .any(|party| !has_stored(party, outcomes[party], &chunks) || terms[party].1 != terms[0].1)
        {
            return Err(Failure::Tampered("the parties differ on the table that they have stored".into()));
        }
        terms.sort_by_key(|(time_s, _)| *time_s);
        let [_, (time_s, terms), _] = terms;
        self.certify(&self.propose(terms.record(ticket, time_s, chunks))?, ALL_THERE).await
    }

    /// Has the saved tables stored again that a party needs to compute this ticket's result again.
    pub(super) async fn store_missing_tables(
        &self,
        ticket: Ticket,
        progress: impl Fn(Progress),
    ) -> Result<(), QueryError> {
        let mut stored = BTreeSet::new();
        loop {
            let said = self.all::<Option<Prerequisites>>(&RetentionRequest::Prerequisites(ticket)).await?;
            if said.iter().flatten().all(|it| it.has_result) {
                break;
            }
            // The researcher signs the text, so one party's word for it will not do.
            let is_seconded = |one: &&Prerequisites| {
                said.iter().flatten().filter(|it| (&it.sql, it.snapshot) == (&one.sql, one.snapshot)).count()
                    > 1
            };
            let lack = said.iter().flatten().filter(is_seconded).find_map(|it| Some((it, it.missing_table?)));
            let Some((query, place)) = lack
                .filter(|&(query, place)| stored.len() < most_storings(&query.sql) && stored.insert(place))
            else {
                break;
            };
            run(&self.profile, &storing(place, &query.sql), Some(query.snapshot), &progress).await?;
        }
        Ok(())
    }

    /// The planner's names for this researcher's tables on a snapshot that all three parties can read.
    pub(crate) async fn readable_tables(&self, snapshot: u64) -> Result<BTreeSet<[u8; 32]>, Failure> {
        let lists = self.all::<Vec<Digest>>(&RetentionRequest::ReadableTables(snapshot)).await?;
        Ok(lists[0].iter().filter(|id| lists.iter().all(|list| list.contains(id))).map(|id| id.0).collect())
    }

    /// Has the shares deleted of this researcher's tables with this name and snapshot.
    pub async fn drop_table(&self, name: &str, snapshot: u64) -> Result<(), Failure> {
        let lists = self.all::<Vec<Ticket>>(&RetentionRequest::Tables(name.to_owned(), snapshot)).await?;
        // One party alone could name the ticket of a detached query.
        let is_seconded = |ticket: &&Ticket| lists.iter().filter(|list| list.contains(ticket)).count() > 1;
        let tickets = lists.iter().flatten().filter(is_seconded).map(|ticket| ticket.0);
        for ticket in BTreeSet::from_iter(tickets) {
            self.discard(Ticket(ticket)).await?;
        }
        Ok(())
    }
}

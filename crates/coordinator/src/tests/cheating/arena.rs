//! A network in which trials are run one after another, and what it must hold after each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use trefoil_client::files::Action;
use trefoil_client::query::{self, Answer, QueryError};
use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::{Matches, await_erasure, count_matches, withdraw};
use trefoil_schema::Datum;
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, ObjectId, Snapshot};
use trefoil_wire::{PARTIES, Party, Policy};

use super::loss::{StoredResult, lose_results, lose_tickets};
use crate::ledger::tests::cluster::KEYED_SCHEMA;
use crate::ledger::tests::send_ones;
use crate::tests::tapped::Tapped;

/// Enough visits for two chunks, so that there are tasks to mix, skip and repeat; and few, for quick trials.
pub const MANY_VISITS: u64 = 17_000;
pub const FEW_VISITS: u64 = 40;
/// A batch that is never withdrawn, and whose raw shares are lost and repaired.
const SMALL: &str = "small";

/// The only one that corrections reach.
const LARGE: &str = "large";
/// The patient who withdraws in a trial. Each has its own, since a list stands.
fn leaving(trial: u64) -> u64 {
    trial % 997
}

/// What the clients do in a trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    Query,
    /// The result is stored, and fetched later.
    DetachedQuery,
    /// Each party in turn loses a stored result, and borrows it. So the cheat borrows once, and then lends twice.
    LostResult,
    /// An honest party loses the ticket too.
    LostTicket,
    Upload,
    /// By a hospital that is on the cheat's side.
    BadUpload,
    /// An upload that has the unique key of a stored row.
    RepeatedKey,
    Withdrawal,
    /// The withdrawal of a deletion, whose unique key a later row has taken.
    Undoing,
    /// The cheat borrows one object, and lends another.
    Repair,
    /// A batch that deletes a person's visits replaces another.
    Correction,
    /// A patient withdraws, and a raw batch is rewritten.
    Erasure,
    /// An upload has a patient whom a standing list names.
    ListedPatient,
    /// A hospital's rows give way to a full export, of whose patients one is in its opt-out list.
    Refresh,
}

pub struct Arena {
    pub network: Tapped,
    pub newest: Snapshot,
    /// The visits and the notes of every honest batch that was ever sent.
    sent: BTreeMap<String, [Vec<u64>; 2]>,
    /// Those that were acknowledged, and that nobody has asked to withdraw.
    kept: BTreeSet<String>,
    withdrawn: BTreeSet<String>,
    /// For each batch with a list, another batch and the person or note that it takes out of that.
    deleted: BTreeMap<String, (String, u64)>,
    /// Those that are gone from the newest snapshot.
    gone: BTreeSet<(String, u64)>,
    /// The three shares of the small batch.
    pub raw: Vec<ObjectId>,
    /// The one that is lost in this trial.
    pub result: Option<StoredResult>,
}

impl Arena {
    pub async fn open(visits: u64) -> Self {
        let network =
            Tapped::start(&KEYED_SCHEMA.replace("note INT", "note INT PRIMARY KEY"), Policy::Open).await;
        let (newest, sent, kept, withdrawn, deleted, gone, raw) = Default::default();
        let mut arena = Self { network, newest, sent, kept, withdrawn, deleted, gone, raw, result: None };
        arena.upload(LARGE, [(0..visits).map(|row| row * row % 997).collect(), vec![]]).await.unwrap();
        arena.upload(SMALL, [vec![], vec![7]]).await.unwrap();
        arena.newest = arena.network.cluster.newest(0).await;
        arena.raw = (0..PARTIES)
            .map(|share| arena.newest.change.added[0].manifest.datasets[1].object(0, share))
            .collect();
        arena
    }

    async fn upload(&mut self, name: &str, rows: [Vec<u64>; 2]) -> Result<(), Failure> {
        self.sent.insert(name.into(), rows.clone());
        self.network.cluster.upload_tables(1, name, [&rows[0], &rows[1]]).await?;
        self.kept.insert(name.into());
        Ok(())
    }

    fn new_note(&self) -> Vec<u64> {
        vec![100 + self.sent.len() as u64]
    }

    pub fn batches(&self) -> usize {
        self.sent.len()
    }

    /// What has to be done, with no cheating, before `operation`.
    pub async fn prepare(&mut self, operation: Operation, cheat: Party, number: u64) {
        if matches!(operation, Operation::Withdrawal | Operation::Correction) {
            self.upload(&format!("taken-{number}"), [vec![], self.new_note()]).await.unwrap();
            self.newest = self.network.cluster.newest(0).await;
        }
        if operation == Operation::Erasure {
            // Of a hospital of its own, so that no other batch is rewritten.
            let (name, cluster) = (format!("visited-{number}"), &self.network.cluster);
            cluster.upload_tables(3, &name, [&[leaving(number), 999], &[]]).await.unwrap();
            for list in self.kept.iter().filter(|name| name.starts_with("list-")) {
                await_erasure(&cluster.hospitals[&3], list).await.unwrap();
            }
            self.newest = cluster.newest(0).await;
            self.sent.insert(name.clone(), [vec![leaving(number), 999], vec![]]);
            self.kept.insert(name);
        }
        if operation == Operation::ListedPatient {
            let (list, cluster) = (format!("standing-{number}"), &self.network.cluster);
            cluster.correct(4, &list, Action::Withdraw, &[leaving(number)], None).await.unwrap();
            await_erasure(&cluster.hospitals[&4], &list).await.unwrap();
            self.newest = cluster.newest(0).await;
            self.sent.insert(list.clone(), Default::default());
            self.kept.insert(list);
        }
        if operation == Operation::Refresh {
            // No other operation gets rows of this hospital in.
            let (name, cluster) = (format!("outdated-{number}"), &self.network.cluster);
            cluster.upload_tables(2, &name, [&[998], &[]]).await.unwrap();
            self.sent.insert(name, [vec![998], vec![]]);
            self.await_upkeep().await;
        }
        if operation == Operation::Undoing {
            let (note, freed) = (self.new_note(), format!("freed-{number}"));
            self.upload(&format!("early-{number}"), [vec![], note.clone()]).await.unwrap();
            self.network
                .cluster
                .correct(1, &freed, Action::Delete("notes".into()), &note, None)
                .await
                .unwrap();
            self.sent.insert(freed.clone(), Default::default());
            self.deleted.insert(freed.clone(), (format!("early-{number}"), note[0]));
            self.kept.insert(freed);
            self.upload(&format!("late-{number}"), [vec![], note]).await.unwrap();
            self.newest = self.network.cluster.newest(0).await;
        }
        if matches!(operation, Operation::LostResult | Operation::LostTicket) {
            let Tapped { cluster, researcher, .. } = &self.network;
            let ticket = query::detach(researcher, &self.question(number).0, None).await.unwrap();
            RetentionClient::new(researcher).unwrap().fetch(ticket, drop).await.unwrap();
            self.result = Some(StoredResult::read(cluster, ticket).await);
        }
        if operation == Operation::Repair {
            let (next, cluster) = ((cheat + 1) % PARTIES, &self.network.cluster);
            let files = [cheat, next].map(|party| cluster.path(party, &format!("store/{}", self.raw[party])));
            _ = cluster.harm(|| files.map(std::fs::remove_file));
        }
    }

    /// Waits until no batch of hospital 2 is left to be rewritten or discarded.
    pub async fn await_upkeep(&mut self) {
        let cluster = &self.network.cluster;
        let is_over = |party| {
            let ledger = cluster.ledger(party);
            let history = ledger.history();
            let mut own = history.stored_batches().filter(|it| it.name.hospital == 2);
            own.all(|it| history.is_live(&it.name) && history.lists_to_erase_from(it).next().is_none())
        };
        let deadline = Instant::now() + Duration::from_secs(120);
        while !(0..PARTIES).all(is_over) {
            assert!(Instant::now() < deadline, "the upkeep never ended");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.newest = cluster.newest(0).await;
    }

    /// What a batch has in the newest snapshot.
    fn rows(&self, name: &str, table: usize) -> Vec<u64> {
        let is_gone = |person: &u64| self.gone.contains(&(name.into(), *person));
        self.sent[name][table].iter().copied().filter(|person| !is_gone(person)).collect()
    }

    /// A query, and its right answer.
    pub fn question(&self, number: u64) -> (String, Vec<Vec<Datum>>) {
        let least = number % 800;
        let visits = self.kept.iter().flat_map(|name| self.rows(name, 0)).filter(|&person| person > least);
        let (count, sum) = visits.fold((0, 0), |(count, sum), person| (count + 1, sum + person as i64));
        let sql = format!("SELECT COUNT(*), SUM(person) FROM visits WHERE person > {least} -- {number}");
        (sql, vec![vec![Datum::Integer(count), Datum::Integer(sum)]])
    }

    async fn ask(&self, sql: &str, detached: bool) -> Result<Answer, QueryError> {
        let researcher = &self.network.researcher;
        if !detached {
            return query::run(researcher, sql, None, drop).await;
        }
        let (ticket, operations) =
            (query::detach(researcher, sql, None).await?, RetentionClient::new(researcher)?);
        let answer = operations.fetch(ticket, drop).await;
        _ = operations.discard(ticket).await;
        answer
    }

    /// What a client is told in answer to question `number` must be right, or a failure.
    fn check(&self, number: u64, answer: Result<Answer, QueryError>) -> Result<(), Failure> {
        let answer = answer.map_err(|error| match error {
            QueryError::Failed(failure) => failure,
            QueryError::Sql { message, .. } => Failure::Refused(message),
            QueryError::TableMissing(_) => Failure::Unavailable(error.to_string()),
            QueryError::Data(error) => panic!("a false error of the data: {error}"),
        })?;
        let right = (self.question(number).1, self.newest.position().number);
        assert_eq!((answer.rows.rows, answer.stats.snapshot), right);
        Ok(())
    }

    /// Does the operation as a client would, and checks what the client is told.
    pub async fn run(&mut self, operation: Operation, cheat: Party, number: u64) -> Result<(), Failure> {
        match operation {
            Operation::Query | Operation::DetachedQuery => {
                let answer = self.ask(&self.question(number).0, operation == Operation::DetachedQuery).await;
                self.check(number, answer)
            }
            Operation::LostResult | Operation::LostTicket => {
                let Tapped { cluster, researcher, .. } = &self.network;
                let (client, ticket) =
                    (RetentionClient::new(researcher)?, self.result.as_ref().unwrap().ticket);
                let step = 1 + number as usize % 2;
                let losers = [0, step, PARTIES - step].map(|step| (cheat + step) % PARTIES);
                if operation == Operation::LostTicket {
                    lose_tickets(cluster, losers[1]).await;
                    self.network.ready().await;
                    self.check(number, client.fetch(ticket, drop).await)?;
                } else {
                    for party in losers {
                        lose_results(cluster, party);
                        self.check(number, client.fetch(ticket, drop).await)?;
                    }
                }
                _ = client.discard(ticket).await;
                Ok(())
            }
            Operation::Upload => {
                self.upload(&format!("new-{number}"), [vec![number % 1000], self.new_note()]).await
            }
            Operation::BadUpload => match send_ones(&self.network.cluster, 2, 2, number).await {
                Failure::Refused(_) => Ok(()),
                other => Err(other),
            },
            Operation::RepeatedKey => {
                let name = format!("repeat-{number}");
                match self
                    .network
                    .cluster
                    .upload_tables(1, &name, [&[], &self.sent[SMALL][1]])
                    .await
                    .unwrap_err()
                {
                    Failure::Refused(_) => Ok(()),
                    other => Err(other),
                }
            }
            Operation::Withdrawal => {
                let name = format!("taken-{number}");
                self.kept.remove(&name);
                withdraw(&self.network.cluster.hospitals[&1], &name).await?;
                self.withdrawn.insert(name);
                Ok(())
            }
            Operation::ListedPatient => {
                let (name, note, cluster) =
                    (format!("listed-{number}"), self.new_note(), &self.network.cluster);
                self.sent.insert(name.clone(), [vec![], note.clone()]);
                cluster.upload_tables(4, &name, [&[leaving(number)], &note]).await?;
                self.kept.insert(name);
                await_erasure(&cluster.hospitals[&4], &format!("standing-{number}")).await
            }
            Operation::Refresh => {
                let (name, cluster) = (format!("refresh-{number}"), &self.network.cluster);
                let list = format!("{name}.opt-outs");
                self.kept.retain(|it| !it.starts_with("refresh-") || it.ends_with(".opt-outs"));
                self.sent.extend([(name.clone(), [vec![999], vec![]]), (list.clone(), Default::default())]);
                cluster.refresh(2, &name, &[leaving(number), 999], &[leaving(number)]).await?;
                self.kept.extend([name, list.clone()]);
                await_erasure(&cluster.hospitals[&2], &list).await
            }
            Operation::Undoing => {
                match withdraw(&self.network.cluster.hospitals[&1], &format!("freed-{number}"))
                    .await
                    .unwrap_err()
                {
                    Failure::Refused(_) => Ok(()),
                    other => Err(other),
                }
            }
            Operation::Correction => {
                let (old, new) = (format!("taken-{number}"), format!("corrected-{number}"));
                let is_only_in_large =
                    |person: &&u64| self.sent.values().filter(|it| it[0].contains(person)).count() == 1;
                let mut people = self.sent[LARGE][0].iter().skip(self.deleted.len());
                let person = *people.find(is_only_in_large).unwrap();
                self.kept.remove(&old);
                self.sent.insert(new.clone(), Default::default());
                self.deleted.insert(new.clone(), (LARGE.into(), person));
                self.network
                    .cluster
                    .correct(1, &new, Action::Delete("visits".into()), &[person], Some(&old))
                    .await?;
                self.kept.insert(new);
                self.withdrawn.insert(old);
                Ok(())
            }
            Operation::Erasure => {
                let (list, cluster) = (format!("list-{number}"), &self.network.cluster);
                self.sent.insert(list.clone(), Default::default());
                self.deleted.insert(list.clone(), (format!("visited-{number}"), leaving(number)));
                cluster.correct(3, &list, Action::Withdraw, &[leaving(number)], None).await?;
                self.kept.insert(list.clone());
                let counted = count_matches(&cluster.hospitals[&3], &list).await;
                let right = Matches { listed: 1, with_rows: 1, listed_before: 0 };
                assert!(counted.as_ref().ok().is_none_or(|it| *it == right), "{counted:?}");
                // No cheat may get the patient past the list.
                let again = format!("again-{number}");
                self.sent.insert(again.clone(), Default::default());
                cluster.upload_tables(3, &again, [&[leaving(number)], &[]]).await?;
                self.kept.insert(again);
                await_erasure(&cluster.hospitals[&3], &list).await.and(counted.map(drop))
            }
            // A party gives its receipt again only when it has all its shares.
            Operation::Repair => self.upload(SMALL, self.sent[SMALL].clone()).await,
        }
    }

    /// Checks the honest parties' logs, and opens the timelines. Nothing may be under way.
    pub async fn assert_sound(&mut self, cheat: Party) {
        let cluster = &self.network.cluster;
        let mut logs = [cluster.log((cheat + 1) % PARTIES).await, cluster.log((cheat + 2) % PARTIES).await];
        logs.sort_by_key(Vec::len);
        assert!(logs[1].starts_with(&logs[0]), "the honest parties' logs have forked");
        let mut live = BTreeSet::new();
        for change in logs[0].iter().map(|snapshot| &snapshot.change) {
            let new = change.added.iter().filter(|it| !matches!(it.kind, BatchKind::Rewritten { .. }));
            if new.clone().any(|it| it.refresh.is_some()) {
                assert_eq!(new.clone().filter(|it| it.refresh.is_some()).count(), 2, "half a refresh");
                live.retain(|it: &String| {
                    !(it.starts_with("outdated-") || it.starts_with("refresh-")) || it.ends_with(".opt-outs")
                });
            }
            live.extend(new.map(|batch| batch.name.name.clone()));
            assert!(change.discarded.iter().all(|it| !live.contains(&it.name)), "a live batch is discarded");
            live.retain(|name| change.withdrawn.iter().all(|gone| gone.name != *name));
        }
        assert!(self.kept.is_subset(&live), "an acknowledged batch is missing");
        assert!(self.withdrawn.is_disjoint(&live), "a withdrawn batch is still there");
        assert!(live.iter().all(|name| self.sent.contains_key(name)), "a bad batch was merged");
        self.newest = logs[0].last().unwrap().clone();
        self.gone = live.iter().filter_map(|name| self.deleted.get(name).cloned()).collect();
        for new in self.deleted.keys().filter(|name| name.starts_with("corrected")) {
            assert!(
                live.contains(new) != live.contains(&new.replace("corrected", "taken")),
                "half a replacement"
            );
        }
        for table in 0..2 {
            let mut right: Vec<u64> = live.iter().flat_map(|name| self.rows(name, table)).collect();
            let mut stored = cluster.first_column(table, &self.newest.manifest.datasets[table]).await;
            assert!(table == 1 || stored.is_sorted(), "the visits are out of order");
            [&mut right, &mut stored].into_iter().for_each(|rows| rows.sort());
            assert!(stored == right, "a timeline holds other rows than its batches");
        }
        // No false verdict has deleted the shares of a batch that went in.
        let added =
            logs[0].iter().flat_map(|snapshot| &snapshot.change.added).filter(|it| it.name.hospital == 1);
        let kept = added.filter(|it| self.kept.contains(&it.name.name) && it.name.name != SMALL);
        for dataset in kept.flat_map(|it| &it.manifest.datasets).filter(|it| !it.chunks.is_empty()) {
            for party in (0..PARTIES).filter(|&party| party != cheat) {
                cluster.shares(party).get(&dataset.object(0, party)).await.unwrap();
            }
        }
        for id in &self.raw {
            for party in 0..PARTIES {
                let exists = cluster.path(party, &format!("store/{id}")).exists();
                assert!(!exists || cluster.shares(party).get(id).await.is_ok(), "a false object was stored");
            }
        }
    }
}

//! A party never goes below what it has vouched for, whichever of its log's copies are lost or do not fit.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use trefoil_store::catalog::{self, Term};
use trefoil_store::commit::Question;
use trefoil_store::{BatchName, Change, Log, LogCopy, LogError, LogParts, Snapshot, StoreError};
use trefoil_wire::{PrivateKey, SigningKey, SigningKeys};

/// Two pages, and a few entries more than the catalog keeps in any case.
const LONG: u64 = 130;

/// Three parties' logs, with nothing else of a coordinator.
struct Parties {
    folder: TempDir,
    keys: [PrivateKey; 3],
    listed: [SigningKeys; 3],
    logs: Vec<Log>,
}

impl Parties {
    async fn with_entries(entries: u64) -> Self {
        let keys = [(); 3].map(|()| PrivateKey::generate());
        let listed = keys.each_ref().map(|key| SigningKeys(vec![present(key)]));
        let mut parties = Self { folder: TempDir::new().unwrap(), keys, listed, logs: Vec::new() };
        assert!(parties.restart().await);
        for _ in 0..entries {
            parties.commit(Change::default()).await.unwrap();
        }
        parties.acknowledge().await;
        parties
    }

    fn path(&self, party: usize, inside: &str) -> PathBuf {
        self.folder.path().join(party.to_string()).join(inside)
    }

    fn lose(&self, party: usize, inside: &str) {
        fs::remove_dir_all(self.path(party, inside)).unwrap();
    }

    async fn open(&self, party: usize) -> Result<Log, StoreError> {
        let catalog = catalog::open(self.path(party, "catalog").to_str().unwrap()).await?;
        let term = Arc::new(Term::win(catalog, "a", Duration::from_secs(1)).await);
        let copy = LogCopy::open(self.path(party, "store").to_str().unwrap())?;
        Log::open(LogParts { term, copy, party, key: self.keys[party].clone(), keys: self.listed.clone() })
            .await
    }

    /// Returns whether all three come to be level.
    async fn restart(&mut self) -> bool {
        self.logs.clear();
        for party in 0..3 {
            self.logs.push(self.open(party).await.unwrap());
        }
        self.exchange().await
    }

    /// Runs rounds until no log grows. Returns whether all three are level then.
    async fn exchange(&self) -> bool {
        loop {
            let (before, mut are_level) = (self.lengths(), true);
            for party in 0..3 {
                let ask = async |question| {
                    let [a, b] = [1, 2].map(|step| (party + step) % 3);
                    let excerpts =
                        [self.logs[a].excerpt(question).await?, self.logs[b].excerpt(question).await?];
                    Ok::<_, LogError>([(a, excerpts[0].clone()), (b, excerpts[1].clone())])
                };
                are_level &= self.logs[party].run_round(ask).await.is_ok_and(|is_level| is_level);
            }
            if self.lengths() == before {
                return are_level;
            }
        }
    }

    fn lengths(&self) -> Vec<u64> {
        self.logs.iter().map(|log| log.history().head().number).collect()
    }

    async fn propose(&self, change: Change) -> Result<(), LogError> {
        let snapshot = Snapshot { parent: self.logs[0].history().head(), change, ..Snapshot::default() };
        let signatures = [self.logs[1].sign(&snapshot).await?, self.logs[2].sign(&snapshot).await?];
        self.logs[0].propose(async { Ok((snapshot, signatures)) }).await
    }

    async fn commit(&self, change: Change) -> Result<(), LogError> {
        self.propose(change).await?;
        assert!(self.exchange().await);
        Ok(())
    }

    async fn acknowledge(&self) {
        for log in &self.logs {
            let newest = log.history().head().number;
            assert!(log.may_acknowledge(newest).await.unwrap());
            log.archive().await.unwrap();
        }
    }

    async fn assert_stopped(&mut self) {
        assert!(!self.restart().await, "all three are level, at {:?}", self.lengths());
        assert!(matches!(self.propose(Change::default()).await, Err(LogError::Refused(_))));
    }
}

fn present(key: &PrivateKey) -> SigningKey {
    SigningKey { key: key.public(), last_snapshot: None }
}

fn change_of(bytes: usize) -> Change {
    Change { added: Vec::new(), withdrawn: vec![BatchName { hospital: 1, name: "x".repeat(bytes) }] }
}

#[tokio::test]
async fn a_key_that_is_retired_too_early_is_refused_wherever_the_entry_lies() {
    let mut parties = Parties::with_entries(LONG).await;
    for lost in ["", "store/log", "catalog"] {
        if !lost.is_empty() {
            parties.lose(0, lost);
        }
        for last_snapshot in [0, 13, 63, 64, LONG - 1] {
            parties.listed[1].0[0].last_snapshot = Some(last_snapshot);
            let refusal = parties.open(0).await.err().expect("it has started");
            assert!(refusal.to_string().contains("Retire the key at a later snapshot"));
        }
    }
}

#[tokio::test]
async fn a_key_that_is_retired_too_early_is_refused_in_a_page_that_ends_with_the_next_key() {
    let mut parties = Parties::with_entries(10).await;
    parties.keys[1] = PrivateKey::generate();
    parties.listed[1].0.insert(0, present(&parties.keys[1]));
    assert!(parties.restart().await);
    for _ in 10..LONG {
        parties.commit(Change::default()).await.unwrap();
    }
    parties.acknowledge().await;
    for (last_snapshot, starts) in [(9, false), (10, true)] {
        parties.listed[1].0[1].last_snapshot = Some(last_snapshot);
        assert_eq!(parties.open(0).await.is_ok(), starts);
    }
}

#[tokio::test]
async fn entries_under_an_unknown_key_stop_the_log_until_the_key_is_listed() {
    let mut parties = Parties::with_entries(1).await;
    let earlier = parties.listed.clone();
    let earlier_key = std::mem::replace(&mut parties.keys[1], PrivateKey::generate());
    parties.listed[1].0.insert(0, present(&parties.keys[1]));
    assert!(parties.restart().await);
    parties.commit(Change::default()).await.unwrap();
    parties.acknowledge().await;

    let newest = std::mem::replace(&mut parties.listed, earlier);
    parties.keys[1] = earlier_key;
    parties.assert_stopped().await;
    parties.listed = newest;
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [2; 3]);
}

#[tokio::test]
async fn catalogs_without_their_stores_do_not_pass_for_empty() {
    let mut parties = Parties::with_entries(LONG).await;
    fs::rename(parties.path(2, "store"), parties.path(2, "unmounted")).unwrap();
    (0..2).for_each(|party| parties.lose(party, "store"));
    parties.assert_stopped().await;

    parties.lose(2, "store");
    fs::rename(parties.path(2, "unmounted"), parties.path(2, "store")).unwrap();
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [LONG; 3]);
}

#[tokio::test]
async fn an_entry_that_nobody_can_read_stops_the_log_until_operators_drop_it() {
    let mut parties = Parties::with_entries(2).await;
    let catalog_at = async |path: PathBuf| catalog::open(path.to_str().unwrap()).await.unwrap();
    for party in 0..3 {
        let cells = [("log/00000000000000000002", Some(&b"of a later release"[..])), ("vouched", None)];
        assert!(catalog_at(parties.path(party, "catalog")).await.swap(&[], &cells).await.unwrap());
        parties.lose(party, "store");
    }
    parties.assert_stopped().await;

    for party in 0..3 {
        let term =
            Term::win(catalog_at(parties.path(party, "catalog")).await, "a", Duration::from_secs(1)).await;
        let copy = LogCopy::open(parties.path(party, "store").to_str().unwrap()).unwrap();
        let stored = trefoil_store::StoredLog { catalog: term.catalog(), copy: &copy };
        let [_, strays] = stored.positions(&parties.listed).await.unwrap();
        stored.drop_entries(&term, &strays.into_iter().collect()).await.unwrap();
    }
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [1; 3]);
}

#[tokio::test]
async fn stores_that_are_lost_in_turn_under_running_logs_are_written_again() {
    let mut parties = Parties::with_entries(LONG).await;
    for party in 0..3 {
        parties.lose(party, "store");
        parties.commit(Change::default()).await.unwrap();
        parties.acknowledge().await;
        assert!(parties.path(party, "store/log-pages/0/content").exists());
    }
    (0..3).for_each(|party| parties.lose(party, "catalog"));
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [LONG + 3; 3]);
}

#[tokio::test]
async fn a_scrub_writes_again_what_is_damaged_or_unreadable() {
    let parties = Parties::with_entries(LONG).await;
    let first_in = |folder| fs::read_dir(parties.path(0, folder)).unwrap().next().unwrap().unwrap().path();
    let files = [first_in("store/log"), first_in("store/log-vouched"), first_in("store/log-pages/0")];
    let sound = files.each_ref().map(|file| fs::read(file).unwrap());
    files[..2].iter().for_each(|file| fs::write(file, "damage").unwrap());
    // Every read of a link to itself fails, as of a bad sector.
    fs::remove_file(&files[2]).unwrap();
    std::os::unix::fs::symlink(&files[2], &files[2]).unwrap();

    let log = parties.open(0).await.unwrap();
    assert_eq!(log.history().head().number, LONG);
    log.scrub().await.unwrap();
    assert_eq!(files.each_ref().map(|file| fs::read(file).unwrap()), sound);
}

#[tokio::test]
async fn a_party_with_an_empty_catalog_shows_its_copy_from_the_first_answer_on() {
    let parties = Parties::with_entries(2).await;
    parties.lose(2, "catalog");
    let question = Question { after: 0, is_recovering: true };
    assert_eq!(parties.open(2).await.unwrap().excerpt(question).await.unwrap().length, 2);
}

#[tokio::test]
async fn a_receipt_for_an_entry_that_reached_nobody_else_stops_nothing() {
    let mut parties = Parties::with_entries(2).await;
    parties.propose(Change::default()).await.unwrap();
    assert!(parties.logs[0].may_acknowledge(3).await.unwrap());
    ["catalog", "store/log"].into_iter().for_each(|lost| parties.lose(0, lost));
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [3; 3]);
}

#[tokio::test]
async fn a_rival_that_is_copied_into_the_store_of_a_running_log_is_evidence() {
    let mut parties = Parties::with_entries(2).await;
    fs::rename(parties.path(1, "store"), parties.path(1, "backup")).unwrap();
    [0, 2].into_iter().for_each(|party| parties.lose(party, "store"));
    (0..3).for_each(|party| parties.lose(party, "catalog"));
    assert!(parties.restart().await);
    parties.commit(change_of(1)).await.unwrap();
    parties.acknowledge().await;

    for folder in ["log", "log-vouched"] {
        for file in fs::read_dir(parties.path(1, "backup").join(folder)).unwrap().map(Result::unwrap) {
            let store = parties.path(1, "store").join(folder);
            fs::create_dir_all(&store).unwrap();
            fs::copy(file.path(), store.join(file.file_name())).unwrap();
        }
    }
    assert!(parties.logs[1].may_acknowledge(1).await.is_err());
    assert!(matches!(parties.propose(Change::default()).await, Err(LogError::Refused(_))));
    parties.assert_stopped().await;
}

#[tokio::test]
async fn no_cell_is_too_large_for_etcd_and_no_entry_for_a_frame() {
    let mut parties = Parties::with_entries(0).await;
    parties.commit(change_of(2 << 20)).await.unwrap();
    let catalog = catalog::open(parties.path(2, "catalog").to_str().unwrap()).await.unwrap();
    assert!(catalog.list("log/").await.unwrap().iter().all(|(_, cell)| cell.len() < 1 << 20));
    assert!(parties.commit(change_of(16 << 20)).await.unwrap_err().to_string().contains("too large"));
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [1; 3]);
}

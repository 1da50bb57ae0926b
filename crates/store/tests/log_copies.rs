//! A party never goes below what it has vouched for, whichever of its log's copies are lost or do not fit.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use trefoil_store::catalog::{self, Term};
use trefoil_store::commit::Question;
use trefoil_store::{
    BatchName, Change, Digest, Entry, Excerpt, Log, LogCopy, LogError, LogParts, Owner, Position, Shortfall,
    Snapshot, StoreError, StoredLog, decode, encode,
};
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
    Change { withdrawn: vec![BatchName { hospital: 1, name: "x".repeat(bytes) }], ..Change::default() }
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
async fn retired_keys_sign_nothing_after_an_entry_that_was_made_since_their_retirement() {
    let mut parties = Parties::with_entries(1).await;
    let old = parties.keys.clone();
    for party in [1, 2] {
        parties.keys[party] = PrivateKey::generate();
        parties.listed[party].0[0].last_snapshot = Some(5);
        parties.listed[party].0.insert(0, present(&parties.keys[party]));
    }
    assert!(parties.restart().await);
    parties.commit(Change::default()).await.unwrap();
    let snapshot = Snapshot { parent: parties.logs[0].history().head(), ..Snapshot::default() };
    let signatures = old.each_ref().map(|key| snapshot.position().sign(key));
    let (base, entries) =
        (Some(snapshot.parent), vec![trefoil_store::Entry { snapshot: snapshot.into(), signatures }]);
    let forged = trefoil_store::Excerpt { is_recovering: false, length: 3, base, entries };
    let ask =
        async |question| Ok::<_, LogError>([(0, forged), (2, parties.logs[2].excerpt(question).await?)]);
    assert!(matches!(parties.logs[1].run_round(ask).await, Err(LogError::Forged(_))));

    // The entries that name their keys are still read after the retirement's number, another change of keys, and a loss.
    for _ in 2..7 {
        parties.commit(Change::default()).await.unwrap();
    }
    parties.keys[1] = PrivateKey::generate();
    parties.listed[1].0[0].last_snapshot = Some(7);
    parties.listed[1].0.insert(0, present(&parties.keys[1]));
    parties.logs.clear();
    parties.lose(2, "");
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [7; 3]);
}

#[tokio::test]
async fn nor_does_one_complete_an_entry_that_a_party_has_signed_since() {
    let mut parties = Parties::with_entries(1).await;
    let old = std::mem::replace(&mut parties.keys[2], PrivateKey::generate());
    parties.listed[2].0[0].last_snapshot = Some(5);
    parties.listed[2].0.insert(0, present(&parties.keys[2]));
    assert!(parties.restart().await);
    let snapshot = Snapshot { parent: parties.logs[0].history().head(), ..Snapshot::default() };
    let signatures = [parties.logs[1].sign(&snapshot).await.unwrap(), snapshot.position().sign(&old)];
    let proposed = parties.logs[0].propose(async { Ok::<_, LogError>((snapshot, signatures)) }).await;
    assert!(matches!(proposed, Err(LogError::Forged(_))));
}

#[tokio::test]
async fn a_party_that_signs_an_old_entry_again_with_its_new_key_keeps_nobody_from_taking_the_next() {
    let mut parties = Parties::with_entries(2).await;
    let old = parties.keys.clone();
    for party in [0, 2] {
        parties.keys[party] = PrivateKey::generate();
        parties.listed[party].0[0].last_snapshot = Some(2);
        parties.listed[party].0.insert(0, present(&parties.keys[party]));
    }
    let mut entry = parties.logs[0].history().after(0).next().unwrap().clone();
    // Party 0 has also stolen party 2's old key.
    let signers = [&parties.keys[0], &old[1], &old[2]];
    let statement = encode(&(entry.snapshot.position(), signers.map(PrivateKey::public)));
    for party in [0, 2] {
        entry.signatures[party] =
            signers[party].sign("trefoil snapshot signature, with these keys only", &statement);
    }
    parties.logs.clear();
    parties.lose(1, "");
    let rebuilt = parties.open(1).await.unwrap();
    let shown = Excerpt { is_recovering: false, length: 1, base: None, entries: vec![entry] };
    // Party 2 is being rebuilt too, and has yet to get its store back.
    let nothing = Excerpt { is_recovering: true, length: 0, base: None, entries: Vec::new() };
    rebuilt.run_round(async |_| Ok::<_, LogError>([(0, shown), (2, nothing)])).await.unwrap();
    assert_eq!(rebuilt.history().head().number, 1);
    drop(rebuilt);
    assert!(parties.restart().await, "it stays at {:?}", parties.lengths());
}

/// See journal/bugs/L241.
#[tokio::test]
async fn the_old_keys_of_both_honest_parties_sign_nothing_once_they_are_retired_again() {
    for (changes_again, retires_again, is_refused) in
        [(false, false, true), (true, false, false), (true, true, true)]
    {
        let mut parties = Parties::with_entries(1).await;
        let old = parties.keys.clone();
        let change_key = |parties: &mut Parties, party: usize, last_snapshot| {
            parties.keys[party] = PrivateKey::generate();
            parties.listed[party].0[0].last_snapshot = Some(last_snapshot);
            parties.listed[party].0.insert(0, present(&parties.keys[party]));
        };
        [1, 2].into_iter().for_each(|party| change_key(&mut parties, party, 5));
        assert!(parties.restart().await);
        // Party 0's own signature on snapshot 2 names no keys.
        let snapshot = Snapshot { parent: parties.logs[0].history().head(), ..Snapshot::default() };
        let [one, two] = [parties.logs[1].sign(&snapshot).await, parties.logs[2].sign(&snapshot).await];
        let (position, base) = (snapshot.position(), Some(snapshot.parent));
        let signatures = [position.sign(&old[0]), one.unwrap(), two.unwrap()];
        let second = Entry { snapshot: snapshot.into(), signatures };
        let snapshot = Snapshot { parent: position, ..Snapshot::default() };
        let signatures = old.each_ref().map(|key| snapshot.position().sign(key));
        let entries = vec![second, Entry { snapshot: snapshot.into(), signatures }];
        if changes_again {
            change_key(&mut parties, 1, 2);
        }
        if retires_again {
            [1, 2].into_iter().for_each(|party| {
                parties.listed[party].0.last_mut().unwrap().last_snapshot = Some(1);
            });
        }
        assert!(parties.restart().await);
        let shown = Excerpt { is_recovering: false, length: 3, base, entries };
        let ask =
            async |question| Ok::<_, LogError>([(0, shown), (2, parties.logs[2].excerpt(question).await?)]);
        assert_eq!(matches!(parties.logs[1].run_round(ask).await, Err(LogError::Forged(_))), is_refused);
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
    log.repair(trefoil_store::Depth::Contents).await.unwrap();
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

impl Parties {
    async fn catalog(&self, party: usize) -> Arc<dyn catalog::Catalog> {
        catalog::open(self.path(party, "catalog").to_str().unwrap()).await.unwrap()
    }

    async fn set_cell(&self, party: usize, key: &str, value: Option<&[u8]>) {
        assert!(self.catalog(party).await.swap(&[], &[(key, value)]).await.unwrap());
    }

    fn entry(&self, number: u64) -> Entry {
        self.logs[0].history().after(number - 1).next().unwrap().clone()
    }

    fn file(&self, party: usize, shelf: &str, number: u64) -> PathBuf {
        let digest = self.entry(number).snapshot.position().digest;
        self.path(party, &format!("store/{shelf}/{number:020}-{digest}"))
    }

    /// Drops the entries and strays from this number on, as an operator does.
    async fn drop_from(&self, party: usize, number: u64) {
        self.try_to_drop_from(party, number).await.unwrap();
    }

    async fn try_to_drop_from(&self, party: usize, number: u64) -> Result<(), StoreError> {
        let term = Term::win(self.catalog(party).await, "a", Duration::from_secs(1)).await;
        let copy = LogCopy::open(self.path(party, "store").to_str().unwrap()).unwrap();
        let stored = StoredLog { catalog: term.catalog(), copy: &copy };
        let all = stored.positions(&self.listed).await.unwrap().concat();
        stored.drop_entries(&term, &all.into_iter().filter(|it| it.number >= number).collect()).await
    }
}

fn key_of(number: u64) -> String {
    format!("log/{number:020}")
}

/// Damage that still decodes: to the snapshot, and to one signature.
fn damaged(entry: &Entry) -> [Vec<u8>; 2] {
    let snapshot = Snapshot { time_s: 1, ..Snapshot::clone(&entry.snapshot) }.into();
    let signatures = [0, 1, 1].map(|party| entry.signatures[party].clone());
    [Entry { snapshot, ..entry.clone() }, Entry { signatures, ..entry.clone() }].map(|it| encode(&it))
}

#[tokio::test]
async fn a_note_in_the_catalog_or_the_name_of_a_file_is_trace_enough() {
    for is_note in [true, false] {
        let mut parties = Parties::with_entries(2).await;
        for party in 0..3 {
            parties.set_cell(party, &key_of(2), None).await;
            if is_note {
                parties.lose(party, "store");
            } else {
                parties.set_cell(party, "vouched", None).await;
                parties.lose(party, "store/log-vouched");
                fs::write(parties.file(party, "log", 2), "damage").unwrap();
            }
        }
        parties.assert_stopped().await;
        for party in 0..3 {
            parties.drop_from(party, 2).await;
        }
        assert!(parties.restart().await);
    }
}

#[tokio::test]
async fn damage_that_still_decodes_stops_nothing_and_is_repaired() {
    let mut parties = Parties::with_entries(2).await;
    let (file, sound) = (parties.file(0, "log", 1), [1, 2].map(|number| encode(&parties.entry(number))));
    for (in_file, in_cell) in damaged(&parties.entry(1)).into_iter().zip(damaged(&parties.entry(2))) {
        let note = (Position { number: 9, digest: Digest::default() }, Digest::default());
        parties.set_cell(0, "vouched", Some(&encode(&note))).await;
        parties.set_cell(0, &key_of(2), Some(&in_cell)).await;
        fs::write(&file, in_file).unwrap();
        assert!(parties.restart().await);
        parties.logs[0].repair(trefoil_store::Depth::Contents).await.unwrap();
        let cell = parties.catalog(0).await.get(&key_of(2)).await.unwrap().unwrap();
        assert_eq!([fs::read(&file).unwrap(), cell], sound);
    }
}

#[tokio::test]
async fn a_sound_copy_of_an_entry_is_used_though_a_later_one_is_damaged() {
    let parties = Parties::with_entries(2).await;
    parties.lose(0, "catalog");
    fs::write(parties.file(0, "log-vouched", 2), &damaged(&parties.entry(2))[1]).unwrap();
    assert_eq!(parties.open(0).await.unwrap().history().head().number, 2);
}

#[tokio::test]
async fn the_beginning_of_a_write_that_never_ended_is_no_trace() {
    let mut parties = Parties::with_entries(1).await;
    parties.set_cell(0, &format!("{}+0001", key_of(2)), Some(b"the second half")).await;
    assert!(parties.restart().await);
}

#[tokio::test]
async fn a_party_goes_on_once_another_has_filled_its_hole() {
    let mut parties = Parties::with_entries(3).await;
    (0..3).for_each(|party| parties.lose(party, "catalog"));
    // Party 0 alone has the later entries, and one of the others' files cannot be read.
    fs::remove_file(parties.file(0, "log", 1)).unwrap();
    for party in [1, 2] {
        parties.lose(party, "store/log-vouched");
        [2, 3].into_iter().for_each(|number| fs::remove_file(parties.file(party, "log", number)).unwrap());
    }
    parties.set_cell(2, &key_of(2), Some(b"damage")).await;
    assert!(parties.restart().await);
    assert_eq!(parties.lengths(), [3; 3]);
    assert!(parties.logs.iter().all(|log| log.shortfall().is_none()));
}

#[tokio::test]
async fn a_scrub_of_a_running_log_finds_what_has_been_lost_since_the_last() {
    let parties = Parties::with_entries(LONG).await;
    let (page, head) = (parties.path(0, "store/log-pages/0/content"), parties.logs[0].history().head());
    let sound = fs::read(&page).unwrap();
    fs::remove_file(&page).unwrap();
    parties.set_cell(0, "vouched", None).await;
    parties.logs[0].repair(trefoil_store::Depth::Contents).await.unwrap();
    assert_eq!(fs::read(&page).unwrap(), sound);
    let note = parties.catalog(0).await.get("vouched").await.unwrap().unwrap();
    assert_eq!(decode::<(Position, Digest)>(&note).unwrap().0, head);
}

#[tokio::test]
async fn a_rival_on_any_shelf_or_page_of_a_running_log_stops_it_and_is_not_written_over() {
    let rival = Parties::with_entries(LONG).await;
    for shelf in ["log", "log-vouched", "log-pages/0"] {
        let parties = Parties::with_entries(0).await;
        for _ in 0..LONG {
            parties.commit(change_of(1)).await.unwrap();
        }
        parties.acknowledge().await;
        let file = fs::read_dir(rival.path(0, "store").join(shelf)).unwrap().next().unwrap().unwrap();
        let copy = parties.path(0, "store").join(shelf).join(file.file_name());
        fs::copy(file.path(), &copy).unwrap();
        let log = &parties.logs[0];
        let ended = if shelf == "log-vouched" {
            log.check_vouched().await
        } else {
            log.repair(trefoil_store::Depth::Contents).await
        };
        assert!(matches!(ended, Err(LogError::Short(Shortfall::Rival(_)))), "{shelf}: {ended:?}");
        assert_eq!(fs::read(copy).unwrap(), fs::read(file.path()).unwrap());
    }
}

#[tokio::test]
async fn entries_that_an_operator_drops_are_set_aside_and_do_not_come_back() {
    for lost in ["store/log", "catalog"] {
        let parties = Parties::with_entries(LONG).await;
        parties.lose(0, lost);
        parties.lose(0, "store/log-vouched");
        parties.drop_from(0, 10).await;
        assert!((10..=LONG).all(|number| parties.file(0, "log-dropped", number).exists()));
        // The coordinator that was deposed for it is still running.
        parties.logs[0].update_copy().await.unwrap_err();
        let log = parties.open(0).await.unwrap();
        assert_eq!((log.history().head().number, log.shortfall()), (9, None));
    }
}

/// See journal/bugs/B2612.
#[tokio::test]
async fn dropping_entries_fails_while_a_copy_of_them_cannot_be_read() {
    let parties = Parties::with_entries(LONG).await;
    // Not even root can open a socket, and a store that fails its probe is out of order.
    std::os::unix::net::UnixListener::bind(parties.path(0, "socket")).unwrap();
    fs::rename(parties.path(0, "socket"), parties.path(0, "store/log-pages/0/content")).unwrap();
    _ = fs::remove_dir_all(parties.path(0, "store/probe"));
    fs::write(parties.path(0, "store/probe"), "").unwrap();
    parties.try_to_drop_from(0, 10).await.unwrap_err();
}

#[tokio::test]
async fn storage_from_before_marks_is_known_by_its_log() {
    let (parties, strangers) = (Parties::with_entries(1).await, Parties::with_entries(0).await);
    for (keys, is_own) in [(&strangers.listed, false), (&parties.listed, true)] {
        let owner = Owner::new(0, keys.clone(), parties.path(0, "store").to_str().unwrap()).unwrap();
        assert_eq!(owner.claim_store().await.is_ok(), is_own);
        assert_eq!(owner.claim_catalog(&*parties.catalog(0).await).await.is_ok(), is_own);
    }
}

#[tokio::test]
async fn of_two_parties_that_claim_empty_storage_at_once_one_at_most_gets_it_and_no_other_mark_stays() {
    let parties = Parties::with_entries(0).await;
    for round in 3..23 {
        let (store, catalog) = (parties.path(round, "store"), parties.catalog(round).await);
        let [a, b] =
            [0, 1].map(|party| Owner::new(party, parties.listed.clone(), store.to_str().unwrap()).unwrap());
        let winners =
            |(a, b): (Result<(), _>, Result<(), _>)| usize::from(a.is_ok()) + usize::from(b.is_ok());
        let won = winners(tokio::join!(a.claim_store(), b.claim_store()));
        assert!(won < 2 && fs::read_dir(store.join("owner")).map_or(0, Iterator::count) == won);
        let won = winners(tokio::join!(a.claim_catalog(&*catalog), b.claim_catalog(&*catalog)));
        assert!(won < 2 && catalog.list("owner/").await.unwrap().len() == won);
    }
}

#[tokio::test]
async fn a_mark_that_the_loser_of_such_a_race_has_left_is_named_and_can_be_taken_away() {
    let parties = Parties::with_entries(0).await;
    let (store, elsewhere) = (parties.path(3, "store"), parties.path(4, "store"));
    let owner = |party, store: &PathBuf| Owner::new(party, parties.listed.clone(), store.to_str().unwrap());
    let winner = owner(0, &store).unwrap();
    winner.claim_store().await.unwrap();
    // The loser was killed before it could delete its mark, or a write of it has come late.
    owner(1, &elsewhere).unwrap().claim_store().await.unwrap();
    let name = fs::read_dir(elsewhere.join("owner")).unwrap().next().unwrap().unwrap().file_name();
    let mark = format!("owner/{}", name.display());
    fs::rename(elsewhere.join(&mark), store.join(&mark)).unwrap();

    let refusal = winner.claim_store().await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("delete its mark {mark}")), "{refusal}");
    assert!(owner(1, &store).unwrap().claim_store().await.is_err());
    fs::remove_file(store.join(&mark)).unwrap();
    winner.claim_store().await.unwrap();
    let refusal = owner(1, &store).unwrap().claim_store().await.unwrap_err().to_string();
    assert!(!refusal.contains("delete"), "{refusal}");
}

#[tokio::test]
async fn no_party_leaves_the_size_of_an_entry_to_the_others() {
    let parties = Parties::with_entries(0).await;
    let snapshot = Snapshot { change: change_of(16 << 20), ..Snapshot::default() };
    assert!(matches!(parties.logs[1].sign(&snapshot).await, Err(LogError::TooLarge(_))));
    let signatures = [1, 2].map(|party| snapshot.position().sign(&parties.keys[party]));
    let proposed = parties.logs[0].propose(async { Ok((snapshot, signatures)) }).await;
    assert!(matches!(proposed, Err(LogError::TooLarge(_))));
}

#[tokio::test]
async fn a_follower_that_starts_again_takes_back_nothing_that_it_has_vouched_for() {
    let mut parties = Parties::with_entries(2).await;
    let note = parties.catalog(1).await.get("vouched").await.unwrap();
    for has_lost_store in [false, true] {
        if has_lost_store {
            parties.lose(1, "store");
        }
        parties.logs[1] = parties.open(1).await.unwrap();
        // The proposer makes out that it has only the first.
        let ask = async |question| {
            let shown = parties.logs[2].excerpt(question).await?;
            let base = parties.logs[0].history().position(1);
            Ok::<_, LogError>([(0, Excerpt { length: 1, base, ..shown.clone() }), (2, shown)])
        };
        assert!(parties.logs[1].run_round(ask).await.unwrap());
        parties.logs[1].update_copy().await.unwrap();
        assert!(has_lost_store || parties.file(1, "log-vouched", 2).exists());
        assert_eq!(parties.catalog(1).await.get("vouched").await.unwrap(), note);
    }
}

#[tokio::test]
async fn a_store_that_is_lost_under_its_owner_is_private_again() {
    use std::os::unix::fs::PermissionsExt;
    let parties = Parties::with_entries(0).await;
    let store = parties.path(0, "store");
    let owner = Owner::new(0, parties.listed.clone(), store.to_str().unwrap()).unwrap();
    parties.lose(0, "store");
    owner.claim_store().await.unwrap();
    assert_eq!(store.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

/// See journal/bugs/X4661.
#[tokio::test]
#[should_panic(expected = "a start has read every entry")]
async fn known_issue_a_start_reads_the_whole_log_into_memory() {
    let mut parties = Parties::with_entries(LONG).await;
    parties.logs.clear();
    let log = parties.open(0).await.unwrap();
    assert!(log.history().after(0).count() < LONG as usize, "a start has read every entry");
}

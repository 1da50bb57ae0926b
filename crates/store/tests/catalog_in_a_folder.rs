//! What can happen to the embedded catalog's file, and to those who share it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trefoil_store::catalog::{self, Catalog, Cell, Term};
use trefoil_store::{Shares, StoreError};

const PATIENCE: Duration = Duration::from_secs(60);
/// Tells a child process which catalog to lock.
const LOCKED: &str = "TREFOIL_TEST_LOCKED_CATALOG";

async fn open(folder: &Path) -> Arc<dyn Catalog> {
    catalog::open(folder.to_str().unwrap()).await.unwrap()
}

#[test]
fn a_runtime_that_is_shut_down_does_not_pass_for_a_failing_catalog() {
    let (folder, runtime) = (TempDir::new().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (catalog, handle) = (runtime.block_on(open(folder.path())), runtime.handle().clone());
    drop(runtime);
    let _inside = handle.enter();
    assert!(futures::FutureExt::now_or_never(catalog.get("key")).is_none());
}

#[tokio::test]
async fn a_new_file_that_another_coordinator_is_setting_up_is_waited_for() {
    let folder = TempDir::new().unwrap();
    let other = rusqlite::Connection::open(folder.path().join("catalog.db")).unwrap();
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    let finish = async {
        sleep(Duration::from_secs(1)).await;
        drop(other);
    };
    assert_eq!(tokio::join!(open(folder.path()), finish).0.list("").await.unwrap(), []);
}

#[test]
#[cfg(target_os = "linux")]
fn a_catalog_in_memory_is_noticed() {
    assert!(trefoil_store::inspect_catalog("/dev/shm").unwrap().contains("tmpfs"));
    assert_eq!(trefoil_store::inspect_catalog("http://127.0.0.1:1"), None);
}

#[tokio::test]
async fn a_holder_that_gets_slower_and_slower_is_not_deposed_until_it_stops() {
    let (folder, usual) = (TempDir::new().unwrap(), Duration::from_secs(2));
    let catalog = open(folder.path()).await;
    Term::win(catalog.clone(), "a", usual).await;
    let mut standby = std::pin::pin!(Term::win(catalog.clone(), "b", usual));
    for halves in 1..=4 {
        assert!(timeout(usual / 2 * halves.into(), &mut standby).await.is_err(), "deposed at {halves}");
        catalog.swap(&[], &[("election/pulse", Some(&[halves]))]).await.unwrap();
    }
    timeout(PATIENCE, standby).await.unwrap();
}

/// See journal/bugs/U26. The holder's pulse waits behind a write of its own, which has the file's lock.
#[tokio::test(start_paused = true)]
async fn a_holder_is_not_deposed_for_a_catalog_that_stalls() {
    /// It takes no write until this time.
    struct Stalled(Arc<dyn Catalog>, Instant);

    #[async_trait::async_trait]
    impl Catalog for Stalled {
        async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
            self.0.list(prefix).await
        }

        async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError> {
            self.0.get(key).await
        }

        async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError> {
            sleep_until(self.1).await;
            self.0.swap(expected, writes).await
        }
    }

    let (folder, usual) = (TempDir::new().unwrap(), Duration::from_secs(2));
    let catalog = open(folder.path()).await;
    let (term, stall_end) = (Term::win(catalog.clone(), "a", usual).await, Instant::now() + 2 * usual);
    let hold = async {
        sleep_until(stall_end + usual / 10).await;
        term.hold().await
    };
    tokio::select! {
        _ = Term::win(Arc::new(Stalled(catalog, stall_end)), "b", usual) => panic!("the standby has taken over"),
        lost = hold => panic!("{lost}"),
        () = sleep(5 * usual) => {}
    }
}

#[tokio::test]
async fn a_file_that_is_replaced_or_deleted_is_noticed() {
    let root = TempDir::new().unwrap();
    let folder = root.path().join("catalog");
    let term = Term::win(open(&folder).await, "a", PATIENCE).await;
    fs::rename(&folder, root.path().join("replaced")).unwrap();
    assert!(matches!(term.confirm().await, Err(StoreError::WentBack)));
    open(&folder).await;
    assert!(matches!(term.write(&[("key", Some(b"1"))]).await, Err(StoreError::WentBack)));
}

#[tokio::test]
async fn no_flipped_bit_is_believed_and_old_or_damaged_cells_can_be_replaced() {
    let folder = TempDir::new().unwrap();
    let catalog = open(folder.path()).await;
    let file = rusqlite::Connection::open(folder.path().join("catalog.db")).unwrap();
    file.execute_batch("PRAGMA synchronous = OFF").unwrap();
    let plant = |bytes: &[u8]| file.execute("REPLACE INTO cells VALUES ('key', ?)", [bytes]).unwrap();
    let (value, old) = (&b"value"[..], &b"a value of an earlier release"[..]);
    catalog.swap(&[], &[("key", Some(value))]).await.unwrap();
    let stored: Vec<u8> = file.query_row("SELECT value FROM cells", [], |row| row.get(0)).unwrap();
    for bit in (0..8 * stored.len()).rev() {
        let mut damaged = stored.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        plant(&damaged);
        let read = catalog.get("key").await.unwrap().unwrap();
        assert!(read == value || read.is_empty(), "bit {bit}");
        assert_eq!(catalog.list("").await.unwrap(), [("key".to_owned(), read)]);
    }
    assert!(!catalog.swap(&[("key", Some(value))], &[("key", None)]).await.unwrap());
    assert!(catalog.swap(&[("key", Some(&[]))], &[("key", Some(value))]).await.unwrap());

    plant(old);
    assert_eq!(catalog.get("key").await.unwrap().unwrap(), old);
    assert!(!catalog.swap(&[("key", None)], &[("key", Some(value))]).await.unwrap());
    assert!(catalog.swap(&[("key", Some(old))], &[("key", Some(value))]).await.unwrap());
    assert_eq!(catalog.get("key").await.unwrap().unwrap(), value);
}

#[tokio::test]
async fn a_holder_that_is_restarted_again_and_again_gives_way_to_its_standby() {
    let folder = TempDir::new().unwrap();
    let (catalog, silence) = (open(folder.path()).await, Duration::from_secs(3));
    Term::win(catalog.clone(), "a", silence).await;
    let crash_loop = async {
        loop {
            Term::win(catalog.clone(), "a", PATIENCE).await;
            sleep(silence / 20).await;
        }
    };
    tokio::select! {
        won = timeout(PATIENCE / 2, Term::win(catalog.clone(), "b", silence)) => assert!(won.is_ok()),
        () = crash_loop => {}
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_coordinator_that_is_paused_inside_a_write_keeps_no_standby_out() {
    if let Some(folder) = std::env::var_os(LOCKED) {
        let connection = rusqlite::Connection::open(Path::new(&folder).join("catalog.db")).unwrap();
        connection.execute_batch("BEGIN IMMEDIATE").unwrap();
        println!("locked");
        kill_process(getpid(), Signal::STOP).unwrap();
        // The signal may reach this thread late.
        return sleep(2 * PATIENCE).await;
    }
    let folder = TempDir::new().unwrap();
    let catalog = open(folder.path()).await;
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args(["paused_inside_a_write", "--nocapture"]).env(LOCKED, folder.path()).stdout(Stdio::piped());
    let mut child = child.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().ends_with("locked")));

    let won = timeout(PATIENCE, Term::win(catalog, "b", Duration::from_millis(300))).await;
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(won.is_ok());
}

#[tokio::test]
async fn other_accounts_cannot_enter_a_store_or_a_catalog() {
    let root = TempDir::new().unwrap();
    let [new_store, old_store, catalog] = ["new", "old", "catalog"].map(|name| root.path().join(name));
    fs::create_dir(&old_store).unwrap();
    fs::set_permissions(&old_store, fs::Permissions::from_mode(0o755)).unwrap();
    [&new_store, &old_store].iter().for_each(|store| _ = Shares::open(store.to_str().unwrap()).unwrap());
    open(&catalog).await;
    let modes = [new_store, old_store, catalog].map(|it| it.metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(modes, [0o700, 0o750, 0o700]);
}

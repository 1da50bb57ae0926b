//! The embedded catalog: one SQLite file, which a coordinator and its standby may both open.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode, OptionalExtension, TransactionBehavior, ffi};
use trefoil_wire::stretched;

use super::{Catalog, Cell, paused};
use crate::StoreError;
use crate::file_system::FileSystem;
use crate::reserve::ReserveFile;

const FILE: &str = "catalog.db";
const LOCK_FILE: &str = "catalog.db-shm";
/// Room for the journal, through which every write goes, and which SQLite deletes at a clean end.
const RESERVE_FILE: &str = "journal-reserve";
const RELEASE_BYTES: u64 = 64 << 10;
const PAGE_BYTES: u32 = 4096;
const RESERVE_BYTES: u32 = 2 << 20;
const OPENING_TRIES: usize = 5;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const OPENING_TIMEOUT: Duration = Duration::from_secs(60);
const OPENING_PAUSE: Duration = Duration::from_millis(20);

/// Two connections, so that no read waits while a write waits for the disk.
pub(super) struct Sqlite {
    reader: Handle,
    writer: Handle,
}

#[derive(Clone)]
struct Handle {
    connection: Arc<Mutex<Connection>>,
    folder: PathBuf,
    /// The file that the connection has open.
    file: FileId,
    reserve: ReserveFile,
}

/// A device and an inode.
type FileId = (u64, u64);

impl Sqlite {
    pub(super) async fn open(folder: PathBuf) -> Result<Self, StoreError> {
        let opening = tokio::task::spawn_blocking(move || {
            crate::create_folder(&folder).map_err(StoreError::catalog)?;
            FileSystem::of(&folder).map_or(Ok(()), refuse_shared)?;
            let reserve = ReserveFile::at(folder.join(RESERVE_FILE));
            // The first try may make the file, and an operator may be replacing it just now.
            for _ in 0..OPENING_TRIES {
                let before = file_in(&folder)?;
                let connections = [open_or_replace(&folder, &reserve)?, open_or_replace(&folder, &reserve)?];
                if let Some(file) = file_in(&folder)?.filter(|file| Some(*file) == before) {
                    let handle = |it| Handle {
                        connection: Arc::new(Mutex::new(it)),
                        folder: folder.clone(),
                        file,
                        reserve: reserve.clone(),
                    };
                    let [writer, reader] = connections.map(handle);
                    return Ok(Self { reader, writer });
                }
            }
            Err(StoreError::catalog("its file is replaced again and again"))
        });
        opening.await.map_err(StoreError::catalog)?
    }
}

impl Handle {
    async fn with<T: Send + 'static>(
        &self,
        work: impl Fn(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let Self { connection, folder, file, reserve } = self.clone();
        let work = move || {
            // A panic rolls its transaction back, so a poisoned connection is still sound.
            let outcome =
                with_room(&reserve, || work(&mut connection.lock().unwrap_or_else(PoisonError::into_inner)));
            // A connection goes on with a file that has been deleted or replaced, where nobody else sees the fence.
            if file_in(&folder)? != Some(file) {
                return Err(StoreError::WentBack);
            }
            if is_locked(&outcome) {
                paused::end_holders_of(&folder.join(LOCK_FILE));
            }
            outcome.map_err(StoreError::catalog)
        };
        match tokio::task::spawn_blocking(work).await {
            // The runtime is being shut down, which is no failure of the catalog.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            ended => ended.map_err(StoreError::catalog)?,
        }
    }
}

/// SQLite keeps its locks in shared memory, which another machine does not see: two coordinators could both be in charge.
fn refuse_shared(file_system: FileSystem) -> Result<(), StoreError> {
    let Some(name) = file_system.name_if_shared() else { return Ok(()) };
    Err(StoreError::Configuration(format!(
        "the catalog's folder is on {name}, where SQLite's locks do not hold. Move it to a local disk, or use etcd"
    )))
}

/// Does `work` again with more of the reserve, for as long as it fails on a full disk.
fn with_room<T>(reserve: &ReserveFile, mut work: impl FnMut() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
    let is_full = |error: &ffi::Error| {
        error.code == ErrorCode::DiskFull || error.extended_code.get() == ffi::SQLITE_IOERR_SHMSIZE
    };
    loop {
        match work() {
            Err(error) if error.sqlite_error().is_some_and(is_full) && reserve.release(RELEASE_BYTES) => {}
            outcome => return outcome,
        }
    }
}

fn is_locked<T>(outcome: &rusqlite::Result<T>) -> bool {
    let code = outcome.as_ref().err().and_then(rusqlite::Error::sqlite_error_code);
    matches!(code, Some(ErrorCode::DatabaseBusy | ErrorCode::FileLockingProtocolFailed))
}

fn file_in(folder: &Path) -> Result<Option<FileId>, StoreError> {
    match folder.join(FILE).metadata() {
        Ok(file) => Ok(Some((file.dev(), file.ino()))),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(StoreError::catalog(error)),
    }
}

/// A damaged file is put aside, and an empty catalog begun: the log comes back from the other parties.
fn open_or_replace(folder: &Path, reserve: &ReserveFile) -> Result<Connection, StoreError> {
    crate::create_folder(folder).map_err(StoreError::catalog)?;
    let file = folder.join(FILE);
    if let Some(connection) = open_when_free(&file, reserve)? {
        if let Err(error) = reserve_room(&connection) {
            tracing::warn!(%error, "the catalog has no room in reserve");
        }
        return Ok(connection);
    }
    tracing::warn!(file = %file.display(), "the catalog is damaged; beginning an empty one");
    for suffix in ["", "-wal", "-shm"] {
        let name = format!("{FILE}{suffix}");
        if folder.join(&name).exists() {
            std::fs::rename(folder.join(&name), folder.join(format!("damaged-{name}")))
                .map_err(StoreError::catalog)?;
        }
    }
    open_when_free(&file, reserve)?
        .ok_or_else(|| StoreError::catalog("a new catalog file is damaged at once"))
}

/// Leaves free pages inside the file, so that queries can still be logged when the disk is full.
fn reserve_room(connection: &Connection) -> rusqlite::Result<()> {
    let free_pages: u32 = connection.query_row("PRAGMA freelist_count", [], |row| row.get(0))?;
    if free_pages < RESERVE_BYTES / PAGE_BYTES / 2 {
        connection.execute("REPLACE INTO cells VALUES ('reserve', zeroblob(?))", [RESERVE_BYTES])?;
    }
    connection.execute("DELETE FROM cells WHERE key = 'reserve'", []).map(drop)
}

/// SQLite does not wait for a lock where that could deadlock, as when a coordinator and its standby both set up a new file.
fn open_when_free(file: &Path, reserve: &ReserveFile) -> Result<Option<Connection>, StoreError> {
    let began = Instant::now();
    loop {
        let opened = with_room(reserve, || open_if_sound(file));
        if !is_locked(&opened) || began.elapsed() > OPENING_TIMEOUT {
            return opened.map_err(StoreError::catalog);
        }
        paused::end_holders_of(&file.with_file_name(LOCK_FILE));
        std::thread::sleep(OPENING_PAUSE);
    }
}

fn open_if_sound(file: &Path) -> rusqlite::Result<Option<Connection>> {
    let connection = Connection::open(file)?;
    connection.busy_timeout(stretched(LOCK_TIMEOUT))?;
    let verdict = connection
        .execute_batch(
            "PRAGMA journal_mode = WAL;
             PRAGMA synchronous = FULL;
             -- A short journal is soon reused, so that small writes go on when the disk is full.
             PRAGMA wal_autocheckpoint = 16;
             CREATE TABLE IF NOT EXISTS cells (key TEXT PRIMARY KEY, value BLOB NOT NULL);",
        )
        .and_then(|()| connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0)));
    match verdict {
        Ok(verdict) => Ok((verdict == "ok").then_some(connection)),
        Err(error) => match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => Ok(None),
            _ => Err(error),
        },
    }
}

fn get(connection: &Connection, key: &str) -> rusqlite::Result<Option<Vec<u8>>> {
    connection.query_row("SELECT value FROM cells WHERE key = ?", [key], |row| row.get(0)).optional()
}

fn owned(cells: &[Cell<'_>]) -> Vec<(String, Option<Vec<u8>>)> {
    cells.iter().map(|(key, value)| (key.to_string(), value.map(<[u8]>::to_vec))).collect()
}

#[async_trait::async_trait]
impl Catalog for Sqlite {
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let range = [prefix.to_owned(), format!("{prefix}{}", char::MAX)];
        self.reader
            .with(move |connection| {
                connection
                    .prepare("SELECT key, value FROM cells WHERE key >= ? AND key < ? ORDER BY key")?
                    .query_map(range.clone(), |row| Ok((row.get(0)?, row.get(1)?)))?
                    .collect()
            })
            .await
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError> {
        let key = key.to_owned();
        self.reader.with(move |connection| get(connection, &key)).await
    }

    async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError> {
        let (expected, writes, reserve) = (owned(expected), owned(writes), self.writer.reserve.clone());
        self.writer
            .with(move |connection| {
                let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
                for (key, value) in &expected {
                    if get(&transaction, key)? != *value {
                        return Ok(false);
                    }
                }
                for (key, value) in &writes {
                    match value {
                        Some(value) => {
                            transaction.execute("REPLACE INTO cells VALUES (?, ?)", (key, value))?
                        }
                        None => transaction.execute("DELETE FROM cells WHERE key = ?", [key])?,
                    };
                }
                transaction.commit()?;
                reserve.fill();
                Ok(true)
            })
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_file_system_is_refused() {
        let [nfs, ext4] = [0x6969, 0xef53].map(|number| refuse_shared(FileSystem(number)));
        assert!(nfs.unwrap_err().to_string().contains("on NFS") && ext4.is_ok());
    }
}

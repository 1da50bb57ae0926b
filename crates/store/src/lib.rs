//! What a party keeps: share objects in an object store, and the signed snapshot log in a catalog.

mod audit_tail;
pub mod backup;
mod bucket;
pub mod catalog;
pub mod commit;
pub mod custody;
mod dataset;
mod error;
mod file_system;
mod files;
pub mod fork;
mod history;
mod inspection;
mod legacy;
mod location;
mod log;
mod log_copy;
mod manifest;
mod mirrored;
mod needs;
mod object;
mod owner;
mod permit;
pub mod recovery;
mod refresh;
mod reserve;
mod s3;
mod scratch;
mod sealed;
mod servers;
mod shares;
mod snapshot;
mod stored_log;
mod strays;
pub mod upload;

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub use audit_tail::AuditTail;
pub use dataset::{ChunkSize, Commitment, Dataset, Digest, Folder, ObjectId, holders_of, shares_of};
pub use error::StoreError;
pub use files::Files;
pub use history::{BadSignature, Entry, Fate, History, Unerased};
pub use inspection::inspect_catalog;
pub use location::{check_catalog, check_store};
pub use log::{Excerpt, Log, LogError, LogParts};
pub use log_copy::LogCopy;
pub use manifest::{Manifest, RecordError, RecordedSchema, SchemaId};
pub use mirrored::{Found, Merge, Mirrored, Mirrors, Versioned};
pub use needs::Depth;
pub use object::{Header, Object, Salt, Seed};
pub use owner::Owner;
pub use permit::{Permit, PermitName};
pub use refresh::{OptOuts, Refresh};
pub use s3::SeaweedFs;
pub use scratch::{Scratch, StoreToken};
pub use sealed::Key;
pub use servers::Servers;
pub use shares::Shares;
pub use snapshot::{Batch, BatchKind, BatchName, Change, Position, Revision, Snapshot};
pub use stored_log::StoredLog;
pub use strays::Shortfall;

trefoil_wire::sent_verbatim!(Batch, BatchName, Digest, Folder, ObjectId, Position, SchemaId);
trefoil_wire::sent_verbatim!(upload::Receipt, upload::SignedReceipt);

/// The canonical encoding of what is hashed, signed or kept in the catalog.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

/// The inverse of [`encode`], or `None` for damaged bytes.
pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// Makes a private folder, and the ones above it, so that a power cut does not take them away again.
fn create_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let new = folder.ancestors().take_while(|above| !above.exists()).count();
    std::fs::create_dir_all(&folder)?;
    make_private(&folder, new > 0);
    folder.ancestors().skip(1).take(new).try_for_each(|above| File::open(above)?.sync_all())
}

/// Shuts other accounts out of a folder. One that an operator has made stays open to its group, which may be how a
/// party's nodes share it, and one like `/tmp` stays as it is.
fn make_private(folder: &Path, is_new: bool) {
    const STICKY: u32 = 0o1000;
    let Ok(mode) = folder.metadata().map(|it| it.permissions().mode()) else { return };
    let private = mode & !if is_new { 0o077 } else { 0o007 };
    if private != mode
        && mode & STICKY == 0
        && let Err(error) = std::fs::set_permissions(folder, Permissions::from_mode(private))
    {
        tracing::warn!(%error, folder = %folder.display(), "other accounts may be able to read this folder");
    }
}

/// The `host:port` that a node connects to for the store at `location`, or `None` if that is a folder.
pub fn server_address(location: &str) -> Option<String> {
    let url = location::store_url(location).ok()??;
    Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?))
}

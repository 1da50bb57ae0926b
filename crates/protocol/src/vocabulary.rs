//! How a coordinator or a client comes by a vocabulary. The file is public and is checked against its name, so any
//! party may send it, and none is trusted.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use trefoil_schema::VocabularyId;
use trefoil_store::upload::Failure;
use trefoil_vocabulary::Library;
use trefoil_wire::{Endpoint, Party, Service, rpc};

use crate::schema::{Reply, Request};

/// For one piece of a megabyte.
const PIECE_TIMEOUT: Duration = Duration::from_secs(20);

/// Where the `library` has the file, checked anew. If it is missing or damaged there, it is fetched from one of `parties`.
pub async fn obtain(
    endpoint: &Endpoint,
    parties: impl IntoIterator<Item = Party>,
    library: &Arc<Library>,
    id: VocabularyId,
) -> Result<PathBuf, Failure> {
    let mut reasons = match check(library, id).await {
        Ok(file) => return Ok(file),
        Err(error) => vec![error.to_string()],
    };
    for party in parties {
        match fetch(endpoint, party, library, id).await {
            Ok(file) => return Ok(file),
            Err(error) => reasons.push(format!("party {party}: {error}")),
        }
    }
    Err(Failure::Unavailable(format!("the vocabulary {id} is not to be had: {}", reasons.join("; "))))
}

/// Answers [`Request::Vocabulary`].
pub async fn serve(library: Arc<Library>, id: VocabularyId, offset: u64) -> Result<Reply, Failure> {
    let piece = blocking(move || library.piece(id, offset)).await;
    let piece = piece.map_err(|error| Failure::Unavailable(format!("it cannot read the file: {error}")))?;
    Ok(Reply::Record(piece.into()))
}

async fn check(library: &Arc<Library>, id: VocabularyId) -> io::Result<PathBuf> {
    let library = library.clone();
    blocking(move || library.check(id)).await
}

async fn fetch(
    endpoint: &Endpoint,
    party: Party,
    library: &Arc<Library>,
    id: VocabularyId,
) -> io::Result<PathBuf> {
    let client: rpc::Client<_, Result<Reply, Failure>> =
        rpc::Client::coordinator(endpoint, party, Service::Schema);
    let mut download = library.begin(id)?;
    while let Some(offset) = download.next_offset() {
        let reply = client.call(&Request::Vocabulary { id, offset }, PIECE_TIMEOUT).await;
        let Reply::Record(piece) = reply.map_err(Failure::from).flatten().map_err(io::Error::other)? else {
            return Err(io::Error::other("it answered another question than was asked"));
        };
        download = blocking(move || download.append(&piece).map(|()| download)).await?;
    }
    let keeper = library.clone();
    blocking(move || keeper.complete(download)).await?;
    check(library, id).await
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

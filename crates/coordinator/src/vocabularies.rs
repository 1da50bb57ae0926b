//! The vocabularies that this coordinator plans queries with.
//!
//! They are a cache. One that is missing or damaged is fetched from another party, and meanwhile only the queries that
//! read it wait.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use trefoil_protocol::schema::Reply;
use trefoil_protocol::vocabulary::{obtain, serve};
use trefoil_schema::{Schema, VocabularyId};
use trefoil_store::upload::Failure;
use trefoil_vocabulary::Library;
use trefoil_wire::{Endpoint, PARTIES};

/// How often the file is checked against its name.
const SCRUB_PERIOD: Duration = Duration::from_secs(3600);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub(crate) struct Vocabularies {
    library: Arc<Library>,
    endpoint: Endpoint,
    /// The one that the network file names. Any other is fetched when a query reads it.
    wanted: Option<VocabularyId>,
    /// Held while a file is checked or fetched.
    turn: Mutex<()>,
    /// Why the last try to get the wanted one failed.
    failure: parking_lot::Mutex<Option<Failure>>,
}

impl Vocabularies {
    pub fn new(folder: Option<PathBuf>, endpoint: Endpoint, schema: &Schema) -> Arc<Vocabularies> {
        let library = Arc::new(folder.map_or_else(Library::of_user, Library::new));
        let wanted = schema.vocabulary.as_ref().map(|vocabulary| vocabulary.id);
        Arc::new(Vocabularies { library, endpoint, wanted, turn: Mutex::new(()), failure: None.into() })
    }

    /// The schema with its vocabulary, if that has been checked.
    pub fn attach(&self, schema: &Arc<Schema>) -> Arc<Schema> {
        match schema.vocabulary.as_ref().and_then(|vocabulary| self.library.checked(vocabulary.id)) {
            Some(path) => Arc::new(schema.with_vocabulary_at(path)),
            None => schema.clone(),
        }
    }

    /// Checks the file, and fetches it if need be. That goes on even if the caller leaves.
    pub async fn repair(self: &Arc<Self>, id: VocabularyId) -> Result<(), Failure> {
        let this = self.clone();
        let repairing = tokio::spawn(async move {
            let (_turn, has_waited) = match this.turn.try_lock() {
                Ok(turn) => (turn, false),
                Err(_) => (this.turn.lock().await, true),
            };
            if has_waited && this.library.checked(id).is_some() {
                return Ok(());
            }
            let others = (0..PARTIES).filter(|&party| party != this.endpoint.party());
            obtain(&this.endpoint, others, &this.library, id).await.map(drop)
        });
        repairing.await.map_err(|error| Failure::Unavailable(error.to_string()))?
    }

    /// Keeps the network file's vocabulary here and sound, for ever.
    pub async fn keep_sound(self: &Arc<Self>) {
        while self.wanted.is_some() {
            let repaired = self.repair_wanted().await;
            tokio::time::sleep(if repaired.is_ok() { SCRUB_PERIOD } else { RETRY_PAUSE }).await;
        }
    }

    /// Checks the network file's vocabulary, and fetches it if need be.
    pub async fn repair_wanted(self: &Arc<Self>) -> Result<(), Failure> {
        let Some(id) = self.wanted else { return Ok(()) };
        let repaired = self.repair(id).await.inspect_err(|error| tracing::warn!(%error, "no vocabulary"));
        *self.failure.lock() = repaired.clone().err();
        repaired
    }

    /// Whether that vocabulary has no file, and another party may still have it.
    pub fn lacks_a_file(&self) -> bool {
        let has_file = |id| self.library.checked(id).is_some_and(|file| file.exists());
        self.wanted.is_some_and(|id| !has_file(id)) && self.obstacle().is_none()
    }

    /// For `status`.
    pub fn obstacle(&self) -> Option<String> {
        let failure = self.failure.lock().clone()?;
        let is_missing = self.library.checked(self.wanted?).is_none();
        is_missing.then(|| format!("its coordinator lacks the network's vocabulary: {failure}"))
    }

    /// A piece of a file, for another party or a client.
    pub async fn piece(&self, id: VocabularyId, offset: u64) -> Result<Reply, Failure> {
        serve(self.library.clone(), id, offset).await
    }
}

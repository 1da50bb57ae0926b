//! Three real parties in one process, and a judge who may look into all their disks.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use trefoil_bits::Plane;
use trefoil_client::files::{Action, Dialect, Export, Sources};
use trefoil_client::upload::{Acknowledgment, Duplicates, Failure, Workspace, upload};
use trefoil_node::dev::DevNetwork;
use trefoil_node::{Config, Duty, Retention, Timers};
use trefoil_protocol::schema::definition_of;
use trefoil_protocol::status::Status;
use trefoil_schema::{Schema, SchemaVersion};
use trefoil_store::{
    Dataset, Entry, Folder, Position, RecordedSchema, SchemaId, Shares, Snapshot, catalog, decode,
};
use trefoil_wire::{Endpoint, Network, PARTIES, Party, Policy, PrivateKey, Profile, PublicKey, Role};

use crate::ledger::merge::{MergeCommand, Step};
use crate::ledger::parties::Request;
use crate::ledger::progress::ORDER_KEY;
use crate::ledger::{Ledger, Storage, resolve};
use crate::testing::{Node, eventually};

pub const HOSPITALS: u32 = 4;
pub const SCHEMA: &str = "
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 1000), hospital_id INT NOT NULL);
    CREATE INDEX ON visits (person);
    CREATE TABLE notes (note INT NOT NULL CHECK (note BETWEEN 0 AND 1000));";

/// The same, with a key.
pub const KEYED_SCHEMA: &str = "
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 1000), hospital_id INT NOT NULL);
    CREATE INDEX ON visits (person);
    CREATE TABLE notes (note INT NOT NULL CHECK (note BETWEEN 0 AND 1000));
    COMMENT ON TABLE visits IS 'trefoil: key (person)';";

/// Every ledger that runs in this process.
pub static LEDGERS: parking_lot::Mutex<Vec<Weak<Storage>>> = parking_lot::Mutex::new(Vec::new());

/// Most tests ask only the ledger.
impl std::ops::Deref for Storage {
    type Target = Arc<Ledger>;

    fn deref(&self) -> &Arc<Ledger> {
        &self.ledger
    }
}

/// The signing keys of the parties whose deletions are slow, as on a busy S3.
pub static SLOW_TO_DELETE: parking_lot::Mutex<Vec<PublicKey>> = parking_lot::Mutex::new(Vec::new());

pub async fn delay_deletion(ledger: &Ledger) {
    if SLOW_TO_DELETE.lock().contains(&ledger.parts.signing_key.public()) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Likewise of those that take no step of a revision after its first job.
pub static HELD_REVISIONS: parking_lot::Mutex<Vec<PublicKey>> = parking_lot::Mutex::new(Vec::new());

pub async fn hold_revision(ledger: &Ledger, order: &MergeCommand) {
    while order.after.is_some() && HELD_REVISIONS.lock().contains(&ledger.parts.signing_key.public()) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Likewise of those that are slow to read a result, in order to sign for it.
pub static SLOW_TO_READ: parking_lot::Mutex<Vec<PublicKey>> = parking_lot::Mutex::new(Vec::new());

pub async fn delay_receipt(ledger: &Ledger) {
    if SLOW_TO_READ.lock().contains(&ledger.parts.signing_key.public()) {
        tokio::time::sleep(Duration::from_secs(8)).await;
    }
}

/// The signing keys of the parties that fail to lend a result, and how often each has.
pub static FAILED_LOANS: parking_lot::Mutex<BTreeMap<PublicKey, usize>> =
    parking_lot::Mutex::new(BTreeMap::new());

pub fn fail_loan(ledger: &Ledger) -> Result<(), trefoil_store::StoreError> {
    let failed = FAILED_LOANS.lock().get_mut(&ledger.parts.signing_key.public()).map(|count| *count += 1);
    failed.map_or(Ok(()), |()| Err(trefoil_store::StoreError::Configuration("it does not lend".into())))
}

pub struct Cluster {
    nodes: parking_lot::Mutex<BTreeMap<(Party, &'static str), Node>>,
    pub keys: DevNetwork,
    /// The network as the nodes are told it.
    pub network: Network,
    pub schema: Schema,
    /// What manifests call the schema with which the network began.
    pub first_schema: SchemaId,
    pub hospitals: BTreeMap<u32, Profile>,
    /// For the coordinators that are started from now on.
    pub timers: Timers,
    pub retention: Retention,
    /// Likewise for the workers.
    pub memory_mib: u64,
    new_signing_keys: BTreeMap<Party, PrivateKey>,
    folder: TempDir,
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_with_timers(Timers::DEFAULT)
    }

    pub fn start_with_timers(timers: Timers) -> Self {
        Self { timers, ..Self::stopped(SCHEMA, Policy::Open) }.started()
    }

    /// Starts all three parties, and waits until they are ready.
    pub fn started(self) -> Self {
        (0..PARTIES).for_each(|party| self.start_party(party));
        self.await_ready();
        self
    }

    /// On a busy disk their start can take longer than a client waits. A connection alone proves nothing, since a child
    /// that another test is starting may still have the last coordinator's socket. Only a coordinator hangs up in turn.
    pub fn await_first_coordinators(&self) {
        self.await_first_coordinators_of(&[0, 1, 2]);
    }

    pub fn await_first_coordinators_of(&self, parties: &[Party]) {
        let hang_up = |address: &str| {
            let mut stream = TcpStream::connect(address)?;
            stream.set_read_timeout(Some(Duration::from_secs(10)))?;
            stream.shutdown(std::net::Shutdown::Write)?;
            std::io::copy(&mut stream, &mut std::io::sink())
        };
        let deadline = Instant::now() + Duration::from_secs(120);
        for party in parties.iter().map(|&party| &self.network.parties[party]) {
            while hang_up(&party.coordinators[0]).is_err() {
                assert!(Instant::now() < deadline, "a coordinator never listened");
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }

    /// Waits until every party has caught up with the others, and can run a job.
    pub fn await_ready(&self) {
        self.await_first_coordinators();
        let deadline = Instant::now() + Duration::from_secs(120);
        let is_ready = |ledger: Arc<Storage>| ledger.is_caught_up() && ledger.parts.jobs.status().ready;
        while !(0..PARTIES).all(|party| self.running_ledger(party).is_some_and(is_ready)) {
            assert!(Instant::now() < deadline, "a party never became ready");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn stopped(ddl: &str, policy: Policy) -> Self {
        let keys = DevNetwork::generate(ddl.into(), HOSPITALS, policy, 2).unwrap();
        let hospitals = (1..=HOSPITALS).map(|k| (k, keys.profile(Role::Hospital(k)).unwrap())).collect();
        let (schema, folder) = (Schema::parse(ddl, HOSPITALS).unwrap(), TempDir::new().unwrap());
        let first_schema =
            RecordedSchema::first(SchemaVersion::first(definition_of(&keys.network)).unwrap()).id;
        Self {
            nodes: Default::default(),
            network: keys.network.clone(),
            keys,
            schema,
            first_schema,
            hospitals,
            timers: Timers::DEFAULT,
            retention: Retention::default(),
            memory_mib: 256,
            new_signing_keys: BTreeMap::new(),
            folder,
        }
    }

    /// For the nodes that are started from now on.
    pub fn retire_signing_key(&mut self, party: Party, last_snapshot: u64) {
        let (info, new) = (&mut self.network.parties[party], PrivateKey::generate());
        let key = std::mem::replace(&mut info.signing_key, new.public());
        info.earlier_signing_keys.push(trefoil_wire::SigningKey { key, last_snapshot: Some(last_snapshot) });
        self.new_signing_keys.insert(party, new);
    }

    pub fn start_party(&self, party: Party) {
        self.start_node(party, "coordinator");
        self.start_node(party, "worker");
    }

    pub fn start_node(&self, party: Party, role: &'static str) {
        let config = match role {
            "worker" => self.keys.worker(party, 2, self.memory_mib, &self.path(party, "")),
            _ => self.keys.coordinator(party, usize::from(role == "standby"), &self.path(party, "")),
        };
        let mut config = Config { network: self.network.clone(), ..config.unwrap() };
        if let Duty::Coordinator(own) = &mut config.duty {
            own.timers = self.timers;
            own.retention = self.retention.clone();
            own.signing_key = self.new_signing_keys.get(&party).unwrap_or(&own.signing_key).clone();
        }
        self.start_with(party, role, config);
    }

    /// The ledger of a party's coordinator, which may just have been started.
    pub fn ledger(&self, party: Party) -> Arc<Storage> {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            if let Some(ledger) = self.running_ledger(party) {
                return ledger;
            }
            assert!(Instant::now() < deadline, "it is not running");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn running_ledger(&self, party: Party) -> Option<Arc<Storage>> {
        let is_wanted = |ledger: &Arc<Storage>| {
            ledger.parts.signing_key.public() == self.network.parties[party].signing_key
        };
        LEDGERS.lock().iter().rev().filter_map(Weak::upgrade).find(is_wanted)
    }

    pub fn start_with(&self, party: Party, role: &'static str, config: Config) {
        self.nodes.lock().insert((party, role), Node::start(config));
    }

    pub fn kill_node(&self, party: Party, role: &'static str) {
        self.nodes.lock().remove(&(party, role));
    }

    pub fn kill_party(&self, party: Party) {
        self.nodes.lock().retain(|&(owner, _), _| owner != party);
    }

    /// Runs `harm` while all nodes stand still.
    pub fn harm<T>(&self, harm: impl FnOnce() -> T) -> T {
        crate::testing::harm(self.nodes.lock().values(), harm)
    }

    /// Each of these parties loses the folder that is named with it, all at one moment.
    pub fn lose(&self, folders: &[(Party, &str)]) {
        self.harm(|| {
            folders.iter().for_each(|&(party, lost)| fs::remove_dir_all(self.path(party, lost)).unwrap())
        });
    }

    /// Waits until all three parties report the same newest snapshot, which `is_wanted`, and no pending work.
    pub async fn await_settled(&self, is_wanted: impl Fn(&Snapshot) -> bool) {
        let endpoint = Endpoint::client(&self.hospitals[&1]).unwrap();
        eventually(async || {
            let Some(number) = Status::settled_snapshot(&endpoint).await else { return false };
            self.log(0)
                .await
                .last()
                .is_some_and(|newest| newest.position().number == number && is_wanted(newest))
        })
        .await;
    }

    pub fn path(&self, party: Party, inside: &str) -> PathBuf {
        self.folder.path().join(format!("party-{party}")).join(inside)
    }

    /// The hospitals'.
    pub fn work_folder(&self) -> PathBuf {
        self.folder.path().join("work")
    }

    pub fn shares(&self, party: Party) -> Shares {
        Shares::open(self.path(party, "store").to_str().unwrap()).unwrap()
    }

    /// Uploads a visit and a note for each of `people`.
    pub async fn upload(&self, hospital: u32, name: &str, people: &[u64]) -> Result<Acknowledgment, Failure> {
        self.upload_tables(hospital, name, [people; 2]).await
    }

    /// Uploads these visits and these notes.
    pub async fn upload_tables(
        &self,
        hospital: u32,
        name: &str,
        [visits, notes]: [&[u64]; 2],
    ) -> Result<Acknowledgment, Failure> {
        let folder = TempDir::new().unwrap();
        let file = |table: &str, header: &str, people: &[u64], suffix: String| {
            let rows: String = people.iter().map(|person| format!("{person}{suffix}\n")).collect();
            fs::write(folder.path().join(format!("{table}.csv")), format!("{header}\n{rows}")).unwrap();
            (table.to_owned(), folder.path().join(format!("{table}.csv")))
        };
        let files = [
            file("visits", "person,hospital_id", visits, format!(",{hospital}")),
            file("notes", "note", notes, "".into()),
        ];
        upload(
            &self.hospitals[&hospital],
            name,
            &files,
            Duplicates::Allow,
            &Workspace::new(self.work_folder()),
            drop,
        )
        .await
    }

    /// Sends a visit or a note of each of `people`, for any action.
    pub async fn correct(
        &self,
        hospital: u32,
        name: &str,
        action: Action,
        people: &[u64],
        replaces: Option<&str>,
    ) -> Result<Acknowledgment, Failure> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let rows: String = people.iter().map(|person| format!("{person},{hospital},{person}\n")).collect();
        fs::write(&file, format!("person,hospital_id,note\n{rows}")).unwrap();
        // A replacement must name each table of the old batch.
        let no_notes = tempfile::NamedTempFile::new().unwrap();
        fs::write(&no_notes, "note\n").unwrap();
        let no_visits = tempfile::NamedTempFile::new().unwrap();
        fs::write(&no_visits, "person,hospital_id\n").unwrap();
        let lacks_rows = replaces.is_some() && matches!(action, Action::Delete(_));
        let mut files = vec![(action, file.path().into())];
        files.extend(lacks_rows.then(|| (Action::Insert("visits".into()), no_visits.path().into())));
        files.extend(replaces.map(|_| (Action::Insert("notes".into()), no_notes.path().into())));
        let export = Export {
            sources: Sources::Files(files),
            dialect: Dialect { ignores_extra_columns: true, ..Dialect::default() },
            replaces: replaces.map(Into::into),
        };
        let workspace = Workspace::new(self.work_folder());
        upload(&self.hospitals[&hospital], name, export, Duplicates::Allow, &workspace, drop).await
    }

    /// The newest snapshot in a party's catalog.
    pub async fn newest(&self, party: Party) -> Snapshot {
        self.log(party).await.pop().expect("the log is empty")
    }

    pub async fn log(&self, party: Party) -> Vec<Snapshot> {
        let catalog = catalog::open(self.path(party, "catalog").to_str().unwrap()).await.unwrap();
        let entries = catalog.list("log/").await.unwrap();
        let mut log = Vec::<Snapshot>::new();
        for (_, bytes) in entries {
            let mut snapshot = decode::<Entry>(&bytes).unwrap().snapshot;
            log.last().inspect(|parent| Snapshot::inherit(&mut snapshot, parent));
            log.push(Arc::unwrap_or_clone(snapshot));
        }
        log
    }

    /// Has all three parties take one step, as the proposer does. Returns the next order, if that step was a job.
    pub async fn step(&self, order: &MergeCommand, round: u64) -> Result<Option<MergeCommand>, Failure> {
        Ok(match self.ledger(0).poll_all(&Request::Merge { order: order.clone(), round }).await? {
            [Step::Job(first), Step::Job(second), Step::Job(third)] => {
                Some(order.followed_up(&[first, second, third]).unwrap())
            }
            steps => {
                let last = if order.revises().is_some() { Step::Revised } else { Step::Whole(()) };
                assert_eq!(steps, [(); PARTIES].map(|()| last.clone()));
                None
            }
        })
    }

    /// Has them take all steps. Returns the last order, which they would sign.
    pub async fn merge(&self, order: &MergeCommand) -> Result<MergeCommand, Failure> {
        let mut order = order.clone();
        while let Some(next) = self.step(&order, 0).await? {
            order = next;
        }
        Ok(order)
    }

    /// Waits until the proposer has called off a merge that has failed.
    pub async fn await_call_off(&self) {
        let ledger = self.ledger(0);
        eventually(async || matches!(ledger.parts.term.catalog().get(ORDER_KEY).await, Ok(None))).await;
    }

    /// All three lose their catalogs and this entry, which is not the last. Their operators accept the loss.
    pub async fn lose_the_log_from(&self, Position { number, digest }: Position) {
        (0..PARTIES).for_each(|party| self.kill_party(party));
        for party in 0..PARTIES {
            fs::remove_dir_all(self.path(party, "catalog")).unwrap();
            fs::remove_file(self.path(party, &format!("store/log/{number:020}-{digest}"))).unwrap();
            let config = self.keys.coordinator(party, 0, &self.path(party, "")).unwrap();
            let Duty::Coordinator(own) = &config.duty else { unreachable!() };
            let strays = resolve::read_own(&config, own).await.unwrap().strays;
            resolve::drop_strays(&config, own, &strays, false).await.unwrap();
        }
        (0..PARTIES).for_each(|party| self.start_party(party));
        self.await_first_coordinators();
    }

    /// Checks that all three parties have one newest snapshot, hold all of it, and that it has just `people`.
    pub async fn assert_holds(&self, people: &[u64]) {
        let snapshot = self.newest(0).await;
        assert_eq!([&self.newest(1).await, &self.newest(2).await], [&snapshot; 2]);
        assert_eq!(self.first_column(0, &snapshot.manifest.datasets[0]).await, people, "visits are in order");
        let mut notes = self.first_column(1, &snapshot.manifest.datasets[1]).await;
        notes.sort();
        assert_eq!(notes, people);
    }

    /// From the disks, on which both copies of each share must be sound.
    pub async fn first_column(&self, table: usize, timeline: &Dataset) -> Vec<u64> {
        let layout = self.schema.table_layout(table);
        let wanted: Vec<usize> = layout.columns[0].value.clone().chain([layout.tag]).collect();
        let mut values = Vec::new();
        for chunk in 0..timeline.chunks.len() {
            let mut planes = vec![Plane::zeros(timeline.size.rows); wanted.len()];
            for share in 0..PARTIES {
                let id = timeline.object(chunk, share);
                self.shares((share + 2) % PARTIES).get(&id).await.unwrap();
                let read = self.shares(share).read(&id, &wanted).await.unwrap();
                planes = planes.iter().zip(&read).map(|(sum, share)| Plane::xor_all(&[sum, share])).collect();
            }
            let tag = planes.pop().unwrap();
            let value =
                |row| planes.iter().rev().fold(0, |value, plane| 2 * value + u64::from(plane.get(row)));
            values.extend((0..tag.len()).filter(|&row| tag.get(row)).map(value));
        }
        values
    }

    /// Waits until every party's store has just these folders.
    pub async fn await_folders(&self, mut expected: Vec<Folder>) {
        expected.sort();
        expected.dedup();
        for party in 0..PARTIES {
            let folders = async || self.shares(party).folders().await.map(|mut all| (all.sort(), all).1);
            eventually(async || folders().await.is_ok_and(|folders| folders == expected)).await;
        }
    }
}

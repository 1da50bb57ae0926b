//! `trefoil party`: what one party's operator does with its root key, on a machine that can stay offline.
//! Invitations need no root, and are in `invitations`.

use std::fs::OpenOptions;
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use trefoil_node::{Config, CoordinatorConfig, Duty, Quota, Retention, WorkerConfig};
use trefoil_wire::{
    Authority, Credential, IpNet, PartyEntry, PartyInfo, Peer, PrivateKey, PublicKey, Revocation,
    RevocationFile, Role,
};

use super::enrol::Who;
use super::keys::{EarlierKeys, Keys, KeysOption, Signed};
use super::{Application, Certified, invitations, one_machine, review, write_new};
use crate::failure::{Blame, Failure};
use crate::files;

const QUERIES_PER_DAY: usize = 500;
/// How long a certificate lasts.
pub(super) const USUAL_DAYS: u32 = 365;
const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a party's keys, and its signed entry for the network file
    Init(Init),
    /// Start a party on this machine: make a coordinator's and a worker's settings, run both, and certify members
    Start(one_machine::Start),
    /// Stop the nodes that `trefoil party start` has started. The data stays
    Stop(one_machine::Stop),
    /// Make a new entry, with other addresses
    Move {
        #[command(flatten)]
        addresses: Addresses,
        #[command(flatten)]
        entry: NewEntry,
    },
    /// Make a new entry, in which the keys that were replaced count no longer
    Retire {
        /// The last snapshot that the replaced signing key has signed
        #[arg(long, value_name = "N")]
        last_snapshot: u64,
        #[command(flatten)]
        entry: NewEntry,
    },
    /// Make a coordinator's settings, with a fresh key and certificate
    Coordinator(Coordinator),
    /// Make a worker's settings, with a fresh key and certificate
    Worker(Worker),
    /// Certify a hospital, a researcher, a steward or an auditor, or renew their certificate
    Certify(Certify),
    /// Invite one of those, without the root
    Invite(invitations::Invite),
    /// List the keys of those who came by invitation
    Members(invitations::Members),
    /// Revoke a key that this party has certified, for all nodes and clients
    Revoke(Revoke),
}

#[derive(clap::Args)]
pub struct Init {
    /// The party's number
    #[arg(long, value_name = "0|1|2", value_parser = clap::value_parser!(u8).range(0..=2))]
    party: u8,
    #[command(flatten)]
    addresses: Addresses,
    /// The party's present keys, if the new ones are to replace them. They stay good until `trefoil party retire`
    #[arg(long, value_name = "FILE")]
    replaces: Option<PathBuf>,
    /// The network file in force, if the party's present keys are lost
    #[arg(long, value_name = "FILE", conflicts_with = "replaces")]
    lost_from: Option<PathBuf>,
    #[command(flatten)]
    entry: NewEntry,
}

#[derive(clap::Args)]
pub struct Addresses {
    /// Where the others reach its coordinator; once more for each standby
    #[arg(long = "coordinator", value_name = "HOST:PORT", required = true)]
    coordinators: Vec<String>,
    /// A network that its workers are in, such as 198.51.100.0/24. No other address is dialled. May be repeated
    #[arg(long = "workers", value_name = "IP/BITS", required = true)]
    worker_networks: Vec<IpNet>,
}

#[derive(clap::Args)]
pub struct NewEntry {
    #[command(flatten)]
    keys: KeysOption,
    /// The public file to write, for `trefoil network draft`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Issue {
    #[command(flatten)]
    pub keys: KeysOption,
    /// Use the keys that are being replaced, because not everybody has the network file with the new ones yet
    #[arg(long)]
    pub with_earlier_keys: bool,
    /// The certificate expires after this many days
    #[arg(long, value_name = "N", default_value_t = USUAL_DAYS, value_parser = clap::value_parser!(u32).range(0..=3660))]
    pub days: u32,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    pub out: PathBuf,
}

#[derive(clap::Args)]
pub struct Node {
    #[command(flatten)]
    pub issue: Issue,
    /// The network file, signed by all three parties
    #[arg(long, value_name = "FILE")]
    pub network: PathBuf,
    /// The party's object store: a folder, or http(s)://[KEY:SECRET@]HOST/BUCKET
    #[arg(long, value_name = "LOCATION")]
    pub store: String,
    /// Where the node finds the list of revoked keys, on its own machine. The file may be empty
    #[arg(long, value_name = "FILE")]
    pub revoked: PathBuf,
}

#[derive(clap::Args)]
pub struct Coordinator {
    #[command(flatten)]
    pub node: Node,
    /// Tells it from the party's other coordinators
    #[arg(long)]
    pub name: String,
    /// The address to listen on
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The party's catalog: a folder, or the URLs of etcd's members with commas between them
    #[arg(long, value_name = "LOCATION")]
    pub catalog: String,
    /// Each researcher's quota [default: as in the file that is replaced, or 500]
    #[arg(long, value_name = "N")]
    pub queries_per_day: Option<usize>,
    /// A folder on its machine for the network's vocabularies [default: ~/.cache/trefoil/vocabularies]
    #[arg(long, value_name = "DIR")]
    pub vocabularies: Option<PathBuf>,
    /// Let it certify the clients whom `trefoil party invite` names [default: as in the file that is replaced, or false]
    #[arg(long, value_name = "true|false", num_args = 0..=1, default_missing_value = "true")]
    pub registrar: Option<bool>,
}

#[derive(clap::Args)]
pub struct Worker {
    #[command(flatten)]
    pub node: Node,
    /// Its address, as the workers of all three parties reach it
    #[arg(long, value_name = "IP")]
    pub host: IpAddr,
    /// The port for the other parties' workers; 0 for any free one
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    pub gate_port: u16,
    /// The port for this party's workers; 0 for any free one
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    pub fetch_port: u16,
    /// The processors that it can count on
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub cores: u16,
    /// The memory that it works with. The process stays within a quarter more, plus 512 MiB
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(64..))]
    pub memory_mib: u64,
    /// What it can send to each other party, or 0 if that is unknown. If it is told, urgent queries get the links first
    /// [default: as in the file that is replaced, or 0]
    #[arg(long, value_name = "MBIT/S")]
    pub link_mbit: Option<u32>,
}

#[derive(clap::Args)]
pub struct Certify {
    #[command(flatten)]
    issue: Issue,
    /// Whom you mean to certify. The application must be for just that
    #[command(flatten)]
    who: Who,
    /// From `trefoil enrol apply`. Check with its sender that the key is theirs
    application: PathBuf,
}

#[derive(clap::Args)]
pub struct Revoke {
    #[command(flatten)]
    keys: KeysOption,
    /// The list, which is made if it does not exist
    #[arg(long, value_name = "FILE")]
    revoked: PathBuf,
    /// The key in hexadecimal, as it was shown when it was certified
    #[arg(value_parser = |hex: &str| PublicKey::try_from(hex.to_owned()))]
    key: PublicKey,
}

impl Issue {
    fn load_keys(&self) -> Result<Keys, Failure> {
        let mut keys = self.keys.load()?;
        if self.with_earlier_keys {
            let earlier =
                keys.earlier.take().ok_or_else(|| Failure::bad_input("these keys replace no others"))?;
            (keys.signing_key, keys.authority) = (earlier.signing_key, earlier.authority);
        }
        Ok(keys)
    }
}

impl Keys {
    fn certify(&self, role: Role, key: PublicKey, days: u32) -> Result<String, Failure> {
        let certificate = self.authority.certify_until(role.clone(), key, SystemTime::now() + days * DAY)?;
        let peer = Peer { party: self.party(), role };
        println!("{}  # {peer}, for {days} days", String::from(key));
        Ok(certificate)
    }
}

impl NewEntry {
    fn change(&self, change: impl FnOnce(&mut PartyInfo)) -> Result<(), Failure> {
        files::replaced_toml::<PartyEntry>(&self.out)?;
        let mut keys = self.keys.load()?;
        keys.entry = keys.entry.changed(&keys.authority, change);
        keys.earlier.take_if(|_| keys.entry.info.earlier_roots.is_empty());
        self.keys.save(&keys)?;
        self.publish(&keys.entry)
    }

    fn publish(&self, entry: &PartyEntry) -> Result<(), Failure> {
        files::write_toml(&self.out, entry)?;
        review::party_terms(entry.party, &entry.info).iter().for_each(|line| eprintln!("{line}"));
        eprintln!(
            "Tell the other two operators this fingerprint yourself, and not through whoever drafts the file:"
        );
        println!("{}", entry.fingerprint());
        Ok(())
    }
}

pub async fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Init(arguments) => init(arguments),
        Command::Start(arguments) => one_machine::start(arguments).await,
        Command::Stop(arguments) => one_machine::stop(arguments).await,
        Command::Coordinator(arguments) => coordinator(arguments),
        Command::Worker(arguments) => worker(arguments),
        Command::Move { addresses: Addresses { coordinators, worker_networks }, entry } => {
            entry.change(|info| (info.coordinators, info.worker_networks) = (coordinators, worker_networks))
        }
        Command::Retire { last_snapshot, entry } => entry.change(|info| retire(info, last_snapshot)),
        Command::Invite(arguments) => invitations::invite(arguments).await,
        Command::Members(arguments) => invitations::members(arguments).await,
        Command::Certify(Certify { issue, who, application }) => certify(issue, who.role(), &application),
        Command::Revoke(Revoke { keys, revoked, key }) => revoke(&keys.load()?, &revoked, key),
    }
}

pub(super) fn coordinator(arguments: Coordinator) -> Result<(), Failure> {
    let Coordinator { node, name, listen, catalog, queries_per_day, vocabularies, registrar } = arguments;
    trefoil_store::check_catalog(&catalog).or_bad_input("--catalog")?;
    warn_if_relative("--catalog", &catalog);
    let (mut quota, retention, had_registrar, earlier_vocabularies) = limits_in(&node.issue.out)?;
    quota.queries_per_day = queries_per_day.or(quota.queries_per_day);
    let Keys { signing_key, authority, .. } = node.issue.load_keys()?;
    let registrar = registrar.unwrap_or(had_registrar).then(|| authority.certify_registrar(&signing_key));
    let duty = Duty::Coordinator(CoordinatorConfig {
        name,
        listen,
        catalog,
        signing_key,
        registrar: registrar.transpose()?,
        quota,
        retention,
        vocabularies: vocabularies.or(earlier_vocabularies),
        seaweedfs: None,
        timers: Default::default(),
    });
    configure(node, Role::Coordinator, duty)
}

pub(super) fn worker(arguments: Worker) -> Result<(), Failure> {
    let Worker { node, host, gate_port, fetch_port, cores, memory_mib, link_mbit } = arguments;
    let before = match files::replaced_toml(&node.issue.out)? {
        Some(Config { duty: Duty::Worker(old), .. }) => old.link_mbit,
        _ => None,
    };
    let link_mbit = link_mbit.or(before).filter(|&mbit| mbit > 0);
    let duty = WorkerConfig { host, gate_port, fetch_port, cores: cores.into(), memory_mib, link_mbit };
    configure(node, Role::Worker, Duty::Worker(duty))
}

/// A renewal keeps the limits that were set in the file which it replaces, its registrar and its folder of vocabularies.
fn limits_in(path: &Path) -> Result<(Quota, Retention, bool, Option<PathBuf>), Failure> {
    Ok(match files::replaced_toml(path)? {
        Some(Config { duty: Duty::Coordinator(old), .. }) => {
            (old.quota, old.retention, old.registrar.is_some(), old.vocabularies)
        }
        _ => (
            Quota { queries_per_day: Some(QUERIES_PER_DAY), ..Quota::default() },
            Retention::default(),
            false,
            None,
        ),
    })
}

fn init(Init { party, addresses, replaces, lost_from, entry: new }: Init) -> Result<(), Failure> {
    files::replaced_toml::<PartyEntry>(&new.out)?;
    let (party, signing_key) = (usize::from(party), PrivateKey::generate());
    let authority = Authority::generate(party);
    let mut info = PartyInfo::new(authority.root()?, signing_key.public(), addresses.coordinators);
    info.worker_networks = addresses.worker_networks;
    let old = replaces.as_deref().map(files::read_toml::<Keys>).transpose()?;
    let keys = match old {
        Some(old) if old.party() != party => {
            return Err(Failure::bad_input(format!("the keys to replace are party {}'s", old.party())));
        }
        Some(old) => {
            info.earlier_signing_keys = old.entry.info.signing_keys().0;
            let entry =
                PartyEntry::new(&authority, info).succeeding(&authority, &old.authority, old.entry.info.root);
            let earlier = Some(EarlierKeys { signing_key: old.signing_key, authority: old.authority });
            Keys { signing_key, authority, earlier, entry, ..old }
        }
        None => {
            // Anybody can make a file that vouches for itself, so it is not taken to be in force. The other parties
            // will refuse the new entry unless it has the right signing keys.
            if let Some(path) = lost_from {
                info.earlier_signing_keys = super::agreed_file(&path)?.entry(party).info.signing_keys().0;
            }
            let entry = PartyEntry::new(&authority, info);
            let (earlier, in_force, last_signed, highest_signed, schema_before) = Default::default();
            Keys {
                signing_key,
                authority,
                earlier,
                entry,
                in_force,
                last_signed,
                highest_signed,
                schema_before,
            }
        }
    };
    write_new(&new.keys.path, &keys)?;
    new.publish(&keys.entry)
}

/// The newest earlier key is set even if it was retired before, so that a wrong number can be corrected.
fn retire(info: &mut PartyInfo, last_snapshot: u64) {
    info.earlier_roots.clear();
    for (place, key) in info.earlier_signing_keys.iter_mut().enumerate() {
        if place == 0 || key.last_snapshot.is_none() {
            key.last_snapshot = Some(last_snapshot);
        }
    }
}

fn configure(Node { issue, network, store, revoked }: Node, role: Role, duty: Duty) -> Result<(), Failure> {
    trefoil_store::check_store(&store).or_bad_input("--store")?;
    warn_if_relative("--store", &store);
    warn_if_relative("--revoked", &revoked.to_string_lossy());
    let is_coordinator = |duty: &Duty| matches!(duty, Duty::Coordinator(_));
    if files::replaced_toml::<Config>(&issue.out)?
        .is_some_and(|old| is_coordinator(&old.duty) != is_coordinator(&duty))
    {
        return Err(Failure::bad_input(format!(
            "{} has the settings of another kind of node",
            issue.out.display()
        )));
    }
    let (network, keys, key) =
        (issue.keys.put_in_force(&network)?, issue.load_keys()?, PrivateKey::generate());
    let credential = Credential { certificate: keys.certify(role, key.public(), issue.days)?, key };
    let config =
        Config { store, revoked: Some(revoked), duty, credential, shaping: Default::default(), network };
    files::write_toml(&issue.out, &config)
}

/// Settings are made on another machine than the node's, so no path can be completed here.
fn warn_if_relative(option: &str, location: &str) {
    if !location.contains("://") && Path::new(location).is_relative() {
        eprintln!(
            "Note: {option} {location} is relative to whichever folder the node, or a backup, is started in."
        );
    }
}

pub(super) fn certify(issue: Issue, meant: Role, application: &Path) -> Result<(), Failure> {
    let (keys, Application { key, role }) = (issue.load_keys()?, files::read_toml(application)?);
    if role != meant {
        let applicant = Peer { party: keys.party(), role };
        return Err(Failure::bad_input(format!(
            "{} is an application to be {applicant}",
            application.display()
        )));
    }
    let certificate = keys.certify(role, key, issue.days)?;
    let current = keys.in_force.iter().map(Signed::of).chain(keys.last_signed.clone());
    let endorsements = current.map(|file| keys.authority.endorse(&file.fingerprint, &certificate)).collect();
    files::write_toml(&issue.out, &Certified { party: keys.party(), certificate, endorsements })
}

/// While a root is being replaced, some clients know only the old one and some only the new, so both sign.
/// The party's own list gets the bare key too, which outlasts both roots.
fn revoke(keys: &Keys, list: &Path, key: PublicKey) -> Result<(), Failure> {
    let roots = [&keys.authority].into_iter().chain(keys.earlier.iter().map(|earlier| &earlier.authority));
    let lines = roots.map(|root| Revocation::new(root, key).to_string()).collect::<Vec<_>>().join("\n");
    if list.exists() {
        RevocationFile::read(list)?;
    }
    let append = || {
        let mut file = OpenOptions::new().create(true).append(true).open(list)?;
        // In one write, so that no node reads half a line.
        file.write_all(format!("\n{}\n{lines}\n", String::from(key)).as_bytes())
            .and_then(|()| file.sync_all())
    };
    append().or_bad_input(list.display())?;
    let file = RevocationFile::read(list)?;
    file.faults.iter().for_each(|fault| eprintln!("In {}, {fault}.", list.display()));
    let count = file.key_count();
    eprintln!("{} lists {count} keys. Copy it to each of the party's nodes.", list.display());
    eprintln!("If the key was a node's, also send the other two operators this, for their own lists:");
    println!("{lines}");
    Ok(())
}

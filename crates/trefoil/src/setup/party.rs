//! `trefoil party`: what one party's operator does with its root key, on a machine that can stay offline.

use std::fs::OpenOptions;
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use trefoil_node::{Config, CoordinatorConfig, Duty, Quota, WorkerConfig};
use trefoil_wire::{
    Authority, Credential, Network, Party, PartyInfo, Peer, PrivateKey, PublicKey, Revocations, Role,
};

use super::{Application, Certified, agreed_network, write_new};
use crate::failure::{Blame, Failure};
use crate::files;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a party's keys, and the public file that describes it
    Init(Init),
    /// End the use of the keys that have been replaced, in a party's public file
    Retire {
        /// The last snapshot that the replaced signing key has signed
        #[arg(long, value_name = "N")]
        last_snapshot: u64,
        /// The public file, which is changed in place
        file: PathBuf,
    },
    /// Make a coordinator's settings, with a fresh key and certificate
    Coordinator(Coordinator),
    /// Make a worker's settings, with a fresh key and certificate
    Worker(Worker),
    /// Certify a hospital, a researcher or an auditor, or renew their certificate
    Certify(Certify),
    /// Add a key to the list that this party's nodes refuse
    Revoke(Revoke),
}

#[derive(clap::Args)]
pub struct Init {
    /// The party's number
    #[arg(long, value_name = "0|1|2", value_parser = clap::value_parser!(u8).range(0..=2))]
    party: u8,
    /// Where the others reach its coordinator; once more for each standby
    #[arg(long = "coordinator", value_name = "HOST:PORT", required = true)]
    coordinators: Vec<String>,
    #[command(flatten)]
    keys: KeysOption,
    /// The party's present public file, if these keys are to replace its present ones. Those stay good meanwhile
    #[arg(long, value_name = "FILE")]
    replaces: Option<PathBuf>,
    /// The public file to write, for `trefoil network draft`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct KeysOption {
    /// The party's private keys
    #[arg(long = "keys", value_name = "FILE")]
    path: PathBuf,
}

#[derive(clap::Args)]
struct Issue {
    #[command(flatten)]
    keys: KeysOption,
    /// The certificate expires after this many days
    #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u32).range(0..=3660))]
    days: u32,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
struct Node {
    #[command(flatten)]
    issue: Issue,
    /// The network file, signed by all three parties
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The party's object store: a folder, or http(s)://[KEY:SECRET@]HOST/BUCKET
    #[arg(long, value_name = "LOCATION")]
    store: String,
    /// Where the node finds the list of revoked keys, on its own machine. The file may be empty
    #[arg(long, value_name = "FILE")]
    revoked: PathBuf,
}

#[derive(clap::Args)]
pub struct Coordinator {
    #[command(flatten)]
    node: Node,
    /// Tells it from the party's other coordinators
    #[arg(long)]
    name: String,
    /// The address to listen on
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The party's catalog: a folder, or the URLs of etcd's members with commas between them
    #[arg(long, value_name = "LOCATION")]
    catalog: String,
    /// Each researcher's quota
    #[arg(long, value_name = "N", default_value_t = 500)]
    queries_per_day: usize,
}

#[derive(clap::Args)]
pub struct Worker {
    #[command(flatten)]
    node: Node,
    /// Its address, as the workers of all three parties reach it
    #[arg(long, value_name = "IP")]
    host: IpAddr,
    /// The port for the other parties' workers; 0 for any free one
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    gate_port: u16,
    /// The port for this party's workers; 0 for any free one
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    fetch_port: u16,
    /// The processors that it can count on
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// The memory that it may use
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(64..))]
    memory_mib: u64,
    /// What it can send to each other party. If it is told, urgent queries get the links first
    #[arg(long, value_name = "MBIT/S", value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: Option<u32>,
}

#[derive(clap::Args)]
pub struct Certify {
    #[command(flatten)]
    issue: Issue,
    /// From `trefoil enrol apply`. Check with its sender that the key is theirs
    application: PathBuf,
}

#[derive(clap::Args)]
pub struct Revoke {
    /// The list, which is made if it does not exist
    #[arg(long, value_name = "FILE")]
    revoked: PathBuf,
    /// The key in hexadecimal, as it was shown when it was certified
    #[arg(value_parser = |hex: &str| PublicKey::try_from(hex.to_owned()))]
    key: PublicKey,
}

/// All that a party must never lose or show.
#[derive(Serialize, Deserialize)]
pub struct Keys {
    pub signing_key: PrivateKey,
    /// As it was published. Made again, it would not be the same bytes.
    root: String,
    authority: Authority,
}

impl KeysOption {
    pub fn load(&self) -> Result<Keys, Failure> {
        files::read_toml(&self.path)
    }
}

impl Keys {
    /// Checks that a network has this party, with its own keys and in its own place.
    pub fn find_self_in(&self, network: &Network) -> Result<(), Failure> {
        let (party, listed) = (self.party(), &network.parties[self.party()]);
        if !listed.roots().contains(&self.root) || !listed.signing_keys().contains(self.signing_key.public())
        {
            return Err(Failure::bad_input(format!(
                "party {party} of that network file has other keys than these"
            )));
        }
        Ok(())
    }

    fn party(&self) -> Party {
        self.authority.party()
    }

    fn certify(&self, role: Role, key: PublicKey, days: u32) -> Result<String, Failure> {
        let certificate = self.authority.certify_until(role.clone(), key, SystemTime::now() + days * DAY)?;
        let peer = Peer { party: self.party(), role };
        println!("{}  # {peer}, for {days} days", String::from(key));
        Ok(certificate)
    }
}

pub fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Init(arguments) => init(arguments),
        Command::Coordinator(Coordinator { node, name, listen, catalog, queries_per_day }) => {
            let quota = Quota { queries_per_day: Some(queries_per_day), ..Quota::default() };
            let signing_key = node.issue.keys.load()?.signing_key;
            let duty = Duty::Coordinator(CoordinatorConfig {
                name,
                listen,
                catalog,
                signing_key,
                quota,
                retention: Default::default(),
            });
            configure(node, Role::Coordinator, duty)
        }
        Command::Worker(Worker { node, host, gate_port, fetch_port, cores, memory_mib, link_mbit }) => {
            let duty = Duty::Worker(WorkerConfig {
                host,
                gate_port,
                fetch_port,
                cores: cores.into(),
                memory_mib,
                link_mbit,
            });
            configure(node, Role::Worker, duty)
        }
        Command::Retire { file, last_snapshot } => {
            let mut public: PartyInfo = files::read_toml(&file)?;
            public.earlier_roots.clear();
            public
                .earlier_signing_keys
                .iter_mut()
                .for_each(|it| _ = it.last_snapshot.get_or_insert(last_snapshot));
            files::write_toml(&file, &public)
        }
        Command::Certify(arguments) => certify(arguments),
        Command::Revoke(Revoke { revoked, key }) => revoke(&revoked, key),
    }
}

fn init(Init { party, coordinators, keys, replaces, out }: Init) -> Result<(), Failure> {
    let (authority, signing_key) = (Authority::generate(party.into()), PrivateKey::generate());
    let mut public = PartyInfo::new(authority.root()?, signing_key.public(), coordinators);
    if let Some(earlier) = replaces.as_deref().map(files::read_toml::<PartyInfo>).transpose()? {
        (public.earlier_roots, public.earlier_signing_keys) = (earlier.roots(), earlier.signing_keys().0);
    }
    write_new(&keys.path, &Keys { signing_key, root: public.root.clone(), authority })?;
    files::write_toml(&out, &public)
}

fn configure(Node { issue, network, store, revoked }: Node, role: Role, duty: Duty) -> Result<(), Failure> {
    let (keys, network, key) = (issue.keys.load()?, agreed_network(&network)?, PrivateKey::generate());
    keys.find_self_in(&network)?;
    let credential = Credential { certificate: keys.certify(role, key.public(), issue.days)?, key };
    let config =
        Config { store, revoked: Some(revoked), duty, credential, shaping: Default::default(), network };
    files::write_toml(&issue.out, &config)
}

fn certify(Certify { issue, application }: Certify) -> Result<(), Failure> {
    let (keys, Application { key, role }) = (issue.keys.load()?, files::read_toml(&application)?);
    if role.is_node() {
        return Err(Failure::bad_input(format!(
            "{} asks to be made a node of this party",
            application.display()
        )));
    }
    files::write_toml(
        &issue.out,
        &Certified { party: keys.party(), certificate: keys.certify(role, key, issue.days)? },
    )
}

fn revoke(list: &Path, key: PublicKey) -> Result<(), Failure> {
    let append = || {
        let mut file = OpenOptions::new().create(true).append(true).open(list)?;
        // In one write, so that no node reads half a key.
        file.write_all(format!("\n{}\n", String::from(key)).as_bytes()).and_then(|()| file.sync_all())
    };
    append().or_bad_input(list.display())?;
    let count = Revocations(Some(list.to_owned())).read()?.len();
    eprintln!("{} lists {count} keys. Copy it to each of the party's nodes.", list.display());
    Ok(())
}

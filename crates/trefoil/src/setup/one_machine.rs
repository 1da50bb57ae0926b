//! `trefoil party start` and `stop`: a party whose coordinator, worker, store and catalog share one machine.
//!
//! It makes the same settings and certificates as `party coordinator`, `party worker` and `party certify`, with defaults
//! for their options, and reads no other party's keys.

use std::fs::{DirBuilder, File};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;
use trefoil_node::{Config, Duty};
use trefoil_protocol::status::Status;
use trefoil_wire::{PARTIES, Party, PartyInfo, Role};

use super::keys::KeysOption;
use super::party::{self, Issue, Node, USUAL_DAYS};
use crate::dev::process::Process;
use crate::dev::{default_cores, default_memory_mib};
use crate::failure::{Blame, Exit, Failure};
use crate::files;

const COORDINATOR: &str = "coordinator";
const WORKER: &str = "worker";
const POLL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than a node's drain.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Start {
    /// The folder of the party's settings, logs, store and catalog
    #[arg(long)]
    dir: PathBuf,
    /// The party's private keys. With them, the settings are made anew and the nodes restart. Without, stopped nodes start
    #[arg(long, value_name = "FILE", requires = "network")]
    keys: Option<PathBuf>,
    /// The network file, signed by all three parties
    #[arg(long, value_name = "FILE", requires = "keys")]
    network: Option<PathBuf>,
    /// Use the keys that are being replaced, because not everybody has the network file with the new ones yet
    #[arg(long, requires = "keys")]
    with_earlier_keys: bool,
    /// The worker's address, as the other parties reach it [default: that of the coordinator's name]
    #[arg(long, value_name = "IP", requires = "keys")]
    host: Option<IpAddr>,
    /// Certify this hospital. The certificate is written beside the application. May be repeated
    #[arg(long, value_name = "N=APPLICATION", value_parser = applicant::<u32>, requires = "keys")]
    hospital: Vec<(u32, PathBuf)>,
    /// The same for a researcher
    #[arg(long, value_name = "NAME=APPLICATION", value_parser = applicant::<String>, requires = "keys")]
    researcher: Vec<(String, PathBuf)>,
    /// The same for a steward
    #[arg(long, value_name = "NAME=APPLICATION", value_parser = applicant::<String>, requires = "keys")]
    steward: Vec<(String, PathBuf)>,
    /// The same for an auditor
    #[arg(long, value_name = "NAME=APPLICATION", value_parser = applicant::<String>, requires = "keys")]
    auditor: Vec<(String, PathBuf)>,
}

#[derive(clap::Args)]
pub struct Stop {
    /// As it was given to `trefoil party start`
    #[arg(long)]
    dir: PathBuf,
}

fn applicant<T: FromStr>(text: &str) -> Result<(T, PathBuf), &'static str> {
    let parsed = text.split_once('=').and_then(|(name, file)| Some((name.parse().ok()?, file.into())));
    parsed.ok_or("give the member's name or number, = and their application, as in ada=ada.application")
}

pub async fn start(arguments: Start) -> Result<(), Failure> {
    let Start { dir, keys, network, with_earlier_keys, host, hospital, researcher, steward, auditor } =
        arguments;
    let Some((keys, network)) = keys.zip(network) else { return Folder::existing(&dir)?.run().await };
    let named =
        [(Role::Researcher as fn(_) -> _, researcher), (Role::Steward, steward), (Role::Auditor, auditor)];
    let members =
        named.into_iter().flat_map(|(role, all)| all.into_iter().map(move |(name, file)| (role(name), file)));
    let members = members.chain(hospital.into_iter().map(|(number, file)| (Role::Hospital(number), file)));

    DirBuilder::new().recursive(true).mode(0o700).create(&dir).or_bad_input(dir.display())?;
    let (folder, own) = (Folder::at(&dir)?, KeysOption { path: keys.clone() });
    let party = own.load()?.party();
    folder.check_is_of(party)?;
    let info = own.put_in_force(&network)?.parties[party].clone();
    let issue =
        |out| Issue { keys: KeysOption { path: keys.clone() }, with_earlier_keys, days: USUAL_DAYS, out };
    for (role, application) in members {
        party::certify(issue(application.with_extension(format!("from-{party}"))), role, &application)?;
    }
    folder.configure(&info, host, &network, issue)?;
    folder.stop().await?;
    folder.run().await?;
    eprintln!("The nodes do not need {}. Back it up, and keep it off this machine.", keys.display());
    Ok(())
}

pub async fn stop(Stop { dir }: Stop) -> Result<(), Failure> {
    Folder::existing(&dir)?.stop().await
}

/// A party's folder. It is locked, so that two commands do not start and stop its nodes at once.
struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    fn at(dir: &Path) -> Result<Folder, Failure> {
        let open = || {
            let (path, lock) = (dir.canonicalize()?, File::open(dir)?);
            lock.lock().map(|()| Folder { path, _lock: lock })
        };
        open().or_bad_input(dir.display())
    }

    fn existing(dir: &Path) -> Result<Folder, Failure> {
        Folder::at(dir).ok().filter(|folder| folder.settings(WORKER).exists()).ok_or_else(|| {
            let dir = dir.display();
            Failure::bad_input(format!(
                "{dir} holds no party; `party start` makes one from --keys and --network"
            ))
        })
    }

    fn settings(&self, node: &str) -> PathBuf {
        self.path.join(format!("{node}.toml"))
    }

    fn process(&self, node: &str) -> Process {
        let file = |ending| self.path.join(format!("{node}.{ending}"));
        Process { pid_file: file("pid"), log_file: file("log") }
    }

    /// One party's keys beside another's store would put all three shares in one place.
    fn check_is_of(&self, party: Party) -> Result<(), Failure> {
        let Some(Config { duty: Duty::Coordinator(old), network, .. }) =
            files::replaced_toml(&self.settings(COORDINATOR))?
        else {
            return Ok(());
        };
        match network.parties[party].signing_keys().contains(old.signing_key.public()) {
            true => Ok(()),
            false => Err(Failure::bad_input(format!("{} is another party's folder", self.path.display()))),
        }
    }

    /// Writes both nodes' settings. Those that exist keep their folders, ports and limits, unless the party has moved.
    fn configure(
        &self,
        info: &PartyInfo,
        host: Option<IpAddr>,
        network: &Path,
        issue: impl Fn(PathBuf) -> Issue,
    ) -> Result<(), Failure> {
        let old = |node| files::replaced_toml::<Config>(&self.settings(node));
        let (old_coordinator, old_worker) = (old(COORDINATOR)?, old(WORKER)?);
        let within = |name: &str| self.path.join(name).to_string_lossy().into_owned();
        let store = old_coordinator.as_ref().map_or(within("store"), |it| it.store.clone());
        let revoked =
            old_coordinator.as_ref().and_then(|it| it.revoked.clone()).unwrap_or(within("revoked").into());
        // A list that has gone must not come back empty.
        if old_coordinator.is_none() {
            File::options().create(true).append(true).open(&revoked).or_bad_input(revoked.display())?;
        }
        let node = |name| {
            let (network, store, revoked) = (network.to_owned(), store.clone(), revoked.clone());
            Node { issue: issue(self.settings(name)), network, store, revoked }
        };

        let public = &info.coordinators[0];
        let address = public.to_socket_addrs().or_bad_input(public)?.min();
        let address = address.ok_or_else(|| Failure::bad_input(format!("{public} has no address")))?;
        // On the loopback interface, all three parties share the machine.
        let is_rehearsal = address.ip().is_loopback();
        let everywhere =
            if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let listen = if is_rehearsal { address } else { SocketAddr::new(everywhere, address.port()) };
        let (port, shares) = (
            |after| if is_rehearsal { 0 } else { address.port().saturating_add(after) },
            if is_rehearsal { 1 } else { PARTIES },
        );

        let mut worker = party::Worker {
            node: node(WORKER),
            host: host.unwrap_or(address.ip()),
            gate_port: port(1),
            fetch_port: port(2),
            cores: u16::try_from(default_cores() * shares).unwrap_or(u16::MAX).max(2),
            memory_mib: default_memory_mib() * shares as u64,
            link_mbit: None,
        };
        let is_allowed = |host: IpAddr| info.worker_networks.iter().any(|it| it.contains(&host));
        if let Some(Duty::Worker(old)) = old_worker.map(|it| it.duty) {
            worker.host = host.or(Some(old.host).filter(|&it| is_allowed(it))).unwrap_or(worker.host);
            (worker.gate_port, worker.fetch_port, worker.memory_mib) =
                (old.gate_port, old.fetch_port, old.memory_mib);
            worker.cores = old.cores.try_into().unwrap_or(u16::MAX);
        }
        if !is_allowed(worker.host) {
            let host = worker.host;
            return Err(Failure::bad_input(format!(
                "{host} is not among the party's --workers; give its address with --host"
            )));
        }
        let (name, catalog, listen) = match old_coordinator {
            Some(Config { duty: Duty::Coordinator(old), network, .. }) => {
                let has_moved = !network.parties.iter().any(|it| it.coordinators.first() == Some(public));
                (old.name, old.catalog, if has_moved { listen } else { old.listen })
            }
            _ => ("a".to_owned(), within("catalog"), listen),
        };
        let (node, queries_per_day, vocabularies, registrar) = (node(COORDINATOR), None, None, None);
        party::coordinator(party::Coordinator {
            node,
            name,
            listen,
            catalog,
            queries_per_day,
            vocabularies,
            registrar,
        })?;
        party::worker(worker)
    }

    /// Starts the nodes that are not running. If the other two parties run too, it waits until the network can take work.
    async fn run(&self) -> Result<(), Failure> {
        let endpoint = files::read_toml::<Config>(&self.settings(COORDINATOR))?.endpoint()?;
        for node in [COORDINATOR, WORKER] {
            let mut command = std::process::Command::new(std::env::current_exe().or_unavailable(node)?);
            command.args(["node", "--config"]).arg(self.settings(node)).current_dir(&self.path);
            self.process(node).start(command).or_unavailable(format!("cannot run the {node}"))?;
        }
        let (party, deadline) = (endpoint.party(), Instant::now() + PATIENCE);
        while Instant::now() < deadline {
            for node in [COORDINATOR, WORKER] {
                if self.process(node).pid().or_unavailable(node)?.is_none() {
                    let words = self.process(node).last_words();
                    return Err(Failure::new(Exit::Unavailable, format!("the {node} has stopped:\n{words}")));
                }
            }
            let statuses = join_all((0..PARTIES).map(|it| Status::ask(&endpoint, it, STATUS_TIMEOUT))).await;
            if statuses.iter().all(|status| status.as_ref().is_ok_and(|status| status.ready)) {
                eprintln!("Party {party} runs, and the network can take work.");
                return Ok(());
            }
            let has_worker = statuses[party].as_ref().is_ok_and(|status| !status.workers.is_empty());
            if let Some(absent) = statuses.iter().position(Result::is_err).filter(|_| has_worker) {
                eprintln!("Party {party} runs, and waits for party {absent}.");
                return Ok(());
            }
            tokio::time::sleep(POLL).await;
        }
        let why = format!(
            "the nodes run, but the network cannot take work yet; `trefoil status --config {}` says why",
            self.settings(COORDINATOR).display()
        );
        Err(Failure::new(Exit::Unavailable, why))
    }

    /// Drains the coordinator first, since its queries need the worker in order to end.
    async fn stop(&self) -> Result<(), Failure> {
        for node in [COORDINATOR, WORKER] {
            let (process, deadline) = (self.process(node), Instant::now() + PATIENCE);
            process.signal(Signal::TERM).or_unavailable(node)?;
            while process.pid().or_unavailable(node)?.is_some() {
                if Instant::now() > deadline {
                    return Err(Failure::new(Exit::Unavailable, format!("the {node} has not ended")));
                }
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }
}

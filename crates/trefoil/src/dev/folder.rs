//! Where a local network keeps what.
//!
//! ```text
//! dev.toml                  keys and settings
//! profiles/                 the clients' credentials
//! party-P/store/, catalog/  what must last
//! party-P/vocabularies/     public, and fetched from another party if lost
//! party-P/config/, run/, logs/
//! party-P/worker-0/ ...     each node's own folder, which may be wiped
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use trefoil_vocabulary::Library;
use trefoil_wire::{PARTIES, Party};

use super::process::Process;

/// A local network's folder.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

/// One process of a local network.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    pub party: Party,
    pub role: String,
    pub index: usize,
}

impl Member {
    pub fn new(party: Party, role: &str, index: usize) -> Member {
        Member { party, role: role.to_owned(), index }
    }

    fn name(&self) -> String {
        format!("{}-{}", self.role, self.index)
    }
}

impl std::fmt::Display for Member {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {} of party {}", self.role, self.index, self.party)
    }
}

impl Folder {
    /// Gives each party a copy of a vocabulary.
    pub fn install_vocabulary(&self, file: &Path) -> std::io::Result<()> {
        let install = |party| Library::new(self.party(party).join("vocabularies")).add(file).map(drop);
        (0..PARTIES).try_for_each(install)
    }

    pub fn state(&self) -> PathBuf {
        self.0.join("dev.toml")
    }

    pub fn profile(&self, name: &str) -> PathBuf {
        self.0.join("profiles").join(format!("{name}.toml"))
    }

    pub fn party(&self, party: Party) -> PathBuf {
        self.0.join(format!("party-{party}"))
    }

    pub fn own(&self, member: &Member) -> PathBuf {
        self.party(member.party).join(member.name())
    }

    pub fn config(&self, member: &Member) -> PathBuf {
        self.file(member, "config", "toml")
    }

    pub fn process(&self, member: &Member) -> Process {
        Process { pid_file: self.file(member, "run", "pid"), log_file: self.file(member, "logs", "log") }
    }

    /// Every process that was ever started here.
    pub fn members(&self) -> Vec<Member> {
        let member = |party, path: &Path| {
            let (role, index) = path.file_stem()?.to_str()?.rsplit_once('-')?;
            Some(Member::new(party, role, index.parse().ok()?))
        };
        let of_party = |party| {
            let entries = fs::read_dir(self.party(party).join("run")).into_iter().flatten().flatten();
            entries.filter_map(move |entry| member(party, &entry.path()))
        };
        let mut members: Vec<Member> = (0..PARTIES).flat_map(of_party).collect();
        members.sort();
        members
    }

    fn file(&self, member: &Member, kind: &str, extension: &str) -> PathBuf {
        self.party(member.party).join(kind).join(member.name()).with_extension(extension)
    }
}

//! `trefoil enrol`: how a hospital, a researcher or an auditor comes by a profile.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trefoil_wire::{Endpoint, PrivateKey, Profile, Role};

use super::{Application, Certified, agreed_file, invitations, write_new};
use crate::failure::Failure;
use crate::files;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a profile from the three parties' invitations
    Accept(invitations::Accept),
    /// Renew the certificates of a profile that came by invitation
    Renew(invitations::Renew),
    /// Make a key, and an application to send to each of the three parties
    Apply {
        #[command(flatten)]
        who: Who,
        /// The file to write the private key to. Keep it, for renewals
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The application to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Make a profile from the three parties' certificates
    Finish {
        /// From `trefoil enrol apply`
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        #[command(flatten)]
        profile: NewProfile,
        /// What the three parties sent back, in any order
        #[arg(value_name = "CERTIFICATE", num_args = 3, required = true)]
        certificates: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct NewProfile {
    /// The network file, signed by all three parties
    #[arg(long, value_name = "FILE")]
    pub network: PathBuf,
    /// The profile to write
    #[arg(long, value_name = "FILE")]
    pub out: PathBuf,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Who {
    /// As the hospital with this number, which may upload
    #[arg(long, value_name = "N")]
    hospital: Option<u32>,
    /// As a researcher, who may query
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
    /// As an auditor, who may read the audit logs
    #[arg(long, value_name = "NAME")]
    auditor: Option<String>,
    /// As a steward, who may approve queries once the network file lists the key
    #[arg(long, value_name = "NAME")]
    steward: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct OwnKey {
    pub key: PrivateKey,
    pub role: Role,
}

pub async fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Accept(arguments) => invitations::accept(arguments).await,
        Command::Renew(arguments) => invitations::renew(arguments).await,
        Command::Apply { who, key, out } => apply(who, &key, &out),
        Command::Finish { key, profile: NewProfile { network, out }, certificates } => {
            finish(&key, &network, &certificates, &out)
        }
    }
}

impl Who {
    pub fn role(self) -> Role {
        let role = self.hospital.map(Role::Hospital).or(self.researcher.map(Role::Researcher));
        let role = role.or(self.auditor.map(Role::Auditor)).or(self.steward.map(Role::Steward));
        role.expect("the command line demands one")
    }
}

fn apply(who: Who, key_file: &Path, out: &Path) -> Result<(), Failure> {
    let role = who.role();
    role.check_name()?;
    files::replaced_toml::<Application>(out)?;
    let key = PrivateKey::generate();
    let application = Application { key: key.public(), role: role.clone() };
    write_new(key_file, &OwnKey { key, role })?;
    println!("{}", String::from(application.key));
    files::write_toml(out, &application)
}

fn finish(key: &Path, network: &Path, certificates: &[PathBuf], out: &Path) -> Result<(), Failure> {
    let (OwnKey { key, role }, file) = (files::read_toml(key)?, agreed_file(network)?);
    let network = file.proposed().clone();
    if let Role::Hospital(number) = role
        && !network.hospitals.contains(&number)
    {
        return Err(Failure::bad_input(format!(
            "this network file does not list hospital {number}. The parties must first sign one that is drafted \
             with `--hospitals {number}`, and certify the application again"
        )));
    }
    let certified =
        certificates.iter().map(|path| files::read_toml(path)).collect::<Result<Vec<Certified>, _>>()?;
    let from = |party: usize| {
        let found = certified.iter().find(|it| it.party == party);
        let problem = match found {
            None => format!("none of those certificates is from party {party}"),
            Some(it) if !network.parties[party].has_issued(&it.certificate) => {
                format!("party {party}'s certificate is not from a root that this network file lists")
            }
            Some(it)
                if !it.endorsements.iter().any(|word| file.is_endorsed(party, &it.certificate, word)) =>
            {
                format!(
                    "this network file is out of date, or in force nowhere: party {party}'s certificate is for another"
                )
            }
            Some(it) => return Ok(it.certificate.clone()),
        };
        Err(Failure::bad_input(problem))
    };
    let certificates = [from(0)?, from(1)?, from(2)?];
    let (replaced, (approvals, earlier_keys, grants)) = (replaced_profile(out, &role)?, Default::default());
    let mut profile = Profile { role, key, certificates, network, approvals, earlier_keys, grants };
    inherit(&mut profile, replaced);
    // Finds a certificate that is for another key.
    Endpoint::client(&profile)?;
    files::write_toml(out, &profile)
}

pub(super) fn replaced_profile(path: &Path, role: &Role) -> Result<Option<Profile>, Failure> {
    match files::replaced_toml::<Profile>(path)? {
        Some(replaced) if replaced.role != *role => Err(Failure::bad_input(format!(
            "{} is somebody else's profile, and is left as it is; name another file",
            path.display()
        ))),
        replaced => Ok(replaced),
    }
}

/// A renewal keeps what the client has gathered in the profile that it replaces.
pub(super) fn inherit(profile: &mut Profile, replaced: Option<Profile>) {
    let Some(replaced) = replaced else { return };
    profile.approvals = replaced.approvals;
    if let Role::Hospital(_) = profile.role {
        let keys = [replaced.key].into_iter().chain(replaced.earlier_keys);
        profile.earlier_keys = keys.filter(|key| key.public() != profile.key.public()).collect();
    }
}

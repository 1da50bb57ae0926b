//! `trefoil party invite` and `members`, and `trefoil enrol accept` and `renew`: enrolment while the roots stay offline.

use std::path::{Path, PathBuf};

use trefoil_client::enrolment::{self, Enrolled, Invitation};
use trefoil_coordinator::enrolment::Member;
use trefoil_node::Config;
use trefoil_protocol::enrolment::INVITATION_DAYS;
use trefoil_store::catalog;
use trefoil_wire::{Peer, PrivateKey, Profile};

use super::enrol::{NewProfile, OwnKey, Who, inherit, replaced_profile};
use super::{agreed_file, write_new};
use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::output::moment;

#[derive(clap::Args)]
pub struct Members {
    /// The settings of this party's coordinator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct Invite {
    /// The settings of this party's coordinator, which must be running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    who: Who,
    /// The member can renew their certificate for this many days from now
    #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=3660))]
    days: u32,
    /// The invitation to write. Send it as you would a password
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Accept {
    /// The file with your private key. It is made if it does not exist
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    profile: NewProfile,
    /// One from each party, in any order
    #[arg(value_name = "INVITATION", num_args = 3, required = true)]
    invitations: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct Renew {
    #[command(flatten)]
    profile: ProfileOption,
    /// A later network file, to take as well
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
}

pub async fn invite(Invite { config, who, days, out }: Invite) -> Result<(), Failure> {
    let (config, role): (Config, _) = (files::read_toml(&config)?, who.role());
    files::coordinator_of(&config)?;
    files::replaced_toml::<Invitation>(&out)?;
    let invitation = enrolment::invite(&config.endpoint()?, role.clone(), days).await?;
    files::write_toml(&out, &invitation)?;
    let (key, peer) =
        (String::from(invitation.credential.key.public()), Peer { party: invitation.party, role });
    println!("{key}  # an invitation for {peer}");
    eprintln!("It serves once, within {INVITATION_DAYS} days, and until the coordinator restarts.");
    Ok(())
}

pub async fn members(Members { config }: Members) -> Result<(), Failure> {
    let config: Config = files::read_toml(&config)?;
    let catalog =
        catalog::open(&files::coordinator_of(&config)?.catalog).await.or_unavailable("the catalog")?;
    let members = trefoil_coordinator::enrolment::members(&*catalog, &config.store).await;
    let (mut members, party) = (members.or_unavailable("the list of members")?, config.endpoint()?.party());
    members.sort_by_key(|member| member.until_s);
    for Member { role, key, until_s } in members {
        let until = if until_s == 0 { "an unknown time".into() } else { moment(until_s).to_string() };
        println!("{}  # {}, until {until}", String::from(key), Peer { party, role });
    }
    Ok(())
}

pub async fn accept(
    Accept { key: key_file, profile: NewProfile { network, out }, invitations }: Accept,
) -> Result<(), Failure> {
    let invitations =
        invitations.iter().map(|path| files::read_toml(path)).collect::<Result<Vec<Invitation>, _>>()?;
    let from = |party| {
        let found = invitations.iter().find(|it| it.party == party);
        found.ok_or_else(|| Failure::bad_input(format!("none of those invitations is from party {party}")))
    };
    let (invitations, role) = ([from(0)?, from(1)?, from(2)?], from(0)?.role.clone());
    if invitations.iter().any(|it| it.role != role) {
        return Err(Failure::bad_input("the three invitations are not for the same member"));
    }
    let network = agreed_file(&network)?.proposed().clone();
    // The key is saved first, since the invitations will serve no other.
    if !key_file.exists() {
        write_new(&key_file, &OwnKey { key: PrivateKey::generate(), role: role.clone() })?;
    }
    let own: OwnKey = files::read_toml(&key_file)?;
    if own.role != role {
        return Err(Failure::bad_input(format!(
            "{} is somebody else's key; name another file",
            key_file.display()
        )));
    }
    let replaced = replaced_profile(&out, &role)?;
    let mut enrolled = enrolment::accept(invitations, own.key, network).await?;
    inherit(&mut enrolled.profile, replaced);
    save(&out, enrolled)
}

pub async fn renew(Renew { profile, network }: Renew) -> Result<(), Failure> {
    let network = network.as_deref().map(agreed_file).transpose()?.map(|file| file.proposed().clone());
    save(profile.path(), enrolment::renew(Profile::load(profile.path())?, network).await?)
}

fn save(path: &Path, Enrolled { profile, expires_s }: Enrolled) -> Result<(), Failure> {
    files::write_toml(path, &profile)?;
    println!("{}  # certified until {}", String::from(profile.key.public()), moment(expires_s));
    Ok(())
}

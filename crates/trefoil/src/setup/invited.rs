//! Enrolment by invitation, which needs no root: `trefoil party invite`, `trefoil enrol accept` and `renew`.

use std::path::{Path, PathBuf};

use trefoil_client::enrolment::{self, Certified};
use trefoil_client::notes::Notes;
use trefoil_node::Duty;
use trefoil_wire::{Invitation, MembershipTerms, PARTIES, Peer, PrivateKey, Profile, Role};

use super::agreed_file;
use super::enrol::Who;
use super::members::{DAY_S, now_s};
use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::output::moment;
use crate::settings_file;

const INVITATION_DAYS: u64 = 14;
const CERTIFICATE_DAYS: u32 = 365;
/// An invitation serves one key, so that is kept until there is a profile.
const PENDING_KEY: &str = "enrolling.json";

#[derive(clap::Args)]
pub struct Invite {
    /// The settings of one of the party's coordinators
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    who: Who,
    /// The membership ends after this many days. A certificate lasts 365 at most, and the member renews it until then
    #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=3660))]
    days: u32,
    /// The invitation to write. Whoever has it can enrol, so send it as you would a password
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn invite(Invite { config, who, days, out }: Invite) -> Result<(), Failure> {
    let (config, role) = (settings_file::read(&config)?, who.role());
    let party = trefoil_wire::Endpoint::node(&config.network, &config.credential, config.shaping)?.party();
    let registrar = match &config.duty {
        Duty::Coordinator(own) => own.registrar(party),
        Duty::Worker(_) => None,
    };
    let registrar = registrar.ok_or_else(|| {
        Failure::bad_input("those settings have no registrar; see `trefoil party coordinator`")
    })?;
    let member = Peer { party, role: role.clone() };
    if matches!(role, Role::Hospital(number) if !config.network.hospitals.contains(&number)) {
        return Err(Failure::bad_input(format!("the network file has no {member}")));
    }
    let until_s = now_s() + u64::from(days) * DAY_S;
    let expires_s = until_s.min(now_s() + INVITATION_DAYS * DAY_S);
    let terms = MembershipTerms { role, certificate_days: CERTIFICATE_DAYS, until_s };
    let invitation = registrar.invite(terms, expires_s)?;
    files::write_toml(&out, &invitation)?;
    let (key, expires, until) =
        (String::from(invitation.grant.invitation), moment(expires_s), moment(until_s));
    println!("{key}  # an invitation, good until {expires} UTC, to be {member} until {until} UTC");
    Ok(())
}

pub async fn accept(network: &Path, invitations: &[PathBuf], out: &Path) -> Result<(), Failure> {
    let (network, invitations) = (agreed_file(network)?.proposed().clone(), read_invitations(invitations)?);
    let (earlier, notes) = (out.exists().then(|| Profile::load(out)).transpose()?, Notes::beside(out));
    let key = match &earlier {
        Some(earlier) if earlier.role == invitations[0].grant.terms.role => earlier.key.clone(),
        Some(_) => return Err(Failure::bad_input(format!("{} is another member's profile", out.display()))),
        None => {
            let keep = |key: &mut Option<PrivateKey>| key.get_or_insert_with(PrivateKey::generate).clone();
            notes.change(PENDING_KEY, keep).or_bad_input("cannot keep the new key")?
        }
    };
    let mut certified = enrolment::accept(&invitations, key, network).await?;
    check_network(&certified)?;
    if let Some(Profile { approvals, study, .. }) = earlier {
        (certified.profile.approvals, certified.profile.study) = (approvals, study);
    }
    save(&certified, out)?;
    notes.remove(PENDING_KEY).or_bad_input("cannot delete the key's copy")
}

pub async fn renew(option: &ProfileOption, network: Option<&Path>) -> Result<(), Failure> {
    let mut profile = option.load()?;
    if let Some(path) = network {
        let file = agreed_file(path)?;
        // Anybody can make a file that vouches for itself.
        let mut parties = file.proposed().parties.iter().zip(&profile.certificates);
        if !parties.all(|(party, certificate)| party.has_issued(certificate)) {
            return Err(Failure::bad_input(
                "that network file has other roots; ask the operators for invitations",
            ));
        }
        profile.network = file.proposed().clone();
    }
    let certified = enrolment::renew(profile).await?;
    if network.is_some() {
        check_network(&certified)?;
    } else if !certified.differing.is_empty() {
        eprintln!("There is a later network file. Ask an operator for it, and renew with --network.");
    }
    save(&certified, option.path())
}

fn read_invitations(paths: &[PathBuf]) -> Result<[Invitation; PARTIES], Failure> {
    let mut invitations =
        paths.iter().map(|path| files::read_toml(path)).collect::<Result<Vec<Invitation>, _>>()?;
    invitations.sort_by_key(|invitation| invitation.party);
    match <[_; PARTIES]>::try_from(invitations) {
        Ok(all) if all.iter().map(|invitation| invitation.party).eq(0..PARTIES) => Ok(all),
        _ => Err(Failure::bad_input("it takes an invitation from each of parties 0, 1 and 2")),
    }
}

fn check_network(certified: &Certified) -> Result<(), Failure> {
    match certified.differing.first() {
        Some(party) => {
            Err(Failure::bad_input(format!("that network file is not the one that party {party} goes by")))
        }
        None => Ok(()),
    }
}

fn save(Certified { profile, expires_s, .. }: &Certified, path: &Path) -> Result<(), Failure> {
    files::write_toml(path, profile)?;
    let member = Peer { party: 0, role: profile.role.clone() };
    println!("{}  # {member}, until {} UTC", String::from(profile.key.public()), moment(*expires_s));
    Ok(())
}

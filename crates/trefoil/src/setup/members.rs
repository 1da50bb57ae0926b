//! The clients that a party has certified. Its root's list lies beside its keys, and its registrar's in its catalog.

use std::path::{Path, PathBuf};

use trefoil_client::notes::Notes;
use trefoil_node::Duty;
use trefoil_protocol::enrolment::{MEMBERS, Member};
use trefoil_store::decode;
use trefoil_wire::{Peer, PublicKey, RevocationFile, Role};

use super::keys::KeysOption;
use crate::failure::{Blame, Failure};
use crate::output::{grid, moment};
use crate::settings_file;

const FILE: &str = "members.json";
pub const DAY_S: u64 = 24 * 3600;

#[derive(clap::Args)]
pub struct Arguments {
    /// A coordinator's settings, for those who came by invitation
    #[arg(long, value_name = "FILE", required_unless_present = "keys")]
    config: Option<PathBuf>,
    /// The party's private keys, for those whom `trefoil party certify` let in
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    /// The party's list of revoked keys [default: the coordinator's]
    #[arg(long, value_name = "FILE")]
    revoked: Option<PathBuf>,
}

pub fn now_s() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs())
}

/// Notes a new certificate. An earlier one for the same key stays good until its own end.
pub fn note(keys: &Path, role: Role, key: PublicKey, days: u32) -> Result<(), Failure> {
    let until_s = now_s() + u64::from(days) * DAY_S;
    let add = |members: &mut Vec<Member>| match members.iter_mut().find(|it| it.role == role && it.key == key)
    {
        Some(known) => known.until_s = known.until_s.max(until_s),
        None => members.push(Member { role, key, until_s }),
    };
    Notes::beside(keys).change(FILE, add).or_bad_input("the list of members")
}

/// The registrar's members, and where the coordinator has its list of revoked keys.
async fn invited(config: &Path) -> Result<(Vec<Member>, Option<PathBuf>), Failure> {
    let config = settings_file::read(config)?;
    let Duty::Coordinator(own) = &config.duty else {
        return Err(Failure::bad_input("those are a worker's settings, which name no catalog"));
    };
    let cells = async { own.open_catalog(&config.unlock_store()?).await?.list(MEMBERS).await };
    let cells = cells.await.or_unavailable("the list of members")?;
    Ok((cells.iter().filter_map(|(_, bytes)| decode(bytes)).collect(), config.revoked))
}

pub async fn list(Arguments { config, keys, revoked }: Arguments) -> Result<(), Failure> {
    let (mut members, usual_list) = match config {
        Some(config) => invited(&config).await?,
        None => Default::default(),
    };
    if let Some(path) = keys {
        let notes = Notes::beside(&path);
        KeysOption { path }.load()?;
        members.extend(notes.read::<Vec<Member>>(FILE).or_bad_input("the list of members")?);
    }
    let revoked =
        revoked.or(usual_list).as_deref().map(RevocationFile::read).transpose()?.unwrap_or_default().keys;
    // A key that was invited again is listed once, with its last certificate.
    members.sort_by_key(|member| (member.key, std::cmp::Reverse(member.until_s)));
    members.dedup_by(|one, other| (one.key, &one.role) == (other.key, &other.role));
    members.sort_by_key(|member| member.until_s);
    let row = |Member { role, key, until_s }| {
        let state = match until_s {
            _ if revoked.contains(&key) => "revoked",
            _ if until_s <= now_s() => "expired",
            _ => "",
        };
        vec![Peer { party: 0, role }.to_string(), moment(until_s), state.to_owned(), String::from(key)]
    };
    println!("{}", grid(["member", "until (UTC)", "", "key"], members.into_iter().map(row)).trim_fmt());
    Ok(())
}

//! Which hospitals are in which studies, and a hospital's ways to join one, to leave it, and to check its own totals.

use std::time::Duration;

use futures::future::try_join_all;
use trefoil_protocol::approval::{Basis, Permit, totals_query};
use trefoil_store::BatchName;
use trefoil_wire::{Endpoint, OptIn, PARTIES, Profile, Role, Service, Study, random_bytes, rpc};

use crate::persist::persist;
use crate::query::{self, Answer, QueryError};
use crate::schema::SchemaClient;
use crate::upload::{Acknowledgment, Failure, Upload, Workspace, list_batches, withdraw};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The opt-ins that stand, by the word of two parties at least.
pub async fn opt_ins(profile: &Profile) -> Result<Vec<OptIn>, Failure> {
    let endpoint = &Endpoint::client(profile)?;
    let ask = async |party| {
        let client =
            rpc::Client::<(), Result<Vec<OptIn>, Failure>>::coordinator(endpoint, party, Service::Studies);
        let answer = persist(async || client.call(&(), CALL_TIMEOUT).await?.map(Some)).await;
        answer.map_err(|failure| failure.at(party))
    };
    let (lists, mut standing) = (try_join_all((0..PARTIES).map(ask)).await?, Vec::new());
    for opt_in in lists.iter().flatten() {
        if lists.iter().filter(|list| list.contains(opt_in)).count() > 1 && !standing.contains(opt_in) {
            standing.push(opt_in.clone());
        }
    }
    Ok(standing)
}

/// What the parties would allow `sql`.
pub(crate) async fn permit(profile: &Profile, researcher: &str, sql: &str) -> Result<Permit, Failure> {
    let opt_ins = if profile.study.is_some() { opt_ins(profile).await? } else { Vec::new() };
    Basis::of(profile, sql).permit(&profile.network.policy, &opt_ins, researcher, sql)
}

fn hospital_of(profile: &Profile) -> Result<u32, Failure> {
    match profile.role {
        Role::Hospital(number) => Ok(number),
        _ => Err(Failure::Refused("this is not a hospital's profile".into())),
    }
}

/// Lets a study read the hospital's rows, from the snapshot in the acknowledgment on.
pub async fn join(profile: &Profile, study: Study, workspace: &Workspace) -> Result<Acknowledgment, Failure> {
    let nonce = u32::from_le_bytes(random_bytes());
    let name = format!("{}{} {nonce:08x}", BatchName::OF_OPT_IN, study.terms.name);
    let opt_in = Some(OptIn::new(hospital_of(profile)?, study, &profile.key));
    Upload { name, opt_in, ..Upload::default() }.send(profile, workspace, drop).await
}

/// Takes back every opt-in of the hospital into the study of this name, and returns the acknowledgments.
pub async fn leave(profile: &Profile, study: &str) -> Result<Vec<Acknowledgment>, Failure> {
    let (hospital, prefix) = (hospital_of(profile)?, format!("{}{study} ", BatchName::OF_OPT_IN));
    let mut acknowledgments = Vec::new();
    for Acknowledgment { receipt, .. } in list_batches(profile).await? {
        if receipt.name.name.starts_with(&prefix) && receipt.fate.withdrawn.is_none() {
            acknowledgments.push(withdraw(profile, &receipt.name.name).await?);
        }
    }
    // A party could have kept an opt-in out of that list by leaving it out of its own.
    if opt_ins(profile).await?.iter().any(|it| it.hospital == hospital && it.study.terms.name == study) {
        return Err(Failure::Unavailable(format!(
            "the parties' lists differ, and the hospital is still in {study}"
        )));
    }
    Ok(acknowledgments)
}

/// How many rows the hospital has in each table of the newest snapshot, counted under MPC.
pub async fn totals(profile: &Profile) -> Result<Answer, QueryError> {
    let basis = Basis::OwnTotals(hospital_of(profile)?);
    let schema = SchemaClient::new(&Endpoint::client(profile).map_err(Failure::from)?)
        .newest()
        .await?
        .1
        .version
        .schema;
    if schema.tables.iter().all(|table| table.column(trefoil_schema::HOSPITAL_COLUMN).is_none()) {
        return Err(Failure::Refused("no table has a column hospital_id to tell your rows by".into()).into());
    }
    query::run_on(basis, profile, &totals_query(&schema), None, drop).await
}

//! Has the timelines made anew from the raw batches.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use trefoil_protocol::status::Status;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES, Profile, Service, rpc};

use crate::persist::persist;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the number of the new snapshot, once all three parties have it. It has the rows of the one before.
pub async fn remerge(profile: &Profile) -> Result<u64, Failure> {
    let endpoint = &Endpoint::client(profile)?;
    let newest_at = async |party| {
        let status = Status::ask(endpoint, party, CALL_TIMEOUT).await;
        status.map(|status| status.snapshot).map_err(|error| Failure::from(error).at(party))
    };
    let after = persist(async || newest_at(PROPOSER).await.map(Some)).await?;
    let parties: [rpc::Client<u64, Result<Option<u64>, Failure>>; PARTIES] =
        std::array::from_fn(|party| rpc::Client::coordinator(endpoint, party, Service::Remerge));
    let ask = async |party: usize| {
        parties[party].call(&after, CALL_TIMEOUT).await.map(|answer| answer.map_err(|it| it.at(party)))
    };
    // The other two are told first, since they ration what only the proposer asks for. It knows whether they are there.
    let ask_all = async || {
        let others = join_all((0..PARTIES).filter(|&party| party != PROPOSER).map(ask)).await;
        match (ask(PROPOSER).await??, others.into_iter().flatten().find_map(Result::err)) {
            (None, Some(obstacle)) => Err(obstacle),
            (made, _) => Ok(made),
        }
    };
    let made = persist(ask_all).await?;
    let has_stored = &async |party| match newest_at(party).await? >= made {
        true => Ok(Some(())),
        false => Err(Failure::Unavailable(format!("it has yet to store snapshot {made}")).at(party)),
    };
    try_join_all((0..PARTIES).map(|party| persist(move || has_stored(party)))).await?;
    Ok(made)
}

//! Waiting for a party that is away. Without this, a client gives up once a call has failed for 15 s.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::Instant;
use trefoil_protocol::status::Status;
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES, Profile, WireError, stretched};

const LOOK_PERIOD: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// For so long after an outage a failure may still be its result. A party repeats that of a check or a merge for 20 s.
const AFTERMATH: Duration = Duration::from_secs(30);

tokio::task_local! {
    static OUTAGES: Arc<Outages>;
}

struct Outages {
    endpoint: Endpoint,
    patience: Duration,
    on_wait: Box<dyn Fn(&str) + Send + Sync>,
    looks: Mutex<Looks>,
}

#[derive(Default)]
struct Looks {
    last: Option<Instant>,
    /// The last that has found a party to be away.
    last_outage: Option<Instant>,
    /// Whether the user has heard of this outage.
    is_told: bool,
}

/// Runs `work`, whose calls wait up to `patience` for a party that is away. `on_wait` hears why, once for each outage.
pub async fn waiting_for_parties<T, E: From<Failure>>(
    profile: &Profile,
    patience: Duration,
    on_wait: impl Fn(&str) + Send + Sync + 'static,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let endpoint = Endpoint::client(profile).map_err(Failure::from)?;
    let outages = Outages { endpoint, patience, on_wait: Box::new(on_wait), looks: Mutex::default() };
    OUTAGES.scope(outages.into(), work).await
}

/// Whether a call that has failed `since` then should be tried again, because some party is away or has just been.
pub(crate) async fn excuses(since: Instant) -> bool {
    let Ok(outages) = OUTAGES.try_with(Arc::clone) else { return false };
    if since.elapsed() >= outages.patience {
        return false;
    }
    let mut looks = outages.looks.lock().await;
    if looks.last.is_none_or(|at| at.elapsed() > LOOK_PERIOD) {
        let asking = (0..PARTIES).map(|party| Status::ask(&outages.endpoint, party, STATUS_TIMEOUT));
        let (absence, now) = (absence_in(&join_all(asking).await), Instant::now());
        looks.last = Some(now);
        looks.is_told &= absence.is_some();
        if let Some(why) = absence {
            looks.last_outage = Some(now);
            // A takeover is over too soon to be worth a line.
            if since.elapsed() > STATUS_TIMEOUT && !std::mem::replace(&mut looks.is_told, true) {
                (outages.on_wait)(&why);
            }
        }
    }
    looks.last_outage.is_some_and(|at| at.elapsed() < stretched(AFTERMATH))
}

/// Who is away. A party that names an obstacle needs its operator, and the hospital should hear of that at once.
fn absence_in(statuses: &[Result<Status, WireError>]) -> Option<String> {
    let absence = |(party, status): (usize, &Result<Status, WireError>)| match status {
        Err(error) => error.is_transient().then(|| format!("party {party} is out of reach")),
        Ok(status) => {
            status.workers.iter().all(|it| it.suspected).then(|| format!("party {party} has no worker"))
        }
    };
    let names_nothing = |it: &Status| {
        let has_disks = [&it.probes.store, &it.probes.catalog].iter().all(|it| !matches!(it, Some(Err(_))));
        has_disks && it.obstacles.is_empty() && it.alarms.is_empty()
    };
    let is_coming_back = statuses.iter().all(|it| it.as_ref().is_ok_and(names_nothing))
        && statuses.iter().flatten().any(|it| !it.ready);
    let coming_back = is_coming_back.then(|| "the parties do not all reach each other yet".to_owned());
    statuses.iter().enumerate().find_map(absence).or(coming_back)
}

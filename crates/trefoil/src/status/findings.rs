//! Which party, worker or link is at fault, by comparing what the three say. Each speaks for itself, and a
//! corrupt one can lie: this is a guide to where to look, and never evidence.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_protocol::links::{Impairment, Target};
use trefoil_protocol::query::odd_one_out;
use trefoil_protocol::schema::SchemaChange;
use trefoil_protocol::status::{Standby, Status, WorkerStatus};
use trefoil_wire::PARTIES;

/// So many times slower than is usual among its like, a party, worker or link is named.
const NOTABLE_RATIO: f64 = 2.0;
/// A link must also be slower by this much.
const NOTABLE_LINK_MS: f64 = 10.0;
const MAX_LINKS_NAMED: usize = 12;
const SLOW_STORAGE_MS: f64 = 250.0;

/// One sentence for each thing that is wrong.
pub fn findings(statuses: &[Option<&Status>]) -> Vec<String> {
    let mut found = Vec::new();
    for (party, status) in statuses.iter().enumerate() {
        found.extend(status.iter().flat_map(|status| within(party, status)));
    }
    let paces: Vec<_> =
        statuses.iter().map(|status| status.and_then(|status| status.pace().ratio())).collect();
    for (party, times) in outliers(&paces) {
        found.push(format!(
            "Party {party} is slow: its workers take {times:.1} times as long as the others'."
        ));
    }
    found.extend(other_terms(statuses));
    found.extend(slow_links(statuses));
    found.extend(workers_links(statuses));
    found.extend(standbys_links(statuses));
    found
}

/// Which party plans queries otherwise than the rest, if one does.
pub fn other_terms(statuses: &[Option<&Status>]) -> Option<String> {
    let [Some(a), Some(b), Some(c)] = statuses else { return None };
    let party = odd_one_out([a, b, c].map(|status| status.planning_terms))?;
    Some(format!(
        "Party {party}'s network file has another policy or other links than another party's. Queries fail until all \
         three have installed the same."
    ))
}

fn within(party: usize, status: &Status) -> Vec<String> {
    let mut found: Vec<_> = status.obstacles.iter().map(|why| format!("At party {party}, {why}.")).collect();
    if status.workers.is_empty() {
        found.push(format!("Party {party} has no worker."));
    }
    for fault in &status.revocation_faults {
        found.push(format!("In party {party}'s list of revoked keys, {fault}."));
    }
    for address in &status.lost_workers {
        found.push(format!("Party {party}'s worker {address} has died, or has no link to its coordinator."));
    }
    for worker in status.workers.iter().filter(|worker| worker.suspected || worker.draining) {
        found.push(format!("Party {party}'s worker {} is {}.", worker.address, worker.state()));
    }
    for WorkerStatus { address, .. } in status.workers.iter().filter(|worker| worker.failing) {
        found.push(format!(
            "Party {party}'s worker {address} keeps failing its tasks, on its store or by itself; its coordinator's log says why."
        ));
    }
    let paces: Vec<_> = status.workers.iter().map(|worker| worker.pace.ratio()).collect();
    for (worker, times) in outliers(&paces) {
        let address = status.workers[worker].address;
        found.push(format!(
            "Party {party}'s worker {address} is slow: it takes {times:.1} times as long as the others."
        ));
    }
    found.extend(schema_change(party, &status.schema_change));
    found.extend(losses(party, status));
    for (peer, probe) in status.probes.links.iter().enumerate() {
        if let Some(Err(why)) = probe {
            found.push(format!("Party {party} cannot reach party {peer}: {why}"));
        }
    }
    for (what, probe) in [("store", &status.probes.store), ("catalog", &status.probes.catalog)] {
        match probe {
            Some(Err(why)) => found.push(format!("Party {party}'s {what} is down: {why}")),
            Some(Ok(ms)) if *ms > SLOW_STORAGE_MS => {
                found.push(format!("Party {party}'s {what} is slow: {ms:.0} ms."))
            }
            _ => {}
        }
    }
    for (step, ending) in status.self_test.iter().flat_map(|test| test.steps()) {
        match (step, ending) {
            ("query", Some(Err(why))) => found.push(format!("Party {party}'s test query failed: {why}")),
            (_, Some(Err(why))) => found.push(format!("Party {party} cannot write to its {step}: {why}")),
            _ => {}
        }
    }
    found.extend(status.store_warnings.iter().map(|why| format!("Party {party}'s {why}")));
    found
}

fn losses(party: usize, status: &Status) -> impl Iterator<Item = String> {
    let lost = move |what: String, remedy| {
        format!("Party {party} and their other holder have lost shares of {what}. {remedy}")
    };
    let batches = status.losses.batches.iter().map(move |name| {
        lost(name.to_string(), "Restore a backup, or have its hospital upload it again or withdraw it. One that a refresh has superseded can only be withdrawn.")
    });
    batches.chain(status.losses.snapshots.iter().map(move |&number| {
        let remedy = match number == status.snapshot {
            true => "It is merged anew as soon as no batch is lost.",
            false => "Only a backup can bring it back.",
        };
        lost(format!("snapshot {number}"), remedy)
    }))
}

/// After a takeover, it is the standby that has the dead link.
fn standbys_links(statuses: &[Option<&Status>]) -> BTreeSet<String> {
    let mut found = BTreeSet::new();
    for Standby { party, name, missing } in statuses.iter().flatten().flat_map(|status| &status.standbys) {
        found.extend(
            missing.iter().map(|what| format!("Party {party}'s standby {name} cannot reach {what}.")),
        );
    }
    found
}

/// Each link is named once, though both its ends may report it. A cut between two parties is named as one.
fn workers_links(statuses: &[Option<&Status>]) -> Vec<String> {
    let crew =
        |party: usize| statuses.get(party).copied().flatten().map_or(&[][..], |status| &status.workers);
    let exists = |to: &Target| match to {
        Target::Worker(party, id) => crew(*party).iter().any(|worker| worker.id() == *id),
        Target::Store => true,
    };
    let mut links = BTreeMap::new();
    for (party, worker) in
        (0..PARTIES).flat_map(|party| crew(party).iter().map(move |worker| (party, worker)))
    {
        let from = Target::Worker(party, worker.id());
        for link in worker.impaired_links.iter().filter(|link| exists(&link.to)) {
            let worst = links.entry((from.min(link.to), from.max(link.to))).or_insert(link.impairment);
            *worst = link.impairment.max(*worst);
        }
    }
    let mut found = Vec::new();
    for (a, b) in [(0, 1), (0, 2), (1, 2)] {
        let is_between =
            |ends: &_| matches!(*ends, (Target::Worker(x, _), Target::Worker(y, _)) if (x, y) == (a, b));
        let dead = links.iter().filter(|(ends, how)| is_between(ends) && **how == Impairment::Dead).count();
        if dead > 0 && dead == crew(a).len() * crew(b).len() {
            links.retain(|ends, _| !is_between(ends));
            found.push(format!("No worker of party {a} has a link to a worker of party {b}."));
        }
    }
    let named = links.iter().take(MAX_LINKS_NAMED);
    found.extend(named.map(|((from, to), how)| format!("The link between {from} and {to} is {how}.")));
    if links.len() > MAX_LINKS_NAMED {
        found.push(format!(
            "{} more links are dead or slow; --json lists them.",
            links.len() - MAX_LINKS_NAMED
        ));
    }
    found
}

fn schema_change(party: usize, change: &SchemaChange) -> Option<String> {
    let state = match change {
        SchemaChange::None => return None,
        SchemaChange::Pending => "The data follows once all three parties have it.".to_owned(),
        SchemaChange::Failed(why) => format!("The data has not followed yet, and that is tried again: {why}"),
        SchemaChange::Refused(why) => format!("It is not applied: {why}"),
    };
    Some(format!("Party {party}'s network file has another schema than its newest snapshot. {state}"))
}

/// Those that are notably greater than the median, and by what factor. Of two, the median is the lesser.
fn outliers(values: &[Option<f64>]) -> Vec<(usize, f64)> {
    let mut known: Vec<f64> = values.iter().flatten().copied().collect();
    known.sort_by(f64::total_cmp);
    let Some(usual) = known.get(known.len().saturating_sub(1) / 2) else { return Vec::new() };
    let factors = values.iter().enumerate().filter_map(|(index, value)| Some((index, (*value)? / usual)));
    factors.filter(|(_, factor)| *factor >= NOTABLE_RATIO).collect()
}

/// Against the best link and not the median, since one party's bad connection slows two of the three.
fn slow_links(statuses: &[Option<&Status>]) -> Vec<String> {
    let seen = |from: usize, to: usize| statuses[from]?.probes.links[to].clone()?.ok();
    let link = |a: usize| {
        let b = (a + 1) % PARTIES;
        Some((a.min(b), a.max(b), seen(a, b).into_iter().chain(seen(b, a)).reduce(f64::min)?))
    };
    let links: Vec<_> = (0..PARTIES).filter_map(link).collect();
    let best = links.iter().map(|(.., ms)| *ms).fold(f64::INFINITY, f64::min);
    let slow = links.into_iter().filter(|(.., ms)| *ms >= (best * NOTABLE_RATIO).max(best + NOTABLE_LINK_MS));
    slow.map(|(a, b, ms)| {
        format!("The link between parties {a} and {b} is slow: {ms:.0} ms, where the best has {best:.0}.")
    })
    .collect()
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::status::Pace;

    use super::*;

    fn healthy() -> [Status; PARTIES] {
        let worker = |port| WorkerStatus {
            address: ([10, 0, 0, 1], port).into(),
            run: 0,
            impaired_links: Vec::new(),
            cores: 4,
            suspected: false,
            draining: false,
            failing: false,
            attempts: 0,
            pace: Pace { taken_s: 12.0, planned_s: 10.0 },
        };
        std::array::from_fn(|party| {
            let mut status = Status { workers: (1..=3).map(worker).collect(), ..Status::default() };
            status.probes.links =
                std::array::from_fn(|peer| (peer != party).then_some(Ok(10.0 + party as f64)));
            status
        })
    }

    fn found(change: impl FnOnce(&mut [Status; PARTIES])) -> Vec<String> {
        let mut statuses = healthy();
        change(&mut statuses);
        findings(&statuses.each_ref().map(Some))
    }

    #[test]
    fn the_slow_one_is_named_and_no_other() {
        assert!(found(|_| ()).is_empty());
        assert_eq!(
            found(|all| all[1].workers.iter_mut().for_each(|worker| worker.pace.taken_s *= 3.0)),
            ["Party 1 is slow: its workers take 3.0 times as long as the others'."]
        );
        assert_eq!(
            found(|all| all[2].workers[0].pace.taken_s *= 3.0),
            ["Party 2's worker 10.0.0.1:1 is slow: it takes 3.0 times as long as the others."]
        );
        assert_eq!(
            found(|all| (all[0].probes.links[2], all[2].probes.links[0]) = (Some(Ok(80.0)), Some(Ok(90.0)))),
            ["The link between parties 0 and 2 is slow: 80 ms, where the best has 10."]
        );
        assert!(found(|all| all[0].workers[0].pace = Pace { taken_s: 0.1, planned_s: 0.001 }).is_empty());
    }
}

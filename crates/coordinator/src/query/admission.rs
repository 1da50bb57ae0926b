//! From a request to a running job: record it, plan it, offer it, and charge for it once the researcher has confirmed.
//!
//! The charge comes before the job is opened, since any two parties can answer a query that has run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trefoil_protocol::audit::{MAX_CLOCK_ERROR_S, Output, Proof, Question, charge_id};
use trefoil_protocol::query::{Confirmation, MAX_OUTAGE, Reading, Refusal};
use trefoil_protocol::status::PlanningTerms;
use trefoil_protocol::totals;
use trefoil_records::SignedVote;
use trefoil_replies::{Admission, Offer};
use trefoil_sandbox::permit::Permit;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position};
use trefoil_wire::reconnecting::COORDINATOR_HEARTBEAT;
use trefoil_wire::{PARTIES, Role};

use super::room::Reservation;
use super::turns::MAX_WAIT;
use super::{Queries, Query, Started};
use crate::audit::{SetAside, Trail, now_s};
use crate::jobs::Prepared;
use crate::ledger::Pinned;

/// How long an offer keeps its snapshot and its plan. The other parties may be that much slower at planning.
const OFFER_TIMEOUT: Duration = Duration::from_secs(300);
/// A query waits from once to twice so long for bits that other offers have. An offer whose client has left ends sooner.
const BUDGET_WAIT: Duration = Duration::from_secs(5);

/// A query that is ready to be charged and run.
pub(super) struct Planned {
    pub offer: Offer,
    pub job: Prepared,
    pub room: Arc<Reservation>,
    snapshot: Pinned,
    pub budget_bits: Option<u64>,
}

impl Planned {
    /// Queries can wait for each other at different parties. Their waits differ, so the first to give up frees the others.
    /// Each party serves those in the order of their arrival, so that all three soon choose the same.
    async fn await_budget(&self, trail: &Trail) -> Result<SetAside, Failure> {
        let deadline = Instant::now() + BUDGET_WAIT.mul_f64(1.0 + rand::random::<f64>());
        let wanted = Arc::new(self.offer.output.clone());
        loop {
            match trail.set_aside(&wanted, self.budget_bits)? {
                Some(bits) => return Ok(bits),
                None if Instant::now() < deadline => tokio::time::sleep(COORDINATOR_HEARTBEAT).await,
                None => {
                    let why =
                        "the rest of the budget is set aside for other queries of yours that are starting";
                    return Err(Failure::Unavailable(why.into()));
                }
            }
        }
    }
}

impl Queries {
    pub fn planning_terms(&self) -> PlanningTerms {
        let disclosure = self.policy.rules().map(|rules| (rules.min_cell, rules.zeros));
        PlanningTerms { disclosure, links: self.links }
    }

    /// A start that was cut short with its connection is begun again, perhaps on a newer snapshot.
    pub(super) async fn start(&self, query: &Query) -> Result<Started, Refusal> {
        _ = self.is_holding.subscribe().wait_for(|is_holding| !is_holding).await;
        // Before any planning, so that the client is back while its snapshot is still kept for it.
        if query.is_outdated() {
            return Err(Refusal::Switched);
        }
        let (mut planned, mut _bits) = self.record_and_plan(query).await?;
        query.offer.send_replace(Some(planned.offer.clone()));
        let Confirmation { snapshot, job, proof, votes, .. } = query.await_confirmation().await?;
        if snapshot != planned.snapshot.position {
            // It is an earlier coordinator's offer that was confirmed.
            drop(planned);
            (planned, _bits) = self.record_and_plan(query).await?;
        }
        let (Planned { offer, budget_bits, .. }, trail) = (&planned, query.trail().expect("it is recorded"));
        if job != planned.job.id {
            return Err(
                Failure::Unavailable("its network file has changed since the query began".into()).into()
            );
        }
        let network = self.ledger.endpoint().network();
        if !proof.holds(trail.question(), Some(&offer.output), network) {
            let why = "the confirmation lacks the signature of a key that two parties have certified";
            return Err(Failure::Refused(why.into()).into());
        }
        self.check_time(query, trail.question(), &proof)?;
        let votes = votes.verified(charge_id(trail.question(), &offer.output, proof.times_s), network);
        if let Some(party) = (0..PARTIES).find(|&party| !votes.count(network).has(party)) {
            return Err(Failure::Unavailable(format!("the confirmation lacks party {party}'s vote")).into());
        }
        trail.charge(offer.output.clone(), Some((proof, votes)), *budget_bits)?;
        let view = self.jobs.open(&planned.job).await.map_err(Failure::from)?;
        self.jobs.note_asked(job, query.arrived, self.is_taken_over(query, trail.question()));
        Ok(Started {
            charged_bits: offer.output.bits,
            admission: planned.offer.admission,
            _pin: self.pin_until_ended(planned.snapshot, job, view.clone()),
            room: planned.room,
            view,
        })
    }

    /// A party that loses its log dates the query by its proof, so an early time there would give a budget back.
    fn check_time(&self, query: &Query, question: &Question, proof: &Proof) -> Result<(), Failure> {
        let is_now = proof.times_s[self.ledger.endpoint().party()].abs_diff(now_s()) <= MAX_CLOCK_ERROR_S;
        let is_resumed = || self.is_taken_over(query, question) || self.audit.has_charged(question);
        if query.times_s == Some(proof.times_s) && (is_now || is_resumed()) {
            return Ok(());
        }
        Err(Failure::Unavailable("the query was signed for another time than this party's".into()))
    }

    /// Whether the last coordinator had admitted it.
    fn is_taken_over(&self, query: &Query, question: &Question) -> bool {
        self.inherited.lock().contains_key(&query.label)
            || self.in_charge_since.elapsed() < MAX_OUTAGE && self.audit.has_inherited(question)
    }

    async fn record_and_plan(&self, query: &Query) -> Result<(Planned, SetAside), Refusal> {
        self.ledger.continuity().await_no_gap().await?;
        let snapshot = self.snapshot_for(query).await?;
        // These pass with time, so a researcher who tries again spends no quota on them.
        self.ledger.check_not_withheld(snapshot.position.number)?;
        self.check_not_suspended(&query.basis)?;
        let trail = Arc::new(self.audit.admit(query.question(snapshot.position))?);
        trail.note_proof(query.proof.clone());
        // Only what the quota has let through is logged. The text is in the audit log.
        tracing::info!(researcher = query.researcher, query = ?query.label, text_bytes = query.request.sql.len(), "asked");
        *query.trail.lock() = Some(trail.clone());
        let permit = self.permit_for(query, &snapshot).await?;
        let number = snapshot.position.number;
        let planned = tokio::select! {
            planned = self.plan(query, snapshot, permit, MAX_WAIT) => planned?,
            // The wait for room may be long, and must not put off an erasure.
            () = self.ledger.await_erasure_due(number) => return Err(Refusal::SnapshotGone(number)),
        };
        // One party's refusal then costs nothing at the others.
        let bits = planned.await_budget(&trail).await?;
        Ok((planned, bits))
    }

    async fn permit_for(&self, query: &Query, snapshot: &Pinned) -> Result<Permit, Failure> {
        let Query { researcher, request, basis, .. } = query;
        if let Role::Hospital(hospital) = Role::of_asker(researcher) {
            let recorded = self.ledger.schema_of(&snapshot.manifest).await?;
            let mut texts =
                recorded.version.schema.tables.iter().filter_map(|it| totals::query(it, hospital));
            let refusal =
                || Failure::Refused("a hospital may ask only for its own totals, by `trefoil totals`".into());
            return texts.any(|sql| sql == request.sql).then(Permit::default).ok_or_else(refusal);
        }
        let is_taken_over = self.is_taken_over(query, &query.question(snapshot.position));
        let permit = if is_taken_over { Permit::of_admitted } else { Permit::of };
        permit(basis, &self.policy_in_force(), researcher, &request.sql)
    }

    pub(super) async fn plan(
        &self,
        query: &Query,
        snapshot: Pinned,
        permit: Permit,
        max_wait: Duration,
    ) -> Result<Planned, Refusal> {
        self.check_not_withdrawn(permit.study.as_ref())?;
        self.ledger.check_not_withheld(snapshot.position.number)?;
        if !matches!(Role::of_asker(&query.researcher), Role::Hospital(_)) {
            self.ledger.check_one_token_key(&snapshot).await?;
        }
        let (job, layout, bits, room) = self.compile(query, &snapshot, permit.clone(), max_wait).await?;
        let output = Output { study: permit.study, bits };
        // The schema of snapshot 0 is the network file's.
        let terms = Digest::of("trefoil offer's terms", &(self.planning_terms(), snapshot.manifest.schema));
        let terms = room
            .tables
            .as_ref()
            .map_or(terms, |it| Digest::of("trefoil offer's tables", &(terms, &it.folders)));
        let id = charge_id(&query.question(snapshot.position), &output, query.times_s.unwrap_or_default());
        let vote = SignedVote::new(id, self.ledger.endpoint().party(), self.ledger.signing_key());
        let budget_bits = permit.budget.map(|budget| budget.day_bits);
        let spent = self.audit.spent_bits(&query.researcher).into_iter().find(|it| it.0 == output.study);
        let offer = Offer {
            bits_left: budget_bits.map(|bits| bits.saturating_sub(spent.map_or(0, |it| it.1))),
            admission: Admission { snapshot: snapshot.position, job: job.id, layout },
            output,
            terms,
            time_s: now_s(),
            vote,
            engine: trefoil_wire::engine(),
        };
        Ok(Planned { offer, job, room: room.into(), snapshot, budget_bits })
    }

    async fn snapshot_for(&self, query: &Query) -> Result<Pinned, Refusal> {
        let newest = self.ledger.pin_newest().await?;
        let confirmed = query.confirmation.borrow().as_ref().map(|confirmation| confirmation.snapshot);
        let inherited = self.inherited.lock().get(&query.label).copied();
        let has_charged = |&position: &Position| self.is_taken_over(query, &query.question(position));
        // After a switch of releases the client has nothing to confirm until it has a new offer.
        let earlier = confirmed.or_else(|| self.audit.charged_snapshot(&query.question(newest.position)));
        if let Some(position) = inherited.or(earlier.filter(has_charged)) {
            return self.ledger.pin_offered(position, true).await;
        }
        match (query.request.reading, confirmed) {
            (Reading::Retained(number), _) => match self.leases.pin_retained(number).await {
                Err(refusal @ Failure::Refused(_)) => {
                    self.pin_for_a_ticket_s_table(query, number).await?.ok_or(refusal.into())
                }
                pinned => Ok(pinned?),
            },
            (Reading::Newest { .. }, Some(position)) => self.ledger.pin_offered(position, false).await,
            (Reading::Newest { at_least }, None) if newest.position.number >= at_least => {
                Ok(self.ledger.for_a_query(newest))
            }
            (Reading::Newest { at_least }, None) => Ok(self.ledger.pin(at_least).await?),
        }
    }
}

impl Query {
    /// Whether what was confirmed is the plan of another engine.
    pub(super) fn is_outdated(&self) -> bool {
        self.confirmation.borrow().iter().any(|it| it.engine != trefoil_wire::engine())
    }

    async fn await_confirmation(&self) -> Result<Confirmation, Failure> {
        let mut confirmations = self.confirmation.subscribe();
        let confirmed = tokio::time::timeout(OFFER_TIMEOUT, confirmations.wait_for(Option::is_some)).await;
        let confirmation = confirmed.ok().and_then(|confirmed| confirmed.ok()?.clone());
        confirmation
            .ok_or_else(|| Failure::Unavailable("the parties have not agreed on the query in time".into()))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::approval::Basis;

    use trefoil_protocol::query::Request;
    use trefoil_store::catalog::{self, Term};

    use super::*;
    use crate::audit::Audit;
    use crate::jobs::Jobs;
    use crate::ledger::tests::cluster::Cluster;
    use crate::query::Detached;

    /// Such a query may read a withdrawn batch, and needs no approval that is still in force.
    #[tokio::test]
    async fn what_the_last_coordinator_has_charged_is_taken_over_only_for_the_length_of_an_outage() {
        let (cluster, folders) = (Cluster::start(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let [catalog, store] = folders.each_ref().map(|folder| folder.path().to_str().unwrap());
        let term =
            Arc::new(Term::win(catalog::open(catalog).await.unwrap(), "a", Duration::from_secs(1)).await);
        let open_audit = async || Audit::open(term.clone(), store, Default::default()).await.unwrap();
        let key = trefoil_wire::PrivateKey::generate();
        let request = Request { nonce: Digest::default(), sql: String::new(), reading: Reading::Retained(0) };
        let signed = (key.public(), request.sign(&key));
        let query = Query::new(Digest::default(), "ada".into(), request, Basis::SelfService, signed);
        let (earlier, question) = (open_audit().await, query.question(Position::default()));
        earlier.admit(question.clone()).unwrap().charge(Output { study: None, bits: 1 }, None, None).unwrap();
        tokio::select! {
            () = earlier.flush() => {}
            never = earlier.keep_writing() => match never {},
        }

        let (ledger, audit) = (cluster.ledger(1), open_audit().await);
        let jobs = Jobs::new(ledger.endpoint(), store).unwrap();
        let detached = Detached::open(term.clone(), store, Default::default()).await.unwrap();
        let schema = trefoil_protocol::schema::definition_of(&cluster.network).parse().unwrap();
        let vocabularies =
            crate::vocabularies::Vocabularies::new(None, ledger.ledger.endpoint().clone(), &schema);
        let mut queries = Queries::new(jobs, &ledger, audit, detached, vocabularies, &cluster.network);
        assert!(queries.is_taken_over(&query, &question));
        Arc::get_mut(&mut queries).unwrap().in_charge_since -= MAX_OUTAGE;
        assert!(!queries.is_taken_over(&query, &question));
    }
}

//! Every metric that a node gives, in one place.
//!
//! All are counts, times and padded sizes, which a party knows anyway. No label comes from a client: there are no
//! names, query texts, keys or digests here. `deploy/prometheus` has alerts on them.

use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{
    GaugeVec, Histogram, HistogramOpts, IntCounter, IntCounterVec, Opts, Registry, TextEncoder,
    exponential_buckets,
};
use trefoil_protocol::status::{Pace, Probe, Probes, SelfTest, Status};
use trefoil_wire::engine;

use super::{Condition, Monitor};
use crate::RELEASE;

/// A cut between two large parties would otherwise make thousands of series.
const MAX_LINKS: usize = 32;
const WELL_FORMED: &str = "the metrics here are well formed, and each has its own name";

/// What has happened since the process started.
pub struct Events {
    /// `answered`, `refused` or `failed`.
    pub queries: IntCounterVec,
    pub query_seconds: Histogram,
    /// `made` or `given_up`.
    pub merges: IntCounterVec,
    /// `repaired` or `lost`.
    pub damaged_objects: IntCounterVec,
    /// Share objects, or parts of large ones, that were sent to another party, by its number.
    pub lent_objects: IntCounterVec,
    /// `settled` or `failed`.
    pub attempts: IntCounterVec,
    pub sent_bytes: IntCounter,
}

pub static EVENTS: LazyLock<Events> = LazyLock::new(|| {
    // Each series starts at zero, or its first event would not show as an increase.
    let by_label = |label: &str, name: &str, help: &str, values: &[&str]| {
        let counters = IntCounterVec::new(Opts::new(name, help), &[label]).expect(WELL_FORMED);
        values.iter().for_each(|value| drop(counters.with_label_values(&[value])));
        counters
    };
    let by_ending = |name: &str, help: &str, endings: &[&str]| by_label("ending", name, help, endings);
    let waits =
        HistogramOpts::new("query_duration_seconds", "From a query's arrival to its shares' leaving.")
            .buckets(exponential_buckets(0.125, 2.0, 14).expect(WELL_FORMED));
    Events {
        queries: by_ending(
            "queries_total",
            "Queries, by how they ended.",
            &["answered", "refused", "failed"],
        ),
        query_seconds: Histogram::with_opts(waits).expect(WELL_FORMED),
        merges: by_ending("merges_total", "Merges, counted by party 0.", &["made", "given_up"]),
        damaged_objects: by_ending(
            "damaged_objects_total",
            "Objects found missing or damaged.",
            &["repaired", "lost"],
        ),
        lent_objects: by_label(
            "to",
            "lent_objects_total",
            "Share objects sent to another party for a repair.",
            &["0", "1", "2"],
        ),
        attempts: by_ending("attempts_total", "A worker's attempts at tasks.", &["settled", "failed"]),
        sent_bytes: IntCounter::new("sent_bytes_total", "Gates and proofs sent to other parties.")
            .expect(WELL_FORMED),
    }
});

/// Counts one event.
pub fn count(events: &IntCounterVec, ending: &str) {
    events.with_label_values(&[ending]).inc();
}

pub(super) fn render(monitor: &Monitor) -> String {
    let page = Page(Registry::new_custom(Some("trefoil".into()), None).expect(WELL_FORMED));
    page.gauges("build_info", "The program's release.", "release", [(RELEASE.to_owned(), 1.0)]);
    page.gauge("protocol_version", "The engine. Nodes that differ in it refuse each other.", engine());
    page.gauge("ready", "Whether the node does its own part.", monitor.readiness().is_ok());
    page.gauge("draining", "Whether it has been told to stop.", monitor.is_draining());
    if let Some(expiry_s) = monitor.certificate_expiry_s {
        page.gauge("certificate_expiry_timestamp_seconds", "When its certificate expires.", expiry_s as f64);
    }
    let condition = monitor.condition();
    page.gauge(
        "in_charge",
        "Whether it is the coordinator in charge.",
        matches!(condition, Condition::InCharge(_)),
    );
    match condition {
        Condition::Starting => {}
        // So that a successor's first events show.
        Condition::Standby(probes) => {
            page.coordinator_events();
            page.probes(&probes);
        }
        Condition::InCharge(status) => {
            page.coordinator_events();
            page.status(&status);
        }
        Condition::Working { attempts, pace, .. } => {
            page.add(&EVENTS.attempts);
            page.add(&EVENTS.sent_bytes);
            page.gauge(
                "attempts",
                "Attempts that the worker runs, or whose outputs it holds.",
                attempts as f64,
            );
            page.pace("worker_pace_ratio", pace);
        }
    }
    TextEncoder::new().encode_to_string(&page.0.gather()).expect(WELL_FORMED)
}

struct Page(Registry);

impl Page {
    fn coordinator_events(&self) {
        [&EVENTS.queries, &EVENTS.merges, &EVENTS.damaged_objects, &EVENTS.lent_objects]
            .into_iter()
            .for_each(|events| self.add(events));
        self.add(&EVENTS.query_seconds);
    }

    fn status(&self, status: &Status) {
        self.gauge("network_ready", "Whether all three parties can take work.", status.ready);
        self.gauge(
            "alarms",
            "Failed proofs since the coordinator started, and a forked or forged log.",
            status.alarms.len() as f64,
        );
        self.gauge("snapshot", "The number of the newest snapshot.", status.snapshot as f64);
        if let Some(time_s) = status.snapshot_time_s {
            self.gauge("snapshot_timestamp_seconds", "When it was made.", time_s as f64);
        }
        self.gauge("padded_rows", "Its size.", status.table_rows.iter().sum::<usize>() as f64);
        self.gauge("open_queries", "Queries that run or wait.", status.queries as f64);
        self.gauge("background_jobs", "Batch checks and merges.", status.background_jobs as f64);
        self.gauge(
            "waiting_uploads",
            "Batches that have arrived, and are in no snapshot.",
            status.uploads as f64,
        );
        self.gauge(
            "upload_wait_seconds",
            "How long the oldest of them has waited.",
            status.upload_wait_s as f64,
        );
        let workers = ["working", "suspected", "draining"].map(|state| {
            (state.to_owned(), status.workers.iter().filter(|worker| worker.state() == state).count() as f64)
        });
        self.gauges("workers", "The party's workers.", "state", workers);
        self.pace("party_pace_ratio", status.pace());
        self.probes(&status.probes);
        self.impaired_links(status);
        self.gauge(
            "store_warnings",
            "Reasons to doubt the store's durability.",
            status.store_warnings.len() as f64,
        );
        let steps = status.self_test.iter().flat_map(SelfTest::steps);
        let passed = steps.filter_map(|(step, ending)| Some((step.into(), ending.as_ref()?.is_ok().into())));
        self.gauges(
            "self_test_passed",
            "Whether a real query or write has just gone through.",
            "step",
            passed,
        );
    }

    fn impaired_links(&self, status: &Status) {
        let help = "Links from the party's workers that are dead or slow.";
        let gauges = GaugeVec::new(Opts::new("impaired_link", help), &["from", "to", "impairment"]);
        let gauges = gauges.expect(WELL_FORMED);
        let links =
            status.workers.iter().flat_map(|from| from.impaired_links.iter().map(move |link| (from, link)));
        for (from, link) in links.take(MAX_LINKS) {
            let labels = [from.address.to_string(), link.to.to_string(), link.impairment.to_string()];
            gauges.with_label_values(&labels).set(1.0);
        }
        self.add(&gauges);
    }

    fn probes(&self, probes: &Probes) {
        let links = probes.links.iter().enumerate().map(|(party, probe)| (format!("party-{party}"), probe));
        let all: Vec<(String, &Probe)> =
            links.chain([("store".into(), &probes.store), ("catalog".into(), &probes.catalog)]).collect();
        let asked = all.iter().filter_map(|(target, probe)| Some((target.clone(), probe.as_ref()?)));
        let up = asked.clone().map(|(target, answer)| (target, answer.is_ok().into()));
        self.gauges("probe_up", "Whether the coordinator's last small question was answered.", "target", up);
        let times = asked.filter_map(|(target, answer)| Some((target, answer.as_ref().ok()? / 1e3)));
        self.gauges("probe_seconds", "How long such a question takes.", "target", times);
    }

    fn pace(&self, name: &str, pace: Pace) {
        if let Some(ratio) = pace.ratio() {
            self.gauge(
                name,
                "The time that recent gates took, without waits for peers, over the planned time.",
                ratio,
            );
        }
    }

    fn gauge(&self, name: &str, help: &str, value: impl Into<f64>) {
        let gauge = prometheus::Gauge::new(name, help).expect(WELL_FORMED);
        gauge.set(value.into());
        self.add(&gauge);
    }

    fn gauges(&self, name: &str, help: &str, label: &str, values: impl IntoIterator<Item = (String, f64)>) {
        let gauges = GaugeVec::new(Opts::new(name, help), &[label]).expect(WELL_FORMED);
        values.into_iter().for_each(|(which, value)| gauges.with_label_values(&[which]).set(value));
        self.add(&gauges);
    }

    fn add(&self, collector: &(impl Collector + Clone + 'static)) {
        self.0.register(Box::new(collector.clone())).expect(WELL_FORMED);
    }
}

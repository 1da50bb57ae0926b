//! What one researcher has used in the last 24 hours, and the limits on it.

use std::collections::BTreeMap;

use trefoil_protocol::audit::{Entry, Output, Question};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;

use super::DAY_S;

/// Texts are logged before they are compiled, so without a bound one researcher could fill the log.
const MAX_TEXT_BYTES_PER_DAY: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Usage {
    /// By the number of the record that holds each asking.
    askings: BTreeMap<u64, Asking>,
}

struct Asking {
    identity: Digest,
    time_s: u64,
    text_bytes: usize,
    output_bits: u64,
    /// Whose budget the bits are taken from; without one, that of self-service.
    study: Option<String>,
}

impl Usage {
    pub fn add(&mut self, number: u64, question: &Question, time_s: u64) {
        let (identity, text_bytes) = (question.identity(), question.request.sql.len());
        self.askings.insert(number, Asking { identity, time_s, text_bytes, output_bits: 0, study: None });
    }

    /// Adds what the log says was used. A query that failed here counts too, since any two parties can answer it.
    pub fn add_entry(&mut self, number: u64, entry: &Entry) {
        self.add(number, &entry.question, entry.time_s);
        if let Some(output) = &entry.output {
            self.set_output(number, output);
        }
    }

    pub fn set_output(&mut self, number: u64, output: &Output) {
        if let Some(asking) = self.askings.get_mut(&number) {
            (asking.output_bits, asking.study) = (output.bits, output.study.clone());
        }
    }

    /// Checks that one more question is within the quota.
    pub fn check_asking(
        &mut self,
        question: &Question,
        max_queries: Option<usize>,
        now_s: u64,
    ) -> Result<(), Failure> {
        self.askings.retain(|_, asking| asking.time_s.saturating_add(DAY_S) > now_s);
        let text_bytes: usize = self.askings.values().map(|asking| asking.text_bytes).sum();
        let quota = match max_queries {
            Some(max) if self.askings.len() >= max => format!("{max} queries"),
            _ if text_bytes + question.request.sql.len() > MAX_TEXT_BYTES_PER_DAY => {
                format!("{} MiB of query text", MAX_TEXT_BYTES_PER_DAY >> 20)
            }
            _ => return Ok(()),
        };
        let oldest_s = self.askings.values().map(|asking| asking.time_s).min().unwrap_or(now_s);
        let (name, minutes) = (&question.researcher, (oldest_s.saturating_add(DAY_S) - now_s).div_ceil(60));
        Err(Failure::Refused(format!(
            "{name} has used up a quota of {quota} a day; wait {minutes} minutes, or ask for more"
        )))
    }

    /// The output bits of a study's askings but this one. A request that is sent again after a failover has the same
    /// answer, and counts once.
    pub fn output_bits_besides(&self, number: u64, study: &Option<String>) -> u64 {
        let mut bits = BTreeMap::<Digest, u64>::new();
        for asking in self.askings.values().filter(|asking| asking.output_bits > 0 && asking.study == *study)
        {
            bits.insert(asking.identity, asking.output_bits);
        }
        if let Some(asking) = self.askings.get(&number) {
            bits.remove(&asking.identity);
        }
        bits.into_values().fold(0, u64::saturating_add)
    }
}

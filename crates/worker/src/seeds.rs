//! The seeds of a job's shuffles.
//!
//! Every attempt of a job must use the same, on any worker and after any restart, or one row's key would meet
//! another's payload. So they are not agreed, but derived from what lasts: the salts of the stored shares. A
//! timeline's salts are known only to each share's two holders, and the job's id fixes them through the commitments.

use futures::future::{try_join, try_join_all};
use trefoil_gates::rows::{RowOp, Seed};
use trefoil_protocol::job::JobSpec;
use trefoil_protocol::work::Fault;
use trefoil_store::{Dataset, Digest, shares_of};

use crate::attempt::Run;

/// Refuses a job that shuffles, and has nothing to derive seeds from. No attempt at it could succeed.
pub fn check_seeds(spec: &JobSpec) -> Result<(), Fault> {
    let mut row_ops = spec.graph.stages.iter().flat_map(|stage| stage.program.row_ops());
    if row_ops.any(RowOp::needs_seeds) {
        with_secret_salts(&spec.datasets)?;
    }
    Ok(())
}

/// For each of this party's two shares, a secret of its holders that serves this job alone.
pub fn of_job(run: &Run) -> Result<[Seed; 2], Fault> {
    let datasets = with_secret_salts(&run.plan.spec.datasets)?;
    let [first, second] = shares_of(run.worker.endpoint.party()).map(|share| {
        let objects: Vec<_> = datasets.iter().map(|dataset| dataset.object(0, share)).collect();
        let (worker, job) = (run.worker.clone(), run.attempt.job);
        run.spawn(async move {
            // With no stored row there is no salt, and nothing to hide.
            let salts = try_join_all(objects.into_iter().map(|object| worker.stored.salt(object))).await?;
            Ok(Digest::of("trefoil shuffle seed", &(job, share, salts)).0)
        })
    });
    Ok(run.wait(try_join(first, second))?.into())
}

/// A hospital knows all three salts of its upload, and with those alone would know every pass.
fn with_secret_salts(datasets: &[Dataset]) -> Result<Vec<&Dataset>, Fault> {
    let secret = Vec::from_iter(datasets.iter().filter(|dataset| dataset.has_secret_salts()));
    if secret.is_empty() && datasets.iter().any(|dataset| !dataset.chunks.is_empty()) {
        return Err(Fault::broken("a job that reads uploads alone cannot shuffle"));
    }
    Ok(secret)
}

#[cfg(test)]
mod tests {
    use trefoil_store::Folder;

    use super::*;

    #[test]
    fn uploads_give_no_seed_even_beside_an_empty_timeline() {
        let timeline = Dataset { chunks: vec![Default::default()], ..Dataset::empty() };
        let upload = Dataset { folder: Folder::Upload(Digest::default()), ..timeline.clone() };
        let datasets = [upload, Dataset::empty(), timeline];
        assert!(with_secret_salts(&datasets[..1]).is_err() && with_secret_salts(&datasets[..2]).is_err());
        assert_eq!(with_secret_salts(&datasets).unwrap(), [&datasets[2]]);
    }
}

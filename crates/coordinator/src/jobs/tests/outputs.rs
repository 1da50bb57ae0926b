//! A worker keeps its settled outputs, whoever fails to hear it.

use trefoil_protocol::work::{AttemptState, Fault};

use super::cheats::{TWO_CHUNKS, open};
use super::puppeteer::{Puppeteer, name};
use super::*;

/// See journal/bugs/B5201.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_gets_no_answer_costs_its_holder_nothing() {
    Puppeteer::undisturbed(TWO_CHUNKS, async |scheduler| {
        let ((job, _views), inputs) = (open(scheduler).await, vec![name(0, 0), name(1, 1)]);
        for &input in &inputs {
            assert_eq!(scheduler.place(job, input, |_| vec![]).await, [true; PARTIES]);
        }
        assert_eq!(scheduler.place(job, name(2, 2), |_| inputs.clone()).await, [true; PARTIES]);
        {
            let mut table = scheduler.rig.jobs[&1].job_table.lock();
            let state =
                AttemptState::Failed(Fault::HolderSilent(inputs[0], "the connection was closed".into()));
            let (event, session) = (
                WorkerEvent::Attempt { job, name: name(2, 2), state, sent_bytes: 0 },
                table.sessions_begun_and_open().0,
            );
            table.on_event(scheduler.workers[1], session, event);
            assert!(table.last_fault(job).is_some());
        }
        assert_eq!(scheduler.place(job, name(2, 3), |_| inputs.clone()).await, [true; PARTIES]);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_is_late_for_a_new_coordinator_brings_its_outputs() {
    let mut rig = Rig::new(SHAPE).await.start([1; PARTIES], AMPLE_MIB);
    let job = Prepared::new(rig.spec(&stirring(1), 0, Class::Query("ada".into())));
    let mut views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
    let ended = async |view: &mut watch::Receiver<View>| {
        view.wait_for(|view| view.ended.is_some()).await.unwrap().ended.clone().unwrap().unwrap().lineage
    };
    let lineage = ended(&mut views[1]).await;

    let (parcel, mut view) = (Parcel::of(&job.compressed, 1, &rig.jobs[&1].scratch, job.id).await, None);
    rig.start_coordinator_after(1, |jobs| view = jobs.job_table.lock().open(&job, parcel, Vec::new()).ok());
    assert_eq!(ended(&mut view.unwrap()).await, lineage, "it was computed again");
}

use std::collections::BTreeSet;
use std::path::PathBuf;

use tempfile::TempDir;
use trefoil_bits::Plane;
use trefoil_ingest::BatchBuilder;
use trefoil_node::dev::DevNetwork;
use trefoil_store::Digest;
use trefoil_store::upload::{AtStake, Failure};
use trefoil_store::{BatchName, Object, Shares};
use trefoil_wire::{Policy, Profile, Role};

use super::Workspace;
use super::sharing::{Input, SharedBatch};
use super::stale::{Earlier, check_fresh, check_replacement};
use crate::files::{Action, Dialect, Export, Keys, Sources, read_export};
use crate::synth::{Format, Population, SCHEMA};

struct Hospital {
    profile: Profile,
    files: Vec<(String, PathBuf)>,
    folder: TempDir,
}

impl Hospital {
    fn new() -> Self {
        let profile =
            DevNetwork::generate(SCHEMA.into(), 1, Policy::Open, 1).unwrap().profile(Role::Hospital(1));
        let (folder, population) = (
            TempDir::new().unwrap(),
            Population { encounters: 60_000, hospitals: 1, nights: 0, seed: 1, prescribed: 0.15 },
        );
        let files = population.write(folder.path(), Format::Csv).unwrap().remove(0).files;
        Self { profile: profile.unwrap(), files, folder }
    }

    fn prepare(&self, memory_bytes: usize) -> SharedBatch {
        let workspace = Workspace { folder: self.folder.path().join("work"), memory_bytes };
        let name = BatchName { hospital: 1, name: "night".into() };
        let (profile, export) = (self.profile.clone(), (&self.files).into());
        let schema = crate::schema::of_profile(&profile).unwrap().into();
        let input = Input { profile, name, export, workspace, schema_id: Default::default(), schema };
        SharedBatch::prepare(&input, &drop).unwrap()
    }
}

/// The secrets in the headers of all objects: salts, seeds, and hashes of masked planes.
fn randomness(shared: &SharedBatch) -> BTreeSet<Vec<u8>> {
    let objects = (0..3).flat_map(|party| {
        shared.batch.manifest.datasets[0].objects_of_share(party).map(move |id| (party, id))
    });
    let bytes = objects.map(|(party, id)| shared.object_for(party, &id.commitment).unwrap().unwrap());
    bytes.flat_map(|bytes| [bytes[25..57].to_vec(), bytes[57..73].to_vec()]).collect()
}

#[tokio::test]
async fn shares_made_through_the_disk_add_up_to_the_rows_sorted_in_memory() {
    let hospital = Hospital::new();
    let schema = crate::schema::of_profile(&hospital.profile).unwrap();
    let mut builder = BatchBuilder::new(&schema, 1);
    let mut keys = Keys::new(Workspace::new(hospital.folder.path()).spool());
    read_export(&schema, &(&hospital.files).into(), &mut builder, &mut keys, &mut |_| Ok(())).unwrap();
    let (plain, shared) = (builder.finish().unwrap(), hospital.prepare(0));

    let store = Shares::open(hospital.folder.path().join("store").to_str().unwrap()).unwrap();
    let dataset = &shared.batch.manifest.datasets[0];
    assert!(dataset.chunks.len() > 2 && dataset.chunks.len() == plain.planes[0].len());
    for (chunk, expected) in plain.planes[0].iter().enumerate() {
        let mut sum = expected.clone();
        for share in 0..3 {
            let id = dataset.object(chunk, share);
            assert!(shared.object_for((share + 1) % 3, &id.commitment).unwrap().is_none());
            let bytes = shared.object_for(share, &id.commitment).unwrap().unwrap();
            store.put(id.folder, &Object::verify(&id, bytes).unwrap()).await.unwrap();
            let planes = store.read(&id, &Vec::from_iter(0..id.size.planes)).await.unwrap();
            sum = sum.iter().zip(&planes).map(|(sum, plane)| Plane::xor_all(&[sum, plane])).collect();
        }
        assert!(sum.iter().all(|plane| *plane == Plane::zeros(plane.len())));
    }
}

#[test]
fn masks_are_used_again_only_for_the_same_rows_in_the_same_try() {
    let hospital = Hospital::new();
    let first = hospital.prepare(0);
    assert_eq!(randomness(&first).len(), 2 * 3 * first.batch.manifest.datasets[0].chunks.len());
    assert_eq!(hospital.prepare(1 << 30).batch, first.batch);

    // One row less, and even the first try's ticket in place of the new one.
    let (file, work) = (&hospital.files[0].1, hospital.folder.path().join("work"));
    let text = std::fs::read_to_string(file).unwrap();
    std::fs::write(file, text.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    let resume_token = |shared: &SharedBatch| work.join(format!("{}.ticket", shared.batch.content));
    std::fs::copy(resume_token(&first), resume_token(&hospital.prepare(0))).unwrap();
    assert!(randomness(&hospital.prepare(0)).is_disjoint(&randomness(&first)));

    std::fs::write(file, text).unwrap();
    first.resume_token.spend();
    let second = hospital.prepare(0);
    assert_eq!(second.batch.content, first.batch.content);
    assert!(randomness(&second).is_disjoint(&randomness(&first)));
}

#[test]
fn two_tries_under_one_name_do_not_show_which_tables_differ() {
    let hospital = Hospital::new();
    let (first, file) = (hospital.prepare(1 << 30).batch.table_macs, &hospital.files[0].1);
    let text = std::fs::read_to_string(file).unwrap();
    std::fs::write(file, text.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    let second = hospital.prepare(1 << 30).batch.table_macs;
    assert!(
        second.len() == 2 * 3 + trefoil_store::upload::SPARE_MACS
            && second.iter().all(|mac| !first.contains(mac))
    );
}

/// Whoever is party 0 of one network and party 1 of another would otherwise be sent all three shares.
#[test]
fn a_try_that_was_interrupted_lends_no_mask_to_another_network() {
    let mut hospital = Hospital::new();
    let first = hospital.prepare(1 << 30);
    hospital.profile.network.parties.rotate_left(1);
    assert!(randomness(&hospital.prepare(1 << 30)).is_disjoint(&randomness(&first)));
}

#[test]
fn a_batch_is_replaced_only_once_two_parties_have_named_its_tables() {
    let ddl = "CREATE TABLE t (id BIGINT NOT NULL); CREATE INDEX ON t (id);";
    let profile =
        DevNetwork::generate(ddl.into(), 1, Policy::Open, 1).unwrap().profile(Role::Hospital(1)).unwrap();
    let sources = Sources::Files(vec![(Action::Insert("t".into()), "unread.csv".into())]);
    let input = Input {
        name: BatchName { hospital: 1, name: "new".into() },
        workspace: Workspace::new("unused"),
        schema_id: Default::default(),
        schema: crate::schema::of_profile(&profile).unwrap().into(),
        export: Export { sources, dialect: Dialect::default(), replaces: Some("old".into()) },
        profile,
    };
    let check = |at_stake: [AtStake; 3]| {
        check_replacement(&input, &Earlier { macs: Vec::new(), at_stake: at_stake.into() })
    };
    for logs in 0..=3 {
        let old = || Some(vec!["old".to_owned()]);
        let verdict = check([0, 1, 2].map(|party| match party < logs {
            true => AtStake { forerunners: old(), waiting: Some(Vec::new()), ..AtStake::default() },
            false => AtStake { waiting: old(), ..AtStake::default() },
        }));
        match logs {
            0 | 1 => assert!(matches!(verdict, Err(Failure::Refused(why)) if why.contains("still waits"))),
            _ => assert_eq!(verdict, Ok(())),
        }
    }
    assert_eq!(check(Default::default()), Ok(()), "an earlier release does not say");
}

/// The verdict on the rows `0..rows` from the `sender`'s profile, after profile 0 has sent "monday" with 100 rows, and perhaps
/// a later batch with other rows. So many parties give the secret for Monday's MACs that they gave then.
fn verdict_after_monday(
    sender: usize,
    rows: usize,
    has_later_batch: bool,
    secrets: u8,
) -> Result<(), Failure> {
    let (folder, ddl) =
        (TempDir::new().unwrap(), "CREATE TABLE t (id BIGINT NOT NULL); CREATE INDEX ON t (id);");
    let enrol = |()| {
        DevNetwork::generate(ddl.into(), 1, Policy::Open, 1).unwrap().profile(Role::Hospital(1)).unwrap()
    };
    let profiles = [(); 2].map(enrol);
    let prepare = |sender: usize, name: &str, rows: usize| {
        let file = folder.path().join(name);
        std::fs::write(&file, (0..rows).fold("id\n".to_owned(), |text, id| format!("{text}{id}\n"))).unwrap();
        let input = Input {
            profile: profiles[sender].clone(),
            name: BatchName { hospital: 1, name: name.into() },
            workspace: Workspace::new(folder.path()),
            schema_id: Default::default(),
            schema: crate::schema::of_profile(&profiles[sender]).unwrap().into(),
            export: (&vec![("t".to_owned(), file)]).into(),
        };
        (SharedBatch::prepare(&input, &drop).unwrap(), input)
    };
    let mut sent = vec![prepare(0, "monday", 100).0.batch];
    let monday = sent[0].nonce;
    super::macs::Macs::hide_key(
        &profiles[0].key,
        &mut sent[0],
        [0, 1, 2].map(|party| Digest([party + 1; 32])),
    );
    sent.extend(has_later_batch.then(|| prepare(sender, "tuesday", 101).0.batch));
    let macs = sent.iter().map(|it| (it.name.name.clone(), (it.nonce, it.table_macs.clone()))).collect();
    let last = sent.last().unwrap();
    let word = |party: u8| AtStake {
        mac_secrets: Some(vec![(monday, Digest([if party < secrets { party + 1 } else { 9 }; 32]))]),
        last_changes: Some([("t".into(), last.name.name.clone())].into()),
        last_rows: Some([("t".into(), last.manifest.sizes.table_rows[0])].into()),
        ..AtStake::default()
    };
    let (shared, input) = prepare(sender, "new", rows);
    check_fresh(&input, &shared, &Earlier { macs: vec![macs; 3], at_stake: [0, 1, 2].map(word).into() })
}

/// See journal/bugs/W5550.
#[test]
fn the_last_export_of_another_enrolment_is_not_taken_again_unasked() {
    let is_refused_for = |verdict, why| matches!(verdict, Err(Failure::Refused(text)) if text.contains(why));
    assert!(is_refused_for(verdict_after_monday(0, 100, false, 0), "looks stale"));
    assert!(is_refused_for(verdict_after_monday(1, 100, false, 0), "a key that this profile lacks"));
    assert_eq!(verdict_after_monday(0, 99, false, 0), Ok(()));
    assert_eq!(verdict_after_monday(1, 5000, false, 0), Ok(()));
    assert_eq!(verdict_after_monday(1, 99, true, 0), Ok(()));
}

/// See journal/bugs/W5550.
#[test]
fn any_export_of_another_enrolment_is_known_with_the_secrets_of_two_parties() {
    for (secrets, has_later_batch) in [(3, false), (3, true), (2, true)] {
        let refusal = verdict_after_monday(1, 100, has_later_batch, secrets).unwrap_err();
        assert!(refusal.to_string().contains("just those of batch \"monday\""), "{refusal}");
        assert_eq!(verdict_after_monday(1, 99, has_later_batch, secrets), Ok(()));
    }
    assert_eq!(verdict_after_monday(1, 100, true, 1), Ok(()), "one party's secret opens the MACs");
}

/// See journal/bugs/W5550.
#[test]
#[should_panic(expected = "it counts twice")]
fn known_issue_an_older_export_that_0_4_0_sent_from_another_enrolment_is_taken_again() {
    assert!(verdict_after_monday(1, 100, true, 0).is_err(), "it counts twice");
}

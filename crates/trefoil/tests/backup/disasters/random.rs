//! Random histories and disasters, after which hospitals and operators do only what the commands print.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::runtime::Runtime;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Step {
    Upload,
    Replace,
    WithdrawBatch,
    WithdrawPatient,
    Erase,
    Alter,
    Keep,
    SaveTable,
    BackUp,
    Check,
}

struct Story {
    scene: Scene,
    random: StdRng,
    runtime: Runtime,
    /// The command that has sent each batch or list.
    commands: BTreeMap<String, String>,
    /// The batches that no kept snapshot or saved table has, each with its hospital and its patients.
    loose: Vec<(String, u32, Vec<u32>)>,
    /// The patients of each saved table when it was made.
    tables: Vec<BTreeSet<u32>>,
    /// What each party's last backup has printed.
    printed: [String; 3],
}

/// Without the line breaks that a long error gets.
fn unwrapped(error: &str) -> String {
    Vec::from_iter(error.split_whitespace().filter(|word| *word != "│")).join(" ")
}

impl Story {
    fn act(&self, hospital: u32, command: &str) -> Ended {
        let file = format!("{}.csv", command.split(' ').nth(2).unwrap_or_default());
        let ended =
            run(&self.scene.network, &format!("hospital-{hospital}"), &command.replace("FILE", &file), &[]);
        eprintln!("hospital {hospital}: {command}: {:?} {}", ended.code, ended.stderr);
        ended
    }

    fn upload(&mut self, hospital: u32, options: &str) -> Ended {
        let Scene { network, changes, .. } = &mut self.scene;
        *changes += 1;
        let (name, people) =
            (format!("batch{changes}"), Vec::from_iter((0..5).map(|k| 10 * *changes + 2 * k + hospital)));
        let rows = String::from_iter(people.iter().map(|person| format!("{person},{hospital}\n")));
        network.write(&format!("{name}.csv"), &format!("person,hospital_id\n{rows}"));
        let command = format!("upload --batch {name}{options} visits=FILE");
        let ended = self.act(hospital, &command);
        if ended.code == Some(0) {
            self.scene.newest.people.extend(&people);
            self.commands.insert(name.clone(), command);
            self.loose.push((name, hospital, people));
        }
        ended
    }

    fn withdraw_patient(&mut self, person: u32, options: &str) {
        let name = format!("list{person}");
        self.scene.network.write(&format!("{name}.csv"), &format!("person\n{person}\n"));
        let command = format!("withdraw --name {name} --patients FILE");
        self.act(2 - person % 2, &format!("{command}{options}")).succeeds();
        self.commands.insert(name, command);
        self.scene.forget(person);
    }

    fn take(&mut self, steps: &mut [Step]) {
        steps.shuffle(&mut self.random);
        for &mut step in steps {
            eprintln!("{step:?}");
            let person = *self.scene.newest.people.iter().choose(&mut self.random).unwrap();
            let (hospital, party) = (self.random.random_range(1..=2), self.random.random_range(0..3));
            match step {
                Step::Upload => _ = self.upload(hospital, "").succeeds(),
                Step::Replace | Step::WithdrawBatch => {
                    let Some((name, hospital, people)) = self.loose.pop() else { continue };
                    self.scene.newest.people.retain(|person| !people.contains(person));
                    match step {
                        Step::Replace => self.upload(hospital, &format!(" --replaces {name}")).succeeds(),
                        _ => self.act(hospital, &format!("withdraw --batch {name}")).succeeds(),
                    };
                }
                Step::WithdrawPatient => self.withdraw_patient(person, ""),
                Step::Erase => self.withdraw_patient(person, " --wait"),
                Step::Alter => self.scene.alter(),
                Step::Keep => {
                    self.scene.keep();
                    self.loose.clear();
                }
                Step::SaveTable => {
                    let sql = format!("CREATE TABLE saved{} AS SELECT person FROM visits", self.tables.len());
                    ask(&self.scene.network, "query", &[&sql]).succeeds();
                    self.tables.push(self.scene.newest.people.clone());
                    self.loose.clear();
                }
                Step::BackUp => _ = self.back_up(party, ""),
                Step::Check => self.check(),
            }
        }
    }

    /// Returns its snapshot, unless it needs another party's backup to follow.
    fn back_up(&mut self, party: usize, options: &str) -> Option<String> {
        let ended = operate(&self.scene.network, party, &format!("backup --to backup-{party}{options}"));
        self.printed[party].clone_from(&ended.stderr);
        let is_alone = ended.code == Some(3) && unwrapped(&ended.stderr).contains("back up now");
        (!is_alone).then(|| ended.succeeds().split_once(',').unwrap().0.to_owned())
    }

    /// At an hour in which nothing else happens.
    fn back_up_together(&mut self, options: &str) {
        let mut rounds = (0..10).map(|_| [0, 1, 2].map(|party| self.back_up(party, options)));
        assert!(rounds.any(|taken| taken.iter().all(|it| it.is_some() && *it == taken[0])));
    }

    fn check(&self) {
        self.scene.check();
        for (number, people) in self.tables.iter().enumerate() {
            let select = format!("SELECT person FROM saved{number} ORDER BY person");
            if let Some((_, rest)) =
                unwrapped(&self.scene.query(&[&select]).stderr).split_once("as snapshot ")
            {
                let moved = rest.split(|c: char| !c.is_numeric()).next().unwrap();
                self.scene
                    .query(&[&format!("SET snapshot = {moved}; REFRESH TABLE saved{number}")])
                    .succeeds();
            }
            let left = people.intersection(&self.scene.newest.people).map(|person| format!("{person}\n"));
            assert_eq!(
                self.scene.query(&[&select]).succeeds(),
                format!("person\n{}", String::from_iter(left))
            );
        }
    }

    fn setting(&self, party: usize, key: &str) -> String {
        let line =
            shell(&self.scene.network, &format!("grep '^{key} = ' party-{party}/config/coordinator-0.toml"));
        line.split('"').nth(1).unwrap().to_owned()
    }

    fn bucket(&self, party: usize) -> Option<AmazonS3> {
        let store = self.setting(party, "store");
        let (login, place) = store.strip_prefix("http://")?.split_once('@')?;
        let ((key, secret), (host, name)) = (login.split_once(':')?, place.split_once('/')?);
        let builder = AmazonS3Builder::new().with_endpoint(format!("http://{host}")).with_allow_http(true);
        Some(
            builder
                .with_bucket_name(name)
                .with_access_key_id(key)
                .with_secret_access_key(secret)
                .build()
                .unwrap(),
        )
    }

    /// Its S3 and etcd servers go on running.
    fn empty_disks(&self, party: usize) {
        let Some(bucket) = self.bucket(party) else {
            return drop(shell(&self.scene.network, &format!("cd party-{party}; rm -r store catalog")));
        };
        self.runtime.block_on(async {
            let files = bucket.list(None).map_ok(|file| file.location).boxed();
            bucket.delete_stream(files).try_collect::<Vec<_>>().await.unwrap();
            let catalog = trefoil_store::catalog::open(&self.setting(party, "catalog")).await.unwrap();
            for (key, _) in catalog.list("").await.unwrap() {
                catalog.swap(&[], &[(&key, None)]).await.unwrap();
            }
        });
    }

    fn objects_in_store(&self, party: usize) -> BTreeSet<String> {
        let Some(bucket) = self.bucket(party) else {
            return self.scene.objects_in(&format!("party-{party}/store"));
        };
        let files = bucket.list(Some(&"uploads".into())).chain(bucket.list(Some(&"timelines".into())));
        self.runtime.block_on(files.map_ok(|file| file.location.to_string()).try_collect()).unwrap()
    }

    /// All but the `spared` party lose their disks.
    fn suffer(&mut self, spared: Option<usize>) {
        let lost = Vec::from_iter((0..3).filter(|&party| Some(party) != spared));
        let up_to =
            spared.map_or_else(|| format!(" --up-to {}", highest_in_two(&self.printed)), |_| String::new());
        eprintln!("parties {lost:?} are restored{up_to}");
        self.scene.network.kill(|node| {
            lost.iter().any(|&party| node["party"] == party) && node["role"] != "s3" && node["role"] != "etcd"
        });
        for &party in &lost {
            // A server may still carry out a write of a node that is dead.
            eventually(|| {
                self.empty_disks(party);
                let ended =
                    operate(&self.scene.network, party, &format!("restore --from backup-{party}{up_to}"));
                !unwrapped(&ended.stderr).contains("overwrites nothing")
                    && ended.succeeds().contains("is back")
            });
        }
        start_closed(&self.scene.network, lost.len());
        if spared.is_none() {
            let hospital = self.random.random_range(1..=2);
            let is_behind = self.list(hospital).code == Some(4);
            assert_eq!(self.upload(hospital, "").code, Some(if is_behind { 2 } else { 0 }));
        }
        self.follow_all_advice();
        lost.iter()
            .for_each(|&party| _ = operate(&self.scene.network, party, REOPEN_AFTER_HOSPITALS).succeeds());
        start(&self.scene.network);
        eventually(|| self.scene.read(&[]).version == self.scene.newest.version);
    }

    fn list(&self, hospital: u32) -> Ended {
        eventually(|| self.act(hospital, "batches").code != Some(3));
        self.act(hospital, "batches")
    }

    /// Each command is a merge or several, so the wait begins again with each that succeeds for the first time.
    fn follow_all_advice(&self) {
        let (mut done, mut is_over) = (BTreeSet::new(), false);
        while !is_over {
            let before = done.len();
            is_over = first_of(|| {
                let is_over = [1, 2].map(|hospital| self.follow_advice(hospital, &mut done)) == [true; 2];
                (is_over || done.len() > before).then_some(is_over)
            });
        }
    }

    /// Does what `batches` says, as far as the other hospital lets it. Returns whether there was nothing to do.
    fn follow_advice(&self, hospital: u32, done: &mut BTreeSet<String>) -> bool {
        let listed = self.act(hospital, "batches");
        let said = unwrapped(&listed.stderr);
        let commands = match (said.split_once("in this order:"), said.split_once("have lost shares of")) {
            (Some((_, order)), _) => {
                Vec::from_iter(order.split("trefoil ").skip(1).map(|it| it.split(" the ").next().unwrap()))
            }
            (_, Some((_, names))) => {
                names.split('"').skip(1).step_by(2).map(|name| &*self.commands[name]).collect()
            }
            _ => Vec::new(),
        };
        for command in commands {
            let ended = self.act(hospital, command);
            if ended.code == Some(3) {
                break;
            }
            ended.succeeds();
            done.insert(command.to_owned());
        }
        listed.code == Some(0)
    }

    /// Each hospital erases one more patient, which rewrites all its batches. Only lists may outlast that anywhere.
    fn check_erasure(&mut self) {
        let folders = |story: &Self| {
            let objects = (0..3).flat_map(|party| {
                &story.objects_in_store(party) | &story.scene.objects_in(&format!("backup-{party}"))
            });
            BTreeSet::from_iter(
                objects.filter_map(|it| Some(it.strip_prefix("uploads/")?.split_once('/')?.0.to_owned())),
            )
        };
        let (before, lists) =
            (folders(self), self.commands.keys().filter(|name| name.starts_with("list")).count());
        [1, 2].into_iter().for_each(|person| self.withdraw_patient(person, " --wait"));
        [" --accept-loss", ""].into_iter().for_each(|options| self.back_up_together(options));
        eventually(|| (&folders(self) & &before).len() <= lists);
        eventually(|| {
            (0..3).all(|party| {
                self.objects_in_store(party) == self.scene.objects_in(&format!("backup-{party}"))
            })
        });
    }
}

/// All three back up at one point of a random history. Afterwards some of them do, between further changes.
fn survive_a_disaster(seed: u64, options: &[&str]) {
    use Step::*;
    let seed = seed + std::env::var("TREFOIL_SEED").map_or(0, |it| 4 * it.parse::<u64>().unwrap());
    let network = Network::with_schema(&schema(0), &[&["--hospitals", "2"], options].concat());
    let scene = Scene { network, newest: Content::default(), kept: Vec::new(), changes: 0 };
    let (commands, loose, tables, printed) = Default::default();
    let (random, runtime) = (StdRng::seed_from_u64(seed), Runtime::new().unwrap());
    let mut story = Story { scene, random, runtime, commands, loose, tables, printed };
    (1..=2).for_each(|hospital| _ = story.upload(hospital, "").succeeds());
    story.take(&mut [Upload, Keep, SaveTable, Alter, Erase, WithdrawPatient, BackUp, BackUp, Check]);
    story.check();
    story.back_up_together("");
    story.take(&mut [Upload, Upload, Replace, WithdrawBatch, Alter, Erase, Erase, BackUp, BackUp]);
    let spared = (seed % 2 == 1).then(|| story.random.random_range(0..3));
    story.suffer(spared);
    story.check();
    story.check_erasure();
}

#[test]
fn three_parties_lose_their_folders() {
    survive_a_disaster(0, &[]);
}

#[test]
fn two_parties_lose_their_folders() {
    survive_a_disaster(1, &[]);
}

#[test]
fn three_parties_lose_all_in_etcd_and_s3() {
    survive_a_disaster(2, &["--etcd-and-s3"]);
}

#[test]
fn two_parties_lose_all_in_etcd_and_s3() {
    survive_a_disaster(3, &["--etcd-and-s3"]);
}

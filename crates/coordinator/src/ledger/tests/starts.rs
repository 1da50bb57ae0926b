//! A change has its place from its command's first start, however the command is interrupted, waits or is repeated.

use std::collections::BTreeSet;
use std::task::Poll;

use futures::future::{FutureExt, LocalBoxFuture, join_all};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use trefoil_client::files::{Action, Dialect, Export, Sources};
use trefoil_client::notes::Notes;
use trefoil_client::upload::{Duplicates, FullExport, Workspace, refresh, upload_after};
use trefoil_store::upload::{START_PRECISION, Stamp, comparison_of};

use super::cluster::KEYED_SCHEMA;
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Insert,
    Update,
    Delete,
    Refresh,
    List,
}

/// A command of hospital 1. Their numbers are in the order of their first starts.
#[derive(Clone, Copy, Debug)]
struct Command {
    number: usize,
    kind: Kind,
    person: u64,
}

type Run<'a> = LocalBoxFuture<'a, Result<(), Failure>>;

impl Command {
    /// The names sort against the order of the starts.
    fn name(&self) -> BatchName {
        BatchName { hospital: 1, name: (999 - self.number).to_string() }
    }

    /// Each machine has its own notes and its own work folder.
    fn run(self, cluster: &Cluster, machine: usize) -> Run<'_> {
        let (folder, name) = (cluster.work_folder().join(machine.to_string()), self.name().name);
        fs::create_dir_all(&folder).unwrap();
        let file = |stem: &str, rows: String| {
            let path = folder.join(format!("{stem}.csv"));
            fs::write(&path, format!("person,hospital_id,note\n{rows}")).map(|()| path).unwrap()
        };
        let action = match self.kind {
            Kind::Insert | Kind::Refresh => Action::Insert("visits".into()),
            Kind::Update => Action::Update("visits".into()),
            Kind::Delete => Action::Delete("visits".into()),
            Kind::List => Action::Withdraw,
        };
        let mut files = vec![(action, file(&name, format!("{},1,0\n", self.person)))];
        if self.kind == Kind::Refresh {
            files.push((Action::Insert("notes".into()), file(&format!("{name}-notes"), String::new())));
        }
        let dialect = Dialect { ignores_extra_columns: true, ..Dialect::default() };
        let export = Export { sources: Sources::Files(files), dialect, replaces: None };
        let (notes, work) = (Notes::beside(&folder.join("hospital.toml")), Workspace::new(folder));
        let (profile, allow) = (&cluster.hospitals[&1], Duplicates::Allow);
        let run = async move {
            if self.kind == Kind::Refresh {
                let export =
                    FullExport { tables: export, opt_outs: None, ends: Default::default(), answering: None };
                refresh(profile, Some(&notes), &name, export, allow, &work, drop).await.map(drop)
            } else {
                upload_after(profile, Some(&notes), &name, export, allow, &work, drop).await.map(drop)
            }
        };
        run.boxed_local()
    }

    /// Runs it until these parties have heard of its start. `None` if it has ended by then.
    async fn start<'a>(self, cluster: &'a Cluster, machine: usize, present: &[usize]) -> Option<Run<'a>> {
        let mut run = self.run(cluster, machine);
        let Poll::Pending = futures::poll!(&mut run) else { return None };
        let has_heard = async |&party: &usize| cluster.ledger(party).starts.has(&self.name()).await;
        let is_heard = async || join_all(present.iter().map(has_heard)).await.into_iter().all(|it| it);
        tokio::select! {
            ending = &mut run => {
                assert!(ending.is_ok() || present.len() == PARTIES || is_heard().await, "{ending:?}");
                None
            }
            () = eventually(async || self.kind == Kind::List || is_heard().await) => Some(run),
        }
    }

    /// Waits for a try, and repeats the command for as long as that is the advice.
    async fn finish(self, cluster: &Cluster, machine: usize, run: Option<Run<'_>>) -> Result<(), Failure> {
        let mut ending = run.unwrap_or_else(|| self.run(cluster, machine)).await;
        for _repeat in 0..5 {
            if let Err(Failure::Unavailable(_)) = ending {
                ending = self.run(cluster, machine).await;
            }
        }
        ending
    }

    fn added_in(&self, cluster: &Cluster) -> Option<u64> {
        cluster.ledger(0).history().batch(&self.name()).map(|(_, fate)| fate.added.number)
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        self.kind == Kind::Refresh || other.kind != Kind::List && [self.kind, other.kind] != [Kind::Insert; 2]
    }
}

/// The people with a visit, had these commands run one after another.
fn rows_after(commands: impl Iterator<Item = Command>) -> Vec<u64> {
    let (mut people, mut listed) = (Vec::new(), BTreeSet::new());
    for Command { kind, person, .. } in commands {
        people.retain(|&it| kind == Kind::Insert || kind != Kind::Refresh && it != person);
        people.extend(matches!(kind, Kind::Insert | Kind::Update | Kind::Refresh).then_some(person));
        listed.extend((kind == Kind::List).then_some(person));
    }
    people.retain(|it| !listed.contains(it));
    people.sort();
    people
}

/// What the test knows of a command's first try.
#[derive(Clone, Copy, Debug)]
struct FirstTry {
    command: Command,
    machine: usize,
    parties_reached: usize,
    is_repeated_elsewhere: bool,
    /// The number of the newest snapshot by then.
    head: u64,
}

/// Commands start while any parties are away. Each then waits or is interrupted, and is finished later, in any order, alone
/// or with others, and on either machine. No repeat is run on another machine if its first try has reached no party.
#[tokio::test]
async fn random_commands_take_effect_in_the_order_of_their_first_starts_or_are_refused() {
    const ROUNDS: usize = 4;
    let seed = rand::random();
    println!("seed {seed}");
    let (cluster, mut random) = (&keyed_cluster(), StdRng::seed_from_u64(seed));
    let (mut all, mut unfinished, mut endings) = (Vec::<FirstTry>::new(), Vec::new(), Vec::new());
    for round in 1..=ROUNDS {
        let mut parties = [0, 1, 2];
        parties.shuffle(&mut random);
        let (absent, present) = parties.split_at(random.random_range(0..=PARTIES));
        let (head, first_machine) = (cluster.ledger(0).head().number, random.random_range(0..2));
        absent.iter().for_each(|&party| cluster.kill_party(party));
        for _ in 0..random.random_range(2..=4) {
            let kinds = [Kind::Insert, Kind::Insert, Kind::Update, Kind::Delete, Kind::Refresh, Kind::List];
            let kind = kinds[random.random_range(0..kinds.len())];
            let person = random.random_range(if kind == Kind::List { 2..4 } else { 0..3 });
            // Without two parties, two machines' starts are told apart only if some time lies between them.
            let machine = if present.len() < 2 { first_machine } else { random.random_range(0..2) };
            let command = Command { number: all.len(), kind, person };
            let is_repeated_elsewhere = !present.is_empty() && random.random_bool(0.5);
            all.push(FirstTry {
                command,
                machine,
                parties_reached: present.len(),
                is_repeated_elsewhere,
                head,
            });
            let waits = random.random_bool(0.3);
            unfinished.push((
                all[command.number],
                command.start(cluster, machine, present).await.filter(|_| waits),
            ));
        }
        absent.iter().for_each(|&party| cluster.start_party(party));
        tokio::time::sleep(2 * START_PRECISION * u32::from(present.len() < 2)).await;
        cluster.await_ready();

        unfinished.shuffle(&mut random);
        while unfinished.len() > if round == ROUNDS { 0 } else { 1 } {
            let together = unfinished.split_off(unfinished.len().saturating_sub(random.random_range(1..=2)));
            let finishing = together.into_iter().map(|(first, run)| {
                let machine = first.machine ^ usize::from(first.is_repeated_elsewhere);
                async move { (first, first.command.finish(cluster, machine, run).await) }
            });
            endings.extend(join_all(finishing).await);
        }
    }

    let added = |it: &FirstTry| it.command.added_in(cluster);
    for (first @ FirstTry { command, head, parties_reached, .. }, ending) in &endings {
        println!("{first:?} is in {:?}, and ended with {ending:?}", added(first));
        let went_in_since = |it: &&FirstTry| it.command.number != command.number && added(it) > Some(*head);
        let mut later = all[command.number + 1..].iter().filter(|it| command.conflicts_with(&it.command));
        match (ending, added(first)) {
            (Ok(()), Some(own)) if command.kind != Kind::List => {
                assert!(later.all(|it| added(it).is_none_or(|other| other >= own)), "it has overtaken");
                let is_undone = all.iter().filter(went_in_since).any(|it| added(it) < Some(own));
                assert!(command.kind != Kind::Refresh || *parties_reached < 2 || !is_undone);
            }
            (Ok(()), Some(_)) => {}
            (Err(Failure::Refused(why)), None) if command.kind != Kind::List && why.contains("new name") => {
                let mut meanwhile = all.iter().filter(went_in_since);
                let meets_refresh =
                    meanwhile.any(|it| [command.kind, it.command.kind].contains(&Kind::Refresh));
                // A start that only one party has heard of moves if it is repeated on the other machine.
                let has_moved = |it: &FirstTry| it.parties_reached == 1 && it.is_repeated_elsewhere;
                let meets_move = has_moved(first) && command.number + 1 < all.len()
                    || all[..command.number]
                        .iter()
                        .any(|it| has_moved(it) && added(it).is_none_or(|number| number > *head));
                assert!(meets_refresh || meets_move || later.any(|it| added(it).is_some()), "needless");
            }
            (Err(Failure::Refused(why)), Some(_)) if why.contains("was superseded") => {}
            _ => panic!("it has ended wrongly"),
        }
    }
    let made = all.iter().filter(|it| added(it).is_some()).map(|it| it.command);
    assert_eq!(visits(cluster).await, rows_after(made));
}

fn keyed_cluster() -> Cluster {
    Cluster::stopped(KEYED_SCHEMA, trefoil_wire::Policy::Open).started()
}

async fn visits(cluster: &Cluster) -> Vec<u64> {
    cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await
}

fn assert_is_overtaken(ending: Result<(), Failure>) {
    assert!(matches!(&ending, Err(Failure::Refused(why)) if why.contains("new name")), "{ending:?}");
}

#[tokio::test]
async fn a_refresh_s_repeat_with_a_newer_export_ends_the_uploads_that_began_before_that_repeat() {
    let cluster = keyed_cluster();
    let [refresh, night] =
        [(0, Kind::Refresh), (1, Kind::Insert)].map(|(number, kind)| Command { number, kind, person: 1 });
    cluster.kill_party(2);
    drop(Command { person: 0, ..refresh }.start(&cluster, 0, &[0, 1]).await);
    drop(night.start(&cluster, 0, &[0, 1]).await);
    cluster.start_party(2);
    refresh.finish(&cluster, 0, None).await.unwrap();
    assert_is_overtaken(night.finish(&cluster, 0, None).await);
    assert_eq!(visits(&cluster).await, [1]);
}

#[tokio::test]
async fn one_party_that_has_kept_its_store_gets_an_overtaken_upload_refused() {
    let cluster = keyed_cluster();
    let [night, fix] =
        [(0, Kind::Insert), (1, Kind::Delete)].map(|(number, kind)| Command { number, kind, person: 1 });
    drop(night.start(&cluster, 0, &[]).await);
    fix.finish(&cluster, 0, None).await.unwrap();
    replace_disks(&cluster, &[0, 1]).await;
    assert_is_overtaken(night.finish(&cluster, 0, None).await);

    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    (0..PARTIES).for_each(|party| fs::remove_dir_all(cluster.path(party, "catalog")).unwrap());
    assert_is_overtaken(night.finish(&cluster.started(), 0, None).await);
}

/// Each of these parties in turn loses all that it has, and is rebuilt.
pub(super) async fn replace_disks(cluster: &Cluster, parties: &[usize]) {
    for &party in parties {
        cluster.kill_party(party);
        fs::remove_dir_all(cluster.path(party, "")).unwrap();
        cluster.start_party(party);
        cluster.await_ready();
        let inventory = || cluster.ledger(party).inventory.get()?.upgrade();
        eventually(async || inventory().is_some_and(|it| it.rebuilding().is_none())).await;
        list_batches(&cluster.hospitals[&1]).await.unwrap();
    }
}

#[tokio::test]
async fn a_start_that_only_one_party_has_heard_of_is_not_swapped_by_a_repeat_on_another_machine() {
    for has_heard_of_the_fix in [true, false] {
        let cluster = keyed_cluster();
        let [night, fix] =
            [(0, Kind::Insert), (1, Kind::Delete)].map(|(number, kind)| Command { number, kind, person: 1 });
        [1, 2].into_iter().for_each(|party| cluster.kill_party(party));
        drop(night.start(&cluster, 0, &[0]).await);
        drop(fix.start(&cluster, 0, if has_heard_of_the_fix { &[0] } else { &[] }).await);
        [1, 2].into_iter().for_each(|party| cluster.start_party(party));
        tokio::time::sleep(2 * START_PRECISION).await;
        cluster.await_ready();
        if has_heard_of_the_fix {
            assert_is_overtaken(night.finish(&cluster, 1, None).await);
            fix.finish(&cluster, 0, None).await.unwrap();
        } else {
            let both = async {
                let night = super::sequence::until_waiting(&cluster, night.run(&cluster, 1)).await;
                assert_is_overtaken(tokio::time::timeout(LONG / 2, fix.run(&cluster, 0)).await.unwrap());
                [night]
            };
            let [night] = super::sequence::without_merges(&cluster, both).await;
            night.await.unwrap();
        }
    }
}

/// See journal/bugs/W5501.
#[tokio::test]
async fn no_repeat_passes_a_later_change_after_all_disks_were_replaced() {
    for kinds in [[Kind::Insert, Kind::Refresh], [Kind::Refresh, Kind::Insert], [Kind::Insert, Kind::Delete]]
    {
        assert_is_overtaken(repeat_on_new_disks(kinds).await);
    }
}

/// The first command is interrupted and the second goes in. Once all disks are replaced, the first is repeated.
async fn repeat_on_new_disks(kinds: [Kind; 2]) -> Result<(), Failure> {
    let cluster = keyed_cluster();
    let [first, second] = [0, 1].map(|number| Command { number, kind: kinds[number], person: 1 });
    // Without workers it passes no check, and the parties forget it at their restart.
    (0..PARTIES).for_each(|party| cluster.kill_node(party, "worker"));
    tokio::select! {
        ending = first.run(&cluster, 0) => panic!("{ending:?}"),
        () = eventually(async || !cluster.ledger(0).intake.hospitals().is_empty()) => {}
    }
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    let cluster = cluster.started();
    second.finish(&cluster, 0, None).await.unwrap();
    replace_disks(&cluster, &[0, 1, 2]).await;
    first.finish(&cluster, 0, None).await
}

/// See journal/bugs/U14.
#[tokio::test]
async fn no_party_takes_an_offer_that_was_not_compared_with_the_latest_batches() {
    let cluster = Cluster::start();
    let (upload::Request::SubmitAt(batch, ..), objects) = batch_of_ones(&cluster, 1, 1) else {
        unreachable!()
    };
    let compared = |party| Some(comparison_of(&cluster.ledger(party).table_macs(&batch.name)));
    let outdated = [0, 1, 2].map(compared);
    cluster.upload(1, "copy", &[1]).await.unwrap();
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    for (party, outdated) in outdated.into_iter().enumerate() {
        let client =
            rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, party, Service::Storage);
        let offer = upload::Request::SubmitAt(batch.clone(), Stamp::default(), outdated);
        loop {
            match client.call(&offer, LONG).await.unwrap().unwrap() {
                Reply::CompareAgain => break,
                Reply::Missing(missing) => {
                    for object in missing {
                        let bytes = objects.iter().find(|it| it.commitment() == object.commitment).unwrap();
                        let part = Part { object, offset: 0, bytes: bytes.bytes().clone(), last: true };
                        client.call(&upload::Request::Put(part), LONG).await.unwrap().unwrap();
                    }
                }
                _ => {}
            }
            assert!(cluster.ledger(party).intake.arrived().iter().all(|(it, _)| *it.name() != batch.name));
        }
    }
}

/// See journal/bugs/B6080.
#[tokio::test]
async fn the_rewrite_of_a_refresh_whose_place_is_lost_refuses_no_later_upload() {
    let cluster = Cluster::start();
    cluster.refresh(1, "all", &[1, 2], &[3]).await.unwrap();
    cluster.correct(1, "list", trefoil_client::files::Action::Withdraw, &[1], None).await.unwrap();
    trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    for (party, lost) in
        (0..PARTIES).flat_map(|party| [(party, "catalog"), (party, "store/records/last-places")])
    {
        fs::remove_dir_all(cluster.path(party, lost)).unwrap();
    }
    cluster.started().upload(1, "night", &[4]).await.unwrap();
}

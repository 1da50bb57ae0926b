//! Random nights of one hospital's changes, against rows in the clear that take each change as it was sent.

use std::collections::BTreeSet;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use trefoil_client::files::{Action, Dialect, Export, Sources};
use trefoil_client::upload::{Duplicates, FullExport, Workspace};

use super::sequence::{until_waiting, without_merges};
use super::*;

const TEXTS: [char; 6] = ['a', 'b', 'c', 'd', 'e', 'f'];
/// Either may be the key by which rows are corrected. The second is always unique.
const KEYS: [&str; 2] = ["person", "id"];
const CHANGES_PER_NIGHT: usize = 4;

#[derive(Clone, Debug)]
struct Row {
    /// No other row has it.
    number: u64,
    keys: [char; 2],
    is_padded: [bool; 2],
}

#[derive(Clone, Debug)]
struct Sent {
    name: String,
    /// `None` if it only withdraws.
    action: Option<Action>,
    rows: Vec<Row>,
    key: usize,
    withdrawn: Option<String>,
}

impl Sent {
    async fn send(&self, cluster: &Cluster, hospital: u32) -> Result<(), Failure> {
        let profile = &cluster.hospitals[&hospital];
        if self.action.is_none() {
            return withdraw(profile, self.withdrawn.as_ref().unwrap()).await.map(drop);
        }
        let ((export, _file), workspace) = (self.export(hospital), Workspace::new(cluster.work_folder()));
        trefoil_client::upload::upload(profile, &self.name, export, Duplicates::Allow, &workspace, drop)
            .await
            .map(drop)
    }

    fn export(&self, hospital: u32) -> (Export, tempfile::NamedTempFile) {
        let line = |row: &Row| {
            let [person, id] =
                [0, 1].map(|it| format!("{:1$}", row.keys[it], 1 + usize::from(row.is_padded[it])));
            format!("{},{person},{id},{hospital},note\n", row.number)
        };
        let (file, lines) =
            (tempfile::NamedTempFile::new().unwrap(), String::from_iter(self.rows.iter().map(line)));
        fs::write(&file, format!("n,person,id,hospital_id,note\n{lines}")).unwrap();
        let export = Export {
            sources: Sources::Files(vec![(self.action.clone().unwrap(), file.path().into())]),
            dialect: Dialect { ignores_extra_columns: true, ..Dialect::default() },
            replaces: self.withdrawn.clone(),
        };
        (export, file)
    }

    fn names(&self, row: &Row, is_later: bool) -> bool {
        let has = |key: usize| self.rows.iter().any(|it| it.keys[key] == row.keys[key]);
        match self.action {
            Some(Action::Withdraw) => has(0),
            Some(Action::Update(_) | Action::Delete(_)) => is_later && has(self.key),
            _ => false,
        }
    }
}

/// The hospital's batches, each in its turn.
#[derive(Clone, Default)]
struct Clear(Vec<Sent>);

impl Clear {
    fn rows(&self) -> impl Iterator<Item = &Row> {
        let adding = self
            .0
            .iter()
            .enumerate()
            .filter(|(_, it)| matches!(it.action, Some(Action::Insert(_) | Action::Update(_))));
        adding.flat_map(move |(turn, batch)| {
            batch
                .rows
                .iter()
                .filter(move |row| !self.0.iter().enumerate().any(|(its, it)| it.names(row, its > turn)))
        })
    }

    /// Makes the change, unless two rows would then have one id.
    fn takes(&mut self, change: &Sent) -> bool {
        let (mut next, end) = (self.clone(), self.0.len());
        let withdrawn = self.0.iter().position(|it| Some(&it.name) == change.withdrawn.as_ref());
        next.0.splice(
            withdrawn.map_or(end..end, |it| it..it + 1),
            change.action.as_ref().map(|_| change.clone()),
        );
        let is_unique = BTreeSet::from_iter(next.rows().map(|it| it.keys[1])).len() == next.rows().count();
        if is_unique {
            *self = next;
        }
        is_unique
    }
}

fn random_night(random: &mut StdRng, clear: &Clear, night: usize, key: usize) -> Vec<Sent> {
    let mut earlier = Vec::from_iter(clear.0.iter().filter(|it| it.action != Some(Action::Withdraw)));
    earlier.shuffle(random);
    let change = |step: usize| {
        let on_rows =
            [Action::Insert, Action::Insert, Action::Update, Action::Delete].choose(random).unwrap();
        let old = earlier.pop_if(|_| random.random_ratio(1, 3));
        let action = match old {
            Some(old) => old.action.clone().filter(|_| random.random()),
            None if random.random_ratio(1, 8) => Some(Action::Withdraw),
            None => Some(on_rows("t".into())),
        };
        let mut texts = [TEXTS; 2];
        texts.iter_mut().for_each(|it| it.shuffle(random));
        let row = |row: usize| Row {
            number: (TEXTS.len() + 2 * (night * CHANGES_PER_NIGHT + step) + row) as u64,
            keys: texts.map(|it| it[row]),
            is_padded: random.random(),
        };
        let rows = (0..if action == Some(Action::Withdraw) { 1 } else { 2 }).map(row).collect();
        // The names sort against the order of sending.
        Sent {
            name: format!("{night}-{}", 9 - step),
            action,
            rows,
            key,
            withdrawn: old.map(|it| it.name.clone()),
        }
    };
    (0..CHANGES_PER_NIGHT).map(change).collect()
}

/// Refreshes with some of the rows that the hospital has sent, deleted ones too. It may bring a list, and end some.
async fn refresh_at_random(cluster: &Cluster, random: &mut StdRng, clear: &mut Clear, night: usize) {
    let (mut rows, mut ids) =
        (Vec::from_iter(clear.0.iter().flat_map(|it| it.rows.clone())), BTreeSet::new());
    rows.shuffle(random);
    rows.retain(|row| ids.insert(row.keys[1]));
    let sent = |name, action, rows: &[Row]| Sent {
        name,
        action: Some(action),
        rows: rows.into(),
        key: 0,
        withdrawn: None,
    };
    let all = sent(format!("{night}-all"), Action::Insert("t".into()), &rows);
    let list = sent(
        format!("{night}-all.opt-outs"),
        Action::Withdraw,
        &rows[..rows.len().min(random.random_range(0..2))],
    );
    clear.0.retain(|it| it.action == Some(Action::Withdraw));
    let ends = clear.0.extract_if(.., |_| random.random()).map(|it| it.name).collect();
    println!("{all:?} with {list:?} ends {ends:?}");

    let ((tables, _rows), (opt_outs, _list)) = (all.export(1), list.export(1));
    let (export, workspace) = (
        FullExport { tables, opt_outs: Some(opt_outs), ends, answering: None },
        Workspace::new(cluster.work_folder()),
    );
    let refreshing = trefoil_client::upload::refresh(
        &cluster.hospitals[&1],
        None,
        &all.name,
        export,
        Duplicates::Allow,
        &workspace,
        drop,
    );
    refreshing.await.map(drop).unwrap();
    clear.0.push(all);
    clear.0.extend(Some(list).filter(|it| !it.rows.is_empty()));
}

/// Gives all parties a network file with this schema, and perhaps an upload window that is open for an hour or more.
pub(in crate::ledger) async fn change_network(cluster: &mut Cluster, ddl: String, has_window: bool) {
    let hour = now_s() / 3600;
    cluster.network.upload_window =
        has_window.then(|| format!("{}:00-{}:00", hour % 24, (hour + 2) % 24).parse().unwrap());
    super::schemas::restart_with(cluster, &[0, 1, 2], &ddl);
    cluster.await_ready();
    for party in 0..PARTIES {
        eventually(async || cluster.ledger(party).ledger.wanted_schema().await == Ok(None)).await;
    }
}

/// Waits until no change waits, whether or not its command still runs. A merge anew takes along what waits in a window.
pub(super) async fn settle(cluster: &Cluster) {
    let waits = |party| {
        let ledger = cluster.ledger(party);
        let mut changes = ledger.intake.changes_of(1).0.into_iter();
        changes.any(|it| {
            !matches!(it.stage, Stage::Failed(_)) && !it.pending.is_settled_in(&ledger.log.history())
        })
    };
    while cluster.network.upload_window.is_some() && waits(0) {
        let (commit, after) = (cluster.ledger(0).commit.clone(), cluster.ledger(0).head().number);
        while commit.clone().remerge(after).await.unwrap().is_none() {}
    }
    eventually(async || !(0..PARTIES).any(waits)).await;
}

/// Some commands wait for their ending, some are interrupted and repeated, and some are given up. Returns the folders of the
/// batches that are not `taken`.
async fn run_night(cluster: &Cluster, random: &mut StdRng, changes: &[Sent], taken: &[bool]) -> Vec<Folder> {
    let judged = async |step: usize| match changes[step].send(cluster, 1).await {
        Ok(()) if taken[step] => {}
        Err(Failure::Refused(why)) if !taken[step] && why.contains("PRIMARY KEY") => {}
        ending => panic!("{:?} has ended in {ending:?}", changes[step]),
    };
    let sending = async {
        let (mut running, mut interrupted) = (Vec::new(), Vec::new());
        for step in 0..changes.len() {
            let first_try = until_waiting(cluster, judged(step)).await;
            match random.random_range(0..3) {
                0 => running.push(first_try),
                1 => interrupted.push(step),
                _ => {}
            }
        }
        for &step in interrupted.iter().rev() {
            running.push(until_waiting(cluster, judged(step)).await);
        }
        (running, cluster.ledger(0).intake.changes_of(1).0)
    };
    let (running, waiting) = without_merges(cluster, sending).await;
    tokio::join!(join_all(running), settle(cluster));
    let is_refused = |name: &str| changes.iter().zip(taken).any(|(it, taken)| !taken && it.name == name);
    waiting
        .iter()
        .filter_map(|it| it.pending.batch())
        .filter(|it| is_refused(&it.name.name))
        .map(|it| it.folder())
        .collect()
}

/// `SEED` draws another history, and `NIGHTS`, up to 30, makes it longer.
async fn check_history(columns: &str, has_refreshes: bool) {
    let setting = |name, usual: u64| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (seed, nights) = (setting("SEED", 0), setting("NIGHTS", 4));
    println!("SEED={seed}");
    let ddl = |key: usize| {
        format!(
            "CREATE TABLE t (n INT NOT NULL CHECK (n BETWEEN 0 AND 255), {columns}, UNIQUE (id));
            CREATE INDEX ON t (person); COMMENT ON TABLE t IS 'trefoil: key ({})';",
            KEYS[key]
        )
    };
    let mut cluster = Cluster::stopped(&ddl(1), trefoil_wire::Policy::Open).started();
    // Another hospital has every key.
    let rows = (0..)
        .zip(TEXTS)
        .map(|(number, text)| Row { number, keys: [text; 2], is_padded: [false; 2] })
        .collect();
    let others = Sent {
        name: "others".into(),
        action: Some(Action::Insert("t".into())),
        rows,
        key: 1,
        withdrawn: None,
    };
    others.send(&cluster, 2).await.unwrap();

    let (mut random, mut clear) = (StdRng::seed_from_u64(seed), Clear::default());
    for night in 0..nights as usize {
        let key = usize::from(random.random_ratio(2, 3));
        change_network(&mut cluster, ddl(key), random.random_ratio(1, 3) && !has_refreshes).await;
        if has_refreshes && night > 0 {
            refresh_at_random(&cluster, &mut random, &mut clear, night).await;
        }
        let changes = random_night(&mut random, &clear, night, key);
        let taken = Vec::from_iter(changes.iter().map(|it| clear.takes(it)));
        println!("{changes:?}: {taken:?}");
        let refused = run_night(&cluster, &mut random, &changes, &taken).await;

        let mut stored = cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await;
        let mut right = Vec::from_iter(clear.rows().chain(&others.rows).map(|it| it.number));
        [&mut stored, &mut right].into_iter().for_each(|it| it.sort());
        assert_eq!(stored, right);
        for shares in (0..PARTIES).map(|party| cluster.shares(party)) {
            eventually(async || {
                shares.list_all(refused.iter().copied().collect()).await.is_ok_and(|it| it.is_empty())
            })
            .await;
        }
    }
}

#[tokio::test]
async fn a_narrow_table_takes_random_changes_as_they_were_sent() {
    let texts = TEXTS.map(|it| format!("'{it}', '{it} '")).join(", ");
    let [person, id] = KEYS.map(|it| format!("{it} CHAR(2) NOT NULL CHECK ({it} IN ({texts}))"));
    check_history(&format!("{person}, {id}, hospital_id INT NOT NULL"), false).await;
}

#[tokio::test]
async fn a_wide_table_takes_random_changes_as_they_were_sent() {
    check_history(
        "person CHAR(6) NOT NULL, id CHAR(14) NOT NULL, hospital_id INT NOT NULL, note VARCHAR(70)",
        false,
    )
    .await;
}

#[tokio::test]
async fn a_table_without_hospitals_takes_random_changes_as_they_were_sent() {
    check_history("person CHAR(2) NOT NULL, id CHAR(3) NOT NULL", false).await;
}

#[tokio::test]
async fn random_changes_follow_random_refreshes() {
    check_history("person CHAR(2) NOT NULL, id CHAR(3) NOT NULL, hospital_id INT NOT NULL", true).await;
}

#[tokio::test]
async fn a_table_without_hospitals_takes_random_refreshes() {
    check_history("person CHAR(2) NOT NULL, id CHAR(3) NOT NULL", true).await;
}

//! All three parties go back, and a hospital does only what its commands print.

use trefoil_wire::Release;

use crate::restores::{DISKS, founded, offline, shell};
use crate::support::aged::{await_status, start_all};
use crate::support::eventually;
use crate::support::site::{COUNT, Site};

const FAULTY: &str = "upload --batch faulty visits=FILE";
const CORRECTED: &str = "upload --batch corrected --replaces faulty visits=FILE";
const LIST: &str = "withdraw --name list --patients FILE --wait";
const WITHDRAWAL: &str = "withdraw --batch one";
const NEW: &str = "upload --batch new visits=FILE";

/// A printed command, with the file that is called as its batch is.
fn filled_in(command: &str) -> String {
    let file = format!("{}.csv --work-dir work", command.split(' ').nth(2).unwrap());
    format!("{} --profile 1", command.replace("FILE", &file))
}

fn after_a_loss() -> Site {
    let mut site = founded(None);
    for (name, people) in [("faulty", "7 8 9 10 11"), ("corrected", "7 8"), ("list", "7"), ("new", "20")] {
        site.write(&format!("{name}.csv"), &format!("person\n{}\n", people.replace(' ', "\n")));
    }
    offline(&mut site, &format!("mkdir old; cp -a {DISKS} old"));
    _ = [FAULTY, CORRECTED, LIST, WITHDRAWAL].map(|it| site.ok(&filled_in(it)));
    go_back(&mut site);
    site
}

fn go_back(site: &mut Site) {
    offline(site, &format!("rm -r {DISKS}; cp -a old/* ."));
}

/// Checks that `batches` prints just these commands, and that each is refused before its turn.
fn repeat(site: &Site, commands: &[&str], rows: &str) {
    let said = site.expect("batches --profile 1", 4, "no longer has snapshot");
    let said = Vec::from_iter(said.split_whitespace().filter(|word| *word != "│")).join(" ");
    let printed = said.split_once("in this order:").unwrap().1.split("trefoil ").skip(1);
    assert_eq!(Vec::from_iter(printed.map(|it| it.split(" the ").next().unwrap())), commands);
    for (done, command) in commands.iter().enumerate() {
        for early in commands[done + 1..].iter().chain([&NEW]).filter(|it| *it != command) {
            site.expect(&filled_in(early), 2, "lost changes");
        }
        site.ok(&filled_in(command));
    }
    site.ok("batches --profile 1");
    assert_eq!(site.ok(&format!("{COUNT} ada")).lines().nth(1), Some(rows));
}

#[test]
fn lost_changes_come_again_in_their_order_and_before_any_other() {
    let mut site = after_a_loss();
    site.expect(&filled_in("upload --batch faulty visits=new.csv --work-dir work"), 2, "was lost");
    site.ok(&filled_in(FAULTY));
    site.expect(&filled_in("upload --batch corrected visits=FILE"), 2, "must replace");
    repeat(&site, &[CORRECTED, LIST, WITHDRAWAL], "1");
    site.ok(&filled_in(NEW));
    go_back(&mut site);
    repeat(&site, &[FAULTY, CORRECTED, LIST, WITHDRAWAL, NEW], "2");
}

#[test]
fn a_lost_batch_can_be_given_up_and_no_receipt_is_passed_over_for_its_signatures() {
    let site = after_a_loss();
    for file in shell(&site, "ls 1.notes/receipt-*").lines() {
        let mut saved: serde_json::Value = serde_json::from_str(&site.read(file)).unwrap();
        // As if party 1 had retired the key.
        saved["signatures"][1] = saved["signatures"][0].clone();
        site.write(file, &saved.to_string());
    }
    site.expect("batches --profile 1 --give-up new", 2, "no change");
    site.ok("batches --profile 1 --give-up faulty");
    repeat(&site, &["upload --batch corrected visits=FILE", LIST, WITHDRAWAL], "1");
}

#[test]
fn lost_shares_are_named_before_lost_changes_and_can_be_withdrawn() {
    let mut site = after_a_loss();
    offline(&mut site, "rm -r store-?/uploads/*");
    site.expect("batches --profile 1", 4, "The shares of \"one\" are lost");
    site.ok(&filled_in(WITHDRAWAL));
    repeat(&site, &[FAULTY, CORRECTED, LIST], "1");
}

/// Leaves in each receipt only what earlier releases saved.
fn strip_receipts(site: &Site) {
    for file in shell(site, "ls 1.notes/receipt-*").lines() {
        let mut saved: serde_json::Map<_, _> = serde_json::from_str(&site.read(file)).unwrap();
        saved.retain(|field, _| ["receipt", "signatures"].contains(&&field[..]));
        site.write(file, &serde_json::to_string(&saved).unwrap());
    }
}

#[test]
fn an_earlier_release_s_receipt_learns_from_the_log_what_its_batch_has_replaced() {
    let mut site = after_a_loss();
    shell(&site, "rm 1.notes/receipt-*");
    _ = [FAULTY, CORRECTED].map(|it| site.ok(&filled_in(it)));
    strip_receipts(&site);
    site.ok("batches --profile 1");
    go_back(&mut site);
    site.ok(&filled_in(FAULTY));
    site.expect(&filled_in("upload --batch corrected visits=FILE"), 2, "must replace");
    site.ok(&filled_in(CORRECTED));
    site.ok("batches --profile 1");

    site.write("1.notes/receipt-damaged.json", "");
    site.expect(&filled_in(NEW), 2, "Restore");
}

#[test]
fn a_repeated_list_stands_just_if_it_did_at_first() {
    let mut site = crate::releases::unpack("9cad2026");
    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    offline(&mut site, &format!("mkdir old; cp -a {DISKS} old"));
    let finalize = |site: &Site| {
        let finalized = format!("In force: {}, storing format {}", Release::own(), Release::own().stored);
        for (step, sign) in [("activate", "In force"), ("finalize", &finalized)] {
            let vote = |p| site.run(&format!("upgrade {step} {} --config coordinator-{p}", Release::own())).1;
            eventually(|| [0, 1, 2].map(vote).iter().all(|said| said.contains(sign)));
        }
    };
    let send = |site: &Site, person: u32| {
        site.write(&format!("list-{person}.csv"), &format!("person\n{person}\n"));
        site.write(
            &format!("{person}.csv"),
            &format!("person,day,ward,cost,code\n{person},2024-03-01,a,{person},530\n"),
        );
        site.ok(&filled_in(&format!("withdraw --name list-{person} --patients FILE --wait")));
        site.ok(&filled_in(&format!("upload --batch {person} visits=FILE")));
    };
    send(&site, 100);
    finalize(&site);
    send(&site, 200);

    go_back(&mut site);
    send(&site, 100);
    site.expect(&filled_in("withdraw --name list-200 --patients FILE"), 2, "finalize");
    go_back(&mut site);
    finalize(&site);
    _ = [100, 200].map(|person| send(&site, person));
    site.ok("batches --profile 1");
    for _ in 0..2 {
        site.expect("query --format csv --file wards.sql --profile ada", 0, "a,41,1700.00\n");
        site.ok("remerge --profile eve");
    }
}

#[test]
fn a_batch_that_was_acknowledged_with_a_repeated_key_comes_again_as_it_was() {
    let mut site = crate::releases::unpack("6f922d06-padded");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    let upload = |name| filled_in(&format!("upload --batch {name} visits=FILE"));
    for name in ["x", "y", "z"] {
        site.write(&format!("{name}.csv"), &format!("person,hospital_id,id\n{name},1,zz\n"));
    }
    site.write("free.csv", "id\nzz\n");
    site.ok(&upload("x"));
    offline(&mut site, &format!("mkdir old; cp -a {DISKS} old"));
    site.ok(&filled_in("upload --batch free --delete visits=FILE"));
    site.ok(&upload("y"));
    // The receipts become those of a release that has taken y beside x.
    shell(&site, "rm $(grep -l '\"free\"' 1.notes/receipt-*)");
    for file in shell(&site, "ls 1.notes/receipt-*").lines() {
        let mut saved: serde_json::Map<_, _> = serde_json::from_str(&site.read(file)).unwrap();
        saved.retain(|key, _| key == "receipt" || key == "signatures");
        site.write(file, &serde_json::to_string(&saved).unwrap());
    }
    for _ in 0..2 {
        go_back(&mut site);
        site.ok(&upload("y"));
        site.ok("batches --profile 1");
        site.expect(&upload("z"), 2, "PRIMARY");
    }
}

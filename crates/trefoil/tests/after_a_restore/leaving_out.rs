//! The operators name a hospital in `--without-hospitals`, each at a time of their own.

use super::*;

fn with_two_hospitals() -> Hospital {
    let it = Hospital::start(VISITS);
    it.upload("2", "theirs", "20,1");
    it.back_up();
    it
}

impl Hospital {
    fn name_hospital_2(&self, parties: &[usize]) {
        for party in parties {
            self.site.ok(&format!("{REOPEN} --without-hospitals 2 --config coordinator-{party}"));
        }
    }

    /// Restarts the nodes, which then act on their operators' words at once, and waits until those have lapsed.
    fn await_lapse(&mut self) {
        crate::restores::offline(&mut self.site, "true");
        for party in 0..3 {
            eventually(|| {
                self.site.read(&format!("coordinator-{party}.log")).contains("a hospital out has lapsed")
            });
        }
    }
}

/// See journal/bugs/L5101.
#[test]
fn a_hospital_that_has_answered_keeps_its_rows_when_the_third_operator_names_it() {
    let mut it = with_two_hospitals();
    it.two_go_back();
    it.act("1", "confirm --last-sent history");
    it.name_hospital_2(&[0, 1]);
    eventually(|| {
        let status = Ended::of(&mut it.site.command("status --profile ada"));
        status.stdout.matches("still has the rows of hospitals 2.").count() == 2
    });
    it.act("2", "confirm --last-sent theirs");
    it.name_hospital_2(&[2]);
    it.await_lapse();
    it.upload("1", "later", "8,1");
    assert_eq!(it.rows(), "5,1 6,1 7,1 8,1 20,1");
}

/// See journal/bugs/L5101.
#[test]
fn no_hospital_is_left_out_of_a_network_that_was_never_restored() {
    let mut it = with_two_hospitals();
    it.name_hospital_2(&[0, 1, 2]);
    it.await_lapse();
    it.upload("1", "later", "8,1");
    assert_eq!(it.rows(), "5,1 6,1 7,1 8,1 20,1");
}

/// See journal/bugs/X5103.
#[test]
fn a_silent_hospital_whose_list_is_lost_is_left_out_and_the_backups_become_whole() {
    let mut it = with_two_hospitals();
    it.upload("2", "more", "21,1");
    it.write_patients("out.csv", "20");
    it.act("2", "withdraw --name out --patients out.csv");
    it.two_go_back();
    it.act("1", "confirm --last-sent history");
    it.name_hospital_2(&[0, 1, 2]);
    eventually(|| it.rows() == "5,1 6,1 7,1");
    eventually(|| it.has_whole_backups());
}

/// See journal/bugs/X5105.
#[test]
fn a_refresh_that_waits_for_a_silent_hospital_s_lost_batch_goes_in_once_that_hospital_is_named() {
    let mut it = with_two_hospitals();
    it.upload("1", "night", "8,1");
    it.upload("2", "night", "21,1");
    it.two_go_back();
    it.present("5,1 6,1 7,1 8,1", "");
    let refresh = it.filled_in("1", REFRESH);
    eventually(|| {
        unwrapped(&Ended::of(&mut it.site.command(&it.line("1", &refresh))).stderr).contains("stays pending")
    });
    it.name_hospital_2(&[0, 1, 2]);
    it.act("1", &refresh);
    eventually(|| it.rows() == "5,1 6,1 7,1 8,1");
}

//! Which workers run which chunks of a query.
//!
//! A *lane* is one chunk's tasks in all of a job's stages that have the same number of chunks. It stays with one team,
//! so that each task finds its inputs in its own worker's memory. That team is the chunk's home, which has its stored
//! planes in its cache. But chunks do not divide evenly among workers, and workers are not equally fast. So a lane whose
//! home has a long backlog, or takes no work just now, goes to one of a few *second homes*, which come to cache the chunk too.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use trefoil_protocol::summary::GraphSummary;

use crate::crew::Chunk;
use crate::fleet::{Fleet, Team};

/// A lane moves only if it then ends sooner by this part of the usual backlog. A new second home has to read the store,
/// and so must gain twice that.
const MIN_GAIN: f64 = 0.05;
/// A team takes at most this part more than an even share of a job's lanes, and of the chunks into its cache.
const MAX_EXTRA_SHARE: f64 = 0.25;
/// Even so, any team may be a second home to this many chunks of a table.
const MIN_GUESTS: usize = 2;
/// A chunk may have this many second homes, and more if there are several teams for each chunk.
const SECOND_HOMES: usize = 3;
/// Second homes are remembered for so many numbers of chunks.
const MAX_SHAPES: usize = 256;

/// The second homes of all chunks, by the number of chunks and then by the chunk's own.
#[derive(Default)]
pub struct SecondHomes(BTreeMap<usize, BTreeMap<usize, Vec<Team>>>);

impl SecondHomes {
    /// A team for each of so many `chunks`, whose lanes each have this much `work`. It is added to their backlogs.
    fn deal(&mut self, chunks: usize, work: u64, fleet: &mut Fleet) -> Option<Vec<Team>> {
        let mut lanes = fleet.homes(chunks)?;
        lanes.iter().for_each(|team| fleet.add_backlog(team, work));
        if self.0.len() > MAX_SHAPES {
            self.0.clear();
        }
        let second_homes = self.0.entry(chunks).or_default();
        let mut deal = Deal::new(&lanes, work, second_homes, fleet);
        for (number, team) in lanes.iter_mut().enumerate().rev() {
            if (!fleet.takes_work(team)
                || fleet.backlog_ns(team, 0) > deal.even_backlog_ns * (1.0 + MIN_GAIN))
                && let Some(better) = deal.relieve(team, second_homes.entry(number).or_default(), fleet)
            {
                fleet.remove_backlog(team, work);
                fleet.add_backlog(&better, work);
                *team = better;
            }
        }
        Some(lanes)
    }
}

/// The moves of one job's lanes away from their homes.
struct Deal {
    teams: Vec<Team>,
    work: u64,
    even_backlog_ns: f64,
    /// How many of the lanes each team has, and the most that it may be brought to.
    lanes: HashMap<Team, usize>,
    max_lanes: usize,
    /// To how many chunks each team is a second home, and the most that it may be.
    guests: HashMap<Team, usize>,
    max_guests: usize,
    max_second_homes: usize,
}

impl Deal {
    fn new(lanes: &[Team], work: u64, second_homes: &mut BTreeMap<usize, Vec<Team>>, fleet: &Fleet) -> Self {
        fn count<'a>(teams: impl Iterator<Item = &'a Team>) -> HashMap<Team, usize> {
            let mut counts = HashMap::new();
            teams.for_each(|&team| *counts.entry(team).or_default() += 1);
            counts
        }
        for teams in second_homes.values_mut() {
            teams.retain(|team| fleet.backlog_ns(team, 0).is_finite());
        }
        let teams = fleet.teams();
        let share = lanes.len() as f64 / teams.len() as f64;
        Self {
            work,
            even_backlog_ns: fleet.even_backlog_ns(),
            lanes: count(lanes.iter()),
            max_lanes: (share * (1.0 + MAX_EXTRA_SHARE)).ceil() as usize,
            guests: count(second_homes.values().flatten()),
            max_guests: MIN_GUESTS.max((share * MAX_EXTRA_SHARE).ceil() as usize),
            max_second_homes: SECOND_HOMES + teams.len() / lanes.len().max(1),
            teams,
        }
    }

    /// The team to which a lane should move from its `home`, if any. A new one is added to `second_homes`.
    fn relieve(&mut self, home: &Team, second_homes: &mut Vec<Team>, fleet: &Fleet) -> Option<Team> {
        let at_home_ns = if fleet.takes_work(home) { fleet.backlog_ns(home, 0) } else { f64::INFINITY };
        let must_end_by = |gain: f64| at_home_ns - gain * self.even_backlog_ns;
        let mut better = self.soonest(second_homes.iter(), must_end_by(MIN_GAIN), fleet);
        if better.is_none() && second_homes.len() < self.max_second_homes {
            let has_room = |team: &&Team| self.guests.get(*team).is_none_or(|&n| n < self.max_guests);
            let team =
                self.soonest(self.teams.iter().filter(has_room), must_end_by(2.0 * MIN_GAIN), fleet)?;
            *self.guests.entry(team).or_default() += 1;
            second_homes.push(team);
            better = Some(team);
        }
        *self.lanes.entry(better?).or_default() += 1;
        self.lanes.entry(*home).and_modify(|lanes| *lanes -= 1);
        better
    }

    /// The one of `teams` on which a lane would end first, if that is within `limit_ns`.
    fn soonest<'a>(
        &self,
        teams: impl Iterator<Item = &'a Team>,
        limit_ns: f64,
        fleet: &Fleet,
    ) -> Option<Team> {
        let ends = teams.map(|team| (fleet.backlog_ns(team, self.work), team));
        let may_take =
            |team: &Team| fleet.is_fit(team) && self.lanes.get(team).is_none_or(|&n| n < self.max_lanes);
        let better = ends.filter(|(end_ns, team)| *end_ns < limit_ns && may_take(team));
        better.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, &team)| team)
    }
}

struct Lane {
    team: Team,
    work_left: u64,
}

/// One job's lanes, by the number of chunks. Those of each number are dealt when the first of them is needed.
#[derive(Default)]
pub struct Lanes(BTreeMap<usize, Vec<Lane>>);

impl Lanes {
    pub fn team(
        &mut self,
        chunk: Chunk,
        summary: &GraphSummary,
        second_homes: &mut SecondHomes,
        fleet: &mut Fleet,
    ) -> Option<Team> {
        if let Entry::Vacant(lanes) = self.0.entry(chunk.of) {
            let stages = summary.stages.iter().filter(|stage| stage.tasks.len() == chunk.of);
            let work_left = stages.map(|stage| stage.cost.work).sum();
            let teams = second_homes.deal(chunk.of, work_left, fleet)?;
            lanes.insert(teams.into_iter().map(|team| Lane { team, work_left }).collect());
        }
        self.lane(chunk).map(|lane| lane.team)
    }

    fn lane(&mut self, chunk: Chunk) -> Option<&mut Lane> {
        self.0.get_mut(&chunk.of)?.get_mut(chunk.number)
    }

    /// The rest of a lane follows a task that was placed elsewhere, since its own team was late or could not be reached.
    pub fn follow(&mut self, chunk: Chunk, team: Team, fleet: &mut Fleet) {
        if let Some(lane) = self.lane(chunk).filter(|lane| lane.team != team) {
            fleet.remove_backlog(&std::mem::replace(&mut lane.team, team), lane.work_left);
            fleet.add_backlog(&team, lane.work_left);
        }
    }

    /// Takes a task's `work` off its lane.
    pub fn advance(&mut self, chunk: Chunk, work: u64, fleet: &mut Fleet) {
        if let Some(lane) = self.lane(chunk) {
            let done = work.min(lane.work_left);
            lane.work_left -= done;
            fleet.remove_backlog(&lane.team, done);
        }
    }

    pub fn release(&mut self, fleet: &mut Fleet) {
        for lane in std::mem::take(&mut self.0).into_values().flatten() {
            fleet.remove_backlog(&lane.team, lane.work_left);
        }
    }
}

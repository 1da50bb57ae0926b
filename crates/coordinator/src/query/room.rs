//! The memory that the plans and results of all queries take at a coordinator, whether they wait, run or have ended.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use trefoil_store::upload::Failure;

/// For all researchers, and for one. The largest query is not counted, so one that is larger than these can still run.
const MAX_BYTES: u64 = 384 << 20;
const MAX_BYTES_EACH: u64 = MAX_BYTES / 2;
/// A query that takes less never waits. The bound on the number of queries is enough for these.
const NEGLIGIBLE_BYTES: u64 = 256 << 10;

/// The researcher and the bytes of each reservation, by its number.
type Reservations = BTreeMap<u64, (String, u64)>;

#[derive(Default)]
pub struct Room(watch::Sender<Reservations>);

/// It lasts until it is dropped.
pub struct Reservation {
    all: watch::Sender<Reservations>,
    number: u64,
    /// The folders of saved tables that the query holds for as long.
    pub(super) tables: Option<std::sync::Arc<super::tables::Claim>>,
}

impl Room {
    /// Waits until there is room for `bytes` more, unless none is given back for `max_wait`.
    pub async fn reserve(
        &self,
        researcher: &str,
        bytes: u64,
        max_wait: Duration,
    ) -> Result<Reservation, Failure> {
        let mut changes = self.0.subscribe();
        let full = |_| Failure::Unavailable("the plans and results of other queries leave no room".into());
        loop {
            if let Some(reservation) = self.try_reserve(researcher, bytes) {
                return Ok(reservation);
            }
            tokio::time::timeout(max_wait, changes.changed())
                .await
                .map_err(full)?
                .expect("the sender is ours");
        }
    }

    fn try_reserve(&self, researcher: &str, bytes: u64) -> Option<Reservation> {
        let mut reservation = None;
        self.0.send_if_modified(|all| {
            let counted = |is_chosen: &dyn Fn(&str) -> bool| {
                let sizes = all.values().filter(|it| is_chosen(&it.0)).map(|it| it.1).chain([bytes]);
                sizes.clone().sum::<u64>() - sizes.max().unwrap_or(0)
            };
            if bytes <= NEGLIGIBLE_BYTES
                || counted(&|_| true) <= MAX_BYTES && counted(&|owner| owner == researcher) <= MAX_BYTES_EACH
            {
                let number = all.last_key_value().map_or(0, |(last, _)| last + 1);
                all.insert(number, (researcher.to_owned(), bytes));
                reservation = Some(Reservation { all: self.0.clone(), number, tables: None });
            }
            // Nobody waits for less room.
            false
        });
        reservation
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all.send_modify(|all| _ = all.remove(&self.number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn queries_together_take_no_more_than_the_room() {
        let (room, large) = (Room::default(), MAX_BYTES_EACH / 2);
        let fill = |researcher| std::iter::from_fn(|| room.try_reserve(researcher, large)).collect();
        let [mut eves, adas, bobs]: [Vec<_>; 3] = ["eve", "ada", "bob"].map(fill);
        assert_eq!([eves.len(), adas.len(), bobs.len()], [3, 2, 0]);
        assert!(room.try_reserve("bob", NEGLIGIBLE_BYTES).is_some());
        assert!(room.reserve("bob", large, Duration::from_millis(1)).await.is_err());

        let (reserved, ()) = tokio::join!(room.reserve("bob", large, Duration::MAX), async { eves.clear() });
        assert!(reserved.is_ok());
    }
}

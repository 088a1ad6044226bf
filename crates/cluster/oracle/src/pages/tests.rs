use std::collections::BTreeMap;

use base::Timestamp;
use bytes::Bytes;
use storage::{Change, Visitor};

use super::*;

const CACHE_BYTES: usize = 64 << 10;

#[derive(Default)]
struct Store(BTreeMap<Vec<u8>, Vec<u8>>);

impl View for Store {
    fn get(&self, _: GroupId, _: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.0.get(key).cloned().map(Bytes::from))
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        let mut found = self
            .0
            .range(stretch.start.to_vec()..stretch.end.unwrap().to_vec());
        let _either_way = match stretch.direction {
            Direction::Ascending => found.try_for_each(|(key, value)| visitor(key, value)),
            Direction::Descending => found.rev().try_for_each(|(key, value)| visitor(key, value)),
        };
        Ok(())
    }
}

impl Store {
    /// Also checks the two counts that bound memory and disk.
    fn save(&mut self, pages: &mut Pages) {
        let mut batch = Batch::default();
        pages.save(self, &mut batch).unwrap();
        for (.., change) in batch.changes() {
            match change {
                Change::Put { key, value } => self.0.insert(key.into(), value.into()),
                Change::Delete { key } => self.0.remove(key),
                Change::Clear => unreachable!(),
            };
        }
        let stored = self.0.iter().filter(|it| it.0 != RETENTION_KEY);
        let bytes: usize = stored.map(|(key, value)| key.len() + value.len()).sum();
        assert_eq!(pages.stored_bytes(), bytes as u64);
        let memory: usize = pages.cache.values().map(Page::memory_bytes).sum();
        assert_eq!(
            (pages.cache_bytes, pages.order.len()),
            (memory, pages.cache.len())
        );
        assert!(memory <= CACHE_BYTES);
    }
}

fn ticket(number: u64) -> Ticket {
    Ticket(Timestamp(number))
}

fn record(number: u64) -> Record {
    match number % 7 {
        0 => Record::ABORT,
        1 => Record::INVALIDATED,
        _ => Record::commit(Timestamp(1_000_000_000 + number)),
    }
}

#[test]
fn memory_is_bounded_while_the_watermark_is_stuck_and_late_records_join_old_pages() {
    let (store, mut pages) = (&mut Store::default(), Pages::empty(CACHE_BYTES));
    for round in 0..50 {
        let (fresh, late) = (
            round * 2000..(round + 1) * 2000,
            round * 1000..(round + 1) * 1000,
        );
        for number in (fresh.filter(|it| it % 2 == 0)).chain(late.filter(|it| it % 2 == 1)) {
            assert_eq!(pages.outcome(store, ticket(number)).unwrap(), None);
            pages.insert(ticket(number), record(number));
        }
        store.save(&mut pages);
        if round % 10 == 5 {
            pages = Pages::load(store, CACHE_BYTES).unwrap();
        }
    }
    for number in (0..100_000).step_by(3) {
        let expected = (number % 2 == 0 || number < 50_000).then(|| record(number).outcome());
        assert_eq!(pages.outcome(store, ticket(number)).unwrap(), expected);
    }
}

#[test]
fn a_backlog_is_deleted_in_bounded_steps_and_only_below_the_watermark() {
    let (store, mut pages) = (&mut Store::default(), Pages::empty(CACHE_BYTES));
    let numbers = Vec::from_iter((1..=10_000).map(|it| it * 1000));
    (numbers.iter()).for_each(|&it| pages.insert(ticket(it), record(it)));
    store.save(&mut pages);
    pages.forget(ticket(numbers[9000]));
    let mut deleted = Vec::new();
    while let Some(end) = pages.next_deletion(store).unwrap() {
        let before = store.0.len();
        pages.delete_below(end);
        store.save(&mut pages);
        deleted.push(before - store.0.len());
    }
    assert_eq!(deleted, [MAX_PAGES_DELETED, MAX_PAGES_DELETED, 808]);
    let pages = Pages::load(store, CACHE_BYTES).unwrap();
    let outcome = |place: usize| pages.outcome(store, ticket(numbers[place])).unwrap();
    assert_eq!(outcome(8999), Some(Outcome::Forgotten));
    assert_eq!(outcome(9000), Some(record(numbers[9000]).outcome()));
}

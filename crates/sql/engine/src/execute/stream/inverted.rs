//! Searches an inverted index, with no statistics on which terms are rare.
//!
//! All the terms' lists are read side by side, a growing page at a time. A row that has `least` of
//! `n` terms is in one of any `n - least + 1` lists, so the search is over once so many have ended.
//! It therefore costs a small multiple of its rarest terms, however common the others are.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use async_trait::async_trait;
use futures_util::future::try_join_all;
use planner::{Fetch, Inverted, Operator};
use types::Value;

use super::read::Fetching;
use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::evaluate::with_slots;
use crate::execute::memory::MemoryReservation;
use crate::execute::{Context, Parameters, Row};

/// A question reads the lists that it must, and so many more among which to find the rarest.
const SPARE_TERMS: usize = 11;
/// Past either of these, the table is read some other way.
const MAX_TERMS: usize = 1024;
const MAX_KEY_BYTES: usize = 8 << 20;
const FIRST_PAGE_ROWS: usize = 64;

pub struct Searching {
    search: Rc<Inverted>,
    parameters: Parameters,
    state: State,
}

enum State {
    Unopened,
    Fetching(Box<Fetching>, MemoryReservation),
    Otherwise(Stream),
}

/// The lists of one question's terms.
struct Lists {
    /// In how many a row must be.
    least: usize,
    open: Vec<(Stream, Vec<Row>)>,
    /// In how many of those that have ended each key is.
    counts: BTreeMap<Row, usize>,
}

impl Lists {
    fn admits(&self, key: &Row) -> bool {
        self.counts.get(key).unwrap_or(&0) + self.open.len() >= self.least
    }

    /// Whether every key that it admits has been counted.
    fn is_decided(&self) -> bool {
        self.open.len() < self.least
    }

    /// Reads up to `page` more keys of each list, and says how many bytes those take.
    async fn advance(&mut self, cx: &Context<'_>, page: usize) -> Result<usize, Failure> {
        let pages = self.open.iter_mut().map(async |(stream, keys)| {
            let (goal, mut bytes) = (keys.len() + page, 0);
            while keys.len() < goal {
                let Some(rows) = stream.take(cx, goal - keys.len()).await? else {
                    return Ok((bytes, true));
                };
                bytes += rows
                    .iter()
                    .map(|it| types::row::held_bytes(it))
                    .sum::<usize>();
                keys.extend(rows);
            }
            Ok::<_, Failure>((bytes, false))
        });
        let pages = try_join_all(pages).await?;
        let mut endings = pages.iter().map(|it| it.1);
        for (_, keys) in self.open.extract_if(.., |_| endings.next() == Some(true)) {
            cx.breathe(keys.len());
            keys.into_iter()
                .for_each(|key| *self.counts.entry(key).or_default() += 1);
        }
        Ok(pages.iter().map(|it| it.0).sum())
    }
}

impl Searching {
    pub fn new(search: &Rc<Inverted>, parameters: &Parameters) -> Self {
        Self {
            search: search.clone(),
            parameters: parameters.clone(),
            state: State::Unopened,
        }
    }

    async fn open_lists(&self, cx: &Context<'_>, fetch: &Fetch) -> Result<Vec<Lists>, Failure> {
        let (mut all, mut room) = (Vec::new(), MAX_TERMS);
        for search in &self.search.searches {
            let operands = cx
                .evaluate_alone(&search.operands, &self.parameters)
                .await?;
            let question = search.class.question(search.place, search.test, &operands);
            let unread = question.least.saturating_sub(1 + SPARE_TERMS);
            let count = question.terms.len().saturating_sub(unread);
            if question.least == 0 || count > room {
                continue;
            }
            room -= count;
            let open = |term| {
                let parameters = with_slots(
                    &self.parameters,
                    [self.search.slot].into_iter(),
                    vec![Value::Integer(term)],
                );
                (Stream::open(&fetch.input, &parameters), Vec::new())
            };
            all.push(Lists {
                least: question.least - unread,
                open: question.terms.into_iter().take(count).map(open).collect(),
                counts: BTreeMap::new(),
            });
        }
        Ok(all)
    }

    /// The keys of the rows that may match, unless they are too many.
    async fn candidates(
        &self,
        cx: &Context<'_>,
        fetch: &Fetch,
    ) -> Result<Option<Vec<Row>>, Failure> {
        let mut all = self.open_lists(cx, fetch).await?;
        let (mut page, mut bytes) = (FIRST_PAGE_ROWS, 0);
        loop {
            if let Some(decided) = all.iter().find(|it| it.is_decided()) {
                let keys = decided
                    .counts
                    .keys()
                    .filter(|key| all.iter().all(|it| it.admits(key)));
                return Ok(Some(keys.cloned().collect()));
            }
            if all.is_empty() || bytes > MAX_KEY_BYTES / 2 {
                return Ok(None);
            }
            bytes += try_join_all(all.iter_mut().map(|it| it.advance(cx, page)))
                .await?
                .iter()
                .sum::<usize>();
            page *= 2;
        }
    }

    async fn open(&self, cx: &Context<'_>) -> Result<State, Failure> {
        let Operator::Fetch(fetch) = &self.search.fetch.operator else {
            unreachable!("the planner made it one")
        };
        let Some(keys) = self.candidates(cx, fetch).await? else {
            return Ok(State::Otherwise(Stream::open(
                &self.search.otherwise,
                &self.parameters,
            )));
        };
        let mut reservation = MemoryReservation::default();
        reservation.keep(cx, &keys)?;
        cx.note_activity(self.search.fetch.identity(), |activity| activity.loops += 1);
        let fetching = Fetching::new(fetch, &self.parameters).of_keys(VecDeque::from(keys));
        Ok(State::Fetching(fetching.into(), reservation))
    }
}

#[async_trait(?Send)]
impl Source for Searching {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if let State::Unopened = self.state {
            self.state = self.open(cx).await?;
        }
        match &mut self.state {
            State::Fetching(fetching, _keys) => {
                let rows = fetching.pull(cx, wanted).await?;
                let count = rows.as_ref().map_or(0, Vec::len);
                cx.note_activity(self.search.fetch.identity(), |activity| {
                    activity.rows += count
                });
                Ok(rows)
            }
            State::Otherwise(rows) => rows.take(cx, wanted).await,
            State::Unopened => Ok(None),
        }
    }
}

//! Lookup joins.
//!
//! Lookups cost in proportion to the left side, and hashing in proportion to the right. So a join
//! that has made many lookups also reads a little of the whole right side for every so many more, and
//! if that comes to an end it turns to hashing. Neither size need be known.
//!
//! Where no key leads to the partners, each lookup costs about as much as the whole, and it turns after a few.

use std::collections::VecDeque;
use std::rc::Rc;

use async_trait::async_trait;
use base::HashMap;
use planner::{HashJoin, LookupJoin, Together};
use resources::Share;
use types::{Array, Expr, row};

use super::join::Hashing;
use super::matching::{Hashed, goes_alone, joined};
use super::{Pace, Pulled, Source, Stream};
use crate::Failure;
use crate::execute::evaluate::with_slots;
use crate::execute::gather::Repeats;
use crate::execute::memory::MemoryReservation;
use crate::execute::{Context, Parameters, Row};

/// For so many lookups, and rows that they find, a page of the right side is read at each shard.
const WORK_FOR_A_PAGE: usize = 4096;
const MAX_KEYLESS_LOOKUPS: usize = 4;

type Partners = Rc<(Vec<Row>, MemoryReservation)>;

pub struct LookingUp {
    join: Rc<LookupJoin>,
    parameters: Parameters,
    left: Stream,
    arguments: Vec<Expr>,
    pace: Pace,
    waiting: VecDeque<(Row, Partners)>,
    /// How many of its partners the first of those has gone out with.
    given: usize,
    share: Share,
    /// How many more left rows it may look up before it must turn.
    lookups_left: usize,
    turning: Option<Box<Turning>>,
    hashed: Option<Box<Hashing>>,
}

/// The whole right side, as far as it has been read.
struct Turning {
    join: Rc<HashJoin>,
    rest: Stream,
    hashed: Hashed,
    /// What has been done by lookups since its last page.
    work: usize,
}

enum Progress {
    Partial,
    Whole,
    TooLarge,
}

impl Turning {
    async fn read_on(
        &mut self,
        cx: &Context<'_>,
        parameters: &Parameters,
    ) -> Result<Progress, Failure> {
        let rounds = self.work / WORK_FOR_A_PAGE;
        self.work %= WORK_FOR_A_PAGE;
        for _ in 0..rounds * cx.run.reader()?.shards(None).len() {
            let Some(rows) = self.rest.pull(cx, cx.batch_rows()).await? else {
                return Ok(Progress::Whole);
            };
            cx.breathe(rows.len());
            self.hashed
                .extend(cx, &self.join.right_key, rows, parameters)
                .await?;
            if !self.hashed.is_affordable(cx) {
                return Ok(Progress::TooLarge);
            }
        }
        Ok(Progress::Partial)
    }
}

impl LookingUp {
    pub fn new(join: &Rc<LookupJoin>, parameters: &Parameters) -> Self {
        let turning = |join: &Rc<HashJoin>| {
            Box::new(Turning {
                join: join.clone(),
                rest: Stream::open(&join.right, parameters),
                hashed: Hashed::default(),
                work: 0,
            })
        };
        Self {
            join: join.clone(),
            parameters: parameters.clone(),
            left: Stream::open(&join.left, parameters),
            arguments: (join.bindings.iter().map(|(_, it)| it.clone())).collect(),
            pace: Pace::new(),
            waiting: VecDeque::new(),
            given: 0,
            share: Share::default(),
            lookups_left: if join.is_keyless {
                MAX_KEYLESS_LOOKUPS
            } else {
                usize::MAX
            },
            turning: (join.instead.as_ref().filter(|_| !join.is_keyless)).map(turning),
            hashed: None,
        }
    }

    async fn look_up(&mut self, cx: &Context<'_>, rows: Vec<Row>) -> Result<(), Failure> {
        let (join, parameters) = (&self.join, &self.parameters);
        let calls = cx.evaluate(&self.arguments, &rows, parameters).await?;
        let find = |arguments| async {
            let slots = join.bindings.iter().map(|(slot, _)| *slot);
            let parameters = cx.for_outer_row(parameters, slots, arguments);
            let mut right = Stream::open(&join.right, &parameters);
            Ok(Rc::new(match join.pairing.kind.gives_pairs() {
                true => right.collect(cx).await?,
                false => (
                    right.take(cx, 1).await?.unwrap_or_default(),
                    MemoryReservation::default(),
                ),
            }))
        };
        let is_narrow = || calls.iter().map(|it| row::held_bytes(it)).sum::<usize>() <= Pace::BYTES;
        let found = match &join.together {
            Some(together) if calls.len() > 1 && is_narrow() => {
                self.look_up_together(cx, together, calls).await?
            }
            _ => {
                cx.look_up_each(calls, Repeats::of(&join.right), find)
                    .await?
            }
        };
        self.account(cx, &rows, &found)?;
        self.waiting.extend(rows.into_iter().zip(found));
        Ok(())
    }

    async fn look_up_together(
        &self,
        cx: &Context<'_>,
        together: &Together,
        calls: Vec<Row>,
    ) -> Result<Vec<Partners>, Failure> {
        let values = Vec::from_iter(calls.into_iter().flatten());
        let mut found = HashMap::from_iter(
            values
                .iter()
                .map(|it| (it.clone(), (Vec::new(), MemoryReservation::default()))),
        );
        let array = Array::list(together.ty, found.keys().cloned().collect())?;
        let parameters = with_slots(
            &self.parameters,
            [together.slot].into_iter(),
            vec![array.into()],
        );
        let mut right = Stream::open(&together.right, &parameters);
        while let Some(rows) = right.next(cx).await? {
            for mut row in rows {
                if let Some((partners, reservation)) = row.pop().and_then(|it| found.get_mut(&it))
                    && (partners.is_empty() || self.join.pairing.kind.gives_pairs())
                {
                    reservation.keep(cx, std::slice::from_ref(&row))?;
                    partners.push(row);
                }
            }
        }
        let found = HashMap::from_iter(found.into_iter().map(|(value, it)| (value, Rc::new(it))));
        Ok(values.iter().map(|it| found[it].clone()).collect())
    }

    /// Counts what a batch has found, and sizes the next by that.
    fn account(
        &mut self,
        cx: &Context<'_>,
        rows: &[Row],
        found: &[Partners],
    ) -> Result<(), Failure> {
        let total = |size: fn(&(Vec<Row>, MemoryReservation)) -> usize| -> usize {
            found
                .iter()
                .map(|it| size(it).div_ceil(Rc::strong_count(it)))
                .sum()
        };
        // A large find has counted itself. Small ones add up.
        let left_bytes: usize = rows.iter().map(|it| row::held_bytes(it)).sum();
        cx.hold(
            &mut self.share,
            left_bytes + total(|it| it.1.uncounted_bytes()),
        )?;
        self.pace.note(found.len(), total(|it| it.1.bytes()));
        if let Some(turning) = &mut self.turning {
            turning.work += total(|it| 1 + it.0.len());
        }
        Ok(())
    }

    async fn try_turning(&mut self, cx: &Context<'_>) -> Result<(), Failure> {
        if self.lookups_left == 0 && self.hashed.is_none() {
            self.turn(None);
        }
        let is_due = |it: &mut Box<Turning>| it.work >= WORK_FOR_A_PAGE;
        let Some(mut turning) = self.turning.take_if(is_due) else {
            return Ok(());
        };
        match turning.read_on(cx, &self.parameters).await? {
            Progress::Partial => self.turning = Some(turning),
            Progress::TooLarge => {}
            Progress::Whole => self.turn(Some(turning.hashed)),
        }
        Ok(())
    }

    fn turn(&mut self, right: Option<Hashed>) {
        let unopened = Stream::open(&self.join.left, &self.parameters);
        let left = std::mem::replace(&mut self.left, unopened);
        let join = self.join.instead.as_ref().expect("only then does it turn");
        self.hashed = Some(Hashing::taking_over(join, &self.parameters, left, right).into());
    }
}

#[async_trait(?Send)]
impl Source for LookingUp {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if self.waiting.is_empty() {
            self.try_turning(cx).await?;
            if let Some(hashed) = &mut self.hashed {
                return hashed.pull(cx, wanted).await;
            }
            let most = self.pace.limit(wanted).min(self.lookups_left);
            let Some(rows) = self.left.take(cx, most).await? else {
                return Ok(None);
            };
            self.lookups_left -= rows.len();
            self.look_up(cx, rows).await?;
        }
        let (pairing, mut rows) = (&self.join.pairing, Vec::new());
        while let Some((left, partners)) = self.waiting.front() {
            let (partners, room) = (&partners.0, cx.batch_rows().saturating_sub(rows.len()));
            if pairing.kind.gives_pairs() {
                let rest = &partners[self.given..];
                rows.extend(rest.iter().take(room).map(|it| joined(pairing, left, it)));
                if rest.len() > room {
                    self.given += room;
                    break;
                }
            }
            if goes_alone(pairing.kind, !partners.is_empty()) {
                rows.push(joined(pairing, left, &[]));
            }
            self.waiting.pop_front();
            self.given = 0;
        }
        Ok(Some(rows))
    }
}

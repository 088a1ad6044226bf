//! Hash joins. Like every join, each gives its rows in the order of the left side.

use std::rc::Rc;

use async_trait::async_trait;
use planner::{HashJoin, JoinKind};
use resources::spill::Reordered;

use super::band::{BandIndex, spans_of};
use super::matching::{Hashed, Matching, goes_alone};
use super::spilled_join::SpilledJoin;
use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::{Context, Parameters};

pub struct Hashing {
    join: Rc<HashJoin>,
    parameters: Parameters,
    left: Stream,
    right: Right,
}

enum Right {
    Unread,
    Hashed(Matching),
    /// It did not fit, and these are all the rows of the join.
    Spilled(Reordered),
}

impl Hashing {
    pub fn new(join: &Rc<HashJoin>, parameters: &Parameters) -> Self {
        Self {
            join: join.clone(),
            parameters: parameters.clone(),
            left: Stream::open(&join.left, parameters),
            right: Right::Unread,
        }
    }

    /// One that takes over the rest of the left rows from another join, and the right ones if it has read them.
    pub fn taking_over(
        join: &Rc<HashJoin>,
        parameters: &Parameters,
        left: Stream,
        right: Option<Hashed>,
    ) -> Self {
        Self {
            left,
            right: right.map_or(Right::Unread, |it| Right::Hashed(Matching::new(it))),
            ..Self::new(join, parameters)
        }
    }

    async fn read_right(&mut self, cx: &Context<'_>) -> Result<Right, Failure> {
        let (join, parameters) = (&*self.join, &self.parameters);
        let (mut hashed, mut input) = (Hashed::default(), Stream::open(&join.right, parameters));
        // Spilling reads every left row, wanted or not.
        let can_spill = !join.right_key.is_empty() && !join.left.has_effects;
        while let Some(rows) = input.next(cx).await? {
            hashed.extend(cx, &join.right_key, rows, parameters).await?;
            if hashed.reservation.must_spill(cx, can_spill)? {
                input.put_back(cx, std::mem::take(&mut hashed).rows);
                let spilled = SpilledJoin {
                    cx,
                    join,
                    parameters,
                };
                return Box::pin(spilled.run(&mut self.left, &mut input))
                    .await
                    .map(Right::Spilled);
            }
        }
        let mut matching = Matching::new(hashed);
        if let Some(band) = &join.band {
            matching.band = BandIndex::of(cx, band, &mut matching.right, parameters).await?;
        }
        Ok(Right::Hashed(matching))
    }
}

#[async_trait(?Send)]
impl Source for Hashing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let (join, parameters) = (&*self.join, &self.parameters);
        let matching = match &mut self.right {
            Right::Hashed(matching) => matching,
            Right::Spilled(rows) => return Ok(rows.take(wanted).await?),
            Right::Unread => {
                match self.left.take(cx, wanted).await? {
                    Some(rows) => self.left.put_back(cx, rows),
                    None if matches!(join.pairing.kind, JoinKind::Right | JoinKind::Full) => {}
                    None => return Ok(None),
                }
                self.right = self.read_right(cx).await?;
                return self.pull(cx, wanted).await;
            }
        };
        if matching.waiting() == 0 {
            let left_matters =
                !matching.right.buckets.is_empty() || goes_alone(join.pairing.kind, false);
            let rows = match left_matters {
                true => self.left.take(cx, wanted).await?,
                false => None,
            };
            let Some(rows) = rows else {
                return Ok(matching.sweep(&join.pairing, cx.batch_rows()));
            };
            let keys = cx.evaluate(&join.left_key, &rows, parameters).await?;
            let spans = match join.band.as_ref().filter(|_| matching.band.is_some()) {
                Some(band) => spans_of(cx, &band.left, &rows, parameters).await?,
                None => None,
            };
            let mut spans = spans.into_iter().flatten();
            for (row, key) in rows.into_iter().zip(keys) {
                matching.add_within(row, &key, spans.next(), None);
            }
        }
        matching.step(cx, join, parameters).await.map(Some)
    }
}

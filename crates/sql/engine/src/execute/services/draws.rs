//! Keeps the numbers that a statement has drawn from sequences, in case it is run again unseen.
//!
//! Its second run is given the same numbers, so that a lone client sees no gaps. But only if nobody
//! has drawn from that sequence since: numbers that are drawn under a lock must follow its order.

use std::collections::VecDeque;
use std::rc::Rc;

use catalog::Sequence;
use types::sequence::{Position, Run};

/// Later draws are not kept.
const MAX_DRAWS: usize = 256;

#[derive(Default)]
pub struct Draws {
    made: Vec<Draw>,
    /// What an earlier run drew, and this one has yet to.
    returned: VecDeque<Draw>,
    /// What a batch drew that has been undone. Its statements take these as they are run one by one.
    spares: Vec<Draw>,
}

/// The draws that were made before a batch began.
pub struct EarlierDraws(Vec<Draw>);

struct Draw {
    sequence: Rc<Sequence>,
    wanted: u64,
    run: Run,
}

impl Draws {
    pub fn note(&mut self, sequence: &Rc<Sequence>, wanted: u64, run: Run) {
        if self.made.len() < MAX_DRAWS {
            self.made.push(Draw {
                sequence: sequence.clone(),
                wanted,
                run,
            });
        }
    }

    /// The numbers that an earlier run got at this point, if it asked for the same. They may be
    /// used only if their sequence still stands at the position that comes with them: the end of
    /// all that it drew from here on without a break.
    pub fn repeat(&mut self, sequence: &Rc<Sequence>, wanted: u64) -> Option<(Run, Position)> {
        self.spares.retain(|it| it.run.count_left() > 0);
        let mut spares = self.spares.iter_mut().filter(|it| it.sequence == *sequence);
        if let Some(Draw { run: first, .. }) = spares.next() {
            let last = spares.fold(
                *first,
                |last, it| if it.run.follows(last) { it.run } else { last },
            );
            return Some((first.split_off(wanted), last.end()));
        }
        let draw = self.returned.pop_front()?;
        if draw.sequence != *sequence || draw.wanted != wanted {
            // Those that are left would now be out of order.
            self.returned.clear();
            return None;
        }
        let mut last = draw.run;
        for later in self.returned.iter().filter(|it| it.sequence == *sequence) {
            if later.run.follows(last) || base::planted!("reuse-numbers-around-anothers") {
                last = later.run;
            }
        }
        Some((draw.run, last.end()))
    }

    /// Nothing that was drawn since the last [`keep`](Self::keep) has been used after all.
    pub fn take_back(&mut self) {
        self.forget_spares();
        (self.made.drain(..).rev()).for_each(|draw| self.returned.push_front(draw));
    }

    pub fn begin_batch(&mut self) -> EarlierDraws {
        EarlierDraws(std::mem::take(&mut self.made))
    }

    /// Unless the batch `stands`, what it has drawn becomes spare.
    pub fn end_batch(&mut self, EarlierDraws(earlier): EarlierDraws, stands: bool) {
        let own = std::mem::replace(&mut self.made, earlier);
        match stands {
            true => self
                .made
                .extend(own.into_iter().take(MAX_DRAWS - self.made.len())),
            false => drop(self.spares.splice(..0, own)),
        }
    }

    /// For when a sequence is moved, perhaps to the very place where the spare numbers end.
    pub fn forget_spares(&mut self) {
        self.spares.clear();
    }

    /// What has been drawn so far may have been used.
    pub fn keep(&mut self) {
        self.made.clear();
    }
}

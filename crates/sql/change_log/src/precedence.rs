//! A topological sort of numbered events, in about 16 bytes for each.

use changefeed::Part;

/// Which events must come before which.
#[derive(Default)]
pub struct Precedence {
    /// Each event, with one that frees a key which it takes.
    edges: Vec<(u32, u32)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Unseen,
    Waiting,
    /// It has freed its keys, and still waits for others.
    Departed,
    Done,
}

impl Precedence {
    pub fn add(&mut self, taker: u32, holder: u32) {
        self.edges.push((taker, holder));
    }

    /// The most memory that a sort of `count` events takes.
    pub fn size_bytes(&self, count: u32) -> usize {
        size_of::<(u32, u32)>() * self.edges.capacity()
            + (size_of::<Progress>() + size_of::<u32>()) * count as usize
    }

    /// Visits each of `count` events after its holders, by a depth-first search. One of each cycle is
    /// visited twice: as it frees its keys, and as it takes others.
    pub fn sort(mut self, count: u32, mut visit: impl FnMut(u32, Part)) {
        self.edges.sort_unstable();
        let (mut progress, mut path) = (vec![Progress::Unseen; count as usize], Vec::new());
        for first in 0..count {
            path.extend((progress[first as usize] == Progress::Unseen).then_some(first));
            while let Some(&event) = path.last() {
                base::effort::progress(size_of::<Self>());
                let own = &mut progress[event as usize];
                if *own == Progress::Unseen {
                    *own = Progress::Waiting;
                }
                let holds = |it: &u32| {
                    matches!(progress[*it as usize], Progress::Unseen | Progress::Waiting)
                };
                match self.holders_of(event).find(holds) {
                    Some(holder) if progress[holder as usize] == Progress::Unseen => {
                        path.push(holder)
                    }
                    Some(holder) => {
                        progress[holder as usize] = Progress::Departed;
                        visit(holder, Part::Departure);
                    }
                    None => {
                        let last = std::mem::replace(&mut progress[event as usize], Progress::Done);
                        let has_departed = last == Progress::Departed;
                        visit(
                            event,
                            if has_departed {
                                Part::Arrival
                            } else {
                                Part::Whole
                            },
                        );
                        path.pop();
                    }
                }
            }
        }
    }

    fn holders_of(&self, event: u32) -> impl Iterator<Item = u32> {
        let rest = &self.edges[self.edges.partition_point(|it| it.0 < event)..];
        rest.iter()
            .take_while(move |it| it.0 == event)
            .map(|it| it.1)
    }
}

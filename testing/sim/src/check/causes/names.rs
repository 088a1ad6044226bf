//! The causes of being told that an index, a column or a constraint exists, or that it does not.

use std::ptr;
use std::time::Duration;

use super::Case;
use super::attempt::{Attempt, Step};
use super::footprint::{Access, Words};

const KEY_SUFFIX: &str = "_pkey";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    There,
    Gone,
}

impl Case<'_> {
    /// Whether the name that `message` complains of may have been as `told`: someone may have made
    /// it so, and nobody had certainly changed that since.
    pub(super) fn may_have_been(&self, told: Presence, message: &str) -> bool {
        let mut name = message.split('"').nth(1).unwrap_or_default().to_owned();
        if message.starts_with("multiple primary keys") {
            name += KEY_SUFFIX;
        }
        let others = self.attempts.iter().filter(|it| !ptr::eq(*it, self.victim));
        let effects = |attempt| effects(attempt, &name, self.failed.ended);
        let undoings = others.clone().filter(|it| {
            it.has_certainly_committed()
                && it.ended() <= self.victim.began()
                && effects(it).last().is_some_and(|last| last != told)
        });
        let undone = undoings.map(Attempt::began).max();
        let still_stands = |doer: &Attempt<'_>| {
            let done = match doer.was_left_running() {
                true => self.run.settled(doer),
                false => doer.ended(),
            };
            done > self.victim.began() || doer.commit().is_some() && Some(done) > undone
        };
        let own = effects(self.victim).filter(|it| *it == told);
        let mut doers = others.filter(|it| effects(it).any(|effect| effect == told));
        // The statement that failed is one of the victim's own.
        told == Presence::Gone && undone.is_none() || own.count() > 1 || doers.any(still_stands)
    }
}

/// What the statements that `attempt` had sent by `moment` do to `name`, in order.
fn effects<'a>(
    attempt: &'a Attempt<'a>,
    name: &'a str,
    moment: Duration,
) -> impl Iterator<Item = Presence> {
    let defines = |it: &&Step<'_>| it.footprint.access == Access::Define;
    let definitions = attempt.steps_by(moment).filter(defines);
    definitions.filter_map(move |it| effect(&it.words, name))
}

fn effect(words: &Words, name: &str) -> Option<Presence> {
    let is_its_table = (name.strip_suffix(KEY_SUFFIX)).is_some_and(|table| words.has(table));
    if is_its_table && words.has("primary") {
        Some(Presence::There)
    } else if is_its_table && words.has("create") || words.has(name) && words.has("drop") {
        Some(Presence::Gone)
    } else {
        (words.has(name) && (words.has("add") || words.has("create"))).then_some(Presence::There)
    }
}

//! Moves a sequence, in one round of the log and with no lock.
//!
//! Its position is a row that is overwritten in place, so copies and splits carry it like any
//! other. Each request starts from the one before, logged or not, and is answered once it is logged
//! itself. If it commits then so has that one, so no number is given twice, or out of order.

use std::rc::Rc;

use base::{Key, Timestamp};
use value::SqlError;
use value::sequence::{Position, Run};

use crate::leader::Leader;
use crate::machine::Command;
use crate::protocol::{Advance, Motion, Refusal};
use crate::versions::{RowWrite, Version};

/// A sequence's row as it will be once some proposals have been applied.
pub struct Proposed {
    /// It bears the timestamp of the last [`Motion::Jump`].
    version: Version,
    unapplied: usize,
}

pub async fn advance(
    leader: Rc<Leader>,
    Advance {
        key,
        progression,
        motion,
    }: Advance,
) -> Result<(Position, Option<Run>), Refusal> {
    let stored = || leader.node.host.or_halt(leader.versions().latest(&key));
    if let Motion::Stay = motion {
        leader.leadership.confirm().await?;
        return Ok((position_in(&stored())?.unwrap_or(progression.origin), None));
    }
    let proposed = (leader.sequences.borrow().get(&key)).map(|it| it.version.clone());
    let before =
        (proposed.filter(|_| !base::planted!("draw-from-what-is-applied"))).or_else(stored);
    let mut position = position_in(&before)?.unwrap_or(progression.origin);
    let mut jumped = before.as_ref().map_or(Timestamp::ZERO, |it| it.committed);
    let mut run = None;
    match motion {
        Motion::Draw(wanted) => run = progression.draw(&mut position, wanted),
        Motion::Jump(to, at) if at > jumped => (position, jumped) = (to, at),
        Motion::Jump(..) | Motion::Stay => {}
    }
    let write = RowWrite {
        row: Some(position.encode()),
        // A version that is replaced by one of its own age leaves no history.
        replaces: before.map(|it| Version {
            committed: jumped,
            row: it.row,
        }),
    };
    overwrite(&leader, &key, write, jumped).await?;
    Ok((position, run))
}

fn position_in(version: &Option<Version>) -> Result<Option<Position>, SqlError> {
    let row = version.as_ref().and_then(|version| version.row.as_deref());
    row.map(Position::decode).transpose()
}

async fn overwrite(
    leader: &Leader,
    key: &Key,
    write: RowWrite,
    committed: Timestamp,
) -> Result<(), Refusal> {
    let row = write.row.clone();
    let earlier = leader.sequences.borrow_mut().remove(key);
    let proposed = Proposed {
        version: Version { committed, row },
        unapplied: earlier.map_or(0, |it| it.unapplied) + 1,
    };
    leader.sequences.borrow_mut().insert(key.clone(), proposed);
    let command = Command::Overwrite(Box::new((key.clone(), write, committed)));
    let logged = leader.log(&command);
    if base::planted!("answer-a-draw-before-it-is-logged") {
        return Ok(());
    }
    logged.await?;
    let mut sequences = leader.sequences.borrow_mut();
    let proposed = sequences.get_mut(key).expect("this proposal is counted");
    proposed.unapplied -= 1;
    if proposed.unapplied == 0 {
        sequences.remove(key);
    }
    Ok(())
}

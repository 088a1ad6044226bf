//! Locks, changes and prepares a blind transaction's rows, all for one message.

use std::rc::Rc;

use crate::leader::Leader;
use crate::protocol::{Caller, Footing, Fused, Prepare, Refusal, Write};
use crate::verbs::prepare;
use crate::verbs::write::{IfLocked, write_rows};

pub async fn fused(leader: Rc<Leader>, Fused { txn, home, changes }: Fused) -> Result<(), Refusal> {
    let write = Write {
        caller: Caller {
            txn,
            progress: None,
        },
        footing: Footing::Latest,
        changes,
    };
    let (progress, _) = write_rows(&leader, write, IfLocked::Refuse).await?;
    prepare(
        leader,
        Prepare {
            txn,
            progress,
            home,
        },
    )
    .await
}

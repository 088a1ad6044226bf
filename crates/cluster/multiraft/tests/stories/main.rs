//! Simulated nodes, running a toy state machine that checks every step that it takes.

mod chaos;
mod cluster;
mod demotions;
mod disks;
mod five;
mod leading;
mod moves;
mod plan;
#[cfg(debug_assertions)]
mod planted;
mod restarts;
mod snapshots;
mod toy;

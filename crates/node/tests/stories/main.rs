//! Whole clusters under the simulator: how they are founded, joined, restarted and explained.

mod cluster;
mod disks;
mod founding;
mod joining;
mod serving;
mod status;

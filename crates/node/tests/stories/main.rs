//! Whole clusters under the simulator: how they are founded, joined, restarted and explained.

mod cluster;
mod disks;
mod founding;
mod joining;
mod leaving;
mod scale;
mod oracles;
mod serving;
mod status;

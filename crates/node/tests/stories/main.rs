//! Whole clusters under the simulator: how they are founded, joined, restarted and explained.

mod cluster;
mod disks;
mod founding;
mod joining;
mod last_copy;
mod leaving;
mod oracles;
mod scale;
mod serving;
mod status;

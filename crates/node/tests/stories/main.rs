//! Whole clusters under the simulator: how they are founded, joined, restarted and explained.

mod clocks;
mod cluster;
mod cold_copies;
mod cores;
mod disks;
mod feeds;
mod format;
mod founding;
mod four_disks;
mod full_disks;
mod generations;
mod joining;
mod known_bugs;
mod last_copy;
mod last_map;
mod last_of_a_split;
mod leaving;
mod lost_definitions;
mod oracles;
mod rot;
mod scale;
mod serving;
mod status;
mod versions;
mod whole_books;
mod year;

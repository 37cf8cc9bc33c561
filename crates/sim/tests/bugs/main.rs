//! One story for each bug that the seeds have found. `journal/simulation.md` tells what was wrong.

mod disks;
mod forks;
mod given_up;
mod holes;
mod ids;
mod logged_turns;
mod logs;
mod moving;
mod ordering;
mod others_harm;
mod queues;
mod spreading;
mod transfers;

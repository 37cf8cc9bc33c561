//! The node's side of `trellis backup` (`copy`), and `trellis restore`, which fills a data folder offline.

pub mod copy;
mod restore;

pub use self::copy::on_host;
pub use self::restore::{Restore, forgotten_founders, refuse_unfinished};

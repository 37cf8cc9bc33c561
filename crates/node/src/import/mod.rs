//! The node's parts of `trellis import`: reading a stopped `folder`, the live `merge`, and the folders that were `set_aside`.

mod folder;
mod merge;
mod relation;
mod set_aside;

pub use self::folder::StoppedFolder;
pub use self::merge::merge;
pub use self::set_aside::{SetAside, fingerprint_of_folder};

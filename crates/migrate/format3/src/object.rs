//! The two points of an object.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    Agreed,
    Merged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

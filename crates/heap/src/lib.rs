//! The allocator, and huge pages for a node's memory. All of the project's unsafe code is here.

#![expect(unsafe_code, reason = "an allocator and two system calls have no safe interface")]

mod allocator;
pub mod huge_pages;

pub use allocator::Allocator;
pub mod trial;

//! The allocator, and huge pages for a large node's heap. All of the project's unsafe code is here.

#![expect(unsafe_code, reason = "an allocator and these system calls have no safe interface")]

mod allocator;
#[cfg(target_os = "linux")]
pub mod huge_pages;

pub use allocator::Allocator;

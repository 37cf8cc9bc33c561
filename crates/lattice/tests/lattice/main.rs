//! The objects, seen only through the `Object` trait.

mod cases;
mod hostile;
mod large;
mod laws;
mod oracle;
mod replica;
mod world;

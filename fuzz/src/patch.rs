//! Damage to a set of real files, which gets much further than bytes made from nothing.

use libfuzzer_sys::arbitrary::{Result, Unstructured};

pub type Files = Vec<(String, Vec<u8>)>;

pub fn damaged(files: &Files, input: &[u8]) -> Files {
    let (mut files, mut input) = (files.clone(), Unstructured::new(input));
    while !input.is_empty() && damage(&mut files, &mut input).is_ok() {}
    files
}

fn damage(files: &mut Files, input: &mut Unstructured) -> Result<()> {
    let file = input.choose_index(files.len())?;
    let bytes = &mut files[file].1;
    let at = input.int_in_range(0..=bytes.len())?;
    match input.int_in_range(0..=15)? {
        0 => bytes.truncate(at),
        1 => drop(files.remove(file)),
        length => {
            let patch = input.bytes(length - 1)?;
            bytes.splice(at..bytes.len().min(at + patch.len()), patch.iter().copied());
        }
    }
    Ok(())
}

//! Names of about 20 bytes that can be read back, so that an answer is checked without storing any of them.
//!
//! An item is called `tomatoes-h0040001a`: a word, so that new items land anywhere in a list's order; the letter
//! of whoever writes it; and a serial number that the list never uses again.

use compact_str::{CompactString, format_compact};

pub const LIST_PREFIX: &str = "home-";
/// For the lists of a scenario's cast: those that are always in the history, and those that never are.
pub const RECORDED_PREFIX: &str = "case-";
pub const UNRECORDED_PREFIX: &str = "aside-";
const SHOPPER_PREFIX: &str = "shopper-";
const SUFFIX_BYTES: usize = 10;

const HEX_DIGITS: &[u8; 16] = b"0123456789abcdef";
const DIGIT_VALUES: [u8; 256] = {
    let (mut values, mut value) = ([u8::MAX; 256], 0);
    while value < 16 {
        values[HEX_DIGITS[value] as usize] = value as u8;
        value += 1;
    }
    values
};

#[rustfmt::skip]
const WORDS: [&str; 32] = [
    "almond-milk", "apple-juice", "aubergines", "baking-soda", "basmati", "black-beans", "blueberries", "brown-sugar",
    "cauliflower", "cheddar", "chickpeas", "coffee-beans", "cucumbers", "dish-soap", "green-tea", "honey",
    "kitchen-roll", "lemonade", "maple-syrup", "mozzarella", "mushrooms", "olive-oil", "peanut-butter", "porridge",
    "red-lentils", "rye-bread", "spaghetti", "strawberries", "sweetcorn", "tomatoes", "toothpaste", "yoghurt",
];

/// Who adds, changes and claims an item. No one else ever does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Owner {
    Home = b'h',
    Away = b'a',
    Race = b'r',
}

pub fn list(seed_tag: u32, household: u32) -> CompactString {
    format_compact!("{LIST_PREFIX}{seed_tag:06x}-{household:08}")
}

/// The household, if the list is one of this seed's.
pub fn parse_list(seed_tag: u32, name: &str) -> Option<u32> {
    name.rsplit_once('-')?.1.parse().ok().filter(|household| list(seed_tag, *household) == name)
}

fn word(household: u32, serial: u32) -> &'static str {
    WORDS[((household.rotate_left(11) ^ serial).wrapping_mul(0x9e37_79b1) >> 27) as usize]
}

pub fn item(household: u32, owner: Owner, serial: u32) -> String {
    let word = word(household, serial);
    let mut name = String::with_capacity(word.len() + SUFFIX_BYTES);
    name.push_str(word);
    name.extend(['-', owner as u8 as char]);
    name.extend((0..8).rev().map(|digit| HEX_DIGITS[(serial >> (4 * digit) & 15) as usize] as char));
    name
}

/// `None` for a name that no one would have given an item of this household.
pub fn parse_item(household: u32, name: &[u8]) -> Option<(Owner, u32)> {
    let (start, suffix) = name.split_last_chunk::<SUFFIX_BYTES>()?;
    let owner = match suffix[..2] {
        [b'-', b'h'] => Owner::Home,
        [b'-', b'a'] => Owner::Away,
        [b'-', b'r'] => Owner::Race,
        _ => return None,
    };
    let serial = parse_digits(&suffix[2..], 16)?;
    (start == word(household, serial).as_bytes()).then_some((owner, serial))
}

pub fn shopper(session: u32) -> String {
    format!("{SHOPPER_PREFIX}{session:010}")
}

pub fn parse_shopper(name: &str) -> Option<u32> {
    parse_digits(name.strip_prefix(SHOPPER_PREFIX).filter(|digits| digits.len() == 10)?.as_bytes(), 10)
}

/// Unlike `from_str_radix`, it takes no sign and no capital, so that no two names read as one.
fn parse_digits(digits: &[u8], radix: u8) -> Option<u32> {
    let mut number = 0;
    for digit in digits {
        let value = DIGIT_VALUES[usize::from(*digit)];
        if value >= radix {
            return None;
        }
        number = number * u64::from(radix) + u64::from(value);
    }
    number.try_into().ok()
}

#[test]
fn names_read_back_and_damaged_ones_do_not() {
    let name = item(7, Owner::Away, 0x40_001a);
    assert_eq!(parse_item(7, name.as_bytes()), Some((Owner::Away, 0x40_001a)));
    for damaged in [&name[1..], &name[..name.len() - 1], "", "ééééééé"] {
        assert_eq!(parse_item(7, damaged.as_bytes()), None);
    }
    assert!(name.ends_with("-a0040001a"));
    assert_eq!(parse_shopper(&shopper(42)), Some(42));
}

//! A token's bytes. Every request and answer carries one, so what equals the frontier is left out.

use smallvec::SmallVec;

use super::{Answer, MAX_OWN, MAX_SHOWN, Name, Role, Token};
use crate::items::MAX_PLACE;
use crate::wire::{Origins, Put, Reader};
use crate::{EditId, Frontier, Malformed, Origin};

const SAW_DIFFERS: u8 = 1;
const OTHERS_DIFFER: u8 = 2;
const HAS_UNREAD_OTHERS: u8 = 4;
const IS_ANSWER: u8 = 8;
const SAW_ALL: u8 = 16;
/// A count is above them.
const FLAG_BITS: u8 = 5;
/// The low bits of a name's item hold its role.
const ROLE_BITS: u16 = 3;
const NAME_BYTES: usize = 12;

impl Token {
    pub fn write(&self, out: &mut impl Put) {
        let seen = &self.frontier.seen;
        let origins: SmallVec<[Origin; 8]> = seen.origins();
        let flags = [
            (SAW_DIFFERS, self.saw != *seen),
            (OTHERS_DIFFER, self.others != *seen),
            (HAS_UNREAD_OTHERS, self.has_unread_others),
            (IS_ANSWER, self.answer.is_some()),
            (SAW_ALL, self.answer.is_some_and(|it| it.saw_all)),
        ];
        let flags: u8 = flags.iter().map(|(flag, is_set)| flag * u8::from(*is_set)).sum();
        out.put_byte(flags | self.undisturbed << FLAG_BITS);
        out.put_number(self.frontier.turn);
        out.put_seen(seen);
        out.put_number(self.clock);
        for vector in [&self.saw, &self.others].into_iter().filter(|it| *it != seen) {
            Origins(&origins).put_seen(out, vector);
        }
        if let Some(answer) = self.answer {
            out.put(&answer.id.to_le_bytes());
            out.put_number(answer.base);
        }
        let mut bytes = [[0; NAME_BYTES]; MAX_OWN];
        for names in self.names.chunks(MAX_OWN) {
            for ((name, role), bytes) in names.iter().zip(&mut bytes) {
                bytes[..8].copy_from_slice(&name.id.0.to_le_bytes());
                bytes[8..10].copy_from_slice(&(name.item | *role as u16).to_le_bytes());
                bytes[10..].copy_from_slice(&name.body.to_le_bytes());
            }
            out.put(bytes[..names.len()].as_flattened());
        }
    }

    pub fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let flags = reader.byte()?;
        let has = |flag: u8| flags & flag != 0;
        let frontier = Frontier { turn: reader.number()?, seen: reader.seen()? };
        let origins: SmallVec<[Origin; 8]> = frontier.seen.origins();
        let clock = reader.number_up_to(MAX_PLACE)?;
        let mut vector = |flag| match has(flag) {
            true => Origins(&origins).read_seen(&mut reader),
            false => Ok(frontier.seen.clone()),
        };
        let (saw, others) = (vector(SAW_DIFFERS)?, vector(OTHERS_DIFFER)?);
        let answer = match has(IS_ANSWER) {
            true => Some(Answer {
                id: u16::from_le_bytes(reader.array()?),
                base: reader.number_up_to(MAX_PLACE)?,
                saw_all: has(SAW_ALL),
            }),
            false => None,
        };
        // With room for the edit that it may come with.
        let count = (reader.0.len() / NAME_BYTES).min(MAX_OWN + MAX_SHOWN);
        let mut names = Vec::with_capacity(count + count.min(1));
        for _ in 0..count {
            let (id, item) = (EditId(reader.fixed()?), u16::from_le_bytes(reader.array()?));
            let role = [Role::Shown, Role::Own, Role::Unread, Role::Resent][usize::from(item & ROLE_BITS)];
            names.push((
                Name { id, item: item & !ROLE_BITS, body: u16::from_le_bytes(reader.array()?) },
                role,
            ));
        }
        reader.finish()?;
        let (has_unread_others, undisturbed) = (has(HAS_UNREAD_OTHERS), flags >> FLAG_BITS);
        Ok(Self { frontier, saw, clock, names, others, has_unread_others, answer, undisturbed })
    }
}

impl Name {
    pub fn hash_of_item(item: &[u8]) -> u16 {
        (xxhash_rust::xxh3::xxh3_64(item) as u16).max(ROLE_BITS + 1) & !ROLE_BITS
    }
}

//! The lists with which a new demo starts.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use trellis_security::{Access, Http};

use crate::Node;

pub const SAMPLES: [(&str, &[(&str, u32)]); 3] = [
    ("smiths", &[("apples", 6), ("bread", 1), ("coffee", 1), ("milk", 2)]),
    ("lake-picnic", &[("baguette", 3), ("cheese", 2), ("lemonade", 4), ("strawberries", 2)]),
    ("flat-4b", &[("dish soap", 1), ("light bulbs", 4), ("rice", 2)]),
];

/// Sets rather than adds, so that it does no harm to run this again after an interruption.
pub fn load(node: &Node) -> Result<()> {
    let http = Http::new(&Access::default(), Duration::from_secs(10))?;
    for (list, items) in SAMPLES {
        for (item, quantity) in items {
            let request = http.post(&node.http.to_string(), &format!("/v1/lists/{list}/set"));
            let answer = request.send_json(json!({"item": item, "quantity": quantity}))?;
            Http::body(answer).with_context(|| format!("{} refused a sample list", node.name))?;
        }
    }
    Ok(())
}

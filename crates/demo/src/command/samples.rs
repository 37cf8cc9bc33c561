//! The lists with which a new demo starts.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::{Node, http};

pub const SAMPLES: [(&str, &[(&str, u32)]); 3] = [
    ("smiths", &[("apples", 6), ("bread", 1), ("coffee", 1), ("milk", 2)]),
    ("lake-picnic", &[("baguette", 3), ("cheese", 2), ("lemonade", 4), ("strawberries", 2)]),
    ("flat-4b", &[("dish soap", 1), ("light bulbs", 4), ("rice", 2)]),
];

/// Sets rather than adds, so that it does no harm to run this again after an interruption.
pub fn load(node: &Node) -> Result<()> {
    let client = http::client(Duration::from_secs(10));
    for (list, items) in SAMPLES {
        for (item, quantity) in items {
            let url = format!("http://{}/v1/lists/{list}/set", node.http);
            let mut answer = client.post(url).send_json(json!({"item": item, "quantity": quantity}))?;
            let body = answer.body_mut().read_to_string()?;
            ensure!(answer.status().is_success(), "{} refused a sample list: {body}", node.name);
        }
    }
    Ok(())
}
